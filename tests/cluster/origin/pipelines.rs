//! An encoder's writes that lie behind one another on a connection never undo a later one on another connection.

use std::time::Duration;

use anyhow::{Context, ensure};
use rustix::process::Signal;
use shardwright_client::LogQuery;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::run;
use crate::harness::front::{Front, ffmpegs_put, send_to};
use crate::harness::{BUCKET, Cluster, PATIENCE, eventually, expect_failure};

const SEGMENTS: usize = 60;

fn delete(token: &str, name: &str) -> Vec<u8> {
    let rest = format!("Host: h\r\nAuthorization: Bearer {token}");
    format!("DELETE /{BUCKET}/live/{name} HTTP/1.1\r\n{rest}\r\n\r\n").into()
}

/// Pipelines puts, and then deletes one and replaces one on other connections. Returns the first connection.
async fn send_backlog_and_later_writes(address: &str, token: &str) -> TcpStream {
    let put = |number, value: &[u8]| ffmpegs_put(token, &format!("{number}.ts"), value);
    let mut puts = Vec::from_iter((1..=SEGMENTS).flat_map(|number| put(number, &[7; 400])));
    puts.extend(b"GET /shardwright/health HTTP/1.1\r\nHost: h\r\nConnection: close\r\n\r\n");
    let pipelined = send_to(address, &puts).await;
    for bytes in [delete(token, &format!("{}.ts", SEGMENTS - 1)), put(SEGMENTS, b"later")] {
        send_to(address, &bytes).await;
    }
    pipelined
}

/// Nobody can tell whether the last two puts were sent before the other writes of their keys.
async fn assert_only_the_crossed_puts_are_refused(cluster: &Cluster, mut pipelined: TcpStream) {
    let mut answers = String::new();
    timeout(PATIENCE, pipelined.read_to_string(&mut answers)).await.unwrap().unwrap();
    let statuses = Vec::from_iter(answers.split("HTTP/1.1 ").skip(1).map(|answer| &answer[..3]));
    assert_eq!(statuses[..SEGMENTS], [vec!["200"; SEGMENTS - 2], vec!["409"; 2]].concat());
    let [deleted, replaced] = [SEGMENTS - 1, SEGMENTS].map(|number| format!("live/{number}.ts"));
    for key in [&deleted, &replaced] {
        until_written(cluster, key, 1).await;
    }
    assert!(cluster.client().head(BUCKET, &deleted).await.unwrap().is_none());
    assert_eq!(cluster.client().get(BUCKET, &replaced).await.unwrap().unwrap().bytes, "later");
}

async fn until_written(cluster: &Cluster, key: &str, times: usize) {
    eventually(key, async || {
        let lines = cluster.client().read_log(LogQuery::from(1)).await?;
        let count = lines.iter().filter(|line| line.key.as_deref() == Some(key)).count();
        ensure!(count == times, "the log has {count}");
        Ok(())
    })
    .await;
}

/// Begins a put, and returns once the server waits for its body.
async fn open_put(address: &str, token: &str, name: &str) -> TcpStream {
    let head = format!(
        "PUT /{BUCKET}/live/{name} HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer {token}\r\n\
         Transfer-Encoding: chunked\r\nExpect: 100-continue\r\nConnection: close\r\n\r\n"
    );
    let mut put = send_to(address, head.as_bytes()).await;
    put.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).await.unwrap();
    put
}

/// The first of the pipelined puts waits 15 s for one that stays open.
#[tokio::test]
async fn pipelined_writes_keep_their_places_however_long_they_are_held_up() {
    let cluster = Cluster::new(1).await;
    let token = run(&cluster, &format!("token create --bucket {BUCKET} --prefix live/")).await;
    let _open = open_put(cluster.endpoint(0), &token, "2.ts").await;
    let pipelined = send_backlog_and_later_writes(cluster.endpoint(0), &token).await;
    send_to(cluster.endpoint(0), &ffmpegs_put(&token, "a.m3u8", b"#EXTM3U\n")).await;

    assert_only_the_crossed_puts_are_refused(&cluster, pipelined).await;
    until_written(&cluster, "live/a.m3u8", 1).await;
    let client = cluster.client();
    let lines = client.read_log(LogQuery::from(1)).await.unwrap();
    assert_eq!(lines.iter().rev().find_map(|line| line.key.as_deref()), Some("live/a.m3u8"));
}

