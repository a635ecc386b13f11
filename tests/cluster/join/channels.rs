//! What must not be published, and what one channel must not do to another.

use std::process::Command;

use anyhow::ensure;
use rustix::process::Signal;

use super::viewer::Viewer;
use super::{
    END, Encoder, TIMELESS, between, command, listing, log, master, metric, put, put_segments,
    says, start, text, until_acted_on, until_has,
};
use crate::harness::{BUCKET, Cluster, Process, backup, eventually, last_release, succeeds};

fn key_at(url: &str) -> String {
    format!("#EXT-X-KEY:METHOD=AES-128,URI=\"{url}\"\n")
}

#[tokio::test]
async fn a_key_that_is_named_with_a_password_is_copied_and_no_other_credential_is_published() {
    let cluster = Cluster::new(1).await;
    let _join = start(&cluster, "");
    put(&cluster, "a/key", "the key").await;
    put_segments(&cluster, "a", 0..1).await;
    let key = key_at(&format!("http://encoder:secret@127.0.0.1:8080/{BUCKET}/a/key"));
    put(&cluster, "a/index.m3u8", listing(TIMELESS, 0..1, &key)).await;
    let joined = until_has(&cluster, "out/index.m3u8", "#EXTINF").await;
    assert!(!joined.contains("secret"), "{joined}");
    let copy = format!("out/{}", between(&joined, "URI=\"", "\"")[0]);
    assert_eq!(text(&cluster.client(), &copy).await.unwrap(), "the key");

    let url = "https://encoder:secret@host/x";
    let steering = format!("#EXT-X-CONTENT-STEERING:SERVER-URI=\"{url}\"\n");
    for (name, bad, why) in [
        ("key.m3u8", listing(1, 0..1, &key_at(url)), "#EXT-X-KEY: \"/x\" is not a file under"),
        ("master.m3u8", master(&["index"]) + &steering, "#EXT-X-CONTENT-STEERING has a password"),
        ("stream.mpd", format!("<MPD><UTCTiming value='{url}'/></MPD>"), "it has a password"),
    ] {
        put(&cluster, &format!("a/{name}"), bad).await;
        says(&cluster, &format!("{name} cannot be used: {why}")).await;
    }
    assert!(!log(&cluster).contains("secret"), "{}", log(&cluster));
}

#[tokio::test]
async fn a_deleted_show_stays_deleted_through_a_restart_and_a_trim_and_the_next_one_begins() {
    let cluster = Cluster::new(1).await;
    let client = cluster.client();
    let mut pair = ["a", "b"].map(|it| Encoder::new(&cluster, it, TIMELESS));
    put(&cluster, "a/master.m3u8", master(&["index"])).await;
    for encoder in &mut pair {
        encoder.add(2).await;
        encoder.end().await;
    }
    let mut join = start(&cluster, "--metrics 127.0.0.1:0");
    until_has(&cluster, "out/index.m3u8", END).await;
    until_has(&cluster, "out/master.m3u8", "index").await;
    for name in ["master", "index"] {
        client.delete(BUCKET, &format!("out/{name}.m3u8")).await.unwrap();
    }
    let assert_gone = async || {
        until_acted_on(&cluster).await;
        let all = client.list_all(BUCKET, "out/").await.unwrap();
        assert!(all.iter().all(|it| !it.key.ends_with(".m3u8")), "{all:?}");
    };
    assert_gone().await;
    for why in ["has been deleted", "may have been deleted"] {
        assert!(join.stop(Signal::TERM).await.success());
        std::fs::remove_file(cluster.site.path("join.log")).unwrap();
        join = start(&cluster, "--metrics 127.0.0.1:0");
        says(&cluster, &format!("index.m3u8 {why}")).await;
        assert_gone().await;
        client.trim(u64::MAX >> 1).await.unwrap();
    }

    pair[1].restart();
    let mut viewer = Viewer::new(&cluster, "index");
    viewer.until_shown(&cluster, &pair[1].add(2).await).await;
    assert_eq!(viewer.shown(), "[b2]b2:0;b2:1;");
    until_has(&cluster, "out/master.m3u8", "index").await;
}

