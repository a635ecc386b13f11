//! Bad arguments and malformed playlists.

use super::{CLIP, Encoder, RECORD, assert_empty, clip, shown, start, time, until_recorded};
use crate::harness::{BUCKET, Cluster, fails, succeeds};

#[tokio::test]
async fn bad_arguments_get_an_error_and_write_nothing() {
    let cluster = Cluster::new(1).await;
    let mut encoder = Encoder { began_s: 60, ..Encoder::new(&cluster, 3) };
    encoder.add(3).await;
    let end = cluster.client().log_end().await.unwrap();
    for (arguments, why) in [
        ("@/live/index.m3u8 @/out/", "--from"),
        ("@/live/ @/out/ --from <", "must be an HLS playlist"),
        ("@/live/stream.mpd @/out/ --from <", "must be an HLS playlist"),
        ("@/live/index.m3u8 @/out/index.m3u8 --from <", "not the playlist"),
        ("@/live/index.m3u8 @/out/ --from yesterday", "a time is like"),
        ("@/live/index.m3u8 @/out/ --from 2020-01-01T00:01:00", "with its zone"),
        ("@/live/index.m3u8 @/out/ --from 2020-02-30T00:01:00Z", "a time is like"),
        ("@/live/index.m3u8 @/out/ --from > --to <", "must be after"),
        ("@/live/index.m3u8 @/out/ --from < --to <", "must be after"),
        ("@/live/other.m3u8 @/out/ --from <", "does not exist, and has no record"),
        ("mistyped/live/index.m3u8 @/out/ --from <", "there is no bucket mistyped"),
        ("@/live/index.m3u8 mistyped/out/ --from <", "there is no bucket mistyped"),
        ("@/live/index.m3u8 @/live/ --from < --to >", "is not this clip"),
        ("@/live/index.m3u8 @/out/ --from 1999-01-01T00:00:00Z --to <", "no segment in that time"),
        ("@/live/index.m3u8 @/out/ --from 9999-01-01T00:00:00Z", "as far as 2020-01-01T00:01:06"),
        ("@/live/index.m3u8 @/out/ --from < --to 2020-01-02T00:00:00Z", "has not ended"),
    ] {
        let arguments =
            arguments.replace('@', BUCKET).replace('<', &time(60)).replace('>', &time(64));
        let said = fails(&mut CLIP.command(&cluster, &arguments)).await;
        assert!(said.contains(why), "{arguments}: {said}");
    }
    for (arguments, why) in
        [("mistyped/live/", "there is no bucket"), ("/live/", "a directory is like")]
    {
        assert!(fails(&mut RECORD.command(&cluster, arguments)).await.contains(why));
    }
    assert_eq!(cluster.client().log_end().await.unwrap(), end);
}

#[tokio::test]
async fn a_malformed_or_undated_playlist_is_named_and_changes_nothing() {
    let cluster = Cluster::new(1).await;
    let (client, mut encoder) = (cluster.client(), Encoder::new(&cluster, 2));
    let _record = start(&cluster);
    encoder.add(2).await;
    until_recorded(&cluster).await;
    let head = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n";
    let dated = format!("{head}#EXT-X-PROGRAM-DATE-TIME:{}\n#EXTINF:2,\n", time(4));
    for (bad, why) in [
        (String::new(), "it does not begin with #EXTM3U"),
        (format!("{head}#EXTINF:2,\nindex-1-0.m4s\n"), "it has no #EXT-X-PROGRAM-DATE-TIME"),
        (dated.replace("-01T", "-41T"), "#EXT-X-PROGRAM-DATE-TIME: \"2020-01-41"),
        (dated.clone(), "it is cut short"),
        (
            format!("{head}#EXT-X-KEY:METHOD=AES-128,URI=\"data:,{}\"\n", "x".repeat(400_000))
                + &"#EXTINF:1\n0\n".repeat(1000),
            "its segments, each with its map and keys, come to over",
        ),
        (
            format!("{dated}#EXT-X-OWN:URI=\"http://encoder:secret@host/\"\nindex-1-0.m4s\n"),
            "#EXT-X-OWN has a password",
        ),
    ] {
        encoder.put("index.m3u8", bad).await;
        RECORD.says(&cluster, &format!("live/index.m3u8 cannot be recorded: {why}")).await;
        assert!(fails(&mut clip(&cluster, "out", 0, 60)).await.contains(why));
    }
    client.put(BUCKET, "private.ts", "private").await.unwrap();
    encoder.put("index.m3u8", dated + "../private.ts\n#EXT-X-ENDLIST\n").await;
    RECORD.says(&cluster, "\"../private.ts\" is not a file under").await;
    assert!(
        fails(clip(&cluster, "out", 0, 60).arg("--copy")).await.contains("is not a file under")
    );
    assert_empty(&client, "out/").await;

    encoder.add(2).await;
    succeeds(&mut clip(&cluster, "out", 0, 8)).await;
    assert_eq!(shown(&client, "@/out/index.m3u8").await.unwrap(), "[1]0;2;4;6;.");
}
