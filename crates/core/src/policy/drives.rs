//! How a server with drives divides its shares between them and its flash.
//!
//! Clients' packs go to flash, and merging later moves their values to volumes on the drives. So
//! flash is a buffer, and the fuller it is, the more is done to empty it:
//!
//! | shares take this much of the flash that they could have | so |
//! |---|---|
//! | 50% | packs are merged without waiting for `merge_after_ms` |
//! | 65% | the server moves shares to its drives without merging them |
//! | 75% | each write is delayed too, by more as the flash fills |
//! | 100% | writes are refused |
//!
//! Merging needs the whole set, and may wait for as long as some server is down or full. The move
//! at 65% needs nobody else. So a server whose drives have room is never full for long.

use std::time::Duration;

/// Packs are merged early once a server's flash is this full.
pub const EARLY_MERGE_PERCENT: u64 = 50;
/// The age at which packs are merged then.
pub const EARLY_MERGE_AFTER_MS: u64 = 1000;
/// Unmerged shares overflow to a server's drives while its flash is this full.
pub(super) const OVERFLOW_PERCENT: u64 = 65;
const DELAY_PERCENT: u64 = 75;
const MAX_DELAY: Duration = Duration::from_millis(400);

/// How long a write waits, so that merging can catch up with a flash that is this full.
pub fn write_delay(flash_percent: u64) -> Duration {
    let excess = flash_percent.min(100).saturating_sub(DELAY_PERCENT);
    MAX_DELAY * excess as u32 / (100 - DELAY_PERCENT) as u32
}

/// A drive that could take a share.
pub struct Candidate<'a> {
    /// Its free space.
    pub free_bytes: u64,
    /// The bytes by which it has had less than its due. Only [`choose`] changes this.
    pub credit: &'a mut f64,
}

/// Chooses the drive for a share of `bytes`, by smooth weighted round robin, and returns its index.
///
/// Each drive is weighted by its free space. So all drives write at once, and they become full
/// together, whatever their sizes and whenever they were added.
pub fn choose(candidates: &mut [Candidate], bytes: u64) -> Option<usize> {
    let total: f64 = candidates.iter().map(|drive| drive.free_bytes as f64).sum();
    for drive in candidates.iter_mut() {
        *drive.credit += bytes as f64 * drive.free_bytes as f64 / total.max(1.0);
    }
    let (index, chosen) =
        candidates.iter_mut().enumerate().max_by(|(_, a), (_, b)| a.credit.total_cmp(b.credit))?;
    *chosen.credit -= bytes as f64;
    Some(index)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drives_of_different_sizes_fill_in_proportion() {
        let sizes = [10_000, 20_000, 40_000, 160_000];
        let (mut used, mut credits) = ([0; 4], [0.0; 4]);
        for share in 0..10_000 {
            let candidate =
                |(at, credit): (usize, _)| Candidate { free_bytes: sizes[at] - used[at], credit };
            let mut candidates: Vec<_> = credits.iter_mut().enumerate().map(candidate).collect();
            let bytes = 5 + share % 4 * 10;
            used[choose(&mut candidates, bytes).unwrap()] += bytes;
        }
        let percent = |at: usize| used[at] * 100 / sizes[at];
        assert!((0..4).all(|at| (86..=87).contains(&percent(at))), "{used:?}");
    }

    #[test]
    fn the_delay_of_writes_grows_from_nothing_as_the_flash_fills() {
        let delays = [0, 75, 80, 100].map(|percent| write_delay(percent).as_millis());
        assert_eq!(delays, [0, 0, 80, 400]);
    }
}
