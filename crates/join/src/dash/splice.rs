//! Choosing what a manifest lists next: more of the same period, or a new one.

use std::time::Duration;

use anyhow::Result;
use shardwright_client::Error;
use shardwright_playlist::dates;
use shardwright_playlist::place::directory_of;

use super::manifest::{Manifest, Period, duration_text};
use super::track::Track;
use crate::content::{Content, Draft, Note};
use crate::files::Source;
use crate::step::{GRACE, Step, Wait};

const MOST_BEHIND_MS: i64 = 86_400_000;

pub struct Splice<'s, 'a> {
    pub step: &'s mut Step<'a>,
    pub manifest: Manifest,
    pub input: Option<usize>,
    /// The [`run_of`] the input's period that the last one continues.
    pub run: String,
    /// The fingerprint of that period's init segments. It is empty just after a locked encoder has taken over.
    pub inits: String,
    pub has_grown: bool,
    /// An input lists more than has been taken.
    pub has_more: bool,
}

pub fn manifest_of<'a>(step: &Step<'a>, input: usize) -> Option<&'a Manifest> {
    if let Content::Manifest(manifest) = &step.input(input)?.content {
        Some(manifest)
    } else {
        None
    }
}

/// A restarted encoder states another start. ffmpeg's last manifest states none.
pub fn run_of(manifest: &Manifest, period: &Period) -> String {
    format!("{} {}", manifest.start_ms.map(dates::format).unwrap_or_default(), period.id)
}

pub async fn draft(step: &mut Step<'_>, last: Option<(&Content, &Note)>) -> Result<Option<Draft>> {
    let choice = step.choice();
    let mut splice = match last {
        Some((Content::Manifest(last), note)) if !last.has_ended() => {
            let (input, run) = (step.index_of(&note.input), note.run.clone());
            let wanted = step.wanted(&choice);
            let mut splice = Splice {
                step,
                manifest: last.clone(),
                input,
                run,
                inits: note.inits.clone(),
                has_grown: false,
                has_more: false,
            };
            splice.go_on(wanted).await?;
            splice
        }
        Some(_) => return Ok(None),
        None => {
            let first = step
                .first_inputs(&choice)
                .into_iter()
                .find_map(|it| Some((it, manifest_of(step, it)?)));
            let Some((input, from)) = first else { return Ok(None) };
            let manifest = empty_like(from, step);
            let mut splice = Splice {
                step,
                manifest,
                input: None,
                run: String::new(),
                inits: String::new(),
                has_grown: false,
                has_more: false,
            };
            if !splice.begin_period(input, 1).await? {
                return Ok(None);
            }
            splice
        }
    };
    let is_over = splice.step.is_over() && !splice.has_more;
    let window_ms = last.and_then(|it| it.1.window_ms).or(splice.manifest.depth_ms);
    let depth_ms = window_ms.map(|it| splice.depth_for(it));
    if !splice.has_grown && !is_over && depth_ms <= splice.manifest.depth_ms {
        return Ok(None);
    }
    depth_ms
        .iter()
        .for_each(|&it| splice.manifest.root.set("timeShiftBufferDepth", duration_text(it)));
    splice.finish(window_ms, is_over);
    let input =
        splice.input.map(|it| splice.step.options.inputs[it].to_string()).unwrap_or_default();
    Ok(Some(Draft {
        text: splice.manifest.text(),
        note: Note { input, run: splice.run, inits: splice.inits, window_ms, ..Note::default() },
    }))
}

fn empty_like(from: &Manifest, step: &Step) -> Manifest {
    let length_ms = from.periods.last().map_or(0, Period::end_ms);
    let start_ms = from.start_ms.unwrap_or(dates::now_ms() - length_ms);
    let depth_ms = step.options.window.map(|it| it.as_millis() as i64).or(from.depth_ms);
    let depth_ms = depth_ms.map(|it| it.max(3 * from.target_ms()));
    let mut root = from.root.clone();
    root.unset(&["mediaPresentationDuration", "maxSegmentDuration"]);
    root.set("type", "dynamic");
    root.set("availabilityStartTime", dates::format(start_ms));
    let mut manifest = Manifest { root, start_ms: Some(start_ms), depth_ms, periods: Vec::new() };
    manifest.take_root(from);
    manifest
}

