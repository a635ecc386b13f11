//! Where a balancer sends requests, and which it sends twice. The servers here are stand-ins that
//! record each request and fail on cue, which real ones cannot be made to do at an exact moment.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::ensure;
use rustix::process::Signal;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::{Balancer, Program, with_each_program};
use crate::harness::{KIB, MIB, Request, Site, eventually};

pub const SERVERS: usize = 5;
pub const TOKEN: &str = "Authorization: Bearer token";
pub const SIGNATURE: &str = "Authorization: AWS4-HMAC-SHA256 Credential=key/20270101/r/s3/aws4_request, \
    SignedHeaders=host, Signature=0";

with_each_program!(
    a_key_has_one_server_and_a_crowd_is_spread,
    only_reads_and_a_fronts_writes_are_sent_twice,
    a_write_that_is_cut_short_reaches_no_server_as_a_whole_one,
    a_write_that_no_server_has_received_goes_to_another,
    a_server_that_cannot_serve_is_left_out,
    a_write_that_is_arriving_outlasts_a_graceful_stop,
);

#[derive(Default)]
struct Record {
    /// Each request's server and head, apart from health checks and call-offs.
    requests: Vec<(usize, String)>,
    /// The paths of those.
    call_offs: Vec<String>,
    /// These servers answer everything with 503.
    unhealthy: BTreeSet<usize>,
    /// A server that is to hang up waits until this is `false`.
    are_failures_held_back: bool,
}

/// A server answers with its id. But it never answers a GET of `/b/popular`, and it hangs up on the
/// first request for any path under `/b/fatal/`. It has no room for the first two to a key `full`, and
/// tells all to a key `busy` to slow down.
async fn converse(id: usize, stream: TcpStream, record: Arc<Mutex<Record>>) -> Option<()> {
    let mut stream = BufReader::new(stream);
    loop {
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            stream.read_line(&mut head).await.ok().filter(|&read| read > 0)?;
        }
        let head = head.to_lowercase();
        if head.contains("\nexpect: 100-continue") {
            stream.write_all(b"HTTP/1.1 100 Continue\r\n\r\n").await.ok()?;
        }
        if let Some(length) = head.lines().find_map(|line| line.strip_prefix("content-length: ")) {
            stream.read_exact(&mut vec![0; length.parse().unwrap()]).await.ok()?;
        } else if head.contains("chunked") {
            let mut body = String::new();
            while !body.ends_with("0\r\n\r\n") {
                stream.read_line(&mut body).await.ok().filter(|&read| read > 0)?;
            }
        }
        let path = head.split(' ').nth(1)?;
        let is_busy = path.trim_end_matches(".ts").ends_with("/busy");
        let (status, is_fatal) = {
            let mut record = record.lock().unwrap();
            let calls_off = head.contains("\nx-shardwright-call-off:");
            if calls_off {
                record.call_offs.push(path.into());
            } else if path != "/shardwright/health" {
                record.requests.push((id, head.clone()));
            }
            let is_fatal =
                !calls_off && path.starts_with("/b/fatal/") && record.servers_of(path).len() == 1;
            let is_full = path.ends_with("/full") && record.servers_of(path).len() <= 2;
            let status = if is_full { 507 } else { 200 };
            (if record.unhealthy.contains(&id) || is_busy { 503 } else { status }, is_fatal)
        };
        if is_fatal {
            while record.lock().unwrap().are_failures_held_back {
                sleep(Duration::from_millis(10)).await;
            }
            return None;
        }
        if head.starts_with("get /b/popular ") {
            std::future::pending::<()>().await;
        }
        let body = if is_busy { "<Code>SlowDown</Code>".into() } else { id.to_string() };
        let answer = format!("HTTP/1.1 {status} -\r\ncontent-length: {}\r\n\r\n{body}", body.len());
        stream.write_all(answer.as_bytes()).await.ok()?;
    }
}

impl Record {
    fn write_ids_of(&self, path: &str) -> Vec<String> {
        let heads = self.requests.iter().filter(|(_, head)| head.split(' ').nth(1) == Some(path));
        let lines = heads.flat_map(|(_, head)| head.lines());
        lines.filter(|line| line.starts_with("shardwright-write-id:")).map(Into::into).collect()
    }

    fn servers_of(&self, path: &str) -> Vec<usize> {
        let is_for_path = |head: &str| head.split(' ').nth(1) == Some(path);
        self.requests.iter().filter(|(_, head)| is_for_path(head)).map(|(id, _)| *id).collect()
    }
}

