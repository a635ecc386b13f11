//! Scenarios of a voter that a majority needs while it is far behind, and that stores faster than it applies.

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::Service;
use shardwright_core::model::stored::Format;
use shardwright_node::Settings;

use super::catching_up::{archive, position};
use super::lasting::{end_disk_stalls, play_from_level, run_on_sizes};
use super::quorums::set_frozen;
use super::slow_failovers::delete_at_once;
use super::upgrades::{install, raise};
use super::{until, wipe};
use crate::check::{self, MAJORITY_LIMIT};
use crate::cluster::{Cluster, End};
use crate::network::one_way;
use crate::trace::counted;

const ARCHIVED: &str = "server: archiving entries that have yet to be applied";
const READ_BACK: &str = "server: handed the applier entries from the archive";
const SNAPSHOTS: &str = "server: installed a snapshot";

/// Puts records of so many keys of 1,000 bytes in the log.
async fn lengthen_log(cluster: &Cluster, records: usize, keys: usize) {
    for _ in 0..records {
        until(cluster, || cluster.leader().is_some()).await;
        assert!(delete_at_once(cluster, cluster.leader().expect("a leader"), keys).await);
    }
}

/// The applier takes 64 KB from each turn on the disk, and the log all that has come.
fn start_slowly(cluster: &Arc<Cluster>, id: usize) {
    cluster.server(id).timing.lock().disk_delay = Duration::from_millis(100);
    cluster.start(id);
}

/// Server 0 applies in one lane.
async fn stop_the_slowest_applier(cluster: &Arc<Cluster>) -> usize {
    end_disk_stalls(cluster);
    check::recovers(cluster).await;
    cluster.stop(0, End::Kill);
    check::serves(cluster, &[1]).await;
    0
}

async fn recover_quickly(cluster: &Arc<Cluster>, late: usize) {
    cluster.server(late).timing.lock().disk_delay = Duration::ZERO;
    cluster.ids().filter(|&id| cluster.process(id).is_none()).for_each(|id| cluster.start(id));
    check::recovers(cluster).await;
}

#[test]
fn a_majority_serves_long_before_a_returned_voter_has_applied_what_it_missed() {
    run_on_sizes(&[(3, 2)], Settings::default(), async |cluster: Arc<Cluster>| {
        let late = stop_the_slowest_applier(&cluster).await;
        lengthen_log(&cluster, 500, 70).await;
        let stays = cluster.leader().expect("a leader");
        let (end, began) = (position(&cluster, stays), cluster.world.now());
        cluster.stop(3 - stays - late, End::Kill);
        start_slowly(&cluster, late);
        check::serves(&cluster, &[stays]).await;
        let took = cluster.world.now() - began;
        assert!(took < MAJORITY_LIMIT, "it has served after {took:?}");
        assert!(position(&cluster, late) < end / 2, "the scenario does not go as scripted");

        let archived_bytes: u64 = archive(&cluster, late).iter().map(|file| file.1).sum();
        assert!(archived_bytes > 20 << 20, "its backlog is in memory");
        let (pid, node) = cluster.process(late).expect("it runs");
        let read = async move { node.history(None).await.map(|it| it.mark.position) };
        let read = cluster.world.call(pid, read).await.expect("it keeps running");
        assert!(read.ok().is_none_or(|position| position >= end), "it has answered a stale read");
        recover_quickly(&cluster, late).await;
    });
}

/// Neither of the two has a label that its own state confirms.
#[test]
fn an_empty_disk_beside_a_voter_with_a_backlog_stops_no_write() {
    run_on_sizes(&[(3, 2)], small_memory(), async |cluster: Arc<Cluster>| {
        let late = stop_the_slowest_applier(&cluster).await;
        lengthen_log(&cluster, 500, 70).await;
        let stays = cluster.leader().expect("a leader");
        let (end, wiped) = (position(&cluster, stays), 3 - stays - late);
        return_with_a_backlog(&cluster, late).await;
        wipe(&cluster, wiped);
        until(&cluster, || cluster.own_status(wiped).is_some_and(|it| it.has_lost_shares)).await;
        for _ in 0..5 {
            cluster.sleep(Duration::from_secs(1)).await;
            check::writes_within(&cluster, &[stays], MAJORITY_LIMIT / 4).await;
        }
        assert!(position(&cluster, late) < end, "the scenario does not go as scripted");
        recover_quickly(&cluster, late).await;
    });
}

