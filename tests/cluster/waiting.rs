//! Reads that wait for a put, through servers that vote (0 to 2) and that do not (3 to 5).
//!
//! Each read asks to wait for longer than a test's timeout, so any answer shows that it was woken.

use std::time::{Duration, Instant};

use anyhow::ensure;
use futures::future::join_all;
use rustix::process::Signal;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::task::JoinHandle;

use crate::faults::proxy::{Proxy, both_ways};
use crate::faults::{allow_open_files, wait_ms};
use crate::harness::monitoring::{total, two_sets_of_three};
use crate::harness::{
    BUCKET, Cluster, Load, PATIENCE, Request, eventually, fails, shardwright, succeeds,
};

const LONG_WAIT: &str = "Prefer: wait=300";

type Pending = JoinHandle<(u16, String)>;

async fn run(cluster: &Cluster, arguments: &str) -> String {
    succeeds(shardwright(arguments).arg("--cluster").arg(cluster.site.dir())).await
}

fn request(cluster: &Cluster, method: &str, id: usize, key: &str) -> Request {
    Request::new(method, &format!("http://{}/{BUCKET}/{key}", cluster.endpoint(id)))
}

fn signed_get(cluster: &Cluster, id: usize, key: &str) -> Request {
    request(cluster, "GET", id, key).signed(&cluster.credentials())
}

async fn until_waiting(cluster: &Cluster, ids: &[usize], count: usize) {
    eventually("reads to wait", async || {
        let waiting = total(cluster, ids, "waiting_reads").await;
        ensure!(waiting == count as u64, "{waiting} are waiting, not {count}");
        Ok(())
    })
    .await;
}

/// Sends one request to each of these servers, and returns once they all wait.
async fn begin(cluster: &Cluster, ids: &[usize], make: impl Fn(usize) -> Request) -> Vec<Pending> {
    let pending = ids.iter().map(|&id| tokio::spawn(make(id).send())).collect();
    until_waiting(cluster, ids, ids.len()).await;
    pending
}

async fn all_get(pending: Vec<Pending>, status: u16, text: &str) {
    for answer in join_all(pending).await {
        let answer = answer.unwrap();
        assert!(answer.0 == status && answer.1.contains(text), "{answer:?}");
    }
}

#[tokio::test]
async fn every_server_answers_a_waiting_read_once_its_key_is_put() {
    let cluster = &two_sets_of_three().await;
    let (all, client) = (cluster.all(), cluster.client());
    let get = |id| signed_get(cluster, id, "k").header(LONG_WAIT);
    let pending = begin(cluster, &all, get).await;
    let etag = cluster.at(4).put(BUCKET, "k", "first").await.unwrap().etag;
    all_get(pending, 200, "first").await;

    // Neither the same bytes nor a delete give the client anything new.
    let if_changed = format!("If-None-Match: {etag}");
    let pending = begin(cluster, &all, |id| get(id).header(&if_changed)).await;
    client.put(BUCKET, "k", "first").await.unwrap();
    client.delete(BUCKET, "k").await.unwrap();
    cluster.at(1).put(BUCKET, "k", "second").await.unwrap();
    all_get(pending, 200, "second").await;

    let head = |id| request(cluster, "HEAD", id, "h").signed(&cluster.credentials());
    let pending = begin(cluster, &all, |id| head(id).header(LONG_WAIT)).await;
    let copy = request(cluster, "PUT", 0, "h").header(&format!("x-amz-copy-source: {BUCKET}/k"));
    assert_eq!(copy.signed(&cluster.credentials()).send().await.0, 200);
    all_get(pending, 200, "").await;
}

