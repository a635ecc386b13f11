//! Uploads that have packs in a set when it is drained.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use shardwright_api::{Change, Command, Condition, Key, Links, Name, Phase, Service};
use shardwright_api::{SetStatus, Upload};
use shardwright_node::Settings;

use super::lasting::{end_disk_stalls, play_all};
use super::until;
use crate::client::PERMANENT_BUCKET;
use crate::cluster::{Cluster, End};
use crate::history::Value;
use crate::{check, operator};

const PACK_BYTES: usize = 1024;
const FILM: Value = Value { seed: 1, size: 12 * PACK_BYTES as u64 };
const FIRST_BYTES: usize = 2 * PACK_BYTES;
/// A server of the drained set, and one that is a guest there.
const GATEWAYS: [usize; 2] = [3, 0];

fn run<F>(scenario: impl Fn(Arc<Cluster>) -> F + Copy + Send + 'static)
where
    F: Future<Output = ()> + Send + 'static,
{
    let settings = Settings { pack_bytes: PACK_BYTES as u64, ..Settings::default() };
    play_all(2, &[(3, 2)], settings, scenario);
}

/// Sends the first bytes of [`FILM`] to the second set, and drains that.
async fn begin_and_drain(cluster: &Arc<Cluster>, gateway: usize) -> Box<dyn Upload> {
    end_disk_stalls(cluster);
    check::recovers(cluster).await;
    assert!(operator::change(cluster, 0, Change::Drain { set: 0 }).await);
    cluster.sleep(Duration::from_secs(2)).await;
    let node = cluster.process(gateway).expect("it runs").1;
    let mut upload = node.upload(Default::default(), None).await.unwrap();
    upload.push(FILM.bytes().slice(..FIRST_BYTES)).await.unwrap();
    assert!(operator::change(cluster, 0, Change::Keep { set: 0 }).await);
    assert!(operator::change(cluster, 0, Change::Drain { set: 1 }).await);
    upload
}

async fn second_set(cluster: &Cluster, asked: usize) -> SetStatus {
    let node = cluster.process(asked).expect("it runs").1;
    node.checked_status(Links::Main).await.sets.remove(1)
}

#[test]
fn a_drain_waits_for_an_upload_of_several_minutes_and_says_so() {
    for gateway in GATEWAYS {
        run(move |cluster| async move {
            let mut upload = begin_and_drain(&cluster, gateway).await;
            for at in (FIRST_BYTES..FILM.size as usize).step_by(PACK_BYTES) {
                cluster.sleep(Duration::from_secs(15)).await;
                let piece = FILM.bytes().slice(at..at + PACK_BYTES);
                upload.push(piece).await.expect("the upload goes on");
            }
            for asked in [1, 4] {
                let said = second_set(&cluster, asked).await.problem.unwrap_or_default();
                // `status --wait-up` and the monitor page know this notice by its first words.
                let notice = "the drain waits for uploads through these servers";
                assert_eq!(said, format!("{notice}: {gateway}"));
            }
            let key = Key { bucket: PERMANENT_BUCKET.into(), key: "film".into() };
            let (attributes, condition) = (FILM.attributes(), Condition::Always);
            let put = Command::Put { key: key.clone(), attributes, condition };
            upload.finish(put).await.expect("it is acknowledged");

            until(&cluster, || (3..6).all(|id| cluster.server(id).retired)).await;
            let node = cluster.process(1).expect("it runs").1;
            let read = node.get(Default::default(), &Name::Key(key), None).await.unwrap();
            assert!(read.body.try_collect::<Vec<_>>().await.unwrap().concat() == FILM.bytes());
        });
    }
}

#[test]
fn a_drain_ends_when_the_upload_that_held_it_is_abandoned() {
    for gateway in GATEWAYS {
        run(move |cluster| async move {
            let upload = begin_and_drain(&cluster, gateway).await;
            cluster.sleep(Duration::from_secs(70)).await;
            assert_eq!(second_set(&cluster, 1).await.phase, Phase::Draining);
            drop(upload);
            until(&cluster, || (3..6).all(|id| cluster.server(id).retired)).await;
        });
    }
}

/// Nobody is left to fence the gateway, so its batch stays open.
#[test]
fn a_drain_does_not_wait_for_the_upload_of_a_set_that_has_died() {
    run(|cluster| async move {
        let _upload = begin_and_drain(&cluster, 3).await;
        cluster.sleep(Duration::from_secs(20)).await;
        (3..6).for_each(|id| cluster.stop(id, End::Kill));
        cluster.sleep(Duration::from_secs(70)).await;
        assert_eq!(second_set(&cluster, 1).await.phase, Phase::Removed);
    });
}

/// The upload has no pack in the set, so nothing in the log tells of it.
async fn upload_through_a_drained_server(cluster: Arc<Cluster>) {
    end_disk_stalls(&cluster);
    check::recovers(&cluster).await;
    let node = cluster.process(3).expect("it runs").1;
    node.set_has_clients(true);
    let mut upload = node.upload(Default::default(), None).await.unwrap();
    upload.push(FILM.bytes().slice(..100)).await.unwrap();
    assert!(operator::change(&cluster, 0, Change::Drain { set: 1 }).await);
    cluster.sleep(Duration::from_secs(8)).await;
    assert!(!cluster.server(3).retired, "the server has exited during the upload");
    assert!(node.health().await.is_err(), "it does not send clients elsewhere");

    upload.push(FILM.bytes().slice(100..)).await.expect("the upload goes on");
    let key = Key { bucket: PERMANENT_BUCKET.into(), key: "film".into() };
    let (attributes, condition) = (FILM.attributes(), Condition::Always);
    let put = Command::Put { key, attributes, condition };
    upload.finish(put).await.expect("it is acknowledged");
    node.set_has_clients(false);
    until(&cluster, || (3..6).all(|id| cluster.server(id).retired)).await;
}

#[test]
fn a_drained_server_finishes_the_upload_that_it_is_receiving() {
    run(upload_through_a_drained_server);
}

#[cfg(feature = "flaws")]
#[test]
fn removing_a_set_whose_servers_have_requests_is_caught() {
    let scenario = a_drained_server_finishes_the_upload_that_it_is_receiving;
    super::fails_with(crate::Flaw::RemoveUnclosed, "has exited", scenario);
}