#[test]
fn a_voter_that_has_missed_the_raise_to_level_14_makes_a_majority_in_time() {
    play_from_level(Format::V13, 0, &[3], small_memory(), async |cluster: Arc<Cluster>| {
        for id in cluster.ids() {
            install(&cluster, id, Format::V14).await;
        }
        let late = stop_the_slowest_applier(&cluster).await;
        lengthen_log(&cluster, 500, 70).await;
        let stays = cluster.leader().expect("a leader");
        assert!(raise(&cluster, stays, true).await);
        let end = position(&cluster, stays);
        cluster.stop(3 - stays - late, End::Kill);
        start_slowly(&cluster, late);
        check::writes_within(&cluster, &[stays], MAJORITY_LIMIT).await;
        assert!(position(&cluster, late) < end / 2, "the scenario does not go as scripted");

        // Its stamp is now ahead of its state.
        cluster.stop(late, End::PowerCut);
        recover_quickly(&cluster, late).await;
    });
}

fn small_memory() -> Settings {
    Settings { log_memory_bytes: 1 << 20, checkpoint_bytes: 1 << 20, ..Settings::default() }
}

/// Returns once a voter reads its backlog back, having stored all that it has missed.
async fn return_with_a_backlog(cluster: &Arc<Cluster>, late: usize) {
    let (end, read) = (cluster.last_entry(cluster.leader().expect("a leader")), counted(READ_BACK));
    start_slowly(cluster, late);
    while cluster.last_entry(late) < end {
        cluster.sleep(Duration::from_millis(200)).await;
    }
    until(cluster, || counted(READ_BACK) > read).await;
}

/// The backlog has a rejoin's changes of membership, and several terms.
#[test]
fn a_backlog_outlasts_power_cuts_and_its_voter_makes_a_majority() {
    run_on_sizes(&[(5, 3)], small_memory(), async |cluster: Arc<Cluster>| {
        let late = stop_the_slowest_applier(&cluster).await;
        lengthen_log(&cluster, 350, 70).await;
        let wiped = cluster.leader().expect("a leader");
        wipe(&cluster, wiped);
        until(&cluster, || cluster.own_status(wiped).is_some_and(|it| it.incarnation == 2)).await;
        cluster.sleep(Duration::from_secs(10)).await;
        lengthen_log(&cluster, 50, 70).await;
        let snapshots = counted(SNAPSHOTS);
        start_slowly(&cluster, late);
        for _ in 0..3 {
            cluster.sleep(cluster.world.with_rng(|rng| rng.millis(500..=2500))).await;
            cluster.stop(late, End::PowerCut);
            cluster.start(late);
        }
        cluster.stop(late, End::PowerCut);
        return_with_a_backlog(&cluster, late).await;

        let is_behind = position(&cluster, late) + 3000 < position(&cluster, wiped);
        assert!(is_behind, "the scenario does not go as scripted");
        let others = Vec::from_iter(cluster.ids().filter(|&id| id != late && id != wiped));
        cluster.ids().for_each(|id| cluster.stop(id, End::PowerCut));
        let report = shardwright_node::inspect(
            cluster.identity(late),
            &cluster.disk(late).shared(),
            &cluster.index_on(late, &cluster.disk(late)),
        );
        let (report, (_, end)) = (report.unwrap(), cluster.last_entry(late).expect("a log"));
        assert!(report.vote.is_ok() && report.history.is_some_and(|it| it.index == end));
        cluster.ids().for_each(|id| cluster.start(id));
        check::serves(&cluster, &others).await;
        others[..2].iter().for_each(|&id| cluster.stop(id, End::Kill));
        check::serves(&cluster, &[wiped]).await;
        recover_quickly(&cluster, late).await;
        assert_eq!(cluster.own_status(late).unwrap().incarnation, 1);
        assert_eq!(counted(SNAPSHOTS), snapshots);
    });
}

#[test]
fn a_voter_whose_backlog_rots_rejoins() {
    run_on_sizes(&[(3, 3)], small_memory(), async |cluster: Arc<Cluster>| {
        let late = stop_the_slowest_applier(&cluster).await;
        lengthen_log(&cluster, 400, 70).await;
        return_with_a_backlog(&cluster, late).await;
        cluster.server(late).lose_disk();
        for (path, bytes) in archive(&cluster, late) {
            cluster.disk(late).flip_bit(&path, bytes * 9 / 10, 0);
        }
        until(&cluster, || cluster.own_status(late).is_some_and(|it| it.incarnation == 2)).await;
        recover_quickly(&cluster, late).await;
    });
}

/// The last release could not open a directory that has one.
#[test]
fn no_backlog_is_archived_before_level_14() {
    play_from_level(Format::V13, 0, &[3], small_memory(), async |cluster: Arc<Cluster>| {
        let late = stop_the_slowest_applier(&cluster).await;
        lengthen_log(&cluster, 150, 70).await;
        let end = position(&cluster, cluster.leader().expect("a leader"));
        start_slowly(&cluster, late);
        until(&cluster, || position(&cluster, late) >= end).await;
        assert_eq!(counted(ARCHIVED), 0);
    });
}

