//! The processes of a local cluster.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{ExitStatus, Stdio};
use std::time::Duration;
use std::{env, future, io};

use anyhow::{Context, Result};
use futures::future::select_all;
use shardwright_client::SingleClient;
use shardwright_core::ids::ServerId;
use tokio::process::{Child, Command};
use tokio::time::sleep;

use super::directory::Directory;
use crate::server::config::Config;
use crate::server::process::PARENT_VARIABLE;

const HEALTH_PAUSE: Duration = Duration::from_millis(25);

/// The servers that have been started and not yet seen to end, in order of id.
#[derive(Default)]
pub struct Servers {
    running: Vec<Server>,
}

struct Server {
    id: ServerId,
    child: Child,
    log: PathBuf,
}

/// A server that has ended.
pub struct Death {
    pub id: ServerId,
    pub status: ExitStatus,
    pub log: PathBuf,
}

impl Servers {
    /// Starts one, and returns its pid. Call it on the main thread: a server dies with the
    /// thread that started it.
    pub fn start(&mut self, dir: &Directory, id: ServerId) -> Result<u32> {
        let log = dir.log_path(id);
        let output = File::options().create(true).append(true).open(&log);
        let output = output.with_context(|| format!("cannot write {}", log.display()))?;
        let child = Command::new(env::current_exe()?)
            .args(["node", "--config"])
            .arg(dir.config_path(id))
            .env(PARENT_VARIABLE, std::process::id().to_string())
            .stdin(Stdio::null())
            .stdout(output.try_clone()?)
            .stderr(output)
            .spawn()
            .with_context(|| format!("cannot start server {id}"))?;
        let pid = child.id().expect("it has not been waited for");
        self.running.push(Server { id, child, log });
        Ok(pid)
    }

    /// Waits for a server to end, and reaps it.
    pub async fn next_death(&mut self) -> io::Result<Death> {
        if self.running.is_empty() {
            return future::pending().await;
        }
        let waits = self.running.iter_mut().map(|server| Box::pin(server.child.wait()));
        let (status, index, _) = select_all(waits).await;
        let Server { id, log, .. } = self.running.remove(index);
        Ok(Death { id, status: status?, log })
    }

    /// SIGKILL costs a server nothing that it has acknowledged, and works on one that is paused.
    pub async fn kill_all(mut self) {
        for server in &mut self.running {
            server.child.start_kill().ok();
        }
        for server in &mut self.running {
            server.child.wait().await.ok();
        }
    }
}

impl Death {
    /// The end of its log, which is where it says why.
    pub fn last_words(&self) -> String {
        let log = fs::read(&self.log).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<&str> = log.lines().collect();
        lines[lines.len().saturating_sub(5)..].join("\n")
    }
}

/// Waits until a server says that it can serve.
pub async fn healthy(config: &Config) {
    let keys = shardwright_client::Config::new(&config.access_key, &config.secret_key);
    let ask = async || SingleClient::single(&config.s3_listen, &keys)?.health().await;
    while ask().await.is_err() {
        sleep(HEALTH_PAUSE).await;
    }
}
