//! Scenarios of writes behind slow links while so many servers are down that each byte crosses the
//! links many times.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shardwright_env::Lane;
use shardwright_node::Settings;

use super::admission::put;
use super::lasting::{end_disk_stalls, run_on_sizes};
use super::links::read_back;
use crate::check::{self, MAJORITY_LIMIT};
use crate::cluster::{Cluster, End};
use crate::history::Value;
use crate::network::Link;

const LINK_MBIT: u64 = 40;
const LINK_BYTES_PER_S: u64 = LINK_MBIT * 1_000_000 / 8;
const VALUE_BYTES: u64 = 400_000;

/// Kills all but K servers, which are the first.
async fn leave_a_bare_majority(cluster: &Arc<Cluster>) -> u64 {
    end_disk_stalls(cluster);
    check::recovers(cluster).await;
    let left = cluster.shape.threshold();
    cluster.ids().skip(left).for_each(|id| cluster.stop(id, End::Kill));
    check::writes_within(cluster, &Vec::from_iter(0..left), MAJORITY_LIMIT).await;
    cluster.sleep(Duration::from_secs(3)).await;
    left as u64
}

/// An encoder sends the segments of all its renditions at once, and may never repeat one.
#[test]
fn segments_that_reach_one_gateway_together_are_not_shed_with_twelve_down() {
    const LINK_MBIT: u64 = 250;
    const RENDITIONS: u64 = 16;
    let settings = Settings { link_mbit: LINK_MBIT, ..Settings::default() };
    run_on_sizes(&[(25, 1)], settings, |cluster| async move {
        leave_a_bare_majority(&cluster).await;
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

#[test]
fn a_large_upload_is_not_refused_and_is_sent_once() {
    const VALUE: Value = Value { seed: 1, size: 10 << 20 };
    let settings = Settings { link_mbit: LINK_MBIT, ..Settings::default() };
    run_on_sizes(&[(9, 2)], settings, |cluster| async move {
        let left = leave_a_bare_majority(&cluster).await;
        cluster.network.limit_links(LINK_BYTES_PER_S);
        let before = cluster.network.sent_bytes();
        put(&cluster, 0, VALUE, false).await.unwrap();
        let sent_bytes = (cluster.network.sent_bytes() - before) as u64;
        assert!(sent_bytes * 10 < (left - 1) * VALUE.size * 12, "{sent_bytes} bytes were sent");
    });
}

/// The clients do not wait for each other, and offer three times what the links carry.
#[test]
fn overload_with_twelve_down_is_shed_and_the_links_carry_only_what_is_stored() {
    const SECONDS: u64 = 6;
    let settings = Settings { link_mbit: LINK_MBIT, ..Settings::default() };
    run_on_sizes(&[(25, 1)], settings, |cluster| async move {
        let left = leave_a_bare_majority(&cluster).await;
        cluster.network.limit_links(LINK_BYTES_PER_S);
        let needed_bytes = VALUE_BYTES * (left - 1);
        let possible = SECONDS * LINK_BYTES_PER_S * left / needed_bytes;
        let before = cluster.network.sent_bytes();
        let write = async |seed: u64| {
            cluster.sleep(Duration::from_secs(SECONDS * seed) / (3 * possible) as u32).await;
            put(&cluster, (seed % left) as usize, Value { seed, size: VALUE_BYTES }, false).await
        };
        let stored = join_all((0..3 * possible).map(write)).await.iter().flatten().count() as u64;
        let sent = (cluster.network.sent_bytes() - before) as u64 / needed_bytes;
        assert!(
            stored * 10 >= possible * 9 && sent * 10 <= stored * 12,
            "{stored} values of a possible {possible} were stored, and enough for {sent} was sent"
        );
    });
}

/// The simulated links do not carry clients' bodies, so those are counted here.
#[test]
fn clients_that_repeat_refused_uploads_at_once_do_not_fill_the_link() {
    const SECONDS: u64 = 12;
    let settings = Settings { link_mbit: LINK_MBIT, ..Settings::default() };
    run_on_sizes(&[(9, 40)], settings, |cluster| async move {
        leave_a_bare_majority(&cluster).await;
        let end = cluster.world.now() + Duration::from_secs(SECONDS);
        let insist = async |seed| {
            let mut refused_bytes = 0;
            while cluster.world.now() < end {
                let outcome = put(&cluster, 0, Value { seed, size: VALUE_BYTES }, false).await;
                refused_bytes += outcome.map_or(VALUE_BYTES, |_| 0);
            }
            refused_bytes
        };
        let refused_bytes: u64 = join_all((0..32).map(insist)).await.iter().sum();
        let percent = 100 * refused_bytes / (SECONDS * LINK_BYTES_PER_S);
        // A refusal is kept back for 3 s, which would be 85% if all were refused.
        assert!((1..85).contains(&percent), "refused bodies take {percent}% of the link");
    });
}

#[test]
fn a_reader_whose_fragments_are_late_asks_for_few_of_the_large_shares() {
    const VALUE: Value = Value { seed: 1, size: 1 << 20 };
    run_on_sizes(&[(9, 2)], Settings::default(), |cluster| async move {
        leave_a_bare_majority(&cluster).await;
        put(&cluster, 0, VALUE, false).await.unwrap();
        // By then the gateway's memory of the value is no longer asked for.
        cluster.sleep(Duration::from_secs(3)).await;
        cluster.network.stall(&[Link { from: 2, to: 1, lane: Lane::Read }]);
        let before = cluster.network.sent_bytes();
        read_back(&cluster, 1, VALUE).await;
        let sent_bytes = (cluster.network.sent_bytes() - before) as u64;
        assert!(sent_bytes < 2 * VALUE.size, "{sent_bytes} bytes were sent");
    });
}

/// Depending on the seed, their gathers are refused or never answered.
#[test]
fn servers_that_cannot_gather_their_shares_make_nobody_else_get_theirs_again() {
    const VALUE: Value = Value { seed: 1, size: 1 << 20 };
    run_on_sizes(
        &[(9, 8)],
        Settings { fan_out_bytes: 0, ..Settings::default() },
        |cluster| async move {
            let left = leave_a_bare_majority(&cluster).await;
            let before = cluster.network.sent_bytes();
            cluster.network.cut(&[Link { from: 1, to: 2, lane: Lane::Write }]);
            put(&cluster, 0, VALUE, false).await.unwrap();
            // Servers 1 and 2 cannot gather, so each is then sent its share.
            let sent_bytes = (cluster.network.sent_bytes() - before) as u64;
            assert!(sent_bytes < (left + 1) * VALUE.size, "{sent_bytes} bytes were sent");
            read_back(&cluster, 1, VALUE).await;
        },
    );
}
