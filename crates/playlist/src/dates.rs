//! Dates as playlists and manifests write them, in milliseconds since 1970.

use anyhow::{Context, Result};
use time::format_description::well_known::{Iso8601, Rfc3339};
use time::macros::format_description;
use time::{OffsetDateTime, UtcOffset};

/// Reads RFC 3339 and ISO 8601, and also ffmpeg's `+0000`, which mixes the forms of that.
pub fn parse_zoned(text: &str) -> Option<i64> {
    let (hours, minutes) = text.split_at_checked(text.len().saturating_sub(2)).unwrap_or_default();
    let spellings = [text.into(), format!("{hours}:{minutes}"), format!("{text}:00")];
    spellings
        .iter()
        .find_map(|it: &String| OffsetDateTime::parse(it, &Rfc3339).ok())
        .or_else(|| {
            spellings.iter().find_map(|it| OffsetDateTime::parse(it, &Iso8601::DEFAULT).ok())
        })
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_date_may_be_in_any_form_of_iso_8601() {
        for text in [
            "2020-01-01T13:00:00.500Z",
            "2020-01-01T13:00:00.5",
            "2020-01-01T14:00:00.500+0100",
            "2020-01-01T07:00:00.500-06",
            "2020-01-01T07:00:00,500-06:00",
            "2020-01-01T07:00:00,500-0600",
            "20200101T070000.5-06",
        ] {
            assert_eq!(parse(text).map(format).unwrap(), "2020-01-01T13:00:00.500Z", "{text}");
        }
        for text in ["", "2020-01-01", "2020-01-41T07:00:00-06", "2020-01-01T07:00:00-6"] {
            assert!(parse(text).is_err(), "{text}");
        }
    }
}
