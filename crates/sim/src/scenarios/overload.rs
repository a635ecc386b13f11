//! Scenarios of more work than there is memory, disk or link for. Some must always get done, and all
//! must be well again soon afterwards.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use shardwright_api::{Command, Condition, Key, ListRequest, Name, Result, Service, WriteClass};
use shardwright_env::Lane;
use shardwright_node::Settings;

use super::admission::put;
use super::lasting::{end_disk_stalls, run, run_on_sets, run_on_sizes};
use crate::check::{self, MAJORITY_LIMIT};
use crate::client::PERMANENT_BUCKET;
use crate::cluster::Cluster;
use crate::history::Value;
use crate::network::Link;

fn key(value: Value) -> Key {
    Key { bucket: PERMANENT_BUCKET.into(), key: value.seed.to_string() }
}

/// Uploads a value in pieces, with a pause before each, so that uploads overlap.
async fn put_in_pieces(cluster: &Cluster, value: Value) -> Result<()> {
    let node = cluster.process(0).expect("it runs").1;
    let mut upload = node.upload(Default::default(), Some(value.size)).await?;
    for piece in value.bytes().chunks(value.size.div_ceil(32) as usize) {
        cluster.sleep(Duration::from_millis(1)).await;
        upload.push(piece.to_vec().into()).await?;
    }
    let (key, attributes) = (key(value), value.attributes());
    upload.finish(Command::Put { key, attributes, condition: Condition::Always }).await.map(drop)
}

/// Clients begin together, and each tries again as soon as it is refused.
async fn all_get_through(cluster: Arc<Cluster>, clients: u64, size: u64) {
    end_disk_stalls(&cluster);
    check::recovers(&cluster).await;
    let deadline = cluster.world.now() + MAJORITY_LIMIT;
    let insist = async |seed| {
        while put_in_pieces(&cluster, Value { seed, size }).await.is_err() {
            assert!(cluster.world.now() < deadline, "the uploads starve each other");
        }
    };
    join_all((0..clients).map(insist)).await;
}

#[test]
fn uploads_that_begin_together_in_little_memory_do_not_starve_each_other() {
    let settings = Settings { pack_bytes: 64, write_memory_bytes: 5128, ..Settings::default() };
    run(3, settings, |cluster| all_get_through(cluster, 4, 100));
}

#[test]
fn nor_do_those_that_could_each_have_only_a_part_of_their_value() {
    let settings =
        Settings { pack_bytes: 64 << 10, write_memory_bytes: 256 << 10, ..Settings::default() };
    run(3, settings, |cluster| all_get_through(cluster, 64, 60 << 10));
}

/// Otherwise each upload is refused halfway for the next, and none ever ends.
#[test]
fn a_bulk_upload_that_is_under_way_is_not_refused_for_those_that_queue_behind_it() {
    const VALUE: Value = Value { seed: 1, size: 256 };
    let settings = Settings { pack_bytes: 64, write_memory_bytes: 5128, ..Settings::default() };
    run(3, settings, |cluster| async move {
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        let node = cluster.process(0).expect("it runs").1;
        let upload = node.upload_as(Default::default(), Some(VALUE.size), Some(WriteClass::Bulk));
        let mut upload = upload.await.unwrap();
        upload.push(VALUE.bytes().slice(..64)).await.unwrap();
        let go_on = async {
            cluster.sleep(Duration::from_millis(100)).await;
            upload.push(VALUE.bytes().slice(64..)).await?;
            let (key, attributes) = (key(VALUE), VALUE.attributes());
            upload.finish(Command::Put { key, attributes, condition: Condition::Always }).await
        };
        let newcomer = put(&cluster, 0, Value { seed: 2, ..VALUE }, true);
        let outcomes = futures::join!(go_on, newcomer);
        assert!(matches!(outcomes, (Ok(_), Ok(_))), "the uploads get {outcomes:?}");
    });
}

