//! Scenarios of a server that stalls, or whose disk is far slower than the others'. Avoiding it must only ever help.

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::{Command, Condition, Key, Service};
use shardwright_env::Lane;
use shardwright_node::Settings;

use super::lasting::{end_disk_stalls, fill_disks, follower, run, run_on_sizes};
use super::quorums::set_frozen;
use super::{until, wipe};
use crate::check;
use crate::client::{Client, PERMANENT_BUCKET};
use crate::cluster::{Cluster, End};
use crate::history::{Answer, Request};
use crate::network::Link;

/// The smallest set in which a slow server is avoided.
const SERVERS: usize = 9;

/// Slows a disk to half a second an operation, and waits until all know its server to be slow.
pub(super) async fn make_slow(cluster: &Cluster, slow: usize) {
    cluster.server(slow).timing.lock().disk_slowdowns = 1;
    until(cluster, || cluster.ids().all(|id| seems_slow(cluster, slow, id))).await;
}

fn seems_slow(cluster: &Cluster, id: usize, to: usize) -> bool {
    cluster.process(to).expect("it runs").1.status().nodes[id].slow
}

/// The servers that follow `id`, going round.
fn after(id: usize, count: usize) -> Vec<usize> {
    (id + 1..).take(count).map(|id| id % SERVERS).collect()
}

/// The median time of some writes. The simulator's clients stall now and then.
async fn usual_write(cluster: &Arc<Cluster>, gateway: usize) -> Duration {
    let mut times = Vec::new();
    for _ in 0..15 {
        let (started, put) = (cluster.world.now(), check::put(cluster));
        let answer = Client::new(cluster).ask(gateway, put, Duration::from_secs(60)).await;
        assert!(matches!(answer, Answer::Written(_)), "a write got {answer:?}");
        times.push(cluster.world.now() - started);
    }
    times.sort_unstable();
    times[times.len() / 2]
}

#[test]
fn a_server_with_a_slow_disk_is_avoided_and_is_whole_again_afterwards() {
    // Writes that are sent to the slow server wait for it.
    let settings = Settings { slack: 0, straggler_wait_ms: 5000, ..Settings::default() };
    run(SERVERS, settings, |cluster| async move {
        let (gateway, slow) = (cluster.leader().unwrap(), follower(&cluster));
        make_slow(&cluster, slow).await;
        let usual = usual_write(&cluster, gateway).await;
        assert!(usual < Duration::from_millis(100), "writes take {usual:?}");

        cluster.server(slow).timing.lock().disk_slowdowns = 0;
        until(&cluster, || !seems_slow(&cluster, slow, gateway)).await;
        check::recovers(&cluster).await;
        check::linearizable(&cluster);
    });
}

#[test]
fn a_server_that_stays_slow_gets_its_shares_once_writes_are_quiet() {
    run(SERVERS, Settings::default(), |cluster| async move {
        let (gateway, slow) = (cluster.leader().unwrap(), follower(&cluster));
        make_slow(&cluster, slow).await;
        usual_write(&cluster, gateway).await;
        check::recovers(&cluster).await;
    });
}

#[test]
fn a_server_that_stays_slow_recovers_a_lost_disk_though_writes_go_on() {
    run(SERVERS, Settings::default(), |cluster| async move {
        let (gateway, slow) = (cluster.leader().unwrap(), follower(&cluster));
        let mut client = Client::new(&cluster);
        client.retry(gateway, || check::put(&cluster)).await;
        make_slow(&cluster, slow).await;
        wipe(&cluster, slow);
        // Unlike values, these cannot stall, and so leave no quiet moment.
        let key = Key { bucket: PERMANENT_BUCKET.into(), key: "absent".into() };
        let delete = Request::Write(Command::Delete { key, condition: Condition::Always });
        let deadline = cluster.world.now() + Duration::from_secs(60);
        while cluster.is_harmed(slow) {
            assert!(cluster.world.now() < deadline, "it says {:?}", cluster.own_status(slow));
            client.retry(gateway, || delete.clone()).await;
            cluster.sleep(Duration::from_millis(200)).await;
        }
    });
}

#[test]
fn a_slow_server_is_not_avoided_when_a_write_needs_it() {
    run(SERVERS, Settings::default(), |cluster| async move {
        let (gateway, slow) = (cluster.leader().unwrap(), follower(&cluster));
        make_slow(&cluster, slow).await;
        // F others go on pinging, but no share reaches them.
        for to in after(slow, SERVERS / 2) {
            cluster.network.cut(&[Link { from: gateway, to, lane: Lane::Write }]);
        }
        Client::new(&cluster).retry(gateway, || check::put(&cluster)).await;
    });
}

