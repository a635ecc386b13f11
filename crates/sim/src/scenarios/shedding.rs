//! Scenarios in which a gateway could make an overload worse, or keep it going.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, join_all, select};
use parking_lot::Mutex;
use shardwright_node::Settings;

use super::admission::put;
use super::lasting::{end_disk_stalls, run_on_sizes};
use super::quorums::set_frozen;
use crate::check::{self, MAJORITY_LIMIT};
use crate::cluster::{Cluster, End};
use crate::history::Value;

async fn slow_disks(cluster: &Arc<Cluster>, delay_ms: u64) {
    end_disk_stalls(cluster);
    check::recovers(cluster).await;
    let delay = Duration::from_millis(delay_ms);
    cluster.ids().for_each(|id| cluster.server(id).timing.lock().disk_delay = delay);
}

/// Sends 2,000 writes a second, each of which counts as 16 KiB more. Returns how long each refusal took.
async fn flood(cluster: &Cluster, numbers: Range<u64>, size: u64) -> Vec<Option<Duration>> {
    let refusal = async |seed: u64| {
        cluster.sleep(Duration::from_micros(500 * (seed - numbers.start))).await;
        let began = cluster.world.now();
        let outcome = put(cluster, 0, Value { seed, size }, false).await;
        outcome.is_err().then(|| cluster.world.now() - began)
    };
    join_all(numbers.clone().map(refusal)).await
}

/// The link carries half of the flood, and its rate is unknown.
#[test]
fn once_a_gateway_is_overloaded_it_refuses_quickly_and_afterwards_not_at_all() {
    super::expect_failure("refusals-on-a-full-link-are-slow", "refusals are slow", overload_a_link);
}

fn overload_a_link() {
    run_on_sizes(&[(3, 2)], Settings::default(), |cluster| async move {
        slow_disks(&cluster, 0).await;
        cluster.network.limit_links(4_000_000);
        let waits = Vec::from_iter(flood(&cluster, 0..8000, 4000).await.drain(4000..).flatten());
        let slow = waits.iter().filter(|wait| wait.as_millis() > 100).count();
        assert!((500..3700).contains(&waits.len()), "{} of 4000 are refused", waits.len());
        assert!(
            flood(&cluster, 8000..8200, 4000).await.iter().all(Option::is_none),
            "it still refuses"
        );
        assert!(slow * 20 < waits.len(), "{slow} of {} refusals are slow", waits.len());
    });
}

/// Disks that take 150 ms for any amount may store the whole flood. Those that take 600 cannot.
#[test]
fn with_slow_disks_a_write_is_stored_or_refused_early_and_none_times_out() {
    for (delay_ms, least_refused) in [(150, 0), (600, 500)] {
        run_on_sizes(&[(3, 2)], Settings::default(), move |cluster| async move {
            slow_disks(&cluster, delay_ms).await;
            let mut waits = flood(&cluster, 0..8000, 100).await;
            let longest = waits.iter().flatten().max().map_or(0, Duration::as_millis);
            assert!(longest < 500, "a write fails after {longest} ms");
            let waits = Vec::from_iter(waits.drain(4000..).flatten());
            let slow = waits.iter().filter(|wait| wait.as_millis() > 100).count();
            assert!(waits.len() >= least_refused, "{} of 4000 are refused", waits.len());
            assert!(delay_ms > 150 || waits.len() < 3700, "{} of 4000 are refused", waits.len());
            assert!(slow * 20 < waits.len().max(1), "{slow} of {} refusals are slow", waits.len());
            let afterwards = flood(&cluster, 8000..8200, 100).await;
            assert!(afterwards.iter().all(Option::is_none), "it still refuses");
        });
    }
}

/// Otherwise clients that time out and come back would have the gateway take on more and more.
#[test]
fn a_write_counts_as_load_after_its_client_has_left() {
    let settings = Settings { write_memory_bytes: 8 << 20, ..Settings::default() };
    run_on_sizes(&[(3, 2)], settings, |cluster| async move {
        slow_disks(&cluster, 2000).await;
        let write = |seed| put(&cluster, 0, Value { seed, size: 100 }, false);
        let patience = Box::pin(cluster.sleep(Duration::from_millis(200)));
        drop(select(join_all((0..300).map(write)), patience).await);
        let refused = flood(&cluster, 300..400, 100)
            .await
            .iter()
            .flatten()
            .filter(|it| it.as_secs() < 1)
            .count();
        assert_eq!(refused, 100);
    });
}

/// Each has been out of contact, and would rather be left out of writes until it has retracted.
#[test]
fn servers_that_wake_together_do_not_have_every_pack_sent_again_and_again() {
    const VALUE: Value = Value { seed: 1, size: 1 << 20 };
    run_on_sizes(&[(5, 2), (9, 2)], Settings::default(), |cluster| async move {
        slow_disks(&cluster, 50).await;
        let all = Vec::from_iter(cluster.ids());
        set_frozen(&cluster, &all, true);
        cluster.sleep(Duration::from_millis(2500)).await;
        set_frozen(&cluster, &all, false);
        cluster.sleep(Duration::from_millis(100)).await;
        let before = cluster.network.sent_bytes();
        put(&cluster, 0, VALUE, false).await.unwrap();
        let times = (cluster.network.sent_bytes() - before) as u64 / VALUE.size;
        assert!(times < 6, "the value crosses the network {times} times");
    });
}

