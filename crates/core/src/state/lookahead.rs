//! Prefetching the rows that a record will need, so that applying it does not wait for the disk.
//!
//! Prefetching only fills the index's caches of immutable files. So it may use any state, even for
//! an entry that never commits, and no answer depends on it.

use std::sync::Arc;

use bytes::Bytes;
use shardwright_api::Command;

use crate::model::index::{IndexError, Result, Row, View};
use crate::model::record::{Action, Record};
use crate::model::rows::{self, ByKey};
use crate::model::schedule::ExpiryTarget;
use crate::state::read::State;

/// For a value in many packs, only this many packs' rows are prefetched. The rest are adjacent in
/// the index.
const EXTENTS: usize = 16;

/// A row that applying a record will read.
pub enum Lookup {
    /// The key of a value's row. If the value is replaced or moved, the rows of its packs are read
    /// too.
    Value(Vec<u8>),
    /// The key of any other row.
    Other(Vec<u8>),
}

impl Record {
    /// The rows that applying this record is known to read. Range scans are not included.
    pub fn lookups(&self) -> Vec<Lookup> {
        match self {
            Record::Batch(batch) => {
                batch.writes.iter().filter_map(|write| lookup(&write.action)).collect()
            }
            Record::Expire(expiry) if expiry.rule.target != ExpiryTarget::Upload => {
                let row = |key| Lookup::Value(ByKey::Objects.start(&expiry.rule.bucket, key));
                expiry.keys.iter().map(|(key, _)| row(key)).collect()
            }
            _ => Vec::new(),
        }
    }
}

fn lookup(action: &Action) -> Option<Lookup> {
    match action {
        Action::Client(command) => match command.plain() {
            Command::Put { key, .. }
            | Command::Delete { key, .. }
            | Command::Multipart { key, .. } => Some(Lookup::Value(rows::object(key))),
            Command::Append { idempotency_key: Some(key), .. } => {
                Some(Lookup::Other(rows::idempotency(shardwright_api::unseal(key).0)))
            }
            _ => None,
        },
        Action::Move { name, .. } => Some(Lookup::Value(rows::value(name))),
        _ => None,
    }
}

impl State {
    /// The same state, in which a read that would need the disk fails with
    /// [`IndexError::Uncached`].
    pub fn cached(&self) -> State {
        State { meta: self.meta.clone(), view: Arc::new(Cached(self.view.clone())) }
    }

    /// Reads what applying a write will read, and so leaves it in the caches.
    pub fn touch(&self, lookup: &Lookup) -> Result<()> {
        match lookup {
            Lookup::Other(row) => self.view.get(row).map(drop),
            Lookup::Value(row) => {
                let extents = self.get(row)?.map(|value| value.extents).unwrap_or_default();
                let packs = extents.iter().map(|extent| rows::pack(extent.set, extent.pack));
                packs.take(EXTENTS).try_for_each(|row| self.view.get(&row).map(drop))
            }
        }
    }
}

struct Cached(Arc<dyn View>);

impl View for Cached {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        self.0.get_cached(key)
    }

    fn scan(&self, _: &[u8], _: &[u8]) -> Box<dyn Iterator<Item = Result<Row>> + '_> {
        Box::new(std::iter::once(Err(IndexError::Uncached)))
    }
}
