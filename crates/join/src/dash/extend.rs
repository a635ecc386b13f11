//! Copying more of an input's segments into the last period.

use anyhow::Result;
use itertools::Itertools;
use shardwright_client::Position;

use super::manifest::{Manifest, Period};
use super::splice::{Splice, manifest_of, run_of};
use super::timeline::Slot;
use super::track::Track;
use crate::files::Source;
use crate::step::Wait;

/// A longer backlog is published in several versions.
const MOST_SEGMENTS: usize = 50;

impl Splice<'_, '_> {
    /// Copies the segments that follow those of the last period, as far as they are stored.
    pub async fn extend(&mut self, input: usize, from: &Period) -> Result<()> {
        let has_ended = manifest_of(self.step, input).is_some_and(Manifest::has_ended);
        let others = Vec::from_iter((0..self.step.inputs.len()).filter(|&it| it != input));
        // A stop cuts the last segment short, and another locked encoder has the whole of it.
        let spares_last = has_ended
            && self.step.options.is_epoch_locked
            && others.into_iter().any(|it| self.step.is_live(it) && self.same_period(it).is_some());
        let (mut reach_ms, leads) = (from.reach_ms(), from.leads());
        let middle_ms = |index: usize, it: Slot| from.tracks[index].ms(it.time + it.duration / 2);
        let mut wanted = Vec::new();
        for (index, (track, own)) in from.tracks.iter().zip(&self.last().tracks).enumerate() {
            let taken = own.slots.last().map(|it| it.time);
            let is_old =
                |it: Slot| Some(it.time) <= taken || !leads(track) && it.end() <= own.offset;
            let listed = track.slots.len().saturating_sub(spares_last.into());
            let new = (track.slots.count(is_old)..listed).filter_map(|it| track.slots.get(it));
            wanted.extend(new.take(MOST_SEGMENTS + 1).enumerate().map(|it| (index, it.0, it.1)));
        }
        // The tracks go on together. One that ran ahead would leave a hole in the others, if its encoder then died,
        // and nothing would be new in it for the period that passes over another's missing segment.
        // A period lasts as long as its audio, so that follows the video of its time.
        wanted.sort_by_key(|&(index, _, slot)| match &from.tracks[index] {
            track if track.is_audio => middle_ms(index, slot),
            track => track.ms(slot.time),
        });
        let (mut halted, mut is_missing, mut is_still) = (Vec::new(), false, false);
        let (waits, stuck) = (self.step.waits.clone(), self.step.memory.stuck);
        for (index, count, slot) in wanted {
            let track = &from.tracks[index];
            let is_first = leads(track) && self.last().tracks[index].slots.is_empty();
            let limit_ms = if is_first { from.reach_ms() } else { reach_ms };
            if halted.contains(&index) || middle_ms(index, slot) > limit_ms {
                continue;
            }
            let is_newest = !has_ended && track.slots.last() == Some(slot);
            if count == MOST_SEGMENTS {
                self.step.retry(Wait::Other);
                self.has_more = true;
            } else if self.take(input, index, slot, is_newest).await? {
                continue;
            } else {
                (is_missing, is_still) = (true, is_still || count == 0);
            }
            halted.push(index);
            if leads(track) {
                reach_ms = reach_ms.min(track.ms(slot.time));
            }
        }
        // What the other tracks have gained does not end the wait for that one.
        if is_still {
            (self.step.waits, self.step.memory.stuck) = (waits, stuck);
        }
        self.step.memory.lacks_next = is_missing;
        if is_missing {
            self.has_more |= !self.step.note_missing(input);
        }
        Ok(())
    }

