//! A voter is resumed from a snapshot with its memory, and hears only those that know no better.
//!
//! The snapshot is a paused process. A second one goes on from a copy of its disk, and helps to
//! commit a write while F voters are cut off. Then it loses power, and the first runs on. The leader
//! is cut off from all but the other holders, which are sound. So there are two faulty servers.

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::Name;
use shardwright_node::Settings;

use super::lasting::run_on_sizes;
use super::old_disks::{key, last_answer, write};
use crate::check;
use crate::client::Client;
use crate::cluster::{Cluster, End};
use crate::history::{Answer, Request};
use crate::network::{both_ways, one_way};
use crate::rng::SimRng;

/// The sound holders' messages to the voters that are behind are held up for `delay`, as it is resumed.
async fn loses_nothing(cluster: Arc<Cluster>, delay: Duration) {
    let mut rng = cluster.world.with_rng(SimRng::fork);
    check::recovers(&cluster).await;
    let leader = cluster.leader().expect("a cluster that has recovered has a leader");
    let mut sound = rng.sample(cluster.ids().filter(|&id| id != leader).collect(), usize::MAX);
    let behind = sound.split_off(cluster.shape.faults().into());
    let resumed = sound.remove(0);
    write(&cluster, leader, "key").await;
    check::recovers(&cluster).await;

    let (pid, node) = cluster.server(resumed).process.take().expect("it runs");
    cluster.world.pause(pid);
    let old_disk = cluster.disk(resumed);
    cluster.server(resumed).disk = old_disk.copy();
    // The others may have heard the second process, or have been cut off before it started.
    let has_met = rng.chance(0.5);
    cluster.start(resumed);
    if has_met {
        check::recovers(&cluster).await;
    }
    let partition = both_ways(&behind, &[&sound[..], &[leader, resumed]].concat());
    cluster.network.cut(&partition);
    let (value, _) = write(&cluster, leader, "key").await;
    cluster.sleep(Duration::from_secs(3)).await;

    cluster.stop(resumed, End::PowerCut);
    cluster.note_rollback(resumed);
    cluster.server(resumed).may_stop = true;
    cluster.network.heal(&partition);
    let cut =
        [both_ways(&[leader], &behind), both_ways(&[resumed], &[&sound[..], &[leader]].concat())];
    cluster.network.cut(&cut.concat());
    cluster.server(resumed).disk = old_disk;
    cluster.network.listen(resumed, pid, node.clone());
    cluster.server(resumed).process = Some((pid, node));
    cluster.world.resume(pid);
    if !delay.is_zero() {
        cluster.network.stall(&one_way(&sound, &behind));
        cluster.sleep(delay).await;
        cluster.network.stall(&[]);
    }

    check::writes_within(&cluster, &behind[..1], check::MAJORITY_LIMIT).await;
    Client::new(&cluster).retry(behind[0], || Request::Get(Name::Key(key("key")), None)).await;
    let answer = last_answer(&cluster);
    let is_there = matches!(answer, Answer::Fetched((_, found), _) if found == value);
    assert!(is_there, "an acknowledged write is lost: its key gives {answer:?}");
    cluster.network.heal(&cut.concat());
    check::recovers(&cluster).await;
    check::linearizable(&cluster);
}

#[test]
fn a_voter_that_is_resumed_with_its_memory_loses_nothing() {
    run_on_sizes(&[(5, 20), (25, 2)], Settings::default(), |it| loses_nothing(it, Duration::ZERO));
}

/// They are too late for a canvass, so the voter must notice that it has been resumed.
#[test]
fn a_voter_that_is_resumed_with_its_memory_loses_nothing_though_the_holders_are_late() {
    let delay = Duration::from_secs(3);
    run_on_sizes(&[(5, 20), (25, 2)], Settings::default(), move |it| loses_nothing(it, delay));
}

#[cfg(feature = "flaws")]
#[test]
fn trusting_a_resumed_voter_is_caught() {
    let scenario =
        a_voter_that_is_resumed_with_its_memory_loses_nothing_though_the_holders_are_late;
    super::fails_with(crate::Flaw::TrustResumedRun, "history has diverged", scenario);
}
