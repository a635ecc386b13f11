//! The oracle: it learns what has been committed by observing every server's index as entries are
//! applied.
//!
//! Clients could not reconstruct the order themselves, because log lines are trimmed and a
//! partitioned server answers nobody. The oracle also catches servers that disagree.

use std::collections::BTreeMap;
use std::sync::Arc;

use shardwright_api::{Key, Layout, Op, Position, UploadId};
use shardwright_core::model::ids::PackId;
use shardwright_core::model::index::Change;
use shardwright_core::model::meta::ClusterMeta;
use shardwright_core::model::rows::{self, Extent, Usage};

use super::expiries::Ages;
use super::model::Contents;
use crate::index::Rows;
use crate::trace::count;

#[derive(Default)]
pub struct Oracle {
    pub order: Vec<Op>,
    /// The model's contents at the furthest position that any server has applied.
    pub contents: Contents,
    /// Where the value of each position is now.
    pub extents: BTreeMap<Position, Vec<Extent>>,
    /// How many bytes of values each pack was made with, dead ones included. The audit of
    /// durability confirms it, since the rest of the pack must be its table of contents.
    pub value_bytes: BTreeMap<PackId, u32>,
    /// Where each part is now, or last was.
    parts: BTreeMap<(UploadId, u16), Vec<Extent>>,
    /// Whether any server has shown a part with bytes in it, even one that lags.
    has_uploads: bool,
    /// The object that each completed upload became.
    layouts: BTreeMap<UploadId, (Position, Layout)>,
    /// A bucket and a prefix that a lifecycle rule may cover.
    pub expiring: Option<Key>,
    /// Whether clients also use the [archive](super::archive), whose old versions may expire.
    pub has_archive: bool,
    /// The true times by which that rule's deletes are judged.
    pub ages: Ages,
    /// The run has gone beyond the fault bound on purpose, so servers may disagree from now on.
    pub is_forked: bool,
    /// How much history the servers must keep, given their settings and the disks that they have had.
    pub least_history_bytes: u64,
    /// The cap on history has removed no line from this position on.
    pub forgotten_before: Position,
    /// The size of each row of history as it was first written, by its last position.
    history_rows: BTreeMap<Position, u64>,
    /// The rows that the running server has changed in this round of applying.
    round: Vec<Change>,
    /// The furthest that any server has applied.
    frontier: u64,
    /// The last position at the frontier.
    published: Position,
    /// The whole index, at each Raft entry where some server took a checkpoint.
    checkpoints: BTreeMap<u64, Arc<Rows>>,
}

impl Oracle {
    /// Sees a server change rows of its index. Its history is checked at once, however the round ends.
    pub fn observe(&mut self, changes: &[Change]) {
        if self.is_forked {
            return;
        }
        for (key, row) in changes {
            if let ([b'm', ..], Some(row)) = (&key[..], row) {
                let part: rows::Value = rows::decode(row).expect("a part's row");
                self.has_uploads |= !part.extents.is_empty();
            }
            if let ([b'h', last @ ..], Some(row)) = (&key[..], row) {
                let last = Position(u64::from_be_bytes(last.try_into().expect("a position")));
                let ops: Vec<Op> = rows::decode(row).expect("a row of history");
                self.history_rows.entry(last).or_insert(row.len() as u64);
                (last + 1 - ops.len() as u64)
                    .onwards()
                    .zip(ops)
                    .for_each(|(at, op)| self.extend(at, op));
            }
        }
        self.round.extend_from_slice(changes);
    }

    /// The extents of all parts, in the order of their uploads and numbers.
    #[cfg(all(test, feature = "flaws"))]
    pub fn extents_of_parts(&self) -> Vec<Extent> {
        self.parts.values().flatten().copied().collect()
    }

    /// Sees a server install a snapshot, which outdates all that it wrote earlier in the round.
    pub fn observe_snapshot(&mut self, index: &Arc<Rows>) {
        self.round.clear();
        self.compare_checkpoint(index);
    }

    /// Ends a server's round of applying, with the cluster metadata that it has published.
    ///
    /// The locations of values are learned only from a round that gets further than any before it.
    /// A lagging server may show a location that no other did, since a round shows only each row's
    /// final value. A server that stops instead of publishing still shows old metadata, and so
    /// counts as lagging.
    pub fn end_round(&mut self, meta: Option<&ClusterMeta>) {
        let round = std::mem::take(&mut self.round);
        let Some(meta) = meta.filter(|meta| meta.applied > self.frontier && !self.is_forked) else {
            return;
        };
        for position in (self.published.0 + 1..=meta.position.0).map(Position) {
            self.contents.apply(position, &self.order[position.0 as usize - 1]);
        }
        round.iter().for_each(|(key, row)| self.learn(key, row.as_deref()));
        (self.frontier, self.published) = (meta.applied, meta.position);
        self.check_history(meta);
    }

