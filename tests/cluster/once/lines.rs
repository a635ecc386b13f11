//! A reader of a part of the log gets all of its lines, and no others.

use shardwright_client::{Config, CredentialKind, Grant, NewCredential, Right};

use super::{ask, new_id, ok};
use crate::harness::{BUCKET, Cluster, Request, eventually};

#[tokio::test]
async fn a_reader_of_a_deleted_bucket_hears_that_its_lines_are_trimmed() {
    let mut cluster = Cluster::new(1).await;
    for line in ["PUT event", "DELETE event", "DELETE shardwright/log?before=1000", "PUT event"] {
        ok(&cluster, line, &[&new_id()], "").await;
    }
    cluster.settled().await;
    let read = ask(&cluster, "GET shardwright/log?bucket=event&from=3", &[], "").await;
    assert_eq!(read.status, 410, "{read:?}");
}

#[tokio::test]
async fn a_key_for_one_bucket_is_shown_no_trim() {
    let cluster = &Cluster::new(1).await;
    let grant = Grant { right: Right::Read, buckets: Some([BUCKET.into()].into()), prefix: None };
    let wanted = NewCredential::new(CredentialKind::Key, grant);
    let key =
        eventually("a key", async || Ok(cluster.at(0).create_credential(&wanted).await?)).await;
    ok(cluster, "DELETE shardwright/log?before=1", &[], "").await;
    ok(cluster, "PUT B/k", &[], "value").await;
    let url = format!("http://{}/shardwright/log?from=1", cluster.endpoint(0));
    let config = Config::new(&key.id, &key.secret.0);
    let lines = eventually("the lines", async || {
        let (status, lines) = Request::get(&url).signed(&config).send().await;
        anyhow::ensure!(status == 200, "{lines}");
        Ok(lines)
    })
    .await;
    assert!(lines.contains("\"put\"") && !lines.contains("\"trim\""), "{lines}");
}
