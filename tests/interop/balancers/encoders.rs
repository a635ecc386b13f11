//! Real ffmpeg behind a front, its refusal by a balancer, and other clients that must not harm it.

use std::fs;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};

use super::{Balancer, Program, with_each_program};
use crate::encoders::{Studio, ffmpeg};
use crate::harness::front::send_to;
use crate::harness::streams::{Broadcast, Viewer};
use crate::harness::{
    BUCKET, Cluster, MIB, Request, eventually, expect_failure, fails, shardwright, succeeds,
};

with_each_program!(odd_requests_do_what_they_say_and_harm_no_other_write,);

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

#[tokio::test]
async fn ffmpeg_stores_through_a_front_what_it_would_write_to_a_disk() {
    let studio = &mut Studio::new().await;
    let front = Balancer::start(Program::Front, &studio.cluster.site, 3, "").await;
    studio.address = front.address.clone();
    publish(studio, "tiny", &["-bsf:v", "filter_units=remove_types=1"]).await;
    publish(studio, "single", &["-hls_flags", "single_file"]).await;
    publish(studio, "large", &["-hls_segment_options", "muxrate=20M"]).await;
    let conditional = ["-hls_playlist_type", "vod", "-headers", "If-None-Match: *\r\n"];
    publish(studio, "conditional", &conditional).await;
    studio.cluster.pause(&[1]);
    publish(studio, "frozen", &[]).await;
}

#[tokio::test]
async fn a_balancer_refuses_a_tokens_write_with_a_message_and_passes_its_reads_and_presigned_writes()
 {
    let mut studio = Studio::new().await;
    let (client, key) = (studio.cluster.client(), studio.cluster.credentials());
    for (program, place) in [(Program::Haproxy, 3), (Program::Nginx, 4)] {
        let balancer = Balancer::start(program, &studio.cluster.site, place, "").await;
        let url = balancer.url(&format!("/{BUCKET}/live/key"));
        let presigned = Request::new("PUT", &url).presigned(&key, Duration::from_secs(600));
        assert_eq!(Request::new("PUT", &presigned).chunked("kept").send().await.0, 200);

        let (token, film) = (&studio.token, format!("@{}", studio.film.display()));
        let (lower, user) = (format!("authorization: bEARER  {token}"), format!("any:{token}"));
        let tabbed = format!("Authorization:\tBearer {token}");
        for credential in
            [&["--oauth2-bearer", token][..], &["-H", &lower], &["-H", &tabbed], &["-u", &user]]
        {
            let curl = async |words: &[&str]| {
                let mut curl = Command::new("curl");
                succeeds(
                    curl.args(["--noproxy", "*", "-w", " %{http_code}"])
                        .args(credential)
                        .args(words),
                )
                .await
            };
            assert_eq!(curl(&[&url]).await, "kept 200");
            for words in [
                &["-X", "PUT", "--data-binary", &film, &url][..],
                &["-X", "PUT", "-d", "x", &format!("{url}?tagging")],
                &["-d", "x", &url],
                &["-d", "x", &format!("{url}?uploads")],
                &["-X", "DELETE", &url],
            ] {
                let answer = curl(words).await;
                assert!(
                    answer.ends_with(" 403") && answer.contains("shardwright front"),
                    "{answer}"
                );
            }
        }
        balancer.until_logged("/live/key").await;
        let form = Request::new("POST", &balancer.url(&format!("/{BUCKET}")));
        let form = form.header("Content-Type: multipart/form-data; boundary=b").chunked("--b--");
        assert!(form.send().await.1.contains("MalformedPOSTRequest"), "a form reaches a server");

        // With the token in its URL, ffmpeg begins with no credential, and reads that answer.
        studio.address = balancer.address.clone();
        let mut publish = ffmpeg("-i");
        publish.arg(&studio.film).args(["-c", "copy", &studio.url("index.m3u8")]);
        assert!(fails(&mut publish).await.contains("403"));
    }
    assert_eq!(client.list_all(BUCKET, "").await.unwrap().len(), 1);
    assert_eq!(client.get(BUCKET, "live/key").await.unwrap().unwrap().bytes, "kept");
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

async fn odd_requests_do_what_they_say_and_harm_no_other_write(program: Program) {
    let (cluster, token) = small_cluster_of(1).await;
    let balancer = Balancer::start(program, &cluster.site, 1, "").await;
    let (bearer, key) = (format!("Authorization: Bearer {token}"), cluster.credentials());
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
            let put = Request::new("PUT", &url(number));
            let put =
                if program == Program::Front { put.header(&bearer) } else { put.signed(&key) };
            assert_eq!(put.chunked(vec![7; 2 * MIB]).send().await.0, 200);
        }
    }));
    tokio::select! {
        _ = encoders => {}
        () = stranger => {}
    }

    let mut curl = Command::new("curl");
    curl.args(["--noproxy", "*", "--http2", "-X", "DELETE", "-w", "%{http_code}"]);
    let delete = Request::new("DELETE", &url(0)).presigned(&key, Duration::from_secs(600));
    assert_eq!(succeeds(curl.arg(delete)).await, "204");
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
        let balancer = Balancer::start(program, &cluster.site, place, "").await;
        cluster.pause(&[1]);
        let read = |number| Request::get(&balancer.url(&format!("/{BUCKET}/live/{number}"))).send();
        let verdict = timeout(Duration::from_secs(8), join_all((0..30).map(read))).await;
        let verdict = verdict.map(drop).context("reads are waiting");
        expect_failure("balancer-holds-reads-at-frozen-server", "reads are waiting", verdict);
        cluster.resume(&[1]);
    }
}

#[tokio::test]
async fn each_program_takes_an_upload_that_lasts_over_a_minute() {
    const BYTES: usize = 63;
    let (cluster, _) = small_cluster_of(1).await;
    let mut balancers = Vec::new();
    for (program, place) in [(Program::Haproxy, 1), (Program::Nginx, 2), (Program::Front, 3)] {
        balancers.push(Balancer::start(program, &cluster.site, place, "").await);
    }
    let record = async |balancer: &Balancer| {
        let key = balancer.address.replace(':', "-");
        let put = Request::new("PUT", &balancer.url(&format!("/{BUCKET}/{key}")));
        let head = put.signed(&cluster.credentials()).head(BYTES);
        let mut upload = send_to(&balancer.address, head.as_bytes()).await;
        for _ in 0..BYTES {
            sleep(Duration::from_secs(1)).await;
            upload.write_all(b"x").await.unwrap();
        }
        let mut answer = String::new();
        upload.read_to_string(&mut answer).await.unwrap();
        assert!(answer.starts_with("HTTP/1.1 200"), "{answer}");
        assert_eq!(cluster.client().get(BUCKET, &key).await.unwrap().unwrap().bytes.len(), BYTES);
    };
    join_all(balancers.iter().map(record)).await;
}
