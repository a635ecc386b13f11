//! Scenarios of a wiped voter whose copy of the index is interrupted halfway, while writes go on.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures::future::{join, join_all};
use shardwright_api::{Command, Condition, Key, NodeState, RoomFor, SnapshotProgress};
use shardwright_env::Disk;
use shardwright_node::Settings;

use super::lasting::{self, follower};
use super::seeds::also_on;
use super::{until, wipe};
use crate::client::{Client, PERMANENT_BUCKET};
use crate::cluster::{Cluster, End};
use crate::history::{Request, Value};
use crate::network::one_way;
use crate::trace::counted;
use crate::{check, trace};

pub(super) const INSTALLS: &str = "server: installed a snapshot";
pub(super) const SOURCES_GIVEN_UP: &str = "server: gave up on a snapshot's source";

/// A copy takes about ten seconds, in which the others write several times the log that they keep
/// for a voter that is away.
pub(super) fn slow_copies() -> Settings {
    Settings {
        log_keep_bytes: 2000,
        snapshot_page_bytes: 500,
        snapshot_bytes_per_s: 20_000,
        ..Settings::default()
    }
}

/// How many times the index's bytes a voter may be sent.
#[derive(Clone, Copy)]
enum Limit {
    Always(f64),
    /// For scenarios in which the source does not keep its replaced tables for the voter. If the
    /// source's own compaction happens to rewrite most of its index meanwhile, that part has to be
    /// sent again, and the limit is one copy plus that part plus a tenth.
    UnlessRewritten(f64),
}

/// A voter that has half of a snapshot.
#[derive(Clone, Copy)]
struct Halfway {
    receiver: usize,
    source: usize,
    leader: usize,
    index_bytes: u64,
}

pub(super) fn put(cluster: &Cluster, key: String) -> Request {
    let value = cluster.world.with_rng(|rng| Value { seed: rng.bits(), size: 0 });
    let key = Key { bucket: PERMANENT_BUCKET.into(), key };
    Request::Write(Command::Put {
        key,
        attributes: value.attributes(),
        condition: Condition::Always,
    })
}

/// Puts 600 keys that do not compress, and waits for their compaction.
pub(super) async fn fill(cluster: &Arc<Cluster>, gateway: usize) {
    let put_some = async |_| {
        for _ in 0..30 {
            let letter = |_| cluster.world.with_rng(|rng| char::from(b'a' + rng.below(26) as u8));
            let key: String = (0..150).map(letter).collect();
            Client::new(cluster).retry(gateway, || put(cluster, key.clone())).await;
        }
    };
    join_all((0..20).map(put_some)).await;
    cluster.sleep(Duration::from_secs(7)).await;
}

pub(super) fn progress(cluster: &Cluster, id: usize) -> Option<SnapshotProgress> {
    cluster.own_status(id)?.snapshot
}

fn is_up(cluster: &Cluster, id: usize) -> bool {
    cluster.own_status(id).is_some_and(|own| own.state == NodeState::Up)
}

/// How much of its snapshots a server has been sent since it started.
fn received_bytes(cluster: &Cluster, id: usize) -> i64 {
    cluster.counter(id, "snapshot_received_bytes_total") as i64
}

/// The path and the length of each table in a server's index.
fn tables(cluster: &Cluster, id: usize) -> Vec<(String, u64)> {
    cluster.disk(id).files().into_iter().filter(|(path, _)| path.ends_with(".table")).collect()
}

/// The fraction of the bytes in the tables `before` that compaction has since replaced.
fn rewritten_fraction(before: &[(String, u64)], now: &[(String, u64)]) -> f64 {
    let total_bytes: u64 = before.iter().map(|(_, bytes)| bytes).sum();
    let gone = before.iter().filter(|table| !now.contains(table));
    gone.map(|(_, bytes)| bytes).sum::<u64>() as f64 / total_bytes as f64
}

/// Cuts the receiver's power, and returns how much it had been sent.
///
/// That loses the three tables under way, which can be half of a small index. They count as 0.3 of a
/// copy at most, so that a limit of 1.4 then leaves a tenth for all other waste.
fn stop_receiver(cluster: &Cluster, receiver: usize) -> i64 {
    let bytes = received_bytes(cluster, receiver);
    let SnapshotProgress { source, copied_bytes, total_bytes } =
        progress(cluster, receiver).expect("it is copying");
    let mut sizes = Vec::from_iter(tables(cluster, source.into()).into_iter().map(|it| it.1));
    sizes.sort_unstable();
    let under_way: u64 = sizes.iter().rev().take(3).sum();
    cluster.stop(receiver, End::PowerCut);
    let unfinished = (bytes as u64).saturating_sub(copied_bytes).min(under_way);
    bytes - unfinished.saturating_sub(total_bytes * 3 / 10) as i64
}

