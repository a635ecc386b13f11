//! Clips of several renditions, of odd ones, and of what `join` has written.

use super::{CLIP, Encoder, assert_empty, clip, shown, span, start, text, time, until_recorded};
use crate::harness::{BUCKET, Cluster, fails, succeeds};

const HEAD: &str = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n";
const END: &str = "#EXT-X-ENDLIST\n";

fn dated(s: u64) -> String {
    format!("#EXT-X-PROGRAM-DATE-TIME:{}\n", time(s))
}

/// Writes files that hold their own names, and returns their lines.
async fn segments(encoder: &Encoder, names: &[&str]) -> String {
    let mut lines = String::new();
    for name in names {
        encoder.put(name, format!("{name};")).await;
        lines += &format!("#EXTINF:2,\n{name}\n");
    }
    lines
}

async fn cut_ladder(cluster: &Cluster, other: &str, from_s: u64, to_s: u64) {
    let master = format!(
        "#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"a\",URI=\"{other}.m3u8\"\n\
         #EXT-X-STREAM-INF:BANDWIDTH=1\nindex.m3u8\n"
    );
    Encoder::new(cluster, 0).put("master.m3u8", master).await;
    let arguments = span("out", from_s, Some(to_s)).replace("index", "master");
    succeeds(&mut CLIP.command(cluster, &arguments)).await;
}

#[tokio::test]
async fn renditions_that_begin_on_either_side_of_a_discontinuity_number_it_alike() {
    let cluster = Cluster::new(1).await;
    let (_record, encoder) = (start(&cluster), Encoder::new(&cluster, 0));
    for (name, first_s) in [("index", 0), ("audio", 1)] {
        let before = segments(&encoder, &[&format!("{name}0")]).await;
        let after = segments(&encoder, &[&format!("{name}1"), &format!("{name}2")]).await;
        let playlist =
            format!("{HEAD}{}{before}#EXT-X-DISCONTINUITY\n{after}{END}", dated(first_s));
        encoder.put(&format!("{name}.m3u8"), playlist).await;
    }
    until_recorded(&cluster).await;
    cut_ladder(&cluster, "audio", 2, 6).await;
    for (name, first, breaks) in [("index", 1, 0), ("audio", 0, 1)] {
        let text = text(&encoder.client, &format!("{BUCKET}/out/{name}.m3u8")).await.unwrap();
        assert!(text.contains(&format!("DISCONTINUITY-SEQUENCE:{first}\n")), "{text}");
        assert_eq!(text.matches("DISCONTINUITY\n").count(), breaks, "{text}");
    }
}

#[tokio::test]
async fn ffmpegs_subtitles_are_dated_by_their_variant() {
    let cluster = Cluster::new(1).await;
    let (_record, mut encoder) = (start(&cluster), Encoder::new(&cluster, 2));
    let mut lines = Vec::new();
    for number in 0..5_usize {
        lines.push(segments(&encoder, &[&format!("{number}.vtt")]).await);
        encoder.add(1).await;
        let first = number.saturating_sub(1);
        let playlist = format!("{HEAD}#EXT-X-MEDIA-SEQUENCE:{first}\n{}", lines[first..].concat());
        encoder.put("index_vtt.m3u8", playlist).await;
        until_recorded(&cluster).await;
    }
    cut_ladder(&cluster, "index_vtt", 2, 6).await;
    assert_eq!(shown(&encoder.client, "@/out/index_vtt.m3u8").await.unwrap(), "1.vtt;2.vtt;.");
}

#[tokio::test]
async fn subtitles_that_join_left_undated_at_a_change_of_input_are_refused() {
    let cluster = Cluster::new(1).await;
    let mut encoder = Encoder::new(&cluster, 2);
    let lines = segments(&encoder, &["index_vtt.m3u8.copies/0.vtt"]).await;
    let head = format!("{HEAD}#EXT-X-DISCONTINUITY-SEQUENCE:1\n");
    encoder.add(1).await;
    let video = text(&encoder.client, &format!("{BUCKET}/live/index.m3u8")).await.unwrap();
    encoder.put("index.m3u8", video.replace(HEAD, &head)).await;
    encoder.put("index_vtt.m3u8", format!("{head}{lines}{END}")).await;
    let arguments = span("out", 0, Some(2)).replace("index", "index_vtt");
    let said = fails(&mut CLIP.command(&cluster, &arguments)).await;
    assert!(said.contains("has not kept its variant's numbers"), "{said}");
}

#[tokio::test]
async fn an_init_segment_that_join_has_just_renewed_is_not_in_doubt() {
    let cluster = Cluster::new(1).await;
    let encoder = Encoder::new(&cluster, 0);
    let lines = segments(&encoder, &["index.m3u8.copies/0"]).await;
    let map = "#EXT-X-MAP:URI=\"index.m3u8.copies/init\"\n";
    encoder.put("index.m3u8.copies/init", "init".into()).await;
    encoder.put("index.m3u8", format!("{HEAD}{map}{}{lines}{END}", dated(0))).await;
    encoder.put("index.m3u8.copies/init", "init".into()).await;
    succeeds(&mut clip(&cluster, "listed", 0, 2)).await;
    let _record = start(&cluster);
    until_recorded(&cluster).await;
    succeeds(&mut clip(&cluster, "recorded", 0, 2)).await;
}

#[tokio::test]
async fn a_channel_cannot_have_anothers_files_put_in_its_clip() {
    let cluster = Cluster::new(1).await;
    let (_record, encoder) = (start(&cluster), Encoder::new(&cluster, 0));
    let lines = segments(&encoder, &["news/0.ts"]).await.replace("news", "../news");
    encoder.put("other/index.m3u8", format!("{HEAD}{}{lines}{END}", dated(0))).await;
    until_recorded(&cluster).await;
    // Once from the playlist itself, and once from the record.
    for _ in 0..2 {
        let arguments = span("out", 0, Some(2)).replace("live/", "live/other/") + " --copy";
        let said = fails(&mut CLIP.command(&cluster, &arguments)).await;
        assert!(said.contains("is not a file under"), "{said}");
        encoder.put("other/index.m3u8", format!("{HEAD}{END}")).await;
    }
    assert_empty(&encoder.client, "out/").await;
}

#[tokio::test]
async fn a_copied_i_frame_of_mpeg_ts_has_its_tables_in_a_clip() {
    let cluster = Cluster::new(1).await;
    let encoder = Encoder::new(&cluster, 0);
    let [table, first, second] =
        ["G@\0\x10\0\0", "GA\0\x10\0\0\x01first", "GA\0\x10\0\0\x01second"]
            .map(|it| format!("{it:.<188}"));
    encoder.put("0.ts", format!("{table}{first}{second}")).await;
    let lines = "#EXTINF:2,\n#EXT-X-BYTERANGE:188@376\n0.ts\n";
    encoder
        .put("index.m3u8", format!("{HEAD}#EXT-X-I-FRAMES-ONLY\n{}{lines}{END}", dated(0)))
        .await;
    succeeds(clip(&cluster, "out", 0, 2).arg("--copy")).await;
    assert_eq!(
        shown(&encoder.client, "@/out/index.m3u8").await.unwrap(),
        format!("{table}{second}.")
    );
}
