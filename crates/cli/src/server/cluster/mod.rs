//! `shardwright cluster`: the commands that deal with all of a cluster's servers at once.

mod add_set;
mod balancer;
mod certificates;
mod clone;
mod configs;
mod deployment;
mod dir_option;
pub(super) mod directory;
mod drain;
mod fit;
mod go_on;
mod host_list;
mod hosts;
mod https;
mod init;
mod layout;
mod listing;
mod loopback;
mod losses;
mod move_voters;
mod overrides;
mod recover;
mod replace;
mod roster;
mod servers;
mod spellings;
mod supervisor;
mod terminal;
mod up;
mod upgrade;

use anyhow::Result;

use crate::client::block_on;

/// What to do with a cluster.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a cluster on this machine, one process for each server, until Ctrl-C.
    Up(up::Args),
    /// Write the configuration, keys and certificates of a cluster on other machines.
    Init(init::Args),
    /// Write the files of a second cluster that runs on a copy of this one's data, as for a drill.
    Clone(clone::Args),
    /// Print the configuration of a load balancer for this cluster.
    Balancer(balancer::Args),
    /// Print each server of cluster.json as ID@HOST, for scripts.
    Hosts(host_list::Args),
    /// Add a set of servers to a running cluster. No data moves.
    AddSet(add_set::Args),
    /// Hand the voters' role to a later set, with no outage.
    MoveVoters(move_voters::Args),
    /// Move a set's values to the other sets, and remove it.
    Drain(drain::Args),
    /// Turn on a new release's formats, once every server runs it. Until then any server may go back.
    Upgrade(upgrade::Args),
    /// Replace a server's dead machine with another, at a new address.
    Replace(replace::Args),
    /// Let restarted voters go on without the absent ones that they wait for, as after a power cut.
    GoOn(go_on::Args),
    /// Rebuild the voters' set from a surviving voter, after most of its disks are lost.
    Recover(recover::Args),
    /// Free the shares that the servers have kept since `recover`, of the writes that it lost.
    GiveUp(losses::GiveUpArgs),
    /// Let a set go on with the disks that it has, after most were lost or restored from backups.
    Reopen(losses::ReopenArgs),
    /// Give every server new keys and certificates, before the present ones expire.
    Renew(certificates::Args),
    /// Replace the authority by which servers know each other, in three steps and with no outage.
    #[command(subcommand)]
    RotateCa(certificates::Step),
}

/// Runs `cluster`.
pub fn run(command: Command) -> Result<()> {
    crate::process::keep_files_private();
    match command {
        Command::Up(args) => up::run(args),
        Command::Init(args) => init::run(args),
        Command::Clone(args) => clone::run(args),
        Command::Balancer(args) => block_on(balancer::run(args)),
        Command::Hosts(args) => host_list::run(args),
        Command::AddSet(args) => block_on(add_set::run(args)),
        Command::MoveVoters(args) => block_on(move_voters::run(args)),
        Command::Drain(args) => block_on(drain::run(args)),
        Command::Upgrade(args) => block_on(upgrade::run(args)),
        Command::Replace(args) => block_on(replace::run(args)),
        Command::GoOn(args) => go_on::run(args),
        Command::Recover(args) => recover::run(args),
        Command::GiveUp(args) => block_on(losses::give_up(args)),
        Command::Reopen(args) => block_on(losses::reopen(args)),
        Command::Renew(args) => block_on(certificates::renew(args)),
        Command::RotateCa(step) => block_on(certificates::rotate(step)),
    }
}
