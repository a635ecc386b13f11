//! `bench`: runs a workload, or merges the results of its shards.

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Subcommand;
use shardwright_bench::{Report, Target, Workload};

use super::connect::Connected;
use crate::files::read_text;

pub type Bench = Connected<Action>;

#[derive(Subcommand)]
pub enum Action {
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
                let outputs = files.iter().map(|path| read_text(path));
                Report::merge(&outputs.collect::<Result<Vec<_>>>()?)?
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
