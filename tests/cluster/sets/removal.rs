//! A server that is down while its set is replaced.

use std::fs;
use std::time::Duration;

use anyhow::Context;

use crate::harness::{Cluster, shardwright, succeeds, within};

#[tokio::test]
async fn a_removed_server_that_knows_no_later_set_exits_although_the_voters_have_restarted() {
    let mut cluster = Cluster::with_room_for(3, 4).await;
    let path = cluster.config(0).to_owned();
    let config = fs::read(&path).unwrap();
    // Its address becomes known only when it starts.
    let new = cluster.add_set_of(1).await;
    cluster.settled().await;
    cluster.kill(&[0]);
    // A voter that replays its log would come across that server again.
    cluster.tune(&new, &[("checkpoint_bytes", 1)]);
    cluster.start(&new);
    cluster.serving().await;
    let leaving = cluster.release(&[1, 2]);
    for step in ["move-voters --to-set 1", "drain 0"] {
        let mut command = shardwright(&format!("cluster {step} --shrink --dir"));
        succeeds(command.arg(cluster.site.dir())).await;
    }
    for mut server in leaving {
        assert!(server.exit().await.success());
    }
    cluster.kill(&new);
    cluster.start(&new);
    cluster.serving().await;

    // A machine that was down has not been given its new file, which names the new voters.
    fs::write(path, config).unwrap();
    cluster.start(&[0]);
    let mut server = cluster.release(&[0]).remove(0);
    let status = within(Duration::from_secs(8), async || server.ended().context("it stays up"))
        .await
        .unwrap();
    assert!(status.success(), "it ended with {status}");
}
