//! Dates as playlists and manifests write them, in milliseconds since 1970.

use anyhow::{Context, Result};
use time::format_description::well_known::Rfc3339;
use time::macros::format_description;
use time::{OffsetDateTime, UtcOffset};

/// Reads RFC 3339, and also ffmpeg's `+0000`.
pub fn parse_zoned(text: &str) -> Option<i64> {
    let (hours, minutes) = text.split_at_checked(text.len().saturating_sub(2)).unwrap_or_default();
    let spellings = [text.into(), format!("{hours}:{minutes}")];
    spellings
        .iter()
        .find_map(|it: &String| OffsetDateTime::parse(it, &Rfc3339).ok())
        .map(milliseconds)
}

/// The same, but a date with no zone is taken as UTC.
pub fn parse(text: &str) -> Result<i64> {
    let date = parse_zoned(text).or_else(|| parse_zoned(&format!("{text}Z")));
    date.with_context(|| format!("{text:?} is not a date"))
}

pub fn format(date_ms: i64) -> String {
    let date = OffsetDateTime::from_unix_timestamp_nanos(i128::from(date_ms) * 1_000_000);
    let date = date.unwrap_or(OffsetDateTime::UNIX_EPOCH).to_offset(UtcOffset::UTC);
    let form =
        format_description!("[year]-[month]-[day]T[hour]:[minute]:[second].[subsecond digits:3]Z");
    date.format(form).expect("a date has all those fields")
}

pub fn now_ms() -> i64 {
    milliseconds(OffsetDateTime::now_utc())
}

fn milliseconds(date: OffsetDateTime) -> i64 {
    (date.unix_timestamp_nanos() / 1_000_000) as i64
}
