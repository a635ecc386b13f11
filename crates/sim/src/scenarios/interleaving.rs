//! Scenarios of interleaved packs, with units of the real size. Random runs have far smaller ones.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shardwright_core::model::stored::Format;
use shardwright_env::Lane;
use shardwright_node::Settings;

use super::admission::put;
use super::hashes::{extents_of, forge_and_read, read, write};
use super::lasting::{play_from_level, run_on_sizes};
use super::old_reads::{lose, served, uncached};
use super::seeds::each_seed;
use super::upgrades::upgrade_all;
use super::wipe;
use crate::check::{self, open_shares};
use crate::cluster::Cluster;
use crate::history::Value;
use crate::network::Link;
use crate::trace::counted;

fn settings() -> Settings {
    Settings {
        interleave_from_servers: 0,
        pack_wait_ms: 500,
        writes_per_batch_in_flight: 1000,
        ..uncached()
    }
}

fn values(first_seed: u64, sizes: &[u64]) -> Vec<Value> {
    Vec::from_iter((first_seed..).zip(sizes).map(|(seed, &size)| Value { seed, size }))
}

fn is_interleaved(cluster: &Cluster, value: Value) -> bool {
    let extent = extents_of(cluster, value)[0];
    extent.pack.layout(cluster.shape, extent.pack_len as usize).is_interleaved()
}

/// Reads each value whole, and a random range of it.
async fn read_all(cluster: &Arc<Cluster>, values: &[Value]) {
    for &value in values {
        read(cluster, 0, value, 0..value.size).await;
        let [a, b] = [(); 2].map(|()| cluster.world.with_rng(|it| it.below(value.size as usize)));
        read(cluster, 0, value, a.min(b) as u64..a.max(b) as u64 + 1).await;
    }
}

/// Empties a server, and checks that it gets the same shares of these values' packs again.
async fn wipe_and_compare(cluster: &Arc<Cluster>, id: usize, values: &[Value]) {
    let packs = Vec::from_iter(values.iter().map(|&value| extents_of(cluster, value)[0].pack));
    let shares = || {
        let store = open_shares(cluster.disk(id).copy(), id);
        Vec::from_iter(packs.iter().map(|&pack| store.read(pack, 0, 0..usize::MAX)))
    };
    let right = shares();
    wipe(cluster, id);
    while shares().contains(&None) {
        cluster.sleep(Duration::from_secs(1)).await;
    }
    assert!(shares() == right, "altered: a repaired share is wrong");
}

#[test_case::test_case(0, 2.5..5.0)]
#[test_case::test_case(4096, 1.0..1.7)]
fn with_five_of_25_down_a_value_takes_about_its_bytes_only_if_it_is_interleaved(
    interleave_bytes: u64,
    expected: std::ops::Range<f64>,
) {
    let (least, most) = (expected.start, expected.end);
    run_on_sizes(
        &[(25, 1)],
        Settings { interleave_bytes, ..uncached() },
        move |cluster| async move {
            // The cost depends on how many of a pack's plain rows are down, so it takes many packs.
            let values = values(0, &[64_000; 200]);
            for pack in values.chunks(14) {
                write(&cluster, pack).await;
            }
            lose(&cluster, &[2, 7, 12, 17, 22]).await;
            let before = served(&cluster, "share_read_bytes_total");
            for &value in &values {
                read(&cluster, 0, value, 0..value.size).await;
            }
            let cost =
                (served(&cluster, "share_read_bytes_total") - before) as f64 / (200.0 * 64_000.0);
            assert!((least..most).contains(&cost), "{cost} bytes for each");
        },
    );
}

