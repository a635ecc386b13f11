//! What dates say of a stream: its restarts, its ranges, and clocks that disagree.

use std::ops::Range;

use rustix::process::Signal;

use super::{
    CLIP, Encoder, assert_empty, clip, shown, span, start, text, time, until_recorded, until_shown,
};
use crate::harness::{BUCKET, Cluster, fails, succeeds};

/// Writes segments of 2 s, and a playlist of just those, between `top` and `bottom`. Each holds its number.
async fn write(cluster: &Cluster, numbers: Range<u64>, date: &str, (top, bottom): (&str, &str)) {
    let encoder = Encoder::new(cluster, 0);
    let mut text = format!(
        "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:{}\n{top}#EXT-X-PROGRAM-DATE-TIME:{date}\n",
        numbers.start
    );
    for number in numbers {
        if encoder.client.head(BUCKET, &format!("live/{number}.ts")).await.unwrap().is_none() {
            encoder.put(&format!("{number}.ts"), format!("{number};")).await;
        }
        text += &format!("#EXTINF:2,\n{number}.ts\n");
    }
    encoder.put("index.m3u8", text + bottom).await;
}

async fn list(cluster: &Cluster, numbers: Range<u64>, date: &str, around: (&str, &str)) {
    write(cluster, numbers, date, around).await;
    until_recorded(cluster).await;
}

fn range(id: &str, s: u64, more: &str) -> String {
    format!("#EXT-X-DATERANGE:ID=\"{id}\",START-DATE=\"{}\",{more}\n", time(s))
}

async fn cut(cluster: &Cluster, from_s: u64, to_s: u64) -> (String, String) {
    let out = format!("{from_s}-{to_s}");
    succeeds(&mut clip(cluster, &out, from_s, to_s)).await;
    let (client, playlist) = (cluster.client(), format!("{BUCKET}/{out}/index.m3u8"));
    (shown(&client, &playlist).await.unwrap(), text(&client, &playlist).await.unwrap())
}

#[tokio::test]
async fn a_quick_restart_that_takes_the_next_number_is_a_discontinuity() {
    let cluster = Cluster::new(1).await;
    let _record = start(&cluster);
    until_recorded(&cluster).await;
    list(&cluster, 0..2, &time(0), ("", "")).await;
    list(&cluster, 2..3, &time(4), ("", "")).await;
    list(&cluster, 3..5, &time(6).replace('Z', ".300Z"), ("", "")).await;
    assert_eq!(cut(&cluster, 0, 10).await.0, "0;1;|2;|3;4;.");
}

#[tokio::test]
async fn so_it_is_if_its_first_version_was_missed_but_a_missed_window_of_one_run_is_not() {
    for (missed, expected) in [(2..3, "0;1;|2;3;."), (1..3, "0;1;2;3;.")] {
        let cluster = Cluster::new(1).await;
        let mut record = start(&cluster);
        list(&cluster, 0..2, &time(0), ("", "")).await;
        assert!(record.stop(Signal::TERM).await.success());
        std::fs::remove_file(cluster.site.path("record.log")).unwrap();
        write(&cluster, missed.clone(), &time(2 * missed.start), ("", "")).await;
        write(&cluster, 2..4, &time(4), ("", "")).await;
        assert_eq!(cut(&cluster, 0, 8).await.0, expected);
        let _record = start(&cluster);
        until_recorded(&cluster).await;
        assert_eq!(cut(&cluster, 1, 8).await.0, expected);
    }
}

#[tokio::test]
async fn a_time_that_a_clock_reached_many_pages_too_early_is_refused() {
    let cluster = Cluster::new(1).await;
    let _record = start(&cluster);
    list(&cluster, 0..2, &time(0), ("", "")).await;
    list(&cluster, 10..12, &time(700), ("", "")).await;
    list(&cluster, 100..460, &time(10), ("", "")).await;
    let said = fails(&mut clip(&cluster, "out", 700, 704)).await;
    assert!(said.contains("that time is ambiguous"), "{said}");
    assert_eq!(cut(&cluster, 690, 694).await.0, "440;441;.");
    assert_eq!(cut(&cluster, 710, 714).await.0, "450;451;.");
}

