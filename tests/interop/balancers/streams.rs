//! Segments that are read while they are being put, with a front on the way in and any program on the way out.

use shardwright_api::Refusal;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{Balancer, Program, with_each_program};
use crate::harness::front::{Front, send_to};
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
    let balancer = Balancer::start(program, &cluster.site, 3, "").await;
    let ingest = front.as_ref().map_or(&balancer.address, |front| &front.address);
    let begin = async |key: &str| {
        let mut put = Broadcast::begin(ingest, token.trim(), key, "").await;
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
    let mut put = send_to(ingest, start.as_bytes()).await;
    let chunked = format!(
        "PUT /{BUCKET}/live.1/5.m4s HTTP/1.1\r\nHost: {}\r\nAuthorization: Bearer {}\r\n\
         Transfer-Encoding: chunked\r\n\r\n3\r\none\r\n",
        ingest,
        token.trim()
    );
    let mut chunked = send_to(ingest, chunked.as_bytes()).await;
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

async fn finds_a_server(balancer: &Balancer, path: &str) {
    eventually("the balancer to find a server", async || {
        let status = Request::get(&balancer.url(path)).send().await.0;
        anyhow::ensure!(status == 200, "it answers {status}");
        Ok(())
    })
    .await;
}

/// The servers refuse a write id once they have forgotten a later one of the same sender.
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
    let (key, mut bytes) = ("live/show.ts", MIB);
    let mut recording = Broadcast::begin(&front.address, token.trim(), key, "").await;
    recording.send(&vec![b'x'; bytes]).await;
    let url = format!("http://{}/{BUCKET}/{key}", cluster.endpoint(0));
    Viewer::following(Request::get(&url)).await;
    assert_eq!(segment(&front.address).send().await.0, 200);
    // Ids age by at most ten seconds from one write to the next.
    for step in 1.. {
        let witness = segment(cluster.endpoint(0)).header("Shardwright-Write-Id: 1 witness 1");
        if witness.send().await.1.contains(&Refusal::TooLate.to_string()) {
            break;
        }
        assert!(step < 3000, "no id is forgotten");
        clocks.set(0, 10 * step);
        recording.send(b"x").await;
        bytes += 1;
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
    assert_eq!(recording.finish().await, 200);
    assert_eq!(Request::get(&url).send().await.1.len(), bytes);
}
