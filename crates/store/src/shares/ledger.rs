//! How much of each segment is waste, and which segment to free next. No I/O.
//!
//! Removing a segment in which nothing is held is free, and values mostly die in the order of
//! their birth. So under load copying waits until a good deal is wasted, and only in quiet times
//! does it go after the last percent. It always starts where it gains most for each byte copied.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};

use shardwright_core::dense::DenseMap;

use super::reclaim::Effort;
use super::segment::{Extent, Listing, SegmentId};
use super::{ShareOptions, Usage};

/// About what an extent takes in its two listings, so that even an empty one weighs something.
const LISTING_BYTES: u64 = 32;
/// What a file may lose to the rounding of its last block.
const FILE_BYTES: u64 = 4096;
/// Closed segments below this size, which restarts leave behind, are worth merging.
const SMALL_BYTES: u64 = 1 << 20;
/// Under load, waste may reach this fraction of what is held, beside that in open segments.
const BUSY_DIVISOR: u64 = 4;
/// In quiet times it may reach this one.
const QUIET_DIVISOR: u64 = 128;
/// The appender and the reclaimer have two each. Those of volumes seldom have waste.
const OPEN_SEGMENTS: u64 = 4;
/// Under load segments die about as fast as they are begun, so a few spares are enough.
const MAX_SPARES: usize = 2;
/// A file grows a little each time that it is written over, until it is too large by this fraction.
const SPARE_GROWTH_DIVISOR: u64 = 2;
/// A pack dies young if fewer segments than this have been begun since its own.
const YOUNG_SEGMENTS: u32 = 12;
/// This many bytes that die young earn one of upper layers a place beside layer 0. So the waste
/// that this leaves in the young segments is within what [`OPEN_SEGMENTS`] allows.
const MINGLE_DIVISOR: u64 = 3;

/// A dead segment's file, kept to be written over.
#[derive(Clone, Copy, Debug)]
pub struct Spare {
    pub id: SegmentId,
    pub size: u64,
}

/// What is known of one segment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Account {
    pub size: u64,
    /// The number of the latest append in it.
    pub progress: u64,
    /// A writer may still add to it.
    pub open: bool,
    /// It is to be emptied and removed, however little of it is waste.
    pub doomed: bool,
    /// Its file is not to become a spare, since it has rot in it or its room is wanted.
    must_go: bool,
    /// A read of it has failed.
    pub suspect: bool,
    /// What its file has beyond `size`, left from the segment that it was before.
    pub stale_bytes: u64,
    held_extents: u32,
    /// How many reasons there are to keep its file: see the `quarantine` module.
    pins: u32,
    forgotten_bytes: u64,
}

/// Which of the ledger's queues a segment is in.
enum Standing {
    Dead,
    Doomed,
    Wasteful { bytes: u64 },
    Tight,
}

pub struct Ledger {
    options: ShareOptions,
    accounts: DenseMap<SegmentId, Account>,
    dead: BTreeSet<SegmentId>,
    doomed: BTreeSet<SegmentId>,
    /// By the fraction wasted, most first, and then by age.
    wasteful: BTreeSet<(Reverse<u64>, SegmentId)>,
    spares: Vec<Spare>,
    last_id: SegmentId,
    progress: u64,
    disk_bytes: u64,
    held_bytes: u64,
    /// The size of the dead and the doomed, and all stale bytes.
    due_bytes: u64,
    /// The waste in the wasteful.
    waste_bytes: u64,
    /// The bytes of upper layers that may go beside layer 0.
    mingle_bytes: u64,
    pub written_bytes: u64,
}

fn weight(extent: &Extent) -> u64 {
    extent.stored_bytes() + LISTING_BYTES
}

impl Ledger {
    pub fn new(options: ShareOptions, progress: u64) -> Ledger {
        Ledger {
            options,
            accounts: DenseMap::default(),
            dead: BTreeSet::new(),
            doomed: BTreeSet::new(),
            wasteful: BTreeSet::new(),
            spares: Vec::new(),
            last_id: SegmentId(0),
            progress,
            disk_bytes: 0,
            held_bytes: 0,
            due_bytes: 0,
            waste_bytes: 0,
            mingle_bytes: 0,
            written_bytes: 0,
        }
    }

    pub fn progress(&self) -> u64 {
        self.progress
    }

    /// Notes that an append's number is durable, outside any segment.
    pub fn reach(&mut self, progress: u64) {
        self.progress = self.progress.max(progress);
    }

    pub fn usage(&self) -> Usage {
        let excess_bytes = if self.wastes_too_much(true) { self.waste_bytes } else { 0 };
        let Ledger { held_bytes, waste_bytes, written_bytes, .. } = *self;
        let spare_bytes: u64 = self.spares.iter().map(|spare| spare.size).sum();
        let disk_bytes = self.disk_bytes + spare_bytes;
        let reclaim_bytes = self.due_bytes + excess_bytes + spare_bytes;
        Usage {
            disk_bytes,
            held_bytes,
            reclaim_bytes,
            waste_bytes,
            written_bytes,
            ..Usage::default()
        }
    }

