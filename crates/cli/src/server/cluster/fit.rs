//! Scales settings down so that many servers fit on one machine. The defaults assume one machine
//! each.

use std::num::NonZero;
use std::thread;

use shardwright_node::Settings;

use crate::server::config::Config;
use crate::server::free_memory::Memory;

const MIB: u64 = 1 << 20;
/// All the servers' caches together may take a quarter of the memory.
const CACHE_DIVISOR: u64 = 4;
/// Beyond this many servers on one disk, each scrubs more slowly and keeps smaller files.
const SERVERS_PER_DISK: u64 = 100;
/// The most sockets that all the servers together keep for reading from other sets.
const MAX_OTHER_SET_CONNECTIONS: u64 = 256_000;
const MIN_SEGMENT_BYTES: u64 = 8 * MIB;

/// What a machine has.
pub struct Machine {
    cores: usize,
    memory_bytes: u64,
}

impl Machine {
    pub fn this() -> Machine {
        let memory_bytes = Memory::read().map_or(8192 * MIB, |it| it.total_bytes());
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        Machine { cores, memory_bytes }
    }

    /// Limits one of `servers` to its share of the machine.
    pub fn fit(&self, config: &mut Config, servers: usize) {
        let has_subscribers = servers > config.peers.len();
        // Twice a fair share of the cores, because the load on servers is uneven. A voter may lead,
        // and works for all the other sets. Threads that are not needed stay asleep.
        let least = if config.voters.is_empty() { 4 } else { 2 };
        config.threads = NonZero::new((2 * self.cores / servers).max(least).min(self.cores).max(2));
        // Turn fan-out off. It spends processor time to save network bandwidth, which is free on
        // loopback.
        config.tuning.insert("fan_out_bytes".into(), i64::MAX.into());
        if has_subscribers {
            config.tuning.extend(self.tuning(servers as u64));
        }
    }

    fn tuning(&self, servers: u64) -> impl Iterator<Item = (String, toml::Value)> {
        let usual = Settings::default();
        let cached_bytes = self.memory_bytes / CACHE_DIVISOR / servers;
        let thinned = |amount: u64| amount * SERVERS_PER_DISK / servers;
        let segment_bytes = thinned(usual.segment_bytes).max(MIN_SEGMENT_BYTES);
        [
            ("cache_bytes", usual.cache_bytes, cached_bytes / 2),
            ("recent_bytes", usual.recent_bytes, cached_bytes / 2),
            ("scrub_bytes_per_s", usual.scrub_bytes_per_s, thinned(usual.scrub_bytes_per_s)),
            (
                "other_set_connections",
                usual.other_set_connections,
                MAX_OTHER_SET_CONNECTIONS / servers,
            ),
            ("segment_bytes", usual.segment_bytes, segment_bytes),
        ]
        .into_iter()
        .filter(|(_, usual, fitted)| fitted < usual)
        .map(|(name, _, fitted)| (name.to_owned(), (fitted as i64).into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_crowd_is_cut_down() {
        let machine = Machine { cores: 32, memory_bytes: 128_000 * MIB };
        assert_eq!(machine.tuning(50).count(), 0);
        let fitted: Settings = toml::Table::from_iter(machine.tuning(1000)).try_into().unwrap();
        fitted.check().unwrap();
        assert_eq!(fitted.cache_bytes + fitted.recent_bytes, 32 * MIB);
        assert_eq!((fitted.segment_bytes, fitted.other_set_connections), (8 * MIB, 256));
    }
}
