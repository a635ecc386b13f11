//! Running the commands that follow the log, such as `join`. All copies of one write to one file.

use std::fs;
use std::process::Command;
use std::time::Instant;

use anyhow::{Context, Result, ensure};

use super::{Cluster, Process, Request, eventually, shardwright};

/// A command's name.
#[derive(Clone, Copy)]
pub struct Following(pub &'static str);

impl Following {
    pub fn command(self, cluster: &Cluster, arguments: &str) -> Command {
        let mut command = shardwright(&format!("{} {arguments} --cluster", self.0));
        command.arg(cluster.site.dir()).env("TOKIO_WORKER_THREADS", "2");
        command
    }

    pub fn start(self, cluster: &Cluster, arguments: &str) -> Process {
        let log = cluster.site.path(&format!("{}.log", self.0));
        Process::logged(&mut self.command(cluster, arguments), &log)
    }

    pub fn log(self, cluster: &Cluster) -> String {
        fs::read_to_string(cluster.site.path(&format!("{}.log", self.0))).unwrap_or_default()
    }

    pub async fn says(self, cluster: &Cluster, text: &str) {
        eventually(text, async || {
            ensure!(self.log(cluster).contains(text), "{}", self.log(cluster));
            Ok(())
        })
        .await;
    }

    /// A metric of the last process to be started, which needs `--metrics`.
    pub async fn metric(self, cluster: &Cluster, name: &str) -> Result<f64> {
        let log = self.log(cluster);
        let address = log.rsplit_once("metrics on ").and_then(|it| it.1.lines().next());
        let url = format!("http://{}/metrics", address.context("it does not listen")?);
        let (_, text) = Request::get(&url).send().await;
        let name = format!("shardwright_{}_{name} ", self.0);
        Ok(text.lines().find_map(|it| it.strip_prefix(&name)).context(text.clone())?.parse()?)
    }

    /// Waits until a metric of its lag says that every write so far has been acted on.
    pub async fn until_acted_on(self, cluster: &Cluster, lag: &str) {
        let written = Instant::now();
        eventually("it to be read", async || {
            let since_s = written.elapsed().as_secs_f64();
            ensure!(self.metric(cluster, lag).await? < since_s, "{}", self.log(cluster));
            Ok(())
        })
        .await;
    }
}
