//! The mirror after `cluster recover`, and restoring from the copy.

use std::fs;

use anyhow::ensure;
use bytes::Bytes;
use rustix::process::Signal;

use super::proxy::{disguised, refusal, refusing, serve};
use super::{assert_copied, command, command_through, put, put_in_one_part, value};
use crate::harness::drill::{drill, restore_as_documented};
use crate::harness::mirror::{caught_up, progress, put_with_headers, start, tags};
use crate::harness::{BUCKET, Cluster, eventually, fails, shardwright, succeeds};
use crate::recovery::doubtful_writes::has_logged;

/// A cluster whose values are in its second set, so that they outlive the voters' disks.
pub(super) async fn with_dedicated_voters() -> Cluster {
    let mut cluster = Cluster::formatted_sets(2, 3).await;
    cluster.open().await;
    cluster.client().drain_set(0).await.unwrap();
    cluster.settled().await;
    cluster
}

/// Stops voter 0 once it has every write so far.
pub(super) async fn stop_the_survivor(cluster: &mut Cluster) {
    let end = cluster.client().append("").await.unwrap();
    cluster.until(0, "voter 0 to have every write", |status| status.position >= end).await;
    cluster.until(0, "set 0 to hold nothing", |status| status.sets[0].live_bytes == 0).await;
    // It may apply a write that the others have committed before its own log has that.
    let marker = "after every write".into();
    eventually("voter 0 to log every write", async || {
        cluster.client().append(Bytes::clone(&marker)).await?;
        ensure!(has_logged(cluster, 0, &marker)?);
        Ok(())
    })
    .await;
    cluster.kill(&[0]);
}

pub(super) async fn recover(cluster: &mut Cluster) {
    cluster.kill(&cluster.running());
    cluster.wipe(&[1, 2]);
    succeeds(shardwright("cluster recover --yes --dir").arg(cluster.site.dir())).await;
    cluster.start(&cluster.all());
    cluster.serving().await;
}

