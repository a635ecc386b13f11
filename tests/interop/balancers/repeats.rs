//! Writes that need a second attempt, or whose encoder has gone, before [stand-in servers](super::scripted).

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::encoders::answer_to;
use super::scripted::{SERVERS, SIGNATURE, Stage, TOKEN, begin_write, stop_gracefully};
use super::{Balancer, Program, Way, in_each_way, with_each_program};
use crate::harness::front::send_to;
use crate::harness::{Clocks, PATIENCE, Process, Request, eventually, expect_failure, within};

const WRITES: usize = 20;
/// What ffmpeg says with `-http_persistent`.
pub const PERSISTENT: &str = "User-Agent: Lavf/59\r\nConnection: keep-alive\r\nIcy-MetaData: 1\r\n";
/// How long an expected failure waits.
const MOMENT: Duration = Duration::from_secs(3);

in_each_way!(a_refusal_is_not_passed_on_while_an_earlier_attempt_may_take_effect,);

with_each_program!(
    ffmpegs_pipelined_writes_are_passed_on_and_repeated_though_it_has_hung_up,
    ffmpeg_4_gets_the_answer_that_it_waits_for,
);

async fn ffmpeg_4_gets_the_answer_that_it_waits_for(program: Program) {
    let stage = Stage::new(program, &[]).await;
    let mut encoder = send_to(&stage.balancer.address, b"").await;
    for _ in 0..3 {
        put_as_ffmpeg_4(&mut encoder).await.unwrap();
    }
}

async fn put_as_ffmpeg_4(encoder: &mut TcpStream) -> Result<()> {
    let puts = puts("/b/waiting", &PERSISTENT.replace("Lavf/59", "Lavf/58.76.100"));
    encoder.write_all(&puts[..puts.len() / WRITES]).await?;
    let mut answer = Vec::new();
    // Its body is one byte.
    while !answer.split_last().is_some_and(|(_, head): (_, &[u8])| head.ends_with(b"\r\n\r\n")) {
        answer.push(timeout(PATIENCE, encoder.read_u8()).await??);
    }
    ensure!(answer.starts_with(b"HTTP/1.1 200"));
    Ok(())
}

#[tokio::test]
async fn a_persistent_ffmpeg_outlasts_a_graceful_stop_of_nginx() {
    let stage = Stage::new(Program::Nginx, &[]).await;
    let mut encoder = send_to(&stage.balancer.address, b"").await;
    put_as_ffmpeg_4(&mut encoder).await.unwrap();
    stop_gracefully(&stage, Program::Nginx).await;
    let verdict = put_as_ffmpeg_4(&mut encoder).await.context("its connection has been closed");
    expect_failure("nginx-reload-cuts-persistent-encoder", "has been closed", verdict);
}

async fn ffmpegs_pipelined_writes_are_passed_on_and_repeated_though_it_has_hung_up(
    program: Program,
) {
    let stage = Stage::new(program, &[]).await;
    if program == Program::Haproxy {
        stage.balancer.until_own_front_is_used().await;
    }
    pipeline(&stage, "/b/fatal/pipelined", PERSISTENT).await;
    have_arrived(&stage, "/b/fatal/pipelined", WRITES + 1, PATIENCE).await.unwrap();
    pipeline(&stage, "/b/version-9", &PERSISTENT.replace("Lavf/59", "Lavf/63.1.100")).await;
    have_arrived(&stage, "/b/version-9", WRITES, PATIENCE).await.unwrap();
}

#[tokio::test]
async fn a_persistent_ffmpeg_outlasts_a_graceful_stop_of_haproxy_whose_front_then_stops_too() {
    let stage = Stage::new(Program::Haproxy, &[]).await;
    stage.balancer.until_own_front_is_used().await;
    let mut encoder = pipeline(&stage, "/b/before", PERSISTENT).await;
    have_arrived(&stage, "/b/before", WRITES, PATIENCE).await.unwrap();
    stop_gracefully(&stage, Program::Haproxy).await;
    stage.balancer.until_logged("front: stopping").await;
    // Any other front would have closed the connection by then.
    sleep(MOMENT).await;
    encoder.write_all(&puts("/b/fatal/after", PERSISTENT)).await.unwrap();
    drop(encoder);
    have_arrived(&stage, "/b/fatal/after", WRITES + 1, PATIENCE).await.unwrap();
    stage.balancer.until_logged("front: stopped").await;
}

