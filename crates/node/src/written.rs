//! A cache of the packs that this server has written, or of ranges of them.
//!
//! Most values are read within seconds of their write. One message from the gateway's memory costs
//! about half as much as K messages from the holders, and no more while some of those are down.
//! So a value stays after its first seconds too, until it dies or its memory is needed.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shardwright_core::model::ids::PackId;
use shardwright_env::Moment;

/// Values are kept for this long even if no memory is spare.
pub(crate) const RECENT: Duration = Duration::from_millis(2500);
/// It takes some hundred bytes to list a run, even an empty one. So the spare memory has room for only
/// as many as if each were this long.
const LEAST_RUN_BYTES: u64 = 2048;

pub(crate) struct Recent {
    /// What runs may take until they have been `kept_for`.
    limit_bytes: u64,
    kept_for: Duration,
    runs: Mutex<Runs>,
}

/// A pack, and an offset in it.
type Address = (PackId, u32);

#[derive(Default)]
struct Runs {
    /// Each cached range, and when it was added.
    by_address: BTreeMap<Address, (Bytes, Age)>,
    by_age: BTreeMap<Age, Address>,
    bytes: u64,
    /// What they may take at any age.
    spare_bytes: u64,
    additions: u64,
}

/// A moment, and a number that orders the additions of that moment.
type Age = (Moment, u64);

impl Runs {
    fn remove(&mut self, address: Address) {
        if let Some((run, age)) = self.by_address.remove(&address) {
            self.by_age.remove(&age);
            self.bytes -= run.len() as u64;
        }
    }
}

impl Recent {
    pub(crate) fn new(limit_bytes: u64) -> Recent {
        Recent::lasting(limit_bytes, RECENT)
    }

    pub(crate) fn lasting(limit_bytes: u64, kept_for: Duration) -> Recent {
        Recent { limit_bytes, kept_for, runs: Mutex::default() }
    }

    /// Caches a range of a pack, in place of any that starts at the same offset.
    pub(crate) fn add(&self, id: PackId, start: u32, run: Bytes, now: Moment) {
        let runs = &mut *self.runs.lock();
        runs.remove((id, start));
        runs.additions += 1;
        runs.bytes += run.len() as u64;
        runs.by_age.insert((now, runs.additions), (id, start));
        runs.by_address.insert((id, start), (run, (now, runs.additions)));
        self.evict(runs, now);
    }

    pub(crate) fn get(&self, id: PackId, range: &Range<u32>) -> Option<Bytes> {
        let runs = self.runs.lock();
        let mut runs = runs.by_address.range((id, 0)..=(id, range.start)).rev();
        runs.find_map(|(&(_, start), (run, _))| {
            let within = |at: u32| Some(at.checked_sub(start)? as usize);
            run.get(within(range.start)?..within(range.end)?).map(|bytes| run.slice_ref(bytes))
        })
    }

    /// Drops what it has of a pack that has died.
    pub(crate) fn forget(&self, id: PackId) {
        let runs = &mut *self.runs.lock();
        while let Some((&address, _)) = runs.by_address.range((id, 0)..=(id, u32::MAX)).next() {
            runs.remove(address);
        }
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.runs.lock().bytes
    }

    /// It has nothing that is older than this.
    pub(crate) fn oldest_age(&self, now: Moment) -> Duration {
        let runs = self.runs.lock();
        now.saturating_sub(runs.by_age.keys().next().map_or(now, |&(at, _)| at))
    }

    /// Lets runs of any age take this much.
    pub(crate) fn set_spare(&self, bytes: u64, now: Moment) {
        let runs = &mut *self.runs.lock();
        runs.spare_bytes = bytes;
        self.evict(runs, now);
    }

    fn evict(&self, runs: &mut Runs, now: Moment) {
        while let Some((&(at, _), &oldest)) = runs.by_age.first_key_value()
            && runs.bytes.max(runs.by_age.len() as u64 * LEAST_RUN_BYTES) > runs.spare_bytes
            && (runs.bytes > self.limit_bytes || at + self.kept_for < now)
        {
            runs.remove(oldest);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tiny_and_empty_values_cannot_outgrow_the_spare_memory_by_their_number() {
        for value in ["", "x"].map(Bytes::from) {
            let (recent, later) = (Recent::new(1 << 20), Moment::ZERO + RECENT * 2);
            recent.set_spare(100_000, Moment::ZERO);
            (0..10_000).for_each(|at| recent.add(PackId::FIRST, at, value.clone(), Moment::ZERO));
            let kept = || recent.runs.lock().by_address.len();
            assert_eq!(kept(), 10_000, "they are new");
            recent.set_spare(100_000, later);
            assert!((1..100).contains(&kept()), "{} are kept", kept());
            recent.set_spare(0, later);
            assert_eq!(kept(), 0);
        }
    }
}
