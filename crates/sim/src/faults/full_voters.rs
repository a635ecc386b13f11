//! Voters that fill: with keys, with other programs' files, and in the middle of a snapshot.
//!
//! Throughout, reads must go on. Deletes must go on too until the disks have no room at all, and in
//! the end they alone must make room again.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use shardwright_api::{Command, Condition, Error, Key, Name, RoomFor, Service, Status};
use shardwright_host::{Disk, DiskImage};

use super::replace_disk;
use crate::check;
use crate::client::{Client, STEADY_BUCKET};
use crate::cluster::{Cluster, End};
use crate::history::{Answer, Request, Value};
use crate::trace::{count, say};

/// What each voter's disk has free at first.
const FREE_BYTES: u64 = 512 << 10;
const KEY_BYTES: usize = 300;
const CLIENTS: usize = 3;
const PATIENCE: Duration = Duration::from_secs(10);
/// How long anything that is waited for may take.
const LIMIT: Duration = Duration::from_secs(60);

/// Fills the voters of a cluster that is at rest, and has it recover.
pub async fn fill_voters(cluster: &Arc<Cluster>) {
    let used_bytes = cluster.members(0).map(|id| cluster.disk(id).used_bytes()).max();
    let capacity_bytes = used_bytes.expect("there are voters") + FREE_BYTES;
    cluster.members(0).for_each(|id| cluster.disk(id).set_capacity(Some(capacity_bytes)));
    if cluster.world.roll(|dice| dice.chance(0.5)) {
        fill_with_other_files(cluster).await;
        check::serves(cluster, &cluster.present()).await;
    }
    let keys = fill_with_keys(cluster).await;
    reads_go_on(cluster, &keys).await;
    // A snapshot of one page is stored in one step, with no moment at which to fill the disk.
    let has_pages = cluster.settings.snapshot_page_bytes < FREE_BYTES / 100;
    let is_whole = |id| cluster.own_status(id).is_some_and(|own| own.waits_for_room.is_none());
    let can_lose_one = cluster.shape.faults() > 0 && cluster.members(0).all(is_whole);
    if has_pages && can_lose_one && cluster.world.roll(|dice| dice.chance(0.5)) {
        fill_during_a_snapshot(cluster, &keys).await;
    }
    if cluster.world.roll(|dice| dice.chance(0.5)) {
        cut_the_voters_power(cluster);
        reads_go_on(cluster, &keys).await;
    }

    let delete_some = async |keys: &[Key]| {
        for key in keys {
            let delete = Command::Delete { key: key.clone(), condition: Condition::Always };
            while !insist(cluster, any_server(cluster), Request::Write(delete.clone())).await {}
        }
    };
    join_all(keys.chunks(keys.len().div_ceil(CLIENTS)).map(delete_some)).await;
    let before = cluster.oracle.lock().order.len() as u64;
    let trim = Request::Write(Command::Trim { before });
    while !insist(cluster, any_server(cluster), trim.clone()).await {}
    check::recovers(cluster).await;
    let has_room = |id| cluster.disk(id).used_bytes() < capacity_bytes - FREE_BYTES / 2;
    until(cluster, "deletes to make room", || cluster.members(0).all(has_room)).await;
    count("check: full voters recovered by deletes");
    cluster.members(0).for_each(|id| cluster.disk(id).set_capacity(None));
}

/// Puts long keys through any server, until they are refused even when the cluster has had a rest.
/// Returns those that may exist.
async fn fill_with_keys(cluster: &Arc<Cluster>) -> Vec<Key> {
    count("fault: voters filled with keys");
    let put_until_refused = async || {
        let (mut client, mut keys) = (Client::new(cluster), Vec::new());
        loop {
            let (server, key) = (any_server(cluster), long_key(cluster));
            let value = cluster.world.roll(|dice| Value { seed: dice.bits(), size: 0 });
            let attributes = value.attributes();
            let put = Command::Put { key: key.clone(), attributes, condition: Condition::Always };
            match client.ask(server, Request::Write(put), PATIENCE).await {
                Answer::Declined if is_refusing(cluster, server, &Error::IndexFull) => return keys,
                Answer::Declined => cluster.sleep(Duration::from_millis(100)).await,
                _ => keys.push(key),
            }
            let is_wedged = is_refusing(cluster, server, &Error::LogFull);
            assert!(!is_wedged, "wedged: keys have taken the room that deletes need");
            assert!(keys.len() * KEY_BYTES < 2 * FREE_BYTES as usize, "wedged: no key is refused");
        }
    };
    let (mut keys, mut grown_at) = (Vec::new(), cluster.world.now());
    loop {
        let new = join_all((0..CLIENTS).map(|_| put_until_refused())).await.concat();
        if !new.is_empty() {
            grown_at = cluster.world.now();
        }
        keys.extend(new);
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
        assert!(cluster.world.now() < grown_at + LIMIT, "wedged: keys are refused too early");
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
        let key = Key { bucket: STEADY_BUCKET.into(), key: "absent".repeat(20) };
        let delete = Request::Write(Command::Delete { key, condition: Condition::Always });
        match client.ask(server, delete, PATIENCE).await {
            Answer::Written(_) => deletes += 1,
            _ => cluster.sleep(Duration::from_millis(100)).await,
        }
    }
    assert!(deletes > 0, "wedged: there was no room for a single delete");
    take_what_is_free();
    cut_the_voters_power(cluster);
    reads_go_on(cluster, &[]).await;
    cluster.members(0).for_each(|id| cluster.disk(id).set_other_bytes(0));
}