    pub fn account(&self, id: SegmentId) -> Option<Account> {
        self.accounts.get(id)
    }

    /// The first segment with a number above `id`.
    pub fn segment_after(&self, id: SegmentId) -> Option<SegmentId> {
        self.accounts.range((Excluded(id), Unbounded)).map(|(next, _)| next).next()
    }

    pub fn last_id(&self) -> SegmentId {
        self.last_id
    }

    pub fn next_id(&mut self) -> SegmentId {
        self.last_id.0 = self.last_id.0.checked_add(1).expect("segment numbers last");
        self.last_id
    }

    /// Enters a segment, as open and empty.
    pub fn open(&mut self, id: SegmentId, stale_bytes: u64) {
        self.last_id = self.last_id.max(id);
        self.enter(id, Account { open: true, stale_bytes, ..Account::default() });
    }

    /// Enters a closed segment in which everything is held, as nearly all are at a start.
    pub fn enter_held(
        &mut self,
        id: SegmentId,
        size: u64,
        Listing { progress, extents }: &Listing,
    ) {
        self.progress = self.progress.max(*progress);
        self.held_bytes += extents.iter().map(|extent| u64::from(extent.len)).sum::<u64>();
        let (progress, held_extents) = (*progress, extents.len() as u32);
        self.enter(id, Account { size, progress, held_extents, ..Account::default() });
    }

    /// Books durable extents. They count as forgotten until they are held.
    pub fn grow(&mut self, id: SegmentId, size: u64, added: &Listing) {
        self.progress = self.progress.max(added.progress);
        self.written_bytes += added.extents.iter().map(weight).sum::<u64>();
        self.update(id, |account| {
            account.stale_bytes = account.stale_bytes.saturating_sub(size - account.size);
            account.size = size;
            account.progress = account.progress.max(added.progress);
            account.forgotten_bytes += added.extents.iter().map(weight).sum::<u64>();
        });
    }

    /// Notes that a segment's file has been cut to its size.
    pub fn trim(&mut self, id: SegmentId) {
        self.update(id, |account| account.stale_bytes = 0);
    }

    pub fn close(&mut self, id: SegmentId, size: u64) {
        self.update(id, |account| (account.open, account.size) = (false, size));
    }

    pub fn doom(&mut self, id: SegmentId) {
        self.update(id, |account| (account.doomed, account.must_go) = (true, true));
    }

    /// Dooms a segment that has nothing wrong with it but its waste, so its file may be used again.
    pub fn doom_to_reuse(&mut self, id: SegmentId) {
        self.update(id, |account| account.doomed = true);
    }

    /// Notes that a read of a segment has failed, and tells whether it is the first.
    pub fn mark_suspect(&mut self, id: SegmentId) -> bool {
        let mut is_first = false;
        self.update(id, |account| is_first = !std::mem::replace(&mut account.suspect, true));
        is_first
    }

    /// Keeps a segment from being removed or written over, until as many calls of
    /// [`Ledger::unpin`].
    pub fn pin(&mut self, id: SegmentId) {
        self.update(id, |account| account.pins += 1);
    }

    pub fn unpin(&mut self, id: SegmentId) {
        self.update(id, |account| account.pins -= 1);
    }

    pub fn holds_any(&self, id: SegmentId) -> bool {
        self.accounts.get(id).is_some_and(|account| account.held_extents > 0)
    }

    pub fn is_pinned(&self, id: SegmentId) -> bool {
        self.accounts.get(id).is_some_and(|account| account.pins > 0)
    }

    pub fn remove(&mut self, id: SegmentId) {
        assert!(self.dead.contains(&id), "only dead segments are removed");
        let account = self.accounts.remove(id).expect("a dead segment has an account");
        self.book(id, &account, false);
    }

    /// Makes a dead segment a spare, if one is wanted and it is full-sized and free of known rot.
    pub fn keep_as_spare(&mut self, id: SegmentId) -> bool {
        let Account { size, must_go, suspect, .. } = self.accounts.get(id).expect("a dead segment");
        let least_bytes = self.options.segment_bytes;
        let fits = (least_bytes..=least_bytes + least_bytes / SPARE_GROWTH_DIVISOR).contains(&size);
        let wanted = self.spares.len() < MAX_SPARES && fits && !must_go && !suspect;
        if wanted {
            self.remove(id);
            self.spares.push(Spare { id, size });
        }
        wanted
    }

    pub fn take_spare(&mut self) -> Option<Spare> {
        self.spares.pop()
    }

