//! Scenarios of a voter that has fallen behind, and has no room to catch up.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shardwright_api::{
    BucketSetting, Change, Command, Condition, Error, Key, LifecycleRule, Lifetime, NodeState,
    RoomFor, Service,
};
use shardwright_env::Disk;
use shardwright_node::{IndexDir, Settings};

use super::lasting::{self, follower};
use super::seeds::also_on;
use super::snapshots::put;
use super::{expect_failure, until};
use crate::client::{Client, PERMANENT_BUCKET};
use crate::cluster::{Cluster, End, owner};
use crate::faults::{is_behind, share_bytes};
use crate::history::{Request, Value};
use crate::rng::SimRng;
use crate::trace::counted;
use crate::{check, operator};

/// Nothing is kept for a voter that is away, and deletes reach the disk at once.
pub(super) fn short_log() -> Settings {
    Settings { log_keep_ms: 0, checkpoint_bytes: 100, history_bytes: 300, ..Settings::default() }
}

/// A key of 1,000 bytes that does not compress.
pub(super) fn long_key(cluster: &Cluster) -> String {
    // Characters of one, two and three bytes, in this proportion, use most bytes equally often.
    let twenty_bytes =
        [vec![(1, 0x80); 11], vec![(0x80, 0x800); 3], vec![(0x800, 0xd800)]].concat();
    let draw =
        |(from, to): (usize, usize)| from + cluster.world.with_rng(|rng| rng.below(to - from));
    let points = twenty_bytes.repeat(50).into_iter().map(draw);
    points.map(|point| char::from_u32(point as u32).expect("it is no surrogate")).collect()
}

async fn put_keys(cluster: &Arc<Cluster>, gateway: usize, count: usize) -> Vec<String> {
    let put_one = async |_| {
        let key = long_key(cluster);
        Client::new(cluster).retry(gateway, || put(cluster, key.clone())).await;
        key
    };
    let keys = join_all((0..count).map(put_one)).await;
    cluster.sleep(Duration::from_secs(7)).await;
    keys
}

pub(super) fn index_bytes(cluster: &Cluster, id: usize) -> u64 {
    cluster.own_status(id).and_then(|own| own.index).expect("the voter runs").bytes
}

/// Rids a dead voter's index of the garbage that it could otherwise free when it starts.
fn compact_index(cluster: &Cluster, id: usize) {
    let index = cluster.index_on(id, &cluster.disk(id)).real.open().expect("an index");
    while index.compact().expect("it is sound") || index.compact_thoroughly().expect("as before") {}
}

/// An idle leader keeps what it had archived before it missed a voter, who could catch up from that.
/// So this writes until it has none, and returns the keys.
async fn empty_archive(cluster: &Arc<Cluster>, leader: usize) -> Vec<String> {
    let mut keys = Vec::new();
    while cluster.gauge(leader, "log_archive_bytes") > 0.0 {
        keys.extend(put_keys(cluster, leader, 1).await);
    }
    keys
}

/// Leaves a voter behind, with room for the others' index only in place of its own. Returns it once it
/// says so, and all the keys.
async fn strand(cluster: &Arc<Cluster>) -> (usize, Vec<String>) {
    let (leader, late) = (cluster.leader().expect("a leader"), follower(cluster));
    let mut keys = put_keys(cluster, leader, 100).await;
    cluster.stop(late, End::Kill);
    keys.extend(put_keys(cluster, leader, 20).await);
    if !is_behind(cluster, late, leader) {
        cluster.sleep(Duration::from_secs(7)).await;
    }
    keys.extend(empty_archive(cluster, leader).await);
    compact_index(cluster, late);
    let used_bytes = cluster.disk(late).used_bytes();
    let room_bytes = index_bytes(cluster, leader) / 2;
    // It is about to free its archive and its log, which can be more than the snapshot needs. So that
    // room is taken away as it appears.
    let leave_room = |room_bytes: u64| {
        cluster.limit_disk(late, cluster.disk(late).used_bytes().min(used_bytes) + room_bytes);
    };
    leave_room(room_bytes / 8);
    cluster.start(late);
    until(cluster, || {
        leave_room(room_bytes / 8);
        cluster.own_status(late).and_then(|own| own.waits_for_room) == Some(RoomFor::Snapshot)
    })
    .await;
    // A voter that runs short frees what it can, which may be enough, so that is taken too.
    cluster.sleep(Duration::from_millis(1500)).await;
    leave_room(room_bytes);
    (late, keys)
}

