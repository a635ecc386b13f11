//! Scenarios of a voter that has missed far more of the log than the others keep in memory.

use std::sync::Arc;
use std::time::Duration;

use futures::future::select;
use shardwright_api::{Command, Condition, Key, NodeState, Service};
use shardwright_node::Settings;

use super::lasting::{self, follower};
use super::{until, wipe};
use crate::client::{Client, PERMANENT_BUCKET};
use crate::cluster::{Cluster, End};
use crate::history::Request;
use crate::trace::counted;
use crate::{check, trace};

const SNAPSHOTS: &str = "server: installed a snapshot";
const PAGES: &str = "server: sent a follower entries from the archive";
const TAIL_BYTES: u64 = 8000;

fn short_tail() -> Settings {
    Settings { log_memory_bytes: TAIL_BYTES, checkpoint_bytes: 2000, ..Settings::default() }
}

fn run<F>(servers: usize, settings: Settings, scenario: fn(Arc<Cluster>) -> F)
where
    F: Future<Output = ()> + Send + 'static,
{
    trace::begin(false);
    trace::finish();
    lasting::run(servers, settings, scenario);
}

/// Plays a part of a scenario while a client writes about 3 KB of log a second.
async fn among_writes(cluster: &Arc<Cluster>, gateway: usize, part: impl Future<Output = ()>) {
    let key = Key { bucket: PERMANENT_BUCKET.into(), key: "k".repeat(300) };
    let delete = Request::Write(Command::Delete { key, condition: Condition::Always });
    let write = async {
        loop {
            Client::new(cluster).retry(gateway, || delete.clone()).await;
            cluster.sleep(Duration::from_millis(100)).await;
        }
    };
    select(Box::pin(part), Box::pin(write)).await;
    // A write that was abandoned would keep the checks from knowing the last position.
    Client::new(cluster).retry(gateway, || delete.clone()).await;
}

/// Stops a follower for this long. Returns it, and a server that is neither it nor the leader.
async fn leave_behind(cluster: &Arc<Cluster>, seconds: u64) -> (usize, usize) {
    check::recovers(cluster).await;
    trace::finish();
    let late = follower(cluster);
    let gateway = (late + 1) % cluster.size();
    cluster.stop(late, End::PowerCut);
    among_writes(cluster, gateway, cluster.sleep(Duration::from_secs(seconds))).await;
    (late, gateway)
}

pub(super) fn archive(cluster: &Cluster, id: usize) -> Vec<(String, u64)> {
    let mut files = cluster.disk(id).files();
    files.retain(|(path, _)| path.starts_with("archive/"));
    files
}

pub(super) fn position(cluster: &Cluster, id: usize) -> u64 {
    cluster.process(id).map_or(0, |(_, node)| node.status().position)
}

async fn catch_up(cluster: &Arc<Cluster>, late: usize, gateway: usize) {
    let is_level = || position(cluster, late) >= position(cluster, gateway);
    among_writes(cluster, gateway, until(cluster, is_level)).await;
}

async fn archives_are_emptied(cluster: &Arc<Cluster>) {
    check::recovers(cluster).await;
    until(cluster, || cluster.ids().all(|id| archive(cluster, id).is_empty())).await;
}

#[test]
fn after_five_minutes_a_voter_needs_no_snapshot_though_all_restart_and_its_leader_dies() {
    run(3, short_tail(), |cluster| async move {
        let (late, _) = leave_behind(&cluster, 300).await;
        let others = || cluster.ids().filter(|&id| id != late);
        others().for_each(|id| cluster.stop(id, End::PowerCut));
        cluster.ids().for_each(|id| cluster.start(id));
        let end = cluster.oracle.lock().order.len() as u64;
        // A leader that only a bare majority keeps up with stands again, so for a moment none leads.
        until(&cluster, || position(&cluster, late) > end / 2 && cluster.leader().is_some()).await;
        assert!(position(&cluster, late) < end, "the scenario does not go as scripted");

        let leader = cluster.leader().expect("a leader");
        cluster.stop(leader, End::Kill);
        catch_up(&cluster, late, others().find(|&id| id != leader).expect("a third server")).await;
        cluster.start(leader);
        archives_are_emptied(&cluster).await;
        assert_eq!(counted(SNAPSHOTS), 0);
    });
}

