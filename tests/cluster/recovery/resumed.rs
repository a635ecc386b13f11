//! A server goes back to a snapshot with its memory, or has a clone.
//!
//! The snapshot is a paused process. A second machine goes on from a copy of its disk, and is killed
//! when the first is resumed.

use std::fs;
use std::time::Duration;

use anyhow::Context;
use rustix::process::Signal;
use shardwright_client::{Client, NodeState, Status};
use tokio::time::sleep;

use super::{SIZES, write_in_turn};
use crate::faults::proxy::{Proxy, both_ways};
use crate::harness::{
    BUCKET, Cluster, KIB, Process, UNCACHED, Values, eventually, files, shardwright,
};

/// Longer than any silence that servers overlook.
const SILENCE: Duration = Duration::from_secs(3);

/// Pauses a server and starts a copy of it. Returns that, once it and the servers that it has
/// `reached` are up, and its endpoint.
async fn start_clone(cluster: &mut Cluster, id: usize, reached: &[usize]) -> (Process, String) {
    cluster.pause(&[id]);
    let dir = cluster.site.path("clone");
    files::copy(cluster.data_dir(id), &dir);
    let mut config: toml::Table = fs::read_to_string(cluster.config(id)).unwrap().parse().unwrap();
    config["data_dir"] = dir.to_str().unwrap().into();
    for key in ["s3_listen", "peer_listen"] {
        config[key] = config[key].as_str().unwrap().replace("127.0.0.1", "127.0.0.2").into();
    }
    let path = cluster.config(id).with_file_name("clone.toml");
    fs::write(&path, config.to_string()).unwrap();
    let mut command = shardwright("node --config");
    let clone = Process::logged(command.arg(path), &cluster.site.path("clone.log"));
    let endpoint = cluster.endpoint(id).replace("127.0.0.1", "127.0.0.2");
    let client = Client::single(&endpoint, &cluster.credentials()).unwrap();
    eventually("the clone to be up", async || {
        let status = client.status().await?;
        let mut nodes = status.nodes.iter().filter(|node| reached.contains(&node.id.into()));
        anyhow::ensure!(nodes.all(|node| node.state == NodeState::Up), "{status:?}");
        Ok(())
    })
    .await;
    (clone, endpoint)
}

/// The resumed voter reaches only the two that lack the writes. It may recover in place, or
/// restart.
#[tokio::test]
async fn a_resumed_voter_does_not_vote_with_its_old_log() {
    let mut cluster = Cluster::formatted(5).await;
    cluster.tune(&cluster.all(), &UNCACHED);
    let proxy = Proxy::new(&cluster).await;
    cluster.open().await;
    let holders = cluster.leader_and_others(3).await;
    let (&[leader, sound, resumed], behind) = (&holders[..], cluster.all_but(&holders)) else {
        unreachable!()
    };
    cluster.client().put(BUCKET, "key", "value").await.unwrap();
    cluster.settled().await;
    let (clone, _) = start_clone(&mut cluster, resumed, &[0, 1, 2, 3, 4]).await;
    proxy.cut(both_ways(&holders, &behind));
    cluster.client_of(&[leader]).delete(BUCKET, "key").await.unwrap();
    sleep(SILENCE).await;
    drop(clone);
    // A leader that still counted on the clone would pass its log on through the sound holder.
    let is_gone = |status: &Status| status.nodes[resumed].state == NodeState::Down;
    cluster.until(leader, "the clone to be missed", is_gone).await;

    // The sound holder follows the leader, and so does not stand for election itself.
    let cut_off = [&behind[..], &[resumed]].concat();
    proxy.cut([both_ways(&[leader], &cut_off), both_ways(&[sound], &[resumed])].concat());
    cluster.resume(&[resumed]);
    for _ in 0..20 {
        let found = cluster.client_of(&behind).get(BUCKET, "key").await;
        assert!(found.unwrap().is_none(), "a deleted key is back");
        sleep(SILENCE / 20).await;
    }
    proxy.cut([]);
    cluster.settled().await;
}

/// The second set has no leader that could tell the server what it has missed.
#[tokio::test]
async fn a_resumed_server_is_not_up_until_it_has_the_shares_that_its_clone_took() {
    let (mut cluster, mut values) = super::two_sets_with_values_in_the_second(3).await;
    // With so small a window it repairs one pack at a time, and takes long enough to be seen.
    cluster.kill(&[4]);
    cluster.tune(&[4], &[("repair_window_bytes", 1)]);
    cluster.start(&[4]);
    cluster.settled().await;
    let (clone, endpoint) = start_clone(&mut cluster, 4, &[3, 4, 5]).await;
    let through_clone = Client::new(&[&endpoint], &cluster.credentials()).unwrap();
    values.write_more(&through_clone, SIZES).await;
    write_in_turn(&cluster, 3, &mut values, 200).await;
    drop(clone);

    cluster.resume(&[4]);
    let has_all = |status: &Status| status.nodes.iter().all(|node| node.state == NodeState::Up);
    cluster.until(3, "all to be up", has_all).await;
    cluster.kill(&[5]);
    cluster.wipe(&[5]);
    values.check(&cluster.client_of(&[3])).await;
}

#[tokio::test]
async fn of_two_machines_with_one_id_one_stops() {
    let mut cluster = Cluster::uncached(3).await;
    let mut values = Values::write(&cluster.client(), SIZES).await;
    let (clone, _) = start_clone(&mut cluster, 1, &[0, 1, 2]).await;
    let original = cluster.release(&[1]).remove(0);
    original.signal(Signal::CONT);
    let mut twins = [original, clone];
    let status = eventually("one of the twins to stop", async || {
        twins.iter_mut().find_map(Process::ended).context("both are running")
    })
    .await;
    // A supervisor would restart it after a failure, and it would then displace the other.
    assert!(status.success());
    values.write_more(&cluster.client(), [KIB]).await;
    values.check(&cluster.client()).await;
}

/// Nobody can dial the clone, so it would count as a failure for good.
#[tokio::test]
async fn of_two_machines_with_one_id_the_one_at_its_address_goes_on() {
    let mut cluster = Cluster::uncached(3).await;
    let (mut clone, endpoint) = start_clone(&mut cluster, 1, &[0, 1, 2]).await;
    let through_clone = Client::new(&[&endpoint], &cluster.credentials()).unwrap();
    let values = Values::write(&through_clone, SIZES).await;
    eventually("the clone to call its address", async || {
        let log = fs::read_to_string(cluster.site.path("clone.log"))?;
        log.contains("does not reach itself").then_some(()).context("it has not")
    })
    .await;
    cluster.resume(&[1]);
    assert!(clone.exit().await.success());
    cluster.settled().await;
    values.check(&cluster.client_of(&[1])).await;
}

/// They cannot tell a freeze from having been resumed, and recover. If they waited out the silence
/// limit for the dead server, that would take an hour here.
#[tokio::test]
async fn survivors_of_a_freeze_do_not_wait_for_a_dead_server() {
    let mut cluster = Cluster::tuned(5, &[("silence_limit_ms", 3_600_000)]).await;
    let mut values = Values::write(&cluster.client(), [KIB]).await;
    for dead in [4, 3] {
        let survivors = Vec::from_iter(0..dead);
        cluster.kill(&[dead]);
        cluster.pause(&survivors);
        sleep(SILENCE).await;
        cluster.resume(&survivors);
        values.write_more(&cluster.client_of(&survivors), [KIB]).await;
        values.check(&cluster.client_of(&survivors)).await;
    }
}
