//! Scenarios of servers behind slow links, which they must neither waste nor mistake for slow peers.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::{join, join_all, select};
use shardwright_api::{Command, Condition, Key, Name, NodeState, Service};
use shardwright_env::{DiskImage, Lane};
use shardwright_node::Settings;

use super::lasting::{end_disk_stalls, run, run_on_sizes};
use crate::check;
use crate::client::PERMANENT_BUCKET;
use crate::cluster::{Cluster, End};
use crate::faults::replace_disk;
use crate::history::Value;
use crate::network::Link;

const PACK_BYTES: u64 = 256 << 10;
const LINK_MBIT: u64 = 80;
const LINK_BYTES_PER_S: u64 = LINK_MBIT * 1_000_000 / 8;

fn paced() -> Settings {
    Settings { link_mbit: LINK_MBIT, pack_bytes: PACK_BYTES, ..Settings::default() }
}

fn key(value: Value) -> Key {
    Key { bucket: PERMANENT_BUCKET.into(), key: value.seed.to_string() }
}

fn command(value: Value) -> Command {
    Command::Put { key: key(value), attributes: value.attributes(), condition: Condition::Always }
}

/// Uploads a value in eight pieces, and returns when that was acknowledged.
async fn put(cluster: &Cluster, gateway: usize, value: Value) -> Duration {
    let node = cluster.process(gateway).expect("it runs").1;
    let mut upload = node.upload(Default::default(), Some(value.size)).await.unwrap();
    for piece in value.bytes().chunks(value.size.div_ceil(8) as usize) {
        upload.push(piece.to_vec().into()).await.unwrap();
    }
    upload.finish(command(value)).await.unwrap();
    cluster.world.now()
}

pub(super) async fn read_back(cluster: &Cluster, server: usize, value: Value) {
    let node = cluster.process(server).expect("it runs").1;
    let download = node.get(Default::default(), &Name::Key(key(value)), None).await.unwrap();
    let pieces: Vec<_> = download.body.try_collect().await.unwrap();
    assert_eq!(pieces.concat(), value.bytes());
}

fn total(cluster: &Cluster, counter: &str) -> u64 {
    cluster.ids().map(|id| cluster.counter(id, counter)).sum()
}

fn link_rate(cluster: &Cluster, id: usize) -> f64 {
    let metrics = cluster.process(id).expect("it runs").1.metrics();
    let rate = metrics.iter().find(|it| it.name() == "shardwright_link_bytes_per_second");
    rate.expect("it is reported").get_metric()[0].get_gauge().get_value()
}

#[test]
fn servers_find_out_the_rate_of_their_links() {
    run(5, Settings::default(), |cluster| async move {
        let bytes_per_s = 100_000_000;
        cluster.network.limit_links(bytes_per_s);
        cluster.ids().for_each(|id| cluster.stop(id, End::Kill));
        cluster.ids().for_each(|id| cluster.start(id));
        cluster.sleep(Duration::from_secs(8)).await;
        for id in cluster.ids() {
            let rate = link_rate(&cluster, id);
            assert!((0.9..1.1).contains(&(rate / bytes_per_s as f64)), "s{id} measured {rate}");
        }
    });
}

#[test]
fn even_the_leader_finds_out_that_its_link_has_become_faster() {
    run_on_sizes(&[(3, 2)], Settings::default(), |cluster| async move {
        cluster.network.limit_links(10_000_000);
        cluster.ids().for_each(|id| cluster.stop(id, End::Kill));
        cluster.ids().for_each(|id| cluster.start(id));
        cluster.sleep(Duration::from_secs(20)).await;
        cluster.network.limit_links(40_000_000);
        cluster.sleep(Duration::from_secs(460)).await;
        for id in cluster.ids() {
            assert!(link_rate(&cluster, id) > 30e6, "s{id} has {}", link_rate(&cluster, id));
        }
    });
}

/// The burst takes the gateway's link for a third of a second, far longer than a straggler is waited for.
#[test]
fn a_burst_is_served_oldest_first_and_no_share_is_sent_twice() {
    run_on_sizes(&[(9, 40)], paced(), |cluster| serve_a_burst(cluster, false));
    run_on_sizes(&[(9, 40)], paced(), |cluster| serve_a_burst(cluster, true));
}

