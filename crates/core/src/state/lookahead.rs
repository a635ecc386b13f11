//! Reading the index without waiting for the disk, and filling its caches so that this succeeds.
//!
//! Nothing that is read ahead is kept, apart from what the caches keep of files that never change. So
//! it may be read from any state, for an entry that never commits, and no answer depends on it.

use std::sync::Arc;

use bytes::Bytes;
use shardwright_api::Command;

use crate::model::index::{IndexError, Result, Row, View};
use crate::model::record::{Action, Record};
use crate::model::rows::{self, ByKey};
use crate::model::schedule::ExpiryTarget;
use crate::state::read::State;

/// Of a value in many packs, only the first few have their rows read ahead. The rest lie beside them.
const EXTENTS: usize = 16;

/// A row that applying a record will read.
pub enum Lookup {
    /// A value's. If it is replaced or moved, the rows of its packs are read too.
    Value(Vec<u8>),
    /// Any other.
    Other(Vec<u8>),
}

impl Record {
    /// The rows that applying it is known to read. What it scans is left out.
    pub fn lookups(&self) -> Vec<Lookup> {
        match self {
            Record::Batch(batch) => {
                batch.writes.iter().filter_map(|write| lookup(&write.action)).collect()
            }
            Record::Expire(expiry) if expiry.rule.target == ExpiryTarget::Object => {
                let row = |key| Lookup::Value(ByKey::Objects.start(&expiry.rule.bucket, key));
                expiry.keys.iter().map(|(key, _)| row(key)).collect()
            }
            _ => Vec::new(),
        }
    }
}

fn lookup(action: &Action) -> Option<Lookup> {
    match action {
        Action::Client(
            Command::Put { key, .. } | Command::Delete { key, .. } | Command::Multipart { key, .. },
        ) => Some(Lookup::Value(rows::object(key))),
        Action::Client(Command::Append { idempotency_key: Some(key), .. }) => {
            Some(Lookup::Other(rows::idempotency(key)))
        }
        Action::Move { name, .. } => Some(Lookup::Value(rows::value(name))),
        _ => None,
    }
}

impl State {
    /// The same state, in which a read that would need the disk fails with [`IndexError::Uncached`].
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
