//! ffmpeg's writes of one key that is no playlist, through a front. It sends each without waiting for the last one's answer.

use std::time::Duration;

use anyhow::{Result, ensure};
use shardwright_client::{LogLine, LogQuery};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::sleep;

use super::encoders::small_cluster_of;
use super::{Balancer, Program};
use crate::harness::front::send_to;
use crate::harness::{BUCKET, Cluster, Request, eventually};

const KEYS: usize = 20;
const VERSIONS: usize = 5;

pub const FFMPEG: &str = "User-Agent: Lavf/59\r\nConnection: close\r\nIcy-MetaData: 1\r\n";

pub async fn start() -> (Cluster, String, Balancer) {
    let (cluster, token) = small_cluster_of(3).await;
    let front = Balancer::start(Program::Front, &cluster.site, 3, "").await;
    (cluster, token, front)
}

pub fn write(method: &str, name: &str, token: &str, value: &str) -> String {
    format!(
        "{method} /{BUCKET}/live/{name} HTTP/1.1\r\nHost: h\r\n{FFMPEG}\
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

/// Sends a write as ffmpeg does, on a connection of its own.
pub async fn send_alone(balancer: &Balancer, write: &str) -> TcpStream {
    send_to(&balancer.address, write.as_bytes()).await
}

#[tokio::test]
async fn the_versions_of_a_picture_keep_their_order_past_a_frozen_server() {
    let (mut cluster, token, balancer) = start().await;
    let leader = cluster.leader().await;
    cluster.pause(&[(leader + 1) % 3]);
    for version in 1..=VERSIONS {
        for key in 0..KEYS {
            let put = write("PUT", &format!("{key}.jpg"), &token, &"x".repeat(version));
            send_alone(&balancer, &put).await;
        }
        // The last comes after the front has left the server out, and before it has moved all the others.
        sleep(Duration::from_millis(450)).await;
    }
    let lines = until_logged(&cluster, leader, KEYS * VERSIONS).await;
    let swapped = (0..KEYS).filter(|key| !has_grown(&lines, &format!("{key}.jpg"))).count();
    assert_eq!(swapped, 0);
}

#[tokio::test]
async fn a_delete_follows_its_pipelined_put() {
    let (mut cluster, token, balancer) = start().await;
    let puts =
        String::from_iter((1..=KEYS).map(|key| write("PUT", &format!("{key}.ts"), &token, "x")));
    let puts = puts.replace("Connection: close\r\n", "");
    let delete = write("DELETE", &format!("{KEYS}.ts"), &token, "");
    cluster.pause(&cluster.all());
    send_to(&balancer.address, puts.as_bytes()).await;
    eventually("the front to read them", async || {
        let (_, report) = Request::get(&balancer.url("/shardwright/front")).send().await;
        ensure!(report.contains(&format!("\"spooled_writes\":{KEYS}")), "{report}");
        Ok(())
    })
    .await;
    sleep(Duration::from_millis(200)).await;
    send_to(&balancer.address, delete.as_bytes()).await;
    cluster.resume(&cluster.all());
    until_logged(&cluster, 0, KEYS + 1).await;
    let left = cluster.client().list_all(BUCKET, &format!("live/{KEYS}.ts")).await.unwrap();
    assert_eq!(left.len(), 0);
}

#[tokio::test]
async fn a_segments_delete_follows_its_put_past_a_frozen_server() {
    let (mut cluster, token, balancer) = start().await;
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
    assert_eq!(left.await.len(), 0);
}

/// ffmpeg goes on once its kernel has the segment, which may then take long on a narrow link.
#[tokio::test]
async fn a_segments_delete_follows_its_put_that_is_still_arriving() {
    let (cluster, token, balancer) = start().await;
    let put = write("PUT", "1.ts", &token, "value");
    let (start, end) = put.split_at(put.len() - 1);
    let mut upload = send_alone(&balancer, start).await;
    send_alone(&balancer, &write("DELETE", "1.ts", &token, "")).await;
    sleep(Duration::from_millis(500)).await;
    upload.write_all(end.as_bytes()).await.unwrap();
    until_logged(&cluster, 0, 2).await;
    assert_eq!(cluster.client().list_all(BUCKET, "").await.unwrap().len(), 0);
}

/// Each version that these tests send is longer than the one before.
fn has_grown(lines: &[LogLine], name: &str) -> bool {
    let key = Some(format!("live/{name}"));
    lines.iter().filter(|it| it.key == key).is_sorted_by_key(|it| it.size)
}
