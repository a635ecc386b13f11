//! SIGTERM, and restarting every server in turn.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::ensure;
use rustix::process::Signal;
use shardwright_client::{Client, LogQuery};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;

use super::{command, two_sets};
use crate::harness::{BUCKET, Cluster, KIB, MIB, Process, Value, Values};
use crate::harness::{eventually, fails, succeeds};

const HOUR_MS: usize = 3_600_000;

fn terminate(cluster: &mut Cluster, id: usize) -> Process {
    let process = cluster.release(&[id]).remove(0);
    process.signal(Signal::TERM);
    process
}

async fn stops_listening(cluster: &Cluster, id: usize) {
    eventually("the port to close", async || {
        ensure!(TcpStream::connect(cluster.endpoint(id)).await.is_err());
        Ok(())
    })
    .await;
}

/// Writes, reads back and appends until it is told to stop. Not one request may fail.
async fn work(client: Client, is_done: Arc<AtomicBool>) -> (Values, Vec<u64>) {
    let (mut values, mut appended) = (Values::default(), Vec::new());
    while !is_done.load(Ordering::Relaxed) {
        let written = Values::write(&client, [300, 100 * KIB]).await;
        written.check(&client).await;
        values.merge(written);
        appended.push(client.append("line").await.unwrap());
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    (values, appended)
}

#[tokio::test]
async fn a_rolling_restart_under_load_loses_no_request() {
    let (mut cluster, is_done) = (two_sets(5).await, Arc::new(AtomicBool::new(false)));
    // Each client knows only two servers, so that every server has clients when it is stopped.
    let client = |id: usize| cluster.client_of(&[id % 10, (id + 1) % 10]);
    let workers: JoinSet<_> = (0..20).map(|id| work(client(id), is_done.clone())).collect();
    for id in cluster.leader_and_others(10).await {
        assert!(terminate(&mut cluster, id).exit().await.success());
        cluster.start(&[id]);
        succeeds(&mut command(&cluster, "status --wait-up")).await;
    }
    is_done.store(true, Ordering::Relaxed);

    let (client, mut appended, mut logged) = (cluster.client(), Vec::new(), Vec::new());
    for (values, positions) in workers.join_all().await {
        values.check(&client).await;
        appended.extend(positions);
    }
    loop {
        let from = logged.last().map_or(1, |last| last + 1);
        match client
            .read_log(LogQuery { appends_only: true, ..LogQuery::from(from) })
            .await
            .unwrap()
        {
            lines if lines.is_empty() => break,
            lines => logged.extend(lines.iter().map(|line| line.position)),
        }
    }
    appended.sort_unstable();
    assert_eq!(appended, logged, "each append happened once");
    let status = succeeds(&mut command(&cluster, "status --wait-settled")).await;
    assert!(status.contains("10 of 10 up") && !status.contains("incarnation"), "{status}");
}

#[tokio::test]
async fn a_leader_on_notice_fails_health_hands_over_and_serves_until_a_second_signal() {
    let mut cluster = Cluster::tuned(3, &[("stop_notice_ms", HOUR_MS)]).await;
    let leader = cluster.leader().await;
    let mut process = terminate(&mut cluster, leader);
    assert_ne!(cluster.leader().await, leader);
    let health = cluster.at(leader).health().await.unwrap_err().to_string();
    assert!(health.contains("this server is stopping (503"), "{health}");
    let client = cluster.client_of(&[leader]);
    Values::write(&client, [MIB]).await.check(&client).await;

    process.signal(Signal::TERM);
    assert!(process.exit().await.success());
    let complaint = fails(&mut command(&cluster, "status --wait-up --timeout 1")).await;
    assert!(complaint.contains(&format!("server {leader} is down")), "{complaint}");
}

#[tokio::test]
async fn requests_under_way_are_finished_and_followers_are_let_go() {
    let mut cluster = Cluster::tuned(3, &[("stop_timeout_ms", HOUR_MS)]).await;
    let (server, value) = (cluster.at(0), Value::fresh(48 * MIB).bytes());
    let position = server.put(BUCKET, "large", value.clone()).await.unwrap().position.unwrap();
    let mut idle = TcpStream::connect(cluster.endpoint(0)).await.unwrap();
    let mut download =
        cluster.client_of(&[0]).reader(BUCKET, "large", None).await.unwrap().unwrap();
    let mut follower = server.follow(LogQuery::from(position + 1)).await.unwrap();

    let mut process = terminate(&mut cluster, 0);
    stops_listening(&cluster, 0).await;
    assert!(follower.next().await.expect("the stream ends, and is not cut").is_none());
    assert_eq!(idle.read(&mut [0]).await.unwrap(), 0);
    let mut bytes = Vec::new();
    while let Some(chunk) = download.chunk().await.unwrap() {
        bytes.extend_from_slice(&chunk);
    }
    assert!(bytes == value);
    assert!(process.exit().await.success());
}

#[tokio::test]
async fn a_request_whose_head_has_begun_to_arrive_is_not_cut_by_a_stop() {
    const LINE: &[u8] = b"HEAD /shardwright/health HTTP/1.1\r\n";
    let mut cluster = Cluster::tuned(1, &[("stop_timeout_ms", HOUR_MS)]).await;
    let mut slow = TcpStream::connect(cluster.endpoint(0)).await.unwrap();
    slow.write_all(&[LINE, b"\r\n", LINE].concat()).await.unwrap();
    let mut answers = String::new();
    while !answers.ends_with("\r\n\r\n") {
        answers.push(slow.read_u8().await.unwrap().into());
    }
    let mut idle = TcpStream::connect(cluster.endpoint(0)).await.unwrap();

    let mut process = terminate(&mut cluster, 0);
    assert_eq!(idle.read(&mut [0]).await.unwrap(), 0);
    slow.write_all(b"\r\n").await.unwrap();
    slow.read_to_string(&mut answers).await.unwrap();
    assert_eq!(answers.matches("HTTP/1.1").count(), 2, "{answers}");
    assert!(process.exit().await.success());
}

#[tokio::test]
async fn a_client_that_stalls_cannot_keep_a_server_from_stopping() {
    let mut cluster = Cluster::tuned(3, &[("stop_timeout_ms", 1000)]).await;
    let mut stalled = TcpStream::connect(cluster.endpoint(0)).await.unwrap();
    stalled.write_all(b"GET /shardwright/health HTTP/1.1\r\n").await.unwrap();
    assert!(terminate(&mut cluster, 0).exit().await.success());
    assert!(cluster.log(0).contains("requests that were still under way"));
}

#[tokio::test]
async fn all_servers_can_stop_at_once() {
    let mut cluster = two_sets(3).await;
    let values = Values::write(&cluster.client(), [KIB, MIB]).await;
    let stopping: Vec<_> =
        cluster.all().into_iter().map(|id| terminate(&mut cluster, id)).collect();
    for mut process in stopping {
        assert!(process.exit().await.success());
    }
    cluster.start(&cluster.all());
    succeeds(&mut command(&cluster, "status --wait-up")).await;
    values.check(&cluster.client()).await;
}

/// Its threads are still running then, and the TLS library aborts if one uses it after its destructor.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_server_exits_without_running_the_destructors_of_c_libraries() {
    let mut cluster = Cluster::formatted(1).await;
    crate::harness::Shim::new(&cluster).await.start_aborting_at_exit(&mut cluster, 0);
    cluster.open().await;
    let status = terminate(&mut cluster, 0).exit().await;
    assert!(status.success(), "{status}");
}
