//! Real encoders that publish through `shardwright front`, or to one server, while servers fail.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

use crate::aws::require;
use crate::encoders::{SEGMENTS, Studio, ffmpeg};
use crate::harness::front::Front;
use crate::harness::monitoring::{total, watch};
use crate::harness::{BUCKET, KIB, MIB, Process, Value, eventually, run, succeeds};

/// The leader is frozen when the streams begin, and dies with what it has been sent.
#[tokio::test]
async fn ffmpeg_loses_nothing_of_hls_or_dash_to_a_leader_that_freezes_and_dies() {
    let mut studio = Studio::new().await;
    let front = Front::start(&studio.cluster.site, "").await;
    studio.address = front.address.clone();
    let leader = studio.cluster.leader().await;
    studio.cluster.pause(&[leader]);

    let dash = "-f dash -seg_duration 1 -init_seg_name init.mp4 -media_seg_name $Number$.m4s";
    let hls = "-f hls -hls_time 1 -hls_segment_type fmp4 -start_number 1";
    let streams = [
        ("dash", "dash/index.mpd", "type=\"static\""),
        ("hls", "hls/index.m3u8", "#EXT-X-ENDLIST"),
    ];
    join_all(streams.map(async |(format, playlist, _)| {
        let mut command = ffmpeg("-i");
        command.arg(&studio.film).args(["-c", "copy"]);
        if format == "dash" {
            command.args(dash.split(' '));
        } else {
            command.args(hls.split(' ')).arg("-hls_segment_filename").arg(studio.url("hls/%d.m4s"));
        }
        succeeds(command.arg(studio.url(playlist))).await
    }))
    .await;
    studio.cluster.kill(&[leader]);

    for (format, playlist, ending) in streams {
        eventually("the last playlist", async || {
            ensure!(String::from_utf8(studio.stored(playlist).await.1)?.contains(ending));
            Ok(())
        })
        .await;
        studio.assert_every_frame_is_stored(format).await;
    }
    front.until("spooled_writes", 0).await;
    assert_eq!(front.figure("failed_writes").await, 0);
    assert!(front.figure("stored_writes").await >= streams.len() * 2 * SEGMENTS);
}

/// Converts the film ten times over at full speed, and deletes all but the last few segments.
fn convert(studio: &Studio, format: &str, directory: &str) -> Command {
    let mut command = ffmpeg("-stream_loop 9 -i");
    command.arg(&studio.film).args(["-c", "copy", "-f", format]);
    if format == "dash" {
        command.args("-seg_duration 1 -window_size 2 -extra_window_size 1".split(' '));
        command.args(["-http_opts", "auth_type=basic", &format!("{directory}/index.mpd")]);
    } else {
        command.args("-hls_time 1 -hls_list_size 2 -hls_flags delete_segments".split(' '));
        // Without a method, ffmpeg 5 would look for the old segments on its disk.
        if directory.starts_with("http") {
            let token = format!("Authorization: Bearer {}\r\n", studio.token);
            command.args(["-method", "PUT", "-headers", &token]);
        }
        let directory = directory.replace(&format!("encoder:{}@", studio.token), "");
        command.arg(format!("{directory}/index.m3u8"));
    }
    command
}

/// Sends a file in buffers of 64 KiB, five in a second.
fn gstreamer(studio: &Studio, file: &Path, sink: &str, name: &str) -> Command {
    require("GStreamer", "gst-launch-1.0", &["--version"]);
    let mut command = Command::new("gst-launch-1.0");
    command.env("no_proxy", "127.0.0.1").env_remove("http_proxy").arg("filesrc");
    command.arg(format!("location={}", file.display()));
    command
        .args("blocksize=65536 ! identity sleep-time=200000 ! video/mpegts !".split(' '))
        .args(sink.split(' '));
    if sink.starts_with("curlhttpsink") {
        command.args(["file-name=any", "user=any", &format!("passwd={}", studio.token)]);
    }
    command.arg(format!("location={}", studio.url(name)));
    command
}

async fn until_stored_as_on_disk(studio: &Studio, directory: &str) {
    let files = fs::read_dir(studio.cluster.site.path(directory)).unwrap().map(Result::unwrap);
    let files = BTreeMap::from_iter(files.map(|file| {
        (format!("live/{directory}/{}", file.file_name().display()), fs::read(file.path()).unwrap())
    }));
    let client = studio.cluster.client();
    eventually(directory, async || {
        let listed = client.list_all(BUCKET, &format!("live/{directory}/")).await?;
        let keys = Vec::from_iter(listed.iter().map(|object| &object.key));
        ensure!(keys == Vec::from_iter(files.keys()), "it has {keys:?}");
        for (key, bytes) in &files {
            let stored = client.get(BUCKET, key).await?.context("it has gone")?;
            ensure!(stored.bytes == *bytes, "{key} differs");
        }
        Ok(())
    })
    .await;
}

