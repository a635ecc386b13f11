//! Scenarios of what healing and degraded service cost.

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::Service;
use shardwright_node::Settings;

use super::admission::put;
use super::lasting::run_on_sizes;
use super::links::read_back;
use super::{until, wipe};
use crate::check;
use crate::cluster::{Cluster, End};
use crate::history::Value;
use crate::trace::counted;

const PACK_BYTES: u64 = 64 << 10;
const FILM: Value = Value { seed: 1, size: 256 * PACK_BYTES };
/// Of nine servers. Without the first four, nothing can be read but from their shares.
const EMPTIED: [usize; 4] = [5, 6, 7, 8];

fn settings(is_merged: bool) -> Settings {
    Settings {
        pack_bytes: PACK_BYTES,
        volume_bytes: 16 * PACK_BYTES,
        merge_after_ms: if is_merged { 20_000 } else { 3_600_000 },
        cache_bytes: 0,
        recent_bytes: 0,
        scrub_bytes_per_s: 0,
        link_mbit: 50,
        ..Settings::default()
    }
}

async fn write_film(cluster: &Arc<Cluster>) {
    cluster.ids().for_each(|id| cluster.server(id).timing.lock().never_stalls = true);
    check::recovers(cluster).await;
    put(cluster, 0, FILM, false).await.unwrap();
    cluster.sleep(Duration::from_secs(60)).await;
}

/// The bytes of shares that the unharmed servers have read for others.
fn read_bytes(cluster: &Cluster) -> u64 {
    let all = Vec::from_iter(
        (0..EMPTIED[0]).flat_map(|id| cluster.process(id).expect("it runs").1.metrics()),
    );
    let reads = all.iter().filter(|it| it.name().ends_with("share_read_bytes_total"));
    reads
        .flat_map(|it| it.get_metric())
        .map(|of_lane| of_lane.get_counter().get_value() as u64)
        .sum()
}

async fn refill(cluster: &Arc<Cluster>) {
    EMPTIED.into_iter().for_each(|id| wipe(cluster, id));
    until(cluster, || EMPTIED.into_iter().all(|id| !cluster.is_harmed(id))).await;
}

async fn depend_on_the_refilled(cluster: &Arc<Cluster>) {
    (0..4).for_each(|id| cluster.stop(id, End::Kill));
    cluster.sleep(Duration::from_secs(15)).await;
    read_back(cluster, 4, FILM).await;
}

#[test]
fn servers_that_are_refilled_together_have_each_pack_read_about_once() {
    for is_merged in [false, true] {
        run_on_sizes(&[(9, 3)], settings(is_merged), |cluster| async move {
            write_film(&cluster).await;
            let before = read_bytes(&cluster);
            refill(&cluster).await;
            let times = (read_bytes(&cluster) - before) as f64 / FILM.size as f64;
            assert!((0.9..1.6).contains(&times), "the packs were read {times} times");
            depend_on_the_refilled(&cluster).await;
        });
    }
}

#[cfg(feature = "flaws")]
#[test]
fn a_flip_in_a_pack_that_is_decoded_for_several_servers_reaches_none_of_them() {
    use shardwright_core::bit_flips::{Site, choose_by};

    fn scenario() {
        run_on_sizes(&[(9, 2)], settings(true), |cluster| async move {
            write_film(&cluster).await;
            let mut flips = 0..8;
            choose_by(Some(Box::new(move |site, _| {
                (site == Site::Repair).then(|| flips.next())?
            })));
            refill(&cluster).await;
            choose_by(None);
            assert!(counted("server: one decoding has served another server too") > 0);
            depend_on_the_refilled(&cluster).await;
        });
    }
    scenario();
    // The film cannot be read. The rest of the message says whether its first chunk is spoiled, or a later one.
    super::fails_with(crate::Flaw::TrustDecodedPack, "too few ", scenario);
}

#[test_case::test_matrix([0, 4096])]
fn a_download_has_each_volume_decoded_once_while_servers_are_down(interleave_bytes: u64) {
    run_on_sizes(
        &[(9, 3)],
        Settings { interleave_bytes, ..settings(true) },
        move |cluster| async move {
            write_film(&cluster).await;
            EMPTIED.into_iter().for_each(|id| cluster.stop(id, End::Kill));
            cluster.sleep(Duration::from_secs(15)).await;
            let before = read_bytes(&cluster);
            read_back(&cluster, 0, FILM).await;
            let times = (read_bytes(&cluster) - before) as f64 / FILM.size as f64;
            // The chunks of an interleaved volume cost no more one by one.
            let is_decoded_whole = counted("server: a download has a volume decoded whole") > 0;
            assert_eq!(is_decoded_whole, interleave_bytes == 0);
            assert!((1.0..1.4).contains(&times), "the film was read {times} times");
        },
    );
}

/// With no server to spare, the write must wait for a disk that outlasts its first attempt.
#[test]
fn a_second_attempt_sends_nothing_to_the_servers_that_have_acknowledged() {
    const SIZE: u64 = 1 << 20;
    run_on_sizes(&[(9, 3)], Settings::default(), |cluster| async move {
        cluster.ids().for_each(|id| cluster.server(id).timing.lock().never_stalls = true);
        check::recovers(&cluster).await;
        EMPTIED.into_iter().for_each(|id| cluster.stop(id, End::Kill));
        check::serves(&cluster, &[0, 1, 2, 3, 4]).await;
        let slow = if cluster.leader() == Some(4) { 3 } else { 4 };
        cluster.server(slow).timing.lock().disk_delay = Duration::from_millis(1200);
        let before = cluster.network.sent_bytes();
        put(&cluster, 0, Value { seed: 1, size: SIZE }, false).await.unwrap();
        let shares = (cluster.network.sent_bytes() - before) as u64 / SIZE;
        assert!((4..=5).contains(&shares), "{shares} shares were sent to four servers");
    });
}

#[test]
fn the_end_of_a_long_round_of_the_scrub_is_remembered_across_a_restart() {
    let settings =
        Settings { scrub_bytes_per_s: 100_000, segment_bytes: 1 << 20, ..settings(false) };
    run_on_sizes(&[(3, 2)], settings, |cluster| async move {
        let ago_s = || cluster.process(0)?.1.status().nodes[0].scrubbed_ago_s;
        write_film(&cluster).await;
        cluster.sleep(Duration::from_secs(100)).await;
        until(&cluster, || ago_s() > Some(50)).await;
        until(&cluster, || ago_s() < Some(5)).await;
        cluster.sleep(Duration::from_secs(10)).await;
        cluster.stop(0, End::PowerCut);
        cluster.start(0);
        until(&cluster, || ago_s().is_some()).await;
        assert!(ago_s() >= Some(10), "{:?}", ago_s());
    });
}

#[test]
fn a_disk_that_hangs_during_its_refill_stops_no_other_refill() {
    let settings = Settings { volume_share_bytes: PACK_BYTES, ..settings(true) };
    run_on_sizes(&[(5, 3)], settings, |cluster| async move {
        write_film(&cluster).await;
        wipe(&cluster, 3);
        until(&cluster, || cluster.own_status(3).is_some_and(|own| own.repair_packs > 0)).await;
        cluster.server(3).timing.lock().disk_delay = Duration::from_secs(3600);
        cluster.sleep(Duration::from_secs(10)).await;
        wipe(&cluster, 4);
        until(&cluster, || !cluster.is_harmed(4)).await;
        [0, 3].into_iter().for_each(|id| cluster.stop(id, End::Kill));
        cluster.sleep(Duration::from_secs(15)).await;
        read_back(&cluster, 4, FILM).await;
    });
}
