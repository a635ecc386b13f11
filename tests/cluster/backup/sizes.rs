//! What the commands need for keys with many versions, and for many heads of many buckets.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, ensure};
use futures::{StreamExt, stream};
use serde_json::Value;
use shardwright_api::{Digest, Versioning};

use super::{command, command_through, objects, ok, start};
use crate::harness::backup::{PLACE, empty_cluster};
use crate::harness::{BUCKET, Cluster, MIB, eventually, expect_failure_at_times, succeeds};
use crate::mirror::proxy::serve;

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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_versions_of_keys_that_were_written_one_after_another_are_read_once() {
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    let (client, (keys, each, value)) = (&source.client(), (8, 20, "#".repeat(5000)));
    client.set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    for key in 0..keys {
        let put = async |number| {
            _ = client.put(BUCKET, &key.to_string(), format!("{number}{value}")).await.unwrap()
        };
        stream::iter(0..each).for_each_concurrent(each, put).await;
    }
    ok(&source, &store, "run").await;
    let (server, sent) = (store.endpoint(0).to_owned(), Arc::new(AtomicUsize::new(0)));
    let counter = sent.clone();
    let proxy = serve(move |request| {
        let (server, counter) = (server.clone(), counter.clone());
        async move {
            let answer = request.send(&server).await;
            counter.fetch_add(answer.len(), Ordering::Relaxed);
            answer
        }
    });
    succeeds(&mut command_through(&new, (&proxy.await, &store), "restore")).await;
    assert_eq!(new.client().list_all_versions(BUCKET, "").await.unwrap().len(), keys * each);
    let sent = sent.load(Ordering::Relaxed);
    assert!(sent < 3 * keys * each * value.len(), "{sent} bytes");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_version_of_one_key_takes_under_two_kilobytes() {
    const VERSIONS: usize = 30_000;
    let (source, store) = (Cluster::new(1).await, Cluster::new(1).await);
    let (client, mut peaks) = (&source.client(), Vec::new());
    for (bucket, keys) in [("many", 100), ("one", 1)] {
        client.create_bucket(bucket).await.unwrap();
        client.set_versioning(bucket, Versioning::Enabled).await.unwrap();
        let put = async |number: usize| {
            _ = client.put(bucket, &(number % keys).to_string(), number.to_string()).await.unwrap()
        };
        stream::iter(0..VERSIONS).for_each_concurrent(200, put).await;
    }
    ok(&source, &store, "run").await;
    for arguments in ["restore --only many", "restore --only one"] {
        let mut restore = start(&source, command(&source, &store, arguments));
        let (status, bytes) = restore.exit_with_peak_bytes().await;
        assert!(status.success());
        peaks.push(bytes);
    }
    let each = peaks[1].saturating_sub(peaks[0]) / VERSIONS;
    assert!(each < 2000, "{peaks:?}");
    let verdict = (each < 100).then_some(()).with_context(|| format!("each takes {each} bytes"));
    expect_failure_at_times("a-keys-versions-fill-memory", "each takes", verdict);
}