/// All servers are frozen in the middle of one stream and before the others, and until the spool is full if there is one.
async fn keys_end_as_the_last_writes_left_them(mut studio: Studio, front: Option<Front>) {
    let site = |name: &str| studio.cluster.site.path(name);
    let mut commands = Vec::new();
    for format in ["hls", "dash"] {
        fs::create_dir(site(format)).unwrap();
        succeeds(&mut convert(&studio, format, site(format).to_str().unwrap())).await;
        commands.push(convert(&studio, format, &studio.url(format)));
    }
    let (value, file) = (Value::fresh(MIB + 10 * KIB).bytes(), site("gst/whole.ts"));
    fs::create_dir(site("gst")).unwrap();
    fs::write(&file, &value).unwrap();
    let mut streaming = gstreamer(&studio, &file, "curlhttpsink", "gst/whole.ts");
    // With this option each buffer is a write of its own, which replaces the one before.
    fs::write(site("gst/last.ts"), &value[MIB..]).unwrap();
    commands.push(gstreamer(&studio, &file, "curlhttpsink use-content-length=true", "gst/last.ts"));
    let log = site("encoders.log");

    let streaming = Process::logged(&mut streaming, &log);
    eventually("the stream's challenge", async || {
        match &front {
            Some(front) => ensure!(front.figure("spooled_writes").await > 0),
            None => ensure!(watch(&studio.cluster, 1, "metrics").await.contains("status=\"401\"")),
        }
        Ok(())
    })
    .await;
    let all = studio.cluster.all();
    studio.cluster.pause(&all);
    let mut encoders = Vec::from_iter(commands.iter_mut().map(|it| Process::logged(it, &log)));
    encoders.push(streaming);
    eventually("a full spool, or ffmpeg's end", async || {
        match &front {
            Some(front) => ensure!(front.figure("held_back_writes").await >= 20),
            None => ensure!(encoders[..2].iter_mut().all(|it| it.ended().is_some())),
        }
        Ok(())
    })
    .await;
    // GStreamer waits a second for its challenge, and must meet the outage after that too.
    sleep(Duration::from_secs(3)).await;
    // Behind a front, one stays frozen.
    studio.cluster.resume(&all[usize::from(front.is_some())..]);
    for encoder in &mut encoders {
        assert!(encoder.exit().await.success(), "{}", fs::read_to_string(&log).unwrap());
    }
    studio.cluster.resume(&all);
    for _ in 0..2 {
        for directory in ["hls", "dash", "gst"] {
            until_stored_as_on_disk(&studio, directory).await;
        }
        // No late write may undo that.
        match &front {
            Some(front) => front.until("spooled_writes", 0).await,
            None => sleep(Duration::from_secs(1)).await,
        }
    }
}

#[tokio::test]
async fn each_key_ends_as_its_encoder_left_it_through_a_full_spool_and_a_frozen_server() {
    let mut studio = Studio::new().await;
    let front = Front::start(&studio.cluster.site, "--spool 4M").await;
    studio.address = front.address.clone();
    keys_end_as_the_last_writes_left_them(studio, Some(front)).await;
}

#[tokio::test]
async fn each_key_ends_as_its_encoder_left_it_at_one_server_that_was_frozen() {
    keys_end_as_the_last_writes_left_them(Studio::new().await, None).await;
}

/// After a late challenge, the sink would put only the rest of its stream.
#[tokio::test]
async fn a_curl_sink_that_begins_at_a_frozen_server_fails_and_leaves_its_key_as_it_was() {
    let mut studio = Studio::new().await;
    let (client, file) = (studio.cluster.client(), studio.cluster.site.path("stream"));
    client.put(BUCKET, "live/a.ts", "earlier").await.unwrap();
    fs::write(&file, Value::fresh(8 * MIB).bytes()).unwrap();
    let log = studio.cluster.site.path("sink.log");
    studio.cluster.pause(&[1]);
    let mut sink = gstreamer(&studio, &file, "curlhttpsink", "a.ts");
    let mut sink = Process::logged(sink.env("GST_DEBUG", "curlbasesink:5"), &log);
    eventually("the sink to stop waiting", async || {
        ensure!(fs::read_to_string(&log)?.contains("Done waiting for 100-continue"));
        Ok(())
    })
    .await;
    sleep(Duration::from_secs(1)).await;
    studio.cluster.resume(&[1]);
    assert!(!sink.exit().await.success());
    assert!(studio.stored("a.ts").await.1 == b"earlier");
}

