//! Scenarios of values that are read from memory: their gateway's, or a cache.

use std::time::Duration;

use futures::TryStreamExt;
use shardwright_api::{Key, Name, Service};
use shardwright_env::Lane;
use shardwright_node::Settings;

use super::admission::put;
use super::downloads::memory_bytes;
use super::lasting::{end_disk_stalls, run};
use super::old_reads::served;
use super::until;
use crate::check;
use crate::client::PERMANENT_BUCKET;
use crate::cluster::Cluster;
use crate::history::Value;
use crate::network::Link;

pub(super) async fn assert_is_read(cluster: &Cluster, reader: usize, value: Value) {
    let node = cluster.process(reader).expect("it runs").1;
    let name = Name::Key(Key { bucket: PERMANENT_BUCKET.into(), key: value.seed.to_string() });
    let download = node.get(Default::default(), &name, None).await.unwrap();
    let pieces: Vec<_> = download.body.try_collect().await.unwrap();
    assert!(pieces.concat() == value.bytes());
}

#[test]
fn on_fast_links_a_new_segment_of_several_packs_is_read_from_its_gateway_alone() {
    const VALUE: Value = Value { seed: 1, size: 60_000 };
    let settings = Settings { pack_bytes: 64 << 10, link_mbit: 10_000, ..Settings::default() };
    run(7, settings, |cluster| async move {
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        let gateway = cluster.process(0).expect("it runs").1;
        // A read of the value that `recovers` wrote may still be on its way to this cache.
        cluster.sleep(Duration::from_secs(2)).await;
        let cached_bytes = memory_bytes(&gateway, "cache");
        put(&cluster, 0, VALUE, false).await.unwrap();
        let links = (2..7).map(|to| Link { from: 1, to, lane: Lane::Read });
        cluster.network.cut(&Vec::from_iter(links));
        for reader in [1, 0, 0, 0] {
            assert_is_read(&cluster, reader, VALUE).await;
        }
        assert_eq!(
            memory_bytes(&gateway, "cache"),
            cached_bytes,
            "the gateway keeps a second copy"
        );
    });
}

#[test]
fn the_cache_makes_way_while_its_process_is_short_of_memory() {
    const CACHE_BYTES: u64 = 256 << 10;
    let settings = Settings { cache_bytes: CACHE_BYTES, recent_bytes: 0, ..Settings::default() };
    run(3, settings, |cluster| async move {
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        let node = cluster.process(0).expect("it runs").1;
        let value = |seed| Value { seed, size: 4000 };
        for seed in 0..24 {
            put(&cluster, 0, value(seed), false).await.unwrap();
        }
        for percent in [80, 90, 80] {
            node.fit_memory(cluster.settings.memory_bytes * percent / 100, || u64::MAX);
            for twice in 0..48 {
                assert_is_read(&cluster, 0, value(twice / 2)).await;
            }
            let bytes = memory_bytes(&node, "cache");
            assert!(
                bytes > 0 && (bytes <= CACHE_BYTES / 8) == (percent == 90),
                "{bytes} at {percent}%"
            );
        }
    });
}

#[test]
fn old_values_are_read_from_their_gateway_while_they_live_and_memory_is_spare() {
    let settings =
        Settings { cache_bytes: 0, recent_bytes: 10_000, hedge_ms: 1000, ..Settings::default() };
    run(3, settings, |cluster| async move {
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        cluster.sleep(Duration::from_secs(10)).await;
        let gateway = cluster.process(0).expect("it runs").1;
        let values = Vec::from_iter((0..10).map(|seed| Value { seed, size: 4000 }));
        gateway.fit_memory(0, || u64::MAX);
        let others_bytes = memory_bytes(&gateway, "recent");
        for &value in &values {
            put(&cluster, 0, value, false).await.unwrap();
        }
        cluster.sleep(Duration::from_secs(60)).await;
        let read_all = async || {
            let before =
                ["share_read_bytes_total", "peer_reads_total"].map(|it| served(&cluster, it));
            for &value in &values[1..] {
                assert_is_read(&cluster, 1, value).await;
            }
            (
                served(&cluster, "share_read_bytes_total") - before[0],
                served(&cluster, "peer_reads_total") - before[1],
            )
        };
        assert_eq!(read_all().await, (0, 9));

        // A value that is overwritten makes room at once.
        put(&cluster, 2, Value { size: 10, ..values[0] }, false).await.unwrap();
        until(&cluster, || memory_bytes(&gateway, "recent") == others_bytes + 36_000).await;

        // Dropping values might not make a large process any smaller.
        (0..20).for_each(|_| _ = gateway.fit_memory(cluster.settings.memory_bytes, || u64::MAX));
        assert!(memory_bytes(&gateway, "recent") >= 36_000);

        // The machine runs short. The reader is told once, and then asks the two holders for each value.
        (0..20).for_each(|_| _ = gateway.fit_memory(0, || 0));
        assert_eq!(memory_bytes(&gateway, "recent"), 0);
        assert_eq!(read_all().await.1, 1 + 9 * 2);
    });
}

#[test]
fn written_values_outgrow_memory_bytes_only_if_they_may_use_the_machines() {
    for recent_in_free_memory in [true, false] {
        let settings =
            Settings { recent_bytes: 6000, recent_in_free_memory, ..Settings::default() };
        run(3, settings, |cluster| async move {
            end_disk_stalls(&cluster);
            check::recovers(&cluster).await;
            let gateway = cluster.process(0).expect("it runs").1;
            let Settings { memory_bytes: resident_bytes, recent_in_free_memory, .. } =
                cluster.settings;
            for seed in 0..30 {
                gateway.fit_memory(resident_bytes, || 1 << 20);
                put(&cluster, 0, Value { seed, size: 4000 }, false).await.unwrap();
            }
            let counted_bytes = gateway.fit_memory(resident_bytes, || 1 << 20);
            assert_eq!(counted_bytes < resident_bytes, recent_in_free_memory);
            let kept = if recent_in_free_memory { 120_000..u64::MAX } else { 1..48_001 };
            assert!(kept.contains(&memory_bytes(&gateway, "recent")));
        });
    }
}
