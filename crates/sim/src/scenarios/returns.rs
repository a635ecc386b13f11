//! Scenarios in which several servers return together, while clients keep the links busy.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use shardwright_api::NodeState;
use shardwright_node::Settings;

use super::admission::put;
use super::lasting::{end_disk_stalls, follower, run_on_sizes};
use super::links::read_back;
use super::slow_failovers::write_a_megabyte;
use super::{until, wipe};
use crate::check;
use crate::cluster::{Cluster, End};
use crate::history::Value;

const LINK_MBIT: u64 = 30;
const WRITES_PER_S: u64 = 100;
const AWAY_S: u64 = 20;

async fn write_through_a_return(cluster: Arc<Cluster>) {
    let cluster = &cluster;
    end_disk_stalls(cluster);
    cluster.network.limit_links(LINK_MBIT * 1_000_000 / 8);
    // A server measures its link only if that was limited when it started.
    cluster.ids().for_each(|id| cluster.stop(id, End::Kill));
    cluster.ids().for_each(|id| cluster.start(id));
    check::recovers(cluster).await;
    cluster.sleep(Duration::from_secs(10)).await;
    let leader = cluster.leader().expect("a leader");
    let away = Vec::from_iter(cluster.ids().filter(|&id| id != leader).take(2));
    let gateways = Vec::from_iter(cluster.ids().filter(|id| !away.contains(id)));
    away.iter().for_each(|&id| cluster.stop(id, End::Kill));
    let write = async |seed| {
        cluster.sleep(Duration::from_secs(seed) / WRITES_PER_S as u32).await;
        let (began, gateway) = (cluster.world.now(), gateways[seed as usize % gateways.len()]);
        put(cluster, gateway, Value { seed, size: 64 << 10 }, false).await.ok()?;
        Some(cluster.world.now() - began)
    };
    let come_back = async {
        cluster.sleep(Duration::from_secs(AWAY_S)).await;
        away.iter().for_each(|&id| cluster.start(id));
    };
    let (times, ()) = join(join_all((0..(AWAY_S + 8) * WRITES_PER_S).map(write)), come_back).await;
    let slowest = |second: &[Option<Duration>]| {
        second.iter().try_fold(0, |most, time| Some(time.as_ref()?.as_millis().max(most)))
    };
    let slowest_ms = Vec::from_iter(times.chunks(WRITES_PER_S as usize).map(slowest));
    let are_prompt = slowest_ms[AWAY_S as usize..].iter().all(|it| it.is_some_and(|ms| ms < 1000));
    assert!(are_prompt, "writes wait or are refused; the slowest of each second: {slowest_ms:?}");
}

#[test]
fn values_do_not_wait_for_returning_servers_that_know_their_links() {
    let settings = Settings { link_mbit: LINK_MBIT, ..Settings::default() };
    run_on_sizes(&[(9, 1)], settings, write_through_a_return);
}

#[test]
fn values_do_not_wait_for_returning_servers_that_measure_their_links() {
    run_on_sizes(&[(9, 1)], Settings::default(), write_through_a_return);
}

#[test]
fn a_returning_server_has_its_links_rate_at_once_and_corrects_it_if_the_link_has_changed() {
    run_on_sizes(&[(5, 1)], Settings::default(), |cluster| async move {
        let is_paced_at = |bytes_per_s: u64| {
            let rate = cluster.gauge(0, "link_bytes_per_second");
            (0.8..1.05).contains(&(rate / bytes_per_s as f64))
        };
        let mut before = 10_000_000;
        end_disk_stalls(&cluster);
        cluster.network.limit_links(before);
        cluster.ids().for_each(|id| cluster.stop(id, End::Kill));
        cluster.ids().for_each(|id| cluster.start(id));
        cluster.sleep(Duration::from_secs(10)).await;
        for after in [20_000_000, 5_000_000] {
            cluster.stop(0, End::Kill);
            cluster.network.limit_links(after);
            cluster.start(0);
            check::recovers(&cluster).await;
            assert!(is_paced_at(before), "it has forgotten {before}");
            let limit = cluster.world.now() + Duration::from_secs(100);
            while !is_paced_at(after) {
                assert!(cluster.world.now() < limit, "it has not found {after}");
                cluster.sleep(Duration::from_secs(1)).await;
            }
            cluster.sleep(Duration::from_secs(1)).await;
            before = after;
        }
    });
}

