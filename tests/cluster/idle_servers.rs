//! A server that pings but does not do its part holds up the others no more than a dead one.

use shardwright_client::{NodeState, NodeStatus, Phase, Status};

use crate::harness::{Cluster, KIB, MIB, SHARES, Shim, Values, files};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn servers_are_repaired_and_pruned_beside_one_whose_disk_hangs() {
    let mut cluster = Cluster::uncached(5).await;
    let shim = Shim::new(&cluster).await;
    cluster.kill(&[3, 4]);
    let values = Values::write(&cluster.client(), [MIB; 16]).await;
    shim.start_stallable(&mut cluster, &[4]);
    cluster.serving().await;
    let _stall = shim.stall(&[4], SHARES);
    // Whatever it has repaired so far, it can store none of these.
    let more = Values::write(&cluster.client_of(&[0]), [MIB; 16]).await;

    cluster.start(&[3]);
    cluster.until(3, "repair", |status| status.nodes[3].state == NodeState::Up).await;
    // With one server absent, each of the others holds half of every value.
    let bound = (values.live_bytes() + more.live_bytes()) * 6 / 10;
    let shares = cluster.data_dir(0).join("shares");
    cluster.until(0, "pruning", |_| files::allocated_bytes(&shares) < bound).await;
    more.check(&cluster.client_of(&[3])).await;
}

/// One server's disk is merely slow, and it repairs one pack at a time, which would take a quarter of an hour.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_server_is_repaired_beside_one_that_hardly_repairs() {
    let mut cluster = Cluster::uncached(5).await;
    let shim = Shim::new(&cluster).await;
    cluster.kill(&[3, 4]);
    let mut values = Values::default();
    for _ in 0..400 {
        values.write_more(&cluster.client(), [10 * KIB]).await;
    }
    cluster.tune(&[4], &[("repair_window_bytes", 1)]);
    shim.start_slow(&mut cluster, &[4]);
    cluster.until(0, "the slow one", |status| status.nodes[4].repair_packs > 0).await;

    cluster.start(&[3]);
    // It is `up` before it is repaired. Level 0 is a third of each value, and level 1 is half.
    let has_level_1 = |node: &NodeStatus| {
        node.state == NodeState::Up && node.repaired_bytes >= values.live_bytes() * 45 / 100
    };
    let status = cluster.until(3, "repair", |status| has_level_1(&status.nodes[3])).await;
    assert!(status.nodes[4].repair_packs > 0, "it has waited for the slow one");
    values.check(&cluster.client_of(&[3])).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_drain_that_has_nowhere_to_go_says_so_and_ends_when_it_has() {
    let mut cluster = Cluster::formatted_sets(3, 3).await;
    cluster.open().await;
    cluster.client().drain_set(0).await.unwrap();
    let (drained, target) = (cluster.set(1), cluster.set(2));
    let mut values = Values::default();
    while cluster.settled().await.sets[1].packs == 0 {
        values.write_more(&cluster.client_of(&drained), [20 * KIB]).await;
    }

    cluster.kill(&target);
    cluster.client().drain_set(1).await.unwrap();
    let says_why =
        |status: &Status| status.sets[1].problem.as_ref().is_some_and(|it| it.contains("held up"));
    cluster.until(0, "the reason", says_why).await;

    let _leaving = cluster.release(&drained);
    cluster.start(&target);
    cluster.until(0, "the drain", |status| status.sets[1].phase == Phase::Removed).await;
    values.check(&cluster.client_of(&target)).await;
}
