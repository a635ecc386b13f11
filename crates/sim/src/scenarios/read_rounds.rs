//! How long requests wait for the leader's rounds, and how a read gets its read index by a poll.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use shardwright_api::{Command, Condition, Name, Service};
use shardwright_node::Settings;
use shardwright_runtime::rpc::message::{Body, Envelope, Notice};

use super::lasting::{end_disk_stalls, follower, run_on_sets, run_on_sizes};
use super::old_disks::{key, last_answer, write};
use super::quorums::{LIVE_LIMIT, set_frozen};
use crate::check;
use crate::client::Client;
use crate::cluster::Cluster;
use crate::history::{Answer, Request};
use crate::network::{Conditions, both_ways};

/// The median time of a hundred requests, which begin this far apart.
async fn median(
    cluster: &Arc<Cluster>,
    gateways: &[usize],
    pause: Duration,
    request: fn() -> Request,
) -> Duration {
    let timed = async |(turn, &gateway)| {
        cluster.sleep(pause * turn).await;
        let began = cluster.world.now();
        Client::prompt(cluster).retry(gateway, request).await;
        cluster.world.now() - began
    };
    let mut times = join_all((0..100).zip(gateways.iter().cycle()).map(timed)).await;
    *times.select_nth_unstable(50).1
}

fn read() -> Request {
    Request::Buckets
}

fn delete() -> Request {
    Request::Write(Command::Delete { key: key("key"), condition: Condition::Always })
}

/// Returns the leader, and the time of a read there, which is one round.
async fn idle_round(cluster: &Arc<Cluster>, latency_us: u64) -> (usize, Duration) {
    end_disk_stalls(cluster);
    check::recovers(cluster).await;
    cluster.network.set_conditions(Conditions { latency_us, ..Conditions::FAIR });
    let leader = cluster.leader().expect("it has recovered");
    (leader, median(cluster, &[leader], Duration::from_millis(30), read).await)
}

#[test]
fn an_idle_followers_read_takes_one_round() {
    run_on_sizes(&[(9, 2)], Settings::default(), async |cluster: Arc<Cluster>| {
        let (leader, round) = idle_round(&cluster, 1000).await;
        let idle = median(&cluster, &[(leader + 1) % 9], Duration::from_millis(30), read).await;
        assert!(idle < round * 5 / 4, "an idle read takes {idle:?}, and a round {round:?}");
    });
}

/// What 4,000 deletes a second at the leader of 25 do to its followers. Times are in idle rounds, of 2.5 ms.
#[derive(Debug)]
struct UnderLoad {
    /// How much longer a read takes than one round, and a write than an idle one.
    read_wait: f64,
    write_wait: f64,
    /// The median time from the start of one round to that of the next.
    gap: f64,
}

async fn under_load(cluster: &Arc<Cluster>, crowding: f64) -> UnderLoad {
    let (ms, (leader, round)) = (Duration::from_millis, idle_round(cluster, 2000).await);
    cluster.server(leader).timing.lock().crowding = crowding;
    let followers = Vec::from_iter(cluster.ids().filter(|&id| id != leader));
    let idle_write = median(cluster, &followers, ms(30), delete).await;

    let load = join_all((0..3000).map(async |turn| {
        cluster.sleep(ms(1) * turn / 4).await;
        Client::prompt(cluster).ask(leader, delete(), LIVE_LIMIT).await;
    }));
    let measure = async {
        // The leader judges the rate of writes between two pings.
        cluster.sleep(Settings::default().ping_interval() * 2 + ms(20)).await;
        let timed = [read, delete].map(|it| median(cluster, &followers[..4], ms(2), it));
        let leader = [leader];
        join(join_all(timed), cluster.network.record(&leader, cluster.sleep(ms(200)))).await
    };
    let (_, (busy, tape)) = join(load, measure).await;
    let round_of = |(at, _, frame): &(Duration, _, _)| match Envelope::decode(frame)?.body {
        Body::Notice(Notice::Raft(message)) => Some((message.round.round, *at)),
        _ => None,
    };
    let mut starts = Vec::from_iter(tape.iter().filter_map(round_of));
    starts.dedup_by_key(|(round, _)| *round);
    let mut gaps = Vec::from_iter(starts.windows(2).map(|pair| pair[1].1 - pair[0].1));
    gaps.sort();
    let found = UnderLoad {
        read_wait: busy[0].div_duration_f64(round) - 1.0,
        write_wait: busy[1].saturating_sub(idle_write).div_duration_f64(round),
        gap: gaps[gaps.len() / 2].div_duration_f64(round),
    };
    println!("round {round:?}, an idle write {idle_write:?}, {found:.2?}");
    found
}

