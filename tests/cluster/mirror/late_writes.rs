//! Writes of the mirror that reach the copy late, and other ways to be called complete too soon.

use std::convert::identity;

use anyhow::ensure;
use rustix::process::Signal;

use super::proxy::{Withheld, disguised, refusal, serve, withholding};
use super::{assert_complete_as_claimed, assert_copied, command, command_through, put, value};
use crate::harness::mirror::{self, caught_up, progress, start};
use crate::harness::{
    BUCKET, Cluster, MIB, colliding, eventually, expect_failure, fails, succeeds,
};

async fn holds(copy: &Cluster, expected: &str) {
    eventually(&format!("the copy to hold {expected}"), async || {
        ensure!(value(copy, "key").await.as_deref() == Some(expected));
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_that_reaches_the_copy_after_a_later_one_is_undone_before_the_copy_is_complete() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    let (proxy, mut withheld) = withholding(&copy, format!("PUT /{BUCKET}/key"), disguised).await;
    let _mirror = start(&source, &mut command_through(&source, (&proxy, &copy), ""));
    caught_up(&source).await;

    put(&source, "key", "late").await;
    let Withheld { request, answer } = withheld.recv().await.unwrap();
    drop(answer);
    put(&source, "key", "newer").await;
    holds(&copy, "newer").await;
    assert!(request.send(copy.endpoint(0)).await.starts_with(b"HTTP/1.1 200"));
    assert_complete_as_claimed(&source, &copy).await;
    caught_up(&source).await;
    assert_copied(&source, &copy).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_that_reaches_another_store_later_still_is_named_as_an_exception_and_undone_too() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    let (proxy, mut withheld) = withholding(&copy, format!("PUT /{BUCKET}/key"), disguised).await;
    let mut command = command_through(&source, (&proxy, &copy), "");
    let mut mirror = start(&source, &mut command);
    caught_up(&source).await;
    put(&source, "key", "late").await;
    let Withheld { request, answer } = withheld.recv().await.unwrap();
    drop(answer);
    source.client().delete(BUCKET, "key").await.unwrap();
    caught_up(&source).await;
    assert!(mirror.stop(Signal::TERM).await.success());

    assert!(
        request.send(copy.endpoint(0)).await.starts_with(b"HTTP/1.1 403"),
        "it was held up on its way"
    );
    assert_eq!(value(&copy, "key").await, None);

    // As if the store had checked its signature in time, and had then stalled.
    let land = async || put(&copy, "key", "late").await;
    land().await;
    let verdict = async {
        ensure!(value(&copy, "key").await.is_none(), "the deleted key is back in the copy");
        Ok(())
    };
    expect_failure("mirror-complete-before-late-write", "is back in the copy", verdict.await);
    let log = std::fs::read_to_string(source.site.path("mirror.log")).unwrap();
    let exception = format!("except for these unanswered keys (\"{BUCKET}/key\")");
    assert!(log.lines().last().unwrap().contains(&exception), "{log}");
    succeeds(command_through(&source, (&proxy, &copy), "").arg("--once")).await;
    assert_copied(&source, &copy).await;

    let _mirror = start(&source, &mut command);
    put(&source, "key", "newer").await;
    caught_up(&source).await;
    land().await;
    holds(&copy, "newer").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_store_that_refuses_signatures_which_are_about_to_end_gets_its_copy_all_the_same() {
    for methods in ["", "PUT"] {
        let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
        let first_date = std::sync::OnceLock::new();
        let server = copy.endpoint(0).to_owned();
        let proxy = serve(move |request| {
            let minute = request.head.split_once("x-amz-date: ").unwrap().1[..13].to_owned();
            let is_old = minute < *first_date.get_or_init(|| minute.clone());
            let server = server.clone();
            async move {
                match is_old && request.head.starts_with(methods) {
                    true => refusal(403),
                    false => disguised(request.send(&server).await),
                }
            }
        });
        put(&source, "key", "value").await;
        succeeds(&mut command_through(&source, (&proxy.await, &copy), "--once")).await;
        assert_copied(&source, &copy).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_carries_out_no_unanswered_write_once_the_copy_is_complete_even_after_a_crash() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    for (method, is_killed) in [("PUT", false), ("DELETE", false), ("PUT", true), ("DELETE", true)]
    {
        let start_of_write = format!("{method} /{BUCKET}/key");
        let (proxy, mut withheld) = withholding(&copy, start_of_write, identity).await;
        let mut command = command_through(&source, (&proxy, &copy), "");
        let mut mirror = start(&source, &mut command);
        caught_up(&source).await;
        match method {
            "PUT" => put(&source, "key", "late").await,
            _ => drop(source.client().delete(BUCKET, "key").await.unwrap()),
        }
        let Withheld { request, answer } = withheld.recv().await.unwrap();
        if is_killed {
            drop(mirror);
            mirror = start(&source, &mut command);
        }
        drop(answer);
        put(&source, "key", "final").await;
        caught_up(&source).await;
        assert!(mirror.stop(Signal::TERM).await.success());

        request.send(copy.endpoint(0)).await;
        assert_eq!(value(&copy, "key").await.as_deref(), Some("final"), "after a late {method}");
    }
    assert_eq!(copy.client().leases(BUCKET).await.unwrap(), []);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_put_that_is_on_its_way_during_a_listing_does_not_outlive_its_key() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    let (proxy, mut withheld) = withholding(&copy, format!("PUT /{BUCKET}/key"), identity).await;
    let mirror = start(&source, &mut command_through(&source, (&proxy, &copy), ""));
    caught_up(&source).await;
    put(&source, "key", "secret").await;
    let Withheld { request, answer } = withheld.recv().await.unwrap();

    // The mirror reads no line of these, so only a listing can find the marker.
    mirror.pause();
    source.client().delete(BUCKET, "key").await.unwrap();
    put(&source, "marker", "").await;
    source.client().trim(u64::MAX).await.unwrap();
    mirror.signal(Signal::CONT);
    eventually("the listing", async || {
        ensure!(value(&copy, "marker").await.is_some());
        Ok(())
    })
    .await;
    _ = answer.send(request.send(copy.endpoint(0)).await);
    caught_up(&source).await;
    assert_copied(&source, &copy).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_single_run_that_is_stopped_before_the_copy_is_complete_fails() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "a b c", "value").await;
    let (proxy, mut withheld) = withholding(&copy, format!("GET /{BUCKET}?"), identity).await;
    let mut command = command_through(&source, (&proxy, &copy), "--once");
    let mut mirror = start(&source, &mut command);
    let _listing = withheld.recv().await.unwrap();
    assert_eq!(mirror.stop(Signal::TERM).await.code(), Some(1));
    succeeds(&mut command).await;
    assert_copied(&source, &copy).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_part_that_was_misread_does_not_become_an_object_of_the_copy() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    let client = source.client();
    let upload = client.begin_upload(BUCKET, "film", None).await.unwrap();
    let part = client.put_part(&upload, 1, "frames").await.unwrap();
    client.complete_upload(&upload, &[part], Default::default()).await.unwrap();
    let server = source.endpoint(0).to_owned();
    let rotting = serve(move |request| {
        let server = server.clone();
        async move {
            let mut answer = request.send(&server).await;
            if request.head.contains("partNumber") {
                *answer.last_mut().unwrap() ^= 1;
            }
            answer
        }
    });
    let options = format!("--once --endpoints {}", rotting.await);
    let complaint = fails(&mut command(&source, &copy, &options)).await;
    assert!(complaint.contains("the bytes read give"), "{complaint}");
    assert!(mirror::tags(&copy.client(), BUCKET).await.is_empty());
    assert!(progress(&source).unwrap()["complete"].is_null());
}

#[tokio::test]
async fn a_value_is_copied_although_it_has_the_md5_of_the_one_that_it_replaced() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    let with = |letter| [colliding(letter), vec![0; 9 * MIB]].concat();
    let mut etags = Vec::new();
    for (letter, is_trimmed) in [('A', false), ('E', false), ('A', true)] {
        etags.push(source.client().put(BUCKET, "key", with(letter)).await.unwrap().etag);
        if is_trimmed {
            source.client().trim(u64::MAX).await.unwrap();
        }
        succeeds(&mut command(&source, &copy, "--once")).await;
        assert_copied(&source, &copy).await;
    }
    assert_eq!(etags[0], etags[1]);
}

#[tokio::test]
async fn a_first_listing_does_not_take_other_bytes_with_the_same_md5_for_a_copy() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    source.client().put(BUCKET, "key", colliding('A')).await.unwrap();
    copy.client().put(BUCKET, "key", colliding('E')).await.unwrap();
    assert!(fails(&mut command(&source, &copy, "--once")).await.contains("--overwrite"));
    succeeds(&mut command(&source, &copy, "--once --overwrite")).await;
    assert_copied(&source, &copy).await;
}
