//! Scenarios of reads that wait for a put.

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::{Key, Position, Service};
use shardwright_node::Settings;
use test_case::test_matrix;

use super::lasting::{end_disk_stalls, play_all, run_on_sets};
use super::seeds::also_on;
use super::snapshots::put;
use super::until;
use crate::check::{self, Waiters};
use crate::client::{Client, PERMANENT_BUCKET};
use crate::cluster::{Cluster, End};
use crate::history::Answer;
use crate::network::both_ways;
use crate::trace::counted;

const SERVERS: usize = 5;
const KEY: &str = "awaited";
/// Long enough for every waiter to be registered, and for the cluster to fall quiet.
const QUIET: Duration = Duration::from_secs(3);

/// Starts a waiter on every server, and returns them with the leader.
async fn wait_everywhere(cluster: &Arc<Cluster>) -> (Waiters, usize) {
    check::recovers(cluster).await;
    let mut waiters = Waiters::default();
    cluster.ids().for_each(|id| waiters.start(cluster, id, KEY));
    cluster.sleep(QUIET).await;
    (waiters, cluster.leader().expect("a leader"))
}

async fn put_through(cluster: &Arc<Cluster>, gateway: usize, key: &str) {
    Client::prompt(cluster).retry(gateway, || put(cluster, key.into())).await;
}

/// A follower would otherwise learn of the commit only at one of the leader's next ticks.
#[test]
fn every_server_of_a_quiet_cluster_wakes_its_waiter_as_soon_as_a_read_could() {
    run_on_sets(2, SERVERS, Settings::default(), |cluster| async move {
        let (waiters, leader) = wait_everywhere(&cluster).await;
        let mut delays = Vec::new();
        for _ in 0..21 {
            let answer =
                Client::prompt(&cluster).ask(leader, put(&cluster, KEY.into()), QUIET).await;
            let Answer::Written(Position(position)) = answer else {
                panic!("the put got {answer:?}")
            };
            let acknowledged = cluster.world.now();
            until(&cluster, || cluster.ids().all(|id| waiters.seen(id, KEY) == position)).await;
            delays.push(cluster.world.now() - acknowledged);
            cluster.sleep(Duration::from_millis(333)).await;
        }
        delays.sort();
        assert!(delays[10] < Duration::from_millis(20), "the slowest waiters took {delays:?}");
    });
}

/// A follower whose disk stalls may be probed with the same entries at each tick, which can cost more than
/// the limit. So the traffic among the voters is compared only where no disk stalls.
#[test_matrix([false, true])]
fn waiters_cost_no_traffic_each_and_hear_nothing_of_other_keys(do_disks_stall: bool) {
    also_on(&[11, 1003]);
    play_all(2, &[(SERVERS, 10)], Settings::default(), move |cluster| async move {
        const KEYS: usize = 2000;
        const HASH_BYTES: usize = 10;
        if !do_disks_stall {
            end_disk_stalls(&cluster);
        }
        let left_out = || if do_disks_stall { cluster.network.first_set_bytes() } else { 0 };
        let relay_changes = || cluster.counter(SERVERS, "relay_changes_total") as usize;
        let (mut waiters, leader) = wait_everywhere(&cluster).await;
        let bytes_for_puts = async || {
            cluster.sleep(QUIET).await;
            let (before, end) = (cluster.network.sent_bytes(), cluster.world.now() + QUIET * 5);
            let (changes, left_out_before) = (relay_changes(), left_out());
            for number in 0..100 {
                put_through(&cluster, leader, &format!("other/{number}")).await;
            }
            cluster.sleep(end - cluster.world.now()).await;
            let all = cluster.network.sent_bytes() - before;
            (all, all - (left_out() - left_out_before), relay_changes() - changes)
        };
        let (all, with_few, _) = bytes_for_puts().await;
        (0..KEYS).for_each(|number| waiters.start(&cluster, SERVERS, &format!("never/{number}")));
        let (_, sent, changes) = bytes_for_puts().await;
        // A subscriber leaves a relay whose disk stalls, and must send the next one its keys once.
        let with_many = sent - changes * KEYS * HASH_BYTES;
        assert!(with_many < with_few + all / 20, "{with_few} bytes became {with_many}");
    });
}

#[test]
fn a_put_is_noticed_though_the_leader_and_a_relay_fail_just_before_it() {
    run_on_sets(2, SERVERS, Settings::default(), |cluster| async move {
        let (waiters, leader) = wait_everywhere(&cluster).await;
        let (relay, gateway) = ((leader + 1) % SERVERS, (leader + 2) % SERVERS);
        cluster.stop(leader, End::Kill);
        // A paused relay breaks no connection, so its subscriber's poll simply gets no answer.
        let (paused, _) = cluster.process(relay).expect("it runs");
        cluster.world.pause(paused);
        put_through(&cluster, gateway, KEY).await;
        until(&cluster, || cluster.members(1).all(|id| waiters.seen(id, KEY) > 0)).await;
        cluster.world.resume(paused);
        waiters.have_been_woken(&cluster).await;
    });
}

fn a_put_arrives_within_a_snapshot() {
    let forgetful =
        Settings { log_keep_bytes: 2000, log_keep_ms: 0, log_grace_ms: 0, ..Settings::default() };
    run_on_sets(1, SERVERS, forgetful, |cluster| async move {
        let (waiters, leader) = wait_everywhere(&cluster).await;
        let (away, installs) = ((leader + 1) % SERVERS, || counted("server: installed a snapshot"));
        let others = Vec::from_iter(cluster.ids().filter(|&id| id != away));
        let (links, installs_before) = (both_ways(&[away], &others), installs());
        cluster.network.cut(&links);
        put_through(&cluster, leader, KEY).await;
        for number in 0..100 {
            put_through(&cluster, leader, &format!("other/{number}")).await;
        }
        cluster.sleep(Duration::from_secs(40)).await;
        cluster.network.heal(&links);
        until(&cluster, || installs() > installs_before).await;
        waiters.have_been_woken(&cluster).await;
    });
}

#[test]
fn a_put_is_noticed_though_it_arrives_within_a_snapshot() {
    crate::trace::begin(false);
    a_put_arrives_within_a_snapshot();
}

#[cfg(feature = "flaws")]
#[test]
fn keeping_watches_through_a_snapshot_is_caught() {
    crate::trace::begin(false);
    let flaw = crate::Flaw::WatchThroughSnapshot;
    super::fails_with(flaw, "not woken", a_put_arrives_within_a_snapshot);
}

#[test]
fn a_wait_fails_soon_after_its_server_is_cut_off() {
    run_on_sets(2, SERVERS, Settings::default(), |cluster| async move {
        check::recovers(&cluster).await;
        for alone in [1, SERVERS + 3] {
            let (_, node) = cluster.process(alone).expect("it runs");
            let key = Key { bucket: PERMANENT_BUCKET.into(), key: KEY.into() };
            let mut watch = node.watch(&key).expect("it serves");
            watch.changed(QUIET).await.expect("the watch comes into force");
            let others = Vec::from_iter(cluster.ids().filter(|&id| id != alone));
            cluster.network.cut(&both_ways(&[alone], &others));
            let began = cluster.world.now();
            while watch.changed(QUIET * 10).await.is_ok() {}
            let waited = cluster.world.now() - began;
            assert!(waited < QUIET, "server {alone} kept its client for {waited:?}");
        }
    });
}
