//! Keeping the list of servers current, from two sources.
//!
//! The operator's listing, such as `cluster.json`, has the addresses that clients are meant to use.
//! But a copy of it goes stale, so the cluster is asked for its status too. The servers that only the
//! status names are spares, since a client may have no route to the addresses that they know
//! themselves by. So are those whose set takes no values.
//!
//! An address that the cluster has left is not used at all, though it is still listed. Whatever runs
//! there now may be a clone, which has the same id and keys, and would take writes.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

use crate::{Endpoint, Phase, Result, SingleClient, Status};

/// Reads the servers' addresses, each `host:port`, perhaps after `http://` or `https://`.
pub type Addresses = Arc<dyn Fn() -> io::Result<Vec<String>> + Send + Sync>;

const LISTING_PERIOD: Duration = Duration::from_secs(1);
const STATUS_PERIOD: Duration = Duration::from_secs(5);
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);

/// A server's address in the status, and the phase of its set.
pub type Reported = (String, Phase);

/// A list of servers that is kept current.
pub trait Members: Send + Sync {
    /// Gets [`reported_by`] one of the servers.
    fn ask(&self) -> impl Future<Output = Option<Result<Vec<Reported>>>> + Send;

    /// Sets the addresses. A spare is to be used only while none of the preferred works.
    fn replace(&self, preferred: &[String], spares: &[String]) -> Result<()>;
}

/// Keeps `servers` current for ever. They begin as `listed`.
pub async fn follow(servers: Arc<impl Members>, listing: Addresses, mut listed: Vec<String>) {
    let mut reported = Vec::new();
    let mut known = BTreeSet::new();
    let mut status_due = Instant::now();
    let mut has_warned = false;
    let mut current = (listed.clone(), Vec::new());
    loop {
        // `cluster up` takes its file away while it is stopped.
        let listing = listing.clone();
        if let Ok(Ok(addresses)) = tokio::task::spawn_blocking(move || listing()).await {
            listed = addresses;
        }
        if Instant::now() >= status_due {
            match servers.ask().await {
                Some(Ok(found)) => {
                    reported = found;
                    status_due = Instant::now() + STATUS_PERIOD;
                }
                Some(Err(error)) if !error.is_transient() => {
                    if !std::mem::replace(&mut has_warned, true) {
                        tracing::warn!(%error, "cannot ask the cluster which servers it has");
                    }
                    status_due = Instant::now() + STATUS_PERIOD;
                }
                _ => {}
            }
        }
        let members = divide(&still_members(&listed, &reported, &mut known), &reported);
        if members != current {
            if let Err(error) = servers.replace(&members.0, &members.1) {
                tracing::warn!(%error, "keeping the earlier list of servers");
            }
            current = members;
        }
        sleep(LISTING_PERIOD).await;
    }
}

/// The cluster's servers, as one of them knows them. It is `None` if that cannot tell.
pub async fn reported_by(endpoint: &Endpoint) -> Option<Result<Vec<Reported>>> {
    let client = SingleClient::from(endpoint.clone());
    match timeout(STATUS_TIMEOUT, client.status()).await.ok()? {
        // A server that is cut off knows nothing of the others.
        Ok(status) if status.problem.is_some() => None,
        status => Some(status.map(|status| reported_in(&status, endpoint.scheme()))),
    }
}

fn reported_in(status: &Status, scheme: &str) -> Vec<Reported> {
    let nodes = status.nodes.iter().filter(|node| !node.endpoint.is_empty());
    let phase = |id| status.sets.iter().find(|set| set.id == id).map(|set| set.phase);
    nodes
        .filter_map(|node| Some((format!("{scheme}://{}", node.endpoint), phase(node.set)?)))
        .collect()
}

pub(crate) fn bare(address: &str) -> &str {
    address.rsplit("://").next().unwrap_or(address).trim_end_matches('/')
}

/// The listed addresses, less those that the cluster has left. `known` collects the addresses by which
/// it has known its servers. Any other may be a second name for one, or a balancer's.
fn still_members(
    listed: &[String],
    reported: &[Reported],
    known: &mut BTreeSet<String>,
) -> Vec<String> {
    let present = BTreeSet::from_iter(reported.iter().map(|(address, _)| bare(address)));
    known.extend(present.iter().map(|&address| address.to_owned()));
    // A listing that has every server by its own address needs no other, even one that was left before
    // this program began.
    let has_all =
        !present.is_empty() && present.is_subset(&listed.iter().map(|it| bare(it)).collect());
    let has_left = |it: &str| !present.contains(it) && (has_all || known.contains(it));
    listed.iter().filter(|address| !has_left(bare(address))).cloned().collect()
}

/// The preferred addresses, and the spares.
fn divide(listed: &[String], reported: &[Reported]) -> (Vec<String>, Vec<String>) {
    let mut unlisted: std::collections::BTreeMap<_, _> =
        reported.iter().map(|(address, phase)| (bare(address), (address, *phase))).collect();
    let (preferred, mut spares): (Vec<_>, Vec<_>) = listed.iter().cloned().partition(|address| {
        unlisted.remove(bare(address)).is_none_or(|(_, phase)| phase == Phase::Active)
    });
    spares.extend(unlisted.into_values().map(|(address, _)| address.clone()));
    (preferred, spares)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn kept(listed: &str, reported: &str, known: &mut BTreeSet<String>) -> String {
        let listed = Vec::from_iter(listed.split_whitespace().map(String::from));
        let reported =
            reported.split_whitespace().map(|it| (format!("http://{it}"), Phase::Active));
        still_members(&listed, &Vec::from_iter(reported), known).join(" ")
    }

    #[test]
    fn an_address_is_dropped_for_as_long_as_the_cluster_has_left_it() {
        let known = &mut BTreeSet::new();
        assert_eq!(kept("old:1 alias:1", "", known), "old:1 alias:1");
        assert_eq!(kept("old:1 alias:1", "old:1 new:1", known), "old:1 alias:1");
        assert_eq!(kept("old:1 alias:1", "new:1", known), "alias:1");
        assert_eq!(kept("old:1 alias:1", "new:1 old:1", known), "old:1 alias:1");
        assert_eq!(kept("old:1 new:1", "new:1", &mut BTreeSet::new()), "new:1");
    }
}
