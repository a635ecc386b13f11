//! The metrics of redundant encoders: when each last wrote through this server, and how often it won.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use prometheus::{GaugeVec, IntCounterVec, Opts, Registry};
use shardwright_api::{TokenSerial, token_id};

use super::requests::registered;

/// Beyond this many, the input that has been silent for longest loses its series.
const MOST_INPUTS: usize = 4096;

/// What became of an encoder's write.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Outcome {
    /// Its value was stored.
    Won,
    /// The key has another value.
    Duplicate,
    /// Its playlist was stored after an edit, so that it does not go back.
    Merged,
    /// Its delete took effect.
    Deleted,
    /// Its delete left the key to the other encoders.
    Kept,
    /// It has used a name again.
    Refused,
}

const OUTCOMES: [&str; Outcome::Refused as usize + 1] =
    ["won", "duplicate", "merged", "deleted", "kept", "refused"];

impl Outcome {
    pub fn name(self) -> &'static str {
        OUTCOMES[self as usize]
    }
}

pub struct Inputs {
    writes: IntCounterVec,
    last_write: GaugeVec,
    /// When each was last heard, and its bucket.
    known: Mutex<BTreeMap<TokenSerial, (u64, String)>>,
}

impl Inputs {
    pub fn new(registry: &Registry) -> Inputs {
        let writes = Opts::new("ingest_writes_total", "Redundant encoders' writes, by outcome.");
        let help = "When a redundant encoder last wrote through this server.";
        let last_write = Opts::new("ingest_last_write_timestamp_seconds", help);
        Inputs {
            writes: registered(
                registry,
                IntCounterVec::new(writes, &["bucket", "input", "outcome"]),
            ),
            last_write: registered(registry, GaugeVec::new(last_write, &["bucket", "input"])),
            known: Mutex::default(),
        }
    }

    pub fn count(&self, input: TokenSerial, bucket: &str, outcome: Outcome, now_ms: u64) {
        let (id, mut known) = (token_id(input), self.known.lock());
        known.insert(input, (now_ms, bucket.into()));
        self.last_write.with_label_values(&[bucket, &id]).set(now_ms as f64 / 1e3);
        // An input that never wins must show that too.
        self.writes.with_label_values(&[bucket, &id, Outcome::Won.name()]);
        self.writes.with_label_values(&[bucket, &id, outcome.name()]).inc();
        if known.len() > MOST_INPUTS
            && let Some((&oldest, (_, bucket))) = known.iter().min_by_key(|(_, (at_ms, _))| at_ms)
        {
            let id = token_id(oldest);
            _ = self.last_write.remove_label_values(&[bucket, &id]);
            OUTCOMES.iter().for_each(|&it| _ = self.writes.remove_label_values(&[bucket, &id, it]));
            known.remove(&oldest);
        }
    }
}