/// A server whose disk stalled as it started counts as slow for a while, and is spared.
async fn serve_a_burst(cluster: Arc<Cluster>, once_none_is_slow: bool) {
    end_disk_stalls(&cluster);
    check::recovers(&cluster).await;
    let nodes = |id| cluster.process(id).expect("it runs").1.status().nodes;
    let is_none_slow = || cluster.ids().flat_map(nodes).all(|node| !node.slow);
    super::until(&cluster, || !once_none_is_slow || is_none_slow()).await;
    let spared = Vec::from_iter(nodes(0).iter().filter(|it| it.slow).map(|it| it.id));
    cluster.network.limit_links(LINK_BYTES_PER_S);
    let values: Vec<_> = (0..6).map(|seed| Value { seed, size: PACK_BYTES }).collect();
    let (started, sent_bytes) = (cluster.world.now(), cluster.network.sent_bytes());
    let put_in_turn = async |value: &Value| {
        cluster.sleep(Duration::from_millis(value.seed)).await;
        put(&cluster, 0, *value).await - started
    };
    let times = join_all(values.iter().map(put_in_turn)).await;
    assert!(times.is_sorted() && times[0] < times[5] / 3, "they took {times:?}");

    assert_eq!(total(&cluster, "late_covers_total"), 0);
    // A share of level 1 is a quarter of a value, and one of level 2 is a third.
    let least_bytes = match spared[..] {
        [] => 6 * PACK_BYTES * 8 / 4,
        [0] => 6 * PACK_BYTES * 8 / 3,
        [_] => 6 * PACK_BYTES * 7 / 3,
        _ => panic!("{spared:?} are all slow"),
    };
    let sent_bytes = (cluster.network.sent_bytes() - sent_bytes) as u64;
    assert!(sent_bytes < least_bytes * 107 / 100, "{sent_bytes} bytes for {least_bytes}");
    join_all(values.iter().map(|&value| read_back(&cluster, 1, value))).await;
}

/// The reads take the reader's inbound link for a sixth of a second. If it asked for all their fragments at
/// once, Raft's messages would arrive behind them.
#[test]
fn a_burst_of_reads_does_not_hold_up_small_messages_to_the_reader() {
    run(9, paced(), |cluster| async move {
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        let leader = cluster.leader().expect("there is one");
        let (gateway, reader) = ((leader + 1) % 9, (leader + 2) % 9);
        let values: Vec<_> = (0..8).map(|seed| Value { seed, size: PACK_BYTES }).collect();
        join_all(values.iter().map(|&value| put(&cluster, gateway, value))).await;
        cluster.network.limit_links(LINK_BYTES_PER_S);
        let reads = join_all(values.iter().map(|&value| read_back(&cluster, reader, value)));
        let write = async {
            cluster.sleep(Duration::from_millis(20)).await;
            let started = cluster.world.now();
            put(&cluster, reader, Value { seed: 9, size: 100 }).await - started
        };
        let (_, time) = join(reads, write).await;
        assert!(time < Duration::from_millis(100), "a small write took {time:?}");
    });
}

#[test]
fn a_segment_is_sent_on_while_its_later_packs_are_still_being_fetched() {
    run(9, Settings { link_mbit: LINK_MBIT / 10, ..paced() }, |cluster| async move {
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        let value = Value { seed: 1, size: PACK_BYTES };
        put(&cluster, 0, value).await;
        cluster.sleep(Duration::from_secs(1)).await;
        cluster.network.limit_links(LINK_BYTES_PER_S / 10);
        let (node, name) = (cluster.process(1).expect("it runs").1, Name::Key(key(value)));
        let started = cluster.world.now();
        let download = node.get(Default::default(), &name, None).await.unwrap();
        // To fetch all of it takes at least 210 ms, even if this server holds one of its five fragments.
        let time = cluster.world.now() - started;
        assert!(time < Duration::from_millis(150), "the answer began after {time:?}");
        let pieces: Vec<_> = download.body.try_collect().await.unwrap();
        assert_eq!(pieces.concat(), value.bytes());
    });
}

#[test]
fn the_fragments_of_an_abandoned_upload_are_dropped_and_a_short_one_is_still_stored_right() {
    run(5, paced(), |cluster| async move {
        check::recovers(&cluster).await;
        let (node, value) =
            (cluster.process(0).expect("it runs").1, Value { seed: 1, size: 200_000 });
        let sent_bytes = cluster.network.sent_bytes();
        let mut abandoned = node.upload(Default::default(), Some(value.size)).await.unwrap();
        abandoned.push(value.bytes().slice(..150_000)).await.unwrap();
        cluster.sleep(Duration::from_millis(50)).await;
        assert!(cluster.network.sent_bytes() > sent_bytes + 60_000, "no fragment has left");
        drop(abandoned);

        // Its packs are cut for a length that it turns out not to have.
        let mut short = node.upload(Default::default(), Some(PACK_BYTES)).await.unwrap();
        short.push(value.bytes()).await.unwrap();
        short.finish(command(value)).await.unwrap();
        cluster.sleep(Duration::from_secs(3)).await;
        read_back(&cluster, 1, value).await;
        // This also sees that no disk keeps an orphan.
        check::recovers(&cluster).await;
    });
}

/// Writes a small value every half second for so many seconds, so that the set is never quiet.
async fn keep_writing(cluster: &Arc<Cluster>, seconds: u64) {
    for _ in 0..2 * seconds {
        put(cluster, 0, Value { seed: 0, size: 100 }).await;
        cluster.sleep(Duration::from_millis(500)).await;
    }
}

