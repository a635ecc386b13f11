//! Failovers and restarts that come close to the 20 s of promise 4.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{join, join_all, pending, select};
use shardwright_api::{Command, Condition, Key, Service};
use shardwright_core::model::stored::Format;
use shardwright_node::Settings;
use shardwright_store::births;

use super::lasting::{end_disk_stalls, follower, play_from_level, run_on_sizes};
use super::seeds::{also_on, each_seed};
use super::until;
use crate::check::{self, MAJORITY_LIMIT};
use crate::client::{Client, PERMANENT_BUCKET};
use crate::cluster::{Cluster, End};
use crate::history::Request;
use crate::network::one_way;
use crate::rng::SimRng;
use crate::trace::counted;

const COLLECTIONS: &str = "server: has collected the pieces of a tail";
const DOUBTS: &str = "server: this voter has been out of contact, and recovers as after a restart";

/// The leader dies with up to 4 MB of entries that only one follower has.
#[test]
fn megabytes_that_are_uncommitted_hold_up_no_failover_on_slow_links() {
    also_on(&[401, 530, 1168, 1296, 1546, 10383, 21406]);
    run_on_sizes(&[(9, 300)], Settings::default(), fail_over_with_megabytes);
}

#[test]
fn megabytes_that_are_uncommitted_hold_up_no_failover_before_the_upgrade() {
    also_on(&[27, 46]);
    each_seed(20, |seed| {
        play_from_level(Format::BASE, seed, &[9], Settings::default(), fail_over_with_megabytes)
    });
}

#[test]
fn megabytes_that_are_uncommitted_hold_up_no_failover_of_a_large_set() {
    run_on_sizes(&[(25, 8)], Settings::default(), fail_over_with_megabytes);
}

/// In seed 131, three followers once ended up with the tail, and each of the other five fetched it from
/// all three.
#[test]
fn a_large_tail_that_several_followers_hold_does_not_fill_the_links() {
    also_on(&[131]);
    run_on_sizes(&[(9, 10)], wide_open(), |cluster| fail_over_from_holders(cluster, 1, 3000));
}

/// Those who lack the tail are too few for a wide quorum.
#[test]
fn voters_that_need_a_large_tail_fetch_it_once_and_keep_their_contact() {
    run_on_sizes(&[(9, 10)], wide_open(), async |cluster: Arc<Cluster>| {
        fail_over_from_holders(cluster, 3, 3000).await;
        assert_eq!(counted(DOUBTS), 0, "voters have lost contact");
    });
}

/// In most runs above, the cut leader confirms no round, and so leaves no tail. Here its rounds pass,
/// and only three followers get the record.
#[test]
fn a_record_that_three_followers_hold_is_fetched_without_a_loss_of_contact() {
    static COLLECTED: AtomicBool = AtomicBool::new(false);
    also_on(&[12, 16, 18, 20, 21, 24]);
    run_on_sizes(&[(9, 10)], Settings::default(), async |cluster: Arc<Cluster>| {
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        let leader = cluster.leader().expect("a leader");
        let behind = Vec::from_iter((4..9).map(|step| (leader + step) % 9));
        leave_a_megabyte(&cluster, leader, &behind).await;
        fail_over_on_slow_links(&cluster, leader, behind[0]).await;
        assert_eq!(counted(DOUBTS), 0, "voters have lost contact");
        COLLECTED.fetch_or(counted(COLLECTIONS) > 0, Relaxed);
    });
    assert!(COLLECTED.load(Relaxed), "no run has fetched a tail");
}

fn wide_open() -> Settings {
    Settings { uncommitted_bytes: 4 << 20, ..Settings::default() }
}

async fn fail_over_from_holders(cluster: Arc<Cluster>, holders: usize, keys: usize) {
    end_disk_stalls(&cluster);
    check::recovers(&cluster).await;
    let (leader, size) = (cluster.leader().expect("a leader"), cluster.size());
    let behind = Vec::from_iter((1 + holders..size).map(|step| (leader + step) % size));
    cluster.network.cut(&one_way(&[leader], &behind));
    delete_long_keys(&cluster, leader, keys).await;
    fail_over_on_slow_links(&cluster, leader, behind[0]).await;
}

