//! Stories of more writes than a cluster can take, and of imports beside other writes.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, select};
use shardwright_api::{Command, Condition, Error, Key, Position, Result, Service, WriteClass};
use shardwright_node::Settings;

use super::lasting::tell;
use crate::check;
use crate::client::STEADY_BUCKET;
use crate::cluster::Cluster;
use crate::history::Value;

pub(super) async fn put(
    cluster: &Cluster,
    gateway: usize,
    value: Value,
    is_bulk: bool,
) -> Result<Position> {
    let node = cluster.process(gateway).expect("it runs").1;
    let class = is_bulk.then_some(WriteClass::Bulk);
    let mut upload = node.upload_as(Default::default(), Some(value.size), class).await?;
    upload.push(value.bytes()).await?;
    let key = Key { bucket: STEADY_BUCKET.into(), key: value.seed.to_string() };
    let attributes = value.attributes();
    upload.finish(Command::Put { key, attributes, condition: Condition::Always }).await
}

/// Sends a gateway three times what it may have in flight, while writes take about a second.
/// Returns how many were shed.
async fn flood(cluster: &Arc<Cluster>, is_bulk: bool) -> usize {
    check::recovers(cluster).await;
    cluster.ids().for_each(|id| cluster.server(id).timing.lock().disk_drags = 1);
    let writes = (0..750).map(|seed| put(cluster, 0, Value { seed, size: 100 }, is_bulk));
    let outcomes = join_all(writes).await;
    assert!(outcomes.iter().any(Result::is_ok));
    outcomes.iter().filter(|outcome| matches!(outcome, Err(Error::Overloaded))).count()
}

#[test]
fn bulk_writes_queue_where_others_are_shed() {
    let settings =
        || Settings { write_memory_bytes: 8 << 20, backlog_ms: 20, ..Settings::default() };
    tell(3, settings(), |cluster| async move { assert!(flood(&cluster, false).await > 0) });
    tell(3, settings(), |cluster| async move { assert_eq!(flood(&cluster, true).await, 0) });
}
