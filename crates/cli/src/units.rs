//! Sizes and lengths of time, as `bytesize` and `humantime` read and print them. Spellings that are
//! easily meant as something else are refused.

use std::time::Duration;

use bytesize::{ByteSize, ParseOptions};

/// A size in decimal units, such as `1.5 GB`.
pub fn bytes(count: u64) -> String {
    let shown = ByteSize(count).display().si().to_string();
    // The library chooses the unit before it rounds.
    if shown.starts_with("1000") { bytes(count + count / 1000) } else { shown }
}

/// A length of time, rounded down to its two largest units, such as `11h 59m`.
pub fn seconds(count: u64) -> String {
    let exact = humantime::format_duration(Duration::from_secs(count)).to_string();
    Vec::from_iter(exact.split(' ').take(2)).join(" ")
}

/// The bytes in a size such as `1.5TB` or `64 MiB`. `64M` may be either kind of unit, and `64 Mb` bits.
pub fn parse_bytes(text: &str) -> Option<i64> {
    let size = ParseOptions::default().reject_short_units().parse(text).ok()?;
    // Some settings take 0 for no limit, so nothing may be rounded down to that.
    let has_vanished = size.0 == 0 && text.contains(|c| ('1'..='9').contains(&c));
    size.0.try_into().ok().filter(|_| text.ends_with('B') && !has_vanished)
}

/// A length of time that is a whole number of `unit`, as that number. `5M` would be five months.
pub fn parse_time(text: &str, unit: Duration) -> Option<i64> {
    let ns = humantime::parse_duration(text).ok().filter(|_| !text.contains('M'))?.as_nanos();
    ns.is_multiple_of(unit.as_nanos()).then_some(ns / unit.as_nanos())?.try_into().ok()
}

/// The seconds in a length of time such as `90s` or `7d`.
pub fn parse_seconds(text: &str) -> Result<u32, &'static str> {
    let seconds = parse_time(text, Duration::from_secs(1));
    let seconds = seconds.filter(|seconds| (1..=i32::MAX.into()).contains(seconds));
    seconds.map(|seconds| seconds as u32).ok_or("a length of time is like 90s, 5m, 2h or 7d")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_documented_spelling_has_its_meaning() {
        for (at, (decimal, binary)) in
            (1..).zip([("kB", "KiB"), ("MB", "MiB"), ("GB", "GiB"), ("TB", "TiB")])
        {
            assert_eq!(parse_bytes(&format!("4.35{decimal}")), Some(435 * 1000_i64.pow(at) / 100));
            assert_eq!(parse_bytes(&format!("64 {binary}")), Some(64 * 1024_i64.pow(at)));
        }
        let times = ["90s", "5m", "90 min", "1.5h", "7d"].map(|it| parse_seconds(it).unwrap());
        assert_eq!(times, [90, 300, 5400, 5400, 604_800]);
        for text in ["5", "0", "0s", "5M", "1500ms", "-1s", "100y", ""] {
            assert!(parse_seconds(text).is_err(), "{text}");
        }
    }

    #[test]
    fn figures_are_printed_briefly() {
        let shown = [0, 999, 1000, 999_949, 999_950, u64::MAX].map(bytes);
        assert_eq!(shown, ["0 B", "999 B", "1.0 kB", "999.9 kB", "1.0 MB", "18.4 EB"]);
        assert_eq!([0, 4, 43_199].map(seconds), ["0s", "4s", "11h 59m"]);
    }
}
