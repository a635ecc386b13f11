//! Reading a number that has a unit.

/// Units, each as a multiple of the first.
type Units = &'static [(&'static str, u64)];

pub const TIME: Units =
    &[("ms", 1), ("s", 1000), ("m", 60_000), ("min", 60_000), ("h", 3_600_000), ("d", 86_400_000)];
pub const SIZE: Units = &[
    ("B", 1),
    ("KiB", 1 << 10),
    ("MiB", 1 << 20),
    ("GiB", 1 << 30),
    ("TiB", 1 << 40),
    ("kB", 1000),
    ("MB", 1_000_000),
    ("GB", 1_000_000_000),
    ("TB", 1_000_000_000_000),
];
pub const LINK_RATE: Units = &[("Mbit", 1), ("Gbit", 1000)];

/// The amount in the first of `units`. It must be a whole number of those, so nothing is rounded.
pub fn convert(text: &str, units: Units) -> Option<i64> {
    let (number, unit) = text.split_at(text.find(char::is_alphabetic)?);
    let &(_, factor) = units.iter().find(|&&(name, _)| name == unit)?;
    let number = number.trim();
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    let digits: u64 = format!("{whole}{fraction}").parse().ok()?;
    let scaled = u128::from(digits) * u128::from(factor);
    let divisor = 10u128.checked_pow(fraction.len().try_into().ok()?)?;
    scaled.is_multiple_of(divisor).then(|| i64::try_from(scaled / divisor).ok())?
}
