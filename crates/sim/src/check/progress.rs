//! Promise 4: a sound majority serves within 20 s, whatever the other servers do.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, join_all, select};
use futures::stream::{FuturesUnordered, StreamExt};
use shardwright_api::Service;

use super::put;
use crate::client::Client;
use crate::cluster::Cluster;
use crate::history::Answer;

/// How long a sound majority may take to serve, from the moment when it is up.
pub const MAJORITY_LIMIT: Duration = Duration::from_secs(20);
/// A request that has had no answer for this long is joined by another. It is not given up, so
/// neither a slow answer nor a request that is stuck counts against the servers.
const RESEND_AFTER: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_millis(20);
const MOST_GATEWAYS: usize = 5;

/// Each of these servers, or of the first few, acknowledges a write within `limit` from now,
/// unless its set has been drained and removed.
pub async fn writes_within(cluster: &Arc<Cluster>, servers: &[usize], limit: Duration) {
    let deadline = cluster.world.now() + limit;
    let check = async |&id: &usize| {
        let status = || cluster.process(id).map(|(_, node)| node.status());
        assert!(
            writes_by(cluster, id, deadline).await || cluster.is_removed(cluster.set_of(id)),
            "no progress in time: server {id} took no write for {limit:?}; its leader is {:?}, \
             and its problem {:?}",
            status().and_then(|status| status.leader),
            status().and_then(|status| status.problem),
        );
    };
    join_all(servers.iter().take(MOST_GATEWAYS).map(check)).await;
}

async fn writes_by(cluster: &Arc<Cluster>, id: usize, deadline: Duration) -> bool {
    let attempt = async |patience| Client::prompt(cluster).ask(id, put(cluster), patience).await;
    let is_written = |answer: &Answer| matches!(answer, Answer::Written(_));
    let (mut attempts, mut has_written) = (FuturesUnordered::new(), false);
    while !has_written && let Some(patience) = deadline.checked_sub(cluster.world.now()) {
        attempts.push(attempt(patience));
        let timer = Box::pin(cluster.sleep(RESEND_AFTER));
        match select(attempts.next(), timer).await {
            Either::Left((Some(answer), _)) if is_written(&answer) => has_written = true,
            Either::Left(_) => cluster.sleep(RETRY_AFTER).await,
            Either::Right(_) => {}
        }
    }
    // The attempts that are left belong in the history too.
    attempts.collect::<Vec<_>>().await.iter().any(is_written) || has_written
}