/// Leaves these voters a little less of their reserve than keys may, and waits until they refuse those.
pub(super) async fn fill_into_the_reserve(cluster: &Cluster, ids: &[usize], reserve_bytes: u64) {
    let (capacity_bytes, free_bytes) = (8 * reserve_bytes, reserve_bytes * 7 / 10);
    ids.iter().for_each(|&id| cluster.limit_disk(id, capacity_bytes));
    // A voter that runs short frees what it can, so that is taken too.
    let fill = |&id: &usize| {
        let disk = cluster.disk(id);
        let now_free_bytes = disk.space().expect("it works").free_bytes;
        disk.set_other_bytes(disk.other_bytes() + now_free_bytes.saturating_sub(free_bytes));
    };
    let refuses = |&id: &usize| {
        let refusing = cluster.process(id).expect("it runs").1.status().refusing;
        refusing == Some(Error::IndexFull.to_string())
    };
    until(cluster, || {
        ids.iter().for_each(fill);
        ids.iter().all(refuses)
    })
    .await;
}

/// The incarnation with which a server comes up.
async fn comes_up(cluster: &Cluster, id: usize) -> u32 {
    let own = || cluster.own_status(id).filter(|own| own.state == NodeState::Up);
    until(cluster, || own().is_some()).await;
    own().expect("as above").incarnation
}

fn key(key: String) -> Key {
    Key { bucket: PERMANENT_BUCKET.into(), key }
}

async fn delete_all(cluster: &Arc<Cluster>, keys: Vec<String>) {
    let leader = cluster.leader().expect("a leader");
    let delete = async |name| {
        let delete = Command::Delete { key: key(name), condition: Condition::Always };
        Client::new(cluster).retry(leader, || Request::Write(delete.clone())).await;
    };
    join_all(keys.into_iter().map(delete)).await;
}

/// Puts values of 30,000 bytes, whose names begin with `prefix`.
async fn put_values(cluster: &Arc<Cluster>, prefix: &str, count: usize) -> Vec<String> {
    let leader = cluster.leader().expect("a leader");
    let names: Vec<_> = (0..count).map(|number| format!("{prefix}{number}")).collect();
    for name in &names {
        let value = cluster.world.with_rng(|rng| Value { seed: rng.bits(), size: 30_000 });
        let (attributes, condition) = (value.attributes(), Condition::Always);
        let put = Command::Put { key: key(name.clone()), attributes, condition };
        Client::new(cluster).retry(leader, || Request::Write(put.clone())).await;
    }
    names
}

#[test]
fn a_voter_with_no_room_for_a_snapshot_keeps_its_index_and_says_how_much_it_needs() {
    lasting::run(3, short_log(), |cluster| async move {
        let (late, _) = strand(&cluster).await;
        cluster.sleep(Duration::from_secs(40)).await;
        assert_eq!(cluster.own_status(late).expect("it runs").incarnation, 1);
        assert!(index_bytes(&cluster, late) > 100 * 1000, "it still has its 100 keys");

        let problem = cluster.process(late).expect("it runs").1.status().problem;
        let problem = problem.expect("it says that it waits");
        let mut numbers = problem.split(' ').filter_map(|word| word.parse::<u64>().ok());
        let asked_bytes = numbers.next().expect("it says how much room it needs");
        let disk = cluster.disk(late);
        disk.set_capacity(Some(disk.space().expect("it works").total_bytes + asked_bytes));
        assert_eq!(comes_up(&cluster, late).await, 1);
        check::serves(&cluster, &[late]).await;
    });
}

#[test]
fn a_voter_with_no_room_for_a_snapshot_catches_up_once_deletes_have_shrunk_the_index() {
    also_on(&[69, 88, 422, 616, 1034, 1547, 1602, 3491, 41_033]);
    lasting::run(3, short_log(), |cluster| async move {
        let (late, keys) = strand(&cluster).await;
        delete_all(&cluster, keys).await;
        assert_eq!(comes_up(&cluster, late).await, 1);
    });
}

/// Raft has taken the snapshot by then, so the voter cannot drop it for a later and smaller one.
#[test]
fn deletes_free_a_voter_that_has_room_to_copy_a_snapshot_but_not_to_install_it() {
    expect_failure("no-room-for-a-second-index", "still waits for room", || {
        lasting::run(3, short_log(), |cluster| async move {
            let (late, keys) = strand(&cluster).await;
            let disk = cluster.disk(late);
            disk.set_capacity(None);
            let deadline = cluster.world.now() + Duration::from_secs(10);
            while counted("server: copied a checkpoint") == 0 {
                assert!(cluster.world.now() < deadline, "the scenario does not go as scripted");
                // The copy is whole for only a moment before it is installed.
                cluster.sleep(Duration::from_micros(20)).await;
            }
            disk.set_capacity(Some(disk.used_bytes()));
            cluster.sleep(Duration::from_secs(1)).await;
            delete_all(&cluster, keys).await;
            cluster.sleep(Duration::from_secs(60)).await;
            let wait_after_deletes = cluster.own_status(late).expect("it runs").waits_for_room;
            disk.set_capacity(None);
            assert_eq!(comes_up(&cluster, late).await, 1);
            assert_eq!(wait_after_deletes, None, "the voter still waits for room");
        });
    });
}

