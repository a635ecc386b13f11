//! What a clip holds, and when there is none.

use anyhow::ensure;
use rustix::process::Signal;

use super::{
    CLIP, Encoder, PAGES, RECORD, assert_empty, clip, shown, span, start, text, time,
    until_recorded, until_shown,
};
use crate::harness::{BUCKET, Cluster, Following, eventually, fails, shardwright, succeeds};

#[tokio::test]
async fn a_clip_has_what_has_left_the_playlists_and_a_copy_outlasts_it() {
    let cluster = Cluster::new(1).await;
    let client = cluster.client();
    let _record = start(&cluster);
    let master = "#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"a\",URI=\"audio.m3u8\"\n\
                  #EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO=\"a\"\nindex.m3u8\n";
    client.put(BUCKET, "live/master.m3u8", master).await.unwrap();
    let mut ladder =
        ["index", "audio"].map(|rendition| Encoder { rendition, ..Encoder::new(&cluster, 3) });
    for step in 0..4 {
        for encoder in &mut ladder {
            if step == 2 {
                encoder.restart(10);
            }
            encoder.add(2).await;
        }
        until_recorded(&cluster).await;
    }
    client.create_bucket("films").await.unwrap();
    succeeds(
        shardwright(&format!("bucket expire {BUCKET} live/=1h --cluster")).arg(cluster.site.dir()),
    )
    .await;
    let cut = |out: &str| {
        CLIP.command(
            &cluster,
            &format!("{BUCKET}/live/master.m3u8 {out} --from {} --to {}", time(3), time(22)),
        )
    };
    let said = succeeds(&mut cut("films/a")).await;
    assert!(said.contains("00:00:02.000Z to 2020-01-01T00:00:22.000Z. A rule expires"), "{said}");
    assert!(!succeeds(cut("films/b/").arg("--copy")).await.contains("expires"));
    let expected = "[1]2;4;6;|[2]18;20;.";
    for name in ["a/index", "a/audio"] {
        assert_eq!(shown(&client, &format!("films/{name}.m3u8")).await.unwrap(), expected);
    }
    assert_eq!(text(&client, "films/a/master.m3u8").await.unwrap(), master);
    assert!(text(&client, "films/a/index.m3u8").await.unwrap().contains("PLAYLIST-TYPE:VOD"));

    // The same command changes nothing, and another does not replace its work.
    let before = client.head("films", "a/index.m3u8").await.unwrap();
    succeeds(&mut cut("films/a/")).await;
    assert!(fails(cut("films/a/").arg("--copy")).await.contains("is not this clip"));
    assert_eq!(client.head("films", "a/index.m3u8").await.unwrap(), before);

    client.delete(BUCKET, "live/audio-1-2.m4s").await.unwrap();
    assert_eq!(shown(&client, "films/b/audio.m3u8").await.unwrap(), expected);
    for options in [&[][..], &["--copy"]] {
        let said = fails(cut(&format!("{BUCKET}/out/")).args(options)).await;
        assert!(said.contains("live/audio-1-2.m4s is missing"), "{said}");
        assert_empty(&client, "out/").await;
    }
}

#[tokio::test]
async fn segments_that_a_restart_has_overwritten_or_that_nobody_recorded_are_named() {
    let cluster = Cluster::new(1).await;
    let client = cluster.client();
    let mut encoder = Encoder { overwrites: true, ..Encoder::new(&cluster, 3) };
    encoder.add(3).await;
    let mut record = start(&cluster);
    until_recorded(&cluster).await;
    encoder.restart(4);
    encoder.add(2).await;
    until_recorded(&cluster).await;
    let said = fails(&mut clip(&cluster, "out", 0, 14)).await;
    assert!(said.contains("live/index-1-0.m4s is missing: its key has been overwritten"), "{said}");

    assert!(record.stop(Signal::TERM).await.success());
    encoder.add(5).await;
    // Once from the playlist itself, and once from the record.
    for out in ["a", "b"] {
        let said = fails(&mut clip(&cluster, "out", 10, 24)).await;
        assert!(said.contains("missing between its segments 1 and 4"), "{said}");
        assert!(fails(&mut clip(&cluster, "out", 10, 16)).await.contains("missing between"));
        succeeds(&mut clip(&cluster, out, 18, 24)).await;
        assert_eq!(shown(&client, &format!("@/{out}/index.m3u8")).await.unwrap(), "[2]18;20;22;.");
        record = start(&cluster);
        RECORD.says(&cluster, "went on unrecorded before its segment 4").await;
    }
    assert_empty(&client, "out/").await;
    drop(record);
}

