//! A client with a narrow credential, or none, can neither exhaust a server nor lock others out.
//!
//! Each test attacks server 0. The honest requests are sent once, so one refusal fails the test.

mod deletes;
mod fairness;
mod honest;
mod listings;
mod raw;
mod rules;

use std::fs;
use std::process::Command;
use std::time::Duration;

use anyhow::Context;
use futures::future::join_all;
use futures::{StreamExt, stream};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use self::honest::{keep_working, undisturbed};
use self::raw::{assert_status, begin, exchange, presigned, request, send};
use crate::harness::{BUCKET, Cluster, KIB, MIB, PATIENCE, Value, eventually, files};

/// How far an attack may raise a server's peak memory. Each would take over twice this if nothing
/// bounded it.
const MAX_GROWTH_BYTES: usize = 500 * MIB;

/// Raises the limit on open files, since the attacker needs more sockets than the default allows.
pub fn allow_many_sockets() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
}

async fn target() -> Cluster {
    allow_many_sockets();
    Cluster::new(3).await
}

/// Server 0 may have only `limit` files open, and so accepts half as many connections.
async fn target_with_open_files(limit: usize) -> Cluster {
    allow_many_sockets();
    let mut cluster = Cluster::formatted(3).await;
    open_with_open_files(&mut cluster, limit).await;
    cluster
}