#[tokio::test]
async fn a_connection_that_outlasts_a_reload_of_haproxy_gets_the_new_files_servers() {
    let stage = Stage::new(Program::Haproxy, &[]).await;
    stage.balancer.until_own_front_is_used().await;
    let mut encoder = pipeline(&stage, "/b/key", PERSISTENT).await;
    have_arrived(&stage, "/b/key", WRITES, PATIENCE).await.unwrap();

    let removed = stage.servers_of("/b/key")[0];
    let address = |id: usize| format!("127.0.0.1:{}", stage.site.port() + id as u16);
    let path = stage.site.path("balancer.conf");
    let file = fs::read_to_string(&path).unwrap();
    fs::write(&path, file.replace(&address(removed), &address(usize::from(removed == 0)))).unwrap();
    stage.balancer.until_master_takes_signals().await;
    stage.balancer.process.signal(Signal::USR2);
    eventually("the server to be left out", async || {
        let before = stage.servers_of("/b/key").len();
        encoder.write_all(&puts("/b/key", PERSISTENT)).await.unwrap();
        have_arrived(&stage, "/b/key", before + WRITES, PATIENCE).await.unwrap();
        ensure!(!stage.servers_of("/b/key")[before..].contains(&removed));
        Ok(())
    })
    .await;
    drop(encoder);
    stop_gracefully(&stage, Program::Haproxy).await;
    stage.balancer.until_logged("front: stopped").await;
}

#[tokio::test]
async fn a_reload_of_haproxy_with_other_domains_replaces_its_front() {
    let stage = Stage::new(Way::kept_alive(Program::Haproxy), &[]).await;
    let path = stage.site.path("balancer.conf");
    let file = fs::read_to_string(&path).unwrap();
    fs::write(&path, file.replace("--domains ", "--domains example.test,")).unwrap();
    stage.balancer.until_master_takes_signals().await;
    stage.balancer.process.signal(Signal::USR2);
    stage.balancer.until_logged("front: stopped").await;
    stage.balancer.until_own_front_is_used().await;
}

/// An HAProxy that has only just started, and whose front waits for a file `go`.
async fn with_late_front() -> (Stage, Balancer, Clocks) {
    let stage = Stage::new(Program::Front, &[]).await;
    let address = format!("127.0.0.1:{}", stage.site.more_ports(2 * SERVERS + 1, 1));
    let (balancer, clocks) = super::with_late_front(&stage.site, address, "").await;
    (stage, balancer, clocks)
}

#[tokio::test]
async fn haproxy_keeps_pipelined_writes_for_a_front_that_is_still_starting() {
    let (stage, balancer, _clocks) = with_late_front().await;
    send_to(&balancer.address, &puts("/b/early", PERSISTENT)).await;
    sleep(Duration::from_millis(300)).await;
    fs::write(stage.site.path("go"), "").unwrap();
    have_arrived(&stage, "/b/early", WRITES, PATIENCE).await.unwrap();
}

#[tokio::test]
async fn haproxy_carries_and_repeats_a_write_itself_if_its_front_does_not_start() {
    let (stage, balancer, _clocks) = with_late_front().await;
    let put = Request::new("PUT", &balancer.url("/b/fatal/early")).header(TOKEN).chunked("x");
    assert_eq!(put.send().await.0, 200);
    assert_eq!(stage.servers_of("/b/fatal/early").len(), 2);
}

#[tokio::test]
async fn haproxy_passes_a_connection_on_at_once_when_it_has_run_for_long() {
    let (stage, balancer, clocks) = with_late_front().await;
    fs::write(stage.site.path("go"), "").unwrap();
    clocks.set(0, 3600);
    timeout(PATIENCE, balancer.until_own_front_is_used()).await.unwrap();
}

#[tokio::test]
async fn haproxy_ends_although_it_adopts_its_front_as_a_containers_first_process() {
    let Stage { site, balancer, .. } = Stage::new(Program::Haproxy, &[]).await;
    let address = balancer.address.clone();
    let log = site.path("adopting.log");
    balancer.until_logged("front: listening").await;
    balancer.until_master_takes_signals().await;
    balancer.process.signal(Signal::TERM);
    balancer.until_logged("front: stopped").await;

    // 36 is PR_SET_CHILD_SUBREAPER.
    let adopt = "import ctypes, os, sys; ctypes.CDLL(None).prctl(36, 1); os.execvp('haproxy', sys.argv[1:])";
    let mut command = std::process::Command::new("python3");
    command
        .args(["-c", adopt, "haproxy", "-db", "-n", "1000", "-f"])
        .arg(site.path("balancer.conf"));
    let mut adopting = Balancer { address, process: Process::logged(&mut command, &log), log };
    adopting.until_logged("front: listening").await;
    adopting.until_master_takes_signals().await;
    adopting.process.signal(Signal::USR1);
    let ended = within(PATIENCE, async || adopting.process.ended().context("it runs")).await;
    ended.inspect_err(|_| adopting.process.signal(Signal::KILL)).unwrap();
}

