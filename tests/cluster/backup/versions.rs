//! Versions, markers and locks in backups.

use futures::TryStreamExt;
use shardwright_api::{
    DefaultRetention, Key, Lock, Period, Retention, RetentionMode, TAGS_HEADER, Versioning,
    checksum,
};

use super::{objects, ok, refused};
use crate::harness::backup::{PLACE, empty_cluster};
use crate::harness::{BUCKET, Cluster, MIB, Value, refusal};
use crate::lost_values::{forge, listed_as_gone, lose_shares};
use crate::mirror::{assert_holds, go_back, keep_disk, put, put_in_one_part};
use crate::rewind::put_tagged;

/// Each version's key, ETag and lock, newest first. A marker has no ETag.
async fn versions(cluster: &Cluster) -> Vec<(String, String, Lock)> {
    let (client, mut found) = (cluster.client(), Vec::new());
    for it in client.list_all_versions(BUCKET, "").await.unwrap() {
        let lock = match it.is_marker {
            true => Lock::default(),
            false => {
                client.version_with_metadata(BUCKET, &it.key, &it.version_id).await.unwrap().0.lock
            }
        };
        found.push((it.key, it.etag, lock));
    }
    found
}

/// The id of a key's version that has this many newer ones.
async fn id_of(cluster: &Cluster, key: &str, newer: usize) -> String {
    cluster.client().list_all_versions(BUCKET, key).await.unwrap().remove(newer).version_id
}