/// The majority's room decides when keys stop, so they take all of this voter's.
#[test]
fn deletes_free_a_voter_that_keys_have_filled_before_the_others() {
    expect_failure("no-room-for-a-second-index", "still waits for room", || {
        lasting::run(3, short_log(), |cluster| async move {
            let (leader, small) = (cluster.leader().expect("a leader"), follower(&cluster));
            cluster.limit_disk(small, 1 << 20);
            let wait = || cluster.own_status(small).expect("it runs").waits_for_room;
            let mut keys = Vec::new();
            let refusing = || cluster.process(leader).expect("it runs").1.status().refusing;
            while wait().is_none() && refusing().is_none() {
                keys.extend(put_keys(&cluster, leader, 20).await);
            }
            delete_all(&cluster, keys).await;
            cluster.sleep(Duration::from_secs(60)).await;
            let wait_after_deletes = wait();
            cluster.disk(small).set_capacity(None);
            until(&cluster, || wait().is_none()).await;
            check::serves(&cluster, &[small]).await;
            assert_eq!(wait_after_deletes, None, "the voter still waits for room");
        });
    });
}

/// Fills voters with a tiny reserve, and has all the keys deleted.
async fn writes_resume_after(
    cluster: Arc<Cluster>,
    delete: impl AsyncFnOnce(&Arc<Cluster>, Vec<String>),
) {
    const RESERVE_BYTES: u64 = 512 << 10;
    // The size of the index's tables depends on that of the disk when they are written.
    cluster.ids().for_each(|id| cluster.limit_disk(id, 8 * RESERVE_BYTES));
    let (late, mut keys) = strand(&cluster).await;
    cluster.limit_disk(late, 0);
    let others = Vec::from_iter(cluster.ids().filter(|&id| id != late));
    keys.extend(put_keys(&cluster, others[0], 240).await);
    fill_into_the_reserve(&cluster, &others, RESERVE_BYTES).await;
    delete(&cluster, keys).await;
    check::serves(&cluster, &others).await;
    assert!(cluster.own_status(late).expect("it runs").waits_for_room.is_some());
}

async fn writes_resume_after_deletes(cluster: Arc<Cluster>, at_once: usize) {
    writes_resume_after(cluster, async move |cluster, keys| {
        for few in keys.chunks(at_once) {
            delete_all(cluster, few.to_vec()).await;
        }
    })
    .await;
}

#[test]
fn deletes_alone_let_writes_resume_beside_a_voter_that_has_no_room_to_catch_up() {
    lasting::run(3, short_log(), |cluster| writes_resume_after_deletes(cluster, 3));
}

/// In one record, they would be a quarter of the reserve.
#[test]
fn writes_resume_after_many_deletes_at_once_however_small_the_reserve() {
    lasting::run(3, short_log(), |cluster| writes_resume_after_deletes(cluster, 120));
}

#[test]
fn deletes_that_must_be_committed_together_are_refused_unless_the_voters_have_room_for_them() {
    lasting::run(3, short_log(), |cluster| {
        writes_resume_after(cluster, async |cluster, keys| {
            let leader = cluster.leader().expect("a leader");
            let node = cluster.process(leader).expect("it runs").1;
            let deletes = |keys: &[String]| {
                let delete =
                    |name| Command::Delete { key: key(name), condition: Condition::Always };
                keys.iter().cloned().map(delete).collect()
            };
            assert_eq!(node.execute_all(deletes(&keys[..35])).await, Err(Error::TooManyDeletes));
            for few in keys.chunks(32) {
                node.execute_all(deletes(few)).await.expect("these just fit");
            }
        })
    });
}

#[test]
fn writes_resume_after_many_keys_have_expired_at_once_however_small_the_reserve() {
    lasting::run(3, short_log(), |cluster| {
        writes_resume_after(cluster, async |cluster, _| {
            let objects = Some(Lifetime::Until(0));
            let rule = LifecycleRule { is_enabled: true, objects, ..LifecycleRule::default() };
            cluster.oracle.lock().expiring = Some(key(String::new()));
            let node = cluster.process(cluster.leader().expect("a leader")).expect("it runs").1;
            for rules in [vec![rule], Vec::new()] {
                let setting = BucketSetting::Lifecycle(rules);
                let change = Change::Configure { bucket: PERMANENT_BUCKET.into(), setting };
                node.change(operator::author(), change).await.expect("there is room for that");
                cluster.sleep(Duration::from_secs(20)).await;
            }
        })
    });
}

