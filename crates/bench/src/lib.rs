//! Workloads against any S3 endpoints, every answer verified.
//!
//! A workload runs in stages (preload, the timed part, read back, clean up). A stage is a few
//! threads that share nothing but per-key histories; each thread's worker sends requests, fails
//! over, checks each answer against the key's history and regenerated content, and keeps its own
//! tally. `docs/benchmarks.md` describes the workloads and their options.

mod balancer;
mod content;
mod history;
mod options;
mod pace;
mod progress;
mod report;
mod requests;
mod stage;
mod tally;
mod untimed;
mod way;
mod worker;
mod workload;

use anyhow::Result;
use shardwright_client::Config;

pub use options::{Workload, bytes as parse_bytes};
pub use report::{Imported, Report};
pub use tally::{Class, Tally};

/// The store under test.
#[derive(Clone)]
pub struct Target {
    /// Its servers, each `host:port`.
    pub endpoints: Vec<String>,
    /// Credentials and region.
    pub config: Config,
}

/// Runs a workload, with progress on standard error. Wrong answers are in the report, not errors.
pub fn run(target: &Target, workload: &Workload) -> Result<Report> {
    // Every request in flight has a connection of its own. If the limit cannot be raised, the
    // requests that do not fit show up as retries.
    let _ = rlimit::increase_nofile_limit(u64::MAX);
    match workload {
        Workload::Put(options) => workload::put::run(target, options),
        Workload::Get(options) => workload::keyed::get(target, options),
        Workload::Overwrite(options) => workload::keyed::overwrite(target, options),
        Workload::Live(options) => workload::live::run(target, options),
        Workload::LiveSearch(options) => workload::search::live(target, options),
        Workload::LiveImport(options) => workload::import::run(target, options),
        Workload::Mix(options) => workload::mix::run(target, options),
        Workload::Order(options) => workload::order::run(target, options),
        Workload::MixSearch(options) => workload::search::mix(target, options),
    }
}