async fn remove(cluster: &Cluster, key: &str, newer: usize) {
    let id = id_of(cluster, key, newer).await;
    cluster.client().delete_version(BUCKET, key, &id, false).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_cluster_and_an_old_disk_both_get_every_version_marker_and_lock() {
    let (mut source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    let client = source.client();
    put(&source, "film untouched", "null").await;
    ok(&source, &store, "run").await;
    client.set_versioning(BUCKET, Versioning::Locked(None)).await.unwrap();
    put(&source, "film deleted back pruned", "1").await;
    client.delete(BUCKET, "back").await.unwrap();
    ok(&source, &store, "run").await;
    keep_disk(&mut source).await;

    let retention = Retention { mode: RetentionMode::Compliance, until_ms: 1 << 42 };
    let first = id_of(&source, "film", 0).await;
    client.set_retention(BUCKET, "film", &first, Some(retention), false).await.unwrap();
    client.set_legal_hold(BUCKET, "film", "null", true).await.unwrap();
    client.delete(BUCKET, "film").await.unwrap();
    put_in_one_part(&source, "film", "2").await;
    put(&source, "film pruned", "1").await;
    client.delete(BUCKET, "deleted").await.unwrap();
    remove(&source, "back", 0).await;
    remove(&source, "pruned", 1).await;
    let default = DefaultRetention { mode: RetentionMode::Compliance, period: Period::Days(1) };
    client.set_versioning(BUCKET, Versioning::Locked(Some(default))).await.unwrap();
    ok(&source, &store, "run").await;
    let expected = versions(&source).await;
    assert_eq!(expected.len(), 10);

    go_back(&mut source).await;
    for cluster in [&source, &new] {
        ok(cluster, &store, "restore").await;
        assert!(ok(cluster, &store, "restore").await.contains("wrote 0 values"));
        assert_eq!(versions(cluster).await, expected);
        assert_holds(cluster, "film=1 untouched=null deleted back=1 pruned=1").await;
        let versioning = cluster.client().versioning(BUCKET).await.unwrap();
        assert_eq!(versioning, Versioning::Locked(Some(default)));
        ok(cluster, &store, "prune --keep 1").await;
        ok(cluster, &store, "verify").await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_version_that_the_cluster_has_removed_comes_back_only_on_request() {
    let (cluster, store) = (Cluster::new(1).await, Cluster::new(1).await);
    cluster.client().set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    put(&cluster, "pruned reverted written", "1").await;
    put(&cluster, "pruned reverted", "2").await;
    ok(&cluster, &store, "run").await;
    remove(&cluster, "pruned", 1).await;
    remove(&cluster, "reverted", 0).await;
    put(&cluster, "written", "own").await;

    let before = versions(&cluster).await;
    assert!(
        refused(&cluster, &store, "restore").await.contains("pruned was removed in the cluster")
    );
    ok(&cluster, &store, "restore --keep").await;
    assert_eq!(versions(&cluster).await, before);
    ok(&cluster, &store, "restore --overwrite").await;
    assert_holds(&cluster, "pruned=2 reverted=2 written=1").await;
    for (key, value) in [("pruned", "1"), ("written", "own")] {
        let older = cluster.client().get_version(BUCKET, key, &id_of(&cluster, key, 1).await).await;
        assert_eq!(older.unwrap().unwrap().bytes, value);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_old_version_passes_for_a_damaged_one_and_a_suspended_bucket_gets_them_all() {
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    source.client().set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    put(&source, "film other", "1").await;
    put(&source, "other", "2").await;
    ok(&source, &store, "run").await;
    source.client().set_versioning(BUCKET, Versioning::Suspended).await.unwrap();
    put(&source, "film", "latest").await;
    ok(&source, &store, "run").await;

    let digest = shardwright_api::Digest::of(b"latest").to_string();
    let name = objects(&store, "data/").await.into_iter().find(|it| it.ends_with(&digest)).unwrap();
    store.client().delete(PLACE, &name).await.unwrap();
    refused(&new, &store, "restore").await;
    assert_holds(&new, "film other=2").await;

    store.client().put(PLACE, &name, "latest").await.unwrap();
    assert!(ok(&new, &store, "restore").await.contains("wrote 1 value"));
    let mut restored = versions(&new).await;
    restored.retain(|(_, etag, _)| !etag.is_empty());
    assert_eq!(restored, versions(&source).await);
    assert_eq!(new.client().versioning(BUCKET).await.unwrap(), Versioning::Suspended);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_mends_a_locked_version_whose_bytes_are_lost() {
    let (mut source, store) = (Cluster::uncached(3).await, Cluster::new(1).await);
    let (client, value) = (source.client(), Value::fresh(9 * MIB).bytes());
    put(&source, "k", "from before the locks").await;
    let default = DefaultRetention { mode: RetentionMode::Compliance, period: Period::Years(1) };
    client.set_versioning(BUCKET, Versioning::Locked(Some(default))).await.unwrap();
    put_in_one_part(&source, "k", "in parts").await;
    let position = client.put(BUCKET, "k", value.clone()).await.unwrap().position.unwrap();
    ok(&source, &store, "run").await;
    source.settled().await;
    let (ids, locks) =
        (client.list_all_versions(BUCKET, "").await.unwrap(), versions(&source).await);
    lose_shares(&mut source, &[0, 1]);
    source.reopen(0).await;
    listed_as_gone(&source).await;

    let mut forged = value.to_vec();
    forge(&mut forged[9 * MIB - 5..]);
    assert_eq!(checksum(&forged), checksum(&value));
    let key = Key { bucket: BUCKET.into(), key: "k".into() };
    for other in [forged.into(), value.slice(..9 * MIB - 1)] {
        assert_eq!(refusal(client.mend(&key, position, 1, other.into()).await), 412);
    }

    assert!(ok(&source, &store, "restore").await.contains("lost versions their bytes again"));
    assert!(client.get(BUCKET, "k").await.unwrap().unwrap().bytes == value);
    assert_eq!(source.settled().await.lost_packs, 0);
    assert_eq!(client.lost_values().try_collect::<Vec<_>>().await.unwrap(), []);
    assert_eq!(
        (client.list_all_versions(BUCKET, "").await.unwrap(), versions(&source).await),
        (ids, locks)
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_versions_of_a_deleted_bucket_are_in_no_later_head() {
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    let client = source.client();
    client.set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    put(&source, "removed", "1").await;
    ok(&source, &store, "run").await;
    for it in client.list_all_versions(BUCKET, "").await.unwrap() {
        client.delete_version(BUCKET, &it.key, &it.version_id, false).await.unwrap();
    }
    client.delete_bucket(BUCKET).await.unwrap();
    ok(&source, &store, "run").await;
    client.create_bucket(BUCKET).await.unwrap();
    put(&source, "fresh", "2").await;
    ok(&source, &store, "run").await;

    ok(&new, &store, "restore").await;
    assert_holds(&new, "removed fresh=2").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_version_is_not_taken_for_another_with_the_same_bytes() {
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    source.client().set_versioning(BUCKET, Versioning::Locked(None)).await.unwrap();
    put_tagged(&source, "film", "cut=1").await;
    put_tagged(&source, "film", "cut=2").await;
    let held = id_of(&source, "film", 0).await;
    source.client().set_legal_hold(BUCKET, "film", &held, true).await.unwrap();
    put(&source, "film", "last").await;
    ok(&source, &store, "run").await;
    ok(&new, &store, "restore").await;
    remove(&new, "film", 2).await;

    ok(&new, &store, "restore --overwrite").await;
    let id = id_of(&new, "film", 1).await;
    let (info, headers) = new.client().version_with_metadata(BUCKET, "film", &id).await.unwrap();
    assert_eq!((headers.get(TAGS_HEADER), info.lock), (Some("cut=1"), Lock::default()));
}