/// The delete may have come after all the other connection's puts, which may have come after the delete.
#[tokio::test]
async fn two_backlogs_that_write_one_key_do_not_wait_for_each_other() {
    let mut cluster = Cluster::new(1).await;
    let token = run(&cluster, &format!("token create --bucket {BUCKET} --prefix live/")).await;
    let put = |name| ffmpegs_put(&token, name, b"x");
    cluster.pause(&[0]);
    for last in ["last-1", "last-2"] {
        let writes = [put("a.ts"), delete(&token, "a.ts")].concat().repeat(SEGMENTS);
        send_to(cluster.endpoint(0), &[writes, put(last)].concat()).await;
    }
    cluster.resume(&[0]);
    until_written(&cluster, "live/last-1", 1).await;
    until_written(&cluster, "live/last-2", 1).await;
}

#[tokio::test]
async fn a_backlog_that_never_ends_does_not_hold_a_delete_up_for_ever() {
    let cluster = Cluster::new(1).await;
    let token = run(&cluster, &format!("token create --bucket {BUCKET} --prefix live/")).await;
    let mut busy = send_to(cluster.endpoint(0), &ffmpegs_put(&token, "old.ts", b"x")).await;
    let puts = ffmpegs_put(&token, "busy.ts", &[7; 256 << 10]).repeat(16);
    busy.write_all(&puts).await.unwrap();
    let mut deleter = send_to(cluster.endpoint(0), &delete(&token, "old.ts")).await;
    let mut status = [0; 12];
    tokio::select! {
        () = async { loop { busy.write_all(&puts).await.unwrap() } } => {}
        read = timeout(PATIENCE, deleter.read_exact(&mut status)) => assert!(read.unwrap().is_ok()),
    }
    assert_eq!(&status, b"HTTP/1.1 204");
}

#[tokio::test]
async fn a_pipelined_put_does_not_undo_a_write_on_another_connection() {
    let mut cluster = Cluster::new(1).await;
    let token = run(&cluster, &format!("token create --bucket {BUCKET} --prefix live/")).await;
    cluster.pause(&[0]);
    let pipelined = send_backlog_and_later_writes(cluster.endpoint(0), &token).await;
    cluster.resume(&[0]);

    assert_only_the_crossed_puts_are_refused(&cluster, pipelined).await;
}

#[tokio::test]
async fn an_earlier_put_that_stays_open_for_long_does_not_empty_a_recording() {
    let cluster = Cluster::new(1).await;
    let token = run(&cluster, &format!("token create --bucket {BUCKET} --prefix live/")).await;
    let mut empty = open_put(cluster.endpoint(0), &token, "a.ts").await;
    send_to(cluster.endpoint(0), &ffmpegs_put(&token, "a.ts", b"whole")).await;
    let is_whole = async || {
        ensure!(
            cluster.client().get(BUCKET, "live/a.ts").await?.is_some_and(|it| it.bytes == "whole")
        );
        Ok(())
    };
    eventually("the recording", is_whole).await;

    _ = empty.write_all(b"0\r\n\r\n").await;
    _ = empty.read_to_end(&mut Vec::new()).await;
    is_whole().await.unwrap();
}

/// How a client sends a write for which it awaits no answer.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    New,
    Kept,
    /// Behind another write, on a kept connection.
    Pipelined,
    /// On a new connection, on which another write follows after the last put.
    Followed,
    /// On a connection that was opened before the first put's, and has not been used.
    Unused,
}

pub(super) async fn next_status(stream: &mut (impl AsyncRead + Unpin)) -> u16 {
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        head.push(timeout(PATIENCE, stream.read_u8()).await.unwrap().unwrap());
    }
    str::from_utf8(&head[9..12]).unwrap().parse().unwrap()
}

