//! What the commands need for keys with many versions, and for many heads of many buckets.

use anyhow::ensure;
use futures::{StreamExt, stream};
use serde_json::Value;
use shardwright_api::{Digest, Versioning};

use super::{command, objects, ok, start};
use crate::harness::backup::{PLACE, empty_cluster};
use crate::harness::{BUCKET, Cluster, MIB, eventually};

const MOST_BYTES: usize = 160 * MIB;

async fn write_versions(cluster: &Cluster, keys: usize, each: usize) {
    let client = &cluster.client();
    client.set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    let put = async |number: usize| {
        _ = client.put(BUCKET, &(number % keys).to_string(), "#").await.unwrap()
    };
    stream::iter(0..keys * each).for_each_concurrent(200, put).await;
}

async fn assert_fits(cluster: &Cluster, store: &Cluster, arguments: &str) {
    let mut process = start(cluster, command(cluster, store, arguments));
    let (status, bytes) = process.exit_with_peak_bytes().await;
    assert!(status.success() && bytes < MOST_BYTES, "{arguments}: {status}, {} MiB", bytes / MIB);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn thousands_of_equal_versions_of_a_key_are_compared_in_little_memory() {
    let [source, store, other] =
        [Cluster::new(1).await, Cluster::new(1).await, Cluster::new(1).await];
    tokio::join!(write_versions(&source, 1, 6010), write_versions(&other, 1, 6000));
    ok(&source, &store, "run").await;
    assert_fits(&other, &store, "restore --overwrite").await;
    assert_eq!(other.client().list_all_versions(BUCKET, "").await.unwrap().len(), 6010);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keys_with_thousands_of_versions_are_restored_side_by_side() {
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    write_versions(&source, 3, 8200).await;
    ok(&source, &store, "run").await;
    let _restore = start(&new, command(&new, &store, "restore"));
    let first = eventually("some versions", async || {
        let page = new.client().list_versions(BUCKET, &<_>::default()).await?;
        ensure!(page.versions.len() >= 30);
        Ok(new.client().list_all(BUCKET, "").await?)
    });
    assert_eq!(first.await.len(), 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn many_heads_of_many_buckets_take_little_memory() {
    let (source, store) = (Cluster::new(1).await, Cluster::new(1).await);
    source.client().put(BUCKET, "key", "value").await.unwrap();
    ok(&source, &store, "run").await;
    let (client, first) = (store.client(), objects(&store, "heads/").await.remove(0));
    let mut head: Value =
        serde_json::from_slice(&client.get(PLACE, &first).await.unwrap().unwrap().bytes).unwrap();
    for number in 0..3000 {
        head["buckets"][format!("customer-{number}")] = head["buckets"][BUCKET].clone();
    }
    let (bytes, words) = (head.to_string(), Vec::from_iter(first.split('-')));
    let (middle, digest) = (words[1..4].join("-"), Digest::of(bytes.as_bytes()));
    for number in 2..=200 {
        let name = format!("heads/{number:010}-{middle}-{digest}");
        client.put(PLACE, &name, bytes.clone()).await.unwrap();
    }
    let new = empty_cluster().await;
    for arguments in ["list", "verify", &format!("restore --only {BUCKET}"), "prune --keep 190"] {
        assert_fits(&new, &store, arguments).await;
    }
    assert_eq!(new.client().get(BUCKET, "key").await.unwrap().unwrap().bytes, "value");
}
