//! Scenarios of shares that are changed in ways that no checksum shows, so that only a hash does.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use shardwright_api::{Command, Condition, Key, Name, Service, Span};
use shardwright_core::model::ids::Place;
use shardwright_core::model::rows::Extent;
use shardwright_core::model::seal::checksum;
use shardwright_core::model::stored::Format;
use shardwright_erasure::Code;
use shardwright_node::Settings;

use super::admission::put;
use super::lasting::{end_disk_stalls, play_from_level, run_on_sizes};
use super::seeds::each_seed;
use super::upgrades::upgrade_all;
use super::{until, wipe};
use crate::check::{self, open_shares};
use crate::client::{Client, PERMANENT_BUCKET};
use crate::cluster::{Cluster, End};
use crate::faults::{forge, miscode_by};
use crate::history::{Request, Value};
use crate::trace::counted;

const VALUE: Value = Value { seed: 1, size: 300_000 };
pub(super) const READ_WHOLE: &str =
    "server: an extent has no tree, so it is read whole for a range";

/// No cross-check finds a wrong share before a read does.
fn settings() -> Settings {
    Settings { cache_bytes: 0, recent_bytes: 0, scrub_bytes_per_s: 0, ..Settings::default() }
}

fn name(value: Value) -> Name {
    Name::Key(Key { bucket: PERMANENT_BUCKET.into(), key: value.seed.to_string() })
}

pub(super) async fn write(cluster: &Arc<Cluster>, values: &[Value]) {
    end_disk_stalls(cluster);
    check::recovers(cluster).await;
    let puts = join_all(values.iter().map(|&value| put(cluster, 0, value, false))).await;
    assert!(puts.iter().all(Result::is_ok));
    cluster.sleep(Duration::from_secs(10)).await;
}

pub(super) fn extents_of(cluster: &Cluster, value: Value) -> Vec<Extent> {
    let oracle = cluster.oracle.lock();
    let (_, (position, _)) = oracle.contents.live().find(|it| it.1.1 == value).expect("it lives");
    oracle.extents[&position].clone()
}

/// Reads a range. The client checks its bytes.
pub(super) async fn read(cluster: &Arc<Cluster>, through: usize, value: Value, range: Range<u64>) {
    let span = Span::From { first: range.start, last: Some(range.end - 1) };
    Client::new(cluster).retry(through, || Request::Get(name(value), Some(span))).await;
}

/// Changes five bytes of a value's first extent, reads them, and waits until their share has been replaced.
pub(super) async fn forge_and_read(
    cluster: &Arc<Cluster>,
    through: usize,
    value: Value,
    at: usize,
) {
    let extent = extents_of(cluster, value)[0];
    let share = |id| open_shares(cluster.disk(id).copy(), id).read(extent.pack, 0, 0..usize::MAX);
    let right = Vec::from_iter(cluster.ids().map(share));
    let holder = forge(cluster, &extent, at);
    assert!(share(holder) != right[holder], "nothing was changed");
    read(cluster, through, value, at as u64..at as u64 + 5).await;
    for _ in 0..60 {
        cluster.sleep(Duration::from_secs(1)).await;
        if share(holder) == right[holder] {
            return;
        }
    }
    panic!("the share has not been replaced");
}

#[test]
fn a_range_of_a_share_that_keeps_its_checksums_is_read_around() {
    run_on_sizes(&[(3, 3), (5, 3), (25, 1)], settings(), |cluster| async move {
        write(&cluster, &[VALUE]).await;
        read(&cluster, 0, VALUE, 0..50).await;
        assert_eq!(counted(READ_WHOLE), 0);
        // Server 0 remembers the tree, and the others do not.
        for (through, at) in [(0, 10), (1, 200_000), (2, 299_990)] {
            forge_and_read(&cluster, through, VALUE, at).await;
        }
    });
}

#[test]
#[cfg(feature = "flaws")]
fn trusting_the_leaves_of_a_range_is_caught() {
    let scenario = a_range_of_a_share_that_keeps_its_checksums_is_read_around;
    super::fails_with(crate::Flaw::TrustLeaves, "altered", scenario);
}