    /// Books extents of one segment as held.
    pub fn hold(&mut self, id: SegmentId, extents: &[Extent]) {
        self.held_bytes += extents.iter().map(|extent| u64::from(extent.len)).sum::<u64>();
        self.update(id, |account| {
            account.held_extents += extents.len() as u32;
            account.forgotten_bytes -= extents.iter().map(weight).sum::<u64>();
        });
    }

    pub fn release(&mut self, extent: &Extent) {
        self.held_bytes -= u64::from(extent.len);
        self.update(extent.segment, |account| {
            account.held_extents -= 1;
            account.forgotten_bytes += weight(extent);
        });
    }

    /// Notes that an extent is no longer wanted, as opposed to having moved.
    pub fn died(&mut self, extent: &Extent) {
        if extent.layer == 0 && self.last_id.0 - extent.segment.0 < YOUNG_SEGMENTS {
            let earned_bytes = self.mingle_bytes + u64::from(extent.len) / MINGLE_DIVISOR;
            self.mingle_bytes = earned_bytes.min(self.options.segment_bytes / MINGLE_DIVISOR);
        }
    }

    /// Whether these bytes of upper layers should go beside layer 0, which saves a sync. Their
    /// holes would have a lasting segment copied, so it is done only as far as packs die young.
    pub fn mingle(&mut self, upper_bytes: u64) -> bool {
        let left_bytes = self.mingle_bytes.checked_sub(upper_bytes);
        left_bytes.inspect(|&left_bytes| self.mingle_bytes = left_bytes).is_some()
    }

    /// A closed segment in which nothing is held or set aside. It stays so.
    pub fn next_dead(&self) -> Option<SegmentId> {
        self.dead.first().copied()
    }

    /// The segment to empty next, if any is worth it.
    pub fn next_to_empty(&self, effort: Effort) -> Option<SegmentId> {
        let is_closed = |id| self.account(id).is_some_and(|account| !account.open);
        let mut wasteful = self.wasteful.iter().map(|&(_, id)| id);
        let worst = wasteful.find(|&id| effort == Effort::Thorough || is_closed(id));
        let is_worth_it = self.wastes_too_much(effort != Effort::Light);
        worst.filter(|_| is_worth_it).or(self.doomed.first().copied())
    }

    fn wastes_too_much(&self, thorough: bool) -> bool {
        let allowed_bytes = match thorough {
            true => self.held_bytes / QUIET_DIVISOR,
            false => self.held_bytes / BUSY_DIVISOR + OPEN_SEGMENTS * self.options.segment_bytes,
        };
        self.waste_bytes > allowed_bytes + self.options.slack_bytes
    }

    fn standing(&self, account: &Account) -> Standing {
        // A segment that copying has filled is never small, so merging comes to an end.
        let small = !account.open && account.size < SMALL_BYTES.min(self.options.segment_bytes);
        match account.forgotten_bytes + if small { FILE_BYTES } else { 0 } {
            // What is sound in it moves out even so, since a restart might not find it there.
            _ if account.pins > 0 && account.doomed && account.held_extents > 0 => Standing::Doomed,
            _ if account.pins > 0 => Standing::Tight,
            _ if !account.open && account.held_extents == 0 => Standing::Dead,
            _ if account.doomed => Standing::Doomed,
            0 => Standing::Tight,
            bytes => Standing::Wasteful { bytes },
        }
    }

    /// Changes an account, unless its segment has been removed.
    fn update(&mut self, id: SegmentId, change: impl FnOnce(&mut Account)) {
        if let Some(mut account) = self.accounts.get(id) {
            self.book(id, &account, false);
            change(&mut account);
            self.enter(id, account);
        }
    }

    fn enter(&mut self, id: SegmentId, account: Account) {
        self.accounts.insert(id, account);
        self.book(id, &account, true);
    }

    /// Puts an account into the totals and its queue, or takes it out of them.
    fn book(&mut self, id: SegmentId, account: &Account, present: bool) {
        fn list<T: Ord>(queue: &mut BTreeSet<T>, item: T, present: bool) {
            assert!(if present { queue.insert(item) } else { queue.remove(&item) });
        }
        let count = |total: &mut u64, bytes| {
            *total = if present { *total + bytes } else { *total - bytes };
        };
        // Even an empty file is something to act on.
        let size = account.size.max(1);
        count(&mut self.disk_bytes, account.size + account.stale_bytes);
        count(&mut self.due_bytes, account.stale_bytes);
        match self.standing(account) {
            Standing::Dead => {
                count(&mut self.due_bytes, size);
                list(&mut self.dead, id, present);
            }
            Standing::Doomed => {
                count(&mut self.due_bytes, size);
                list(&mut self.doomed, id, present);
            }
            Standing::Wasteful { bytes } => {
                count(&mut self.waste_bytes, bytes);
                list(&mut self.wasteful, (Reverse((bytes << 16) / size), id), present);
            }
            Standing::Tight => {}
        }
    }
}
