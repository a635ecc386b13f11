//! Keeping a server within `memory_bytes`.
//!
//! The budgets are in proportion to that setting. They are seldom all full, and the allocator takes
//! more than they count, so the caches of values have only as much as the process and its machine can spare. Near
//! the limit, the allocator gives back at once the freed memory that it would otherwise keep.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use shardwright_node::{Node, Settings};
use toml::Table;

use super::{control_groups, free_memory};

const GIB: u64 = 1 << 30;
const INTERVAL: Duration = Duration::from_millis(250);
/// A server that has borrowed its machine's memory looks so often in each interval whether that has run short.
/// Another program can take a GB in a second, and the kernel then kills the largest process.
const LOOKS_IN_INTERVAL: u32 = 5;

/// Sets the budgets that `given` leaves out. If it leaves out `memory_bytes`, that grows by whatever
/// it adds to the budgets, and written values may go beyond it. A `recent_bytes` that is given does not grow.
pub fn divide(settings: &mut Settings, given: &Table) {
    let mut usual = Settings::default();
    let (total_bytes, mut added_bytes) = (settings.memory_bytes, 0_u64);
    let pairs = budgets(settings).into_iter().zip(budgets(&mut usual));
    for ((key, bytes, most_bytes), (_, &mut usual_bytes, _)) in pairs {
        if given.contains_key(key) {
            added_bytes += most_bytes.min(*bytes).saturating_sub(usual_bytes);
        } else {
            *bytes = scaled(usual_bytes, total_bytes).min(most_bytes);
        }
    }
    // A large voter has a busy index. Beyond four times, a checkpoint would outgrow the log in memory.
    if !given.contains_key("checkpoint_bytes") {
        settings.checkpoint_bytes *= (total_bytes / GIB).clamp(1, 4);
    }
    if given.contains_key("recent_bytes") && !given.contains_key("recent_growth") {
        settings.recent_growth = 0;
    }
    if !given.contains_key("memory_bytes") {
        settings.memory_bytes += added_bytes;
    } else if !given.contains_key("recent_in_free_memory") {
        settings.recent_in_free_memory = false;
    }
}

