//! Counts the garbage in each segment, and chooses which segment to free next. No I/O.
//!
//! A segment is *dead* when it is closed and none of its layers is needed. Removing it costs no
//! copying, and values are mostly deleted in the order in which they were written. So under load
//! the store lets waste grow to a quarter of the held bytes before it *evacuates* a segment, by
//! copying its live layers out. When idle it goes down to 1/128. It always begins with the segment
//! that has the largest fraction of waste.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};

use shardwright_core::dense::DenseMap;

use super::reclaim::Effort;
use super::segment::{LayerEntry, Listing, SegmentId};
use super::{ShareOptions, Usage};

/// About what an entry takes in its batch's listing and the footer together. Counting it makes even
/// an empty layer count as waste once it is pruned.
const LISTING_BYTES: u64 = 32;
/// The space that a file may lose to the rounding of its last block.
const FILE_BYTES: u64 = 4096;
/// Closed segments below this size, which restarts leave behind, are worth merging.
const SMALL_BYTES: u64 = 1 << 20;
/// Under load, waste may reach a quarter of the held bytes, plus [`OPEN_SEGMENTS`] segments.
const BUSY_DIVISOR: u64 = 4;
/// When the store is idle, waste may reach 1/128 of the held bytes.
const QUIET_DIVISOR: u64 = 128;
/// A frugal store tolerates this fraction of that, and of the slack.
const FRUGAL_DIVISOR: u64 = 16;
/// The open segments that may be all waste: two for appends and two for reclaiming. The two for
/// volumes are not counted, since they seldom have waste.
const OPEN_SEGMENTS: u64 = 4;
/// Under load segments die about as fast as they are created, so two spare files are enough.
const MAX_SPARES: usize = 2;
/// A file grows a little each time that it is reused. Once it is half as large again as a segment,
/// it is removed instead.
const SPARE_GROWTH_DIVISOR: u64 = 2;
/// A pack is short-lived if it is deleted before this many segments have been created after its
/// own.
pub const YOUNG_SEGMENTS: u32 = 12;
/// For every 3 bytes of short-lived packs, 1 byte of upper layers may share layer 0's file, which
/// saves an fsync. Pruning those layers then leaves at most a third of [`YOUNG_SEGMENTS`] as waste,
/// which is what [`OPEN_SEGMENTS`] allows.
const COLOCATE_DIVISOR: u64 = 3;

/// A segment is nearly dead if at most this fraction of it is held.
const NEARLY_DEAD_DIVISOR: u64 = 8;

/// A dead segment's file, kept so that a new segment can overwrite it.
#[derive(Clone, Copy, Debug)]
pub struct Spare {
    pub id: SegmentId,
    pub size: u64,
}

/// The state and the byte counts of one segment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Account {
    pub size: u64,
    /// The sequence number of the latest append in the segment.
    pub progress: u64,
    /// A writer may still append to the segment.
    pub open: bool,
    /// Its live layers are to be copied out and the segment freed, however little of it is waste.
    pub evacuating: bool,
    /// Its file must be removed and not reused, because it is damaged or its space is needed.
    must_remove: bool,
    /// A read of it has failed.
    pub suspect: bool,
    /// The bytes of its file beyond `size`: those of a previous segment, or the zeros of a direct write.
    pub stale_bytes: u64,
    held_entries: u32,
    /// While this is above 0, the file is neither removed nor reused. The `quarantine` module pins
    /// it.
    pins: u32,
    forgotten_bytes: u64,
}

/// What reclaiming can do with a segment. Each state but `Tight` has a queue.
enum SegmentState {
    Dead,
    Evacuating,
    Wasteful { bytes: u64 },
    Tight,
}

