//! Voters that fill: with keys, with other programs' files, and in the middle of a snapshot.
//!
//! Throughout, reads must go on. Deletes must go on too until the disks have no room at all, and in
//! the end they alone must make room again, on every voter that was not left behind.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use shardwright_api::{
    Command, Condition, Error, Key, Name, NodeStatus, Position, RoomFor, Service, Status,
};
use shardwright_core::policy::room::{Limit, Purpose};
use shardwright_env::{Disk, DiskImage, Space};
use shardwright_node::{IndexDir, LsmDir};
use shardwright_store::{LsmIndex, RaftLog};

use super::replace_disk;
use crate::check;
use crate::client::{Client, PERMANENT_BUCKET};
use crate::cluster::{Cluster, End, owner};
use crate::history::{Answer, Request, Value};
use crate::trace::{count, say};

/// What each voter's disk has free at first.
const FREE_BYTES: u64 = 512 << 10;
/// A disk with this much free has room for a write of the Raft log.
const LOG_ROOM_BYTES: u64 = FREE_BYTES / 32;
/// About a quarter of the reserve, which is what a voter needs to apply deletes in.
const DELETES_BYTES: u64 = FREE_BYTES / 8 / 4;
const KEY_BYTES: usize = 300;
/// About what the delete of an absent key takes of a Raft log in memory.
const DELETE_BYTES: u64 = 250;
const CLIENTS: usize = 3;
const TIMEOUT: Duration = Duration::from_secs(10);
/// How long anything that is waited for may take.
const LIMIT: Duration = Duration::from_secs(60);

/// Fills the voters of a cluster that is at rest, and has it recover.
pub async fn fill_voters(cluster: &Arc<Cluster>) {
    let used_bytes = cluster.members(0).map(|id| cluster.disk(id).used_bytes()).max();
    let capacity_bytes = used_bytes.expect("there are voters") + FREE_BYTES;
    cluster.members(0).for_each(|id| cluster.limit_disk(id, capacity_bytes));
    if cluster.world.with_rng(|rng| rng.chance(0.5)) {
        fill_with_other_files(cluster).await;
        check::serves(cluster, &cluster.present()).await;
    }
    let keys = fill_with_keys(cluster).await;
    let full_history_bytes = history_bytes(cluster);
    // Only the voters that are already stranded are excused. The leader must leave no other behind.
    let stranded: Vec<_> = cluster.members(0).filter(|&id| is_stranded(cluster, id)).collect();
    for &id in &stranded {
        count("check: a voter was left behind with no room for a snapshot");
        let says_why =
            || says_it_waits_for_a_snapshot(cluster, id) || rightly_waits_for_its_log(cluster, id);
        until(cluster, "a reason", says_why).await;
    }
    let overfull = Vec::from_iter(cluster.members(0).filter(|&id| has_filled_first(cluster, id)));
    let mut servers = cluster.present();
    servers.retain(|id| !stranded.contains(id));

    reads_go_on(cluster, &servers, &keys).await;
    // A snapshot of one page is stored in one step, with no moment at which to fill the disk.
    let has_pages = cluster.settings.snapshot_page_bytes < FREE_BYTES / 100;
    let can_lose_one = stranded.len() < cluster.shape.faults().into();
    if has_pages && can_lose_one && cluster.world.with_rng(|rng| rng.chance(0.5)) {
        fill_during_a_snapshot(cluster, &servers, &keys).await;
    }
    if cluster.world.with_rng(|rng| rng.chance(0.5)) {
        cut_the_voters_power(cluster);
        reads_go_on(cluster, &servers, &keys).await;
    }

    let write = async |command: Command| {
        let server = cluster.world.with_rng(|rng| rng.pick(&servers));
        Client::new(cluster).retry(server, || Request::Write(command.clone())).await;
    };
    let delete_some = async |keys: &[Key]| {
        for key in keys {
            write(Command::Delete { key: key.clone(), condition: Condition::Always }).await;
        }
    };
    join_all(keys.chunks(keys.len().div_ceil(CLIENTS)).map(delete_some)).await;
    // History goes a row at a time, so it may end up a little shorter than it was.
    let is_held = history_bytes(cluster) + (CLIENTS * KEY_BYTES) as u64 >= full_history_bytes / 2;
    assert!(is_held, "forgotten: history was cut from {full_history_bytes} bytes");
    for &id in &stranded {
        grow_disk_if_needed(cluster, id, capacity_bytes).await;
    }
    for id in overfull.into_iter().filter(|id| !stranded.contains(id)) {
        let what = "deletes to free a voter that had less room than most";
        if !holds_in_time(cluster, || has_room_for_deletes(cluster, id)).await {
            assert!(
                rightly_waits_for_its_log(cluster, id),
                "voter {id} is full, and does not say so"
            );
            panic!("wedged: gave up waiting for {what}");
        }
    }
    check::recovers(cluster).await;
    // Deletes alone have made room for puts. The rest of the disk is free once history goes too.
    let before = Position(cluster.oracle.lock().order.len() as u64);
    write(Command::Trim { before }).await;
    let has_room = |id| cluster.disk(id).used_bytes() < capacity_bytes - FREE_BYTES / 2;
    until(cluster, "deletes to make room", || cluster.members(0).all(has_room)).await;
    count("check: full voters recovered by deletes");
    cluster.members(0).for_each(|id| cluster.disk(id).set_capacity(None));
}

