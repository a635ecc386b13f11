//! The cure for damage, and the last sound copy of a value.

use shardwright_api::{Digest, Versioning};

use super::exact::{restored, with_one_object};
use super::faults::READ;
use super::stalled::Stalled;
use super::whole::tags;
use super::{heads, objects, ok, refused};
use crate::harness::backup::{PLACE, empty_cluster};
use crate::harness::{BUCKET, Cluster, KIB, Value};
use crate::lost_values::{listed_as_gone, lose_shares};
use crate::mirror::{assert_holds, put};

/// Alters the copy that the first head has of the first value.
async fn rot(store: &Cluster) {
    let digest = Digest::of(b"first").to_string();
    let name = objects(store, "data/").await.into_iter().find(|it| it.ends_with(&digest));
    store.client().put(PLACE, &name.unwrap(), "worst").await.unwrap();
}

pub async fn lose_all_values(cluster: &mut Cluster) -> usize {
    cluster.settled().await;
    lose_shares(cluster, &[0, 1]);
    cluster.reopen(0).await;
    listed_as_gone(cluster).await.len()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_full_run_that_others_overtake_still_cures_the_backup() {
    let (source, store) = with_one_object().await;
    ok(&source, &store, "run").await;
    rot(&store).await;
    let full = Stalled::by_source((&source, &store), "run --full", READ).await;
    for take in ["1", "2"] {
        put(&source, "take", take).await;
        ok(&source, &store, "run").await;
    }
    put(&source, "take", "3").await;
    let regular = Stalled::by_source((&source, &store), "run", r#"{"take""#).await;
    full.finish().await;
    put(&source, "take", "4").await;
    regular.finish().await;
    ok(&source, &store, "prune --keep 1").await;
    assert!(ok(&source, &store, "verify").await.contains("1 heads are sound"));
    assert_holds(&restored(&store).await, "key=first take=4").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_prune_keeps_a_sound_copy_that_no_later_head_uses() {
    let (source, store) = with_one_object().await;
    ok(&source, &store, "run").await;
    rot(&store).await;
    put(&source, "take", "1").await;
    let regular = Stalled::by_source((&source, &store), "run", r#"{"take""#).await;
    // It is killed before any other run has learnt that its head is a full one.
    drop(
        Stalled::by_store((&source, &store), "run --full", &format!("PUT /{PLACE}/receipts")).await,
    );
    put(&source, "take", "2").await;
    regular.finish().await;
    put(&source, "take", "3").await;
    ok(&source, &store, "run").await;
    assert!(refused(&source, &store, "prune --keep 1").await.contains("damaged"));
    assert_eq!(heads(&store).await.len(), 4);
    ok(&source, &store, "run --full").await;
    ok(&source, &store, "prune --keep 1").await;
    assert_holds(&restored(&store).await, "key=first take=3").await;
}

#[tokio::test]
async fn a_damaged_newest_manifest_is_cured_on_the_same_branch() {
    for takes in [&["1"][..], &["1", "2"]] {
        let (source, store) = with_one_object().await;
        for take in takes {
            put(&source, "take", take).await;
            ok(&source, &store, "run").await;
        }
        let newest = objects(&store, "heads/").await.pop().unwrap();
        store.client().put(PLACE, &newest, "rot").await.unwrap();
        ok(&source, &store, "run --full").await;
        ok(&source, &store, "prune --keep 1").await;
        assert!(ok(&source, &store, "verify").await.contains("1 heads are sound"));
        assert_holds(&restored(&store).await, "key=first").await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_a_prune_deletes_meanwhile_is_not_taken_for_damage() {
    let (source, store) = with_one_object().await;
    ok(&source, &store, "run").await;
    for command in ["verify", "prune --keep 2", "restore"] {
        for take in ["1", "2", "3"] {
            put(&source, "take", take).await;
            ok(&source, &store, "run").await;
        }
        let slow =
            Stalled::by_store((&source, &store), command, &format!("GET /{PLACE}/pages")).await;
        ok(&source, &store, "prune --keep 1").await;
        slow.finish().await;
    }
    rot(&store).await;
    assert!(refused(&source, &store, "verify").await.contains(&format!("{BUCKET}/key")));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_head_that_was_built_on_a_dropped_branch_by_a_killed_run_is_not_continued() {
    let ((source, store), other) = (with_one_object().await, Cluster::new(1).await);
    ok(&source, &store, "run").await;
    ok(&other, &store, "run").await;
    put(&source, "take", "1").await;
    let run = Stalled::by_store((&source, &store), "run", &format!("PUT /{PLACE}/heads")).await;
    ok(&source, &store, "prune --keep 1 --drop-branches").await;
    run.kill_and_deliver().await;
    ok(&source, &store, "run").await;
    ok(&source, &store, "prune --keep 1 --drop-branches").await;
    assert_holds(&restored(&store).await, "key=first take=1").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_version_stays_in_the_backup_when_its_tags_and_its_lock_change() {
    let (mut source, store) = (Cluster::uncached(3).await, Cluster::new(1).await);
    let (client, bytes) = (source.client(), Value::fresh(KIB).bytes());
    client.set_versioning(BUCKET, Versioning::Locked(None)).await.unwrap();
    let id = client.put(BUCKET, "key", bytes.clone()).await.unwrap().version_id.unwrap();
    ok(&source, &store, "run").await;
    assert_eq!(lose_all_values(&mut source).await, 1);
    client.set_legal_hold(BUCKET, "key", &id, true).await.unwrap();
    client.set_tags(BUCKET, "key", &id, "case=1").await.unwrap();
    ok(&source, &store, "run").await;
    ok(&source, &store, "prune --keep 1").await;
    assert_eq!(heads(&store).await.len(), 1);
    ok(&source, &store, "restore --keep").await;
    for cluster in [&source, &restored(&store).await] {
        assert_eq!(cluster.client().get(BUCKET, "key").await.unwrap().unwrap().bytes, bytes);
        assert_eq!(tags(cluster, "key").await.unwrap(), "case=1");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_prune_stops_at_the_last_head_with_a_value_that_a_later_one_lacks() {
    let mut new = Cluster::uncached(3).await;
    let (source, store, bytes) =
        (Cluster::new(1).await, Cluster::new(1).await, Value::fresh(KIB).bytes());
    source.client().put(BUCKET, "key", bytes.clone()).await.unwrap();
    ok(&source, &store, "run").await;
    ok(&new, &store, "restore").await;
    assert_eq!(lose_all_values(&mut new).await, 1);
    refused(&new, &store, "run").await;
    assert!(ok(&new, &store, "prune --keep 1").await.contains(&format!("{BUCKET}/key")));
    ok(&new, &store, "restore --head 1 --keep").await;
    assert_eq!(new.client().get(BUCKET, "key").await.unwrap().unwrap().bytes, bytes);
    ok(&new, &store, "run").await;
    ok(&new, &store, "prune --keep 1").await;
    assert_eq!(heads(&store).await.len(), 1);
}

#[tokio::test]
async fn a_restore_fails_if_the_store_has_lost_every_trace_of_the_newest_manifest() {
    let ((source, store), new) = (with_one_object().await, empty_cluster().await);
    for value in ["first", "second"] {
        put(&source, "key", value).await;
        ok(&source, &store, "run").await;
    }
    let lose = async |folder: &str| {
        let name = objects(&store, &format!("{folder}/0000000002")).await.remove(0);
        store.client().delete(PLACE, &name).await.unwrap();
        name
    };
    let manifest = lose("heads").await;
    lose("receipts").await;
    for verb in ["verify", "restore"] {
        assert!(refused(&new, &store, verb).await.contains(&manifest));
    }
    let spare = store.client().get(PLACE, &manifest.replace("heads", "spares")).await.unwrap();
    store.client().put(PLACE, &manifest, spare.unwrap().bytes).await.unwrap();
    ok(&new, &store, "restore").await;
    assert_eq!(new.client().get(BUCKET, "key").await.unwrap().unwrap().bytes, "second");

    lose("heads").await;
    lose("spares").await;
    let new = empty_cluster().await;
    for also_lost in [None, Some("data")] {
        if let Some(folder) = also_lost {
            lose(folder).await;
        }
        let complaint = refused(&new, &store, "restore").await;
        assert!(complaint.contains("head 2 was begun"), "{complaint}");
        assert!(complaint.contains("--head 1"), "{complaint}");
    }
    assert!(new.client().buckets().await.unwrap().is_empty());
    ok(&new, &store, "restore --head 1").await;
    assert_eq!(new.client().get(BUCKET, "key").await.unwrap().unwrap().bytes, "first");
}