pub struct SpaceAccounting {
    options: ShareOptions,
    accounts: DenseMap<SegmentId, Account>,
    dead: BTreeSet<SegmentId>,
    evacuating: BTreeSet<SegmentId>,
    /// The segments that have waste: the largest fraction first, and then the oldest.
    wasteful: BTreeSet<(Reverse<u64>, SegmentId)>,
    spares: Vec<Spare>,
    last_id: SegmentId,
    progress: u64,
    disk_bytes: u64,
    held_bytes: u64,
    /// The bytes that will be freed in any case: dead and evacuating segments, and stale bytes.
    due_bytes: u64,
    /// The total waste of the segments in `wasteful`.
    waste_bytes: u64,
    /// How many more bytes of upper layers may share layer 0's file. See [`COLOCATE_DIVISOR`].
    colocate_bytes: u64,
    pub written_bytes: u64,
    pub is_frugal: bool,
    /// The size of the largest segment that there has been since the store was opened.
    pub largest_bytes: u64,
}

fn weight(entry: &LayerEntry) -> u64 {
    entry.stored_bytes() + LISTING_BYTES
}

impl SpaceAccounting {
    pub fn new(options: ShareOptions, progress: u64) -> SpaceAccounting {
        SpaceAccounting {
            options,
            accounts: DenseMap::default(),
            dead: BTreeSet::new(),
            evacuating: BTreeSet::new(),
            wasteful: BTreeSet::new(),
            spares: Vec::new(),
            last_id: SegmentId(0),
            progress,
            disk_bytes: 0,
            held_bytes: 0,
            due_bytes: 0,
            waste_bytes: 0,
            colocate_bytes: 0,
            written_bytes: 0,
            is_frugal: false,
            largest_bytes: 0,
        }
    }

    pub fn progress(&self) -> u64 {
        self.progress
    }

    /// Raises the count of appends to a number that was saved in the progress mark, not in a
    /// segment.
    pub fn reach(&mut self, progress: u64) {
        self.progress = self.progress.max(progress);
    }