/// Three followers lack 1 MB each, all of it committed.
#[test]
fn a_new_leader_is_still_heard_while_its_followers_catch_up_over_slow_links() {
    run_on_sizes(&[(9, 4)], Settings::default(), async |cluster: Arc<Cluster>| {
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        let leader = cluster.leader().expect("a leader");
        let others = Vec::from_iter(cluster.ids().filter(|&id| id != leader));
        let (behind, current) = others.split_at(3);
        behind.iter().for_each(|&id| cluster.stop(id, End::Kill));
        delete_long_keys(&cluster, leader, 1000).await;
        cluster.network.cut(&one_way(&[leader], &others));
        behind.iter().for_each(|&id| cluster.start(id));
        cluster.sleep(Duration::from_millis(200)).await;
        cluster.stop(leader, End::Kill);
        cluster.network.limit_links(1_000_000);
        until(&cluster, || cluster.leader().is_some()).await;
        let doubts = counted(DOUBTS);
        check::writes_within(&cluster, &[behind, &current[..1]].concat(), MAJORITY_LIMIT).await;
        assert_eq!(counted(DOUBTS), doubts, "voters have lost contact");
    });
}

/// Three followers lack one record of 1 MB, which their new leader's link takes 2.5 s to carry.
#[test]
fn a_record_that_takes_seconds_on_the_link_holds_up_no_failover() {
    run_on_sizes(&[(9, 8)], Settings::default(), async |cluster: Arc<Cluster>| {
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        let leader = cluster.leader().expect("a leader");
        let behind = Vec::from_iter(cluster.ids().filter(|&id| id != leader).take(3));
        cluster.network.cut(&one_way(&Vec::from_iter(cluster.ids()), &behind));
        assert!(write_a_megabyte(&cluster, leader).await, "six voters are a quorum");
        cluster.stop(leader, End::Kill);
        cluster.network.heal(&one_way(&Vec::from_iter(cluster.ids()), &behind));
        cluster.network.limit_links(400_000);
        check::writes_within(&cluster, &behind, MAJORITY_LIMIT).await;
    });
}

/// Two of the three sound voters were left out of the last quorum, so they wait for the holder for as
/// long as pieces allow. The third, their candidate, has no reason of its own to wait.
#[test]
fn a_holder_that_drips_its_tail_has_no_veto() {
    run_on_sizes(&[(5, 6)], Settings::default(), |cluster| drip_a_tail(cluster, false));
}

#[test]
fn a_holder_that_drips_its_tail_holds_up_no_restart() {
    run_on_sizes(&[(5, 4)], Settings::default(), |cluster| drip_a_tail(cluster, true));
}

async fn drip_a_tail(cluster: Arc<Cluster>, restarts: bool) {
    end_disk_stalls(&cluster);
    check::recovers(&cluster).await;
    let first = cluster.leader().expect("a leader");
    let roles @ [leader, holder, member, ..] = [0, 1, 2, 3, 4].map(|step| (first + step) % 5);
    let (sound, left_out) = (&roles[2..], &roles[3..]);
    cluster.network.cut(&one_way(&[leader], left_out));
    cluster.network.stall(&one_way(&roles[..3], left_out));
    let key = Key { bucket: PERMANENT_BUCKET.into(), key: "k".into() };
    let delete = Request::Write(Command::Delete { key, condition: Condition::Always });
    Client::prompt(&cluster).retry(leader, || delete.clone()).await;
    leave_a_megabyte(&cluster, leader, &[member]).await;
    cluster.stop(leader, End::Kill);
    cluster.server(holder).timing.lock().disk_delay = Duration::from_secs(600);
    cluster.network.throttle(&one_way(&[holder], sound), 20_000);
    cluster.network.stall(&[]);
    for &id in sound.iter().filter(|_| restarts) {
        cluster.stop(id, End::Kill);
        cluster.start(id);
    }
    let began = cluster.world.now();
    check::writes_within(&cluster, sound, MAJORITY_LIMIT).await;
    println!("the failover took {} ms", (cluster.world.now() - began).as_millis());
}