#[tokio::test]
async fn a_read_gets_404_or_304_only_when_its_time_is_up() {
    let cluster = &two_sets_of_three().await;
    let etag = cluster.client().put(BUCKET, "k", "v").await.unwrap().etag;
    for id in [0, 3] {
        let unchanged = signed_get(cluster, id, "k").header(&format!("If-None-Match: {etag}"));
        for (get, status) in [(signed_get(cluster, id, "missing"), 404), (unchanged, 304)] {
            let began = Instant::now();
            assert_eq!(get.header("Prefer: wait=1").send().await.0, status);
            assert!(began.elapsed() >= Duration::from_secs(1));
        }
        // No other kind of request waits.
        let elsewhere = Request::get(&format!("http://{}/nowhere/k", cluster.endpoint(id)));
        for (get, status) in [
            (signed_get(cluster, id, "k"), 200),
            (signed_get(cluster, id, "k").header("If-Match: \"other\""), 412),
            (request(cluster, "GET", id, "missing"), 403),
            (elsewhere.signed(&cluster.credentials()), 404),
        ] {
            assert_eq!(get.header(LONG_WAIT).send().await.0, status);
        }
    }
}

#[tokio::test]
async fn a_bucket_can_have_its_reads_wait_unasked() {
    let cluster = &two_sets_of_three().await;
    let setting = async |id| {
        let url = format!("http://{}/{BUCKET}?wait", cluster.endpoint(id));
        Request::get(&url).signed(&cluster.credentials()).send().await.1
    };
    fails(&mut shardwright("bucket wait test 301s")).await;
    run(cluster, "bucket open test").await;
    run(cluster, "bucket wait test 300s").await;
    for id in cluster.all() {
        assert_eq!(setting(id).await.trim(), r#"{"seconds":300}"#);
    }
    let get = |id| request(cluster, "GET", id, "k");
    assert_eq!(get(5).header("Prefer: wait=0").send().await.0, 404);
    let pending = begin(cluster, &cluster.all(), get).await;
    cluster.client().put(BUCKET, "k", "frames").await.unwrap();
    all_get(pending, 200, "frames").await;

    run(cluster, "bucket wait test 0s").await;
    assert_eq!(setting(5).await.trim(), r#"{"seconds":0}"#);
    assert_eq!(request(cluster, "GET", 5, "missing").send().await.0, 404);
}

#[tokio::test]
async fn what_is_put_after_a_revocation_or_a_closing_does_not_reach_a_waiting_read() {
    let cluster = &two_sets_of_three().await;
    let (all, client) = (cluster.all(), cluster.client());
    let token = run(cluster, "token create --bucket test --prefix a --right read").await;
    let bearer = format!("Authorization: Bearer {}", token.trim());
    let get = |id, key| request(cluster, "GET", id, key).header(LONG_WAIT);
    let pending = begin(cluster, &all, |id| get(id, "a").header(&bearer)).await;
    client.revoke_credential(token.split('_').nth(1).unwrap()).await.unwrap();
    client.put(BUCKET, "a", "secret").await.unwrap();
    all_get(pending, 403, "revoked").await;

    run(cluster, "bucket open test").await;
    for &id in &all {
        eventually("the bucket to open", async || {
            ensure!(request(cluster, "GET", id, "b").send().await.0 == 404);
            Ok(())
        })
        .await;
    }
    let pending = begin(cluster, &all, |id| get(id, "b")).await;
    client.close_bucket(BUCKET).await.unwrap();
    client.put(BUCKET, "b", "secret").await.unwrap();
    all_get(pending, 403, "AccessDenied").await;
}

#[tokio::test]
async fn a_wait_ends_when_its_client_hangs_up_or_its_server_is_cut_off_or_stops() {
    let mut cluster = Cluster::formatted_sets(2, 3).await;
    let proxy = Proxy::new(&cluster).await;
    cluster.open().await;
    cluster.recovered().await;
    for id in [1, 5] {
        let get = |cluster: &Cluster| signed_get(cluster, id, "k").header(LONG_WAIT);
        let mut stream = TcpStream::connect(cluster.endpoint(id)).await.unwrap();
        stream.write_all(get(&cluster).head(0).as_bytes()).await.unwrap();
        until_waiting(&cluster, &[id], 1).await;
        drop(stream);
        until_waiting(&cluster, &[id], 0).await;

        let pending = begin(&cluster, &[id], |_| get(&cluster)).await;
        proxy.cut(both_ways(&[id], &cluster.all_but(&[id])));
        all_get(pending, 503, "ServiceUnavailable").await;
        proxy.cut([]);
        cluster.serving().await;

        let pending = begin(&cluster, &[id], |_| get(&cluster)).await;
        let mut process = cluster.release(&[id]).remove(0);
        process.signal(Signal::TERM);
        all_get(pending, 503, "stopping").await;
        assert!(process.exit().await.success());
        cluster.start(&[id]);
        cluster.recovered().await;
    }
}

/// Asks again after a 503, as any client would while servers fail.
async fn insist(make: impl Fn() -> Request) -> (u16, String) {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let answer = make().send().await;
        if answer.0 != 503 || Instant::now() > deadline {
            return answer;
        }
        wait_ms(20..80).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_waiting_read_misses_its_put_while_leaders_and_relays_crash_pause_and_are_cut_off() {
    const KEYS: usize = 20;
    let mut cluster = Cluster::formatted_sets(2, 3).await;
    let proxy = Proxy::new(&cluster).await;
    cluster.open().await;
    let load = Load::start(&cluster).await;
    for round in 0..6 {
        cluster.recovered().await;
        let victim = (cluster.leader().await + round % 2) % 3;
        let sound = cluster.all_but(&[victim]);
        let mut pending = Vec::new();
        for (&id, number) in sound.iter().flat_map(|id| (0..KEYS).map(move |number| (id, number))) {
            let url = format!("http://{}/{BUCKET}/{round}/{number}", cluster.endpoint(id));
            let key = cluster.credentials();
            let get = move || Request::get(&url).signed(&key).header(LONG_WAIT);
            pending.push(tokio::spawn(insist(get)));
        }
        until_waiting(&cluster, &sound, pending.len()).await;

        let (client, value) = (cluster.client_of(&sound), format!("round {round}"));
        for number in 0..KEYS {
            match (number == KEYS / 2).then_some(round / 2) {
                Some(0) => cluster.kill(&[victim]),
                Some(1) => cluster.pause(&[victim]),
                Some(_) => proxy.cut(both_ways(&[victim], &cluster.set(0))),
                None => {}
            }
            client.put(BUCKET, &format!("{round}/{number}"), value.clone()).await.unwrap();
        }
        all_get(pending, 200, &value).await;
        match round / 2 {
            0 => cluster.start(&[victim]),
            1 => cluster.resume(&[victim]),
            _ => proxy.cut([]),
        }
    }
    load.finish().await.check(&cluster.client()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stranger_who_fills_a_server_with_waiting_reads_displaces_only_its_own() {
    const OPEN_FILES: usize = 1024;
    allow_open_files(4 * OPEN_FILES);
    let mut cluster = Cluster::formatted(3).await;
    let node = cluster.command("node", 0);
    let mut limited = std::process::Command::new("sh");
    limited.args(["-c", &format!(r#"ulimit -n {OPEN_FILES} && exec "$@""#), "sh"]);
    limited.arg(node.get_program()).args(node.get_args());
    cluster.start_with(0, limited.env("TOKIO_WORKER_THREADS", "2"));
    cluster.open().await;
    cluster.at(0).open_bucket(BUCKET, &[String::new()]).await.unwrap();
    let pending = begin(&cluster, &[0], |id| signed_get(&cluster, id, "k").header(LONG_WAIT)).await;

    let mut flood = Vec::new();
    for number in 0..2 * OPEN_FILES {
        let get = request(&cluster, "GET", 0, &format!("never/{number}")).header(LONG_WAIT);
        let mut stream = TcpStream::connect(cluster.endpoint(0)).await.unwrap();
        let _may_be_closed_already = stream.write_all(get.head(0).as_bytes()).await;
        flood.push(stream);
    }
    cluster.client_of(&[0]).put(BUCKET, "k", "frames").await.unwrap();
    all_get(pending, 200, "frames").await;
}
