//! Two encoders that publish the same channel.

use std::cell::Cell;

use anyhow::ensure;
use futures::future::{join, join3};
use shardwright_client::{LogOp, LogQuery};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{Answer, ENDLIST, get, open, playlist, run, send, to, up_to};
use crate::harness::front::{Front, send_to};
use crate::harness::monitoring::watch;
use crate::harness::streams::segment;
use crate::harness::{BUCKET, Cluster, eventually};

const OUTCOME: &str = "x-shardwright-outcome";
const POSITION: &str = "x-shardwright-position";

pub(super) struct Encoder {
    pub(super) address: String,
    pub(super) authorization: String,
}

impl Encoder {
    pub(super) async fn pair(cluster: &Cluster, addresses: [&str; 2]) -> [Encoder; 2] {
        run(cluster, &format!("bucket ingest {BUCKET} live/ --redundant")).await;
        let at = async |address: &str| {
            let token =
                run(cluster, &format!("token create --bucket {BUCKET} --prefix live/")).await;
            Encoder {
                address: address.into(),
                authorization: format!("Authorization: Bearer {token}"),
            }
        };
        let pair = [at(addresses[0]).await, at(addresses[1]).await];
        open(cluster).await;
        pair
    }

    pub(super) async fn write(&self, method: &str, name: &str, body: impl AsRef<[u8]>) -> Answer {
        let answer = send(to(&self.address, method, name).header(&self.authorization), body).await;
        assert_eq!(answer.status, if method == "DELETE" { 204 } else { 200 }, "{answer:?}");
        answer
    }

    /// The outcome of a put, which is empty if it has won.
    pub(super) async fn put(&self, name: &str, body: impl AsRef<[u8]>) -> String {
        self.write("PUT", name, body).await.header(OUTCOME).into()
    }
}

fn version(answer: &Answer) -> [&str; 2] {
    [answer.header("etag"), answer.header(POSITION)]
}

fn listed(answer: &Answer) -> Vec<u64> {
    answer.text().lines().filter_map(|line| line.strip_suffix(".ts")?.parse().ok()).collect()
}

#[tokio::test]
async fn a_completion_that_loses_is_told_why() {
    let cluster = &Cluster::new(1).await;
    let [a, b] = Encoder::pair(cluster, [cluster.endpoint(0); 2]).await;
    let winner = a.write("PUT", "1.ts", "a").await;
    let begun = b.write("POST", "1.ts?uploads", "").await;
    let upload = begun.text().split("UploadId>").nth(1).unwrap().trim_end_matches("</");
    let target = format!("1.ts?uploadId={upload}");
    let part = b.write("PUT", &format!("{target}&partNumber=1"), "b").await;
    let parts = format!(
        "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{}</ETag></Part></CompleteMultipartUpload>",
        part.header("etag")
    );
    let answer = send(to(&b.address, "POST", &target).header(&b.authorization), parts).await;
    let text = String::from_utf8_lossy(&answer.body);
    assert!(
        answer.status == 409 && text.contains("OperationAborted") && text.contains("encoder"),
        "{text}"
    );
    assert_eq!(version(&get(&a.address, "1.ts").await), version(&winner));
}

