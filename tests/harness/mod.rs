//! What the tests share: clusters of real processes, and values to check them with.
//!
//! A test takes a [`Cluster`], writes [`Values`] or starts a [`Load`], injects its faults, and then
//! checks the values. However it ends, its processes are killed and its files removed. If it
//! failed, the end of each server's log is printed first.

pub mod backup;
mod binary;
#[cfg(target_os = "linux")]
mod clock;
mod cluster;
pub mod drill;
pub mod files;
mod following;
pub mod front;
mod http;
mod known_issue;
mod load;
mod mangle;
pub mod memory;
pub mod mirror;
pub mod monitoring;
mod process;
pub mod random;
#[cfg(target_os = "linux")]
mod shim;
mod site;
pub mod streams;
pub mod tls;
mod up;
mod values;
pub mod weight;

use std::time::Duration;

use tokio::time::{Instant, sleep};

pub use binary::{binary, last_release, release_before_last};
#[cfg(target_os = "linux")]
pub use clock::Clocks;
pub use cluster::Cluster;
pub use following::Following;
pub use http::Request;
#[allow(unused_imports, reason = "there may be no known issue")]
pub use known_issue::{expect_failure, expect_failure_at_times};
pub use load::Load;
pub use mangle::mangle;
pub use process::{Process, fails, run, shardwright, succeeds};
#[cfg(target_os = "linux")]
pub use shim::{DriveFault, RAFT_LOG, SHARES, Shim};
pub use site::Site;
pub use up::Up;
pub use values::{BUCKET, Value, Values, colliding, long_key};

pub const KIB: usize = 1 << 10;
pub const MIB: usize = 1 << 20;

/// Settings under which every read goes to the disks.
pub const UNCACHED: [(&str, usize); 2] = [("cache_bytes", 0), ("recent_bytes", 0)];

/// How long anything may take. It only turns a hang into a failure: these tests measure no times.
pub const PATIENCE: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(50);

/// Repeats `attempt` until it succeeds. Its error should say what is still in the way.
pub async fn eventually<T>(what: &str, attempt: impl AsyncFnMut() -> anyhow::Result<T>) -> T {
    let outcome = within(PATIENCE, attempt).await;
    outcome.unwrap_or_else(|error| panic!("gave up waiting for {what}: {error:#}"))
}

/// Like [`eventually`], but returns the last error once `limit` has passed.
pub async fn within<T>(
    limit: Duration,
    mut attempt: impl AsyncFnMut() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let deadline = Instant::now() + limit;
    loop {
        match attempt().await {
            Err(_) if Instant::now() <= deadline => sleep(POLL).await,
            outcome => return outcome,
        }
    }
}

/// The HTTP status with which a request was refused.
#[track_caller]
pub fn refusal<T>(result: shardwright_client::Result<T>) -> u16 {
    match result {
        Ok(_) => panic!("the request succeeded"),
        Err(error) => error.status().unwrap_or_else(|| panic!("not a refusal: {error}")),
    }
}
