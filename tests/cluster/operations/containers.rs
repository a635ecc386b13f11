//! The commands in the files for Compose and Kubernetes, with directories in place of volumes.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::UNIX_EPOCH;

use rustix::process::Signal;
use shardwright_client::{Client, ClusterFile, Config, Retries, SingleClient};

use crate::harness::{
    BUCKET, KIB, PATIENCE, Process, Site, Up, Values, eventually, files, shardwright, succeeds,
};

const COMPOSE: &str = include_str!("../../../deploy/compose.yaml");
const STATEFUL_SET: &str = include_str!("../../../deploy/kubernetes/cluster.yaml");

#[tokio::test]
async fn the_commands_of_the_compose_file_found_one_cluster_and_never_another() {
    found_and_lose(COMPOSE, |_| ()).await;
}

#[tokio::test]
async fn so_do_those_of_the_stateful_set() {
    found_and_lose(STATEFUL_SET, files::remove).await;
}

/// A server borrows free memory up to its limit, and Kubernetes first evicts the pods that exceed their requests.
#[test]
fn a_pod_is_limited_to_the_memory_that_it_requests() {
    let resources = STATEFUL_SET.lines().find(|line| line.contains("memory:")).unwrap();
    assert_eq!(resources.matches("memory: 2Gi").count(), 2, "{resources}");
    assert!(resources.contains("requests:") && resources.contains("limits:"), "{resources}");
}

#[tokio::test]
async fn a_permission_to_found_that_a_killed_script_has_left_lapses() {
    found_and_lose(STATEFUL_SET, |file| permit_for(&file, 0)).await;
}

fn permit_for(file: &Path, seconds: u64) {
    let now_s = UNIX_EPOCH.elapsed().unwrap().as_secs();
    fs::write(file, format!("until {}", now_s + seconds)).unwrap();
}

#[tokio::test]
async fn a_hosts_file_may_have_any_line_ends_and_a_byte_order_mark() {
    let site = Site::new(0).await;
    fs::write(site.path("hosts"), "\u{feff}a\r# more\rb\r\nc\n").unwrap();
    succeeds(shardwright("cluster init --hosts-file hosts --dir .").current_dir(site.dir())).await;
    let file = ClusterFile::load(&site.path(ClusterFile::NAME)).unwrap();
    assert_eq!(file.endpoints(), ["a:9000", "b:9000", "c:9000"]);
}

async fn found_and_lose(manifest: &str, end_founding: fn(PathBuf)) {
    let site = Site::new(3).await;
    permit_for(&site.path("now"), 1800);
    let mut servers = start(&site, manifest).await;
    end_founding(site.path("now"));
    let file = ClusterFile::load(&site.path("config/cluster.json")).unwrap();
    let config = Config::from(&file).with_timeout(PATIENCE / 4);
    let retries = Retries { give_up_after: PATIENCE, repeat_overwrites: true };
    let client = Client::with_retries(&file.endpoints(), &config, retries).unwrap();
    client.create_bucket(BUCKET).await.unwrap();
    let values = Values::write(&client, [100 * KIB; 3]).await;

    for lost in [None, Some("data/node-1"), Some("data")] {
        let mut wait = shardwright("status --wait-settled --cluster config");
        succeeds(wait.current_dir(site.dir())).await;
        values.check(&client).await;
        servers.clear();
        lost.inspect(|volume| fs::remove_dir_all(site.path(volume)).unwrap());
        servers = start(&site, manifest).await;
    }
    for node in &file.nodes {
        assert!(!node.data_dir.join("identity").exists(), "server {} was formatted", node.id);
        let client = SingleClient::single(&node.endpoint, &config).unwrap();
        eventually("a server to listen", async || Ok(client.status().await?)).await;
        let error = client.get(BUCKET, "any").await.err().unwrap().to_string();
        assert!(error.contains("(503 "), "{error}");
    }
}

/// Runs every container's command, as an engine does at each start.
async fn start(site: &Site, manifest: &str) -> Vec<Process> {
    succeeds(&mut command(site, COMPOSE, "cluster", 0)).await;
    let mut servers = Vec::new();
    for id in 0..3 {
        succeeds(&mut command(site, manifest, "format", id)).await;
        let log = site.path(&format!("node-{id}.log"));
        servers.push(Process::logged(&mut command(site, manifest, "node", id), &log));
    }
    servers
}

/// The manifest's command with this verb, for this server.
fn command(site: &Site, manifest: &str, verb: &str, id: usize) -> Command {
    if manifest == STATEFUL_SET {
        forget_stubs(site);
    }
    let start = format!("[\"{verb}\"");
    let mut lists = manifest.lines().filter_map(|line| Some(&line[line.find(&start)?..])).cycle();
    let hosts = [0, 1, 2].map(|place| format!("127.0.0.1:{}", site.port() + place));
    let list = (lists.nth(id).unwrap())
        .replace("node-0,node-1,node-2", &hosts.join(","))
        .replace("$(ID)", &id.to_string())
        .replace("/etc/shardwright", "config")
        .replace("/founding", ".")
        .replace("/var/lib/shardwright", site.path("data").to_str().unwrap());
    let mut command = shardwright("");
    command.args(serde_json::from_str::<Vec<String>>(&list).unwrap());
    command.current_dir(site.dir()).env("TOKIO_WORKER_THREADS", "2");
    command
}

/// A Secret is read-only, so nothing is remembered there.
fn forget_stubs(site: &Site) {
    for entry in fs::read_dir(site.path("config")).unwrap().map(Result::unwrap) {
        if entry.file_name().to_string_lossy().starts_with(".formatted-") {
            fs::remove_file(entry.path()).unwrap();
        }
    }
}

#[tokio::test]
async fn wait_up_waits_for_a_local_cluster_that_is_restarting() {
    let mut up = Up::new(1, "").await;
    up.stop(Signal::TERM).await;
    assert!(!up.site.path(ClusterFile::NAME).exists());
    let mut wait = Process::logged(&mut up.command("status --wait-up"), &up.site.path("wait.log"));
    let _resumed = Up::start(&up.site, up.site.dir(), "").await;
    assert!(wait.exit().await.success());
}