#[tokio::test]
async fn a_playlist_that_overtakes_its_segment_does_not_record_the_last_runs() {
    let cluster = Cluster::new(1).await;
    let mut encoder = Encoder { overwrites: true, ..Encoder::new(&cluster, 3) };
    encoder.add(3).await;
    encoder.restart(0);
    encoder.add(2).await;
    encoder.count += 1;
    encoder.list("").await;
    let _record = start(&cluster);
    eventually("two segments", async || {
        ensure!(RECORD.metric(&cluster, "segments_total").await? >= 2.0);
        Ok(())
    })
    .await;
    encoder.put("index-1-2.m4s", "10;".into()).await;
    until_recorded(&cluster).await;
    encoder.add(3).await;
    succeeds(&mut clip(&cluster, "out", 6, 12)).await;
    assert_eq!(shown(&cluster.client(), "@/out/index.m3u8").await.unwrap(), "[2]6;8;10;.");
}

#[tokio::test]
async fn start_over_grows_with_the_stream_through_a_kill_and_ends_with_it() {
    let cluster = Cluster::new(1).await;
    let (client, mut encoder) = (cluster.client(), Encoder::new(&cluster, 2));
    let _record = start(&cluster);
    for _ in 0..2 {
        encoder.add(2).await;
        until_recorded(&cluster).await;
    }
    let arguments = span("live/again", 2, None) + " --metrics 127.0.0.1:0";
    let first = CLIP.start(&cluster, &arguments);
    until_shown(&cluster, "@/live/again/index.m3u8", "[1]2;4;6;").await;
    let begun = text(&client, &format!("{BUCKET}/live/again/index.m3u8")).await.unwrap();
    assert!(begun.contains("PLAYLIST-TYPE:EVENT"), "{begun}");
    encoder.add(1).await;
    CLIP.until_acted_on(&cluster, "lag_seconds").await;
    assert_eq!(shown(&client, "@/live/again/index.m3u8").await.unwrap(), "[1]2;4;6;8;");

    let mut second = CLIP.start(&cluster, &arguments);
    CLIP.says(&cluster, "standing by").await;
    drop(first);
    for _ in 0..2 {
        encoder.add(2).await;
        until_recorded(&cluster).await;
    }
    encoder.end().await;
    assert!(second.exit().await.success(), "{}", CLIP.log(&cluster));
    assert_eq!(
        shown(&client, "@/live/again/index.m3u8").await.unwrap(),
        "[1]2;4;6;8;10;12;14;16;."
    );
    assert!(
        text(&client, &format!("{BUCKET}/live/again/index.m3u8"))
            .await
            .unwrap()
            .starts_with(&begun)
    );
    assert_empty(&client, ".shardwright-record/live/again/index.m3u8/").await;
}

#[tokio::test]
async fn a_clip_spans_pages_and_a_page_goes_with_its_last_segment() {
    let cluster = Cluster::new(1).await;
    let (client, mut encoder) = (cluster.client(), Encoder::new(&cluster, 200));
    let _record = start(&cluster);
    for _ in 0..2 {
        encoder.add(150).await;
        until_recorded(&cluster).await;
    }
    succeeds(&mut clip(&cluster, "a", 250, 520)).await;
    let all: String = (125..260).map(|it| format!("{};", 2 * it)).collect();
    assert_eq!(shown(&client, "@/a/index.m3u8").await.unwrap(), format!("[1]{all}."));

    let pages = client.list_all(BUCKET, PAGES).await.unwrap();
    assert_eq!(pages.len(), 3);
    for number in (0..260).filter(|&it| it != 5) {
        client.delete(BUCKET, &format!("live/index-1-{number}.m4s")).await.unwrap();
    }
    encoder.add(100).await;
    until_recorded(&cluster).await;
    let left = until_pages(&cluster, 3).await;
    assert_eq!((&left[0], &left[1]), (&pages[0].key, &pages[2].key));
    succeeds(&mut clip(&cluster, "b", 10, 12)).await;
    assert!(
        fails(&mut clip(&cluster, "c", 300, 540))
            .await
            .contains("missing between its segments 127 and 256")
    );

    for object in client.list_all(BUCKET, "live/").await.unwrap() {
        client.delete(BUCKET, &object.key).await.unwrap();
    }
    until_pages(&cluster, 0).await;
}

