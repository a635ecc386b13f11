//! Finding the position that the log had reached at a time.

use anyhow::{Result, bail, ensure};
use shardwright_client::{Client, Error, LogLine, LogOp, LogQuery, LogScope, Position, Refusal};
use time::format_description::well_known::Rfc3339;
use time::{Duration, OffsetDateTime};

use crate::units;

/// Clocks that count as right may differ by this much.
const TOLERANCE: Duration = Duration::seconds(2);

pub fn parse(text: &str) -> Result<OffsetDateTime, &'static str> {
    let ago = |seconds: u32| OffsetDateTime::now_utc() - Duration::seconds(seconds.into());
    let time =
        units::parse_seconds(text).map(ago).or_else(|_| OffsetDateTime::parse(text, &Rfc3339));
    time.map_err(|_| "a time is like 2027-01-08T14:30:00Z, with its zone, or like 10m")
}

/// A position after every line up to that time which this client is shown, and before the others.
pub async fn position_at(client: &Client, time: OffsetDateTime, end: Position) -> Result<Position> {
    let (start, mut is_sure) = lower_bound(client, time, end).await?;
    // Before level 12, a line that was ordered while the clocks disagreed got the latest time that it
    // could be, and does not say so. Any line after it can show that, so all of them are read.
    let now = OffsetDateTime::now_utc();
    let (mut position, mut next_time, mut ceiling) = (start, None, now);
    let mut next_earliest = None;
    let note = |line: &LogLine| {
        match time_of(line) {
            Some(at) if at > time => {
                next_time.get_or_insert(at);
                if line.op != LogOp::Append {
                    next_earliest.get_or_insert(parsed(&line.earliest).unwrap_or(at));
                }
                if !is_expiry(line) {
                    ceiling = ceiling.min(at);
                }
            }
            Some(_) if !is_expiry(line) => {
                (position, is_sure, next_time, ceiling) = (line.position, true, None, now);
                next_earliest = None;
            }
            at if next_time.is_none() && line.op != LogOp::Recover => {
                (position, is_sure) = (line.position, at.is_some());
            }
            _ => {}
        }
        false
    };
    first_line(client, (start + 1, end), note).await?;
    ensure!(is_sure, "the log's times do not go back that far; give --to-position");
    if next_time.is_some_and(|at| at - ceiling > TOLERANCE)
        || next_earliest.is_some_and(|at| at <= time)
    {
        bail!(
            "a clock was wrong, so the writes after position {position} may be from before that \
             time; see `shardwright log read --long`, and give --to-position"
        );
    }
    Ok(position)
}

/// A position that is no later than the answer, and whether a line or the log's start shows that.
async fn lower_bound(
    client: &Client,
    time: OffsetDateTime,
    end: Position,
) -> Result<(Position, bool)> {
    let (mut low, mut high, mut is_sure) = (0, end, true);
    while low < high {
        let from = high - (high - low) / 2;
        // An expiry has the time of its scan, which may be before that of the line ahead of it. So it
        // can show that the time had passed, but not that it had yet to come.
        let is_telling =
            |line: &LogLine| time_of(line).is_some_and(|at| at > time || !is_expiry(line));
        match first_line(client, (from, high), is_telling).await {
            Err(Error::Refused(Refusal { oldest: Some(_), .. })) => (low, is_sure) = (from, false),
            line => match line? {
                Some(line) if time_of(&line) <= Some(time) => {
                    (low, is_sure) = (line.position, true)
                }
                _ => high = from - 1,
            },
        }
    }
    Ok((low, is_sure))
}

/// The latest time at which a line can have been ordered.
fn time_of(line: &LogLine) -> Option<OffsetDateTime> {
    let doubt = std::time::Duration::from_millis(line.doubt_ms.unwrap_or(0));
    Some(parsed(&line.time)?.saturating_add(doubt.try_into().unwrap_or(Duration::MAX)))
}

fn parsed(time: &Option<String>) -> Option<OffsetDateTime> {
    OffsetDateTime::parse(time.as_ref()?, &Rfc3339).ok()
}

fn is_expiry(line: &LogLine) -> bool {
    line.cause.as_deref() == Some("expiry")
}

/// The first line in `from..=last` that is wanted.
async fn first_line(
    client: &Client,
    (mut from, last): (Position, Position),
    mut is_wanted: impl FnMut(&LogLine) -> bool,
) -> Result<Option<LogLine>, Error> {
    let mut limit = 2;
    while from <= last {
        let lines = client
            .read_log_within(
                LogQuery { limit: Some(limit), ..LogQuery::from(from) },
                &LogScope::STORED,
            )
            .await?;
        from = lines.last().map_or(last, |line| line.position) + 1;
        limit = (8 * limit).min(1000);
        let found = lines.into_iter().find(|line| line.position <= last && is_wanted(line));
        if found.is_some() {
            return Ok(found);
        }
    }
    Ok(None)
}