#[tokio::test]
async fn a_curl_sink_whose_challenge_is_held_up_stores_all_of_its_stream_or_nothing() {
    hold_a_challenge_up(Studio::new().await).await;
}

#[tokio::test]
async fn a_curl_sink_whose_challenge_from_a_front_is_held_up_stores_all_of_its_stream_or_nothing() {
    let mut studio = Studio::new().await;
    let front = Front::start(&studio.cluster.site, "").await;
    studio.address = front.address.clone();
    hold_a_challenge_up(studio).await;
}

async fn hold_a_challenge_up(mut studio: Studio) {
    let (value, file) = (Value::fresh(2 * MIB).bytes(), studio.cluster.site.path("stream"));
    fs::write(&file, &value).unwrap();
    let link = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let server = std::mem::replace(&mut studio.address, link.local_addr().unwrap().to_string());
    tokio::spawn(async move {
        // The first request's head is passed on at once, and its answer only after some of its body has been sent.
        let (mut near, mut far) = (link.accept().await?.0, TcpStream::connect(&server).await?);
        let mut bytes = vec![0; 256 * KIB];
        let head_bytes = near.read(&mut bytes).await?;
        far.write_all(&bytes[..head_bytes]).await?;
        near.read_exact(&mut bytes).await?;
        tokio::spawn(async move { copy_bidirectional(&mut near, &mut far).await });
        copy_bidirectional(&mut link.accept().await?.0, &mut TcpStream::connect(&server).await?)
            .await
    });
    let (status, ..) = run(&mut gstreamer(&studio, &file, "curlhttpsink", "a.ts")).await;
    let stored = studio.cluster.client().get(BUCKET, "live/a.ts").await.unwrap();
    assert_eq!(status.success(), stored.is_some());
    assert!(stored.is_none_or(|it| it.bytes == value), "its start is missing");
}

#[tokio::test]
async fn a_persistent_ffmpeg_and_the_soup_sink_are_refused_and_store_nothing() {
    let mut studio = Studio::new().await;
    let front = Front::start(&studio.cluster.site, "").await;
    for (address, log) in
        [(studio.address.clone(), "node-1.log"), (front.address.clone(), "front.log")]
    {
        studio.address = address;
        for (format, name) in [("hls", "index.m3u8"), ("dash", "index.mpd")] {
            let token = format!("Authorization: Bearer {}\r\n", studio.token);
            let unasked = if format == "hls" {
                ["-headers", &token]
            } else {
                ["-http_opts", "auth_type=basic"]
            };
            for options in [&[][..], &unasked] {
                let mut command = ffmpeg("-readrate 8 -stream_loop -1 -i");
                command.arg(&studio.film).args(["-c", "copy", "-f", format]).args(options);
                command.args("-http_persistent 1 -http_user_agent libobs/31".split(' '));
                let url = studio.url(name);
                let is_bearer = options.contains(&"-headers");
                let url = if is_bearer {
                    url.replace(&format!("encoder:{}@", studio.token), "")
                } else {
                    url
                };
                let (status, _, said) = run(command.args(["-loglevel", "warning", &url])).await;
                assert!(!status.success(), "{said}");
                // Only an ffmpeg that waits to be challenged reads the answer.
                assert!(
                    !options.is_empty() || said.contains("Leave out -http_persistent"),
                    "{said}"
                );
            }
        }
        // This sink ignores every answer, so only the log tells. That has one line a second.
        let mut sink = gstreamer(&studio, &studio.film, "souphttpclientsink", "a.ts");
        eventually("the sink's refusal", async || {
            run(&mut sink).await;
            ensure!(
                fs::read_to_string(studio.cluster.site.path(log))?.contains("use curlhttpsink")
            );
            Ok(())
        })
        .await;
    }
    assert!(front.figure("failed_writes").await >= 5);
    assert!(total(&studio.cluster, &[1], "refused_encoder_writes_total").await >= 5);
    assert!(studio.cluster.client().list_all(BUCKET, "").await.unwrap().is_empty());
}
