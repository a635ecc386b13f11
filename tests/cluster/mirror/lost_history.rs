//! The restore, where the cluster's log does not simply end at the first write that was lost. Each of
//! these tests has values that only the copy holds, and the guide's second command would delete them.

use std::fs;

use anyhow::ensure;
use rustix::process::Signal;

use super::proxy::refusing;
use super::restore::{assert_holds, recover, stop_the_survivor, with_dedicated_voters};
use super::{assert_copied, command, command_through, put, value};
use crate::harness::drill::restore_as_documented;
use crate::harness::mirror::{caught_up, start};
use crate::harness::{BUCKET, Cluster, colliding, eventually, fails, files, succeeds};
use crate::recovery::doubtful_writes::{log_without_committing, recover_from};

/// Copies the disk of a server that is stopped.
pub(super) fn keep_disk(cluster: &Cluster, id: usize) {
    files::copy(cluster.data_dir(id), &cluster.site.path("old-disk"));
}

pub(super) fn put_disk_back(cluster: &mut Cluster, id: usize) {
    cluster.kill(&cluster.running());
    files::remove(cluster.data_dir(id).into());
    fs::rename(cluster.site.path("old-disk"), cluster.data_dir(id)).unwrap();
}

/// A source with a copy of its disk, and a mirror's copy that has a write from after that.
pub(super) async fn source_with_an_old_disk() -> (Cluster, Cluster) {
    let (mut source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "unchanged overwritten", "old").await;
    source.kill(&[0]);
    keep_disk(&source, 0);
    source.start(&[0]);
    source.serving().await;
    put(&source, "fresh fresh", "new").await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    (source, copy)
}

pub(super) async fn go_back(source: &mut Cluster) {
    put_disk_back(source, 0);
    source.start(&[0]);
    source.serving().await;
}

#[tokio::test]
async fn a_restore_brings_back_what_old_copies_of_the_disks_lack() {
    let (mut source, copy) = source_with_an_old_disk().await;
    put(&source, "overwritten", "new").await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    go_back(&mut source).await;
    put(&source, "later", "new").await;
    assert!(fails(&mut command(&source, &copy, "--once")).await.contains("--restore"));

    // The cluster's value may as well have been written after it went back.
    let complaint = fails(&mut command(&source, &copy, "--restore --delete-extra")).await;
    assert!(complaint.contains("\"overwritten\""), "{complaint}");
    assert_holds(&source, "overwritten=old fresh=new").await;
    succeeds(&mut command(&source, &copy, "--restore --overwrite")).await;
    restore_as_documented(&source, (copy.endpoint(0), &copy.credentials())).await;
    assert_holds(&source, "unchanged=old overwritten=new fresh=new later=new").await;
    assert_copied(&source, &copy).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_brings_back_a_write_that_the_recovery_has_undone() {
    let (mut source, copy) = (with_dedicated_voters().await, Cluster::new(1).await);
    // The survivor's disk has the write, and does not know that it was committed.
    let survivor = log_without_committing(&mut source, "last", &"precious".into()).await;
    keep_disk(&source, survivor);
    source.start(&[survivor, (survivor + 1) % 3]);
    source.serving().await;
    assert_holds(&source, "last=precious").await;
    succeeds(&mut command(&source, &copy, "--once")).await;

    put_disk_back(&mut source, survivor);
    source.wipe(&source.set(1));
    source.start(&source.set(1));
    recover_from(&mut source, survivor).await;
    source.until(0, "the set to have lost its shares", |it| it.lost_packs > 0).await;
    source.reopen(1).await;
    eventually("the write to be undone", async || {
        ensure!(source.client().head(BUCKET, "last").await?.is_none());
        Ok(())
    })
    .await;
    restore_as_documented(&source, (copy.endpoint(0), &copy.credentials())).await;
    assert_holds(&source, "last=precious other=value").await;
    assert_copied(&source, &copy).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_brings_back_a_write_whose_position_the_recovery_has_given_to_another() {
    let (mut source, copy) = (with_dedicated_voters().await, Cluster::new(1).await);
    put(&source, "key", "old").await;
    let survivor = log_without_committing(&mut source, "key", &"never committed".into()).await;
    source.start(&[(survivor + 1) % 3, (survivor + 2) % 3]);
    source.serving().await;
    put(&source, "acknowledged", "precious").await;
    succeeds(&mut command(&source, &copy, "--once")).await;

    recover_from(&mut source, survivor).await;
    source.settled().await;
    restore_as_documented(&source, (copy.endpoint(0), &copy.credentials())).await;
    assert_holds(&source, "acknowledged=precious key=old").await;
    assert_copied(&source, &copy).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_brings_back_a_lost_write_of_a_value_that_its_key_had_had_before() {
    let (mut source, copy) = (with_dedicated_voters().await, Cluster::new(1).await);
    put(&source, "switch", "on").await;
    let proxy = refusing(&copy, 400, |head: &str| head.contains("/stuck HTTP")).await;
    let mut mirror = start(&source, &mut command_through(&source, (&proxy, &copy), ""));
    caught_up(&source).await;
    let copied = async |expected| {
        eventually("the switch to be copied", async || {
            ensure!(value(&copy, "switch").await.as_deref() == Some(expected));
            Ok(())
        })
        .await
    };
    // This key holds the mirror's position back.
    put(&source, "stuck switch", "off").await;
    copied("off").await;
    stop_the_survivor(&mut source).await;
    put(&source, "switch", "on").await;
    copied("on").await;
    mirror.stop(Signal::TERM).await;

    recover(&mut source).await;
    succeeds(&mut command(&source, &copy, "--restore --delete-extra")).await;
    assert_holds(&source, "switch=on stuck=off").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_brings_back_a_lost_value_that_has_the_md5_of_the_one_before() {
    let (mut source, copy) = (with_dedicated_voters().await, Cluster::new(1).await);
    source.client().put(BUCKET, "key", colliding('A')).await.unwrap();
    stop_the_survivor(&mut source).await;
    source.client().put(BUCKET, "key", colliding('E')).await.unwrap();
    succeeds(&mut command(&source, &copy, "--once")).await;
    recover(&mut source).await;
    restore_as_documented(&source, (copy.endpoint(0), &copy.credentials())).await;
    assert_eq!(source.client().get(BUCKET, "key").await.unwrap().unwrap().bytes, colliding('E'));
}
