//! Servers of another set that have followed a history which an operator has since given up.

use std::fs;

use anyhow::ensure;
use shardwright_client::NodeState::Up;
use shardwright_client::Status;

use super::forks::has_diverged;
use super::{SIZES, two_sets_with_values_in_the_second, write_in_turn};
use crate::harness::{Cluster, PATIENCE, Values, eventually, expect_failure_at_times, within};

/// Takes all the voters back to an earlier state, after the second set has followed them further and
/// its last server has rejoined. Returns once they have halted, with the values of the earlier state.
async fn halted_voters() -> (Cluster, Values) {
    let (mut cluster, values) = two_sets_with_values_in_the_second(3).await;
    let voters = cluster.set(0);
    cluster.kill(&[0, 1, 2, 5]);
    voters.iter().for_each(|&id| cluster.back_up(id));
    cluster.wipe(&[5]);
    cluster.start(&[0, 1, 2, 5]);
    cluster.recovered().await;
    for id in cluster.set(1) {
        write_in_turn(&cluster, id, &mut Values::default(), 3).await;
        // The note is saved once a second.
        let note = || fs::read(cluster.data_dir(id).join("followed")).ok();
        let earlier = note();
        eventually("the history to be noted", async || {
            cluster.at(id).append("").await?;
            ensure!(note() != earlier);
            Ok(())
        })
        .await;
    }

    cluster.kill(&voters);
    voters.iter().for_each(|&id| cluster.restore(id));
    voters.iter().for_each(|&id| cluster.site.remove_bookmark(id));
    cluster.start(&voters);
    for &id in &voters {
        cluster.until(id, "the fork to be reported", has_diverged).await;
    }
    // A voter that has committed no part of either history only reports that another has halted.
    // Two such voters would elect a leader, commit, and halt too.
    cluster.halted(&voters, voters.len() / 2 + 1).await;
    (cluster, values)
}

/// Keeps the history of the voters, which are dead, as the runbook says.
fn keep_history(cluster: &Cluster) {
    let mut halted = cluster.set(0);
    halted.retain(|&id| cluster.data_dir(id).join("diverged").exists());
    assert!(halted.len() >= 2, "only {halted:?} have saved the evidence");
    remove(cluster, &halted, "diverged");
}

/// Waits until the cluster has settled. Only if the second set has nothing left to do but to drop the
/// orphans of the other history may that take new sessions.
async fn settle(cluster: &mut Cluster) {
    cluster.recovered().await;
    let server = cluster.at(0);
    let verdict = within(PATIENCE, async || {
        let status = server.status().await?;
        let is_whole = status.nodes.iter().all(|it| it.state == Up && it.repair_packs == 0);
        ensure!(is_whole && status.problem.is_none(), "{status:#?}");
        ensure!(status.settled, "all is repaired, but not settled");
        Ok(())
    })
    .await;
    let has_orphans = verdict.is_err();
    expect_failure_at_times("orphans-of-a-given-up-history", "but not settled", verdict);
    if has_orphans {
        let gateways = cluster.set(1);
        cluster.kill(&gateways);
        cluster.start(&gateways);
    }
    cluster.settled().await;
}

/// Removes a note from these servers' data directories.
fn remove(cluster: &Cluster, ids: &[usize], note: &str) {
    ids.iter().for_each(|&id| fs::remove_file(cluster.data_dir(id).join(note)).unwrap());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_set_that_missed_the_runbook_keeps_its_shares_and_waits_while_the_voters_serve() {
    let (mut cluster, mut values) = halted_voters().await;
    cluster.kill(&[0, 1, 2, 3]);
    keep_history(&cluster);
    cluster.start(&[0, 1, 2, 3]);
    let waits = |status: &Status| status.problem.as_ref().is_some_and(|it| it.contains("given up"));
    for id in cluster.set(1) {
        cluster.until(id, "the server to say what it waits for", waits).await;
    }
    write_in_turn(&cluster, 0, &mut values, 3).await;

    // Once an operator has decided for F+1 of them, the rest need no word.
    cluster.kill(&[3, 4]);
    remove(&cluster, &[3, 4], "followed");
    cluster.start(&[3, 4]);
    cluster.settled().await;
    values.check(&cluster.client()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_server_that_rejoined_in_a_history_that_was_given_up_rejoins_again() {
    let (mut cluster, mut values) = halted_voters().await;
    cluster.kill(&cluster.all());
    keep_history(&cluster);
    remove(&cluster, &cluster.set(1), "followed");
    cluster.start(&cluster.all());
    settle(&mut cluster).await;
    cluster.kill(&[3]);
    values.write_more(&cluster.client_of(&[4, 5]), SIZES).await;
    values.check(&cluster.client()).await;
}
