//! What viewers of HLS see, through each thing that an encoder can do.

use anyhow::ensure;
use rustix::process::Signal;

use super::viewer::Viewer;
use super::{Encoder, TIMELESS, command, log, says, start, text, until_acted_on, until_has};
use crate::harness::monitoring::total;
use crate::harness::{BUCKET, Cluster, Process, Request, eventually};

fn pair(cluster: &Cluster, target_s: u64) -> (Encoder, Encoder, Viewer) {
    let [a, b] = ["a", "b"].map(|name| Encoder::new(cluster, name, target_s));
    (a, b, Viewer::new(cluster, "index"))
}

#[tokio::test]
async fn a_stream_goes_on_through_a_stop_and_a_restart_and_ends_once_for_good() {
    let cluster = Cluster::new(1).await;
    let (mut a, mut b, mut viewer) = pair(&cluster, TIMELESS);
    b.add(3).await;
    let last = a.add(2).await;
    let mut join = start(&cluster, "");
    viewer.until_shown(&cluster, &last).await;

    // Only the overwritten segment shows this restart, since the new playlist continues the old.
    assert!(join.stop(Signal::TERM).await.success());
    a.restart();
    let last = a.add(3).await;
    let _join = start(&cluster, "");
    viewer.until_shown(&cluster, &last).await;

    a.end().await;
    viewer.until_shown(&cluster, &b.add(2).await).await;
    assert!(!viewer.has_ended());
    b.end().await;
    viewer.until(&cluster, "the end", Viewer::has_ended).await;
    assert_eq!(viewer.shown(), "[a1]a1:0;a1:1;|[a2]a2:0;a2:1;a2:2;|[b1]b1:3;b1:4;");

    a.restart();
    a.add(2).await;
    says(&cluster, "is ignored").await;
    viewer.look().await.unwrap();
    cluster.client().delete(BUCKET, "out/index.m3u8").await.unwrap();
    let mut viewer = Viewer::new(&cluster, "index");
    viewer.until_shown(&cluster, "[a3]a3:0;a3:1;").await;
}

#[tokio::test]
async fn renditions_leave_a_silent_encoder_together_and_end_at_the_stated_timeout() {
    let cluster = Cluster::new(1).await;
    let client = cluster.client();
    let master = "#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"a\",URI=\"audio.m3u8\"\n\
                  #EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO=\"a\"\nvideo.m3u8\n";
    let ladder = |name| {
        ["video", "audio"].map(|rendition| Encoder { rendition, ..Encoder::new(&cluster, name, 1) })
    };
    let (mut a, mut b) = (ladder("a"), ladder("b"));
    client.put(BUCKET, "a/master.m3u8", master).await.unwrap();
    a[0].add(1).await;
    a[1].add(1).await;
    let join = start(&cluster, "");
    assert_eq!(until_has(&cluster, "out/master.m3u8", "video.m3u8").await, master);

    // Encoder a loses only its audio.
    let mut viewers = ["video", "audio"].map(|it| Viewer::new(&cluster, it));
    eventually("both to come from b", async || {
        for encoder in b.iter_mut().chain(&mut a[..1]) {
            encoder.add(1).await;
        }
        for viewer in &mut viewers {
            viewer.look().await?;
        }
        let [video, audio] = viewers.each_ref().map(|it| it.seen().pop().map(|it| (it.1, it.2)));
        ensure!(video == audio && video.is_some_and(|it| it.1 == "b1"), "{video:?} {audio:?}");
        Ok(())
    })
    .await;

    drop(join);
    let _join = start(&cluster, "--end-after 1s");
    for viewer in &mut viewers {
        viewer.until(&cluster, "the end", Viewer::has_ended).await;
    }
}

#[tokio::test]
async fn parts_wake_a_blocking_reload_and_a_change_of_input_closes_their_segment() {
    let mut cluster = Cluster::new(1).await;
    cluster.serving().await;
    let (mut a, mut b, mut viewer) = pair(&cluster, TIMELESS);
    (a.parts, b.parts) = (3, 3);
    b.add(4).await;
    let last = a.add(4).await;
    let _join = start(&cluster, "");
    viewer.until_shown(&cluster, &last).await;
    assert!(viewer.text.contains("CAN-BLOCK-RELOAD=YES") && !viewer.text.contains("CAN-SKIP"));
    let hint = viewer
        .text
        .split("HINT:TYPE=PART,URI=\"")
        .nth(1)
        .unwrap()
        .split('"')
        .next()
        .unwrap()
        .to_owned();

    let url =
        format!("http://{}/{BUCKET}/out/index.m3u8?_HLS_msn=1&_HLS_part=1", cluster.endpoint(0));
    let reload = Request::get(&url).signed(&cluster.credentials()).send();
    let add = async {
        eventually("it to block", async || {
            ensure!(total(&cluster, &[0], "waiting_reads").await == 1);
            Ok(())
        })
        .await;
        a.add(1).await
    };
    let ((status, reloaded), last) = tokio::join!(reload, add);
    assert!(
        status == 200 && reloaded.contains(&format!("INDEPENDENT=YES,URI=\"{hint}\"")),
        "{reloaded}"
    );
    assert_eq!(text(&cluster.client(), &format!("out/{hint}")).await.unwrap(), last);

    a.end().await;
    viewer.until_shown(&cluster, &b.add(3).await).await;
    assert_eq!(viewer.shown(), "[a1]a1:0.0;a1:0.1;a1:0.2;a1:1.0;a1:1.1;|[b1]b1:1.1;b1:1.2;b1:2.0;");
}

