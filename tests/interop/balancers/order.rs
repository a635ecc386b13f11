//! ffmpeg's writes of one key that is no playlist. It sends each without waiting for the last one's answer.

use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::process::Signal;
use shardwright_client::{LogLine, LogQuery};
use tokio::io::AsyncWriteExt;
use tokio::time::sleep;

use super::encoders::small_cluster_of;
use super::{Balancer, PERSISTENT, Program, with_each_program};
use crate::harness::front::send_to;
use crate::harness::{BUCKET, Cluster, eventually, expect_failure};

const KEYS: usize = 20;
const VERSIONS: usize = 5;

with_each_program!(
    the_versions_of_a_picture_keep_their_order_past_a_frozen_server,
    a_delete_follows_its_pipelined_put
);

async fn start(program: Program) -> (Cluster, String, Balancer) {
    let (cluster, token) = small_cluster_of(3).await;
    let options = if program == Program::Haproxy { "--largest-segment 0" } else { "" };
    let balancer = Balancer::start(program, &cluster.site, 3, options).await;
    if program == Program::Haproxy {
        balancer.until_own_front_is_used().await;
    }
    (cluster, token, balancer)
}

fn write(method: &str, name: &str, token: &str, value: &str) -> String {
    format!(
        "{method} /{BUCKET}/live/{name} HTTP/1.1\r\nHost: h\r\n{PERSISTENT}\
         Authorization: Bearer {token}\r\nContent-Length: {}\r\n\r\n{value}",
        value.len()
    )
}

async fn until_logged(cluster: &Cluster, at: usize, writes: usize) -> Vec<LogLine> {
    eventually("the writes", async || {
        let lines = cluster.at(at).read_log(LogQuery::from(1)).await?;
        let count = lines.iter().filter(|line| line.key.is_some()).count();
        ensure!(count == writes, "the log has {count}");
        Ok(lines)
    })
    .await
}

fn judge(program: Program, verdict: Result<()>) {
    match program {
        Program::Nginx => expect_failure("balancer-reorders-writes", "has been overtaken", verdict),
        _ => verdict.unwrap(),
    }
}

async fn the_versions_of_a_picture_keep_their_order_past_a_frozen_server(program: Program) {
    let (mut cluster, token, balancer) = start(program).await;
    let leader = cluster.leader().await;
    cluster.pause(&[(leader + 1) % 3]);
    for version in 1..=VERSIONS {
        for key in 0..KEYS {
            let put = write("PUT", &format!("{key}.jpg"), &token, &"x".repeat(version));
            send_to(&balancer.address, put.replace("keep-alive", "close").as_bytes()).await;
        }
        // The last comes after a balancer has left the server out, and before it has moved all the others.
        sleep(Duration::from_millis(450)).await;
    }
    let lines = until_logged(&cluster, leader, KEYS * VERSIONS).await;
    let is_in_order = |key| lines.iter().filter(|it| it.key == key).is_sorted_by_key(|it| it.size);
    let swapped = (0..KEYS).filter(|key| !is_in_order(Some(format!("live/{key}.jpg")))).count();
    judge(program, none_is_overtaken(swapped));
}

async fn a_delete_follows_its_pipelined_put(program: Program) {
    let (mut cluster, token, balancer) = start(program).await;
    let puts =
        String::from_iter((1..=KEYS).map(|key| write("PUT", &format!("{key}.ts"), &token, "x")));
    let delete = write("DELETE", &format!("{KEYS}.ts"), &token, "");
    cluster.pause(&cluster.all());
    send_to(&balancer.address, puts.as_bytes()).await;
    sleep(Duration::from_millis(200)).await;
    send_to(&balancer.address, delete.as_bytes()).await;
    cluster.resume(&cluster.all());
    until_logged(&cluster, 0, KEYS + 1).await;
    let left = cluster.client().list_all(BUCKET, &format!("live/{KEYS}.ts")).await.unwrap();
    judge(program, none_is_overtaken(left.len()));
}

#[tokio::test]
async fn writes_keep_their_order_across_a_reload_of_haproxy_in_an_outage() {
    let (mut cluster, token, balancer) = start(Program::Haproxy).await;
    let (names, versions) = (["a.m3u8", "a.jpg"], 30);
    cluster.pause(&cluster.all());
    let puts =
        |version| names.map(|name| write("PUT", name, &token, &"x".repeat(version))).concat();
    send_to(&balancer.address, String::from_iter((1..versions).map(puts)).as_bytes()).await;
    balancer.until_master_takes_signals().await;
    balancer.process.signal(Signal::USR2);
    balancer.until_logged("front: stopping").await;
    // A second front would have taken the port over by then.
    sleep(Duration::from_secs(3)).await;
    send_to(&balancer.address, puts(versions).as_bytes()).await;
    cluster.resume(&cluster.all());
    let lines = until_logged(&cluster, 0, names.len() * versions).await;
    for key in names.map(|name| Some(format!("live/{name}"))) {
        assert!(lines.iter().filter(|it| it.key == key).is_sorted_by_key(|it| it.size), "{key:?}");
    }
}

/// HAProxy connects in the order of its clients, but may then send their requests in any order.
#[tokio::test]
async fn haproxys_front_takes_first_requests_in_the_order_of_their_connections() {
    let (cluster, token, _balancer) = start(Program::Haproxy).await;
    let config = std::fs::read_to_string(cluster.site.path("balancer.conf")).unwrap();
    let front = config.split(' ').skip_while(|&word| word != "--listen").nth(1).unwrap();
    let header = "PROXY UNKNOWN\r\n";
    let _silent = send_to(front, header.as_bytes()).await;
    let mut first = send_to(front, header.as_bytes()).await;
    let second = header.to_owned() + &write("PUT", "a.m3u8", &token, "newer");
    send_to(front, second.as_bytes()).await;
    sleep(Duration::from_millis(50)).await;
    first.write_all(write("PUT", "a.m3u8", &token, "older").as_bytes()).await.unwrap();
    until_logged(&cluster, 0, 2).await;
    assert_eq!(cluster.client().get(BUCKET, "live/a.m3u8").await.unwrap().unwrap().bytes, "newer");
}

fn none_is_overtaken(keys: usize) -> Result<()> {
    ensure!(keys == 0, "a write of {keys} keys has been overtaken");
    Ok(())
}
