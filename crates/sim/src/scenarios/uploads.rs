//! Scenarios of clients that write slowly while memory is scarce, or that give up.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use shardwright_api::{Command, Condition, Error, Key, Name, Refusal, Service, Span, Upload};
use shardwright_env::Lane;
use shardwright_node::{Node, Settings};

use super::lasting::{end_disk_stalls, run};
use super::{admission, until, wipe};
use crate::check;
use crate::client::PERMANENT_BUCKET;
use crate::cluster::Cluster;
use crate::history::Value;
use crate::network::{Link, both_ways};

const SEGMENT: Value = Value { seed: 1, size: 1024 };
const SPILL_BYTES: usize = 300;

/// One upload takes over half of the memory for writes.
pub(super) fn scarce() -> Settings {
    let (pack_bytes, write_memory_bytes, read_memory_bytes) = (SEGMENT.size, 4000, 4096);
    Settings { pack_bytes, write_memory_bytes, read_memory_bytes, ..Settings::default() }
}

pub(super) fn key() -> Key {
    Key { bucket: PERMANENT_BUCKET.into(), key: "segment".into() }
}

pub(super) fn put() -> Command {
    Command::Put { key: key(), attributes: SEGMENT.attributes(), condition: Condition::Always }
}

/// An upload that has spilled all its bytes, and has only to be finished.
pub(super) async fn spilled(cluster: &Cluster, node: &Arc<Node>) -> Box<dyn Upload> {
    let mut upload = node.upload(Default::default(), Some(SEGMENT.size)).await.unwrap();
    for piece in SEGMENT.bytes().chunks(SPILL_BYTES) {
        upload.push(piece.to_vec().into()).await.unwrap();
        cluster.sleep(Duration::from_secs(2)).await;
        upload.on_stall().await.unwrap();
    }
    upload
}

#[test]
fn any_range_of_a_spilled_value_is_right_though_its_bytes_are_evicted() {
    run(3, scarce(), |cluster| async move {
        check::recovers(&cluster).await;
        let node = cluster.process(0).expect("it runs").1;
        spilled(&cluster, &node).await.finish(put()).await.unwrap();
        let (bytes, mut downloads) = (SEGMENT.bytes(), Vec::new());
        for first in (0..SEGMENT.size).step_by(25) {
            for last in (first..SEGMENT.size).step_by(93) {
                let span = Some(Span::From { first, last: Some(last) });
                let body =
                    node.get(Default::default(), &Name::Key(key()), span).await.unwrap().body;
                downloads.push((body, &bytes[first as usize..=last as usize]));
            }
        }
        // They take turns, so that each is the least recently touched when its turn comes.
        while !downloads.is_empty() {
            for (mut body, wanted) in std::mem::take(&mut downloads) {
                match body.try_next().await.unwrap() {
                    Some(piece) => downloads.push((body, wanted.strip_prefix(&*piece).unwrap())),
                    None => assert!(wanted.is_empty()),
                }
            }
        }
    });
}

#[test]
fn a_spilled_upload_is_refused_if_a_disk_is_lost_meanwhile() {
    run(3, scarce(), |cluster| async move {
        check::recovers(&cluster).await;
        let node = cluster.process(0).expect("it runs").1;
        let upload = spilled(&cluster, &node).await;
        // One of these, at least, is in each cover.
        for id in [1, 2] {
            wipe(&cluster, id);
            until(&cluster, || !cluster.is_harmed(id)).await;
        }
        let outcome = upload.finish(put()).await;
        assert!(matches!(&outcome, Err(Error::Unavailable(why)) if why.contains("disk was lost")));
        let found = node.get(Default::default(), &Name::Key(key()), None).await;
        assert!(matches!(found, Err(Error::Refused(Refusal::NoSuchKey))));
    });
}

/// The pack is not covered before its batch is released, and after that no server takes it.
#[test]
fn a_pack_of_an_abandoned_upload_does_not_keep_other_writes_out() {
    let settings = Settings { pack_bytes: 64, dispersal_bytes: 1, ..Settings::default() };
    run(3, settings, |cluster| async move {
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        let links = [1, 2].map(|to| Link { from: 0, to, lane: Lane::Write });
        cluster.network.stall(&links);
        let node = cluster.process(0).expect("it runs").1;
        let mut upload = node.upload(Default::default(), Some(SEGMENT.size)).await.unwrap();
        upload.push(SEGMENT.bytes().slice(..100)).await.unwrap();
        cluster.sleep(Duration::from_millis(10)).await;
        drop(upload);
        cluster.sleep(Duration::from_millis(1500)).await;
        cluster.network.stall(&[]);
        let began = cluster.world.now();
        admission::put(&cluster, 0, Value { seed: 2, size: 10 }, false).await.unwrap();
        let took = cluster.world.now() - began;
        assert!(took < Duration::from_secs(4), "a write takes {took:?}");
    });
}

#[test]
fn nor_does_a_pack_whose_session_has_been_closed() {
    let settings = Settings { pack_bytes: 64, dispersal_bytes: 1, ..Settings::default() };
    run(3, settings, |cluster| async move {
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        let node = cluster.process(0).expect("it runs").1;
        let mut upload = node.upload(Default::default(), Some(SEGMENT.size)).await.unwrap();
        upload.push(SEGMENT.bytes().slice(..100)).await.unwrap();
        cluster.sleep(Duration::from_secs(1)).await;
        let links = both_ways(&[0], &[1, 2]);
        cluster.network.cut(&links);
        cluster.sleep(Duration::from_secs(120)).await;
        cluster.network.heal(&links);
        check::recovers(&cluster).await;
        upload.push(SEGMENT.bytes().slice(100..150)).await.unwrap();
        let began = cluster.world.now();
        admission::put(&cluster, 0, Value { seed: 2, size: 10 }, false).await.unwrap();
        let took = cluster.world.now() - began;
        assert!(took < Duration::from_secs(4), "a write takes {took:?}");
        assert!(matches!(upload.finish(put()).await, Err(Error::Unavailable(_))));
    });
}