/// In a container, the front would be killed with HAProxy.
#[tokio::test]
async fn a_graceful_stop_of_haproxy_waits_for_what_its_front_has_not_stored() {
    let mut stage = Stage::new(Way::kept_alive(Program::Haproxy), &[]).await;
    let mut encoder = pipeline(&stage, "/b/stored", PERSISTENT).await;
    have_arrived(&stage, "/b/stored", WRITES, PATIENCE).await.unwrap();
    stage.set_unhealthy(0..SERVERS);
    encoder.write_all(&puts("/b/spooled", PERSISTENT)).await.unwrap();
    encoder.shutdown().await.unwrap();
    have_arrived(&stage, "/b/spooled", 1, PATIENCE).await.unwrap();
    stop_gracefully(&stage, Program::Haproxy).await;
    sleep(MOMENT).await;
    assert_eq!(stage.balancer.process.ended(), None);
    stage.set_unhealthy(0..0);
    eventually("HAProxy's end", async || stage.balancer.process.ended().context("it runs")).await;
    assert!(stage.servers_of("/b/spooled").len() > WRITES);
}

#[tokio::test]
async fn haproxy_passes_on_pipelined_writes_while_its_front_is_down() {
    let stage = Stage::new(Way::HAPROXY_ALONE, &[]).await;
    stage.balancer.until_logged("own_front/front is DOWN").await;
    drops_pipelined_writes(&stage).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn haproxy_repeats_a_write_during_a_graceful_stop_while_its_front_is_down() {
    let stage = Stage::new(Way::HAPROXY_ALONE, &[]).await;
    stage.balancer.until_logged("own_front/front is DOWN").await;
    let verdict = repeats_while_stopping(&stage, Program::Haproxy, MOMENT).await;
    expect_failure("balancer-drops-pipelined-writes", "writes were sent", verdict);
}

#[tokio::test]
async fn haproxy_and_its_front_agree_on_a_keys_server() {
    let stage = Stage::new(Program::Haproxy, &[]).await;
    stage.balancer.until_own_front_is_used().await;
    let mut agreed = 0;
    for path in (0..100).map(|number| format!("/b/{number}.ts")) {
        let by_front = Request::new("PUT", &stage.balancer.url(&path)).header(TOKEN).send().await;
        agreed += usize::from(by_front == stage.request("PUT", &path).header(TOKEN).send().await);
    }
    // Either may leave out a server that is slow. By chance alone they would agree on 20.
    assert!(agreed >= 80, "{agreed}");
}

#[tokio::test]
async fn haproxy_repeats_no_signed_write_on_a_connection_that_it_has_passed_on() {
    let stage = Stage::new(Program::Haproxy, &[]).await;
    stage.balancer.until_own_front_is_used().await;
    let first = format!("DELETE /b/first HTTP/1.1\r\nhost: h\r\n{TOKEN}");
    let second = format!("DELETE /b/fatal/signed HTTP/1.1\r\nhost: h\r\n{SIGNATURE}");
    let rest = "x-amz-date: 20270101T000000Z\r\nconnection: close";
    let both = format!("{first}\r\n\r\n{second}\r\n{rest}\r\n\r\n");
    assert!(answer_to(&stage.balancer.address, &both).await.contains("HTTP/1.1 503"));
    assert_eq!(stage.servers_of("/b/fatal/signed").len(), 1);
}

#[tokio::test]
async fn pipelined_writes_are_passed_on_though_their_encoder_has_hung_up() {
    let bare = Stage::new(Program::Haproxy, &[]).await;
    bare.balancer.until_own_front_is_used().await;
    for stage in
        [bare, Stage::new(Program::Front, &[]).await, Stage::with_front(Program::Haproxy).await]
    {
        pipeline(&stage, "/b/pipelined", "").await;
        have_arrived(&stage, "/b/pipelined", WRITES, PATIENCE).await.unwrap();
    }
}

#[tokio::test]
async fn nginx_passes_on_any_clients_pipelined_writes() {
    drops_pipelined_writes(&Stage::new(Program::Nginx, &[]).await).await;
}

async fn drops_pipelined_writes(stage: &Stage) {
    pipeline(stage, "/b/pipelined", "").await;
    have_arrived(stage, "/b/pipelined", 1, PATIENCE).await.unwrap();
    let verdict = have_arrived(stage, "/b/pipelined", WRITES, MOMENT).await;
    expect_failure("balancer-drops-pipelined-writes", "have reached a server", verdict);
}

async fn pipeline(stage: &Stage, path: &str, headers: &str) -> TcpStream {
    send_to(&stage.balancer.address, &puts(path, headers)).await
}

fn puts(path: &str, headers: &str) -> Vec<u8> {
    let put = format!("PUT {path} HTTP/1.1\r\nhost: h\r\n{headers}content-length: 1\r\n{TOKEN}");
    format!("{put}\r\n\r\nx").repeat(WRITES).into()
}

async fn have_arrived(stage: &Stage, path: &str, least: usize, time: Duration) -> Result<()> {
    within(time, async || {
        let count = stage.servers_of(path).len();
        ensure!(count >= least, "{count} of {least} have reached a server");
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_front_repeats_a_write_whose_server_fails_during_a_graceful_stop() {
    let stage = Stage::new(Program::Front, &[]).await;
    repeats_while_stopping(&stage, Program::Front, PATIENCE).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn haproxy_repeats_a_write_whose_server_fails_during_a_graceful_stop() {
    let stage = Stage::with_front(Program::Haproxy).await;
    repeats_while_stopping(&stage, Program::Haproxy, PATIENCE).await.unwrap();

    let stage = Stage::new(Program::Haproxy, &[]).await;
    stage.balancer.until_own_front_is_used().await;
    repeats_while_stopping(&stage, Program::Haproxy, PATIENCE).await.unwrap();
}

async fn repeats_while_stopping(stage: &Stage, program: Program, time: Duration) -> Result<()> {
    let paths = Vec::from_iter((0..60).map(|number| format!("/b/fatal/{number}")));
    let mut encoders = Vec::new();
    for path in &paths {
        encoders.push(begin_write(stage, path).await);
    }
    stop_gracefully(stage, program).await;
    for (number, mut encoder) in encoders.into_iter().enumerate() {
        if number == 40 {
            // A front that was told to stop has closed its port by then.
            sleep(MOMENT).await;
        }
        // Like ffmpeg, each goes at once.
        _ = encoder.write_all(b"1\r\nx\r\n0\r\n\r\n").await;
    }
    within(time, async || {
        let sent = |times| paths.iter().filter(|it| stage.servers_of(it).len() >= times).count();
        ensure!(sent(2) == paths.len(), "{} writes were sent, and {} again", sent(1), sent(2));
        Ok(())
    })
    .await
}

async fn a_refusal_is_not_passed_on_while_an_earlier_attempt_may_take_effect(way: Way) {
    let stage = Stage::new(way, &[]).await;
    let put = async |path| stage.request("PUT", path).header(TOKEN).chunked("x").send().await.0;
    assert_eq!(put("/b/full").await, 507);
    // A front goes on until the write is settled, so that no later one can go first.
    assert_eq!(put("/b/fatal/full").await, if way.reaches_a_front() { 200 } else { 503 });
}

#[tokio::test]
async fn no_balancer_says_slow_down_while_an_earlier_attempt_may_take_effect() {
    let nginx = [Way::closing(Program::Nginx), Way::kept_alive(Program::Nginx)];
    for way in [[Way::closing(Program::Haproxy), Way::HAPROXY_ALONE], nginx].concat() {
        let stage = Stage::new(way, &[]).await;
        let (status, body) =
            stage.request("PUT", "/b/fatal/busy").header(TOKEN).chunked("x").send().await;
        assert!(status >= 500 && !body.contains("SlowDown"), "{status} {body}");
        assert!(stage.servers_of("/b/fatal/busy").len() > 1);
    }
    // HAProxy's front gives no answer, and goes on trying.
    let stage = Stage::new(Way::kept_alive(Program::Haproxy), &[]).await;
    let put = stage.request("PUT", "/b/fatal/busy").header(TOKEN).chunked("x");
    tokio::select! {
        answer = put.send() => panic!("{answer:?}"),
        attempts = have_arrived(&stage, "/b/fatal/busy", 12, PATIENCE) => attempts.unwrap(),
    }
}
