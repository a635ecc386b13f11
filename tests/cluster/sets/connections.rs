//! Two sets keep connections to each other only while they use them.

use std::collections::BTreeSet;
use std::fs;

use anyhow::ensure;
use shardwright_client::Links;

use super::Scene;
use crate::harness::{Cluster, KIB, UNCACHED, eventually};

const ESTABLISHED: &str = "01";

#[tokio::test]
async fn connections_between_sets_are_opened_on_demand_and_closed_again() {
    let mut scene = Scene::new(&[&UNCACHED[..], &[("other_set_idle_ms", 15_000)]].concat()).await;
    scene.cluster.recovered().await;
    let (cluster, reader) = (&scene.cluster, scene.one_of(2));
    let name = scene.put_in(1, 300 * KIB).await;
    // Asking for health or the status has the links tried in the background. Connections that are
    // opened now outlast those.
    cluster.client().checked_status(Links::All).await.unwrap();
    assert!(connections(cluster, &cluster.set(1), &cluster.set(2)) > 0);
    let until_none = async || {
        eventually("the sets to have no connection", async || {
            let count = connections(cluster, &cluster.set(1), &cluster.set(2));
            ensure!(count == 0, "they have {count}");
            Ok(())
        })
        .await;
    };
    until_none().await;

    scene.read(reader, &name).await;
    assert!(connections(cluster, &cluster.set(1), &[reader]) > 0);
    let mut bystanders = cluster.set(2);
    bystanders.retain(|&id| id != reader);
    assert_eq!(connections(cluster, &cluster.set(1), &bystanders), 0);

    until_none().await;
    scene.read(reader, &name).await;
    scene.check().await;
}

/// The TCP connections with one end in each group of servers.
fn connections(cluster: &Cluster, one: &[usize], other: &[usize]) -> usize {
    // One reading of the kernel's table can miss a socket while others are being closed.
    let table = String::from_iter((0..5).map(|_| fs::read_to_string("/proc/net/tcp").unwrap()));
    let rows: Vec<Vec<_>> = table.lines().map(|line| line.split_whitespace().collect()).collect();
    let ends = |ids: &[usize]| -> BTreeSet<(&str, &str)> {
        let files: BTreeSet<_> = ids.iter().flat_map(|&id| open_files(cluster.pid(id))).collect();
        let is_theirs = |row: &&Vec<&str>| files.contains(&format!("socket:[{}]", row[9]));
        let established = rows.iter().filter(|row| row[3] == ESTABLISHED);
        established.filter(is_theirs).map(|row| (row[1], row[2])).collect()
    };
    let far = ends(other);
    ends(one).into_iter().filter(|&(local, remote)| far.contains(&(remote, local))).count()
}

fn open_files(pid: u32) -> impl Iterator<Item = String> {
    let descriptors = fs::read_dir(format!("/proc/{pid}/fd")).unwrap().flatten();
    descriptors.filter_map(|entry| Some(fs::read_link(entry.path()).ok()?.to_str()?.to_owned()))
}
