//! The packs that compaction and merging may rewrite, kept in the order in which they would.
//!
//! Packs with dead bytes are sorted by emptiness, and packs that are not yet volumes by age. Both
//! queues are split into [`PARTITIONS`], which the servers of a set divide among them. So a server
//! finds its work without looking at the packs of any other.

use std::collections::BTreeMap;

use crate::dense::DenseMap;
use crate::model::ids::{Place, Serial};
use crate::model::rows::Pack;

/// The number of partitions: 8 for each of 25 servers, so that an absent server's work is spread
/// over several others.
pub const PARTITIONS: Partition = 200;
/// This many consecutive packs are merged by one server. If packs were assigned singly, every
/// server's volume would fill at the same moment, and one stream's segments would be spread over
/// all of them.
const RUN_PACKS: u64 = 1024;

/// The number of a partition of a set's packs.
pub type Partition = u8;
/// A pack's sort key in a queue: its emptiness or its age, and its serial to break ties.
pub type Rank = (u32, Serial);

/// The partition in which a pack is compacted or drained.
pub fn partition_of(serial: Serial) -> Partition {
    (serial.0 % u64::from(PARTITIONS)) as Partition
}

/// The partitions that the server at `place` works on, in a set of `servers`. `workers` has the
/// places of the servers that share the work, in ascending order. A worker always keeps its own
/// partitions, and those of other servers are dealt out in turn.
pub fn partitions_of(place: Place, workers: &[Place], servers: usize) -> Vec<Partition> {
    let is_taken = |&partition: &Partition| {
        let turn = usize::from(partition) / servers;
        let owner = Place((usize::from(partition) % servers) as u8);
        match workers.contains(&owner) {
            true => owner == place,
            false => workers.get((owner.index() + turn) % workers.len().max(1)) == Some(&place),
        }
    };
    (0..PARTITIONS).filter(is_taken).collect()
}

/// An index of the pack table, for the compactor.
#[derive(Default)]
pub struct Candidates {
    /// The packs with dead bytes, by the fraction of their values that is live, in 65,536ths.
    sparse: Queues,
    dead_bytes: BTreeMap<Partition, u64>,
    /// The packs that are not volumes, by the second at which they began to wait for merging.
    unmerged: Queues,
    /// For packs that have been postponed, that second. For the others it is when they were
    /// written.
    postponed: BTreeMap<Serial, u32>,
}

type Queues = DenseMap<(Partition, u32, Serial), ()>;

impl Candidates {
    /// Applies a change to one row of the pack table. `None` means that the pack is not in the
    /// table.
    pub fn update(&mut self, was: Option<&Pack>, is: Option<&Pack>) {
        if let Some(was) = was.filter(|was| was.dead_bytes() > 0) {
            self.sparse.remove(by_emptiness(was));
            *self.dead_bytes.entry(partition_of(was.serial)).or_default() -= was.dead_bytes();
        }
        if let Some(is) = is.filter(|is| is.dead_bytes() > 0) {
            self.sparse.insert(by_emptiness(is), ());
            *self.dead_bytes.entry(partition_of(is.serial)).or_default() += is.dead_bytes();
        }
        match (was, is) {
            (None, Some(born)) if !born.is_volume => {
                _ = self.unmerged.insert(self.by_age(born), ())
            }
            (Some(dead), None) => {
                self.unmerged.remove(self.by_age(dead));
                self.postponed.remove(&dead.serial);
            }
            _ => {}
        }
    }

    /// The dead bytes in some partitions.
    pub fn dead_bytes(&self, partitions: &[Partition]) -> u64 {
        partitions.iter().filter_map(|partition| self.dead_bytes.get(partition)).sum()
    }

    /// The sparse packs of some partitions, emptiest first, starting at the rank `from`.
    pub fn emptiest(&self, partitions: &[Partition], from: Rank) -> impl Iterator<Item = Serial> {
        in_order(&self.sparse, partitions, from, u32::MAX)
    }

    /// The packs of some partitions that have waited to be merged for `age_s`, oldest first. They
    /// are followed by packs dated over `age_s` in the future, whose gateways' clocks must have
    /// been wrong.
    pub fn aged(
        &self,
        partitions: &[Partition],
        now_s: u32,
        age_s: u32,
    ) -> impl Iterator<Item = Serial> {
        let past =
            in_order(&self.unmerged, partitions, Rank::default(), now_s.saturating_sub(age_s));
        let future = (now_s.saturating_add(age_s).saturating_add(1), Serial(0));
        past.chain(in_order(&self.unmerged, partitions, future, u32::MAX))
    }

    /// Whether some partitions have packs that are not yet [`Candidates::aged`].
    pub fn has_younger(&self, partitions: &[Partition], now_s: u32, age_s: u32) -> bool {
        let young = (now_s.saturating_sub(age_s).saturating_add(1), Serial(0));
        in_order(&self.unmerged, partitions, young, now_s.saturating_add(age_s)).next().is_some()
    }

