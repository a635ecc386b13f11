//! Finding what has expired, without an index by time and without reading a bucket over and over.
//!
//! The keys under a rule are divided into *runs* of about a page. Of each, only this is remembered:
//! when to read it again. That is when its oldest object ends, or when one written just after the
//! reading would, whichever is sooner. So writes do no work for expiry, a run in which nothing ends
//! is read once in a lifetime, and a hundred million keys take a few megabytes.
//!
//! None of this is replicated, and none of it has to be right: it only makes proposals.

use std::collections::BTreeMap;

use shardwright_api::{Lifetime, Pending};

use crate::catalog::Catalog;
use crate::index::Result;
use crate::query::State;
use crate::record::{Expiry, Mortal};
use crate::rows::{self, ByKey, Value};

/// The rows of a run, when it is read.
const RUN_ROWS: usize = 1024;
/// The most runs that one step reads.
const STEP_RUNS: usize = 32;
/// A record is full at any of these, so that it is quick to send and to apply.
const RECORD_KEYS: usize = 2048;
pub(crate) const RECORD_EXTENTS: usize = 4096;
const RECORD_BYTES: usize = 128 << 10;
/// If keys are in no order of age, something in every run is always about to end. So a run is read
/// at most this often in a lifetime, and an object may stay for that much longer.
const READS_PER_LIFETIME: u64 = 10;
const LEAST_REST_MS: u64 = 500;

/// What one rule says of one bucket's objects, or of its uploads.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Duty {
    bucket: String,
    prefix: String,
    mortal: Mortal,
    lifetime: Lifetime,
}

impl Duty {
    /// All that are in force.
    pub fn all(catalog: &Catalog) -> impl Iterator<Item = Duty> {
        catalog.configs.iter().flat_map(|(bucket, config)| {
            config.lifecycle.iter().filter(|rule| rule.is_enabled).flat_map(|rule| {
                [Mortal::Object, Mortal::Upload].into_iter().filter_map(|mortal| {
                    let (bucket, prefix) = (bucket.clone(), rule.prefix.clone());
                    Some(Duty { bucket, prefix, mortal, lifetime: mortal.lifetime(rule)? })
                })
            })
        })
    }

    /// The bucket.
    pub fn bucket(&self) -> &str {
        &self.bucket
    }

    fn table(&self) -> ByKey {
        match self.mortal {
            Mortal::Object => ByKey::Objects,
            Mortal::Upload => ByKey::Uploads,
        }
    }

    /// What all its rows start with.
    fn start(&self) -> Vec<u8> {
        self.table().start(&self.bucket, &self.prefix)
    }

    fn life_in(&self, row: &[u8]) -> Result<Life> {
        let (start_ms, number, extents) = match self.mortal {
            Mortal::Object => {
                let Value { info, extents, .. } = rows::decode(row)?;
                (info.modified_ms, info.position, extents.len())
            }
            Mortal::Upload => {
                let Pending { begun_ms, upload, .. } = rows::decode(row)?;
                (begun_ms, upload, 0)
            }
        };
        Ok(Life { end_ms: self.lifetime.end_ms(start_ms), number, extents })
    }

    fn rest_ms(&self) -> u64 {
        match self.lifetime {
            Lifetime::Seconds(_) => LEAST_REST_MS.max(self.lifetime.end_ms(0) / READS_PER_LIFETIME),
            // These end together, at a midnight.
            Lifetime::Days(_) | Lifetime::Until(_) => LEAST_REST_MS,
        }
    }
}

/// What a row says of an object or an upload.
struct Life {
    end_ms: u64,
    /// What tells it from others of its key.
    number: u64,
    /// How many extents the record that ends it will free. Parts are left to later records.
    extents: usize,
}

/// When to look at which of a duty's keys.
pub struct Schedule {
    duty: Duty,
    /// The first row of each run, and when to read it. A run reaches to the next.
    runs: BTreeMap<Vec<u8>, u64>,
    /// Where the last reading stopped. Runs take turns, so that none is starved.
    cursor: Vec<u8>,
    /// No run is due before this.
    idle_until_ms: u64,
    read_rows: u64,
}

