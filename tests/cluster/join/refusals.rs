//! Bad arguments, malformed playlists, and odd ones that must just work.

use super::viewer::Viewer;
use super::{Encoder, TIMELESS, command, says, start, text, until_has};
use crate::harness::{BUCKET, Cluster, fails};

#[tokio::test]
async fn bad_arguments_get_an_error_and_write_nothing() {
    let cluster = Cluster::new(1).await;
    let end = cluster.client().log_end().await.unwrap();
    for (arguments, why) in [
        ("B/out/", "--input"),
        ("B/out/ --input B/out/a/", "overlap"),
        ("B/a/out --input B/a", "overlap"),
        ("B/out/ --input B/a/ --input B/a", "overlap"),
        ("B/out/ --input B", "overlap"),
        ("B/out/ --input B/a/index.m3u8", "not the playlist"),
        ("B/out/ --input B/../a/", "a directory is like"),
        ("/out/ --input B/a/", "a directory is like"),
        ("B/out/ --input mistyped/a/", "there is no bucket mistyped"),
        ("mistyped/out/ --input B/a/", "there is no bucket mistyped"),
        ("B/out/ --input B/a/ --end-after 5", "a length of time"),
        ("B/out/ --input B/a/ --target-duration 2d", "an hour at most"),
        ("B/out/ --input B/a/ --public-url cdn.example", "a URL is like"),
        ("B/out/ --input B/a/ --metrics 127.0.0.1", "cannot listen"),
    ] {
        let said = fails(&mut command(&cluster, &arguments.replace('B', BUCKET))).await;
        assert!(said.contains(why), "{arguments}: {said}");
    }
    assert_eq!(cluster.client().log_end().await.unwrap(), end);
}

#[tokio::test]
async fn a_malformed_playlist_is_named_and_changes_nothing() {
    let cluster = Cluster::new(1).await;
    let client = cluster.client();
    client.put(BUCKET, "private.ts", "private").await.unwrap();
    client.put(BUCKET, "out/other.m3u8", "somebody's own").await.unwrap();
    Encoder { rendition: "other", ..Encoder::new(&cluster, "a", TIMELESS) }.add(1).await;
    let (mut a, mut viewer) =
        (Encoder::new(&cluster, "a", TIMELESS), Viewer::new(&cluster, "index"));
    let last = a.add(1).await;
    let _join = start(&cluster, "");
    viewer.until_shown(&cluster, &last).await;
    says(&cluster, "other.m3u8 was not written by `join`").await;

    let more = |lines: &str| (a.playlist(1) + lines).into_bytes();
    for (bad, why) in [
        (Vec::new(), "does not begin with #EXTM3U"),
        (b"\xff\xfe#\0E\0".to_vec(), "is not UTF-8"),
        (b"#EXTM3U\n#EXTINF:1,\nindex-0.m4s\n".to_vec(), "no #EXT-X-TARGETDURATION"),
        (more("#EXTINF:1,\n"), "cut short"),
        (more("index-0.m4s\n"), "has no #EXTINF"),
        (more("#EXTINF:NaN,\nindex-0.m4s\n"), "is not a number of seconds"),
        (more("#EXTINF:1,\n../private.ts\n"), "\"../private.ts\" is not a file under"),
        (more("#EXTINF:1,\n%2e%2e%2f./private.ts\n"), "\".././private.ts\" is not a file under"),
        (
            more(&format!("#EXTINF:1,\nhttp://cdn.example/{BUCKET}/private.ts\n")),
            "/private.ts\" is not a file under",
        ),
        (more("#EXT-X-KEY:METHOD=AES-128,URI=\"../key\"\n"), "\"../key\" is not a file under"),
        (more("#EXTINF:1,\n#EXT-X-BYTERANGE:5\nall.ts\n"), "has no offset"),
        (more("#EXT-X-MAP:URI=\"open\n"), "malformed attributes"),
        (more("#EXT-X-MEDIA-SEQUENCE:18446744073709551615\n"), "is not a whole number"),
        (more("#EXT-X-SKIP:SKIPPED-SEGMENTS=1\n"), "delta update"),
        (more(&" ".repeat(8 << 20)), "over 8 MiB"),
    ] {
        client.put(BUCKET, "a/index.m3u8", bad).await.unwrap();
        says(&cluster, why).await;
    }
    viewer.until_shown(&cluster, &a.add(1).await).await;
    assert_eq!(viewer.shown(), "[a1]a1:0;a1:1;");
    assert_eq!(text(&client, "out/other.m3u8").await.unwrap(), "somebody's own");
}

#[tokio::test]
async fn a_playlist_works_as_people_save_it_and_keeps_its_tags_keys_and_dates() {
    let cluster = Cluster::new(1).await;
    let client = cluster.client();
    for (name, bytes) in
        [("all.mp4", "map0;1;"), ("é +?.m4s", "2;"), ("3.m4s", "3;"), ("key", "secret")]
    {
        client.put(BUCKET, &format!("a/{name}"), bytes).await.unwrap();
    }
    let range = "#EXT-X-DATERANGE:ID=\"ad\",START-DATE=\"2020-01-01T00:00:00Z\",X-OWN=\"a,b\"";
    let saved = format!(
        "\u{feff}#EXTM3U \n\n# a comment\n#EXT-X-OWN-HEADER:1\n#EXT-X-TARGETDURATION:600\n#EXT-X-MEDIA-SEQUENCE:10\n\
         #EXT-X-MAP:URI=\"all.mp4\", BYTERANGE=\"3@0\"\n#EXT-X-PROGRAM-DATE-TIME:2020-01-01T01:00:00.5+0100\n\
         #EXTINF:2.5,a title, too\n#EXT-X-BYTERANGE:2@3\n./all.mp4\n\
         #EXT-X-CUE-OUT:30\n{range}\n#EXTINF:2\n#EXT-X-BYTERANGE:2\n  /{BUCKET}/a/all.mp4\n\
         #EXT-X-KEY:METHOD=AES-128,URI=\"key\"\n#EXTINF:2,\n%C3%A9%20+%3F.m4s?token=1\n\
         #EXT-X-KEY:METHOD=NONE\n#EXT-X-GAP\n#EXTINF:2,\nnone.m4s\n#EXTINF:2,\nhttps://cdn.example/a/3.m4s"
    );
    client.put(BUCKET, "a/index.m3u8", saved.replace('\n', "\r\n")).await.unwrap();
    let _join = start(&cluster, "");
    let mut viewer = Viewer::new(&cluster, "index");
    viewer.until_shown(&cluster, "[map]0;1;2;3;").await;
    let key = viewer.text.split("AES-128,URI=\"").nth(1).unwrap().split('"').next().unwrap();
    assert_eq!(text(&client, &format!("out/{key}")).await.unwrap(), "secret");
    for kept in [
        "#EXT-X-OWN-HEADER:1\n#EXT-X-TARGETDURATION",
        "#EXTINF:2.5,a title, too\n",
        &format!("2020-01-01T00:00:03.000Z\n{range}\n#EXT-X-CUE-OUT:30\n#EXTINF:2\n"),
        "IV=0x0000000000000000000000000000000C\n",
        "METHOD=NONE\n",
        "#EXT-X-GAP\n",
    ] {
        until_has(&cluster, "out/index.m3u8", kept).await;
    }
}
