//! A cluster that `cluster up` runs, as a newcomer would start it.

use std::path::Path;
use std::process::{Command, ExitStatus};
use std::sync::Arc;

use anyhow::{Context, ensure};
use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use shardwright_client::{Client, ClusterFile, Config, SingleClient};

use super::{BUCKET, PATIENCE, Process, Request, Site, eventually, shardwright, succeeds};

/// A running `cluster up`. Its servers are its own children, and what it prints is in `up.log`.
pub struct Up {
    pub file: ClusterFile,
    process: Process,
    /// Shared, so that a test can stop the cluster and resume it in the same place.
    pub site: Arc<Site>,
}

impl Up {
    /// Starts sets of three servers that log all they can, and creates [`BUCKET`].
    pub async fn new(sets: usize, options: &str) -> Up {
        let site = Arc::new(Site::new(3 * sets).await);
        let port = site.port();
        let mut command =
            shardwright(&format!("cluster up --nodes 3 --sets {sets} --port {port} {options}"));
        let up = Up::run(&site, site.dir(), command.env("RUST_LOG", "trace")).await;
        up.at(0, &up.founding_key()).create_bucket(BUCKET).await.unwrap();
        up
    }

    /// Creates or resumes the cluster in `dir`, which may be relative to the site's directory.
    pub async fn start(site: &Arc<Site>, dir: impl AsRef<Path>, options: &str) -> Up {
        Up::run(site, dir.as_ref(), &mut shardwright(&format!("cluster up {options}"))).await
    }

    async fn run(site: &Arc<Site>, dir: &Path, command: &mut Command) -> Up {
        command.current_dir(site.dir()).arg("--dir").arg(dir);
        let mut process = Process::logged(command, &site.path("up.log"));
        let path = site.dir().join(dir).join(ClusterFile::NAME);
        let file = eventually("cluster.json", async || {
            assert_eq!(process.ended(), None, "the cluster did not start");
            let file = ClusterFile::load(&path)?;
            ensure!(file.nodes.iter().all(|node| is_alive(node.pid)), "it is from an earlier run");
            Ok(file)
        })
        .await;
        Up { file, process, site: site.clone() }
    }

    /// Signals `cluster up` itself, and waits for it to end.
    pub async fn stop(&mut self, signal: Signal) -> ExitStatus {
        self.process.stop(signal).await
    }

    pub fn is_any_server_alive(&self) -> bool {
        self.file.nodes.iter().any(|node| is_alive(node.pid))
    }

    /// A client with the default settings, which fails over between all servers.
    pub fn client(&self) -> Client {
        Client::new(&self.file.endpoints(), &Config::from(&self.file)).unwrap()
    }

    /// The key that the cluster was created with.
    pub fn founding_key(&self) -> Config {
        Config::from(&self.file).with_timeout(PATIENCE / 4)
    }

    pub fn at(&self, id: usize, key: &Config) -> SingleClient {
        SingleClient::single(&self.file.nodes[id].endpoint, key).unwrap()
    }

    pub fn url(&self, id: usize, path: &str) -> String {
        let scheme = if self.file.https { "https" } else { "http" };
        format!("{scheme}://{}{path}", self.file.nodes[id].endpoint)
    }

    /// Our own command, with the key in `cluster.json`.
    pub fn command(&self, arguments: &str) -> Command {
        let mut command = shardwright(arguments);
        command.arg("--cluster").arg(self.site.dir());
        command
    }

    pub async fn create_key(&self, options: &str) -> Config {
        let output = succeeds(&mut self.command(&format!("key create {options}"))).await;
        let value = |name| output.lines().find_map(|line| line.strip_prefix(name)).unwrap().into();
        let (access_key, secret_key) =
            (value("AWS_ACCESS_KEY_ID="), value("AWS_SECRET_ACCESS_KEY="));
        Config { access_key, secret_key, ..self.founding_key() }
    }

    pub async fn create_token(&self, options: &str) -> String {
        succeeds(&mut self.command(&format!("token create {options}"))).await.trim().into()
    }

    /// A request that trusts the cluster's authority.
    pub fn request(&self, method: &str, id: usize, path: &str) -> Request {
        Request::new(method, &self.url(id, path)).trusting(self.file.ca.as_deref())
    }

    pub fn signal(&self, ids: &[usize], signal: Signal) {
        for &id in ids {
            let pid = self.file.nodes[id].pid.and_then(|pid| Pid::from_raw(pid as i32));
            kill_process(pid.context("it has no pid").unwrap(), signal).unwrap();
        }
    }
}

fn is_alive(pid: Option<u32>) -> bool {
    let pid = pid.and_then(|pid| Pid::from_raw(pid as i32));
    pid.is_some_and(|pid| test_kill_process(pid).is_ok())
}