#[test]
fn an_extent_whose_tree_is_wrong_is_read_whole_once() {
    run_on_sizes(&[(3, 3)], settings(), |cluster| async move {
        write(&cluster, &[VALUE]).await;
        let extent = extents_of(&cluster, VALUE)[0];
        forge(&cluster, &extent, extent.len as usize);
        forge(&cluster, &extent, 299_000);
        for start in [299_000, 0, 100_000] {
            read(&cluster, 1, VALUE, start..start + 50).await;
        }
        assert_eq!(counted(READ_WHOLE), 1);
    });
}

#[test]
fn a_slow_download_gets_no_byte_of_a_share_that_is_changed_meanwhile() {
    const FILM: Value = Value { seed: 1, size: 1 << 20 };
    let settings = Settings { pack_bytes: 256 << 10, read_memory_bytes: 512 << 10, ..settings() };
    run_on_sizes(&[(3, 3)], settings, |cluster| async move {
        write(&cluster, &[FILM]).await;
        let (node, name) = (cluster.process(1).expect("it runs").1, name(FILM));
        let open = async || node.get(Default::default(), &name, None).await.unwrap().body;
        let mut stalled = vec![open().await, open().await, open().await];
        for extent in extents_of(&cluster, FILM) {
            forge(&cluster, &extent, 40_000);
        }
        let received = stalled.swap_remove(0).try_collect::<Vec<_>>().await.unwrap();
        assert!(counted("server: a slow download's bytes were evicted") > 0);
        assert!(received.concat() == FILM.bytes(), "altered: the download has other bytes");
    });
}

#[test]
fn a_repair_does_not_spread_a_change_that_keeps_the_checksums() {
    run_on_sizes(&[(5, 5)], settings(), |cluster| async move {
        write(&cluster, &[VALUE]).await;
        let extent = extents_of(&cluster, VALUE)[0];
        let lost =
            usize::from(extent.pack.place(cluster.shape, cluster.shape.rows().last().unwrap()).0);
        let share =
            || open_shares(cluster.disk(lost).copy(), lost).read(extent.pack, 0, 0..usize::MAX);
        let right = share();
        forge(&cluster, &extent, 0);
        wipe(&cluster, lost);
        until(&cluster, || share().is_some()).await;
        assert!(share() == right, "altered: the repaired share is wrong");
    });
}

/// Changes the last value of a pack whose table of contents is wrong. Then the cross-check finds that,
/// or a repair does.
#[cfg(feature = "flaws")]
#[test_case::test_matrix([false, true])]
fn a_change_to_a_value_that_its_pack_does_not_list_spreads_to_no_other_share(is_repaired: bool) {
    shardwright_core::flaws::spoil_tables(true);
    let settings = if is_repaired { settings() } else { Settings::default() };
    run_on_sizes(&[(5, 6)], settings, move |cluster| async move {
        let values = Vec::from_iter((0..8).map(|seed| Value { seed, size: 3000 }));
        write(&cluster, &values).await;
        let extents = values.iter().flat_map(|&value| extents_of(&cluster, value));
        let extent = extents.max_by_key(|extent| extent.offset).expect("there are values");
        let share =
            |id| open_shares(cluster.disk(id).copy(), id).read(extent.pack, 0, 0..usize::MAX);
        let right = Vec::from_iter(cluster.ids().map(share));
        let holder = forge(&cluster, &extent, 0);
        if is_repaired {
            let last = cluster.shape.rows().last().unwrap();
            wipe(&cluster, usize::from(extent.pack.place(cluster.shape, last).0));
        }
        for _ in 0..600 {
            cluster.sleep(Duration::from_millis(500)).await;
            let differing = Vec::from_iter(cluster.ids().filter(|&id| share(id) != right[id]));
            let spread = differing.iter().find(|&&id| id != holder && share(id).is_some());
            assert_eq!(spread, None, "altered: another server's share is wrong");
            if differing.is_empty() {
                return;
            }
        }
        panic!("the share has not been replaced");
    });
}

