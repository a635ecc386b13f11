//! `shardwright join`, between real encoders and real players. `join_players.py` has the steps.

use std::fs;
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::{sleep, timeout};

use crate::aws::{installed, require};
use crate::harness::{Cluster, PATIENCE, Process, binary, expect_failure_at_times};

async fn play_through_every_failure(packager: &str) -> Result<()> {
    require("ffmpeg", "ffmpeg", &["-version"]);
    require("Chromium", "chromium", &["--version"]);
    let cluster = Cluster::new(3).await;
    let site = &cluster.site;
    fs::create_dir(site.path("page")).unwrap();
    for (name, file) in [
        ("page/hls.js", "hls/node_modules/hls.js/dist/hls.min.js"),
        ("page/dash.js", "dash/node_modules/dashjs/dist/modern/umd/dash.all.min.js"),
    ] {
        fs::copy(installed(file), site.path(name)).unwrap();
    }
    let mut script = Command::new("python3");
    script.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/interop/join_players.py"));
    script.arg(binary()).arg(site.dir()).arg(site.dir()).arg(packager);
    let mut script = Process::logged(&mut script, &site.path("players.log"));
    // It has a deadline of its own for each step.
    let ends = async {
        while script.ended().is_none() {
            sleep(Duration::from_millis(200)).await;
        }
    };
    timeout(5 * PATIENCE, ends).await.expect("the script hangs");
    let log = |name| fs::read_to_string(site.path(name)).unwrap_or_default();
    let said = log("players.log") + &log("join.log");
    assert!(!log("join.log").contains("ERROR"), "{said}");
    ensure!(script.exit().await.success() && said.contains("both players played on"), "{said}");
    Ok(())
}

#[tokio::test]
async fn browsers_play_a_joined_stream_through_every_failure_of_ffmpeg() {
    play_through_every_failure("ffmpeg").await.unwrap();
}

#[tokio::test]
async fn browsers_play_a_joined_stream_through_every_failure_of_shaka_packager() {
    require("Shaka Packager", "packager", &["--version"]);
    let verdict = play_through_every_failure("shaka").await;
    expect_failure_at_times(
        "dash-js-stalls-on-joined-shaka",
        "gave up waiting for the player",
        verdict,
    );
}
