//! A cache of the packs that this server has just written, or of ranges of them.
//!
//! Most values are read within seconds of their write. One message from the gateway's memory costs
//! about half as much as K messages from the holders.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shardwright_core::model::ids::PackId;
use shardwright_env::Moment;

use super::recent::RECENT;

pub(crate) struct Recent {
    limit_bytes: u64,
    kept_for: Duration,
    packs: Mutex<Packs>,
}

#[derive(Default)]
struct Packs {
    /// Each cached range, by its pack and its offset in that pack.
    by_id: BTreeMap<(PackId, u32), Bytes>,
    by_age: VecDeque<((PackId, u32), Moment)>,
    bytes: u64,
}

impl Recent {
    pub(crate) fn new(limit_bytes: u64) -> Recent {
        Recent::lasting(limit_bytes, RECENT)
    }

    pub(crate) fn lasting(limit_bytes: u64, kept_for: Duration) -> Recent {
        Recent { limit_bytes, kept_for, packs: Mutex::default() }
    }

    /// Caches a range of a pack, in place of any that starts at the same offset.
    pub(crate) fn add(&self, id: PackId, start: u32, run: Bytes, now: Moment) {
        let Packs { by_id, by_age, bytes } = &mut *self.packs.lock();
        *bytes += run.len() as u64;
        match by_id.insert((id, start), run) {
            Some(replaced) => *bytes -= replaced.len() as u64,
            None => by_age.push_back(((id, start), now)),
        }
        while let Some((old, _)) =
            by_age.pop_front_if(|(_, at)| *bytes > self.limit_bytes || *at + self.kept_for < now)
        {
            *bytes -= by_id.remove(&old).map_or(0, |run| run.len() as u64);
        }
    }

    pub(crate) fn get(&self, id: PackId, range: &Range<u32>) -> Option<Bytes> {
        let packs = self.packs.lock();
        let mut runs = packs.by_id.range((id, 0)..=(id, range.start)).rev();
        runs.find_map(|(&(_, start), run)| {
            let within = |at: u32| Some(at.checked_sub(start)? as usize);
            run.get(within(range.start)?..within(range.end)?).map(|bytes| run.slice_ref(bytes))
        })
    }
}
