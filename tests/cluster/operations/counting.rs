//! Servers that are faulty although they ping. `status`, `may-stop`, `--wait-up` and `health` must
//! all count them.

use anyhow::ensure;
use rustix::process::Signal;
use shardwright_client::{NodeState, Status};

use super::command;
use crate::faults::proxy::{Proxy, both_ways};
use crate::harness::{Cluster, eventually, expect_failure, fails, succeeds};

async fn may_stop(cluster: &Cluster, ids: &str) {
    let mut command =
        tokio::process::Command::from(command(cluster, &format!("may-stop --server {ids}")));
    eventually("a yes", async || {
        let output = command.output().await?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    })
    .await;
}

/// Waits until server `at` counts a failure, and checks that the commands then refuse to risk `ids`.
async fn is_counted(cluster: &mut Cluster, at: usize, ids: &str, holds: impl Fn(&Status) -> bool) {
    cluster.until(at, "the fault to be counted", holds).await;
    let ask =
        |what: &str| command(cluster, &format!("{what} --endpoints {}", cluster.endpoint(at)));
    let refusal = fails(&mut ask(&format!("may-stop --server {ids}"))).await;
    assert!(refusal.contains("do not stop"), "{refusal}");
    fails(&mut ask("status --wait-up --timeout 1")).await;
}

async fn fails_health(cluster: &Cluster, id: usize) {
    eventually("health to fail for want of peers", async || {
        let said = cluster.at(id).health().await.err().map(|error| error.to_string());
        ensure!(said.as_ref().is_some_and(|it| it.contains("are reachable")), "it says {said:?}");
        Ok(())
    })
    .await;
}

async fn proxied(sets: usize, set_size: usize) -> (Cluster, Proxy) {
    let mut cluster = Cluster::formatted_sets(sets, set_size).await;
    let proxy = Proxy::new(&cluster).await;
    cluster.open().await;
    cluster.settled().await;
    (cluster, proxy)
}

#[tokio::test]
async fn a_broken_link_counts_as_one_failure_and_either_end_may_be_stopped() {
    let (mut cluster, proxy) = proxied(1, 3).await;
    proxy.cut(both_ways(&[1], &[2]));
    let is_seen =
        |status: &Status| status.spare_failures == 0 && status.nodes[1].cut_off_from == [2];
    is_counted(&mut cluster, 0, "0", is_seen).await;
    may_stop(&cluster, "1").await;
    may_stop(&cluster, "2").await;
    proxy.cut([]);
    succeeds(&mut command(&cluster, "status --wait-up")).await;
}

#[tokio::test]
async fn two_operators_are_not_allowed_to_stop_a_majority_between_them() {
    let mut cluster = Cluster::new(3).await;
    cluster.settled().await;
    may_stop(&cluster, "1").await;
    let mut second = tokio::process::Command::from(command(&cluster, "may-stop --server 2"));
    let verdict = match second.output().await.unwrap().status.success() {
        true => Err(anyhow::anyhow!("both got a yes")),
        false => Ok(()),
    };
    expect_failure("two-operators-get-a-yes", "both got a yes", verdict);
}

#[tokio::test]
async fn may_stop_counts_a_link_within_a_set_that_has_only_just_broken() {
    for (sets, ids, [one, other]) in [(1, "0", [1, 2]), (2, "3", [4, 5])] {
        let (cluster, proxy) = proxied(sets, 3).await;
        may_stop(&cluster, ids).await;
        proxy.cut(both_ways(&[one], &[other]));
        let refusal = fails(&mut command(&cluster, &format!("may-stop --server {ids}"))).await;
        assert!(refusal.contains("do not stop"), "{refusal}");
        proxy.cut([]);
        may_stop(&cluster, ids).await;
    }
}

#[tokio::test]
async fn a_voter_that_reaches_only_one_peer_fails_health() {
    let (mut cluster, proxy) = proxied(1, 5).await;
    let ids = cluster.leader_and_others(5).await;
    proxy.cut(both_ways(&[ids[4]], &ids[1..4]));
    fails_health(&cluster, ids[4]).await;
    cluster.until(ids[4], "its status to agree", |status| status.problem.is_some()).await;
    cluster.until(ids[0], "one failure", |status| status.spare_failures == 1).await;
}

/// Nothing is written, so it does not fall behind either.
#[tokio::test]
async fn a_subscriber_that_reaches_no_voter_counts_as_a_failure() {
    let (mut cluster, proxy) = proxied(2, 3).await;
    proxy.cut(both_ways(&[5], &cluster.set(0)));
    let is_seen = |status: &Status| status.nodes[5].fault.is_some();
    is_counted(&mut cluster, 3, "4", is_seen).await;
}

