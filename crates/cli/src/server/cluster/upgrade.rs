//! `shardwright cluster upgrade`: turn on a new release's formats, once every server runs it.

use anyhow::{Context, Result, bail, ensure};
use shardwright_core::policy::upgrade;

use super::terminal::say;
use crate::client::connect::{Connect, write_failed};
use crate::client::fetch_status::fetch_status;

#[derive(clap::Args)]
pub struct Args {
    /// Go on although some servers are down. They can then come back only with the new release.
    #[arg(long)]
    ignore_down: bool,
    #[command(flatten)]
    connect: Connect,
}

pub async fn run(Args { ignore_down, connect }: Args) -> Result<()> {
    let (endpoints, config) = connect.resolve()?;
    let status = fetch_status(&endpoints, &config).await?;
    let (old, new) = (status.level, upgrade::highest_level(&status));
    ensure!(
        old > 0,
        "nothing was changed: the servers are starting, or their release has no level"
    );
    if new.0 <= old {
        say!(
            "The cluster is at level {old}, the highest that its servers know. Nothing was changed."
        );
        return Ok(());
    }
    if let Some(why) = upgrade::obstacle(&status, new, ignore_down) {
        bail!("the cluster stays at level {old}: {why}");
    }
    let raised = connect.client()?.raise_level(new.0, ignore_down).await;
    raised.map_err(write_failed).context("cannot upgrade the cluster")?;
    say!("The cluster is at level {}. No server can go back to an earlier release now.", new.0);
    Ok(())
}
