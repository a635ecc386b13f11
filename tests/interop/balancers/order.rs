//! ffmpeg's writes of one key that is no playlist. It sends each without waiting for the last one's answer.

use std::fs;
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::process::Signal;
use shardwright_client::{LogLine, LogQuery};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep};

use super::encoders::small_cluster_of;
use super::{Balancer, PERSISTENT, Program, Way, with_each_program};
use crate::harness::front::send_to;
use crate::harness::{BUCKET, Cluster, eventually, expect_failure};

const KEYS: usize = 20;
const VERSIONS: usize = 5;

with_each_program!(
    the_versions_of_a_picture_keep_their_order_past_a_frozen_server,
    a_delete_follows_its_pipelined_put,
    a_segments_delete_follows_its_put_that_is_still_arriving,
);

#[tokio::test]
async fn haproxy_keeps_a_pictures_order_while_its_front_is_down() {
    the_versions_of_a_picture_keep_their_order_past_a_frozen_server(Way::HAPROXY_ALONE).await;
}

#[tokio::test]
async fn haproxy_keeps_a_delete_behind_its_put_while_its_front_is_down() {
    a_segments_delete_follows_its_put_that_is_still_arriving(Way::HAPROXY_ALONE).await;
}

pub async fn start(way: impl Into<Way>) -> (Cluster, String, Balancer) {
    let way @ Way { program, .. } = way.into();
    let (cluster, token) = small_cluster_of(3).await;
    let options = if program == Program::Haproxy { "--largest-segment 0" } else { "" };
    let balancer = Balancer::start(way, &cluster.site, 3, options).await;
    if way.has_own_front {
        balancer.until_own_front_is_used().await;
    } else if program == Program::Haproxy {
        balancer.until_logged("own_front/front is DOWN").await;
    }
    (cluster, token, balancer)
}

pub fn write(method: &str, name: &str, token: &str, value: &str) -> String {
    format!(
        "{method} /{BUCKET}/live/{name} HTTP/1.1\r\nHost: h\r\n{PERSISTENT}\
         Authorization: Bearer {token}\r\nContent-Length: {}\r\n\r\n{value}",
        value.len()
    )
}

async fn logged_writes(cluster: &Cluster, at: usize) -> Result<Vec<LogLine>> {
    let mut lines = cluster.at(at).read_log(LogQuery::from(1)).await?;
    lines.retain(|line| line.key.is_some());
    Ok(lines)
}

async fn until_logged(cluster: &Cluster, at: usize, writes: usize) -> Vec<LogLine> {
    eventually("the writes", async || {
        let lines = logged_writes(cluster, at).await?;
        ensure!(lines.len() == writes, "the log has {}", lines.len());
        Ok(lines)
    })
    .await
}

/// Sends a write as ffmpeg does by default, on a connection of its own.
pub async fn send_alone(balancer: &Balancer, write: &str) -> TcpStream {
    send_to(&balancer.address, write.replace("keep-alive", "close").as_bytes()).await
}

fn judge(way: impl Into<Way>, verdict: Result<()>) {
    match way.into() {
        Way { program: Program::Front, .. } | Way { has_own_front: true, .. } => verdict.unwrap(),
        _ => expect_overtaking(verdict),
    }
}

fn expect_overtaking(verdict: Result<()>) {
    expect_failure("balancer-reorders-writes", "has been overtaken", verdict);
}

