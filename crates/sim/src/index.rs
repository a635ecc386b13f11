//! A wrapper that observes and checks the real index.
//!
//! Each server's index is wrapped, for two purposes. The [`Oracle`] is shown every change, and so
//! learns what was committed. And a plain map is kept beside the index, against which every row
//! that the server reads is checked.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use shardwright_core::lanes::Lanes;
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::index::{
    Change, Exported, IncomingTable, Index, KeyTest, Result, Row, Staged, TableInfo, View,
};
use shardwright_core::model::row_map::HashedRow;
use shardwright_core::model::rows;
use shardwright_node::{IndexDir, LsmDir};
use shardwright_store::IndexSizes;

use crate::check::Oracle;
use crate::rng::SimRng;

/// Every row of an index, at one moment.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Rows(pub BTreeMap<Bytes, Bytes>);

/// Sizes so small that a few dozen rows fill several levels, and overflow the caches.
pub fn random_sizes(rng: &mut SimRng) -> IndexSizes {
    IndexSizes {
        block_bytes: rng.pick(&[1, 200, 1000]),
        group_blocks: rng.pick(&[1, 3, 32]),
        table_bytes: rng.pick(&[300, 1000, 5000]),
        table_growth: 4,
        table_tombstones: rng.pick(&[3, 30]),
        level_bytes: rng.pick(&[100, 500]),
        level_ratio: rng.pick(&[2, 3, 8]),
        slack_bytes: rng.pick(&[100, 2000, 20_000]),
        max_fresh_runs: rng.pick(&[4, 24]),
        manifest_edits: rng.pick(&[2, 8, 512]),
        // Caches this small have one shard, however many cores the machine has.
        open_files: rng.pick(&[1, 4, 30]),
        section_cache_bytes: rng.pick(&[0, 2000, 60_000]),
        block_cache_bytes: rng.pick(&[0, 4000, 60_000]),
        filter_cache_bytes: rng.pick(&[0, 2000, 60_000]),
        has_threads: false,
        ..IndexSizes::default()
    }
}

/// Gives the servers of a set different lanes. Every third has only one, and is the oracle for the others,
/// since all checkpoints at one entry must have the same rows.
pub fn with_lanes(sizes: IndexSizes, server: usize, merge_lanes: usize) -> IndexSizes {
    let (lanes, job_bytes) = [(1, 0), (2, 0), (5, 60)][server % 3];
    IndexSizes { lanes, merge_lanes, job_bytes, ..sizes }
}

/// Where a server keeps its index.
pub struct ObservedDir {
    pub real: LsmDir,
    pub oracle: Arc<Mutex<Oracle>>,
}

impl ObservedDir {
    /// Checks every byte of the index, and that compaction comes to an end and changes no row.
    /// It is for a copy of a disk.
    pub fn verify(&self) -> Result<()> {
        let index = self.open()?;
        for step in 0.. {
            assert!(step < 10_000, "not settled: the index is compacted for ever");
            if !index.compact()? {
                break;
            }
        }
        index.scrub(u64::MAX)?;
        index.view().scan(b"", b"\xff").try_for_each(|row| row.map(drop))
    }

    fn observe(&self, real: Arc<dyn Index>, rows: Arc<Rows>) -> Arc<dyn Index> {
        if self.oracle.lock().is_forked {
            return real;
        }
        let expected = Arc::new(Mutex::new(rows));
        Arc::new(ObservedIndex { real, expected, oracle: self.oracle.clone() })
    }
}

impl IndexDir for ObservedDir {
    fn create(&self) -> Result<Arc<dyn Index>> {
        Ok(self.observe(self.real.create()?, Arc::default()))
    }

    /// An index must open exactly at a checkpoint, and its cluster metadata says at which.
    fn open(&self) -> Result<Arc<dyn Index>> {
        let real = self.real.open()?;
        let meta = real.view().get(rows::META)?.filter(|_| !self.oracle.lock().is_forked);
        let rows = meta.map(|meta| self.oracle.lock().checkpoint(&meta));
        Ok(self.observe(real, rows.unwrap_or_default()))
    }
}

#[derive(Clone)]
struct ObservedIndex {
    real: Arc<dyn Index>,
    expected: Arc<Mutex<Arc<Rows>>>,
    oracle: Arc<Mutex<Oracle>>,
}

impl Index for ObservedIndex {
    fn view(&self) -> Arc<dyn View> {
        Arc::new(CheckedView { real: self.real.view(), expected: self.expected.lock().clone() })
    }

