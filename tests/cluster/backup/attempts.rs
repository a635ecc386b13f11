//! What one run of a restore leaves to the next, and to the cluster's clients.

use std::convert::identity;
use std::time::Duration;

use anyhow::ensure;
use shardwright_api::Versioning;
use shardwright_client::Expiry;

use super::harmless::lose_copies;
use super::{command, objects, ok, refused, start};
use crate::harness::backup::{PLACE, appends, empty_cluster};
use crate::harness::{BUCKET, Cluster, Process, eventually, shardwright, succeeds};
use crate::mirror::proxy::{Withheld, withholding};
use crate::mirror::{assert_holds, go_back, keep_disk, put, recover, value};

async fn source_store_and_new() -> (Cluster, Cluster, Cluster) {
    (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await)
}

/// Starts a restore, and holds back its first put to this key.
async fn stalled_at(cluster: &Cluster, store: &Cluster, key: &str) -> (Process, Withheld) {
    let (proxy, mut withheld) =
        withholding(cluster, format!("PUT /{BUCKET}/{key}"), identity).await;
    let restore = start(cluster, command(cluster, store, &format!("restore --endpoints {proxy}")));
    (restore, withheld.recv().await.unwrap())
}

/// Adds a head with one more object, whose bytes the backup then loses.
async fn add_damaged_head(source: &Cluster, store: &Cluster) {
    put(source, "damaged", "rotten").await;
    ok(source, store, "run").await;
    lose_copies(store, "rotten").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_that_was_overtaken_undoes_no_later_write() {
    let (source, store, new) = source_store_and_new().await;
    put(&source, "key other", "old").await;
    ok(&source, &store, "run").await;
    let (mut first, Withheld { request, answer }) = stalled_at(&new, &store, "key").await;
    ok(&new, &store, "restore").await;
    assert_holds(&new, "key=old other=old").await;

    new.client().delete(BUCKET, "key").await.unwrap();
    _ = answer.send(request.send(new.endpoint(0)).await);
    assert_holds(&new, "key other=old").await;
    assert_eq!(first.exit().await.code(), Some(1));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nothing_expires_until_the_restore_has_ended() {
    let (source, store, new) = source_store_and_new().await;
    put(&source, "slow", "value").await;
    let rule = Expiry { prefix: "brief".into(), after_s: 1 };
    source.client().set_expiries(BUCKET, &[rule]).await.unwrap();
    ok(&source, &store, "run").await;
    drop(stalled_at(&new, &store, "slow").await);
    put(&new, "brief", "value").await;
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert_holds(&new, "brief=value").await;

    ok(&new, &store, "restore --keep").await;
    eventually("expiry to go on", async || {
        ensure!(value(&new, "brief").await.is_none());
        Ok(())
    })
    .await;
    assert_holds(&new, "slow=value").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_fails_if_what_it_did_not_have_to_write_differs_in_the_end() {
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "had lacked", "value").await;
    put(&new, "had", "value").await;
    ok(&source, &store, "run").await;
    let (mut restore, Withheld { request, answer }) = stalled_at(&new, &store, "lacked").await;
    put(&new, "had", "other").await;
    _ = answer.send(request.send(new.endpoint(0)).await);
    assert_eq!(restore.exit().await.code(), Some(1));
    ok(&new, &store, "restore --overwrite").await;
    assert_holds(&new, "had=value lacked=value").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn finishing_a_restore_keeps_what_clients_have_written_meanwhile() {
    let (source, store, new) = source_store_and_new().await;
    source.client().set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    put(&source, "deleted reverted", "1").await;
    put(&source, "deleted reverted", "2").await;
    ok(&source, &store, "run").await;
    add_damaged_head(&source, &store).await;
    refused(&new, &store, "restore").await;
    new.client().delete(BUCKET, "deleted").await.unwrap();
    put(&new, "reverted", "1").await;
    let report = ok(&new, &store, "restore --keep --allow-missing").await;
    assert_holds(&new, "deleted reverted=1").await;
    assert!(report.contains(&format!("kept: {BUCKET}/deleted")), "{report}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_resumed_restore_copies_a_kept_value_only_once() {
    let (mut source, store) = (Cluster::new(1).await, Cluster::new(1).await);
    source.client().set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    put(&source, "film", "1").await;
    ok(&source, &store, "run").await;
    keep_disk(&mut source).await;
    put(&source, "film", "2").await;
    ok(&source, &store, "run").await;
    add_damaged_head(&source, &store).await;
    go_back(&mut source).await;
    recover(&mut source).await;
    put(&source, "film", "1").await;
    for _ in 0..2 {
        refused(&source, &store, "restore").await;
        assert_eq!(source.client().list_all_versions(BUCKET, "film").await.unwrap().len(), 4);
    }
    assert_holds(&source, "film=1").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_clients_append_does_not_pass_for_a_restored_one() {
    let (source, store, new) = source_store_and_new().await;
    for _ in 0..2 {
        source.client().append("event").await.unwrap();
        ok(&source, &store, "run").await;
    }
    for name in objects(&store, "data/0000000002").await {
        store.client().delete(PLACE, &name).await.unwrap();
    }
    ok(&new, &store, "restore --allow-missing").await;
    new.client().append("event").await.unwrap();
    ok(&source, &store, "run --full").await;
    ok(&new, &store, "restore --keep").await;
    assert_eq!(appends(&new.client(), 1).await.len(), 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn after_a_failed_restore_only_the_buckets_with_versions_stay_exempt_from_expiry() {
    let (source, store, new) = source_store_and_new().await;
    put(&source, "brief", "value").await;
    ok(&source, &store, "run").await;
    add_damaged_head(&source, &store).await;
    refused(&new, &store, "restore").await;
    let client = new.client();
    client.create_bucket("kept").await.unwrap();
    client.set_versioning("kept", Versioning::Enabled).await.unwrap();
    client.put("kept", "brief", "value").await.unwrap();
    for bucket in ["kept", BUCKET] {
        client
            .set_expiries(bucket, &[Expiry { prefix: "brief".into(), after_s: 1 }])
            .await
            .unwrap();
    }
    let expired = async |bucket| {
        eventually("expiry", async || {
            ensure!(client.head(bucket, "brief").await?.is_none());
            Ok(())
        })
        .await
    };
    expired(BUCKET).await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert!(client.head("kept", "brief").await.unwrap().is_some());

    client.set_expiries(BUCKET, &[]).await.unwrap();
    ok(&new, &store, "restore --keep --allow-missing").await;
    assert_holds(&new, "brief=value").await;
    expired("kept").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_server_says_that_a_restore_is_unfinished() {
    let mut new = Cluster::formatted_sets(2, 1).await;
    new.start(&new.all());
    new.serving().await;
    let (source, store) = (Cluster::new(1).await, Cluster::new(1).await);
    add_damaged_head(&source, &store).await;
    let says = async |is_unfinished| {
        for server in new.all() {
            eventually("the status to say so", async || {
                let mut status =
                    shardwright(&format!("status --endpoints {} --cluster", new.endpoint(server)));
                let text = succeeds(status.arg(new.site.dir())).await;
                ensure!(text.contains("a restore is unfinished") == is_unfinished, "{text}");
                Ok(())
            })
            .await;
        }
    };
    refused(&new, &store, "restore").await;
    says(true).await;
    ok(&new, &store, "restore --allow-missing").await;
    says(false).await;
}
