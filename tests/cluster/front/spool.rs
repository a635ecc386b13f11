//! Writes whose encoders have hung up.

use std::process::Command;
use std::time::Duration;

use anyhow::{Context, ensure};
use rustix::process::Signal;
use shardwright_api::Refusal;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

use super::Origin;
use crate::harness::front::Front;
use crate::harness::{
    BUCKET, KIB, MIB, Request, Site, Value, eventually, expect_failure, shardwright,
};

#[tokio::test]
async fn segments_are_stored_once_though_the_leader_is_frozen_and_then_wakes() {
    let mut origin = Origin::new("").await;
    let leader = origin.cluster.leader().await;
    origin.cluster.pause(&[leader]);
    let mut values = Vec::new();
    while !origin.front.log().contains(origin.cluster.endpoint(leader)) || values.len() < 30 {
        let value = Value::fresh(if values.len() < 2 { 16 * MIB } else { KIB }).bytes();
        drop(origin.send(&origin.put(&format!("{}.ts", values.len()), &value)).await);
        values.push(value);
        if values.len() >= 30 {
            origin.front.until("stored_writes", values.len()).await;
        }
    }
    for (number, value) in values.iter().enumerate() {
        assert!(origin.stored(&format!("{number}.ts")).await.as_ref() == Some(value), "{number}");
    }

    // The first copies are ahead of these writes at that server.
    origin.cluster.resume(&[leader]);
    let woken = origin.cluster.at(leader);
    for _ in 0..10 {
        eventually("a write", async || Ok(woken.put(BUCKET, "other", "value").await?)).await;
    }
    assert_eq!(origin.logged().await.len(), values.len());
}

#[tokio::test]
async fn a_stream_outlasts_the_death_of_every_server_and_a_stop_and_keeps_its_order() {
    const VERSIONS: usize = 20;
    let mut origin = Origin::new("").await;
    // The front reads only so many writes ahead for a token that no server has accepted.
    drop(origin.send(&origin.put("first", b"x")).await);
    origin.front.until("stored_writes", 1).await;
    let all = origin.cluster.all();
    origin.cluster.pause(&all);
    // A playlist of N bytes is the Nth version, and names the segments up to `N.ts`.
    let writes = |channel: &str| {
        let pair = |number| {
            let segment = origin.put(&format!("{channel}/{number}.ts"), &vec![7; 300 * KIB]);
            [segment, origin.put(&format!("{channel}/index.m3u8"), &vec![b'x'; number])]
        };
        Vec::from_iter((1..=VERSIONS).flat_map(pair))
    };
    for write in writes("apart") {
        drop(origin.send(&write).await);
    }
    drop(origin.send(&writes("pipelined").concat()).await);
    origin.front.until("spooled_writes", 4 * VERSIONS).await;

    origin.cluster.kill(&all);
    origin.front.process.signal(Signal::TERM);
    eventually("the port to close", async || {
        ensure!(TcpStream::connect(&origin.front.address).await.is_err());
        Ok(())
    })
    .await;
    origin.cluster.start(&all);
    assert!(origin.front.process.exit().await.success());

    let puts = origin.logged().await;
    assert_eq!(puts.len(), 1 + 4 * VERSIONS);
    for channel in ["apart", "pipelined"] {
        let at = |name: &str, bytes| {
            puts.iter().position(|put| *put == (format!("{channel}/{name}"), bytes)).unwrap()
        };
        let playlists = Vec::from_iter((1..=VERSIONS).map(|version| at("index.m3u8", version)));
        assert!(playlists.is_sorted(), "a playlist has gone backwards: {puts:?}");
        for (playlist, number) in playlists.into_iter().zip(1..) {
            assert!(at(&format!("{number}.ts"), 300 * KIB) < playlist, "{number} in {puts:?}");
        }
    }
}