#[test]
fn a_share_that_was_never_sent_is_repaired_once_its_pack_is_no_longer_young() {
    run(9, Settings::default(), |cluster| async move {
        check::recovers(&cluster).await;
        let repaired_bytes = || cluster.own_status(1).expect("it runs").repaired_bytes;
        keep_writing(&cluster, 1).await;
        let to_straggler = [Link { from: 0, to: 1, lane: Lane::Write }];
        cluster.network.cut(&to_straggler);
        put(&cluster, 0, Value { seed: 1, size: 5000 }).await;
        cluster.network.heal(&to_straggler);
        keep_writing(&cluster, 20).await;
        assert_eq!(repaired_bytes(), 0);
        keep_writing(&cluster, 15).await;
        assert!(repaired_bytes() > 0);
    });
}

const CRAWL_MBIT: u64 = 2;
const CRAWL_BYTES_PER_S: u64 = CRAWL_MBIT * 1_000_000 / 8;
const OLD_VALUES: u64 = 160;
const OLD_VALUE_BYTES: u64 = 128 << 10;
const OLD_BYTES: u64 = OLD_VALUES * OLD_VALUE_BYTES;

/// A volume takes far longer than a request's timeout to cross one of these links.
fn crawling(merge_after_ms: u64) -> Settings {
    Settings { link_mbit: CRAWL_MBIT, merge_after_ms, ..paced() }
}

async fn write_old_values(cluster: &Arc<Cluster>) {
    end_disk_stalls(cluster);
    check::recovers(cluster).await;
    for first in (0..OLD_VALUES).step_by(5) {
        let write = |id| put(cluster, id, Value { seed: first + id as u64, size: OLD_VALUE_BYTES });
        join_all(cluster.ids().map(write)).await;
    }
}

async fn within_seconds(cluster: &Cluster, seconds: u64, what: &str, is_done: impl Fn() -> bool) {
    let started = cluster.world.now();
    while !is_done() {
        assert!(
            (cluster.world.now() - started).as_secs() < seconds,
            "{what} takes over {seconds} s"
        );
        cluster.sleep(Duration::from_millis(250)).await;
    }
}

/// Wipes a server, and returns once it has rejoined and found that it lacks its shares.
async fn wipe(cluster: &Arc<Cluster>, id: usize) {
    cluster.stop(id, End::Kill);
    replace_disk(cluster, id, &DiskImage::default());
    cluster.start(id);
    let is_repairing = || cluster.own_status(id).is_some_and(|status| status.repair_packs > 0);
    within_seconds(cluster, 60, "the rejoin", is_repairing).await;
}

fn is_up(cluster: &Cluster, id: usize) -> bool {
    cluster.own_status(id).is_some_and(|status| status.state == NodeState::Up)
}

#[test]
fn volumes_are_merged_and_repaired_over_crawling_links_and_little_is_sent_in_vain() {
    run_on_sizes(&[(5, 3)], crawling(60_000), |cluster| async move {
        write_old_values(&cluster).await;
        let is_merged = || total(&cluster, "merged_bytes_total") >= OLD_BYTES;
        within_seconds(&cluster, 600, "merging", is_merged).await;
        assert_eq!(total(&cluster, "abandoned_volumes_total"), 0);
        cluster.sleep(Duration::from_secs(30)).await;

        wipe(&cluster, 4).await;
        let sent_bytes = cluster.network.sent_bytes();
        within_seconds(&cluster, 400, "repair", || is_up(&cluster, 4)).await;
        // A helper reads at most the whole pack, and passes on a third of that.
        let sent_bytes = (cluster.network.sent_bytes() - sent_bytes) as u64;
        assert!(sent_bytes < OLD_BYTES * 2, "{sent_bytes} bytes were sent to repair {OLD_BYTES}");
    });
}

#[test]
fn a_recovering_server_gets_half_of_links_that_clients_keep_full() {
    run_on_sizes(&[(5, 3)], crawling(3_600_000), |cluster| async move {
        write_old_values(&cluster).await;
        let popular = Value { seed: OLD_VALUES, size: 16 << 10 };
        put(&cluster, 0, popular).await;
        let download_for_ever = async |viewer: usize| {
            loop {
                read_back(&cluster, viewer % 4, popular).await;
            }
        };
        let repair = async {
            wipe(&cluster, 4).await;
            // Four links must carry over a quarter of the values each. A tenth of each is too little.
            let seconds = OLD_BYTES / 4 / (CRAWL_BYTES_PER_S / 7);
            within_seconds(&cluster, seconds, "repair", || is_up(&cluster, 4)).await;
        };
        select(pin!(repair), join_all((0..12).map(download_for_ever))).await;
    });
}
