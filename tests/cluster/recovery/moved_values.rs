//! `cluster recover` from a voter that missed a merge, a compaction or a drain. Its index names packs
//! that have been freed, and the values must be found in those that replaced them.

use anyhow::anyhow;
use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::join_all;
use shardwright_api::{LostValue, ValueName};
use shardwright_client::{Condition, Status};
use shardwright_core::model::seal::checksum;

use super::SIZES;
use super::disaster::{recover, with_dedicated_voters};
use super::doubtful_writes::recover_from;
use crate::harness::{
    BUCKET, Cluster, KIB, MIB, UNCACHED, Value, Values, eventually, expect_failure, files, run,
    shardwright, succeeds,
};
use crate::sets::growth::command;

/// Kills voter 0 as soon as it has logged a last put, which it may not know to be committed.
async fn kill_source(cluster: &mut Cluster) -> Bytes {
    cluster.settled().await;
    let last = Value::fresh(90 * KIB).bytes();
    cluster.client().put(BUCKET, "last", last.clone()).await.unwrap();
    cluster.logged(0, &last).await;
    cluster.kill(&[0]);
    last
}

pub(super) async fn give_up(cluster: &Cluster) {
    eventually("the search to end", async || Ok(cluster.client().give_up_lost_writes().await?))
        .await;
}

async fn read(cluster: &Cluster, key: &str) -> Bytes {
    cluster.client().get(BUCKET, key).await.unwrap().unwrap().bytes
}