/// A voter that was left behind cannot apply the deletes, so its own index stays large. If the disks
/// show that the others' smaller index does not fit beside it either, it must say so, and the operator
/// gives it just the room that it asks for, once.
async fn grow_disk_if_needed(cluster: &Cluster, id: usize, capacity_bytes: u64) {
    cluster.sleep(TIMEOUT).await;
    if is_stranded(cluster, id) {
        count("check: a voter's disk had to grow, for a snapshot to fit");
        let asked_bytes = || {
            let problem = status(cluster, id)?.problem?;
            problem.split_once("by at least ")?.1.split(' ').next()?.parse::<u64>().ok()
        };
        until(cluster, "a figure", || asked_bytes().is_some()).await;
        cluster.disk(id).set_capacity(asked_bytes().map(|bytes| capacity_bytes + bytes));
    }
}

/// Puts long keys through any server, until they are refused even when the cluster has had a rest.
/// Returns those that may exist.
async fn fill_with_keys(cluster: &Arc<Cluster>) -> Vec<Key> {
    count("fault: voters filled with keys");
    // An unanswered put does not count as growth, or this would never end on a halted cluster.
    let grown_at = Mutex::new(cluster.world.now());
    let put_until_refused = async || {
        let (mut client, mut keys) = (Client::new(cluster), Vec::new());
        let mut answered_at = cluster.world.now();
        loop {
            let (server, key) = (any_server(cluster), long_key(cluster));
            let value = cluster.world.with_rng(|rng| Value { seed: rng.bits(), size: 0 });
            let attributes = value.attributes();
            let put = Command::Put { key: key.clone(), attributes, condition: Condition::Always };
            match client.ask(server, Request::Write(put), TIMEOUT).await {
                Answer::Declined if is_refusing(cluster, server, &Error::IndexFull) => return keys,
                Answer::Declined => cluster.sleep(Duration::from_millis(100)).await,
                answer => {
                    keys.push(key);
                    if answer != Answer::Unknown {
                        answered_at = cluster.world.now();
                        *grown_at.lock() = answered_at;
                    }
                }
            }
            assert!(cluster.world.now() < answered_at + LIMIT, "wedged: no put gets an answer");
            let is_wedged = is_refusing(cluster, server, &Error::LogFull);
            assert!(!is_wedged, "wedged: keys have taken the room that deletes need");
            assert!(keys.len() * KEY_BYTES < 2 * FREE_BYTES as usize, "wedged: no key is refused");
        }
    };
    let mut keys = Vec::new();
    loop {
        keys.extend(join_all((0..CLIENTS).map(|_| put_until_refused())).await.concat());
        cluster.sleep(Duration::from_secs(1)).await;
        // A snapshot that is being sent holds on to replaced tables, and so to room, for a while.
        let is_full = |id| cluster.disk(id).used_bytes() > FREE_BYTES * 3 / 4;
        let refuses = |id| is_refusing(cluster, id, &Error::IndexFull);
        if cluster.members(0).filter(|&id| is_full(id)).count() >= cluster.shape.threshold()
            && cluster.present().into_iter().all(refuses)
        {
            say(format_args!("the voters are full, with {} keys", keys.len()));
            return keys;
        }
        assert!(
            cluster.world.now() < *grown_at.lock() + LIMIT,
            "wedged: keys are refused too early"
        );
    }
}

