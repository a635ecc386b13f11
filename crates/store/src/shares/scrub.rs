//! The scrub verifies every stored layer, to find corruption in data that nobody reads. It goes
//! segment by segment, oldest first.
//!
//! A round of a large disk takes weeks, so its position is saved now and then, in the *name* of an
//! empty file. That takes no blocks, so it works on a full disk. The position only decides what is
//! read next: if it is lost or wrong, some segments are checked early or one round late.

use std::io::ErrorKind;
use std::time::Duration;

use shardwright_core::model::seal::BLOCK_BYTES;

use super::ShareStore;
use super::files::Files;
use super::names::{Directory, Kind, Name};
use super::segment::{LayerEntry, SegmentId};
use super::space::{SpaceAccounting, YOUNG_SEGMENTS};
use crate::{Result, StoreError};

/// The position is saved after this many segments' worth of bytes, so a restart repeats at most
/// that much.
const SAVE_SEGMENTS: u64 = 8;
/// A scrub that has fallen behind catches up on at most this much time, so that it never reads in
/// long bursts.
const MAX_CATCH_UP: Duration = Duration::from_secs(10);

/// How fast to scrub.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScrubPace {
    /// The lowest rate.
    pub least_bytes_per_s: u64,
    /// The scrub reads faster than the lowest rate if it must, to finish a round in this time.
    pub longest_round: Duration,
}

#[derive(Default)]
pub struct Scrubber {
    /// The segment being checked, or 0 between rounds.
    segment: SegmentId,
    /// The last segment of this round. Without a fixed end, fast appends would keep the scrub from
    /// ever returning to old data.
    last: SegmentId,
    /// The entries still to be checked in the current segment, last first.
    to_check: Vec<LayerEntry>,
    /// The name of the file with the saved position. Its numbers are those of the next segment to
    /// check and of the round's last segment.
    saved: Option<Name>,
    /// The number in the name of the round's last segment, or a higher one.
    last_number: u64,
    unsaved_bytes: u64,
    /// The store's largest size during this round. The rate is based on this, so that deleting data
    /// that has been checked does not slow the scrub of the rest.
    round_bytes: u64,
    /// The bytes read ahead of schedule, because a layer is always checked whole.
    ahead_bytes: u64,
}

impl Scrubber {
    /// Resumes from a saved position. `segments` are the names of the segments with ids 1, 2, 3 and
    /// so on.
    pub fn resume(saved: Option<Name>, segments: &[Name]) -> Scrubber {
        let Some(Name { number, tag: last_number, .. }) = saved else { return Scrubber::default() };
        let last_of = |count: usize| SegmentId(count as u32);
        let segment = last_of(segments.partition_point(|name| name.number < number));
        let last = last_of(segments.partition_point(|name| name.number <= last_number));
        Scrubber { segment, last, saved, last_number, ..Scrubber::default() }
    }

    /// Moves on to the next segment, and returns false at the end of a round. That leaves the `young`
    /// newest segments to the next round, since most of their packs will be dead by then.
    fn advance(&mut self, space: &SpaceAccounting, last_number: u64, young: u32) -> bool {
        if self.segment == SegmentId::default() {
            (self.last, self.last_number) = (space.last_id(), last_number);
        }
        let next = space.segment_after(self.segment).filter(|&next| next <= self.last);
        let next = next.filter(|next| space.last_id().0 - next.0 >= young);
        self.segment = next.unwrap_or_default();
        next.is_some()
    }

    /// Saves the position. It never moves back, although a file that was restored after start-up is
    /// checked late and has a low number.
    fn save(&mut self, files: &Files) -> Result<()> {
        let Some(segment) = files.name(self.segment) else { return Ok(()) };
        let number = segment.number.max(self.saved.map_or(0, |saved| saved.number));
        let place = Name { directory: Directory::TOP, number, tag: self.last_number };
        let path = |name: Name| name.path(files.owner, Kind::Scrub);
        let made = match files.disk.rename(&path(self.saved.unwrap_or(place)), &path(place)) {
            Err(error) if error.kind() == ErrorKind::NotFound => files.create_empty(&path(place)),
            renamed => renamed.map_err(|error| StoreError::io(&path(place), error)),
        };
        self.unsaved_bytes = 0;
        match made {
            Ok(()) => self.saved = Some(place),
            Err(StoreError::Full | StoreError::Damaged(_)) => return Ok(()),
            Err(error) => return Err(error),
        }
        files.sync_names(Directory::TOP)
    }