/// Wipes one of five voters, lets `interrupt` strike halfway, and sees that the voter is a full voter again after one
/// install and within the `limit` on the bytes copied. `interrupt` returns what to add to
/// the voter's own count of those, such as what it had received before a restart.
async fn copy(cluster: &Arc<Cluster>, limit: Limit, interrupt: impl AsyncFnOnce(Halfway) -> i64) {
    fill(cluster, 0).await;
    let receiver = follower(cluster);
    // A write that was abandoned would be missing from the history, so the last one is awaited.
    let is_over = AtomicBool::new(false);
    let scenario = async {
        trace::finish();
        let tables_before: Vec<_> = (0..cluster.size()).map(|id| tables(cluster, id)).collect();
        wipe(cluster, receiver);
        // Progress counts whole tables. With a few large ones it may leap from under half to the end.
        let is_halfway = |copy: &SnapshotProgress| {
            copy.copied_bytes > copy.total_bytes / 2
                || received_bytes(cluster, receiver) as u64 > copy.total_bytes * 2 / 3
        };
        let halfway = || progress(cluster, receiver).filter(is_halfway);
        until(cluster, || halfway().is_some()).await;
        let SnapshotProgress { source, total_bytes, .. } = halfway().expect("as above");
        let (source, leader) = (source.into(), cluster.leader().expect("a leader"));
        assert_ne!(source, leader, "the leader is spared");
        let earlier_bytes =
            interrupt(Halfway { receiver, source, leader, index_bytes: total_bytes }).await;
        // A compaction may leave the checkpoint that is installed smaller than the first.
        let last_bytes = AtomicU64::new(total_bytes);
        until(cluster, || {
            progress(cluster, receiver)
                .inspect(|it| last_bytes.store(it.total_bytes, Ordering::Relaxed));
            is_up(cluster, receiver)
        })
        .await;
        let least_copies = (last_bytes.into_inner() as f64 / total_bytes as f64).min(1.0);
        let copies =
            (earlier_bytes + received_bytes(cluster, receiver)) as f64 / total_bytes as f64;
        let rewritten = rewritten_fraction(&tables_before[source], &tables(cluster, source));
        let most_copies = match limit {
            Limit::UnlessRewritten(_) if rewritten > 0.5 => 1.1 + rewritten,
            Limit::UnlessRewritten(copies) | Limit::Always(copies) => copies,
        };
        assert!(
            (least_copies..most_copies).contains(&copies),
            "it copied the index {copies} times, and {rewritten} of it was rewritten"
        );
        assert_eq!(counted(INSTALLS), 1);
        is_over.store(true, Ordering::Relaxed);
    };
    let write = async {
        for turn in (0..).take_while(|_| !is_over.load(Ordering::Relaxed)) {
            let gateway = turn % cluster.size();
            if gateway != receiver && cluster.process(gateway).is_some() {
                let request = put(cluster, "steady".into());
                Client::new(cluster).ask(gateway, request, Duration::from_secs(1)).await;
            }
            cluster.sleep(Duration::from_millis(200)).await;
        }
    };
    join(scenario, write).await;
    // The receiver is now needed for a majority.
    let others = cluster.ids().filter(|&id| id != receiver && cluster.process(id).is_some());
    Vec::from_iter(others.skip(2)).into_iter().for_each(|id| cluster.stop(id, End::Kill));
    check::serves(cluster, &[receiver]).await;
    check::linearizable(cluster);
}

#[test]
fn a_copy_goes_on_through_elections_and_the_death_of_the_leader() {
    lasting::run(5, slow_copies(), |cluster| async move {
        copy(&cluster, Limit::Always(1.4), async |Halfway { leader, source, .. }| {
            cluster.stop(leader, End::Kill);
            until(&cluster, || cluster.leader().is_some()).await;
            if let Some(second) = cluster.leader().filter(|&second| second != source) {
                cluster.stop(second, End::Kill);
                cluster.start(second);
            }
            0
        })
        .await;
    });
}

#[test]
fn a_copy_resumes_after_a_power_cut_of_its_receiver_and_of_its_source() {
    lasting::run(5, slow_copies(), |cluster| async move {
        copy(
            &cluster,
            Limit::UnlessRewritten(1.4),
            async |Halfway { receiver, source, .. }| {
                let bytes = stop_receiver(&cluster, receiver);
                cluster.start(receiver);
                until(&cluster, || received_bytes(&cluster, receiver) > 0).await;
                cluster.stop(source, End::PowerCut);
                cluster.sleep(Duration::from_secs(3)).await;
                cluster.start(source);
                bytes
            },
        )
        .await;
    });
}