async fn open_with_open_files(cluster: &mut Cluster, limit: usize) {
    let (node, mut limited) = (cluster.command("node", 0), Command::new("sh"));
    limited.args(["-c", &format!(r#"ulimit -n {limit} && exec "$@""#), "sh"]);
    cluster.start_with(0, limited.arg(node.get_program()).args(node.get_args()));
    cluster.open().await;
}

pub fn peak_memory_bytes(cluster: &Cluster) -> usize {
    let status = fs::read_to_string(format!("/proc/{}/status", cluster.pid(0))).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    peak.trim_end_matches("kB").trim().parse::<usize>().unwrap() * KIB
}

#[track_caller]
fn assert_memory_is_bounded(cluster: &Cluster, before_bytes: usize) {
    let grown_bytes = peak_memory_bytes(cluster) - before_bytes;
    println!("the server's peak memory grew by {} MiB", grown_bytes / MIB);
    assert!(grown_bytes < MAX_GROWTH_BYTES, "it grew by {} MiB", grown_bytes / MIB);
}

#[tokio::test]
async fn idle_connections_leave_room_for_files_peers_and_new_clients() {
    allow_many_sockets();
    let mut cluster = Cluster::formatted(3).await;
    // With such small segments, every few writes need a new file.
    cluster.tune(&cluster.all(), &[("segment_bytes", 256 * KIB)]);
    open_with_open_files(&mut cluster, 512).await;

    let peer_port = format!("127.0.0.1:{}", cluster.site.port() + 3);
    let mut idle = Vec::new();
    for _ in 0..500 {
        idle.push(begin(cluster.endpoint(0), &[]).await);
        idle.push(begin(cluster.endpoint(0), &[b"GET / HTTP/1.1\r\n"]).await);
        idle.push(begin(&peer_port, &[]).await);
    }
    // From here on, a write needs server 0's disk and its new connections to server 1.
    cluster.kill(&[1, 2]);
    cluster.start(&[1]);
    for _ in 0..20 {
        let (bytes, client) = (Value::fresh(200 * KIB).bytes(), cluster.client_of(&[0]));
        client.put(BUCKET, "key", bytes.clone()).await.unwrap();
        assert!(client.get(BUCKET, "key").await.unwrap().unwrap().bytes == bytes);
    }
    assert!(!cluster.log(0).contains("Too many open files"));
}

/// Makes a request on one connection after another, sends `more` once its answer has begun, and
/// leaves it open. A server must have room for 16,384 of them beside 512 MiB of buffers for values.
async fn assert_takes_little_memory(head: impl Fn(&Cluster) -> String, more: &[u8]) {
    allow_many_sockets();
    let cluster = Cluster::new(1).await;
    let (head, mut open) = (head(&cluster), Vec::new());
    let mut peak_after = async |connections: usize| {
        for _ in 0..connections {
            let mut socket = begin(cluster.endpoint(0), &[head.as_bytes()]).await;
            socket.read_u8().await.unwrap();
            socket.write_all(more).await.ok();
            open.push(socket);
        }
        peak_memory_bytes(&cluster)
    };
    let before_bytes = peak_after(200).await;
    let each_bytes = peak_after(2000).await.saturating_sub(before_bytes) / 2000;
    println!("each connection takes {each_bytes} bytes");
    assert!(each_bytes * 16_384 <= 512 * MIB, "each connection takes {each_bytes} bytes");
}

#[tokio::test]
async fn connections_that_go_on_sending_after_their_last_answer_take_little_memory() {
    let head = |_: &Cluster| "GET / HTTP/1.1\r\nconnection: close\r\n\r\n".into();
    assert_takes_little_memory(head, &[0; 64 * KIB]).await;
}

#[tokio::test]
async fn followers_of_the_log_take_little_memory() {
    let cookie = format!("\r\ncookie: {}\r\n\r\n", "c".repeat(30_000));
    let head = |cluster: &Cluster| {
        presigned(cluster, "GET /shardwright/log?follow=true", 0).replace("\r\n\r\n", &cookie)
    };
    assert_takes_little_memory(head, &[]).await;
}

#[tokio::test]
async fn unfinished_xml_bodies_take_bounded_memory_and_keep_nobody_out() {
    let cluster = target().await;
    let (address, before_bytes) = (cluster.endpoint(0), peak_memory_bytes(&cluster));
    let head = presigned(&cluster, &format!("POST /{BUCKET}/k?uploadId=0000000000000001"), 4 * MIB);
    let unfinished = [head.as_bytes(), &vec![b' '; 4 * MIB - 1]];
    let _open = join_all((0..500).map(|_| begin(address, &unfinished))).await;

    let delete = "<Delete><Object><Key>k</Key></Object></Delete>";
    assert_status(&send(&cluster, &format!("POST /{BUCKET}?delete="), delete).await, 200);
    cluster.at(0).list_all(BUCKET, "").await.unwrap();
    // The kernel may have buffered the bodies, so the server needs time to read them.
    sleep(Duration::from_secs(3)).await;
    assert_memory_is_bounded(&cluster, before_bytes);
}

/// Stores enough long keys, made of `filler`, to fill one page of a listing.
async fn store_long_keys(cluster: &Cluster, filler: &str) {
    let client = cluster.client();
    let put = async |at| {
        client.put(BUCKET, &format!("{at:04}{}", filler.repeat(1000)), "").await.unwrap();
    };
    stream::iter(0..1000).for_each_concurrent(64, put).await;
}

/// Stores such keys, and sends the request `line` 300 times without reading the answers.
async fn leave_pages_unread(filler: &str, line: &str) {
    let cluster = target().await;
    let address = cluster.endpoint(0);
    store_long_keys(&cluster, filler).await;

    let (head, before_bytes) = (presigned(&cluster, line, 0), peak_memory_bytes(&cluster));
    let mut unread = Vec::new();
    for _ in 0..300 {
        unread.push(begin(address, &[head.as_bytes()]).await);
    }
    for socket in &unread {
        timeout(PATIENCE, socket.readable()).await.unwrap().unwrap();
    }
    assert_status(&send(&cluster, &format!("GET /{BUCKET}?list-type=2"), "").await, 200);
    assert_memory_is_bounded(&cluster, before_bytes);
}

#[tokio::test]
async fn unread_listings_take_bounded_memory_and_keep_nobody_out() {
    leave_pages_unread("\"", &format!("GET /{BUCKET}")).await;
}

#[tokio::test]
async fn unread_pages_of_the_log_take_bounded_memory_and_keep_nobody_out() {
    leave_pages_unread("\u{1}", "GET /shardwright/log?follow=true").await;
}

#[tokio::test]
async fn configuration_that_is_too_large_never_reaches_the_raft_log() {
    let cluster = target().await;
    let has_logged = |text: &str| {
        let files = files::under(&cluster.data_dir(0).join("raft")).into_iter().flat_map(fs::read);
        files.into_iter().any(|bytes| bytes.windows(text.len()).any(|at| at == text.as_bytes()))
    };
    let configure = async |kind: &str, document: String| {
        send(&cluster, &format!("PUT /{BUCKET}?{kind}="), &document).await
    };
    let lifecycle = |prefix: String| {
        format!(
            "<LifecycleConfiguration><Rule><Status>Enabled</Status><Prefix>{prefix}</Prefix>\
             <Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>"
        )
    };
    let cors = |origin: String| {
        format!(
            "<CORSConfiguration><CORSRule><AllowedMethod>GET</AllowedMethod>\
             <AllowedOrigin>{origin}</AllowedOrigin></CORSRule></CORSConfiguration>"
        )
    };
    // A server answers once a majority has the entry, which may be before its own log has it.
    let accept = async |word: &str| {
        assert_status(&configure("cors", cors(word.repeat(5000))).await, 200);
        let is_logged = async || has_logged(word).then_some(()).context("it is not in the log");
        eventually("the accepted configuration is logged", is_logged).await;
    };
    accept("accepted").await;
    // The smaller document would fit if the bucket had no other configuration.
    for repeats in [5000, 400_000] {
        assert_status(&configure("lifecycle", lifecycle("refused".repeat(repeats))).await, 400);
    }
    accept("followed").await;
    assert!(!has_logged("refusedrefused"));
}

#[tokio::test]
async fn a_malformed_body_is_not_copied_to_the_log_or_to_the_answer() {
    let cluster = target().await;
    let before_bytes = cluster.log(0).len();
    let garbage = format!("<Delete>{}", "é".repeat(2_000_000));
    for _ in 0..10 {
        let answer = send(&cluster, &format!("POST /{BUCKET}?delete="), &garbage).await;
        assert_status(&answer, 400);
    }
    let grown_bytes = cluster.log(0).len() - before_bytes;
    assert!(grown_bytes < 4 * KIB, "the log grew by {grown_bytes} bytes");

    let key = format!(r#"{{"kind":"{}"}}"#, "k".repeat(8000));
    let answer = send(&cluster, "POST /shardwright/keys", &key).await;
    assert_status(&answer, 400);
    assert!(answer.len() < 2 * KIB, "the answer has {} bytes", answer.len());
}

/// Sends all but the end of a 60 KB upload, and then a byte now and then so that it never stalls.
/// Whenever the server answers or hangs up, it starts again.
async fn upload_slowly(address: &str, head: &str) {
    loop {
        let mut socket = begin(address, &[head.as_bytes(), &[0; 59_000]]).await;
        while timeout(Duration::from_secs(2), socket.read(&mut [0])).await.is_err() {
            socket.write_all(b"x").await.ok();
        }
        sleep(Duration::from_millis(500)).await;
    }
}

/// Writes must succeed from the start of the attack, for longer than the attacker takes to come back.
async fn writes_go_on_during<T>(cluster: &Cluster, attack: impl Future<Output = T>) {
    let server = cluster.at(0);
    let honest = keep_working(60, Duration::from_millis(250), async || {
        server.put(BUCKET, "honest", Value::fresh(500 * KIB).bytes()).await?;
        Ok(())
    });
    tokio::select! {
        _ = attack => unreachable!("the attack never ends"),
        () = honest => {}
    }
}

#[tokio::test]
async fn two_thousand_slow_uploads_to_one_url_do_not_block_other_writes() {
    let cluster = undisturbed(&[]).await;
    let head = presigned(&cluster, &format!("PUT /{BUCKET}/slow"), 60_000);
    let attack = join_all((0..2000).map(|_| upload_slowly(cluster.endpoint(0), &head)));
    writes_go_on_during(&cluster, attack).await;
}

#[tokio::test]
async fn uploads_that_are_declared_and_never_sent_do_not_block_other_writes() {
    let cluster = undisturbed(&[]).await;
    let head = presigned(&cluster, &format!("PUT /{BUCKET}/never"), 4 * MIB);
    // Each attacker hangs up before it would count as slow.
    let attacker = async |delay_ms| {
        sleep(Duration::from_millis(delay_ms)).await;
        loop {
            let _open = begin(cluster.endpoint(0), &[head.as_bytes(), b"x"]).await;
            sleep(Duration::from_millis(900)).await;
        }
    };
    let before_bytes = peak_memory_bytes(&cluster);
    writes_go_on_during(&cluster, join_all((0..900).step_by(2).map(attacker))).await;
    assert_memory_is_bounded(&cluster, before_bytes);
}

#[tokio::test]
async fn bursts_of_uploads_that_are_never_sent_get_no_other_write_refused() {
    let cluster = undisturbed(&[]).await;
    let before_bytes = peak_memory_bytes(&cluster);
    let server = cluster.at(0);
    // The last size makes bulk writes, which have a queue of their own.
    for size in [4 * MIB, 8 * MIB, 32 * MIB] {
        let head = presigned(&cluster, &format!("PUT /{BUCKET}/never"), size);
        let unsent = [head.as_bytes(), b"x"];
        let attack = async {
            loop {
                let _open = join_all((0..1000).map(|_| begin(cluster.endpoint(0), &unsent))).await;
                sleep(Duration::from_millis(900)).await;
            }
        };
        let honest = keep_working(40, Duration::from_millis(100), async || {
            server.put(BUCKET, "honest", Value::fresh(size / 2 + KIB).bytes()).await?;
            Ok(())
        });
        tokio::select! {
            () = attack => unreachable!("the attack never ends"),
            () = honest => {}
        }
    }
    assert_memory_is_bounded(&cluster, before_bytes);
}

#[tokio::test]
async fn forged_requests_do_not_keep_the_memory_for_held_bodies() {
    let cluster = target().await;
    let (address, line) = (cluster.endpoint(0), format!("PUT /{BUCKET}/key"));
    let signed =
        |body: &[u8]| request(&cluster, &line).signed_with_body(&cluster.credentials(), body);
    // Each of these requests takes a quarter of the memory for bodies whose sender is not yet
    // verified.
    let forged = signed(b"some other body").head(64 * MIB);
    let unfinished = [forged.as_bytes(), &vec![0; 64 * MIB - 1]];
    let _open: Vec<TcpStream> = join_all((0..4).map(|_| begin(address, &unfinished))).await;

    let body = "v".repeat(20 * MIB);
    let honest = signed(body.as_bytes()).head(body.len()) + &body;
    assert_status(&exchange(address, &honest).await.unwrap(), 200);
}

#[tokio::test]
async fn the_work_of_a_preflight_is_bounded() {
    let cluster = target().await;
    let configure = async |patterns: usize| {
        let document = format!(
            "<CORSConfiguration><CORSRule><AllowedMethod>GET</AllowedMethod>\
             <AllowedOrigin>*</AllowedOrigin>{}<AllowedHeader>a</AllowedHeader>\
             </CORSRule></CORSConfiguration>",
            "<AllowedHeader>b</AllowedHeader>".repeat(patterns)
        );
        send(&cluster, &format!("PUT /{BUCKET}?cors="), &document).await
    };
    let preflight = async |names: usize| {
        let request = request(&cluster, &format!("OPTIONS /{BUCKET}/key"))
            .header("origin: o")
            .header("access-control-request-method: GET")
            .header(&format!("access-control-request-headers: {}", vec!["a"; names].join(",")));
        exchange(cluster.endpoint(0), &request.head(0)).await.unwrap()
    };
    // A preflight costs the number of patterns times the number of header names.
    assert_status(&configure(1900).await, 200);
    assert_status(&preflight(64).await, 200);
    assert_status(&preflight(15_000).await, 400);
    assert_status(&configure(15_000).await, 400);
}