    pub fn usage(&self) -> Usage {
        let excess_bytes = if self.wastes_too_much(true) { self.waste_bytes } else { 0 };
        let SpaceAccounting { held_bytes, waste_bytes, written_bytes, .. } = *self;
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

    /// Adds a segment that is open and empty.
    pub fn open(&mut self, id: SegmentId, stale_bytes: u64) {
        self.last_id = self.last_id.max(id);
        self.enter(id, Account { open: true, stale_bytes, ..Account::default() });
    }

    /// Adds a closed segment all of whose layers are held, as nearly all are at start-up.
    pub fn enter_held(
        &mut self,
        id: SegmentId,
        size: u64,
        Listing { progress, entries, .. }: &Listing,
    ) {
        self.progress = self.progress.max(*progress);
        self.held_bytes += entries.iter().map(|entry| u64::from(entry.len)).sum::<u64>();
        let progress = *progress;
        let held_entries = entries.len() as u32;
        self.enter(id, Account { size, progress, held_entries, ..Account::default() });
    }

    /// Records entries that have become durable. They count as waste until [`Self::hold`] is
    /// called.
    pub fn grow(&mut self, id: SegmentId, size: u64, added: &Listing) {
        self.progress = self.progress.max(added.progress);
        self.written_bytes += added.entries.iter().map(weight).sum::<u64>();
        self.update(id, |account| {
            account.stale_bytes = account.stale_bytes.saturating_sub(size - account.size);
            account.size = size;
            account.progress = account.progress.max(added.progress);
            account.forgotten_bytes += added.entries.iter().map(weight).sum::<u64>();
        });
    }

    /// Notes that zeros have been written beyond a segment's size.
    pub fn pad(&mut self, id: SegmentId, bytes: u64) {
        if self.account(id).is_some_and(|account| account.stale_bytes < bytes) {
            self.update(id, |account| account.stale_bytes = bytes);
        }
    }

    /// Notes that a segment's file has been truncated, so that it has no stale bytes.
    pub fn trim(&mut self, id: SegmentId) {
        self.update(id, |account| account.stale_bytes = 0);
    }

    pub fn close(&mut self, id: SegmentId, size: u64) {
        self.update(id, |account| (account.open, account.size) = (false, size));
    }

    pub fn evacuate(&mut self, id: SegmentId) {
        self.update(id, |account| (account.evacuating, account.must_remove) = (true, true));
    }

    /// Marks a segment for evacuation because of its waste alone, so its file may become a spare.
    pub fn evacuate_for_reuse(&mut self, id: SegmentId) {
        self.update(id, |account| account.evacuating = true);
    }

    /// Notes that a read of a segment has failed, and returns whether that was its first failure.
    pub fn mark_suspect(&mut self, id: SegmentId) -> bool {
        let mut is_first = false;
        self.update(id, |account| is_first = !std::mem::replace(&mut account.suspect, true));
        is_first
    }

    /// Keeps a segment from being removed or overwritten until a matching call of [`Self::unpin`].
    pub fn pin(&mut self, id: SegmentId) {
        self.update(id, |account| account.pins += 1);
    }

    pub fn unpin(&mut self, id: SegmentId) {
        self.update(id, |account| account.pins -= 1);
    }

    pub fn holds_any(&self, id: SegmentId) -> bool {
        self.accounts.get(id).is_some_and(|account| account.held_entries > 0)
    }

    pub fn is_pinned(&self, id: SegmentId) -> bool {
        self.accounts.get(id).is_some_and(|account| account.pins > 0)
    }

    pub fn remove(&mut self, id: SegmentId) {
        assert!(self.dead.contains(&id), "only dead segments are removed");
        let account = self.accounts.remove(id).expect("a dead segment has an account");
        self.tally(id, &account, false);
    }

    /// Keeps a dead segment's file for reuse, if there are too few spares and the file is
    /// full-sized and not known to be damaged. Returns whether it did.
    pub fn keep_as_spare(&mut self, id: SegmentId) -> bool {
        let Account { size, must_remove, suspect, .. } =
            self.accounts.get(id).expect("a dead segment");
        let least_bytes = self.options.segment_bytes;
        let fits = (least_bytes..=least_bytes + least_bytes / SPARE_GROWTH_DIVISOR).contains(&size);
        let wanted = self.spares.len() < MAX_SPARES && fits && !must_remove && !suspect;
        if wanted {
            self.remove(id);
            self.spares.push(Spare { id, size });
        }
        wanted
    }

    pub fn take_spare(&mut self) -> Option<Spare> {
        self.spares.pop()
    }

    /// Counts entries of one segment as held, instead of as waste.
    pub fn hold(&mut self, id: SegmentId, entries: &[LayerEntry]) {
        self.held_bytes += entries.iter().map(|entry| u64::from(entry.len)).sum::<u64>();
        self.update(id, |account| {
            account.held_entries += entries.len() as u32;
            account.forgotten_bytes -= entries.iter().map(weight).sum::<u64>();
        });
    }

    pub fn release(&mut self, entry: &LayerEntry) {
        self.held_bytes -= u64::from(entry.len);
        self.update(entry.segment, |account| {
            account.held_entries -= 1;
            account.forgotten_bytes += weight(entry);
        });
    }

    /// Notes that an entry was pruned or deleted, as opposed to copied elsewhere. A short-lived
    /// pack adds to the allowance of [`Self::colocate`].
    pub fn note_deleted(&mut self, entry: &LayerEntry) {
        if entry.layer == 0 && self.last_id.0 - entry.segment.0 < YOUNG_SEGMENTS {
            let earned_bytes = self.colocate_bytes + u64::from(entry.len) / COLOCATE_DIVISOR;
            self.colocate_bytes = earned_bytes.min(self.options.segment_bytes / COLOCATE_DIVISOR);
        }
    }

    /// Whether these bytes of upper layers may go in layer 0's file, which saves an fsync. If so,
    /// they are taken from the allowance. Pruning them leaves holes that would force a long-lived
    /// segment to be copied, so only short-lived packs earn that allowance.
    pub fn colocate(&mut self, upper_bytes: u64) -> bool {
        let left_bytes = self.colocate_bytes.checked_sub(upper_bytes);
        left_bytes.inspect(|&left_bytes| self.colocate_bytes = left_bytes).is_some()
    }

    /// The oldest dead segment. A dead segment never becomes live again.
    pub fn next_dead(&self) -> Option<SegmentId> {
        self.dead.first().copied()
    }

    /// The segment to evacuate next, if any is worth it.
    pub fn next_to_evacuate(&self, effort: Effort) -> Option<SegmentId> {
        let is_closed = |id| self.account(id).is_some_and(|account| !account.open);
        let mut wasteful = self.wasteful.iter().map(|&(_, id)| id);
        let worst = wasteful.find(|&id| effort == Effort::Thorough || is_closed(id));
        let is_worth_it = self.wastes_too_much(effort != Effort::Light);
        worst.filter(|_| is_worth_it).or(self.evacuating.first().copied())
    }

    pub fn has_nearly_dead(&self) -> bool {
        let worst = self.next_to_evacuate(Effort::Steady).and_then(|id| self.account(id));
        worst.is_some_and(|it| it.forgotten_bytes >= it.size - it.size / NEARLY_DEAD_DIVISOR)
    }

    fn wastes_too_much(&self, thorough: bool) -> bool {
        let allowed_bytes = match thorough {
            true => self.held_bytes / QUIET_DIVISOR,
            false => self.held_bytes / BUSY_DIVISOR + OPEN_SEGMENTS * self.options.segment_bytes,
        };
        let divisor = if thorough && self.is_frugal { FRUGAL_DIVISOR } else { 1 };
        self.waste_bytes > (allowed_bytes + self.options.slack_bytes) / divisor
    }

    fn state(&self, account: &Account) -> SegmentState {
        // Segments that were closed because they were full never count as small, or merging small
        // segments would never end.
        let small = !account.open && account.size < SMALL_BYTES.min(self.options.segment_bytes);
        match account.forgotten_bytes + if small { FILE_BYTES } else { 0 } {
            // A pinned file stays, but its intact layers are still copied out, since a restart
            // might not be able to read them there.
            _ if account.pins > 0 && account.evacuating && account.held_entries > 0 => {
                SegmentState::Evacuating
            }
            _ if account.pins > 0 => SegmentState::Tight,
            _ if !account.open && account.held_entries == 0 => SegmentState::Dead,
            _ if account.evacuating => SegmentState::Evacuating,
            0 => SegmentState::Tight,
            bytes => SegmentState::Wasteful { bytes },
        }
    }

    /// Changes a segment's account, unless the segment has been removed.
    fn update(&mut self, id: SegmentId, change: impl FnOnce(&mut Account)) {
        if let Some(mut account) = self.accounts.get(id) {
            self.tally(id, &account, false);
            change(&mut account);
            self.enter(id, account);
        }
    }

    fn enter(&mut self, id: SegmentId, account: Account) {
        self.accounts.insert(id, account);
        self.tally(id, &account, true);
    }

    /// Adds an account to the totals and to its queue if `present`, and otherwise takes it out.
    fn tally(&mut self, id: SegmentId, account: &Account, present: bool) {
        fn list<T: Ord>(queue: &mut BTreeSet<T>, item: T, present: bool) {
            assert!(if present { queue.insert(item) } else { queue.remove(&item) });
        }
        let count = |total: &mut u64, bytes| {
            *total = if present { *total + bytes } else { *total - bytes };
        };
        // An empty file counts as one byte, so that the store is not settled until it is removed.
        let size = account.size.max(1);
        self.largest_bytes = self.largest_bytes.max(size);
        count(&mut self.disk_bytes, account.size + account.stale_bytes);
        count(&mut self.due_bytes, account.stale_bytes);
        match self.state(account) {
            SegmentState::Dead => {
                count(&mut self.due_bytes, size);
                list(&mut self.dead, id, present);
            }
            SegmentState::Evacuating => {
                count(&mut self.due_bytes, size);
                list(&mut self.evacuating, id, present);
            }
            SegmentState::Wasteful { bytes } => {
                count(&mut self.waste_bytes, bytes);
                list(&mut self.wasteful, (Reverse((bytes << 16) / size), id), present);
            }
            SegmentState::Tight => {}
        }
    }
}
