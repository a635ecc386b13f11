//! Promise 4: a sound majority serves within 20 s, whatever the other servers do.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shardwright_api::Service;

use super::put;
use crate::client::Client;
use crate::cluster::Cluster;
use crate::history::Answer;

/// How long a sound majority may take to serve, from the moment when it is up.
pub const MAJORITY_LIMIT: Duration = Duration::from_secs(20);
const RETRY_AFTER: Duration = Duration::from_millis(50);
const MOST_GATEWAYS: usize = 5;
/// The clients of each gateway. That is more than the least memory of a run has room for at once.
const CLIENTS: usize = 3;

/// Each of these servers, or of the first few, acknowledges a write of each client within `limit` from now,
/// unless its set has been drained and removed.
pub async fn writes_within(cluster: &Arc<Cluster>, servers: &[usize], limit: Duration) {
    let deadline = cluster.world.now() + limit;
    let check = async |&id: &usize| {
        let status = || cluster.process(id).map(|(_, node)| node.status());
        let clients = join_all((0..CLIENTS).map(|_| writes_by(cluster, id, deadline))).await;
        assert!(
            !clients.contains(&false) || cluster.is_removed(cluster.set_of(id)),
            "no progress in time: server {id} took no write for {limit:?}; its leader is {:?}, \
             and its problem {:?}",
            status().and_then(|status| status.leader),
            status().and_then(|status| status.problem),
        );
    };
    join_all(servers.iter().take(MOST_GATEWAYS).map(check)).await;
}

/// Makes one request at a time, and waits for its answer, so one that is stuck counts against the
/// servers.
async fn writes_by(cluster: &Arc<Cluster>, id: usize, deadline: Duration) -> bool {
    let mut client = Client::prompt(cluster);
    while let Some(timeout) = deadline.checked_sub(cluster.world.now()) {
        if let Answer::Written(_) = client.ask(id, put(cluster), timeout).await {
            return true;
        }
        cluster.sleep(RETRY_AFTER).await;
    }
    false
}