impl Schedule {
    /// One that knows nothing yet, and so will read every key.
    pub fn new(duty: Duty) -> Schedule {
        let first = duty.start();
        let due_ms = if let Lifetime::Until(end_ms) = duty.lifetime { end_ms } else { 0 };
        let runs = [(first, due_ms)].into();
        Schedule { duty, runs, cursor: Vec::new(), idle_until_ms: due_ms, read_rows: 0 }
    }

    /// Whether a step may have something to do.
    pub fn is_due(&self, now_ms: u64) -> bool {
        self.idle_until_ms <= now_ms
    }

    /// How many rows it has read in all.
    pub fn read_rows(&self) -> u64 {
        self.read_rows
    }

    /// Reads a bounded number of the runs that are due, in a state that is about as new as `now_ms`.
    /// It counts on what it returns being applied.
    pub fn step(&mut self, state: &State, now_ms: u64, nonce: u64) -> Result<Option<Expiry>> {
        let mut found = Found::default();
        for _ in 0..STEP_RUNS {
            let Some(start) = self.next_due(now_ms) else { break };
            self.read(state, start, now_ms, &mut found)?;
            if found.is_full() {
                break;
            }
        }
        let (bucket, keys) = (self.duty.bucket.clone(), found.keys);
        let (time_ms, mortal) = (now_ms, self.duty.mortal);
        Ok((!keys.is_empty()).then_some(Expiry { nonce, time_ms, bucket, mortal, keys }))
    }

    fn next_due(&mut self, now_ms: u64) -> Option<Vec<u8>> {
        let mut runs = self.runs.range(self.cursor.clone()..).chain(&self.runs);
        let due = runs.find(|&(_, &due_ms)| due_ms <= now_ms).map(|(start, _)| start.clone());
        if due.is_none() {
            self.idle_until_ms = self.runs.values().copied().min().unwrap_or(0);
        }
        due
    }

    /// Reads a page from the start of a run, wherever that ends. So runs that have grown are split,
    /// and those that have shrunk are joined.
    fn read(
        &mut self,
        state: &State,
        start: Vec<u8>,
        now_ms: u64,
        found: &mut Found,
    ) -> Result<()> {
        let duty = &self.duty;
        let end = rows::after_all(&duty.start());
        let (mut due_ms, mut unread) = (duty.lifetime.end_ms(now_ms), None);
        for (count, row) in state.view.scan(&start, &end).enumerate() {
            let (key, row) = row?;
            if count == RUN_ROWS || found.is_full() {
                unread = Some(key.to_vec());
                break;
            }
            self.read_rows += 1;
            let life = duty.life_in(&row)?;
            if life.end_ms <= now_ms {
                found.push(duty.table().key_in(&duty.bucket, &key)?, &life);
            } else {
                due_ms = due_ms.min(life.end_ms);
            }
        }
        self.cursor = unread.clone().unwrap_or(end);
        let covered = self.runs.extract_if(start.clone()..self.cursor.clone(), |_, _| true).last();
        if let (Some(unread), Some((_, was_due_ms))) = (unread, covered) {
            self.runs.entry(unread).or_insert(was_due_ms);
        }
        self.runs.insert(start, due_ms.max(now_ms.saturating_add(self.duty.rest_ms())));
        Ok(())
    }
}

#[derive(Default)]
struct Found {
    keys: Vec<(String, u64)>,
    bytes: usize,
    extents: usize,
}

impl Found {
    fn push(&mut self, key: String, life: &Life) {
        self.extents += life.extents;
        self.bytes += key.len();
        self.keys.push((key, life.number));
    }

    fn is_full(&self) -> bool {
        self.keys.len() >= RECORD_KEYS
            || self.bytes >= RECORD_BYTES
            || self.extents >= RECORD_EXTENTS
    }
}
