//! Every data directory goes back to a backup, except for its `shares/`.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use shardwright_client::NodeState::Up;
use shardwright_client::{NodeStatus, Status};
use tokio::time::sleep;

use crate::harness::{
    BUCKET, Cluster, KIB, SHARES, Shim, Values, eventually, expect_failure, files,
};

fn mark(cluster: &Cluster, id: usize) -> Option<PathBuf> {
    let mut paths = files::under(&cluster.data_dir(id).join("shares")).into_iter();
    paths.find(|path| path.extension() == Some("history".as_ref()))
}

/// Exchanges all of a dead server's directory with its backup, except for `shares/`, unnoticed.
fn swap_with_backup(cluster: &Cluster, id: usize) {
    cluster.site.remove_bookmark(id);
    let swap = |one: &Path, other: &Path| {
        let away = cluster.site.path("away");
        for (from, to) in [(one, &*away), (other, one), (&away, other)] {
            fs::rename(from, to).unwrap();
        }
    };
    let (current, backup) = (cluster.data_dir(id), cluster.backup_dir(id));
    swap(current, &backup);
    swap(&current.join("shares"), &backup.join("shares"));
}

async fn restart(cluster: &mut Cluster, meanwhile: impl Fn(&Cluster, usize)) {
    let all = cluster.all();
    cluster.kill(&all);
    all.iter().for_each(|&id| meanwhile(cluster, id));
    cluster.start(&all);
    cluster.ordering().await;
}

fn tells(status: &Status) -> bool {
    let mut problems = status.sets.iter().flat_map(|set| &set.problem);
    problems.any(|it| it.contains("data directories are probably old"))
        && status.nodes.iter().all(|node| node.keeps_other_history)
}

/// Returns a cluster that runs on its backups, and the values that those lack.
async fn on_old_directories() -> (Cluster, Values) {
    let mut cluster = Cluster::uncached(3).await;
    restart(&mut cluster, Cluster::back_up).await;
    cluster.recovered().await;
    let values = Values::write(&cluster.client(), [100 * KIB; 8]).await;
    cluster.settled().await;
    restart(&mut cluster, swap_with_backup).await;
    (cluster, values)
}

/// Gives the old history every chance to free the real one's shares, and puts the real one back.
async fn run_and_go_back(cluster: &mut Cluster, tells: fn(&Status) -> bool) -> Status {
    // A session's id is an index. So the old history takes the real one's shares for orphans only
    // once it has gone beyond their sessions, and has closed its own with those ids.
    cluster.lengthen_history(64).await;
    restart(cluster, |_, _| {}).await;
    let has_decided = |status: &Status| status.settled || tells(status);
    let status = cluster.until(0, "a verdict", has_decided).await;
    // Nothing shows that a server has passed over an orphan. It would drop one after a second.
    sleep(Duration::from_secs(3)).await;
    restart(cluster, swap_with_backup).await;
    status
}

/// The backup is of the running servers, the crash follows the writes at once, and only the files of
/// shares are left.
#[tokio::test]
async fn the_last_shares_before_a_crash_show_by_themselves_that_a_backup_lacks_them() {
    let mut cluster = Cluster::uncached(3).await;
    let all = cluster.all();
    cluster.settled().await;
    cluster.pause(&all);
    all.iter().for_each(|&id| cluster.back_up(id));
    cluster.resume(&all);
    let mut values = Values::write(&cluster.client(), [KIB]).await;
    for &id in &all {
        values.check(&cluster.client_of(&[id])).await;
    }
    values.write_more(&cluster.client(), [400 * KIB; 8]).await;
    restart(&mut cluster, |cluster, id| {
        swap_with_backup(cluster, id);
        mark(cluster, id).into_iter().for_each(files::remove);
    })
    .await;
    run_and_go_back(&mut cluster, |it| it.nodes.iter().any(|node| node.keeps_other_history)).await;
    values.check(&cluster.client()).await;
}

#[tokio::test]
async fn a_cluster_that_is_restored_around_its_shares_frees_none_of_them() {
    let (mut cluster, mut values) = on_old_directories().await;
    let status = run_and_go_back(&mut cluster, tells).await;
    values.check(&cluster.client()).await;
    assert!(tells(&status), "{status:#?}");
    // It may not settle, since the old history's shares stay until this one has passed their sessions.
    values.delete_all(&cluster.client()).await;
    let is_freed = |status: &Status| {
        let has_pruned = |it: &NodeStatus| it.state == Up && it.disk_bytes < 300 * KIB as u64;
        status.sets[0].problem.is_none() && status.nodes.iter().all(has_pruned)
    };
    cluster.until(0, "pruning to go on", is_freed).await;
}