/// Changes five bytes of a deleted value, and has a parity share repaired. When its server says that
/// the set has settled, the changed share's holder and one other fail.
fn repair_beside_changed_dead_bytes(level: Format) {
    each_seed(2, |seed| {
        play_from_level(level, seed, &[5], settings(), |cluster| async move {
            let values = Vec::from_iter((0..8).map(|seed| Value { seed, size: 300 }));
            write(&cluster, &values).await;
            let placed = Vec::from_iter(values.iter().map(|&it| (it, extents_of(&cluster, it)[0])));
            let &(dead, extent) =
                placed.iter().max_by_key(|it| it.1.offset).expect("there are some");
            let (shape, pack) = (cluster.shape, extent.pack);
            let holder = |row| usize::from(pack.place(shape, shape.rows().nth(row).unwrap()).0);
            let Name::Key(key) = name(dead) else { unreachable!() };
            let delete = Request::Write(Command::Delete { key, condition: Condition::Always });
            Client::new(&cluster).retry(0, || delete.clone()).await;
            let forged = forge(&cluster, &extent, 200);
            assert_ne!(forged, holder(0), "the scenario does not go as scripted");

            let repaired = holder(4);
            wipe(&cluster, repaired);
            until(&cluster, || {
                open_shares(cluster.disk(repaired).copy(), repaired).level(pack).is_some()
            })
            .await;
            cluster.sleep(Duration::from_secs(20)).await;
            assert!(cluster.process(repaired).expect("it runs").1.status().settled);
            for id in [forged, holder(0)] {
                cluster.stop(id, End::Kill);
                cluster.server(id).holds += 1;
            }
            cluster.sleep(Duration::from_secs(10)).await;
            for &(value, _) in placed.iter().filter(|it| it.0 != dead) {
                let get = Request::Get(name(value), None);
                let answer =
                    Client::new(&cluster).ask(repaired, get, Duration::from_secs(20)).await;
                assert!(answer.is_definite(), "a value cannot be read with F faults: {answer:?}");
            }
        });
    });
}

#[test]
fn a_repair_does_not_spread_a_change_to_dead_bytes() {
    repair_beside_changed_dead_bytes(Format::BASE);
    repair_beside_changed_dead_bytes(Format::CURRENT);
}

#[test]
#[cfg(feature = "flaws")]
fn a_repair_without_a_witness_is_caught() {
    let scenario = a_repair_does_not_spread_a_change_to_dead_bytes;
    super::fails_with(crate::Flaw::RepairWithoutWitness, "cannot be read", scenario);
}

/// Changes a deleted value, and wipes the holder of the last row. The holders of some rows before it
/// are away at first. No share but the changed one may ever differ from what it was.
async fn repair_with_some_away(cluster: Arc<Cluster>, away: usize) {
    let values = Vec::from_iter((0..8).map(|seed| Value { seed, size: 3000 }));
    write(&cluster, &values).await;
    let placed = values.iter().map(|&it| (it, extents_of(&cluster, it)[0]));
    let (dead, extent) = placed.max_by_key(|it| it.1.offset).expect("there are some");
    let Name::Key(key) = name(dead) else { unreachable!() };
    let delete = Request::Write(Command::Delete { key, condition: Condition::Always });
    Client::new(&cluster).retry(0, || delete.clone()).await;
    let (shape, pack) = (cluster.shape, extent.pack);
    let share = |id| open_shares(cluster.disk(id).copy(), id).read(pack, 0, 0..usize::MAX);
    let right = Vec::from_iter(cluster.ids().map(share));
    let mut holders = Vec::from_iter(shape.rows().map(|row| usize::from(pack.place(shape, row).0)));
    let wiped = holders.pop().expect("there are rows");
    let absent = holders.split_off(holders.len() - away);
    for &id in &absent {
        cluster.stop(id, End::Kill);
        cluster.server(id).holds += 1;
    }
    // Where the change lies decides which pack would win a tie.
    let changed = forge(&cluster, &extent, cluster.world.with_rng(|rng| rng.below(2000)));
    wipe(&cluster, wiped);
    for step in 0..400 {
        cluster.sleep(Duration::from_millis(500)).await;
        if step == 80 {
            for &id in &absent {
                cluster.server(id).holds -= 1;
                cluster.start(id);
            }
        }
        let differing = Vec::from_iter(cluster.ids().filter(|&id| share(id) != right[id]));
        let spread = differing.iter().find(|&&id| id != changed && share(id).is_some());
        assert_eq!(spread, None, "altered: another server's share is wrong");
        if differing.is_empty() {
            return;
        }
    }
    panic!("the shares have not been mended");
}