#[tokio::test]
async fn a_playlist_waits_for_the_arriving_segment_that_it_names_and_a_cut_one_is_not_stored() {
    let origin = Origin::new("").await;
    let [named, next] = ["1.ts", "2.ts"].map(|name| origin.put(name, &vec![7; MIB]));
    let mut encoder = origin.send(&named[..MIB]).await;
    let cut = origin.send(&next[..next.len() - 1]).await;
    origin.front.until("spooled_writes", 2).await;
    drop(origin.send(&origin.put("index.m3u8", b"#EXTM3U\n1.ts\n")).await);
    drop(origin.send(&origin.put("other/index.m3u8", b"#EXTM3U\n")).await);
    origin.front.until("stored_writes", 1).await;
    assert_eq!(origin.stored("index.m3u8").await, None);

    encoder.write_all(&named[MIB..]).await.unwrap();
    origin.front.until("stored_writes", 3).await;
    drop(cut);
    origin.front.until("failed_writes", 1).await;
    origin.front.until("spool_bytes", 0).await;
    let names = Vec::from_iter(origin.logged().await.into_iter().map(|(name, _)| name));
    assert_eq!(names, ["other/index.m3u8", "1.ts", "index.m3u8"]);
    assert!(origin.front.log().contains("live/2.ts"));
}

#[tokio::test]
async fn a_full_spool_holds_its_encoders_back_says_so_and_loses_nothing() {
    const WRITES: usize = 24;
    let mut origin = Origin::new("--spool 4M").await;
    let all = origin.cluster.all();
    origin.cluster.pause(&all);
    for number in 0..WRITES {
        let write = origin.put(&format!("{number}.ts"), &vec![number as u8; MIB]);
        let mut encoder = origin.send(&[]).await;
        tokio::spawn(async move { encoder.write_all(&write).await.unwrap() });
    }
    eventually("the spool to fill", async || {
        ensure!(origin.front.figure("held_back_writes").await >= WRITES - 4);
        Ok(())
    })
    .await;
    assert!(origin.front.figure("spool_bytes").await <= 4 * MIB);
    let (status, why) = Request::get(&origin.front.url("/shardwright/health")).send().await;
    assert!(status == 503 && why.contains("the spool is full"), "{why}");
    assert!(origin.front.log().contains("the spool is full"));

    origin.cluster.resume(&all);
    origin.front.until("stored_writes", WRITES).await;
    for number in 0..WRITES {
        assert!(origin.stored(&format!("{number}.ts")).await.unwrap() == vec![number as u8; MIB]);
    }

    // A value that is larger than the spool passes through it, with one attempt.
    let (value, bearer) =
        (Value::fresh(9 * MIB), format!("Authorization: Bearer {}", origin.token));
    eventually("a large write", async || {
        let put = Request::new("PUT", &origin.front.url(&format!("/{BUCKET}/live/large")));
        ensure!(put.header(&bearer).chunked(value.bytes()).send().await.0 == 200);
        Ok(())
    })
    .await;
    assert!(origin.stored("large").await == Some(value.bytes()));
}

/// A real server says this only of an upload that has lasted ten minutes, or a million other writes.
#[tokio::test]
async fn a_write_whose_id_is_too_old_gets_a_new_one_unless_it_may_have_taken_effect() {
    let site = Site::new(1).await;
    let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut command = shardwright(&format!("front --endpoints {}", server.local_addr().unwrap()));
    let front = Front::run(&site, command.env_remove("AWS_ACCESS_KEY_ID")).await;
    let next_id = async |status: u16, message: &str| loop {
        let (mut stream, _) = server.accept().await.unwrap();
        let mut head = String::new();
        while let (false, Ok(byte)) = (head.ends_with("\r\n\r"), stream.read_u8().await) {
            head.push(byte.into());
        }
        let Some(id) = head.lines().find(|line| line.starts_with("shardwright-write-id")) else {
            continue;
        };
        let answer = format!("HTTP/1.0 {status} -\r\n\r\n<Message>{message}</Message>");
        stream.write_all(answer.as_bytes()).await.unwrap();
        break id.to_owned();
    };
    let delete = || Request::new("DELETE", &front.url("/b/k")).header("Authorization: Bearer t");
    let too_late = Refusal::TooLate.to_string();

    let answer = tokio::spawn(delete().send());
    assert_ne!(next_id(503, &too_late).await, next_id(200, "").await);
    assert_eq!(answer.await.unwrap().0, 200);

    let answer = tokio::spawn(delete().send());
    assert_eq!(next_id(503, "there is no leader").await, next_id(503, &too_late).await);
    assert_eq!(answer.await.unwrap().0, 503);
}

