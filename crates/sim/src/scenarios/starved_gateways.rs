//! Scenarios of a gateway that is far slower than its peers, whose work they take over.

use std::time::Duration;

use futures::future::{join, join_all};
use shardwright_env::Lane;
use shardwright_node::Settings;

use super::admission::put;
use super::lasting::{end_disk_stalls, follower, run_on_sizes};
use super::memory::assert_is_read;
use super::slow_servers::make_slow;
use crate::check;
use crate::cluster::End;
use crate::history::Value;
use crate::network::Link;
use crate::rng::SimRng;

#[test]
fn the_packs_that_it_passes_on_survive_f_failures_though_its_helpers_crash() {
    let uncached = Settings { cache_bytes: 0, recent_bytes: 0, ..Settings::default() };
    run_on_sizes(&[(9, 3)], Settings { pack_bytes: 16 << 10, ..uncached }, |cluster| async move {
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        let (slow, mut rng) = (follower(&cluster), cluster.world.with_rng(SimRng::fork));
        let others = Vec::from_iter(cluster.ids().filter(|&id| id != slow));
        make_slow(&cluster, slow).await;
        let write = async |seed| {
            cluster.sleep(Duration::from_millis(25 * seed)).await;
            let value = Value { seed, size: 1 + seed * 7919 % 40_000 };
            put(&cluster, slow, value, seed % 5 == 0).await.ok().map(|_| value)
        };
        let crash = async {
            for _ in 0..4 {
                cluster.sleep(rng.millis(300..=1000)).await;
                let id = rng.pick(&others);
                cluster.stop(id, End::Kill);
                cluster.start(id);
            }
        };
        let (written, ()) = join(join_all((0..160).map(write)), crash).await;
        let written = Vec::from_iter(written.into_iter().flatten());
        assert!(written.len() > 80, "only {} are stored", written.len());
        assert!(cluster.counter(slow, "passed_packs_total") > 20);

        cluster.server(slow).timing.lock().disk_slowdowns = 0;
        others[..4].iter().for_each(|&id| cluster.stop(id, End::Kill));
        check::writes_within(&cluster, &others[4..], check::MAJORITY_LIMIT).await;
        for value in written {
            assert_is_read(&cluster, others[7], value).await;
        }
    });
}

/// It pings, so it does not count as slow. The reads are far more than the budget for hedges pays for.
#[test]
fn while_one_read_waits_for_its_memory_the_next_go_round_it() {
    const READS: u64 = 80;
    let settings = Settings { cache_bytes: 0, ..Settings::default() };
    run_on_sizes(&[(5, 2)], settings, |cluster| async move {
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        let value = |seed| Value { seed, size: 512 << 10 };
        // Each has a pack of its own. A value that lies in one fragment costs too much to rebuild unasked.
        for seed in 0..READS {
            put(&cluster, 0, value(seed), false).await.unwrap();
        }
        cluster.network.stall(&[Link { from: 0, to: 1, lane: Lane::Read }]);
        let read = async |seed| {
            cluster.sleep(Duration::from_millis(10 * seed)).await;
            let began = cluster.world.now();
            assert_is_read(&cluster, 1, value(seed)).await;
            cluster.world.now() - began
        };
        let times = join_all((0..READS).map(read)).await;
        let late = times.iter().filter(|it| it.as_millis() > 250).count() as u64;
        assert!(late < READS / 4, "{late} reads are late: {times:?}");
    });
}
