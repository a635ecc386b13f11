//! A sound voter restarts while a faulty one, which it cannot reach, leads on and off.
//!
//! To finish its start-up check, the restarted voter must hear from either that leader or its
//! peers. Promise 4 says that it does within 20 s, however the leader comes and goes.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::select;
use shardwright_node::Settings;

use super::lasting::{end_disk_stalls, follower, run_on_sizes};
use super::until;
use crate::check::{self, MAJORITY_LIMIT};
use crate::cluster::{Cluster, End};
use crate::faults::{ActiveGrayFaults, GrayFault, Symptom};
use crate::network::{both_ways, one_way};
use crate::rng::SimRng;

/// The leader's last link works for a moment every two seconds. Its requests for votes have queued up
/// by then, so it is elected each time, but too briefly for any message to be passed on to it.
#[test]
fn a_leader_that_is_elected_for_a_moment_again_and_again_holds_up_no_restart() {
    run_on_sizes(&[(3, 20)], Settings::default(), async |cluster: Arc<Cluster>| {
        check::recovers(&cluster).await;
        let faulty = cluster.leader().expect("a leader");
        let sound @ [follower, restarted] = [1, 2].map(|step| (faulty + step) % 3);
        cluster.network.cut(&both_ways(&[faulty], &[restarted]));
        cluster.stop(restarted, End::Kill);
        let (outward, inward) = (one_way(&[faulty], &[follower]), one_way(&[follower], &[faulty]));
        let flap = async {
            loop {
                cluster.network.stall(&outward);
                cluster.network.cut(&inward);
                cluster.start(restarted);
                cluster.sleep(Duration::from_secs(2)).await;
                cluster.network.heal(&inward);
                cluster.network.stall(&[]);
                cluster.sleep(Duration::from_millis(60)).await;
            }
        };
        select(pin!(flap), pin!(check::writes_within(&cluster, &sound, MAJORITY_LIMIT))).await;
    });
}

/// A hung disk makes the inquiries take their full time. A voter that reaches only one other is still asking
/// that one for help when the first leader dies, and the next election needs the helper.
#[test]
fn an_election_soon_after_a_long_inquiry_does_not_repeat_all_of_it() {
    run_on_sizes(&[(7, 10)], Settings::default(), async |cluster: Arc<Cluster>| {
        check::recovers(&cluster).await;
        end_disk_stalls(&cluster);
        let hung = follower(&cluster);
        let restarted = Vec::from_iter(cluster.ids().filter(|&id| id != hung));
        let (asker, mut sound) = (restarted[0], restarted[1..].to_vec());
        cluster.server(hung).timing.lock().disk_delay = Duration::from_secs(600);
        restarted.iter().for_each(|&id| cluster.stop(id, End::Kill));
        cluster.network.cut(&both_ways(&[asker], &[&sound[1..], &[hung]].concat()));
        restarted.iter().for_each(|&id| cluster.start(id));
        let deadline = cluster.world.now() + MAJORITY_LIMIT;
        until(&cluster, || cluster.leader().is_some()).await;
        let leader = cluster.leader().expect("as above");
        cluster.sleep(Duration::from_millis(150)).await;
        cluster.stop(leader, End::Kill);
        sound.retain(|&id| id != leader);
        check::writes_within(&cluster, &sound, deadline - cluster.world.now()).await;
        println!("{:?} were left", deadline - cluster.world.now());
    });
}

/// F servers, the leader among them, reach one sound server and that only at times. The other sound ones restart.
#[test]
fn f_servers_that_come_and_go_hold_up_no_restart_of_those_that_cannot_reach_them() {
    restart_beside_flapping(&[(3, 60), (5, 60)], |rng| {
        (rng.millis(200..=4500), rng.millis(20..=700), rng.chance(0.5))
    });
}

/// Each pause is too short to end a naming, and together they slow its timers to a crawl.
#[test]
fn f_servers_that_are_mostly_paused_do_not_prolong_a_naming() {
    restart_beside_flapping(&[(5, 60)], |rng| (rng.millis(540..=570), rng.millis(140..=180), true));
}

/// `draw` gives how long the fault lasts, how long it rests, and whether it is a pause.
fn restart_beside_flapping(
    sizes: &[(usize, u64)],
    draw: fn(&mut SimRng) -> (Duration, Duration, bool),
) {
    run_on_sizes(sizes, Settings::default(), move |cluster: Arc<Cluster>| async move {
        check::recovers(&cluster).await;
        let (mut rng, leader) = (cluster.world.with_rng(SimRng::fork), cluster.leader());
        let mut faulty = rng.sample(cluster.ids().collect(), usize::MAX);
        faulty.sort_by_key(|&id| Some(id) != leader);
        let sound = faulty.split_off(cluster.shape.faults().into());
        let (follower, restarted) = sound.split_at(1);
        cluster.network.cut(&both_ways(&faulty, restarted));
        let (active_for, inactive_for, pauses) = draw(&mut rng);
        let fault = |&id: &usize| {
            let cut = Symptom::Cut(both_ways(&[id], follower));
            (
                id,
                GrayFault::recurring(
                    if pauses { Symptom::Paused } else { cut },
                    active_for,
                    inactive_for,
                ),
            )
        };
        let active = ActiveGrayFaults::new(&cluster, faulty.iter().map(fault));
        for &id in restarted {
            cluster.stop(id, End::Kill);
            cluster.start(id);
        }
        check::writes_within(&cluster, &sound, MAJORITY_LIMIT).await;
        active.heal().await;
    });
}
