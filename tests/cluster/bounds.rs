//! What a cluster keeps about its past does not grow with its age, and no record grows unbounded.

use anyhow::ensure;
use futures::{StreamExt, stream};
use shardwright_client::LogQuery;

use crate::harness::{BUCKET, Cluster, KIB, MIB, Value, eventually, files, long_key, refusal};

const IDEMPOTENCY_KEYS: usize = 200;
const CAPS: [(&str, usize); 4] = [
    ("log_keep_bytes", 128 * KIB),
    ("checkpoint_bytes", 128 * KIB),
    ("history_bytes", 64 * KIB),
    ("idempotency_keys", IDEMPOTENCY_KEYS),
];

#[tokio::test]
async fn the_raft_log_and_history_stay_bounded_even_with_a_server_down() {
    let mut cluster = Cluster::tuned(3, &CAPS).await;
    cluster.kill(&[2]);
    let (client, keys) = (cluster.client(), [(); 8].map(|()| long_key(1000)));
    let put = async |at: usize| _ = client.put(BUCKET, &keys[at % 8], "value").await.unwrap();
    // 16 MB go through the Raft log, and into history.
    stream::iter(0..16_000).for_each_concurrent(64, put).await;
    cluster.settled().await;
    assert_eq!(refusal(client.read_log(LogQuery::from(1)).await), 410);

    cluster.start(&[2]);
    cluster.settled().await;
    eventually("the files to shrink", async || {
        for id in cluster.all() {
            let bytes = files::allocated_bytes(cluster.data_dir(id));
            ensure!(bytes < 4 * MIB as u64, "server {id} keeps {bytes} bytes");
        }
        Ok(())
    })
    .await;
    assert!(cluster.at(2).get(BUCKET, &keys[0]).await.unwrap().is_some());
}

#[tokio::test]
async fn only_the_newest_idempotency_keys_are_remembered() {
    let mut cluster = Cluster::tuned(3, &CAPS).await;
    let client = cluster.client();
    let oldest = client.append_once("oldest", "value").await.unwrap();
    let append = async |_| _ = client.append("value").await.unwrap();
    stream::iter(0..2 * IDEMPOTENCY_KEYS).for_each_concurrent(16, append).await;
    let newest = client.append_once("newest", "value").await.unwrap();
    cluster.settled().await;
    assert_eq!(client.append_once("newest", "value").await.unwrap(), newest);
    assert_eq!(client.append_once("oldest", "value").await.unwrap(), newest + 1);
    assert_eq!(client.value_at(oldest).await.unwrap(), "value");
}

#[tokio::test]
async fn a_value_of_more_packs_than_one_record_may_list_is_refused() {
    let cluster = Cluster::tuned(3, &[("pack_bytes", 64)]).await;
    let (server, value) = (cluster.at(0), Value::fresh(20_480 * 64 + 1).bytes());
    let refused = server.put(BUCKET, "large", value.clone()).await.unwrap_err().to_string();
    assert!(refused.contains("EntityTooLarge"), "{refused}");
    cluster.client().put(BUCKET, "small", value.slice(..KIB)).await.unwrap();
}
