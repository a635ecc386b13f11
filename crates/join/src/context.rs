//! What all of a process's tasks share, for as long as it runs.

use std::iter;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use shardwright_client::Client;
use shardwright_follower::Warnings;
use shardwright_playlist::place::Directory;

use crate::janitor::Janitor;
use crate::metrics::Metrics;

const MOST_QUICK_BYTES: u64 = 16 << 20;

/// What to join, and how.
#[derive(Clone)]
pub struct Options {
    /// Where the stream is published.
    pub output: Directory,
    /// The encoders' directories. A new stream begins with the first that is live.
    pub inputs: Vec<Directory>,
    /// All inputs cut the same frames into the same segments, with the same numbers and timestamps.
    pub is_epoch_locked: bool,
    /// A stream is ended when no input has moved for this long.
    pub end_after: Option<Duration>,
    /// How much is listed. By default it is the most that an input has listed.
    pub window: Option<Duration>,
    /// Copies that are no longer listed are left to an expiry rule, but for parts.
    pub keeps_segments: bool,
    /// The least target duration of a new playlist, in seconds.
    pub target_s: Option<u64>,
    /// The URL at which viewers find the output's bucket, with a slash at its end.
    pub public_url: Option<String>,
}

impl Options {
    /// The output, and then the inputs.
    pub(crate) fn directories(&self) -> impl Iterator<Item = &Directory> + Clone {
        iter::once(&self.output).chain(&self.inputs)
    }
}

pub struct Context {
    pub options: Options,
    /// For small requests, which soon leave a frozen server.
    pub quick: Client,
    /// For large ones.
    pub patient: Client,
    pub janitor: Janitor,
    pub metrics: Metrics,
    pub warnings: Warnings,
    /// What was stored up to this position may have been restored or mirrored.
    pub arrived_at: Arc<AtomicU64>,
}

impl Context {
    pub fn client_for(&self, bytes: u64) -> &Client {
        if bytes <= MOST_QUICK_BYTES { &self.quick } else { &self.patient }
    }

    pub fn new(options: Options, quick: Client, patient: Client) -> Context {
        Context {
            options,
            quick,
            patient,
            janitor: Janitor::default(),
            metrics: Metrics::new(),
            warnings: Warnings::default(),
            arrived_at: Arc::default(),
        }
    }
}
