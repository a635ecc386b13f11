//! Every data directory goes back while its machine stays up, as when a mount is missing.

use std::fs;

use shardwright_client::Status;

use crate::harness::{BUCKET, Cluster, expect_failure, shardwright, succeeds};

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
    swap_directories(&mut cluster);
    cluster
}

fn swap_directories(cluster: &mut Cluster) {
    let (all, away) = (cluster.all(), cluster.site.path("away"));
    cluster.kill(&all);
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
async fn voters_on_directories_from_before_their_first_start_deny_no_newer_key() {
    refuse_until_the_right_ones_return(run_and_go_back(Cluster::formatted(3).await).await).await;
}

#[tokio::test]
async fn voters_on_directories_from_before_a_migration_deny_no_newer_key() {
    let cluster = Cluster::formatted(3).await;
    cluster.take_old_directories(11);
    refuse_until_the_right_ones_return(run_and_go_back(cluster).await).await;
}

async fn refuse_until_the_right_ones_return(mut cluster: Cluster) {
    all_refuse(&mut cluster).await;
    cluster.kill(&cluster.all());
    cluster.start(&cluster.all());
    all_refuse(&mut cluster).await;

    swap_directories(&mut cluster);

    cluster.serving().await;
    for key in 0..NEWER_KEYS {
        assert!(cluster.client().get(BUCKET, &key.to_string()).await.unwrap().is_some());
    }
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
    swap_directories(&mut cluster);
    cluster.until(0, "the port to open", |_| true).await;
    let verdict = match cluster.client().get(BUCKET, "key").await {
        Ok(None) => Err(anyhow::anyhow!("the key is denied")),
        _ => Ok(()),
    };
    expect_failure("old-data-directories-empty-drives", "the key is denied", verdict);
}