/// Has a leader append a record that will not reach those `behind` for a minute.
async fn leave_a_megabyte(cluster: &Cluster, leader: usize, behind: &[usize]) {
    cluster.network.throttle(&one_way(&[leader], behind), 10_000);
    let write = write_a_megabyte(cluster, leader);
    select(pin!(write), pin!(cluster.sleep(Duration::from_millis(300)))).await;
}

/// No server fails. The leader's link of 20 Mbit/s takes 2 s to carry a new record to eight followers.
#[test]
fn a_large_new_record_on_slow_links_deposes_no_leader() {
    run_on_sizes(&[(9, 2)], Settings::default(), async |cluster: Arc<Cluster>| {
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        let leader = cluster.leader().expect("a leader");
        let term = cluster.term(leader);
        cluster.network.limit_links(2_500_000);
        let write = pin!(write_a_megabyte(&cluster, leader));
        select(write, pin!(cluster.sleep(MAJORITY_LIMIT))).await;
        assert_eq!(cluster.term(leader), term, "elections followed");
    });
}

/// Deletes 1,000 long keys in one record, and says whether that was acknowledged.
pub(super) async fn write_a_megabyte(cluster: &Cluster, gateway: usize) -> bool {
    delete_at_once(cluster, gateway, 1000).await
}

/// Deletes long keys in one record.
pub(super) async fn delete_at_once(cluster: &Cluster, gateway: usize, keys: usize) -> bool {
    let mut rng = cluster.world.with_rng(SimRng::fork);
    let deletes = Vec::from_iter((0..keys).map(|_| delete_of_a_long_key(&mut rng)));
    let node = cluster.process(gateway).expect("it runs").1;
    node.execute_all(deletes).await.is_ok()
}

fn delete_of_a_long_key(rng: &mut SimRng) -> Command {
    // Random letters keep the entries from being compressed to nothing.
    let key = (0..1000).map(|_| char::from(b'a' + rng.below(26) as u8)).collect();
    let key = Key { bucket: PERMANENT_BUCKET.into(), key };
    Command::Delete { key, condition: Condition::Always }
}

pub(super) async fn delete_long_keys(cluster: &Arc<Cluster>, gateway: usize, keys: usize) {
    let mut rng = cluster.world.with_rng(SimRng::fork);
    join_all((0..keys).map(|_| {
        let delete = Request::Write(delete_of_a_long_key(&mut rng));
        let mut client = Client::prompt(cluster);
        async move { client.ask(gateway, delete, Duration::from_millis(400)).await }
    }))
    .await;
}

/// Three followers lack 6 MB each, which the leader's link takes nearly two seconds to carry.
#[test]
fn writes_do_not_wait_while_returning_voters_catch_up() {
    run_on_sizes(&[(9, 40)], Settings::default(), async |cluster: Arc<Cluster>| {
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        let leader = cluster.leader().expect("a leader");
        let behind = Vec::from_iter(cluster.ids().filter(|&id| id != leader).take(3));
        behind.iter().for_each(|&id| cluster.stop(id, End::Kill));
        let position = |id| cluster.process(id).map_or(0, |(_, node)| node.status().position);
        let key = Key { bucket: PERMANENT_BUCKET.into(), key: "k".into() };
        let delete = Request::Write(Command::Delete { key, condition: Condition::Always });
        let write = async || {
            let started = cluster.world.now();
            Client::prompt(&cluster).retry(leader, || delete.clone()).await;
            cluster.world.now() - started
        };
        for _ in 0..12 {
            delete_long_keys(&cluster, leader, 500).await;
            write().await;
        }
        cluster.network.limit_links(10_000_000);
        let (usual, goal) = (write().await, position(leader));
        assert!(goal >= 6000, "only {goal} writes were made");
        behind.iter().for_each(|&id| cluster.start(id));
        let (mut slowest, deadline) = (Duration::ZERO, cluster.world.now() + MAJORITY_LIMIT);
        while behind.iter().any(|&id| position(id) < goal) {
            assert!(cluster.world.now() < deadline, "a voter has not caught up");
            slowest = slowest.max(write().await);
        }
        assert!(slowest < usual + Duration::from_millis(500), "{slowest:?}, and {usual:?} before");
    });
}