#[test]
fn a_slow_leader_hands_over() {
    run(SERVERS, Settings::default(), |cluster| async move {
        let slow = cluster.leader().unwrap();
        make_slow(&cluster, slow).await;
        cluster.sleep(Duration::from_secs(3)).await;
        assert!(cluster.leader().is_some_and(|leader| leader != slow));
        check::serves(&cluster, &Vec::from_iter(cluster.ids())).await;
        check::linearizable(&cluster);
    });
}

/// A leader takes no writes while it hands over, for up to an election timeout at each attempt.
#[test]
fn a_slow_leader_does_not_hand_over_to_a_server_whose_log_is_stuck() {
    let settings = Settings { election_timeout_ms: 5000, ..Settings::default() };
    run(SERVERS, settings, |cluster| async move {
        let slow = cluster.leader().unwrap();
        fill_disks(&cluster, &after(slow, 3), slow).await;
        make_slow(&cluster, slow).await;
        cluster.sleep(Duration::from_secs(4)).await;
        assert!(cluster.leader().is_some_and(|leader| leader != slow));
    });
}

/// Two of nine fall behind together. Each knows only the other's last report, whose lag is less.
#[test]
fn no_more_servers_than_the_limit_count_as_slow_together() {
    run(SERVERS, Settings::default(), |cluster| async move {
        let pair = after(cluster.leader().unwrap(), 2);
        for &id in &pair {
            cluster.server(id).timing.lock().disk_delay = Duration::from_secs(2);
        }
        let mut most = 0;
        for _ in 0..400 {
            cluster.sleep(Duration::from_millis(50)).await;
            let slow_to = |to| pair.iter().filter(|&&id| seems_slow(&cluster, id, to)).count();
            most = cluster.ids().map(slow_to).fold(most, usize::max);
        }
        assert_eq!(most, 1, "so many servers are slow at once");
    });
}

async fn stall(cluster: &Cluster, ids: &[usize]) {
    set_frozen(cluster, ids, true);
    cluster.sleep(Duration::from_millis(200)).await;
    set_frozen(cluster, ids, false);
}

/// The servers that would fail a balancer's health check for being slow.
fn stepping_aside(cluster: &Cluster) -> Vec<usize> {
    cluster.ids().filter(|&id| cluster.process(id).is_some_and(|it| it.1.is_slow())).collect()
}

async fn calm(cluster: &Arc<Cluster>) {
    end_disk_stalls(cluster);
    check::recovers(cluster).await;
    until(cluster, || stepping_aside(cluster).is_empty()).await;
}

#[test]
fn a_leader_that_has_stalled_once_hands_over_before_its_next_stall_and_still_serves() {
    run(SERVERS, Settings::default(), |cluster| async move {
        calm(&cluster).await;
        let slow = cluster.leader().unwrap();
        stall(&cluster, &[slow]).await;
        cluster.sleep(Duration::from_millis(300)).await;
        assert!(cluster.leader().is_some_and(|leader| leader != slow), "it has kept the lead");
        assert_eq!(stepping_aside(&cluster), [slow]);
        let answer =
            Client::prompt(&cluster).ask(slow, check::put(&cluster), Duration::from_secs(60)).await;
        assert!(matches!(answer, Answer::Written(_)), "a write got {answer:?}");
        until(&cluster, || stepping_aside(&cluster).is_empty()).await;
        check::recovers(&cluster).await;
        check::linearizable(&cluster);
    });
}

#[test]
fn nobody_steps_aside_when_all_stall_together() {
    run(SERVERS, Settings::default(), |cluster| async move {
        calm(&cluster).await;
        let (leader, all) = (cluster.leader(), Vec::from_iter(cluster.ids()));
        for turn in 0..60 {
            if turn % 12 == 0 {
                stall(&cluster, &all).await;
            }
            cluster.sleep(Duration::from_millis(50)).await;
            assert_eq!((stepping_aside(&cluster), cluster.leader()), (vec![], leader));
        }
    });
}

#[test]
fn while_five_are_down_three_step_aside_and_then_leave_their_places_to_the_next_three() {
    run_on_sizes(&[(25, 1)], Settings::default(), |cluster| async move {
        calm(&cluster).await;
        let others = Vec::from_iter(cluster.ids().filter(|&id| !cluster.leads(id)));
        others[19..].iter().for_each(|&id| cluster.stop(id, End::Kill));
        cluster.sleep(Duration::from_secs(2)).await;
        for slow in others[..6].chunks(3) {
            for _ in 0..3 {
                stall(&cluster, slow).await;
                cluster.sleep(Duration::from_millis(400)).await;
            }
            assert_eq!(stepping_aside(&cluster), slow);
        }
    });
}