/// The offer comes a moment after the voter has joined, and so before the source's next checkpoint.
#[test]
fn a_wiped_voter_copies_no_checkpoint_from_before_it_rejoined() {
    // The log that is kept reaches back to the last checkpoint, so its age alone does not rule that out.
    let in_one_pass =
        Settings { snapshot_pass_ms: 60_000, log_keep_bytes: 100_000, ..slow_copies() };
    lasting::run_on_sizes(&[(5, 4)], in_one_pass, |cluster| async move {
        copy(&cluster, Limit::Always(1.4), async |_| 0).await;
        assert_eq!(counted("server: copied a checkpoint"), 1);
    });
}

/// The snapshot names the leader that offered it, and a voter that has a leader asks nobody for help.
#[test]
fn a_receiver_that_doubts_itself_during_the_copy_recovers_afterwards() {
    let in_one_pass =
        Settings { snapshot_pass_ms: 60_000, log_keep_bytes: 100_000, ..slow_copies() };
    lasting::run_on_sizes(&[(5, 4)], in_one_pass, |cluster| async move {
        copy(
            &cluster,
            Limit::Always(2.0),
            async |Halfway { receiver, leader, index_bytes, .. }| {
                until(&cluster, || received_bytes(&cluster, receiver) + 8000 > index_bytes as i64)
                    .await;
                let (pid, _) = cluster.process(receiver).expect("it runs");
                cluster.world.pause(pid);
                cluster.sleep(Duration::from_millis(2100)).await;
                // This holds its recovery up until the copy is done.
                cluster.network.stall(&one_way(&[leader], &[receiver]));
                cluster.world.resume(pid);
                until(&cluster, || counted(INSTALLS) > 0).await;
                cluster.network.stall(&[]);
                0
            },
        )
        .await;
    });
}

#[test]
fn a_source_that_dies_for_good_costs_only_what_had_been_copied_from_it() {
    lasting::run(5, slow_copies(), |cluster| async move {
        copy(&cluster, Limit::Always(2.0), async |Halfway { source, .. }| {
            cluster.stop(source, End::PowerCut);
            0
        })
        .await;
        assert_eq!(counted(SOURCES_GIVEN_UP), 1);
    });
}

#[test]
fn a_receiver_whose_disk_fills_waits_and_says_why() {
    also_on(&[1028]);
    lasting::run(5, slow_copies(), |cluster| async move {
        copy(&cluster, Limit::Always(1.4), async |Halfway { receiver, index_bytes, .. }| {
            let disk = cluster.disk(receiver);
            disk.set_capacity(Some(disk.used_bytes()));
            let wait = || cluster.own_status(receiver).and_then(|own| own.waits_for_room);
            until(&cluster, || wait() == Some(RoomFor::Snapshot)).await;
            let bytes = received_bytes(&cluster, receiver);
            cluster.sleep(Duration::from_secs(15)).await;
            assert_eq!(wait(), Some(RoomFor::Snapshot));
            assert_eq!(received_bytes(&cluster, receiver), bytes, "it does not load its source");
            assert!(disk.space().expect("it works").free_bytes > index_bytes / 2);
            disk.set_capacity(None);
            // It has dropped those tables, to leave its log and its shares some room.
            -bytes
        })
        .await;
    });
}

#[test]
fn a_source_releases_its_tables_when_the_receiver_dies() {
    also_on(&[1005, 1031]);
    lasting::run(5, slow_copies(), outlast_the_source);
}

