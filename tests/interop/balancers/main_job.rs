//! The main job from end to end: ffmpeg, a front, 25 servers, HAProxy, a cache and a browser.

use std::fs;
use std::process::Command;

use anyhow::{Context, ensure};

use super::{Balancer, Program};
use crate::aws::{installed, require};
use crate::cache::start_example_cache;
use crate::encoders::ffmpeg;
use crate::harness::front::Front;
use crate::harness::{Cluster, Process, Request, eventually, shardwright, succeeds};

const SERVERS: usize = 25;
const SEGMENTS: usize = 20;
/// It plays from the first segment, and at the end says which it was given and which times it has played.
const PLAYER: &str = include_str!("player.html");

#[tokio::test]
async fn a_browser_plays_every_segment_that_ffmpeg_publishes_to_25_servers_whose_leader_is_killed()
{
    let mut cluster = Cluster::new(SERVERS).await;
    require("ffmpeg", "ffmpeg", &["-version"]);
    require("Chromium", "chromium", &["--version"]);
    let site = &cluster.site;
    let run = async |words| succeeds(shardwright(words).arg("--cluster").arg(site.dir())).await;
    run("bucket create video").await;
    run("bucket open video --prefix live/").await;
    let token = run("token create --bucket video --prefix live/").await;
    let front = Front::start(site, "").await;
    let balancer = Balancer::start(Program::Haproxy, site, SERVERS, "").await;
    let page = site.path("page");
    fs::create_dir(&page).unwrap();
    fs::write(page.join("index.html"), PLAYER).unwrap();
    fs::copy(installed("hls/node_modules/hls.js/dist/hls.min.js"), page.join("hls.min.js"))
        .unwrap();
    let port = site.more_ports(2 * SERVERS + 1, 1);
    let (_nginx, cache) = start_example_cache(site, port, &balancer.address).await;

    let film = site.path("film.ts");
    let source = "-f lavfi -i testsrc2=size=320x180:rate=25 -c:v libx264 -preset ultrafast -g 25";
    succeeds(ffmpeg(&format!("{source} -t {SEGMENTS}")).arg(&film)).await;
    // The film's second half is held back until the browser plays, so that the leader dies in mid-stream.
    let gate = site.path("go");
    let feed = r#"half=$(($(stat -c %s "$0") / 2)); gate=$1; shift
        { head -c $half "$0"; until [ -e "$gate" ]; do sleep 0.1; done; tail -c +$((half + 1)) "$0"; } | "$@""#;
    let mut publish =
        ffmpeg("-re -probesize 100000 -i - -c copy -f hls -hls_time 1 -hls_playlist_type event");
    publish.args(["-headers", &format!("Authorization: Bearer {}\r\n", token.trim())]);
    publish.arg(front.url("/video/live/index.m3u8"));
    let mut shell = Command::new("sh");
    shell.env("no_proxy", "*").args(["-c", feed]).args([&film, &gate]);
    shell.arg(publish.get_program()).args(publish.get_args());
    let mut encoder = Process::logged(&mut shell, &site.path("ffmpeg.log"));
    eventually("a playlist", async || {
        ensure!(Request::get(&balancer.url("/video/live/index.m3u8")).send().await.0 == 200);
        Ok(())
    })
    .await;

    let mut chromium = Command::new("chromium");
    chromium.args("--headless --disable-gpu --no-proxy-server --enable-logging=stderr".split(' '));
    chromium.args(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
    // No name resolves, so it reaches nothing but the cache. A long TMPDIR would stop it.
    chromium.arg("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1").env("TMPDIR", "/tmp");
    chromium.arg(format!("--user-data-dir={}", site.path("browser").display()));
    let log = site.path("browser.log");
    chromium.args(["--remote-debugging-port=0", &format!("http://{cache}/#video/live/index.m3u8")]);
    let _browser = Process::logged(&mut chromium, &log);
    let report = async |start: &str| {
        eventually(start, async || {
            let text = fs::read_to_string(&log)?;
            assert!(!text.contains("player has failed"), "{text}");
            let rest = text.split_once(start).context("it has not said so")?.1;
            Ok(rest.split_once('"').context("the line is not whole")?.0.to_owned())
        })
        .await
    };
    report("player is playing").await;

    let leader = cluster.leader().await;
    fs::write(gate, "").unwrap();
    cluster.kill(&[leader]);
    assert!(encoder.exit().await.success());
    let played = report("player has ended: ").await;
    assert_eq!(played, format!("{SEGMENTS} segments, 1 stretch from 0 to {SEGMENTS} s"));
    front.until("spooled_writes", 0).await;
    assert_eq!(front.figure("failed_writes").await, 0);
    assert_eq!(front.figure("stored_writes").await, 2 * SEGMENTS);
}
