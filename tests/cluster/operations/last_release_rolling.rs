//! A rolling upgrade from each of the last two releases.

use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use anyhow::ensure;
use rustix::process::Signal;
use shardwright_client::{ClusterFile, NodeState, NodeStatus};
use shardwright_core::model::stored::Format;

use crate::harness::{
    BUCKET, Cluster, KIB, UNCACHED, Values, eventually, fails, files, run, shardwright,
};

const NEW: u8 = Format::CURRENT.0;

fn node(cluster: &Cluster, id: usize, release: u8) -> Command {
    let mut node = match Format(release) {
        Format::CURRENT => return cluster.command("node", id),
        Format::V13 => Command::new(crate::harness::last_release()),
        _ => Command::new(crate::harness::release_before_last()),
    };
    node.args(["node", "--config"]).arg(cluster.config(id));
    node
}

async fn start(cluster: &mut Cluster, id: usize, release: u8) {
    cluster.start_with(id, &mut node(cluster, id, release));
    all_see(cluster, id, |node| (node.state, node.highest_level) == (NodeState::Up, release)).await;
}

async fn all_see(cluster: &mut Cluster, id: usize, holds: impl Fn(&NodeStatus) -> bool) {
    for observer in cluster.running() {
        cluster.until(observer, "news of a server", |status| holds(&status.nodes[id])).await;
    }
}

fn command(cluster: &Cluster, arguments: &str) -> Command {
    let mut command = shardwright(arguments);
    command.arg("--cluster").arg(cluster.site.path(ClusterFile::NAME));
    command
}

/// A server that stalls seems to be down, and the command then says so. So it is repeated.
async fn says(cluster: &Cluster, arguments: &str, succeeds: bool, text: &str) {
    eventually(text, async || {
        let (exit, out, errors) = run(&mut command(cluster, arguments)).await;
        let said = out + &errors;
        ensure!(exit.success() == succeeds && said.contains(text), "{said}");
        Ok(())
    })
    .await;
}

async fn upgrade(cluster: &mut Cluster, old: u8, more_writes: impl AsyncFn()) {
    says(cluster, "cluster upgrade", true, "Nothing was changed").await;
    for (id, signal) in [(0, Signal::TERM), (1, Signal::KILL), (2, Signal::TERM)] {
        cluster.release(&[id])[0].stop(signal).await;
        start(cluster, id, NEW).await;
        more_writes().await;
    }
    says(cluster, "status", true, "until `shardwright cluster upgrade`").await;

    cluster.kill(&[1]);
    start(cluster, 1, old).await;
    more_writes().await;
    says(
        cluster,
        "status",
        true,
        &format!("(for level {NEW}) on 2; the cluster is at level {old}"),
    )
    .await;
    says(cluster, "cluster upgrade", false, &format!("does not know level {NEW}: 1")).await;
    for level in [NEW, u8::MAX] {
        let refusal = cluster.client().raise_level(level, false).await.unwrap_err();
        assert!(refusal.has_code("NotUpgraded"), "{refusal}");
    }

    cluster.kill(&[1]);
    says(cluster, "cluster upgrade", false, "their release is unknown: 1.").await;
    says(cluster, "cluster upgrade --ignore-down", true, &format!("is at level {NEW}")).await;
    for id in [0, 2] {
        all_see(cluster, id, |node| node.level == NEW).await;
    }
    let complaint = fails(&mut node(cluster, 1, old)).await;
    assert!(complaint.contains(&format!("has been upgraded to level {NEW}, and")), "{complaint}");
    start(cluster, 1, NEW).await;
    all_see(cluster, 1, |node| node.level == NEW).await;
    more_writes().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_server_is_upgraded_one_goes_back_and_the_level_rises_with_no_failed_request() {
    upgrade_under_load(Format::V13.0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn so_it_is_from_the_release_before() {
    upgrade_under_load(Format::BASE.0).await;
}

async fn upgrade_under_load(old: u8) {
    let mut cluster = Cluster::formatted(3).await;
    cluster.tune(&cluster.all(), &UNCACHED);
    for id in cluster.all() {
        cluster.start_with(id, &mut node(&cluster, id, old));
    }
    cluster.open().await;
    let (client, rounds, is_over) = (cluster.client(), AtomicU64::new(0), AtomicBool::new(false));
    let mut values = Values::default();
    // Each of these calls panics if a request fails.
    let load = async {
        while !is_over.load(Ordering::Relaxed) {
            let mut new = Values::write(&client, [300, 20 * KIB, 64 * KIB, 200 * KIB]).await;
            new.check(&client).await;
            new.delete_some(&client, 0.8).await;
            values.merge(new);
            rounds.fetch_add(1, Ordering::Relaxed);
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let more_writes = async || {
        let goal = rounds.load(Ordering::Relaxed) + 3;
        eventually("more writes", async || {
            ensure!(rounds.load(Ordering::Relaxed) >= goal);
            Ok(())
        })
        .await
    };
    tokio::join!(load, async {
        upgrade(&mut cluster, old, more_writes).await;
        is_over.store(true, Ordering::Relaxed);
    });
    assert!(cluster.settled().await.nodes.iter().all(|node| node.incarnation == 1));
    cluster.compared().await;

    cluster.kill(&[0]);
    let before = files::contents(cluster.data_dir(0));
    let complaint = fails(&mut node(&cluster, 0, old)).await;
    assert!(complaint.contains(&format!("is in format version {NEW}")), "{complaint}");
    assert!(files::contents(cluster.data_dir(0)) == before);
    values.check(&cluster.client()).await;
}

#[tokio::test]
async fn a_voter_is_upgraded_while_another_is_dead() {
    let mut cluster = Cluster::formatted(3).await;
    for id in cluster.all() {
        cluster.start_with(id, &mut node(&cluster, id, Format::V13.0));
    }
    cluster.recovered().await;
    cluster.client().create_bucket(BUCKET).await.unwrap();
    cluster.kill(&[1, 2]);
    cluster.start(&[1]);
    cluster.serving().await;
    cluster.client_of(&[0, 1]).put(BUCKET, "key", "value").await.unwrap();
}
