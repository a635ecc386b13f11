//! Reading playlists.

use std::io::Read;
use std::time::{Duration, Instant};

use flate2::read::GzDecoder;
use futures::future::{join, join_all};

use super::{ENDLIST, get, open, playlist, run, send, to, until_waiting};
use crate::harness::front::Front;
use crate::harness::monitoring::{total, two_sets_of_three};
use crate::harness::{BUCKET, Cluster};

const PART: &str = "#EXT-X-PART:DURATION=0.5,URI=\"part.m4s\"\n";

async fn publish(cluster: &Cluster, name: &str, text: &str) {
    cluster.client().put(BUCKET, &format!("live/{name}"), text.to_owned()).await.unwrap();
}

#[tokio::test]
async fn a_blocking_reload_gets_the_first_playlist_with_its_part_through_any_server_and_a_front() {
    let cluster = &two_sets_of_three().await;
    open(cluster).await;
    let front = Front::start(&cluster.site, "").await;
    let ways = [cluster.endpoint(0), cluster.endpoint(4), &front.address];
    publish(cluster, "a.m3u8", &playlist(3..7, "")).await;
    for (query, too_early, wanted) in [
        ("7&_HLS_part=1", playlist(3..7, PART), playlist(3..7, &PART.repeat(2))),
        ("7", playlist(3..7, &PART.repeat(3)), playlist(4..8, "")),
        ("9&_HLS_skip=YES", playlist(4..9, ""), playlist(4..9, ENDLIST)),
    ] {
        let name = format!("a.m3u8?CMCD=x&_HLS_msn={query}");
        let encoder = async {
            for text in [&too_early, &wanted] {
                until_waiting(cluster, 3..).await;
                publish(cluster, "a.m3u8", text).await;
            }
        };
        for answer in join(join_all(ways.map(|way| get(way, &name))), encoder).await.0 {
            assert_eq!(answer.text(), wanted);
        }
        until_waiting(cluster, ..=0).await;
    }
}

#[tokio::test]
async fn a_reload_that_cannot_be_met_is_refused_and_any_other_object_ignores_it() {
    let cluster = &Cluster::new(1).await;
    open(cluster).await;
    let multivariant = "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\na.m3u8\n";
    publish(cluster, "a.m3u8", &playlist(3..7, "#EXT-X-PART-INF:PART-TARGET=0.5\n")).await;
    publish(cluster, "all.m3u8", multivariant).await;
    publish(cluster, "3.ts", "frames").await;
    for (name, status) in [
        ("a.m3u8?_HLS_msn=0", 200),
        ("a.m3u8?_HLS_msn=6", 200),
        ("a.m3u8?_HLS_msn=9", 400),
        ("a.m3u8?_HLS_msn=7&_HLS_part=6", 400),
        ("a.m3u8?_HLS_part=0", 400),
        ("a.m3u8?_HLS_msn=-1", 400),
        ("all.m3u8?_HLS_msn=9", 200),
        ("3.ts?_HLS_part=x", 200),
        ("none.m3u8?_HLS_msn=1", 404),
    ] {
        for method in ["HEAD", "GET"] {
            assert_eq!(
                send(to(cluster.endpoint(0), method, name), "").await.status,
                status,
                "{name}"
            );
        }
    }

    publish(cluster, "a.m3u8", &playlist(3..7, "").replace(":600", ":1")).await;
    let (front, began) = (Front::start(&cluster.site, "").await, Instant::now());
    let answer = get(&front.address, "a.m3u8?_HLS_msn=7").await;
    assert_eq!((answer.status, answer.header("cache-control")), (503, "no-store"));
    assert!(began.elapsed() >= Duration::from_secs(3));
    let refused = total(cluster, &[0], r#"requests_total{operation="get",status="503"}"#).await;
    assert_eq!(refused, 1, "the front has asked again");
}

#[tokio::test]
async fn a_blocked_reload_shows_nothing_that_is_put_after_its_bucket_was_closed() {
    let cluster = &Cluster::new(3).await;
    open(cluster).await;
    publish(cluster, "a.m3u8", &playlist(0..1, "")).await;
    let owner = async {
        until_waiting(cluster, 1..).await;
        run(cluster, &format!("bucket close {BUCKET}")).await;
        publish(cluster, "a.m3u8", &playlist(0..2, "")).await;
    };
    assert_eq!(join(get(cluster.endpoint(2), "a.m3u8?_HLS_msn=1"), owner).await.0.status, 403);
}

#[tokio::test]
async fn only_a_viewers_whole_playlist_is_gzipped() {
    let cluster = &Cluster::new(1).await;
    open(cluster).await;
    let read = || to(cluster.endpoint(0), "GET", "a.m3u8").header("Accept-Encoding: br, gzip");
    for text in [playlist(0..99, ""), playlist(0..99_999, "")] {
        publish(cluster, "a.m3u8", &text).await;
        let range = to(cluster.endpoint(0), "GET", "a.m3u8?_HLS_msn=1").header("Range: bytes=1-6");
        assert_eq!(send(range.header("Accept-Encoding: gzip"), "").await.body, b"EXTM3U");
        publish(cluster, "a.m3u8", &text).await;
        let plain = send(read().header("Accept-Encoding: gzip;q=0"), "").await;
        assert_eq!((plain.text(), plain.header("vary")), (&*text, "Accept-Encoding"));
        for _ in ["made", "cached"] {
            let (answer, mut unzipped) = (send(read(), "").await, String::new());
            GzDecoder::new(&answer.body[..]).read_to_string(&mut unzipped).unwrap();
            assert_eq!((&unzipped, answer.header("content-encoding")), (&text, "gzip"));
            assert_eq!(answer.header("etag"), format!("W/{}", plain.header("etag")));
            let again = read().header(&format!("If-None-Match: {}", answer.header("etag")));
            assert_eq!(send(again, "").await.status, 304);
        }
        assert_eq!(send(read().signed(&cluster.credentials()), "").await.text(), text);
    }
}
