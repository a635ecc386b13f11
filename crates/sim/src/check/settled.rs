//! Checking that a cluster has settled: no share is missing, and none is left over.

use std::collections::BTreeMap;

use shardwright_api::{BucketUsage, NodeState, Phase, Service, Status};
use shardwright_core::model::ids::{PackId, ServerId, SetId};
use shardwright_core::model::meta::ClusterMeta;
use shardwright_env::MemoryDisk;
use shardwright_erasure::Code;
use shardwright_store::RaftLog;

use super::durability::Holdings;
use crate::cluster::{Cluster, owner};
use crate::sets::Stage;

/// Says why the cluster is not at rest, if it is not.
pub async fn check(cluster: &Cluster) -> Result<(), String> {
    all_say_so(cluster)?;
    sets_are_in_order(cluster)?;
    machines_are_known(cluster)?;
    survey_says_so(cluster).await?;
    cluster.members(cluster.voting_set()).try_for_each(|id| index_is_sound(cluster, id))?;
    cluster.sets().into_iter().try_for_each(|set| is_at_floor(cluster, set))
}

fn all_say_so(cluster: &Cluster) -> Result<(), String> {
    cluster.present().into_iter().try_for_each(|id| {
        let (_, node) = cluster.process(id).ok_or(format!("server {id} is down"))?;
        is_settled(cluster, id, &node.status(), cluster.identity(id).shape.servers())
    })
}

async fn survey_says_so(cluster: &Cluster) -> Result<(), String> {
    let present = cluster.present();
    let id = cluster.world.with_rng(|rng| rng.pick(&present));
    let (pid, node) = cluster.process(id).ok_or(format!("server {id} is down"))?;
    let status = cluster.world.call(pid, async move { node.cluster_status().await }).await;
    let status = status.ok_or(format!("server {id} has stopped"))?;
    is_settled(cluster, id, &status, present.len())?;
    let usage = cluster.oracle.lock().contents.usage();
    // The log does not show these, so the oracle checks the uploads' counts at each checkpoint.
    let as_logged =
        |it| BucketUsage { uploads: 0, upload_bytes: 0, quota: Default::default(), ..it };
    match status.buckets.map(|all| Vec::from_iter(all.into_iter().map(as_logged))) {
        Some(buckets) if buckets == usage => Ok(()),
        buckets => Err(format!("the buckets hold {usage:?}, and server {id} says {buckets:?}")),
    }
}

fn is_settled(cluster: &Cluster, id: usize, status: &Status, servers: usize) -> Result<(), String> {
    let oracle = cluster.oracle.lock();
    let position = oracle.order.len() as u64;
    let live_bytes = oracle.contents.live().map(|(_, (_, value))| value.size).sum();
    let up = status.nodes.iter().filter(|node| node.state == NodeState::Up).count();
    match status.settled
        && (up, status.position, status.live_bytes) == (servers, position, live_bytes)
    {
        true => Ok(()),
        false => Err(format!(
            "at position {position} with {live_bytes} live, server {id} says {status:?}"
        )),
    }
}

fn index_is_sound(cluster: &Cluster, id: usize) -> Result<(), String> {
    let disk = cluster.disk(id).copy();
    let is_replaced = |path: &String| path.starts_with("index/") && path.ends_with(".manifest");
    if let Some(path) = disk.files().into_iter().map(|(path, _)| path).find(is_replaced) {
        return Err(format!("server {id} still keeps {path}"));
    }
    cluster.index_on(id, &disk).verify().map_err(|error| format!("server {id}: {error}"))
}

/// Whether every drain is over and its servers have left, and each gateway has just its resident session.
fn sets_are_in_order(cluster: &Cluster) -> Result<(), String> {
    let (meta, present) = (cluster.meta().ok_or("no voter runs")?, cluster.present());
    if let Some(id) =
        cluster.ids().find(|&id| !present.contains(&id) && !cluster.server(id).retired)
    {
        return Err(format!("server {id} has not left with its set"));
    }
    for set in cluster.sets().into_iter().map(|set| SetId(set as u16)) {
        let is_only_voting = set == SetId::FIRST && first_set_is_drained(cluster, &meta);
        if !meta.catalog.is(set, Phase::Active) && !is_only_voting {
            return Err(format!("set {set} is {:?}", meta.catalog.phases.get(&set)));
        }
        let sessions = &meta.sets[&set].sessions;
        if let Some((id, guest)) =
            sessions.iter().find(|(_, open)| meta.numbering.set_of(open.server) != set)
        {
            return Err(format!("a guest is left in set {set}: session {id}, {guest:?}"));
        }
        if sessions.len() != cluster.sizes.shape(set).servers() {
            return Err(format!("set {set} has the sessions {sessions:?}"));
        }
    }
    Ok(())
}

