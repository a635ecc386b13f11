//! A faulty leader commits nothing, or does none of its other work, while a majority still answers its heartbeats.
//!
//! Promise 4 says that the sound servers serve within 20 s all the same.

use std::time::Duration;

use anyhow::ensure;
use futures::{StreamExt, stream};
use shardwright_client::Expiry;
use tokio::time::timeout;

use crate::faults::proxy::{Proxy, both_ways};
use crate::harness::{
    BUCKET, Cluster, DriveFault, KIB, MIB, RAFT_LOG, Request, Shim, UNCACHED, Values, long_key,
    within,
};

const LIMIT: Duration = Duration::from_secs(20);

/// Adds a record of about 400 KB to the log. It has no shares.
async fn delete_many(cluster: &Cluster, id: usize) -> anyhow::Result<()> {
    let objects = (0..400).map(|_| format!("<Object><Key>{}</Key></Object>", long_key(1000)));
    let body = format!("<Delete><Quiet>true</Quiet>{}</Delete>", String::from_iter(objects));
    let url = format!("http://{}/{BUCKET}?delete=", cluster.endpoint(id));
    let request = Request::new("POST", &url).signed(&cluster.credentials()).chunked(body);
    let (status, answer) = timeout(Duration::from_secs(3), request.send()).await?;
    ensure!(status == 200 && !answer.contains("<Error>"), "{status}: {answer}");
    Ok(())
}

#[tokio::test]
async fn a_leader_whose_checkpoint_is_stuck_gives_way_on_a_small_disk() {
    let (mut cluster, shim) = Shim::small_disks(3, 128 * MIB).await;
    let leader = cluster.leader().await;
    let sound = cluster.all_but(&[leader])[0];
    let _stall = shim.stall(&[leader], "index");
    for _ in 0..40 {
        within(LIMIT, async || delete_many(&cluster, sound).await).await.unwrap();
    }
    assert_ne!(cluster.at(sound).status().await.unwrap().leader, Some(leader as u16));
}

/// The leader's Raft log works, so it goes on committing. But only a leader looks for expired objects.
#[tokio::test]
async fn objects_expire_although_the_leader_cannot_read_its_index() {
    let (mut cluster, shim) = Shim::cluster(3, &[("checkpoint_bytes", 64 * KIB)]).await;
    let (client, keys) = (cluster.client(), [(); 300].map(|()| long_key(1000)));
    let put = async |key: &String| drop(client.put(BUCKET, key, "").await.unwrap());
    stream::iter(&keys).for_each_concurrent(32, put).await;
    cluster.settled().await;
    let leader = cluster.leader().await;
    let index = cluster.data_dir(leader).join("index");
    shim.break_drive(leader, &index, DriveFault::Hang);

    let sound = cluster.client_of(&cluster.all_but(&[leader]));
    sound.set_expiries(BUCKET, &[Expiry { prefix: String::new(), after_s: 1 }]).await.unwrap();
    let expired = within(LIMIT, async || {
        ensure!(sound.head(BUCKET, &keys[0]).await?.is_none(), "it has not expired");
        Ok(())
    });
    expired.await.unwrap();
}

/// Two sound voters restart, and reach the leader only through the third. Its other follower's disk
/// hangs, so it can commit nothing until they have its tail.
#[tokio::test]
async fn a_large_tail_reaches_restarted_voters_by_a_detour() {
    let mut cluster = Cluster::formatted(5).await;
    cluster.tune(&cluster.all(), &UNCACHED);
    let (proxy, shim) = (Proxy::new(&cluster).await, Shim::new(&cluster).await);
    let all = cluster.all();
    shim.start_stallable(&mut cluster, &all);
    cluster.open().await;
    let connected = cluster.leader_and_others(3).await;
    let (&[leader, linked, hung], restarted) = (&connected[..], cluster.all_but(&connected)) else {
        unreachable!()
    };
    within(LIMIT, async || delete_many(&cluster, linked).await).await.unwrap();
    cluster.kill(&restarted);
    proxy.cut(both_ways(&[leader], &restarted));
    let _stall = shim.stall(&[hung], RAFT_LOG);
    delete_many(&cluster, linked).await.unwrap_err();

    cluster.start(&restarted);
    let served = timeout(LIMIT, Values::write(&cluster.client_of(&restarted), [KIB])).await;
    assert!(served.is_ok(), "no write for {LIMIT:?}");
}
