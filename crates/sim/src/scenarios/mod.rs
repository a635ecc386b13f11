//! Scripted regression tests, one for each bug that random runs have found. A seed gives a
//! different run as soon as the servers' code changes, whereas a scenario keeps reproducing the
//! same situation.

mod admission;
mod asking;
mod backlogs;
mod bare_majorities;
mod bodies;
mod boots;
mod brief_leaders;
mod cache_owners;
mod catalog;
mod catching_up;
mod dates;
mod degraded;
mod downloads;
mod drained_uploads;
mod drive_copies;
mod drives;
mod expiry;
mod floods;
mod found_disks;
mod full_voters;
mod given_up;
mod gray_minorities;
mod gray_peers;
mod hashes;
mod hedges;
mod hidden_logs;
mod hidden_uploads;
mod idempotency;
mod idle_servers;
mod index;
mod interleaving;
mod isolation;
mod keys;
mod lanes;
mod lasting;
mod late_mounts;
mod later_selves;
mod links;
mod lost_shares;
mod memory;
mod miscoded;
mod old_directories;
mod old_disks;
mod old_reads;
mod outdated_logs;
mod overload;
mod overruled;
mod packs;
mod permits;
mod quick_failovers;
mod quorums;
mod read_rounds;
mod recovery;
mod relays;
mod repair;
mod restarts;
mod resumed;
mod returns;
mod room;
mod seeds;
mod set_sizes;
mod sets;
mod shedding;
mod slow_failovers;
mod slow_servers;
mod slow_sources;
mod small_requests;
mod snapshots;
mod stalls;
mod starved_gateways;
mod starved_holders;
mod streams;
mod succession;
mod takeovers;
mod unequal_disks;
#[cfg(feature = "flaws")]
mod unhashed;
mod unreadable_voters;
mod upgrades;
mod uploads;
mod versions;
mod volumes;
mod waiting;
mod waits_elsewhere;

use std::io::Write;
use std::panic;
use std::sync::Arc;
use std::time::Duration;

use shardwright_api::{Command, Name, Service};
use shardwright_env::{DiskImage, Lane};
use shardwright_erasure::Shape;
use test_case::test_matrix;

use self::seeds::{all_show, each_seed, only_part, passes};
use crate::client::Client;
use crate::cluster::{Cluster, End};
use crate::faults::{fill_voters, lose_voters_and_recover, replace_disk};
use crate::history::{Answer, Request};
use crate::network::{LANES, Link};
use crate::plan::create_cluster;
use crate::trace::counted;
use crate::{Options, check};

/// Runs a scenario on three servers, under many random settings and task orders.
fn run<F: Future<Output = ()> + Send + 'static>(
    scenario: impl Fn(Arc<Cluster>) -> F + Copy + Send + 'static,
) {
    let options = Options { shape: Shape::new(3).ok(), sets: Some(1), ..Options::default() };
    each_seed(40, |seed| {
        passes(seed, options, async move |_, cluster| {
            create_cluster(cluster.clone()).await;
            scenario(cluster.clone()).await;
            check::linearizable(&cluster);
        });
    });
}

/// Checks that a scenario can fail: with this flaw planted it must, and with this message.
#[cfg(feature = "flaws")]
fn fails_with(flaw: crate::Flaw, complaint: &str, scenario: fn()) {
    shardwright_core::flaws::plant(Some(flaw));
    let outcome = panic::catch_unwind(scenario);
    shardwright_core::flaws::plant(None);
    let panic = outcome.expect_err("the flaw went unnoticed");
    let said = panic.downcast_ref::<String>().expect("a formatted message");
    assert!(said.contains(complaint), "{flaw:?} fails in another way: {said}");
}

/// Reports on a scenario that shows an open bug, by failing with this `symptom` in each run that fails.
#[allow(dead_code, reason = "there may be no known issue")]
fn expect_failure(name: &str, symptom: &str, scenario: fn()) {
    let Err(why) = panic::catch_unwind(scenario) else {
        panic!("known issue {name} does not show: is it fixed?");
    };
    if !why.downcast_ref::<String>().is_some_and(|why| all_show(why, symptom)) {
        panic::resume_unwind(why);
    }
    // Unlike `eprintln!`, this is shown although the test passes.
    writeln!(std::io::stderr(), "expected failure, known issue {name}").unwrap();
}

#[test]
#[should_panic(expected = "does not show")]
fn a_known_failure_that_does_not_show_fails() {
    let name = "that-is-no-known-issue";
    expect_failure(name, "the known bug", || ());
}

#[test]
#[should_panic(expected = "another bug")]
fn a_known_failure_of_one_seed_hides_no_other() {
    let name = "that-is-no-known-issue";
    expect_failure(name, "the known bug", || {
        seeds::assert_none(&["SCENARIO=0 the known bug".into(), "SCENARIO=1 another bug".into()]);
    });
}

async fn until(cluster: &Cluster, condition: impl Fn() -> bool) {
    let deadline = cluster.world.now() + Duration::from_secs(60);
    while !condition() {
        assert!(cluster.world.now() < deadline, "the scenario does not go as scripted");
        cluster.sleep(Duration::from_micros(500)).await;
    }
}

fn wipe(cluster: &Arc<Cluster>, id: usize) {
    cluster.stop(id, End::PowerCut);
    replace_disk(cluster, id, &DiskImage::default());
    cluster.start(id);
}

#[test_matrix(1..=4, 4)]
fn voters_that_fill_serve_reads_and_deletes_and_recover(part: usize, parts: usize) {
    only_part(part, parts);
    run(async |cluster| {
        check::recovers(&cluster).await;
        fill_voters(&cluster).await;
    });
}

