//! Beginning a period: which of an input's segments it has, when it starts, and where players find it.

use std::iter;

use anyhow::Result;
use futures::future::try_join_all;
use itertools::Itertools;
use shardwright_playlist::dates;
use shardwright_playlist::place::{directory_of, escaped, relative_uri};

use super::manifest::{Manifest, Period};
use super::splice::{Splice, manifest_of, run_of};
use super::timeline::Timeline;
use super::track::Track;
use super::xml::Element;
use crate::files::Source;
use crate::step::{Step, Wait, digest};

impl Splice<'_, '_> {
    /// Begins a period with what an input has stored since the last segment, if that is enough.
    pub async fn begin_period(&mut self, input: usize, least_segments: usize) -> Result<bool> {
        let Some(from) = manifest_of(self.step, input) else { return Ok(false) };
        let is_restart = self.input == Some(input)
            && matches!(&from.periods[..], [only] if only.leading().any(|it| it.slots.len() == 1));
        for source in from.periods.iter().filter(|it| !is_incomplete(from, it)) {
            let mut period = source.clone();
            period.id = format!("{:016x}", rand::random::<u64>());
            if !self.keep_new(input, from, &mut period, least_segments).await? {
                continue;
            }
            let skipped_ms = self.place(from, &mut period);
            let Some(inits) = self.copy_inits(input, &period, is_restart).await? else { continue };
            period.bases = self.bases(input, &period);
            let wanted = period.clone();
            period.tracks.iter_mut().for_each(|it| it.slots = Timeline::default());
            let before = (self.has_grown, self.step.memory.floor);
            let lacks_next = self.step.memory.lacks_next;
            self.manifest.periods.push(period);
            self.has_more = false;
            self.extend(input, &wanted).await?;
            if self.last().leading().any(|it| it.slots.is_empty()) {
                self.manifest.periods.pop();
                (self.has_grown, self.step.memory.floor) = before;
                break;
            }
            self.take_changes(input, source);
            if let [.., before, last] = &self.manifest.periods[..] {
                self.step.shared.context.metrics.discontinuities.inc();
                let is_same_run = self.run == run_of(from, source) && self.input == Some(input);
                if last.start_ms > before.end_ms()
                    && (is_same_run || lacks_next || skipped_ms > from.target_ms())
                {
                    self.step.note_skip(format_args!("its period {}", last.id));
                }
            }
            self.has_more |= !std::ptr::eq(source, &from.periods[from.periods.len() - 1]);
            if self.has_more {
                self.step.retry(Wait::Other);
            }
            (self.input, self.run, self.has_grown) = (Some(input), run_of(from, source), true);
            self.inits = inits;
            return Ok(true);
        }
        if least_segments == 1 {
            self.step.retry(Wait::Other);
        }
        Ok(false)
    }

    /// Leaves a period only the segments that have not been shown, from one moment on in all its tracks.
    async fn keep_new(
        &self,
        input: usize,
        from: &Manifest,
        period: &mut Period,
        least: usize,
    ) -> Result<bool> {
        let (mut begin_ms, leads) = (i64::MIN, period.leads());
        let last = self.manifest.periods.last();
        let shown_ms =
            self.shift_ms(from).zip(last).map(|it| it.1.end_ms() - it.0 - period.start_ms);
        let in_backlog = shown_ms.zip(self.step.skew_in_backlog(self.input, input));
        for track in &mut period.tracks {
            let file = |index| Some((self.beside(&track.name(track.slots.get(index)?)), None));
            let mut first = self.step.first_new(input, track.slots.len(), file).await?;
            if let Some((shown_ms, skew_ms)) = in_backlog {
                let unshown =
                    track.slots.count(|it| track.ms(it.end()) <= shown_ms + skew_ms.max(0));
                let count = track.slots.len() - unshown;
                let later = self.step.first_after(0, input, count, |it| file(unshown + it)).await?;
                first = first.into_iter().chain(later.map(|it| unshown + it)).min();
                begin_ms = begin_ms.max(shown_ms + skew_ms.min(0));
            }
            match first.and_then(|it| track.slots.get(it)) {
                _ if !leads(track) => track.slots.drop_first(first.unwrap_or(usize::MAX)),
                Some(first) => begin_ms = begin_ms.max(track.ms(first.time)),
                None => return Ok(false),
            }
        }
        // The clocks tell what has been shown already, unless this encoder's is far behind.
        let length_ms = period.end_ms() - period.start_ms;
        if let Some(shown_ms) = shown_ms.filter(|it| length_ms > it - 2 * from.target_ms()) {
            begin_ms = begin_ms.max(shown_ms);
        }
        let count_old =
            |track: &Track| track.slots.count(|it| track.ms(it.time + it.duration / 2) < begin_ms);
        let first_ms = |track: &Track| Some(track.ms(track.slots.get(count_old(track))?.time));
        let frame_ms = period.tracks.iter().filter(|it| it.is_video).filter_map(first_ms).min();
        for track in period.tracks.iter_mut().filter(|it| leads(it)) {
            let mut old = count_old(track);
            // A player stalls before a hole, so audio that is cut at other times begins before the first frame.
            if let Some(before) = old.checked_sub(1).and_then(|it| track.slots.get(it))
                && frame_ms.is_some_and(|it| it < track.ms(before.end()))
                && track.is_audio
                && self.step.locate(input, &self.beside(&track.name(before)), None).await?.is_some()
            {
                old -= 1;
            }
            track.slots.drop_first(old);
        }
        Ok(period.leading().all(|it| it.slots.len() >= least))
    }

