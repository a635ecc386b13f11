//! `backup prune`.

use std::convert::identity;

use rustix::process::Signal;

use super::{command_through, heads, objects, ok, refused, start};
use crate::harness::backup::{PLACE, assert_same_objects, empty_cluster};
use crate::harness::{BUCKET, Cluster, MIB, Value};
use crate::mirror::proxy::{Withheld, withholding};
use crate::mirror::{assert_holds, go_back, keep_disk, put};

#[tokio::test]
async fn a_prune_frees_what_only_old_heads_need_and_the_rest_still_restore() {
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    put(&source, "lasting", "value").await;
    ok(&source, &store, "run").await;
    for take in ["2", "3", "4", "5"] {
        source.client().put(BUCKET, "large", Value::fresh(MIB).bytes()).await.unwrap();
        put(&source, "take", take).await;
        ok(&source, &store, "run").await;
    }
    ok(&source, &store, "prune --keep 2").await;
    assert!(matches!(heads(&store).await[..], [(4, ..), (5, ..)]));
    let listed = store.client().list_all(PLACE, "").await.unwrap();
    assert_eq!(listed.iter().map(|it| it.size).sum::<u64>() / MIB as u64, 2);
    assert!(ok(&source, &store, "prune --keep 2").await.contains("deleted 0 objects"));
    ok(&source, &store, "verify").await;
    ok(&new, &store, "restore --head 4").await;
    assert_holds(&new, "lasting=value take=4").await;

    ok(&source, &store, "prune --keep 1").await;
    put(&source, "take", "6").await;
    assert!(ok(&source, &store, "run").await.contains("copied 1 values"));
    ok(&new, &store, "restore --overwrite").await;
    assert_same_objects(&source, &new).await;
}

#[tokio::test]
async fn a_prune_gives_up_neither_another_branch_nor_the_only_sound_head_unasked() {
    let (mut source, store) = (Cluster::new(1).await, Cluster::new(1).await);
    ok(&source, &store, "run").await;
    keep_disk(&mut source).await;
    put(&source, "lost", "value").await;
    ok(&source, &store, "run").await;
    go_back(&mut source).await;
    put(&source, "later", "value").await;
    ok(&source, &store, "run").await;
    assert!(ok(&source, &store, "prune --keep 1").await.contains("--drop-branches"));
    assert!(matches!(heads(&store).await[..], [(2, 1, _), (3, 2, _)]));

    for name in objects(&store, "data/0000000003").await {
        store.client().delete(PLACE, &name).await.unwrap();
    }
    assert!(refused(&source, &store, "prune --keep 1 --drop-branches").await.contains("missing"));
    assert_eq!(heads(&store).await.len(), 2);
    ok(&source, &store, "run --full").await;
    ok(&source, &store, "prune --keep 1 --drop-branches").await;
    assert!(ok(&source, &store, "verify").await.contains("1 heads are sound"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_run_that_is_overtaken_and_pruned_leaves_no_broken_head() {
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    ok(&source, &store, "run").await;
    put(&source, "key", "old").await;
    let (proxy, mut withheld) = withholding(&store, format!("PUT /{PLACE}/heads"), identity).await;
    let mut slow = start(&source, command_through(&source, (&proxy, &store), "run"));
    let Withheld { request, answer } = withheld.recv().await.unwrap();
    slow.pause();
    put(&source, "key", "new").await;
    ok(&source, &store, "run").await;
    ok(&source, &store, "prune --keep 1").await;

    _ = answer.send(request.send(store.endpoint(0)).await);
    slow.signal(Signal::CONT);
    assert!(slow.exit().await.success());
    assert!(ok(&source, &store, "verify").await.contains("1 heads are sound"));
    ok(&source, &store, "prune --keep 1").await;
    ok(&new, &store, "restore").await;
    assert_holds(&new, "key=new").await;
}
