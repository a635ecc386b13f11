//! New packs avoid a set that is degraded or full.

use std::time::Duration;

use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::{FAULTS, SERVERS, SETS, Scene};
use crate::bad_input::signed_put;
use crate::harness::monitoring::total;
use crate::harness::{BUCKET, Cluster, KIB, MIB, Value, Values};

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn new_packs_avoid_a_degraded_set_until_its_servers_are_back() {
    let mut scene = Scene::new(&[]).await;
    // The first set is no exception, though its servers are the voters.
    for set in [1, 0] {
        scene.put_in(set, 64 * KIB).await;
        let away = &scene.cluster.set(set)[..FAULTS];
        scene.cluster.kill(away);
        for server in scene.cluster.running_in(set) {
            scene.await_guest(server, 64 * KIB).await;
            for len in [1, 64 * KIB, 5 * MIB] {
                assert_ne!(scene.put_and_locate(server, len).await.1, set);
            }
        }
        scene.cluster.start(away);
        scene.cluster.settled().await;
        scene.put_in(set, 64 * KIB).await;
    }
    scene.conclude().await;
}

/// The guest's session commits nothing for longer than a dead guest's session would be kept open.
#[tokio::test]
async fn a_guest_is_not_fenced_in_the_middle_of_a_slow_upload() {
    const SECONDS: usize = 20;
    let mut scene = Scene::new(&[("pack_bytes", 32 * KIB)]).await;
    scene.cluster.kill(&[1, 2]);
    let value = Value::fresh(SECONDS * 100 * KIB);
    let request = signed_put(&scene.cluster, value).await;
    scene.await_guest(0, KIB).await;

    assert_eq!(put_slowly(scene.cluster.endpoint(0), &request, SECONDS).await, "HTTP/1.1 200");
    assert!(scene.bytes_by_set().await[1..].iter().any(|&bytes| bytes >= value.len as u64));
}

/// Each upload takes a batch number when it begins, and none ends before a dead guest would be fenced.
#[tokio::test]
async fn a_guest_is_not_fenced_while_slow_uploads_keep_beginning() {
    const SECONDS: usize = 20;
    let mut cluster = Cluster::formatted_sets(2, 3).await;
    cluster.tune(&cluster.all(), &[("pack_bytes", 32 * KIB)]);
    cluster.open().await;
    cluster.client().drain_set(0).await.unwrap();
    let request = signed_put(&cluster, Value::fresh(SECONDS * 40 * KIB)).await;
    let upload = async |delay_s| {
        tokio::time::sleep(Duration::from_secs(delay_s as u64)).await;
        put_slowly(cluster.endpoint(0), &request, SECONDS).await
    };
    assert_eq!(join_all((0..SECONDS).map(upload)).await, ["HTTP/1.1 200"; SECONDS]);
}

#[tokio::test]
async fn a_drain_waits_for_an_upload_that_has_begun_in_its_set() {
    const SECONDS: usize = 10;
    let mut cluster = Cluster::formatted_sets(2, 3).await;
    cluster.tune(&cluster.all(), &[("pack_bytes", 32 * KIB)]);
    cluster.open().await;
    cluster.client().drain_set(0).await.unwrap();
    let request = signed_put(&cluster, Value::fresh(SECONDS * 40 * KIB)).await;
    let drain = async {
        // A gateway that is slow to hear of the first drain keeps the value, and then nothing shows.
        for _ in 0..50 {
            if total(&cluster, &[0], "guest_packs_total").await > 0 {
                cluster.client().keep_set(0).await.unwrap();
                return cluster.client().drain_set(1).await.unwrap();
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let (answer, ()) = tokio::join!(put_slowly(cluster.endpoint(0), &request, SECONDS), drain);
    assert_eq!(answer, "HTTP/1.1 200");
}

/// Sends a request in equal parts, one each second, and returns the start of the answer.
async fn put_slowly(endpoint: &str, request: &[u8], seconds: usize) -> String {
    let mut socket = TcpStream::connect(endpoint).await.unwrap();
    for part in request.chunks(request.len().div_ceil(seconds)) {
        socket.write_all(part).await.unwrap();
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    let mut status_line = [0; 12];
    socket.read_exact(&mut status_line).await.unwrap();
    String::from_utf8_lossy(&status_line).into()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn values_are_refused_for_lack_of_space_only_when_every_set_is_full() {
    const CAPACITY: usize = 8 * MIB;
    let mut cluster = Cluster::formatted_sets(SETS, SERVERS).await;
    cluster.tune(&cluster.all(), &[("capacity_bytes", CAPACITY)]);
    cluster.open().await;
    // All writes go through one server, whose own set is the first to fill.
    let client = cluster.client_of(&[SERVERS]);
    for round in 0..2 {
        let mut values = Values::default();
        let error = loop {
            assert!(values.live_bytes() < (SETS * SERVERS * CAPACITY) as u64, "it never fills");
            let (key, value) = (format!("{round}/{}", values.live_bytes()), Value::fresh(MIB / 4));
            match client.put(BUCKET, &key, value.bytes()).await {
                Ok(_) => values.acknowledged(&key, Some(value)),
                Err(error) => {
                    values.acknowledged(&key, None);
                    break error;
                }
            }
        };
        assert_eq!(error.status(), Some(507), "{error}");
        // The bound allows for a busy machine, on which each share may have been as large as its
        // pack.
        let (least_bytes, sets) = (CAPACITY as u64 * 3 / 4, client.status().await.unwrap().sets);
        assert!(sets.iter().all(|set| set.live_bytes >= least_bytes), "507 with {sets:?}");
        values.check(&cluster.client()).await;

        values.delete_all(&client).await;
        values.check(&client).await;
        cluster
            .until(0, "room", |status| status.settled && status.nodes.iter().all(|node| !node.full))
            .await;
    }
}
