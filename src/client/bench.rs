//! `bench`: runs a workload, or merges the results of its shards.

use std::fs;
use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use shardwright_bench::{Report, Target, Workload};

use super::connect::Connect;

#[derive(Args)]
pub struct Bench {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    connect: Connect,
}

#[derive(Subcommand)]
enum Action {
    #[command(flatten)]
    Run(Box<Workload>),
    /// Add up the shards of one run.
    Merge {
        /// Each shard's standard output.
        #[arg(required = true)]
        files: Vec<PathBuf>,
    },
}

impl Bench {
    pub fn run(self) -> Result<()> {
        let report = match self.action {
            Action::Run(workload) => {
                let (endpoints, config) = self.connect.resolve()?;
                shardwright_bench::run(&Target { endpoints, config }, &workload)?
            }
            Action::Merge { files } => {
                let read = |path: &PathBuf| {
                    fs::read_to_string(path)
                        .with_context(|| format!("cannot read {}", path.display()))
                };
                Report::merge(&files.iter().map(read).collect::<Result<Vec<_>>>()?)?
            }
        };
        writeln!(io::stdout(), "\n{report}\n{}", report.to_json())?;
        let (wrong, unreadable) = (report.tally.wrong, report.unreadable);
        ensure!(
            report.is_correct(),
            "{wrong} answers were wrong, and {unreadable} keys unreadable"
        );
        Ok(())
    }
}
