//! Looking for rot in what nobody reads: segment by segment, oldest first, each from front to back.
//!
//! A round of a large disk takes weeks, so its place is saved now and then, in the *name* of an
//! empty file. That takes no blocks, so it works on a full disk. The place only decides what is read
//! next: if it is lost or wrong, some segments are checked early or one round late.

use std::io::ErrorKind;
use std::time::Duration;

use shardwright_core::model::seal::BLOCK_BYTES;

use super::ShareStore;
use super::files::Files;
use super::ledger::Ledger;
use super::names::{Directory, Kind, Name};
use super::segment::{Extent, SegmentId};
use crate::{Result, StoreError};

/// The place is saved after this many segments' worth of bytes, which a restart checks again.
const SAVE_SEGMENTS: u64 = 8;
/// Time that the scrub has lost is made up for only this far, so that it never reads in long bursts.
const MAX_ARREARS: Duration = Duration::from_secs(10);

/// How fast to scrub.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScrubPace {
    /// The rate for a store that is small enough.
    pub least_bytes_per_s: u64,
    /// A larger store is read as fast as it takes to finish a round in this time.
    pub longest_round: Duration,
}

#[derive(Default)]
pub struct Scrubber {
    /// The segment being checked, or 0 between rounds.
    segment: SegmentId,
    /// The round's last segment. Appends may outrun the scrub, and must not keep it from old data.
    last: SegmentId,
    /// What is left to check in it, last first.
    to_check: Vec<Extent>,
    /// The file with the place. Its numbers are those of the next segment and of the round's last.
    saved: Option<Name>,
    /// The number in the name of the round's last segment, or a higher one.
    last_number: u64,
    unsaved_bytes: u64,
    /// The most that the store has had in this round. Deleting what was checked must not slow it.
    round_bytes: u64,
    /// What was read beyond the pace, since a layer is checked whole.
    ahead_bytes: u64,
}

impl Scrubber {
    /// Goes on from a saved place, given the segments' names in the order of their ids, from 1.
    pub fn resume(saved: Option<Name>, segments: &[Name]) -> Scrubber {
        let Some(Name { number, tag: last_number, .. }) = saved else { return Scrubber::default() };
        let last_of = |count: usize| SegmentId(count as u32);
        let segment = last_of(segments.partition_point(|name| name.number < number));
        let last = last_of(segments.partition_point(|name| name.number <= last_number));
        Scrubber { segment, last, saved, last_number, ..Scrubber::default() }
    }

    /// Moves on to the next segment, and returns false at the end of a round.
    fn advance(&mut self, ledger: &Ledger, last_number: u64) -> bool {
        if self.segment == SegmentId::default() {
            (self.last, self.last_number) = (ledger.last_id(), last_number);
        }
        let next = ledger.segment_after(self.segment).filter(|&next| next <= self.last);
        self.segment = next.unwrap_or_default();
        next.is_some()
    }

    /// A file that came back late has a low number and a late turn, and does not move the place back.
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
    /// Scrubs what is due for the time that has `elapsed` since the last such call began.
    pub fn scrub_at(&self, pace: ScrubPace, elapsed: Duration) -> Result<()> {
        let scrubber = &mut *self.scrubber.lock();
        scrubber.round_bytes = scrubber.round_bytes.max(self.usage().disk_bytes);
        let needed_bytes_per_s = scrubber.round_bytes.div_ceil(pace.longest_round.as_secs().max(1));
        let bytes_per_s = pace.least_bytes_per_s.max(needed_bytes_per_s);
        let due_bytes = (bytes_per_s as f64 * elapsed.min(MAX_ARREARS).as_secs_f64()) as u64;
        let ahead_bytes = scrubber.ahead_bytes;
        let checked_bytes = self.scrub_some(scrubber, due_bytes.saturating_sub(ahead_bytes))?;
        scrubber.ahead_bytes = (ahead_bytes + checked_bytes).saturating_sub(due_bytes);
        Ok(())
    }

    /// Checks about this many more bytes, going round for ever. A call ends with the round at the
    /// latest. Layers that are rotten, unreadable or missing are set aside as in
    /// [`ShareStore::read`]; a segment with a rotten listing is left for reclaiming to rewrite.
    pub fn scrub(&self, bytes: u64) -> Result<()> {
        self.scrub_some(&mut self.scrubber.lock(), bytes).map(drop)
    }

    fn scrub_some(&self, scrubber: &mut Scrubber, bytes: u64) -> Result<u64> {
        let mut checked_bytes = 0;
        while checked_bytes < bytes {
            let last_number = self.files.last_number();
            if scrubber.to_check.is_empty()
                && !scrubber.advance(&self.catalog.lock().ledger, last_number)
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