#[test]
fn the_least_memory_for_writes_is_enough_for_a_large_value() {
    let settings =
        Settings { pack_bytes: 64 << 10, write_memory_bytes: 64 << 10, ..Settings::default() };
    run(3, settings, |cluster| all_get_through(cluster, 1, 512 << 10));
}

/// The clients do not wait for each other, and send 50 writes a second throughout.
#[test]
fn a_steady_load_is_served_promptly_again_after_all_disks_have_stalled() {
    const STALL: Duration = Duration::from_secs(12);
    run_on_sizes(&[(3, 1)], Settings::default(), |cluster| async move {
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        let delay_disks =
            |by| cluster.ids().for_each(|id| cluster.server(id).timing.lock().disk_delay = by);
        let write = async |seed: u64| {
            cluster.sleep(Duration::from_millis(20 * seed)).await;
            let began = cluster.world.now();
            let outcome = put(&cluster, seed as usize % 3, Value { seed, size: 2000 }, false).await;
            outcome.is_ok() && cluster.world.now() - began < Duration::from_secs(1)
        };
        let stall = async {
            delay_disks(STALL);
            cluster.sleep(STALL).await;
            delay_disks(Duration::ZERO);
        };
        let (were_prompt, ()) = futures::join!(join_all((0..1800).map(write)), stall);
        let last_late = were_prompt.iter().rposition(|is_prompt| !is_prompt).expect("disks stall");
        let late_until = Duration::from_millis(20 * last_late as u64);
        assert!(late_until < STALL + MAJORITY_LIMIT, "writes are late until {late_until:?}");
    });
}

/// It pings, so it is asked for its fragment of every pack, long after the budget for hedges is spent.
#[test]
fn a_download_keeps_moving_beside_a_server_whose_fragments_never_come() {
    const VALUE: Value = Value { seed: 1, size: 8 << 20 };
    let uncached = Settings { cache_bytes: 0, recent_bytes: 0, ..Settings::default() };
    run_on_sizes(&[(5, 2)], Settings { pack_bytes: 256 << 10, ..uncached }, |cluster| async move {
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        put(&cluster, 0, VALUE, false).await.unwrap();
        cluster.network.stall(&[Link { from: 1, to: 0, lane: Lane::Read }]);
        let node = cluster.process(0).expect("it runs").1;
        for _ in 0..4 {
            let mut last = cluster.world.now();
            let download = node.get(Default::default(), &Name::Key(key(VALUE)), None).await;
            let note_wait = |_: &_| {
                let waited =
                    cluster.world.now() - std::mem::replace(&mut last, cluster.world.now());
                assert!(waited < Duration::from_secs(5), "no byte comes for {waited:?}");
            };
            let body = download.unwrap().body.inspect(note_wait);
            assert_eq!(body.try_collect::<Vec<_>>().await.unwrap().concat(), VALUE.bytes());
        }
    });
}

/// All the shares of a volume queue for their voter's link at once, and take many seconds to cross it.
#[test]
fn a_subscriber_does_not_wait_behind_its_relays_upkeep() {
    let crawling = Settings {
        link_mbit: 2,
        pack_bytes: 256 << 10,
        merge_after_ms: 60_000,
        ..Settings::default()
    };
    run_on_sets(2, 3, crawling, |cluster| async move {
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        let write = |seed| put(&cluster, seed as usize % 3, Value { seed, size: 16 << 10 }, false);
        stream::iter(0..250).then(write).try_collect::<Vec<_>>().await.unwrap();
        let node = cluster.process(3).expect("it runs").1;
        let bucket = PERMANENT_BUCKET.into();
        let request = ListRequest { bucket, limit: 1000, ..Default::default() };
        for _ in 0..300 {
            let began = cluster.world.now();
            node.list(&request).await.unwrap();
            let took = cluster.world.now() - began;
            assert!(took < Duration::from_secs(2), "a listing takes {took:?}");
            if cluster.counter(0, "merged_bytes_total") > 0 {
                return;
            }
            cluster.sleep(Duration::from_secs(1)).await;
        }
        panic!("nothing is merged");
    });
}
