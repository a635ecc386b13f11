//! Stores, proxies and objects that are not what a mirror or a backup might take them for.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::ensure;

use super::proxy::{Request, disguised, refusal, refusing, serve, withholding};
use super::{
    assert_copied, assert_holds, command, command_through, go_back, keep_disk, put, put_in_one_part,
};
use crate::harness::mirror::{caught_up, put_raw, start, tags};
use crate::harness::{BUCKET, Cluster, backup, eventually, fails, succeeds};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fill_keeps_a_value_that_is_written_meanwhile() {
    let (new, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&copy, "key other", "old").await;
    let (proxy, mut withheld) = withholding(&copy, format!("GET /{BUCKET}/key"), |it| it).await;
    let mut fill = start(&new, &mut command_through(&new, (&proxy, &copy), "--fill"));
    let read = withheld.recv().await.unwrap();
    put(&new, "key", "acknowledged").await;
    _ = read.answer.send(read.request.send(copy.endpoint(0)).await);
    assert_eq!(fill.exit().await.code(), Some(1));
    assert_holds(&new, "key=acknowledged other=old").await;
}

#[tokio::test]
async fn a_fill_without_the_state_directory_knows_the_source_by_its_mark() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "key", "value").await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    source.client().delete(BUCKET, "key").await.unwrap();
    std::fs::remove_dir_all(source.site.path("mirror")).unwrap();
    assert!(fails(&mut command(&source, &copy, "--fill")).await.contains("a copy of this one"));
    assert_holds(&source, "key").await;
}

#[tokio::test]
async fn an_object_whose_name_begins_like_a_mark_is_copied_and_stays() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, ".shardwright-mark-empty", "").await;
    for key in [".shardwright-mark-notes", "second", "third"] {
        put(&source, key, "value").await;
        succeeds(&mut command(&source, &copy, "--once")).await;
        assert_copied(&source, &copy).await;
    }
}

#[tokio::test]
async fn an_encoders_segment_is_copied_with_its_own_lifetime() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    assert_eq!(put_raw(&source, "live/1.ts", b"cache-control: max-age=86400\r\n").await, 200);
    succeeds(&mut command(&source, &copy, "--once")).await;
    let (_, headers) =
        copy.client().head_with_metadata(BUCKET, "live/1.ts").await.unwrap().unwrap();
    assert_eq!(headers.get("cache-control"), Some("max-age=86400"));
}