    fn write_rows(&self, hashed: &[HashedRow]) {
        let owned = hashed.iter().map(|row| (row.key.into(), row.value.map(Vec::from)));
        let mut changes: Vec<Change> = owned.collect();
        changes.sort();
        self.oracle.lock().observe(&changes);
        let mut expected = self.expected.lock();
        let rows = &mut Arc::make_mut(&mut expected).0;
        for (key, value) in changes {
            match value {
                Some(value) => rows.insert(key.into(), value.into()),
                None => rows.remove(&key[..]),
            };
        }
        self.real.write_rows(hashed);
    }

    fn allow_dense_blocks(&self, keys: KeyTest) {
        self.real.allow_dense_blocks(keys);
    }

    fn lanes(&self) -> Lanes {
        self.real.lanes()
    }

    fn seal(&self) {
        self.oracle.lock().compare_checkpoint(&self.expected.lock());
        self.real.seal();
    }

    fn flush(&self) -> Result<bool> {
        self.real.flush()
    }

    fn flush_oldest(&self) -> Result<bool> {
        self.real.flush_oldest()
    }

    fn must_compact_first(&self) -> Result<bool> {
        self.real.must_compact_first()
    }

    fn compact(&self) -> Result<bool> {
        self.real.compact()
    }

    fn compact_thoroughly(&self) -> Result<bool> {
        self.real.compact_thoroughly()
    }

    fn remove_replaced(&self) -> Result<()> {
        self.real.remove_replaced()
    }

    fn export(&self) -> Result<Arc<dyn Exported>> {
        self.real.export()
    }

    fn stage(&self) -> Arc<dyn Staged> {
        Arc::new(ObservedReplacement { real: self.real.stage(), index: self.clone() })
    }

    fn discard_copies(&self) {
        self.real.discard_copies();
    }

    fn scrub(&self, bytes: u64) -> Result<()> {
        self.real.scrub(bytes)
    }

    fn disk_bytes(&self) -> u64 {
        self.real.disk_bytes()
    }

    fn stored_bytes(&self) -> u64 {
        self.real.stored_bytes()
    }
}

struct ObservedReplacement {
    real: Arc<dyn Staged>,
    index: ObservedIndex,
}

impl Staged for ObservedReplacement {
    fn held(&self) -> Option<(ServerId, u64)> {
        self.real.held()
    }

    fn plan(&self, source: ServerId, tables: &[TableInfo]) -> Vec<usize> {
        self.real.plan(source, tables)
    }

    fn receive(&self, source: ServerId, table: &TableInfo) -> Result<Box<dyn IncomingTable>> {
        self.real.receive(source, table)
    }

    fn view(&self) -> Result<Arc<dyn View>> {
        self.real.view()
    }

    /// The copied tables must add up to the very rows that their source had at that checkpoint.
    fn install(&self) -> Result<()> {
        let ObservedReplacement { real, index } = self;
        let rows = Arc::new(Rows(real.view()?.scan(b"", b"\xff").collect::<Result<_>>()?));
        // Tell the oracle first, since an install that fails may have reached the disk.
        index.oracle.lock().observe_snapshot(&rows);
        real.install()?;
        *index.expected.lock() = rows;
        Ok(())
    }
}

/// A view that may fail, but never gives a wrong answer.
struct CheckedView {
    real: Arc<dyn View>,
    expected: Arc<Rows>,
}

impl CheckedView {
    fn check(&self, key: &[u8], found: Option<Bytes>) -> Result<Option<Bytes>> {
        let expected = self.expected.0.get(key);
        assert!(found.as_ref() == expected, "wrong row: {key:?} has {found:?}, not {expected:?}");
        Ok(found)
    }
}

impl View for CheckedView {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        self.check(key, self.real.get(key)?)
    }

    fn get_cached(&self, key: &[u8]) -> Result<Option<Bytes>> {
        self.check(key, self.real.get_cached(key)?)
    }

    fn scan(&self, from: &[u8], to: &[u8]) -> Box<dyn Iterator<Item = Result<Row>> + '_> {
        let mut found = self.real.scan(from, to);
        let mut expected =
            self.expected.0.range::<[u8], _>((Included(from), Excluded(to.max(from))));
        Box::new(std::iter::from_fn(move || {
            let next = found.next().transpose();
            if let Ok(row) = &next {
                let row = row.as_ref().map(|(key, value)| (key, value));
                let expected = expected.next();
                assert!(row == expected, "wrong row: a scan found {row:?}, not {expected:?}");
            }
            next.transpose()
        }))
    }
}
