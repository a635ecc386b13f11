//! A backup with more values than a page holds, or than a restore looks at together.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use shardwright_api::Versioning;

use super::{objects, ok, refused};
use crate::harness::backup::empty_cluster;
use crate::harness::mirror::tags;
use crate::harness::{BUCKET, Cluster};

const KEYS: usize = 4200;
const VERSIONED: &str = "versioned";

/// Each key's ETags, newest first.
async fn versions(cluster: &Cluster) -> BTreeMap<String, Vec<String>> {
    let mut found = BTreeMap::<_, Vec<_>>::new();
    for it in cluster.client().list_all_versions(VERSIONED, "").await.unwrap() {
        found.entry(it.key).or_default().push(it.etag);
    }
    found
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_key_and_version_of_a_large_head_is_restored_and_compared() {
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    let client = &source.client();
    client.create_bucket(VERSIONED).await.unwrap();
    client.set_versioning(VERSIONED, Versioning::Enabled).await.unwrap();
    // The keys' order is not that of their writes.
    let key = |number: usize| (number * 7919 % KEYS).to_string();
    let write = async |number| {
        for (bucket, value) in [(BUCKET, number), (VERSIONED, number), (VERSIONED, number + 1)] {
            client.put(bucket, &key(number), value.to_string()).await.unwrap();
        }
    };
    stream::iter(0..KEYS).for_each_concurrent(200, write).await;
    ok(&source, &store, "run").await;
    for number in (0..KEYS).step_by(1000) {
        client.delete(BUCKET, &key(number)).await.unwrap();
    }
    ok(&source, &store, "run").await;
    ok(&source, &store, "prune --keep 1").await;
    assert_eq!(objects(&store, "pages/0000000003-floor").await.len(), 2);
    ok(&source, &store, "verify").await;

    assert!(ok(&new, &store, "restore").await.contains("wrote 12595 values"));
    assert_eq!(tags(&new.client(), BUCKET).await, tags(client, BUCKET).await);
    assert_eq!(versions(&new).await, versions(&source).await);

    for (bucket, key) in [(BUCKET, "1"), (BUCKET, "999"), (VERSIONED, "999")] {
        client.put(bucket, key, "later").await.unwrap();
    }
    assert!(refused(&source, &store, "restore").await.contains("has 3 conflicts"));
}