#[test]
fn changed_dead_bytes_are_outvoted_by_the_other_shares() {
    run_on_sizes(&[(7, 3), (25, 1)], settings(), |cluster| repair_with_some_away(cluster, 0));
}

#[test]
fn a_tie_over_dead_bytes_waits_for_the_servers_that_are_away() {
    run_on_sizes(&[(7, 6), (9, 2)], settings(), |cluster| {
        let away = usize::from(cluster.shape.faults()) - 2;
        repair_with_some_away(cluster, away)
    });
}

/// F servers miss a write, so its holders are just enough to decode it. One of those is then changed.
///
/// Among three, the rightly repaired share and the changed one may give a pack that has the checksum too.
/// Once the upper layers are pruned that is a tie, so all shares may end up coding either pack.
#[test]
fn servers_that_missed_a_write_do_not_copy_a_change_to_its_dead_bytes() {
    run_on_sizes(&[(3, 8), (7, 6)], settings(), async |cluster: Arc<Cluster>| {
        let (shape, code) = (cluster.shape, Code::new(cluster.shape));
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        let absent = shape.threshold()..shape.servers();
        for id in absent.clone() {
            cluster.stop(id, End::Kill);
            cluster.server(id).holds += 1;
        }
        let values = Vec::from_iter((0..8).map(|seed| Value { seed, size: 3000 }));
        let puts = join_all(values.iter().map(|&value| put(&cluster, 0, value, false))).await;
        assert!(puts.iter().all(Result::is_ok));
        let placed = values.iter().map(|&it| (it, extents_of(&cluster, it)[0]));
        let layout = |it: &Extent| it.pack.layout(shape, it.pack_len as usize);
        let is_held = |(_, it): &(Value, Extent)| {
            let start = it.offset as usize;
            let row = layout(it).pieces(start..start + 1).next().expect("it is in the pack").0;
            usize::from(it.pack.place(shape, row).0) < absent.start
        };
        let (dead, extent) = placed.filter(is_held).max_by_key(|it| it.1.pack_len).expect("some");
        let Name::Key(key) = name(dead) else { unreachable!() };
        let delete = Request::Write(Command::Delete { key, condition: Condition::Always });
        Client::new(&cluster).retry(0, || delete.clone()).await;

        let pack = extent.pack;
        let row = |id: usize| pack.row(shape, Place(id as u8));
        let share = |id| {
            let sealed = open_shares(cluster.disk(id).copy(), id).read(pack, 0, 0..usize::MAX);
            sealed.map(|it| it.bytes)
        };
        let held = Vec::from_iter((0..absent.start).map(|id| (row(id), Vec::from_iter(share(id)))));
        let fragments = code.decode(layout(&extent).padded_len(), &held).expect("K shares");
        let changed = forge(&cluster, &extent, 0);
        let last = shape.servers() - 1;
        let repaired = code.encode_rows(&fragments, row(last).0..row(last).0 + 1, 0).shares;
        let pair = [(row(changed), Vec::from_iter(share(changed))), (row(last), repaired.concat())];
        let rival = code.decode(fragments.len(), &pair).ok();
        let rival = rival.filter(|rival| checksum(rival) == checksum(&fragments));
        let packs = Vec::from_iter([fragments].into_iter().chain(rival));
        let codes = |id, pack: &_| {
            let coded = code.encode_rows(pack, row(id).0..row(id).0 + 1, 0);
            share(id).as_ref() == Some(&coded.shares[0][0])
        };
        for id in absent {
            cluster.server(id).holds -= 1;
            cluster.start(id);
        }
        for _ in 0..400 {
            cluster.sleep(Duration::from_millis(500)).await;
            let is_wrong = |id| share(id).is_some() && !packs.iter().any(|pack| codes(id, pack));
            let spread = cluster.ids().find(|&id| id != changed && is_wrong(id));
            assert_eq!(spread, None, "altered: another server's share is wrong");
            if packs.iter().any(|pack| cluster.ids().all(|id| codes(id, pack))) {
                for id in cluster.ids() {
                    check::serves(&cluster, &[id]).await;
                }
                return;
            }
        }
        panic!("the shares have not been mended");
    });
}

