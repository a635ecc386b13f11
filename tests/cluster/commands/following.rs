//! `log read`, `log tail` and `log get` tell just what the log says.

use std::fs;

use anyhow::ensure;
use shardwright_client::Versioning;

use super::{client, key_for, signing_with};
use crate::harness::{BUCKET, Cluster, Process, eventually, fails};

#[tokio::test]
async fn a_tail_of_a_quiet_log_gives_no_line_for_a_heartbeat() {
    let cluster = Cluster::new(1).await;
    let client = cluster.client();
    let mut tail = client.tail(1, true);
    let passed = client.put(BUCKET, "no append", "").await.unwrap().position.unwrap();
    // Only a heartbeat can tell the tail of that position.
    eventually("a heartbeat", async || {
        let line = tokio::time::timeout(std::time::Duration::from_secs(1), tail.next()).await;
        assert!(line.is_err(), "{line:?}");
        ensure!(tail.resume_from() > passed);
        Ok(())
    })
    .await;
    let position = client.append("value").await.unwrap();
    assert_eq!(tail.next().await.unwrap().position, position);
}

#[tokio::test]
async fn a_buckets_key_tails_its_lines_and_sees_that_a_removed_version_was_the_latest() {
    let cluster = &Cluster::new(1).await;
    let (admin, key) = (cluster.client(), key_for(cluster, "read").await);
    admin.set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    let id = admin.put(BUCKET, "film", "1").await.unwrap().version_id.unwrap();
    admin.delete_version(BUCKET, "film", &id, false).await.unwrap();

    let log = cluster.site.path("tail.log");
    let mut tail = signing_with(cluster, &key, &format!("log tail --json --bucket {BUCKET}"));
    let mut tail = Process::logged(&mut tail, &log);
    let lines = eventually("the removal's line", async || {
        assert_eq!(tail.ended(), None);
        let lines = fs::read_to_string(&log)?;
        ensure!(lines.contains("delete_version") && lines.ends_with('\n'));
        Ok(lines)
    });
    assert!(lines.await.contains(r#""was_latest":true"#));
}

#[tokio::test]
async fn a_value_whose_line_is_trimmed_is_not_called_gone() {
    let cluster = &Cluster::new(1).await;
    let put = async |key| cluster.client().put(BUCKET, key, "1").await.unwrap().position.unwrap();
    let [kept, replaced, _] = [put("kept").await, put("other").await, put("other").await];
    cluster.client().trim(replaced).await.unwrap();
    for (position, code) in [(kept, "410 Trimmed"), (replaced, "410 Gone")] {
        let said = fails(&mut client(cluster, &format!("log get {position}"))).await;
        assert!(said.contains(code), "{said}");
    }
}
