//! Numbers as people like to read them.

/// A size in decimal units, such as `1.5 GB`.
pub fn bytes(count: u64) -> String {
    let mut value = count as f64;
    for unit in ["kB", "MB", "GB", "TB", "PB", "EB"] {
        value /= 1000.0;
        if count >= 1000 && value < 999.95 {
            return format!("{value:.1} {unit}");
        }
    }
    format!("{count} B")
}

const TIME_UNITS: [(char, u32); 4] = [('d', 86_400), ('h', 3600), ('m', 60), ('s', 1)];

/// A length of time, rounded down in the largest unit of which it has two, such as `11h`.
pub fn seconds(count: u64) -> String {
    let mut amounts = TIME_UNITS.iter().map(|&(unit, unit_s)| (count / u64::from(unit_s), unit));
    let (amount, unit) = amounts.find(|&(amount, _)| amount >= 2).unwrap_or((count, 's'));
    format!("{amount}{unit}")
}

/// The seconds in a length of time such as `90s` or `7d`.
pub fn parse_seconds(text: &str) -> Result<u32, &'static str> {
    let in_unit =
        |(unit, unit_s)| text.strip_suffix(unit)?.parse::<u32>().ok()?.checked_mul(unit_s);
    let seconds = TIME_UNITS.into_iter().find_map(in_unit);
    let seconds = seconds.filter(|&seconds| (1..=i32::MAX as u32).contains(&seconds));
    seconds.ok_or("a length of time is like 90s, 5m, 2h or 7d")
}

#[cfg(test)]
mod tests {
    #[test]
    fn sizes_change_unit_before_they_reach_four_digits() {
        let shown = [0, 999, 1000, 999_949, 999_950, u64::MAX].map(super::bytes);
        assert_eq!(shown, ["0 B", "999 B", "1.0 kB", "999.9 kB", "1.0 MB", "18.4 EB"]);
    }
}
