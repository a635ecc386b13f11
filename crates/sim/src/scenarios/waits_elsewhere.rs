//! Scenarios of writes that are late for no fault of their number. Refusing some would make no other quicker.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shardwright_node::Settings;

use super::admission::put;
use super::lasting::{end_disk_stalls, follower, run_on_sizes};
use super::quorums::set_frozen;
use crate::check::{self, MAJORITY_LIMIT};
use crate::cluster::{Cluster, End};
use crate::history::Value;

/// With values just large enough for the turnstile, this weighs as much as a gateway's part of the main job.
const PER_SECOND: u64 = 800;
const VALUE_BYTES: u64 = 17 << 10;

/// Offers a steady load, of which nothing may be refused. Returns the time that each write took.
async fn offer(cluster: &Cluster, gateway: usize, seconds: u64) -> Vec<Duration> {
    let write = async |seed| {
        cluster.sleep(Duration::from_secs(seed) / PER_SECOND as u32).await;
        let began = cluster.world.now();
        let outcome = put(cluster, gateway, Value { seed, size: VALUE_BYTES }, false).await;
        outcome.map(|_| cluster.world.now() - began)
    };
    let outcomes = join_all((0..seconds * PER_SECOND).map(write)).await;
    let failed = outcomes.iter().filter(|it| it.is_err()).count();
    assert_eq!(failed, 0, "of {} writes", outcomes.len());
    outcomes.into_iter().flatten().collect()
}

async fn calm(cluster: &Arc<Cluster>) {
    end_disk_stalls(cluster);
    check::recovers(cluster).await;
}

/// Two of nine are down, so every cover and every quorum needs one of the three that are slow.
#[test]
fn slow_holders_and_slow_ordering_get_no_write_refused() {
    run_on_sizes(&[(9, 1)], Settings::default(), |cluster| async move {
        calm(&cluster).await;
        let leader = cluster.leader().unwrap();
        let others = Vec::from_iter(cluster.ids().filter(|&id| id != leader));
        others[..2].iter().for_each(|&id| cluster.stop(id, End::Kill));
        check::writes_within(&cluster, &others[2..], MAJORITY_LIMIT).await;
        for &id in &others[2..5] {
            cluster.server(id).timing.lock().disk_delay = Duration::from_millis(100);
        }
        let mut times = offer(&cluster, others[5], 5).await;
        times.sort_unstable();
        let (median, longest) = (times[times.len() / 2], times[times.len() - 1]);
        assert!(median > cluster.settings.queue_delay(), "they are too quick to tell: {median:?}");
        assert!(longest < 3 * median, "some queue for {longest:?}, and most take {median:?}");
    });
}

#[test]
fn the_writes_that_a_silent_leader_has_held_up_are_not_followed_by_refusals() {
    run_on_sizes(&[(5, 2)], Settings::default(), |cluster| async move {
        calm(&cluster).await;
        let (leader, gateway) = (cluster.leader().unwrap(), follower(&cluster));
        let fail = async {
            cluster.sleep(Duration::from_secs(1)).await;
            set_frozen(&cluster, &[leader], true);
        };
        let (times, ()) = futures::join!(offer(&cluster, gateway, 4), fail);
        let last = times[3 * PER_SECOND as usize..].iter().max().unwrap();
        assert!(*last < cluster.settings.queue_delay(), "two seconds later a write takes {last:?}");
        set_frozen(&cluster, &[leader], false);
    });
}
