//! What viewers get when an upload fails or loses: a broken transfer, and never a short or mixed value.

use futures::future::join_all;
use tokio::io::AsyncReadExt;

use super::Origin;
use crate::harness::front::{Front, send_to};
use crate::harness::monitoring::total;
use crate::harness::streams::{Broadcast, Viewer};
use crate::harness::{BUCKET, eventually};

const KEY: &str = "live/1.m4s";

impl Origin {
    async fn viewers(&self, ids: &[usize], key: &str, start: &[u8]) -> Vec<Viewer> {
        join_all(ids.iter().map(|&id| self.viewer(id, key, start))).await
    }

    async fn stored(&self, key: &str) -> Option<Vec<u8>> {
        let client = self.cluster.client();
        let object = eventually(key, async || Ok(client.get(BUCKET, key).await?)).await;
        object.map(|object| object.bytes.into())
    }
}

async fn all_break(viewers: Vec<Viewer>, rest: &[u8]) {
    join_all(viewers.into_iter().map(|viewer| viewer.breaks_within(rest))).await;
}

#[tokio::test]
async fn viewers_break_if_the_encoder_hangs_up_or_its_put_is_refused() {
    let origin = &Origin::of_three().await;
    for (key, header, status) in [
        ("live/cut", "", None),
        ("live/damaged", "Content-MD5: AAAAAAAAAAAAAAAAAAAAAA==\r\n", Some(400)),
        ("live/unmatched", "If-Match: *\r\n", Some(404)),
    ] {
        let put = origin.put_with(0, key, header, b"start").await;
        let viewers = origin.viewers(&[0, 1], key, b"start").await;
        // HTTP/1.0 has no chunks, so only a reset can tell its client that the body is short.
        let get = format!("GET /{BUCKET}/{key} HTTP/1.0\r\n\r\n");
        let mut unframed = send_to(origin.cluster.endpoint(1), get.as_bytes()).await;
        let mut start = [0; 12];
        unframed.read_exact(&mut start).await.unwrap();
        assert_eq!(&start, b"HTTP/1.0 200");
        match status {
            Some(status) => assert_eq!(put.finish().await, status),
            None => drop(put),
        }
        all_break(viewers, b"").await;
        unframed.read_to_end(&mut Vec::new()).await.expect_err("it has ended cleanly");
        assert_eq!(origin.get(1, key).send().await.0, 404);
    }
    origin.until("broken_provisional_reads_total", 9).await;
}

#[tokio::test]
async fn a_viewer_stays_with_its_upload_when_another_commits_first() {
    let origin = &Origin::of_three().await;
    for (key, header, status) in [("live/a", "", 200), ("live/b", "If-None-Match: *\r\n", 412)] {
        let mut first = origin.put_with(0, key, header, b"AAA").await;
        let viewers = origin.viewers(&[0, 1, 2], key, b"AAA").await;
        assert_eq!(origin.put(1, key, b"BBBBBB").await.finish().await, 200);
        assert_eq!(origin.get(2, key).send().await, (200, "BBBBBB".into()));
        first.send(b"aaa").await;
        assert_eq!(first.finish().await, status);
        match status {
            200 => _ = join_all(viewers.into_iter().map(|it| it.ends_with(b"aaa"))).await,
            _ => all_break(viewers, b"aaa").await,
        }
    }
}

#[tokio::test]
async fn viewers_break_if_the_gateway_dies_or_freezes() {
    let mut origin = Origin::of_two_sets().await;
    for (gateway, key) in [(3, "live/killed"), (0, "live/frozen")] {
        let _put = origin.put(gateway, key, b"start").await;
        let viewers = origin.viewers(&[1, 4], key, b"start").await;
        match gateway {
            3 => origin.cluster.kill(&[gateway]),
            _ => origin.cluster.pause(&[gateway]),
        }
        all_break(viewers, b"").await;
        assert_eq!(origin.stored(key).await, None);
    }
}

#[tokio::test]
async fn without_a_majority_a_viewer_that_has_every_byte_still_breaks() {
    let mut origin = Origin::of_three().await;
    let put = origin.put(0, KEY, b"whole").await;
    let viewer = origin.viewer(0, KEY, b"whole").await;
    origin.cluster.kill(&[1, 2]);
    assert_eq!(put.finish().await, 503);
    viewer.breaks_within(b"").await;
}

#[tokio::test]
async fn a_front_sends_an_upload_on_when_its_gateway_dies_and_viewers_find_it_again() {
    let mut origin = Origin::of_three().await;
    let front = Front::start(&origin.cluster.site, "").await;
    let mut put = Broadcast::begin(&front.address, &origin.token, KEY, "").await;
    put.send(b"one").await;
    let viewers = origin.viewers(&[0, 1, 2], KEY, b"one").await;
    let uploads = |id| {
        let cluster = &origin.cluster;
        async move { total(cluster, &[id], "streamed_uploads_total").await }
    };
    let gateway = join_all([0, 1, 2].map(uploads)).await.iter().position(|&it| it > 0).unwrap();
    origin.cluster.kill(&[gateway]);
    all_break(viewers, b"").await;
    origin.cluster.serving().await;

    put.send(b"two").await;
    origin.viewer((gateway + 1) % 3, KEY, b"onetwo").await;
    assert_eq!(put.finish().await, 200);
    assert_eq!(origin.stored(KEY).await.unwrap(), b"onetwo");
}
