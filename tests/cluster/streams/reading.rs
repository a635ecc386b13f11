//! What viewers get while all goes well.

use std::collections::BTreeSet;

use futures::future::join_all;

use super::Origin;
use crate::faults::allow_open_files;
use crate::harness::front::Front;
use crate::harness::monitoring::total;
use crate::harness::streams::{Broadcast, Viewer};
use crate::harness::{
    BUCKET, Cluster, KIB, MIB, Request, Value, eventually, expect_failure, shardwright, succeeds,
};
use crate::mirror::proxy::refusing;

const KEY: &str = "live/1.m4s";

#[tokio::test]
async fn every_server_of_every_set_passes_each_chunk_on_before_the_next_is_sent() {
    let origin = &Origin::of_two_sets().await;
    for gateway in [1, 4] {
        let key = &format!("live/{gateway}.m4s");
        let early = join_all((0..6).map(|id| origin.viewer(id, key, b"one")));
        let put = async {
            origin.until("waiting_reads", 6).await;
            origin.put(gateway, key, b"one").await
        };
        let (mut viewers, mut put) = tokio::join!(early, put);
        // These do not ask to wait.
        for id in 0..6 {
            let mut late = Viewer::of(origin.get(id, key)).await;
            late.receives(b"one").await;
            viewers.push(late);
        }
        put.send(b"two").await;
        join_all(viewers.iter_mut().map(|viewer| viewer.receives(b"two"))).await;
        assert_eq!(put.finish().await, 200);
        for viewer in viewers {
            let names = ["content-type", "cache-control", "etag", "x-shardwright-position"];
            let expected = [Some("video/iso.segment"), Some("max-age=3600"), None, None];
            assert_eq!((viewer.status(), names.map(|name| viewer.header(name))), (200, expected));
            viewer.ends_with(b"").await;
        }
        let stored = Viewer::of(origin.get(5, key)).await;
        assert_eq!(stored.header("x-shardwright-provisional"), None);
        stored.ends_with(b"onetwo").await;
    }
    origin.until("memory_bytes{use=\"streams\"}", 0).await;
}

#[tokio::test]
async fn a_closed_range_comes_once_it_has_arrived_and_an_open_one_ends_with_the_commit() {
    let origin = &Origin::of_three().await;
    let range = |range: &str| origin.get(1, KEY).header(&format!("Range: bytes={range}"));
    let mut put = origin.put(0, KEY, b"01234").await;
    let closed = Viewer::following(range("1-3")).await;
    assert_eq!((closed.status(), closed.header("content-range")), (206, Some("bytes 1-3/*")));
    assert_eq!(closed.header("cache-control"), Some("no-store"));
    closed.ends_with(b"123").await;

    let mut open = Vec::new();
    for asked in ["3-", "3-9007199254740991"] {
        let mut viewer = Viewer::following(range(asked)).await;
        assert_eq!(viewer.header("content-range"), Some("bytes 3-9007199254740991/*"));
        viewer.receives(b"34").await;
        open.push(viewer);
    }
    let ahead = tokio::spawn(Viewer::following(range("4-7")));
    let [too_long, beyond] = ["8-20", "10-"].map(|asked| tokio::spawn(Viewer::of(range(asked))));
    assert_eq!(range("-2").send().await.0, 404);
    put.send(b"56789").await;
    ahead.await.unwrap().ends_with(b"4567").await;

    assert_eq!(put.finish().await, 200);
    join_all(open.into_iter().map(|viewer| viewer.ends_with(b"56789"))).await;
    let too_long = too_long.await.unwrap();
    assert_eq!(too_long.header("content-range"), Some("bytes 8-9/10"));
    too_long.ends_with(b"89").await;
    assert_eq!(beyond.await.unwrap().status(), 416);
}

#[tokio::test]
async fn a_caches_slice_waits_for_the_length_and_a_part_does_not() {
    const SLICE: usize = 64 << 10;
    let origin = &Origin::of_three().await;
    let range = |id, first: usize, bytes: usize| {
        origin.get(id, KEY).header(&format!("Range: bytes={first}-{}", first + bytes - 1))
    };
    let value = &Vec::from_iter((0..3 * SLICE).map(|at| (at % 251) as u8));
    let put = origin.put(0, KEY, value).await;
    origin.viewer(1, KEY, value).await;
    let slices = [(0, 0), (1, 0), (1, SLICE)]
        .map(|(id, first)| (first, tokio::spawn(Viewer::of(range(id, first, SLICE)))));
    for (first, bytes) in [(0, SLICE + 1), (1, SLICE), (1024, 1024)] {
        Viewer::following(range(1, first, bytes)).await.ends_with(&value[first..][..bytes]).await;
    }

    assert_eq!(put.finish().await, 200);
    for (first, slice) in slices {
        let slice = slice.await.unwrap();
        let whole = format!("bytes {first}-{}/{}", first + SLICE - 1, value.len());
        assert_eq!(slice.header("content-range"), Some(&*whole));
        slice.ends_with(&value[first..][..SLICE]).await;
    }
}

