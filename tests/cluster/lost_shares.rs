//! Servers lose shares, and keep their incarnations, while an upload has packs that are not committed.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use bytes::Bytes;
use shardwright_client::{NodeState, Status};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::timeout;

use crate::bad_input::signed_put;
use crate::harness::{BUCKET, Cluster, KIB, MIB, UNCACHED, Value, eventually, files};

const PACK_BYTES: usize = 4 * MIB;
const TRICKLE_PAUSE: Duration = Duration::from_millis(250);

/// A PUT of 6 MiB whose first pack is on the disks, and whose last bytes come slowly.
struct SlowPut {
    bytes: Bytes,
    /// The servers that have a share of that pack.
    holders: Vec<usize>,
    finish: oneshot::Sender<()>,
    status: JoinHandle<u16>,
}

impl SlowPut {
    async fn begin(cluster: &Cluster, gateway: usize, holders: &[usize]) -> SlowPut {
        let value = Value::fresh(6 * MIB);
        let request = signed_put(cluster, value).await;
        let mut socket = TcpStream::connect(cluster.endpoint(gateway)).await.unwrap();
        let (finish, mut finishing) = oneshot::channel();
        let status = tokio::spawn(async move {
            let (first, mut rest) = request.split_at(5 * MIB);
            socket.write_all(first).await.unwrap();
            while timeout(TRICKLE_PAUSE, &mut finishing).await.is_err() {
                socket.write_all(rest.split_off(..KIB / 4).unwrap()).await.unwrap();
            }
            socket.write_all(rest).await.unwrap();
            let mut line = [0; 12];
            socket.read_exact(&mut line).await.unwrap();
            String::from_utf8_lossy(&line[9..]).parse().unwrap()
        });
        let fragment_bytes = (PACK_BYTES / holders.len().div_ceil(2)) as u64;
        let has_share =
            |id: &usize| files::allocated_bytes(&shares(cluster, *id)) >= fragment_bytes;
        let with_shares = || Vec::from_iter(holders.iter().copied().filter(has_share));
        // Up to F/4 servers are sent no share while they count as slow.
        let spared = holders.len() / 2 / 4;
        eventually("the first pack", async || {
            ensure!(with_shares().len() + spared >= holders.len());
            Ok(())
        })
        .await;
        // The gateway must have had time to count the acknowledgements.
        tokio::time::sleep(Duration::from_secs(1)).await;
        SlowPut { bytes: value.bytes(), holders: with_shares(), finish, status }
    }

    /// Sends the rest. Returns the HTTP status, and the value.
    async fn finish(self) -> (u16, Bytes) {
        self.finish.send(()).unwrap();
        (self.status.await.unwrap(), self.bytes)
    }
}

fn shares(cluster: &Cluster, id: usize) -> PathBuf {
    cluster.data_dir(id).join("shares")
}

#[derive(Clone, Copy)]
enum Harm {
    RemovedWhileDown,
    /// The server is killed again as soon as it serves.
    RemovedBetweenRestarts,
    RolledBack,
    RemovedWhileRunning,
    Rotten,
}

/// Damages a server's shares during the upload, and waits until it reports `up` again.
async fn inflict(cluster: &mut Cluster, id: usize, harm: Harm) {
    let (dir, old_copy) = (shares(cluster, id), cluster.site.path(&format!("old-shares-{id}")));
    match harm {
        Harm::RemovedWhileDown | Harm::RemovedBetweenRestarts | Harm::RolledBack => {
            cluster.kill(&[id]);
            files::remove(dir.clone());
            if let Harm::RolledBack = harm {
                files::copy(&old_copy, &dir);
            }
            cluster.start(&[id]);
            if let Harm::RemovedBetweenRestarts = harm {
                cluster.serving().await;
                cluster.kill(&[id]);
                cluster.start(&[id]);
            }
        }
        Harm::RemovedWhileRunning | Harm::Rotten => {
            for file in files::segments(&dir).into_iter().filter(|it| files::len(it) > 100 << 10) {
                match harm {
                    Harm::Rotten => files::flip(&file, [50 << 10]),
                    _ => fs::remove_file(file).unwrap(),
                }
            }
            let has_noticed = |status: &Status| status.nodes[id].damaged_shares > 0;
            cluster.until(id, "the damage to be found", has_noticed).await;
        }
    }
    cluster.serving().await;
    cluster.until(id, "the repair", |status| status.nodes[id].state == NodeState::Up).await;
}

async fn assert_survives_a_minority(cluster: &mut Cluster, bytes: &Bytes, needed: &[usize]) {
    cluster.settled().await;
    let doomed = cluster.minorities(needed).await;
    cluster.kill(&doomed);
    assert!(cluster.client().get(BUCKET, "key").await.unwrap().unwrap().bytes == bytes);
}

