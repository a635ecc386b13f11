//! What is refused, and what stays secret. docs/security.md lists these tests.

mod https;
mod keys;
mod secrets;
mod strangers;

use std::process::Command;

use anyhow::Context;
use rustix::process::{Pid, Signal, kill_process};
use shardwright_client::{ClusterFile, Config, SingleClient};

use crate::harness::{BUCKET, PATIENCE, Process, Site, eventually, shardwright, succeeds};

/// A cluster under `cluster up`, in sets of three, that logs all it can.
struct Up {
    file: ClusterFile,
    _process: Process,
    site: Site,
}

impl Up {
    async fn new(sets: usize, options: &str) -> Up {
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

    fn founder(&self) -> Config {
        Config::from(&self.file).with_timeout(PATIENCE / 4)
    }

    fn at(&self, id: usize, key: &Config) -> SingleClient {
        SingleClient::single(&self.file.nodes[id].endpoint, key).unwrap()
    }

    fn url(&self, id: usize, path: &str) -> String {
        let scheme = if self.file.https { "https" } else { "http" };
        format!("{scheme}://{}{path}", self.file.nodes[id].endpoint)
    }

    /// Our own command, with the key in `cluster.json`.
    fn command(&self, arguments: &str) -> Command {
        let mut command = shardwright(arguments);
        command.arg("--cluster").arg(self.site.dir());
        command
    }

    async fn create_key(&self, options: &str) -> Config {
        let output = succeeds(&mut self.command(&format!("key create {options}"))).await;
        let value = |name| output.lines().find_map(|line| line.strip_prefix(name)).unwrap().into();
        let (access_key, secret_key) =
            (value("AWS_ACCESS_KEY_ID="), value("AWS_SECRET_ACCESS_KEY="));
        Config { access_key, secret_key, ..self.founder() }
    }

    async fn create_token(&self, options: &str) -> String {
        succeeds(&mut self.command(&format!("token create {options}"))).await.trim().into()
    }

    /// Somebody else's program, which knows this key and nothing of its user's own settings.
    fn program(&self, name: &str, key: &Config) -> Command {
        let mut command = Command::new(name);
        for (name, _) in std::env::vars().filter(|(name, _)| name.starts_with("AWS_")) {
            command.env_remove(name);
        }
        command
            .current_dir(self.site.dir())
            .env("AWS_CONFIG_FILE", "/dev/null")
            .env("AWS_DEFAULT_REGION", "us-east-1")
            .env("AWS_ACCESS_KEY_ID", &key.access_key)
            .env("AWS_SECRET_ACCESS_KEY", &key.secret_key)
            .envs([("NO_PROXY", "*"), ("no_proxy", "*")])
            .envs(
                self.file.ca.iter().flat_map(|ca| [("AWS_CA_BUNDLE", ca), ("CURL_CA_BUNDLE", ca)]),
            );
        command
    }

    /// The status and the body that curl gets.
    async fn curl(&self, url: &str, arguments: &[&str]) -> (u16, String) {
        let mut curl = self.program("curl", &self.founder());
        curl.args(["--silent", "--show-error", "--write-out", "\n%{http_code}", url]);
        let output = succeeds(curl.args(arguments)).await;
        let (body, status) = output.rsplit_once('\n').unwrap();
        (status.parse().unwrap(), body.into())
    }

    fn signal(&self, ids: &[usize], signal: Signal) {
        for &id in ids {
            let pid = self.file.nodes[id].pid.and_then(|pid| Pid::from_raw(pid as i32));
            kill_process(pid.context("it has no pid").unwrap(), signal).unwrap();
        }
    }
}

fn bearer(token: &str) -> String {
    format!("Authorization: Bearer {token}")
}
