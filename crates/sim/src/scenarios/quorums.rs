//! What ordinary failures cost, now that a bare majority must be named before it goes on, and what
//! a deposed or resumed leader must not conclude from its quorum's old answers.

use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::select;
use shardwright_api::{Command, Condition, Name};
use shardwright_node::Settings;

use super::lasting::{end_disk_stalls, run_on_sizes};
use super::old_disks::{key, last_answer, write};
use super::until;
use crate::check;
use crate::client::Client;
use crate::cluster::{Cluster, End};
use crate::history::{Answer, Request};
use crate::network::both_ways;

/// The longest that a live stream's write may take.
pub(super) const LIVE_LIMIT: Duration = Duration::from_secs(2);
/// The same if the servers that fail refuse connections, so that nobody waits for them.
const REFUSED_LIMIT: Duration = Duration::from_millis(750);
/// The same if only one is frozen. The rest of a write's time is for a front and a busy machine.
const ONE_FROZEN_LIMIT: Duration = Duration::from_millis(1400);
const SIZES: [(usize, u64); 3] = [(3, 6), (5, 4), (9, 1)];

pub(super) async fn assert_orders_within(
    cluster: &Arc<Cluster>,
    gateway: usize,
    limit: Duration,
    what: &str,
) {
    let began = cluster.world.now();
    let delete = Request::Write(Command::Delete { key: key("key"), condition: Condition::Always });
    Client::prompt(cluster).ask(gateway, delete, limit).await;
    println!("{what}, of {}: {:?}", cluster.shape.servers(), cluster.world.now() - began);
    assert!(matches!(last_answer(cluster), Answer::Written(_)), "{what}: no write in {limit:?}");
}

pub(super) fn set_frozen(cluster: &Cluster, ids: &[usize], is_frozen: bool) {
    for (pid, _) in ids.iter().filter_map(|&id| cluster.process(id)) {
        if is_frozen { cluster.world.pause(pid) } else { cluster.world.resume(pid) }
    }
}

/// Each failure comes half a second after the servers of the last are back.
#[test]
fn up_to_f_servers_are_killed_or_frozen_time_after_time_and_no_write_waits_two_seconds() {
    run_on_sizes(&SIZES, Settings::default(), async |cluster: Arc<Cluster>| {
        end_disk_stalls(&cluster);
        let (servers, faults) = (cluster.shape.servers(), usize::from(cluster.shape.faults()));
        for (count, first) in [(1, 0), (1, 1), (faults, 0), (faults, 1)] {
            for is_killed in [true, false] {
                check::recovers(&cluster).await;
                cluster.sleep(Duration::from_millis(500)).await;
                let leader = cluster.leader().expect("a cluster that has recovered has a leader");
                let victims =
                    Vec::from_iter((first..first + count).map(|it| (leader + it) % servers));
                let gateway = (leader + servers - 1) % servers;
                let who = format!("{count} {} the leader", ["with", "without"][first]);
                if is_killed {
                    victims.iter().for_each(|&id| cluster.stop(id, End::Kill));
                    let what = format!("{who} killed");
                    assert_orders_within(&cluster, gateway, REFUSED_LIMIT, &what).await;
                    victims.iter().for_each(|&id| cluster.start(id));
                } else {
                    set_frozen(&cluster, &victims, true);
                    let limit = if count == 1 { ONE_FROZEN_LIMIT } else { LIVE_LIMIT };
                    assert_orders_within(&cluster, gateway, limit, &format!("{who} frozen")).await;
                    set_frozen(&cluster, &victims, false);
                }
            }
        }
    });
}

#[test]
fn a_short_freeze_of_the_survivors_is_a_short_outage_however_many_are_dead() {
    for end in [End::Kill, End::PowerCut] {
        run_on_sizes(&SIZES[..2], Settings::default(), move |cluster: Arc<Cluster>| async move {
            end_disk_stalls(&cluster);
            let mut running = Vec::from_iter(cluster.ids());
            while running.len() > cluster.shape.threshold() {
                cluster.stop(running.pop().expect("a server"), end);
                cluster.sleep(cluster.settings.silence_limit()).await;
                for _ in 0..3 {
                    set_frozen(&cluster, &running, true);
                    cluster.sleep(Duration::from_millis(2500)).await;
                    set_frozen(&cluster, &running, false);
                    let what = format!("{} frozen after {end:?}", running.len());
                    assert_orders_within(&cluster, 0, LIVE_LIMIT, &what).await;
                }
            }
        });
    }
}

/// Up to six leaders of 25 are frozen in turn, as they win. Six other voters freeze along with each, and wake
/// just before they would count as absent.
#[test]
fn leaders_that_freeze_along_with_six_voters_that_come_back_end_in_time() {
    run_on_sizes(&[(25, 1)], Settings::default(), async |cluster: Arc<Cluster>| {
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        let first = cluster.leader().expect("a cluster that has recovered has a leader");
        let companions = Vec::from_iter((1..=6).map(|it| (first + 4 * it) % 25));
        let mut running = Vec::from_iter(cluster.ids().filter(|id| !companions.contains(id)));
        // It ends early if the gateway wins, or if a leader commits before it is frozen.
        let gateway = (first + 23) % 25;
        running.retain(|&id| id != gateway);
        let away = cluster.settings.silence_limit() * 9 / 10;
        let freeze = async {
            for _ in 0..6 {
                let winner = || running.iter().position(|&id| cluster.leads(id));
                let back_at = cluster.world.now() + away;
                until(&cluster, || winner().is_some() || cluster.world.now() >= back_at).await;
                set_frozen(&cluster, &companions, false);
                until(&cluster, || winner().is_some()).await;
                let leader = running.remove(winner().expect("a leader"));
                set_frozen(&cluster, &[&[leader], &companions[..]].concat(), true);
            }
            pending::<()>().await;
        };
        select(pin!(freeze), pin!(assert_writes_in_time(&cluster, gateway, "six leaders"))).await;
    });
}