#[tokio::test]
async fn a_deleted_show_stays_deleted_in_a_restored_cluster() {
    let (cluster, store) = (Cluster::new(1).await, Cluster::new(1).await);
    let mut a = Encoder::new(&cluster, "a", TIMELESS);
    a.add(1).await;
    let mut join = start(&cluster, "");
    until_has(&cluster, "out/index.m3u8", "#EXTINF").await;
    assert!(join.stop(Signal::TERM).await.success());
    a.client.delete(BUCKET, "out/index.m3u8").await.unwrap();
    let there = (store.endpoint(0), &store.credentials());
    succeeds(&mut backup::command(&cluster, there, "run")).await;
    let restored = backup::empty_cluster().await;
    succeeds(&mut backup::command(&restored, there, "restore")).await;

    a.client = restored.client();
    for _ in 0..2 {
        let mut join = start(&restored, "");
        says(&restored, "index.m3u8 may have been deleted").await;
        assert!(join.stop(Signal::TERM).await.success());
        assert!(a.client.get(BUCKET, "out/index.m3u8").await.unwrap().is_none());
        std::fs::remove_file(restored.site.path("join.log")).unwrap();
    }
    let last = a.add(1).await;
    let _join = start(&restored, "");
    Viewer::new(&restored, "index").until_shown(&restored, &last).await;
}

#[tokio::test]
async fn a_channel_cannot_change_another_or_have_its_files_published() {
    let cluster = Cluster::new(1).await;
    let _join = start(&cluster, "");
    put_segments(&cluster, "a/news", 0..2).await;
    put(&cluster, "a/news/index.m3u8", listing(TIMELESS, 1..2, "")).await;
    until_has(&cluster, "out/news/index.m3u8", "#EXTINF").await;
    put_segments(&cluster, "a/other", 0..1).await;
    let far_on = listing(TIMELESS, 0..1, "#EXT-X-DISCONTINUITY-SEQUENCE:500\n");
    put(&cluster, "a/other/index.m3u8", far_on).await;
    put(&cluster, "a/other/master.m3u8", master(&["index", "thief", "../news/index"])).await;
    put(&cluster, "a/other/thief.m3u8", listing(TIMELESS, 0..1, "")).await;
    until_has(&cluster, "out/other/master.m3u8", "news").await;

    put_segments(&cluster, "a/news", 9..10).await;
    put(&cluster, "a/news/index.m3u8", listing(TIMELESS, 9..10, "")).await;
    let news = until_has(&cluster, "out/news/index.m3u8", "DISCONTINUITY\n").await;
    assert_eq!(news.matches("DISCONTINUITY\n").count(), 1);

    let session = "#EXT-X-SESSION-DATA:DATA-ID=\"x\",URI=\"../news/0.ts\"\n";
    for (name, bad) in [
        ("thief", listing(TIMELESS, 0..2, "").replace("1.ts", "../news/0.ts")),
        ("key", listing(TIMELESS, 0..1, &key_at("../news/0.ts"))),
        ("master", master(&["index"]) + session),
    ] {
        put(&cluster, &format!("a/other/{name}.m3u8"), bad).await;
        says(&cluster, &format!("{name}.m3u8 cannot be used: \"news/0.ts\" is outside")).await;
    }

    // A multivariant playlist makes all of its directory one channel.
    put(&cluster, "a/news/low/index.m3u8", listing(TIMELESS, 0..1, "").replace("0.ts", "../0.ts"))
        .await;
    says(&cluster, "low/index.m3u8 waits for a multivariant playlist that names it").await;
    assert!(text(&cluster.client(), "out/news/low/index.m3u8").await.is_err());
    put(&cluster, "a/news/master.m3u8", master(&["low/index"])).await;
    until_has(&cluster, "out/news/low/index.m3u8", "#EXTINF").await;
}

#[tokio::test]
async fn a_long_name_in_another_script_is_joined_through_a_restart() {
    let cluster = Cluster::new(1).await;
    let name = "Чемпионат".repeat(30);
    put(&cluster, &format!("a/{name}/init.mp4"), "init").await;
    put(&cluster, &format!("a/{name}/key"), "key").await;
    let top = format!("#EXT-X-MAP:URI=\"init.mp4\"\n{}", key_at("key"));
    for count in 1..3 {
        let mut join = start(&cluster, "");
        put_segments(&cluster, &format!("a/{name}"), [count - 1]).await;
        put(&cluster, &format!("a/{name}/index.m3u8"), listing(TIMELESS, 0..count, &top)).await;
        let wanted = format!("copies/{}-", count - 1);
        let joined = until_has(&cluster, &format!("out/{name}/index.m3u8"), &wanted).await;
        assert_eq!(joined.matches("#EXT-X-MAP").count(), 1, "{joined}");
        assert!(join.stop(Signal::TERM).await.success());
    }
}

