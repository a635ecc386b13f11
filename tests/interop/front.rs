//! Real encoders that publish through `shardwright front`, while a server fails.

use std::fs;
use std::process::Command;

use anyhow::ensure;
use futures::future::join_all;

use crate::aws::require;
use crate::encoders::{SEGMENTS, Studio, ffmpeg};
use crate::harness::front::Front;
use crate::harness::{KIB, MIB, Process, Value, eventually, succeeds};

/// The leader is frozen when the streams begin, and dies with what it has been sent.
#[tokio::test]
async fn ffmpeg_loses_nothing_of_hls_or_dash_with_or_without_persistent_connections() {
    let mut studio = Studio::new().await;
    let front = Front::start(&studio.cluster.site, "").await;
    studio.address = front.address.clone();
    let leader = studio.cluster.leader().await;
    studio.cluster.pause(&[leader]);

    let dash = "-f dash -seg_duration 1 -init_seg_name init.mp4 -media_seg_name $Number$.m4s";
    let hls = "-f hls -hls_time 1 -hls_segment_type fmp4 -start_number 1";
    let streams = [("dash", 0), ("dash", 1), ("hls", 0), ("hls", 1)];
    let playlist = |(format, persistent)| match format {
        "dash" => (format!("dash{persistent}/index.mpd"), "type=\"static\""),
        _ => (format!("hls{persistent}/index.m3u8"), "#EXT-X-ENDLIST"),
    };
    join_all(streams.map(async |stream @ (format, persistent)| {
        let mut command = ffmpeg("-i");
        command.arg(&studio.film).args(["-c", "copy", "-http_persistent", &persistent.to_string()]);
        if format == "dash" {
            command.args(dash.split(' '));
        } else {
            command.args(hls.split(' ')).arg("-hls_segment_filename");
            command.arg(studio.url(&format!("hls{persistent}/%d.m4s")));
        }
        succeeds(command.arg(studio.url(&playlist(stream).0))).await
    }))
    .await;
    studio.cluster.kill(&[leader]);

    for stream @ (format, persistent) in streams {
        let (name, ending) = playlist(stream);
        eventually("the last playlist", async || {
            ensure!(String::from_utf8(studio.stored(&name).await.1)?.contains(ending));
            Ok(())
        })
        .await;
        studio.assert_every_frame_is_stored(&format!("{format}{persistent}")).await;
    }
    front.until("spooled_writes", 0).await;
    assert_eq!(front.figure("failed_writes").await, 0);
    assert!(front.figure("stored_writes").await >= streams.len() * 2 * SEGMENTS);
}

#[tokio::test]
async fn gstreamers_sinks_publish_to_a_server_and_through_a_front_past_a_frozen_one() {
    require("GStreamer", "gst-launch-1.0", &["--version"]);
    let mut studio = Studio::new().await;
    let front = Front::start(&studio.cluster.site, "").await;
    for route in ["direct", "front"] {
        if route == "front" {
            studio.address = front.address.clone();
            studio.cluster.pause(&[1]);
        }
        for (sink, bytes, buffer_bytes) in [
            ("souphttpclientsink", 16 * MIB, 16 * MIB),
            ("souphttpclientsink", 50 * KIB, 4 * KIB),
            ("curlhttpsink", 16 * MIB, MIB),
        ] {
            let (value, file) = (Value::fresh(bytes).bytes(), studio.cluster.site.path("segment"));
            fs::write(&file, &value).unwrap();
            let name = format!("{route}-{sink}-{bytes}.ts");
            let mut command = Command::new("gst-launch-1.0");
            command.env("no_proxy", "127.0.0.1").env_remove("http_proxy").arg("filesrc");
            command.arg(format!("location={}", file.display()));
            command.args([&format!("blocksize={buffer_bytes}"), "!", "video/mpegts", "!", sink]);
            if sink == "curlhttpsink" {
                command.args(["file-name=any", "user=any", &format!("passwd={}", studio.token)]);
            }
            command.arg(format!("location={}", studio.url(&name)));
            // `souphttpclientsink` abandons its requests when its pipeline ends, so this one never does.
            command.args("fakesrc ! identity sleep-time=1000000 ! fakesink async=false".split(' '));
            let _pipeline = Process::logged(&mut command, &studio.cluster.site.path("gst.log"));
            eventually(&name, async || {
                ensure!(studio.stored(&name).await.1 == value);
                Ok(())
            })
            .await;
        }
    }
}
