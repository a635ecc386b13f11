//! Running `shardwright backup`, and comparing clusters.

use std::collections::BTreeMap;
use std::process::Command;

use bytes::Bytes;
use shardwright_client::{Client, Config, LogQuery, Position};

use super::mirror::assert_same;
use super::{Cluster, shardwright};

/// The bucket that backups are in by default.
pub const PLACE: &str = "shardwright-backup";

/// `backup` with these arguments, for a cluster and a store.
pub fn command(cluster: &Cluster, (endpoint, key): (&str, &Config), arguments: &str) -> Command {
    let mut command = shardwright(&format!("backup {arguments} --to {endpoint} --cluster"));
    command.arg(cluster.site.dir()).env("TOKIO_WORKER_THREADS", "2");
    command.env("MIRROR_ACCESS_KEY_ID", &key.access_key);
    command.env("MIRROR_SECRET_ACCESS_KEY", &key.secret_key).env("BACKUP_PASSPHRASE", "sesame");
    command
}

/// A cluster of one server that has never been written to.
pub async fn empty_cluster() -> Cluster {
    let mut cluster = Cluster::formatted(1).await;
    cluster.start(&[0]);
    cluster.serving().await;
    cluster
}

/// The appended values from a position on.
pub async fn appends(client: &Client, from: Position) -> BTreeMap<Position, Bytes> {
    let query = LogQuery { from, limit: Some(1 << 30), appends_only: true };
    let mut values = BTreeMap::new();
    for line in client.read_log(query).await.unwrap() {
        if line.etag.is_some() {
            values.insert(line.position, client.value_at(line.position).await.unwrap());
        }
    }
    values
}

/// Panics unless two clusters have the same buckets and objects.
pub async fn assert_same_objects(one: &Cluster, other: &Cluster) {
    let (one, other) = (one.client(), other.client());
    let buckets = one.buckets().await.unwrap();
    assert_eq!(buckets, other.buckets().await.unwrap());
    for bucket in buckets {
        assert_same((&one, &bucket), (&other, &bucket)).await;
    }
}
