//! The commands that people type.

use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use anyhow::ensure;
use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use shardwright_client::{Client, ClusterFile, Config, NodeState, Status};

use crate::harness::{
    BUCKET, Cluster, KIB, MIB, Process, Site, Value, Values, eventually, fails, shardwright,
    succeeds,
};

/// A client command, run in the cluster's directory.
fn client(cluster: &Cluster, arguments: &str) -> Command {
    let mut command = shardwright(arguments);
    command.current_dir(cluster.site.dir()).args(["--cluster", ClusterFile::NAME]);
    command
}

/// A running `cluster up`.
struct Up {
    process: Process,
    file: ClusterFile,
}

impl Up {
    fn command(site: &Site, servers: usize) -> Command {
        let port = site.port();
        let mut command = shardwright(&format!("cluster up --nodes {servers} --port {port}"));
        command.arg("--dir").arg(site.dir());
        command
    }

    async fn start(site: &Site, servers: usize) -> Up {
        let process = Process::logged(&mut Up::command(site, servers), &site.path("up.log"));
        let load = async || {
            let file = ClusterFile::load(&site.path(ClusterFile::NAME))?;
            ensure!(file.nodes.iter().all(|node| is_alive(node.pid)), "it is an old one");
            Ok(file)
        };
        Up { process, file: eventually("cluster.json", load).await }
    }

    fn client(&self) -> Client {
        Client::new(&self.file.endpoints(), &Config::from(&self.file)).unwrap()
    }

    async fn stop(&mut self, signal: Signal) {
        self.process.signal(signal);
        assert!(self.process.exit().await.success());
        assert!(!self.file.nodes.iter().any(|node| is_alive(node.pid)), "a server was left behind");
    }
}

fn pid(pid: Option<u32>) -> Pid {
    Pid::from_raw(pid.unwrap() as i32).unwrap()
}

fn is_alive(id: Option<u32>) -> bool {
    id.is_some() && test_kill_process(pid(id)).is_ok()
}

#[tokio::test]
async fn cluster_up_leaves_killed_servers_dead_and_resumes_with_the_same_data() {
    let site = Site::new(25).await;
    let mut up = Up::start(&site, 25).await;
    for endpoint in up.file.endpoints() {
        Client::single(&endpoint, &Config::from(&up.file)).unwrap().health().await.unwrap();
    }
    let mode = fs::metadata(site.path(ClusterFile::NAME)).unwrap().permissions().mode();
    assert_eq!(mode & 0o777, 0o600);
    assert_eq!(up.file.nodes[24].endpoint, format!("127.0.0.1:{}", site.port() + 24));
    up.client().create_bucket(BUCKET).await.unwrap();
    let values = Values::write(&up.client(), [0, KIB, MIB, 5 * MIB]).await;

    fails(&mut Up::command(&site, 25)).await;
    assert_eq!(ClusterFile::load(&site.path(ClusterFile::NAME)).unwrap(), up.file);

    up.file.nodes[..12].iter().for_each(|node| kill_process(pid(node.pid), Signal::KILL).unwrap());
    values.check(&up.client()).await;
    eventually("13 servers to settle", async || {
        let status = up.client().status().await?;
        let down = status.nodes.iter().filter(|node| node.state == NodeState::Down);
        ensure!(status.settled && down.map(|node| node.id).eq(0..12), "{status:?}");
        Ok(())
    })
    .await;
    up.stop(Signal::TERM).await;
    assert!(fs::read_to_string(site.path("up.log")).unwrap().contains(&up.file.secret_key));

    let mut again = Up::start(&site, 25).await;
    assert_eq!(again.file.secret_key, up.file.secret_key);
    values.check(&again.client()).await;
    again.stop(Signal::INT).await;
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
