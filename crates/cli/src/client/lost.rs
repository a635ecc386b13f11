//! `lost`: the values whose bytes cannot be rebuilt.

use std::io::{self, Write};
use std::pin::pin;

use anyhow::Result;
use clap::Args;
use futures::TryStreamExt;
use shardwright_client::{Loss, LostValue, ValueName};

use super::connect::Connect;
use crate::terminal::printable;
use crate::units::bytes;

/// What an operator must know for as long as shares are kept after a recovery.
pub(super) const KEPT_ADVICE: &str = "the leader searches them for values that seem lost, which needs \
    every set's servers, and room; delete no such value until it has logged `kept_searched`";

#[derive(Args)]
pub struct Lost {
    /// Print one JSON object for each value instead.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

impl Lost {
    pub async fn run(self) -> Result<()> {
        let client = self.connect.client()?;
        let mut values = pin!(client.lost_values());
        let (mut gone, mut unreachable) = (0u64, 0u64);
        while let Some(value) = values.try_next().await? {
            match value.state {
                Loss::Gone => gone += 1,
                Loss::Unreachable => unreachable += 1,
            }
            let line = if self.json { serde_json::to_string(&value)? } else { describe(&value) };
            writeln!(io::stdout(), "{}", printable(&line))?;
        }
        if gone > 0 {
            eprintln!("Gone: {gone}. Too few of their shares are left, unless files are put back.");
        }
        if unreachable > 0 {
            eprintln!(
                "Unreachable: {unreachable}. They need servers that do not answer just now, or \
                 have many miscoded shares: `shardwright status` says which."
            );
        }
        if gone + unreachable == 0 {
            eprintln!("Every value can be rebuilt.");
        } else if client.status().await.is_ok_and(|status| status.keeps_lost_writes) {
            eprintln!("Shares are kept since a recovery: {KEPT_ADVICE}.");
        }
        Ok(())
    }
}

fn describe(value: &LostValue) -> String {
    let state = match value.state {
        Loss::Gone => "gone",
        Loss::Unreachable => "unreachable",
    };
    let (kind, name) = match &value.name {
        ValueName::Object { bucket, key, .. } => ("object", format!("{bucket}/{key}")),
        ValueName::Version { bucket, key, position } => {
            ("version", format!("{bucket}/{key} (only its old version {position})"))
        }
        ValueName::Part { bucket, key, number, .. } => {
            ("part", format!("{bucket}/{key} (part {number} of an unfinished upload)"))
        }
        ValueName::Append { position } => ("append", format!("position {position}")),
    };
    format!("{state:<11}  {kind:<7} {:>9}  {name}", bytes(value.size))
}