/// All such values of one length have the same CRC.
fn ending_in_its_checksum() -> Bytes {
    let bytes = Value::fresh(256 * KIB - 4).bytes();
    [&bytes[..], &checksum(&bytes).to_le_bytes()].concat().into()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recovery_keeps_the_values_that_were_only_moved_while_its_source_was_away() {
    let (mut cluster, mut values) = with_dedicated_voters(3).await;
    // Each gets a pack of its own. They are many, since a few dead shares may stay on disk.
    for _ in 0..120 {
        values.write_more(&cluster.client(), [256 * KIB]).await;
    }
    let holders = cluster.set(1);
    let last = kill_source(&mut cluster).await;
    cluster.kill(&holders);
    cluster.tune(&holders, &[("merge_after_ms", 0)]);
    cluster.start(&holders);
    cluster.recovered().await;
    let has_merged = |status: &Status| status.sets.get(1).is_some_and(|set| set.packs <= 60);
    cluster.until(1, "merging", has_merged).await;
    cluster.settled().await;

    recover_from(&mut cluster, 0).await;
    give_up(&cluster).await;
    cluster.settled().await;
    values.check(&cluster.client()).await;
    assert!(read(&cluster, "last").await == last);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recovery_keeps_the_values_that_were_compacted_while_its_source_was_away() {
    let (mut cluster, mut values) = with_dedicated_voters(3).await;
    let client = cluster.client_of(&cluster.set(1)[..1]);
    values.write_more(&client, [64 * KIB; 256]).await;
    kill_source(&mut cluster).await;
    let doomed: Vec<_> = values.keys().step_by(2).map(str::to_owned).collect();
    let delete = async || join_all(doomed.iter().map(|key| client.delete(BUCKET, key))).await;
    assert!(delete().await.iter().all(Result::is_ok));
    cluster.settled().await;

    recover_from(&mut cluster, 0).await;
    // The deletes were lost, so their keys are back, without their bytes.
    assert!(delete().await.iter().all(Result::is_ok));
    doomed.iter().for_each(|key| values.acknowledged(key, None));
    give_up(&cluster).await;
    cluster.settled().await;
    values.check(&cluster.client()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recovery_finds_drained_values_of_every_kind_and_takes_no_other_bytes_for_them() {
    let mut cluster = Cluster::formatted_sets(2, 3).await;
    cluster.tune(&cluster.all(), &UNCACHED);
    cluster.open().await;
    let (client, holders) = (cluster.client_of(&cluster.set(0)), cluster.set(1));
    let values = Values::write(&client, SIZES.into_iter().chain([9 * MIB])).await;
    let [appended, first, second] =
        [50 * KIB, 5 * MIB, 70 * KIB].map(|len| Value::fresh(len).bytes());
    let position = client.append(appended.clone()).await.unwrap();
    let upload = client.begin_upload(BUCKET, "parts", None).await.unwrap();
    let parts = [
        client.put_part(&upload, 1, first.clone()).await.unwrap(),
        client.put_part(&upload, 2, second.clone()).await.unwrap(),
    ];
    client.complete_upload(&upload, &parts, Condition::Always).await.unwrap();
    let pages = Vec::from_iter((0..64).map(|_| ending_in_its_checksum())).concat();
    client.put(BUCKET, "pages", pages.clone()).await.unwrap();
    let overwritten = ending_in_its_checksum();
    client.put(BUCKET, "overwritten", overwritten.clone()).await.unwrap();
    let last = kill_source(&mut cluster).await;
    cluster.client().put(BUCKET, "overwritten", ending_in_its_checksum()).await.unwrap();
    cluster.client().drain_set(0).await.unwrap();
    let is_drained = |status: &Status| status.sets.first().is_some_and(|set| set.live_bytes == 0);
    cluster.until(1, "set 0 to hold nothing", is_drained).await;
    cluster.settled().await;

    cluster.kill(&holders);
    recover_from(&mut cluster, 0).await;
    let answer = cluster.at(0).give_up_lost_writes().await;
    answer.expect_err("shares were given up that nobody could have searched");
    cluster.start(&holders);
    cluster.serving().await;
    cluster.kill(&cluster.all());
    cluster.start(&cluster.all());
    give_up(&cluster).await;

    // A server that is slow to answer may have more listed for a moment.
    let lost = eventually("no other values to be lost", async || {
        let lost: Vec<LostValue> = cluster.client().lost_values().try_collect().await?;
        let key_of = |value: LostValue| match value.name {
            ValueName::Object { key, .. } if key == "overwritten" => Ok(key),
            name => Err(anyhow!("{name:?} is lost")),
        };
        lost.into_iter().map(key_of).collect::<anyhow::Result<Vec<_>>>()
    })
    .await;
    let is_lost = |key: &str| lost.iter().any(|it| it == key);
    assert!(is_lost("overwritten") || read(&cluster, "overwritten").await == overwritten);
    assert!(read(&cluster, "pages").await == pages);
    values.check(&cluster.client()).await;
    assert!(cluster.client().value_at(position).await.unwrap() == appended);
    assert!(read(&cluster, "parts").await == [first, second].concat());
    assert!(read(&cluster, "last").await == last);
}

/// The lost history has removed set 1. Nothing is lost any more, but the set has not been drained again.
async fn recovered_with_a_removed_set() -> (Cluster, Values) {
    let (mut cluster, values) = with_dedicated_voters(3).await;
    let client = cluster.client_of(&cluster.set(0));
    client.put(BUCKET, "deleted", Value::fresh(90 * KIB).bytes()).await.unwrap();
    kill_source(&mut cluster).await;
    for key in ["deleted", "last"] {
        client.delete(BUCKET, key).await.unwrap();
    }
    succeeds(&mut command(&cluster, "drain 0 --cancel")).await;
    let leaving = cluster.release(&cluster.set(1));
    succeeds(&mut command(&cluster, "drain 1")).await;
    drop(leaving);

    cluster.kill(&[1, 2]);
    for id in [1, 2] {
        files::remove(cluster.data_dir(id).join("raft"));
        files::remove(cluster.data_dir(id).join("index"));
    }
    succeeds(&mut recover(&cluster, "--yes")).await;
    cluster.start(&cluster.set(0));
    cluster.serving().await;
    // The first cancellation is lost too, and the values need a set to go to.
    succeeds(&mut command(&cluster, "drain 0 --cancel")).await;
    give_up(&cluster).await;
    values.check(&client).await;
    for key in ["deleted", "last"] {
        client.delete(BUCKET, key).await.unwrap();
    }
    (cluster, values)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recovery_does_not_wait_for_a_set_that_the_lost_history_removed() {
    let (cluster, values) = recovered_with_a_removed_set().await;
    succeeds(&mut command(&cluster, "drain 1")).await;
    values.check(&cluster.client_of(&cluster.set(0))).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_status_does_not_wait_for_a_set_that_the_lost_history_removed() {
    let (cluster, _) = recovered_with_a_removed_set().await;
    let verdict = eventually("nothing else to wait for", async || {
        let mut wait = shardwright("status --wait-up --timeout 1 --cluster");
        let (exit, _, said) = run(wait.arg(cluster.site.dir())).await;
        anyhow::ensure!(exit.success() || said.contains(": server 3 is down"), said);
        Ok(exit.success().then_some(()).ok_or_else(|| anyhow!(said)))
    })
    .await;
    expect_failure("status-waits-for-a-removed-set", "server 3 is down", verdict);
}

#[tokio::test]
async fn the_status_says_that_a_recovered_cluster_waits_for_its_source() {
    let mut cluster = Cluster::new(3).await;
    cluster.settled().await;
    cluster.kill(&cluster.all());
    cluster.wipe(&[1, 2]);
    succeeds(&mut recover(&cluster, "--yes --new-key")).await;
    cluster.start(&[1, 2]);
    eventually("the reason", async || {
        let (_, out, errors) = run(shardwright("status --cluster").arg(cluster.site.dir())).await;
        let said = out + &errors;
        anyhow::ensure!(said.contains("waits for server 0"), said);
        Ok(())
    })
    .await;
}