async fn fail_over_with_megabytes(cluster: Arc<Cluster>) {
    check::recovers(&cluster).await;
    end_disk_stalls(&cluster);
    let leader = cluster.leader().expect("a leader");
    let behind = Vec::from_iter((2..cluster.size()).map(|step| (leader + step) % cluster.size()));
    let deletes = delete_long_keys(&cluster, leader, 4000);
    let cut = async {
        cluster.sleep(Duration::from_millis(1)).await;
        cluster.network.cut(&one_way(&[leader], &behind));
    };
    join(deletes, cut).await;
    fail_over_on_slow_links(&cluster, leader, behind[0]).await;
}

async fn fail_over_on_slow_links(cluster: &Arc<Cluster>, leader: usize, gateway: usize) {
    cluster.stop(leader, End::Kill);
    cluster.network.limit_links(1_000_000);
    let (began, sent_bytes) = (cluster.world.now(), cluster.network.sent_bytes());
    check::writes_within(cluster, &[gateway], MAJORITY_LIMIT).await;
    println!(
        "the failover took {} ms, {} kB and {} doubts",
        (cluster.world.now() - began).as_millis(),
        (cluster.network.sent_bytes() - sent_bytes) / 1000,
        counted(DOUBTS)
    );
}

/// One voter's disk hangs, and the others restart. Then each leader is paused as it wins, until F
/// voters are faulty. It takes the largest set to add up to 20 s.
#[test]
fn a_restart_beside_a_hung_disk_and_eleven_paused_leaders_end_in_time() {
    run_on_sizes(&[(25, 1)], Settings::default(), async |cluster: Arc<Cluster>| {
        check::recovers(&cluster).await;
        end_disk_stalls(&cluster);
        let hung = follower(&cluster);
        cluster.server(hung).timing.lock().disk_delay = Duration::from_secs(600);
        let mut running = Vec::from_iter(cluster.ids().filter(|&id| id != hung));
        running.iter().for_each(|&id| cluster.stop(id, End::Kill));
        running.iter().for_each(|&id| cluster.start(id));
        // The gateway is never paused, so if it should win, the scenario shows nothing.
        let gateway = [running.remove(0)];
        let pause_leaders = async {
            for _ in 1..cluster.shape.faults() {
                let winner = || running.iter().position(|&id| cluster.leads(id));
                until(&cluster, || winner().is_some()).await;
                let leader = running.remove(winner().expect("a leader"));
                cluster.world.pause(cluster.process(leader).expect("it runs").0);
                cluster.sleep(Duration::from_millis(500)).await;
            }
            pending::<()>().await;
        };
        let writes = check::writes_within(&cluster, &gateway, MAJORITY_LIMIT);
        select(pin!(pause_leaders), pin!(writes)).await;
    });
}

/// One voter is dead. Another is stopped, and `move-data` takes its files to a new disk.
#[test]
fn a_majority_serves_in_time_although_one_of_its_logs_is_a_current_copy() {
    run_on_sizes(&[(3, 3)], Settings::default(), async |cluster: Arc<Cluster>| {
        check::recovers(&cluster).await;
        end_disk_stalls(&cluster);
        let [dead, moved, other] = [0, 1, 2];
        cluster.disk(moved).date_files_from(Some(0));
        while cluster.disk(moved).durable_copy().contents(births::NOTE).is_none() {
            check::serves(&cluster, &[moved]).await;
            cluster.sleep(Duration::from_millis(500)).await;
        }
        cluster.stop(dead, End::Kill);
        cluster.stop(moved, End::Kill);
        let (original, copy) = (cluster.disk(moved).copy(), cluster.disk(moved));
        original.date_files_from(Some(0));
        copy.date_files_from(Some(1 << 40));
        shardwright_node::hand_over(cluster.identity(moved), &original.shared(), &copy.shared())
            .expect("both disks are sound");
        cluster.start(moved);
        check::writes_within(&cluster, &[other], MAJORITY_LIMIT).await;
    });
}
