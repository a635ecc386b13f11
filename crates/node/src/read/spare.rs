//! Dividing the memory that a server does not need between its two caches.
//!
//! The [cache](super::cache) of values that are read repeatedly comes first. The values that the
//! server has [written](crate::written) get the rest, unless its machine is short of memory.

use shardwright_runtime::settings::Settings;

use super::Reader;

impl Reader {
    /// Fits both to a process of this size. `unclaimed_bytes` says how much more its machine can spare.
    pub(crate) fn fit_memory(&self, resident_bytes: u64, unclaimed_bytes: impl FnOnce() -> u64) {
        let (settings, held_bytes) = (&self.context.settings, self.recent.bytes());
        let borrowed_bytes = held_bytes.saturating_sub(settings.recent_bytes);
        self.cache.fit(resident_bytes.saturating_sub(borrowed_bytes));
        let unclaimed_bytes = if borrowed_bytes > 0 { unclaimed_bytes() } else { u64::MAX };
        let bytes = spare_bytes(settings, held_bytes, resident_bytes, unclaimed_bytes);
        self.recent.set_spare(bytes, self.context.env.now());
    }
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
}
