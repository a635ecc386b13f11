//! Scenarios of clients that write slowly while memory is scarce.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use shardwright_api::{Command, Condition, Error, Key, Name, Refusal, Service, Span, Upload};
use shardwright_node::{Node, Settings};

use super::lasting::run;
use super::{until, wipe};
use crate::check;
use crate::client::PERMANENT_BUCKET;
use crate::cluster::Cluster;
use crate::history::Value;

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
