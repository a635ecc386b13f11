//! Scenarios of a leader that stalls, or is short of processor time, while clients wait for it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, join, join_all, select};
use shardwright_api::{Command, Condition, Key};
use shardwright_env::Lane;
use shardwright_node::Settings;

use super::lasting::{end_disk_stalls, run_on_sizes};
use super::quorums::set_frozen;
use crate::check;
use crate::client::{Client, PERMANENT_BUCKET};
use crate::cluster::{Cluster, End};
use crate::history::{Answer, Request};
use crate::network::Link;

const fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

/// Waits until the voters are no longer wary of elections. Returns the leader and the others.
async fn calm(cluster: &Arc<Cluster>) -> (usize, Vec<usize>) {
    end_disk_stalls(cluster);
    check::recovers(cluster).await;
    cluster.sleep(ms(7000)).await;
    let leader = cluster.leader().expect("a leader");
    (leader, cluster.ids().filter(|&id| id != leader).collect())
}

/// The longest that a write through these gateways takes, of those that begin during `faults`. They
/// are deletes, which wait for no holder.
async fn slowest_write(
    cluster: &Arc<Cluster>,
    gateways: &[usize],
    faults: impl Future<Output = ()>,
) -> Duration {
    let write = async |&gateway: &usize| {
        let key = Key { bucket: PERMANENT_BUCKET.into(), key: format!("absent-{gateway}") };
        let delete = Request::Write(Command::Delete { key, condition: Condition::Always });
        let began = cluster.world.now();
        let answer = Client::prompt(cluster).ask(gateway, delete, ms(60_000)).await;
        assert!(matches!(answer, Answer::Written(_)), "a write got {answer:?}");
        cluster.world.now() - began
    };
    let (mut faults, mut slowest) = (Some(Box::pin(faults)), Duration::ZERO);
    while let Some(going_on) = faults.take() {
        let times = match select(going_on, join_all(gateways.iter().map(write))).await {
            Either::Left(((), writes)) => writes.await,
            Either::Right((times, going_on)) => {
                faults = Some(going_on);
                times
            }
        };
        slowest = times.into_iter().fold(slowest, Duration::max);
    }
    slowest
}

async fn stall(cluster: &Cluster, ids: &[usize], time: Duration) {
    set_frozen(cluster, ids, true);
    cluster.sleep(time).await;
    set_frozen(cluster, ids, false);
}

/// Only one server has a client. The election timeout is 600 ms.
#[test]
fn a_stalled_leader_is_replaced_at_once_though_others_are_stalled_or_dead() {
    run_on_sizes(&[(9, 6), (25, 1)], Settings::default(), async |cluster: Arc<Cluster>| {
        let others = usize::from(cluster.shape.faults()) / 4;
        for is_dead in [false, true] {
            let (leader, followers) = calm(&cluster).await;
            let mut frozen = [&[leader], &followers[1..=others]].concat();
            if is_dead {
                frozen.drain(1..).for_each(|id| cluster.stop(id, End::Kill));
            }
            let faults = stall(&cluster, &frozen, ms(550));
            let slowest = slowest_write(&cluster, &followers[..1], faults).await;
            println!("the takeover took {} ms", slowest.as_millis());
            assert!(slowest < ms(350), "a write took {slowest:?}");
        }
        check::linearizable(&cluster);
    });
}

/// It may append more as its successor stands, which then cannot win.
#[test]
fn a_leader_that_wakes_at_any_moment_of_a_takeover_costs_no_election_timeout() {
    run_on_sizes(&[(9, 4)], Settings::default(), async |cluster: Arc<Cluster>| {
        for _ in 0..8 {
            let (leader, followers) = calm(&cluster).await;
            let time = cluster.world.with_rng(|rng| rng.millis(25..=70));
            let faults = async {
                cluster.sleep(ms(30)).await;
                stall(&cluster, &[leader], time).await;
                cluster.sleep(ms(100)).await;
            };
            let slowest = slowest_write(&cluster, &[leader, followers[0]], faults).await;
            println!("the takeover took {} ms after {time:?}", slowest.as_millis());
            assert!(slowest < ms(500), "a write took {slowest:?} after a stall of {time:?}");
        }
        check::linearizable(&cluster);
    });
}

