//! The packs that this gateway has just written. Most values are read within seconds, and one
//! message from here costs about half as much as K messages from the holders.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shardwright_core::ids::PackId;
use shardwright_host::Moment;

/// Readers ask for values up to this old. Keeping older ones would only take memory.
pub(crate) const RECENT: Duration = Duration::from_millis(2500);

pub(crate) struct Recent {
    limit_bytes: u64,
    packs: Mutex<Packs>,
}

#[derive(Default)]
struct Packs {
    by_id: BTreeMap<PackId, Bytes>,
    by_age: VecDeque<(PackId, Moment)>,
    bytes: u64,
}

impl Recent {
    pub(super) fn new(limit_bytes: u64) -> Recent {
        Recent { limit_bytes, packs: Mutex::default() }
    }

    pub(super) fn add(&self, id: PackId, pack: Bytes, now: Moment) {
        let Packs { by_id, by_age, bytes } = &mut *self.packs.lock();
        *bytes += pack.len() as u64;
        by_id.insert(id, pack);
        by_age.push_back((id, now));
        while let Some((old, _)) =
            by_age.pop_front_if(|(_, at)| *bytes > self.limit_bytes || *at + RECENT < now)
        {
            *bytes -= by_id.remove(&old).map_or(0, |pack| pack.len() as u64);
        }
    }

    pub(crate) fn get(&self, id: PackId, range: Range<usize>) -> Option<Bytes> {
        let packs = self.packs.lock();
        let pack = packs.by_id.get(&id)?;
        pack.get(range).map(|bytes| pack.slice_ref(bytes))
    }
}
