//! Sets of more than 25 servers. Those that earlier releases made still run, and no new one is made.

use crate::harness::{Cluster, KIB, MIB, UNCACHED, Values, fails, shardwright};

/// One machine stands in for a hundred, so the servers get long timeouts.
const PATIENT: [(&str, usize); 2] = [("election_timeout_ms", 5000), ("request_timeout_ms", 25_000)];

async fn survives_the_loss_of_a_minority(servers: usize) {
    let mut cluster = Cluster::tuned(servers, &[PATIENT, UNCACHED].concat()).await;
    let sizes = [0, 1, 300, 64 * KIB, MIB + 1, 5 * MIB];
    let mut values = Values::write(&cluster.client(), sizes).await;
    cluster.settled().await;

    let doomed = cluster.leader_and_others(servers / 2).await;
    cluster.kill(&doomed);
    cluster.leader().await;
    values.write_more(&cluster.client(), [1, 64 * KIB]).await;
    values.check(&cluster.client()).await;
}

#[tokio::test]
async fn fifty_one_servers_survive_the_loss_of_twenty_five() {
    survives_the_loss_of_a_minority(51).await;
}

#[tokio::test]
async fn a_hundred_and_one_servers_survive_the_loss_of_fifty() {
    survives_the_loss_of_a_minority(101).await;
}

#[tokio::test]
async fn no_command_makes_a_set_of_over_twenty_five_servers() {
    let cluster = Cluster::formatted(1).await;
    let (new, hosts) = (cluster.site.path("new"), ["127.0.0.1"; 27].join(","));
    for (command, dir) in [
        ("cluster up --nodes 27".into(), &*new),
        (format!("cluster init --nodes 27 --hosts {hosts}"), &*new),
        (format!("cluster add-set --nodes 27 --hosts {hosts}"), cluster.site.dir()),
    ] {
        let complaint = fails(shardwright(&command).arg("--dir").arg(dir)).await;
        assert!(complaint.contains("from 1 to 25, not 27; a larger cluster has several sets"));
    }
    let complaint =
        fails(shardwright(&format!("cluster init --hosts {hosts} --dir")).arg(&new)).await;
    assert!(complaint.contains("Try --nodes 9") && !new.exists(), "{complaint}");
}
