//! Scenarios of values that are read while they are being put.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shardwright_api::{Command, Condition, Key, Op, Wanted};
use shardwright_node::Settings;

use super::lasting::run_on_sets;
use super::until;
use crate::check;
use crate::client::{Broadcast, Client, PERMANENT_BUCKET, Viewed};
use crate::cluster::{Cluster, End};
use crate::history::{Answer, Request, Value};
use crate::network::both_ways;

const SERVERS: usize = 5;
const SECOND: Duration = Duration::from_secs(1);
const SIZE: u64 = 100_000;

/// Returns the leader.
async fn stream_bucket(cluster: &Arc<Cluster>) -> usize {
    check::recovers(cluster).await;
    assert!(Client::new(cluster).stream_bucket(0).await);
    cluster.sleep(3 * SECOND).await;
    cluster.leader().expect("a leader")
}

/// A value that takes five times `pause` to arrive.
fn segment(seed: u64, pause: Duration) -> Broadcast {
    let key = Key { bucket: PERMANENT_BUCKET.into(), key: format!("segment-{seed}") };
    let value = Value { seed, size: SIZE };
    Broadcast { key, value, condition: Condition::Always, pause, is_abandoned: false }
}

/// Begins a put, and leaves it the time to be announced.
async fn begin(
    cluster: &Arc<Cluster>,
    gateway: usize,
    broadcast: &Broadcast,
) -> impl Future<Output = ()> + use<> {
    let (mut client, broadcast) = (Client::new(cluster), broadcast.clone());
    let put = cluster.world.launch(async move { _ = client.broadcast(gateway, broadcast).await });
    cluster.sleep(SECOND / 5).await;
    put
}

async fn view_at(cluster: &Arc<Cluster>, servers: &[usize], key: &Key) -> Vec<Viewed> {
    let view = |id| async move { Client::new(cluster).view(id, key, Wanted::ALL).await };
    join_all(servers.iter().copied().map(view)).await
}

async fn all_follow(cluster: &Arc<Cluster>, gateway: usize, servers: &[usize], seed: u64) {
    let segment = segment(seed, SECOND);
    let put = begin(cluster, gateway, &segment).await;
    let viewed = view_at(cluster, servers, &segment.key).await;
    assert_eq!(viewed, vec![Viewed::Whole(segment.value); servers.len()]);
    put.await;
}

#[test]
fn many_viewers_cost_a_gateway_one_copy_for_each_server() {
    run_on_sets(2, SERVERS, Settings::default(), |cluster| async move {
        stream_bucket(&cluster).await;
        let others = Vec::from_iter(cluster.ids().filter(|&id| id != 7));
        all_follow(&cluster, 7, &others.repeat(10), 1).await;
        assert_eq!(cluster.counter(7, "stream_sent_bytes_total"), others.len() as u64 * SIZE);
        check::linearizable(&cluster);
    });
}

#[test]
fn a_server_with_no_connection_to_spare_follows_through_its_counterpart() {
    let settings = Settings { other_set_connections: 0, ..Settings::default() };
    run_on_sets(2, SERVERS, settings, |cluster| async move {
        stream_bucket(&cluster).await;
        all_follow(&cluster, 7, &[1], 1).await;
        assert_eq!(cluster.counter(6, "stream_sent_bytes_total"), SIZE);
    });
}

#[test]
fn uploads_are_found_whichever_minority_is_dead_or_frozen() {
    run_on_sets(2, SERVERS, Settings::default(), |cluster| async move {
        stream_bucket(&cluster).await;
        let away = cluster.world.with_rng(|rng| rng.sample(Vec::from_iter(0..SERVERS), 2));
        cluster.stop(away[0], End::Kill);
        cluster.world.pause(cluster.process(away[1]).expect("it runs").0);
        let sound = Vec::from_iter(cluster.ids().filter(|id| !away.contains(id)));
        check::serves(&cluster, &sound).await;
        for &gateway in &sound {
            all_follow(&cluster, gateway, &sound, gateway as u64).await;
        }
    });
}

