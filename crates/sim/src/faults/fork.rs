//! An ending beyond the fault bound: one disk is rolled back while F other servers are cut off.
//!
//! No protocol can tell that from a restart, so a second history is written. When the two meet,
//! every server must stop and say so, and either history must still be there for an operator to keep.

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::{Command, Condition, Key, Name, Service};
use shardwright_env::{Disk, MemoryDisk};

use crate::client::{Client, PERMANENT_BUCKET};
use crate::cluster::{Cluster, End};
use crate::history::{Answer, Request, Value};
use crate::network::both_ways;
use crate::rng::SimRng;
use crate::trace::{count, say};

/// How long the servers may take to report the fork, once they can all reach each other.
const REPORT_LIMIT: Duration = Duration::from_secs(20);

/// Plays the ending on a settled cluster of one set. Nothing is compared with the oracle afterwards.
pub async fn fork(cluster: &Arc<Cluster>) {
    count("fault: a fork");
    cluster.oracle.lock().is_forked = true;
    let mut rng = cluster.world.with_rng(SimRng::fork);
    let faults = usize::from(cluster.shape.faults());
    let all = rng.sample(cluster.ids().collect(), usize::MAX);
    let (first_side, second_side) = (&all[..=faults], &all[faults..]);
    let (holders, pivot, away) = (&all[..faults], all[faults], &all[faults + 1..]);
    say(format_args!("{holders:?} and {away:?} each write a history with s{pivot}"));
    cluster.server(pivot).may_rejoin = true;

    // The earlier copy may lack a vote, and both histories may then have the same term.
    let mut old_disk = cluster.disk(pivot).image();
    let cut = both_ways(away, first_side);
    cluster.network.cut(&cut);
    if rng.chance(0.5) {
        write(cluster, pivot, 1).await;
        old_disk = cluster.disk(pivot).image();
    }
    let first = write(cluster, holders[0], rng.spread(3..=60)).await;

    cluster.stop(pivot, End::PowerCut);
    cluster.disk(pivot).restore(&old_disk);
    cluster.network.heal(&cut);
    let cut = both_ways(holders, second_side);
    cluster.network.cut(&cut);
    if rng.chance(0.5) {
        restart(cluster, &all, End::PowerCut);
    }
    cluster.start(pivot);
    let second = write(cluster, away[0], rng.spread(3..=60)).await;
    cluster.sleep(rng.millis(1..=3000)).await;

    say(format_args!("the two histories meet"));
    cluster.network.heal(&cut);
    is_reported(cluster).await;
    cluster.network.cut(&cut);
    restart(cluster, &all, End::PowerCut);
    is_reported(cluster).await;
    all.iter().for_each(|&id| cluster.stop(id, End::PowerCut));
    cluster.network.heal(&cut);

    let disks: Vec<_> = cluster.ids().map(|id| cluster.disk(id).copy()).collect();
    let drives = cluster.ids().flat_map(|id| cluster.bays(id).disks());
    let drives = Vec::from_iter(drives.map(|drive| (drive.image(), drive)));
    keep(cluster, &disks, second_side, None, &second).await;
    // The other choice is played from the same moment, so the drives must forget the first one too.
    all.iter().for_each(|&id| cluster.stop(id, End::PowerCut));
    drives.iter().for_each(|(image, drive)| drive.restore(image));
    // The holders are one short of a majority. The voter that helps has none of their shares.
    keep(cluster, &disks, holders, Some(away[0]), &first).await;
}

fn restart(cluster: &Arc<Cluster>, servers: &[usize], end: End) {
    servers.iter().for_each(|&id| cluster.stop(id, end));
    servers.iter().for_each(|&id| cluster.start(id));
}

fn key(value: Value) -> Key {
    Key { bucket: PERMANENT_BUCKET.into(), key: format!("fork-{:x}", value.seed) }
}

/// Writes new keys, each after the one before it has been acknowledged.
async fn write(cluster: &Arc<Cluster>, gateway: usize, count: u64) -> Vec<Value> {
    let mut values = Vec::new();
    for _ in 0..count {
        let value = Value { seed: cluster.world.with_rng(SimRng::bits), size: 50 };
        let attributes = value.attributes();
        let put = Command::Put { key: key(value), attributes, condition: Condition::Always };
        Client::new(cluster).retry(gateway, || Request::Write(put.clone())).await;
        values.push(value);
    }
    values
}

async fn is_reported(cluster: &Arc<Cluster>) {
    let deadline = cluster.world.now() + REPORT_LIMIT;
    let status = |id| cluster.process(id).map(|(_, node)| node.status());
    let says_so = |id| {
        status(id).is_some_and(|status| {
            !status.settled && status.problem.is_some_and(|problem| problem.contains("diverged"))
        })
    };
    while let Some(id) = cluster.ids().find(|&id| !says_so(id)) {
        let in_time = cluster.world.now() < deadline;
        assert!(in_time, "unreported fork: server {id} says {:?}", status(id));
        cluster.sleep(Duration::from_millis(100)).await;
    }
    for id in cluster.ids().take(5) {
        for request in [Request::Buckets, crate::check::put(cluster)] {
            let answer = Client::new(cluster).ask(id, request, Duration::from_secs(1)).await;
            assert!(!answer.is_definite(), "unreported fork: server {id} answered {answer:?}");
        }
    }
}

/// Follows the runbook to keep one side, and reads all that was written there. The `helper` is a
/// voter of the other side that gives up its history, and keeps its vote.
async fn keep(
    cluster: &Arc<Cluster>,
    disks: &[MemoryDisk],
    side: &[usize],
    helper: Option<usize>,
    values: &[Value],
) {
    say(format_args!("the operator keeps the history of {side:?}, helped by {helper:?}"));
    cluster.ids().for_each(|id| cluster.stop(id, End::PowerCut));
    // No frame of the other history is still on its way.
    cluster.sleep(Duration::from_secs(1)).await;
    for id in cluster.ids() {
        let disk = disks[id].copy();
        let move_away = |name: &str| _ = disk.move_entry(name, &format!("former-{name}"));
        if side.contains(&id) {
            move_away("diverged");
        } else if helper == Some(id) {
            ["raft", "index"].into_iter().for_each(move_away);
            let index = cluster.index_on(id, &disk);
            shardwright_node::abandon_history(cluster.identity(id), &disk.shared(), &index)
                .expect("a voter of the other side can help");
        } else {
            let names = disk.list("").expect("a sound disk");
            names.iter().filter(|&name| name != "shares").for_each(|name| move_away(name));
        }
        cluster.disk(id).restore(&disk.image());
        cluster.start(id);
    }
    for &value in values {
        let get = Request::Get(Name::Key(key(value)), None);
        Client::new(cluster).retry(side[0], || get.clone()).await;
        let history = cluster.history.lock();
        let answer = &history.last().expect("the read").answer;
        let is_there = matches!(answer, Answer::Fetched((_, found), _) if *found == value);
        assert!(is_there, "overwritten history: {side:?} give {answer:?} for {value:?}");
    }
    count("check: histories kept after a fork");
}
