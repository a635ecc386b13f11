//! Dates in HTTP headers (RFC 9110, section 5.6.7).

use std::time::SystemTime;

use time::PrimitiveDateTime;
use time::format_description::BorrowedFormatItem;
use time::macros::format_description;
use time::parsing::Parsed;

/// The form that is sent: `Sun, 06 Nov 1994 08:49:37 GMT`.
const CURRENT: &[BorrowedFormatItem] = format_description!(
    "[weekday repr:short], [day] [month repr:short] [year] [hour]:[minute]:[second] GMT"
);
/// An obsolete form that a server must still accept: `Sunday, 06-Nov-94 08:49:37 GMT`.
const RFC_850: &[BorrowedFormatItem] = format_description!(
    "[weekday], [day]-[month repr:short]-[year repr:last_two] [hour]:[minute]:[second] GMT"
);
/// The other obsolete form: `Sun Nov  6 08:49:37 1994`.
const ASCTIME: &[BorrowedFormatItem] = format_description!(
    "[weekday repr:short] [month repr:short] [day padding:space] [hour]:[minute]:[second] [year]"
);

/// Writes a time, which must lie in the years from 1970 to 9999.
pub fn format(time: SystemTime) -> String {
    httpdate::fmt_http_date(time)
}

/// A time such as `2027-01-08T14:49:48.120Z`.
pub fn rfc3339(time_ms: u64) -> String {
    let format = time::macros::format_description!(
        "[year]-[month]-[day]T[hour]:[minute]:[second].[subsecond digits:3]Z"
    );
    let time = time::OffsetDateTime::from_unix_timestamp_nanos(i128::from(time_ms) * 1_000_000);
    time.ok().and_then(|time| time.format(format).ok()).unwrap_or_default()
}

/// Reads a date in any of the three forms. It must be in 1970 or later, and name the right weekday.
pub fn parse(text: &str) -> Option<SystemTime> {
    // `time` allows a sign before the year, and HTTP does not.
    if text.contains('+') {
        return None;
    }
    [CURRENT, RFC_850, ASCTIME].into_iter().find_map(|form| parse_as(text.trim(), form))
}

fn parse_as(text: &str, form: &[BorrowedFormatItem]) -> Option<SystemTime> {
    let mut fields = Parsed::new();
    let rest = fields.parse_items(text.as_bytes(), form).ok()?;
    if let Some(year) = fields.year_last_two() {
        let century = if year < 70 { 2000 } else { 1900 };
        fields.set_year(century + i32::from(year))?;
    }
    let time = PrimitiveDateTime::try_from(fields).ok()?;
    let is_valid =
        rest.is_empty() && time.year() >= 1970 && fields.weekday() == Some(time.weekday());
    is_valid.then(|| time.assume_utc().into())
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, UNIX_EPOCH};

    use super::*;

    #[test]
    fn all_three_forms_are_read_and_the_current_one_is_written() {
        let time = UNIX_EPOCH + Duration::from_secs(784_111_777);
        assert_eq!(format(time), "Sun, 06 Nov 1994 08:49:37 GMT");
        for text in [
            "Sun, 06 Nov 1994 08:49:37 GMT",
            "Sunday, 06-Nov-94 08:49:37 GMT",
            "Sun Nov  6 08:49:37 1994",
            "Sun Nov 06 08:49:37 1994",
        ] {
            assert_eq!(parse(text), Some(time), "{text}");
        }
        assert_eq!(parse("Friday, 01-Jan-21 00:00:00 GMT"), parse("Fri Jan  1 00:00:00 2021"));
    }

    #[test]
    fn a_date_that_is_wrong_in_any_part_is_refused() {
        for text in [
            "Mon, 06 Nov 1994 08:49:37 GMT",
            "Thu, 31 Nov 1994 08:49:37 GMT",
            "Sun, 06 Nov 1994 08:49:60 GMT",
            "Sun, 06 Nov 1994 08:49:37 CET",
            "Sun, 06 Nov 1994 08:49:37 GMT; length=9",
            "Sun, 06 Nov +1994 08:49:37 GMT",
            "Wed, 31 Dec 1969 23:59:59 GMT",
            "",
        ] {
            assert_eq!(parse(text), None, "{text}");
        }
    }
}
