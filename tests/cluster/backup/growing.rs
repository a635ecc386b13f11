//! A backup and a mirror that run on while all of their cluster's servers are replaced.

use std::fs;

use anyhow::ensure;
use shardwright_client::ClusterFile;

use super::{heads, start};
use crate::harness::{Cluster, eventually, mirror, shardwright, succeeds};
use crate::mirror::{assert_holds, put};

/// Neither is ever given the new server's address.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_and_a_mirror_follow_the_cluster_to_a_set_that_they_were_never_told_of() {
    let mut source = Cluster::with_room_for(1, 2).await;
    let store = Cluster::new(1).await;
    put(&source, "before", "1").await;
    let stale = source.site.path("stale.json");
    fs::copy(source.site.path(ClusterFile::NAME), &stale).unwrap();
    let mut backup = shardwright("backup run --every 1 --cluster");
    backup.arg(stale).arg("--to-cluster").arg(store.site.dir()).env("TOKIO_WORKER_THREADS", "2");
    let _backup = start(&source, backup);
    let (to, first) = ((store.endpoint(0), &store.credentials()), source.endpoint(0));
    let _mirror =
        mirror::start(&source, &mut mirror::command(&source, to, &format!("--endpoints {first}")));
    mirror::caught_up(&source).await;

    let new = source.add_set_of(1).await;
    source.start(&new);
    source.serving().await;
    // A set that votes is not removed, however empty it is. So both have any time to hear of the other.
    source.client().drain_set(0).await.unwrap();
    for log in ["backup.log", "mirror.log"] {
        eventually("the new server to be found", async || {
            let log = fs::read_to_string(source.site.path(log))?;
            ensure!(log.contains("the list of servers has changed servers=2"), "{log}");
            Ok(())
        })
        .await;
    }
    let leaving = source.release(&[0]);
    for step in ["move-voters --to-set 1", "drain 0"] {
        succeeds(shardwright(&format!("cluster {step} --dir")).arg(source.site.dir())).await;
    }
    for mut server in leaving {
        assert!(server.exit().await.success());
    }

    put(&source, "after", "2").await;
    let position = mirror::caught_up(&source).await;
    assert_holds(&store, "before=1 after=2").await;
    eventually("a head", async || {
        ensure!(!super::objects(&store, "heads/").await.is_empty());
        let heads = heads(&store).await;
        ensure!(heads.last().is_some_and(|head| head.2 >= position), "{heads:?}");
        Ok(())
    })
    .await;
}
