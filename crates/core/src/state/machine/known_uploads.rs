//! Finding the first pending uploads of a bucket without passing the same deleted rows again.
//!
//! Deleting a bucket must find its uploads, on the thread that applies the log. Any number of deleted
//! rows may lie between them, and a bucket's admin may ask again and again. So the machine remembers
//! how far it has scanned, and what it found. This is only a cache: the answer is that of a full scan.

use std::collections::{BTreeSet, VecDeque};

use crate::model::index::{Result, View};
use crate::model::rows::{self, ByKey};

/// More buckets than one key can be limited to.
const MOST_BUCKETS: usize = 40;
/// The rows that are remembered for one bucket. A part of the table is scanned again only after
/// hundreds of new uploads have pushed it out.
const MOST_ROWS: usize = 1536;

/// The buckets that were asked about, the latest last.
#[derive(Default)]
pub(super) struct KnownUploads(VecDeque<Scanned>);

struct Scanned {
    bucket: String,
    /// Every pending upload of the bucket whose row is before this is in `rows`.
    up_to: Vec<u8>,
    /// Some of these may have ended since.
    rows: BTreeSet<Vec<u8>>,
}

impl KnownUploads {
    /// This must be called for every upload that begins.
    pub(super) fn note_begun(&mut self, bucket: &str, row: &[u8]) {
        let Some(known) = self.0.iter_mut().find(|known| known.bucket == bucket) else { return };
        if *row < *known.up_to {
            known.rows.insert(row.into());
        }
        if known.rows.len() > MOST_ROWS {
            known.up_to = known.rows.pop_last().expect("there are many");
        }
    }

    /// The rows of a bucket's first `count` pending uploads, in order.
    pub(super) fn first(
        &mut self,
        view: &dyn View,
        bucket: &str,
        count: usize,
    ) -> Result<Vec<Vec<u8>>> {
        let start = ByKey::Uploads.start(bucket, "");
        let end = rows::after_all(&start);
        let at = self.0.iter().position(|known| known.bucket == bucket);
        let unknown = || Scanned { bucket: bucket.into(), up_to: start, rows: BTreeSet::new() };
        let mut known = at.and_then(|at| self.0.remove(at)).unwrap_or_else(unknown);

        for row in std::mem::take(&mut known.rows) {
            if view.get(&row)?.is_some() {
                known.rows.insert(row);
            }
        }
        let mut scan = None;
        while known.rows.len() < count && known.up_to < end {
            match scan.get_or_insert_with(|| view.scan(&known.up_to, &end)).next().transpose()? {
                Some((row, _)) => {
                    known.up_to = [&row[..], &[0]].concat();
                    known.rows.insert(row.into());
                }
                None => known.up_to.clone_from(&end),
            }
        }
        let first = known.rows.iter().take(count).cloned().collect();
        self.0.push_back(known);
        self.0.drain(..self.0.len().saturating_sub(MOST_BUCKETS));
        Ok(first)
    }
}
