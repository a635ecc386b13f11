//! Live streams are never taken for an import, however large, close together or distant their writes.
//!
//! A test must not depend on the machine's speed. So a stream's pace is measured by the number of
//! playlists that another client writes meanwhile, one after another.

use std::fs;

use futures::future::join_all;
use shardwright_client::{Config, SingleClient};

use crate::harness::monitoring::{total, watch};
use crate::harness::{BUCKET, Cluster, MIB, Request, Shim, Value, fails, shardwright, succeeds};

const MB: usize = 1_000_000;

/// A cluster whose round trips take longer than any write should queue.
///
/// Nothing else may delay its writes. A gateway rightly holds writes back once a disk has stalled.
async fn distant_cluster() -> Cluster {
    let mut cluster = Cluster::formatted(3).await;
    for id in cluster.all() {
        let text = fs::read_to_string(cluster.config(id)).unwrap();
        let mut config: toml::Table = text.parse().unwrap();
        config.insert("delay_ms".into(), 100.0.into());
        fs::write(cluster.config(id), config.to_string()).unwrap();
    }
    Shim::open_with_steady_syncs(&mut cluster).await;
    cluster
}

async fn put(server: &SingleClient, bytes: usize) {
    server.put(BUCKET, "segment", Value::fresh(bytes).bytes()).await.unwrap();
}

/// Has each of some connections to server 0 carry `count` segments back to back. Returns how many
/// playlists were written meanwhile.
async fn playlists_during(
    cluster: &Cluster,
    connections: usize,
    count: usize,
    bytes: usize,
) -> usize {
    let (server, mut playlists) = (cluster.at(0), 0);
    let segment = Value::fresh(bytes).bytes();
    let send_segments = async |_| {
        let server = cluster.at(0);
        for _ in 0..count {
            server.put(BUCKET, "segment", segment.clone()).await.unwrap();
        }
    };
    let write_playlists = async {
        loop {
            server.put(BUCKET, "playlist", "#EXTM3U").await.unwrap();
            playlists += 1;
        }
    };
    tokio::select! {
        _ = join_all((0..connections).map(send_segments)) => {}
        () = write_playlists => unreachable!("the playlists never end"),
    }
    println!("{playlists} playlists were written during {count} segments of {bytes} bytes");
    playlists
}

/// The bytes that server 0 has taken in as live, and as bulk.
async fn admitted(cluster: &Cluster) -> [usize; 2] {
    let of = async |class| {
        total(cluster, &[0], &format!("admitted_bytes_total{{class=\"{class}\"}}")).await as usize
    };
    [of("live").await, of("bulk").await]
}

async fn assert_all_were_live_and_none_waited(cluster: &Cluster) {
    assert_eq!(admitted(cluster).await[1], 0);
    assert_eq!(total(cluster, &[0], "held_back_bytes_total{class=\"live\"}").await, 0);
}

/// How much some writes add to those two counts.
async fn admitted_by(cluster: &Cluster, writes: impl Future<Output = ()>) -> [usize; 2] {
    let before = admitted(cluster).await;
    writes.await;
    let after = admitted(cluster).await;
    [after[0] - before[0], after[1] - before[1]]
}

async fn put_part(server: &SingleClient, bytes: usize) {
    let upload = server.begin_upload(BUCKET, "film", None).await.unwrap();
    server.put_part(&upload, 1, Value::fresh(bytes).bytes()).await.unwrap();
}

fn request(cluster: &Cluster, key: &str) -> Request {
    Request::new("PUT", &format!("http://{}/{BUCKET}/{key}", cluster.endpoint(0)))
}

async fn copy_segment(cluster: &Cluster, key: &Config) {
    let copy = request(cluster, "copy").header(&format!("x-amz-copy-source: {BUCKET}/segment"));
    let (status, answer) = copy.signed(key).send().await;
    assert!(status == 200 && answer.contains("<CopyObjectResult"), "{answer}");
}

/// Sends a value without declaring its length, as ffmpeg does.
async fn stream(cluster: &Cluster, token: &str, bytes: usize) {
    let put = request(cluster, "live/0.ts").header(&format!("authorization: Bearer {token}"));
    let (status, answer) = put.chunked(Value::fresh(bytes).bytes()).send().await;
    assert_eq!(status, 200, "{answer}");
}

async fn run(cluster: &Cluster, arguments: &str) -> String {
    succeeds(shardwright(arguments).arg("--cluster").arg(cluster.site.dir())).await.trim().into()
}

async fn key_of_class(cluster: &Cluster, class: &str) -> Config {
    let printed = run(cluster, &format!("key create --right write --class {class}")).await;
    let mut values = printed.lines().map(|line| line.split_once('=').unwrap().1.to_owned());
    let (access_key, secret_key) = (values.next().unwrap(), values.next().unwrap());
    Config { access_key, secret_key, ..cluster.credentials() }
}

