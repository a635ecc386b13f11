//! Dividing the memory that a server does not need between its two caches.
//!
//! The [cache](super::cache) of values that are read repeatedly comes first. The values that the
//! server has [written](crate::written) get the rest: of its machine's memory, or of `memory_bytes` if that was given.

use std::sync::atomic::Ordering;

use shardwright_runtime::settings::Settings;

use super::Reader;
use crate::written::RECENT;

/// The allocator keeps freed memory for 30 s. So what written values had is forgotten over this many fits.
const FITS_REMEMBERED: u64 = 256;

impl Reader {
    /// Fits both to a process of this size. `unclaimed_bytes` says how much more its machine can spare.
    /// Returns the part of the process that counts against `memory_bytes`.
    pub(crate) fn fit_memory(&self, resident: u64, unclaimed_bytes: impl FnOnce() -> u64) -> u64 {
        let (settings, held) = (&self.context.settings, self.recent.bytes());
        let borrowed = held.saturating_sub(settings.recent_bytes);
        // Only new values have a claim to `recent_bytes`. That of many servers may be more than their machine has.
        let has_old = self.recent.oldest_age(self.context.env.now()) > 2 * RECENT;
        let unclaimed = if borrowed > 0 || has_old { unclaimed_bytes() } else { u64::MAX };
        let (spare, counted, cached_beside) = if settings.uses_free_memory() {
            // The allocator takes up to half as much again as the values' bytes.
            let before = self.uncounted_bytes.load(Ordering::Relaxed);
            let uncounted = (borrowed / 2 * 3).max(before - before.div_ceil(FITS_REMEMBERED));
            self.uncounted_bytes.store(uncounted, Ordering::Relaxed);
            let counted = resident.saturating_sub(uncounted);
            (part_of_machine(held, unclaimed), counted, counted)
        } else {
            let spare = spare_bytes(settings, held, resident, unclaimed);
            (spare, resident, resident.saturating_sub(borrowed))
        };
        self.cache.fit(cached_beside);
        self.recent.set_spare(spare, self.context.env.now());
        counted
    }
}

/// A server holds up to twice what is still unclaimed. Any number of servers on one machine therefore
/// come to equal parts, and together never take it all. They all see a shortage at once, so each gives
/// up only an eighth before it looks again.
fn part_of_machine(held: u64, unclaimed: u64) -> u64 {
    (held.saturating_add(unclaimed) / 3 * 2).max(held - held / 8)
}

/// Written values grow until the process has 3/4 of `memory_bytes`, and shrink once it has 7/8. But the
/// allocator keeps much of what is freed, so dropping values may not make the process any smaller. Half
/// of their most therefore stays theirs, unless the machine is short.
fn spare_bytes(settings: &Settings, held: u64, resident: u64, unclaimed: u64) -> u64 {
    let eighths = |count| settings.memory_bytes / 8 * count;
    let growth = eighths(6).saturating_sub(resident);
    let most = settings.recent_bytes * settings.recent_growth;
    let by_process = (held + growth).saturating_sub(resident.saturating_sub(eighths(7)));
    let by_machine = if unclaimed == 0 { held - held / 8 } else { held.saturating_add(unclaimed) };
    by_process.clamp(most / 2, most).min(by_machine)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn written_values_take_what_both_the_process_and_its_machine_can_spare() {
        let spare = |held: u64, resident: u64, unclaimed: u64| {
            spare_bytes(&Settings::default(), held << 20, resident << 20, unclaimed << 20) >> 20
        };
        assert_eq!([200, 768, 890, 996].map(|it| spare(460, it, 9000)), [768, 460, 460, 384]);
        assert_eq!(spare(50, 940, 9000), 384, "they grow again in a process that stays large");
        assert_eq!([50, 0].map(|unclaimed| spare(160, 200, unclaimed)), [210, 140]);
        assert_eq!(spare(160, 200, 9000), 728);
    }

    /// Between every two fits, the servers write 100 MiB together. Returns what they then hold.
    fn settle(held: &mut [u64], free_bytes: u64) -> u64 {
        let written = (100 << 20) / held.len() as u64;
        for _ in 0..3000 {
            let unclaimed = free_bytes.saturating_sub(held.iter().sum());
            held.iter_mut().for_each(|it| *it = part_of_machine(*it, unclaimed).min(*it + written));
        }
        held.iter().sum()
    }

    #[test]
    fn the_servers_of_a_machine_divide_its_free_memory_and_give_it_back() {
        for servers in [1, 25, 1000] {
            let mut held = vec![0; servers];
            held[0] = 6 << 30;
            for free in [90 << 30, 12 << 30] {
                let total = settle(&mut held, free);
                assert!((free * 3 / 5..free + (100 << 20)).contains(&total), "{total} of {free}");
                assert!(held[0] <= 2 * held[servers - 1], "the first keeps {}", held[0]);
            }
            assert!(settle(&mut held, 0) < 8 * servers as u64);
        }
    }
}