/// Wipes a voter, and fills its disk once its snapshot has begun. It must wait, and say why.
async fn fill_during_a_snapshot(cluster: &Arc<Cluster>, keys: &[Key]) {
    count("fault: a disk filled during a snapshot");
    let id = cluster.world.roll(|dice| dice.below(cluster.shape.servers()));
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
    let says_why = || {
        let problem = status(cluster, id).and_then(|status| status.problem);
        problem.is_some_and(|problem| problem.ends_with(&RoomFor::Snapshot.to_string()))
    };
    until(cluster, "a reason", says_why).await;
    count("check: a server waited for room for a snapshot");
    let others: Vec<_> = cluster.present().into_iter().filter(|&other| other != id).collect();
    read_some(cluster, &others, keys).await;
    disk.set_other_bytes(0);
    until(cluster, "the server to recover", || !cluster.is_harmed(id)).await;
}

fn cut_the_voters_power(cluster: &Arc<Cluster>) {
    cluster.members(0).for_each(|id| cluster.stop(id, End::PowerCut));
    cluster.members(0).for_each(|id| cluster.start(id));
}

async fn reads_go_on(cluster: &Arc<Cluster>, keys: &[Key]) {
    read_some(cluster, &cluster.present(), keys).await;
    count("check: reads through full voters");
}

/// Each of these servers must answer for one of the keys, and for a value.
async fn read_some(cluster: &Arc<Cluster>, servers: &[usize], keys: &[Key]) {
    let last = Key { bucket: STEADY_BUCKET.into(), key: "last".into() };
    for &id in servers {
        let some = cluster.world.roll(|dice| dice.sample(keys.to_vec(), 1));
        for key in some.into_iter().chain([last.clone()]) {
            insist(cluster, id, Request::Get(Name::Key(key), None)).await;
        }
    }
}

/// Asks until there is an answer, and returns `true`; unless the server is one of up to F that a
/// majority has left behind, and that say that they lack the room to catch up. That is no excuse for
/// a server whose own files have used up its reserve.
async fn insist(cluster: &Arc<Cluster>, server: usize, request: Request) -> bool {
    let applied = |id| Some(cluster.process(id)?.1.applied_head()?.applied);
    let is_left_behind = |id: usize| {
        let disk = cluster.disk(id);
        let space = disk.space().expect("the disk works");
        let problem = status(cluster, id).and_then(|status| status.problem);
        problem.is_some_and(|problem| problem.contains("waits for room"))
            && cluster.members(0).any(|other| applied(other) > applied(id))
            && space.free_bytes + disk.other_bytes() > space.total_bytes / 16
    };
    let was_excused = AtomicBool::new(false);
    let is_excused = || {
        let behind = cluster.members(0).filter(|&id| is_left_behind(id)).count();
        let is_excused = is_left_behind(server) && behind <= cluster.shape.faults().into();
        was_excused.store(is_excused, Ordering::Relaxed);
        is_excused
    };
    Client::new(cluster).insist_unless(server, || request.clone(), is_excused).await;
    !was_excused.into_inner()
}

/// A key that does not compress.
fn long_key(cluster: &Cluster) -> Key {
    let letter = |_| cluster.world.roll(|dice| char::from(b'a' + dice.below(26) as u8));
    Key { bucket: STEADY_BUCKET.into(), key: (0..KEY_BYTES).map(letter).collect() }
}

/// Any server but one that a load balancer would have given up on.
fn any_server(cluster: &Cluster) -> usize {
    let wait = |id| cluster.own_status(id)?.waits_for_room;
    let mut present = cluster.present();
    present.retain(|&id| wait(id) != Some(RoomFor::Snapshot));
    cluster.world.roll(|dice| dice.pick(&present))
}

fn status(cluster: &Cluster, id: usize) -> Option<Status> {
    cluster.process(id).map(|(_, node)| node.status())
}

fn is_refusing(cluster: &Cluster, id: usize, error: &Error) -> bool {
    status(cluster, id).and_then(|status| status.refusing) == Some(error.to_string())
}

async fn until(cluster: &Cluster, what: &str, holds: impl Fn() -> bool) {
    let deadline = cluster.world.now() + LIMIT;
    while !holds() {
        assert!(cluster.world.now() < deadline, "wedged: gave up waiting for {what}");
        cluster.sleep(Duration::from_millis(50)).await;
    }
}