/// Takes whatever is free on every voter at once, and again whenever a server frees some, until
/// deletes are refused too. Then the power fails, so that reads need an election.
async fn fill_with_other_files(cluster: &Arc<Cluster>) {
    count("fault: every voter's disk filled at once");
    let take_what_is_free = || {
        for disk in cluster.members(0).map(|id| cluster.disk(id)) {
            disk.set_other_bytes(disk.other_bytes() + disk.space().map_or(0, |it| it.free_bytes));
        }
    };
    let (mut client, mut deletes) = (Client::new(cluster), 0);
    let (server, deadline) = (any_server(cluster), cluster.world.now() + LIMIT);
    while !is_refusing(cluster, server, &Error::LogFull) && cluster.world.now() < deadline {
        take_what_is_free();
        let key = Key { bucket: PERMANENT_BUCKET.into(), key: "absent".repeat(20) };
        let delete = Request::Write(Command::Delete { key, condition: Condition::Always });
        match client.ask(server, delete, TIMEOUT).await {
            Answer::Written(_) => deletes += 1,
            _ => cluster.sleep(Duration::from_millis(100)).await,
        }
    }
    assert!(deletes > 0, "wedged: there was no room for a single delete");
    take_what_is_free();
    cut_the_voters_power(cluster);
    let mut servers = cluster.present();
    // A voter that can write nothing keeps the log in memory, up to four times `log_memory_bytes`.
    // Beyond that the majority may leave it behind.
    if deletes * DELETE_BYTES > 4 * cluster.settings.log_tail_bytes() {
        cluster.sleep(TIMEOUT).await;
        let applied = |id| Some(cluster.process(id)?.1.applied_meta()?.applied);
        let furthest = cluster.members(0).map(applied).max().flatten();
        let behind: Vec<_> = cluster.members(0).filter(|&id| applied(id) < furthest).collect();
        assert!(behind.len() <= cluster.shape.faults().into(), "wedged: {behind:?} are behind");
        servers.retain(|id| !behind.contains(id));
    }
    reads_go_on(cluster, &servers, &[]).await;
    cluster.members(0).for_each(|id| cluster.disk(id).set_other_bytes(0));
}

/// Wipes a voter, and fills its disk once its snapshot has begun. It must wait, and say why.
async fn fill_during_a_snapshot(cluster: &Arc<Cluster>, servers: &[usize], keys: &[Key]) {
    count("fault: a disk filled during a snapshot");
    let id = cluster.world.with_rng(|rng| rng.below(cluster.shape.servers()));
    let disk = cluster.disk(id);
    cluster.stop(id, End::PowerCut);
    replace_disk(cluster, id, &DiskImage::default());
    cluster.start(id);
    let deadline = cluster.world.now() + LIMIT;
    while !disk.files().iter().any(|(path, _)| path.ends_with(".table")) {
        assert!(cluster.world.now() < deadline, "wedged: server {id} is sent no snapshot");
        cluster.sleep(Duration::from_micros(200)).await;
    }
    let free_bytes = disk.space().expect("the disk works").free_bytes;
    disk.set_other_bytes(free_bytes.saturating_sub(10_000));
    until(cluster, "a reason", || says_it_waits_for_a_snapshot(cluster, id)).await;
    count("check: a server waited for room for a snapshot");
    let others: Vec<_> = servers.iter().copied().filter(|&other| other != id).collect();
    reads_go_on(cluster, &others, keys).await;
    disk.set_other_bytes(0);
    if !holds_in_time(cluster, || !cluster.is_harmed(id)).await {
        lend_room_for_inventory(cluster, id, &others).await;
    }
}

/// A snapshot brings no inventory of its tables. The receiver writes a whole one while its disk is
/// still empty, whereas the others, being short of room, may have kept an old and smaller one. With
/// our tiny tables the difference can be more than the room that keys leave for repair. If the disk
/// shows that repair has no room, it grows by just that difference, until the server has recovered.
async fn lend_room_for_inventory(cluster: &Cluster, id: usize, others: &[usize]) {
    let inventory_bytes = |id| {
        let LsmDir { disk, owner, sizes } = cluster.index_on(id, &cluster.disk(id).copy()).real;
        LsmIndex::open(disk, owner, sizes).expect("an index").inventory_bytes()
    };
    let largest_bytes = others.iter().map(|&id| inventory_bytes(id)).max().unwrap_or(0);
    let extra_bytes = inventory_bytes(id).saturating_sub(largest_bytes);
    let disk = cluster.disk(id);
    let Space { total_bytes, free_bytes } = disk.space().expect("the disk works");
    let reserve_bytes = cluster.settings.reserve(total_bytes);
    let limit = Limit { total_bytes, used_bytes: total_bytes - free_bytes, reserve_bytes };
    let lacks_room =
        |own: NodeStatus| own.repair_packs > 0 && !limit.takes(Purpose::Upkeep, own.repair_bytes);
    let is_excused = extra_bytes > 0 && cluster.own_status(id).is_some_and(lacks_room);
    assert!(is_excused, "wedged: gave up waiting for the server to recover");
    count("check: a voter's disk had to grow, for its larger inventory");
    say(format_args!("s{id} has {free_bytes} bytes free, and is lent {extra_bytes}"));
    disk.set_capacity(Some(total_bytes + extra_bytes));
    until(cluster, "the server to recover", || !cluster.is_harmed(id)).await;
    disk.set_capacity(Some(total_bytes));
}

fn cut_the_voters_power(cluster: &Arc<Cluster>) {
    cluster.members(0).for_each(|id| cluster.stop(id, End::PowerCut));
    cluster.members(0).for_each(|id| cluster.start(id));
}

