//! A head is the cluster at one position, whatever happens during its run, and to other runs.

use shardwright_api::Versioning;

use super::faults::READ;
use super::stalled::Stalled;
use super::whole::{source_and_store, tags};
use super::{command_through, heads, ok};
use crate::harness::backup::{PLACE, empty_cluster};
use crate::harness::{BUCKET, Cluster, fails};
use crate::mirror::proxy::serve;
use crate::mirror::{assert_holds, put};

pub async fn with_one_object() -> (Cluster, Cluster) {
    let (source, store) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "key", "first").await;
    (source, store)
}

pub async fn restored(store: &Cluster) -> Cluster {
    let new = empty_cluster().await;
    ok(&new, store, "restore").await;
    new
}

async fn tag(cluster: &Cluster, tags: &str) {
    cluster.client().set_tags(BUCKET, "key", "null", tags).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tags_that_change_during_a_run_are_in_the_next_head_only() {
    let (source, store) = with_one_object().await;
    for (number, at) in [READ, r#"{"access""#, READ].into_iter().enumerate() {
        let before = format!("take={number}");
        tag(&source, &before).await;
        let run = Stalled::by_source((&source, &store), "run", at).await;
        tag(&source, "state=busy").await;
        tag(&source, "state=done").await;
        run.finish().await;
        assert_eq!(tags(&restored(&store).await, "key").await, Some(before));
    }
    source.client().trim(u64::MAX).await.unwrap();
    ok(&source, &store, "run").await;
    assert_eq!(tags(&restored(&store).await, "key").await.unwrap(), "state=done");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_hold_that_is_lifted_during_a_run_is_in_its_head() {
    let (source, store) = source_and_store(Versioning::Locked(None)).await;
    let client = source.client();
    let id = client.put(BUCKET, "key", "value").await.unwrap().version_id.unwrap();
    client.set_legal_hold(BUCKET, "key", &id, true).await.unwrap();
    let run = Stalled::by_source((&source, &store), "run", r#"{"access""#).await;
    client.set_legal_hold(BUCKET, "key", &id, false).await.unwrap();
    run.finish().await;
    let info = restored(&store).await.client().head(BUCKET, "key").await.unwrap().unwrap();
    assert_eq!(info.lock.legal_hold, Some(true));
    assert!(ok(&source, &store, "restore").await.contains(&format!("locked again: version {id}")));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_head_has_an_object_with_tags_that_were_replaced_before_its_run() {
    let (source, store) = with_one_object().await;
    ok(&source, &store, "run").await;
    tag(&source, "keep=yes").await;
    let run = Stalled::by_source((&source, &store), "run", r#"{"access""#).await;
    put(&source, "key", "second").await;
    tag(&source, "keep=yes").await;
    run.finish().await;
    assert_eq!(tags(&restored(&store).await, "key").await.unwrap(), "keep=yes");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_killed_runs_snapshot_brings_no_deleted_object_into_the_next_head() {
    let (source, store) = with_one_object().await;
    ok(&source, &store, "run").await;
    let client = source.client();
    client.create_bucket("new").await.unwrap();
    for key in ["deleted", "left"] {
        client.put("new", key, "value").await.unwrap();
    }
    drop(Stalled::by_source((&source, &store), "run", READ).await);
    client.delete("new", "deleted").await.unwrap();
    client.set_versioning("new", Versioning::Enabled).await.unwrap();
    ok(&source, &store, "run").await;
    let listed = restored(&store).await.client().list_all("new", "").await.unwrap();
    assert_eq!(Vec::from_iter(listed.iter().map(|it| &it.key)), ["left"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_killed_run_does_not_make_the_cluster_forget_the_head_of_another() {
    let (source, store) = with_one_object().await;
    ok(&source, &store, "run").await;
    put(&source, "key", "second").await;
    let first = Stalled::by_source((&source, &store), "run", READ).await;
    put(&source, "key", "third").await;
    drop(Stalled::by_source((&source, &store), "run", READ).await);
    first.finish().await;
    // The cluster keeps its last 1,024 points in spite of a trim.
    let client = source.client();
    for _ in 0..1100 {
        client.put(BUCKET, "key", "last").await.unwrap();
    }
    client.trim(u64::MAX).await.unwrap();
    ok(&source, &store, "run").await;
    assert!(matches!(heads(&store).await[..], [_, (2, 1, _), (3, 1, _)]));
    assert_holds(&restored(&store).await, "key=last").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_run_fails_if_the_store_does_not_show_the_head_that_it_has_taken() {
    let (source, store) = with_one_object().await;
    let server = store.endpoint(0).to_owned();
    let proxy = serve(move |request| {
        let server = server.clone();
        async move {
            match request.head.starts_with(&format!("PUT /{PLACE}/heads")) {
                true => "HTTP/1.1 200 OK\r\nconnection: close\r\netag: \"0\"\r\ncontent-length: 0\r\n\r\n".into(),
                false => request.send(&server).await,
            }
        }
    });
    let complaint = fails(&mut command_through(&source, (&proxy.await, &store), "run")).await;
    assert!(complaint.contains("has taken head 1, but does not list it"), "{complaint}");
    ok(&source, &store, "run").await;
    assert!(ok(&source, &store, "verify").await.contains("1 heads are sound"));
}
