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
    run_on_sizes(&[(3, 2)], Settings::default(), |cluster| async move {
        slow_disks(&cluster, 0).await;
        cluster.network.limit_links(4_000_000);
        let waits = Vec::from_iter(flood(&cluster, 0..8000, 4000).await.drain(4000..).flatten());
        let slow = waits.iter().filter(|wait| wait.as_millis() > 100).count();
        assert!((500..3700).contains(&waits.len()), "{} of 4000 are refused", waits.len());
        assert!(slow * 20 < waits.len(), "{slow} of {} refusals are slow", waits.len());
        assert!(
            flood(&cluster, 8000..8200, 4000).await.iter().all(Option::is_none),
            "it still refuses"
        );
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

/// Each copy would enter the log, and so make a leader whose link is full later still.
#[test]
fn proposals_are_not_sent_again_while_all_are_late() {
    run_on_sizes(&[(3, 4)], Settings::default(), |cluster| async move {
        slow_disks(&cluster, 600).await;
        let write = || offer(&cluster, (40, 10), (100, 3), Duration::from_secs(8));
        write().await;
        let before = cluster.gauge(0, "applied_index");
        let writes = write().await.iter().flatten().count();
        let entries = (cluster.gauge(0, "applied_index") - before) as usize;
        // The log has other records too, but one copy of each write would make two entries.
        assert!(entries < 2 * writes, "{writes} writes took {entries} entries");
    });
}

/// Sends writes of this size to so many gateways, from clients that leave after `patience`. Returns how long
/// each took to be stored.
async fn offer(
    cluster: &Cluster,
    (per_second, seconds): (u64, u64),
    (size, gateways): (u64, usize),
    patience: Duration,
) -> Vec<Option<Duration>> {
    let write = async |seed: u64| {
        cluster.sleep(Duration::from_secs(seed) / per_second as u32).await;
        let began = cluster.world.now();
        let write = pin!(put(cluster, seed as usize % gateways, Value { seed, size }, false));
        let patience = pin!(cluster.sleep(patience));
        let was_stored = matches!(select(write, patience).await, Either::Left((Ok(_), _)));
        was_stored.then(|| cluster.world.now() - began)
    };
    join_all((0..per_second * seconds).map(write)).await
}

/// The slowest disk takes three quarters of the writes, and the quickest twice that. If only the quicker
/// ones sized the windows, the others' queues would grow until every client had left.
#[test]
fn a_flood_on_disks_of_unequal_rates_is_held_to_what_covers_it() {
    run_on_sizes(&[(5, 2)], Settings::default(), |cluster| async move {
        slow_disks(&cluster, 0).await;
        for id in cluster.ids() {
            cluster.server(id).timing.lock().disk_bytes_per_s = Some(750_000 * (4 + id as u64));
        }
        let waits = offer(&cluster, (177, 12), (64 << 10, 5), Duration::from_secs(3)).await;
        let stored = waits[waits.len() / 2..].iter().flatten().count();
        assert!(stored >= 150, "only {stored} writes of the last six seconds are stored");
    });
}

/// Three of nine disks take 300 ms for any amount, and others every second. Covers are late, but
/// holding writes back would make none quicker.
#[test]
fn no_line_forms_for_a_few_holders_that_are_slow_by_turns() {
    const SECONDS: u64 = 8;
    run_on_sizes(&[(9, 2)], Settings::default(), |cluster| async move {
        slow_disks(&cluster, 0).await;
        let starve = async {
            for second in 1..=SECONDS as usize {
                for id in cluster.ids() {
                    let delay_ms = if (id + 3 * second) % 9 < 3 { 300 } else { 40 };
                    cluster.server(id).timing.lock().disk_delay = Duration::from_millis(delay_ms);
                }
                cluster.sleep(Duration::from_secs(1)).await;
            }
        };
        let load = offer(&cluster, (300, SECONDS), (32_000, 1), Duration::from_secs(8));
        let (waits, ()) = futures::join!(load, starve);
        let slow = waits.iter().flatten().filter(|wait| wait.as_secs() >= 2).count();
        let stored = waits.iter().flatten().count();
        assert!(slow * 100 < stored, "{slow} of {stored} writes take 2 s or more");
    });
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
    let waits = offer(cluster, (PER_SECOND, seconds), (64 << 10, 1), Duration::from_secs(1)).await;
    waits.chunks(PER_SECOND as usize).map(|second| second.iter().flatten().count()).collect()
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
