//! A client that takes all it can of a server must not get anybody else's request refused. That
//! covers other keys, the key that signed the client's URLs, and that key's other URLs.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::{join_all, try_join_all};
use shardwright_client::{Config, CredentialKind, Grant, NewCredential, Right, SingleClient};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::sleep;

use super::honest::{keep_working, undisturbed};
use super::raw::{assert_status, begin, check_status, presigned, request, send};
use super::{store_long_keys, target_with_open_files};
use crate::harness::{BUCKET, Cluster, KIB, MIB, Shim, Value};

/// A connection that is replaced this often never lives long enough to be evicted as slow.
const BRIEFLY: Duration = Duration::from_millis(900);
const LONG: Duration = Duration::from_secs(25);
/// The sizes of an attacker's uploads and of honest ones, as large live writes and as bulk writes.
const LARGE_SIZES: [(usize, usize); 2] = [(8 * MIB, 6_000_000), (32 * MIB, 17_000_000)];

/// Keeps `count` connections open, each of which sends one of the `heads` and some of its body, and
/// then neither sends nor reads. Each is renewed after `lifetime`.
async fn stall(
    cluster: &Cluster,
    heads: &[String],
    count: usize,
    sent_bytes: usize,
    lifetime: Duration,
) {
    let body = &vec![0; sent_bytes];
    let attacker = async |number: usize| {
        sleep(BRIEFLY.mul_f64(number as f64 / count as f64)).await;
        loop {
            let pieces = [heads[number % heads.len()].as_bytes(), body];
            let _open = begin(cluster.endpoint(0), &pieces).await;
            sleep(lifetime).await;
        }
    };
    join_all((0..count).map(attacker)).await;
}

/// Does `honest` 40 times, beginning when the attack is under way. One failure fails the test.
async fn during<T>(attack: impl Future<Output = T>, honest: impl AsyncFn() -> Result<()>) {
    let rounds = async {
        sleep(Duration::from_secs(2)).await;
        keep_working(40, Duration::from_millis(100), honest).await;
    };
    tokio::select! {
        _ = attack => unreachable!("the attack never ends"),
        () = rounds => {}
    }
}

/// The HTTP heads of requests to `count` different presigned URLs. A number is appended to `line`.
fn urls(cluster: &Cluster, count: usize, line: &str, body_bytes: usize) -> Vec<String> {
    (0..count).map(|number| presigned(cluster, &format!("{line}{number}"), body_bytes)).collect()
}

fn uploads(cluster: &Cluster, count: usize, body_bytes: usize) -> Vec<String> {
    urls(cluster, count, &format!("PUT /{BUCKET}/stalled"), body_bytes)
}

async fn another_key(cluster: &Cluster) -> Config {
    let grant = Grant::everywhere(Right::Write);
    let wanted = NewCredential::new(CredentialKind::Key, grant);
    let made = cluster.at(0).create_credential(&wanted).await.unwrap();
    Config { access_key: made.id, secret_key: made.secret.0, ..cluster.credentials() }
}

async fn put(server: &SingleClient, bytes: usize) -> Result<()> {
    server.put(BUCKET, "honest", Value::fresh(bytes).bytes()).await?;
    Ok(())
}

async fn put_by_url(cluster: &Cluster, bytes: usize) -> Result<()> {
    check_status(&send(cluster, &format!("PUT /{BUCKET}/honest"), &"v".repeat(bytes)).await, 200)
}

