//! What must come true once the faults are over.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use shardwright_api::{Command, Condition, Key, Name, NodeState, Service};
use shardwright_code::Code;
use shardwright_core::ids::PackId;
use shardwright_store::RaftLog;

use super::durability::open_shares;
use crate::client::{Client, STEADY_BUCKET};
use crate::cluster::Cluster;
use crate::history::{Request, Value};
use crate::index;

/// How long settling may take, in virtual time.
const LIMIT: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(250);

/// These servers take writes, and can read every live value.
pub async fn serves(cluster: &Arc<Cluster>, servers: &[usize]) {
    let mut client = Client::new(cluster);
    for &id in servers.iter().take(5) {
        client.insist(id, || put(cluster)).await;
    }
    let live: Vec<Name> = cluster.oracle.lock().contents.live().map(|(name, _)| name).collect();
    for (name, &id) in live.into_iter().zip(servers.iter().cycle()) {
        client.insist(id, || Request::Get(name.clone(), None)).await;
    }
}

/// The cluster settles with nothing missing and nothing to spare, and every server serves.
pub async fn recovers(cluster: &Arc<Cluster>) {
    let deadline = cluster.world.now() + LIMIT;
    while let Err(why) = is_settled(cluster).and_then(|()| is_at_floor(cluster)) {
        assert!(cluster.world.now() < deadline, "not settled: {why}");
        cluster.sleep(POLL).await;
    }
    serves(cluster, &Vec::from_iter(cluster.ids())).await;
}

/// With more than F disks lost, no server answers anything, and each says why.
pub async fn refuses(cluster: &Arc<Cluster>) {
    cluster.sleep(Duration::from_secs(5)).await;
    let mut client = Client::new(cluster);
    for id in cluster.ids().take(3) {
        for request in [Request::Buckets, put(cluster)] {
            let answer = client.ask(id, request, Duration::from_secs(1)).await;
            assert!(!answer.is_definite(), "started afresh: server {id} answered {answer:?}");
        }
    }
    for (id, (_, node)) in cluster.ids().filter_map(|id| Some((id, cluster.process(id)?))) {
        let problem = node.status().problem;
        let is_clear = problem.as_ref().is_some_and(|problem| problem.contains("lost their disks"));
        assert!(is_clear, "unexplained: server {id} gives {problem:?} as its problem");
    }
}

/// A write of a fresh value.
pub fn put(cluster: &Cluster) -> Request {
    let value = Value { seed: cluster.world.roll(|dice| dice.bits()), size: 100 };
    let key = Key { bucket: STEADY_BUCKET.into(), key: "last".into() };
    Request::Write(Command::Put {
        key,
        attributes: value.attributes(),
        condition: Condition::Always,
    })
}

fn is_settled(cluster: &Cluster) -> Result<(), String> {
    let (position, live_bytes) = {
        let oracle = cluster.oracle.lock();
        (oracle.order.len() as u64, oracle.contents.live().map(|(_, (_, value))| value.size).sum())
    };
    for id in cluster.ids() {
        let status = cluster.process(id).ok_or(format!("server {id} is down"))?.1.status();
        let all_up = status.nodes.iter().all(|node| node.state == NodeState::Up);
        if !status.settled
            || !all_up
            || (status.position, status.live_bytes) != (position, live_bytes)
        {
            return Err(format!(
                "at position {position} with {live_bytes} live, server {id} says {status:?}"
            ));
        }
    }
    Ok(())
}

/// Whether every disk has one good fragment of each live pack, and no more than the store's
/// allowance besides: no surplus layer, no orphan, no dead pack, and few dead values.
fn is_at_floor(cluster: &Cluster) -> Result<(), String> {
    let (oracle, code) = (cluster.oracle.lock(), Code::new(cluster.shape));
    let extents = oracle.contents.live().flat_map(|(_, (position, _))| &oracle.extents[&position]);
    let packs: BTreeMap<PackId, u32> =
        extents.map(|extent| (extent.pack, extent.pack_len)).collect();
    let floor_bytes: u64 = packs.values().map(|&len| code.layer_len(len as usize, 0) as u64).sum();
    let live_bytes: u64 = oracle.contents.live().map(|(_, (_, value))| value.size).sum();
    let pack_bytes: u64 = packs.values().copied().map(u64::from).sum();
    let slack_bytes = cluster.settings.compaction_slack_bytes * cluster.size() as u64;
    if pack_bytes > live_bytes * 115 / 100 + slack_bytes {
        return Err(format!("{live_bytes} live bytes are left in packs of {pack_bytes}"));
    }
    for id in cluster.ids() {
        let disk = cluster.disk(id).copy();
        RaftLog::open(disk.shared()).map_err(|error| format!("server {id}: {error}"))?;
        index::load(&disk).map_err(|error| format!("server {id}: {error}"))?;
        // What must be there must be durable. What must be gone need not be, as removals are not synced.
        let (shares, durable) =
            (open_shares(disk, id), open_shares(cluster.disk(id).durable_copy(), id));
        if let Some(pack) =
            packs.keys().find(|&&pack| durable.read(pack, 0, 0..usize::MAX).is_none())
        {
            return Err(format!("server {id} lacks pack {pack}"));
        }
        let held_bytes = shares.usage().held_bytes;
        if held_bytes > floor_bytes + floor_bytes / 100 + cluster.settings.segment_bytes / 64 {
            return Err(format!(
                "server {id} holds {held_bytes} bytes, and its floor is {floor_bytes}"
            ));
        }
    }
    Ok(())
}