pub struct Stage {
    pub balancer: Balancer,
    program: Program,
    record: Arc<Mutex<Record>>,
    pub site: Site,
}

impl Stage {
    pub async fn new(program: Program, dead: &[usize]) -> Stage {
        Stage::of(SERVERS, program, dead).await
    }

    async fn of(servers: usize, program: Program, dead: &[usize]) -> Stage {
        let (site, record) = (Site::new(servers).await, Arc::<Mutex<Record>>::default());
        let mut nodes = Vec::new();
        for id in 0..servers {
            let endpoint = format!("127.0.0.1:{}", site.port() + id as u16);
            if !dead.contains(&id) {
                let (listener, record) =
                    (TcpListener::bind(&endpoint).await.unwrap(), record.clone());
                tokio::spawn(async move {
                    while let Ok((stream, _)) = listener.accept().await {
                        tokio::spawn(converse(id, stream, record.clone()));
                    }
                });
            }
            nodes.push(json!({ "id": id, "endpoint": endpoint }));
        }
        let file = json!({ "access_key": "", "secret_key": "", "nodes": nodes });
        std::fs::write(site.path("cluster.json"), file.to_string()).unwrap();
        let balancer = Balancer::start(program, &site, servers, "").await;
        Stage { balancer, program, record, site }
    }

    pub fn request(&self, method: &str, path: &str) -> Request {
        Request::new(method, &self.balancer.url(path)).header("x-amz-date: 20270101T000000Z")
    }

    pub fn servers_of(&self, path: &str) -> Vec<usize> {
        self.record.lock().unwrap().servers_of(path)
    }
}

async fn a_key_has_one_server_and_a_crowd_is_spread(program: Program) {
    let stage = Stage::new(program, &[]).await;
    let (mut used, mut kept_together) = (BTreeSet::new(), 0);
    for path in (0..100).map(|number| format!("/b/{number}.ts")) {
        let written =
            stage.request("PUT", &path).header(program.credential()).chunked("value").send().await;
        let signed = stage.request("PUT", &path).header(SIGNATURE).send().await;
        let read = stage.request("GET", &format!("{path}?CMCD=bl%3D0")).send().await;
        kept_together += usize::from(signed == written && read == written);
        used.insert(written.1);
    }
    assert_eq!(used.len(), SERVERS);
    // HAProxy may still count a request that it has just answered, and so send the next elsewhere.
    // By chance alone, 4 keys would be kept together.
    assert!(kept_together >= 60, "{kept_together}");

    let write =
        async || stage.request("PUT", "/b/popular").header(program.credential()).send().await;
    let usual = write().await;
    let mut crowd = JoinSet::new();
    for count in 1..=200 {
        crowd.spawn(stage.request("GET", "/b/popular").send());
        while stage.servers_of("/b/popular").len() <= count {
            assert!(crowd.try_join_next().is_none(), "a request of the crowd was refused");
            tokio::task::yield_now().await;
        }
    }
    let servers = stage.servers_of("/b/popular");
    let load = |id| servers[1..].iter().filter(|&&server| server == id).count();
    let loads: Vec<_> = (0..SERVERS).map(load).collect();
    assert!(loads.iter().all(|&load| load <= 200 / SERVERS * 3 / 2 + 1), "{loads:?}");
    // nginx counts a write towards a server's load like any other request.
    if program != Program::Nginx {
        assert_eq!(write().await, usual, "the crowd has moved the key's writes");
    }

    stage.request("GET", "/b/who").header("X-Forwarded-For: 192.0.2.1").send().await;
    let (_, head) = stage.record.lock().unwrap().requests.pop().unwrap();
    let last = head.lines().rfind(|line| line.starts_with("x-forwarded-for")).unwrap();
    assert!(last.ends_with(" 127.0.0.1"), "{head}");
}

