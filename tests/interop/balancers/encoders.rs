//! Real ffmpeg behind a balancer, and other clients that must not harm it.

use std::fs;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::join_all;
use tokio::io::AsyncReadExt;
use tokio::time::{sleep, timeout};

use super::{Balancer, Program, Way, in_each_way, with_each_program};
use crate::encoders::{Studio, ffmpeg};
use crate::harness::front::{Front, send_to};
use crate::harness::streams::{Broadcast, Viewer};
use crate::harness::{
    BUCKET, Cluster, MIB, Request, eventually, expect_failure, shardwright, succeeds,
};

in_each_way!(odd_requests_do_what_they_say_and_harm_no_other_write,);

with_each_program!(ffmpeg_stores_what_it_would_write_to_a_disk,);

/// Publishes HLS at full speed, and waits until the cluster has what ffmpeg writes to a directory.
async fn publish(studio: &Studio, name: &str, options: &[&str]) {
    let dir = studio.cluster.site.path(name);
    fs::create_dir(&dir).unwrap();
    let playlist = format!("{name}/index.m3u8");
    for output in [dir.join("index.m3u8").display().to_string(), studio.url(&playlist)] {
        let mut command = ffmpeg("-i");
        command.arg(&studio.film).args("-c copy -f hls -hls_time 1 -hls_list_size 0".split(' '));
        succeeds(command.args(options).arg(output)).await;
    }
    for file in fs::read_dir(dir).unwrap().map(Result::unwrap) {
        let key = format!("{name}/{}", file.file_name().display());
        eventually(&key, async || {
            ensure!(studio.stored(&key).await.1 == fs::read(file.path())?);
            Ok(())
        })
        .await;
    }
}

async fn publish_in_every_way(studio: &mut Studio) {
    publish(studio, "persistent", &["-http_persistent", "1"]).await;
    publish(studio, "tiny", &["-http_persistent", "1", "-bsf:v", "filter_units=remove_types=1"])
        .await;
    publish_without_persistence(studio).await;
}

async fn publish_without_persistence(studio: &mut Studio) {
    publish(studio, "single", &["-hls_flags", "single_file"]).await;
    publish(studio, "large", &["-hls_segment_options", "muxrate=20M"]).await;
    let conditional = ["-hls_playlist_type", "vod", "-headers", "If-None-Match: *\r\n"];
    publish(studio, "conditional", &conditional).await;
    studio.cluster.pause(&[1]);
    publish(studio, "frozen", &[]).await;
}

async fn ffmpeg_stores_what_it_would_write_to_a_disk(program: Program) {
    let mut studio = Studio::new().await;
    let options = if program == Program::Haproxy { "--largest-segment 2M" } else { "" };
    let balancer = Balancer::start(program, &studio.cluster.site, 3, options).await;
    if program == Program::Haproxy {
        balancer.until_own_front_is_used().await;
    }
    studio.address = balancer.address.clone();
    publish_in_every_way(&mut studio).await;
}

#[tokio::test]
async fn haproxy_carries_ffmpegs_writes_itself_while_its_front_is_down() {
    let mut studio = Studio::new().await;
    let site = &studio.cluster.site;
    let balancer = Balancer::start(Way::HAPROXY_ALONE, site, 3, "--largest-segment 2M").await;
    studio.address = balancer.address.clone();
    publish_without_persistence(&mut studio).await;
}

#[tokio::test]
async fn haproxy_passes_ffmpegs_connections_to_its_front() {
    let mut studio = Studio::new().await;
    let front = Front::start(&studio.cluster.site, "").await;
    let options = format!("--largest-segment 0 --front {}", front.address);
    let balancer = Balancer::start(Program::Haproxy, &studio.cluster.site, 3, &options).await;
    studio.address = balancer.address.clone();
    publish_in_every_way(&mut studio).await;
    assert!(front.figure("stored_writes").await > 0);
}

/// A cluster, and a token for `live/`, which is streamed and open.
pub async fn small_cluster_of(servers: usize) -> (Cluster, String) {
    let cluster = Cluster::new(servers).await;
    let run = async |words: String| {
        succeeds(shardwright(&words).arg("--cluster").arg(cluster.site.dir())).await
    };
    run(format!("bucket open {BUCKET} --prefix live/")).await;
    run(format!("bucket stream {BUCKET} live/")).await;
    let token = run(format!("token create --bucket {BUCKET} --prefix live/")).await;
    (cluster, token.trim().into())
}