/// Offers a gateway far more than its link carries, from clients that leave after a second. Returns
/// how many of each second's writes were stored in that time.
async fn flood_a_link(cluster: &Cluster, seconds: u64) -> Vec<usize> {
    const PER_SECOND: u64 = 300;
    let write = async |seed| {
        cluster.sleep(Duration::from_secs(seed) / PER_SECOND as u32).await;
        let write = pin!(put(cluster, 0, Value { seed, size: 64 << 10 }, false));
        let patience = pin!(cluster.sleep(Duration::from_secs(1)));
        matches!(select(write, patience).await, Either::Left((Ok(_), _)))
    };
    let were_stored = join_all((0..seconds * PER_SECOND).map(write)).await;
    let count = |second: &[bool]| second.iter().filter(|&&was_stored| was_stored).count();
    were_stored.chunks(PER_SECOND as usize).map(count).collect()
}

#[test]
fn a_flood_on_a_slow_link_is_served_from_its_first_seconds() {
    const LINK_MBIT: u64 = 100;
    let settings = Settings { link_mbit: LINK_MBIT, ..Settings::default() };
    run_on_sizes(&[(5, 1)], settings, |cluster| async move {
        slow_disks(&cluster, 0).await;
        cluster.network.limit_links(LINK_MBIT * 1_000_000 / 8);
        let stored = flood_a_link(&cluster, 8).await;
        let (least, last) = (*stored.iter().min().unwrap(), *stored.last().unwrap());
        assert!(last >= 100, "the collapse lasts: {stored:?}");
        assert!(2 * least >= last, "the flood begins with a collapse: {stored:?}");
    });
}

/// Each client sends again as soon as it is refused, or has waited for a second. Together they offer
/// about five times what the links carry with all servers up.
async fn outlast_a_crowd(cluster: Arc<Cluster>, down: usize) {
    outlast_a_crowd_of(cluster, down, 100, 64 << 10).await
}

/// There are so many `clients` for each server. The first second is not judged.
async fn outlast_a_crowd_of(cluster: Arc<Cluster>, down: usize, clients: u64, value_bytes: u64) {
    const SECONDS: usize = 12;
    slow_disks(&cluster, 0).await;
    let running = Vec::from_iter(cluster.ids().skip(down));
    (0..down).for_each(|id| cluster.stop(id, End::Kill));
    check::writes_within(&cluster, &running, MAJORITY_LIMIT).await;
    cluster.sleep(Duration::from_secs(3)).await;
    let link_bytes_per_s = cluster.settings.link_mbit * 1_000_000 / 8;
    cluster.network.limit_links(link_bytes_per_s);
    let (leader, began, stored) = (cluster.leader(), cluster.world.now(), Mutex::new([0; SECONDS]));
    let second = || (cluster.world.now() - began).as_secs() as usize;
    let insist = async |seed: u64| {
        let (gateway, value) =
            (running[seed as usize % running.len()], Value { seed, size: value_bytes });
        cluster.sleep(Duration::from_millis(seed * 37 % 1000)).await;
        while second() < SECONDS {
            let write = pin!(put(&cluster, gateway, value, false));
            let patience = pin!(cluster.sleep(Duration::from_secs(1)));
            let Either::Left((outcome, _)) = select(write, patience).await else { continue };
            if outcome.is_err() {
                // A refusal may take no simulated time.
                cluster.sleep(Duration::from_millis(1)).await;
            } else if let Some(count) = stored.lock().get_mut(second()) {
                *count += 1;
            }
        }
    };
    join_all((0..clients * running.len() as u64).map(insist)).await;
    // Each value has a share for every other running server, and those of F are redundant.
    let (links, faults) = (running.len() as u64, u64::from(cluster.shape.faults()));
    let possible = links * link_bytes_per_s * (links - faults) / (links - 1) / value_bytes;
    let stored = stored.into_inner();
    let is_steady = stored[1..].iter().all(|&count: &u64| count * 4 >= possible);
    assert!(is_steady, "the crowd causes a collapse: {stored:?} of a possible {possible}");
    let is_kept = cluster.leader() == leader;
    check::writes_within(&cluster, &running, MAJORITY_LIMIT).await;
    assert!(is_kept, "the leader was not kept");
}

#[test]
fn a_crowd_that_repeats_at_once_is_served_steadily_on_slow_links() {
    let settings = Settings { link_mbit: 20, ..Settings::default() };
    run_on_sizes(&[(3, 2), (5, 1)], settings.clone(), |cluster| outlast_a_crowd(cluster, 0));
    run_on_sizes(&[(3, 1), (5, 1)], settings.clone(), |cluster| outlast_a_crowd(cluster, 1));
    run_on_sizes(&[(5, 1)], settings, |cluster| outlast_a_crowd(cluster, 2));
}

#[test]
fn so_is_a_crowd_with_small_values() {
    let settings = Settings { link_mbit: 10, ..Settings::default() };
    run_on_sizes(&[(3, 2)], settings, |cluster| outlast_a_crowd_of(cluster, 0, 300, 16 << 10));
}

#[test]
fn a_bare_majority_serves_such_a_crowd_and_keeps_its_leader() {
    let settings = Settings { link_mbit: 10, ..Settings::default() };
    run_on_sizes(&[(3, 3)], settings, |cluster| outlast_a_crowd_of(cluster, 1, 300, 16 << 10));
}