#[tokio::test]
async fn epoch_locked_encoders_continue_each_other_and_a_stub_is_passed_over() {
    let cluster = Cluster::new(1).await;
    let client = cluster.client();
    let (mut a, mut b, mut viewer) = pair(&cluster, TIMELESS);
    b.add(2).await;
    let last = a.add(2).await;
    let _join = start(&cluster, "--epoch-locked");
    viewer.until_shown(&cluster, &last).await;
    client.put(BUCKET, "a/index-2.m4s", "stub;").await.unwrap();
    let stopped = a.playlist(2) + "#EXTINF:5,\nindex-2.m4s\n#EXT-X-ENDLIST\n";
    client.put(BUCKET, "a/index.m3u8", stopped).await.unwrap();
    viewer.until_shown(&cluster, &b.add(2).await).await;
    assert_eq!(viewer.shown(), "[a1]a1:0;a1:1;[b1]b1:2;b1:3;");

    // An encoder that numbers from 0 again is not locked, whatever was declared.
    b.restart();
    viewer.until_shown(&cluster, &b.add(1).await).await;
    assert!(viewer.shown().ends_with("b1:3;|[b2]b2:0;"), "{}", viewer.shown());
}

#[tokio::test]
async fn a_playlist_that_overtakes_its_segment_publishes_neither_nothing_nor_the_last_runs() {
    let cluster = Cluster::new(1).await;
    let client = cluster.client();
    let (mut a, _, mut viewer) = pair(&cluster, TIMELESS);
    a.add(3).await;
    a.restart();
    let last = a.add(2).await;
    let _join = start(&cluster, "--metrics 127.0.0.1:0");
    viewer.until_shown(&cluster, &last).await;
    // Segment 2 is there from the first run, and segment 3 is not.
    for count in [3, 4] {
        client.put(BUCKET, "a/index.m3u8", a.playlist(count)).await.unwrap();
        until_acted_on(&cluster).await;
        viewer.look().await.unwrap();
        assert_eq!(viewer.seen().len() as u64, count - 1, "{}", viewer.shown());
        let label = format!("a2:{};", count - 1);
        client.put(BUCKET, &format!("a/index-{}.m4s", count - 1), label.clone()).await.unwrap();
        viewer.until_shown(&cluster, &label).await;
    }
}

#[tokio::test]
async fn a_segment_whose_upload_has_failed_is_not_taken_from_the_run_before() {
    let cluster = Cluster::new(1).await;
    let (mut a, _, mut viewer) = pair(&cluster, TIMELESS);
    let _join = start(&cluster, "--metrics 127.0.0.1:0");
    viewer.until_shown(&cluster, &a.add(3).await).await;
    a.restart();
    viewer.until_shown(&cluster, &a.add(1).await).await;
    a.count += 1;
    let last = a.add(1).await;
    until_acted_on(&cluster).await;
    cluster.client().put(BUCKET, "a/index-1.m4s", "a2:1;").await.unwrap();
    a.add(1).await;
    viewer.until_shown(&cluster, &last).await;
    assert!(
        viewer.shown().starts_with("[a1]a1:0;a1:1;a1:2;|[a2]a2:0;a2:1;a2:2;"),
        "{}",
        viewer.shown()
    );
}

#[tokio::test]
async fn a_restart_whose_playlist_overtakes_its_init_segment_does_not_get_the_last_runs() {
    let cluster = Cluster::new(1).await;
    let client = cluster.client();
    let (mut a, _, mut viewer) = pair(&cluster, TIMELESS);
    let last = a.add(3).await;
    let _join = start(&cluster, "--metrics 127.0.0.1:0");
    viewer.until_shown(&cluster, &last).await;
    client.put(BUCKET, "a/index-0.m4s", "a2:0;").await.unwrap();
    client.put(BUCKET, "a/index.m3u8", a.playlist(1)).await.unwrap();
    until_acted_on(&cluster).await;
    client.put(BUCKET, "a/index-init.mp4", "a2").await.unwrap();
    (a.run, a.count) = (2, 1);
    viewer.until_shown(&cluster, &a.add(1).await).await;
    assert_eq!(viewer.shown(), "[a1]a1:0;a1:1;a1:2;|[a2]a2:0;a2:1;");
}