    /// A row of history that no client has trimmed may go only if it does not fit under the cap.
    fn check_history(&mut self, meta: &ClusterMeta) {
        let from = meta.retained.history_from;
        if from > self.contents.trimmed_before.max(self.forgotten_before).max(Position(1)) {
            let rows = self.history_rows.range(from - 1..=meta.position);
            let bytes: u64 = rows.map(|(_, bytes)| bytes).sum();
            let least_bytes = self.least_history_bytes;
            assert!(bytes > least_bytes, "forgotten: {bytes} bytes of history were too many");
            self.forgotten_before = from;
        }
    }

    /// The keys are described in [`rows`].
    fn learn(&mut self, key: &[u8], row: Option<&[u8]>) {
        match (key, row) {
            ([b'a' | b'o' | b'O', ..], Some(row)) => {
                let value: rows::Value = rows::decode(row).expect("a value's row");
                if let Some(layout) = value.layout {
                    let upload = layout.upload;
                    self.layouts.insert(upload, (value.info.position, *layout));
                    return self.assemble(upload);
                }
                let known = self.extents.entry(value.info.position).or_default();
                let before = std::mem::replace(known, value.extents);
                for (from, to) in before.iter().zip(known).filter(|(from, to)| from != to) {
                    count(match (from.set == to.set, before.len()) {
                        (true, _) => "check: values moved by compaction",
                        (false, 1) => "check: values moved to another set",
                        (false, _) => "check: parts of large values moved to another set",
                    });
                }
            }
            ([b'm', upload @ .., high, low], Some(row)) => {
                let upload = UploadId::from_be_bytes(upload.try_into().expect("an upload's id"));
                let part = rows::decode(row).expect("a part's row");
                self.observe_part(upload, u16::from_be_bytes([*high, *low]), part);
            }
            ([b'p', _, _, id @ ..], Some(row)) => {
                let pack: rows::Pack = rows::decode(row).expect("a pack's row");
                let id = PackId::from_bytes(id.try_into().expect("a pack's id"));
                if !self.value_bytes.contains_key(&id) && pack.is_volume {
                    count("check: volumes written");
                }
                self.value_bytes.entry(id).or_insert(pack.value_bytes);
            }
            _ => {}
        }
    }

    pub fn has_uploads(&self) -> bool {
        self.has_uploads
    }

    fn observe_part(&mut self, upload: UploadId, number: u16, part: rows::Value) {
        if self.parts.get(&(upload, number)) != Some(&part.extents) {
            if self.layouts.contains_key(&upload) {
                count("check: parts moved after their completion");
            }
            let is_moved = self.parts.insert((upload, number), part.extents).is_some();
            if is_moved && upload > UploadId::MAX / 2 {
                count("check: values moved while they waited for part GC");
            }
            self.assemble(upload);
        }
    }

    /// Sets a multipart object's extents to those of its parts. Empty parts have none.
    fn assemble(&mut self, upload: UploadId) {
        let Some((position, layout)) = self.layouts.get(&upload) else { return };
        let parts = layout.parts().filter(|(_, range)| !range.is_empty());
        let extents = parts.filter_map(|(number, _)| self.parts.get(&(upload, number))).flatten();
        self.extents.insert(*position, extents.copied().collect());
    }

    fn extend(&mut self, position: Position, op: Op) {
        if let Some(first) = self.order.get(position.0 as usize - 1) {
            assert!(*first == op, "two orders: position {position} is both {first:?} and {op:?}");
        } else {
            assert!(position.0 as usize == self.order.len() + 1, "two orders: a gap at {position}");
            self.order.push(op);
        }
    }

    /// The rows of the checkpoint that has this cluster metadata.
    pub fn checkpoint(&self, meta: &[u8]) -> Arc<Rows> {
        let applied = ClusterMeta::decode(meta).expect("the cluster metadata").applied;
        let rows = self.checkpoints.get(&applied).cloned();
        rows.unwrap_or_else(|| panic!("wrong row: nobody took a checkpoint at entry {applied}"))
    }