/// It has neither restarted nor missed a share, so only its lag can keep it from being up.
#[test]
fn a_voter_that_lags_is_recovering_and_not_spare() {
    run(3, short_tail(), |cluster| async move {
        check::recovers(&cluster).await;
        let (leader, late) = (cluster.leader().expect("a leader"), follower(&cluster));
        let seen = || cluster.process(leader).expect("it runs").1.status();
        let fall_behind = async {
            cluster.server(late).timing.lock().disk_delay = Duration::from_secs(20);
            cluster.sleep(Duration::from_secs(3)).await;
            assert_eq!((seen().nodes[late].state, seen().spare_failures), (NodeState::Up, 1));
            cluster.sleep(Duration::from_secs(4)).await;
            cluster.server(late).timing.lock().disk_delay = Duration::ZERO;
            let stuck_at = position(&cluster, late);
            while position(&cluster, late) == stuck_at {
                assert_eq!(seen().nodes[late].state, NodeState::Recovering);
                assert_eq!((seen().spare_failures, seen().settled), (0, false));
                cluster.sleep(Duration::from_millis(20)).await;
            }
            until(&cluster, || seen().spare_failures == 1).await;
        };
        among_writes(&cluster, leader, fall_behind).await;
    });
}

#[test]
fn a_voter_that_restarts_is_recovering_until_it_has_caught_up() {
    run(3, short_tail(), |cluster| async move {
        let (late, gateway) = leave_behind(&cluster, 60).await;
        cluster.server(late).timing.lock().disk_delay = Duration::from_millis(100);
        cluster.start(late);
        let seen = || cluster.process(gateway).expect("it runs").1.status();
        until(&cluster, || position(&cluster, late) > seen().position / 10).await;
        while position(&cluster, late) < seen().position {
            assert_eq!(seen().nodes[late].state, NodeState::Recovering);
            assert_eq!((seen().spare_failures, seen().settled), (0, false));
            cluster.sleep(Duration::from_millis(20)).await;
        }
        until(&cluster, || seen().spare_failures == 1).await;
    });
}

/// Nothing at all is kept for a voter that is away, and the copy lasts for many tails of log.
#[test]
fn the_log_that_follows_a_slow_snapshot_is_still_there() {
    let settings = Settings {
        log_keep_ms: 0,
        snapshot_bytes_per_s: 2048,
        snapshot_page_bytes: 1000,
        ..short_tail()
    };
    run(3, settings, |cluster| async move {
        let (late, gateway) = leave_behind(&cluster, 20).await;
        // Keys that do not compress make the copy take 20 s or more.
        for _ in 0..40 {
            let letter = |_| cluster.world.with_rng(|rng| char::from(b'a' + rng.below(26) as u8));
            let key = Key { bucket: PERMANENT_BUCKET.into(), key: (0..1000).map(letter).collect() };
            let delete = Request::Write(Command::Delete { key, condition: Condition::Always });
            Client::new(&cluster).retry(gateway, || delete.clone()).await;
        }
        wipe(&cluster, late);
        let kept_bytes = || archive(&cluster, gateway).iter().map(|file| file.1).sum::<u64>();
        among_writes(&cluster, gateway, until(&cluster, || kept_bytes() > 10 * TAIL_BYTES)).await;
        assert_eq!(counted(SNAPSHOTS), 0, "the scenario does not go as scripted");
        catch_up(&cluster, late, gateway).await;
        archives_are_emptied(&cluster).await;
        assert_eq!(counted(SNAPSHOTS), 1);
    });
}

#[test]
fn a_rotten_archive_costs_a_snapshot_and_no_incarnation() {
    run(3, short_tail(), |cluster| async move {
        let (late, gateway) = leave_behind(&cluster, 60).await;
        for id in cluster.ids().filter(|&id| id != late) {
            let (path, bytes) = archive(&cluster, id).pop().expect("an archive");
            cluster.disk(id).flip_bit(&path, bytes / 2, 0);
            cluster.stop(id, End::Kill);
        }
        cluster.ids().for_each(|id| cluster.start(id));
        catch_up(&cluster, late, gateway).await;
        archives_are_emptied(&cluster).await;
        assert!(counted(PAGES) > 0 && counted(SNAPSHOTS) == 1);
        assert!(cluster.ids().all(|id| cluster.own_status(id).unwrap().incarnation == 1));
    });
}

