//! `shardwright cluster drain`: empty a set and remove it. A set that votes is only emptied.
//!
//! The cluster does the work, and goes on with it if this command is stopped. The command only
//! starts the drain, shows its progress, and finally removes the set from the directory.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use shardwright_client::{ClusterFile, Phase, SetStatus};
use shardwright_core::model::ids::SetId;
use tokio::time::sleep;

use super::listing::write_targets;
use super::roster::RosterLock;
use super::terminal::say;
use crate::client::connect::{Connect, write_failed};
use crate::client::fetch_status::fetch_status;
use crate::progress::bar;

pub const POLL_PAUSE: Duration = Duration::from_millis(250);
/// A server may not have heard of the drain yet. So the drain counts as cancelled only once the set
/// has been reported as active for this long.
pub const CANCEL_CONFIRMATION: Duration = Duration::from_secs(5);
/// How long the cluster may be out of reach.
pub const RETRY_TIMEOUT: Duration = Duration::from_secs(60);

const KEPT: &str = "it may have shares that are kept since a recovery, so the drain ends only after \
    `shardwright cluster give-up`";

#[derive(clap::Args)]
pub struct Args {
    /// The set to empty and remove. One that votes is only emptied, and its servers stay.
    set: u16,
    /// Stop draining it, and let it take values again.
    #[arg(long)]
    cancel: bool,
    /// Return as soon as the drain has begun.
    #[arg(long, conflicts_with = "cancel")]
    no_wait: bool,
    /// Drain it even if the sets that are left are smaller, and so survive fewer failures.
    #[arg(long, conflicts_with = "cancel")]
    shrink: bool,
    #[command(flatten)]
    connect: Connect,
}

pub async fn run(Args { set, cancel, no_wait, shrink, connect }: Args) -> Result<()> {
    let client = connect.client()?;
    if cancel {
        client
            .keep_set(set)
            .await
            .map_err(write_failed)
            .with_context(|| format!("cannot cancel the drain of set {set}"))?;
        say!("Set {set} takes values again.");
        return Ok(());
    }
    let (endpoints, config) = connect.resolve()?;
    let has_advised = std::sync::Once::new();
    let look = async || {
        let status = fetch_status(&endpoints, &config).await.ok()?;
        let found = status.sets.into_iter().find(|it| it.id == set)?;
        if status.keeps_lost_writes && found.phase == Phase::Draining && found.packs == 0 {
            has_advised.call_once(|| eprintln!("Set {set} is not removed yet: {KEPT}."));
        }
        Some(found)
    };
    let began = if shrink { client.shrink_by_set(set).await } else { client.drain_set(set).await };
    began.map_err(write_failed).with_context(|| format!("cannot drain set {set}"))?;
    // An earlier drain may have ended while nobody was watching.
    if no_wait && look().await.is_none_or(|it| it.phase != Phase::Removed) {
        say!("Set {set} is draining. Without --no-wait, this command follows it.");
        return Ok(());
    }
    if follow(set, look).await? == Phase::Voting {
        say!(
            "Set {set} holds no values. Its servers keep the Raft log and the index, and must stay."
        );
        return Ok(());
    }
    let is_removed = |it: &SetStatus| it.id == set && it.phase == Phase::Removed;
    if let Some(path) = connect.file_to_update(|status| status.sets.iter().any(is_removed)).await? {
        let message = || format!("set {set} is removed, but {} still lists it", path.display());
        remove_from_directory(&path, SetId(set)).with_context(message)?;
    }
    say!("Set {set} is empty and removed. Its servers' data can be deleted.");
    Ok(())
}

/// Returns when the set is empty, and has been removed unless it votes.
async fn follow(set: u16, look: impl AsyncFn() -> Option<SetStatus>) -> Result<Phase> {
    let bar = bar("{decimal_bytes} of {decimal_total_bytes} {msg}", 0);
    bar.set_prefix(format!("Draining set {set}"));
    let mut heard_at = Instant::now();
    let mut active_since = None;
    let mut most_bytes = 0;
    loop {
        if let Some(SetStatus { phase, live_bytes, problem, .. }) = look().await {
            heard_at = Instant::now();
            match phase {
                Phase::Removed | Phase::Voting => return Ok(phase),
                Phase::Draining => active_since = None,
                Phase::Active
                    if active_since.get_or_insert(heard_at).elapsed() < CANCEL_CONFIRMATION => {}
                Phase::Active => bail!("the drain of set {set} was cancelled"),
            }
            most_bytes = live_bytes.max(most_bytes);
            bar.set_length(most_bytes);
            bar.set_position(most_bytes - live_bytes);
            bar.set_message(problem.map(|why| format!("(held up: {why})")).unwrap_or_default());
        }
        ensure!(
            heard_at.elapsed() < RETRY_TIMEOUT,
            "the cluster is out of reach. The drain goes on; the same command follows it again"
        );
        sleep(POLL_PAUSE).await;
    }
}

/// Removes a set from `cluster.json`. If that is in the cluster's own directory, the removal is
/// recorded in the roster too.
fn remove_from_directory(path: &Path, set: SetId) -> Result<()> {
    let path = std::path::absolute(path)?;
    let dir = path.parent().filter(|dir| dir.join("tls/ca.pem").exists());
    let roster_lock = dir.map(RosterLock::take).transpose()?;
    roster_lock.iter().try_for_each(|roster_lock| roster_lock.note_removed(set))?;
    // `cluster up` takes the file away when it stops.
    if path.exists() {
        let mut file = ClusterFile::load(&path)?;
        file.nodes.retain(|node| node.set != set.0);
        dir.map(|dir| write_targets(dir, &file)).transpose()?;
        file.save(&path)?;
    }
    Ok(())
}