#[test]
fn viewers_get_an_error_within_seconds_when_the_gateway_dies_freezes_or_is_cut_off() {
    run_on_sets(2, SERVERS, Settings::default(), |cluster| async move {
        stream_bucket(&cluster).await;
        for gateway in [0, 1, 5] {
            let segment = segment(gateway as u64, 4 * SECOND);
            let _put = begin(&cluster, gateway, &segment).await;
            let fault = async {
                cluster.sleep(2 * SECOND).await;
                let others = Vec::from_iter(cluster.ids().filter(|&id| id != gateway));
                match gateway {
                    0 => cluster.stop(gateway, End::Kill),
                    1 => cluster.world.pause(cluster.process(gateway).expect("it runs").0),
                    _ => cluster.network.cut(&both_ways(&[gateway], &others)),
                }
                cluster.world.now()
            };
            let (viewed, failed_at) =
                futures::join!(view_at(&cluster, &[2, 5, 6], &segment.key), fault);
            assert_eq!(viewed, [Viewed::Broken; 3]);
            assert!(cluster.world.now() - failed_at < 5 * SECOND);
        }
    });
}

#[test]
fn viewers_leave_a_frozen_encoder_for_its_rival() {
    run_on_sets(1, SERVERS, Settings::default(), |cluster| async move {
        stream_bucket(&cluster).await;
        let frozen = Broadcast { condition: Condition::Absent, ..segment(1, 60 * SECOND) };
        let rival = Broadcast { key: frozen.key.clone(), ..segment(2, SECOND / 2) };
        let _put = begin(&cluster, 0, &frozen).await;
        let later = async {
            cluster.sleep(2 * SECOND).await;
            let _put = begin(&cluster, 1, &rival).await;
            view_at(&cluster, &[0, 2], &rival.key).await
        };
        let (early, late) = futures::join!(view_at(&cluster, &[0, 2], &frozen.key), later);
        assert_eq!(early, [Viewed::Broken; 2]);
        assert_eq!(late, [Viewed::Whole(rival.value); 2]);
    });
}

/// The gateway is paused just as its put commits, and wakes after a delete and a later read.
fn a_gateway_offers_a_value_that_has_been_deleted() {
    run_on_sets(2, SERVERS, Settings::default(), |cluster| async move {
        let leader = stream_bucket(&cluster).await;
        let segment = segment(1, SECOND / 10);
        let put = begin(&cluster, 7, &segment).await;
        let is_it = |op: &Op| matches!(op, Op::Put { key, .. } if *key == segment.key);
        until(&cluster, || cluster.oracle.lock().order.iter().any(is_it)).await;
        let (pid, _) = cluster.process(7).expect("it runs");
        cluster.world.pause(pid);
        let delete = Command::Delete { key: segment.key.clone(), condition: Condition::Present };
        let deleted = Client::new(&cluster).ask(leader, Request::Write(delete), SECOND).await;
        assert!(matches!(deleted, Answer::Written(_)), "the delete got {deleted:?}");
        let wake = async {
            cluster.sleep(SECOND / 5).await;
            cluster.world.resume(pid);
        };
        futures::join!(view_at(&cluster, &[0, 1, 2, 5, 6], &segment.key), wake, put);
        check::linearizable(&cluster);
    });
}

#[test]
fn no_viewer_ends_cleanly_with_a_value_that_was_deleted_before_it_began() {
    a_gateway_offers_a_value_that_has_been_deleted();
}

#[cfg(feature = "flaws")]
#[test]
fn streaming_a_deleted_value_is_caught() {
    let flaw = crate::Flaw::StreamDeletedValue;
    super::fails_with(flaw, "not linearizable", a_gateway_offers_a_value_that_has_been_deleted);
}
