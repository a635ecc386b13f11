//! `backup prune`.

use std::convert::identity;

use rustix::process::Signal;

use super::{command_through, heads, objects, ok, refused, start};
use crate::harness::backup::{PLACE, assert_same_objects, empty_cluster};
use crate::harness::{BUCKET, Cluster, KIB, MIB, Process, Value, Values};
use crate::lost_values::{listed_as_gone, lose_shares};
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
    overtake("run").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_full_run_that_is_overtaken_and_pruned_fails_no_later_prune() {
    overtake("run --full").await;
}

async fn overtake(run: &str) {
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    ok(&source, &store, "run").await;
    put(&source, "key", "old").await;
    let (proxy, mut withheld) = withholding(&store, format!("PUT /{PLACE}/heads"), identity).await;
    let mut slow = start(&source, command_through(&source, (&proxy, &store), run));
    let Withheld { request, answer } = withheld.recv().await.unwrap();
    slow.pause();
    put(&source, "key", "new").await;
    ok(&source, &store, "run").await;
    ok(&source, &store, "prune --keep 1").await;

    _ = answer.send(request.send(store.endpoint(0)).await);
    let is_full = run.ends_with("--full");
    if is_full {
        ok(&source, &store, "prune --keep 1").await;
    }
    slow.signal(Signal::CONT);
    assert!(slow.exit().await.success());
    let sound = format!("{} heads are sound", 1 + usize::from(is_full));
    assert!(ok(&source, &store, "verify").await.contains(&sound));
    ok(&source, &store, "prune --keep 1").await;
    ok(&new, &store, "restore").await;
    assert_holds(&new, "key=new").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_full_run_and_a_prune_keep_the_only_copy_of_a_value_that_the_cluster_has_lost() {
    let (mut source, store) = (Cluster::uncached(3).await, Cluster::new(1).await);
    // One at a time: a value that shares a pack may lie wholly in the fragment that survives.
    let mut values = Values::default();
    for _ in 0..3 {
        values.write_more(&source.client(), [KIB]).await;
    }
    ok(&source, &store, "run").await;
    source.client().put(BUCKET, "spoilt", Value::fresh(KIB).bytes()).await.unwrap();
    ok(&source, &store, "run").await;
    for name in objects(&store, "data/0000000002").await {
        store.client().put(PLACE, &name, Value::fresh(KIB).bytes()).await.unwrap();
    }
    source.settled().await;
    lose_shares(&mut source, &[0, 1]);
    source.reopen(0).await;
    assert_eq!(listed_as_gone(&source).await.len(), 4);

    assert!(refused(&source, &store, "run --full").await.contains(&format!("{BUCKET}/spoilt")));
    ok(&source, &store, "prune --keep 1").await;
    let report = ok(&source, &store, "restore --allow-missing").await;
    assert!(report.contains("wrote 3 values"), "{report}");
    values.check(&source.client()).await;
}

#[tokio::test]
async fn a_prune_does_not_give_up_a_sound_copy_for_one_that_is_altered() {
    let (source, store) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "key", "value").await;
    ok(&source, &store, "run").await;
    ok(&source, &store, "run --full").await;
    for name in objects(&store, "data/0000000002").await {
        if store.client().get(PLACE, &name).await.unwrap().unwrap().bytes == "value" {
            store.client().put(PLACE, &name, "vAlue").await.unwrap();
        }
    }
    assert!(refused(&source, &store, "prune --keep 1").await.contains("damaged"));
    ok(&source, &store, "verify --head 1").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_run_whose_branch_is_dropped_meanwhile_ends_with_a_sound_head() {
    let (source, other, store) =
        (Cluster::new(1).await, Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "first", "value").await;
    ok(&source, &store, "run").await;
    ok(&other, &store, "run").await;
    put(&source, "second", "value").await;
    let (proxy, mut withheld) = withholding(&store, format!("PUT /{PLACE}/heads"), identity).await;
    let mut slow = start(&source, command_through(&source, (&proxy, &store), "run"));
    let Withheld { request, answer } = withheld.recv().await.unwrap();
    slow.pause();
    ok(&source, &store, "prune --keep 1 --drop-branches").await;

    _ = answer.send(request.send(store.endpoint(0)).await);
    slow.signal(Signal::CONT);
    assert!(slow.exit().await.success());
    let (newest, ..) = heads(&store).await.pop().unwrap();
    ok(&other, &store, &format!("restore --head {newest}")).await;
    assert_holds(&other, "first=value second=value").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_slow_prunes_late_floor_breaks_no_head_that_builds_on_a_hidden_one() {
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    let hold = async |arguments, folder| {
        let (proxy, mut withheld) =
            withholding(&store, format!("PUT /{PLACE}/{folder}"), identity).await;
        let slow = start(&source, command_through(&source, (&proxy, &store), arguments));
        let write = withheld.recv().await.unwrap();
        slow.pause();
        (slow, write)
    };
    let finish = async |(mut slow, Withheld { request, answer }): (Process, _)| {
        _ = answer.send(request.send(store.endpoint(0)).await);
        slow.signal(Signal::CONT);
        assert!(slow.exit().await.success());
    };
    for key in ["a", "b"] {
        put(&source, key, "value").await;
        ok(&source, &store, "run").await;
    }
    let prune = hold("prune --keep 1", "floors").await;
    put(&source, "c", "value").await;
    let hidden = hold("run", "heads").await;
    put(&source, "d", "value").await;
    let rival = hold("run", "heads").await;
    finish(hidden).await;
    put(&source, "e", "value").await;
    ok(&source, &store, "run").await;
    finish(rival).await;
    ok(&source, &store, "prune --keep 2").await;

    finish(prune).await;
    ok(&source, &store, "verify").await;
    ok(&new, &store, "restore").await;
    assert_same_objects(&source, &new).await;
    ok(&source, &store, "prune --keep 1").await;
    assert_eq!(objects(&store, "pages/").await.len(), 1);
}
