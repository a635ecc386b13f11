//! Scenarios of a relay that is up and answers probes at once, but serves its subscribers badly.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::select;
use shardwright_api::{Command, Condition, Key};
use shardwright_env::Lane;
use shardwright_node::Settings;

use super::lasting::{end_disk_stalls, follower, play_all, run_on_sets};
use crate::check;
use crate::client::{Client, PERMANENT_BUCKET};
use crate::cluster::Cluster;
use crate::history::Request;
use crate::network::Link;

/// The largest set in which no server is avoided for slowness, which would also turn its subscribers away.
const SERVERS: usize = 7;
const SETS: usize = 4;
const SLOW_ROUND: Duration = Duration::from_millis(1500);

/// Returns a follower, and its subscribers, once they all use it.
async fn usual_relay(cluster: &Arc<Cluster>) -> (usize, Vec<usize>) {
    check::recovers(cluster).await;
    let voter = (cluster.leader().expect("a leader") + 1) % SERVERS;
    let subscribers = Vec::from_iter((1..SETS).map(|set| set * SERVERS + voter));
    until(cluster, || relays(cluster, &subscribers).iter().all(|&relay| relay == voter)).await;
    (voter, subscribers)
}

/// It looks less often than [`super::until`], since a server's metrics take a while to collect.
async fn until(cluster: &Cluster, condition: impl Fn() -> bool) {
    let deadline = cluster.world.now() + Duration::from_secs(60);
    while !condition() {
        assert!(cluster.world.now() < deadline, "the scenario does not go as scripted");
        cluster.sleep(Duration::from_millis(50)).await;
    }
}

fn relays(cluster: &Cluster, subscribers: &[usize]) -> Vec<usize> {
    let relay = |&id: &usize| {
        let metrics = cluster.process(id).expect("it runs").1.metrics();
        let gauge = metrics.iter().find(|it| it.name().ends_with("_relay")).expect("a subscriber");
        gauge.get_metric()[0].get_gauge().get_value() as usize
    };
    subscribers.iter().map(relay).collect()
}

fn delete() -> Request {
    let key = Key { bucket: PERMANENT_BUCKET.into(), key: "absent".into() };
    Request::Write(Command::Delete { key, condition: Condition::Always })
}

async fn among_writes(cluster: &Arc<Cluster>, part: impl Future<Output = ()>) {
    let leader = cluster.leader().expect("a leader");
    let write = async {
        loop {
            Client::new(cluster).retry(leader, delete).await;
            cluster.sleep(Duration::from_millis(50)).await;
        }
    };
    select(Box::pin(part), Box::pin(write)).await;
}

fn slow_down(cluster: &Cluster, voter: usize, delay: Duration) {
    cluster.server(voter).timing.lock().disk_delay = delay;
}

#[test]
fn subscribers_soon_leave_a_relay_that_applies_slowly_and_spread_out_and_stay_away() {
    run_on_sets(SETS, SERVERS, Settings::default(), |cluster| async move {
        let (slow, subscribers) = usual_relay(&cluster).await;
        let relays = || relays(&cluster, &subscribers);
        among_writes(&cluster, async {
            slow_down(&cluster, slow, SLOW_ROUND);
            let started = cluster.world.now();
            until(&cluster, || !relays().contains(&slow)).await;
            let waited = cluster.world.now() - started;
            assert!(waited < Duration::from_secs(1), "they stayed for {waited:?}");
            assert!(BTreeSet::from_iter(relays()).len() > 1, "they all use {:?}", relays());
            for _ in 0..250 {
                cluster.sleep(Duration::from_millis(100)).await;
                assert!(!relays().contains(&slow), "one has gone back");
            }
            slow_down(&cluster, slow, Duration::ZERO);
            until(&cluster, || relays().iter().all(|&relay| relay == slow)).await;
        })
        .await;
    });
}

#[test]
fn a_write_does_not_wait_for_a_relay_that_stalls() {
    run_on_sets(SETS, SERVERS, Settings::default(), |cluster| async move {
        let (slow, subscribers) = usual_relay(&cluster).await;
        end_disk_stalls(&cluster);
        let write = async || {
            let started = cluster.world.now();
            Client::new(&cluster).retry(subscribers[0], delete).await;
            cluster.world.now() - started
        };
        among_writes(&cluster, async {
            write().await;
            let usual = write().await;
            slow_down(&cluster, slow, SLOW_ROUND);
            let waited = write().await;
            assert!(
                waited < usual + Duration::from_millis(150),
                "{waited:?}, and {usual:?} before"
            );
        })
        .await;
    });
}

#[test]
fn subscribers_return_ever_less_often_to_a_relay_that_is_slow_whenever_it_is_used() {
    run_on_sets(SETS, SERVERS, Settings::default(), |cluster| async move {
        let (weak, subscribers) = usual_relay(&cluster).await;
        among_writes(&cluster, async {
            let (mut was_used, mut returns) = (true, 0);
            for _ in 0..600 {
                let is_used = relays(&cluster, &subscribers[..1]) == [weak];
                slow_down(&cluster, weak, SLOW_ROUND * u32::from(is_used));
                returns += usize::from(is_used && !was_used);
                was_used = is_used;
                cluster.sleep(Duration::from_millis(100)).await;
            }
            assert!((1..=2).contains(&returns), "it went back {returns} times in a minute");
        })
        .await;
    });
}

#[test]
fn a_search_passes_over_a_relay_that_has_twice_had_to_be_left() {
    play_all(2, &[(SERVERS, 3)], Settings::default(), |cluster| async move {
        check::recovers(&cluster).await;
        end_disk_stalls(&cluster);
        let weak = follower(&cluster);
        let subscriber = SERVERS + weak;
        let relay = || relays(&cluster, &[subscriber])[0];
        let drive_away = async || {
            let left = relay();
            let links = [Link { from: subscriber, to: left, lane: Lane::Background }];
            cluster.network.cut(&links);
            until(&cluster, || relay() != left).await;
            cluster.network.heal(&links);
        };
        for _ in 0..2 {
            until(&cluster, || relay() == weak).await;
            drive_away().await;
        }
        // It answers probes as quickly as any other, so it would win some of these searches.
        for _ in 0..10 {
            cluster.sleep(Duration::from_secs(1)).await;
            drive_away().await;
            assert_ne!(relay(), weak, "a search has gone back to it");
        }
    });
}

#[test]
fn a_subscriber_leaves_a_relay_that_it_can_reach_on_one_lane_only() {
    run_on_sets(SETS, SERVERS, Settings::default(), |cluster| async move {
        let (voter, subscribers) = usual_relay(&cluster).await;
        cluster.network.cut(&[Link { from: subscribers[0], to: voter, lane: Lane::Background }]);
        until(&cluster, || relays(&cluster, &subscribers[..1]) != [voter]).await;
        check::serves(&cluster, &subscribers).await;
    });
}