#[tokio::test]
async fn a_spooled_segment_outlives_its_front() {
    let mut origin = Origin::new("").await;
    let all = origin.cluster.all();
    origin.cluster.kill(&all);
    drop(origin.send(&origin.put("1.ts", b"frames")).await);
    origin.front.until("spooled_writes", 1).await;
    origin.front.process.signal(Signal::KILL);
    origin.front = Front::start(&origin.cluster.site, "").await;
    origin.cluster.start(&all);
    origin.cluster.recovered().await;
    let verdict = origin.stored("1.ts").await.map(drop).context("the segment is missing");
    expect_failure("killed-front-loses-its-spool", "the segment is missing", verdict);
}

#[tokio::test]
async fn a_front_whose_terminal_closes_stores_its_spool_first() {
    let mut origin = Origin::new("").await;
    // The tests themselves may run under `nohup`.
    origin.run_front_under(Command::new("env").arg("--default-signal=HUP"), "").await;

    let all = origin.cluster.all();
    origin.cluster.kill(&all);
    drop(origin.send(&origin.put("1.ts", b"frames")).await);
    origin.front.until("spooled_writes", 1).await;
    // systemd ends a login's processes with both.
    origin.front.process.signal(Signal::HUP);
    origin.front.process.signal(Signal::TERM);
    origin.cluster.start(&all);
    assert!(origin.front.process.exit().await.success());
    assert_eq!(origin.stored("1.ts").await.unwrap(), "frames");
}

/// ffmpeg leaves each segment of a conversion to its kernel, and goes on to the next.
#[tokio::test]
async fn a_full_spool_loses_no_segment_though_more_wait_than_the_front_has_connections() {
    const SEGMENTS: usize = 200;
    let mut origin = Origin::new("").await;
    origin.run_front_under(Command::new("prlimit").arg("--nofile=400"), "--spool 1M").await;
    drop(origin.send(&origin.put("first", b"x")).await);
    origin.front.until("stored_writes", 1).await;
    let all = origin.cluster.all();
    origin.cluster.kill(&all);
    for number in 0..SEGMENTS {
        drop(origin.send(&origin.put(&format!("{number}.ts"), &[7; 48 * KIB])).await);
    }
    // A connection that had to make way would be gone by then.
    sleep(Duration::from_secs(3)).await;
    origin.cluster.start(&all);
    origin.front.until("stored_writes", SEGMENTS + 1).await;
}

#[tokio::test]
async fn no_segment_is_lost_at_the_limit_on_connections_though_the_spool_has_room() {
    const SEGMENTS: usize = 200;
    let mut origin = Origin::new("").await;
    origin.run_front_under(Command::new("prlimit").arg("--nofile=400"), "").await;
    let mut open = Vec::new();
    for number in 0..SEGMENTS {
        let mut start = origin.put(&format!("{number}.ts"), &[7; KIB]);
        let end = start.split_off(KIB);
        open.push((origin.send(&start).await, end));
    }
    // A connection that had to make way would be gone by then.
    sleep(Duration::from_secs(2)).await;
    for (mut stream, end) in open {
        stream.write_all(&end).await.unwrap();
    }
    origin.front.until("stored_writes", SEGMENTS).await;

    // Nor is one that nobody has read yet.
    origin.front.process.pause();
    for number in 0..SEGMENTS {
        drop(origin.send(&origin.put(&format!("{number}.ts"), &[8; KIB])).await);
    }
    origin.front.process.signal(Signal::CONT);
    origin.front.until("stored_writes", 2 * SEGMENTS).await;
}