/// The receiver stays down until its source has released the snapshot. A finished table that the source
/// replaces meanwhile must be sent again, like those that were under way. Both kinds together count as
/// 0.3 of a copy at most, which leaves a tenth for all other waste.
async fn outlast_the_source(cluster: Arc<Cluster>) {
    copy(
        &cluster,
        Limit::Always(1.4),
        async |Halfway { receiver, source, index_bytes, .. }| {
            let finished = progress(&cluster, receiver).expect("it is copying").copied_bytes;
            let offered = tables(&cluster, source);
            let bytes = stop_receiver(&cluster, receiver);
            let released = "server: released a snapshot whose receiver has fallen silent";
            until(&cluster, || counted(released) == 1).await;
            let keeping = "server: a pass of a snapshot keeps the tables of an earlier one";
            let (kept_before, stored) = (counted(keeping), tables(&cluster, receiver));
            cluster.start(receiver);
            let deadline = cluster.world.now() + Duration::from_secs(60);
            let held = || progress(&cluster, receiver).map_or(0, |it| it.copied_bytes);
            until(&cluster, || held() > 0).await;
            // If it has kept nothing, that is the first table which it has been sent again.
            let keeps = counted(keeping);
            let unchanged = tables(&cluster, receiver).into_iter().filter(|it| stored.contains(it));
            let kept =
                if keeps > kept_before { held().min(unchanged.map(|it| it.1).sum()) } else { 0 };
            // By then the source has deleted the tables that it no longer offers.
            until(&cluster, || counted(INSTALLS) == 1).await;
            let now = tables(&cluster, source);
            let replaced: u64 = offered.iter().filter(|it| !now.contains(it)).map(|it| it.1).sum();
            assert!(
                kept + replaced >= finished,
                "it kept {kept} of {finished}, and {replaced} were replaced"
            );
            until(&cluster, || is_up(&cluster, receiver)).await;
            assert!(cluster.world.now() < deadline, "it took over a minute to come up");
            let unavoidable = (bytes as u64).saturating_sub(kept.min(finished));
            bytes - unavoidable.saturating_sub(index_bytes * 3 / 10) as i64
        },
    )
    .await;
}

#[test]
fn a_copy_ends_though_its_source_keeps_replaced_tables_for_only_a_second() {
    also_on(&[1008]);
    lasting::run(5, Settings { snapshot_pin_ms: 1000, ..slow_copies() }, |cluster| async move {
        copy(&cluster, Limit::UnlessRewritten(1.4), async |_| 0).await;
        assert!(counted("server: let go of a snapshot's replaced tables") > 3);
        assert_eq!(counted(SOURCES_GIVEN_UP), 0);
    });
}

#[test]
fn a_voter_that_was_away_serves_in_time_though_the_only_other_follower_has_a_slow_disk() {
    let settings = Settings {
        log_keep_ms: 0,
        log_grace_ms: 0,
        snapshot_bytes_per_s: 1 << 27,
        ..slow_copies()
    };
    lasting::run(3, settings, |cluster| async move {
        check::recovers(&cluster).await;
        let (leader, receiver) = (cluster.leader().expect("a leader"), follower(&cluster));
        cluster.stop(receiver, End::Kill);
        fill(&cluster, leader).await;
        cluster.server(3 - leader - receiver).timing.lock().disk_delay = Duration::from_millis(800);
        cluster.start(receiver);
        check::writes_within(&cluster, &[receiver], check::MAJORITY_LIMIT).await;
        assert!(received_bytes(&cluster, receiver) > 0, "the scenario does not go as scripted");
    });
}

#[test]
fn a_copied_table_that_rots_before_it_is_installed_is_copied_again() {
    lasting::run(3, slow_copies(), |cluster| async move {
        fill(&cluster, 0).await;
        let receiver = follower(&cluster);
        wipe(&cluster, receiver);
        let is_halfway = |copy: SnapshotProgress| copy.copied_bytes > copy.total_bytes / 2;
        until(&cluster, || progress(&cluster, receiver).is_some_and(is_halfway)).await;
        let disk = cluster.disk(receiver);
        cluster.server(receiver).rotten = true;
        for (path, len) in disk.files() {
            if path.ends_with(".table") && len > 1000 {
                disk.flip_bit(&path, 200, 0);
            }
        }
        check::serves(&cluster, &[receiver]).await;
    });
}

#[test]
fn two_voters_that_need_a_snapshot_do_not_wait_for_each_other() {
    let settings = Settings { log_keep_ms: 0, log_grace_ms: 0, ..slow_copies() };
    lasting::run(5, settings, |cluster| async move {
        check::recovers(&cluster).await;
        let leader = cluster.leader().expect("a leader");
        let followers = Vec::from_iter(cluster.ids().filter(|&id| id != leader));
        let (away, present) = followers.split_at(2);
        away.iter().for_each(|&id| cluster.stop(id, End::Kill));
        fill(&cluster, leader).await;
        present.iter().for_each(|&id| cluster.stop(id, End::Kill));
        until(&cluster, || cluster.leader().is_none()).await;
        away.iter().for_each(|&id| cluster.start(id));
        until(&cluster, || cluster.leader().is_some()).await;
        let began = cluster.world.now();
        until(&cluster, || away.iter().all(|&id| progress(&cluster, id).is_some())).await;
        let waited = cluster.world.now() - began;
        assert!(waited < Duration::from_secs(3), "their copies began only after {waited:?}");
    });
}
