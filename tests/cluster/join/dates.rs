//! Program dates and date ranges.

use super::viewer::Viewer;
use super::{END, TIMELESS, between, dated, listing, put, put_segments, start, time, until_has};
use crate::harness::Cluster;

fn range(id: impl std::fmt::Display, s: u64, more: &str) -> String {
    format!("#EXT-X-DATERANGE:ID=\"{id}\",START-DATE=\"{}\",{more}\n", time(s))
}

#[tokio::test]
async fn a_change_of_encoder_leaves_each_segment_its_own_date() {
    let cluster = Cluster::new(1).await;
    let _join = start(&cluster, "");
    put_segments(&cluster, "a", 0..2).await;
    put(&cluster, "a/index.m3u8", listing(TIMELESS, 0..2, &dated(0)) + END).await;
    until_has(&cluster, "out/index.m3u8", &time(600)).await;
    put_segments(&cluster, "b", 0..2).await;
    put(&cluster, "b/index.m3u8", listing(TIMELESS, 0..2, &dated(1000)) + END).await;
    let joined = until_has(&cluster, "out/index.m3u8", END).await;
    assert_eq!(between(&joined, "DATE-TIME:", "\n"), [0, 600, 1000, 1600].map(time), "{joined}");
}

#[tokio::test]
async fn a_date_range_is_listed_while_it_lasts_wherever_it_stands() {
    let cluster = Cluster::new(1).await;
    let _join = start(&cluster, "");
    let mut top = range("show", 0, "CLASS=\"show\",END-ON-NEXT=YES")
        + &range("break", 0, "SCTE35-OUT=0xFC")
        + &range("over", 0, "DURATION=600");
    let list = async |end: u64, top: &str, bottom: &str, wanted: &str| {
        let first = end.saturating_sub(4);
        let playlist = listing(TIMELESS, first..end, &(dated(TIMELESS * first) + top)) + bottom;
        put(&cluster, "a/index.m3u8", playlist).await;
        let joined = until_has(&cluster, "out/index.m3u8", wanted).await;
        let mut ids = between(&joined, "ID=\"", "\"");
        ids.sort();
        ids.join(" ")
    };
    put_segments(&cluster, "a", 0..12).await;
    for end in 1..8 {
        let ids = list(end, &top, "", &format!("copies/{}-", end - 1)).await;
        assert_eq!(ids, if end <= 4 { "break over show" } else { "break show" });
    }
    // It comes with no new segment.
    let coming = range("coming", 9000, "DURATION=1");
    assert_eq!(list(7, &top, &coming, "coming").await, "break coming show");

    top = range("film", 600, "CLASS=\"show\",END-ON-NEXT=YES");
    assert_eq!(list(8, &top, &coming, "copies/7-").await, "coming film");
}

/// Comparing each range with each other, for each segment, would take hours.
#[tokio::test]
async fn thousands_of_date_ranges_are_joined() {
    let cluster = Cluster::new(1).await;
    let ranges = String::from_iter((0..10_000).map(|it| range(it, it, "DURATION=1")));
    put_segments(&cluster, "a", 0..20).await;
    put(&cluster, "a/index.m3u8", listing(TIMELESS, 0..20, &(dated(0) + &ranges))).await;
    let _join = start(&cluster, "");
    let joined = until_has(&cluster, "out/index.m3u8", "copies/19-").await;
    assert_eq!(joined.matches("DATERANGE").count(), 10_000);
}

#[tokio::test]
async fn ffmpegs_subtitles_keep_their_variants_dates_through_a_change_of_encoder() {
    let cluster = Cluster::new(1).await;
    let _join = start(&cluster, "--window 1d");
    // The first segment of `b` has been shown.
    for (name, from_s, wanted) in [("a", 0, "copies/2-"), ("b", 1300, END)] {
        put_segments(&cluster, name, 0..3).await;
        put(&cluster, &format!("{name}/index.m3u8"), listing(TIMELESS, 0..3, &dated(from_s)) + END)
            .await;
        put(&cluster, &format!("{name}/index_vtt.m3u8"), listing(TIMELESS, 0..3, "") + END).await;
        for playlist in ["out/index.m3u8", "out/index_vtt.m3u8"] {
            until_has(&cluster, playlist, wanted).await;
        }
    }
    let mut viewer = Viewer::new(&cluster, "index_vtt");
    viewer.until_shown(&cluster, "b:2;").await;
    assert!(!viewer.shown().contains("b:0;"), "{}", viewer.shown());
    assert_eq!(between(&viewer.text, "DATE-TIME:", "\n"), [0, 600, 1200, 1900, 2500].map(time));
}
