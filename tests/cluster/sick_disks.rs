//! What is said of a set must follow what its disks can do just now.

use anyhow::ensure;

use crate::harness::monitoring::total;
use crate::harness::{
    Cluster, DriveFault, MIB, SHARES, Shim, Values, eventually, run, shardwright,
};

async fn may_stop_the_first(cluster: &Cluster) -> anyhow::Result<()> {
    let mut command = shardwright("may-stop --server 0 --dir");
    let (status, _, complaint) = run(command.arg(cluster.site.dir())).await;
    ensure!(status.success(), "{complaint}");
    Ok(())
}

async fn idle_cluster() -> (Cluster, Shim) {
    let (mut cluster, shim) = Shim::cluster(3, &[]).await;
    Values::write(&cluster.client(), [MIB; 4]).await;
    cluster.settled().await;
    eventually("a yes", async || may_stop_the_first(&cluster).await).await;
    (cluster, shim)
}

async fn is_refused(cluster: &Cluster) {
    let refusal = may_stop_the_first(cluster).await.unwrap_err().to_string();
    assert!(refusal.contains("do not stop"), "{refusal}");
}

#[tokio::test]
async fn may_stop_does_not_count_on_a_disk_whose_reads_hang() {
    let (cluster, shim) = idle_cluster().await;
    let segments = format!("{SHARES}/{:016x}-", cluster.owner(2).cluster);
    shim.break_drive(2, &cluster.data_dir(2).join(segments), DriveFault::Hang);
    is_refused(&cluster).await;
    shim.mend_drive(2, DriveFault::Hang);
    eventually("a yes", async || may_stop_the_first(&cluster).await).await;
}

/// As on a frozen file system, reads and syncs return, but a change to a file does not.
#[tokio::test]
async fn may_stop_does_not_count_on_an_idle_disk_that_takes_no_changes() {
    let (cluster, shim) = idle_cluster().await;
    shim.hold_frees(2, "");
    is_refused(&cluster).await;
}

#[tokio::test]
async fn the_survivor_of_a_set_counts_the_packs_that_are_out_of_reach() {
    let mut cluster = Cluster::formatted_sets(2, 3).await;
    cluster.open().await;
    cluster.recovered().await;
    Values::write(&cluster.client_of(&[3]), [MIB; 4]).await;
    cluster.settled().await;
    let until = async |cluster: &Cluster, is_any: bool| {
        eventually("the metric to follow", async || {
            let count = total(cluster, &[3], "set_unreachable_packs").await;
            ensure!((count > 0) == is_any, "it counts {count} packs");
            Ok(())
        })
        .await
    };
    cluster.kill(&[4, 5]);
    until(&cluster, true).await;
    cluster.start(&[4]);
    until(&cluster, false).await;
}
