//! Whether the next run has replaced a file before its own run's playlist came. It does no I/O.
//!
//! A front's backlog keeps the order of one key's writes, and its files pass each other by a few at most. But they may
//! pass any number of versions. So a name can have two puts before it is first listed, of which the first is meant.
//! An uploader that copies a folder also sends a file twice, half-written first. But it has only one such file at a
//! time, and its playlist is not behind.

use itertools::Itertools;
use shardwright_client::Position;

use super::files::{Meant, Wanted};
use super::versions::Fold;
use super::writes::{History, Put, Writes};

/// It takes so many segments to show what the two puts of a run's first are.
const ENOUGH_LISTED: usize = 3;

impl Fold {
    /// How many other versions came between a file and one that has listed it. The file is newer than `floor`.
    pub(super) fn waited(
        &self,
        writes: &Writes,
        name: &str,
        floor: Position,
        listed_at: Position,
    ) -> usize {
        let put = writes.of(name).between(floor, listed_at).next_back();
        let versions = put.iter().flat_map(|it| {
            writes.of(&self.playlist).between(it.position, listed_at + 1).map(|it| &it.etag)
        });
        versions.dedup().count().saturating_sub(1)
    }

    /// A segment's puts after this are of its run, or of a later one, unless the last run has not listed them.
    fn floor_of(&self, sequence: u64) -> Position {
        self.run.floor_at(sequence).max(self.listing(sequence).name_listed_at)
    }

    /// Whether the versions that have listed a segment, and those after it, came from a backlog.
    fn is_behind(&self, writes: &Writes, wanted: Wanted) -> bool {
        let newest = wanted.media.end() - 1;
        let numbers = (wanted.sequence..newest).take(Wanted::NEIGHBOURS as usize).chain([newest]);
        numbers.into_iter().any(|sequence| {
            let since = self.listing(sequence).since;
            let was_newest = sequence == newest || self.listing(sequence + 1).since > since;
            // An end is a version of its own.
            let usual = usize::from(wanted.media.has_ended && since == self.version);
            let name = wanted.name_at(sequence).filter(|_| was_newest);
            name.is_some_and(|it| self.waited(writes, it, self.floor_of(sequence), since) > usual)
        })
    }

    /// Says what a put is, unless nothing shows it to be of a later run than the segment.
    pub(super) fn outrun(&mut self, writes: &Writes, wanted: Wanted, put: &Put) -> Option<Meant> {
        let Wanted { media, sequence, piece, .. } = wanted;
        let run = &self.run;
        // Before the run's first segment that is known, a put may be the last run's.
        let start = run.span.filter(|_| run.found_first < Some(sequence)).map(|it| it.0 - 1);
        let least = match run.orphans.is_some_and(|it| it <= sequence) {
            _ if run.follows_missed => start.unwrap_or(0),
            true if run.outrun_at == 0 => start.unwrap_or(run.version),
            _ => 0,
        };
        let floor = |sequence| self.floor_of(sequence).max(least);
        let mut puts = writes.of(&piece.file.name).between(floor(sequence), put.position);
        let earlier = puts.find(|it| it.etag != put.etag)?.position;
        drop(puts);
        if earlier < run.outrun_at {
            return Some(Meant::Lost);
        }
        let neighbour = |sequence| Some((writes.of(wanted.name_at(sequence)?), sequence));
        let is_replaced = |&(it, sequence): &(&History, u64)| {
            it.replaced(floor(sequence), Position::MAX).is_some()
                && it.last().is_some_and(|it| it.position > earlier)
        };
        let before = (1..=Wanted::NEIGHBOURS).filter_map(|it| neighbour(sequence.checked_sub(it)?));
        let replaced = before.filter(is_replaced).count();
        let after = (1..=Wanted::NEIGHBOURS).filter_map(|it| neighbour(sequence + it));
        let passed =
            after.filter(|it| it.0.between(earlier, put.position).next().is_some()).count();
        let is_in_doubt =
            self.is_behind(writes, wanted) || put.position > self.listing(sequence).since;
        let is_own = start.is_some() || !run.follows_missed;
        if is_in_doubt && replaced + passed > 0 || is_own && replaced.max(passed) > 1 {
            self.run.outrun_at = put.position.max(run.outrun_at);
            return Some(Meant::Lost);
        }
        // Either the newest segment is still to come, or this one is the next run's.
        let newest = neighbour(media.end() - 1).and_then(|it| it.0.last());
        if replaced + passed > 1
            && newest.is_some_and(|it| (earlier..put.position).contains(&it.position))
        {
            return Some(Meant::Newer(put.clone()));
        }
        let is_young = media.first == run.first && media.segments.len() < ENOUGH_LISTED;
        (is_young && is_own && run.has_only_grown && !media.has_ended)
            .then(|| Meant::Newer(put.clone()))
    }

    /// Whether an init segment or a key has been replaced after a segment, or so near it that they may have passed
    /// each other in a backlog.
    pub(super) fn is_outlived(&self, writes: &Writes, wanted: Wanted, lasting: &History) -> bool {
        let Some(own) = lasting.replaced(self.run.lasting_floor(), Position::MAX) else {
            return false;
        };
        if self.run.follows_missed && self.is_adrift() {
            return false;
        }
        let next = lasting.between(own.position, Position::MAX).next().map_or(0, |it| it.position);
        // Shaka Packager writes its init segment again at its end, with the duration.
        if wanted.media.has_ended && next < self.version && !self.is_behind(writes, wanted) {
            return false;
        }
        for sequence in (wanted.sequence.saturating_sub(2)..=wanted.sequence).rev() {
            let floor = self.floor_of(sequence).max(self.run.span.map_or(0, |it| it.0 - 1));
            let is_before = |name| writes.of(name).between(floor, next).next().is_some();
            if wanted.name_at(sequence).is_some_and(is_before) {
                return sequence == wanted.sequence || next < self.listing(sequence).since;
            }
            if wanted.media.segment(sequence).is_none_or(|it| it.breaks > 0) {
                break;
            }
        }
        false
    }
}