#[tokio::test]
async fn a_stream_of_the_last_release_goes_on_with_its_names_and_numbers() {
    let cluster = Cluster::new(1).await;
    let name = "a-long-name-".repeat(8);
    let key = key_at(&format!("http://encoder:secret@host/{BUCKET}/a/{name}/key"));
    put(&cluster, &format!("a/{name}/init.mp4"), "init").await;
    put(&cluster, &format!("a/{name}/key"), "key").await;
    let add = async |count| {
        let top = format!("#EXT-X-MAP:URI=\"init.mp4\"\n{key}");
        put_segments(&cluster, &format!("a/{name}"), [count - 1]).await;
        put(&cluster, &format!("a/{name}/index.m3u8"), listing(TIMELESS, 0..count, &top)).await;
        until_has(&cluster, &format!("out/{name}/index.m3u8"), &format!("copies/{}-", count - 1))
            .await
    };
    let mut join = command(&cluster, &format!("{BUCKET}/out/ --input {BUCKET}/a/"));
    let mut earlier = Command::new(last_release());
    earlier.args(join.get_args()).env_clear();
    let mut earlier = Process::logged(&mut earlier, &cluster.site.path("join.log"));
    let before = add(1).await;
    assert!(earlier.stop(Signal::TERM).await.success());
    let _join = Process::logged(&mut join, &cluster.site.path("join.log"));
    let after = add(2).await;
    let added = after.strip_prefix(&before).expect(&after);
    assert!(["secret", "MAP", "DISCONTINUITY"].iter().all(|it| !added.contains(it)), "{after}");
    says(&cluster, "index.m3u8 shows a password or a token").await;
}

#[tokio::test]
async fn the_last_release_goes_on_from_any_stream_that_it_could_have_joined() {
    let cluster = Cluster::new(1).await;
    let name = "a-long-name-".repeat(40);
    put(&cluster, &format!("a/{name}/init.mp4"), "init").await;
    let add = async |count| {
        let playlist = listing(TIMELESS, 0..count, "#EXT-X-MAP:URI=\"init.mp4\"\n");
        put_segments(&cluster, &format!("a/{name}"), [count - 1]).await;
        put(&cluster, &format!("a/{name}/index.m3u8"), playlist).await;
        until_has(&cluster, &format!("out/{name}/index.m3u8"), &format!("copies/{}-", count - 1))
            .await
    };
    let mut command = command(&cluster, &format!("{BUCKET}/out/ --input {BUCKET}/a/"));
    let mut join = Process::logged(&mut command, &cluster.site.path("join.log"));
    let before = add(1).await;
    assert!(join.stop(Signal::TERM).await.success());
    let mut earlier = Command::new(last_release());
    earlier.args(command.get_args()).env_clear();
    let _earlier = Process::logged(&mut earlier, &cluster.site.path("join.log"));
    let after = add(2).await;
    let added = after.strip_prefix(&before).expect(&after);
    assert!(["MAP", "DISCONTINUITY"].iter().all(|it| !added.contains(it)), "{after}");
}

#[tokio::test]
async fn a_rendition_whose_key_is_beside_a_later_multivariant_playlist_causes_no_error() {
    let cluster = Cluster::new(1).await;
    put(&cluster, "a/key", "key").await;
    put_segments(&cluster, "a/low", [0]).await;
    let _join = start(&cluster, "--metrics 127.0.0.1:0");
    until_acted_on(&cluster).await;
    put(&cluster, "a/low/index.m3u8", listing(TIMELESS, 0..1, &key_at("../key"))).await;
    until_acted_on(&cluster).await;
    put(&cluster, "a/master.m3u8", master(&["low/index"])).await;
    until_has(&cluster, "out/low/index.m3u8", "copies/0-").await;
    assert!(!log(&cluster).contains("ERROR"), "{}", log(&cluster));
    assert_eq!(metric(&cluster, "refused_playlists_total").await.unwrap(), 0.0);
}

#[tokio::test]
async fn a_running_streams_multivariant_playlist_is_renewed_even_without_its_input() {
    let cluster = Cluster::new(1).await;
    let (client, mut a) = (cluster.client(), Encoder::new(&cluster, "a", 1));
    a.window = 3;
    a.add(1).await;
    put(&cluster, "a/master.m3u8", master(&["index"])).await;
    let _join = start(&cluster, "");
    let published = until_has(&cluster, "out/master.m3u8", "index").await;
    client.delete(BUCKET, "a/master.m3u8").await.unwrap();
    let position = async || client.head(BUCKET, "out/master.m3u8").await.unwrap().unwrap().position;
    let first = position().await;
    eventually("it to be written again", async || {
        a.add(1).await;
        ensure!(position().await > first, "{}", log(&cluster));
        Ok(())
    })
    .await;
    assert_eq!(text(&client, "out/master.m3u8").await.unwrap(), published);
}
