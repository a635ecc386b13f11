//! How fast a voter copies an index: with all that it and its source have to spare.
//!
//! The rate rises until either of the two answers its peers later than it did, as a full link, a busy disk
//! and busy processors all make it. It then falls, but not below [`LEAST_BYTES_PER_S`], so that a copy ends.

use std::time::Duration;

use shardwright_env::Moment;

/// The rate at which a copy begins, and which it keeps whatever it delays.
pub(super) const LEAST_BYTES_PER_S: u64 = 128 << 20;
/// The rate is set this often, and changes by one of these factors.
const STEP: Duration = Duration::from_millis(250);
const FALL: f64 = 0.85;
const RISE: f64 = 1.05;
/// It rises by this much until a lag has first grown.
const FIRST_RISE: f64 = 1.5;
/// It stays within this many times what has lately been fetched, so that a fall takes effect at once.
const MOST_LEAD: f64 = 2.0;
/// What the copy may add to a server's lag.
const ADDED_LAG: Duration = Duration::from_millis(10);
/// While one table is verified and synced, the others keep the link busy. A crash wastes what has been
/// fetched of them all, so only a faster copy has more.
const LEAST_TABLES: usize = 3;
const MOST_TABLES: usize = 12;

pub(super) struct Pace {
    bytes_per_s: f64,
    most_bytes_per_s: f64,
    /// When the next chunk may be asked for.
    next_at: Moment,
    /// When the rate was last set, and what has been asked for since.
    step: (Moment, u64),
    fetched_per_s: f64,
    rise: f64,
    /// The least lags that the two servers have had.
    usual_lags: [Duration; 2],
}

impl Pace {
    pub(super) fn new(now: Moment, most_bytes_per_s: u64) -> Pace {
        let bytes_per_s = LEAST_BYTES_PER_S.min(most_bytes_per_s) as f64;
        Pace {
            bytes_per_s,
            most_bytes_per_s: most_bytes_per_s as f64,
            next_at: now,
            step: (now, 0),
            fetched_per_s: 0.0,
            rise: FIRST_RISE,
            usual_lags: [Duration::MAX; 2],
        }
    }

    /// How long to wait before asking for this many more bytes. Idle time does not allow a burst afterwards.
    pub(super) fn wait(&mut self, now: Moment, bytes: u64, lags: [Duration; 2]) -> Duration {
        let mut is_late = false;
        for (usual, lag) in self.usual_lags.iter_mut().zip(lags) {
            *usual = lag.min(*usual);
            is_late |= lag > *usual + ADDED_LAG;
        }
        let elapsed = now.saturating_sub(self.step.0);
        if elapsed >= STEP {
            let fetched_per_s =
                std::mem::replace(&mut self.step, (now, 0)).1 as f64 / elapsed.as_secs_f64();
            self.fetched_per_s = self.fetched_per_s.midpoint(fetched_per_s);
            self.rise = if is_late { RISE } else { self.rise };
            let rate = self.bytes_per_s * if is_late { FALL } else { self.rise };
            let rate = rate.min(self.fetched_per_s * MOST_LEAD).max(LEAST_BYTES_PER_S as f64);
            self.bytes_per_s = rate.min(self.most_bytes_per_s);
        }
        self.step.1 += bytes;
        let wait = self.next_at.saturating_sub(now);
        self.next_at = now + wait + Duration::from_secs_f64(bytes as f64 / self.bytes_per_s);
        wait
    }

    /// How many tables to fetch at once.
    pub(super) fn tables(&self) -> usize {
        let tables = LEAST_TABLES as f64 * self.bytes_per_s / LEAST_BYTES_PER_S as f64;
        (tables as usize).clamp(LEAST_TABLES, MOST_TABLES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// The MiB a second of a minute's copy, over a link that has this many to spare. The source's lag shows
    /// half a second late whether it was exceeded.
    fn copied(spare_mib: u64, most_mib: u64) -> u64 {
        let mut pace = Pace::new(Moment::ZERO, most_mib * MIB);
        let (mut elapsed, mut halves) = (Duration::ZERO, vec![0; 121]);
        while elapsed < Duration::from_secs(60) {
            let half = elapsed.as_millis() as usize / 500;
            let is_full = half > 0 && halves[half - 1] * 2 > spare_mib;
            let lags = [40, if is_full { 30 } else { 2 }].map(Duration::from_millis);
            elapsed += pace.wait(Moment::ZERO + elapsed, MIB, lags);
            halves[half] += 1;
        }
        halves.iter().sum::<u64>() / 60
    }

    #[test]
    fn a_copy_takes_what_is_spare_between_its_least_rate_and_its_limit() {
        for spare_mib in [300, 1000, 3000] {
            let part = copied(spare_mib, MIB) as f64 / spare_mib as f64;
            assert!((0.7..1.15).contains(&part), "{part} of {spare_mib} MiB/s");
        }
        assert_eq!([copied(10, MIB), copied(1000, 9)], [128, 9]);
        assert!((190..=200).contains(&copied(1000, 200)));
    }
}
