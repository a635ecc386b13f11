//! A server's shares, in append-only segment files under `shares/`.
//!
//! - [`segment`] is the format. Layer 0 and the upper layers lie in different segments, so that
//!   pruning does not rewrite layer 0, except while packs are dying young anyway.
//! - [`catalog`] says in memory where each held layer lies. Forgetting a layer changes only that.
//! - [`writer`] makes a group commit durable, and only then enters it in the catalog.
//! - [`ledger`] counts each segment's waste, and [`reclaim`] frees it: by removing segments in
//!   which nothing is held, after copying out the remainder if need be.
//! - [`read`] and [`scrub`] verify blocks, and put the layers that fail in [`quarantine`].
//! - [`recheck`] takes back those that can be read again, and files that have returned.
//! - [`recover`] rebuilds the catalog after a restart, from the footers or the [`hints`] of them.
//!
//! A pack's id always means the same bytes, so all sound copies of a layer are equal. That is why
//! there are no tombstones or versions: a forgotten layer that returns after a restart is merely
//! surplus.
//!
//! The catalog's lock is never held across I/O. The others are, and are taken in the order in
//! which [`ShareStore`] lists them.

mod catalog;
mod files;
mod hints;
mod ledger;
mod names;
mod progress;
mod quarantine;
mod read;
mod recheck;
mod reclaim;
mod recover;
mod scrub;
mod segment;
mod writer;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use shardwright_core::model::ids::{Owner, PackId};
use shardwright_core::model::seal::Sealed;
use shardwright_env::Disk;
use shardwright_erasure::Level;

use self::catalog::Catalog;
use self::files::Files;
use self::progress::Mark;
pub use self::read::WouldBlock;
pub use self::recheck::Rechecked;
use self::recheck::Rechecker;
use self::reclaim::Reclaimer;
pub use self::scrub::ScrubPace;
use self::scrub::Scrubber;
use self::segment::Extent;
use self::writer::{Piece, Writer};
use crate::{Result, StoreError};

const DIR: &str = "shares";

/// Consecutive layers of this server's share of a pack, which the caller has verified.
#[derive(Clone, Debug)]
pub struct Delivery {
    /// The pack.
    pub pack: PackId,
    /// Which layer comes first.
    pub first_layer: Level,
    /// Whole layers. Any may be empty.
    pub layers: Vec<Sealed>,
}

/// The sizes that a [`ShareStore`] works with. They may differ from one start to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShareOptions {
    /// A segment is closed once it has this many bytes; at most 1 GiB.
    pub segment_bytes: u64,
    /// About how much one call of [`ShareStore::reclaim`] copies.
    pub step_bytes: u64,
    /// Waste that is never worth copying for.
    pub slack_bytes: u64,
    /// How many segments are kept open for reading.
    pub open_files: usize,
    /// How many segments a directory takes before another is used.
    pub directory_segments: usize,
}

impl Default for ShareOptions {
    fn default() -> ShareOptions {
        ShareOptions {
            segment_bytes: 32 << 20,
            step_bytes: 4 << 20,
            slack_bytes: 512 << 10,
            open_files: 128,
            directory_segments: 1024,
        }
    }
}

impl ShareOptions {
    /// Sizes at which a few small packs exercise everything, for tests and simulations.
    pub fn tiny() -> ShareOptions {
        ShareOptions {
            segment_bytes: 16 << 10,
            step_bytes: 4 << 10,
            slack_bytes: 0,
            open_files: 2,
            ..ShareOptions::default()
        }
    }
}

/// What the shares take up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// The length of all segments and hints.
    pub disk_bytes: u64,
    /// The length of all layers that are held.
    pub held_bytes: u64,
    /// What thorough reclaiming would still act on: 0 when settled.
    pub reclaim_bytes: u64,
    /// What copying could free.
    pub waste_bytes: u64,
    /// What appending and copying have written since the store was opened.
    pub written_bytes: u64,
    /// The segments that are missing or give I/O errors, and may have shares that are needed.
    pub unreadable_files: u64,
}

/// The shares that one server holds. Methods said to work in memory never wait for the disk.
pub struct ShareStore {
    options: ShareOptions,
    files: Files,
    failure: OnceLock<StoreError>,
    rechecker: Mutex<Rechecker>,
    scrubber: Mutex<Scrubber>,
    reclaimer: Mutex<Reclaimer>,
    volume_appender: Mutex<Writer>,
    appender: Mutex<Writer>,
    mark: Mutex<Mark>,
    catalog: Mutex<Catalog>,
    damaged_layers: AtomicU64,
    /// The last number that an append of volumes has taken. It may not be durable yet.
    taken_number: AtomicU64,
}

