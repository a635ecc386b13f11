//! The processes of a local cluster.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::Path;
use std::process::{ExitStatus, Stdio};
use std::time::Duration;
use std::{env, future, io};

use anyhow::{Context, Result};
use futures::future::LocalBoxFuture;
use futures::stream::{self, FuturesUnordered, StreamExt};
use indicatif::ProgressBar;
use rustix::process::{Pid, Signal, kill_process};
use shardwright_client::SingleClient;
use shardwright_core::model::ids::ServerId;
use tokio::process::Command;
use tokio::time::{Instant, sleep};

use super::directory::Directory;
use super::terminal::{say, server_bar};
use crate::process::PARENT_VARIABLE;
use crate::server::config::Config;

/// The pause between rounds of health checks, for each hundred servers that are not healthy yet.
const HEALTH_PAUSE: Duration = Duration::from_millis(25);
const HEALTH_CHECKS_AT_ONCE: usize = 32;
/// How often to report the servers that have not started yet.
const REPORT_PERIOD: Duration = Duration::from_secs(10);

/// The servers that have been started and not yet seen to end.
#[derive(Default)]
pub struct Servers {
    /// None of these has been reaped, so no other process can have the same number.
    pids: BTreeMap<ServerId, Pid>,
    ends: FuturesUnordered<LocalBoxFuture<'static, (ServerId, io::Result<ExitStatus>)>>,
}

/// A server that has ended.
pub struct Death {
    pub id: ServerId,
    pub status: ExitStatus,
}

impl Servers {
    /// Starts one, and returns its pid. Call it on the main thread: a server dies with the
    /// thread that started it.
    pub fn start(&mut self, dir: &Directory, id: ServerId) -> Result<u32> {
        let log = dir.log_path(id);
        let output = File::options().create(true).append(true).open(&log);
        let output = output.with_context(|| format!("cannot write {}", log.display()))?;
        let mut child = Command::new(env::current_exe()?)
            .args(["node", "--config"])
            .arg(dir.config_path(id))
            .env(PARENT_VARIABLE, std::process::id().to_string())
            .stdin(Stdio::null())
            .stdout(output.try_clone()?)
            .stderr(output)
            .spawn()
            .with_context(|| format!("cannot start server {id}"))?;
        let pid = child.id().expect("it has not been waited for");
        self.pids.insert(id, Pid::from_raw(pid as i32).expect("a pid is positive"));
        self.ends.push(Box::pin(async move { (id, child.wait().await) }));
        Ok(pid)
    }

    /// Waits for a server to end, and reaps it.
    pub async fn next_death(&mut self) -> io::Result<Death> {
        let Some((id, status)) = self.ends.next().await else { return future::pending().await };
        self.pids.remove(&id);
        Ok(Death { id, status: status? })
    }

    /// SIGKILL costs a server nothing that it has acknowledged, and works on one that is paused.
    pub fn kill(&self, id: ServerId) {
        if let Some(&pid) = self.pids.get(&id) {
            kill_process(pid, Signal::KILL).ok();
        }
    }

    pub async fn kill_all(self) {
        self.pids.keys().for_each(|&id| self.kill(id));
        self.ends.count().await;
    }
}

/// The end of a server's log, which is where it says why it ended.
pub fn log_tail(log: &Path) -> String {
    let log = fs::read(log).unwrap_or_default();
    let log = String::from_utf8_lossy(&log);
    let lines: Vec<&str> = log.lines().collect();
    lines[lines.len().saturating_sub(5)..].join("\n")
}

/// Servers that have not yet said that they can serve.
pub struct Starting {
    clients: BTreeMap<ServerId, SingleClient>,
    bar: ProgressBar,
    reported_at: Instant,
}

impl Starting {
    pub fn new(dir: &Directory, configs: &[Config]) -> Result<Starting> {
        let keys = dir.client_config(configs.first().context("there are no servers to start")?);
        let client =
            |config: &Config| Ok((config.id, SingleClient::single(&config.s3_listen, &keys)?));
        let clients = configs.iter().map(client).collect::<Result<_>>()?;
        let bar = server_bar("Waiting for", configs.len());
        Ok(Starting { clients, bar, reported_at: Instant::now() })
    }

    pub fn first(&self) -> Option<ServerId> {
        self.clients.keys().next().copied()
    }

    pub fn retain(&mut self, is_wanted: impl Fn(ServerId) -> bool) {
        self.clients.retain(|&id, _| is_wanted(id));
    }

    /// Waits until all can serve. If it is cancelled, the next call carries on from there.
    pub async fn wait(&mut self, dir: &Directory) {
        while !self.clients.is_empty() {
            let mut checks = stream::iter(self.clients.clone())
                .map(async |(id, client)| (id, client.health().await))
                .buffer_unordered(HEALTH_CHECKS_AT_ONCE);
            while let Some((id, health)) = checks.next().await {
                // Such a server waits for a command, which needs the cluster to be up.
                let lacks = |why: &String| why.contains("a history that the cluster lacks");
                let why = health.err().map(|error| error.to_string());
                match why {
                    Some(why) if !lacks(&why) => self.report(dir, id, &why),
                    why => {
                        why.inspect(|why| self.bar.suspend(|| eprintln!("warning: {why}")));
                        self.clients.remove(&id);
                        self.bar.inc(1);
                    }
                }
            }
            sleep(HEALTH_PAUSE * self.clients.len().div_ceil(100) as u32).await;
        }
        self.bar.finish_and_clear();
    }

    /// Passes on why a server cannot serve, since that may name a command which it waits for.
    fn report(&mut self, dir: &Directory, id: ServerId, why: &str) {
        if self.reported_at.elapsed() < REPORT_PERIOD {
            return;
        }
        let count = self.clients.len();
        let log = dir.log_path(id);
        let log = log.display();
        self.bar.suspend(|| say!("Still waiting for {count} of the servers; see {log}\n  {why}"));
        self.reported_at = Instant::now();
    }
}
