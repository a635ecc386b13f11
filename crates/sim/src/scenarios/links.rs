//! Scenarios of servers behind slow links, which they must neither waste nor mistake for slow peers.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::{join, join_all};
use shardwright_api::{Command, Condition, Key, Name, Service};
use shardwright_env::Lane;
use shardwright_node::Settings;

use super::lasting::{end_disk_stalls, run};
use crate::check;
use crate::client::PERMANENT_BUCKET;
use crate::cluster::{Cluster, End};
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

async fn read_back(cluster: &Cluster, server: usize, value: Value) {
    let node = cluster.process(server).expect("it runs").1;
    let download = node.get(Default::default(), &Name::Key(key(value)), None).await.unwrap();
    let pieces: Vec<_> = download.body.try_collect().await.unwrap();
    assert_eq!(pieces.concat(), value.bytes());
}

fn total(cluster: &Cluster, counter: &str) -> u64 {
    cluster.ids().map(|id| cluster.counter(id, counter)).sum()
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
            let metrics = cluster.process(id).expect("it runs").1.metrics();
            let rate = metrics.iter().find(|it| it.name() == "shardwright_link_bytes_per_second");
            let rate = rate.expect("it is reported").get_metric()[0].get_gauge().get_value();
            assert!((0.9..1.1).contains(&(rate / bytes_per_s as f64)), "s{id} measured {rate}");
        }
    });
}

/// The burst takes the gateway's link for a third of a second, far longer than a straggler is waited for.
#[test]
fn a_burst_is_served_oldest_first_and_no_share_is_sent_twice() {
    run(9, paced(), |cluster| async move {
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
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
        // Eight shares of level 1 are a quarter of a value each.
        let least_bytes = 6 * PACK_BYTES * 2;
        let sent_bytes = (cluster.network.sent_bytes() - sent_bytes) as u64;
        assert!(sent_bytes < least_bytes * 107 / 100, "{sent_bytes} bytes for {least_bytes}");
        join_all(values.iter().map(|&value| read_back(&cluster, 1, value))).await;
    });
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