    fn end_round(&mut self, files: &Files) -> Result<()> {
        (self.unsaved_bytes, self.round_bytes) = (0, 0);
        let Some(saved) = self.saved.take() else { return Ok(()) };
        files.unlink(&saved.path(files.owner, Kind::Scrub))?;
        files.sync_names(Directory::TOP)
    }
}

impl ShareStore {
    /// Scrubs as many bytes as `pace` calls for in the time `elapsed` since the previous call
    /// began. Returns whether that has ended a round.
    pub fn scrub_at(&self, pace: ScrubPace, elapsed: Duration) -> Result<bool> {
        let scrubber = &mut *self.scrubber.lock();
        scrubber.round_bytes = scrubber.round_bytes.max(self.usage().disk_bytes);
        let needed_bytes_per_s = scrubber.round_bytes.div_ceil(pace.longest_round.as_secs().max(1));
        let bytes_per_s = pace.least_bytes_per_s.max(needed_bytes_per_s);
        let due_bytes = (bytes_per_s as f64 * elapsed.min(MAX_CATCH_UP).as_secs_f64()) as u64;
        let ahead_bytes = scrubber.ahead_bytes;
        let checked_bytes = self.scrub_some(scrubber, due_bytes.saturating_sub(ahead_bytes))?;
        scrubber.ahead_bytes = (ahead_bytes + checked_bytes).saturating_sub(due_bytes);
        Ok(due_bytes > ahead_bytes && scrubber.segment == SegmentId::default())
    }

    /// Checks about this many more bytes, but stops at the end of a round. The next call then
    /// begins another. Layers that are corrupt, unreadable or missing are quarantined as in
    /// [`ShareStore::read`]. A segment with a corrupt listing is marked for evacuation.
    pub fn scrub(&self, bytes: u64) -> Result<()> {
        self.scrub_some(&mut self.scrubber.lock(), bytes).map(drop)
    }

    fn scrub_some(&self, scrubber: &mut Scrubber, bytes: u64) -> Result<u64> {
        let young = if self.is_streaming() { YOUNG_SEGMENTS } else { 0 };
        let mut checked_bytes = 0;
        while checked_bytes < bytes {
            let last_number = self.files.last_number();
            if scrubber.to_check.is_empty()
                && !scrubber.advance(&self.index.lock().space, last_number, young)
            {
                self.unless_failed(|| scrubber.end_round(&self.files))?;
                self.unless_failed(|| self.mark.lock().restore(&self.files))?;
                return Ok(checked_bytes);
            }
            let more_bytes = self.scrub_segment(scrubber, bytes - checked_bytes)?;
            checked_bytes += more_bytes.max(BLOCK_BYTES as u64);
        }
        scrubber.unsaved_bytes += checked_bytes;
        if scrubber.unsaved_bytes >= SAVE_SEGMENTS * self.options.segment_bytes {
            self.unless_failed(|| scrubber.save(&self.files))?;
        }
        Ok(checked_bytes)
    }

    fn scrub_segment(&self, scrubber: &mut Scrubber, bytes: u64) -> Result<u64> {
        let Some(segment) = self.visit(scrubber.segment)? else {
            scrubber.to_check.clear();
            return Ok(0);
        };
        if scrubber.to_check.is_empty() {
            scrubber.to_check = self.list(&segment)?;
        }
        let mut checked_bytes = 0;
        while let Some(listed) = scrubber.to_check.pop_if(|_| checked_bytes < bytes) {
            checked_bytes += self.check(&segment, &listed).map_or(0, |_| listed.stored_bytes());
        }
        Ok(checked_bytes)
    }
}
