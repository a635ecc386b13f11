//! A majority of the old voters that hears of no recovery would go on acknowledging writes.

use std::fs;

use super::disaster::recover;
use crate::harness::{BUCKET, Cluster, expect_failure, fails, succeeds};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recovery_refuses_while_an_old_majority_serves_and_asks_if_one_may() {
    let mut cluster = Cluster::new(3).await;
    cluster.settled().await;
    cluster.kill(&[0]);
    cluster.serving().await;
    let report = cluster.site.path("report-0.json");
    fs::write(&report, succeeds(&mut cluster.command("cluster recover", 0)).await).unwrap();
    let compare = |cluster: &Cluster, options: &str| {
        let mut command = recover(cluster, options);
        command.arg("--reports").arg(&report);
        command
    };
    let (plan, config) = (cluster.site.path("recovery.json"), fs::read(cluster.config(1)).unwrap());

    for options in ["--yes", "--yes --fenced"] {
        let refusal = fails(&mut compare(&cluster, options)).await;
        assert!(refusal.contains("a majority of the old voters still runs"), "{refusal}");
    }
    cluster.pause(&[1, 2]);
    let refusal = fails(&mut compare(&cluster, "--yes")).await;
    assert!(refusal.contains("servers 1, 2") && refusal.contains("--fenced"), "{refusal}");
    assert!(!plan.exists() && config == fs::read(cluster.config(1)).unwrap());

    succeeds(&mut compare(&cluster, "--yes --fenced")).await;
    assert!(plan.exists());

    cluster.resume(&[1, 2]);
    let verdict = match cluster.client_of(&[1, 2]).put(BUCKET, "key", "value").await {
        Ok(_) => Err(anyhow::anyhow!("the old voters acknowledge a write")),
        Err(_) => Ok(()),
    };
    expect_failure("recovery-beside-old-majority", "acknowledge a write", verdict);
}