/// Each word is a key, `=` and its value. A key without a value must not exist.
pub(super) async fn assert_holds(cluster: &Cluster, expected: &str) {
    for word in expected.split_whitespace() {
        let (key, expected) =
            word.split_once('=').map_or((word, None), |(key, it)| (key, Some(it)));
        assert_eq!(value(cluster, key).await.as_deref(), expected, "{key}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_drill_with_a_copy_in_another_cluster_ends_with_the_newest_value_of_every_key() {
    let copy = Cluster::new(1).await;
    drill((copy.endpoint(0), &copy.credentials())).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_mirror_that_is_far_behind_leaves_the_copy_alone_after_a_recovery_and_restores_from_it() {
    let (mut source, copy) = (with_dedicated_voters().await, Cluster::new(1).await);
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
    stop_the_survivor(&mut source).await;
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

    recover(&mut source).await;
    let complaint = fails(following.arg("--once")).await;
    assert_holds(&copy, "stuck=old ledger=new report=new fresh=new").await;
    assert!(complaint.contains("`cluster recover`"), "{complaint}");
    succeeds(&mut command(&source, &copy, "--restore")).await;
    assert_holds(&source, "stuck=newer ledger=new report=new fresh=new").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn after_a_recovery_a_mirror_that_starts_over_keeps_the_objects_that_the_source_has_lost() {
    let (mut source, copy) = (with_dedicated_voters().await, Cluster::new(1).await);
    put(&source, "kept deleted", "old").await;
    stop_the_survivor(&mut source).await;
    put(&source, "lost", "old").await;
    succeeds(&mut command(&source, &copy, "--once")).await;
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
async fn restoring_last_nights_copy_keeps_the_newer_writes_that_a_recovery_has_kept() {
    let (mut source, copy) = (with_dedicated_voters().await, Cluster::new(1).await);
    put(&source, "unchanged overwritten deleted", "yesterday").await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    put(&source, "overwritten new", "today").await;
    source.client().delete(BUCKET, "deleted").await.unwrap();
    source.client().trim(u64::MAX).await.unwrap();
    stop_the_survivor(&mut source).await;
    recover(&mut source).await;

    // Without the mirror's progress, and with the log trimmed, nothing says which is newer.
    let (state, aside) = (source.site.path("mirror"), source.site.path("aside"));
    fs::rename(&state, &aside).unwrap();
    let complaint = fails(&mut command(&source, &copy, "--once --overwrite")).await;
    assert!(complaint.contains("`cluster recover`"), "{complaint}");
    let complaint = fails(&mut command(&source, &copy, "--restore")).await;
    assert!(complaint.contains("\"overwritten\""), "{complaint}");
    assert!(complaint.contains("\"deleted\""), "{complaint}");
    fs::remove_dir_all(&state).unwrap();
    fs::rename(aside, state).unwrap();

    restore_as_documented(&source, (copy.endpoint(0), &copy.credentials())).await;
    assert_holds(&source, "unchanged=yesterday overwritten=today new=today deleted").await;
    assert_copied(&source, &copy).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_does_not_take_a_copy_that_has_lost_objects_for_deletes() {
    let (mut source, copy) = (with_dedicated_voters().await, Cluster::new(1).await);
    put(&source, "a b c d e", "value").await;
    stop_the_survivor(&mut source).await;
    put(&source, "lost lost lost lost lost", "value").await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    recover(&mut source).await;
    for key in ["a", "b", "c", "d"] {
        copy.client().delete(BUCKET, key).await.unwrap();
    }
    let complaint = fails(&mut command(&source, &copy, "--restore --delete-extra")).await;
    assert!(complaint.contains("nothing is deleted"), "{complaint}");
    assert_eq!(tags(&source.client(), BUCKET).await.len(), 6);
}

#[tokio::test]
async fn restoring_into_a_new_cluster_keeps_what_has_been_written_there() {
    let (source, copy, new) = (Cluster::new(1).await, Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "old rewritten", "old").await;
    put_with_headers(&source, "headers", "1").await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    fs::rename(source.site.path("mirror"), new.site.path("mirror")).unwrap();
    put(&new, "rewritten fresh", "new").await;
    restore_as_documented(&new, (copy.endpoint(0), &copy.credentials())).await;
    assert_holds(&new, "old=old rewritten=new fresh=new headers=frames").await;
    assert_copied(&new, &copy).await;
}

/// The copy's ETag is of no write in the log, and cannot be checked against its bytes either.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_keeps_a_newer_value_although_the_store_has_its_own_etags_and_gives_no_parts() {
    let (mut source, copy) = (with_dedicated_voters().await, Cluster::new(1).await);
    let etag = put_in_one_part(&source, "film", "old").await;
    let server = copy.endpoint(0).to_owned();
    let proxy = serve(move |request| {
        let (server, etag) = (server.clone(), etag.clone());
        async move {
            if request.head.contains("partNumber") && !request.head.starts_with("PUT") {
                return refusal(400);
            }
            let answer = String::from_utf8(disguised(request.send(&server).await)).unwrap();
            let answer = answer.replace("x-shardwright-position", "y-shardwright-position");
            answer.replace(&etag, &format!("{:032}-1", 0)).into_bytes()
        }
    });
    let proxy = proxy.await;
    let mirror = start(&source, &mut command_through(&source, (&proxy, &copy), ""));
    caught_up(&source).await;
    drop(mirror);
    put(&source, "film", "newer").await;
    stop_the_survivor(&mut source).await;
    recover(&mut source).await;
    assert_holds(&source, "film=newer").await;

    // It may keep the key, or name it as one that it cannot judge.
    let outcome = command_through(&source, (&proxy, &copy), "--restore").output().unwrap();
    let complaint = String::from_utf8_lossy(&outcome.stderr);
    assert!(outcome.status.success() || complaint.contains("\"film\""), "{complaint}");
    assert_holds(&source, "film=newer").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_does_not_take_an_object_from_before_the_mirror_for_a_lost_write() {
    let (mut source, copy) = (with_dedicated_voters().await, Cluster::new(1).await);
    put(&copy, "key deleted", "ancient").await;
    let mirror = start(&source, &mut command(&source, &copy, ""));
    caught_up(&source).await;
    drop(mirror);
    put(&source, "key deleted", "newer").await;
    source.client().delete(BUCKET, "deleted").await.unwrap();
    stop_the_survivor(&mut source).await;
    recover(&mut source).await;
    assert_holds(&source, "key=newer deleted").await;

    let outcome = command(&source, &copy, "--restore").output().unwrap();
    let complaint = String::from_utf8_lossy(&outcome.stderr);
    assert!(outcome.status.success() || complaint.contains("\"key\""), "{complaint}");
    assert_holds(&source, "key=newer deleted").await;
}

/// No ETag can show that such an object has been read in full.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_takes_no_short_range_from_a_store_that_gives_no_parts() {
    let (new, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put_in_one_part(&copy, "film", "whole").await;
    let server = copy.endpoint(0).to_owned();
    let proxy = serve(move |request| {
        let server = server.clone();
        async move {
            if request.head.contains("partNumber") {
                return refusal(400);
            }
            let answer = String::from_utf8(disguised(request.send(&server).await)).unwrap();
            let answer = answer.replace("x-shardwright-position", "y-shardwright-position");
            match answer.starts_with("HTTP/1.1 206") {
                true => answer.replace("length: 5", "length: 3").replace("0-4/5", "0-2/5").into(),
                false => answer.into(),
            }
        }
    });
    let outcome = command_through(&new, (&proxy.await, &copy), "--restore").output().unwrap();
    assert_holds(&new, "film").await;
    assert!(String::from_utf8_lossy(&outcome.stderr).contains("cannot restore \"film\""));
    assert!(!outcome.status.success());
}
