//! Looking for rot in what nobody reads: segment by segment, each from front to back.

use shardwright_core::seal::BLOCK_BYTES;

use super::ShareStore;
use super::ledger::Ledger;
use super::segment::{Extent, SegmentId};
use crate::Result;

#[derive(Default)]
pub struct Scrubber {
    /// The segment being checked, or 0 between rounds.
    segment: SegmentId,
    /// The round's last segment. Appends may outrun the scrub, and must not keep it from old data.
    last: SegmentId,
    /// What is left to check in it, last first.
    to_check: Vec<Extent>,
}

impl Scrubber {
    /// Moves on to the next segment, and returns false at the end of a round.
    fn advance(&mut self, ledger: &Ledger) -> bool {
        if self.segment == SegmentId::default() {
            self.last = ledger.last_id();
        }
        let next = ledger.segment_after(self.segment).filter(|&next| next <= self.last);
        self.segment = next.unwrap_or_default();
        next.is_some()
    }
}

impl ShareStore {
    /// Checks about this many more bytes, going round for ever. A call ends with the round at the
    /// latest. Layers that are rotten, unreadable or missing are set aside as in
    /// [`ShareStore::read`]; a segment with a rotten listing is left for reclaiming to rewrite.
    pub fn scrub(&self, bytes: u64) -> Result<()> {
        let scrubber = &mut *self.scrubber.lock();
        let mut left_bytes = bytes;
        while left_bytes > 0 {
            if scrubber.to_check.is_empty() && !scrubber.advance(&self.catalog.lock().ledger) {
                return self.unless_failed(|| self.mark.lock().restore(&self.files));
            }
            let checked_bytes = self.scrub_segment(scrubber, left_bytes)?;
            left_bytes = left_bytes.saturating_sub(checked_bytes.max(BLOCK_BYTES as u64));
        }
        Ok(())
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
