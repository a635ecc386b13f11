//! Every data directory goes back to a backup, except for its `shares/`.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use shardwright_client::Status;
use tokio::time::sleep;

use crate::harness::{Cluster, KIB, Values, files};

fn note(cluster: &Cluster, id: usize) -> Option<PathBuf> {
    let mut paths = files::under(&cluster.data_dir(id).join("shares")).into_iter();
    paths.find(|path| path.extension() == Some("history".as_ref()))
}

/// Exchanges all of a dead server's directory with its backup, except for `shares/`.
fn swap_with_backup(cluster: &Cluster, id: usize) {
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
    cluster.serving().await;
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

#[tokio::test]
async fn a_cluster_that_is_restored_around_its_shares_frees_none_of_them() {
    let (mut cluster, values) = on_old_directories().await;
    // A session's id is an index. So the old history takes the real one's shares for orphans only
    // once it has gone beyond their sessions, and has closed its own with those ids.
    for _ in 0..64 {
        Values::write(&cluster.client(), [KIB]).await;
    }
    restart(&mut cluster, |_, _| {}).await;
    let has_decided = |status: &Status| status.settled || tells(status);
    let status = cluster.until(0, "a verdict", has_decided).await;
    // Nothing shows that a server has passed over an orphan. It would drop one after a second.
    sleep(Duration::from_secs(3)).await;

    restart(&mut cluster, swap_with_backup).await;
    values.check(&cluster.client()).await;
    assert!(tells(&status), "{status:#?}");
    assert_eq!(cluster.settled().await.sets[0].problem, None);
}

#[tokio::test]
async fn shares_that_a_backup_lacks_are_freed_once_their_notes_are_removed() {
    let (mut cluster, _) = on_old_directories().await;
    cluster.until(0, "the problem", tells).await;
    restart(&mut cluster, |cluster, id| files::remove(note(cluster, id).unwrap())).await;
    // The orphans are dropped when the history has gone beyond their sessions, and closed those.
    for _ in 0..64 {
        Values::write(&cluster.client(), [KIB]).await;
    }
    restart(&mut cluster, |_, _| {}).await;
    assert_eq!(cluster.settled().await.sets[0].problem, None);
}
