//! Writes with ids while the voters are full.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::ensure;
use futures::future::{join_all, try_join_all};

use super::{ask, ask_once, deletion, new_id, ok, tagging};
use crate::harness::{
    BUCKET, Cluster, KIB, MIB, Shim, eventually, expect_failure, long_key, within,
};

const DISK_BYTES: usize = 8 * MIB;
/// The reserve is 1 MiB, and keys are refused with three quarters of that.
const FREE_BYTES: usize = 600 * KIB;
const NO_ROOM: &str = "no room even to record a delete";

/// A server that has no room for more keys. Its bucket `versioned` has versions.
async fn down_to_the_reserve() -> (Cluster, Shim) {
    filled(Shim::small_disks(1, DISK_BYTES).await).await
}

async fn filled((mut cluster, shim): (Cluster, Shim)) -> (Cluster, Shim) {
    ok(&cluster, "PUT versioned", &["x-amz-bucket-object-lock-enabled: true"], "").await;
    ok(&cluster, "PUT B/k", &[&id_of(0, 0)], "").await;
    shim.leave_free(0, FREE_BYTES);
    cluster.until(0, "word of the shortage", |status| status.refusing.is_some()).await;
    (cluster, shim)
}

/// The id of one of a sender's writes. If it makes one at a time, none is ever too late.
fn id_of(sender: usize, count: usize) -> String {
    format!("Shardwright-Write-Id: 1700000000000 proxy unique {sender} {count}")
}

/// Deletes the object, which a late copy of its put must not bring back once there is room.
async fn can_be_emptied(cluster: &Cluster, shim: &Shim) {
    ok(cluster, "DELETE B/k", &[&new_id()], "").await;
    shim.set_other_files(0, 0);
    eventually("room", async || Ok(cluster.at(0).put(BUCKET, "new", "").await?)).await;
    ask_once(cluster, "PUT B/k", &[&id_of(0, 0)], "").await.unwrap();
    assert_eq!(ask(cluster, "GET B/k", &[], "").await.status, 404);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_ids_of_refused_puts_cannot_fill_the_reserve() {
    let (cluster, shim) = &down_to_the_reserve().await;
    let put_in_vain = async |sender| {
        for count in 0..400 {
            let id = id_of(sender, count);
            let answer = ask(cluster, "PUT B/j", &[&id], &id).await;
            assert_eq!((answer.status, answer.header("x-shardwright-settled")), (507, "true"));
        }
    };
    join_all((1..=32).map(put_in_vain)).await;
    can_be_emptied(cluster, shim).await;
    for id in [id_of(1, 0), id_of(1, 399)] {
        let late = ask_once(cluster, "PUT B/j", &[&id], &id).await.unwrap();
        assert!([503, 507].contains(&late.status), "{late:?}");
    }
    assert_eq!(ask(cluster, "GET B/j", &[], "").await.status, 404);
}

#[tokio::test]
async fn the_ids_of_deletes_that_free_nothing_cannot_fill_the_reserve() {
    let (cluster, shim) = &down_to_the_reserve().await;
    let document = deletion(0..50);
    for count in 0..200 {
        for (line, word) in
            [("POST B?delete", "<Deleted>"), ("POST versioned?delete", "InsufficientStorage")]
        {
            let answer = ok(cluster, line, &[&id_of(line.len(), count)], &document).await;
            assert_eq!(answer.text.matches(word).count(), 50, "{answer:?}");
        }
    }
    can_be_emptied(cluster, shim).await;
}

/// Whether there is room for a delete, or soon will be.
async fn takes_a_delete(cluster: &Cluster) -> anyhow::Result<()> {
    within(Duration::from_secs(15), async || {
        let answer = ask(cluster, "DELETE B/k", &[], "").await;
        ensure!(answer.status == 204, "{}", answer.text);
        Ok(())
    })
    .await
}

/// Sends this write once with each id, for as long as deletes go on.
async fn deletes_outlast(
    cluster: &Cluster,
    (line, body): (&str, &str),
    ids: impl Iterator<Item = String>,
) -> anyhow::Result<()> {
    for id in ids {
        if ask_once(cluster, line, &[&id], body).await?.status >= 300 {
            takes_a_delete(cluster).await?;
        }
    }
    takes_a_delete(cluster).await
}

/// The same for deletes that free nothing. Each has a new sender, whose clock is so far ahead.
async fn deletes_outlast_new_senders(cluster: &Cluster, lead: Duration) -> anyhow::Result<()> {
    let delete_in_vain = |client: usize| {
        let ids = (0..1000).map(move |run| {
            let ms = (UNIX_EPOCH.elapsed().unwrap() + lead).as_millis();
            format!("x-shardwright-once: {ms} client unique {client}-{run} 1")
        });
        deletes_outlast(cluster, ("DELETE B/j", ""), ids)
    };
    try_join_all((0..32).map(delete_in_vain)).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn ever_new_senders_cannot_fill_the_reserve() {
    let (cluster, shim) = &down_to_the_reserve().await;
    deletes_outlast_new_senders(cluster, Duration::ZERO).await.unwrap();
    can_be_emptied(cluster, shim).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_can_ever_new_senders_whose_clocks_are_ahead() {
    let (cluster, _shim) = &down_to_the_reserve().await;
    let verdict = deletes_outlast_new_senders(cluster, Duration::from_secs(86_400)).await;
    expect_failure("write-ids-outgrow-the-reserve", NO_ROOM, verdict);
}

#[tokio::test]
async fn no_copy_is_told_that_nothing_happened_while_the_log_cannot_be_asked() {
    let (cluster, shim) = &Shim::small_disks(1, DISK_BYTES).await;
    let (id, deletion, tags) = (new_id(), &*deletion(["j"]), &*tagging("kept"));
    let writes = [("PUT B/k", ""), ("POST B?delete", deletion), ("PUT B?tagging", tags)];
    for (line, body) in writes {
        ok(cluster, line, &[&id], body).await;
    }
    shim.hold_free_space(0, 0);
    eventually("deletes to be refused", async || {
        loop {
            shim.leave_free(0, 0);
            if let Err(error) = cluster.at(0).delete(BUCKET, &long_key(100)).await {
                ensure!(error.status() == Some(507), "{error}");
                return Ok(());
            }
        }
    })
    .await;
    for (line, body) in writes {
        let copy = ask_once(cluster, line, &[&id], body).await.unwrap();
        assert!(copy.status == 200 || copy.element("Code") == "ServiceUnavailable", "{copy:?}");
    }
    shim.release_free_space(0);
    shim.set_other_files(0, 0);
    for (line, body) in writes {
        ok(cluster, line, &[&id], body).await;
    }
}