    async fn take(
        &mut self,
        input: usize,
        track: usize,
        slot: Slot,
        is_newest: bool,
    ) -> Result<bool> {
        let own = &self.last().tracks[track];
        let file = own.name(slot);
        let init = own.init.as_ref().map(|it| self.beside(it));
        let Some(source) = self.step.locate(input, &self.beside(&file), None).await? else {
            return Ok(false);
        };
        // Its name may still hold an earlier run's segment: the manifest has overtaken it, or its upload has failed.
        if self.is_older_than_last(&source, track).await?
            && (is_newest || self.step.is_from_before(&source, init.as_deref()).await?)
        {
            return Ok(false);
        }
        if !self.step.is_as_listed(&source, init.as_deref()).await? || self.is_of_next_run(&source)
        {
            return Ok(false);
        }
        self.copy(&source, &self.last().copy(self.step.name, &file)).await?;
        self.step.note_progress(self.step.memory.floor.max(source.put.position));
        let last = self.manifest.periods.last_mut().expect("it has been read");
        last.tracks[track].slots.push(slot, 1);
        self.has_grown = true;
        Ok(true)
    }

    /// Whether a file was stored before a track's last two segments. In a backlog, one may pass the last.
    async fn is_older_than_last(&self, source: &Source, track: usize) -> Result<bool> {
        let own = &self.last().tracks[track];
        let mut is_older = false;
        let last = (0..own.slots.len()).rev().take(2).filter_map(|it| own.slots.get(it));
        for slot in last.filter(|_| source.put.position < self.step.memory.floor) {
            match self.step.locate(source.input, &self.beside(&own.name(slot)), None).await? {
                Some(it) if it.put.position < source.put.position => return Ok(false),
                found => is_older |= found.is_some(),
            }
        }
        Ok(is_older)
    }

    /// Where the next run has begun to write, if it has passed the present one's manifests in a backlog.
    pub fn outrun_at(&self, input: usize) -> Option<Position> {
        let from = manifest_of(self.step, input).filter(|_| self.input == Some(input))?;
        let (run, at) = self.step.memory.outrun.as_ref()?;
        // ffmpeg's last manifest states no start.
        let is_it =
            from.start_ms.is_none() || from.periods.iter().any(|it| run_of(from, it) == *run);
        (is_it && *run == self.run).then_some(*at)
    }

    fn is_of_next_run(&self, source: &Source) -> bool {
        self.outrun_at(source.input).is_some_and(|at| {
            let puts = self.step.readers[source.input].puts_after(&source.name, 0);
            source.put.position > at && !puts.iter().map(|it| &it.etag).all_equal()
        })
    }

    /// Whether the period keeps the init segments that it has, since its next segment was stored before the new ones.
    /// They are the next run's if that segment has been replaced too, or has waited behind other manifests.
    pub fn keeps_inits(&mut self, input: usize, from: &Period) -> bool {
        let (reader, floor) = (&self.step.readers[input], self.step.memory.floor);
        let listed_at = self.step.input(input).map_or(0, |it| it.version.position);
        let passes = |(theirs, own): (&Track, &Track)| {
            let at =
                reader.puts_after(&self.beside(theirs.init.as_ref()?), floor).first()?.position;
            let taken = own.slots.last()?;
            let next = theirs.slots.get(theirs.slots.count(|it| it.time <= taken.time))?;
            let puts = reader.puts_after(&self.beside(&theirs.name(next)), floor);
            let put = puts.first().filter(|it| it.position < at && at < listed_at)?;
            let versions = reader.puts_after(self.step.name, put.position);
            let is_replaced = puts.iter().any(|it| it.position > at && it.etag != put.etag);
            Some((is_replaced || versions.iter().any(|it| it.position < listed_at)).then_some(at))
        };
        let found = Vec::from_iter(from.tracks.iter().zip(&self.last().tracks).filter_map(passes));
        if let Some(&at) = found.iter().flatten().min().filter(|_| self.outrun_at(input).is_none())
        {
            self.step.memory.outrun = Some((self.run.clone(), at));
        }
        !found.is_empty() || self.outrun_at(input).is_some()
    }
}