#[tokio::test]
async fn a_part_that_is_shaped_like_a_slice_is_not_late_and_a_small_slice_has_the_length() {
    let origin = &Origin::of_three().await;
    let value = &vec![7; 200_000];
    let put = origin.put(0, KEY, value).await;
    let ask = |bytes: usize| origin.get(0, KEY).header(&format!("Range: bytes=0-{}", bytes - 1));
    origin.viewer(0, KEY, value).await;
    let (part, slice) =
        (tokio::spawn(Viewer::of(ask(100_000))), tokio::spawn(Viewer::of(ask(16 << 10))));
    for _ in 0..20 {
        Viewer::following(ask(100_001)).await.ends_with(&value[..100_001]).await;
    }
    assert_eq!(put.finish().await, 200);

    let range = |viewer: Viewer| viewer.header("content-range").unwrap().to_owned();
    let (part, slice) = (range(part.await.unwrap()), range(slice.await.unwrap()));
    let verdict = match (&*part, &*slice) {
        ("bytes 0-99999/*", "bytes 0-16383/200000") => Ok(()),
        _ => Err(anyhow::anyhow!("a range was taken for the other kind: {part}, {slice}")),
    };
    expect_failure("slice-is-told-by-its-shape", "taken for the other kind", verdict);
}

#[tokio::test]
async fn a_thousand_viewers_cost_the_gateway_one_stream_for_each_server() {
    allow_open_files(2000);
    let origin = &Origin::of_three().await;
    let value = &Value::fresh(20 * KIB).bytes();
    let mut put = origin.put(0, KEY, b"start").await;
    let mut viewers = Vec::new();
    for _ in 0..10 {
        viewers.extend(join_all((0..100).map(|n| origin.viewer(1 + n % 2, KEY, b"start"))).await);
    }
    put.send(value).await;
    assert_eq!(put.finish().await, 200);
    join_all(viewers.into_iter().map(|viewer| viewer.ends_with(value))).await;
    // A server asks again if an answer is over a second late, and does so twice at most.
    let sent_bytes = total(&origin.cluster, &[0], "stream_sent_bytes_total").await as usize;
    assert!((2..=6).contains(&(sent_bytes / value.len())), "it sent {sent_bytes} bytes");
}

#[tokio::test]
async fn a_stalled_viewer_holds_up_nobody_and_keeps_no_memory_but_gets_its_value() {
    let origin = &Origin::of_three().await;
    let value = &Value::fresh(15 * MIB).bytes();
    let mut put = origin.put(0, KEY, b"start").await;
    let stalled = [origin.viewer(0, KEY, b"start").await, origin.viewer(1, KEY, b"start").await];
    let mut prompt = origin.viewer(1, KEY, b"start").await;
    for chunk in value.chunks(MIB) {
        put.send(chunk).await;
        prompt.receives(chunk).await;
    }
    assert_eq!(put.finish().await, 200);
    prompt.ends_with(b"").await;
    origin.until("memory_bytes{use=\"streams\"}", 0).await;
    join_all(stalled.map(|viewer| viewer.ends_with(value))).await;
}

#[tokio::test]
async fn an_upload_that_outgrows_the_memory_is_stored_and_its_viewers_get_the_rest_then() {
    let origin = &Origin::on(Cluster::tuned(3, &[("stream_memory_bytes", MIB)]).await).await;
    let value = &Value::fresh(MIB).bytes();
    let mut put = origin.put(0, KEY, b"start").await;
    let viewers = [origin.viewer(0, KEY, b"start").await, origin.viewer(1, KEY, b"start").await];
    put.send(value).await;
    assert_eq!(put.finish().await, 200);
    join_all(viewers.map(|viewer| viewer.ends_with(value))).await;
    assert_eq!(total(&origin.cluster, &[0], "stream_overflows_total").await, 1);
}

/// Its parts are byte ranges of the segment, which its encoder has yet to finish.
#[tokio::test]
async fn a_growing_segment_holds_up_no_playlist_directly_or_through_a_front() {
    let origin = &Origin::of_three().await;
    let front = Front::start(&origin.cluster.site, "").await;
    for (channel, address) in [("a", origin.cluster.endpoint(0)), ("b", &front.address)] {
        let get = |key: &str| Request::get(&format!("http://{address}/{BUCKET}/{key}"));
        let [segment, playlist] = ["1.m4s", "v.m3u8"].map(|name| format!("live/{channel}/{name}"));
        let mut put = Broadcast::begin(address, &origin.token, &segment, "").await;
        put.send(b"part").await;
        let mut viewer = Viewer::following(get(&segment)).await;
        // A server gives up one such wait after 15 s, and the silent segment after 30 s.
        for _ in 0..3 {
            let mut list = Broadcast::begin(address, &origin.token, &playlist, "").await;
            list.send(b"#EXTM3U\n#EXT-X-PART:DURATION=0.2,URI=\"1.m4s\",BYTERANGE=\"4@0\"\n").await;
            assert_eq!(list.finish().await, 200);
        }
        put.send(b"more").await;
        viewer.receives(b"partmore").await;
        assert_eq!(put.finish().await, 200);
        viewer.ends_with(b"").await;
    }
}

#[tokio::test]
async fn every_server_is_told_of_a_new_mode_before_the_command_ends() {
    let cluster = Cluster::new(1).await;
    let (sender, mut asked) = tokio::sync::mpsc::unbounded_channel();
    let mut endpoints = Vec::new();
    for number in 0..3 {
        let sender = sender.clone();
        let note = move |head: &str| head.contains("?modes") && sender.send(number).is_err();
        endpoints.push(refusing(&cluster, 503, note).await);
    }
    let mut command = shardwright(&format!("bucket stream {BUCKET} live/ --endpoints"));
    command.arg(endpoints.join(",")).arg("--cluster").arg(cluster.site.dir());
    // A command that stalls gives a server up.
    eventually("all to be asked", async || {
        succeeds(&mut command).await;
        let asked = BTreeSet::from_iter(std::iter::from_fn(|| asked.try_recv().ok()));
        anyhow::ensure!(asked.len() == 3, "only {asked:?} were");
        Ok(())
    })
    .await;
}