/// A vote takes two syncs, which here outlast the election timeout.
#[test]
fn quorums_change_in_time_though_every_disk_is_slow() {
    for delay in [400, 800].map(Duration::from_millis) {
        run_on_sizes(&SIZES[..2], Settings::default(), move |cluster: Arc<Cluster>| async move {
            end_disk_stalls(&cluster);
            check::recovers(&cluster).await;
            cluster.ids().for_each(|id| cluster.server(id).timing.lock().disk_delay = delay);
            let (servers, faults) = (cluster.shape.servers(), usize::from(cluster.shape.faults()));
            for first in [1, 0] {
                until(&cluster, || cluster.leader().is_some()).await;
                let leader = cluster.leader().expect("a leader");
                let victims =
                    Vec::from_iter((first..first + faults).map(|it| (leader + it) % servers));
                let gateway = (leader + servers - 1) % servers;
                for (is_frozen, what) in [(true, "frozen"), (false, "back")] {
                    set_frozen(&cluster, &victims, is_frozen);
                    for _ in 0..3 {
                        assert_writes_in_time(&cluster, gateway, what).await;
                    }
                }
            }
        });
    }
}

async fn assert_writes_in_time(cluster: &Arc<Cluster>, gateway: usize, what: &str) {
    let began = cluster.world.now();
    check::writes_within(cluster, &[gateway], check::MAJORITY_LIMIT).await;
    println!("{what}, of {}: {:?}", cluster.shape.servers(), cluster.world.now() - began);
}

/// It is frozen just after a round of reads, and is asked again as it wakes, before it hears anybody.
#[test]
fn a_deposed_leader_confirms_no_read_with_old_answers() {
    run_on_sizes(&SIZES[..2], Settings::default(), async |cluster: Arc<Cluster>| {
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        let leader = cluster.leader().expect("a cluster that has recovered has a leader");
        let others = Vec::from_iter(cluster.ids().filter(|&id| id != leader));
        let get = || Request::Get(Name::Key(key("key")), None);
        let is_missed = || matches!(last_answer(&cluster), Answer::Refused(_));
        Client::prompt(&cluster).retry(leader, get).await;
        assert!(is_missed(), "the key has yet to be written");
        // A flawed leader has answered before that round's echoes arrive.
        cluster.sleep(Duration::from_millis(20)).await;

        set_frozen(&cluster, &[leader], true);
        cluster.network.stall(&both_ways(&[leader], &others));
        write(&cluster, others[0], "key").await;
        set_frozen(&cluster, &[leader], false);
        Client::prompt(&cluster).ask(leader, get(), LIVE_LIMIT).await;
        assert!(!is_missed(), "a stale read at server {leader}");
        cluster.network.stall(&[]);
        Client::prompt(&cluster).retry(leader, get).await;
        assert!(!is_missed(), "the key is lost at server {leader}");
    });
}

/// A snapshot of the leader may catch an entry that its one follower has acknowledged, and that it has
/// yet to write. A clone of its disk then goes on with the third voter, and neither has that entry.
#[test]
fn a_resumed_leader_of_a_bare_majority_commits_nothing_by_finishing_a_write() {
    run_on_sizes(&[(3, 40)], Settings::default(), async |cluster: Arc<Cluster>| {
        check::recovers(&cluster).await;
        let left_out = (cluster.leader().expect("it has recovered") + 1) % 3;
        cluster.stop(left_out, End::Kill);
        write(&cluster, (left_out + 1) % 3, "first").await;
        cluster.sleep(LIVE_LIMIT).await;
        let leader = cluster.leader().expect("it has written");
        let delete = Command::Delete { key: key("key"), condition: Condition::Always };
        let moment = Duration::from_micros(cluster.world.with_rng(|rng| rng.below(4000)) as u64);
        Client::prompt(&cluster).ask(leader, Request::Write(delete), moment).await;

        let (pid, node) = cluster.server(leader).process.take().expect("it runs");
        cluster.world.pause(pid);
        let copy = cluster.disk(leader).copy();
        let disk = std::mem::replace(&mut cluster.server(leader).disk, copy);
        let links = both_ways(&[3 - leader - left_out], &[leader, left_out]);
        cluster.network.cut(&links);
        [leader, left_out].into_iter().for_each(|id| cluster.start(id));
        write(&cluster, left_out, "second").await;
        cluster.network.heal(&links);
        check::recovers(&cluster).await;

        cluster.stop(leader, End::PowerCut);
        cluster.note_rollback(leader);
        cluster.network.listen(leader, pid, node.clone());
        {
            let mut server = cluster.server(leader);
            (server.disk, server.process, server.may_stop) = (disk, Some((pid, node)), true);
        }
        cluster.world.resume(pid);
        cluster.sleep(LIVE_LIMIT).await;
        check::recovers(&cluster).await;
    });
}

#[cfg(feature = "flaws")]
#[test]
fn confirming_reads_with_old_answers_is_caught() {
    let scenario = a_deposed_leader_confirms_no_read_with_old_answers;
    super::fails_with(crate::Flaw::TrustOldEchoes, "a stale read", scenario);
}
