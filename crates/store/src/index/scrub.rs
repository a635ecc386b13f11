//! The scrub reads the tables back, a few at a time, to find corruption.
//!
//! A round goes through the runs from the bottom up, and through each run by key. It skips the
//! tables that were written after it began, so it ends however fast new ones come. Its position is
//! saved in the manifest now and then, because a round of a large index outlasts many restarts.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::builder::RunBuilder;
use super::run::Run;
use super::shared::Shared;
use super::tree::Tree;
use crate::{Result, StoreError};

/// The position is saved after this many tables' worth of bytes.
const TABLES_BETWEEN_SAVES: u64 = 4;

/// A position in a round. The default is the start of a new one.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// The round leaves out the tables from this id on.
    end_id: Option<u64>,
    /// How many runs are done.
    run: usize,
    /// The keys before this are done in the next run.
    from: Bytes,
}

pub struct Scrubber {
    cursor: Cursor,
    unsaved_bytes: u64,
}

impl Scrubber {
    pub fn resume(tree: &Tree) -> Scrubber {
        Scrubber { cursor: tree.scrubbed.clone(), unsaved_bytes: 0 }
    }

    /// Checks about `bytes`, and stops at the end of a round. With enough for the whole index, it
    /// checks the whole index.
    pub fn step(&mut self, shared: &Shared, bytes: u64) -> Result<()> {
        shared.check_manifest()?;
        let tree = shared.basis()?.tree;
        if bytes >= tree.totals().file_bytes {
            self.cursor = Cursor::default();
        }
        match self.advance(&tree, bytes)? {
            Some(checked_bytes) => self.unsaved_bytes += checked_bytes,
            None => *self = Scrubber { cursor: Cursor::default(), unsaved_bytes: 0 },
        }
        drop(tree);
        if self.unsaved_bytes < TABLES_BETWEEN_SAVES * shared.table_dir.sizes.table_bytes {
            return Ok(());
        }
        self.unsaved_bytes = 0;
        let place = |tree: &mut Tree, _| tree.scrubbed = self.cursor.clone();
        match shared.commit(None, &mut RunBuilder::new(&shared.table_dir), place, |_| ()) {
            Err(StoreError::Full) => Ok(()),
            outcome => outcome,
        }
    }

    /// Returns how much it has checked, unless the round has ended.
    fn advance(&mut self, tree: &Tree, bytes: u64) -> Result<Option<u64>> {
        let Cursor { end_id, run: done_runs, from } = &mut self.cursor;
        let end_id = *end_id.get_or_insert(tree.manifest.next_id);
        let mut checked_bytes = 0;
        for run in runs(tree).skip(*done_runs) {
            for table in run.tables_from(from).iter().filter(|table| table.id() < end_id) {
                for group in table.scrub(from.clone())? {
                    let (last_key, group_bytes) = group?;
                    *from = [&last_key[..], &[0]].concat().into();
                    checked_bytes += group_bytes;
                    if checked_bytes >= bytes {
                        return Ok(Some(checked_bytes));
                    }
                }
            }
            *done_runs += 1;
            from.clear();
        }
        Ok(None)
    }
}

/// The runs in the order in which they are scrubbed. When older fresh runs are compacted, a newer
/// one moves earlier in this order, and may be skipped until the next round.
fn runs(tree: &Tree) -> impl Iterator<Item = &Run> {
    [&tree.inventory].into_iter().chain(tree.runs().rev())
}
