//! What a start costs.

use anyhow::ensure;
use futures::{StreamExt, stream};
use rustix::process::Signal;

use super::{Encoder, RECORD, start, until_recorded};
use crate::harness::{BUCKET, Cluster, eventually};

const PLAYLISTS: usize = 100;

#[tokio::test]
async fn a_start_has_a_bounded_number_of_requests_under_way() {
    let cluster = Cluster::new(1).await;
    let (client, mut encoder) = (cluster.client(), Encoder::new(&cluster, 130));
    encoder.add(130).await;
    let playlist = client.get(BUCKET, "live/index.m3u8").await.unwrap().unwrap().bytes;
    let put = async |number| {
        client.put(BUCKET, &format!("live/{number}.m3u8"), playlist.clone()).await.unwrap();
    };
    stream::iter(1..PLAYLISTS).for_each_concurrent(16, put).await;

    // The first has to record them all, and the second only to sweep.
    for recorded in [130 * PLAYLISTS, 0] {
        let mut record = start(&cluster);
        let check = || {
            let open = std::fs::read_dir(format!("/proc/{}/fd", record.pid())).unwrap().count();
            assert!(open < 5 * PLAYLISTS, "it has {open} descriptors open");
        };
        eventually("all to be read", async || {
            check();
            RECORD.metric(&cluster, "lag_seconds").await?;
            ensure!(RECORD.metric(&cluster, "segments_total").await? == recorded as f64);
            Ok(())
        })
        .await;
        until_recorded(&cluster).await;
        check();
        assert!(record.stop(Signal::TERM).await.success());
        std::fs::remove_file(cluster.site.path("record.log")).unwrap();
    }
}