/// Puts a key twice in each pair of ways while the receiver is frozen, alone and behind other new connections.
async fn assert_last_puts_stay(mut cluster: Cluster, mut front: Option<Front>) {
    use Way::{Followed, Kept, New, Pipelined, Unused};
    let token = run(&cluster, &format!("token create --bucket {BUCKET} --prefix live/")).await;
    let address = front.as_ref().map_or(cluster.endpoint(0), |it| &it.address).to_owned();
    let rows = [
        [New, New],
        [Kept, Kept],
        [Kept, New],
        [Pipelined, New],
        [New, Pipelined],
        [New, Kept],
        [Followed, Kept],
        [New, Unused],
    ];
    for (ways, others) in rows.into_iter().flat_map(|ways| [(ways, 0), (ways, 200)]) {
        let name = format!("{:?}-{:?}-{others}.ts", ways[0], ways[1]);
        let (mut kept, mut crowd, mut sent) = (Vec::new(), Vec::new(), Vec::new());
        for _ in ways {
            kept.push(send_to(&address, &ffmpegs_put(&token, "used.ts", b"x")).await);
            assert_eq!(next_status(kept.last_mut().unwrap()).await, 200);
        }
        match &mut front {
            Some(front) => front.process.pause(),
            None => cluster.pause(&[0]),
        }
        for _ in 0..others {
            crowd.push(
                send_to(&address, b"GET /shardwright/health HTTP/1.1\r\nHost: h\r\n\r\n").await,
            );
        }
        if ways[1] == Unused {
            kept.push(send_to(&address, b"").await);
        }
        for (way, value) in ways.into_iter().zip(["first", "last"]) {
            let mut stream = if matches!(way, New | Followed) {
                send_to(&address, b"").await
            } else {
                kept.pop().unwrap()
            };
            let ahead = (way == Pipelined).then(|| ffmpegs_put(&token, "ahead.ts", b"x"));
            let put = ffmpegs_put(&token, &name, value.as_bytes());
            stream.write_all(&[ahead.unwrap_or_default(), put].concat()).await.unwrap();
            sent.push((way, value, stream));
        }
        if let (Followed, _, stream) = &mut sent[0] {
            stream.write_all(&ffmpegs_put(&token, "behind.ts", b"x")).await.unwrap();
        }
        match &mut front {
            Some(front) => front.process.signal(Signal::CONT),
            None => cluster.resume(&[0]),
        }

        let mut last_stored = None;
        for (way, value, mut stream) in sent {
            if way == Pipelined {
                assert_eq!(next_status(&mut stream).await, 200, "{name}");
            }
            match next_status(&mut stream).await {
                200 => last_stored = Some(value),
                status => assert!(
                    matches!((way, status), (Pipelined | Followed, 409)),
                    "{name}: {status}"
                ),
            }
        }
        let stored = cluster.client().get(BUCKET, &format!("live/{name}")).await.unwrap();
        assert_eq!(stored.unwrap().bytes, last_stored.unwrap(), "{name}");
    }
}

#[tokio::test]
async fn a_frozen_server_keeps_the_last_put_whatever_connections_carry_the_puts() {
    assert_last_puts_stay(Cluster::new(1).await, None).await;
}

#[tokio::test]
async fn a_frozen_front_keeps_the_last_put_whatever_connections_carry_the_puts() {
    let cluster = Cluster::new(1).await;
    let front = Front::start(&cluster.site, "").await;
    assert_last_puts_stay(cluster, Some(front)).await;
}

#[tokio::test]
async fn puts_that_are_well_apart_keep_their_order_though_their_connections_close_in_another() {
    let mut cluster = Cluster::new(1).await;
    let token = run(&cluster, &format!("token create --bucket {BUCKET} --prefix live/")).await;
    for (name, closes_both) in [("1.ts", false), ("2.ts", true)] {
        cluster.pause(&[0]);
        let mut unused = send_to(cluster.endpoint(0), b"").await;
        let first = send_to(cluster.endpoint(0), &ffmpegs_put(&token, name, b"first")).await;
        sleep(Duration::from_millis(400)).await;
        unused.write_all(&ffmpegs_put(&token, name, b"last")).await.unwrap();
        let _open = (!closes_both).then_some(unused);
        drop(first);
        cluster.resume(&[0]);

        let key = format!("live/{name}");
        until_written(&cluster, &key, 2).await;
        assert_eq!(cluster.client().get(BUCKET, &key).await.unwrap().unwrap().bytes, "last");
    }
}

/// The first put's time of receipt becomes that of its close.
#[tokio::test]
async fn a_closed_put_does_not_undo_a_later_one_on_a_connection_that_was_opened_before() {
    let mut cluster = Cluster::new(1).await;
    let token = run(&cluster, &format!("token create --bucket {BUCKET} --prefix live/")).await;
    cluster.pause(&[0]);
    let mut unused = send_to(cluster.endpoint(0), b"").await;
    let first = send_to(cluster.endpoint(0), &ffmpegs_put(&token, "1.ts", b"first")).await;
    unused.write_all(&ffmpegs_put(&token, "1.ts", b"last")).await.unwrap();
    drop(first);
    cluster.resume(&[0]);

    until_written(&cluster, "live/1.ts", 2).await;
    let stored = cluster.client().get(BUCKET, "live/1.ts").await.unwrap().unwrap();
    let verdict = (stored.bytes == "last").then_some(()).context("the first put has stayed");
    expect_failure("close-hides-a-writes-time", "the first put has stayed", verdict);
}
