//! `shardwright cluster move-voters`: hand the voters' role to a later set.
//!
//! The cluster does the work, and goes on with it if this command is stopped. The command only starts
//! the move, shows its progress, and finally notes it in the directory's configuration files.

use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use shardwright_client::{NodeState, Status};
use shardwright_core::model::ids::{ServerId, SetId};
use tokio::time::sleep;

use super::directory::Directory;
use super::drain::{CANCEL_CONFIRMATION, POLL_PAUSE, RETRY_TIMEOUT};
use super::roster::RosterLock;
use super::terminal::say;
use crate::client::connect::{Connect, write_failed};
use crate::client::fetch_status::fetch_status;
use crate::progress::bar;

#[derive(clap::Args)]
pub struct Args {
    /// The set that is to vote. Naming the one that votes now calls a move off.
    #[arg(long, value_name = "SET")]
    to_set: u16,
    /// Go ahead even if that set is smaller, so that the cluster survives fewer failures.
    #[arg(long)]
    shrink: bool,
    /// Return as soon as the move has begun.
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    connect: Connect,
}

pub async fn run(Args { to_set: set, shrink, no_wait, connect }: Args) -> Result<()> {
    let (endpoints, config) = connect.resolve()?;
    let look = async || fetch_status(&endpoints, &config).await;
    let before = look().await?;
    let (old, new) = (size(&before, before.voting_set), size(&before, set));
    ensure!(
        shrink || new == 0 || new >= old,
        "set {set} has only {new} servers, and {old} vote now, so the cluster would survive fewer \
         failures; if that is meant, add --shrink"
    );
    let moved = connect.client()?.move_voters(set).await.map_err(write_failed);
    moved.with_context(|| format!("cannot move the voters to set {set}"))?;
    if let Some(problem) = before.problem.as_ref().filter(|_| set != before.voting_set) {
        say!("The move may have to wait until this is put right: {problem}");
    }
    if no_wait && set != before.voting_set {
        say!("Set {set} is preparing to vote. Run this again without --no-wait, to finish.");
        return Ok(());
    }
    let servers = size(&follow(set, look).await?, set);
    let file = connect.file_to_update(|status| status.voting_set == set).await?;
    let file = file.map(std::path::absolute).transpose()?;
    if let Some(dir) = file.as_ref().and_then(|file| Directory::open(file.parent()?).ok())
        && dir.config_path(ServerId(0)).exists()
    {
        let _roster_lock = RosterLock::take(dir.path())?;
        record(&dir, SetId(set))
            .with_context(|| format!("set {set} votes, but the files do not say so"))?;
    }
    say!("Set {set} votes: any {} of its {servers} servers may fail.", servers / 2);
    Ok(())
}

fn size(status: &Status, set: u16) -> usize {
    status.nodes.iter().filter(|node| node.set == set).count()
}

/// Returns the first status in which the set votes, and has a leader.
async fn follow(set: u16, look: impl AsyncFn() -> Result<Status>) -> Result<Status> {
    let bar = bar("{decimal_bytes} of {decimal_total_bytes} {msg}", 0);
    bar.set_prefix(format!("Copying the index to set {set}"));
    let (mut heard_at, mut unnamed_since) = (Instant::now(), None);
    loop {
        if let Some(status) = look().await.ok().filter(|status| status.leader.is_some()) {
            heard_at = Instant::now();
            if status.voting_set == set {
                return Ok(status);
            } else if status.next_voting_set == Some(set) {
                unnamed_since = None;
            } else if unnamed_since.get_or_insert(heard_at).elapsed() >= CANCEL_CONFIRMATION {
                bail!("the move to set {set} was called off");
            }
            let heirs = || status.nodes.iter().filter(|node| node.set == set);
            let copies = || heirs().filter_map(|node| node.snapshot);
            bar.set_length(copies().map(|copy| copy.total_bytes).sum());
            bar.set_position(copies().map(|copy| copy.copied_bytes).sum());
            let unready = heirs()
                .find(|it| it.state == NodeState::Down || it.full || it.waits_for_room.is_some());
            let problem =
                status.sets.iter().find(|it| it.id == set).and_then(|it| it.problem.clone());
            let why = status
                .problem
                .clone()
                .or(problem)
                .or(unready.map(|it| format!("server {} is down or full", it.id)));
            bar.set_message(why.map(|why| format!("(held up: {why})")).unwrap_or_default());
        }
        ensure!(
            heard_at.elapsed() < RETRY_TIMEOUT,
            "the cluster is out of reach, or has no leader. The move goes on; the same command follows \
             it again"
        );
        sleep(POLL_PAUSE).await;
    }
}

/// Makes the directory's files name the set that votes now. Running servers learn that by themselves,
/// but these files are the models for new sets, and `cluster recover` goes by them.
pub fn record(dir: &Directory, set: SetId) -> Result<()> {
    let mut configs = if set == SetId::FIRST { Vec::new() } else { dir.read_configs()? };
    let voter = configs.iter().find(|config| config.set() == set).cloned();
    configs.retain(|config| config.voters_span().set < set);
    if configs.is_empty() {
        return Ok(());
    }
    let voter = voter.with_context(|| {
        format!("set {set} votes, and was added from another copy of the directory; use that one")
    })?;
    configs.iter_mut().for_each(|config| config.turn_to(&voter));
    dir.save_all(&configs)
}
