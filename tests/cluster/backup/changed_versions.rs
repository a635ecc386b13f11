//! Versions that both a head and the cluster have, but whose tags or locks have changed on one side.

use shardwright_api::{Retention, RetentionMode, TAGS_HEADER, Versioning};

use super::{ok, refused};
use crate::harness::{BUCKET, Cluster};
use crate::mirror::proxy::refusing;
use crate::mirror::{assert_holds, go_back, keep_disk, put, recover};

async fn source_and_store() -> (Cluster, Cluster) {
    let (source, store) = (Cluster::new(1).await, Cluster::new(1).await);
    source.client().set_versioning(BUCKET, Versioning::Locked(None)).await.unwrap();
    (source, store)
}

async fn add_version(cluster: &Cluster, key: &str, value: &'static str) -> String {
    cluster.client().put(BUCKET, key, value).await.unwrap().version_id.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn newer_tags_are_a_conflict_and_older_ones_are_replaced_where_they_are() {
    let (mut source, store) = source_and_store().await;
    let ids = [add_version(&source, "film", "1").await, add_version(&source, "film", "2").await];
    let count = source.client().list_all_versions(BUCKET, "").await.unwrap().len();
    let tag = async |cluster: &Cluster, tags| {
        for id in &ids {
            cluster.client().set_tags(BUCKET, "film", id, tags).await.unwrap();
        }
    };
    let assert_tagged = async |cluster: &Cluster, tags| {
        let client = cluster.client();
        assert_eq!(client.list_all_versions(BUCKET, "").await.unwrap().len(), count);
        for id in &ids {
            let (_, headers) = client.version_with_metadata(BUCKET, "film", id).await.unwrap();
            assert_eq!(headers.get(TAGS_HEADER), Some(tags));
        }
    };
    let (in_head, newer) = ("a%20b=%2B&expire=", "keep=yes");
    ok(&source, &store, "run").await;
    keep_disk(&mut source).await;
    tag(&source, in_head).await;
    ok(&source, &store, "run").await;

    tag(&source, newer).await;
    ok(&source, &store, "restore --keep").await;
    assert_tagged(&source, newer).await;
    assert!(refused(&source, &store, "restore").await.contains("has other tags"));
    ok(&source, &store, "restore --overwrite").await;
    assert_tagged(&source, in_head).await;

    go_back(&mut source).await;
    ok(&source, &store, "restore").await;
    assert_tagged(&source, in_head).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_lock_keeps_no_removed_version_current() {
    let (mut source, store) = source_and_store().await;
    let (client, mut held) = (source.client(), Vec::new());
    add_version(&source, "reverted", "1").await;
    for key in ["reverted", "removed", "hidden"] {
        let id = add_version(&source, key, "2").await;
        client.set_legal_hold(BUCKET, key, &id, true).await.unwrap();
        held.push((key, id));
    }
    let marker = format!("{}.deleted", client.delete(BUCKET, "hidden").await.unwrap().unwrap());
    ok(&source, &store, "run").await;
    keep_disk(&mut source).await;
    for (key, id) in held {
        client.set_legal_hold(BUCKET, key, &id, false).await.unwrap();
        client.delete_version(BUCKET, key, &id, false).await.unwrap();
    }
    client.delete_version(BUCKET, "hidden", &marker, false).await.unwrap();
    ok(&source, &store, "run").await;

    go_back(&mut source).await;
    assert!(ok(&source, &store, "restore").await.contains("has another lock"));
    assert_holds(&source, "reverted=1 removed hidden").await;
    assert!(ok(&source, &store, "restore").await.contains("wrote 0 values"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn governance_becomes_compliance_again_although_the_date_is_the_same() {
    let (mut source, store) = source_and_store().await;
    let (client, id) = (source.client(), add_version(&source, "film", "1").await);
    let [weak, strong] = [RetentionMode::Governance, RetentionMode::Compliance]
        .map(|mode| Some(Retention { mode, until_ms: 1 << 42 }));
    client.set_retention(BUCKET, "film", &id, weak, false).await.unwrap();
    ok(&source, &store, "run").await;
    keep_disk(&mut source).await;
    client.set_retention(BUCKET, "film", &id, strong, true).await.unwrap();
    ok(&source, &store, "run").await;

    go_back(&mut source).await;
    ok(&source, &store, "restore").await;
    let (info, _) = client.version_with_metadata(BUCKET, "film", &id).await.unwrap();
    assert_eq!(info.lock.retention, strong);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_resumed_restore_tells_its_own_removals_from_those_of_a_recovered_cluster() {
    let (mut source, store) = (Cluster::new(1).await, Cluster::new(1).await);
    let client = source.client();
    put(&source, "pruned retagged deleted", "1").await;
    client.set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    put(&source, "pruned deleted", "2").await;
    let own = add_version(&source, "own", "1").await;
    ok(&source, &store, "run").await;
    source.settled().await;
    keep_disk(&mut source).await;
    for key in ["pruned", "deleted"] {
        client.delete_version(BUCKET, key, "null", false).await.unwrap();
    }
    client.set_tags(BUCKET, "retagged", "null", "a=b").await.unwrap();
    put(&source, "pruned retagged deleted", "3").await;
    client.delete(BUCKET, "deleted").await.unwrap();
    ok(&source, &store, "run").await;

    go_back(&mut source).await;
    recover(&mut source).await;
    let is_put =
        |head: &str| head.starts_with(&format!("PUT /{BUCKET}/")) && !head.contains("versionId");
    let proxy = refusing(&source, 403, is_put).await;
    refused(&source, &store, &format!("restore --endpoints {proxy}")).await;
    client.delete_version(BUCKET, "own", &own, false).await.unwrap();
    let left = client.list_all_versions(BUCKET, "own").await.unwrap();
    ok(&source, &store, "restore").await;
    assert_holds(&source, "pruned=3 retagged=3 deleted").await;
    assert_eq!(client.list_all_versions(BUCKET, "own").await.unwrap(), left);
}
