//! Finding the position that the log had reached at a time.

use anyhow::{Result, ensure};
use shardwright_client::{Client, Error, LogLine, LogQuery, Position, Refusal};
use time::format_description::well_known::Rfc3339;
use time::{Duration, OffsetDateTime};

use crate::client::units;

pub fn parse(text: &str) -> Result<OffsetDateTime, &'static str> {
    let ago = |seconds: u32| OffsetDateTime::now_utc() - Duration::seconds(seconds.into());
    let time =
        units::parse_seconds(text).map(ago).or_else(|_| OffsetDateTime::parse(text, &Rfc3339));
    time.map_err(|_| "a time is like 2027-01-08T14:30:00Z, with its zone, or like 10m")
}

/// A position after every line up to that time which this client is shown, and before the others.
pub async fn position_at(client: &Client, time: OffsetDateTime, end: Position) -> Result<Position> {
    // The answer is in `low..=high`. It is sure once a line, or the log's start, shows that `low` is no later.
    let (mut low, mut high, mut is_sure) = (0, end, true);
    while low < high {
        let from = high - (high - low) / 2;
        // A recovery's line has no time.
        let lines = match client.read_log(LogQuery { limit: Some(2), ..LogQuery::from(from) }).await
        {
            Err(Error::Refused(Refusal { oldest: Some(_), .. })) => {
                (low, is_sure) = (from, false);
                continue;
            }
            lines => lines?,
        };
        let time_of = |line: &LogLine| OffsetDateTime::parse(line.time.as_ref()?, &Rfc3339).ok();
        match lines.iter().find_map(time_of) {
            Some(written) if written <= time => (low, is_sure) = (from, true),
            None if !lines.is_empty() => (low, is_sure) = (from, false),
            _ => high = from - 1,
        }
    }
    ensure!(is_sure, "the log's times do not go back that far; give --to-position");
    Ok(low)
}
