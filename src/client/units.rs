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

#[cfg(test)]
mod tests {
    #[test]
    fn sizes_change_unit_before_they_reach_four_digits() {
        let shown = [0, 999, 1000, 999_949, 999_950, u64::MAX].map(super::bytes);
        assert_eq!(shown, ["0 B", "999 B", "1.0 kB", "999.9 kB", "1.0 MB", "18.4 EB"]);
    }
}
