//! The commands that people type.

mod directories;
mod following;
mod options;
mod settings;
mod transfers;
mod trees;

use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::sync::Arc;

use anyhow::ensure;
use rustix::process::Signal;
use shardwright_client::{Client, ClusterFile, Config, NodeState, Status};

use crate::harness::{
    BUCKET, Cluster, KIB, MIB, Process, Site, Up, Value, Values, eventually, fails, shardwright,
    succeeds,
};

/// A client command, run in the cluster's directory.
fn client(cluster: &Cluster, arguments: &str) -> Command {
    let mut command = shardwright(arguments);
    command.current_dir(cluster.site.dir()).env("SHARDWRIGHT_CLUSTER", ClusterFile::NAME);
    command
}

/// The variables of a new key, which has this right in [`BUCKET`].
async fn key_for(cluster: &Cluster, right: &str) -> String {
    succeeds(&mut client(cluster, &format!("key create --right {right} --bucket {BUCKET}"))).await
}

fn signing_with(cluster: &Cluster, key: &str, arguments: &str) -> Command {
    let mut command = client(cluster, &format!("{arguments} --endpoints {}", cluster.endpoint(0)));
    command.envs(key.lines().map(|line| line.split_once('=').unwrap()));
    command
}

async fn stop_cleanly(up: &mut Up, signal: Signal) {
    assert!(up.stop(signal).await.success());
    assert!(!up.is_any_server_alive(), "a server was left behind");
}

#[tokio::test]
async fn cluster_up_leaves_killed_servers_dead_and_resumes_with_the_same_data() {
    let site = Arc::new(Site::new(25).await);
    let options = format!("--nodes 25 --port {}", site.port());
    let mut up = Up::start(&site, site.dir(), &options).await;
    for endpoint in up.file.endpoints() {
        Client::single(&endpoint, &Config::from(&up.file)).unwrap().health().await.unwrap();
    }
    let mode = fs::metadata(site.path(ClusterFile::NAME)).unwrap().permissions().mode();
    assert_eq!(mode & 0o777, 0o600);
    assert_eq!(up.file.nodes[24].endpoint, format!("127.0.0.1:{}", site.port() + 24));
    up.client().create_bucket(BUCKET).await.unwrap();
    let values = Values::write(&up.client(), [0, KIB, MIB, 5 * MIB]).await;

    fails(shardwright(&format!("cluster up {options} --dir")).arg(site.dir())).await;
    assert_eq!(ClusterFile::load(&site.path(ClusterFile::NAME)).unwrap(), up.file);

    up.signal(&Vec::from_iter(0..12), Signal::KILL);
    values.check(&up.client()).await;
    eventually("13 servers to settle", async || {
        let status = up.client().status().await?;
        let down = status.nodes.iter().filter(|node| node.state == NodeState::Down);
        ensure!(status.settled && down.map(|node| node.id).eq(0..12), "{status:?}");
        Ok(())
    })
    .await;
    stop_cleanly(&mut up, Signal::TERM).await;
    assert!(fs::read_to_string(site.path("up.log")).unwrap().contains(&up.file.secret_key));

    let mut again = Up::start(&site, site.dir(), &options).await;
    assert_eq!(again.file.secret_key, up.file.secret_key);
    values.check(&again.client()).await;
    stop_cleanly(&mut again, Signal::INT).await;
}

