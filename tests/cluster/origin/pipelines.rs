//! An encoder's writes that lie behind one another on a connection keep their place among its others.

use anyhow::ensure;
use shardwright_client::LogQuery;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::run;
use crate::harness::front::{ffmpegs_put, send_to};
use crate::harness::{BUCKET, Cluster, eventually};

const SEGMENTS: usize = 60;

#[tokio::test]
async fn no_write_overtakes_a_put_that_is_pipelined_on_another_connection() {
    let mut cluster = Cluster::new(1).await;
    let token = run(&cluster, &format!("token create --bucket {BUCKET} --prefix live/")).await;
    let put = |number, value: &[u8]| ffmpegs_put(&token, &format!("{number}.ts"), value);
    let pipelined = Vec::from_iter((1..=SEGMENTS).flat_map(|number| put(number, &[7; 400])));
    let (deleted, replaced) = (format!("live/{}.ts", SEGMENTS - 1), format!("live/{SEGMENTS}.ts"));
    let delete = format!(
        "DELETE /{BUCKET}/{deleted} HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer {token}\r\n\r\n"
    );
    cluster.pause(&[0]);
    for bytes in [pipelined, delete.into(), put(SEGMENTS, b"later")] {
        send_to(cluster.endpoint(0), &bytes).await;
    }
    cluster.resume(&[0]);

    let client = cluster.client();
    eventually("all the writes", async || {
        let lines = client.read_log(LogQuery::from(1)).await?;
        let count = lines.iter().filter(|line| line.key.is_some()).count();
        ensure!(count == SEGMENTS + 2, "the log has {count}");
        Ok(())
    })
    .await;
    assert!(client.head(BUCKET, &deleted).await.unwrap().is_none());
    assert_eq!(client.get(BUCKET, &replaced).await.unwrap().unwrap().bytes, "later");
}

#[tokio::test]
async fn an_earlier_put_that_stays_open_for_long_does_not_empty_a_recording() {
    let cluster = Cluster::new(1).await;
    let token = run(&cluster, &format!("token create --bucket {BUCKET} --prefix live/")).await;
    let head = format!(
        "PUT /{BUCKET}/live/a.ts HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer {token}\r\n\
         Transfer-Encoding: chunked\r\nExpect: 100-continue\r\nConnection: close\r\n\r\n"
    );
    let mut empty = send_to(cluster.endpoint(0), head.as_bytes()).await;
    empty.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).await.unwrap();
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
