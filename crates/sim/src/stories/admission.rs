//! Stories of more writes than a cluster can take, and of imports beside other writes.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, select};
use shardwright_api::{Command, Condition, Error, Key, Position, Result, Service};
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
    let size = Some(value.size);
    let mut upload = if is_bulk {
        node.upload_bulk(Default::default(), size)
    } else {
        node.upload(Default::default(), size)
    }
    .await?;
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

/// How long server 0 takes to import 10 MB.
async fn import(cluster: &Cluster) -> Duration {
    let began = cluster.world.now();
    let writes = (0..10).map(|seed| put(cluster, 0, Value { seed, size: 1_000_000 }, true));
    assert!(join_all(writes).await.iter().all(Result::is_ok));
    cluster.world.now() - began
}

#[test]
fn an_import_yields_to_the_writes_of_another_gateway_for_as_long_as_they_last() {
    // Any write takes longer than this.
    tell(3, Settings { bulk_yield_ms: 1, ..Settings::default() }, |cluster| async move {
        check::recovers(&cluster).await;
        let foreground = async {
            loop {
                put(&cluster, 1, Value { seed: 100, size: 100 }, false).await.unwrap();
            }
        };
        let beside = async {
            cluster.sleep(Duration::from_secs(3)).await;
            import(&cluster).await
        };
        let beside = select(Box::pin(beside), Box::pin(foreground)).await.factor_first().0;
        cluster.sleep(Duration::from_secs(4)).await;
        let alone = import(&cluster).await;
        assert!(beside > Duration::from_secs(3), "beside other writes it took {beside:?}");
        assert!(alone < Duration::from_secs(2), "alone it took {alone:?}");
    });
}
