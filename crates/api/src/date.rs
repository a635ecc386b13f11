//! When a write was made, even if the clocks left that in doubt. This is a stored format.

use serde::{Deserialize, Serialize};

use crate::Time;

/// Bounds on when a write was ordered, in milliseconds since 1970.
///
/// Clients are shown the earliest time, which cannot lie in the future. Ages and conditions go by the
/// latest. The two are nearly always equal, so it is stored as one number, in one of three forms:
///
/// | highest byte | the rest |
/// |---|---|
/// | 0 | the time |
/// | a power of two that bounds the doubt | the latest time. Only lines of level 12 have this. |
/// | over 127 | two flags, how far a later time is ahead, and the earliest time. This begins with level 13. |
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Date(u64);

const HAS_LATER: u64 = 1 << 63;
/// The write may have been made as late as the later time.
const IS_IN_DOUBT: u64 = 1 << 62;
/// A client may have been shown the later time, as the date of this value or of one before it.
const WAS_SHOWN: u64 = 1 << 61;
const EARLIEST_BITS: u32 = 44;
/// The later time is rounded up to a unit, so that it is under this power of two of those ahead.
const STEP_BITS: u32 = 11;
const UNIT_BITS: u32 = 6;
const LINE_BITS: u32 = 56;

const fn mask(bits: u32) -> u64 {
    (1 << bits) - 1
}

impl Date {
    /// The date of a write that was ordered at some time between these.
    pub fn between(earliest_ms: u64, latest_ms: u64) -> Date {
        Date::with_later(earliest_ms, latest_ms, IS_IN_DOUBT)
    }

    /// What level 12 stores for a line with this date, which was taken from that time.
    pub fn of_level_12(ms: u64, ordered: Option<Time>) -> Date {
        let Some(spread_ms) = ordered.and_then(Time::spread_ms) else { return Date(ms) };
        Date(u64::from(spread_ms.ilog2() + 1) << LINE_BITS | ms.min(mask(LINE_BITS)))
    }

    /// Rounding a time that has been rounded adds nothing, so a date can be handed on for ever.
    fn with_later(earliest_ms: u64, later_ms: u64, flags: u64) -> Date {
        let earliest_ms = earliest_ms.min(mask(EARLIEST_BITS));
        let later_ms = later_ms.clamp(earliest_ms, 1 << 62);
        let steps = |unit: u32| later_ms.div_ceil(1 << unit) - (earliest_ms >> unit);
        let unit = (0..63).find(|&unit| steps(unit) <= mask(STEP_BITS)).expect("two will do");
        let ahead = u64::from(unit) << STEP_BITS | steps(unit);
        Date(HAS_LATER | flags | ahead << EARLIEST_BITS | earliest_ms)
    }

    /// The date of this write to a key for which a client may hold `held_ms`, although that has yet to come.
    pub fn behind(self, held_ms: u64) -> Date {
        let flags = if self.is_in_doubt() { IS_IN_DOUBT | WAS_SHOWN } else { WAS_SHOWN };
        Date::with_later(self.earliest_ms(), self.later_ms().max(held_ms), flags)
    }

    fn has(self, flag: u64) -> bool {
        self.0 & (HAS_LATER | flag) == HAS_LATER | flag
    }

    /// Whether it is one time, which is all that the levels before 13 store for a value.
    pub fn is_plain(self) -> bool {
        self.0 >> LINE_BITS == 0
    }

    /// Whether the clocks disagreed.
    pub fn is_in_doubt(self) -> bool {
        if self.has(HAS_LATER) { self.has(IS_IN_DOUBT) } else { !self.is_plain() }
    }

    /// What clients are shown.
    pub fn earliest_ms(self) -> u64 {
        match (self.0 >> LINE_BITS) as u32 {
            0 => self.0,
            128.. => self.0 & mask(EARLIEST_BITS),
            power => self.later_ms().saturating_sub(2u64.saturating_pow(power)),
        }
    }

    /// The write had surely been made by then.
    pub fn latest_ms(self) -> u64 {
        if self.is_in_doubt() { self.later_ms() } else { self.earliest_ms() }
    }

    /// The latest date that a client may have been shown for this value, or for an earlier one of its key.
    pub fn held_ms(self) -> u64 {
        if self.has(WAS_SHOWN) { self.later_ms() } else { self.earliest_ms() }
    }

    /// A client that holds any later date than this has got it after the write.
    pub fn later_ms(self) -> u64 {
        if !self.has(HAS_LATER) {
            return self.0 & mask(LINE_BITS);
        }
        let ahead = self.0 >> EARLIEST_BITS;
        let unit = ahead >> STEP_BITS & mask(UNIT_BITS);
        ((self.earliest_ms() >> unit) + (ahead & mask(STEP_BITS))).saturating_mul(1 << unit)
    }

    /// The number as it is stored.
    pub fn to_bits(self) -> u64 {
        self.0
    }

    /// The reverse of [`Date::to_bits`]. A time is its own number.
    pub fn from_bits(bits: u64) -> Date {
        Date(bits)
    }
}

impl From<u64> for Date {
    fn from(ms: u64) -> Date {
        Date(ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW_MS: u64 = 1_800_000_000_123;

    #[test]
    fn the_earliest_time_is_kept_and_the_latest_is_rounded_up_by_a_thousandth_of_the_doubt() {
        for doubt_ms in (0..38).map(|power| 3u64.pow(power)) {
            let date = Date::between(NOW_MS, NOW_MS + doubt_ms);
            assert_eq!([date.earliest_ms(), date.held_ms()], [NOW_MS; 2]);
            let excess_ms = date.latest_ms() - (NOW_MS + doubt_ms);
            assert!(excess_ms <= doubt_ms / 1000, "{doubt_ms}");
        }
    }

    #[test]
    fn a_date_that_a_client_holds_does_not_grow_as_it_is_handed_on() {
        let first = Date::from(NOW_MS).behind(NOW_MS + 400 * 86_400_000);
        let mut date = first;
        for now_ms in (NOW_MS..).step_by(99_991).take(10_000) {
            date = Date::from(now_ms).behind(date.held_ms());
            assert_eq!([date.earliest_ms(), date.latest_ms()], [now_ms; 2]);
            assert_eq!(date.held_ms(), first.held_ms());
        }
    }

    #[test]
    fn each_form_keeps_its_bits() {
        let ordered = Time { earliest_ms: 0x1000, latest_ms: 0x2000 };
        let dates = [
            Date::from(0x2000),
            Date::of_level_12(0x2000, Some(ordered)),
            Date::between(0x1000, 0x2000),
            Date::from(0x1000).behind(0x2000),
        ];
        let bits = [0x2000, 0x0d00_0000_0000_2000, 0xc140_0000_0000_1000, 0xa140_0000_0000_1000];
        assert_eq!(dates.map(Date::to_bits), bits);
    }
}
