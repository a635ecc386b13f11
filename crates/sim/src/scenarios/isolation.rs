//! A server that is cut off from a majority refuses requests within a second, and no other server does.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shardwright_api::{Command, Condition, Error, Key, Result, Service};
use shardwright_core::model::ids::{ServerId, SetId};
use shardwright_node::Settings;

use super::lasting::{EVERY_SIZE, follower, run_on_sets, run_on_sizes};
use crate::check;
use crate::client::PERMANENT_BUCKET;
use crate::cluster::{Cluster, End};
use crate::network::{Conditions, both_ways};

const SECOND: Duration = Duration::from_secs(1);
const AT_ONCE: Duration = Duration::from_millis(20);

fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// Waits until all serve, and then for long enough that none counts as having just started.
async fn settle(cluster: &Arc<Cluster>) {
    check::recovers(cluster).await;
    cluster.sleep(cluster.world.with_rng(|rng| rng.millis(3000..=4000))).await;
}

fn all_but(cluster: &Cluster, some: &[usize]) -> Vec<usize> {
    cluster.ids().filter(|id| !some.contains(id)).collect()
}

/// The outcomes of a write and a read, each tried once.
async fn requests(cluster: &Cluster, id: usize) -> [Result<()>; 2] {
    let (pid, node) = cluster.process(id).expect("it runs");
    let key = Key { bucket: PERMANENT_BUCKET.into(), key: "absent".into() };
    let both = async move {
        let delete = node.execute(Command::Delete { key, condition: Condition::Always });
        let (write, read) = futures::join!(delete, node.buckets());
        [write.map(drop), read.map(drop)]
    };
    cluster.world.call(pid, both).await.expect("it runs")
}

async fn health(cluster: &Cluster, id: usize) -> Result<()> {
    let (pid, node) = cluster.process(id).expect("it runs");
    cluster.world.call(pid, async move { node.health().await }).await.expect("it runs")
}

async fn all_refuse_within(cluster: &Cluster, servers: &[usize], limit: Duration) {
    let began = cluster.world.now();
    let refuses = async |&id: &usize| {
        let (outcomes, health) = futures::join!(requests(cluster, id), health(cluster, id));
        let waited = cluster.world.now() - began;
        assert!(outcomes.iter().all(Result::is_err), "server {id} says {outcomes:?}");
        assert!(health.is_err(), "server {id} is healthy");
        assert!(waited < limit, "server {id} took {waited:?} to refuse");
    };
    join_all(servers.iter().map(refuses)).await;
}

/// Sends requests to each of these servers, one after the other, for this long. None may fail.
async fn none_refuses(cluster: &Cluster, servers: &[usize], time: Duration) {
    assert_eq!(failures(cluster, servers, time).await.concat(), []);
}

/// Like [`none_refuses`], for servers that were away for so long that their sessions may have been
/// closed. That costs each of them one write.
async fn none_refuses_after_absence(cluster: &Cluster, servers: &[usize], time: Duration) {
    for errors in failures(cluster, servers, time).await {
        let is_closed = |error: &Error| error.to_string().contains("during the write");
        assert!(errors.len() <= 1 && errors.iter().all(is_closed), "{errors:?}");
    }
}

async fn failures(cluster: &Cluster, servers: &[usize], time: Duration) -> Vec<Vec<Error>> {
    let end = cluster.world.now() + time;
    let of_server = async |&id: &usize| {
        let mut errors = Vec::new();
        while cluster.world.now() < end {
            errors.extend(requests(cluster, id).await.into_iter().filter_map(Result::err));
            cluster.sleep(ms(200)).await;
        }
        errors
    };
    join_all(servers.iter().map(of_server)).await
}

/// Cuts some servers off from some others, just as requests arrive, and then heals the links.
async fn refuse_while_parted(cluster: &Arc<Cluster>, parted: &[usize], others: &[usize]) {
    let links = both_ways(parted, others);
    cluster.network.cut(&links);
    all_refuse_within(cluster, parted, SECOND).await;
    cluster.sleep(5 * SECOND).await;
    all_refuse_within(cluster, parted, AT_ONCE).await;
    cluster.network.heal(&links);
    cluster.sleep(SECOND).await;
    none_refuses_after_absence(cluster, parted, SECOND).await;
}

#[test]
fn a_minority_refuses_within_a_second_although_it_has_the_leader() {
    run_on_sizes(&EVERY_SIZE, Settings::default(), async |cluster: Arc<Cluster>| {
        settle(&cluster).await;
        let (leader, servers) = (cluster.leader().expect("a leader"), cluster.shape.servers());
        let minority = Vec::from_iter((0..servers / 2).map(|step| (leader + step) % servers));
        refuse_while_parted(&cluster, &minority, &all_but(&cluster, &minority)).await;
    });
}

#[test]
fn subscribers_refuse_within_a_second_of_losing_all_voters() {
    run_on_sets(2, 5, Settings::default(), |cluster| async move {
        settle(&cluster).await;
        refuse_while_parted(&cluster, &[5, 6, 7, 8, 9], &[0, 1, 2, 3, 4]).await;
    });
}