/// The others keep no log for it, and their index takes half a minute to copy.
#[test]
fn a_majority_serves_in_time_although_one_of_its_voters_needs_a_whole_index() {
    super::expect_failure("needed-voter-copies-too-much", "took no write", || {
        let settings = Settings { log_keep_ms: 0, snapshot_bytes_per_s: 30_000, ..small_memory() };
        run_on_sizes(&[(3, 1)], settings, async |cluster: Arc<Cluster>| {
            let late = stop_the_slowest_applier(&cluster).await;
            lengthen_log(&cluster, 30, 70).await;
            cluster.sleep(Duration::from_secs(20)).await;
            cluster.stop(2, End::Kill);
            cluster.start(late);
            check::writes_within(&cluster, &[1], MAJORITY_LIMIT).await;
        })
    });
}

/// The slow one lacks small records, and the sound one large ones.
#[test]
fn a_follower_on_a_slow_link_does_not_hold_back_the_one_that_a_majority_needs() {
    run_on_sizes(&[(5, 2)], Settings::default(), async |cluster: Arc<Cluster>| {
        let slow = stop_the_slowest_applier(&cluster).await;
        let leader = cluster.leader().expect("a leader");
        let others = Vec::from_iter(cluster.ids().filter(|&id| id != slow && id != leader));
        let (sound, dies) = (others[0], others[1]);
        lengthen_log(&cluster, 200, 50).await;
        cluster.stop(sound, End::Kill);
        lengthen_log(&cluster, 20, 1000).await;
        cluster.network.limit_links(100_000_000 / 8);
        cluster.network.throttle(&one_way(&[leader], &[slow]), 4_000_000 / 8);
        cluster.start(slow);
        cluster.sleep(Duration::from_secs(2)).await;
        let began = cluster.world.now();
        cluster.start(sound);
        cluster.sleep(Duration::from_millis(500)).await;
        cluster.stop(dies, End::Kill);
        check::serves(&cluster, &[leader, sound]).await;
        let took = cluster.world.now() - began;
        assert!(took < MAJORITY_LIMIT / 2, "they have served after {took:?}");
    });
}

/// Three of seven have missed 35 MB each, and return just as the leader dies. Returns those three, and the
/// three that have stayed.
async fn return_three_as_one_dies(cluster: &Arc<Cluster>) -> (Vec<usize>, Vec<usize>) {
    end_disk_stalls(cluster);
    check::recovers(cluster).await;
    let mut stayed = Vec::from_iter(cluster.ids());
    let returned = stayed.split_off(cluster.shape.threshold());
    returned.iter().for_each(|&id| cluster.stop(id, End::Kill));
    check::serves(cluster, &[0]).await;
    lengthen_log(cluster, 500, 70).await;
    let leader = cluster.leader().expect("a leader");
    stayed.retain(|&id| id != leader);
    cluster.network.limit_links(100_000_000 / 8);
    cluster.stop(leader, End::Kill);
    returned.iter().for_each(|&id| cluster.start(id));
    (returned, stayed)
}

fn last_index(cluster: &Cluster, id: usize) -> u64 {
    cluster.last_entry(id).map_or(0, |(_, index)| index)
}

#[test]
fn a_majority_waits_only_for_those_of_a_returned_zone_that_it_needs() {
    run_on_sizes(&[(7, 2)], small_memory(), async |cluster: Arc<Cluster>| {
        let (returned, stayed) = return_three_as_one_dies(&cluster).await;
        let began = cluster.world.now();
        check::writes_within(&cluster, &stayed[..1], MAJORITY_LIMIT).await;
        let end = last_index(&cluster, stayed[0]);
        let lacking =
            Vec::from_iter(returned.iter().map(|&id| end - end.min(last_index(&cluster, id))));
        println!("served after {:?}, and they lack {lacking:?}", cluster.world.now() - began);
        assert!(lacking.iter().sum::<u64>() > 250, "they lack only {lacking:?}: all have been fed");
    });
}

/// The one that is furthest ahead freezes, and the next one's link slows down.
#[test]
fn returned_voters_that_are_ahead_and_then_fail_keep_no_other_waiting() {
    run_on_sizes(&[(7, 2)], small_memory(), async |cluster: Arc<Cluster>| {
        let (mut returned, stayed) = return_three_as_one_dies(&cluster).await;
        let end = last_index(&cluster, stayed[0]);
        while returned.iter().all(|&id| last_index(&cluster, id) + 250 < end) {
            cluster.sleep(Duration::from_millis(200)).await;
        }
        returned.sort_by_cached_key(|&id| last_index(&cluster, id));
        set_frozen(&cluster, &returned[2..], true);
        cluster.network.throttle(&one_way(&stayed, &returned[1..2]), 1_000_000 / 8);
        let began = cluster.world.now();
        check::writes_within(&cluster, &stayed[..1], MAJORITY_LIMIT).await;
        println!("served after {:?}", cluster.world.now() - began);
    });
}
