//! A cluster that `cluster up` runs, as a newcomer would start it.

use std::process::Command;

use anyhow::Context;
use rustix::process::{Pid, Signal, kill_process};
use shardwright_client::{ClusterFile, Config, SingleClient};

use super::{BUCKET, PATIENCE, Process, Request, Site, eventually, shardwright, succeeds};

/// A cluster under `cluster up`, in sets of three, that logs all it can.
pub struct Up {
    pub file: ClusterFile,
    _process: Process,
    pub site: Site,
}

impl Up {
    pub async fn new(sets: usize, options: &str) -> Up {
        let site = Site::new(3 * sets).await;
        let port = site.port();
        let mut up = shardwright(&format!("cluster up --nodes 3 --sets {sets} --port {port}"));
        up.args(options.split_whitespace()).arg("--dir").arg(site.dir());
        let _process = Process::logged(up.env("RUST_LOG", "trace"), &site.path("up.log"));
        let path = site.path(ClusterFile::NAME);
        let file = eventually("cluster.json", async || Ok(ClusterFile::load(&path)?)).await;
        let up = Up { file, _process, site };
        up.at(0, &up.founder()).create_bucket(BUCKET).await.unwrap();
        up
    }

    pub fn founder(&self) -> Config {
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
        Config { access_key, secret_key, ..self.founder() }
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
