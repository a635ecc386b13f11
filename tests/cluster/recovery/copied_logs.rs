//! Voters that run on current copies of their directories.

use std::fs;

use shardwright_store::births;

use crate::harness::{Cluster, KIB, Values, eventually, fails, succeeds};

/// A cluster whose voters can all tell a copy of their logs, and give up on a silent peer after 1 s.
async fn cluster_with_values() -> (Cluster, Values) {
    let mut cluster = Cluster::tuned(3, &[("silence_limit_ms", 1000)]).await;
    let values = Values::write(&cluster.client(), [KIB, 200 * KIB]).await;
    cluster.settled().await;
    for id in cluster.all() {
        let note = cluster.data_dir(id).join(births::NOTE);
        eventually("the note", async || Ok(fs::metadata(&note)?)).await;
    }
    (cluster, values)
}

fn replace_by_a_copy(cluster: &Cluster, id: usize) {
    cluster.back_up(id);
    cluster.restore_files(id);
}

#[tokio::test]
async fn a_copy_that_says_it_is_up_makes_a_majority_after_a_crash() {
    let (mut cluster, mut values) = cluster_with_values().await;
    cluster.kill(&[0]);
    replace_by_a_copy(&cluster, 0);
    cluster.start(&[0]);
    cluster.recovered().await;
    cluster.kill(&cluster.all());
    assert!(cluster.log(0).contains("restored from a copy"));
    cluster.start(&[0, 1]);
    values.write_more(&cluster.client(), [KIB]).await;
    values.check(&cluster.client()).await;
}

#[tokio::test]
async fn copies_do_not_wait_for_a_voter_that_runs_on_an_empty_disk() {
    let (mut cluster, values) = cluster_with_values().await;
    cluster.kill(&cluster.all());
    [0, 1].into_iter().for_each(|id| replace_by_a_copy(&cluster, id));
    cluster.wipe(&[2]);
    cluster.start(&cluster.all());
    cluster.recovered().await;
    assert!(cluster.log(0).contains("restored from a copy"));
    values.check(&cluster.client()).await;
}

#[tokio::test]
async fn a_directory_that_move_data_has_moved_serves_while_another_voter_is_dead() {
    let (mut cluster, mut values) = cluster_with_values().await;
    let move_to = |cluster: &Cluster, path: &str| {
        let mut command = cluster.command("move-data", 0);
        command.arg("--to").arg(cluster.site.path(path));
        command
    };
    assert!(fails(&mut move_to(&cluster, "new")).await.contains("in use"));
    cluster.kill(&[0, 2]);
    for (path, complaint) in [("tls", "not empty"), ("node-0/new", "inside"), ("node-0", "inside")]
    {
        assert!(fails(&mut move_to(&cluster, path)).await.contains(complaint), "{path}");
    }
    succeeds(&mut move_to(&cluster, "new")).await;
    assert!(!cluster.data_dir(0).join("identity").exists(), "the original could still vote");
    cluster.wipe(&[0]);
    cluster.start(&[0]);
    values.write_more(&cluster.client(), [KIB]).await;
    values.check(&cluster.client()).await;
}

#[tokio::test]
async fn move_data_does_not_vouch_for_a_copy_that_was_made_by_hand() {
    let (mut cluster, _) = cluster_with_values().await;
    cluster.kill(&[0]);
    replace_by_a_copy(&cluster, 0);
    succeeds(cluster.command("move-data", 0).arg("--to").arg(cluster.site.path("new"))).await;
    cluster.start(&[0]);
    cluster.recovered().await;
    assert!(cluster.log(0).contains("restored from a copy"));
}
