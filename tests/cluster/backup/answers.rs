//! Nothing that a bucket's users do makes the cluster's answers unreadable to a backup.

use shardwright_api::{Acl, BucketConfig, Snapshot};

use super::{ok, signed};
use crate::harness::backup::{assert_same_objects, empty_cluster};
use crate::harness::{BUCKET, Cluster, Request};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_that_looks_like_an_error_is_backed_up_and_restored() {
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    source.client().put(BUCKET, "x?><Error>", "value").await.unwrap();
    ok(&source, &store, "run").await;
    ok(&new, &store, "restore").await;
    assert_same_objects(&source, &new).await;
    assert!(ok(&new, &store, "restore").await.contains("wrote 0 values"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_listable_bucket_is_shown_as_the_last_release_can_read_it_and_restored_as_it_was() {
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    let acl = |method, at: &str| Request::new(method, &format!("{at}/{BUCKET}?acl"));
    assert_eq!(signed(&source, |at| acl("PUT", at).header("x-amz-acl: public-read")).await.0, 200);
    ok(&source, &store, "run").await;
    ok(&new, &store, "restore").await;
    assert!(signed(&new, |at| acl("GET", at)).await.1.contains("AllUsers"));

    let config = BucketConfig { acl: Acl::Listable, ..BucketConfig::default() };
    let snapshot = Snapshot { buckets: [("b".into(), config.into())].into(), ..<_>::default() };
    let json = serde_json::to_value(&snapshot).unwrap();
    assert_eq!(json["buckets"]["b"]["is_public"], false);
    assert_eq!(serde_json::from_value::<Snapshot>(json).unwrap(), snapshot);
}
