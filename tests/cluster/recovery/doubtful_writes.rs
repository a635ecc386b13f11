//! `cluster recover` knows neither what its source missed, nor whether the source's last writes were
//! committed. It must destroy no bytes on a guess.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use shardwright_client::{Error, LogOp, LogQuery, ValueName};
use tokio::task::JoinHandle;
use tokio::time::timeout;

use super::disaster::{recover, with_dedicated_voters};
use crate::harness::{
    BUCKET, Cluster, DriveFault, KIB, MIB, Request, Shim, Value, eventually, fails, files,
    shardwright, succeeds, within,
};

/// Long enough for a leader that is alone to step down.
const PUT_LIMIT: Duration = Duration::from_secs(2);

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

/// Returns the leader and the other voters.
async fn leader_with_session(cluster: &mut Cluster) -> (usize, Vec<usize>) {
    let leader = cluster.leader().await;
    // This opens the leader's session in the second set.
    cluster.client_of(&[leader]).put(BUCKET, "other", "value").await.unwrap();
    (leader, cluster.all_but(&[&[leader], &cluster.set(1)[..]].concat()))
}

/// Without a key, it appends.
fn put_in_vain(cluster: &Cluster, id: usize, key: Option<&str>, value: &Bytes) -> JoinHandle<()> {
    let (client, key, value) = (cluster.at(id), key.map(String::from), value.clone());
    tokio::spawn(async move {
        let write = async {
            match key {
                Some(key) => client.put(BUCKET, &key, value).await.map(drop),
                None => client.append(value).await.map(drop),
            }
        };
        let answer = timeout(PUT_LIMIT, write).await;
        assert!(!matches!(answer, Ok(Ok(_))), "a put was acknowledged without a majority");
    })
}

/// Kills the voters, once the leader alone has logged a put. Returns the leader.
pub async fn log_without_committing(cluster: &mut Cluster, key: &str, value: &Bytes) -> usize {
    log_write(cluster, Some(key), value).await
}

