//! Scenarios of writes behind slow links while so many servers are down that each byte crosses the
//! links many times.

use std::time::Duration;

use futures::future::join_all;
use shardwright_node::Settings;

use super::admission::put;
use super::lasting::{end_disk_stalls, run_on_sizes};
use crate::check::{self, MAJORITY_LIMIT};
use crate::cluster::End;
use crate::history::Value;

const LINK_MBIT: u64 = 250;

/// An encoder sends the segments of all its renditions at once, and may never repeat one.
#[test]
fn segments_that_reach_one_gateway_together_are_not_shed_with_twelve_down() {
    const RENDITIONS: u64 = 16;
    let settings = Settings { link_mbit: LINK_MBIT, ..Settings::default() };
    run_on_sizes(&[(25, 1)], settings, |cluster| async move {
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        let left = cluster.shape.threshold();
        cluster.ids().skip(left).for_each(|id| cluster.stop(id, End::Kill));
        check::writes_within(&cluster, &Vec::from_iter(0..left), MAJORITY_LIMIT).await;
        cluster.network.limit_links(LINK_MBIT * 1_000_000 / 8);
        for turn in 0..2 {
            cluster.sleep(Duration::from_secs(2)).await;
            let seeds = turn * RENDITIONS..(turn + 1) * RENDITIONS;
            let writes = seeds.map(|seed| put(&cluster, 0, Value { seed, size: 500_000 }, false));
            let stored = join_all(writes).await.iter().flatten().count();
            assert_eq!(stored as u64, RENDITIONS);
        }
    });
}
