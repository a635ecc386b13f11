//! More than F voters get back an old `index/` beside their present Raft logs.

use super::SIZES;
use super::disaster::recover;
use crate::harness::{BUCKET, Cluster, KIB, Values, eventually, files, succeeds};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn voters_that_cannot_start_on_their_indexes_do_not_stand_in_the_way_of_a_recovery() {
    let mut cluster = Cluster::tuned(3, &[("checkpoint_bytes", KIB)]).await;
    cluster.settled().await;
    cluster.kill(&cluster.all());
    let (lost, old) = ([0, 1], cluster.site.path("old"));
    let index = |cluster: &Cluster, id| cluster.data_dir(id).join("index");
    let saved = |id: usize| old.with_extension(id.to_string());
    lost.iter().for_each(|&id| files::copy(&index(&cluster, id), &saved(id)));
    cluster.wipe(&lost);
    succeeds(&mut recover(&cluster, "--yes")).await;
    cluster.start(&cluster.all());
    let values = Values::write(&cluster.client(), SIZES).await;
    cluster.settled().await;

    // The survivor must then log this write, and so all before it.
    cluster.kill(&[0]);
    eventually("a write", async || Ok(cluster.at(2).put(BUCKET, "last", "").await?)).await;
    cluster.kill(&[1, 2]);
    for id in lost {
        files::remove(index(&cluster, id));
        files::copy(&saved(id), &index(&cluster, id));
    }
    let said = succeeds(&mut recover(&cluster, "--yes")).await;
    assert!(said.contains("founded anew from server 2"), "{said}");
    cluster.start(&cluster.all());
    cluster.serving().await;
    values.check(&cluster.client()).await;
}
