//! A restore succeeds, and a prune takes its head, only if clients have replaced all that stays out.

use super::stalled::Stalled;
use super::{heads, leaves_out, objects, ok, refused};
use crate::harness::backup::{PLACE, empty_cluster};
use crate::harness::{BUCKET, Cluster};
use crate::mirror::{assert_holds, go_back, keep_disk, put};

async fn assert_outlasts_a_prune(cluster: &Cluster, store: &Cluster, head: u64) {
    put(cluster, "own", "value").await;
    ok(cluster, store, "run").await;
    ok(cluster, store, "prune --keep 1").await;
    assert_eq!(heads(store).await[0].0, head);
}

#[tokio::test]
async fn a_value_that_a_killed_restore_of_an_earlier_head_has_replaced_is_left_out() {
    for is_new in [false, true] {
        let (mut cluster, store) = (Cluster::new(1).await, Cluster::new(1).await);
        for value in ["draft", "final"] {
            put(&cluster, "key", value).await;
            ok(&cluster, &store, "run").await;
        }
        if is_new {
            cluster = empty_cluster().await;
            ok(&cluster, &store, "restore").await;
        }
        let at = format!("PUT /{BUCKET}/key");
        let slip = Stalled::by_source((&cluster, &store), "restore --head 1 --overwrite", &at);
        slip.await.kill_and_deliver().await;
        leaves_out(&cluster, &store, "restore --keep").await;
        assert_outlasts_a_prune(&cluster, &store, 2).await;
        ok(&cluster, &store, "restore --head 2 --overwrite").await;
        assert_holds(&cluster, "key=final").await;
    }
}

#[tokio::test]
async fn new_tags_on_a_stale_value_do_not_replace_the_heads() {
    let (mut source, store) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "key", "draft").await;
    ok(&source, &store, "run").await;
    keep_disk(&mut source).await;
    put(&source, "key", "final").await;
    ok(&source, &store, "run").await;
    go_back(&mut source).await;
    source.client().set_tags(BUCKET, "key", "null", "seen=yes").await.unwrap();
    leaves_out(&source, &store, "restore --keep").await;
    assert_outlasts_a_prune(&source, &store, 2).await;
}

#[tokio::test]
async fn what_a_damaged_backup_could_not_give_does_not_pass_for_deleted_once_that_is_mended() {
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    put(&source, "key", "precious").await;
    ok(&source, &store, "run").await;
    let (client, mut sound) = (store.client(), Vec::new());
    for name in objects(&store, "data/").await {
        let bytes = client.get(PLACE, &name).await.unwrap().unwrap().bytes;
        if bytes.starts_with(b"precious") {
            client.delete(PLACE, &name).await.unwrap();
            sound.push((name, bytes));
        }
    }
    refused(&new, &store, "restore").await;
    ok(&new, &store, "restore --allow-missing").await;
    for (name, bytes) in sound {
        client.put(PLACE, &name, bytes).await.unwrap();
    }
    put(&new, "own", "value").await;
    new.client().trim(u64::MAX).await.unwrap();
    leaves_out(&new, &store, "restore --keep").await;
    assert_outlasts_a_prune(&new, &store, 1).await;
}
