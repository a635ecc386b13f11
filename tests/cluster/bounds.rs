//! What a cluster keeps about its past does not grow with its age, and no record grows unbounded.

use anyhow::ensure;
use futures::{StreamExt, stream};
use shardwright_client::LogQuery;

use crate::harness::{
    BUCKET, Cluster, KIB, MIB, Value, eventually, fails, files, long_key, refusal,
};

const CAPS: [(&str, usize); 3] =
    [("log_keep_bytes", 128 * KIB), ("checkpoint_bytes", 128 * KIB), ("history_bytes", 64 * KIB)];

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
async fn a_setting_that_would_repeat_appends_or_exhaust_memory_is_refused() {
    let cluster = Cluster::formatted(1).await;
    let config = std::fs::read(cluster.config(0)).unwrap();
    for (key, value) in
        [("idempotency_keys", 999_999), ("history_bytes", 0), ("cache_bytes", 1 << 62)]
    {
        std::fs::write(cluster.config(0), &config).unwrap();
        cluster.tune(&[0], &[(key, value)]);
        let said = fails(&mut cluster.command("format", 0)).await;
        assert!(said.contains(&format!("{key} is {value}, but must be")), "{said}");
    }
}

#[tokio::test]
async fn a_server_that_would_keep_less_history_than_the_leader_still_says_settled() {
    let mut cluster = Cluster::formatted_sets(2, 3).await;
    cluster.tune(&[3], &[("history_bytes", 4096)]);
    cluster.open().await;
    for _ in 0..20 {
        cluster.client().put(BUCKET, &long_key(1000), "value").await.unwrap();
    }
    cluster.until(3, "it to say settled", |status| status.settled).await;
}

#[tokio::test]
async fn a_value_of_more_packs_than_one_record_may_list_is_refused() {
    let cluster = Cluster::tuned(3, &[("pack_bytes", 64)]).await;
    let (server, value) = (cluster.at(0), Value::fresh(20_480 * 64 + 1).bytes());
    let refused = server.put(BUCKET, "large", value.clone()).await.unwrap_err().to_string();
    assert!(refused.contains("EntityTooLarge"), "{refused}");
    cluster.client().put(BUCKET, "small", value.slice(..KIB)).await.unwrap();
}