#[tokio::test]
async fn a_losers_answer_names_the_winner_and_the_metrics_count_both() {
    let cluster = &Cluster::new(1).await;
    let server = cluster.endpoint(0);
    let [a, b] = Encoder::pair(cluster, [server; 2]).await;
    let (first, second) = (a.write("PUT", "1.ts", "a").await, b.write("POST", "1.ts", "bb").await);
    assert_eq!([first.header(OUTCOME), second.header(OUTCOME)], ["", "duplicate"]);
    assert_eq!(version(&second), version(&first));
    assert_eq!(a.write("DELETE", "1.ts", "").await.header(OUTCOME), "kept");
    assert_eq!(get(server, "1.ts").await.text(), "a");
    assert_eq!(b.write("DELETE", "1.ts", "").await.header(OUTCOME), "");
    assert_eq!(get(server, "1.ts").await.status, 404);

    let metrics = watch(cluster, 0, "metrics").await;
    let credentials = cluster.client().credentials().await.unwrap();
    for (token, wins) in credentials.iter().rev().zip([0, 1]) {
        let labels = format!(r#"{{bucket="{BUCKET}",input="{}""#, token.id);
        let won = format!(r#"shardwright_ingest_writes_total{labels},outcome="won"}} {wins}"#);
        let last = format!("shardwright_ingest_last_write_timestamp_seconds{labels}}} 1");
        assert!(metrics.contains(&won) && metrics.contains(&last), "{metrics}");
    }
}

#[tokio::test]
async fn no_input_takes_back_a_playlist_or_a_manifest_that_was_put_by_other_means() {
    let cluster = &Cluster::new(1).await;
    let [a, b] = Encoder::pair(cluster, [cluster.endpoint(0); 2]).await;
    let hls: fn(u64) -> String = |end| playlist(0..end, "");
    let dash = |end| {
        format!("<MPD type='dynamic'><SegmentTimeline><S d='2' r='{end}'/></SegmentTimeline></MPD>")
    };
    for (name, up_to) in [("a.m3u8", hls), ("a.mpd", dash)] {
        cluster.client().put(BUCKET, &format!("live/{name}"), up_to(5)).await.unwrap();
        for (encoder, end, outcome, stored) in
            [(&b, 4, "duplicate", 5), (&a, 6, "", 6), (&b, 5, "duplicate", 6), (&b, 7, "", 7)]
        {
            assert_eq!(encoder.put(name, up_to(end)).await, outcome, "{name} up to {end}");
            assert_eq!(get(&a.address, name).await.text(), up_to(stored));
        }
    }
}

#[tokio::test]
async fn a_defective_segment_is_stored_only_after_waiting_for_a_sound_one() {
    let cluster = &Cluster::new(1).await;
    let [a, _] = Encoder::pair(cluster, [cluster.endpoint(0); 2]).await;
    let put = to(&a.address, "PUT", "1.ts").header(&a.authorization);
    let began = std::time::Instant::now();
    send(put.header("x-shardwright-defect: input-loss"), "slate").await.text();
    assert!(began.elapsed().as_millis() >= 500);
    assert_eq!(get(&a.address, "1.ts").await.text(), "slate");
}

#[tokio::test]
async fn an_encoder_that_stops_leaves_no_stub_and_the_stream_ends_with_the_other() {
    let cluster = &Cluster::new(3).await;
    let [a, b] = Encoder::pair(cluster, [0, 1].map(|id| cluster.endpoint(id))).await;
    let read = async |name| get(cluster.endpoint(2), name).await;
    assert_eq!(a.put("a.m3u8", playlist(3..6, "")).await, "");
    assert_eq!(b.put("a.m3u8", playlist(0..5, "")).await, "duplicate");
    assert_eq!(b.put("a.m3u8", "").await, "duplicate");

    assert_eq!(a.put("6.ts", segment(18, 1)).await, "");
    assert_eq!(a.put("a.m3u8", playlist(4..7, ENDLIST)).await, "duplicate");
    a.write("DELETE", "a.m3u8", "").await;
    assert_eq!(read("a.m3u8").await.text(), playlist(3..6, ""));
    assert_eq!(b.put("6.ts", segment(50, 2)).await, "");
    assert_eq!(read("6.ts").await.body, segment(50, 2));

    // Its window is longer, and would take the sequence number back.
    let merged = b.write("PUT", "a.m3u8", playlist(1..7, "")).await;
    let stored = read("a.m3u8").await;
    assert_eq!((merged.header(OUTCOME), version(&merged)), ("merged", version(&stored)));
    assert_eq!((listed(&stored), stored.header("cache-control")), (vec![3, 4, 5, 6], "max-age=1"));
    assert!(stored.text().contains("#EXT-X-MEDIA-SEQUENCE:3\n"));

    // The first comes back and gets ahead. Both are then stopped, and the one that is behind is last.
    assert_eq!(a.put("a.m3u8", playlist(5..9, "")).await, "merged");
    assert_eq!(a.put("a.m3u8", playlist(5..10, ENDLIST)).await, "duplicate");
    assert_eq!(b.put("a.m3u8", playlist(2..8, ENDLIST)).await, "merged");
    let tail = format!("#EXTINF:2,\n7.ts\n#EXTINF:2,\n8.ts\n{ENDLIST}");
    assert_eq!(read("a.m3u8").await.text(), format!("{}{tail}", stored.text()));
}

#[tokio::test]
async fn a_stub_is_not_listed_for_want_of_an_end_and_is_replaced_even_if_it_is_empty() {
    let cluster = &Cluster::new(1).await;
    let [a, b] = Encoder::pair(cluster, [cluster.endpoint(0); 2]).await;
    assert_eq!(a.put("a.m3u8", playlist(0..3, "")).await, "");
    assert_eq!(b.put("a.m3u8", playlist(0..3, "")).await, "duplicate");
    let outcomes = [
        a.put("3.ts", "").await,
        a.put("a.m3u8", playlist(0..3, "#EXTINF:0.04,\n3.ts\n")).await,
        b.put("3.ts", segment(50, 2)).await,
        b.put("a.m3u8", playlist(0..4, "")).await,
    ];
    assert_eq!(outcomes, ["", "duplicate", "", ""]);
}

#[tokio::test]
async fn no_segment_is_missing_or_changes_when_an_encoder_and_two_leaders_fail() {
    const SEGMENTS: u64 = 30;
    let mut cluster = Cluster::new(5).await;
    let front = Front::start(&cluster.site, "").await;
    let [a, b] = Encoder::pair(&cluster, [&front.address; 2]).await;
    let (newest, mut answers) = (Cell::new(0), Vec::new());
    let publish = async |encoder: &Encoder, filler: u8, number: u64| {
        let answer = encoder.write("PUT", &format!("{number}.ts"), segment(200, filler)).await;
        encoder.put("a.m3u8", playlist(0..number + 1, "")).await;
        let seen_before = newest.get().max(number);
        let seen = *listed(&get(&front.address, "a.m3u8").await).last().unwrap();
        assert!(seen >= seen_before, "the playlist went from {seen_before} to {seen}");
        newest.set(seen.max(newest.get()));
        (number, answer)
    };
    let stream = async |encoder, filler, numbers: std::ops::Range<u64>| {
        let mut answers = Vec::new();
        for number in numbers {
            answers.push(publish(encoder, filler, number).await);
        }
        answers
    };
    let (of_a, of_b) = join(stream(&a, 1, 0..10), stream(&b, 2, 0..8)).await;
    answers.extend(of_a.into_iter().chain(of_b));
    // Encoder A dies after segment 21.
    for (of_a, of_b, is_killed) in [(10..20, 8..20, true), (20..22, 20..SEGMENTS, false)] {
        let (leader, start) = (cluster.leader().await, of_a.start);
        let fault = async {
            while newest.get() < start {
                tokio::time::sleep(std::time::Duration::from_millis(1)).await;
            }
            if is_killed { cluster.kill(&[leader]) } else { cluster.pause(&[leader]) }
        };
        let (of_a, of_b, ()) = join3(stream(&a, 1, of_a), stream(&b, 2, of_b), fault).await;
        answers.extend(of_a.into_iter().chain(of_b));
        if is_killed { cluster.start(&[leader]) } else { cluster.resume(&[leader]) }
    }
    cluster.recovered().await;

    assert_eq!(listed(&get(&front.address, "a.m3u8").await), Vec::from_iter(0..SEGMENTS));
    for (number, answer) in &answers {
        let stored = get(&front.address, &format!("{number}.ts")).await;
        assert_eq!(version(answer), version(&stored), "segment {number}");
        assert!([1, 2].map(|filler| segment(200, filler)).contains(&stored.body));
    }
    let lines = cluster.client().read_log(LogQuery::from(1)).await.unwrap();
    let puts = lines.into_iter().filter(|line| line.op == LogOp::Put).filter_map(|line| line.key);
    assert_eq!(puts.filter(|key| key.ends_with(".ts")).count() as u64, SEGMENTS);
}

#[tokio::test]
async fn a_stub_is_replaced_even_if_its_frames_cannot_be_counted() {
    let cluster = &Cluster::new(1).await;
    let [a, b] = Encoder::pair(cluster, [cluster.endpoint(0); 2]).await;
    let scrambled = |frames| Vec::from_iter(segment(frames, 1).iter().map(|byte| byte ^ 0x5a));
    // In the last, the whole segment comes before the playlist that shows the stub to be one.
    for number in 0..3 {
        let (name, ended) = (&format!("{number}.ts"), up_to(number, 0.2, ENDLIST));
        b.put("a.m3u8", playlist(0..number, "")).await;
        assert_eq!(a.put(name, scrambled(5)).await, "");
        if number < 2 {
            assert_eq!(a.put("a.m3u8", &ended).await, "duplicate");
        }
        assert_eq!(b.put(name, scrambled(50)).await, "duplicate");
        if number == 2 {
            assert_eq!(a.put("a.m3u8", &ended).await, "duplicate");
        }
        assert_eq!(get(&a.address, name).await.header("cache-control"), "no-cache", "{name}");
        assert_eq!(get(&a.address, "a.m3u8").await.text(), playlist(0..number, ""));

        let listing = b.write("PUT", "a.m3u8", playlist(0..number + 1, "")).await;
        let stored = get(&a.address, name).await;
        assert_eq!((listing.header(OUTCOME), &stored.body), ("", &scrambled(50)));
        let positions = [stored, listing].map(|it| it.header(POSITION).parse::<u64>().unwrap());
        assert!(positions.is_sorted(), "{name} was listed while it was a stub");
    }
}

#[tokio::test]
async fn no_cache_may_keep_a_stub_that_is_then_replaced() {
    let cluster = &Cluster::new(1).await;
    let [a, b] = Encoder::pair(cluster, [cluster.endpoint(0); 2]).await;
    for (encoder, name, frames) in [(&a, "1.ts", 50), (&b, "1.ts", 50), (&a, "2.ts", 5)] {
        encoder.put(name, segment(frames, 1)).await;
    }
    let early = send(to(&a.address, "GET", "2.ts").header("Prefer: wait=0"), "").await;
    assert_eq!(b.put("2.ts", segment(50, 1)).await, "");
    assert_eq!((early.status, early.header("cache-control")), (200, "no-cache"));

    assert_eq!(b.put("3.ts", segment(50, 1)).await, "");
    for method in ["GET", "HEAD"] {
        for (name, control) in [("2.ts", "max-age=3600"), ("3.ts", "max-age=1")] {
            let answer = send(to(&a.address, method, name), "").await;
            assert_eq!(answer.header("cache-control"), control, "{method} {name}");
        }
    }
}

#[tokio::test]
async fn a_put_that_began_before_its_prefix_was_redundant_loses_like_any_other() {
    let cluster = &Cluster::new(1).await;
    let server = cluster.endpoint(0);
    let token = run(cluster, &format!("token create --bucket {BUCKET} --prefix live/")).await;
    let early = to(server, "PUT", "1.ts").header(&format!("Authorization: Bearer {token}"));
    let mut stream = send_to(server, early.header("Expect: 100-continue").head(5).as_bytes()).await;
    stream.read_exact(&mut b"HTTP/1.1 100 Continue\r\n\r\n".to_vec()).await.unwrap();

    let [a, _] = Encoder::pair(cluster, [server; 2]).await;
    assert_eq!(a.put("1.ts", "first").await, "");
    stream.write_all(b"later").await.unwrap();
    let mut answer = String::new();
    stream.read_to_string(&mut answer).await.unwrap();
    assert!(answer.starts_with("HTTP/1.1 200") && answer.contains(": duplicate"), "{answer}");
}

#[tokio::test]
async fn a_stream_ends_if_one_encoder_dies_just_before_the_other_stops() {
    let mut cluster = Cluster::new(1).await;
    let [a, b] = Encoder::pair(&cluster, [cluster.endpoint(0); 2]).await;
    // An input counts as gone after 5 s of silence.
    let text = |end, tail| playlist(0..end, tail).replace(":600", ":2");
    for (name, end, is_restarted) in [("a.m3u8", 4, false), ("b.m3u8", 3, true)] {
        for (encoder, text) in [(&a, text(3, "")), (&b, text(3, "")), (&a, text(end, ENDLIST))] {
            encoder.put(name, text).await;
        }
        if is_restarted {
            cluster.kill(&[0]);
            cluster.start(&[0]);
            cluster.recovered().await;
        }
        eventually("the end", async || {
            let stored = cluster.client().get(BUCKET, &format!("live/{name}")).await?;
            ensure!(stored.is_some_and(|it| it.bytes == text(end, ENDLIST)), "it has no end");
            Ok(())
        })
        .await;
    }
}
