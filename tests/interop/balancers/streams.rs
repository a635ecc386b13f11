//! Segments that are read while they are being put, with a balancer on both paths.

use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{Balancer, Program, with_each_program};
use crate::harness::front::send_to;
use crate::harness::streams::{Broadcast, Viewer};
use crate::harness::{
    BUCKET, Cluster, PATIENCE, Request, eventually, expect_failure, shardwright, succeeds,
};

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
    let balancer = Balancer::start(program, &cluster.site, 3, "").await;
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
    eventually("the balancer to find a server", async || {
        let status = Request::get(&balancer.url(&format!("/{BUCKET}/live.1/1.m4s"))).send().await.0;
        anyhow::ensure!(status == 200, "it answers {status}");
        Ok(())
    })
    .await;
    put.write_all(b"two").await.unwrap();
    let mut status = [0; 12];
    put.read_exact(&mut status).await.unwrap();
    assert_eq!(String::from_utf8_lossy(&status[9..]), "200");

    let verdict = async {
        let finish = async {
            chunked.write_all(b"0\r\n\r\n").await?;
            chunked.read_exact(&mut status).await
        };
        let answered = tokio::time::timeout(PATIENCE, finish).await?;
        anyhow::ensure!(answered.is_ok() && status.ends_with(b"200"), "the chunked put is lost");
        Ok(())
    };
    match program {
        Program::Front => verdict.await.unwrap(),
        _ => expect_failure("streamed-put-has-one-attempt", "is lost", verdict.await),
    }
}
