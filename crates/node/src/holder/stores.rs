//! All of a server's share stores, seen as one: that on flash, and one on each drive in use.
//!
//! Nothing records which store has which pack, since each store's own index says so. A share is
//! read from one store, and its level is that of the best copy. There is a second copy for a moment
//! when a share is moved, or when a drive returns after its shares have been repaired elsewhere.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use parking_lot::RwLock;
use shardwright_core::model::ids::PackId;
use shardwright_core::prune::planner::LocalShares;
use shardwright_env::Env;
use shardwright_erasure::Level;
use shardwright_store::{ShareStore, Usage};

use super::drive::{Call, Drive};

/// One share store.
#[derive(Clone)]
pub(super) enum Store {
    Flash(Arc<ShareStore>),
    Drive(Arc<Drive>),
}

impl Store {
    /// The store itself, for the methods that do no I/O.
    pub(super) fn shares(&self) -> &ShareStore {
        match self {
            Store::Flash(shares) => shares,
            Store::Drive(drive) => drive.shares(),
        }
    }

    /// Runs background work. On a drive it may never end.
    pub(super) async fn run<T: Send + 'static>(
        &self,
        env: &Env,
        work: impl FnOnce(&ShareStore) -> T + Send + 'static,
    ) -> T {
        match self.clone() {
            Store::Flash(shares) => env.blocking(move || work(&shares)).await,
            Store::Drive(drive) => drive.call(Call::Upkeep, |drive| work(drive.shares())).await,
        }
    }

    /// Of two equal copies of a share, the one in the store with the higher preference is kept.
    fn preference(&self) -> u8 {
        match self {
            // A drive that has just returned from a failure is the most likely to be damaged.
            Store::Drive(drive) if !drive.is_adopted.load(Ordering::Relaxed) => 0,
            Store::Drive(drive) if drive.is_retiring() => 1,
            Store::Flash(_) => 2,
            Store::Drive(_) => 3,
        }
    }

    /// The highest layer of a pack that is on this disk, even if it is quarantined.
    fn highest_stored(&self, pack: PackId) -> Option<Level> {
        self.shares().level(pack).max(self.shares().highest_set_aside(pack))
    }
}

/// Clones are handles on the same stores. No method waits for a disk.
#[derive(Clone)]
pub(super) struct Stores {
    pub(super) flash: Arc<ShareStore>,
    all: Arc<RwLock<Vec<Store>>>,
}

impl Stores {
    pub(super) fn new(flash: ShareStore) -> Stores {
        let flash = Arc::new(flash);
        Stores { all: Arc::new(RwLock::new(vec![Store::Flash(flash.clone())])), flash }
    }

    pub(super) fn on_flash(&self) -> Store {
        Store::Flash(self.flash.clone())
    }

    pub(super) fn drives(&self) -> Vec<Arc<Drive>> {
        let as_drive = |store: &Store| match store {
            Store::Flash(_) => None,
            Store::Drive(drive) => Some(drive.clone()),
        };
        self.all.read().iter().filter_map(as_drive).collect()
    }

    /// Puts a drive in use and returns `true`, unless one with the same label is in use. That is the
    /// same drive at its former path, where its loss has not been noticed yet. Each of its shares
    /// would seem to have two copies, and dropping one would remove the only file.
    pub(super) fn attach(&self, drive: &Arc<Drive>) -> bool {
        let mut all = self.all.write();
        let is_new = !all.iter().any(|it| matches!(it, Store::Drive(it) if it.id == drive.id));
        all.extend(is_new.then(|| Store::Drive(drive.clone())));
        is_new
    }

    /// From now on the drive's shares are not held, so they are neither acknowledged nor read.
    pub(super) fn detach(&self, drive: &Arc<Drive>) {
        self.all.write().retain(|it| !matches!(it, Store::Drive(it) if Arc::ptr_eq(it, drive)));
    }

    /// The store with the best copy of a pack's share, if any holds one.
    pub(super) fn holding(&self, pack: PackId) -> Option<Store> {
        let all = self.all.read();
        best_copy(&all, pack).map(|(index, _)| all[index].clone())
    }

    /// Drops the copies of a share that have nothing which the best copy lacks.
    pub(super) fn drop_copies(&self, pack: PackId) {
        let stored = |all: &[Store]| all.iter().filter_map(|it| it.highest_stored(pack)).count();
        if stored(&self.all.read()) < 2 {
            return;
        }
        // A writer may add a layer to a copy between the comparison and the drop. This lock keeps
        // anyone from seeing that layer, and so from acknowledging it.
        let all = self.all.write();
        let Some((best, level)) = best_copy(&all, pack) else { return };
        for (index, store) in all.iter().enumerate() {
            if index != best && store.highest_stored(pack) <= Some(level) {
                store.shares().prune_to(pack, None);
            }
        }
    }

    pub(super) fn take_damaged(&self) -> Vec<PackId> {
        self.all.read().iter().flat_map(|store| store.shares().take_damaged()).collect()
    }

    pub(super) fn release_damaged(&self) {
        self.all.read().iter().for_each(|store| store.shares().release_damaged());
    }

    pub(super) fn usage(&self) -> Usage {
        self.all.read().iter().map(|store| store.shares().usage()).sum()
    }
}

/// The index of the store with the best copy of a share, and the level of that copy.
fn best_copy(all: &[Store], pack: PackId) -> Option<(usize, Level)> {
    let copies =
        all.iter().enumerate().filter_map(|(index, it)| Some((index, it.shares().level(pack)?)));
    copies.max_by_key(|&(index, level)| (level, all[index].preference()))
}

impl LocalShares for Stores {
    fn level(&self, pack: PackId) -> Option<Level> {
        self.all.read().iter().filter_map(|store| store.shares().level(pack)).max()
    }

    fn highest_set_aside(&self, pack: PackId) -> Option<Level> {
        self.all.read().iter().filter_map(|store| store.shares().highest_set_aside(pack)).max()
    }

    fn packs_from(&self, first: PackId, limit: usize) -> Vec<PackId> {
        let all = self.all.read();
        let mut packs: Vec<_> =
            all.iter().flat_map(|store| store.shares().packs_from(first, limit)).collect();
        packs.sort();
        packs.dedup();
        packs.truncate(limit);
        packs
    }

    fn prune_to(&self, pack: PackId, level: Option<Level>) {
        self.all.read().iter().for_each(|store| store.shares().prune_to(pack, level));
        self.drop_copies(pack);
    }
}
