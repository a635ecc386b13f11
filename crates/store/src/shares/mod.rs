//! A server's shares, in append-only segment files under `shares/`.
//!
//! - [`segment`] is the file format. Layer 0 and the upper layers go to different segments, so that
//!   pruning does not cause layer 0 to be copied. They share one while most packs are short-lived.
//! - [`share_index`] says in memory where each held layer is. Pruning a layer changes only that.
//! - [`writer`] makes a group commit durable, and only then adds it to the index.
//! - [`space`] counts each segment's garbage, and [`reclaim`] frees it by removing whole segments,
//!   after copying out any layers that are still held.
//! - [`read`] and [`scrub`] verify checksums, and put the layers that fail in [`quarantine`].
//! - [`recheck`] restores quarantined layers that can be read again, and files that have come back.
//! - [`health`] says when so much cannot be read that the disk has failed.
//! - [`copies`] and [`origin`] say when one copy of a share may be dropped because of another.
//! - [`history`] remembers in which history of the cluster the shares have been used.
//! - [`recover`] rebuilds the index after a restart, from the footers or their copies in [`hints`].
//!
//! A pack's id always means the same bytes, so all intact copies of a layer are equal, unless one
//! was miscoded ([`correct`]). That is why there are no tombstones or versions: a pruned layer that
//! reappears after a restart only wastes space until it is pruned again.
//!
//! The index's lock is never held across I/O. The other locks are, and they are taken in the order
//! in which [`ShareStore`] lists them.

mod copies;
mod correct;
mod files;
mod health;
mod hints;
mod history;
mod names;
mod origin;
mod progress;
mod quarantine;
mod read;
mod recheck;
mod reclaim;
mod recover;
mod scrub;
mod segment;
mod share_index;
mod slots;
mod space;
mod writer;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use shardwright_core::model::ids::{Owner, PackId};
use shardwright_core::model::seal::Sealed;
use shardwright_env::Disk;
use shardwright_erasure::Level;

pub use self::correct::Correction;
use self::files::Files;
use self::health::Health;
use self::history::HistoryMark;
pub use self::origin::Origin;
use self::progress::ProgressMark;
pub use self::read::WouldBlock;
pub use self::recheck::Rechecked;
use self::recheck::Rechecker;
use self::reclaim::Reclaimer;
pub use self::scrub::ScrubPace;
use self::scrub::Scrubber;
use self::segment::LayerEntry;
use self::share_index::ShareIndex;
use self::writer::{NewLayer, Writer};
use crate::{Result, StoreError};

const DIR: &str = "shares";

/// Consecutive layers of this server's share of a pack, which the caller has verified.
#[derive(Clone, Debug)]
pub struct Delivery {
    /// The pack.
    pub pack: PackId,
    /// The number of the first of `layers`.
    pub first_layer: Level,
    /// Whole layers. Any may be empty.
    pub layers: Vec<Sealed>,
}

/// What a [`ShareStore`] works with. The sizes may differ from one start to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShareOptions {
    /// A segment is closed once it has this many bytes; at most 1 GiB.
    pub segment_bytes: u64,
    /// About how much one call of [`ShareStore::reclaim`] copies.
    pub step_bytes: u64,
    /// This much waste is tolerated on top of the proportional limits.
    pub slack_bytes: u64,
    /// How many segments are kept open for reading.
    pub open_files: usize,
    /// How many segments a directory takes before another is used.
    pub directory_segments: usize,
    /// The id in the drive's label, or `None` for the data directory. This must never change.
    pub drive_id: Option<u64>,
}

impl Default for ShareOptions {
    fn default() -> ShareOptions {
        ShareOptions {
            segment_bytes: 32 << 20,
            step_bytes: 4 << 20,
            slack_bytes: 512 << 10,
            open_files: 128,
            directory_segments: 1024,
            drive_id: None,
        }
    }
}

impl ShareOptions {
    /// Sizes at which a few small packs exercise every code path, for tests and simulations.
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

/// The disk space that the shares use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// The length of all segments and hints.
    pub disk_bytes: u64,
    /// The length of all layers that are held.
    pub held_bytes: u64,
    /// The bytes that thorough reclaiming would still act on. It is 0 when the store has settled.
    pub reclaim_bytes: u64,
    /// The garbage in live segments, which copying could free.
    pub waste_bytes: u64,
    /// The bytes that appending and copying have written since the store was opened.
    pub written_bytes: u64,
    /// How many segments are missing or give I/O errors, and may contain shares that are needed.
    pub unreadable_files: u64,
}

impl std::iter::Sum for Usage {
    fn sum<I: Iterator<Item = Usage>>(usages: I) -> Usage {
        usages.fold(Usage::default(), |a, b| Usage {
            disk_bytes: a.disk_bytes + b.disk_bytes,
            held_bytes: a.held_bytes + b.held_bytes,
            reclaim_bytes: a.reclaim_bytes + b.reclaim_bytes,
            waste_bytes: a.waste_bytes + b.waste_bytes,
            written_bytes: a.written_bytes + b.written_bytes,
            unreadable_files: a.unreadable_files + b.unreadable_files,
        })
    }
}

