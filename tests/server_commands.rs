//! The `cluster` commands, `format` and `node`, as their users see them.

#![cfg(target_os = "linux")]

#[path = "harness/binary.rs"]
mod binary;

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use shardwright_client::{
    Client, ClusterFile, Config, CredentialKind, Grant, NewCredential, Phase, Right, SingleClient,
    Status,
};
use tempfile::TempDir;
use tokio::time::sleep;

const PATIENCE: Duration = Duration::from_secs(60);
/// Enough for four sets of three.
const PORTS: u16 = 24;

/// A directory to run commands in, and `PORTS` ports in a row.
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
        let claim = |port| bind(port).filter(|_| (1..=PORTS).all(|i| bind(port + i).is_some()));
        let claim = (30_000..31_000).step_by(30).find_map(claim).expect("no ports are free");
        let port = claim.local_addr().unwrap().port() + 1;
        Site { dir: TempDir::new().unwrap(), port, _claim: claim }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(binary::binary());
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
        self.up_with("--nodes 3 --port PORT").await
    }

    fn cluster_file(&self) -> ClusterFile {
        ClusterFile::load(&self.path("c/cluster.json")).unwrap()
    }

    async fn up_with(&self, options: &str) -> (Running, ClusterFile) {
        let mut up = self.start(&format!("cluster up --dir c {options}"));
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

fn ids(cluster: &ClusterFile) -> Vec<u16> {
    assert!(cluster.nodes.iter().all(|node| node.set == node.id / 3));
    cluster.nodes.iter().map(|node| node.id).collect()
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
async fn up_resumes_with_the_key_that_replaced_the_founding_one() {
    let site = Site::new();
    let (mut up, founded) = site.up().await;
    let grant = Grant { right: Right::Admin, buckets: None, prefix: None };
    let wanted = NewCredential::new(CredentialKind::Key, grant);
    let heir = client(&founded).create_credential(&wanted).await.unwrap();
    site.succeeds(&format!("key revoke {} --dir c", founded.access_key));
    let edited = ClusterFile { access_key: heir.id, secret_key: heir.secret.0, ..founded };
    edited.save(&site.path("c/cluster.json")).unwrap();

    for how in [Signal::INT, Signal::TERM] {
        assert!(up.stop(how).success());
        up = site.up().await.0;
        site.succeeds("key list --dir c");
    }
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

#[tokio::test]
async fn up_gains_and_loses_sets_and_remembers_which() {
    let site = Site::new();
    let (up, born) = site.up_with("--nodes 3 --sets 2 --port PORT").await;
    assert_eq!(born.nodes[5].endpoint, format!("127.0.0.1:{}", site.port + 5));
    let moved = server(&born, 4).append("moved".as_bytes().to_vec()).await.unwrap();

    site.succeeds("cluster add-set --dir c");
    let grown = site.cluster_file();
    assert_eq!(ids(&grown), [0, 1, 2, 3, 4, 5, 6, 7, 8]);
    let added = server(&grown, 7).append("added".as_bytes().to_vec()).await.unwrap();

    site.fails("cluster drain 9 --dir c", "NoSuchSet");
    site.succeeds("cluster drain 2 --cancel --dir c");
    site.succeeds("cluster drain 1 --dir c");
    assert_eq!(ids(&site.cluster_file()), [0, 1, 2, 6, 7, 8]);
    until(async || pids(&born)[3..].iter().all(|&pid| state(pid).is_none())).await;
    site.succeeds("cluster drain 1 --dir c");
    assert!(up.stop(Signal::INT).success());
    assert!(pids(&grown).iter().all(|&pid| state(pid).is_none()));
    site.fails("cluster add-set --dir c", "no cluster is running");
    site.fails("cluster up --dir c --sets 5", "--sets is 2");

    let (_up, resumed) = site.up_with("--nodes 3 --sets 2 --port PORT").await;
    assert_eq!(ids(&resumed), [0, 1, 2, 6, 7, 8]);
    // Nobody follows this drain, so `cluster up` must notice its end for itself.
    site.succeeds("cluster drain 2 --no-wait --dir c");
    until(async || ids(&site.cluster_file()) == [0, 1, 2]).await;
    site.fails("cluster drain 0 --dir c", "LastSet");
    site.succeeds("cluster add-set --dir c");
    let last = site.cluster_file();
    assert_eq!(ids(&last), [0, 1, 2, 9, 10, 11]);
    assert_eq!(server(&last, 5).value_at(moved).await.unwrap(), "moved");
    assert_eq!(server(&last, 5).value_at(added).await.unwrap(), "added");
}

#[tokio::test]
async fn dedicated_voters_hold_no_values_until_told_to_and_can_be_drained_again() {
    let site = Site::new();
    site.fails("cluster up --dir c --nodes 3 --dedicated-voters", "needs a second set");
    let (up, cluster) = site.up_with("--nodes 3 --sets 2 --port PORT --dedicated-voters").await;
    let voter = server(&cluster, 1);
    let shows = async |phase, live_bytes: [u64; 2]| {
        let is_so = |status: Status| {
            status.settled
                && status.sets[0].phase == phase
                && status.sets.iter().map(|set| set.live_bytes).eq(live_bytes)
                && status.index.is_some_and(|index| index.server < 3 && index.free_bytes > 0)
        };
        until(async || voter.status().await.is_ok_and(is_so)).await;
    };
    voter.append("guest".as_bytes().to_vec()).await.unwrap();
    shows(Phase::Voting, [0, 5]).await;
    site.fails("cluster drain 1 --dir c", "LastSet");

    // The option does not overrule the operator when the cluster is resumed.
    site.succeeds("cluster drain 0 --cancel --dir c");
    assert!(up.stop(Signal::INT).success());
    let (_up, _) = site.up_with("--nodes 3 --sets 2 --port PORT --dedicated-voters").await;
    shows(Phase::Active, [0, 5]).await;
    let resident = voter.append("resident".as_bytes().to_vec()).await.unwrap();
    shows(Phase::Active, [8, 5]).await;

    site.succeeds("cluster drain 0 --dir c");
    shows(Phase::Voting, [0, 13]).await;
    assert_eq!(ids(&site.cluster_file()), [0, 1, 2, 3, 4, 5]);
    assert_eq!(voter.value_at(resident).await.unwrap(), "resident");
}

/// After the first move the catalog's addresses count for more than the configured ones.
#[tokio::test]
async fn up_resumes_on_other_ports_again_and_again() {
    let (site, elsewhere) = (Site::new(), Site::new());
    let mut kept = None;
    for port in [site.port, elsewhere.port, site.port + 1, site.port] {
        let (up, cluster) = site.up_with(&format!("--nodes 3 --sets 2 --port {port}")).await;
        if let Some(position) = kept {
            until(async || {
                server(&cluster, 1).value_at(position).await.is_ok_and(|it| it == "kept")
            })
            .await;
        }
        kept = Some(server(&cluster, 4).append("kept".as_bytes().to_vec()).await.unwrap());
        assert!(up.stop(Signal::INT).success());
    }
}

#[tokio::test]
async fn a_set_for_other_machines_never_gets_a_used_id() {
    let site = Site::new();
    let start = |ids: std::ops::Range<u16>| -> Vec<Running> {
        let start = |id| {
            site.succeeds(&format!("format --config c/node-{id}.toml"));
            site.start(&format!("node --config c/node-{id}.toml"))
        };
        ids.map(start).collect()
    };
    let serving = async |at| {
        let cluster = site.cluster_file();
        until(async || server(&cluster, at).health().await.is_ok()).await;
    };
    fs::write(site.path("hosts"), "# three\nlocalhost\n\nlocalhost\nlocalhost # last\n").unwrap();
    site.fails("cluster init --dir c --hosts a,b,c,d --nodes 3", "whole sets of 3");
    site.succeeds("cluster init --dir c --port PORT --hosts-file hosts");
    assert!(
        Command::new("cp")
            .args(["-r", "c", "old"])
            .current_dir(&site.dir)
            .status()
            .unwrap()
            .success()
    );
    let add = "cluster add-set --port PORT --hosts-file hosts --dir";
    site.fails(&format!("{add} c"), "cannot learn which sets");
    site.fails("cluster add-set --dir c --hosts a", "needs 3");

    let _voters = start(0..3);
    serving(0).await;
    site.succeeds(&format!("{add} c"));
    let added = start(3..6);
    for at in 3..6 {
        serving(at).await;
    }
    site.succeeds("cluster drain 1 --cluster c/cluster.json");
    assert_eq!(ids(&site.cluster_file()), [0, 1, 2]);
    for mut node in added {
        until(async || node.0.try_wait().unwrap().is_some_and(|status| status.success())).await;
    }
    let status = server(&site.cluster_file(), 0).status().await.unwrap();
    assert_eq!(status.sets[1].phase, Phase::Removed);

    // This copy has never heard of set 1, and the cluster does not hear of set 2.
    site.succeeds(&format!("{add} old"));
    site.succeeds(&format!("{add} old"));
    let old = ClusterFile::load(&site.path("old/cluster.json")).unwrap();
    assert_eq!(ids(&old), [0, 1, 2, 6, 7, 8, 9, 10, 11]);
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
        ("--sets 2000", "past 65535"),
        ("--port 65500", "past 65535"),
        ("--tune colour=red", "unknown field `colour`"),
        ("--delay 5000", "delay_ms"),
    ] {
        site.fails(&format!("cluster up --dir c {options}"), complaint);
        assert_eq!(fs::read_dir(site.path("c")).unwrap().count(), 0);
    }
    site.fails("node --config missing.toml", "cannot read missing.toml");
}