#[test]
fn interleaved_packs_are_repaired_and_read_around_miscoded_shares() {
    run_on_sizes(&[(5, 3), (9, 1)], settings(), |cluster| async move {
        let values = values(0, &[10, 40_000, 1, 150_001, 4096, 200_000, 65_536]);
        write(&cluster, &values).await;
        assert!(is_interleaved(&cluster, values[3]) && is_interleaved(&cluster, values[5]));
        wipe_and_compare(&cluster, 1, &values).await;
        for value in [values[1], values[3], values[5]] {
            // The five bytes lie in one unit.
            let extent = extents_of(&cluster, value)[0];
            let at =
                (extent.offset as usize + 9000).next_multiple_of(4096) - extent.offset as usize;
            forge_and_read(&cluster, 2, value, at).await;
        }
        read_all(&cluster, &values).await;
        assert_eq!(counted("server: an extent has no tree, so it is read whole for a range"), 0);
    });
}

#[test]
#[cfg(feature = "flaws")]
fn a_repair_that_ignores_the_layout_is_caught() {
    let scenario = interleaved_packs_are_repaired_and_read_around_miscoded_shares;
    super::fails_with(crate::Flaw::IgnoreLayout, "altered", scenario);
}

/// With F down the packs are fanned out. Their readers then need the upper layers of a single server.
#[test]
fn interleaved_packs_are_fanned_out_and_decoded_from_their_upper_layers() {
    let settings = Settings { fan_out_bytes: 0, repair_window_bytes: 1, ..settings() };
    run_on_sizes(&[(5, 3)], settings, |cluster| async move {
        write(&cluster, &[]).await;
        lose(&cluster, &[3, 4]).await;
        let values = values(0, &[10, 40_000, 150_001, 200_000, 65_536]);
        let puts = values.iter().map(|&value| put(&cluster, 0, value, false));
        assert!(join_all(puts).await.iter().all(Result::is_ok));
        assert!(is_interleaved(&cluster, values[2]) && served(&cluster, "fan_out_packs_total") > 0);
        read_all(&cluster, &values).await;
        for id in [3, 4] {
            cluster.server(id).holds -= 1;
            cluster.start(id);
        }
        // They vote again, but can fetch no share.
        let links = [3, 4]
            .map(|to| cluster.ids().map(move |from| Link { from, to, lane: Lane::Background }));
        cluster.network.cut(&Vec::from_iter(links.into_iter().flatten()));
        check::serves(&cluster, &[3, 4]).await;
        lose(&cluster, &[1, 2]).await;
        read_all(&cluster, &values).await;
        assert!(
            counted(
                "server: fewer than K servers gave a pack's fragments, so upper layers are read"
            ) > 0
        );
    });
}

/// Packs of level 12 are merged with those of level 13, into volumes large enough to be read in steps.
#[test]
fn old_packs_stay_as_they_are_through_an_upgrade_until_they_are_merged_into_interleaved_volumes() {
    let settings = Settings {
        pack_bytes: 512 << 10,
        volume_bytes: 2 << 20,
        merge_after_ms: 90_000,
        ..settings()
    };
    each_seed(2, |seed| {
        play_from_level(Format::BASE, seed, &[5], settings.clone(), |cluster| async move {
            let sizes = [100, 70_000, 140_000, 150_001, 33_000, 60_000, 1_200_000];
            let (old, new) = (values(1, &sizes), values(11, &sizes));
            write(&cluster, &old).await;
            upgrade_all(&cluster).await;
            write(&cluster, &new).await;
            let count = |values: &[Value]| {
                values.iter().filter(|&&it| is_interleaved(&cluster, it)).count()
            };
            assert!(count(&old) == 0 && count(&new) > 0);
            let all = [&old[..], &new].concat();
            read_all(&cluster, &all).await;

            cluster.sleep(Duration::from_secs(300)).await;
            assert!(count(&old) > 0 && served(&cluster, "verified_moves_total") > 0);
            wipe_and_compare(&cluster, 1, &all).await;
            assert!(counted("server: reading a volume in steps") > 0);
            check::recovers(&cluster).await;
            lose(&cluster, &[2, 4]).await;
            read_all(&cluster, &all).await;
            assert_eq!(
                counted("server: searching the index for values that their packs do not list"),
                0
            );
            assert_eq!(
                served(&cluster, "miscoded_reads_total") + served(&cluster, "memory_errors_total"),
                0
            );
        });
    });
}
