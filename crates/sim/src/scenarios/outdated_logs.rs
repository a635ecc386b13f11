//! Two disks go back. If their machines stay up, or have disks of their own, the bookmarks show that.

use std::sync::Arc;
use std::time::Duration;

use shardwright_node::Settings;

use super::boots::{begin, serves_in_time, stays_without_leader};
use super::lasting::play_all;
use super::old_disks::write;
use super::{expect_failure, wipe};
use crate::check;
use crate::cluster::{Cluster, End};

/// F+2 voters answer, and none of them has the last write. The oracle fails the run if it is lost.
fn two_disks_go_back(end: End, have_machine_disks: bool) {
    play_all(1, &[(5, 6), (7, 2)], Settings::default(), move |cluster: Arc<Cluster>| async move {
        cluster.ids().for_each(|id| cluster.server(id).has_machine_disk = have_machine_disks);
        let (leader, holders, away) = begin(&cluster).await;
        let old = [leader, holders[0]];
        away.iter().for_each(|&id| cluster.stop(id, End::Kill));
        write(&cluster, leader, "first").await;
        let snapshots = old.map(|id| cluster.disk(id).image());
        write(&cluster, leader, "last").await;
        cluster.ids().for_each(|id| cluster.stop(id, end));
        for (id, snapshot) in old.into_iter().zip(&snapshots) {
            cluster.note_rollback(id);
            cluster.disk(id).restore(snapshot);
        }
        away.iter().for_each(|&id| cluster.start(id));
        // Their logs grow with each term that they enter, and must not come to fit the bookmarks.
        for _ in 0..6 {
            old.into_iter().for_each(|id| cluster.stop(id, end));
            old.into_iter().for_each(|id| cluster.start(id));
            stays_without_leader(&cluster).await;
        }
        cluster.start(holders[1]);
        serves_in_time(&cluster, leader).await;
    });
}

#[test]
fn two_old_disks_lose_no_write_however_late_the_other_holders_are() {
    two_disks_go_back(End::Kill, false);
}

#[test]
fn two_old_disks_lose_no_write_after_a_boot() {
    two_disks_go_back(End::PowerCut, true);
}

#[test]
fn two_old_machines_lose_no_write() {
    expect_failure("two-old-disks", "has gone on", || two_disks_go_back(End::PowerCut, false));
}

/// The cuts strike amid writes, elections and rejoins.
#[test]
fn no_power_cut_makes_a_current_disk_pass_for_an_old_one() {
    play_all(1, &[(3, 3), (5, 4)], Settings::default(), |cluster: Arc<Cluster>| async move {
        cluster.ids().for_each(|id| cluster.server(id).has_machine_disk = true);
        let (leader, others, _) = begin(&cluster).await;
        for round in 0..12 {
            // Two of three would wait for an operator after any boot.
            if round % 4 == 0 && others.len() > 1 {
                check::recovers(&cluster).await;
                wipe(&cluster, others[0]);
            }
            for pause_ms in [7 * round, 150 * round] {
                cluster.sleep(Duration::from_millis(pause_ms)).await;
                cluster.ids().for_each(|id| cluster.stop(id, End::PowerCut));
                cluster.ids().for_each(|id| cluster.start(id));
            }
            serves_in_time(&cluster, leader).await;
        }
    });
}

#[cfg(feature = "flaws")]
#[test]
fn trusting_a_log_that_is_behind_its_bookmark_is_caught() {
    super::fails_with(
        crate::Flaw::TrustOutdatedLog,
        "has gone on",
        two_old_disks_lose_no_write_however_late_the_other_holders_are,
    );
}