#[tokio::test]
async fn stalled_uploads_to_two_urls_get_neither_their_key_nor_its_other_urls_refused() {
    let cluster = undisturbed(&[]).await;
    let (heads, server) = (uploads(&cluster, 2, 60_000), cluster.at(0));
    let attack = async {
        tokio::join!(
            stall(&cluster, &heads, 420, 59_000, LONG),
            stall(&cluster, &heads, 30, 59_000, BRIEFLY)
        )
    };
    during(attack, async || {
        put(&server, 500 * KIB).await?;
        put_by_url(&cluster, 500 * KIB).await?;
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn a_thousand_stalled_bulk_uploads_to_one_url_do_not_hold_up_other_bulk_writes() {
    for (stalled_bytes, honest_bytes) in LARGE_SIZES {
        let cluster = undisturbed(&[]).await;
        let other =
            SingleClient::single(cluster.endpoint(0), &another_key(&cluster).await).unwrap();
        let heads = uploads(&cluster, 1, stalled_bytes);
        during(stall(&cluster, &heads, 1000, 20 * KIB, LONG), async || {
            put(&other, honest_bytes).await?;
            put_by_url(&cluster, honest_bytes).await?;
            Ok(())
        })
        .await;
    }
}

#[tokio::test]
async fn stalled_parts_to_a_thousand_urls_do_not_hold_up_their_keys_writes_and_copies() {
    let cluster = undisturbed(&[]).await;
    let begun = send(&cluster, &format!("POST /{BUCKET}/parts?uploads="), "").await;
    let id = begun.split(['<', '>']).skip_while(|text| *text != "UploadId").nth(1).unwrap();
    let line = format!("PUT /{BUCKET}/parts?uploadId={id}&partNumber=1");
    let (heads, server) = (urls(&cluster, 1000, &line, 8 * MIB), cluster.at(0));
    during(stall(&cluster, &heads, 1000, 20 * KIB, LONG), async || {
        put(&server, 6_000_000).await?;
        let copy = request(&cluster, &format!("PUT /{BUCKET}/copy"));
        let copy = copy.header(&format!("x-amz-copy-source: {BUCKET}/honest"));
        let (status, answer) = copy.signed(&cluster.credentials()).send().await;
        ensure!(status == 200 && answer.contains("<CopyObjectResult"), "{answer}");
        Ok(())
    })
    .await;
}

/// An upload that is queued cannot be evicted as slow, since it is the server that keeps it waiting.
#[tokio::test]
async fn queued_bulk_uploads_of_two_keys_leave_memory_for_a_third() {
    for (stalled_bytes, honest_bytes) in LARGE_SIZES {
        let cluster = undisturbed(&[("write_memory_bytes", 32 * MIB)]).await;
        let mut queued = Vec::new();
        for _ in 0..2 {
            let upload = request(&cluster, &format!("PUT /{BUCKET}/stalled"));
            let head = upload.signed(&another_key(&cluster).await).head(stalled_bytes);
            // The first bytes get an upload its memory, and the next get it a place in the queue.
            let first = [head.as_bytes(), &[0; 16_000]];
            for _ in 0..18 {
                let sockets = join_all((0..100).map(|_| begin(cluster.endpoint(0), &first))).await;
                sleep(Duration::from_millis(50)).await;
                for mut socket in sockets {
                    socket.write_all(&[0; 1000]).await.ok();
                    queued.push(socket);
                }
            }
        }
        let server = cluster.at(0);
        during(std::future::pending::<()>(), async || put(&server, honest_bytes).await).await;
    }
}

#[tokio::test]
async fn segments_that_stall_after_admission_get_nobody_else_refused() {
    stall_segments(undisturbed(&[]).await).await;
}

/// The suite runs this alone, since other tests' syncs would hold up its own.
#[tokio::test]
async fn on_a_real_disk_stalled_segments_get_nobody_else_refused() {
    stall_segments(super::target().await).await;
}

/// Once it has sent 300 KiB, an upload counts as in flight, and has memory for all of its 4 MiB.
async fn stall_segments(cluster: Cluster) {
    let server = cluster.at(0);
    for (url_count, spares_other_urls) in [(2, true), (8, true), (200, false)] {
        let heads = uploads(&cluster, url_count, 4 * MIB);
        during(stall(&cluster, &heads, 200, 300 * KIB, BRIEFLY), async || {
            put(&server, 2 * MIB).await?;
            if spares_other_urls {
                put_by_url(&cluster, 2 * MIB).await?;
            }
            Ok(())
        })
        .await;
    }
}

#[tokio::test]
async fn a_token_and_a_key_that_stall_together_get_no_other_key_refused() {
    let cluster = undisturbed(&[]).await;
    let (server, line) = (cluster.at(0), format!("PUT /{BUCKET}/stalled"));
    let grant = Grant {
        buckets: Some([BUCKET.into()].into()),
        prefix: Some("stalled".into()),
        ..Grant::everywhere(Right::Write)
    };
    let wanted = NewCredential::new(CredentialKind::Token, grant);
    let token = server.create_credential(&wanted).await.unwrap().secret.0;
    let heads = [
        request(&cluster, &line).header(&format!("authorization: Bearer {token}")),
        request(&cluster, &line).signed(&another_key(&cluster).await),
    ];
    let heads = heads.map(|request| request.head(4 * MIB));
    let attack = stall(&cluster, &heads, 200, 300 * KIB, BRIEFLY);
    during(attack, async || put(&server, 2 * MIB).await).await;
}

#[tokio::test]
async fn unread_downloads_from_many_urls_get_none_of_their_keys_reads_refused() {
    let cluster = undisturbed(&[]).await;
    let writer = cluster.at(1);
    writer.put(BUCKET, "film", Value::fresh(32 * MIB).bytes()).await.unwrap();
    let heads = urls(&cluster, 1000, &format!("GET /{BUCKET}/film?response-content-type="), 0);
    during(stall(&cluster, &heads, 2000, 0, 3 * BRIEFLY), async || {
        // A new value is in no cache, so reading it has to pass admission control.
        put(&writer, 500 * KIB).await?;
        let read = || request(&cluster, &format!("GET /{BUCKET}/honest"));
        let reads = (0..8).map(|_| read().signed(&cluster.credentials()).send());
        for (status, answer) in join_all(reads).await {
            ensure!(status == 200, "{answer}");
        }
        Ok(())
    })
    .await;
}

/// Leaves 24 downloads of one key unread, while another key makes 20 small reads a second.
async fn read_beside_unread_downloads(tuning: &[(&str, usize)]) {
    let mut cluster = Cluster::new(3).await;
    cluster.client().put(BUCKET, "film", Value::fresh(32 * MIB).bytes()).await.unwrap();
    cluster.kill(&cluster.all());
    cluster.tune(&cluster.all(), tuning);
    Shim::new(&cluster).await.start_with_steady_syncs(&mut cluster);
    cluster.serving().await;

    let read = |range: String| {
        request(&cluster, &format!("GET /{BUCKET}/film")).header(&format!("range: bytes={range}"))
    };
    let greedy = another_key(&cluster).await;
    let head = |number: usize| read(format!("{}-", number * 4 * MIB)).signed(&greedy).head(0);
    let heads: Vec<_> = (0..7).map(head).collect();
    let read_later = async |number: usize| {
        sleep(Duration::from_millis(50) * number as u32).await;
        let range = format!("{}-{}", number * 64 * KIB, number * 64 * KIB + 16_000);
        read(range).signed(&cluster.credentials()).send().await
    };
    let honest = keep_working(1, Duration::ZERO, async || {
        for (status, answer) in join_all((0..120).map(read_later)).await {
            ensure!(status == 206, "{answer}");
        }
        Ok(())
    });
    tokio::select! {
        () = stall(&cluster, &heads, 24, 0, LONG) => unreachable!("the attack never ends"),
        () = honest => {}
    }
}

/// Slow fetches lower the limit on bytes in flight far below what the greedy key has already.
#[tokio::test]
async fn unread_downloads_on_a_slow_link_get_no_other_keys_reads_shed() {
    read_beside_unread_downloads(&[("link_mbit", 100)]).await;
}

/// A fetch keeps its memory for longer than another read may wait for some.
#[tokio::test]
async fn unread_downloads_on_a_slow_link_leave_memory_for_other_keys() {
    let tuning = [("link_mbit", 20), ("read_memory_bytes", 16 * MIB), ("queue_delay_ms", 5000)];
    read_beside_unread_downloads(&tuning).await;
}

#[tokio::test]
async fn unread_listings_and_logs_from_many_urls_get_none_of_their_keys_listings_refused() {
    let cluster = undisturbed(&[]).await;
    store_long_keys(&cluster, "\u{1}").await;
    let listings = urls(&cluster, 250, &format!("GET /{BUCKET}?max-keys=100"), 0);
    let followers = urls(&cluster, 250, "GET /shardwright/log?follow=true&limit=1000", 0);
    let (heads, server) = ([listings, followers].concat(), cluster.at(0));
    during(stall(&cluster, &heads, 500, 0, 3 * BRIEFLY), async || {
        try_join_all((0..6).map(|_| server.list_all(BUCKET, "honest"))).await?;
        Ok(())
    })
    .await;
}

/// The same head, for a connection that stays open after the answer.
fn keep_alive(head: String) -> String {
    head.replace("connection: close\r\n", "")
}

/// Sends the rest of a request whose answer has no body, and expects 200.
async fn finish(socket: &mut TcpStream, rest: &str) {
    socket.write_all(rest.as_bytes()).await.expect("the connection is still open");
    let mut answer = Vec::new();
    while !answer.ends_with(b"\r\n\r\n") {
        assert!(socket.read_buf(&mut answer).await.is_ok_and(|n| n > 0), "the server hung up");
    }
    assert_status(&String::from_utf8_lossy(&answer), 200);
}

/// Opens a connection for each head, and leaves it idle after the answer.
async fn leave_idle(cluster: &Cluster, heads: impl IntoIterator<Item = String>) -> Vec<TcpStream> {
    let mut sockets = Vec::new();
    for head in heads {
        let mut socket = begin(cluster.endpoint(0), &[]).await;
        finish(&mut socket, &keep_alive(head)).await;
        sockets.push(socket);
    }
    sockets
}

fn signed_head(cluster: &Cluster, line: &str, body_bytes: usize) -> String {
    keep_alive(request(cluster, line).signed(&cluster.credentials()).head(body_bytes))
}

#[tokio::test]
async fn viewers_with_many_urls_do_not_get_their_keys_encoders_disconnected() {
    let cluster = target_with_open_files(1024).await;
    let segment = signed_head(&cluster, &format!("PUT /{BUCKET}/segment"), 1) + "v";
    let mut encoders = leave_idle(&cluster, vec![segment.clone(); 50]).await;
    let line = format!("HEAD /{BUCKET}/segment?response-content-type=");
    let _viewers = leave_idle(&cluster, urls(&cluster, 1000, &line, 0)).await;
    for encoder in &mut encoders {
        finish(encoder, &segment).await;
    }
}

#[tokio::test]
async fn a_key_loses_its_idle_connections_before_one_that_carries_an_upload() {
    let cluster = target_with_open_files(1024).await;
    put(&cluster.at(0), 1).await.unwrap();
    let head = signed_head(&cluster, &format!("PUT /{BUCKET}/segment"), 2);
    let mut encoder = begin(cluster.endpoint(0), &[head.as_bytes(), b"v"]).await;
    // A request has one second before its connection can be evicted.
    sleep(Duration::from_secs(1)).await;
    let look = signed_head(&cluster, &format!("HEAD /{BUCKET}/honest"), 0);
    let _idle = leave_idle(&cluster, vec![look; 600]).await;
    finish(&mut encoder, "v").await;
}

#[tokio::test]
async fn keys_that_take_all_the_places_for_uploads_between_them_shut_nobody_out() {
    let cluster = &undisturbed(&[]).await;
    let admitted = async |key: &Config| {
        let put = request(cluster, &format!("PUT /{BUCKET}/key")).header("expect: 100-continue");
        let head = put.signed(key).head(1);
        let (mut socket, mut status) =
            (begin(cluster.endpoint(0), &[head.as_bytes()]).await, [0; 25]);
        socket.read_exact(&mut status).await.ok()?;
        status.starts_with(b"HTTP/1.1 100").then_some(socket)
    };
    let (honest, mut stalled) = (another_key(cluster).await, Vec::new());
    for key in join_all((0..8).map(|_| another_key(cluster))).await {
        loop {
            let more = Vec::from_iter(
                join_all((0..64).map(|_| admitted(&key))).await.into_iter().flatten(),
            );
            if more.is_empty() || stalled.len() > 4000 {
                break;
            }
            stalled.extend(more);
        }
    }
    assert!(stalled.len() >= 3072, "only {} have begun", stalled.len());
    finish(&mut admitted(&honest).await.expect("it was refused"), "v").await;
}
