//! The programs in `examples/`, run as a reader would run them.

use std::fs;
use std::os::unix::fs::symlink;
use std::process::Command;
use std::time::Duration;

use anyhow::ensure;
use tokio::time::{sleep, timeout};

use crate::aws::installed;
use crate::aws::require;
use crate::harness::{Cluster, PATIENCE, Process, Site, binary, eventually, succeeds};

fn start(site: &Site, name: &str, arrange: impl FnOnce(&mut Command) -> &mut Command) -> Process {
    require("ffmpeg", "ffmpeg", &["-version"]);
    require("jq", "jq", &["--version"]);
    let mut command = Command::new(format!("{}/examples/{name}", env!("CARGO_MANIFEST_DIR")));
    command.env("SHARDWRIGHT", binary());
    Process::logged(arrange(&mut command), &site.path("example.log"))
}

fn output(site: &Site) -> String {
    fs::read_to_string(site.path("example.log")).unwrap()
}

#[tokio::test]
async fn live_video_loses_no_frame_when_the_leader_is_killed() {
    let site = Site::new(5).await;
    let mut example = start(&site, "live-video", |command| {
        command.env("PORT", site.port().to_string()).env("TMPDIR", site.dir())
    });
    let (status, output) = (example.exit().await, output(&site));
    assert!(status.success(), "{output}");
    for said in ["h264,640,360", "mpegurl cache-control: max-age=1", "all 600 frames"] {
        assert!(output.contains(said), "no `{said}` in:\n{output}");
    }
}

/// Runs an example that plays in a browser, and returns its output.
async fn play_in_browser(name: &str, arguments: &[&str]) -> String {
    let site = Site::new(5).await;
    let mut example = start(&site, name, |command| {
        command.args(arguments).env("HLS_JS", installed("hls/node_modules/hls.js/dist/hls.min.js"));
        command
            .env("DASH_JS", installed("dash/node_modules/dashjs/dist/modern/umd/dash.all.min.js"));
        command.env("PORT", site.port().to_string()).env("TMPDIR", site.dir())
    });
    // It plays for most of a minute, and has a deadline of its own for each step.
    let ends = async {
        while example.ended().is_none() {
            sleep(Duration::from_millis(200)).await;
        }
    };
    timeout(5 * PATIENCE, ends).await.expect("the example hangs");
    let (status, output) = (example.exit().await, output(&site));
    assert!(status.success(), "{output}");
    output
}

/// The example fails unless both players show frames from after each kill. How far behind they are depends on
/// the machine, so that is only printed.
async fn play_on_without(killed: &str, other: &str) {
    let output = play_in_browser("low-latency/run", &[killed]).await;
    let (_, after) = output.split_once("Killing encoder").unwrap();
    for said in ["HLS  from X", "DASH from X", "X/hls/ has every frame", "X/dash/ has every frame"]
    {
        assert!(after.contains(&said.replace('X', other)), "no `{said}` in:\n{output}");
    }
}

#[tokio::test]
async fn low_latency_players_go_on_when_the_first_encoder_and_the_leader_are_killed() {
    play_on_without("a", "b").await;
}

#[tokio::test]
async fn low_latency_players_go_on_when_the_second_encoder_and_the_leader_are_killed() {
    play_on_without("b", "a").await;
}

#[tokio::test]
async fn a_browser_plays_without_a_stall_while_its_server_and_the_leader_are_killed() {
    let output = play_in_browser("browser/run", &[]).await;
    for said in ["and no stall", "live/init-0.mp4", "live/master.m3u8"] {
        assert!(output.contains(said), "no `{said}` in:\n{output}");
    }
}

#[tokio::test]
async fn a_transcoder_that_is_killed_goes_on_from_its_last_position() {
    require("ffmpeg", "ffmpeg", &["-version"]);
    let cluster = Cluster::new(3).await;
    let (client, site) = (cluster.client(), &cluster.site);
    let film = "-loglevel error -f lavfi -i testsrc2=size=640x360 -t 1 -c:v libx264";
    succeeds(Command::new("ffmpeg").args(film.split(' ')).arg(site.path("in.ts"))).await;
    let segment = fs::read(site.path("in.ts")).unwrap();
    client.create_bucket("video").await.unwrap();
    let publish = async |number: usize| {
        let written = client.put("video", &format!("live/{number}.ts"), segment.clone()).await;
        written.unwrap().position.unwrap()
    };
    // The example finds the program on the PATH when SHARDWRIGHT is not set.
    fs::create_dir(site.path("bin")).unwrap();
    symlink(binary(), site.path("bin/shardwright")).unwrap();
    let path = format!("{}:{}", site.path("bin").display(), std::env::var("PATH").unwrap());
    let start = || {
        start(site, "transcoder", |command| {
            command.env_remove("SHARDWRIGHT").env("PATH", &path);
            command.env("SHARDWRIGHT_CLUSTER", site.dir()).arg(site.path("position"))
        })
    };
    let reaches = async |position: u64| {
        eventually("the transcoder", async || {
            let saved: u64 = fs::read_to_string(site.path("position"))?.trim().parse()?;
            ensure!(saved >= position, "it is at {saved}");
            Ok(saved)
        })
        .await
    };

    let mut positions = Vec::new();
    for number in 0..6 {
        positions.push(publish(number).await);
    }
    let first_run = start();
    reaches(positions[1]).await;
    drop(first_run);
    let saved = reaches(0).await;
    publish(6).await;
    client.delete("video", "live/6.ts").await.unwrap();
    let _second_run = start();
    reaches(publish(7).await).await;

    let output = output(site);
    assert!(output.contains(&format!("from position {}\n", saved + 1)), "{output}");
    assert_eq!(output.matches("transcoded live/0.ts").count(), 1, "{output}");
    assert!(output.contains("live/6.ts is gone already"), "{output}");
    let made = client.list_all("video", "small/").await.unwrap();
    let expected = [0, 1, 2, 3, 4, 5, 7].map(|number| format!("small/{number}.ts"));
    assert_eq!(Vec::from_iter(made.iter().map(|one| one.key.clone())), expected);
    assert!(made.iter().all(|one| one.size > 0));
}

/// Its ffmpeg is a script that trims the log, once the transcoder has been sent both segments' lines.
#[tokio::test]
async fn a_transcoder_that_a_trim_overtakes_stops_and_skips_nothing() {
    let cluster = Cluster::new(1).await;
    let (client, site) = (cluster.client(), &cluster.site);
    client.create_bucket("video").await.unwrap();
    let first = client.put("video", "live/0.ts", "").await.unwrap().position.unwrap();
    client.put("video", "live/1.ts", "").await.unwrap();
    let ffmpeg = "() { \"$SHARDWRIGHT\" log trim --before 100; touch \"${@: -1}\"; }";
    let mut transcoder = start(site, "transcoder", |command| {
        command.env("BASH_FUNC_ffmpeg%%", ffmpeg);
        command.env("SHARDWRIGHT_CLUSTER", site.dir()).arg(site.path("position"))
    });
    assert!(!transcoder.exit().await.success());
    assert!(output(site).contains("Trimmed"), "{}", output(site));
    assert_eq!(fs::read_to_string(site.path("position")).unwrap(), format!("{first}\n"));
}