async fn only_reads_and_a_fronts_writes_are_sent_twice(program: Program) {
    let stage = Stage::new(program, &[]).await;
    // The front gives an id to every write that the servers can tell the copies of.
    let by_front = if program == Program::Front { 2 } else { 1 };
    let cases = [
        ("PUT", &[SIGNATURE][..], by_front),
        ("DELETE", &[SIGNATURE], by_front),
        ("POST", &[SIGNATURE], by_front),
        ("POST?uploads", &[TOKEN], 1),
        ("POST?a=b&upload%49d=1", &[TOKEN], 1),
        ("PUT?tagging", &[TOKEN], 1),
        ("DELETE?tagging", &[TOKEN], 1),
        ("PUT?a=b", &[TOKEN], 2),
        ("POST", &[TOKEN], 2),
        ("PUT", &[], 1),
        ("PUT", &[TOKEN, "If-None-Match: *"], 2),
        ("PUT", &[TOKEN, "If-Match: \"etag\""], 2),
        ("PUT", &[TOKEN, "x-amz-copy-source: b/k"], 1),
        ("PUT", &[TOKEN], 2),
        ("PUT", &[TOKEN, "Shardwright-Write-Id: 1 client 1"], 2),
        ("PUT", &["Authorization: Basic OnRva2Vu"], 2),
        ("DELETE", &[TOKEN], 2),
        ("GET", &[], 2),
    ];
    for (number, (method, headers, attempts)) in cases.into_iter().enumerate() {
        let is_refused = program != Program::Front && method != "GET" && headers != [SIGNATURE];
        let attempts = if is_refused { 0 } else { attempts };
        let (method, query) = method.split_at(method.find('?').unwrap_or(method.len()));
        let path = format!("/b/fatal/{number}{query}");
        let mut request = stage.request(method, &path);
        if method == "PUT" {
            request = request.chunked(vec![b'x'; if is_refused { 0 } else { 1500 * KIB }]);
        }
        let (status, _) = headers.iter().fold(request, |it, line| it.header(line)).send().await;
        let case = format!("{method} with {headers:?} got {status}");
        assert_eq!(stage.servers_of(&path).len(), attempts, "{case}");
        assert!([403..404, 500..600, 200..201][attempts].contains(&status), "{case}");
        if attempts == 2 && method != "GET" {
            let ids = stage.record.lock().unwrap().write_ids_of(&path);
            assert!(ids.len() == 2 && ids[0] == ids[1], "{ids:?}");
            assert_eq!(ids[0].ends_with(": 1 client 1"), headers.concat().contains("client"));
        }
        // nginx leaves out a server that has failed. Let all be back before the next one fails.
        let mut answering = BTreeSet::new();
        eventually("all servers", async || {
            for number in 0..100 {
                answering.insert(stage.request("GET", &format!("/b/{number}")).send().await);
            }
            ensure!(answering.len() == SERVERS);
            Ok(())
        })
        .await;
    }
    // Only a completion, two changes of tags and a copy can be called off.
    let call_offs = stage.record.lock().unwrap().call_offs.clone();
    let called_off = BTreeSet::from_iter(&call_offs).len();
    assert!(called_off <= 4 && call_offs.len() <= 2 * called_off, "{call_offs:?}");
}

#[tokio::test]
async fn a_front_repeats_a_write_whose_encoder_has_gone() {
    let stage = Stage::new(Program::Front, &[]).await;
    let send = async |path: &str| {
        let request = stage.request("PUT", path).header(TOKEN).head(1) + "x";
        let mut encoder = TcpStream::connect(&stage.balancer.address).await.unwrap();
        encoder.write_all(request.as_bytes()).await.unwrap();
        encoder
    };
    let attempts = async |path: &str, count: usize| {
        eventually("an attempt", async || {
            ensure!(stage.servers_of(path).len() == count);
            Ok(())
        })
        .await
    };

    // This encoder goes after its first server has the request, and before that server fails.
    stage.record.lock().unwrap().are_failures_held_back = true;
    let encoder = send("/b/fatal/unattended").await;
    attempts("/b/fatal/unattended", 1).await;
    drop(encoder);
    sleep(Duration::from_millis(200)).await;
    stage.record.lock().unwrap().are_failures_held_back = false;
    attempts("/b/fatal/unattended", 2).await;

    // Like ffmpeg, this one goes at once.
    drop(send("/b/fatal/hasty").await);
    attempts("/b/fatal/hasty", 2).await;
}

#[tokio::test]
async fn balancers_stop_repeating_reads_while_all_servers_say_slow_down() {
    for (program, suffix) in
        [Program::Haproxy, Program::Nginx].map(|it| [(it, ""), (it, ".ts")]).concat()
    {
        let (stage, path) = (Stage::new(program, &[]).await, format!("/b/busy{suffix}"));
        for _ in 0..200 {
            assert_eq!(stage.request("GET", &path).send().await.0, 503);
        }
        let attempts = stage.servers_of(&path).len();
        assert!((201..300).contains(&attempts), "{attempts} attempts were made at {path}");
    }
}

