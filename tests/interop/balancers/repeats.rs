//! Writes that need a second attempt, or whose encoder has gone, between a front and [stand-in servers](super::scripted).

use std::time::Duration;

use anyhow::ensure;
use tokio::io::AsyncWriteExt;
use tokio::time::sleep;

use super::scripted::{Stage, TOKEN, begin_write, stop_gracefully};
use super::{Program, Way, in_each_way};
use crate::harness::eventually;
use crate::harness::front::send_to;

const WRITES: usize = 20;

in_each_way!(a_refusal_is_not_passed_on_while_an_earlier_attempt_may_take_effect,);

#[tokio::test]
async fn pipelined_writes_are_passed_on_and_repeated_though_their_encoder_has_hung_up() {
    let stage = Stage::new(Program::Front, &[]).await;
    for (path, attempts) in [("/b/pipelined", WRITES), ("/b/fatal/pipelined", WRITES + 1)] {
        let put =
            format!("PUT {path} HTTP/1.1\r\nhost: h\r\ncontent-length: 1\r\n{TOKEN}\r\n\r\nx");
        send_to(&stage.balancer.address, put.repeat(WRITES).as_bytes()).await;
        have_arrived(&stage, path, attempts).await;
    }
}

async fn have_arrived(stage: &Stage, path: &str, least: usize) {
    eventually(path, async || {
        let count = stage.servers_of(path).len();
        ensure!(count >= least, "{count} of {least} have reached a server");
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_front_repeats_a_write_whose_server_fails_during_a_graceful_stop() {
    let stage = Stage::new(Program::Front, &[]).await;
    let paths = Vec::from_iter((0..60).map(|number| format!("/b/fatal/{number}")));
    let mut encoders = Vec::new();
    for path in &paths {
        encoders.push(begin_write(&stage, path).await);
    }
    stop_gracefully(&stage).await;
    for (number, mut encoder) in encoders.into_iter().enumerate() {
        if number == 40 {
            // A front that was told to stop has closed its port by then.
            sleep(Duration::from_secs(3)).await;
        }
        // Like ffmpeg, each goes at once.
        _ = encoder.write_all(b"1\r\nx\r\n0\r\n\r\n").await;
    }
    for path in &paths {
        have_arrived(&stage, path, 2).await;
    }
}

async fn a_refusal_is_not_passed_on_while_an_earlier_attempt_may_take_effect(way: Way) {
    let stage = Stage::new(Program::Front, &[]).await;
    let put =
        |path| way.request("PUT", &stage.balancer.url(path)).header(TOKEN).chunked("x").send();
    assert_eq!(put("/b/full").await.0, 507);
    // A front goes on until the write is settled, so that no later one can go first.
    assert_eq!(put("/b/fatal/full").await.0, 200);
    tokio::select! {
        answer = put("/b/fatal/busy") => panic!("{answer:?}"),
        () = have_arrived(&stage, "/b/fatal/busy", 12) => {}
    }
}
