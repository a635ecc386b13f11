//! What has been committed, learned by looking over every server's shoulder as it applies.
//!
//! Clients could not piece the order together themselves: lines are trimmed, and a server that is
//! cut off answers nobody. This is also where servers that disagree are caught.

use std::collections::BTreeMap;
use std::sync::Arc;

use shardwright_api::{Key, Layout, Op, Position, UploadId};
use shardwright_core::index::Change;
use shardwright_core::rows::{self, Extent};

use super::model::Contents;
use crate::index::Rows;
use crate::trace::count;

#[derive(Default)]
pub struct Oracle {
    pub order: Vec<Op>,
    /// The store at the end of the order.
    pub contents: Contents,
    /// Where the value of each position is now.
    pub extents: BTreeMap<Position, Vec<Extent>>,
    /// Where each part is now, or last was.
    parts: BTreeMap<(UploadId, u16), Vec<Extent>>,
    /// The object that each completed upload became.
    layouts: BTreeMap<UploadId, (Position, Layout)>,
    /// A bucket and a prefix that a lifecycle rule may cover.
    pub mortal: Option<Key>,
    /// The rows that the running server has changed in this round of applying.
    round: Vec<Change>,
    /// The furthest that any server has applied.
    frontier: u64,
    /// The whole index, at each Raft entry where some server took a checkpoint.
    checkpoints: BTreeMap<u64, Arc<Rows>>,
}

impl Oracle {
    /// Sees a server change rows of its index.
    pub fn observe(&mut self, changes: &[Change]) {
        self.round.extend_from_slice(changes);
    }

    /// The server has finished a piece of work, which took it from one Raft index to another.
    ///
    /// Where values lie is learned only from a round that gets further than any before it. A server
    /// that lags may show a place that no other did, since a round shows only how each row ended.
    pub fn end_round(&mut self, from: Option<u64>, to: Option<u64>) {
        let round = std::mem::take(&mut self.round);
        // Otherwise it has stopped instead of publishing, and its rows are of no known index.
        let Some(applied) = to.filter(|_| to > from) else { return };
        let is_furthest = applied > self.frontier;
        for (key, row) in round.iter().filter(|(key, _)| is_furthest || key[0] == b'h') {
            self.learn(key, row.as_deref());
        }
        self.frontier = self.frontier.max(applied);
    }

    /// The keys are described in [`rows`].
    fn learn(&mut self, key: &[u8], row: Option<&[u8]>) {
        match (key, row) {
            ([b'h', last @ ..], Some(row)) => {
                let last = Position::from_be_bytes(last.try_into().expect("a position"));
                let ops: Vec<Op> = postcard::from_bytes(row).expect("a row of history");
                (last + 1 - ops.len() as Position..)
                    .zip(ops)
                    .for_each(|(at, op)| self.extend(at, op));
            }
            ([b'a' | b'o', ..], Some(row)) => {
                let value: rows::Value = postcard::from_bytes(row).expect("a value's row");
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
                let part = postcard::from_bytes(row).expect("a part's row");
                self.observe_part(upload, u16::from_be_bytes([*high, *low]), part);
            }
            _ => {}
        }
    }

    pub fn has_uploads(&self) -> bool {
        !self.parts.is_empty()
    }

    fn observe_part(&mut self, upload: UploadId, number: u16, part: rows::Value) {
        if self.parts.get(&(upload, number)) != Some(&part.extents) {
            if self.layouts.contains_key(&upload) {
                count("check: parts moved after their completion");
            }
            self.parts.insert((upload, number), part.extents);
            self.assemble(upload);
        }
    }

    /// An object lies where its parts do. Those without bytes lie nowhere.
    fn assemble(&mut self, upload: UploadId) {
        let Some((position, layout)) = self.layouts.get(&upload) else { return };
        let parts = layout.parts().filter(|(_, range)| !range.is_empty());
        let extents = parts.filter_map(|(number, _)| self.parts.get(&(upload, number))).flatten();
        self.extents.insert(*position, extents.copied().collect());
    }

    fn extend(&mut self, position: Position, op: Op) {
        if let Some(first) = self.order.get(position as usize - 1) {
            assert!(*first == op, "two orders: position {position} is both {first:?} and {op:?}");
        } else {
            assert!(position as usize == self.order.len() + 1, "two orders: a gap at {position}");
            self.contents.apply(position, &op);
            self.order.push(op);
        }
    }

    /// Sees a server take a checkpoint, or install a snapshot.
    pub fn compare_checkpoint(&mut self, index: &Arc<Rows>) {
        let Some(head) = index.0.get(rows::HEAD) else { return };
        let applied = rows::decode_head(head).expect("a head").applied;
        let first = self.checkpoints.entry(applied).or_insert_with(|| index.clone());
        assert!(first == index, "two orders: the states after entry {applied} differ");
    }
}
