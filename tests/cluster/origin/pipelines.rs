//! An encoder's writes that lie behind one another on a connection keep their place among its others.

use anyhow::ensure;
use shardwright_client::LogQuery;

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
