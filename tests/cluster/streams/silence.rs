//! A viewer that waits for bytes of an upload which has fallen silent.

use rustix::process::Signal;
use tokio::task::JoinHandle;

use super::Origin;
use crate::harness::streams::Broadcast;
use crate::harness::{BUCKET, Cluster, Request, eventually};

const KEY: &str = "live/1.ts";

async fn silent_upload(origin: &Origin) -> Broadcast {
    let put = origin.put(0, KEY, b"first").await;
    origin.viewer(0, KEY, b"first").await;
    put
}

/// Asks for bytes that the upload has yet to send, and waits until the server has the request.
async fn wait_for_more(origin: &Origin, request: Request) -> JoinHandle<(u16, String)> {
    // The upload and the request for the metrics count too.
    origin.until("requests_in_flight", 2).await;
    let answer = tokio::spawn(request.header("Range: bytes=8-12").send());
    origin.until("requests_in_flight", 3).await;
    answer
}

async fn origin() -> Origin {
    Origin::on(Cluster::new(1).await).await
}

#[tokio::test]
async fn it_gets_a_write_that_overtakes_the_upload() {
    let origin = origin().await;
    let silent = silent_upload(&origin).await;
    let answer = wait_for_more(&origin, origin.get(0, KEY)).await;
    origin.cluster.client().put(BUCKET, KEY, "another value").await.unwrap();
    assert_eq!(answer.await.unwrap(), (206, "value".into()));
    assert_eq!(silent.finish().await, 200, "the viewer has waited until the upload was cut");
}

#[tokio::test]
async fn it_gets_nothing_that_is_written_after_its_token_has_expired() {
    let origin = origin().await;
    let silent = silent_upload(&origin).await;
    let create = format!("token create --bucket {BUCKET} --prefix live --expires-in 8s");
    let bearer = format!("Authorization: Bearer {}", origin.run(&create).await);
    let answer =
        tokio::spawn(origin.get(0, KEY).header(&bearer).header("Range: bytes=8-12").send());
    eventually("the token to expire", async || {
        let (status, _) = origin.get(0, "live/other").header(&bearer).send().await;
        anyhow::ensure!(status == 403);
        Ok(())
    })
    .await;
    // Unlike a put, a copy is no upload that the viewer could turn to.
    origin.cluster.client().put(BUCKET, "source", "another value").await.unwrap();
    eventually("the copy", async || {
        let copy =
            origin.request("PUT", 0, KEY).header(&format!("x-amz-copy-source: {BUCKET}/source"));
        let (status, text) = copy.chunked("").signed(&origin.cluster.credentials()).send().await;
        anyhow::ensure!(status == 200, "{text}");
        Ok(())
    })
    .await;
    drop(silent);
    let (status, text) = answer.await.unwrap();
    assert!(status == 403 && text.contains("expired"), "{status}: {text}");
}

#[tokio::test]
async fn it_gets_503_from_a_server_that_stops() {
    let mut origin = origin().await;
    let silent = silent_upload(&origin).await;
    let answer = wait_for_more(&origin, origin.get(0, KEY)).await;
    let server = origin.cluster.release(&[0]);
    server[0].signal(Signal::TERM);
    let (status, text) = answer.await.unwrap();
    assert!(status == 503 && text.contains("stopping"), "{status}: {text}");
    drop(silent);
}
