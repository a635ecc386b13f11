//! `shardwright cluster`: the commands that deal with all of a cluster's servers at once.

mod directory;
mod hosts;
mod init;
mod overrides;
mod servers;
mod up;

use anyhow::Result;

/// What to do with a cluster.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a cluster on this machine, one process for each server, until Ctrl-C.
    Up(up::Args),
    /// Write the configuration, keys and certificates of a cluster on other machines.
    Init(init::Args),
}

/// Runs `cluster`.
pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Up(args) => up::run(args),
        Command::Init(args) => init::run(args),
    }
}