#[tokio::test]
async fn unfinished_writes_with_a_wrong_token_keep_no_connection_from_others() {
    let mut origin = Origin::new("").await;
    origin.run_front_under(Command::new("prlimit").arg("--nofile=400"), "").await;
    let (token, mut open) = (std::mem::replace(&mut origin.token, "wrong".into()), Vec::new());
    for number in 0..200 {
        open.push(origin.send(&origin.put(&format!("{number}.ts"), &[7; KIB])[..KIB]).await);
    }
    origin.token = token;
    drop(origin.send(&origin.put("last.ts", b"x")).await);
    origin.front.until("stored_writes", 1).await;
}

#[tokio::test]
async fn idle_connections_make_way_though_encoders_have_over_half_of_them() {
    let mut origin = Origin::new("").await;
    origin.run_front_under(Command::new("prlimit").arg("--nofile=400"), "").await;
    let (mut uploads, mut idle) = (Vec::new(), Vec::new());
    for number in 0..70 {
        let mut start = origin.put(&format!("{number}.ts"), &[7; KIB]);
        let end = start.split_off(KIB);
        uploads.push((origin.send(&start).await, end));
    }
    origin.front.until("spooled_writes", uploads.len()).await;
    for _ in 0..200 {
        idle.push(origin.send(b"GET /shardwright/front HTTP/1.1\r\nHost: h\r\n\r\n").await);
    }
    drop(origin.send(&origin.put("last.ts", b"x")).await);
    origin.front.until("stored_writes", 1).await;
    for (stream, end) in &mut uploads {
        stream.write_all(end).await.unwrap();
    }
    origin.front.until("stored_writes", 1 + uploads.len()).await;
}

/// The client pipelines its segments on one connection, and sends its deletes on another.
#[tokio::test]
async fn a_put_that_a_full_spool_has_left_unread_does_not_undo_its_delete() {
    let mut origin = Origin::new("--spool 16M").await;
    let mut encoder = origin.send(&origin.put("0.ts", b"x")).await;
    origin.front.until("stored_writes", 1).await;
    origin.front.until("spooled_writes", 0).await;
    let all = origin.cluster.all();
    origin.cluster.pause(&all);
    let mut spooled = 0;
    while origin.front.figure("held_back_writes").await == 0 {
        spooled += 1;
        let put = origin.put(&format!("{spooled}.ts"), &vec![7; 64 * KIB]);
        encoder.write_all(&put).await.unwrap();
        eventually("the front to read it, or to be full", async || {
            let is_read = origin.front.figure("spooled_writes").await == spooled;
            ensure!(is_read || origin.front.figure("held_back_writes").await > 0);
            Ok(())
        })
        .await;
    }
    encoder.write_all(&origin.put("last.ts", b"x")).await.unwrap();
    let delete = format!(
        "DELETE /{BUCKET}/live/last.ts HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer {}\r\n\r\n",
        origin.token
    );
    drop(origin.send(delete.as_bytes()).await);
    origin.cluster.resume(&all);
    origin.front.until("failed_writes", 1).await;
    origin.front.until("stored_writes", spooled + 2).await;
    assert_eq!(origin.stored("last.ts").await, None);
    encoder.shutdown().await.unwrap();
    let mut answers = String::new();
    encoder.read_to_string(&mut answers).await.unwrap();
    let last = answers.rsplit("HTTP/1.1 ").next().unwrap();
    assert!(last.starts_with("409") && last.contains("pipelined"), "{last}");
}
