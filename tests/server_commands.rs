//! The `cluster` commands, `format` and `node`, as their users see them.

#![cfg(target_os = "linux")]

// The cluster tests use all of the harness, so they are the ones to report what is unused.
#[allow(dead_code, unused_imports)]
mod harness;

use std::fs;
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use rustix::process::Signal;
use shardwright_client::{
    Client, ClusterFile, Config, CredentialKind, Grant, NewCredential, Phase, Right, SingleClient,
    Status,
};

use crate::harness::{Process, Request, Site, Up, eventually, shardwright, succeeds};

/// Runs command lines in a directory of their own. `PORT` in a line stands for the first of enough
/// free ports for four sets of three.
struct Shell {
    site: Arc<Site>,
    port: u16,
}

impl Shell {
    async fn new() -> Shell {
        let site = Arc::new(Site::new(12).await);
        Shell { port: site.port(), site }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.site.path(name)
    }

    fn expand(&self, line: &str) -> String {
        line.replace("PORT", &self.port.to_string())
    }

    fn command(&self, line: &str) -> Command {
        let mut command = shardwright(&self.expand(line));
        command.current_dir(self.site.dir()).env("RUST_LOG", "warn").stdout(Stdio::null());
        command
    }

    fn start(&self, line: &str) -> Process {
        Process::spawn(&mut self.command(line))
    }

    fn succeeds(&self, line: &str) {
        assert!(self.command(line).status().unwrap().success(), "{line}");
    }

    fn fails(&self, line: &str, complaint: &str) {
        let output = self.command(line).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(1) && said.contains(complaint), "{line}: {said}");
    }

    async fn up(&self) -> (Up, ClusterFile) {
        self.up_with("--nodes 3 --port PORT").await
    }

    fn cluster_file(&self) -> ClusterFile {
        ClusterFile::load(&self.path("c/cluster.json")).unwrap()
    }

    async fn up_with(&self, options: &str) -> (Up, ClusterFile) {
        let up = Up::start(&self.site, "c", &self.expand(options)).await;
        let file = up.file.clone();
        (up, file)
    }
}

async fn until(mut condition: impl AsyncFnMut() -> bool) {
    let check = async || {
        ensure!(condition().await, "it does not hold");
        Ok(())
    };
    eventually("a condition", check).await;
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
    let shell = Shell::new().await;
    let (mut up, cluster) = shell.up().await;
    for id in 0..3 {
        assert_eq!(cluster.nodes[id].endpoint, format!("127.0.0.1:{}", shell.port + id as u16));
        server(&cluster, id).health().await.unwrap();
    }
    shell.fails("cluster up --dir c", "already running");
    assert!(shell.path("c/cluster.json").exists());

    let pids = pids(&cluster);
    up.signal(&[0], Signal::KILL);
    until(async || state(pids[0]).is_none()).await;
    assert!(server(&cluster, 0).health().await.is_err());
    up.signal(&[1], Signal::STOP);
    until(async || state(pids[1]) == Some('T')).await;

    assert!(up.stop(Signal::TERM).await.success());
    assert!(pids.iter().all(|&pid| state(pid).is_none()));
    assert!(!shell.path("c/cluster.json").exists());
}

#[tokio::test]
async fn servers_do_not_outlive_a_killed_up() {
    let shell = Shell::new().await;
    let (mut up, cluster) = shell.up().await;
    up.stop(Signal::KILL).await;
    for pid in pids(&cluster) {
        until(async || matches!(state(pid), None | Some('Z'))).await;
    }
}

#[tokio::test]
async fn up_resumes_with_the_same_data_even_if_one_directory_is_gone() {
    let shell = Shell::new().await;
    let (mut up, before) = shell.up().await;
    let position = client(&before).append("kept".as_bytes().to_vec()).await.unwrap();
    assert!(up.stop(Signal::INT).await.success());
    shell.fails("cluster up --dir c --nodes 5", "has 3 servers");
    fs::remove_dir_all(&before.nodes[1].data_dir).unwrap();

    let (_up, after) = shell.up().await;
    assert_eq!(after.secret_key, before.secret_key);
    assert_eq!(client(&after).value_at(position).await.unwrap(), "kept");
}