#[test]
fn a_cluster_is_recovered_from_one_voter_whatever_crashes_interrupt_that() {
    each_seed(60, |seed| {
        let shape = Shape::new(3 + seed as usize % 2 * 2).ok();
        let options = Options { shape, sets: Some(2), ..Options::default() };
        passes(seed, options, async |_, cluster| {
            cluster.add_set();
            create_cluster(cluster.clone()).await;
            check::recovers(&cluster).await;
            lose_voters_and_recover(&cluster).await;
        });
    });
}

#[test]
fn a_server_stands_for_election_with_nothing_after_its_snapshot() {
    run(async |cluster| {
        cluster.stop(2, End::Kill);
        let mut client = Client::new(&cluster);
        for _ in 0..10 {
            client.retry(0, || check::put(&cluster)).await;
        }
        // Long enough for any settings to let go of the log.
        cluster.sleep(Duration::from_secs(40)).await;
        cluster.start(2);
        until(&cluster, || counted("server: installed a snapshot") > 0).await;
        [0, 1].into_iter().for_each(|id| cluster.stop(id, End::Kill));
        cluster.sleep(Duration::from_secs(3)).await;
        cluster.start(0);
        check::serves(&cluster, &[0, 2]).await;
    });
}

/// The leader resigns, and would win its next election at once, with entries still on their way.
#[test]
fn a_lone_server_outlives_a_disk_that_hangs() {
    let options = Options { shape: Shape::new(1).ok(), sets: Some(1), ..Options::default() };
    each_seed(10, |seed| {
        passes(seed, options, async |_, cluster| {
            create_cluster(cluster.clone()).await;
            cluster.server(0).timing.lock().disk_delay = Duration::from_secs(20);
            let (_, node) = cluster.process(0).expect("it runs");
            let create = Command::CreateBucket { bucket: "late".into(), is_public: false };
            node.execute(create).await.expect_err("the disk hangs");
            until(&cluster, || node.status().leader.is_none()).await;
            cluster.server(0).timing.lock().disk_delay = Duration::ZERO;
            check::serves(&cluster, &[0]).await;
        });
    });
}

#[test]
fn a_rejoined_server_that_says_it_is_up_makes_a_majority_after_a_power_cut() {
    run(async |cluster| {
        wipe(&cluster, 2);
        until(&cluster, || !cluster.is_harmed(2)).await;
        cluster.ids().for_each(|id| cluster.stop(id, End::PowerCut));
        [0, 2].into_iter().for_each(|id| cluster.start(id));
        check::serves(&cluster, &[0, 2]).await;
    });
}

#[test]
fn a_learner_that_is_left_alone_keeps_saying_that_the_other_disks_are_lost() {
    run(async |cluster| {
        wipe(&cluster, 2);
        let node = || cluster.process(2).expect("it runs").1;
        until(&cluster, || node().status().leader.is_some()).await;
        [0, 1].into_iter().for_each(|id| wipe(&cluster, id));
        check::refuses(&cluster).await;
        for _ in 0..100 {
            cluster.sleep(Duration::from_millis(30)).await;
            let problem = node().status().problem.unwrap_or_default();
            assert!(problem.contains("lost their disks"), "it says `{problem}`");
        }
    });
}

/// Only servers 0 and 1 hold a value, and `silence` puts server 1 out of action.
fn a_read_of_whole_shares_is_prompt(silence: fn(&Cluster)) {
    run(move |cluster| async move {
        cluster.stop(2, End::Kill);
        let (mut client, put) = (Client::new(&cluster), check::put(&cluster));
        client.retry(0, || put.clone()).await;
        let Request::Write(Command::Put { key, .. }) = put else { unreachable!() };
        silence(&cluster);
        // Server 2 returns and catches up with the log, but is not repaired.
        cluster.start(2);
        let position = |id| cluster.process(id).expect("it runs").1.status().position;
        until(&cluster, || position(2) == position(0)).await;
        cluster.network.cut(&[Link { from: 2, to: 0, lane: Lane::Background }]);
        // By then the gateway's memory of the value is no longer asked for.
        cluster.sleep(Duration::from_secs(3)).await;
        let get = Request::Get(Name::Key(key), None);
        let answer = client.ask(0, get, Duration::from_millis(900)).await;
        assert!(matches!(answer, Answer::Fetched(..)), "the read got {answer:?}");
    });
}

#[test]
fn a_read_of_whole_shares_does_not_wait_for_a_server_known_to_be_away() {
    a_read_of_whole_shares_is_prompt(|cluster| {
        cluster.world.pause(cluster.process(1).expect("it runs").0);
    });
}

#[test]
fn a_read_of_whole_shares_does_not_wait_for_a_server_that_talks_but_cannot_hear() {
    a_read_of_whole_shares_is_prompt(|cluster| {
        for from in [0, 2] {
            cluster.network.cut(&LANES.map(|lane| Link { from, to: 1, lane }));
        }
    });
}

#[test]
fn a_learner_stops_believing_in_a_leader_that_has_stepped_down() {
    run(async |cluster| {
        wipe(&cluster, 2);
        let leader = || cluster.process(2).expect("it runs").1.status().leader;
        until(&cluster, || leader().is_some()).await;
        cluster.stop(1 - usize::from(leader().expect("as above")), End::Kill);
        cluster.sleep(Duration::from_secs(5)).await;
        assert_eq!(leader(), None);
    });
}
