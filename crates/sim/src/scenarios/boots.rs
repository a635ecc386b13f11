//! Restarts with no operator at hand. A voter trusts its disk only if its machine's memory does.

use std::sync::Arc;
use std::time::Duration;

use shardwright_core::model::ids::Generation;
use shardwright_core::recovery::timers::PROMISE;
use shardwright_env::{Disk, DiskImage};
use shardwright_node::{GO_ON, Settings};

use super::lasting::play_all;
use super::old_disks::write;
use crate::check;
use crate::cluster::{Cluster, End};

const SIZES: [(usize, u64); 3] = [(3, 8), (5, 4), (7, 2)];

/// Returns the leader, F other servers, and the remaining F.
pub(super) async fn begin(cluster: &Arc<Cluster>) -> (usize, Vec<usize>, Vec<usize>) {
    *cluster.has_operator.lock() = false;
    cluster.ids().for_each(|id| cluster.stop(id, End::PowerCut));
    cluster.ids().for_each(|id| cluster.start(id));
    check::recovers(cluster).await;
    cluster.sleep(Duration::from_secs(1)).await;
    let leader = cluster.leader().expect("a leader");
    let mut some = Vec::from_iter(cluster.ids().filter(|&id| id != leader));
    let rest = some.split_off(cluster.shape.faults().into());
    (leader, some, rest)
}

pub(super) async fn serves_in_time(cluster: &Arc<Cluster>, id: usize) {
    let began = cluster.world.now();
    write(cluster, id, "afterwards").await;
    assert!(cluster.world.now() - began < PROMISE, "no progress: the restart took too long");
}

pub(super) async fn stays_without_leader(cluster: &Cluster) {
    for _ in 0..60 {
        cluster.sleep(Duration::from_secs(1)).await;
        assert_eq!(cluster.leader(), None, "a bare majority has gone on");
    }
}

/// The oracle fails the run if a position is given out twice.
#[test]
fn one_old_disk_loses_no_write_however_late_the_other_holders_are() {
    for end in [End::PowerCut, End::Kill] {
        play_all(1, &SIZES, Settings::default(), move |cluster: Arc<Cluster>| async move {
            let (old, late, away) = begin(&cluster).await;
            away.iter().for_each(|&id| cluster.stop(id, End::Kill));
            write(&cluster, old, "first").await;
            let snapshot = cluster.disk(old).image();
            write(&cluster, old, "last").await;
            cluster.ids().for_each(|id| cluster.stop(id, end));
            cluster.note_rollback(old);
            cluster.disk(old).restore(&snapshot);
            away.iter().for_each(|&id| cluster.start(id));
            // Nor does it come to trust its disk by restarting.
            for _ in 0..3 {
                cluster.stop(old, End::Kill);
                cluster.start(old);
                stays_without_leader(&cluster).await;
            }
            cluster.start(late[0]);
            serves_in_time(&cluster, old).await;
        });
    }
}

#[test]
fn a_bare_majority_serves_by_itself_when_only_processes_restart() {
    play_all(1, &SIZES, Settings::default(), |cluster: Arc<Cluster>| async move {
        let (leader, others, dead) = begin(&cluster).await;
        dead.iter().for_each(|&id| cluster.stop(id, End::PowerCut));
        for ids in [vec![leader], [others, vec![leader]].concat()] {
            ids.iter().for_each(|&id| cluster.stop(id, End::Kill));
            ids.iter().for_each(|&id| cluster.start(id));
            serves_in_time(&cluster, leader).await;
        }
    });
}

#[test]
fn one_more_than_a_majority_serves_by_itself_after_a_power_cut() {
    play_all(1, &[(5, 4), (25, 1)], Settings::default(), |cluster: Arc<Cluster>| async move {
        let (leader, others, rest) = begin(&cluster).await;
        cluster.ids().for_each(|id| cluster.stop(id, End::PowerCut));
        others.into_iter().chain([leader, rest[0]]).for_each(|id| cluster.start(id));
        serves_in_time(&cluster, leader).await;
    });
}

#[test]
fn a_bare_majority_serves_at_an_operators_word_after_a_power_cut() {
    play_all(1, &SIZES, Settings::default(), |cluster: Arc<Cluster>| async move {
        let (leader, mut running, _) = begin(&cluster).await;
        running.push(leader);
        let give_word = |&id: &usize| drop(cluster.disk(id).create(GO_ON).expect("a sound disk"));
        cluster.ids().for_each(|id| cluster.stop(id, End::PowerCut));
        // A word that lay on the disk before the start does not count.
        running.iter().for_each(give_word);
        running.iter().for_each(|&id| cluster.start(id));
        stays_without_leader(&cluster).await;
        running.iter().for_each(give_word);
        serves_in_time(&cluster, leader).await;
    });
}

fn install_afresh(cluster: &Cluster, id: usize) {
    let disk = cluster.disk(id);
    cluster.note_rollback(id);
    disk.restore(&DiskImage::default());
    let index = cluster.index_on(id, &disk);
    shardwright_node::format(cluster.identity(id), Generation(0), &disk.shared(), &index)
        .expect("an empty disk");
}

#[test]
fn a_majority_that_is_formatted_again_elects_nobody_before_or_after_the_rest_return() {
    play_all(1, &SIZES, Settings::default(), |cluster: Arc<Cluster>| async move {
        let (kept, ..) = begin(&cluster).await;
        cluster.ids().for_each(|id| cluster.stop(id, End::PowerCut));
        cluster.oracle.lock().is_forked = true;
        for id in cluster.ids().filter(|&id| id != kept) {
            install_afresh(&cluster, id);
            cluster.start(id);
        }
        stays_without_leader(&cluster).await;
        cluster.start(kept);
        stays_without_leader(&cluster).await;
        cluster.ids().for_each(|id| cluster.stop(id, End::Kill));
        cluster.ids().for_each(|id| cluster.start(id));
        stays_without_leader(&cluster).await;
    });
}
