//! Sets of more than 25 servers.

use crate::harness::{Cluster, KIB, MIB, UNCACHED, Values};

/// One machine stands in for a hundred, so the servers get long timeouts.
const PATIENT: [(&str, usize); 2] = [("election_timeout_ms", 5000), ("request_timeout_ms", 25_000)];

async fn survives_the_loss_of_a_minority(servers: usize) {
    let mut cluster = Cluster::tuned(servers, &[PATIENT, UNCACHED].concat()).await;
    let sizes = [0, 1, 300, 64 * KIB, MIB + 1, 5 * MIB];
    let mut values = Values::write(&cluster.client(), sizes).await;
    cluster.settled().await;

    let doomed = cluster.leader_and_others(servers / 2).await;
    cluster.kill(&doomed);
    cluster.leader().await;
    values.write_more(&cluster.client(), [1, 64 * KIB]).await;
    values.check(&cluster.client()).await;
}

#[tokio::test]
async fn fifty_one_servers_survive_the_loss_of_twenty_five() {
    survives_the_loss_of_a_minority(51).await;
}

#[tokio::test]
async fn a_hundred_and_one_servers_survive_the_loss_of_fifty() {
    survives_the_loss_of_a_minority(101).await;
}