fn without_packs_waits() -> Settings {
    Settings { pack_wait_ms: 0, ..Settings::default() }
}

#[test]
fn under_load_requests_wait_only_for_the_rounds_that_are_out() {
    run_on_sizes(&[(25, 3)], without_packs_waits(), async |cluster: Arc<Cluster>| {
        let found = under_load(&cluster, 0.0).await;
        assert!(found.read_wait < 3.0 && found.write_wait < 3.0, "they wait: {found:.2?}");
        assert!((0.75..1.3).contains(&found.gap), "rounds overlap or wait: {found:.2?}");
    });
}

#[test]
fn on_full_processors_a_leader_begins_fewer_rounds() {
    run_on_sizes(&[(25, 3)], without_packs_waits(), async |cluster: Arc<Cluster>| {
        let found = under_load(&cluster, 1.0).await;
        assert!(found.read_wait < 3.5 && found.write_wait < 3.5, "they wait: {found:.2?}");
        assert!((2.0..3.0).contains(&found.gap), "rounds are not spaced: {found:.2?}");
    });
}

/// Any two followers stand still during each read, and others during the next.
#[test]
fn a_round_waits_for_no_follower_that_has_just_stalled() {
    run_on_sizes(&[(9, 4)], Settings::default(), async |cluster: Arc<Cluster>| {
        let (leader, round) = idle_round(&cluster, 1000).await;
        let followers = Vec::from_iter(cluster.ids().filter(|&id| id != leader));
        let mut late = 0;
        for _ in 0..40 {
            let stalled = cluster.world.with_rng(|rng| rng.sample(followers.clone(), 2));
            set_frozen(&cluster, &stalled, true);
            let began = cluster.world.now();
            Client::prompt(&cluster).retry(leader, read).await;
            late += usize::from(cluster.world.now() - began > round * 10);
            set_frozen(&cluster, &stalled, false);
            cluster.sleep(Duration::from_millis(30)).await;
        }
        println!("{late} reads were late");
        assert!(late < 5, "{late} reads of 40 took ten rounds");
    });
}

/// With one message in flight, a lookup would wait for half of another's time too.
#[test]
fn a_subscribers_lookup_does_not_wait_for_the_answer_to_an_earlier_one() {
    run_on_sets(2, 3, Settings::default(), |cluster| async move {
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        cluster.network.set_conditions(Conditions { latency_us: 5000, ..Conditions::FAIR });
        let (ms, subscriber) = (Duration::from_millis, 3 + follower(&cluster));
        let node = cluster.process(subscriber).expect("it runs").1;
        let median = async |pause: Duration| {
            let mut times = join_all((0..100).map(async |turn| {
                cluster.sleep(pause * turn).await;
                let began = cluster.world.now();
                node.head(&Name::Key(key("key"))).await.expect_err("there is no such key");
                cluster.world.now() - began
            }))
            .await;
            *times.select_nth_unstable(50).1
        };
        let (alone, busy) = (median(ms(50)).await, median(ms(3)).await);
        println!("alone {alone:?}, busy {busy:?}");
        assert!(busy < alone * 4 / 3, "a lookup takes {alone:?} alone, and {busy:?} among others");
    });
}

/// The leader and one follower are frozen while the others elect and write, and wake up together.
#[test]
fn a_follower_of_a_deposed_leader_polls_its_way_to_no_stale_read() {
    run_on_sizes(&[(5, 4), (7, 4)], Settings::default(), async |cluster: Arc<Cluster>| {
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        cluster.sleep(Duration::from_millis(500)).await;
        let leader = cluster.leader().expect("a cluster that has recovered has a leader");
        let pair = [leader, (leader + 1) % cluster.shape.servers()];
        let others = Vec::from_iter(cluster.ids().filter(|id| !pair.contains(id)));
        let get = || Request::Get(Name::Key(key("key")), None);
        let is_missed = || matches!(last_answer(&cluster), Answer::Refused(_));

        set_frozen(&cluster, &pair, true);
        cluster.network.stall(&both_ways(&pair, &others));
        write(&cluster, others[0], "key").await;
        set_frozen(&cluster, &pair, false);
        Client::prompt(&cluster).ask(pair[1], get(), LIVE_LIMIT).await;
        assert!(!is_missed(), "a stale read at server {}", pair[1]);
        cluster.network.stall(&[]);
        Client::prompt(&cluster).retry(pair[1], get).await;
        assert!(!is_missed(), "the key is lost at server {}", pair[1]);
    });
}

#[cfg(feature = "flaws")]
#[test]
fn polling_the_leader_alone_is_caught() {
    let scenario = a_follower_of_a_deposed_leader_polls_its_way_to_no_stale_read;
    super::fails_with(crate::Flaw::PollLeaderAlone, "a stale read", scenario);
}