    /// Restarts a pack's wait to be merged, because it cannot be merged yet or is not worth it.
    pub fn postpone(&mut self, pack: &Pack, now_s: u32) {
        if self.unmerged.remove(self.by_age(pack)).is_some() {
            self.postponed.insert(pack.serial, now_s);
            self.unmerged.insert(self.by_age(pack), ());
        }
    }

    fn by_age(&self, pack: &Pack) -> (Partition, u32, Serial) {
        let since_s = self.postponed.get(&pack.serial).copied().unwrap_or(pack.born_s);
        (partition_of(Serial(pack.serial.0 / RUN_PACKS)), since_s, pack.serial)
    }
}

/// A pack's rank in the order of emptiness.
pub fn emptiness(pack: &Pack) -> Rank {
    let live = (u64::from(pack.live_bytes) << 16) / u64::from(pack.value_bytes);
    (live as u32, pack.serial)
}

fn by_emptiness(pack: &Pack) -> (Partition, u32, Serial) {
    (partition_of(pack.serial), emptiness(pack).0, pack.serial)
}

/// Merges the queues of some partitions, from the rank `(least, first)` up to the sort key `most`.
fn in_order(
    queues: &Queues,
    partitions: &[Partition],
    (least, first): Rank,
    most: u32,
) -> impl Iterator<Item = Serial> {
    let queue = |&partition: &Partition| {
        let entries = queues.range((partition, least, first)..=(partition, most, Serial::MAX));
        entries.map(|((_, rank, serial), ())| (rank, serial))
    };
    itertools::kmerge(partitions.iter().map(queue)).map(|(_, serial)| serial)
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALL: [Partition; 3] = [0, 1, 2];

    fn pack(serial: u64, live_bytes: u32, born_s: u32) -> Pack {
        Pack { len: 150, born_s, ..Pack::example(Serial(serial), 100, live_bytes) }
    }

    fn holding(packs: &[Pack]) -> Candidates {
        let mut candidates = Candidates::default();
        packs.iter().for_each(|pack| candidates.update(None, Some(pack)));
        candidates
    }

    #[test]
    fn sparse_packs_stay_in_order_and_a_table_of_contents_is_not_dead() {
        let packs = [pack(1, 70, 0), pack(2, 40, 0), pack(200, 100, 0), pack(201, 10, 0)];
        let mut candidates = holding(&packs);
        assert!(candidates.emptiest(&ALL, Rank::default()).eq([201, 2, 1].map(Serial)));
        assert!(candidates.emptiest(&ALL, emptiness(&packs[1])).eq([2, 1].map(Serial)));
        assert_eq!([candidates.dead_bytes(&ALL), candidates.dead_bytes(&[2])], [180, 60]);
        candidates.update(Some(&packs[0]), Some(&pack(1, 20, 0)));
        candidates.update(Some(&packs[3]), None);
        assert!(candidates.emptiest(&ALL, Rank::default()).eq([1, 2].map(Serial)));
        assert_eq!(candidates.dead_bytes(&ALL), 140);
    }

    #[test]
    fn a_pack_is_due_by_its_age_unless_it_is_a_volume_or_postponed() {
        let volume = Pack { is_volume: true, ..pack(4, 100, 0) };
        let packs = [pack(1, 9, 85), pack(1100, 9, 80), pack(2, 9, 95), pack(3, 9, 999), volume];
        let mut candidates = holding(&packs);
        assert!(candidates.aged(&ALL, 100, 10).eq([1100, 1, 3].map(Serial)));
        assert!(candidates.has_younger(&ALL, 100, 10) && !candidates.has_younger(&[1], 100, 10));
        assert!(candidates.aged(&[1], 100, 10).eq([1100].map(Serial)));
        [0, 3, 4].into_iter().for_each(|at| candidates.postpone(&packs[at], 100));
        assert!(candidates.aged(&ALL, 109, 10).eq([1100, 2].map(Serial)));
        candidates.update(Some(&packs[0]), None);
        assert!(candidates.aged(&ALL, 110, 10).eq([1100, 2, 3].map(Serial)));
    }

    #[test]
    fn each_partition_has_one_worker_and_an_absent_servers_are_spread() {
        let workers: Vec<_> = (1..25).map(Place).collect();
        let shares: Vec<_> =
            (0..25).map(|place| partitions_of(Place(place), &workers, 25)).collect();
        let mut all = shares.concat();
        all.sort_unstable();
        assert!(all.into_iter().eq(0..PARTITIONS));
        assert!(shares[0].is_empty() && shares[1..].iter().all(|it| (8..=9).contains(&it.len())));
    }
}
