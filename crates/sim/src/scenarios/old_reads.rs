//! Scenarios of what it costs to read values that are in no memory, also while servers are down.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use shardwright_core::model::ids::BatchId;
use shardwright_core::model::stored::Format;
use shardwright_node::Settings;

use super::admission::put;
use super::hashes::{extents_of, read};
use super::lasting::{end_disk_stalls, play_from_level, run_on_sizes};
use super::seeds::each_seed;
use crate::check;
use crate::cluster::{Cluster, End};
use crate::history::Value;

pub(super) fn uncached() -> Settings {
    Settings { cache_bytes: 0, recent_bytes: 0, scrub_bytes_per_s: 0, ..Settings::default() }
}

/// The total of a counter, over its labels and the servers that run.
pub(super) fn served(cluster: &Cluster, name: &str) -> u64 {
    let all = cluster.ids().filter_map(|id| cluster.process(id)).flat_map(|(_, it)| it.metrics());
    let named = Vec::from_iter(all.filter(|it| it.name().ends_with(name)));
    named.iter().flat_map(|it| it.get_metric()).map(|it| it.get_counter().get_value() as u64).sum()
}

/// Kills some servers, and waits until the others know.
pub(super) async fn lose(cluster: &Arc<Cluster>, ids: &[usize]) {
    for &id in ids {
        cluster.stop(id, End::Kill);
        cluster.server(id).holds += 1;
    }
    check::serves(cluster, &[0]).await;
    cluster.sleep(Duration::from_secs(5)).await;
}

#[test_case::test_matrix([Format::BASE, Format::V13])]
fn from_level_13_on_what_is_written_while_servers_are_down_needs_no_rebuilding(level: Format) {
    each_seed(2, |seed| {
        play_from_level(level, seed, &[9], uncached(), move |cluster| async move {
            end_disk_stalls(&cluster);
            check::recovers(&cluster).await;
            // One of these has a plain row in every rotation.
            lose(&cluster, &[3, 7]).await;
            let before = served(&cluster, "decodes_total");
            for value in (0..12).map(|seed| Value { seed, size: 9000 }) {
                put(&cluster, 0, value, false).await.unwrap();
                let sequence = extents_of(&cluster, value)[0].pack.batch.sequence;
                assert_eq!(sequence >= BatchId::ARRANGED, level == Format::V13);
                read(&cluster, 0, value, 0..value.size).await;
            }
            // A server that is slow for a moment is left out or hedged too.
            let rebuilt = served(&cluster, "decodes_total") - before;
            assert!(if level == Format::V13 { rebuilt <= 3 } else { rebuilt >= 12 }, "{rebuilt}");
        });
    });
}

/// The links need a second for each crowd. The same crowd comes when its values are new, and when they are old.
#[test]
fn a_write_overtakes_the_reads_of_old_values_but_not_those_of_new_ones() {
    let settings = Settings { link_mbit: 100, queue_delay_ms: 2000, ..uncached() };
    run_on_sizes(&[(3, 3)], settings, |cluster| async move {
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        cluster.network.limit_links(12_500_000);
        let value = Value { seed: 0, size: 400_000 };
        put(&cluster, 0, value, false).await.unwrap();
        let write_behind_crowd = async |seed| {
            let crowd = (0..48).map(|it| read(&cluster, it % 3, value, 0..value.size));
            let write = async {
                cluster.sleep(Duration::from_millis(200)).await;
                let began = cluster.world.now();
                put(&cluster, 0, Value { seed, size: 100_000 }, false).await.unwrap();
                cluster.world.now() - began
            };
            join(join_all(crowd), write).await.1
        };
        let behind_new = write_behind_crowd(1).await;
        cluster.sleep(Duration::from_secs(10)).await;
        let behind_old = write_behind_crowd(2).await;
        assert!(behind_old * 2 < behind_new, "{behind_old:?} against {behind_new:?}");
    });
}
