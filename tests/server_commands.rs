//! `cluster up`, `cluster init`, `format` and `node`, as their users see them.

#![cfg(target_os = "linux")]

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use shardwright_client::{Client, ClusterFile, Config, SingleClient};
use tempfile::TempDir;
use tokio::time::sleep;

const PATIENCE: Duration = Duration::from_secs(60);

/// A directory to run commands in, and six ports in a row.
struct Site {
    dir: TempDir,
    port: u16,
    /// The port before them, held so that no other test picks the same.
    _claim: TcpListener,
}

/// A command that is running, and is killed if the test ends first.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

impl Running {
    fn stop(mut self, how: Signal) -> ExitStatus {
        signal(self.0.id(), how);
        self.0.wait().unwrap()
    }
}

impl Site {
    fn new() -> Site {
        let bind = |port| TcpListener::bind(("127.0.0.1", port)).ok();
        let claim = |port| bind(port).filter(|_| (1..=6).all(|i| bind(port + i).is_some()));
        let claim = (31_000..32_000).step_by(10).find_map(claim).expect("no ports are free");
        let port = claim.local_addr().unwrap().port() + 1;
        Site { dir: TempDir::new().unwrap(), port, _claim: claim }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_shardwright"));
        command.args(line.replace("PORT", &self.port.to_string()).split(' '));
        command.current_dir(&self.dir).env("RUST_LOG", "warn").stdout(Stdio::null());
        command
    }

    fn start(&self, line: &str) -> Running {
        Running(self.command(line).spawn().unwrap())
    }

    fn succeeds(&self, line: &str) {
        assert!(self.command(line).status().unwrap().success(), "{line}");
    }

    fn fails(&self, line: &str, complaint: &str) {
        let output = self.command(line).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(1) && said.contains(complaint), "{line}: {said}");
    }

    async fn up(&self) -> (Running, ClusterFile) {
        let mut up = self.start("cluster up --nodes 3 --dir c --port PORT");
        let file = self.path("c/cluster.json");
        until(async || file.exists() || up.0.try_wait().unwrap().is_some()).await;
        (up, ClusterFile::load(&file).expect("the cluster did not start"))
    }
}

async fn until(mut condition: impl AsyncFnMut() -> bool) {
    let started = Instant::now();
    while !condition().await {
        assert!(started.elapsed() < PATIENCE, "it never happened");
        sleep(Duration::from_millis(10)).await;
    }
}

fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// The kernel's letter for a process's state, unless it has ended and been reaped.
fn state(pid: u32) -> Option<char> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    stat.rsplit_once(") ")?.1.chars().next()
}

fn pids(cluster: &ClusterFile) -> Vec<u32> {
    cluster.nodes.iter().map(|node| node.pid.unwrap()).collect()
}

fn server(cluster: &ClusterFile, id: usize) -> SingleClient {
    SingleClient::single(&cluster.nodes[id].endpoint, &Config::from(cluster)).unwrap()
}

fn client(cluster: &ClusterFile) -> Client {
    Client::new(&cluster.endpoints(), &Config::from(cluster)).unwrap()
}

fn is_private(path: &Path) -> bool {
    fs::metadata(path).unwrap().permissions().mode() & 0o777 == 0o600
}

#[tokio::test]
async fn up_leaves_the_killed_dead_and_stops_even_the_paused() {
    let site = Site::new();
    let (up, cluster) = site.up().await;
    for id in 0..3 {
        assert_eq!(cluster.nodes[id].endpoint, format!("127.0.0.1:{}", site.port + id as u16));
        server(&cluster, id).health().await.unwrap();
    }
    site.fails("cluster up --dir c", "already running");
    assert!(site.path("c/cluster.json").exists());

    let pids = pids(&cluster);
    signal(pids[0], Signal::KILL);
    until(async || state(pids[0]).is_none()).await;
    assert!(server(&cluster, 0).health().await.is_err());
    signal(pids[1], Signal::STOP);
    until(async || state(pids[1]) == Some('T')).await;

    assert!(up.stop(Signal::TERM).success());
    assert!(pids.iter().all(|&pid| state(pid).is_none()));
    assert!(!site.path("c/cluster.json").exists());
}

