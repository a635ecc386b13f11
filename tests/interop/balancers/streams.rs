//! Segments that are read while they are being put, with a balancer on both paths.

use anyhow::Context;
use shardwright_api::Refusal;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};

use super::{Balancer, Program, Way, with_each_program};
use crate::harness::front::{Front, ffmpegs_put, send_to};
use crate::harness::streams::{Broadcast, Viewer};
use crate::harness::{BUCKET, Clocks, Cluster, MIB, Request, eventually, shardwright, succeeds};

with_each_program!(chunks_pass_at_once_both_ways_and_only_a_commit_ends_a_viewer_cleanly);

async fn chunks_pass_at_once_both_ways_and_only_a_commit_ends_a_viewer_cleanly(program: Program) {
    let mut cluster = Cluster::new(3).await;
    let run = async |words: &str, last: &str| {
        succeeds(shardwright(words).arg(last).arg("--cluster").arg(cluster.site.dir())).await
    };
    run("bucket open", BUCKET).await;
    for prefix in ["live.1/", "odd \"'; #$x{s}\\ é/", &"é".repeat(512)] {
        run(&format!("bucket stream {BUCKET}"), prefix).await;
    }
    let token = run(&format!("token create --bucket {BUCKET} --prefix"), "live.1/").await;
    for id in cluster.all() {
        eventually("a current catalog", async || Ok(cluster.at(id).buckets().await?)).await;
    }
    let mut front = None;
    if program != Program::Front {
        front = Some(Front::start(&cluster.site, "").await);
    }
    let options = front.as_ref().map_or(String::new(), |it| format!("--front {}", it.address));
    let balancer = Balancer::start(program, &cluster.site, 3, &options).await;
    let begin = async |key: &str| {
        let mut put = Broadcast::begin(&balancer.address, token.trim(), key, "").await;
        put.send(b"one").await;
        let url = balancer.url(&format!("/{BUCKET}/{key}"));
        let mut viewer = Viewer::following(Request::get(&url)).await;
        viewer.receives(b"one").await;
        put.send(b"two").await;
        viewer.receives(b"two").await;
        (put, viewer)
    };

    // ffmpeg hangs up after its last byte.
    let (mut put, viewer) = begin("live.1/1.m4s").await;
    put.send(b"three").await;
    put.send(b"").await;
    drop(put);
    viewer.ends_with(b"three").await;

    let (put, viewer) = begin("live.1/2.m4s").await;
    drop(put);
    viewer.breaks_within(b"").await;

    // A segment that states its length is kept, so it outlives whichever server would have had it.
    let put = Request::new("PUT", &balancer.url(&format!("/{BUCKET}/live.1/3.m4s")));
    let start = put.header(&format!("Authorization: Bearer {}", token.trim())).head(6) + "one";
    let mut put = send_to(&balancer.address, start.as_bytes()).await;
    let chunked = format!(
        "PUT /{BUCKET}/live.1/5.m4s HTTP/1.1\r\nHost: {}\r\nAuthorization: Bearer {}\r\n\
         Transfer-Encoding: chunked\r\n\r\n3\r\none\r\n",
        balancer.address,
        token.trim()
    );
    let mut chunked = send_to(&balancer.address, chunked.as_bytes()).await;
    begin("live.1/4.m4s").await;
    cluster.kill(&cluster.all());
    cluster.start(&cluster.all());
    cluster.recovered().await;
    finds_a_server(&balancer, &format!("/{BUCKET}/live.1/1.m4s")).await;
    put.write_all(b"two").await.unwrap();
    let mut status = [0; 12];
    put.read_exact(&mut status).await.unwrap();
    assert_eq!(String::from_utf8_lossy(&status[9..]), "200");

    chunked.write_all(b"0\r\n\r\n").await.unwrap();
    chunked.read_exact(&mut status).await.unwrap();
    assert_eq!(String::from_utf8_lossy(&status[9..]), "200");
    assert_eq!(cluster.client().get(BUCKET, "live.1/5.m4s").await.unwrap().unwrap().bytes, "one");
}