#[tokio::test]
async fn a_copy_that_loses_the_last_delete_is_not_called_complete() {
    let (source, mut copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "kept deleted", "value").await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    keep_disk(&mut copy).await;
    source.client().delete(BUCKET, "deleted").await.unwrap();
    let mirror = start(&source, &mut command(&source, &copy, ""));
    caught_up(&source).await;
    drop(mirror);
    go_back(&mut copy).await;
    assert!(fails(&mut command(&source, &copy, "--once")).await.contains("has lost writes"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn neither_a_cut_listing_nor_a_web_page_passes_for_a_store() {
    let cluster = Cluster::new(1).await;
    let cut = "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>";
    for (body, why) in [(cut, "cuts its listing short"), ("<html></html>", "not a listing")] {
        let answer = format!(
            "HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}",
            body.len()
        );
        let store = serve(move |_| std::future::ready(answer.clone().into_bytes())).await;
        let fill = command_through(&cluster, (&store, &cluster), &format!("{BUCKET} --fill"));
        for mut command in [
            fill,
            backup::command(&cluster, (&store, &cluster.credentials()), "run --bucket backups"),
        ] {
            let said = fails(&mut command).await;
            assert!(said.contains(why), "{said}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_store_that_demands_md5s_takes_a_backup_and_a_copy() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put_in_one_part(&source, "film", "frames").await;
    let lacks_md5 = |head: &str| {
        head.starts_with("PUT")
            && !head.contains("content-length: 0\r")
            && !head.contains("content-md5: ")
    };
    let proxy = refusing(&copy, 400, lacks_md5).await;
    succeeds(&mut backup::command(&source, (&proxy, &copy.credentials()), "run --bucket backups"))
        .await;
    succeeds(&mut command_through(&source, (&proxy, &copy), "--once")).await;
    assert_copied(&source, &copy).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_is_verified_through_throttling_and_the_404_of_a_proxy() {
    let (source, store) = (Cluster::new(1).await, Cluster::new(1).await);
    let key = store.credentials();
    put(&source, "key", "value").await;
    succeeds(&mut backup::command(&source, (store.endpoint(0), &key), "run --bucket backups"))
        .await;
    for status in [404, 429] {
        let (server, reads) = (store.endpoint(0).to_owned(), AtomicUsize::new(0));
        let proxy = serve(move |request| {
            let is_refused = request.head.starts_with("GET /backups/")
                && reads.fetch_add(1, Ordering::Relaxed) < 3;
            let server = server.clone();
            async move {
                if is_refused { refusal(status) } else { disguised(request.send(&server).await) }
            }
        });
        succeeds(&mut backup::command(&source, (&proxy.await, &key), "verify --bucket backups"))
            .await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn another_kind_of_store_that_keeps_odd_names_apart_gets_them_and_their_deletes() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    let (store, _) = withholding(&copy, "nothing".into(), disguised).await;
    let odd = "/a a/ a//b a/./b a/../b a\\b a/b/c .uploads/a a.versions/b";
    put(&source, "a a/b b", "plain").await;
    put(&source, odd, "odd").await;
    let mut once = command_through(&source, (&store, &copy), "--once");
    succeeds(&mut once).await;
    assert_copied(&source, &copy).await;

    put(&copy, ".shardwright-probe/of-a-killed-run", "").await;
    for key in odd.split(' ') {
        source.client().delete(BUCKET, key).await.unwrap();
    }
    succeeds(&mut once).await;
    assert_copied(&source, &copy).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_that_a_store_leaves_out_of_its_listings_for_no_known_reason_is_named() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    let server = copy.endpoint(0).to_owned();
    let hide = move |request: Request| {
        let server = server.clone();
        async move {
            let answer = String::from_utf8(disguised(request.send(&server).await)).unwrap();
            answer.replace("<Key>Upper<", "<Key>upper<").into_bytes()
        }
    };
    put(&source, "Upper lower", "value").await;
    let said = fails(&mut command_through(&source, (&serve(hide).await, &copy), "--once")).await;
    assert!(said.contains("\"Upper\"") && said.contains("does not list it"), "{said}");
    assert_eq!(tags(&copy.client(), BUCKET).await.len(), 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_object_whose_tags_the_store_drops_is_sent_once_and_holds_the_position_back() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    let (server, puts) = (copy.endpoint(0).to_owned(), Arc::new(AtomicUsize::new(0)));
    let (counted, copy_client) = (puts.clone(), copy.client());
    let proxy = serve(move |request: Request| {
        let (server, client) = (server.clone(), copy_client.clone());
        let is_put = request.head.starts_with(&format!("PUT /{BUCKET}/tagged "));
        counted.fetch_add(is_put.into(), Ordering::Relaxed);
        async move {
            let answer = request.send(&server).await;
            if is_put {
                client.set_tags(BUCKET, "tagged", "null", "kept=1").await.unwrap();
            }
            disguised(answer)
        }
    })
    .await;
    succeeds(&mut command_through(&source, (&proxy, &copy), "--once")).await;
    assert_eq!(put_raw(&source, "tagged", b"x-amz-tagging: kept=1&lost=2\r\n").await, 200);
    let _mirror = start(&source, &mut command_through(&source, (&proxy, &copy), ""));
    eventually("three attempts", async || {
        let progress = std::fs::read(source.site.path("mirror/progress.json"))?;
        let progress: serde_json::Value = serde_json::from_slice(&progress)?;
        ensure!(progress["totals"]["failures"].as_u64() >= Some(3), "{progress}");
        ensure!(progress["pending_keys"] == 1, "{progress}");
        Ok(())
    })
    .await;
    assert_eq!(puts.load(Ordering::Relaxed), 1);
    source.client().set_tags(BUCKET, "tagged", "null", "kept=1").await.unwrap();
    caught_up(&source).await;
}