#[tokio::test]
async fn an_init_segment_that_comes_after_several_segments_is_used_from_then_on() {
    let cluster = Cluster::new(1).await;
    let (mut a, _, mut viewer) = pair(&cluster, TIMELESS);
    let last = a.add(3).await;
    let _join = start(&cluster, "");
    viewer.until_shown(&cluster, &last).await;
    cluster.client().put(BUCKET, "a/index-0.m4s", "a2:0;").await.unwrap();
    (a.run, a.count) = (2, 1);
    viewer.until_shown(&cluster, &a.add(1).await).await;
    cluster.client().put(BUCKET, "a/index-init.mp4", "a2").await.unwrap();
    viewer.until_shown(&cluster, &a.add(1).await).await;
    assert!(viewer.shown().ends_with("|[a2]a2:2;"), "{}", viewer.shown());
}

#[tokio::test]
async fn a_restart_that_has_come_just_as_far_as_the_last_run_is_noticed() {
    let cluster = Cluster::new(1).await;
    let (mut a, _, mut viewer) = pair(&cluster, TIMELESS);
    let last = a.add(2).await;
    let mut join = start(&cluster, "");
    viewer.until_shown(&cluster, &last).await;
    assert!(join.stop(Signal::TERM).await.success());
    a.restart();
    let last = a.add(2).await;
    let _join = start(&cluster, "");
    viewer.until_shown(&cluster, &last).await;
    assert_eq!(viewer.shown(), "[a1]a1:0;a1:1;|[a2]a2:0;a2:1;");
}

#[tokio::test]
async fn a_segment_of_the_next_run_is_not_taken_for_the_one_that_the_last_run_listed() {
    let cluster = Cluster::new(1).await;
    let client = cluster.client();
    let (mut a, _, mut viewer) = pair(&cluster, TIMELESS);
    let last = a.add(1).await;
    let _join = start(&cluster, "--metrics 127.0.0.1:0");
    viewer.until_shown(&cluster, &last).await;
    client.put(BUCKET, "a/index.m3u8", a.playlist(2)).await.unwrap();
    client.put(BUCKET, "a/index-init.mp4", "a2").await.unwrap();
    client.put(BUCKET, "a/index-1.m4s", "a2:1;").await.unwrap();
    // Any line about the playlist makes it look again.
    client.put(BUCKET, "b/index.m3u8", "").await.unwrap();
    until_acted_on(&cluster).await;
    viewer.look().await.unwrap();
    assert_eq!(viewer.shown(), "[a1]a1:0;");
}

#[tokio::test]
async fn a_run_that_only_one_rendition_shows_leaves_their_numbers_equal() {
    let cluster = Cluster::new(1).await;
    let names = ["video", "audio"];
    let mut a =
        names.map(|rendition| Encoder { rendition, ..Encoder::new(&cluster, "a", TIMELESS) });
    let mut viewers = names.map(|it| Viewer::new(&cluster, it));
    for encoder in &mut a {
        encoder.add(2).await;
    }
    let variants = names.map(|it| format!("#EXT-X-STREAM-INF:BANDWIDTH=1\n{it}.m3u8\n")).concat();
    cluster.client().put(BUCKET, "a/master.m3u8", format!("#EXTM3U\n{variants}")).await.unwrap();
    let _join = start(&cluster, "");
    until_has(&cluster, "out/master.m3u8", "video").await;
    for (index, run) in [(1, 2), (0, 3), (1, 3)] {
        (a[index].run, a[index].count) = (run, 0);
        a[index].add(1).await;
        viewers[index].until_shown(&cluster, &a[index].add(1).await).await;
    }
    let [video, audio] = viewers.each_ref().map(|it| it.seen().pop().unwrap().1);
    assert_eq!(video, audio, "one run has two discontinuity numbers");

    // The usual restart, in which one rendition is a moment ahead.
    for index in [0, 1] {
        a[index].restart();
        viewers[index].until_shown(&cluster, &a[index].add(1).await).await;
    }
    assert_eq!(viewers.each_ref().map(|it| it.seen().pop().unwrap().1), [video + 1; 2]);
}