impl ShareStore {
    /// Opens the store, or creates it. All that it then holds is durable. A share that is
    /// rotten, missing or unreadable is just not held, but this fails if many files are unreadable.
    ///
    /// `run` is a random number, drawn anew for each call.
    pub fn open(
        disk: Arc<dyn Disk>,
        owner: Owner,
        run: u64,
        options: ShareOptions,
    ) -> Result<Self> {
        assert!(options.segment_bytes <= 1 << 30, "offsets in a segment must fit in 32 bits");
        let files = Files::new(disk, owner, run, options);
        let (catalog, mark, scrubber) = recover::recover(&files, options)?;
        let store = ShareStore {
            options,
            files,
            failure: OnceLock::new(),
            rechecker: Mutex::default(),
            scrubber: Mutex::new(scrubber),
            reclaimer: Mutex::default(),
            volume_appender: Mutex::default(),
            appender: Mutex::default(),
            mark: Mutex::new(mark),
            catalog: Mutex::new(catalog),
            damaged_layers: AtomicU64::new(0),
            taken_number: AtomicU64::new(0),
        };
        store.take_back_all()?;
        Ok(store)
    }

    /// Fails if the first directory that has any files has those of anyone but `owner`. It changes
    /// nothing. Opening the store checks all directories.
    pub fn check_owner(disk: &dyn Disk, owner: Owner) -> Result<()> {
        match names::list_all(disk, owner, |listed| !listed.files.is_empty()) {
            // There is no such directory.
            Err(StoreError::Damaged(_)) => Ok(()),
            listed => listed.map(drop),
        }
    }

    /// Whether there are any segments, without opening the store or reading one.
    pub fn has_segments(disk: &dyn Disk, owner: Owner) -> Result<bool> {
        let has_any = |listed: &names::Listed| listed.named(names::Kind::Segment).next().is_some();
        match names::list_all(disk, owner, has_any) {
            Err(StoreError::Damaged(_)) => Ok(false),
            listed => Ok(has_any(&listed?)),
        }
    }

    /// One group commit, of under 2 GiB: durable on return, and visible no sooner. Layers that are
    /// held already are skipped, as are those that would leave a gap.
    pub fn append(&self, deliveries: &[Delivery]) -> Result<()> {
        let mut writer = self.appender.lock();
        self.unless_failed(|| {
            let pieces = self.new_pieces(deliveries);
            if pieces.is_empty() {
                return Ok(());
            }
            let progress = self.next_number(&writer);
            writer.commit(self, &pieces, progress, |catalog, _, extent| catalog.add(extent))
        })
    }

    /// The same for shares of volumes. They have a writer of their own, so [`ShareStore::append`]
    /// does not wait for them, and they are not copied when the young packs around them die.
    ///
    /// A copy of the disk that lacks them must show less progress. Other appends may overtake this
    /// one, so it takes its number only when its bytes are durable, and saves that in the mark. It
    /// does so even if all was held already, since a crash may have come between those two steps.
    pub fn append_volumes(&self, deliveries: &[Delivery]) -> Result<()> {
        let mut writer = self.volume_appender.lock();
        self.unless_failed(|| {
            let pieces = self.new_pieces(deliveries);
            writer.commit(self, &pieces, 0, |catalog, _, extent| catalog.add(extent))?;
            let appender = self.appender.lock();
            let number = self.next_number(&appender);
            self.taken_number.store(number, Ordering::Relaxed);
            drop(appender);
            self.mark.lock().reach(&self.files, number, number)?;
            self.catalog.lock().ledger.reach(number);
            Ok(())
        })
    }

    /// Puts the right bytes in place of held layers that are intact, but were wrong before they were
    /// sealed. The old ones are given up once the new are durable, and their files are then emptied,
    /// so that no later restart finds them. Layers that are not held at that length are skipped.
    pub fn replace(&self, pack: PackId, layers: &[(Level, Sealed)]) -> Result<()> {
        let mut writer = self.volume_appender.lock();
        self.unless_failed(|| {
            let (mut wrong, mut pieces) = (Vec::new(), Vec::new());
            for &(layer, ref sealed) in layers {
                let fits = |it: &Extent| (it.layer, it.len as usize) == (layer, sealed.bytes.len());
                if let Some(extent) = self.catalog.lock().find(pack, layer).filter(fits) {
                    pieces.push(Piece { pack, layer, top: extent.top, sealed });
                    wrong.push(extent);
                }
            }
            writer.commit(self, &pieces, 0, |catalog, number, copy| {
                catalog.relocate(&wrong[number], copy);
                catalog.ledger.doom(wrong[number].segment);
            })
        })
    }

