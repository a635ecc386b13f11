//! Reading the rows that a record will need ahead of applying it, so that the one thread which decides
//! does not wait for them.
//!
//! Lanes keep what they read for their round. Before that, [`State::touch`] only fills the index's
//! caches of immutable files, so it may use any state, even for an entry that never commits. No answer
//! depends on which rows are named here.

use std::sync::Arc;

use bytes::Bytes;
use shardwright_api::Command;

use crate::model::index::{IndexError, Result, Row, View};
use crate::model::meta::ClusterMeta;
use crate::model::record::{Action, Record};
use crate::model::row_map::{self, RowMap};
use crate::model::rows::{self, ByKey, Value};
use crate::model::schedule::ExpiryTarget;
use crate::state::read::State;

/// For a value in many packs, only this many packs' rows are prefetched. The rest are adjacent in
/// the index.
const EXTENTS: usize = 16;
/// A lane stops reading for a job when it holds this much. A short delete can name a very long row.
const FOUND_BYTES: usize = 2 << 20;

/// A row that applying a record will read.
pub enum Lookup {
    /// The key of a value's row. If the value is replaced or moved, the rows of its packs are read
    /// too.
    Value(Vec<u8>),
    /// The key of any other row.
    Other(Vec<u8>),
}

/// What decides whether writes read the rows that they seldom need.
#[derive(Clone, Copy)]
pub struct Needs {
    has_tombstones: bool,
    forgotten_ms: u64,
}

impl Needs {
    /// Those of the writes that soon follow this state.
    pub fn of(meta: &ClusterMeta) -> Needs {
        Needs { has_tombstones: meta.tombstones > 0, forgotten_ms: meta.forgotten_ms }
    }
}

impl Record {
    /// The rows that applying this record is known to read. Range scans are not included.
    pub fn lookups(&self, needs: Needs) -> Vec<Lookup> {
        match self {
            Record::Batch(batch) => {
                batch.writes.iter().flat_map(|write| lookups(&write.action, needs)).collect()
            }
            Record::Expire(expiry) if expiry.rule.target != ExpiryTarget::Upload => {
                let row = |key| Lookup::Value(ByKey::Objects.start(&expiry.rule.bucket, key));
                expiry.keys.iter().map(|(key, _)| row(key)).collect()
            }
            _ => Vec::new(),
        }
    }
}

fn lookups(action: &Action, needs: Needs) -> impl Iterator<Item = Lookup> {
    let plain = action.command().map(Command::plain);
    let subject = match (action, plain) {
        (Action::Move { name, .. }, _) => Some(Lookup::Value(rows::value(name))),
        (_, Some(Command::Append { idempotency_key: Some(key), .. })) => {
            let key = shardwright_api::unseal(key).0;
            Some(Lookup::Other(rows::idempotency(rows::abridged(key).as_deref().unwrap_or(key))))
        }
        _ => plain.and_then(Command::key).map(|key| Lookup::Value(rows::object(key))),
    };
    let tombstone = match (&subject, plain) {
        (Some(Lookup::Value(row)), Some(Command::Put { .. })) if needs.has_tombstones => {
            Some(rows::tombstone(&rows::tombstone_name(row)))
        }
        _ => None,
    };
    let id = action.command().and_then(Command::id);
    let series = id.and_then(|id| id.series).map(rows::series);
    let late = id.filter(|id| id.sent.ms <= needs.forgotten_ms);
    let others = [tombstone, series, late.map(|id| rows::forgotten_writes(id.token))];
    subject.into_iter().chain(others.into_iter().flatten().map(Lookup::Other))
}

impl Lookup {
    /// Adds its rows to `found`, unless they are there, or that has grown too large.
    pub(crate) fn read(&self, view: &dyn View, found: &mut RowMap) -> Result<()> {
        let mut read = |key: &[u8]| {
            if found.bytes() > FOUND_BYTES || found.get(row_map::hash(key), key).is_some() {
                return Ok(None);
            }
            view.get(key).inspect(|row| found.insert(key, row.as_deref()))
        };
        let (Lookup::Value(key) | Lookup::Other(key)) = self;
        if let (Some(row), Lookup::Value(_)) = (read(key)?, self) {
            for extent in rows::decode::<Value>(&row)?.extents.iter().take(EXTENTS) {
                read(&rows::pack(extent.set, extent.pack))?;
            }
        }
        Ok(())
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
        lookup.read(&*self.view, &mut RowMap::default())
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
