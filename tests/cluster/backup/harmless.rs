//! A restore that meets damage, losses or other writers leaves nothing worse than it was.

use shardwright_api::{Digest, Versioning};

use super::curing::lose_all_values;
use super::keeping::lose;
use super::stalled::Stalled;
use super::whole::{source_and_store, tags, values};
use super::{leaves_out, objects, ok, refused};
use crate::harness::backup::{PLACE, appends, empty_cluster};
use crate::harness::{BUCKET, Cluster, KIB, Value};
use crate::mirror::{assert_holds, put};

/// Has the backup lose the objects that hold just this value.
pub async fn lose_copies(store: &Cluster, value: &str) {
    let digest = Digest::of(value.as_bytes()).to_string();
    for name in objects(store, "data/").await.iter().filter(|it| it.ends_with(&digest)) {
        store.client().delete(PLACE, name).await.unwrap();
    }
}

async fn appended(cluster: &Cluster) -> Vec<bytes::Bytes> {
    let client = cluster.client();
    let from = match client.read_log(shardwright_client::LogQuery::from(1)).await {
        Err(shardwright_client::Error::Refused(refusal)) => refusal.oldest.unwrap(),
        _ => 1,
    };
    appends(&client, from).await.into_values().collect()
}

#[tokio::test]
async fn a_restore_that_is_finished_with_a_later_head_trims_no_new_append() {
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    put(&source, "film", "rotten").await;
    ok(&source, &store, "run").await;
    lose_copies(&store, "rotten").await;
    refused(&new, &store, "restore").await;
    new.client().append("own").await.unwrap();
    for _ in 0..20 {
        source.client().append("done").await.unwrap();
    }
    source.client().trim(u64::MAX).await.unwrap();
    let position = source.client().append("job").await.unwrap();
    ok(&source, &store, "run --full").await;
    ok(&new, &store, "restore --keep").await;
    assert_eq!(appended(&new).await, ["own"]);
    assert_eq!(new.client().value_at(position).await.unwrap(), "job");
    assert!(appends(&new.client(), position).await.into_values().eq(["job", "own"]));
}

#[tokio::test]
async fn a_restore_is_finished_with_a_branch_that_has_another_append_at_one_position() {
    let (mut source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    lose(&mut source, &store, async |it| {
        it.client().append("one").await.unwrap();
        ok(it, &store, "run").await;
        put(it, "film", "rotten").await;
    })
    .await;
    source.client().append("other").await.unwrap();
    ok(&source, &store, "run").await;
    lose_copies(&store, "rotten").await;
    refused(&new, &store, "restore --head 3").await;
    ok(&new, &store, "restore --head 4 --overwrite").await;
    assert_eq!(appended(&new).await.last().unwrap(), "other");
}

#[tokio::test]
async fn an_old_version_that_is_listed_after_a_damaged_page_does_not_become_current() {
    let ((mut source, store), new) =
        (source_and_store(Versioning::Enabled).await, empty_cluster().await);
    let (client, mut old) = (source.client(), Vec::new());
    for key in ["film", "deleted"] {
        old.push((key, client.put(BUCKET, key, "old").await.unwrap().version_id.unwrap()));
    }
    put(&source, "film", "new").await;
    client.delete(BUCKET, "deleted").await.unwrap();
    lose(&mut source, &store, async |it| {
        put(it, "later", "new").await;
        for (key, id) in &old {
            client.set_tags(BUCKET, key, id, "seen=yes").await.unwrap();
        }
    })
    .await;
    for name in objects(&store, "pages/0000000001").await {
        store.client().delete(PLACE, &name).await.unwrap();
    }
    for (cluster, film) in [(&source, "film=new"), (&new, "film")] {
        let report = ok(cluster, &store, "restore --allow-missing").await;
        assert_holds(cluster, &format!("{film} deleted later=new")).await;
        assert_eq!(values(cluster, "deleted").await, ["old"]);
        assert!(report.contains(&format!("missing: {BUCKET}/film")), "{report}");
    }
}

#[tokio::test]
async fn the_current_version_stays_if_the_one_that_replaces_it_is_damaged() {
    let (mut source, store) = source_and_store(Versioning::Enabled).await;
    put(&source, "key", "oldest").await;
    let id = source.client().put(BUCKET, "key", "old").await.unwrap().version_id.unwrap();
    lose(&mut source, &store, async |it| {
        put(it, "key", "rotten").await;
        it.client().delete_version(BUCKET, "key", &id, false).await.unwrap();
    })
    .await;
    lose_copies(&store, "rotten").await;
    ok(&source, &store, "restore --allow-missing").await;
    assert_holds(&source, "key=old").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_meanwhile_is_kept_although_it_leaves_the_etag_as_it_was() {
    for (method, key, is_tagged) in [("PUT", "replaced", true), ("DELETE", "deleted", false)] {
        let (mut source, store) = (Cluster::new(1).await, Cluster::new(1).await);
        put(&source, "replaced deleted", "same").await;
        lose(&mut source, &store, async |it| {
            put(it, "replaced other", "head").await;
            it.client().delete(BUCKET, "deleted").await.unwrap();
        })
        .await;
        let at = format!("{method} /{BUCKET}/{key}");
        let restore = Stalled::by_source((&source, &store), "restore --keep", &at).await;
        match is_tagged {
            true => source.client().set_tags(BUCKET, key, "null", "keep=yes").await.unwrap(),
            false => put(&source, key, "same").await,
        }
        assert!(!restore.succeeds().await);
        let report = match is_tagged {
            true => leaves_out(&source, &store, "restore --keep").await,
            false => ok(&source, &store, "restore --keep").await,
        };
        assert!(report.contains(&format!("{BUCKET}/{key}")));
        assert_holds(&source, &format!("{key}=same other=head")).await;
        assert_eq!(tags(&source, key).await.is_some(), is_tagged);
    }
}

#[tokio::test]
async fn an_object_that_was_erased_after_its_bucket_got_versions_stays_away() {
    let (mut source, store) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "erased", "value").await;
    lose(&mut source, &store, async |it| put(it, "other", "value").await).await;
    source.client().set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    source.client().delete_version(BUCKET, "erased", "null", false).await.unwrap();
    assert!(ok(&source, &store, "restore --keep").await.contains(&format!("{BUCKET}/erased")));
    assert_holds(&source, "erased other=value").await;
    ok(&source, &store, "restore --overwrite").await;
    assert_holds(&source, "erased=value other=value").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_value_of_the_clusters_own_stops_no_other_key() {
    let mut new = Cluster::uncached(3).await;
    let (source, store) = source_and_store(Versioning::Enabled).await;
    put(&source, "lost deleted other", "head").await;
    ok(&source, &store, "run").await;
    new.client().set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    let lost = new.client().put(BUCKET, "lost", Value::fresh(KIB).bytes()).await.unwrap();
    assert_eq!(lose_all_values(&mut new).await, 1);
    new.client().delete(BUCKET, "deleted").await.unwrap();
    assert!(leaves_out(&new, &store, "restore --keep").await.contains("which is lost"));
    assert_holds(&new, "deleted other=head").await;
    assert_eq!(new.client().list_all_versions(BUCKET, "lost").await.unwrap()[0].etag, lost.etag);
}
