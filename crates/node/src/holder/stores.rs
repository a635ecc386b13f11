//! All of a server's share stores, seen as one: that on flash, and one on each drive in use.
//!
//! Nothing records which store has which pack, since each store's own index says so. A share is
//! read from one store, and its level is that of the best copy. [`copies`](super::copies)
//! decides what becomes of the others.

use std::cmp::Reverse;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use shardwright_core::model::ids::PackId;
use shardwright_core::prune::planner::LocalShares;
use shardwright_env::Env;
use shardwright_erasure::Level;
use shardwright_store::{Origin, ShareStore, Usage};

use super::copies::Doubles;
use super::drive::{Call, Drive};
use super::history::Hold;
use super::leases::Leases;

/// One share store.
#[derive(Clone)]
pub(super) enum Store {
    Flash(Arc<ShareStore>),
    Drive(Arc<Drive>),
}

impl PartialEq for Store {
    fn eq(&self, other: &Store) -> bool {
        std::ptr::eq(self.shares(), other.shares())
    }
}

impl Store {
    /// Whether it is an old copy of a drive, on which nothing is written or reclaimed.
    pub(super) fn is_old_copy(&self) -> bool {
        matches!(self, Store::Drive(drive) if drive.is_outdated())
    }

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

    /// Like [`Store::run`], but it ends with `None` if the drive is taken out of use.
    pub(super) async fn run_while_in_use<T: Send + 'static>(
        &self,
        env: &Env,
        work: impl FnOnce(&ShareStore) -> T + Send + 'static,
    ) -> Option<T> {
        let Store::Drive(drive) = self else { return Some(self.run(env, work).await) };
        tokio::select! {
            biased;
            () = drive.until_given_up() => None,
            outcome = self.run(env, work) => Some(outcome),
        }
    }

    pub(super) fn is_retiring(&self) -> bool {
        matches!(self, Store::Drive(drive) if drive.is_retiring())
    }

    /// Whether its shares may be those of [another history](super::history) than the planner's.
    pub(super) fn is_in_doubt(&self) -> bool {
        self.shares().history_in_doubt().is_some()
    }

    /// Of two copies of a share with the same level, the one with the higher preference is kept.
    fn preference(&self, pack: PackId) -> (bool, bool, bool) {
        let is_own = self.shares().origin(pack) == Origin::Own;
        (!self.is_retiring(), is_own, matches!(self, Store::Drive(_)))
    }

    /// The highest layer of a pack that is on this disk, even if it is quarantined.
    pub(super) fn highest_stored(&self, pack: PackId) -> Option<Level> {
        self.shares().level(pack).max(self.shares().highest_set_aside(pack))
    }
}

/// Clones are handles on the same stores. No method waits for a disk.
#[derive(Clone)]
pub(super) struct Stores {
    pub(super) flash: Arc<ShareStore>,
    pub(super) hold: Arc<Hold>,
    pub(super) doubles: Arc<Doubles>,
    pub(super) leases: Arc<Mutex<Leases>>,
    all: Arc<RwLock<Vec<Store>>>,
}

impl Stores {
    pub(super) fn new(flash: ShareStore) -> Stores {
        let flash = Arc::new(flash);
        let all = Arc::new(RwLock::new(vec![Store::Flash(flash.clone())]));
        Stores { all, flash, hold: Arc::default(), doubles: Arc::default(), leases: Arc::default() }
    }

    pub(super) fn all(&self) -> Vec<Store> {
        self.all.read().clone()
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

    pub(super) fn attach(&self, drive: &Arc<Drive>) {
        self.all.write().push(Store::Drive(drive.clone()));
    }

    /// From now on the drive's shares are not held, so they are neither acknowledged nor read.
    pub(super) fn detach(&self, drive: &Arc<Drive>) {
        self.all.write().retain(|it| !matches!(it, Store::Drive(it) if Arc::ptr_eq(it, drive)));
    }

    /// The store with the best copy of a pack's share, if any holds one. Of equal copies it is the
    /// one that has been in use the longest, since a drive that has just returned may be damaged.
    pub(super) fn holding(&self, pack: PackId) -> Option<Store> {
        let all = self.all.read();
        let copies = all.iter().zip(0..).filter_map(|(store, age)| {
            Some(((store.shares().level(pack)?, store.preference(pack), Reverse(age)), store))
        });
        copies.max_by_key(|&(rank, _)| rank).map(|(_, store)| store.clone())
    }

    /// The stores that have any layer of a pack, even if it is quarantined.
    pub(super) fn storing(&self, pack: PackId) -> Vec<Store> {
        self.all.read().iter().filter(|it| it.highest_stored(pack).is_some()).cloned().collect()
    }

    /// Has a pack judged again after its copies have changed.
    pub(super) fn note_copies(&self, pack: PackId) {
        let all = self.all.read();
        let stored = || all.iter().filter_map(|it| it.highest_stored(pack)).count();
        self.doubles.note(pack, if all.len() > 1 { stored() } else { 1 });
    }

    /// Drops those of these copies that have no layer above the `verified` ones of `keeper`.
    pub(super) fn drop_in_favour_of(
        &self,
        keeper: &Store,
        verified: Level,
        pack: PackId,
        others: &[Store],
    ) {
        // A writer may add a layer to a copy between the comparison and the drop. This lock keeps
        // anyone from seeing that layer, and so from acknowledging it.
        let all = self.all.write();
        let kept = keeper.shares().level(pack).min(Some(verified)).filter(|_| all.contains(keeper));
        for other in others.iter().filter(|other| other.highest_stored(pack) <= kept) {
            other.shares().prune_to(pack, None);
        }
        drop(all);
        if self.storing(pack).len() < 2 {
            self.doubles.note(pack, 1);
        }
    }

    pub(super) fn take_damaged(&self) -> Vec<PackId> {
        self.all.read().iter().flat_map(|store| store.shares().take_damaged()).collect()
    }

    pub(super) fn take_failed_count(&self) -> u64 {
        self.all.read().iter().map(|store| store.shares().take_failed_count()).sum()
    }

    pub(super) fn release_damaged(&self) {
        if self.hold.is_lifted(&self.flash) {
            for store in self.all.read().iter().filter(|store| !store.is_in_doubt()) {
                store.shares().release_damaged();
            }
        }
    }

    pub(super) fn usage(&self) -> Usage {
        self.all.read().iter().map(|store| store.shares().usage()).sum()
    }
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
        packs.extend(all.iter().flat_map(|it| it.shares().packs_set_aside_from(first, limit)));
        packs.sort();
        packs.dedup();
        packs.truncate(limit);
        packs
    }

    fn is_being_read(&self, pack: PackId) -> bool {
        self.leases.lock().keeps(pack)
    }

    fn prune_to(&self, pack: PackId, level: Option<Level>) {
        if self.hold.lets_prune(&self.flash) {
            for store in self.all.read().iter().filter(|store| !store.is_in_doubt()) {
                store.shares().prune_to(pack, level);
            }
        }
        self.note_copies(pack);
    }
}