async fn the_versions_of_a_picture_keep_their_order_past_a_frozen_server(
    way: impl Into<Way> + Copy,
) {
    let (mut cluster, token, balancer) = start(way).await;
    let leader = cluster.leader().await;
    cluster.pause(&[(leader + 1) % 3]);
    for version in 1..=VERSIONS {
        for key in 0..KEYS {
            let put = write("PUT", &format!("{key}.jpg"), &token, &"x".repeat(version));
            send_alone(&balancer, &put).await;
        }
        // The last comes after a balancer has left the server out, and before it has moved all the others.
        sleep(Duration::from_millis(450)).await;
    }
    let lines = until_logged(&cluster, leader, KEYS * VERSIONS).await;
    let swapped = (0..KEYS).filter(|key| !has_grown(&lines, &format!("{key}.jpg"))).count();
    judge(way, none_is_overtaken(swapped));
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
async fn a_segments_delete_follows_its_put_through_haproxy_past_a_frozen_server() {
    let (mut cluster, token, balancer) = start(Program::Haproxy).await;
    let leader = cluster.leader().await;
    cluster.pause(&[(leader + 1) % 3]);
    for (method, value) in [("PUT", "x"), ("DELETE", "")] {
        for key in 0..KEYS {
            send_alone(&balancer, &write(method, &format!("{key}.ts"), &token, value)).await;
        }
        sleep(Duration::from_millis(200)).await;
    }
    until_logged(&cluster, leader, 2 * KEYS).await;
    let left = eventually("a list", async || Ok(cluster.at(leader).list_all(BUCKET, "").await?));
    expect_overtaking(none_is_overtaken(left.await.len()));
}

/// ffmpeg goes on once its kernel has the segment, which may then take long on a narrow link.
async fn a_segments_delete_follows_its_put_that_is_still_arriving(way: impl Into<Way> + Copy) {
    let (cluster, token, balancer) = start(way).await;
    let put = write("PUT", "1.ts", &token, "value");
    let (start, end) = put.split_at(put.len() - 1);
    let mut upload = send_alone(&balancer, start).await;
    send_alone(&balancer, &write("DELETE", "1.ts", &token, "")).await;
    sleep(Duration::from_millis(500)).await;
    upload.write_all(end.as_bytes()).await.unwrap();
    until_logged(&cluster, 0, 2).await;
    let verdict = none_is_overtaken(cluster.client().list_all(BUCKET, "").await.unwrap().len());
    match way.into().program {
        Program::Front => verdict.unwrap(),
        Program::Haproxy | Program::Nginx => expect_overtaking(verdict),
    }
}

#[tokio::test]
async fn writes_keep_their_order_across_a_reload_of_haproxy_in_an_outage() {
    keep_their_order_across_a_reload("").await.unwrap();
}

#[tokio::test]
async fn writes_keep_their_order_across_a_reload_that_replaces_haproxys_front() {
    expect_overtaking(keep_their_order_across_a_reload("example.test,").await);
}

async fn keep_their_order_across_a_reload(more_domains: &str) -> Result<()> {
    let (mut cluster, token, balancer) = start(Program::Haproxy).await;
    let (names, versions) = (["a.m3u8", "a.jpg"], 30);
    cluster.pause(&cluster.all());
    let puts =
        |version| names.map(|name| write("PUT", name, &token, &"x".repeat(version))).concat();
    send_to(&balancer.address, String::from_iter((1..versions).map(puts)).as_bytes()).await;
    let path = cluster.site.path("balancer.conf");
    let file = fs::read_to_string(&path).unwrap();
    fs::write(&path, file.replace("--domains ", &format!("--domains {more_domains}"))).unwrap();
    balancer.until_master_takes_signals().await;
    balancer.process.signal(Signal::USR2);
    balancer.until_logged("front: stopping").await;
    // A second front would have taken the port over by then.
    sleep(Duration::from_secs(3)).await;
    send_to(&balancer.address, puts(versions).as_bytes()).await;
    cluster.resume(&cluster.all());
    // The servers may refuse a playlist that has been overtaken, so not all need come then.
    let overtaken = eventually("the writes", async || {
        let lines = logged_writes(&cluster, 0).await?;
        let keys = names.iter().filter(|name| !has_grown(&lines, name)).count();
        ensure!(keys > 0 || lines.len() == names.len() * versions, "the log has {}", lines.len());
        Ok(keys)
    });
    none_is_overtaken(overtaken.await)
}

/// HAProxy connects in the order of its clients, but may then send their requests in any order.
#[tokio::test]
async fn haproxys_front_takes_first_requests_in_the_order_of_their_connections() {
    let (cluster, token, _balancer) = start(Program::Haproxy).await;
    let config = fs::read_to_string(cluster.site.path("balancer.conf")).unwrap();
    let front = config.split(' ').skip_while(|&word| word != "--listen").nth(1).unwrap();
    let header = "PROXY UNKNOWN\r\n";
    let mut rounds = 0;
    let stored = eventually("a request within the 2 s for which a place is kept", async || {
        let _silent = send_to(front, header.as_bytes()).await;
        let began = Instant::now();
        let mut first = send_to(front, header.as_bytes()).await;
        let second = header.to_owned() + &write("PUT", "a.m3u8", &token, "newer");
        send_to(front, second.as_bytes()).await;
        sleep(Duration::from_millis(50)).await;
        first.write_all(write("PUT", "a.m3u8", &token, "older").as_bytes()).await.unwrap();
        let delay = began.elapsed();
        rounds += 1;
        until_logged(&cluster, 0, 2 * rounds).await;
        ensure!(delay < Duration::from_secs(2), "the test itself was held up for {delay:?}");
        Ok(cluster.client().get(BUCKET, "live/a.m3u8").await.unwrap().unwrap().bytes)
    });
    assert_eq!(stored.await, "newer");
}

/// Each version that these tests send is longer than the one before.
fn has_grown(lines: &[LogLine], name: &str) -> bool {
    let key = Some(format!("live/{name}"));
    lines.iter().filter(|it| it.key == key).is_sorted_by_key(|it| it.size)
}

fn none_is_overtaken(keys: usize) -> Result<()> {
    ensure!(keys == 0, "a write of {keys} keys has been overtaken");
    Ok(())
}