#[tokio::test]
async fn shares_that_cannot_be_read_at_the_start_still_show_their_history() {
    let (mut cluster, _) = on_old_directories().await;
    let (shim, all) = (Shim::new(&cluster).await, cluster.all());
    cluster.kill(&all);
    for &id in &all {
        shim.fail_reads(id, SHARES);
        shim.start_server(&mut cluster, id);
    }
    cluster.ordering().await;
    all.iter().for_each(|&id| shim.restore_reads(id));
    cluster.until(0, "the problem", tells).await;
}

#[tokio::test]
async fn a_mark_that_cannot_be_read_holds_up_no_pruning() {
    let (mut cluster, shim) = Shim::cluster(1, &[("segment_bytes", 64 * KIB)]).await;
    let mut values = Values::write(&cluster.client(), [100 * KIB; 8]).await;
    cluster.settled().await;
    cluster.kill(&[0]);
    shim.fail_file(0, &mark(&cluster, 0).unwrap());
    shim.start_server(&mut cluster, 0);
    cluster.ordering().await;
    values.delete_all(&cluster.client()).await;
    let is_freed =
        |status: &Status| status.settled && status.nodes[0].disk_bytes < 400 * KIB as u64;
    cluster.until(0, "the shares to be freed", is_freed).await;
}

#[tokio::test]
async fn shares_that_a_backup_lacks_are_freed_once_their_set_is_reopened() {
    let (mut cluster, _) = on_old_directories().await;
    cluster.until(0, "the problem", tells).await;
    cluster.reopen(0).await;
    // The orphans are dropped when the history has gone beyond their sessions, and closed those.
    cluster.lengthen_history(64).await;
    restart(&mut cluster, |_, _| {}).await;
    assert_eq!(cluster.settled().await.sets[0].problem, None);
}

/// Its servers know only the last epoch, which has begun after the one in their stamps.
#[tokio::test]
async fn a_second_set_frees_nothing_though_the_old_history_has_overtaken_its_stamps() {
    let mut cluster = Cluster::formatted_sets(2, 1).await;
    cluster.open().await;
    restart(&mut cluster, Cluster::back_up).await;
    cluster.recovered().await;
    Values::write(&cluster.client_of(&[1]), [100 * KIB; 8]).await;
    cluster.settled().await;
    cluster.kill(&[0, 1]);
    [0, 1].into_iter().for_each(|id| swap_with_backup(&cluster, id));
    cluster.start(&[0]);
    for _ in 0..100 {
        eventually("a delete", async || Ok(cluster.at(0).delete(BUCKET, "none").await?)).await;
    }
    cluster.kill(&[0]);
    cluster.start(&[0, 1]);
    cluster.ordering().await;
    cluster
        .until(1, "the problem", |it| it.nodes.iter().any(|node| node.keeps_other_history))
        .await;
}

#[tokio::test]
async fn servers_with_newer_shares_serve_an_old_history_only_at_an_operators_word() {
    let (mut cluster, values) = on_old_directories().await;
    let (all, key) = (cluster.all(), values.keys().next().unwrap());
    cluster.kill(&all);
    cluster.start(&all);
    for id in all {
        eventually("a refusal", async || {
            let read = cluster.at(id).get(BUCKET, key).await.unwrap_err();
            let write = cluster.at(id).put(BUCKET, "new", "").await.unwrap_err();
            for error in [read, write, cluster.at(id).health().await.unwrap_err()] {
                anyhow::ensure!(error.to_string().contains("the cluster lacks"), error);
            }
            Ok(())
        })
        .await;
    }
    cluster.reopen(0).await;
    cluster.serving().await;
    Values::write(&cluster.client(), [KIB]).await.check(&cluster.client()).await;
}

#[tokio::test]
async fn voters_whose_whole_machines_go_back_deny_no_newer_key() {
    let mut cluster = Cluster::new(3).await;
    restart(&mut cluster, Cluster::back_up).await;
    cluster.client().put(BUCKET, "key", "value").await.unwrap();
    restart(&mut cluster, |cluster, id| {
        cluster.site.clear_bookmarks();
        cluster.restore(id);
    })
    .await;
    let verdict = match cluster.client().get(BUCKET, "key").await {
        Ok(None) => Err(anyhow::anyhow!("the key is denied")),
        _ => Ok(()),
    };
    expect_failure("old-data-directories-empty-drives", "the key is denied", verdict);
}