/// The window takes one pack at a time, so that repair lasts for long.
#[test]
fn servers_that_were_only_away_count_again_before_they_are_repaired_and_f_others_may_then_fail() {
    let settings = Settings {
        link_mbit: LINK_MBIT,
        repair_window_bytes: 1,
        cache_bytes: 0,
        recent_bytes: 0,
        ..Settings::default()
    };
    run_on_sizes(&[(9, 2)], settings, |cluster| async move {
        let (away, values) = ([7, 8], (0..200).map(|seed| Value { seed, size: 64 << 10 }));
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        away.into_iter().for_each(|id| cluster.stop(id, End::Kill));
        for value in values.clone() {
            put(&cluster, 0, value, false).await.unwrap();
        }
        away.into_iter().for_each(|id| cluster.start(id));
        let statuses = || away.map(|id| cluster.own_status(id).unwrap_or_default());
        until(&cluster, || statuses().iter().all(|it| it.state == NodeState::Up)).await;
        assert!(statuses().iter().all(|it| it.repair_packs > 0), "they have waited for repair");
        (0..4).for_each(|id| cluster.stop(id, End::Kill));
        cluster.sleep(Duration::from_secs(15)).await;
        for value in values {
            read_back(&cluster, 8, value).await;
        }
    });
}

/// The two lack 3 MB of the log, so each retracts most of a second after its start.
#[test]
fn writes_do_not_count_on_restarted_servers_that_have_yet_to_retract() {
    let settings = Settings { link_mbit: 50, ..Settings::default() };
    run_on_sizes(&[(9, 3)], settings, |cluster| async move {
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        let leader = cluster.leader().expect("a leader");
        let [gateway, away @ ..] = [1, 2, 3].map(|step| (leader + step) % 9);
        away.into_iter().for_each(|id| cluster.stop(id, End::Kill));
        for _ in 0..3 {
            assert!(write_a_megabyte(&cluster, gateway).await);
        }
        cluster.network.limit_links(50_000_000 / 8);
        away.into_iter().for_each(|id| cluster.start(id));
        // A cover of depth 0 or 1 does without one server at most.
        let shallow_covers = || covers_at(&cluster, gateway, 0) + covers_at(&cluster, gateway, 1);
        let (before, mut sent) = (shallow_covers(), 0);
        for seed in 0.. {
            put(&cluster, gateway, Value { seed, size: 9000 }, false).await.unwrap();
            let has_caught_up = |&id: &usize| {
                cluster.gauge(id, "position") + 1000.0 > cluster.gauge(gateway, "position")
            };
            if away.iter().any(has_caught_up) {
                break;
            }
            assert_eq!(shallow_covers(), before, "a cover counts on one of the two");
            sent += 1;
        }
        assert!(sent >= 3, "only {sent} writes came before they had caught up");
        check::recovers(&cluster).await;
        for seed in 1000..1020 {
            put(&cluster, gateway, Value { seed, size: 9000 }, false).await.unwrap();
        }
        assert!(shallow_covers() > before + 1, "covers do not count on them afterwards either");
    });
}

fn covers_at(cluster: &Cluster, gateway: usize, level: usize) -> u64 {
    let metrics = cluster.process(gateway).expect("it runs").1.metrics();
    let covers = metrics.iter().find(|it| it.name() == "shardwright_covers_total");
    // The series come in the order of a hash table.
    let mut series = covers.expect("a metric").get_metric().iter();
    let found = series.find(|it| it.get_label()[0].value() == level.to_string());
    found.expect("a series for each level").get_counter().get_value() as u64
}

