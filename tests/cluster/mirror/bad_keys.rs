//! Objects that are hard to copy, and those that cannot be, which must hold back no other.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::ensure;
use shardwright_client::{Config, CredentialKind, Grant, NewCredential, Right};
use tokio::time::sleep;

use super::proxy::{refusal, refusing, serve};
use super::{assert_copied, command, command_through, put, value};
use crate::harness::mirror::{self, caught_up, progress, put_raw, start, write_odd_objects};
use crate::harness::{BUCKET, Cluster, eventually, fails, shardwright, succeeds};

#[tokio::test]
async fn every_header_that_a_server_keeps_is_read_by_the_client_and_copied_as_it_is() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    write_odd_objects(&source, "").await;
    source.client().put(BUCKET, "line\nfeed and \0", "").await.unwrap();
    let headers = |count| String::from_iter((0..count).map(|n| format!("x-amz-meta-{n}: v\r\n")));
    assert_eq!(put_raw(&source, "many", headers(250).as_bytes()).await, 200);
    let mut get = shardwright(&format!("get {BUCKET}/many --cluster"));
    assert_eq!(succeeds(get.arg(source.site.dir())).await, "value");
    assert_eq!(put_raw(&source, "most", headers(356).as_bytes()).await, 200);
    assert_eq!(put_raw(&source, "too-many", headers(357).as_bytes()).await, 400);

    succeeds(&mut command(&source, &copy, "--once")).await;
    assert_copied(&source, &copy).await;
    let (_, headers) = copy.client().head_with_metadata(BUCKET, "utf-8").await.unwrap().unwrap();
    assert_eq!(headers.get("x-amz-meta-place"), Some("café"));
    let (_, headers) = copy.client().head_with_metadata(BUCKET, "latin-1").await.unwrap().unwrap();
    assert!(format!("{headers:?}").contains(&format!("{:?}", b"caf\xe9")), "{headers:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_that_the_destination_refuses_holds_back_only_the_position_until_it_is_deleted() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    let proxy = refusing(&copy, 400, |head| head.contains("/illegal HTTP")).await;
    let _mirror = start(&source, &mut command_through(&source, (&proxy, &copy), ""));
    caught_up(&source).await;
    let refused = source.client().put(BUCKET, "illegal", "").await.unwrap().position;
    source.client().put(BUCKET, "legal", "value").await.unwrap();
    eventually("a second attempt, and the other key", async || {
        let totals = &progress(&source)?["totals"];
        ensure!(
            totals["failures"].as_u64() >= Some(2) && totals["copied_objects"] == 1,
            "{totals}"
        );
        Ok(())
    })
    .await;
    assert!(progress(&source).unwrap()["complete"].as_u64() < refused);
    let log = fs::read_to_string(source.site.path("mirror.log")).unwrap();
    assert!(log.contains("cannot copy \"illegal\""), "{log}");

    source.client().delete(BUCKET, "illegal").await.unwrap();
    caught_up(&source).await;
    assert_copied(&source, &copy).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_single_run_copies_every_key_behind_one_that_it_gives_up() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "illegal legal", "value").await;
    // The other key's write waits until the mirror has named the bad one for the last time.
    let (server, log) = (copy.endpoint(0).to_owned(), source.site.path("mirror.log"));
    let is_given_up = |log: String| {
        log.lines().any(|line| line.contains("\"illegal\"") && !line.ends_with("trying again"))
    };
    let proxy = serve(move |request| {
        let (server, log) = (server.clone(), log.clone());
        async move {
            if request.head.contains("/illegal HTTP") {
                return refusal(400);
            }
            if request.head.contains("/legal HTTP")
                && !is_given_up(fs::read_to_string(log).unwrap())
            {
                sleep(Duration::from_millis(50)).await;
                return refusal(429);
            }
            request.send(&server).await
        }
    });
    let mut command = command_through(&source, (&proxy.await, &copy), "--once");
    assert_eq!(start(&source, &mut command).exit().await.code(), Some(1));
    assert!(value(&copy, "legal").await.is_some());
    assert!(progress(&source).unwrap()["complete"].is_null());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keys_that_get_server_errors_do_not_keep_the_workers_from_others() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    let proxy = refusing(&copy, 500, |head| head.contains("/bad-")).await;
    let _mirror = start(&source, &mut command_through(&source, (&proxy, &copy), "--parallel 2"));
    caught_up(&source).await;
    for number in 0..10 {
        put(&source, &format!("bad-{number}"), "").await;
    }
    put(&source, "good", "").await;
    eventually("the good key", async || {
        ensure!(value(&copy, "good").await.is_some());
        Ok(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bucket_that_the_destination_refuses_holds_back_no_other_and_is_copied_once_it_can_be() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    source.client().create_bucket("a-taken").await.unwrap();
    source.client().put("a-taken", "key", "value").await.unwrap();
    put(&source, "key", "value").await;
    let is_taken = Arc::new(AtomicBool::new(true));
    let flag = is_taken.clone();
    let is_refused = move |head: &str| head.contains(" /a-taken") && flag.load(Ordering::Relaxed);
    let proxy = refusing(&copy, 409, is_refused).await;
    let complaint = fails(&mut command_through(&source, (&proxy, &copy), "--once")).await;
    assert!(complaint.contains("a-taken"), "{complaint}");
    assert_copied(&source, &copy).await;

    let _mirror = start(&source, &mut command_through(&source, (&proxy, &copy), ""));
    put(&source, "later", "value").await;
    eventually("the other bucket's key", async || {
        ensure!(value(&copy, "later").await.is_some());
        Ok(())
    })
    .await;
    assert!(progress(&source).unwrap()["complete"].is_null());
    is_taken.store(false, Ordering::Relaxed);
    caught_up(&source).await;
    assert!(copy.client().head("a-taken", "key").await.unwrap().is_some());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_or_a_bucket_that_has_become_forbidden_does_not_keep_a_run_from_starting() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    source.client().create_bucket("closed").await.unwrap();
    succeeds(&mut command(&source, &copy, "--once")).await;
    put(&source, "forbidden good", "value").await;
    let is_refused = |head: &str| head.contains("/forbidden HTTP") || head.contains(" /closed");
    let proxy = refusing(&copy, 403, is_refused).await;
    let complaint = fails(&mut command_through(&source, (&proxy, &copy), "--once")).await;
    assert!(complaint.contains("\"forbidden\""), "{complaint}");
    assert!(value(&copy, "good").await.is_some());
}

#[tokio::test]
async fn a_key_that_may_only_write_one_bucket_is_enough_for_the_destination() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "key", "value").await;
    let grant = Grant { buckets: Some([BUCKET.into()].into()), ..Grant::everywhere(Right::Write) };
    let key =
        copy.client().create_credential(&NewCredential::new(CredentialKind::Key, grant)).await;
    let key = key.map(|key| Config::new(key.id, key.secret.0)).unwrap();
    succeeds(&mut mirror::command(&source, (copy.endpoint(0), &key), "--once")).await;
    assert_copied(&source, &copy).await;
    assert_eq!(progress(&source).unwrap()["has_leases"], true);
}
