//! What has been committed, learned by looking over every server's shoulder as it applies.
//!
//! Clients could not piece the order together themselves: lines are trimmed, and a server that is
//! cut off answers nobody. This is also where servers that disagree are caught.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use shardwright_api::{Key, Layout, Op, Position, UploadId};
use shardwright_core::ids::PackId;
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
    /// Every place where a value has ever been.
    places: BTreeSet<(PackId, u32)>,
    /// The whole index, at each Raft entry where some server took a checkpoint.
    checkpoints: BTreeMap<u64, Arc<Rows>>,
}

impl Oracle {
    /// Sees a server change a row of its index. The keys are described in [`rows`].
    pub fn observe(&mut self, key: &[u8], row: Option<&[u8]>) {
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
                // A server that lags shows places that the value has since been moved from.
                let is_new = |extent: &&Extent| self.places.insert((extent.pack, extent.offset));
                let has_new = value.extents.iter().filter(is_new).count() > 0;
                let known = self.extents.entry(value.info.position).or_default();
                if has_new {
                    let before = std::mem::replace(known, value.extents);
                    for (from, to) in before.iter().zip(known).filter(|(from, to)| from != to) {
                        count(match (from.set == to.set, before.len()) {
                            (true, _) => "check: values moved by compaction",
                            (false, 1) => "check: values moved to another set",
                            (false, _) => "check: parts of large values moved to another set",
                        });
                    }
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
        let is_new = |extent: &&Extent| self.places.insert((extent.pack, extent.offset));
        if part.extents.iter().filter(is_new).count() > 0 {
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
