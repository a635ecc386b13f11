//! What `restore --keep` leaves alone, and that it still finishes.

use shardwright_api::Versioning;

use super::curing::lose_all_values;
use super::exact::with_one_object;
use super::faults::READ;
use super::histories::assert_conflicts;
use super::stalled::Stalled;
use super::whole::{source_and_store, tags, values};
use super::{command, leaves_out, ok, refused};
use crate::harness::backup::appends;
use crate::harness::{BUCKET, Cluster, KIB, Request, Value, fails};
use crate::mirror::proxy::refusing;
use crate::mirror::{assert_holds, go_back, keep_disk, put, recover};

/// Makes a head, then `lost` changes and another head, and takes the cluster back to the first.
pub async fn lose(source: &mut Cluster, store: &Cluster, lost: impl AsyncFnOnce(&Cluster)) {
    ok(source, store, "run").await;
    keep_disk(source).await;
    lost(source).await;
    ok(source, store, "run").await;
    go_back(source).await;
}

pub async fn anonymous(cluster: &Cluster, path: &str) -> u16 {
    Request::get(&format!("http://{}/{path}", cluster.endpoint(0))).send().await.0
}

#[tokio::test]
async fn new_tags_on_a_value_that_the_head_has_replaced_are_a_conflict() {
    for is_trimmed in [false, true] {
        let (mut source, store) = with_one_object().await;
        put(&source, "other", "first").await;
        source.client().set_tags(BUCKET, "other", "null", "as=before").await.unwrap();
        lose(&mut source, &store, async |it| put(it, "key other", "second").await).await;
        source.client().set_tags(BUCKET, "key", "null", "keep=yes").await.unwrap();
        if is_trimmed {
            source.client().trim(u64::MAX).await.unwrap();
        }
        assert_conflicts(&source, &store, "", "key").await;
        leaves_out(&source, &store, "restore --keep").await;
        assert_holds(&source, "key=first other=second").await;
        assert_eq!(tags(&source, "key").await.unwrap(), "keep=yes");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_value_that_the_head_lacks_stays_and_is_no_difference() {
    let (source, store) = with_one_object().await;
    let proxy = refusing(&source, 503, |head| head.starts_with(READ)).await;
    fails(&mut command(&source, &store, &format!("run --endpoints {proxy}"))).await;
    ok(&source, &store, "restore --keep").await;
    source.client().set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    put(&source, "key", "second").await;
    ok(&source, &store, "restore --keep").await;
    assert_eq!(values(&source, "key").await, ["second", "first"]);
    ok(&source, &store, "run").await;
}

#[tokio::test]
async fn a_later_bucket_of_the_same_name_gets_no_versioning() {
    let (source, store) = source_and_store(Versioning::Locked(None)).await;
    ok(&source, &store, "run").await;
    source.client().delete_bucket(BUCKET).await.unwrap();
    source.client().create_bucket(BUCKET).await.unwrap();
    ok(&source, &store, "restore --keep").await;
    put(&source, "key key", "value").await;
    assert_eq!(values(&source, "key").await, ["value"]);
}

#[tokio::test]
async fn an_earlier_bucket_of_the_same_name_is_not_opened() {
    let (mut source, store) = (Cluster::new(1).await, Cluster::new(1).await);
    let client = source.client();
    let pass_on = async |_: &Cluster| {
        client.delete_bucket(BUCKET).await.unwrap();
        client.create_bucket(BUCKET).await.unwrap();
        client.open_bucket(BUCKET, &["s".into()]).await.unwrap();
    };
    lose(&mut source, &store, pass_on).await;
    put(&source, "secret", "value").await;
    assert!(ok(&source, &store, "restore --keep").await.contains("is configured otherwise"));
    assert_eq!(anonymous(&source, &format!("{BUCKET}/secret")).await, 403);
}

#[tokio::test]
async fn private_objects_are_not_put_into_another_bucket_that_is_public() {
    let (mut source, store) = (Cluster::new(1).await, Cluster::new(1).await);
    let client = source.client();
    let create = async |_: &Cluster| {
        client.create_bucket("video").await.unwrap();
        client.put("video", "secret", "value").await.unwrap();
    };
    lose(&mut source, &store, create).await;
    client.create_bucket("video").await.unwrap();
    client.open_bucket("video", &["s".into()]).await.unwrap();
    assert!(
        leaves_out(&source, &store, "restore --keep").await.contains("video/secret is left out")
    );
    assert!(client.head("video", "secret").await.unwrap().is_none());
    ok(&source, &store, "restore --overwrite").await;
    assert_eq!(anonymous(&source, "video/secret").await, 403);
    assert!(client.head("video", "secret").await.unwrap().is_some());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn renumbered_appends_are_mended_when_lost_and_stay_away_when_trimmed() {
    let mut new = Cluster::uncached(3).await;
    let (source, store, bytes) =
        (Cluster::new(1).await, Cluster::new(1).await, Value::fresh(KIB).bytes());
    put(&source, "key key key key key key", "").await;
    source.client().append(bytes.clone()).await.unwrap();
    ok(&source, &store, "run").await;
    put(&new, "own", "").await;
    assert!(ok(&new, &store, "restore --keep").await.contains("new positions"));
    assert_eq!(lose_all_values(&mut new).await, 1);
    ok(&new, &store, "restore --keep").await;
    assert_eq!(Vec::from_iter(appends(&new.client(), 1).await.into_values()), [bytes]);

    new.client().trim(u64::MAX).await.unwrap();
    let report = ok(&new, &store, "restore --keep").await;
    assert!(report.contains("trimmed") && report.contains("wrote 0 values"), "{report}");
    ok(&new, &store, "run").await;
}

/// A cluster with a value of its own, under which head 2 has a version to add, and head 3 no other.
async fn with_own_value() -> (Cluster, Cluster) {
    let (mut source, store) = source_and_store(Versioning::Enabled).await;
    let lost = async |it: &Cluster| {
        put(it, "key", "stale").await;
        ok(it, &store, "run").await;
        put(it, "other", "value").await;
    };
    lose(&mut source, &store, lost).await;
    put(&source, "key", "own").await;
    (source, store)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_that_is_finished_with_another_head_keeps_the_clusters_own_value() {
    let (source, store) = with_own_value().await;
    let copy = format!("HEAD /{BUCKET}/key");
    drop(Stalled::by_source((&source, &store), "restore --head 2 --keep", &copy).await);
    assert_holds(&source, "key=stale").await;
    ok(&source, &store, "restore --head 3 --keep").await;
    assert_holds(&source, "key=own other=value").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_kept_value_is_not_copied_over_a_newer_one() {
    let (source, store) = with_own_value().await;
    let copy = format!("HEAD /{BUCKET}/key");
    let restore = Stalled::by_source((&source, &store), "restore --keep", &copy).await;
    put(&source, "key", "newer").await;
    assert!(!restore.succeeds().await);
    assert!(refused(&source, &store, "run").await.contains("unfinished"));
    ok(&source, &store, "restore --keep").await;
    assert_eq!(values(&source, "key").await, ["newer", "stale", "own"]);
}

#[tokio::test]
async fn a_removed_version_stays_away_although_the_head_has_an_equal_one() {
    let (mut source, store) = source_and_store(Versioning::Enabled).await;
    let id = source.client().put(BUCKET, "key", "twin").await.unwrap().version_id.unwrap();
    put(&source, "key", "other").await;
    lose(&mut source, &store, async |it| put(it, "key", "twin").await).await;
    source.client().delete_version(BUCKET, "key", &id, false).await.unwrap();
    for _ in 0..2 {
        ok(&source, &store, "restore --keep").await;
        assert_eq!(values(&source, "key").await, ["twin", "other"]);
    }
}

#[tokio::test]
async fn a_current_value_that_is_written_once_more_is_locked_too() {
    let (source, store) = source_and_store(Versioning::Locked(None)).await;
    let client = source.client();
    let old = client.put(BUCKET, "key", "old").await.unwrap().version_id.unwrap();
    let held = client.put(BUCKET, "key", "held").await.unwrap().version_id.unwrap();
    client.set_legal_hold(BUCKET, "key", &held, true).await.unwrap();
    ok(&source, &store, "run").await;
    client.delete_version(BUCKET, "key", &old, false).await.unwrap();
    ok(&source, &store, "restore --overwrite").await;
    assert_eq!(values(&source, "key").await, ["held", "old", "held"]);
    assert_eq!(client.head(BUCKET, "key").await.unwrap().unwrap().lock.legal_hold, Some(true));
}

#[tokio::test]
async fn an_object_that_a_trimmed_history_may_have_deleted_is_a_conflict_after_a_recovery() {
    let (mut source, store) = with_one_object().await;
    ok(&source, &store, "run").await;
    put(&source, "gone", "value").await;
    keep_disk(&mut source).await;
    source.client().delete(BUCKET, "gone").await.unwrap();
    // A trim spares the last 1,024 points.
    for _ in 0..11 {
        source.client().trim(u64::MAX).await.unwrap();
        for _ in 0..100 {
            put(&source, "later", "").await;
        }
    }
    ok(&source, &store, "run").await;
    go_back(&mut source).await;
    recover(&mut source).await;
    put(&source, "own", "value").await;
    assert_conflicts(&source, &store, "", "gone").await;
    ok(&source, &store, "restore --keep").await;
    assert_holds(&source, "gone=value own=value later=").await;
}
