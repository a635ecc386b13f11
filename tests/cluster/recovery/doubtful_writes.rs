//! `cluster recover` knows neither what its source missed, nor whether the source's last writes were
//! committed. It must destroy no bytes on a guess.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::ensure;
use bytes::Bytes;
use md5::{Digest, Md5};

use super::disaster::{recover, with_dedicated_voters};
use crate::faults::raft_log;
use crate::harness::{
    BUCKET, Cluster, KIB, MIB, Value, eventually, files, shardwright, succeeds, within,
};

fn contains(dir: &Path, bytes: &[u8]) -> bool {
    let mut contents = files::under(dir).into_iter().filter_map(|path| fs::read(path).ok());
    contents.any(|file| file.windows(bytes.len()).any(|window| window == bytes))
}

/// Whether the second set has the fragment with which a value begins.
fn is_stored(cluster: &Cluster, value: &Bytes) -> bool {
    cluster.set(1).into_iter().any(|id| contains(cluster.data_dir(id), &value[..64]))
}

async fn freed(cluster: &Cluster, value: &Bytes) {
    eventually("the value's shares to be freed", async || {
        ensure!(!is_stored(cluster, value));
        Ok(())
    })
    .await
}

fn has_logged(cluster: &Cluster, id: usize, value: &Bytes) -> anyhow::Result<()> {
    let md5 = Md5::digest(value);
    let entries = raft_log::recover(cluster, id)?.entries;
    ensure!(entries.iter().any(|entry| entry.data.windows(md5.len()).any(|it| it == &md5[..])));
    Ok(())
}

/// Kills the voters, the leader last, once it alone has logged a put. Returns the leader.
pub async fn log_without_committing(cluster: &mut Cluster, key: &str, value: &Bytes) -> usize {
    loop {
        let leader = cluster.leader().await;
        // This opens the leader's session in the second set.
        cluster.client_of(&[leader]).put(BUCKET, "other", "value").await.unwrap();
        cluster.kill(&cluster.all_but(&[&[leader], &cluster.set(1)[..]].concat()));
        let client = cluster.at(leader);
        let put = client.put(BUCKET, key, value.clone());
        let logged = within(Duration::from_secs(2), async || has_logged(cluster, leader, value));
        tokio::select! {
            answer = put => assert!(answer.is_err()),
            _ = logged => {}
        }
        cluster.kill(&[leader]);
        // On a busy machine, the leader may have noticed first that it was alone. Then it has not
        // logged the put, or has taken it back.
        if has_logged(cluster, leader, value).is_ok() {
            return leader;
        }
        cluster.start(&cluster.set(0));
    }
}

pub async fn recover_from(cluster: &mut Cluster, survivor: usize) {
    cluster.kill(&cluster.running_in(0));
    cluster.wipe(&cluster.all_but(&[&[survivor], &cluster.set(1)[..]].concat()));
    succeeds(&mut recover(cluster, "--yes")).await;
    cluster.start(&cluster.set(0));
    cluster.serving().await;
}

async fn read(cluster: &Cluster, key: &str) -> Bytes {
    cluster.client().get(BUCKET, key).await.unwrap().unwrap().bytes
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recovery_undoes_an_uncommitted_write_whose_bytes_are_gone() {
    let (mut cluster, _) = with_dedicated_voters(3).await;
    let [old, new] = [300 * KIB, 1400 * KIB].map(|len| Value::fresh(len).bytes());
    cluster.client().put(BUCKET, "key", old.clone()).await.unwrap();
    let survivor = log_without_committing(&mut cluster, "key", &new).await;
    cluster.start(&cluster.all_but(&[&[survivor], &cluster.set(1)[..]].concat()));
    freed(&cluster, &new).await;

    recover_from(&mut cluster, survivor).await;
    assert!(read(&cluster, "key").await == old);
    cluster.settled().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recovery_keeps_an_uncommitted_write_whose_bytes_can_be_read() {
    let (mut cluster, _) = with_dedicated_voters(3).await;
    // The old one is large, since a few small dead shares may stay on disk.
    let [old, new] = [24 * MIB, 1400 * KIB].map(|len| Value::fresh(len).bytes());
    cluster.client().put(BUCKET, "key", old.clone()).await.unwrap();
    let survivor = log_without_committing(&mut cluster, "key", &new).await;

    recover_from(&mut cluster, survivor).await;
    cluster.settled().await;
    assert!(read(&cluster, "key").await == new);
    assert!(is_stored(&cluster, &old), "the last acknowledged value has been freed");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_shares_of_lost_writes_are_kept_until_an_operator_gives_them_up() {
    let (mut cluster, _) = with_dedicated_voters(3).await;
    let [deleted, lost] = [4 * MIB; 2].map(|len| Value::fresh(len).bytes());
    cluster.client().put(BUCKET, "deleted", deleted.clone()).await.unwrap();
    cluster.settled().await;
    cluster.kill(&[0]);
    cluster.client().put(BUCKET, "lost", lost.clone()).await.unwrap();
    recover_from(&mut cluster, 0).await;

    // Deletes free their space as usual.
    cluster.settled().await;
    cluster.client().delete(BUCKET, "deleted").await.unwrap();
    freed(&cluster, &deleted).await;
    cluster.kill(&cluster.all());
    cluster.start(&cluster.all());
    let status = cluster.settled().await;
    assert!(is_stored(&cluster, &lost), "the lost write's shares have been freed");
    assert!(status.keeps_lost_writes);

    succeeds(shardwright("cluster give-up --yes --cluster").arg(cluster.site.dir())).await;
    freed(&cluster, &lost).await;
}