#[test]
fn subscribers_refuse_within_a_second_although_their_relays_are_cut_off_with_them() {
    run_on_sets(2, 5, Settings::default(), |cluster| async move {
        settle(&cluster).await;
        let zone = [0, 1, 5, 6];
        refuse_while_parted(&cluster, &zone, &all_but(&cluster, &zone)).await;
    });
}

#[test]
fn a_subscriber_that_loses_only_its_set_fails_its_health_check_and_serves_what_it_can() {
    run_on_sets(2, 5, Settings::default(), |cluster| async move {
        settle(&cluster).await;
        cluster.network.cut(&both_ways(&[5], &[6, 7, 8, 9]));
        none_refuses(&cluster, &[5], 2 * SECOND).await;
        health(&cluster, 5).await.expect_err("it reaches none of its set");
    });
}

#[test]
fn requests_wait_through_an_election_and_a_change_of_relays() {
    run_on_sets(2, 5, Settings::default(), |cluster| async move {
        settle(&cluster).await;
        let silent = [cluster.leader().expect("a leader"), follower(&cluster)];
        for id in silent {
            cluster.world.pause(cluster.process(id).expect("it runs").0);
        }
        none_refuses(&cluster, &all_but(&cluster, &silent), 5 * SECOND).await;
    });
}

#[test]
fn a_voter_that_reaches_the_leader_through_one_follower_is_not_cut_off() {
    run_on_sets(1, 7, Settings::default(), |cluster| async move {
        settle(&cluster).await;
        let (leader, go_between) = (cluster.leader().expect("a leader"), follower(&cluster));
        let voter = all_but(&cluster, &[leader, go_between])[0];
        cluster.network.cut(&both_ways(&[voter], &all_but(&cluster, &[voter, go_between])));
        none_refuses(&cluster, &[voter], 10 * SECOND).await;
    });
}

#[test]
fn a_subscriber_that_cannot_reach_the_first_of_its_set_keeps_its_session() {
    run_on_sets(2, 5, Settings::default(), |cluster| async move {
        settle(&cluster).await;
        cluster.network.cut(&both_ways(&[5], &[7, 8]));
        let session = || {
            let meta = cluster.meta().expect("a voter runs");
            let mut sessions = meta.sets[&SetId(1)].sessions.iter();
            sessions.find(|(_, open)| open.server == ServerId(7)).map(|(&id, _)| id)
        };
        let first = session().expect("it has a session");
        none_refuses(&cluster, &[7], 20 * SECOND).await;
        assert_eq!(session(), Some(first));
    });
}

#[test]
fn a_server_that_wakes_or_starts_refuses_nothing() {
    run_on_sets(2, 3, Settings::default(), |cluster| async move {
        settle(&cluster).await;
        for id in [follower(&cluster), 4] {
            // Nothing waits in its sockets, and its connections take a while to come back.
            let (pid, _) = cluster.process(id).expect("it runs");
            let links = both_ways(&[id], &all_but(&cluster, &[id]));
            cluster.world.pause(pid);
            cluster.network.cut(&links);
            cluster.sleep(10 * SECOND).await;
            cluster.world.resume(pid);
            let heal = async {
                cluster.sleep(ms(1200)).await;
                cluster.network.heal(&links);
            };
            let servers = [id];
            futures::join!(none_refuses_after_absence(&cluster, &servers, 3 * SECOND), heal);

            cluster.stop(id, End::Kill);
            cluster.start(id);
            none_refuses(&cluster, &servers, 3 * SECOND).await;
        }
    });
}

/// On this network an answer from the relay is often on its way when the pause begins. It must not be taken
/// for an answer that took ten seconds, or the subscriber would wait twice as long for the next, which is lost.
#[test]
fn a_subscriber_does_not_take_its_own_pause_for_a_slow_relay() {
    run_on_sets(2, 3, Settings::default(), |cluster| async move {
        cluster.network.set_conditions(Conditions { latency_us: 100_000, ..Conditions::FAIR });
        settle(&cluster).await;
        let (pid, _) = cluster.process(4).expect("it runs");
        let links = both_ways(&[4], &all_but(&cluster, &[4]));
        cluster.world.pause(pid);
        cluster.sleep(10 * SECOND).await;
        cluster.network.cut(&links);
        cluster.world.resume(pid);
        cluster.sleep(ms(500)).await;
        cluster.network.heal(&links);
        none_refuses_after_absence(&cluster, &[4], SECOND).await;
    });
}

#[test]
fn slow_disks_and_long_queues_are_not_taken_for_a_partition() {
    run_on_sets(2, 3, Settings::default(), |cluster| async move {
        settle(&cluster).await;
        cluster.ids().for_each(|id| cluster.server(id).timing.lock().disk_delay = ms(400));
        let all = Vec::from_iter(cluster.ids());
        for latency_us in [50_000, 100_000, 200_000] {
            cluster.network.set_conditions(Conditions { latency_us, ..Conditions::FAIR });
            none_refuses(&cluster, &all, 10 * SECOND).await;
        }
    });
}