/// The first set stays to vote, so its drain ends when it is empty. The operator must have asked
/// for the drain.
fn first_set_is_drained(cluster: &Cluster, meta: &ClusterMeta) -> bool {
    let is_wanted =
        cluster.stages.lock()[0] != Stage::Kept || !cluster.settings.first_set_holds_values;
    let is_empty = meta.sets[&SetId::FIRST].size.packs == 0;
    is_wanted && is_empty && meta.catalog.is(SetId::FIRST, Phase::Draining)
}

/// Whether the catalog has each machine's certificate version, which shuts out the machines that it
/// replaced.
fn machines_are_known(cluster: &Cluster) -> Result<(), String> {
    let meta = cluster.meta().ok_or("no voter runs")?;
    cluster.present().into_iter().try_for_each(|id| {
        let (known, cert_version) =
            (meta.catalog.addresses.get(&ServerId(id as u16)), cluster.server(id).cert_version);
        match known.is_some_and(|known| known.cert_version == cert_version) {
            true => Ok(()),
            false => Err(format!(
                "server {id} has certificate version {cert_version}, and the catalog says {known:?}"
            )),
        }
    })
}

/// Whether every disk of a set has one good fragment of each of its live packs, and no more than the
/// store's allowance besides: no surplus layer, no orphan, no dead pack, and few dead values.
fn is_at_floor(cluster: &Cluster, set: usize) -> Result<(), String> {
    let (oracle, code) = (cluster.oracle.lock(), Code::new(cluster.sizes.shape(SetId(set as u16))));
    let extents = oracle.contents.live().flat_map(|(_, (position, _))| &oracle.extents[&position]);
    let extents: Vec<_> = extents.filter(|extent| usize::from(extent.set.0) == set).collect();
    let packs: BTreeMap<PackId, u32> =
        extents.iter().map(|extent| (extent.pack, extent.pack_len)).collect();
    let floor_bytes: u64 = packs.values().map(|&len| code.layer_len(len as usize, 0) as u64).sum();
    let live_bytes: u64 = extents.iter().map(|extent| u64::from(extent.len)).sum();
    let pack_bytes: u64 = packs.keys().map(|pack| u64::from(oracle.value_bytes[pack])).sum();
    let slack_bytes = cluster.settings.compaction_slack_bytes * code.shape().servers() as u64;
    if pack_bytes > live_bytes * 115 / 100 + slack_bytes {
        return Err(format!(
            "{live_bytes} live bytes are left in packs of {pack_bytes} in set {set}"
        ));
    }
    for id in cluster.members(set) {
        let disk = cluster.disk(id).copy();
        if set == cluster.voting_set() {
            RaftLog::open(disk.shared(), owner(id))
                .map_err(|error| format!("server {id}: {error}"))?;
        }
        // What must be there must be durable. What must be gone need not be, as removals are not synced.
        let stores = Holdings::open(cluster, id, MemoryDisk::copy).0;
        let durable = Holdings::open(cluster, id, MemoryDisk::durable_copy);
        if let Some(pack) =
            packs.keys().find(|&&pack| durable.best(pack).read(pack, 0, 0..usize::MAX).is_none())
        {
            return Err(format!("server {id} lacks pack {pack}"));
        }
        let held_bytes: u64 = stores.iter().map(|store| store.usage().held_bytes).sum();
        let slack_bytes = cluster.settings.segment_bytes / 64 * stores.len() as u64;
        if held_bytes > floor_bytes + floor_bytes / 100 + slack_bytes {
            let list = |store: &shardwright_store::ShareStore| {
                let entry = |it: &PackId| {
                    format!("{it} at {:?}, live: {}", store.level(*it), packs.contains_key(it))
                };
                Vec::from_iter(store.packs().iter().map(entry))
            };
            let held = Vec::from_iter(stores.iter().map(list));
            return Err(format!(
                "server {id} holds {held_bytes} bytes, and its floor is {floor_bytes}: {held:?}"
            ));
        }
    }
    Ok(())
}