/// The shares that one server holds on one disk. Methods marked "No I/O" never wait for the disk.
pub struct ShareStore {
    options: ShareOptions,
    files: Files,
    health: Health,
    failure: OnceLock<StoreError>,
    rechecker: Mutex<Rechecker>,
    scrubber: Mutex<Scrubber>,
    reclaimer: Mutex<Reclaimer>,
    volume_appender: Mutex<Writer>,
    appender: Mutex<Writer>,
    mark: Mutex<ProgressMark>,
    history_mark: Mutex<HistoryMark>,
    index: Mutex<ShareIndex>,
    damaged_layers: AtomicU64,
    /// The last sequence number that an append of volumes has taken. It may not be durable yet.
    taken_number: AtomicU64,
    is_streaming: AtomicBool,
}

impl ShareStore {
    /// Opens the store, or creates it. Every layer that it then holds is durable. A share that is
    /// corrupt, missing or unreadable is simply not held, but opening fails if the whole disk
    /// seems to be.
    ///
    /// `run` must be a random number, drawn anew for each call. It makes segment names unique.
    pub fn open(
        disk: Arc<dyn Disk>,
        owner: Owner,
        run: u64,
        options: ShareOptions,
    ) -> Result<Self> {
        ShareStore::open_in_steps(disk, owner, run, options, &|| ())
    }

    /// Like [`ShareStore::open`], but calls `step` for each file and directory. That tells a disk
    /// which has much to read from one that hangs.
    pub fn open_in_steps(
        disk: Arc<dyn Disk>,
        owner: Owner,
        run: u64,
        options: ShareOptions,
        step: &dyn Fn(),
    ) -> Result<Self> {
        assert!(options.segment_bytes <= 1 << 30, "offsets in a segment must fit in 32 bits");
        let files = Files::new(disk, owner, run, options);
        let health = Health::new(options.drive_id.is_some());
        let (mut index, mark, scrubber) = recover::recover(&files, &health, options, step)?;
        let history_mark = HistoryMark::find(&files, options, &mut index.stamps);
        let store = ShareStore {
            options,
            files,
            health,
            failure: OnceLock::new(),
            rechecker: Mutex::default(),
            scrubber: Mutex::new(scrubber),
            reclaimer: Mutex::default(),
            volume_appender: Mutex::default(),
            appender: Mutex::default(),
            mark: Mutex::new(mark),
            history_mark: Mutex::new(history_mark),
            index: Mutex::new(index),
            damaged_layers: AtomicU64::new(0),
            taken_number: AtomicU64::new(0),
            is_streaming: AtomicBool::new(false),
        };
        store.take_back_all(step)?;
        Ok(store)
    }

    /// Fails if the first non-empty directory has files of another server than `owner`. This is a
    /// quick check that changes nothing. Opening the store checks all directories.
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

    /// Stores layers in one group commit, of under 2 GiB. They are durable on return, and not
    /// visible to reads before that. Layers that are held already are skipped, as are those that
    /// would leave a gap.
    pub fn append(&self, deliveries: &[Delivery]) -> Result<()> {
        let mut writer = self.appender.lock();
        self.unless_failed(|| {
            let new_layers = self.new_layers(deliveries);
            if new_layers.is_empty() {
                return Ok(());
            }
            let progress = self.next_number(&writer);
            writer.commit(self, &new_layers, progress, |index, _, entry| index.add(entry))
        })
    }

    /// Says whether shares arrive so fast that appends should leave the page cache alone, and the scrub
    /// the newest segments. No I/O.
    pub fn set_streaming(&self, is_streaming: bool) {
        self.is_streaming.store(is_streaming, Ordering::Relaxed);
    }

    fn is_streaming(&self) -> bool {
        self.is_streaming.load(Ordering::Relaxed)
    }

    /// Whether what is appended now will not be in the page cache. No I/O.
    pub fn writes_directly(&self) -> bool {
        self.is_streaming() && self.files.disk.takes_direct_writes()
    }

    /// Like [`ShareStore::append`], for shares of volumes. They have a writer of their own, so
    /// ordinary appends do not wait for them, and they do not share segments with short-lived
    /// packs.
    ///
    /// An old copy of the disk that lacks them must show a lower [`ShareStore::progress`]. Other
    /// appends may overtake this one, so it takes its sequence number only when its bytes are
    /// durable, and saves that in the progress mark. It does so even if every layer was held
    /// already, since a crash may have come between those two steps.
    pub fn append_volumes(&self, deliveries: &[Delivery]) -> Result<()> {
        let mut writer = self.volume_appender.lock();
        self.unless_failed(|| {
            let new_layers = self.new_layers(deliveries);
            writer.commit(self, &new_layers, 0, |index, _, entry| index.add(entry))?;
            let appender = self.appender.lock();
            let number = self.next_number(&appender);
            self.taken_number.store(number, Ordering::Relaxed);
            drop(appender);
            self.mark.lock().reach(&self.files, number, number)?;
            self.index.lock().space.reach(number);
            Ok(())
        })
    }