#[tokio::test]
async fn a_front_whose_budget_is_spent_tells_s3_clients_to_slow_down_but_no_encoder() {
    let stage = Stage::new(Program::Front, &[]).await;
    let encoders = tokio::spawn(stage.request("PUT", "/b/encoder/busy").header(TOKEN).send());
    let signed = |number| {
        let request = stage.request("PUT", &format!("/b/{number}/busy")).header(SIGNATURE);
        request.header("x-amz-content-sha256: UNSIGNED-PAYLOAD").send()
    };
    let mut answers = JoinSet::from_iter((0..40).map(signed));
    let (status, why) = answers.join_next().await.unwrap().unwrap();
    assert!(status == 503 && why.contains("SlowDown"), "{status} {why}");
    let attempts = stage.servers_of("/b/encoder/busy").len();
    eventually("the encoder's write to be sent again", async || {
        ensure!(stage.servers_of("/b/encoder/busy").len() > attempts + 1);
        Ok(())
    })
    .await;
    assert!(!encoders.is_finished());
}

#[tokio::test]
async fn a_front_sends_a_segment_of_16_mib_twice() {
    let stage = Stage::new(Program::Front, &[]).await;
    let post = stage.request("POST", "/b/fatal/large").header(TOKEN);
    assert_eq!(post.chunked(vec![b'x'; 16 * MIB]).send().await.0, 200);
    let ids = stage.record.lock().unwrap().write_ids_of("/b/fatal/large");
    assert!(ids.len() >= 2 && ids.iter().all(|id| *id == ids[0]), "{ids:?}");
}

#[tokio::test]
async fn haproxy_repeats_a_read_although_all_servers_have_since_failed_their_checks() {
    let stage = Stage::new(Program::Haproxy, &[]).await;
    let requests = [("GET", "/b/fatal/2.ts"), ("GET", "/b/fatal/3")];
    let have_had = async |attempts: usize| {
        for (_, path) in requests {
            ensure!(stage.servers_of(path).len() >= attempts, "{path}");
        }
        Ok(())
    };
    stage.record.lock().unwrap().are_failures_held_back = true;
    for (method, path) in requests {
        tokio::spawn(stage.request(method, path).header(TOKEN).send());
    }
    eventually("the first attempts", async || have_had(1).await).await;
    stage.record.lock().unwrap().unhealthy.extend(0..SERVERS);
    eventually("all checks to fail", async || {
        let log = std::fs::read_to_string(stage.site.path("balancer.log"))?;
        ensure!(log.contains("'checked' has no server"));
        Ok(())
    })
    .await;
    stage.record.lock().unwrap().are_failures_held_back = false;
    eventually("the second attempts", async || have_had(2).await).await;
}

#[tokio::test]
async fn haproxy_repeats_the_reads_that_are_connecting_when_a_frozen_server_dies() {
    let stage = Stage::new(Program::Haproxy, &[0]).await;
    for _ in 0..5 {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_reuseaddr(true).unwrap();
        socket.bind(([127, 0, 0, 1], stage.site.port()).into()).unwrap();
        // Its queue is soon full, and further connections then hang.
        let listener = socket.listen(1).unwrap();
        let next_check = async || loop {
            let (mut stream, _) = listener.accept().await.unwrap();
            if stream.read(&mut [0; KIB]).await.is_ok_and(|bytes| bytes > 0) {
                return stream;
            }
        };
        _ = next_check().await.write_all(b"HTTP/1.1 200 -\r\ncontent-length: 0\r\n\r\n").await;
        let unanswered = next_check().await;
        let read = |number| stage.request("GET", &format!("/b/{number}.ts")).send();
        let mut reads = JoinSet::from_iter((0..100).map(read));
        let mut frozen = Some((unanswered, listener));
        while let Some(answer) = reads.join_next().await {
            assert_eq!(answer.unwrap().0, 200);
            frozen.take_if(|_| reads.len() < 40);
        }
    }
}

async fn a_write_that_is_cut_short_reaches_no_server_as_a_whole_one(program: Program) {
    let stage = Stage::new(program, &[]).await;
    let head = format!(
        "PUT /b/cut HTTP/1.1\r\nhost: h\r\ntransfer-encoding: chunked\r\n{}",
        program.credential()
    );
    // The larger does not fit in nginx's memory.
    for bytes in [KIB, 3000 * KIB].repeat(10) {
        let mut encoder = TcpStream::connect(&stage.balancer.address).await.unwrap();
        let start = format!("{head}\r\n\r\n{bytes:x}\r\n{}\r\n", "x".repeat(bytes));
        encoder.write_all(start.as_bytes()).await.unwrap();
        sleep(Duration::from_millis(50)).await;
        encoder.shutdown().await.unwrap();
        _ = encoder.read_to_end(&mut Vec::new()).await;
    }
    let whole = stage
        .request("PUT", "/b/whole")
        .header(program.credential())
        .chunked(vec![b'x'; 3000 * KIB]);
    assert_eq!(whole.send().await.0, 200);
    assert_eq!(stage.servers_of("/b/cut"), [0; 0]);
}