/// A voter that had to earn its bookmark would lack it for a moment after the cluster is up.
#[tokio::test]
async fn a_bare_majority_of_a_new_cluster_serves_however_soon_up_was_stopped() {
    let shell = Shell::new().await;
    let mut up = shell.start("cluster up --dir c --nodes 3 --port PORT");
    while !shell.path("c/born").exists() {
        assert_eq!(up.ended(), None);
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    up.stop(Signal::INT).await;
    let _nodes = [0, 2].map(|id| {
        let mut node = shell.command(&format!("node --config c/node-{id}.toml"));
        Process::logged(&mut node, &shell.path(&format!("node-{id}.log")))
    });
    let health = format!("http://127.0.0.1:{}/shardwright/health", shell.port);
    until(async || TcpStream::connect(("127.0.0.1", shell.port)).is_ok()).await;
    until(async || Request::get(&health).send().await.0 == 200).await;
}

#[tokio::test]
async fn up_names_the_command_that_its_voters_wait_for_after_a_boot() {
    let shell = Shell::new().await;
    let (mut up, before) = shell.up().await;
    let position = client(&before).append("kept".as_bytes().to_vec()).await.unwrap();
    assert!(up.stop(Signal::INT).await.success());
    fs::remove_dir_all(&before.nodes[1].data_dir).unwrap();
    shell.site.clear_bookmarks();

    let operator = async {
        let said = || fs::read_to_string(shell.path("up.log")).unwrap();
        until(async || said().contains("cluster go-on")).await;
        succeeds(&mut shell.command("cluster go-on --dir c --yes")).await;
    };
    let ((_up, after), ()) = tokio::join!(shell.up(), operator);
    assert_eq!(client(&after).value_at(position).await.unwrap(), "kept");
}

#[tokio::test]
async fn up_resumes_with_the_key_that_replaced_the_founding_one() {
    let shell = Shell::new().await;
    let (mut up, founded) = shell.up().await;
    let grant = Grant { right: Right::Admin, buckets: None, prefix: None };
    let wanted = NewCredential::new(CredentialKind::Key, grant);
    let heir = client(&founded).create_credential(&wanted).await.unwrap();
    shell.succeeds(&format!("key revoke {} --dir c", founded.access_key));
    let edited = ClusterFile { access_key: heir.id, secret_key: heir.secret.0, ..founded };
    edited.save(&shell.path("c/cluster.json")).unwrap();

    for how in [Signal::INT, Signal::TERM] {
        assert!(up.stop(how).await.success());
        up = shell.up().await.0;
        shell.succeeds("key list --dir c");
    }
}

#[tokio::test]
async fn an_interrupted_creation_is_redone() {
    let shell = Shell::new().await;
    shell.succeeds("cluster init --dir c --hosts a,b,c,d,e");
    shell.succeeds("format --config c/node-0.toml");
    fs::remove_file(shell.path("c/cluster.json")).unwrap();
    shell.fails("cluster up --dir c", "another cluster's files");
    fs::write(shell.path("c/unborn"), "").unwrap();
    let (_up, cluster) = shell.up().await;
    assert_eq!(cluster.nodes.len(), 3);
    assert!(!shell.path("c/node-4.toml").exists());
}

#[tokio::test]
async fn an_interrupted_creation_is_not_redone_once_its_servers_have_run() {
    let shell = Shell::new().await;
    shell.succeeds("cluster init --dir c --port PORT --hosts localhost");
    shell.succeeds("format --config c/node-0.toml");
    fs::write(shell.path("c/unborn"), "").unwrap();
    let (node, client) =
        (shell.start("node --config c/node-0.toml"), server(&shell.cluster_file(), 0));
    until(async || client.health().await.is_ok()).await;
    client.create_bucket("kept").await.unwrap();
    client.put("kept", "key", vec![7; 200_000]).await.unwrap();
    drop(node);
    // With its port taken, a `cluster up` that went on would end too.
    let _taken = TcpListener::bind(("127.0.0.1", shell.port + 5)).unwrap();
    shell.fails("cluster up --dir c --nodes 3 --port PORT", "another cluster's files");
    // The servers of earlier releases left the marker.
    fs::write(shell.path("c/unborn"), "").unwrap();
    shell.fails("cluster up --dir c --nodes 1 --port PORT", "a server has since run");

    let _node = shell.start("node --config c/node-0.toml");
    until(async || client.get("kept", "key").await.is_ok_and(|it| it.is_some())).await;
}

#[tokio::test]
async fn the_files_of_init_work_wherever_they_are_copied() {
    let shell = Shell::new().await;
    shell.succeeds("cluster init --dir c --port PORT --hosts localhost,localhost,localhost");
    shell.fails("cluster init --dir c --hosts a", "another cluster's files");
    for secret in ["cluster.json", "node-2.toml", "tls/node-2.key", "tls/ca.key"] {
        assert!(is_private(&shell.path("c").join(secret)), "{secret}");
    }
    fs::remove_file(shell.path("c/tls/ca.key")).unwrap();
    fs::rename(shell.path("c"), shell.path("moved")).unwrap();

    let mut nodes = [0, 1, 2].map(|id| {
        shell.succeeds(&format!("format --config moved/node-{id}.toml"));
        Some(shell.start(&format!("node --config moved/node-{id}.toml")))
    });
    let cluster = ClusterFile::load(&shell.path("moved/cluster.json")).unwrap();
    for id in 0..3 {
        until(async || server(&cluster, id).health().await.is_ok()).await;
    }
    shell.fails("node --config moved/node-0.toml", "cannot listen for S3");
    assert!(nodes[0].take().unwrap().stop(Signal::TERM).await.success());
    shell.fails("format --config moved/node-0.toml", "cannot format");
}

#[tokio::test]
async fn shares_on_drives_stop_format_and_count_in_a_recovery() {
    let shell = Shell::new().await;
    let hosts = "localhost,localhost,localhost";
    shell.succeeds(&format!(
        "cluster init --dir c --port PORT --hosts {hosts} --drives d --tune merge_after_ms=1s"
    ));
    let format = |id| format!("format --shared-file-system --config c/node-{id}.toml");
    let nodes = [0, 1, 2].map(|id| {
        shell.succeeds(&format(id));
        shell.start(&format!("node --config c/node-{id}.toml"))
    });
    let cluster = shell.cluster_file();
    for id in 0..3 {
        until(async || server(&cluster, id).health().await.is_ok()).await;
    }
    fs::write(shell.path("value"), vec![7; 1 << 20]).unwrap();
    let mut keys = 0..;
    until(async || {
        let put = format!("put --cluster c bucket/{} value", keys.next().unwrap());
        shell.command(&put).status().unwrap();
        let Ok(status) = server(&cluster, 0).status().await else { return false };
        status.nodes.iter().all(|node| node.drives.iter().any(|drive| drive.disk_bytes > 0))
    })
    .await;
    for mut node in nodes {
        assert!(node.stop(Signal::TERM).await.success());
    }

    for id in [1, 2] {
        fs::rename(shell.path(&format!("c/node-{id}")), shell.path(&format!("away-{id}"))).unwrap();
        shell.fails(&format(id), "holds shares");
    }
    let preview = shell.command("cluster recover --dir c").stdout(Stdio::piped()).output().unwrap();
    let said = String::from_utf8_lossy(&preview.stdout);
    assert!(said.contains("on its 3 disks with shares"), "{preview:?}");
}

#[tokio::test]
async fn a_new_drive_must_be_separate_from_the_servers_other_disks() {
    let shell = Shell::new().await;
    shell.succeeds("cluster init --dir c --hosts a,b,c");
    shell.succeeds("format --config c/node-0.toml");
    let add = |path| format!("drive add {path} --shared-file-system --config c/node-0.toml");
    std::os::unix::fs::symlink(shell.path("c/node-0"), shell.path("link")).unwrap();
    shell.fails(&add("link/inner"), "inside data_dir");
    shell.succeeds(&add("outer"));
    shell.succeeds(&add("outer"));
    shell.fails(&add("outer/inner"), "inside the drive");
    fs::create_dir(shell.path("copy")).unwrap();
    fs::copy(shell.path("outer/drive"), shell.path("copy/drive")).unwrap();
    shell.fails(&add("copy"), "is a copy of the drive");

    let remove = "drive remove outer --config c/node-0.toml";
    shell.succeeds(remove);
    shell.fails(remove, "is not a drive of server 0");
}

#[tokio::test]
async fn up_resumes_sets_of_different_sizes() {
    let shell = Shell::new().await;
    let (mut up, _) = shell.up_with("--nodes 1 --port PORT").await;
    shell.succeeds("cluster add-set --nodes 3 --dir c");
    shell.succeeds("cluster add-set --nodes 1 --dir c");
    assert!(up.stop(Signal::INT).await.success());

    let (_up, resumed) = shell.up_with("--port PORT").await;
    assert!(resumed.nodes.iter().map(|node| node.set).eq([0, 1, 1, 1, 2]));
    shell.fails("cluster drain 1 --dir c", "give --shrink");
    shell.succeeds("cluster drain 1 --shrink --dir c");
    assert!(shell.cluster_file().nodes.iter().map(|node| node.id).eq([0, 4]));
}

#[tokio::test]
async fn up_gains_and_loses_sets_and_remembers_which() {
    let shell = Shell::new().await;
    let (mut up, born) = shell.up_with("--nodes 3 --sets 2 --port PORT").await;
    assert_eq!(born.nodes[5].endpoint, format!("127.0.0.1:{}", shell.port + 5));
    let moved = server(&born, 4).append("moved".as_bytes().to_vec()).await.unwrap();

    shell.succeeds("cluster add-set --dir c");
    let grown = shell.cluster_file();
    assert_eq!(ids(&grown), [0, 1, 2, 3, 4, 5, 6, 7, 8]);
    let added = server(&grown, 7).append("added".as_bytes().to_vec()).await.unwrap();

    shell.fails("cluster drain 9 --dir c", "NoSuchSet");
    shell.succeeds("cluster drain 2 --cancel --dir c");
    shell.succeeds("cluster drain 1 --dir c");
    assert_eq!(ids(&shell.cluster_file()), [0, 1, 2, 6, 7, 8]);
    until(async || pids(&born)[3..].iter().all(|&pid| state(pid).is_none())).await;
    shell.succeeds("cluster drain 1 --dir c");
    assert!(up.stop(Signal::INT).await.success());
    assert!(pids(&grown).iter().all(|&pid| state(pid).is_none()));
    shell.fails("cluster add-set --dir c", "no cluster is running");
    shell.fails("cluster up --dir c --sets 5", "--sets is 2");

    let (_up, resumed) = shell.up_with("--nodes 3 --sets 2 --port PORT").await;
    assert_eq!(ids(&resumed), [0, 1, 2, 6, 7, 8]);
    // Nobody follows this drain, so `cluster up` must notice its end for itself.
    shell.succeeds("cluster drain 2 --no-wait --dir c");
    until(async || ids(&shell.cluster_file()) == [0, 1, 2]).await;
    shell.fails("cluster drain 0 --dir c", "LastSet");
    shell.succeeds("cluster add-set --dir c");
    let last = shell.cluster_file();
    assert_eq!(ids(&last), [0, 1, 2, 9, 10, 11]);
    assert_eq!(server(&last, 5).value_at(moved).await.unwrap(), "moved");
    assert_eq!(server(&last, 5).value_at(added).await.unwrap(), "added");
}

#[tokio::test]
async fn dedicated_voters_hold_no_values_until_told_to_and_can_be_drained_again() {
    let shell = Shell::new().await;
    shell.fails("cluster up --dir c --nodes 3 --dedicated-voters", "needs a second set");
    let (mut up, cluster) =
        shell.up_with("--nodes 3 --sets 2 --port PORT --dedicated-voters").await;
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
    shell.fails("cluster drain 1 --dir c", "LastSet");

    // The option does not overrule the operator when the cluster is resumed.
    shell.succeeds("cluster drain 0 --cancel --dir c");
    assert!(up.stop(Signal::INT).await.success());
    let (_up, _) = shell.up_with("--nodes 3 --sets 2 --port PORT --dedicated-voters").await;
    shows(Phase::Active, [0, 5]).await;
    let resident = voter.append("resident".as_bytes().to_vec()).await.unwrap();
    shows(Phase::Active, [8, 5]).await;

    shell.succeeds("cluster drain 0 --dir c");
    shows(Phase::Voting, [0, 13]).await;
    assert_eq!(ids(&shell.cluster_file()), [0, 1, 2, 3, 4, 5]);
    assert_eq!(voter.value_at(resident).await.unwrap(), "resident");
}

/// After the first change of ports, the catalog's addresses take precedence over the configured
/// ones.
#[tokio::test]
async fn up_resumes_on_other_ports_again_and_again() {
    let (shell, elsewhere) = (Shell::new().await, Shell::new().await);
    let mut kept = None;
    for port in [shell.port, elsewhere.port, shell.port + 1, shell.port] {
        let (mut up, cluster) = shell.up_with(&format!("--nodes 3 --sets 2 --port {port}")).await;
        if let Some(position) = kept {
            until(async || {
                server(&cluster, 1).value_at(position).await.is_ok_and(|it| it == "kept")
            })
            .await;
        }
        kept = Some(server(&cluster, 4).append("kept".as_bytes().to_vec()).await.unwrap());
        assert!(up.stop(Signal::INT).await.success());
    }
}

#[tokio::test]
async fn a_set_for_other_machines_never_gets_a_used_id() {
    let shell = Shell::new().await;
    let start = |ids: std::ops::Range<u16>| -> Vec<Process> {
        let start = |id| {
            shell.succeeds(&format!("format --config c/node-{id}.toml"));
            shell.start(&format!("node --config c/node-{id}.toml"))
        };
        ids.map(start).collect()
    };
    let serving = async |at| {
        let cluster = shell.cluster_file();
        until(async || server(&cluster, at).health().await.is_ok()).await;
    };
    fs::write(shell.path("hosts"), "# three\nlocalhost\n\nlocalhost\nlocalhost # last\n").unwrap();
    shell.fails("cluster init --dir c --hosts a,b,c,d --nodes 3", "whole sets of 3");
    shell.fails("cluster init --dir c --hosts a,b,c,d,e,f", "Try --nodes 3");
    shell.succeeds("cluster init --dir c --port PORT --hosts-file hosts");
    assert!(
        Command::new("cp")
            .args(["-r", "c", "old"])
            .current_dir(shell.site.dir())
            .status()
            .unwrap()
            .success()
    );
    let add = "cluster add-set --port PORT --hosts-file hosts --dir";
    shell.fails(&format!("{add} c"), "cannot learn which sets");
    shell.fails("cluster add-set --dir c --hosts a", "needs 3");

    let _voters = start(0..3);
    serving(0).await;
    shell.succeeds(&format!("{add} c"));
    let added = start(3..6);
    for at in 3..6 {
        serving(at).await;
    }
    shell.succeeds("cluster drain 1 --cluster c/cluster.json");
    assert_eq!(ids(&shell.cluster_file()), [0, 1, 2]);
    for mut node in added {
        until(async || node.ended().is_some_and(|status| status.success())).await;
    }
    let status = server(&shell.cluster_file(), 0).status().await.unwrap();
    assert_eq!(status.sets[1].phase, Phase::Removed);

    // This copy has never heard of set 1, and the cluster does not hear of set 2.
    shell.succeeds(&format!("{add} old"));
    shell.succeeds(&format!("{add} old"));
    let old = ClusterFile::load(&shell.path("old/cluster.json")).unwrap();
    assert_eq!(ids(&old), [0, 1, 2, 6, 7, 8, 9, 10, 11]);
}

#[tokio::test]
async fn mistakes_are_named_and_leave_no_cluster_behind() {
    let shell = Shell::new().await;
    let _stranger = TcpListener::bind(("127.0.0.1", shell.port + 4)).unwrap();
    let taken = format!("cannot listen on 127.0.0.1:{}", shell.port + 4);
    for (options, complaint) in [
        ("--nodes 3 --port PORT", taken.as_str()),
        ("--nodes 4", "odd number"),
        ("--nodes 173", "from 1 to 25, not 173"),
        ("--sets 2000", "past 65535"),
        ("--port 65500", "past 65535"),
        ("--tune colour=red", "unknown field `colour`"),
        ("--delay 5000", "delay_ms"),
    ] {
        shell.fails(&format!("cluster up --dir c {options}"), complaint);
        assert_eq!(fs::read_dir(shell.path("c")).unwrap().count(), 0);
    }
    shell.fails("node --config missing.toml", "cannot read missing.toml");
}