#[test]
fn a_leader_passes_its_packs_to_its_peers_only_while_its_link_is_busy() {
    let settings = Settings { link_mbit: LINK_MBIT, ..Settings::default() };
    run_on_sizes(&[(9, 3)], settings, |cluster| async move {
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        cluster.network.limit_links(LINK_MBIT * 1_000_000 / 8);
        let leader = cluster.leader().expect("a leader");
        let value = |seed| Value { seed, size: 64 << 10 };
        let passed = async |gateway, seeds: std::ops::Range<u64>, apart_ms: u64| {
            let before = cluster.counter(gateway, "passed_packs_total");
            let write = async |seed| {
                cluster.sleep(Duration::from_millis(apart_ms * (seed - seeds.start))).await;
                put(&cluster, gateway, value(seed), false).await.unwrap();
            };
            join_all(seeds.clone().map(write)).await;
            cluster.counter(gateway, "passed_packs_total") - before
        };
        assert_eq!(passed(leader, 0..4, 500).await, 0);
        assert!(passed(leader, 4..34, 25).await > 0);
        assert_eq!(passed((leader + 1) % 9, 34..64, 25).await, 0);
        for seed in 0..64 {
            read_back(&cluster, (leader + 2) % 9, value(seed)).await;
        }
    });
}

/// The disk of the server that returns is slow whatever it does. In a set of nine, it is avoided too.
#[test]
fn repair_ends_within_ten_absences_beside_a_slow_disk_and_one_small_write_a_second() {
    run_on_sizes(&[(5, 1), (9, 1)], Settings::default(), |cluster| async move {
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        let (gateway, away) = (cluster.leader().expect("a leader"), follower(&cluster));
        let write = async |seed, size| {
            put(&cluster, gateway, Value { seed, size }, false).await.expect("it is stored");
        };
        let left_at = cluster.world.now();
        cluster.stop(away, End::Kill);
        for seed in 0..100 {
            join(write(seed, 1 << 20), cluster.sleep(Duration::from_millis(50))).await;
        }
        cluster.start(away);
        let limit = cluster.world.now() + (cluster.world.now() - left_at) * 10;
        let status = || cluster.own_status(away).unwrap_or_default();
        let mut has_returned = false;
        for seed in 100.. {
            write(seed, 1000).await;
            for _ in 0..20 {
                cluster.sleep(Duration::from_millis(50)).await;
                if !has_returned && status().repair_packs > 50 {
                    cluster.server(away).timing.lock().disk_slowdowns = 1;
                    has_returned = true;
                }
            }
            let left_bytes = status().repair_bytes;
            if has_returned && left_bytes < 100_000 {
                break;
            }
            assert!(cluster.world.now() < limit, "{left_bytes} bytes are left to repair");
        }
    });
}

/// One of the others is slow to checkpoint the changes of membership.
#[test]
fn a_voter_that_rejoins_is_the_only_failure_until_all_have_checkpointed_its_vote() {
    run_on_sizes(&[(3, 4), (5, 4)], Settings::default(), async |cluster: Arc<Cluster>| {
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        let wiped = follower(&cluster);
        let slow = cluster.ids().find(|&id| id != wiped && !cluster.leads(id)).expect("a third");
        cluster.server(slow).timing.lock().disk_delay = Duration::from_millis(100);
        wipe(&cluster, wiped);
        let is_up = |id| cluster.own_status(id).is_some_and(|it| it.state == NodeState::Up);
        let are_others_up = || cluster.ids().all(|id| id == wiped || is_up(id));
        until(&cluster, || is_up(wiped) || !are_others_up()).await;
        for _ in 0..100 {
            assert!(are_others_up(), "a sound server counts as a failure");
            cluster.sleep(Duration::from_millis(50)).await;
        }
    });
}