#[test]
#[cfg(feature = "flaws")]
fn coding_from_the_weaker_of_two_packs_is_caught() {
    let scenario = changed_dead_bytes_are_outvoted_by_the_other_shares;
    super::fails_with(crate::Flaw::IgnoreRivalPacks, "altered", scenario);
    let scenario = a_tie_over_dead_bytes_waits_for_the_servers_that_are_away;
    super::fails_with(crate::Flaw::DecideTieAlone, "altered", scenario);
}

/// Values of every kind are written before the raise and after it, and then merged into volumes.
#[test]
fn changed_shares_reach_no_range_through_an_upgrade_and_merging() {
    let settings = Settings {
        pack_bytes: 512 << 10,
        volume_bytes: 2 << 20,
        merge_after_ms: 90_000,
        ..settings()
    };
    each_seed(3, |seed| {
        play_from_level(Format::BASE, seed, &[3], settings.clone(), |cluster| async move {
            let sizes = [100, 70_000, 140_000, 150_001, 1_200_000];
            let values = |first| {
                Vec::from_iter((first..).zip(sizes).map(|(seed, size)| Value { seed, size }))
            };
            let (old, new) = (values(1), values(11));
            let forge_each = async |values: &[Value]| {
                for &value in values {
                    let extent = extents_of(&cluster, value)[0];
                    let (at, through) = cluster
                        .world
                        .with_rng(|rng| (rng.below(extent.len as usize - 5), rng.below(3)));
                    forge_and_read(&cluster, through, value, at).await;
                }
            };
            write(&cluster, &old).await;
            forge_each(&old).await;
            assert!(counted(READ_WHOLE) > 0, "a tree was written before the raise");
            upgrade_all(&cluster).await;
            write(&cluster, &new).await;
            let read_whole = counted(READ_WHOLE);
            forge_each(&new).await;

            // A move reads around a changed share too, and gives an old extent its tree.
            let before = extents_of(&cluster, old[4]);
            forge(&cluster, &before[1], 7);
            cluster.sleep(Duration::from_secs(300)).await;
            let all = [old, new].concat();
            let moved = all.iter().filter(|&&it| extents_of(&cluster, it)[0].pack_len > 600_000);
            let moved = Vec::from_iter(moved.copied());
            assert!(moved.iter().any(|it| it.seed < 11 && it.size > 131_072), "none was merged");
            forge_each(&moved).await;
            assert_eq!(counted(READ_WHOLE), read_whole);
            for value in all {
                read(&cluster, 1, value, 0..value.size).await;
            }
            assert_eq!(
                counted("server: searching the index for values that their packs do not list"),
                0
            );
        });
    });
}

/// Only eight of the 17 shares are right, so it takes their upper layers, and one choice of 24,310.
#[test]
fn a_search_that_no_read_waits_for_goes_on_until_it_finds_the_right_shares() {
    const SMALL: Value = Value { seed: 1, size: 900 };
    run_on_sizes(&[(19, 1)], settings(), |cluster| async move {
        check::recovers(&cluster).await;
        for id in [17, 18] {
            cluster.stop(id, End::Kill);
            cluster.server(id).holds += 1;
        }
        check::serves(&cluster, &[0]).await;
        put(&cluster, 0, SMALL, false).await.unwrap();
        cluster.sleep(Duration::from_secs(10)).await;
        let pack = extents_of(&cluster, SMALL)[0].pack;
        for (id, error) in (0..17).step_by(2).zip(0x51..) {
            (0..=2).for_each(|layer| miscode_by(&cluster, id, pack, layer, 0, &[error]));
        }
        let get = Request::Get(name(SMALL), None);
        let answer = Client::new(&cluster).ask(1, get, Duration::from_millis(300)).await;
        assert!(!answer.is_definite(), "it took no search");
        until(&cluster, || {
            counted("server: a search in the background has found the right shares") > 0
        })
        .await;
        read(&cluster, 1, SMALL, 0..900).await;
    });
}