async fn until_pages(cluster: &Cluster, count: usize) -> Vec<String> {
    eventually("the sweep", async || {
        let pages = cluster.client().list_all(BUCKET, PAGES).await?;
        ensure!(pages.len() == count, "{pages:?}");
        Ok(pages.into_iter().map(|it| it.key).collect())
    })
    .await
}

#[tokio::test]
async fn a_playlist_works_as_people_save_it_and_keeps_its_ranges_keys_and_cues() {
    let cluster = Cluster::new(1).await;
    let client = cluster.client();
    for (name, bytes) in [("all.mp4", "map0;2;"), ("a b.m4s", "4;"), ("key", "secret")] {
        client.put(BUCKET, &format!("live/{name}"), bytes).await.unwrap();
    }
    let saved = "\u{feff}#EXTM3U \n#EXT-X-TARGETDURATION:2\n#EXT-X-MAP:URI=\"all.mp4\",BYTERANGE=\"3@0\"\n\
        #EXTINF:2,\n#EXT-X-BYTERANGE:2@3\nall.mp4\n#EXT-X-CUE-OUT:30\n#EXT-X-PART:DURATION=1,URI=\"gone\"\n\
        #EXTINF:2,\n#EXT-X-PROGRAM-DATE-TIME:2020-01-01T01:00:02+0100\n#EXT-X-BYTERANGE:2\n./all.mp4\n\
        #EXT-X-KEY:METHOD=AES-128,URI=\"key\"\n#EXTINF:2,\na%20b.m4s?token=1\n#EXT-X-ENDLIST";
    client.put(BUCKET, "live/index.m3u8", saved.replace('\n', "\r\n")).await.unwrap();
    let _record = start(&cluster);
    until_recorded(&cluster).await;
    client.delete(BUCKET, "live/index.m3u8").await.unwrap();
    client.put(BUCKET, "live/all.mp4", "map0;2;it has grown").await.unwrap();
    for (out, options) in [("a", &[][..]), ("b", &["--copy"])] {
        succeeds(clip(&cluster, out, 0, 60).args(options)).await;
        assert_eq!(
            shown(&client, &format!("@/{out}/index.m3u8")).await.unwrap(),
            "[map]0;2;{secret}4;."
        );
        let text = text(&client, &format!("{BUCKET}/{out}/index.m3u8")).await.unwrap();
        assert!(
            text.contains("CUE-OUT:30") && text.contains("IV=0x00000000000000000000000000000002"),
            "{text}"
        );
        assert!(!text.contains("PART") && !text.contains("SHARDWRIGHT"), "{text}");
    }
    client.put(BUCKET, "live/all.mp4", "map0;9;").await.unwrap();
    assert!(fails(&mut clip(&cluster, "c", 0, 60)).await.contains("has been overwritten"));
}

#[tokio::test]
async fn a_joined_stream_can_be_cut_across_a_restart_that_has_overwritten_its_input() {
    let cluster = Cluster::new(1).await;
    let mut encoder = Encoder { overwrites: true, ..Encoder::new(&cluster, 4) };
    let _record = RECORD.start(&cluster, &format!("{BUCKET}/joined/ --metrics 127.0.0.1:0"));
    // What a killed `join` may leave.
    let part = "joined/index.m3u8.copies/part-0.m4s";
    cluster.client().put(BUCKET, part, "").await.unwrap();
    let _join = Following("join")
        .start(&cluster, &format!("{BUCKET}/joined/ --input {BUCKET}/live/ --keep-segments"));
    for step in 0..4 {
        if step == 2 {
            encoder.restart(0);
        }
        encoder.add(3).await;
        until_shown(&cluster, "@/joined/index.m3u8", &format!("{};", encoder.edge_s() - 2)).await;
        until_recorded(&cluster).await;
    }
    eventually("the part to go", async || {
        ensure!(cluster.client().head(BUCKET, part).await?.is_none());
        Ok(())
    })
    .await;
    succeeds(&mut CLIP.command(&cluster, &span("out", 0, Some(16)).replace("/live/", "/joined/")))
        .await;
    assert_eq!(
        shown(&cluster.client(), "@/out/index.m3u8").await.unwrap(),
        "[1]0;2;4;6;8;10;|[2]12;14;."
    );
}
