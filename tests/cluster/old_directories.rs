//! Every data directory goes back to a backup, except for its `shares/`.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::ensure;
use tokio::time::timeout;

use crate::harness::{BUCKET, Cluster, KIB, Values, expect_failure};

const PATIENCE: Duration = Duration::from_secs(10);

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
    _ = timeout(PATIENCE, cluster.settled()).await;

    restart(&mut cluster, swap_with_backup).await;
    let read_all = async {
        for key in values.keys() {
            let found = timeout(PATIENCE, cluster.client().get(BUCKET, key)).await;
            ensure!(matches!(found, Ok(Ok(Some(_)))), "{key} cannot be read");
        }
        Ok(())
    };
    expect_failure("restored-around-shares", read_all.await);
}