#[tokio::test]
async fn large_segments_keep_pace_on_a_long_network() {
    let cluster = distant_cluster().await;
    for bytes in [6 * MB, 16 * MB] {
        assert!(playlists_during(&cluster, 1, 12, bytes).await < 4 * 12);
    }
    assert_all_were_live_and_none_waited(&cluster).await;
}

/// A proxy that keeps its connections alive puts 24 encoders' segments on four of them.
#[tokio::test]
async fn segments_that_come_back_to_back_through_a_proxy_keep_pace() {
    let cluster = distant_cluster().await;
    assert!(playlists_during(&cluster, 4, 30, MB).await < 2 * 30);
    assert_all_were_live_and_none_waited(&cluster).await;
}

#[tokio::test]
async fn an_import_that_runs_alone_never_pauses() {
    let cluster = distant_cluster().await;
    let server = cluster.at(0);
    join_all((0..8).map(|_| put(&server, 32 * MB))).await;
    assert_eq!(admitted(&cluster).await, [0, 8 * 32 * MB]);
    let metrics = watch(&cluster, 0, "metrics").await;
    assert!(metrics.contains("\nshardwright_bulk_pause_seconds_total 0\n"), "{metrics}");
}

#[tokio::test]
async fn without_a_declaration_a_writes_kind_and_size_decide_its_class() {
    let cluster = &Cluster::new(3).await;
    let (server, founder) = (&cluster.at(0), &cluster.credentials());
    let token = &run(cluster, "token create --bucket test --prefix live/").await;
    assert_eq!(admitted_by(cluster, put(server, 16 * MIB + 1)).await, [0, 16 * MIB + 1]);
    assert_eq!(admitted_by(cluster, put(server, 16 * MIB)).await, [16 * MIB, 0]);
    assert_eq!(admitted_by(cluster, copy_segment(cluster, founder)).await, [0, 16 * MIB]);
    assert_eq!(admitted_by(cluster, put(server, 1000)).await, [1000, 0]);
    assert_eq!(admitted_by(cluster, copy_segment(cluster, founder)).await, [1000, 0]);
    assert_eq!(admitted_by(cluster, put_part(server, 5 * MIB)).await, [0, 5 * MIB]);
    assert_eq!(admitted_by(cluster, stream(cluster, token, 16 * MIB)).await, [16 * MIB, 0]);
    assert_eq!(admitted_by(cluster, stream(cluster, token, 22 * MIB)).await, [16 * MIB, 6 * MIB]);
}

#[tokio::test]
async fn a_keys_or_a_tokens_class_holds_for_all_its_writes_and_outlasts_a_restart() {
    let mut cluster = Cluster::new(3).await;
    let (live, bulk) = (key_of_class(&cluster, "live").await, key_of_class(&cluster, "bulk").await);
    let token = &run(&cluster, "token create --bucket test --prefix live/ --class live").await;
    let mut reader = shardwright("key create --right read --class live");
    let complaint = fails(reader.arg("--cluster").arg(cluster.site.dir())).await;
    assert!(complaint.contains("a class is for writes"), "{complaint}");
    cluster.kill(&cluster.all());
    cluster.start(&cluster.all());
    cluster.serving().await;

    let cluster = &cluster;
    let listing = run(cluster, "key list").await;
    for (key, class) in [(&live, " live "), (&bulk, " bulk ")] {
        let line = listing.lines().find(|line| line.starts_with(&key.access_key)).unwrap();
        assert!(line.contains(class), "{listing}");
    }
    assert!(run(cluster, "token list --json").await.contains(r#""class": "live""#));

    let [encoder, importer] =
        [&live, &bulk].map(|key| SingleClient::single(cluster.endpoint(0), key).unwrap());
    assert_eq!(admitted_by(cluster, put(&importer, 1000)).await, [0, 1000]);
    assert_eq!(admitted_by(cluster, put(&encoder, 20 * MIB)).await, [20 * MIB, 0]);
    assert_eq!(admitted_by(cluster, copy_segment(cluster, &live)).await, [20 * MIB, 0]);
    assert_eq!(admitted_by(cluster, put_part(&encoder, 5 * MIB)).await, [5 * MIB, 0]);
    assert_eq!(admitted_by(cluster, stream(cluster, token, 20 * MIB)).await, [20 * MIB, 0]);
}

#[tokio::test]
async fn a_copied_part_is_bulk_however_small() {
    let cluster = &Cluster::new(1).await;
    cluster.client().put(BUCKET, "segment", vec![7; 10_000]).await.unwrap();
    let upload = cluster.client().begin_upload(BUCKET, "film", None).await.unwrap().upload_id;
    let copy = async {
        let part = request(cluster, &format!("film?partNumber=1&uploadId={upload}"));
        let copy = part.header(&format!("x-amz-copy-source: {BUCKET}/segment"));
        let (status, answer) = copy.signed(&cluster.credentials()).send().await;
        assert!(status == 200 && answer.contains("<CopyPartResult"), "{answer}");
    };
    assert_eq!(admitted_by(cluster, copy).await, [0, 10_000]);
}