#[tokio::test]
async fn a_version_that_brings_a_whole_window_shares_a_segment_with_the_last() {
    let cluster = Cluster::new(1).await;
    let (mut a, mut b, mut viewer) = pair(&cluster, TIMELESS);
    let last = a.add(1).await;
    let _join = start(&cluster, "");
    viewer.until_shown(&cluster, &last).await;
    let last = b.add(5).await;
    a.end().await;
    viewer.until_shown(&cluster, &last).await;
    assert!(viewer.text.contains("#EXT-X-MEDIA-SEQUENCE:0\n"), "{}", viewer.text);
}

#[tokio::test]
async fn a_file_of_byte_ranges_may_grow_but_its_restart_is_a_discontinuity() {
    let cluster = Cluster::new(1).await;
    let (client, mut viewer) = (cluster.client(), Viewer::new(&cluster, "index"));
    let _join = start(&cluster, "");
    for file in ["x0", "x0x1", "y0y1y2"] {
        let range = |at| format!("#EXTINF:600,\n#EXT-X-BYTERANGE:2@{at}\nall.ts\n");
        let ranges: String = (0..file.len()).step_by(2).map(range).collect();
        client.put(BUCKET, "a/all.ts", file).await.unwrap();
        let playlist = format!("#EXTM3U\n#EXT-X-TARGETDURATION:600\n{ranges}");
        client.put(BUCKET, "a/index.m3u8", playlist).await.unwrap();
        viewer.until_shown(&cluster, &file[file.len() - 2..]).await;
    }
    assert_eq!(viewer.shown(), "x0x1|y0y1y2");
}

#[tokio::test]
async fn a_rendition_with_a_wild_discontinuity_number_does_not_stop_its_sibling() {
    let cluster = Cluster::new(1).await;
    let client = cluster.client();
    let (mut a, _, mut viewer) = pair(&cluster, TIMELESS);
    let wild =
        a.playlist(1).replace("#EXT-X-MAP", "#EXT-X-DISCONTINUITY-SEQUENCE:1000000\n#EXT-X-MAP");
    let last = a.add(2).await;
    client.put(BUCKET, "a/wild.m3u8", wild).await.unwrap();
    let _join = start(&cluster, "");
    viewer.until_shown(&cluster, &last).await;
    let variants =
        ["index", "wild"].map(|it| format!("#EXT-X-STREAM-INF:BANDWIDTH=1\n{it}.m3u8\n"));
    until_has(&cluster, "out/wild.m3u8", "SEQUENCE:1000000").await;
    client.put(BUCKET, "a/master.m3u8", format!("#EXTM3U\n{}", variants.concat())).await.unwrap();
    until_has(&cluster, "out/master.m3u8", "wild").await;
    a.restart();
    viewer.until_shown(&cluster, &a.add(1).await).await;
    assert_eq!(viewer.shown(), "[a1]a1:0;a1:1;|[a2]a2:0;");
}

#[tokio::test]
async fn an_output_within_the_output_is_not_ended() {
    let cluster = Cluster::new(1).await;
    let (mut a, _, mut viewer) = pair(&cluster, TIMELESS);
    let last = a.add(1).await;
    let inner = format!("{BUCKET}/out/inner/ --input {BUCKET}/a/");
    let _inner = Process::logged(&mut command(&cluster, &inner), &cluster.site.path("join.log"));
    let running = until_has(&cluster, "out/inner/index.m3u8", "#EXTINF").await;
    let _outer = start(&cluster, "--end-after 1s --metrics 127.0.0.1:0");
    viewer.until_shown(&cluster, &last).await;
    viewer.until(&cluster, "the end", Viewer::has_ended).await;
    until_acted_on(&cluster).await;
    assert_eq!(text(&cluster.client(), "out/inner/index.m3u8").await.unwrap(), running);
}

#[tokio::test]
async fn old_copies_are_deleted_and_an_expiry_rule_spares_the_init_segment() {
    let cluster = Cluster::new(1).await;
    let client = cluster.client();
    let (mut a, _, mut viewer) = pair(&cluster, 1);
    a.window = 3;
    // What a killed process may leave.
    client.put(BUCKET, "out/index.m3u8.copies/0-0.m4s", "").await.unwrap();
    a.add(1).await;
    let _join = start(&cluster, "");
    viewer.until_shown(&cluster, "a1:0;").await;
    let first = client.list_all(BUCKET, "out/index.m3u8.copies/").await.unwrap();
    eventually("the first segments to go, and the map to be written again", async || {
        a.add(1).await;
        viewer.look().await?;
        let all = client.list_all(BUCKET, "out/index.m3u8.copies/").await?;
        for old in &first {
            let now = all.iter().find(|it| it.key == old.key);
            ensure!(
                now.is_some() == old.key.contains("/init-") && now != Some(old),
                "{now:?}\n{}",
                log(&cluster)
            );
        }
        Ok(())
    })
    .await;
}