/// Each budget's key, its size, and the most that it may be.
fn budgets(settings: &mut Settings) -> [(&'static str, &mut u64, u64); 7] {
    [
        ("write_memory_bytes", &mut settings.write_memory_bytes, u32::MAX.into()),
        ("read_memory_bytes", &mut settings.read_memory_bytes, u32::MAX.into()),
        ("cache_bytes", &mut settings.cache_bytes, 1024 * GIB),
        ("recent_bytes", &mut settings.recent_bytes, 1024 * GIB),
        ("stream_memory_bytes", &mut settings.stream_memory_bytes, 1024 * GIB),
        // More of these would only fill the other servers' queues, and slow a restart.
        ("dispersal_bytes", &mut settings.dispersal_bytes, Settings::default().dispersal_bytes),
        ("log_memory_bytes", &mut settings.log_memory_bytes, Settings::default().log_memory_bytes),
    ]
}

fn scaled(usual_bytes: u64, total_bytes: u64) -> u64 {
    let usual_total_bytes = u128::from(Settings::default().memory_bytes);
    (u128::from(usual_bytes) * u128::from(total_bytes) / usual_total_bytes) as u64
}

/// The same settings, but they borrow no free memory unless this process can know how much there is.
pub fn within_known_limits(mut settings: Settings) -> Settings {
    if settings.uses_free_memory() && !free_memory::is_known() {
        tracing::info!("this server cannot see its limit on memory, so it keeps to memory_bytes");
        settings.recent_in_free_memory = false;
    }
    settings
}

/// Keeps telling a server how much memory its process has, and warns whenever that has become too much.
pub async fn watch(node: Arc<Node>, memory_bytes: u64) {
    let (mut worst_bytes, mut uncounted_bytes, mut is_machine_short) = (memory_bytes, 0, false);
    loop {
        let counted_bytes = resident_bytes().saturating_sub(uncounted_bytes);
        if std::mem::take(&mut is_machine_short) || counted_bytes > memory_bytes / 8 * 7 {
            _ = tokio::task::spawn_blocking(|| mimalloc::collect(true)).await;
        }
        let resident_bytes = resident_bytes();
        let counted_bytes = node.fit_memory(resident_bytes, || {
            let bytes = free_memory::unclaimed_bytes();
            is_machine_short = bytes == 0;
            bytes
        });
        uncounted_bytes = resident_bytes - counted_bytes;
        if counted_bytes > worst_bytes {
            tracing::warn!(resident_bytes, "this server needs more memory than memory_bytes");
            worst_bytes = counted_bytes + counted_bytes / 4;
        }
        if is_machine_short {
            // It goes on giving back an eighth, until that is enough or it has nothing more.
            tokio::task::yield_now().await;
        } else if uncounted_bytes > 0 {
            is_machine_short = runs_short(free_memory::unclaimed_bytes).await;
        } else {
            tokio::time::sleep(INTERVAL).await;
        }
    }
}

/// Waits for an interval, unless the machine runs short first.
async fn runs_short(mut unclaimed_bytes: impl FnMut() -> u64) -> bool {
    for _ in 0..LOOKS_IN_INTERVAL {
        tokio::time::sleep(INTERVAL / LOOKS_IN_INTERVAL).await;
        if unclaimed_bytes() == 0 {
            return true;
        }
    }
    false
}

fn resident_bytes() -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    control_groups::field::<u64>(&status, "VmRSS:").unwrap_or(0) << 10
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::server::tuning;

    fn read(text: &str) -> anyhow::Result<[u64; 3]> {
        let it = tuning::settings(&text.parse().unwrap())?;
        Ok([it.memory_bytes, it.write_memory_bytes, it.cache_bytes].map(|bytes| bytes >> 20))
    }

    #[test]
    fn the_budgets_follow_the_one_setting_unless_they_are_given() {
        assert_eq!(tuning::settings(&Table::new()).unwrap(), Settings::default());
        assert_eq!(read("memory_bytes = '512 MiB'").unwrap(), [512, 48, 96]);
        assert_eq!(read("memory_bytes = '1 TiB'").unwrap(), [1 << 20, 4095, 192 << 10]);
        assert_eq!(read("memory_bytes = '4 GiB'\ncache_bytes = 0").unwrap(), [4096, 384, 0]);
        assert_eq!(read("cache_bytes = '2 GiB'").unwrap(), [2880, 96, 2048]);
        assert_eq!(
            tuning::settings(&"recent_bytes = 9".parse().unwrap()).unwrap().recent_growth,
            0
        );
    }

    #[test]
    fn a_large_voter_has_larger_checkpoints() {
        let mib =
            |text: &str| tuning::settings(&text.parse().unwrap()).unwrap().checkpoint_bytes >> 20;
        assert_eq!(mib("memory_bytes = '512 MiB'"), 8);
        assert_eq!(mib("memory_bytes = '64 GiB'"), 32);
        assert_eq!(mib("memory_bytes = '2 GiB'"), 16);
    }

    #[tokio::test]
    async fn a_shortage_ends_the_wait_for_the_next_interval() {
        let mut unclaimed = [9, 4, 0].into_iter();
        assert!(runs_short(|| unclaimed.next().expect("it has looked once too often")).await);
        assert!(!runs_short(|| 1).await);
    }

    #[test]
    fn written_values_use_the_machines_memory_unless_a_size_is_given() {
        let uses =
            |text: &str| tuning::settings(&text.parse().unwrap()).unwrap().uses_free_memory();
        let both = "memory_bytes = '1 GiB'\nrecent_in_free_memory = true";
        assert_eq!(["", "cache_bytes = 9", both].map(uses), [true; 3]);
        assert_eq!(["memory_bytes = '1 GiB'", "recent_bytes = 9"].map(uses), [false; 2]);
    }

    #[test]
    fn an_impossible_amount_is_refused_by_its_own_name() {
        for bytes in [0, 1 << 20, i64::MAX] {
            let error = read(&format!("memory_bytes = {bytes}")).unwrap_err().to_string();
            assert!(error.starts_with("memory_bytes is"), "{error}");
        }
    }
}