/// F+1 servers of a set lose shares, but each is up again before the next does. So the cluster is
/// always within its fault bound. It may refuse the PUT, but must not acknowledge and lose it.
async fn harm_a_majority_in_turn(mut cluster: Cluster, set: usize, gateway: usize, harm: Harm) {
    let (holders, harmed) = (cluster.set(set), if cluster.set(set).len() == 25 { 15 } else { 3 });
    cluster.settled().await;
    for &id in &holders {
        files::copy(&shares(&cluster, id), &cluster.site.path(&format!("old-shares-{id}")));
    }
    let put = SlowPut::begin(&cluster, gateway, &holders).await;
    for &id in put.holders.iter().rev().take(harmed) {
        inflict(&mut cluster, id, harm).await;
    }
    match put.finish().await {
        (200, bytes) => {
            let found = cluster.at(gateway).get(BUCKET, "key").await;
            assert!(found.expect("the PUT was acknowledged").unwrap().bytes == bytes);
            assert_survives_a_minority(&mut cluster, &bytes, &[]).await;
        }
        (503, _) => {
            assert!(cluster.client().get(BUCKET, "key").await.unwrap().is_none());
            assert_eq!(cluster.settled().await.live_bytes, 0);
        }
        (status, _) => panic!("the PUT got {status}"),
    }
}

async fn two_sets() -> Cluster {
    let mut cluster = Cluster::formatted_sets(2, 5).await;
    cluster.tune(&cluster.all(), &UNCACHED);
    cluster.open().await;
    cluster
}

/// Set 0 holds no values, so its gateways write to set 1 as guests.
async fn dedicated_voters() -> Cluster {
    let mut cluster = two_sets().await;
    cluster.recovered().await;
    cluster.client().drain_set(0).await.unwrap();
    cluster
}

/// Each row makes a test.
macro_rules! majorities {
    ($($name:ident: $cluster:expr, $set:expr, $gateway:expr, $harm:ident;)*) => {$(
        #[tokio::test]
        async fn $name() {
            harm_a_majority_in_turn($cluster.await, $set, $gateway, Harm::$harm).await;
        }
    )*};
}

majorities! {
    a_put_is_not_acknowledged_after_three_of_five_have_lost_its_first_pack:
        Cluster::uncached(5), 0, 0, RemovedWhileDown;
    a_put_is_not_acknowledged_after_fifteen_of_25_have_lost_its_first_pack:
        Cluster::uncached(25), 0, 0, RemovedWhileDown;
    a_second_restart_does_not_revive_the_acknowledgement_of_a_lost_share:
        Cluster::uncached(5), 0, 0, RemovedBetweenRestarts;
    an_old_copy_of_the_shares_does_not_count_towards_a_cover:
        Cluster::uncached(5), 0, 0, RolledBack;
    files_that_running_servers_have_lost_do_not_count_towards_a_cover:
        Cluster::uncached(5), 0, 0, RemovedWhileRunning;
    rotten_shares_do_not_count_towards_a_cover: Cluster::uncached(5), 0, 0, Rotten;
    files_that_subscribers_have_lost_do_not_count_towards_a_cover:
        two_sets(), 1, 5, RemovedWhileRunning;
    rotten_shares_do_not_count_towards_the_cover_of_a_guest: dedicated_voters(), 1, 0, Rotten;
}

/// Every start retracts that server's acknowledgements, which must not cost the client its upload.
#[tokio::test]
async fn a_slow_put_outlives_a_rolling_restart_and_the_loss_of_one_servers_shares() {
    for (mut cluster, set) in [(Cluster::uncached(5).await, 0), (dedicated_voters().await, 1)] {
        let holders = cluster.set(set);
        cluster.settled().await;
        let put = SlowPut::begin(&cluster, 0, &holders).await;
        for &id in &holders[1..] {
            cluster.kill(&[id]);
            cluster.start(&[id]);
            cluster.recovered().await;
        }
        inflict(&mut cluster, holders[1], Harm::RemovedWhileDown).await;
        // This server cannot confirm that it still has its share.
        cluster.kill(&[holders[2]]);
        let (status, bytes) = put.finish().await;
        assert_eq!(status, 200);
        // With no time for repair, the servers that are left must have enough.
        cluster.kill(&[holders[3]]);
        assert!(cluster.client().get(BUCKET, "key").await.unwrap().unwrap().bytes == bytes);
    }
}

#[tokio::test]
async fn a_running_server_notices_that_its_whole_directory_of_shares_is_gone() {
    let mut cluster = Cluster::tuned(3, &[("scrub_bytes_per_s", 0)]).await;
    cluster.client().put(BUCKET, "key", Value::fresh(100 * KIB).bytes()).await.unwrap();
    cluster.settled().await;
    // Server 0 cannot be repaired without these two, so it does not try to write to the directory.
    cluster.kill(&[1, 2]);
    files::remove(shares(&cluster, 0));
    cluster.until(0, "the loss", |status| status.nodes[0].state == NodeState::Recovering).await;
}
