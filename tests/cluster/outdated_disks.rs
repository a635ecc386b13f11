//! Every data directory goes back, but not its machine, as when a mount is missing.

use std::fs;
use std::path::Path;

use shardwright_client::Status;

use crate::harness::{BUCKET, Cluster, eventually, shardwright, succeeds};

const NEWER_KEYS: usize = 50;

/// Returns running voters whose directories lack [`NEWER_KEYS`] keys. The right ones are their backups.
async fn on_old_directories() -> Cluster {
    let mut cluster = Cluster::new(3).await;
    cluster.client().put(BUCKET, "old", "value").await.unwrap();
    cluster.kill(&cluster.all());
    run_and_go_back(cluster).await
}

async fn run_and_go_back(mut cluster: Cluster) -> Cluster {
    let all = cluster.all();
    all.iter().for_each(|&id| cluster.back_up(id));
    cluster.start(&all);
    cluster.open().await;
    for key in 0..NEWER_KEYS {
        cluster.client().put(BUCKET, &key.to_string(), "value").await.unwrap();
    }
    swap_directories(&mut cluster).await;
    cluster
}

/// Cuts the power, once the machines' own disks know how far the voters have got by now.
async fn boot(cluster: &mut Cluster) {
    let progress = |file: &Path| -> anyhow::Result<u64> {
        Ok(u64::from_le_bytes(fs::read(file)?[..8].try_into()?))
    };
    for id in cluster.all() {
        let bookmark = cluster.site.bookmark(id).unwrap();
        let copy = cluster.site.path(&bookmark.replace("/dev/shm/shardwright", "machine/.reached"));
        let reached = match Path::new(&bookmark).is_dir() {
            true => NEWER_KEYS as u64,
            false => progress(bookmark.as_ref()).unwrap_or(0),
        };
        eventually("the copy", async || {
            anyhow::ensure!(progress(&copy)? >= reached, "it is behind");
            Ok(())
        })
        .await;
    }
    cluster.kill(&cluster.all());
    cluster.site.clear_bookmarks();
}

async fn swap_directories(cluster: &mut Cluster) {
    let (all, away) = (cluster.all(), cluster.site.path("away"));
    if cluster.has_machine_dir {
        boot(cluster).await;
    } else {
        cluster.kill(&all);
    }
    for &id in &all {
        let (current, backup) = (cluster.data_dir(id), &*cluster.backup_dir(id));
        for (from, to) in [(current, &*away), (backup, current), (&away, backup)] {
            fs::rename(from, to).unwrap();
        }
    }
    cluster.start(&all);
}

async fn all_refuse(cluster: &mut Cluster) {
    let explains = |status: &Status| {
        status.problem.as_deref().is_some_and(|it| it.contains("older than the one that it last"))
    };
    for id in cluster.all() {
        cluster.until(id, "an explanation", explains).await;
        cluster.at(id).get(BUCKET, "0").await.expect_err("the key is denied");
    }
}

#[tokio::test]
async fn voters_that_are_all_on_old_directories_deny_no_newer_key() {
    refuse_until_the_right_ones_return(on_old_directories().await).await;
}

#[tokio::test]
async fn voters_that_boot_on_old_directories_deny_no_newer_key_and_can_be_told_to_go_on() {
    let mut cluster = Cluster::formatted(3).await;
    cluster.has_machine_dir = true;
    let mut cluster = refuse_until_the_right_ones_return(run_and_go_back(cluster).await).await;

    swap_directories(&mut cluster).await;
    all_refuse(&mut cluster).await;
    succeeds(shardwright("cluster go-on --yes --dir").arg(cluster.site.dir())).await;
    cluster.open().await;
    cluster.recovered().await;
    for id in cluster.all() {
        let bookmark = cluster.site.bookmark(id).unwrap();
        let copy = cluster.site.path(&bookmark.replace("/dev/shm/shardwright", "machine/.reached"));
        let is_warning = || Ok::<_, anyhow::Error>(fs::read(&copy)?[7] >= 128);
        eventually("the warning to end", async || {
            anyhow::ensure!(!is_warning()?, "it stands");
            Ok(())
        })
        .await;
    }
    boot(&mut cluster).await;
    cluster.start(&cluster.all());
    cluster.serving().await;
}

#[tokio::test]
async fn voters_that_cannot_write_to_shared_memory_know_old_directories_after_a_boot() {
    let mut cluster = Cluster::formatted(3).await;
    cluster.has_machine_dir = true;
    let bookmarks = Vec::from_iter((0..3).map(|id| cluster.site.bookmark(id).unwrap()));
    cluster.site.clear_bookmarks();
    bookmarks.iter().for_each(|it| fs::create_dir(it).unwrap());
    let cluster = run_and_go_back(cluster).await;
    bookmarks.iter().for_each(|it| fs::remove_dir(it).unwrap());
    refuse_until_the_right_ones_return(cluster).await;
}

#[tokio::test]
async fn voters_on_directories_from_before_their_first_start_deny_no_newer_key() {
    refuse_until_the_right_ones_return(run_and_go_back(Cluster::formatted(3).await).await).await;
}

#[tokio::test]
async fn voters_on_directories_from_before_a_migration_deny_no_newer_key() {
    let cluster = Cluster::formatted(3).await;
    cluster.take_old_directories(11);
    refuse_until_the_right_ones_return(run_and_go_back(cluster).await).await;
}

async fn refuse_until_the_right_ones_return(mut cluster: Cluster) -> Cluster {
    all_refuse(&mut cluster).await;
    cluster.kill(&cluster.all());
    cluster.start(&cluster.all());
    all_refuse(&mut cluster).await;

    swap_directories(&mut cluster).await;

    cluster.serving().await;
    for key in 0..NEWER_KEYS {
        assert!(cluster.client().get(BUCKET, &key.to_string()).await.unwrap().is_some());
    }
    cluster
}

#[tokio::test]
async fn voters_go_back_to_old_directories_at_an_operators_word() {
    let mut cluster = on_old_directories().await;
    all_refuse(&mut cluster).await;

    succeeds(shardwright("cluster go-on --yes --dir").arg(cluster.site.dir())).await;

    cluster.serving().await;
    assert!(cluster.client().get(BUCKET, "old").await.unwrap().is_some());
    assert!(cluster.client().get(BUCKET, "0").await.unwrap().is_none());
}

#[tokio::test]
async fn voters_on_directories_of_earlier_incarnations_deny_no_newer_key() {
    let mut cluster = Cluster::new(3).await;
    let all = cluster.all();
    cluster.kill(&all);
    all.iter().for_each(|&id| cluster.back_up(id));
    cluster.start(&all);
    for &id in &all {
        cluster.settled().await;
        cluster.kill(&[id]);
        cluster.wipe(&[id]);
        cluster.start(&[id]);
    }
    cluster.settled().await;
    cluster.client().put(BUCKET, "key", "value").await.unwrap();
    swap_directories(&mut cluster).await;
    all_refuse(&mut cluster).await;
    swap_directories(&mut cluster).await;
    cluster.serving().await;
    assert!(cluster.client().get(BUCKET, "key").await.unwrap().is_some());
}