    /// Appends are numbered under the lock of the `appender`.
    fn next_number(&self, _appender: &Writer) -> u64 {
        self.progress().max(self.taken_number.load(Ordering::Relaxed)) + 1
    }

    /// The longest durable prefix of a pack's layers. In memory.
    pub fn level(&self, pack: PackId) -> Option<Level> {
        self.catalog.lock().level(pack)
    }

    /// The highest layer of a pack that is set aside. In memory.
    pub fn highest_set_aside(&self, pack: PackId) -> Option<Level> {
        self.catalog.lock().quarantine.extents_of(pack).map(|extent| extent.top).max()
    }

    /// The packs of which anything is held, sorted. In memory.
    pub fn packs(&self) -> Vec<PackId> {
        self.sweep(|extent| (extent.layer == 0).then_some(extent.pack))
    }

    /// The first `limit` of them, from this id on. In memory.
    pub fn packs_from(&self, first: PackId, limit: usize) -> Vec<PackId> {
        self.catalog.lock().packs_from(first).take(limit).collect()
    }

    /// The packs of which anything is set aside, sorted. In memory.
    pub fn packs_set_aside(&self) -> Vec<PackId> {
        let catalog = self.catalog.lock();
        let mut packs: Vec<_> = catalog.quarantine.extents_after(None).map(|it| it.pack).collect();
        packs.dedup();
        packs
    }

    /// Forgets a pack's layers above `level`, or all of them, even if they are set aside. In
    /// memory: they may be held again after a restart, until the caller repeats this.
    pub fn keep(&self, pack: PackId, level: Option<Level>) {
        self.catalog.lock().keep(pack, level);
    }

    /// The packs that have had layers set aside since the last call, sorted. In memory.
    pub fn take_damaged(&self) -> Vec<PackId> {
        self.catalog.lock().quarantine.take_damaged()
    }

    /// A count that rises with every append that stores something. No honest crash lowers it. In memory.
    pub fn progress(&self) -> u64 {
        self.catalog.lock().ledger.progress()
    }

    /// What the shares take up. In memory.
    pub fn usage(&self) -> Usage {
        let Catalog { ledger, quarantine, hints, .. } = &mut *self.catalog.lock();
        let mut usage = ledger.usage();
        usage.disk_bytes += hints.disk_bytes;
        let damaged = quarantine.damaged_segments().filter_map(|id| ledger.account(id));
        usage.reclaim_bytes += damaged.map(|account| account.size.max(1)).sum::<u64>();
        usage.unreadable_files = quarantine.count_failing(ledger) as u64;
        usage
    }

    /// The layers that extend what is held. An empty layer rides on the piece before it.
    fn new_pieces<'a>(&self, deliveries: &'a [Delivery]) -> Vec<Piece<'a>> {
        let mut deliveries: Vec<_> = deliveries.iter().collect();
        deliveries.sort_by_key(|delivery| delivery.first_layer);
        let mut levels = BTreeMap::new();
        let mut pieces: Vec<Piece> = Vec::new();
        for &Delivery { pack, first_layer, ref layers } in deliveries {
            let level = levels.entry(pack).or_insert_with(|| self.level(pack));
            for (sealed, layer) in layers.iter().zip(first_layer..=Level::MAX) {
                if layer.checked_sub(1) != *level {
                    continue;
                }
                *level = Some(layer);
                match pieces.last_mut() {
                    Some(last) if last.pack == pack && sealed.bytes.is_empty() => last.top = layer,
                    _ => pieces.push(Piece { pack, layer, top: layer, sealed }),
                }
            }
        }
        pieces
    }

    /// Goes over the whole catalog, a little at a time so as not to hold up reads.
    fn sweep<T>(&self, mut pick: impl FnMut(Extent) -> Option<T>) -> Vec<T> {
        let (mut picked, mut last) = (Vec::new(), None);
        loop {
            let page: Vec<_> = self.catalog.lock().extents_after(last).take(1024).collect();
            let Some(&end) = page.last() else { return picked };
            last = Some(end);
            picked.extend(page.into_iter().filter_map(&mut pick));
        }
    }

    /// Does work that changes the disk. After one failure nothing is known of the disk, and a
    /// later sync could succeed falsely, so all such work fails from then on.
    fn unless_failed<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        if let Some(failure) = self.failure.get() {
            return Err(failure.clone());
        }
        work().inspect_err(|error| {
            if matches!(error, StoreError::Failed(_)) {
                self.failure.get_or_init(|| error.clone());
            }
        })
    }
}