impl<'a> Splice<'_, 'a> {
    pub fn last(&self) -> &Period {
        self.manifest.periods.last().expect("a manifest is published with a period")
    }

    /// The present, from the manifest's start.
    pub fn now_ms(&self) -> i64 {
        dates::now_ms() - self.manifest.start_ms.unwrap_or_default()
    }

    async fn go_on(&mut self, wanted: usize) -> Result<()> {
        let mut is_whole = false;
        if let Some(own) = self.input
            && let Some((period, is_final)) = self.same_period(own)
            && (self.keeps_inits(own, period) || !self.has_other_inits(own, period).await?)
        {
            self.take_changes(own, period);
            self.extend(own, period).await?;
            is_whole = is_final || self.has_more;
        }
        let is_live = is_whole && self.input.is_some_and(|it| self.step.is_live(it));
        if self.step.options.is_epoch_locked && !is_live {
            for input in 0..self.step.inputs.len() {
                if Some(input) != self.input
                    && let Some((period, _)) = self.same_period(input)
                    && self.step.is_live(input)
                {
                    (self.input, self.has_more) = (Some(input), false);
                    self.inits.clear();
                    self.run = manifest_of(self.step, input)
                        .map(|it| run_of(it, period))
                        .unwrap_or_default();
                    self.take_changes(input, period);
                    self.extend(input, period).await?;
                    // A segment that all have lost is passed over, as without locks.
                    if self.step.memory.stuck != Some(input) {
                        return Ok(());
                    }
                }
            }
        }
        let is_stuck =
            self.step.memory.stuck.is_some() && self.step.has_waited(Wait::Handover, GRACE);
        if (self.input != Some(wanted) || !is_whole || is_stuck)
            && self.begin_period(wanted, 1).await?
        {
            return Ok(());
        }
        // One segment more may be just the same end, stored a moment later.
        if let Some(other) = self.step.last_to_stop(self.input)
            && !self.has_more
        {
            self.begin_period(other, 2).await?;
        }
        Ok(())
    }

    /// Takes all but the segments from the input's period that the last one continues.
    pub fn take_changes(&mut self, input: usize, period: &Period) {
        if let Some(from) = manifest_of(self.step, input).filter(|it| !it.has_ended()) {
            self.manifest.take_root(from);
        }
        let has_changed = self.manifest.periods.last_mut().is_some_and(|it| it.take_events(period));
        let position = self.step.input(input).map_or(0, |it| it.version.position);
        self.has_grown |= has_changed && self.step.memory.events_at < position;
        self.step.memory.events_at = self.step.memory.events_at.max(position);
    }

    /// The period of an input that the last one can go on from, and whether it is that input's last.
    pub fn same_period(&self, input: usize) -> Option<(&'a Period, bool)> {
        let (from, last) = (manifest_of(self.step, input)?, self.last());
        let (_, id) = self.run.split_once(' ').unwrap_or_default();
        let is_same_run = |period: &Period| match from.start_ms {
            // A later period may go on with the same numbers, but has its own init segments.
            _ if self.step.options.is_epoch_locked => {
                period.id == id || from.periods.iter().all(|it| it.id != id)
            }
            Some(_) => run_of(from, period) == self.run,
            None => period.id == id,
        };
        let leads = last.leads();
        let reaches = |(ours, theirs): (&Track, &Track)| {
            let Some(own) = ours.slots.last() else { return true };
            let next = theirs.slots.get(theirs.slots.count(|it| it.time <= own.time));
            match next {
                Some(next) if ours.is_numbered() => next.number == own.number + 1,
                Some(next) => next.time < own.end() + own.duration / 2,
                None if !leads(ours) => true,
                None => {
                    theirs.slots.last().is_some_and(|it| it.end() + 2 * own.duration > own.time)
                }
            }
        };
        let fits = |it: &Period| {
            is_same_run(it) && it.is_like(last) && last.tracks.iter().zip(&it.tracks).all(reaches)
        };
        let index = from.periods.iter().rposition(fits)?;
        Some((&from.periods[index], index + 1 == from.periods.len()))
    }

    /// An earlier attempt, or another process, may have made the copy. It stays, whatever its source holds now.
    pub async fn copy(&mut self, source: &Source, to: &str) -> Result<()> {
        match self.step.copy(source, to).await {
            Err(error) if error.downcast_ref().and_then(Error::status) == Some(412) => {
                let context = &self.step.shared.context;
                let output = &context.options.output;
                let found =
                    context.quick.head_with_metadata(&output.bucket, &output.key(to)).await?;
                found.map(drop).ok_or(error)
            }
            outcome => outcome.map(drop),
        }
    }

    pub fn beside(&self, file: &str) -> String {
        format!("{}{file}", directory_of(self.step.name))
    }

    /// The `timeShiftBufferDepth` that keeps the last segments available, however long the inputs are late.
    /// Once dash.js has found none available, it sets its clock back for good, and never sees the new ones.
    fn depth_for(&mut self, window_ms: i64) -> i64 {
        let behind_ms = (self.now_ms() - self.last().end_ms()).clamp(0, MOST_BEHIND_MS);
        let depth_ms =
            window_ms * ((2 * behind_ms / window_ms + 1) as u64).next_power_of_two() as i64;
        self.step
            .has_come(self.step.now + Duration::from_millis((depth_ms / 2 - behind_ms + 1) as u64));
        depth_ms
    }

    /// Drops what has left the window, and dates the manifest.
    fn finish(&mut self, window_ms: Option<i64>, is_over: bool) {
        let edge_ms = self.last().end_ms();
        let oldest_ms = window_ms.map_or(i64::MIN, |it| edge_ms - it - self.manifest.target_ms());
        let Manifest { root, periods, .. } = &mut self.manifest;
        // A period stays for another window. dash.js finds base URLs by a period's index, so a player that
        // is still in one that has gone asks for its segments under the next one's.
        let gone_ms = oldest_ms.saturating_sub(window_ms.unwrap_or(0));
        periods.drain(..periods.iter().skip(1).take_while(|it| it.start_ms <= gone_ms).count());
        for Period { tracks, start_ms, .. } in &mut *periods {
            for track in tracks {
                let old = track.slots.count(|it| *start_ms + track.ms(it.end()) < oldest_ms);
                track.slots.drop_first(old.min(track.slots.len().saturating_sub(1)));
            }
        }
        // Players ignore a manifest that is dated no later than the one that they have.
        let published_ms = root.get("publishTime").and_then(|it| dates::parse(it).ok());
        root.set("publishTime", dates::format(dates::now_ms().max(published_ms.unwrap_or(0) + 1)));
        if is_over {
            root.unset(&["minimumUpdatePeriod"]);
            root.set("mediaPresentationDuration", duration_text(edge_ms));
            if oldest_ms <= 0 && periods[0].start_ms == 0 {
                root.set("type", "static");
                root.unset(&["timeShiftBufferDepth"]);
            }
        }
    }
}
