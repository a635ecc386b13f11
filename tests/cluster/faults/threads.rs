//! Faults under load on servers with a thread for each core. Those of most other tests have two.

use std::time::Duration;

use super::conclude;
use crate::harness::{Cluster, KIB};
use crate::history::{Mix, Recorder, Traffic};

const MIX: Mix = Mix {
    clients: 32,
    pause: Duration::from_millis(5),
    segment_bytes: 128 * KIB,
    segments_kept: 20,
    segment_share: 0.5,
};

#[tokio::test(flavor = "multi_thread")]
async fn three_servers_with_the_default_threads_keep_one_history_through_crashes_and_pauses() {
    crash_and_pause(3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn five_servers_with_the_default_threads_keep_one_history_through_crashes_and_pauses() {
    crash_and_pause(5).await;
}

async fn crash_and_pause(servers: usize) {
    let mut cluster = Cluster::formatted(servers).await;
    cluster.has_default_threads = true;
    cluster.open().await;
    let recorder = Recorder::new(&cluster, Duration::from_secs(3));
    let traffic = Traffic::start(&recorder, MIX);
    recorder.advance(300).await;

    let killed = cluster.leader_and_others(servers / 2).await;
    cluster.kill(&killed);
    recorder.advance(300).await;
    cluster.start(&killed);
    recorder.advance(300).await;

    let paused = cluster.leader_and_others(servers / 2).await;
    cluster.pause(&paused);
    recorder.advance(50).await;
    cluster.resume(&paused);
    recorder.advance(300).await;

    let all = cluster.all();
    cluster.kill(&all);
    cluster.start(&all);
    recorder.advance(300).await;
    traffic.finish().await;
    println!("{}", conclude(&mut cluster, &recorder).await);
}
