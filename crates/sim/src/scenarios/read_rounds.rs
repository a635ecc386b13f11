//! How a read gets its read index: by a poll, or from one of the leader's rounds.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use shardwright_api::{Command, Condition, Name, Service};
use shardwright_node::Settings;

use super::lasting::{end_disk_stalls, follower, run_on_sets, run_on_sizes};
use super::old_disks::{key, last_answer, write};
use super::quorums::{LIVE_LIMIT, set_frozen};
use crate::check;
use crate::client::Client;
use crate::cluster::Cluster;
use crate::history::{Answer, Request};
use crate::network::{Conditions, both_ways};

async fn median_read(cluster: &Arc<Cluster>, gateway: usize, pause: Duration) -> Duration {
    let timed = async |turn: u32| {
        cluster.sleep(pause * turn).await;
        let began = cluster.world.now();
        Client::prompt(cluster).retry(gateway, || Request::Buckets).await;
        cluster.world.now() - began
    };
    let mut times = join_all((0..100).map(timed)).await;
    *times.select_nth_unstable(50).1
}

/// A read at an idle leader is one round, and is the measure of the others.
#[test]
fn a_followers_read_takes_one_round_when_idle_and_waits_for_no_round_of_writes() {
    let settings = Settings { round_interval_ms: 100, pack_wait_ms: 0, ..Settings::default() };
    run_on_sizes(&[(9, 2)], settings, async |cluster: Arc<Cluster>| {
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        cluster.network.set_conditions(Conditions { latency_us: 1000, ..Conditions::FAIR });
        let (ms, leader) = (Duration::from_millis, cluster.leader().expect("it has recovered"));
        let round = median_read(&cluster, leader, ms(30)).await;
        let idle = median_read(&cluster, (leader + 1) % 9, ms(30)).await;
        assert!(idle < round * 5 / 4, "an idle read takes {idle:?}, and a round {round:?}");

        let deletes = join_all((0..1000).map(async |turn| {
            cluster.sleep(ms(1) * turn / 4).await;
            let delete = Command::Delete { key: key("key"), condition: Condition::Always };
            Client::prompt(&cluster).ask(leader, Request::Write(delete), LIVE_LIMIT).await;
        }));
        let reads = async {
            // Every fourth server feels the same pressure on its processors.
            let [at_follower, at_leader] =
                [(leader + 4) % 8, leader].map(|id| median_read(&cluster, id, ms(2)));
            let (busy, leading) = join(at_follower, at_leader).await;
            println!(
                "round {round:?}, idle {idle:?}, busy {busy:?}, at server {leader}, which leads, {leading:?}"
            );
            // The next round of writes is usually half an interval away.
            let interval = ms([9, 22, 36, 36][leader % 4]);
            assert!(
                busy < round * 2 + interval / 2,
                "a busy read takes {busy:?}, and a round {round:?}"
            );
            assert!(leading < round + interval / 2, "a busy read takes {leading:?} at the leader");
        };
        join(deletes, reads).await;
    });
}

#[cfg(feature = "flaws")]
#[test]
fn keeping_reads_for_the_rounds_of_writes_is_caught() {
    let scenario = a_followers_read_takes_one_round_when_idle_and_waits_for_no_round_of_writes;
    super::fails_with(crate::Flaw::ReadWithWrites, "a busy read takes", scenario);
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