    /// Sees a server take a checkpoint.
    pub fn compare_checkpoint(&mut self, index: &Arc<Rows>) {
        let Some(meta) = index.0.get(rows::META).filter(|_| !self.is_forked) else { return };
        let ClusterMeta { applied, position, .. } =
            ClusterMeta::decode(meta).expect("the cluster metadata");
        if !self.checkpoints.contains_key(&applied) {
            self.check_usage(index, position);
            check_upload_usage(index);
        }
        let first = self.checkpoints.entry(applied).or_insert_with(|| index.clone());
        assert!(first == index, "two orders: the states after entry {applied} differ");
    }

    /// The rows that count the buckets' objects and bytes must match the model at that position.
    fn check_usage(&self, index: &Rows, position: Position) {
        let mut contents = Contents::default();
        (1..=position.0).map(Position).zip(&self.order).for_each(|(at, op)| contents.apply(at, op));
        let held =
            contents.usage().into_iter().filter(|bucket| bucket.objects + bucket.versions > 0);
        let expected: Vec<_> = held
            .map(|it| {
                (
                    rows::usage(&it.name),
                    Usage {
                        objects: it.objects,
                        bytes: it.bytes,
                        versions: it.versions,
                        version_bytes: it.version_bytes,
                    },
                )
            })
            .collect();
        let counted = index.0.iter().filter(|(key, _)| key.starts_with(b"c"));
        let counted: Vec<_> = counted
            .map(|(key, row)| (key.to_vec(), rows::decode(row).expect("a bucket's usage")))
            .collect();
        assert!(counted == expected, "wrong usage: {counted:?} at {position}, not {expected:?}");
        count("check: buckets' usage at a checkpoint");
    }
}

/// The rows that count the buckets' unfinished uploads must match those uploads and their parts.
fn check_upload_usage(index: &Rows) {
    let under = |prefix: Vec<u8>| index.0.iter().filter(move |(key, _)| key.starts_with(&prefix));
    let mut expected = BTreeMap::<&[u8], rows::UploadUsage>::new();
    for (key, _) in under(b"u".into()) {
        let bucket = key[1..].split(|&byte| byte == 0).next().expect("a split is never empty");
        let usage = expected.entry(bucket).or_default();
        usage.uploads += 1;
        for (_, part) in under([b"m", &key[key.len() - size_of::<UploadId>()..]].concat()) {
            usage.upload_bytes += rows::decode::<rows::Value>(part).expect("a part").info.size;
        }
    }
    let counted =
        under(b"U".into()).map(|(key, row)| (&key[1..], rows::decode(row).expect("a usage")));
    assert_eq!(BTreeMap::from_iter(counted), expected, "wrong usage of uploads");
}

#[cfg(test)]
mod tests {
    use shardwright_api::{Attributes, Info};
    use shardwright_erasure::Shape;

    use super::*;

    fn history(size: u64) -> Change {
        let ops = vec![Op::Append { size, etag: Attributes::default().etag }];
        ([&b"h"[..], &1u64.to_be_bytes()].concat(), Some(postcard::to_allocvec(&ops).unwrap()))
    }

    #[test]
    #[should_panic(expected = "two orders")]
    fn a_round_that_ends_in_a_stop_must_still_agree() {
        let mut oracle = Oracle::default();
        for size in [1, 2] {
            oracle.observe(&[history(size)]);
            oracle.end_round(None);
        }
    }

    #[test]
    #[should_panic(expected = "forgotten")]
    fn history_that_fits_must_be_kept() {
        let mut meta = ClusterMeta::genesis(Shape::new(1).unwrap());
        meta.applied = 1;
        meta.position = Position(1);
        meta.retained.history_from = Position(2);
        let mut oracle = Oracle { least_history_bytes: 100, ..Oracle::default() };
        oracle.observe(&[history(1)]);
        oracle.end_round(Some(&meta));
    }

    #[test]
    fn a_snapshot_outdates_the_rows_before_it() {
        let info = Info {
            position: Position(1),
            size: 0,
            modified: 0.into(),
            shares_second: false,
            attributes: Attributes::default(),
            version: None,
        };
        let row = rows::encode(&rows::Value {
            info,
            extents: Vec::new(),
            layout: None,
            contest: None,
            appender: None,
            gateway: Default::default(),
        });
        let mut meta = ClusterMeta::genesis(Shape::new(1).unwrap());
        meta.applied = 1;
        let mut oracle = Oracle::default();
        oracle.observe(&[(b"a".to_vec(), Some(row))]);
        oracle.observe_snapshot(&Arc::default());
        oracle.end_round(Some(&meta));
        assert!(oracle.extents.is_empty());
    }
}
