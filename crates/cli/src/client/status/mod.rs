//! `status`: the cluster at a glance.

mod overview;
mod suspended;
mod tables;

use std::io::{self, Write};
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use shardwright_client::Links;

use self::overview::Overview;
use super::connect::Connect;
use super::wait::{self, Goal};

#[derive(Args)]
pub struct Status {
    /// Print JSON instead.
    #[arg(long)]
    json: bool,
    /// List every bucket and every server. By default a large cluster lists only the servers with
    /// problems.
    #[arg(long)]
    all: bool,
    /// First wait until there is a leader and every server of cluster.json is up, on the machine
    /// that it names. It is then safe to restart one.
    #[arg(long, group = "wait")]
    wait_up: bool,
    /// Like --wait-up, but also wait until nothing is left to repair or prune. Steady writes can
    /// delay that.
    #[arg(long, group = "wait")]
    wait_settled: bool,
    /// Fail if the wait takes longer than this.
    #[arg(long, value_name = "SECONDS", default_value = "600", requires = "wait")]
    timeout: u64,
    #[command(flatten)]
    connect: Connect,
}

impl Status {
    pub async fn run(self) -> Result<()> {
        let goal = self.wait_up.then_some(Goal::Up).or(self.wait_settled.then_some(Goal::Settled));
        let limit = Duration::from_secs(self.timeout);
        let status = match goal {
            Some(goal) => wait::until(goal, limit, &self.connect).await?,
            None => self.connect.checked_status(Links::Main).await?,
        };
        let text = match self.json {
            true => serde_json::to_string(&status)? + "\n",
            false => Overview { status: &status, all: self.all }.to_string(),
        };
        io::stdout().write_all(text.as_bytes())?;
        if !self.json && status.suspends_credentials && status.problem.is_none() {
            io::stdout()
                .write_all(suspended::describe(&self.connect, self.all).await.as_bytes())?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
