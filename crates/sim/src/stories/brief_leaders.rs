//! A sound voter restarts while a faulty one, which it cannot reach, leads on and off.
//!
//! The restarted voter needs either that leader's word or its peers' inquiries. Promise 4 says that
//! it gets one of them within 20 s, however the leader comes and goes.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::select;
use shardwright_node::Settings;

use super::lasting::tell_of_sizes;
use crate::check::{self, MAJORITY_LIMIT};
use crate::cluster::{Cluster, End};
use crate::dice::Dice;
use crate::faults::{Ailing, Ailment, Symptom};
use crate::network::{both_ways, one_way};

/// The leader's last link works for a moment every two seconds. Its requests for votes have queued up
/// by then, so it is elected each time, but too briefly for any message to be passed on to it.
#[test]
fn a_leader_that_is_elected_for_a_moment_again_and_again_holds_up_no_restart() {
    tell_of_sizes(&[(3, 20)], Settings::default(), async |cluster: Arc<Cluster>| {
        check::recovers(&cluster).await;
        let sick = cluster.leader().expect("a leader");
        let sound @ [follower, restarted] = [1, 2].map(|step| (sick + step) % 3);
        cluster.wires.cut(&both_ways(&[sick], &[restarted]));
        cluster.stop(restarted, End::Kill);
        let (outward, inward) = (one_way(&[sick], &[follower]), one_way(&[follower], &[sick]));
        let flap = async {
            loop {
                cluster.wires.stall(&outward);
                cluster.wires.cut(&inward);
                cluster.start(restarted);
                cluster.sleep(Duration::from_secs(2)).await;
                cluster.wires.mend(&inward);
                cluster.wires.stall(&[]);
                cluster.sleep(Duration::from_millis(60)).await;
            }
        };
        select(pin!(flap), pin!(check::writes_within(&cluster, &sound, MAJORITY_LIMIT))).await;
    });
}

/// F servers, the leader among them, reach one sound server and that only at times. The other sound ones restart.
#[test]
fn f_servers_that_come_and_go_hold_up_no_restart_of_those_that_cannot_reach_them() {
    tell_of_sizes(&[(3, 60), (5, 60)], Settings::default(), async |cluster: Arc<Cluster>| {
        check::recovers(&cluster).await;
        let (mut dice, leader) = (cluster.world.roll(Dice::fork), cluster.leader());
        let mut sick = dice.sample(cluster.ids().collect(), usize::MAX);
        sick.sort_by_key(|&id| Some(id) != leader);
        let sound = sick.split_off(cluster.shape.faults().into());
        let (follower, restarted) = sound.split_at(1);
        cluster.wires.cut(&both_ways(&sick, restarted));
        let (ill, well) = (dice.millis(200..=4500), dice.millis(20..=700));
        let pauses = dice.chance(0.5);
        let ailment = |&id: &usize| {
            let cut = Symptom::Cut(both_ways(&[id], follower));
            (id, Ailment::recurring(if pauses { Symptom::Paused } else { cut }, ill, well))
        };
        let ailing = Ailing::new(&cluster, sick.iter().map(ailment));
        for &id in restarted {
            cluster.stop(id, End::Kill);
            cluster.start(id);
        }
        check::writes_within(&cluster, &sound, MAJORITY_LIMIT).await;
        ailing.cure().await;
    });
}
