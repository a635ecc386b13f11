//! Sets join and leave a cluster that is under load, while servers crash.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::ensure;
use md5::{Digest, Md5};
use shardwright_client::{Download, Phase, Status};

use super::{FAULTS, MIX, SERVERS, Scene};
use crate::faults::{some_of, wait_ms};
use crate::harness::{BUCKET, Cluster, KIB, MIB, UNCACHED, eventually, files};
use crate::history::Name;

/// Far more than the sockets and the server's read-ahead buffers can hold together.
const LONG_BYTES: usize = 96 * MIB;

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_set_added_under_load_and_faults_takes_writes_and_no_data_moves() {
    let mut cluster = Cluster::formatted_sets(2, SERVERS).await;
    cluster.tune(&cluster.all(), &UNCACHED);
    cluster.open().await;
    let (added, mut old) = (cluster.add_set().await, Vec::new());
    cluster.tune(&added, &UNCACHED);
    let mut scene = Scene::of(cluster);
    for server in scene.cluster.running() {
        old.push(scene.put(server, 500 * KIB).await);
    }
    let before = scene.bytes_by_set().await;
    assert_eq!(before.len(), 2, "a set counts only once its servers have started");

    // The leader dies as the set is added, and the set begins with a bare majority.
    let traffic = scene.traffic(MIX).await;
    let mut absent = scene.cluster.minorities(&[]).await;
    scene.cluster.start(&added[FAULTS..]);
    wait_ms(0..300).await;
    scene.cluster.kill(&absent);
    scene.all_serve(&scene.cluster.running()).await;
    let holds_values = |status: &Status| status.sets.get(2).is_some_and(|set| set.live_bytes > 0);
    scene.cluster.until(scene.one_of(0), "the new set to hold values", holds_values).await;
    for name in &old {
        scene.read(scene.one_of(2), name).await;
    }

    absent.extend(&added[..FAULTS]);
    scene.cluster.start(&absent);
    scene.all_serve(&scene.cluster.all()).await;
    traffic.finish().await;
    scene.conclude().await;
    scene.delete_all_but(&old).await;
    scene.cluster.settled().await;
    assert_eq!(scene.bytes_by_set().await, [before[0], before[1], 0]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_set_is_drained_under_load_crashes_and_long_downloads_and_its_servers_exit() {
    let mut scene = Scene::new(&[&UNCACHED[..], &[("pack_bytes", MIB)]].concat()).await;
    scene.cluster.settled().await;
    let leaving = scene.cluster.set(1);
    let Name::Key(long) = scene.put(leaving[0], LONG_BYTES).await else { unreachable!() };
    for &server in leaving.iter().cycle().take(2000) {
        scene.put(server, 100 * KIB).await;
    }
    assert!(scene.bytes_by_set().await[1] > LONG_BYTES as u64 / 2);
    let traffic = scene.traffic(MIX).await;

    let (reader, is_removed) = (scene.cluster.at(scene.one_of(2)), AtomicBool::new(false));
    let download = reader.download(BUCKET, &long, None).await.unwrap().unwrap();
    let drain = async {
        drain_through_crashes(&mut scene, &leaving).await;
        is_removed.store(true, Ordering::Relaxed);
    };
    tokio::join!(drain, read_slowly(download, &is_removed));

    scene.all_serve(&scene.cluster.running()).await;
    traffic.finish().await;
    let status = scene.cluster.settled().await;
    let gone = &status.sets[1];
    assert_eq!((gone.phase, gone.live_bytes, gone.packs), (Phase::Removed, 0, 0));
    assert!(status.nodes.iter().all(|node| node.set != 1));
    // Values that were moved must survive as many failures as those that were written.
    let doomed = scene.cluster.minorities(&[]).await;
    scene.cluster.kill(&doomed);
    scene.check().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn the_first_set_is_drained_under_load_and_crashes_and_goes_on_voting() {
    let mut scene = Scene::new(&UNCACHED).await;
    scene.cluster.settled().await;
    let voters = scene.cluster.set(0);
    for &server in voters.iter().cycle().take(50) {
        scene.put(server, 500 * KIB).await;
    }
    let traffic = scene.traffic(MIX).await;
    let crashing = scene.cluster.leader_and_others(FAULTS).await;
    scene.cluster.client().drain_set(0).await.unwrap();
    wait_ms(0..1500).await;
    scene.cluster.kill(&crashing);
    scene.cluster.start(&crashing);
    scene.all_serve(&scene.cluster.all()).await;
    traffic.finish().await;

    scene.put(voters[0], 500 * KIB).await;
    let status = scene.cluster.settled().await;
    assert_eq!((status.sets[0].phase, status.sets[0].packs), (Phase::Voting, 0));
    for &voter in &voters {
        let share_bytes = files::allocated_bytes(&scene.cluster.data_dir(voter).join("shares"));
        assert!(share_bytes < 2 * MIB as u64, "voter {voter} keeps {share_bytes} bytes of shares");
    }
    let doomed = scene.cluster.minorities(&[]).await;
    scene.cluster.kill(&doomed);
    scene.check().await;
}

/// Two of the set's servers and the leader crash once values have begun to move. One of the two
/// comes back only when its set has gone.
async fn drain_through_crashes(scene: &mut Scene, leaving: &[usize]) {
    let (full_bytes, leader) = (scene.bytes_by_set().await[1], scene.cluster.leader().await);
    let crashing = [some_of(leaving, FAULTS), vec![leader]].concat();
    let onlooker = scene.cluster.at(scene.one_of(2));
    scene.cluster.client().drain_set(1).await.unwrap();
    eventually("values to move", async || {
        ensure!(onlooker.status().await?.sets[1].live_bytes + (2 * MIB as u64) < full_bytes);
        Ok(())
    })
    .await;
    scene.cluster.kill(&crashing);
    scene.cluster.start(&crashing[1..]);

    for mut server in scene.cluster.release(&scene.cluster.running_in(1)) {
        let exit = server.exit().await;
        assert!(exit.success(), "a drained server ended with {exit}");
    }
    scene.cluster.start(&crashing[..1]);
    assert!(scene.cluster.exit(crashing[0]).await.success());
}

/// Reads just enough to keep a download alive until the set has gone, and then the rest.
async fn read_slowly(mut download: Download, is_removed: &AtomicBool) {
    let (mut md5, mut read_bytes) = (Md5::new(), 0);
    while let Some(chunk) = download.chunk().await.expect("the download was cut short") {
        md5.update(&chunk);
        read_bytes += chunk.len();
        if !is_removed.load(Ordering::Relaxed) {
            assert!(read_bytes < LONG_BYTES / 2, "the download has outrun the drain");
            tokio::time::sleep(Duration::from_micros(4 * chunk.len() as u64)).await;
        }
    }
    assert_eq!(read_bytes, LONG_BYTES);
    let digest = u128::from_be_bytes(md5.finalize().into());
    assert_eq!(format!("{digest:032x}"), download.info.etag);
}
