//! The two decisions that only an operator can take after more than F disks of a set are lost.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use shardwright_client::{NodeState, NodeStatus, Position};
use tokio::time::sleep;

use super::terminal::say;
use crate::client::connect::Connect;

const POLL_PAUSE: Duration = Duration::from_millis(250);
/// How long the servers may take to act on a reopening.
const REOPEN_TIMEOUT: Duration = Duration::from_secs(30);
/// How long `give-up` waits for the search for moved values to end.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct ReopenArgs {
    /// The set. Make sure first that each of its servers has the disks that it is to keep: a disk that
    /// is mounted later hides whatever has been written beneath it, and the shares of a history
    /// that the cluster lacks are freed.
    set: u16,
    #[command(flatten)]
    connect: Connect,
}

#[derive(clap::Args)]
pub struct GiveUpArgs {
    /// Give up only this undecided append, which `lost` lists. Later appends then stop waiting for it.
    #[arg(long, value_name = "POSITION")]
    append: Option<Position>,
    /// Do it. It cannot be undone.
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    connect: Connect,
}

pub async fn reopen(ReopenArgs { set, connect }: ReopenArgs) -> Result<()> {
    let client = connect.client()?;
    let is_waiting = |node: &NodeStatus| {
        let mut problems = node.drives.iter().flat_map(|drive| &drive.problem);
        let awaits_word = node.has_lost_shares
            || node.keeps_other_history
            || problems.any(|problem| problem.contains("cluster reopen"));
        node.set == set && node.state != NodeState::Down && awaits_word
    };
    // A server on an old history fails the health check, which the client skips after an answer.
    client.status().await.with_context(|| format!("cannot reopen set {set}"))?;
    let started = Instant::now();
    loop {
        // A server that is still starting does not take the word as meant for it, so it is repeated.
        client.reopen_set(set).await.with_context(|| format!("cannot reopen set {set}"))?;
        sleep(POLL_PAUSE).await;
        let Some(node) = client.status().await?.nodes.into_iter().find(is_waiting) else { break };
        ensure!(started.elapsed() < REOPEN_TIMEOUT, "server {} has not accepted its disk", node.id);
    }
    say!("Set {set} takes new values, on the disks that its servers have now.");
    Ok(())
}

pub async fn give_up(GiveUpArgs { append, yes, connect }: GiveUpArgs) -> Result<()> {
    if let Some(was) = append {
        ensure!(
            yes,
            "absent servers may have the bytes of this append; if they will not return, add --yes"
        );
        connect.client()?.give_up_append(was).await.context("cannot give up the append")?;
        say!("No append is undecided at position {was} now.");
        return Ok(());
    }
    ensure!(
        yes,
        "this frees the shares of the writes that `cluster recover` lost, which a recovery from a \
         better disk could still use; if no such disk will be found, add --yes"
    );
    let (client, started) = (connect.client()?, Instant::now());
    while let Err(error) = client.give_up_lost_writes().await {
        if !error.is_transient() || started.elapsed() >= SEARCH_TIMEOUT {
            return Err(error).context("cannot give up the lost writes");
        }
        sleep(POLL_PAUSE).await;
    }
    say!("The servers now free the shares of the lost writes.");
    Ok(())
}