/// Each of these servers must answer for one of the keys, and for a value.
async fn reads_go_on(cluster: &Arc<Cluster>, servers: &[usize], keys: &[Key]) {
    let last = Key { bucket: PERMANENT_BUCKET.into(), key: "last".into() };
    for &id in servers {
        let some = cluster.world.with_rng(|rng| rng.sample(keys.to_vec(), 1));
        for key in some.into_iter().chain([last.clone()]) {
            Client::new(cluster).retry(id, || Request::Get(Name::Key(key.clone()), None)).await;
        }
    }
    count("check: reads through full voters");
}

/// Whether the tail of the leader's log no longer reaches a voter.
pub fn is_behind(cluster: &Cluster, id: usize, leader: usize) -> bool {
    let log = |id| RaftLog::open(cluster.disk(id).copy().shared(), owner(id)).expect("a log").1;
    let own = log(id);
    own.base.index + (own.entries.len() as u64) < log(leader).base.index
}

/// Whether a voter needs a snapshot and has no room for one, judging by the disks alone.
fn is_stranded(cluster: &Cluster, id: usize) -> bool {
    let Some(leader) = cluster.leader() else { return false };
    // Its directory also holds tables that have been replaced, while a snapshot is copied from it.
    let index = cluster.index_on(leader, &cluster.disk(leader).copy()).real.open();
    let index_bytes = index.expect("an index").stored_bytes();
    is_behind(cluster, id, leader)
        && cluster.disk(id).space().expect("the disk works").free_bytes < index_bytes
}

/// Whether its shares left a voter so much less room than most that keys have taken its reserve.
fn has_filled_first(cluster: &Cluster, id: usize) -> bool {
    let own_bytes = share_bytes(cluster, id);
    let has_more_room = |&other: &usize| share_bytes(cluster, other) + DELETES_BYTES < own_bytes;
    !has_room_for_deletes(cluster, id)
        && cluster.members(0).filter(has_more_room).count() >= cluster.shape.threshold()
}

fn has_room_for_deletes(cluster: &Cluster, id: usize) -> bool {
    cluster.disk(id).space().expect("the disk works").free_bytes > DELETES_BYTES
}

/// The size of the shares in a server's data directory.
pub fn share_bytes(cluster: &Cluster, id: usize) -> u64 {
    let files = cluster.disk(id).files().into_iter();
    files.filter(|(path, _)| path.starts_with("shares/")).map(|(_, bytes)| bytes).sum()
}

fn says_it_waits_for_a_snapshot(cluster: &Cluster, id: usize) -> bool {
    let problem = status(cluster, id).and_then(|status| status.problem);
    problem.is_some_and(|problem| problem.contains(&RoomFor::Snapshot.to_string()))
}

/// A voter that has far less room than the majority fills to its last byte before it is left behind.
fn rightly_waits_for_its_log(cluster: &Cluster, id: usize) -> bool {
    let problem = status(cluster, id).and_then(|status| status.problem);
    problem.is_some_and(|problem| problem.contains(&RoomFor::Log.to_string()))
        && cluster.disk(id).space().expect("the disk works").free_bytes < LOG_ROOM_BYTES
}

fn history_bytes(cluster: &Cluster) -> u64 {
    cluster.meta().expect("a voter runs").retained.history_bytes
}

/// A key that does not compress.
fn long_key(cluster: &Cluster) -> Key {
    let letter = |_| cluster.world.with_rng(|rng| char::from(b'a' + rng.below(26) as u8));
    Key { bucket: PERMANENT_BUCKET.into(), key: (0..KEY_BYTES).map(letter).collect() }
}

/// Any server but one that a load balancer would have given up on.
fn any_server(cluster: &Cluster) -> usize {
    let wait = |id| cluster.own_status(id)?.waits_for_room;
    let mut present = cluster.present();
    present.retain(|&id| wait(id) != Some(RoomFor::Snapshot));
    cluster.world.with_rng(|rng| rng.pick(&present))
}

fn status(cluster: &Cluster, id: usize) -> Option<Status> {
    cluster.process(id).map(|(_, node)| node.status())
}

fn is_refusing(cluster: &Cluster, id: usize, error: &Error) -> bool {
    status(cluster, id).and_then(|status| status.refusing) == Some(error.to_string())
}

async fn until(cluster: &Cluster, what: &str, holds: impl Fn() -> bool) {
    assert!(holds_in_time(cluster, holds).await, "wedged: gave up waiting for {what}");
}

async fn holds_in_time(cluster: &Cluster, holds: impl Fn() -> bool) -> bool {
    let deadline = cluster.world.now() + LIMIT;
    while !holds() {
        if cluster.world.now() >= deadline {
            return false;
        }
        cluster.sleep(Duration::from_millis(50)).await;
    }
    true
}