#[tokio::test]
async fn servers_do_not_outlive_a_killed_up() {
    let site = Site::new();
    let (up, cluster) = site.up().await;
    up.stop(Signal::KILL);
    for pid in pids(&cluster) {
        until(async || matches!(state(pid), None | Some('Z'))).await;
    }
}

#[tokio::test]
async fn up_resumes_with_the_same_data_even_if_one_directory_is_gone() {
    let site = Site::new();
    let (up, before) = site.up().await;
    let position = client(&before).append("kept".as_bytes().to_vec()).await.unwrap();
    assert!(up.stop(Signal::INT).success());
    site.fails("cluster up --dir c --nodes 5", "has 3 servers");
    fs::remove_dir_all(&before.nodes[1].data_dir).unwrap();

    let (_up, after) = site.up().await;
    assert_eq!(after.secret_key, before.secret_key);
    assert_eq!(client(&after).value_at(position).await.unwrap(), "kept");
}

#[tokio::test]
async fn an_interrupted_birth_is_redone() {
    let site = Site::new();
    site.succeeds("cluster init --dir c --hosts a,a,a,a,a");
    site.succeeds("format --config c/node-0.toml");
    fs::remove_file(site.path("c/cluster.json")).unwrap();
    site.fails("cluster up --dir c", "another cluster's files");
    fs::write(site.path("c/unborn"), "").unwrap();
    let (_up, cluster) = site.up().await;
    assert_eq!(cluster.nodes.len(), 3);
    assert!(!site.path("c/node-4.toml").exists());
}

#[tokio::test]
async fn the_files_of_init_work_wherever_they_are_copied() {
    let site = Site::new();
    site.succeeds("cluster init --dir c --port PORT --hosts localhost,localhost,localhost");
    site.fails("cluster init --dir c --hosts a", "another cluster's files");
    for secret in ["cluster.json", "node-2.toml", "tls/node-2.key", "tls/ca.key"] {
        assert!(is_private(&site.path("c").join(secret)), "{secret}");
    }
    fs::remove_file(site.path("c/tls/ca.key")).unwrap();
    fs::rename(site.path("c"), site.path("moved")).unwrap();

    let mut nodes = [0, 1, 2].map(|id| {
        site.succeeds(&format!("format --config moved/node-{id}.toml"));
        Some(site.start(&format!("node --config moved/node-{id}.toml")))
    });
    let cluster = ClusterFile::load(&site.path("moved/cluster.json")).unwrap();
    for id in 0..3 {
        until(async || server(&cluster, id).health().await.is_ok()).await;
    }
    site.fails("node --config moved/node-0.toml", "cannot listen for S3");
    assert!(nodes[0].take().unwrap().stop(Signal::TERM).success());
    site.fails("format --config moved/node-0.toml", "cannot format");
}

#[test]
fn mistakes_are_named_and_leave_no_cluster_behind() {
    let site = Site::new();
    let _stranger = TcpListener::bind(("127.0.0.1", site.port + 4)).unwrap();
    let taken = format!("cannot listen on 127.0.0.1:{}", site.port + 4);
    for (options, complaint) in [
        ("--nodes 3 --port PORT", taken.as_str()),
        ("--nodes 4", "odd number"),
        ("--nodes 173", "from 1 to 171, not 173"),
        ("--port 65500", "past 65535"),
        ("--tune colour=red", "unknown field `colour`"),
        ("--delay 5000", "delay_ms"),
    ] {
        site.fails(&format!("cluster up --dir c {options}"), complaint);
        assert_eq!(fs::read_dir(site.path("c")).unwrap().count(), 0);
    }
    site.fails("node --config missing.toml", "cannot read missing.toml");
}
