//! `shardwright cluster go-on`: end the wait of voters that cannot rule out a newer history.
//!
//! With no leader, no server can tell whether an access key is still in force. So the word does not go
//! over the network. It is a file in the data directory, which the voter replaces with its answer.

use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::io::ErrorKind;
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use shardwright_core::model::ids::ServerId;
use shardwright_node::{GO_ON, GoOnAnswer};

use super::dir_option::DirOption;
use super::terminal::say;
use crate::server::config::Config;

/// How long a voter that has just been started may take to lock its directory.
const GRACE: Duration = Duration::from_secs(5);
/// How long a running voter may take to load its disk and answer.
const TIMEOUT: Duration = Duration::from_secs(60);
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
    let majority = voters[0].peers.len() / 2 + 1;
    let silent = tell(&voters, majority);
    for word in voters.iter().map(|voter| voter.data_dir.join(GO_ON)) {
        if fs::metadata(&word).is_ok_and(|unanswered| unanswered.len() == 0) {
            _ = fs::remove_file(word);
        }
    }
    let silent = silent?;
    for voter in &silent {
        match is_running(voter) {
            true => say!("Server {} runs, but has not answered: see its log.", voter.id),
            false => say!("Server {} is not running.", voter.id),
        }
    }
    let answers = voters.len() - silent.len();
    ensure!(
        answers >= majority || answers > 0 && !silent.into_iter().any(is_running),
        "a voter that has not answered may still wait; run this again once it has loaded its disk"
    );
    Ok(())
}

/// Gives the word until the voters have answered, and returns those that have not.
fn tell(voters: &[Config], majority: usize) -> Result<Vec<&Config>> {
    let (started, mut silent) = (Instant::now(), Vec::from_iter(voters));
    let mut told = BTreeSet::new();
    loop {
        for voter in std::mem::take(&mut silent) {
            match ask(voter, &mut told)? {
                Some(GoOnAnswer::Obeyed) => {
                    say!(
                        "Server {} goes on with the disk that it has, once a majority does.",
                        voter.id
                    )
                }
                Some(GoOnAnswer::Needless) => say!("Server {} does not doubt its disk.", voter.id),
                None => silent.push(voter),
            }
        }
        let has_majority = voters.len() - silent.len() >= majority;
        let is_worth_waiting = || !has_majority && silent.iter().any(|voter| is_running(voter));
        let waited = started.elapsed();
        if silent.is_empty() || waited > TIMEOUT || waited > GRACE && !is_worth_waiting() {
            return Ok(silent);
        }
        thread::sleep(POLL);
    }
}

/// Returns the voter's answer, once it is among those that were `told`. A voter that starts removes the
/// word unanswered, so it is given again.
fn ask(voter: &Config, told: &mut BTreeSet<ServerId>) -> Result<Option<GoOnAnswer>> {
    let path = voter.data_dir.join(GO_ON);
    let answer = match fs::read(&path) {
        Ok(contents) if contents.is_empty() || told.contains(&voter.id) => {
            told.insert(voter.id);
            Ok(GoOnAnswer::read(&contents))
        }
        // The voter has yet to remove its answer to an earlier command.
        Ok(_) => Ok(None),
        Err(error) if error.kind() == ErrorKind::NotFound => {
            let renamed = take_renamed(voter);
            let is_told = !told.insert(voter.id);
            match renamed.filter(|_| is_told) {
                None => File::create_new(&path).map(|_| None),
                answer => Ok(answer),
            }
        }
        Err(error) => Err(error),
    };
    answer.with_context(|| format!("cannot use {}", path.display()))
}

/// Removes the word that a voter with a full disk has renamed, and returns what that name says.
fn take_renamed(voter: &Config) -> Option<GoOnAnswer> {
    GoOnAnswer::ALL.into_iter().find(|it| fs::remove_file(voter.data_dir.join(it.name())).is_ok())
}

/// A server locks its data directory. One that is starting outwaits the moment for which this does.
fn is_running(voter: &Config) -> bool {
    File::open(&voter.data_dir)
        .is_ok_and(|dir| matches!(dir.try_lock_shared(), Err(TryLockError::WouldBlock)))
}