#[tokio::test]
async fn a_time_that_two_clocks_have_given_to_different_segments_is_refused() {
    let cluster = Cluster::new(1).await;
    let _record = start(&cluster);
    until_recorded(&cluster).await;
    list(&cluster, 0..10, &time(0), ("", "")).await;
    list(&cluster, 100..110, &time(10), ("", "")).await;
    for (from_s, to_s) in [(12, 14), (0, 30)] {
        let said = fails(&mut clip(&cluster, "out", from_s, to_s)).await;
        assert!(said.contains("that time is ambiguous"), "{said}");
    }
    assert_empty(&cluster.client(), "out/").await;
    assert_eq!(cut(&cluster, 2, 6).await.0, "1;2;.");
    assert_eq!(cut(&cluster, 22, 26).await.0, "106;107;.");
}

#[tokio::test]
async fn a_clip_has_the_date_ranges_of_its_time_wherever_they_stood() {
    let cluster = Cluster::new(1).await;
    let _record = start(&cluster);
    until_recorded(&cluster).await;
    let running = range("show", 0, "CLASS=\"show\",END-ON-NEXT=YES");
    list(&cluster, 0..2, &time(0), (&range("over", 0, "DURATION=2"), "")).await;
    list(&cluster, 1..300, &time(2), (&running, &range("below", 580, "DURATION=9"))).await;
    list(&cluster, 299..301, &time(598), ("", "")).await;
    for (from_s, expected) in [(0, "over show"), (4, "show"), (584, "below show")] {
        let text = cut(&cluster, from_s, from_s + 2).await.1;
        let mut ids =
            Vec::from_iter(text.split("ID=\"").skip(1).filter_map(|it| it.split('"').next()));
        ids.sort();
        assert_eq!(ids.join(" "), expected, "{text}");
    }
}

#[tokio::test]
async fn a_growing_clip_gets_the_tag_that_ends_a_break_which_it_already_has() {
    let cluster = Cluster::new(1).await;
    let _record = start(&cluster);
    until_recorded(&cluster).await;
    let (out, back) =
        (range("ad", 2, "SCTE35-OUT=0x1"), range("ad", 2, "DURATION=2,SCTE35-IN=0x2"));
    list(&cluster, 0..2, &time(0), (&out, "")).await;
    let _clip = CLIP.start(&cluster, &span("out", 0, None));
    until_shown(&cluster, "@/out/index.m3u8", "1;").await;
    list(&cluster, 0..3, &time(0), (&out, &back)).await;
    until_shown(&cluster, "@/out/index.m3u8", "2;").await;
    let text = text(&cluster.client(), &format!("{BUCKET}/out/index.m3u8")).await.unwrap();
    assert_eq!([out, back].map(|it| text.matches(&it).count()), [1, 1], "{text}");
}

#[tokio::test]
async fn a_clip_has_its_own_break_although_an_earlier_one_had_the_same_id() {
    let cluster = Cluster::new(1).await;
    let _record = start(&cluster);
    until_recorded(&cluster).await;
    let unended = range("ad", 0, "SCTE35-OUT=0x1");
    let ended = range("ad", 10, "SCTE35-OUT=0x2") + "#EXT-X-DATERANGE:ID=\"ad\",DURATION=4\n";
    list(&cluster, 0..3, &time(0), (&unended, "")).await;
    list(&cluster, 2..6, &time(4), ("", "")).await;
    list(&cluster, 5..9, &time(10), (&ended, "")).await;
    for (from_s, expected) in [(0, &*unended), (10, &ended), (12, &ended), (16, "")] {
        let text = cut(&cluster, from_s, from_s + 2).await.1;
        let ranges = text.split_inclusive('\n').filter(|it| it.contains("DATERANGE"));
        assert_eq!(String::from_iter(ranges), expected, "{text}");
    }
}

#[tokio::test]
async fn the_next_show_can_be_cut_from_before_its_first_segment() {
    let cluster = Cluster::new(1).await;
    let _record = start(&cluster);
    until_recorded(&cluster).await;
    list(&cluster, 0..2, &time(0), ("", "#EXT-X-ENDLIST\n")).await;
    cluster.client().delete(BUCKET, "live/index.m3u8").await.unwrap();
    until_recorded(&cluster).await;
    list(&cluster, 50..52, &time(100), ("", "")).await;
    assert_eq!(cut(&cluster, 90, 104).await.0, "50;51;.");

    // The next playlist follows the delete at once.
    let encoder = Encoder::new(&cluster, 0);
    encoder.put("99.ts", "99;".into()).await;
    encoder.client.delete(BUCKET, "live/index.m3u8").await.unwrap();
    list(&cluster, 99..100, &time(200), ("", "")).await;
    assert_eq!(cut(&cluster, 190, 202).await.0, "99;.");
}
