//! Restarts that leave a bare majority. The inquiry and the naming take half of the promised time, so a
//! faulty voter must not cost much more.

use std::sync::Arc;
use std::time::Duration;

use shardwright_env::Lane;
use shardwright_node::Settings;

use super::lasting::{end_disk_stalls, run_on_sizes};
use super::snapshots::{INSTALLS, fill};
use super::{until, wipe};
use crate::check;
use crate::cluster::{Cluster, End};
use crate::network::{Link, one_way};
use crate::trace::counted;

const MEMBERSHIP_STEPS: &str = "server: changing Raft's membership";

/// The servers of a sound set of five, with the leader first.
async fn roles(cluster: &Arc<Cluster>) -> [usize; 5] {
    end_disk_stalls(cluster);
    check::recovers(cluster).await;
    let leader = cluster.leader().expect("a cluster that has recovered has a leader");
    std::array::from_fn(|it| (leader + it) % 5)
}

fn restart_without(cluster: &Arc<Cluster>, dead: usize) {
    cluster.ids().for_each(|id| cluster.stop(id, End::PowerCut));
    cluster.ids().filter(|&id| id != dead).for_each(|id| cluster.start(id));
}

#[test]
fn a_leader_that_is_named_during_a_swap_does_not_count_on_the_dead_incarnation() {
    run_on_sizes(&[(5, 20)], Settings::default(), async |cluster: Arc<Cluster>| {
        let [leader, wiped, dead, near, far] = roles(&cluster).await;
        wipe(&cluster, wiped);
        until(&cluster, || counted(MEMBERSHIP_STEPS) == 2).await;
        // The voters note on their disks that the swap has committed, along with these writes.
        check::writes_within(&cluster, &[leader], check::MAJORITY_LIMIT).await;
        cluster.sleep(Duration::from_millis(40)).await;
        check::writes_within(&cluster, &[leader], check::MAJORITY_LIMIT).await;
        assert_eq!(counted(MEMBERSHIP_STEPS), 2, "the scenario does not go as scripted");
        cluster.network.cut(&one_way(&[far], &[wiped]));
        restart_without(&cluster, dead);
        check::writes_within(&cluster, &[leader, near, far], check::MAJORITY_LIMIT).await;
    });
}

#[test]
fn a_voter_that_the_majority_needs_soon_leaves_a_source_that_only_pings() {
    let settings = Settings { log_keep_bytes: 2000, ..Settings::default() };
    run_on_sizes(&[(5, 10)], settings, async |cluster: Arc<Cluster>| {
        let [leader, behind, dead, gray, other] = roles(&cluster).await;
        cluster.stop(behind, End::Kill);
        fill(&cluster, leader).await;
        cluster.network.cut(&one_way(&[leader, other], &[gray]));
        cluster.network.cut(&[Link { from: gray, to: behind, lane: Lane::Background }]);
        restart_without(&cluster, dead);
        check::writes_within(&cluster, &[leader, behind, other], check::MAJORITY_LIMIT).await;
        assert!(counted(INSTALLS) > 0, "the scenario does not go as scripted");
    });
}
