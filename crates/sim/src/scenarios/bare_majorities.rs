//! Restarts that leave a bare majority. The inquiry and the naming take half of the promised time, so a
//! faulty voter must not cost much more.

use std::sync::Arc;
use std::time::Duration;

use shardwright_env::Lane;
use shardwright_node::Settings;

use super::lasting::{end_disk_stalls, run_on_sizes};
use super::quorums::{LIVE_LIMIT, assert_orders_within, set_frozen};
use super::snapshots::{INSTALLS, fill};
use super::{until, wipe};
use crate::check;
use crate::cluster::{Cluster, End};
use crate::network::{Link, both_ways, one_way};
use crate::trace::counted;

const MEMBERSHIP_STEPS: &str = "server: changing Raft's membership";
const RECOVERIES: &str = "server: this voter takes part in Raft again";

/// The servers of a sound set of `N`, with the leader first.
async fn roles<const N: usize>(cluster: &Arc<Cluster>) -> [usize; N] {
    end_disk_stalls(cluster);
    check::recovers(cluster).await;
    let leader = cluster.leader().expect("a cluster that has recovered has a leader");
    std::array::from_fn(|it| (leader + it) % N)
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

#[test]
fn sources_that_only_ping_are_not_tried_one_after_another() {
    let settings = Settings { log_keep_bytes: 2000, ..Settings::default() };
    run_on_sizes(&[(13, 5)], settings, async |cluster: Arc<Cluster>| {
        let [leader, behind, dead, ref others @ ..] = roles::<13>(&cluster).await;
        let (gray, sound) = others.split_at(5);
        cluster.stop(behind, End::Kill);
        fill(&cluster, leader).await;
        cluster.network.cut(&one_way(&[sound, &[leader]].concat(), gray));
        for &from in gray {
            cluster.network.cut(&[Link { from, to: behind, lane: Lane::Background }]);
        }
        restart_without(&cluster, dead);
        until(&cluster, || cluster.leader().is_some()).await;
        // Each that is tried costs 3 s.
        check::writes_within(&cluster, &[leader, behind], Duration::from_secs(6)).await;
        assert!(counted(INSTALLS) > 0, "the scenario does not go as scripted");
    });
}

/// It never echoes a ping of the others' new runs, so it cannot tell them that they missed no warning.
#[test]
fn a_voter_that_pings_and_hears_nothing_does_not_hold_up_every_naming() {
    run_on_sizes(&[(5, 6)], Settings::default(), async |cluster: Arc<Cluster>| {
        let [gateway, second, third, deaf, flapping] = roles(&cluster).await;
        cluster.network.cut(&one_way(&[gateway, second, third, flapping], &[deaf]));
        restart_without(&cluster, flapping);
        check::writes_within(&cluster, &[gateway], check::MAJORITY_LIMIT).await;
        cluster.start(flapping);
        for _ in 0..2 {
            cluster.sleep(Duration::from_secs(3)).await;
            set_frozen(&cluster, &[flapping], true);
            assert_orders_within(&cluster, gateway, LIVE_LIMIT, "frozen beside a deaf one").await;
            set_frozen(&cluster, &[flapping], false);
        }
    });
}

#[test]
fn members_that_have_long_been_cut_off_from_each_other_are_named_promptly() {
    run_on_sizes(&[(5, 6)], Settings::default(), async |cluster: Arc<Cluster>| {
        let [leader, left, right, ref others @ ..] = roles::<5>(&cluster).await;
        cluster.network.cut(&both_ways(&[left], &[right]));
        cluster.sleep(2 * cluster.settings.silence_limit()).await;
        cluster.network.cut(&both_ways(&[leader], others));
        assert_orders_within(&cluster, left, LIVE_LIMIT, "named across a cut").await;
    });
}

/// The gray candidate needs the vote of a slow disk, which grants its pre-votes at once. It stands again
/// before that vote comes.
#[test]
fn a_candidate_that_hears_too_few_votes_does_not_keep_the_others_from_standing() {
    run_on_sizes(&[(5, 20)], Settings::default(), async |cluster: Arc<Cluster>| {
        let [leader, behind, other, gray, slow] = roles(&cluster).await;
        [behind, slow].into_iter().for_each(|id| cluster.stop(id, End::Kill));
        check::writes_within(&cluster, &[leader], check::MAJORITY_LIMIT).await;
        cluster.sleep(Duration::from_secs(2)).await;
        cluster.ids().for_each(|id| cluster.stop(id, End::PowerCut));
        cluster.network.cut(&one_way(&[leader, other], &[gray]));
        [behind, gray, slow].into_iter().for_each(|id| cluster.start(id));
        cluster.sleep(Duration::from_millis(100)).await;
        cluster.server(slow).timing.lock().disk_delay = Duration::from_millis(1500);
        cluster.sleep(Duration::from_secs(15)).await;
        let recoveries = counted(RECOVERIES);
        [leader, other].into_iter().for_each(|id| cluster.start(id));
        until(&cluster, || counted(RECOVERIES) >= recoveries + 2).await;
        assert_orders_within(&cluster, leader, LIVE_LIMIT, "beside a hopeless candidate").await;
    });
}
