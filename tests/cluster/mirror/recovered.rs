//! The mirror after `cluster recover`. Its copy may have writes that the source has lost.

use anyhow::ensure;
use rustix::process::Signal;

use super::proxy::refusing;
use super::{
    assert_copied, assert_holds, command, command_through, go_back, keep_disk, put, recover, value,
};
use crate::harness::mirror::{caught_up, progress, start};
use crate::harness::{BUCKET, Cluster, eventually, fails, succeeds};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_mirror_that_is_far_behind_leaves_the_copy_alone_after_a_recovery() {
    let (mut source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "stuck", "old").await;
    let is_refused = |head: &str| head.contains("/stuck HTTP") && head.contains("length: 5\r");
    let proxy = refusing(&copy, 400, is_refused).await;
    let mut following = command_through(&source, (&proxy, &copy), "--delete-extra");
    let mut mirror = start(&source, &mut following);
    let complete = caught_up(&source).await;
    // From here on the mirror's position stands still, more than a page before the lost writes.
    put(&source, "stuck", "newer").await;
    put(&source, "ledger report", "old").await;
    let client = source.client();
    client.delete(BUCKET, "report").await.unwrap();
    for _ in 0..11 {
        futures::future::try_join_all((0..100).map(|_| client.append(""))).await.unwrap();
    }
    keep_disk(&mut source).await;
    put(&source, "ledger report fresh", "new").await;
    eventually("the writes that will be lost to be copied", async || {
        for key in ["ledger", "report", "fresh"] {
            ensure!(value(&copy, key).await.as_deref() == Some("new"));
        }
        Ok(())
    })
    .await;
    mirror.stop(Signal::TERM).await;
    assert_eq!(progress(&source).unwrap()["complete"], complete);

    go_back(&mut source).await;
    recover(&mut source).await;
    let complaint = fails(following.arg("--once")).await;
    assert_holds(&copy, "stuck=old ledger=new report=new fresh=new").await;
    assert!(complaint.contains("`cluster recover`"), "{complaint}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn after_a_recovery_a_mirror_that_starts_over_keeps_the_objects_that_the_source_has_lost() {
    let (mut source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "kept deleted", "old").await;
    keep_disk(&mut source).await;
    put(&source, "lost", "old").await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    go_back(&mut source).await;
    recover(&mut source).await;

    let mut mirror = start(&source, &mut command(&source, &copy, "--start-over"));
    caught_up(&source).await;
    put(&source, "fresh", "new").await;
    source.client().delete(BUCKET, "deleted").await.unwrap();
    caught_up(&source).await;
    assert_holds(&copy, "kept=old lost=old fresh=new deleted").await;
    mirror.stop(Signal::TERM).await;
    succeeds(&mut command(&source, &copy, "--once --delete-extra")).await;
    assert_copied(&source, &copy).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_running_mirror_stops_at_a_recovery_and_leaves_the_copy_alone() {
    let (mut source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "key", "old").await;
    keep_disk(&mut source).await;
    let mut mirror = start(&source, &mut command(&source, &copy, ""));
    put(&source, "key fresh", "lost").await;
    caught_up(&source).await;
    source.kill(&[0]);
    source.restore(0);
    recover(&mut source).await;
    assert_eq!(mirror.exit().await.code(), Some(1));
    let log = std::fs::read_to_string(source.site.path("mirror.log")).unwrap();
    assert!(log.contains("`cluster recover`"), "{log}");
    assert_holds(&copy, "key=lost fresh=lost").await;
}

#[tokio::test]
async fn starting_over_for_one_bucket_after_a_recovery_does_not_give_up_the_copy_of_another() {
    start_over_for_one_bucket(async |source| {
        go_back(source).await;
        recover(source).await;
    })
    .await;
}

#[tokio::test]
async fn starting_over_for_one_bucket_on_old_disks_does_not_give_up_the_copy_of_another() {
    start_over_for_one_bucket(go_back).await;
}

async fn start_over_for_one_bucket(lose_writes: impl AsyncFnOnce(&mut Cluster)) {
    let (mut source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    source.client().create_bucket("first").await.unwrap();
    keep_disk(&mut source).await;
    put(&source, "lost", "value").await;
    let both = format!("first {BUCKET} --once --delete-extra");
    succeeds(&mut command(&source, &copy, &both)).await;
    lose_writes(&mut source).await;
    succeeds(&mut command(&source, &copy, "first --once --start-over")).await;

    let outcome = command(&source, &copy, &both).output().unwrap();
    assert_holds(&copy, "lost=value").await;
    assert!(!outcome.status.success());
    succeeds(&mut command(&source, &copy, &format!("{both} --start-over"))).await;
}