#[tokio::test]
async fn objects_go_in_and_out_with_a_server_down() {
    let mut cluster = Cluster::new(3).await;
    cluster.kill(&[0]);
    let run = async |arguments| succeeds(&mut client(&cluster, arguments)).await;
    let (path, bytes) = (|name| cluster.site.path(name), Value::fresh(9 * MIB).bytes());
    fs::write(path("in"), &bytes).unwrap();
    fs::write(path("text"), "0123456789").unwrap();

    assert!(run("put video/a/segment in").await.contains("position 3"));
    succeeds(client(&cluster, "put video/text").stdin(File::open(path("text")).unwrap())).await;
    assert!(fails(&mut client(&cluster, "put video/text in --if-absent")).await.contains("412"));
    run("get s3://video/a/segment out").await;
    assert!(fs::read(path("out")).unwrap() == bytes);
    assert_eq!(run("get video/text --range 2-4").await, "234");

    assert_eq!(run("ls").await, "test\nvideo\n");
    let listing = run("ls video/a").await;
    assert!(listing.ends_with(" a/segment\n") && listing.lines().count() == 1, "{listing}");
    assert!(fails(&mut client(&cluster, "rm video")).await.contains("not empty"));
    run("rm video/text").await;
    assert!(fails(&mut client(&cluster, "get video/text")).await.contains("does not exist"));

    let credentials = cluster.credentials();
    let mut by_endpoints = shardwright(&format!("ls --endpoints {}", cluster.endpoint(1)));
    by_endpoints.env("AWS_ACCESS_KEY_ID", credentials.access_key).env("AWS_REGION", "us-east-1");
    by_endpoints.env("AWS_SECRET_ACCESS_KEY", credentials.secret_key);
    assert_eq!(succeeds(&mut by_endpoints).await, "test\nvideo\n");
}

#[tokio::test]
async fn the_log_is_appended_to_read_tailed_and_trimmed() {
    let cluster = Cluster::new(3).await;
    let run = async |arguments| succeeds(&mut client(&cluster, arguments)).await;
    let tailed = cluster.site.path("tail.log");
    let _tail = Process::logged(&mut client(&cluster, "log tail --from 2"), &tailed);

    assert_eq!(run("log append first --idempotency-key a").await, "2\n");
    assert_eq!(run("log append first --idempotency-key a").await, "2\n");
    assert_eq!(run("log append second").await, "3\n");
    assert_eq!(run("log get 3").await, "second");
    let appends = run("log read --appends").await;
    assert!(appends.contains("\"first\"") && appends.contains("\"second\""), "{appends}");
    let caught_up = async || {
        ensure!(fs::read_to_string(&tailed)? == appends);
        Ok(())
    };
    eventually("the tail to show both", caught_up).await;

    run("log trim --before 3").await;
    assert!(run("log read --json").await.starts_with(r#"{"position":3,"op":"append""#));
    assert!(fails(&mut client(&cluster, "log read --from 2")).await.contains("410"));
    let end = cluster.client().log_end().await.unwrap();
    let said = run("log trim --before 1000").await;
    assert_eq!(said.trim(), format!("trimmed the log before position {}", end + 1));
}

#[tokio::test]
async fn status_shows_who_leads_and_who_is_down() {
    let mut cluster = Cluster::new(3).await;
    let values = Values::write(&cluster.client(), [MIB]).await;
    cluster.kill(&[1]);
    cluster.settled().await;
    for id in cluster.running() {
        cluster.until(id, "news", |status| status.nodes[1].state == NodeState::Down).await;
    }
    let status = succeeds(&mut client(&cluster, "status --json")).await;
    let status: Status = serde_json::from_str(&status).unwrap();
    assert_eq!(status.leader, Some(cluster.leader().await as u16));
    assert_eq!((status.position, status.live_bytes), (2, values.live_bytes()));
    let overview = succeeds(&mut client(&cluster, "status")).await;
    assert!(overview.contains("2 of 3 up, 1 down") && overview.contains("leader"), "{overview}");

    cluster.kill(&[0, 2]);
    assert!(fails(&mut client(&cluster, "status")).await.contains("no server"));
}

#[tokio::test]
async fn each_workload_runs_and_ends_with_json() {
    let cluster = Cluster::new(3).await;
    for workload in ["put --rate 100", "get --keys 50 --rate 100", "live --rate 2"] {
        let arguments = format!("bench {workload} --duration 2 --warmup 0 --quiet");
        let output = succeeds(&mut client(&cluster, &arguments)).await;
        let figures: serde_json::Value =
            serde_json::from_str(output.lines().last().unwrap()).unwrap();
        assert!(figures.is_object(), "{output}");
    }
}
