//! Promise 1: every live value can be rebuilt from what is durable on any F+1 servers of its set.
//!
//! The audit opens the real share store on a copy of each disk without its unsynced writes. It
//! leaves out the harmed servers, and then those that hold the most layers until F are gone. It
//! decodes each pack from the rest, and compares each value with what its client wrote.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use shardwright_core::model::contents;
use shardwright_core::model::ids::{PackId, ServerId};
use shardwright_core::model::numbering::Numbering;
use shardwright_core::model::rows::Extent;
use shardwright_core::model::{stored, tree};
use shardwright_env::MemoryDisk;
use shardwright_erasure::{Code, Level};
use shardwright_store::{ShareOptions, ShareStore};

use crate::cluster::{Cluster, owner};
use crate::faults::put_files_back;
use crate::trace::count;

/// The servers that a pack is rebuilt from, and the level that each holds.
type Survivors = Vec<(Option<Level>, usize)>;

/// The shares that a server would find on a copy of its disk, once any files that are away are back.
pub fn open_shares(copy: MemoryDisk, id: usize) -> ShareStore {
    put_files_back(&copy, id);
    ShareStore::open(copy.shared(), owner(id), 0, ShareOptions::tiny())
        .expect("damage never fails it")
}

/// The shares on copies of all of one server's disks.
pub struct Holdings(pub Vec<ShareStore>);

impl Holdings {
    pub fn open(cluster: &Cluster, id: usize, copy: fn(&MemoryDisk) -> MemoryDisk) -> Holdings {
        let disks = [cluster.disk(id)].into_iter().chain(cluster.bays(id).disks());
        Holdings(disks.map(|disk| open_shares(copy(&disk), id)).collect())
    }

    /// The store that has the most layers of a pack.
    pub fn best(&self, pack: PackId) -> &ShareStore {
        self.0.iter().max_by_key(|store| store.level(pack)).expect("a server has a disk")
    }
}

/// What a pack has beside its values is not counted as dead, so it must be nothing but their hash trees
/// and a table of contents.
fn assert_is_table(pack: &[u8], value_bytes: usize) {
    let mut rest = &pack[value_bytes..];
    if let Some((displaced, table)) = contents::split_at_table(rest) {
        // The smallest extent that has a tree has the largest for its length.
        let least = tree::MAX_TREELESS_BYTES + 1;
        let most_bytes = value_bytes * tree::stored_len(least) / least;
        let bytes = displaced.len();
        assert!((1..=most_bytes).contains(&bytes), "wasted: a pack has {bytes} bytes for trees");
        rest = table;
    }
    let contents::Table { entries, origins } = contents::decode(rest);
    let is_table =
        rest.is_empty() || origins.is_some_and(|it| stored::unmarked(&(entries, it)) == rest);
    assert!(is_table, "wasted: a pack ends with {} bytes that nothing accounts for", rest.len());
}

pub struct Auditor {
    sizes: Numbering,
    /// The servers that each pack was last rebuilt from, so that the same work is not repeated.
    rebuilt: BTreeMap<PackId, Survivors>,
}

impl Auditor {
    pub fn new(cluster: &Cluster) -> Auditor {
        Auditor { sizes: cluster.sizes.clone(), rebuilt: BTreeMap::new() }
    }

    pub fn audit(&mut self, cluster: &Cluster) {
        count("check: durability audits");
        let sets = cluster.sets();
        let sound =
            sets.iter().flat_map(|&set| cluster.members(set)).filter(|&id| !cluster.is_harmed(id));
        let stores: BTreeMap<_, _> =
            sound.map(|id| (id, Holdings::open(cluster, id, MemoryDisk::durable_copy))).collect();
        let oracle = cluster.oracle.lock();
        let (mut packs, mut unchanged) = (BTreeMap::new(), BTreeSet::new());
        for (_, (position, value)) in oracle.contents.live() {
            let mut offset = 0;
            for extent in &oracle.extents[&position] {
                let within_value = offset..offset + extent.len as usize;
                offset = within_value.end;
                let is_there = sets.contains(&extent.set.0.into());
                assert!(
                    is_there,
                    "not durable: position {position} lies in set {}, which is gone",
                    extent.set
                );
                if !unchanged.contains(&extent.pack) && !packs.contains_key(&extent.pack) {
                    match self.rebuild(&stores, extent) {
                        Some(pack) => {
                            assert_is_table(&pack, oracle.value_bytes[&extent.pack] as usize);
                            packs.insert(extent.pack, pack);
                        }
                        None => drop(unchanged.insert(extent.pack)),
                    }
                }
                if let Some(pack) = packs.get(&extent.pack) {
                    let found = &pack[extent.offset as usize..][..extent.len as usize];
                    let intact = *found == value.bytes()[within_value];
                    assert!(intact, "altered: position {position} decodes to other bytes");
                }
            }
            assert!(
                offset as u64 == value.size,
                "altered: position {position} has the wrong length"
            );
        }
    }

    /// Decodes an extent's pack from the worst survivors, unless they are the same as last time.
    fn rebuild(&mut self, stores: &BTreeMap<usize, Holdings>, extent: &Extent) -> Option<Bytes> {
        let span = self.sizes.span(extent.set);
        let (shape, pack) = (span.shape, extent.pack);
        let holders = stores.iter().filter(|&(&id, _)| span.contains(ServerId(id as u16)));
        let held: Survivors = holders.map(|(&id, all)| (all.best(pack).level(pack), id)).collect();
        let row = |id| pack.row(shape, span.place(ServerId(id as u16)));
        let mut survivors = held.clone();
        survivors.sort_by_key(|&(level, id)| (level, row(id).0.wrapping_neg()));
        survivors.truncate(shape.threshold());
        if self.rebuilt.get(&pack) == Some(&survivors) {
            return None;
        }
        let share = |&(level, id): &(Option<Level>, usize)| {
            let layers = (0..=level?)
                .map_while(|layer| stores[&id].best(pack).read(pack, layer, 0..usize::MAX));
            Some((row(id), layers.map(|sealed| sealed.bytes).collect()))
        };
        let shares: Vec<_> = survivors.iter().filter_map(share).collect();
        let layout = pack.layout(shape, extent.pack_len as usize);
        let Ok(fragments) = Code::new(shape).decode(layout.padded_len(), &shares) else {
            panic!("not durable: pack {pack} would not survive; the sound servers hold {held:?}");
        };
        count("check: packs rebuilt from the worst survivors");
        self.rebuilt.insert(pack, survivors);
        if layout.is_interleaved() {
            count("check: interleaved packs rebuilt");
        }
        Some(layout.to_pack(fragments).slice(..extent.pack_len as usize))
    }
}
