//! What must become true once the faults are over.

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::{Command, Condition, Key, Name, Service};

use super::settled;
use crate::client::{Client, PERMANENT_BUCKET};
use crate::cluster::Cluster;
use crate::history::{Request, Value};
use crate::trace::count;

/// How long settling may take, in virtual time.
const LIMIT: Duration = Duration::from_secs(60);
/// How many values of a lost set are requested. Each refusal takes a whole request timeout.
const MAX_REFUSALS: u32 = 2;
const POLL: Duration = Duration::from_millis(250);

/// Checks that these servers take writes, and can read every live value.
pub async fn serves(cluster: &Arc<Cluster>, servers: &[usize]) {
    serves_without(cluster, servers, None).await;
}

/// Like [`serves`], but the values in a `lost` set need not be readable. They are still requested,
/// since every answer about them goes into the history.
pub async fn serves_without(cluster: &Arc<Cluster>, servers: &[usize], lost: Option<usize>) {
    let mut client = Client::new(cluster);
    for set in cluster.sets() {
        for &id in servers.iter().filter(|&&id| cluster.set_of(id) == set).take(5) {
            client.retry(id, || put(cluster)).await;
            if Some(set) == lost {
                count("check: writes through the survivors of a lost set");
            }
        }
    }
    let live = cluster
        .oracle
        .lock()
        .contents
        .live()
        .map(|(name, (at, _))| (name, at))
        .collect::<Vec<(Name, _)>>();
    let readers = cluster.world.with_rng(|rng| rng.sample(servers.to_vec(), servers.len()));
    let mut refusals = 0;
    for ((name, position), &id) in live.into_iter().zip(readers.iter().cycle()) {
        let is_lost = || {
            let oracle = cluster.oracle.lock();
            let now = oracle.contents.live().find(|(other, _)| *other == name);
            let extents = &oracle.extents[&now.map_or(position, |(_, (now, _))| now)];
            extents.iter().any(|extent| Some(extent.set.0.into()) == lost)
        };
        if is_lost() {
            count("check: values in a lost set");
            refusals += 1;
            if refusals > MAX_REFUSALS {
                continue;
            }
        }
        client.retry_unless(id, || Request::Get(name.clone(), None), is_lost).await;
    }
}

/// Checks that the cluster settles with no share missing and none surplus, and that every server
/// serves.
pub async fn recovers(cluster: &Arc<Cluster>) {
    let deadline = cluster.world.now() + LIMIT;
    while let Err(why) = settled::check(cluster).await {
        assert!(cluster.world.now() < deadline, "not settled: {why}");
        if cluster.oracle.lock().has_uploads() {
            Client::new(cluster).abort_uploads().await;
        }
        cluster.sleep(POLL).await;
    }
    serves(cluster, &cluster.present()).await;
}

/// Checks that no server answers anything, and that each says why, after more than F voters' disks
/// are lost.
pub async fn refuses(cluster: &Arc<Cluster>) {
    cluster.sleep(Duration::from_secs(5)).await;
    let mut client = Client::new(cluster);
    for id in cluster
        .members(0)
        .take(3)
        .chain(cluster.sets()[1..].iter().map(|&set| cluster.members(set).start))
    {
        for request in [Request::Buckets, put(cluster)] {
            let answer = client.ask(id, request, Duration::from_secs(1)).await;
            assert!(!answer.is_definite(), "started afresh: server {id} answered {answer:?}");
        }
    }
    for (id, (_, node)) in cluster.ids().filter_map(|id| Some((id, cluster.process(id)?))) {
        let problem = node.status().problem;
        let cause = if cluster.set_of(id) == 0 { "lost their disks" } else { "" };
        let is_clear = problem.as_ref().is_some_and(|problem| problem.contains(cause));
        assert!(is_clear, "unexplained: server {id} gives {problem:?} as its problem");
    }
}

/// A write of a fresh value.
pub fn put(cluster: &Cluster) -> Request {
    put_of(cluster, 100)
}

/// A write of a fresh value of this size.
pub fn put_of(cluster: &Cluster, size: u64) -> Request {
    let value = Value { seed: cluster.world.with_rng(|rng| rng.bits()), size };
    let key = Key { bucket: PERMANENT_BUCKET.into(), key: "last".into() };
    Request::Write(Command::Put {
        key,
        attributes: value.attributes(),
        condition: Condition::Always,
    })
}
