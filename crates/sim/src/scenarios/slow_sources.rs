//! Scenarios of a long copy of the index, whose source has a slow disk at times.

use std::sync::Arc;
use std::time::Duration;

use shardwright_env::Lane;
use shardwright_node::Settings;

use super::lasting::{self, follower};
use super::snapshots::{INSTALLS, SOURCES_GIVEN_UP, fill, progress, slow_copies};
use super::{until, wipe};
use crate::cluster::Cluster;
use crate::network::Link;
use crate::trace::counted;

/// Plays a scenario from the start of a copy of about 300 KB. It is given the receiver and the source.
fn during_a_copy_at<F>(snapshot_bytes_per_s: u64, scenario: fn(Arc<Cluster>, usize, usize) -> F)
where
    F: Future<Output = ()> + Send + 'static,
{
    let settings = Settings { snapshot_bytes_per_s, ..slow_copies() };
    lasting::run_on_sizes(&[(5, 10)], settings, move |cluster| async move {
        lasting::end_disk_stalls(&cluster);
        fill(&cluster, 0).await;
        let receiver = follower(&cluster);
        wipe(&cluster, receiver);
        until(&cluster, || progress(&cluster, receiver).is_some()).await;
        let source = progress(&cluster, receiver).expect("as above").source.into();
        scenario(cluster, receiver, source).await;
    });
}

async fn next_table(cluster: &Cluster, receiver: usize) {
    let copied = || progress(cluster, receiver).map(|copy| copy.copied_bytes);
    let before = copied();
    until(cluster, || copied() != before).await;
}

async fn slow_moment(cluster: &Cluster, id: usize) {
    cluster.server(id).timing.lock().disk_delay = Duration::from_millis(800);
    cluster.sleep(Duration::from_secs(2)).await;
    cluster.server(id).timing.lock().disk_delay = Duration::ZERO;
}

/// Waits for the end of a copy that is under way, which must keep its source.
async fn ends_with_its_source(cluster: &Cluster) {
    assert_eq!(counted(INSTALLS), 0, "the scenario does not go as scripted");
    let seconds = 180.max(450_000 / cluster.settings.snapshot_bytes_per_s);
    let deadline = cluster.world.now() + Duration::from_secs(seconds);
    while counted(INSTALLS) == 0 {
        assert!(cluster.world.now() < deadline, "the copy does not end");
        cluster.sleep(Duration::from_secs(1)).await;
        assert_eq!(counted(SOURCES_GIVEN_UP), 0, "the source was given up");
    }
}

/// The source gives a table whenever it is fast, and each of those used to renew the receiver's patience.
#[test]
fn a_source_whose_disk_is_slow_again_and_again_is_given_up() {
    during_a_copy_at(4000, |cluster, receiver, first| async move {
        for _ in 0..5 {
            next_table(&cluster, receiver).await;
            slow_moment(&cluster, first).await;
        }
        let source = progress(&cluster, receiver).map(|copy| usize::from(copy.source));
        assert!(source != Some(first), "it still copies from server {first}");
    });
}

#[test]
fn a_source_whose_disk_is_slow_once_late_in_a_copy_is_kept() {
    during_a_copy_at(4000, |cluster, _, source| async move {
        cluster.sleep(Duration::from_secs(10)).await;
        slow_moment(&cluster, source).await;
        ends_with_its_source(&cluster).await;
    });
}

#[test]
fn a_source_whose_disk_is_slow_at_moments_far_apart_is_kept() {
    during_a_copy_at(2000, |cluster, receiver, source| async move {
        cluster.sleep(Duration::from_secs(10)).await;
        next_table(&cluster, receiver).await;
        slow_moment(&cluster, source).await;
        cluster.sleep(Duration::from_secs(65)).await;
        slow_moment(&cluster, source).await;
        ends_with_its_source(&cluster).await;
    });
}

/// The chunks that are under way take the link for several times as long as the first wait for one.
#[test]
fn a_copy_over_a_slow_link_fetches_each_chunk_once() {
    const BYTES_PER_S: u64 = 1500;
    let settings = Settings { snapshot_page_bytes: 1000, ..slow_copies() };
    lasting::run_on_sizes(&[(3, 10)], settings, |cluster| async move {
        lasting::end_disk_stalls(&cluster);
        fill(&cluster, 0).await;
        let receiver = follower(&cluster);
        let links = Vec::from_iter(cluster.ids().map(|from| Link {
            from,
            to: receiver,
            lane: Lane::Background,
        }));
        cluster.network.throttle(&links, BYTES_PER_S);
        wipe(&cluster, receiver);
        until(&cluster, || progress(&cluster, receiver).is_some()).await;
        let bytes = progress(&cluster, receiver).expect("as above").total_bytes;
        // Tables are so small here that headers and other messages take half of the link.
        let deadline = cluster.world.now() + Duration::from_secs(20 + 3 * bytes / BYTES_PER_S);
        while counted(INSTALLS) == 0 {
            assert!(cluster.world.now() < deadline, "it has {:?}", progress(&cluster, receiver));
            cluster.sleep(Duration::from_secs(1)).await;
        }
        let repeats = counted("server: a request for a snapshot is repeated");
        assert!(repeats < 20, "{repeats} of over {} requests were repeated", bytes / 1000);
    });
}
