//! An index that lives in memory.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use shardwright_core::lanes::Lanes;
use shardwright_core::model::index::{Exported, Index, Result, Row, Staged, View};
use shardwright_core::model::row_map::HashedRow;

thread_local! {
    /// The bytes of the rows that this test's scans have yielded.
    pub static SCANNED_BYTES: Cell<usize> = const { Cell::new(0) };
    /// And their number.
    pub static SCANNED_ROWS: Cell<usize> = const { Cell::new(0) };
}

#[derive(Clone, Default)]
struct Rows(BTreeMap<Vec<u8>, Bytes>);

impl View for Rows {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        Ok(self.0.get(key).cloned())
    }

    fn scan(&self, from: &[u8], to: &[u8]) -> Box<dyn Iterator<Item = Result<Row>> + '_> {
        let rows = self.0.range(from.to_vec()..to.to_vec());
        let rows = rows.inspect(|(_, value)| SCANNED_BYTES.set(SCANNED_BYTES.get() + value.len()));
        let rows = rows.inspect(|_| SCANNED_ROWS.set(SCANNED_ROWS.get() + 1));
        Box::new(rows.map(|(key, value)| Ok((key.clone().into(), value.clone()))))
    }
}

#[derive(Default)]
pub struct MemoryIndex(Mutex<Arc<Rows>>, Option<Lanes>);

impl MemoryIndex {
    #[allow(dead_code, reason = "not every program that has this file uses it")]
    pub fn with_lanes(lanes: Lanes) -> MemoryIndex {
        MemoryIndex(Mutex::default(), Some(lanes))
    }
}

impl Index for MemoryIndex {
    fn view(&self) -> Arc<dyn View> {
        self.0.lock().unwrap().clone()
    }

    fn write_rows(&self, changes: &[HashedRow]) {
        let mut rows = self.0.lock().unwrap();
        for &HashedRow { key, value, .. } in changes {
            match value {
                Some(value) => Arc::make_mut(&mut rows).0.insert(key.into(), value.to_vec().into()),
                None => Arc::make_mut(&mut rows).0.remove(key),
            };
        }
    }

    fn lanes(&self) -> Lanes {
        self.1.clone().unwrap_or(Lanes::ONE)
    }

    fn seal(&self) {}

    fn flush(&self) -> Result<bool> {
        Ok(true)
    }

    fn must_compact_first(&self) -> Result<bool> {
        Ok(false)
    }

    fn compact(&self) -> Result<bool> {
        Ok(false)
    }

    fn remove_replaced(&self) -> Result<()> {
        Ok(())
    }

    fn export(&self) -> Result<Arc<dyn Exported>> {
        unreachable!("the state machine never exports")
    }

    fn stage(&self) -> Arc<dyn Staged> {
        unreachable!("the state machine never stages")
    }

    fn discard_copies(&self) {}

    fn scrub(&self, _: u64) -> Result<()> {
        Ok(())
    }

    fn stored_bytes(&self) -> u64 {
        0
    }

    fn disk_bytes(&self) -> u64 {
        0
    }
}