async fn log_write(cluster: &mut Cluster, key: Option<&str>, value: &Bytes) -> usize {
    let shim = Shim::new(cluster).await;
    for _ in 0..20 {
        cluster.kill(&cluster.running_in(0));
        cluster.set(0).into_iter().for_each(|id| shim.start_server(cluster, id));
        cluster.recovered().await;
        let (leader, followers) = leader_with_session(cluster).await;
        shim.hang_raft_logs(&followers);
        let put = put_in_vain(cluster, leader, key, value);
        _ = within(PUT_LIMIT, async || {
            ensure!(cluster.has_logged(leader, value)?);
            Ok(())
        })
        .await;
        cluster.kill(&cluster.set(0));
        followers.iter().for_each(|&id| shim.mend_drive(id, DriveFault::Hang));
        put.await.unwrap();
        // On a busy machine, the leader may have been deposed first.
        if cluster.has_logged(leader, value).unwrap() {
            return leader;
        }
    }
    panic!("no leader has logged the put");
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
async fn a_leader_that_is_left_alone_acknowledges_no_put() {
    let (mut cluster, _) = with_dedicated_voters(3).await;
    let (leader, followers) = leader_with_session(&mut cluster).await;
    cluster.kill(&followers);
    let answer = cluster.at(leader).put(BUCKET, "key", Value::fresh(1400 * KIB).bytes()).await;
    let refusal = answer.expect_err("a put was acknowledged without a majority").to_string();
    assert!(refusal.contains("503 ServiceUnavailable"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recovery_undoes_an_uncommitted_write_whose_bytes_are_gone() {
    let (mut cluster, _) = with_dedicated_voters(3).await;
    let [old, new] = [300 * KIB, 1400 * KIB].map(|len| Value::fresh(len).bytes());
    cluster.client().put(BUCKET, "key", old.clone()).await.unwrap();
    let survivor = log_without_committing(&mut cluster, "key", &new).await;
    // The shares of an absent voter's last writes are kept, so it must rejoin on another disk.
    cluster.back_up(survivor);
    cluster.wipe(&[survivor]);
    cluster.start(&cluster.set(0));
    freed(&cluster, &new).await;
    cluster.kill(&cluster.set(0));
    cluster.restore(survivor);

    recover_from(&mut cluster, survivor).await;
    assert!(read(&cluster, "key").await == old);
    cluster.settled().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recovery_replays_an_uncommitted_write_at_a_position_that_no_other_has_had() {
    let (mut cluster, _) = with_dedicated_voters(3).await;
    let value = Value::fresh(300 * KIB).bytes();
    let survivor = log_without_committing(&mut cluster, "key", &value).await;
    // The second set is away, so it frees nothing, and cannot say yet whether it has the bytes.
    cluster.kill(&cluster.set(1));
    let others = cluster.all_but(&[&[survivor], &cluster.set(1)[..]].concat());
    cluster.start(&others);
    let client = cluster.client_of(&others);
    eventually("a delete", async || Ok(client.delete(BUCKET, "lost").await?)).await;
    let lost_lines = client.read_log(LogQuery::from(1)).await.unwrap();

    recover_from(&mut cluster, survivor).await;
    let client = cluster.client_of(&cluster.set(0));
    let lines = client.read_log(LogQuery::from(1)).await.unwrap();
    let (kept, new) = lines.split_at(lines.iter().position(|it| it.op == LogOp::Recover).unwrap());
    assert!(lost_lines.starts_with(kept), "{:?} was {:?}", kept.last(), lost_lines.last());
    let appends = client.read_log(LogQuery { appends_only: true, ..LogQuery::from(1) }).await;
    assert_eq!(appends.unwrap(), new[..1]);
    for path in ["/key", "?list-type=2"] {
        let url = format!("http://{}/{BUCKET}{path}", cluster.endpoint(survivor));
        eventually("the doubt to be named", async || {
            let (status, answer) = Request::get(&url).signed(&cluster.credentials()).send().await;
            assert_eq!(status, 503, "{answer}");
            ensure!(answer.contains("before the recovery"), "{answer}");
            Ok(())
        })
        .await;
    }

    cluster.start(&cluster.set(1));
    cluster.settled().await;
    let lines = client.read_log(LogQuery::from(new[0].position)).await.unwrap();
    let replayed = lines.iter().find(|it| it.key.as_deref() == Some("key")).unwrap();
    let Err(Error::Refused(gone)) = client.value_at(replayed.was.unwrap()).await else {
        panic!("the write's first position is not refused");
    };
    assert_eq!((gone.status, gone.position), (410, Some(replayed.position)));
    assert!(client.value_at(replayed.position).await.unwrap() == value);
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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_operator_gives_up_an_append_whose_servers_stay_away() {
    let (mut cluster, _) = with_dedicated_voters(3).await;
    let survivor = log_write(&mut cluster, None, &Value::fresh(300 * KIB).bytes()).await;
    cluster.kill(&cluster.set(1));
    recover_from(&mut cluster, survivor).await;
    let client = cluster.client_of(&cluster.set(0));
    let was = eventually("the append to be listed", async || {
        let lost: Vec<_> = client.lost_values().try_collect().await?;
        let position = lost.iter().find_map(|it| match it.name {
            ValueName::Append { position } => Some(position),
            _ => None,
        });
        position.with_context(|| format!("only {lost:?} are"))
    })
    .await;
    let give_up = |options| {
        let mut command = shardwright(&format!("cluster give-up --append {was} {options}"));
        command.arg("--cluster").arg(cluster.site.dir());
        command
    };
    assert!(fails(&mut give_up("")).await.contains("add --yes"));
    succeeds(&mut give_up("--yes")).await;
    assert_eq!(client.value_at(was).await.unwrap_err().status(), Some(410));
}