    /// The next append's sequence number. The argument shows that the `appender`'s lock is held.
    fn next_number(&self, _appender: &Writer) -> u64 {
        self.progress().max(self.taken_number.load(Ordering::Relaxed)) + 1
    }

    /// The highest layer of a pack that is held, with all those below it. No I/O.
    pub fn level(&self, pack: PackId) -> Option<Level> {
        self.index.lock().level(pack)
    }

    /// The length of a pack's layer 0, if that is held. No I/O.
    pub fn fragment_len(&self, pack: PackId) -> Option<u32> {
        Some(self.index.lock().find(pack, 0)?.len)
    }

    /// The highest quarantined layer of a pack. No I/O.
    pub fn highest_set_aside(&self, pack: PackId) -> Option<Level> {
        self.index.lock().quarantine.entries_of(pack).map(|entry| entry.top).max()
    }

    /// The packs of which any layer is held, sorted. No I/O.
    pub fn packs(&self) -> Vec<PackId> {
        self.scan_index(|entry| (entry.layer == 0).then_some(entry.pack))
    }

    /// The first `limit` such packs, from the id `first` on. No I/O.
    pub fn packs_from(&self, first: PackId, limit: usize) -> Vec<PackId> {
        self.index.lock().packs_from(first).take(limit).collect()
    }

    /// The packs of which any layer is quarantined, sorted. No I/O.
    pub fn packs_set_aside(&self) -> Vec<PackId> {
        self.packs_set_aside_from(PackId::FIRST, usize::MAX)
    }

    /// The first `limit` such packs, from the id `first` on. No I/O.
    pub fn packs_set_aside_from(&self, first: PackId, limit: usize) -> Vec<PackId> {
        let (index, mut last) = (self.index.lock(), None);
        let packs = index.quarantine.entries_from(first).map(|entry| entry.pack);
        packs.filter(|&pack| last.replace(pack) != Some(pack)).take(limit).collect()
    }

    /// Drops a pack's layers above `level`, or all of them for `None`, including quarantined ones.
    /// No I/O: the layers may be held again after a restart, until the caller repeats this.
    pub fn prune_to(&self, pack: PackId, level: Option<Level>) {
        self.index.lock().prune_to(pack, level);
    }

    /// The packs that have had layers quarantined since the last call, sorted. No I/O.
    pub fn take_damaged(&self) -> Vec<PackId> {
        self.index.lock().quarantine.take_damaged()
    }

    /// How many shares have failed a read since the last call. One that is quarantined only because
    /// its file has changed does not count. No I/O.
    pub fn take_failed_count(&self) -> u64 {
        self.index.lock().quarantine.take_failed_count()
    }

    /// A count that rises with every append that stores something. A crash does not lower it, so a
    /// lower value shows that the disk has been rolled back. No I/O.
    pub fn progress(&self) -> u64 {
        self.index.lock().space.progress()
    }

    /// The disk space that the shares use. No I/O.
    pub fn usage(&self) -> Usage {
        let ShareIndex { space, quarantine, hints, .. } = &mut *self.index.lock();
        let mut usage = space.usage();
        usage.disk_bytes += hints.disk_bytes;
        let damaged = quarantine.damaged_segments().filter_map(|id| space.account(id));
        usage.reclaim_bytes += damaged.map(|account| account.size.max(1)).sum::<u64>();
        usage.unreadable_files = quarantine.failing(space).len() as u64;
        usage
    }

    /// The delivered layers that extend what is held. An empty layer gets no entry of its own, and
    /// only raises the `top` of the one before it.
    fn new_layers<'a>(&self, deliveries: &'a [Delivery]) -> Vec<NewLayer<'a>> {
        let mut deliveries: Vec<_> = deliveries.iter().collect();
        deliveries.sort_by_key(|delivery| delivery.first_layer);
        let mut levels = BTreeMap::new();
        let mut new_layers: Vec<NewLayer> = Vec::new();
        for &Delivery { pack, first_layer, ref layers } in deliveries {
            let level = levels.entry(pack).or_insert_with(|| self.level(pack));
            for (sealed, layer) in layers.iter().zip(first_layer..=Level::MAX) {
                if layer.checked_sub(1) != *level {
                    continue;
                }
                *level = Some(layer);
                match new_layers.last_mut() {
                    Some(last) if last.pack == pack && sealed.bytes.is_empty() => last.top = layer,
                    _ => new_layers.push(NewLayer { pack, layer, top: layer, sealed }),
                }
            }
        }
        new_layers
    }

    /// Goes over the whole index, 1,024 entries at a time so as not to hold up reads.
    fn scan_index<T>(&self, mut pick: impl FnMut(LayerEntry) -> Option<T>) -> Vec<T> {
        let mut picked = Vec::new();
        let mut last = None;
        loop {
            let page: Vec<_> = self.index.lock().entries_after(last).take(1024).collect();
            let Some(&end) = page.last() else { return picked };
            last = Some(end);
            picked.extend(page.into_iter().filter_map(&mut pick));
        }
    }

    /// Runs work that changes the disk. After one I/O failure the state of the disk is unknown, and
    /// a later sync could falsely report success, so all such work fails from then on.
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