pub async fn answer_to(address: &str, request: &str) -> String {
    let mut answer = String::new();
    _ = send_to(address, request.as_bytes()).await.read_to_string(&mut answer).await;
    answer
}

async fn odd_requests_do_what_they_say_and_harm_no_other_write(way: Way) {
    let (cluster, token) = small_cluster_of(1).await;
    let balancer = Balancer::start(way, &cluster.site, 1, "").await;
    let bearer = format!("Authorization: Bearer {token}");
    let url = |number: usize| balancer.url(&format!("/{BUCKET}/live/{number}.ts"));
    let stranger = async {
        let rest = "Host: h\r\nAuthorization: Bearer x\r\nConnection: close\r\nContent-Length: 1";
        loop {
            answer_to(&balancer.address, &format!("PUT *x HTTP/1.1\r\n{rest}\r\n\r\nx")).await;
            sleep(Duration::from_millis(10)).await;
        }
    };
    let encoders = join_all((0..4).map(async |number| {
        for _ in 0..5 {
            let put = way.request("PUT", &url(number)).header(&bearer);
            assert_eq!(put.chunked(vec![7; 2 * MIB]).send().await.0, 200);
        }
    }));
    tokio::select! {
        _ = encoders => {}
        () = stranger => {}
    }

    let mut curl = Command::new("curl");
    curl.args(["--noproxy", "*", "--http2", "-X", "DELETE", "-w", "%{http_code}", "-H", &bearer]);
    assert_eq!(succeeds(curl.arg(url(0))).await, "204");
    assert!(cluster.client().head(BUCKET, "live/0.ts").await.unwrap().is_none());
}

#[tokio::test]
async fn a_viewer_in_http_1_0_gets_only_stored_values() {
    let (cluster, token) = small_cluster_of(1).await;
    for (program, place) in [(Program::Haproxy, 1), (Program::Nginx, 2)] {
        let balancer = Balancer::start(program, &cluster.site, place, "").await;
        let key = format!("live/{place}.m4s");
        let mut upload = Broadcast::begin(cluster.endpoint(0), &token, &key, "").await;
        upload.send(b"one").await;
        let url = balancer.url(&format!("/{BUCKET}/{key}"));
        let viewer = Viewer::following(Request::get(&url)).await;
        assert_eq!(viewer.header("x-accel-buffering"), Some("no"));

        let get = format!("GET /{BUCKET}/{key} HTTP/1.0\r\nHost: h\r\n\r\n");
        assert_eq!(&answer_to(&balancer.address, &get).await[9..12], "404");
        assert_eq!(upload.finish().await, 200);
        assert!(answer_to(&balancer.address, &get).await.ends_with("\r\n\r\none"));
    }
}

#[tokio::test]
async fn a_read_of_any_object_leaves_a_frozen_server() {
    let (mut cluster, _) = small_cluster_of(3).await;
    for (program, place) in [(Program::Haproxy, 3), (Program::Nginx, 4)] {
        cluster.recovered().await;
        let balancer = Balancer::start(program, &cluster.site, place, "--largest-segment 0").await;
        cluster.pause(&[1]);
        let read = |number| Request::get(&balancer.url(&format!("/{BUCKET}/live/{number}"))).send();
        let verdict = timeout(Duration::from_secs(8), join_all((0..30).map(read))).await;
        let verdict = verdict.map(drop).context("reads are waiting");
        expect_failure("balancer-holds-reads-at-frozen-server", "reads are waiting", verdict);
        cluster.resume(&[1]);
    }
}

#[tokio::test]
async fn haproxy_takes_an_upload_that_lasts_over_a_minute() {
    let (cluster, token) = small_cluster_of(1).await;
    let balancer = Balancer::start(Program::Haproxy, &cluster.site, 1, "").await;
    balancer.until_own_front_is_used().await;
    let record = async |way: Way| {
        let key = format!("live/show-{}.ts", way.closes);
        let mut upload = Broadcast::begin(&balancer.address, &token, &key, way.header_line()).await;
        for _ in 0..63 {
            upload.send(b"x").await;
            sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(upload.finish().await, 200);
        let stored = cluster.client().get(BUCKET, &key).await.unwrap().unwrap();
        assert_eq!(stored.bytes.len(), 63);
    };
    join_all([Way::closing(Program::Haproxy), Way::kept_alive(Program::Haproxy)].map(record)).await;
}
