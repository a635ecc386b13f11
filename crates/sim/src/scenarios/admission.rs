//! Scenarios of more writes than a cluster can take, and of imports beside other writes.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, select};
use shardwright_api::{Command, Condition, Error, Key, Position, Result, Service, WriteClass};
use shardwright_node::Settings;

use super::lasting::{end_disk_stalls, run};
use crate::check;
use crate::client::PERMANENT_BUCKET;
use crate::cluster::Cluster;
use crate::history::Value;
use crate::network::Conditions;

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
    let key = Key { bucket: PERMANENT_BUCKET.into(), key: value.seed.to_string() };
    let attributes = value.attributes();
    upload.finish(Command::Put { key, attributes, condition: Condition::Always }).await
}

/// Sends a gateway three times what it may have in flight, while writes take about a second.
/// Returns how many were shed.
async fn flood(cluster: &Arc<Cluster>, is_bulk: bool) -> usize {
    check::recovers(cluster).await;
    cluster.ids().for_each(|id| cluster.server(id).timing.lock().disk_slowdowns = 1);
    let writes = (0..750).map(|seed| put(cluster, 0, Value { seed, size: 100 }, is_bulk));
    let outcomes = join_all(writes).await;
    assert!(outcomes.iter().any(Result::is_ok));
    outcomes.iter().filter(|outcome| matches!(outcome, Err(Error::Overloaded))).count()
}

#[test]
fn bulk_writes_queue_where_others_are_shed() {
    let settings =
        || Settings { write_memory_bytes: 8 << 20, queue_delay_ms: 20, ..Settings::default() };
    run(3, settings(), |cluster| async move { assert!(flood(&cluster, false).await > 0) });
    run(3, settings(), |cluster| async move { assert_eq!(flood(&cluster, true).await, 0) });
}

/// One of server 0's counters for bulk writes.
fn counted(cluster: &Cluster, name: &str) -> f64 {
    let metrics = cluster.process(0).expect("it runs").1.metrics();
    let family = metrics.iter().find(|it| it.name().ends_with(name)).expect("the metric exists");
    let series = family.get_metric().iter();
    let mut bulk = series.filter(|it| it.get_label().iter().all(|label| label.value() == "bulk"));
    bulk.next().expect("it has a series for bulk writes").get_counter().get_value()
}

/// Has server 0 import values of two packs, so many at a time, for some rounds. Returns the seconds for
/// which that paused.
async fn import(cluster: &Cluster, rounds: usize, writers: u64) -> f64 {
    let before = counted(cluster, "bulk_pause_seconds_total");
    for _ in 0..rounds {
        let size = 2 * cluster.settings.pack_bytes;
        let writes = (0..writers).map(|seed| put(cluster, 0, Value { seed, size }, true));
        assert!(join_all(writes).await.iter().all(Result::is_ok));
    }
    counted(cluster, "bulk_pause_seconds_total") - before
}

/// Does some work while server 1 takes one small write after another.
async fn beside_live_writes<T>(cluster: &Cluster, work: impl Future<Output = T>) -> T {
    let live = async {
        loop {
            put(cluster, 1, Value { seed: 100, size: 100 }, false).await.unwrap();
        }
    };
    let work = async {
        cluster.sleep(Duration::from_secs(3)).await;
        work.await
    };
    select(Box::pin(work), Box::pin(live)).await.factor_first().0
}

#[test]
fn an_import_that_queues_yields_to_another_gateways_live_writes_for_as_long_as_they_last() {
    run(3, Settings { pack_bytes: 1 << 20, ..Settings::default() }, |cluster| async move {
        check::recovers(&cluster).await;
        for id in cluster.ids() {
            cluster.server(id).timing.lock().disk_delay = Duration::from_millis(100);
        }
        assert_eq!(import(&cluster, 1, 4).await, 0.0, "alone, it never pauses");
        assert_eq!(counted(&cluster, "held_back_bytes_total"), 0.0);

        assert!(beside_live_writes(&cluster, import(&cluster, 2, 4)).await > 1.0);
        assert!(counted(&cluster, "held_back_bytes_total") >= (4 << 20) as f64);
        assert!(counted(&cluster, "held_back_seconds_total") > 0.1);

        cluster.sleep(Duration::from_secs(11)).await;
        assert_eq!(import(&cluster, 1, 4).await, 0.0, "the live writes have ended");
    });
}

#[test]
fn an_import_of_small_values_yields_too() {
    run(3, Settings::default(), |cluster| async move {
        check::recovers(&cluster).await;
        for id in cluster.ids() {
            cluster.server(id).timing.lock().disk_delay = Duration::from_millis(100);
        }
        let burst = async || {
            let value = |seed| Value { seed, size: 1_000_000 };
            let writes = (0..10).map(|seed| put(&cluster, 0, value(seed), true));
            assert!(join_all(writes).await.iter().all(Result::is_ok));
            counted(&cluster, "bulk_pause_seconds_total")
        };
        assert_eq!(burst().await, 0.0);
        assert!(beside_live_writes(&cluster, burst()).await > 0.5);
    });
}

/// Each of the 100 packs takes a round trip of 125 ms on average.
#[test]
fn an_import_does_not_take_a_long_network_for_a_queue() {
    run(3, Settings { pack_bytes: 1000, ..Settings::default() }, |cluster| async move {
        end_disk_stalls(&cluster);
        cluster.network.set_conditions(Conditions { latency_us: 100_000, ..Conditions::FAIR });
        cluster.sleep(Duration::from_secs(30)).await;
        let paused_s = beside_live_writes(&cluster, import(&cluster, 50, 1)).await;
        assert!(paused_s < 1.0, "it paused for {paused_s} s");
    });
}

/// Every pack takes longer than a write may queue, so the gateway comes to admit one at a time.
#[test]
fn a_large_segment_is_not_shed_for_waiting_behind_its_own_first_pack() {
    run(3, Settings::default(), |cluster| async move {
        check::recovers(&cluster).await;
        for id in cluster.ids() {
            cluster.server(id).timing.lock().disk_delay = Duration::from_millis(600);
        }
        for seed in 0..2 {
            put(&cluster, 0, Value { seed, size: 6_000_000 }, false).await.unwrap();
        }
    });
}
