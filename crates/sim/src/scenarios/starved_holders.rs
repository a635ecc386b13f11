//! Scenarios in which more holders are late than a pack's slack allows for.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shardwright_node::Settings;

use super::admission::put;
use super::lasting::{end_disk_stalls, run_on_sizes};
use crate::check;
use crate::cluster::{Cluster, End};
use crate::history::Value;

const VALUE_BYTES: u64 = 16 << 10;
const VALUES: u64 = 100;

/// Writes 50 values a second. Returns the median write's time, and the bytes sent for each of theirs.
async fn write(cluster: &Arc<Cluster>, gateway: usize, first_seed: u64) -> (Duration, f64) {
    let write = async |turn: u64| {
        cluster.sleep(Duration::from_millis(20 * turn)).await;
        let (began, value) =
            (cluster.world.now(), Value { seed: first_seed + turn, size: VALUE_BYTES });
        put(cluster, gateway, value, false).await.expect("it is stored");
        cluster.world.now() - began
    };
    let sent_bytes = cluster.network.sent_bytes();
    let mut times = join_all((0..VALUES).map(write)).await;
    times.sort_unstable();
    let sent_bytes = cluster.network.sent_bytes() - sent_bytes;
    (times[times.len() / 2], sent_bytes as f64 / (VALUES * VALUE_BYTES) as f64)
}

/// Only one server of 13 may declare itself slow.
#[test]
fn packs_stop_waiting_for_late_holders_and_shrink_again_once_those_are_prompt() {
    run_on_sizes(&[(13, 2)], Settings::default(), async |cluster: Arc<Cluster>| {
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        let leader = cluster.leader().expect("a leader");
        let followers = Vec::from_iter(cluster.ids().filter(|&id| id != leader));
        let (gateway, down, late) = (followers[0], followers[1], &followers[2..5]);
        let delay = |ms| {
            let delay = Duration::from_millis(ms);
            late.iter().for_each(|&id| cluster.server(id).timing.lock().disk_delay = delay)
        };
        cluster.stop(down, End::Kill);
        cluster.sleep(Duration::from_secs(2)).await;
        let (usual, _) = write(&cluster, gateway, 0).await;

        delay(150);
        let before = cluster.counter(gateway, "late_covers_total");
        let (time, raised_bytes) = write(&cluster, gateway, VALUES).await;
        let late_covers = cluster.counter(gateway, "late_covers_total") - before;
        assert!(late_covers < VALUES / 4, "{late_covers} packs waited, and took further layers");
        assert!(time < usual * 2, "a write takes {time:?}, where it took {usual:?}");

        delay(0);
        write(&cluster, gateway, 2 * VALUES).await;
        let (_, bytes) = write(&cluster, gateway, 3 * VALUES).await;
        assert!(
            bytes < raised_bytes * 0.9,
            "{bytes} bytes are sent for each, after {raised_bytes}"
        );
    });
}
