//! Hosts that take the servers' processors away for moments, beside all other faults.
//!
//! That is too brief to count against [the budget](super::budget). But it has stalled leaders replaced, levels
//! raised, and slow gateways' packs passed on, which other faults seldom do.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;

use crate::cluster::Cluster;
use crate::trace::count;

/// The counters of the paths that stalls lead to, which log nothing.
const PATHS: [&str; 3] = ["hedges_total", "late_covers_total", "passed_packs_total"];

pub async fn stall_until(cluster: Arc<Cluster>, until: Duration) {
    let (cluster, world) = (&*cluster, &cluster.world);
    let stall = |id, time| cluster.process(id).into_iter().for_each(|it| world.stall(it.0, time));
    let stall_leaders = async {
        while world.now() < until {
            cluster.sleep(world.with_rng(|rng| rng.millis(500..=4000))).await;
            if let Some(leader) = cluster.leader() {
                count("fault: a stalled leader");
                stall(leader, world.with_rng(|rng| rng.millis(30..=350)));
            }
        }
    };
    let starve = async {
        while world.now() < until {
            let (share, longest_ms, spell) = world.with_rng(|rng| {
                (rng.pick(&[0.0, 0.1, 0.1, 0.3]), rng.pick(&[15, 80, 150]), rng.millis(1000..=8000))
            });
            let victims = cluster.ids().filter(|_| world.with_rng(|rng| rng.chance(share)));
            let (victims, end) = (Vec::from_iter(victims), until.min(world.now() + spell));
            while world.now() < end {
                let time = world.with_rng(|rng| rng.millis(longest_ms / 2..=longest_ms));
                victims.iter().for_each(|&id| stall(id, time));
                cluster.sleep(time + world.with_rng(|rng| rng.millis(2..=15))).await;
            }
            for path in PATHS {
                if cluster.ids().any(|id| cluster.counter(id, path) > 0) {
                    count(&format!("stalls: spells with {path}"));
                }
            }
        }
    };
    join(stall_leaders, starve).await;
}