/// Begins a write, and returns once the balancer waits for its body.
pub async fn begin_write(stage: &Stage, path: &str) -> BufReader<TcpStream> {
    let head = format!("PUT {path} HTTP/1.1\r\nhost: h\r\ntransfer-encoding: chunked");
    let head = format!("{head}\r\nexpect: 100-continue\r\n{}\r\n\r\n", stage.program.credential());
    let mut encoder = BufReader::new(TcpStream::connect(&stage.balancer.address).await.unwrap());
    encoder.write_all(head.as_bytes()).await.unwrap();
    let mut answer = String::new();
    encoder.read_line(&mut answer).await.unwrap();
    assert!(answer.starts_with("HTTP/1.1 100"), "{answer}");
    encoder
}

/// A reload stops the old process in this way.
pub async fn stop_gracefully(stage: &Stage) {
    stage.balancer.process.signal(match stage.program {
        Program::Haproxy => Signal::USR1,
        Program::Nginx => Signal::QUIT,
        Program::Front => Signal::TERM,
    });
    eventually("the port to close", async || {
        ensure!(TcpStream::connect(&stage.balancer.address).await.is_err());
        Ok(())
    })
    .await;
}

async fn a_write_that_is_arriving_outlasts_a_graceful_stop(program: Program) {
    let stage = Stage::new(program, &[]).await;
    let (mut encoder, mut answers) = (begin_write(&stage, "/b/open").await, String::new());
    stop_gracefully(&stage).await;
    encoder.write_all(b"1\r\nx\r\n0\r\n\r\n").await.unwrap();
    _ = encoder.read_to_string(&mut answers).await;
    assert!(!stage.servers_of("/b/open").is_empty(), "{answers}");
}

async fn a_write_that_no_server_has_received_goes_to_another(program: Program) {
    let stage = Stage::new(program, &[1, 2]).await;
    for number in 0..40 {
        let (path, credential) =
            (format!("/b/{number}"), [SIGNATURE, program.credential()][number % 2]);
        let (status, _) = stage.request("PUT", &path).header(credential).chunked("x").send().await;
        assert_eq!((status, stage.servers_of(&path).len()), (200, 1));
    }
}

#[tokio::test]
async fn nginx_finds_a_live_server_for_a_write_however_many_are_dead() {
    let stage = Stage::of(25, Program::Nginx, &Vec::from_iter(0..24)).await;
    for path in (0..10).map(|number| format!("/b/{number}")) {
        let (status, _) = stage.request("PUT", &path).header(SIGNATURE).chunked("x").send().await;
        assert_eq!((status, stage.servers_of(&path)), (200, vec![24]));
    }
}

async fn a_server_that_cannot_serve_is_left_out(program: Program) {
    let stage = Stage::new(program, &[]).await;
    let (_, usual) = stage.request("GET", "/b/key").send().await;
    let is_asked = async |id: usize| {
        stage.record.lock().unwrap().requests.clear();
        assert_eq!(stage.request("GET", "/b/key").send().await.0, 200);
        stage.servers_of("/b/key").contains(&id)
    };
    let usual = usual.parse().unwrap();
    stage.record.lock().unwrap().unhealthy.insert(usual);
    eventually("it to be left out", async || {
        ensure!(!is_asked(usual).await);
        Ok(())
    })
    .await;
    stage.record.lock().unwrap().unhealthy.clear();
    eventually("it to be taken back", async || {
        ensure!(is_asked(usual).await);
        Ok(())
    })
    .await;

    // In an election all servers fail their health checks. They must still be given requests.
    stage.record.lock().unwrap().unhealthy.extend(0..SERVERS);
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    for number in 0..3 {
        let path = format!("/b/election-{number}");
        // A front does not answer until a server has taken the write.
        tokio::spawn(stage.request("PUT", &path).header(program.credential()).send());
        eventually("an attempt", async || {
            ensure!(!stage.servers_of(&path).is_empty());
            Ok(())
        })
        .await;
    }
}