#[test]
fn a_full_voter_drops_the_shares_of_values_that_were_deleted_while_it_was_away() {
    let settings = Settings { segment_bytes: 32_000, ..short_log() };
    lasting::run(3, settings, |cluster| async move {
        let (leader, late) = (cluster.leader().expect("a leader"), follower(&cluster));
        let wiped = put_values(&cluster, "doomed", 50).await;
        put_values(&cluster, "kept", 20).await;
        cluster.sleep(Duration::from_secs(7)).await;
        cluster.stop(late, End::Kill);
        delete_all(&cluster, wiped).await;
        put_keys(&cluster, leader, 120).await;
        empty_archive(&cluster, cluster.leader().expect("a leader")).await;

        cluster.limit_disk(late, cluster.disk(late).used_bytes() + 20_000);
        cluster.start(late);
        assert_eq!(comes_up(&cluster, late).await, 1);
        assert!(cluster.counter(late, "snapshot_received_bytes_total") > 0);
        let repaired_bytes = cluster.own_status(late).expect("it runs").repaired_bytes;
        assert_eq!(repaired_bytes, 0, "it has kept the shares of the live values");
    });
}

/// It never learns of a current state, by which its drives are otherwise judged after a start.
#[test]
fn a_full_voter_frees_its_drives_too() {
    let (merge_after_ms, volume_share_bytes, segment_bytes) = (1000, 64 << 10, 32_000);
    let settings = Settings { merge_after_ms, volume_share_bytes, segment_bytes, ..short_log() };
    lasting::run(3, settings, |cluster| async move {
        let late = follower(&cluster);
        cluster.stop(late, End::Kill);
        cluster.bays(late).add(owner(late), &mut cluster.world.with_rng(SimRng::fork));
        cluster.start(late);
        check::recovers(&cluster).await;
        let (leader, drive) = (cluster.leader().unwrap(), cluster.bays(late).all()[0].disk.clone());
        let wiped = put_values(&cluster, "doomed", 20).await;
        until(&cluster, || drive.used_bytes() > 200_000).await;
        put_keys(&cluster, leader, 100).await;
        cluster.stop(late, End::Kill);
        delete_all(&cluster, wiped).await;
        let other = cluster.leader().expect("a leader");
        put_keys(&cluster, other, 20).await;

        cluster.limit_disk(late, 0);
        cluster.start(late);
        until(&cluster, || drive.used_bytes() < 150_000).await;
        assert!(cluster.own_status(late).expect("it runs").waits_for_room.is_some());
    });
}

/// The log reaches this voter, but the deletes lie further on than it can follow in memory.
#[test]
fn so_does_one_that_has_no_room_for_the_log_that_would_tell_it_of_the_deletes() {
    let settings = Settings { log_memory_bytes: 32_000, history_bytes: 300, ..Settings::default() };
    lasting::run(3, settings, |cluster| async move {
        let late = follower(&cluster);
        let wiped = put_values(&cluster, "doomed", 20).await;
        cluster.sleep(Duration::from_secs(7)).await;
        cluster.stop(late, End::Kill);
        for _ in 0..60 {
            delete_all(&cluster, (0..100).map(|_| long_key(&cluster)).collect()).await;
        }
        delete_all(&cluster, wiped).await;

        cluster.limit_disk(late, cluster.disk(late).used_bytes() + 5_000);
        cluster.start(late);
        until(&cluster, || share_bytes(&cluster, late) < 100_000).await;
        assert_eq!(cluster.counter(late, "snapshot_received_bytes_total"), 0);
    });
}

/// They would use up whatever room it gains, and it could vouch for none of them.
#[test]
fn a_voter_that_waits_for_room_for_a_snapshot_takes_no_new_shares() {
    lasting::run(3, short_log(), |cluster| async move {
        let (late, _) = strand(&cluster).await;
        cluster.sleep(Duration::from_secs(1)).await;
        let before = share_bytes(&cluster, late);
        put_values(&cluster, "new", 20).await;
        assert!(share_bytes(&cluster, late) <= before);
    });
}

/// Each copied table has a header and a receipt too. A copy that left no room for those would fail near
/// its end, and be made again every few seconds.
#[test]
fn a_voter_does_not_begin_a_snapshot_that_would_fit_only_without_its_receipts() {
    lasting::run(3, short_log(), |cluster| async move {
        let (late, _) = strand(&cluster).await;
        cluster.sleep(Duration::from_secs(7)).await;
        let others = cluster.ids().filter(|&id| id != late);
        let least_bytes = others.map(|id| index_bytes(&cluster, id)).min().expect("there are two");
        let disk = cluster.disk(late);
        disk.set_capacity(Some(disk.used_bytes() + least_bytes));
        cluster.sleep(Duration::from_secs(20)).await;
        // If the tables are few and large, the copy may fit after all.
        let copies = cluster.counter(late, "snapshot_received_bytes_total") / least_bytes;
        assert!(copies < 2, "it copied the index {copies} times");
    });
}
