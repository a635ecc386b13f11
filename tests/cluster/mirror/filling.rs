//! Filling a new cluster from the copy.

use anyhow::Context;
use rustix::process::Signal;

use super::proxy::{disguised, refusal, serve, withholding};
use super::{
    assert_copied, assert_holds, command, command_through, go_back, keep_disk, put,
    put_in_one_part, value,
};
use crate::harness::backup::empty_cluster;
use crate::harness::mirror::{start, write_odd_objects};
use crate::harness::{BUCKET, Cluster, colliding, expect_failure, fails, succeeds};

#[tokio::test]
async fn a_copy_fills_a_new_cluster_and_is_merged_with_no_other() {
    let (source, copy, new) = (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    write_odd_objects(&source, "").await;
    put_in_one_part(&source, "film", "frames").await;
    source.client().put(BUCKET, "md5", colliding('A')).await.unwrap();
    succeeds(&mut command(&source, &copy, "--once")).await;
    assert!(
        fails(&mut command(&source, &copy, "--fill")).await.contains("only fill a new cluster")
    );
    // The second is what earlier guides said.
    for options in ["--fill", "--restore --delete-extra"] {
        succeeds(&mut command(&new, &copy, options)).await;
        assert_copied(&source, &new).await;
        put(&copy, "later", "value").await;
        put(&source, "later", "value").await;
    }
    put(&copy, "film-2", "value").await;
    new.client().put(BUCKET, "md5", colliding('E')).await.unwrap();
    assert!(fails(&mut command(&new, &copy, "--fill --overwrite")).await.contains("\"md5\""));
    assert_holds(&new, "film-2").await;
}

#[tokio::test]
async fn a_second_fill_adds_the_rest_but_not_what_a_client_has_deleted() {
    let (source, copy, new) = (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    put(&source, "deleted", "value").await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    succeeds(&mut command(&new, &copy, "--fill")).await;
    put(&copy, "rest", "value").await;
    new.client().delete(BUCKET, "deleted").await.unwrap();
    assert!(fails(&mut command(&new, &copy, "--fill")).await.contains("\"deleted\""));
    assert_holds(&new, "deleted rest=value").await;
}

#[tokio::test]
async fn a_second_fill_leaves_out_what_was_deleted_before_a_trim_unless_its_state_is_lost() {
    let (source, copy, new) = (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    put(&source, "deleted", "value").await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    succeeds(&mut command(&new, &copy, "--fill")).await;
    put(&copy, "rest", "value").await;
    new.client().delete(BUCKET, "deleted").await.unwrap();
    new.client().trim(u64::MAX).await.unwrap();
    assert!(fails(&mut command(&new, &copy, "--fill")).await.contains("\"deleted\""));
    assert_holds(&new, "deleted rest=value").await;

    std::fs::remove_dir_all(new.site.path("mirror")).unwrap();
    crate::harness::run(&mut command(&new, &copy, "--fill")).await;
    let verdict = value(&new, "deleted").await.is_none().then_some(()).context("it is back");
    expect_failure("resumed-fill-undoes-a-delete", "it is back", verdict);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fill_that_cannot_try_whether_the_store_hides_keys_adds_all_and_does_not_succeed() {
    let (new, copy) = (empty_cluster().await, Cluster::new(1).await);
    put(&copy, "key", "value").await;
    let server = copy.endpoint(0).to_owned();
    let proxy = serve(move |request| {
        let server = server.clone();
        async move {
            match request.head.starts_with("PUT") {
                true => refusal(403),
                false => disguised(request.send(&server).await),
            }
        }
    });
    let complaint = fails(&mut command_through(&new, (&proxy.await, &copy), "--fill")).await;
    assert!(complaint.contains("some stores hide keys"), "{complaint}");
    assert_holds(&new, "key=value").await;
}

/// No ETag can show that such an object has been read in full.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fill_takes_no_short_range_from_a_store_that_gives_no_parts() {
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
    let outcome = command_through(&new, (&proxy.await, &copy), "--fill").output().unwrap();
    assert_holds(&new, "film").await;
    assert!(String::from_utf8_lossy(&outcome.stderr).contains("cannot fill in \"film\""));
    assert!(!outcome.status.success());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fill_fails_if_the_copy_goes_back_meanwhile() {
    let (source, mut copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&copy, "key", "oldest").await;
    keep_disk(&mut copy).await;
    put(&copy, "key", "new").await;
    let (proxy, mut withheld) = withholding(&copy, format!("GET /{BUCKET}/key"), |it| it).await;
    let mut command = command_through(&source, (&proxy, &copy), "--fill");
    let mut fill = start(&source, &mut command);
    let read = withheld.recv().await.unwrap();

    fill.signal(Signal::STOP);
    go_back(&mut copy).await;
    _ = read.answer.send(read.request.send(copy.endpoint(0)).await);
    fill.signal(Signal::CONT);
    assert_eq!(fill.exit().await.code(), Some(1));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fill_does_not_succeed_without_a_value_if_the_cluster_goes_back_meanwhile() {
    let (mut source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&copy, "key", "precious").await;
    let (proxy, mut withheld) = withholding(&source, format!("PUT /{BUCKET}/key"), |it| it).await;
    let mut command = command(&source, &copy, &format!("--endpoints {proxy} --fill"));
    let mut fill = start(&source, &mut command);
    let write = withheld.recv().await.unwrap();

    fill.signal(Signal::STOP);
    keep_disk(&mut source).await;
    let answer = write.request.send(source.endpoint(0)).await;
    go_back(&mut source).await;
    _ = write.answer.send(answer);
    fill.signal(Signal::CONT);
    // On a slow machine it has given that write up, and makes it again.
    assert!(!fill.exit().await.success() || value(&source, "key").await.is_some());
}

#[tokio::test]
async fn a_fill_with_no_state_and_no_mark_revives_nothing_in_the_source_but_fills_a_new_cluster() {
    let (source, copy, new) = (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    put(&source, "key deleted", "value").await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    source.client().delete(BUCKET, "deleted").await.unwrap();
    for mark in copy.client().unfinished(BUCKET, "").await.unwrap() {
        copy.client().abort_upload(&mark.upload).await.unwrap();
    }
    for _ in 0..2 {
        std::fs::remove_dir_all(source.site.path("mirror")).unwrap();
        assert!(fails(&mut command(&source, &copy, "--fill")).await.contains("\"deleted\""));
        assert_holds(&source, "key=value deleted").await;
        source.client().trim(u64::MAX).await.unwrap();
    }
    source.client().delete(BUCKET, "key").await.unwrap();
    source.client().delete_bucket(BUCKET).await.unwrap();
    source.client().trim(u64::MAX).await.unwrap();
    fails(&mut command(&source, &copy, "--fill")).await;
    assert!(!source.client().has_bucket(BUCKET).await.unwrap());
    succeeds(&mut command(&new, &copy, "--fill")).await;
    assert_holds(&new, "key=value deleted=value").await;
}
