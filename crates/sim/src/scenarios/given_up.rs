//! An operator keeps one side of a fork, and a voter of the other side returns as it was.

use std::sync::Arc;
use std::time::Duration;

use shardwright_node::{Settings, abandon_history};

use super::lasting::run_on_sizes;
use super::old_disks::write;
use super::{expect_failure, until};
use crate::check;
use crate::cluster::{Cluster, End};
use crate::network::both_ways;

#[test]
fn a_voter_whose_history_was_given_up_halts_alone_even_before_the_others_have_a_leader() {
    expect_failure("given-up-voter-returns-early", "halted again", || {
        run_on_sizes(&[(3, 3)], Settings::default(), |cluster| async move {
            check::recovers(&cluster).await;
            cluster.oracle.lock().is_forked = true;
            let has_halted = |id| has_halted(&cluster, id);
            let old_disk = cluster.disk(1).image();
            cluster.stop(2, End::Kill);
            write(&cluster, 0, "given up").await;
            cluster.sleep(Duration::from_secs(1)).await;
            [0, 1].into_iter().for_each(|id| cluster.stop(id, End::Kill));
            cluster.disk(1).restore(&old_disk);
            [1, 2].into_iter().for_each(|id| cluster.start(id));
            write(&cluster, 2, "kept").await;
            cluster.start(0);
            until(&cluster, || cluster.ids().all(has_halted)).await;
            cluster.sleep(Duration::from_secs(5)).await;

            cluster.ids().for_each(|id| cluster.stop(id, End::Kill));
            assert!([1, 2].iter().all(|&id| cluster.disk(id).move_entry("diverged", "former")));
            cluster.ids().for_each(|id| cluster.start(id));
            cluster.sleep(check::MAJORITY_LIMIT).await;
            assert!(!has_halted(1) && !has_halted(2), "the kept side has halted again");
            write(&cluster, 2, "later").await;
        });
    });
}

fn has_halted(cluster: &Cluster, id: usize) -> bool {
    cluster.disk(id).contents("diverged").is_some()
}

/// Forks five voters, and lets one return after the runbook, with only uncommitted entries of the side
/// that was given up. Returns the others: one that has abandoned its history, and the three that were
/// kept, of which the last has not been started yet.
async fn settle_without_one(cluster: &Arc<Cluster>) -> Vec<usize> {
    check::recovers(cluster).await;
    cluster.oracle.lock().is_forked = true;
    cluster.sleep(Duration::from_secs(5)).await;
    cluster.ids().for_each(|id| cluster.stop(id, End::Kill));
    let old_disks: Vec<_> = cluster.ids().map(|id| cluster.disk(id).image()).collect();
    cluster.ids().for_each(|id| cluster.start(id));
    while cluster.leader().is_none() {
        cluster.sleep(Duration::from_micros(100)).await;
    }
    // It is cut off before it can commit anything, and the kept side uses its term again.
    let away = cluster.leader().expect("it has just been elected");
    let others: Vec<_> = cluster.ids().filter(|&id| id != away).collect();
    let (helper, kept) = (others[0], &others[1..]);
    let cut = both_ways(&[away], &others);
    cluster.network.cut(&cut);
    cluster.sleep(Duration::from_millis(100)).await;
    cluster.stop(away, End::Kill);
    cluster.network.heal(&cut);
    write(cluster, helper, "given up").await;
    cluster.sleep(Duration::from_secs(5)).await;
    others.iter().for_each(|&id| cluster.stop(id, End::Kill));
    kept.iter().for_each(|&id| cluster.disk(id).restore(&old_disks[id]));
    kept.iter().for_each(|&id| cluster.start(id));
    write(cluster, kept[0], "kept").await;
    cluster.start(helper);
    until(cluster, || others.iter().all(|&id| has_halted(cluster, id))).await;
    cluster.sleep(Duration::from_secs(1)).await;

    others.iter().for_each(|&id| cluster.stop(id, End::Kill));
    assert!(kept.iter().all(|&id| cluster.disk(id).move_entry("diverged", "former")));
    let disk = cluster.disk(helper);
    for name in ["raft", "index"] {
        disk.move_entry(name, &format!("former-{name}"));
    }
    let index = cluster.index_on(helper, &disk);
    abandon_history(cluster.identity(helper), &disk.shared(), &index).expect("it has halted");
    others[..3].iter().for_each(|&id| cluster.start(id));
    write(cluster, kept[0], "later").await;
    cluster.sleep(Duration::from_secs(1)).await;
    cluster.start(away);
    until(cluster, || has_halted(cluster, away)).await;
    cluster.sleep(Duration::from_secs(2)).await;
    others
}

#[test]
fn a_voter_with_only_uncommitted_entries_of_a_history_that_was_given_up_halts_alone() {
    run_on_sizes(&[(5, 4)], Settings::default(), |cluster| async move {
        let others = settle_without_one(&cluster).await;
        assert!(!others.iter().any(|&id| has_halted(&cluster, id)), "another has halted again");
        write(&cluster, others[0], "last").await;
    });
}

#[test]
fn a_kept_voter_that_hears_a_given_up_one_before_the_others_does_not_halt() {
    expect_failure("given-up-voter-returns-early", "halted again", || {
        run_on_sizes(&[(5, 2)], Settings::default(), |cluster| async move {
            let others = settle_without_one(&cluster).await;
            cluster.network.cut(&both_ways(&others[3..], &others[..3]));
            cluster.start(others[3]);
            cluster.sleep(Duration::from_secs(5)).await;
            assert!(!has_halted(&cluster, others[3]), "the kept voter has halted again");
        });
    });
}