#[test]
fn a_cluster_with_a_voter_down_is_settled_only_once_a_costly_archive_is_gone() {
    run(3, Settings { log_grace_ms: 70_000, ..short_tail() }, |cluster| async move {
        let (_, gateway) = leave_behind(&cluster, 60).await;
        let is_settled = || cluster.process(gateway).expect("it runs").1.status().settled;
        cluster.sleep(Duration::from_secs(8)).await;
        assert!(!is_settled() && !archive(&cluster, gateway).is_empty());
        until(&cluster, is_settled).await;
        assert_eq!(archive(&cluster, gateway), []);
    });
}

#[test]
fn many_voters_that_need_a_snapshot_do_not_wait_for_each_other_in_turn() {
    run(11, Settings { log_keep_ms: 0, ..short_tail() }, |cluster| async move {
        check::recovers(&cluster).await;
        let leader = cluster.leader().expect("a leader");
        let followers = Vec::from_iter(cluster.ids().filter(|&id| id != leader));
        let (late, current) = followers.split_at(5);
        late.iter().for_each(|&id| cluster.stop(id, End::Kill));
        among_writes(&cluster, leader, cluster.sleep(Duration::from_secs(20))).await;
        current.iter().for_each(|&id| cluster.stop(id, End::Kill));
        late.iter().for_each(|&id| cluster.start(id));
        let snapshots = counted(SNAPSHOTS);
        cluster.sleep(Duration::from_secs(20)).await;
        assert_eq!(counted(SNAPSHOTS) - snapshots, 5);
    });
}

#[test]
fn with_no_room_for_an_archive_a_longer_tail_saves_a_stuck_voter_from_a_snapshot() {
    run(3, short_tail(), |cluster| async move {
        check::recovers(&cluster).await;
        trace::finish();
        for id in cluster.ids() {
            // Two and a half reserves are free.
            cluster.limit_disk(id, 8 << 20);
            cluster.disk(id).set_other_bytes((11 << 19) - cluster.disk(id).used_bytes());
        }
        let (leader, late) = (cluster.leader().expect("a leader"), follower(&cluster));
        cluster.server(late).timing.lock().disk_delay = Duration::from_secs(60);
        among_writes(&cluster, leader, cluster.sleep(Duration::from_secs(3))).await;
        cluster.sleep(Duration::from_secs(3)).await;
        cluster.stop(late, End::PowerCut);
        cluster.server(late).timing.lock().disk_delay = Duration::ZERO;
        cluster.start(late);
        catch_up(&cluster, late, leader).await;
        assert_eq!((counted(PAGES), counted(SNAPSHOTS)), (0, 0));
    });
}

#[test]
fn voters_that_lose_their_only_source_for_a_moment_soon_return_to_it() {
    let settings = Settings { log_keep_ms: 0, snapshot_page_bytes: 50, ..short_tail() };
    run(21, Settings { snapshot_bytes_per_s: 1000, ..settings }, |cluster| async move {
        check::recovers(&cluster).await;
        let leader = cluster.leader().expect("a leader");
        let followers = Vec::from_iter(cluster.ids().filter(|&id| id != leader));
        let (late, current) = followers.split_at(10);
        late.iter().for_each(|&id| cluster.stop(id, End::Kill));
        among_writes(&cluster, leader, cluster.sleep(Duration::from_secs(20))).await;
        current.iter().for_each(|&id| cluster.stop(id, End::Kill));
        late.iter().for_each(|&id| cluster.start(id));
        let snapshots = counted(SNAPSHOTS);
        let is_copying = || cluster.own_status(late[0]).is_some_and(|own| own.snapshot.is_some());
        until(&cluster, is_copying).await;
        cluster.stop(leader, End::Kill);
        cluster.start(leader);
        let deadline = cluster.world.now() + Duration::from_secs(35);
        until(&cluster, || counted(SNAPSHOTS) - snapshots == 10).await;
        assert!(cluster.world.now() < deadline, "they have waited for each other");
    });
}