/// Server 3 follows the log through voter 0, so it notices nothing by itself.
#[tokio::test]
async fn the_only_voter_that_a_subscriber_reaches_takes_it_along_when_it_stops() {
    let (cluster, proxy) = proxied(2, 3).await;
    may_stop(&cluster, "0 --server 4").await;
    proxy.cut(both_ways(&[3], &[1, 2]));
    let refusal = fails(&mut command(&cluster, "may-stop --server 0 --server 4")).await;
    assert!(refusal.contains("do not stop"), "{refusal}");
    may_stop(&cluster, "0").await;
    may_stop(&cluster, "1 --server 3").await;
    // The link from 3 to 2 would still be broken, and neither set could spare its end.
    let refusal = fails(&mut command(&cluster, "may-stop --server 1 --server 4")).await;
    assert!(refusal.contains("do not stop"), "{refusal}");
}

#[tokio::test]
async fn may_stop_sees_a_subscribers_only_voter_when_it_is_given_endpoints() {
    let (cluster, proxy) = proxied(2, 3).await;
    may_stop(&cluster, "0 --server 4").await;
    proxy.cut(both_ways(&[3], &[1, 2]));
    let ask = format!("may-stop --server 0 --server 4 --endpoints {}", cluster.endpoint(0));
    let refusal = fails(&mut command(&cluster, &ask)).await;
    assert!(refusal.contains("do not stop"), "{refusal}");
}

#[tokio::test]
async fn a_broken_link_between_sets_that_nobody_uses_counts_as_one_failure() {
    let (mut cluster, proxy) = proxied(2, 3).await;
    may_stop(&cluster, "0 --server 4").await;
    proxy.cut(both_ways(&[3], &[1]));
    let is_seen =
        |status: &Status| status.spare_failures == 0 && status.nodes[3].cut_off_from == [1];
    is_counted(&mut cluster, 0, "0,4", is_seen).await;
    proxy.cut([]);
    cluster.until(0, "the link to work", |status| status.spare_failures == 1).await;
}

#[tokio::test]
async fn a_server_that_is_stopping_counts_as_a_failure() {
    let mut cluster = Cluster::tuned(3, &[("stop_notice_ms", 3_600_000)]).await;
    cluster.settled().await;
    let stopping = cluster.release(&[2]).remove(0);
    stopping.signal(Signal::TERM);
    is_counted(&mut cluster, 0, "1", |status| status.nodes[2].state == NodeState::Recovering).await;
    assert!(succeeds(&mut command(&cluster, "status")).await.contains("it is stopping"));
}

/// The servers of set 1 have only shares. Those of set 0 have a Raft log too.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_server_whose_disk_hangs_counts_as_a_failure() {
    use crate::harness::{BUCKET, KIB, RAFT_LOG, SHARES, Shim, Values};

    let mut cluster = Cluster::formatted_sets(2, 3).await;
    let (shim, all) = (Shim::new(&cluster).await, cluster.all());
    shim.start_stallable(&mut cluster, &all);
    cluster.open().await;
    cluster.settled().await;
    let voters = cluster.leader_and_others(6).await.into_iter().filter(|&id| id < 3);
    let [leader, sound, hung] = voters.collect::<Vec<_>>()[..] else { unreachable!() };
    let stalls = [shim.stall(&[hung], RAFT_LOG), shim.stall(&[5], SHARES)];
    Values::write(&cluster.client_of(&[3]), [300 * KIB; 3]).await;
    let are_seen = |status: &Status| {
        [hung, 5].iter().all(|&id| status.nodes[id].fault.as_deref() == Some("its disk hangs"))
    };
    is_counted(&mut cluster, leader, "4", are_seen).await;
    is_counted(&mut cluster, leader, &sound.to_string(), are_seen).await;

    let one_too_many = shim.stall(&[4], SHARES);
    let client = cluster.at(3);
    let write = tokio::spawn(async move { client.put(BUCKET, "k", vec![0; 300 * KIB]).await });
    fails_health(&cluster, 3).await;
    write.abort();
    drop((stalls, one_too_many));
    succeeds(&mut command(&cluster, "status --wait-up")).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_disk_that_hangs_is_noticed_although_nothing_is_written() {
    let mut cluster = Cluster::formatted(3).await;
    let shim = crate::harness::Shim::new(&cluster).await;
    shim.start_stallable(&mut cluster, &[2]);
    cluster.open().await;
    cluster.settled().await;
    let _stall = shim.stall(&[2], "node-2");
    is_counted(&mut cluster, 0, "1", |status| status.nodes[2].disk_hangs).await;
}
