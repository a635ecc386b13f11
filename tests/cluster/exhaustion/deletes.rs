//! Deletes that have been proposed stay admitted until they are decided, although their clients have gone.

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::sleep;

use super::raw::{begin, presigned};
use crate::harness::{BUCKET, Cluster, Shim};

#[tokio::test]
async fn abandoned_bulk_deletes_do_not_pile_up_in_front_of_other_writes() {
    // Nothing times out while the logs are stalled, so whatever was proposed stays in flight.
    let mut cluster = Cluster::formatted(3).await;
    cluster.tune(&cluster.all(), &[("request_timeout_ms", 60_000)]);
    let (shim, all) = (Shim::new(&cluster).await, cluster.all());
    shim.start_stallable(&mut cluster, &all);
    cluster.open().await;
    let client = cluster.client();
    let before = client.put(BUCKET, "before", "").await.unwrap().position.unwrap();

    let body = format!("<Delete>{}</Delete>", "<Object><Key>k</Key></Object>".repeat(1000));
    let request = presigned(&cluster, &format!("POST /{BUCKET}?delete="), body.len()) + &body;
    let stall = shim.stall(&all, "raft");
    for _ in 0..8 {
        let mut open = Vec::new();
        for _ in 0..8 {
            open.push(begin(cluster.endpoint(0), &[request.as_bytes()]).await);
        }
        sleep(Duration::from_millis(100)).await;
        for mut socket in open {
            socket.shutdown().await.ok();
            socket.read_to_end(&mut Vec::new()).await.ok();
        }
    }
    drop(stall);

    let after = client.put(BUCKET, "after", "").await.unwrap().position.unwrap();
    let requests = (after - before) / 1000;
    assert!(requests <= 24, "a write came after {requests} requests whose clients had gone");
}