#[test]
fn a_bare_majority_that_misses_the_leader_for_a_moment_does_not_replace_it() {
    run_on_sizes(&[(9, 6)], Settings::default(), async |cluster: Arc<Cluster>| {
        let (leader, followers) = calm(&cluster).await;
        let term = cluster.term(leader);
        let link = |&to: &usize| Link { from: leader, to, lane: Lane::Order };
        let links = Vec::from_iter(followers[..cluster.shape.threshold()].iter().map(link));
        let faults = async {
            cluster.network.cut(&links);
            cluster.sleep(ms(200)).await;
            cluster.network.heal(&links);
        };
        slowest_write(&cluster, &followers, faults).await;
        assert_eq!((cluster.leader(), cluster.term(leader)), (Some(leader), term));
    });
}

/// These servers stand still for 15 ms in every 25, which is too little for anybody to complain of.
async fn starve(cluster: &Cluster, ids: &[usize], seconds: u64) {
    for _ in 0..seconds * 40 {
        stall(cluster, ids, ms(15)).await;
        cluster.sleep(cluster.world.with_rng(|rng| rng.millis(5..=15))).await;
    }
}

#[test]
fn a_starved_leader_hands_over_to_a_sound_voter_and_stays_if_all_are_starved() {
    run_on_sizes(&[(9, 6)], Settings::default(), async |cluster: Arc<Cluster>| {
        let (leader, followers) = calm(&cluster).await;
        let term = cluster.term(leader);
        starve(&cluster, &Vec::from_iter(cluster.ids()), 6).await;
        assert_eq!((cluster.leader(), cluster.term(leader)), (Some(leader), term));

        starve(&cluster, &[&[leader], &followers[..4]].concat(), 8).await;
        let successor = cluster.leader().expect("a leader");
        assert!(followers[4..].contains(&successor), "{successor} leads, after {leader}");
        assert_eq!(cluster.term(successor), term + 1, "the lead has moved more than once");
    });
}

/// All servers stand still for 40 ms in about every 100, and the leader for 30 ms more, since it has most to do.
async fn overload(cluster: &Cluster, leader: usize) {
    let followers = Vec::from_iter(cluster.ids().filter(|&id| id != leader));
    for _ in 0..48 {
        join(stall(cluster, &followers, ms(40)), stall(cluster, &[leader], ms(70))).await;
        cluster.sleep(cluster.world.with_rng(|rng| rng.millis(10..=50))).await;
    }
}

/// The clients come once the servers have felt the overload.
#[test]
fn voters_that_are_all_overloaded_keep_their_leader_but_not_once_it_has_frozen() {
    run_on_sizes(&[(9, 6)], Settings::default(), async |cluster: Arc<Cluster>| {
        let (leader, followers) = calm(&cluster).await;
        let term = cluster.term(leader);
        for _ in 0..30 {
            stall(&cluster, &Vec::from_iter(cluster.ids()), ms(40)).await;
            cluster.sleep(cluster.world.with_rng(|rng| rng.millis(20..=80))).await;
        }
        slowest_write(&cluster, &followers, overload(&cluster, leader)).await;
        assert_eq!((cluster.leader(), cluster.term(leader)), (Some(leader), term));

        // After so long a stall they would bear with silence for longer than the election timeout.
        stall(&cluster, &Vec::from_iter(cluster.ids()), ms(400)).await;
        let faults = async { stall(&cluster, &[leader], ms(3000)).await };
        let slowest = slowest_write(&cluster, &followers[..1], faults).await;
        println!("the election took {} ms", slowest.as_millis());
        assert!(slowest < ms(1000), "a write took {slowest:?}");
    });
}
