//! `shardwright cluster go-on`: end the wait of voters that cannot rule out a newer history.
//!
//! With no leader, no server can tell whether an access key is still in force. So the word does not go
//! over the network. It is a file in the data directory, which a voter that waits takes away.

use std::fs::{self, File};
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use shardwright_node::GO_ON;

use super::dir_option::DirOption;
use super::terminal::say;
use crate::server::config::Config;

/// A voter that waits looks for the word ten times a second.
const TIMEOUT: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    dir: DirOption,
    /// Speak only to the running voter that has this configuration, on its host.
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Do it. Nothing is lost unless a running voter's disk has gone back to a snapshot or a copy.
    #[arg(long)]
    yes: bool,
}

pub fn run(Args { dir, config, yes }: Args) -> Result<()> {
    let files = match config {
        Some(file) => vec![file],
        None => {
            let dir =
                dir.open().context("on a voter's host, name its configuration with --config")?;
            dir.read_configs()?.iter().map(|config| dir.config_path(config.id)).collect()
        }
    };
    let mut voters = files.iter().map(|file| Config::load(file)).collect::<Result<Vec<_>>>()?;
    voters.retain(|config| config.data_dir.join("raft").try_exists().unwrap_or(true));
    ensure!(
        !voters.is_empty(),
        "no voter's data directory is here; run this on each voter's host, with --config"
    );
    ensure!(
        yes,
        "if the disk of a voter that waits is an old snapshot or copy, this loses the acknowledged \
         writes that only the absent voters have; if none is, or those are gone for good, add --yes"
    );
    let word = |voter: &Config| voter.data_dir.join(GO_ON);
    let given = voters.iter().map(word).try_for_each(|path| {
        _ = fs::remove_file(&path);
        let created = File::create_new(&path).map(drop);
        created.with_context(|| format!("cannot create {}", path.display()))
    });
    let started = Instant::now();
    while given.is_ok() && started.elapsed() < TIMEOUT && voters.iter().any(|it| word(it).exists())
    {
        thread::sleep(POLL);
    }
    voters.retain(|voter| fs::remove_file(word(voter)).is_err());
    given?;
    for voter in &voters {
        say!("Server {} goes on with the disk that it has, once a majority does.", voter.id);
    }
    if voters.is_empty() {
        say!("No voter here is running and in doubt of its disk, so nothing has been changed.");
    }
    Ok(())
}