#[tokio::test]
async fn a_streamed_upload_outlives_its_server_with_no_front_or_a_dead_one() {
    let mut cluster = Cluster::new(1).await;
    let dir = cluster.site.dir().to_owned();
    let run = async |words: String| succeeds(shardwright(&words).arg("--cluster").arg(&dir)).await;
    run(format!("bucket stream {BUCKET} live/")).await;
    let token = run(format!("token create --bucket {BUCKET} --prefix live/")).await;
    let dead = format!("--front 127.0.0.1:{}", cluster.site.more_ports(3, 1));
    // Each balancer gets another port, since the last one's workers may still be dying.
    let mut places = 2..;
    for program in [Program::Haproxy, Program::Nginx] {
        for (options, place) in ["", &dead].into_iter().zip(&mut places) {
            let balancer = Balancer::start(program, &cluster.site, place, options).await;
            let ways = [Way::closing(program), Way::kept_alive(program)];
            for (way, is_killed) in ways.into_iter().flat_map(|way| [(way, false), (way, true)]) {
                let key = format!("live/{place}-{}-{is_killed}.m4s", way.closes);
                let mut put =
                    Broadcast::begin(&balancer.address, token.trim(), &key, way.header_line())
                        .await;
                put.send(b"one").await;
                if is_killed {
                    cluster.kill(&[0]);
                    cluster.start(&[0]);
                    cluster.recovered().await;
                }
                finds_a_server(&balancer, "/shardwright/health").await;
                put.send(b"two").await;
                put.send(b"").await;
                let read = async || {
                    Ok(cluster.client().get(BUCKET, &key).await?.context("it is missing")?.bytes)
                };
                assert_eq!(eventually("the segment", read).await, "onetwo");
            }
            // ffmpeg would not see that its connection has been closed, and would lose its next segment.
            let put = ffmpegs_put(token.trim(), "persistent.m4s", b"one");
            let mut answer = BufReader::new(send_to(&balancer.address, &put).await).lines();
            while let Some(line) = answer.next_line().await.unwrap().filter(|it| !it.is_empty()) {
                assert_ne!(line.to_lowercase(), "connection: close");
            }
        }
    }
}

async fn finds_a_server(balancer: &Balancer, path: &str) {
    eventually("the balancer to find a server", async || {
        let status = Request::get(&balancer.url(path)).send().await.0;
        anyhow::ensure!(status == 200, "it answers {status}");
        Ok(())
    })
    .await;
}

/// The servers refuse a write id once they have forgotten a later one of the same balancer.
#[tokio::test]
async fn a_recording_is_stored_although_the_ids_of_later_segments_have_been_forgotten() {
    let mut cluster = Cluster::formatted(1).await;
    let clocks = Clocks::open(&mut cluster).await;
    let dir = cluster.site.dir().to_owned();
    let run = async |words: String| succeeds(shardwright(&words).arg("--cluster").arg(&dir)).await;
    run(format!("bucket stream {BUCKET} live/show")).await;
    run(format!("bucket open {BUCKET}")).await;
    let token = run(format!("token create --bucket {BUCKET} --prefix live/")).await;
    let front = Front::start(&cluster.site, "").await;
    let segment = |address: &str| {
        let put = Request::new("PUT", &format!("http://{address}/{BUCKET}/live/1.ts"));
        let put = put.header(&format!("Authorization: Bearer {}", token.trim()));
        put.header("Connection: close").chunked("x")
    };
    let (by_front, mut recordings, mut bytes) = (format!("--front {}", front.address), vec![], MIB);
    for (program, options, place) in
        [(Program::Haproxy, "--largest-segment 0", 3), (Program::Nginx, &by_front, 4)]
    {
        let (way, key) = (Way::closing(program), format!("live/show-{place}.ts"));
        let balancer = Balancer::start(way, &cluster.site, place, options).await;
        let mut recording =
            Broadcast::begin(&balancer.address, token.trim(), &key, way.header_line()).await;
        recording.send(&vec![b'x'; bytes]).await;
        let url = format!("http://{}/{BUCKET}/{key}", cluster.endpoint(0));
        Viewer::following(Request::get(&url)).await;
        assert_eq!(segment(&balancer.address).send().await.0, 200);
        recordings.push((recording, url, balancer));
    }
    // Ids age by at most ten seconds from one write to the next.
    for step in 1.. {
        let witness = segment(cluster.endpoint(0)).header("Shardwright-Write-Id: 1 witness 1");
        if witness.send().await.1.contains(&Refusal::TooLate.to_string()) {
            break;
        }
        assert!(step < 3000, "no id is forgotten");
        clocks.set(0, 10 * step);
        for (recording, ..) in &mut recordings {
            recording.send(b"x").await;
        }
        bytes += 1;
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
    for (recording, url, _balancer) in recordings {
        assert_eq!(recording.finish().await, 200, "{url}");
        assert_eq!(Request::get(&url).send().await.1.len(), bytes);
    }
}