    /// How much later an input's manifest starts than the output.
    fn shift_ms(&self, from: &Manifest) -> Option<i64> {
        Some(from.start_ms? - self.manifest.start_ms?)
    }

    /// Moves a period to its time in the output, which is by the clock, but never before the last one's end.
    /// Returns how much of its beginning is left out.
    fn place(&self, from: &Manifest, period: &mut Period) -> i64 {
        let Some(last) = self.manifest.periods.last() else { return 0 };
        let start_ms = self.shift_ms(from).map(|it| it + period.start_ms);
        let end_ms = last.end_ms().max(last.start_ms + 1);
        // A period can begin in the middle of a segment of audio, but not of video.
        let first = |track: &Track| Some((!track.is_video, track.ms(track.slots.get(0)?.time)));
        let skipped_ms = period.leading().filter_map(first).min().map_or(0, |it| it.1.max(0));
        let length_ms = period.end_ms() - period.start_ms - skipped_ms;
        let by_clock = start_ms.map(|it| (it + skipped_ms).min(self.now_ms() - length_ms));
        period.start_ms = by_clock.filter(|&it| it > end_ms + from.target_ms()).unwrap_or(end_ms);
        period.tracks.iter_mut().for_each(|it| it.skip(skipped_ms));
        skipped_ms
    }

    /// Returns their fingerprint, unless one is missing.
    async fn copy_inits(
        &mut self,
        input: usize,
        period: &Period,
        is_restart: bool,
    ) -> Result<Option<String>> {
        let mut sources = Vec::new();
        for file in period.tracks.iter().filter_map(|it| it.init.as_ref()) {
            let Some(source) =
                self.step.locate_lasting(input, &self.beside(file), None, is_restart).await?
            else {
                return Ok(None);
            };
            sources.push((source, period.copy(self.step.name, file)));
        }
        if self.outrun_at(input).is_some()
            && fingerprint(sources.iter().map(|it| &it.0)) != self.inits
        {
            return Ok(None);
        }
        for (source, copy) in &sources {
            self.copy(source, copy).await?;
        }
        Ok(Some(fingerprint(sources.iter().map(|it| &it.0))))
    }

    /// Whether a period's init segments have been replaced since they were copied, and before its manifest was.
    pub async fn has_other_inits(&mut self, input: usize, period: &Period) -> Result<bool> {
        let names = Vec::from_iter(
            period.tracks.iter().filter_map(|it| Some(self.beside(it.init.as_ref()?))),
        );
        let found = try_join_all(names.iter().map(|it| self.step.locate_listed(input, it))).await?;
        let Some(found) = found.into_iter().collect::<Option<Vec<_>>>() else { return Ok(false) };
        let now = fingerprint(found.iter());
        if self.inits.is_empty() {
            self.inits.clone_from(&now);
        }
        Ok(self.inits != now)
    }

    /// The copies, then the period's own input, and then the others.
    fn bases(&self, input: usize, period: &Period) -> Vec<Element> {
        let Step { options, name, .. } = *self.step;
        let own = format!("{}{name}", options.output);
        let url = |index: usize| {
            let directory = format!("{}{}", options.inputs[index], directory_of(name));
            let url = match (
                &options.public_url,
                directory.strip_prefix(&format!("{}/", options.output.bucket)),
            ) {
                (Some(public), Some(path)) => format!("{public}{}", escaped(path)),
                (Some(public), None) => format!("{public}../{}", escaped(&directory)),
                (None, _) => relative_uri(&own, &directory),
            };
            (options.inputs[index].to_string(), url)
        };
        let copies = ("copies".into(), relative_uri(name, &period.copy(name, "")));
        let inputs = iter::once(input).chain((0..options.inputs.len()).filter(|&it| it != input));
        let element = |(location, text): (String, String)| {
            let mut base = Element { text, ..Element::new("BaseURL") };
            base.set("serviceLocation", location);
            base
        };
        iter::once(copies).chain(inputs.map(url)).map(element).collect()
    }
}

/// Whether a period has only subtitles so far. Shaka Packager lists those of a file at once, before any video.
fn is_incomplete(manifest: &Manifest, period: &Period) -> bool {
    let Some(start_ms) = manifest.start_ms.filter(|_| !manifest.has_ended()) else { return false };
    let (target_ms, age_ms) = (manifest.target_ms(), dates::now_ms() - start_ms);
    let keeps_time = period.reach_ms() >= 3 * target_ms && period.end_ms() <= age_ms;
    period.leading().all(|it| it.is_text) && !keeps_time
}

fn fingerprint<'a>(inits: impl Iterator<Item = &'a Source>) -> String {
    digest(inits.map(|it| &it.put.etag).join(" ").as_bytes())
}
