//! Appended values that a restore cannot put where they were.

use std::sync::atomic::{AtomicUsize, Ordering};

use super::curing::lose_all_values;
use super::{objects, ok, refused};
use crate::harness::Cluster;
use crate::harness::backup::{PLACE, appends, empty_cluster};
use crate::mirror::proxy::refusing;
use crate::mirror::{go_back, keep_disk, put};

#[tokio::test]
async fn a_mended_backup_gives_the_appends_that_a_finished_restore_went_without() {
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    for _ in 0..2 {
        source.client().append("event").await.unwrap();
        ok(&source, &store, "run").await;
    }
    for name in objects(&store, "data/0000000002").await {
        store.client().delete(PLACE, &name).await.unwrap();
    }
    ok(&new, &store, "restore --allow-missing").await;
    ok(&source, &store, "run --full").await;

    assert!(refused(&new, &store, "restore").await.contains("1 appends would get other positions"));
    ok(&new, &store, "restore --keep").await;
    assert!(ok(&new, &store, "restore").await.contains("wrote 0 values"));
    assert_eq!(Vec::from_iter(appends(&new.client(), 1).await.into_values()), ["event"; 2]);
}

#[tokio::test]
async fn a_restore_says_that_it_cannot_undo_a_trim() {
    let (source, store) = (Cluster::new(1).await, Cluster::new(1).await);
    source.client().append("event").await.unwrap();
    ok(&source, &store, "run").await;
    source.client().trim(u64::MAX).await.unwrap();
    let report = ok(&source, &store, "restore --overwrite").await;
    assert!(report.contains("kept: 1 appends were trimmed"), "{report}");
}

/// It must not rely on idempotency keys, of which the cluster remembers only so many.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_resumed_restore_sends_just_the_renumbered_appends_that_are_missing() {
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, Cluster::new(1).await);
    let events = ["tick", "tick", "tick", "tock", "tick"];
    for event in events {
        source.client().append(event).await.unwrap();
    }
    ok(&source, &store, "run").await;
    put(&new, "own", "value").await;
    let sent = AtomicUsize::new(0);
    let is_third =
        move |head: &str| head.contains("restore-") && sent.fetch_add(1, Ordering::Relaxed) >= 2;
    let proxy = refusing(&new, 403, is_third).await;
    let complaint = refused(&new, &store, &format!("restore --keep --endpoints {proxy}")).await;
    assert!(complaint.contains("cannot restore the append"), "{complaint}");
    let missing = events.len() - appends(&new.client(), 1).await.len();

    let report = ok(&new, &store, "restore --keep").await;
    assert_eq!(Vec::from_iter(appends(&new.client(), 1).await.into_values()), events);
    assert!(report.contains(&format!("wrote {missing} values")), "{report}");
}

async fn events(cluster: &Cluster) -> Vec<bytes::Bytes> {
    appends(&cluster.client(), 1).await.into_values().collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_later_head_mends_the_appends_that_an_earlier_one_has_renumbered() {
    mends_the_appends_of_two_heads(["first", "second"].map(Vec::from)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lost_appends_of_two_heads_get_their_own_bytes_although_they_have_one_md5() {
    mends_the_appends_of_two_heads(['A', 'E'].map(crate::harness::colliding)).await;
}

async fn mends_the_appends_of_two_heads(values: [Vec<u8>; 2]) {
    let (source, store, mut new) = (Cluster::new(1), Cluster::new(1), Cluster::new(3).await);
    let (source, store) = (source.await, store.await);
    put(&new, "a b c", "").await;
    for event in values.clone() {
        source.client().append(event).await.unwrap();
        ok(&source, &store, "run").await;
        ok(&new, &store, "restore --keep").await;
    }
    assert_eq!(lose_all_values(&mut new).await, 2);
    ok(&new, &store, "restore --keep").await;
    assert_eq!(events(&new).await, values);
}

#[tokio::test]
async fn the_clusters_own_append_does_not_pass_for_an_equal_one_at_its_position() {
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, Cluster::new(1).await);
    for (cluster, event) in [(&source, "tick"), (&source, "tock"), (&new, "tick")] {
        cluster.client().append(event).await.unwrap();
    }
    ok(&source, &store, "run").await;
    for _ in 0..2 {
        ok(&new, &store, "restore --keep").await;
        assert_eq!(events(&new).await, ["tick", "tick", "tock"]);
    }
}

#[tokio::test]
async fn an_append_that_was_damaged_comes_back_although_a_later_one_has_its_md5() {
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, Cluster::new(1).await);
    put(&new, "a b c", "value").await;
    let twins = ['A', 'E'].map(crate::harness::colliding);
    for twin in twins.clone() {
        source.client().append(twin).await.unwrap();
        ok(&source, &store, "run").await;
    }
    for name in objects(&store, "data/0000000001").await {
        store.client().delete(PLACE, &name).await.unwrap();
    }
    ok(&new, &store, "restore --keep --allow-missing").await;
    ok(&source, &store, "run --full").await;
    ok(&new, &store, "restore --keep").await;
    assert_eq!(events(&new).await, [twins[1].clone(), twins[0].clone()]);
}

#[tokio::test]
async fn the_clusters_own_append_is_known_in_a_head_that_has_it_by_a_restore() {
    let (mut source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    source.client().append("first").await.unwrap();
    keep_disk(&mut source).await;
    ok(&source, &store, "run").await;
    ok(&new, &store, "restore").await;
    new.client().append("second").await.unwrap();
    ok(&new, &store, "run").await;
    go_back(&mut source).await;
    ok(&source, &store, "restore --keep").await;
    assert_eq!(events(&source).await, ["first", "second"]);
}
