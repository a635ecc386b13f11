//! Going on from one epoch-locked encoder to another, by their numbers.

use anyhow::Result;
use shardwright_playlist::media::{Media, Segment, milliseconds};

use super::append::{At, Joint, Splice};
use super::splice::{Pause, is_independent, media_of};
use crate::step::{GRACE, Wait};

/// A last piece that is shorter than this share of the one before may have been cut by a stop.
const STUB_SHARE: f64 = 0.9;

impl<'a> Splice<'_, 'a> {
    /// Notes which inputs share the output's numbers. One that then falls behind still does.
    pub fn note_who_is_in_step(&mut self) {
        for input in 0..self.step.inputs.len() {
            let Some(from) = media_of(self.step, input) else { continue };
            if !self.is_in_step(from) {
                self.step.memory.in_step.remove(&input);
            } else if self.is_near(from) {
                self.step.memory.in_step.insert(input);
            }
        }
    }

    fn is_near(&self, from: &Media) -> bool {
        (from.first..=from.end() + 1).contains(&self.cursor.at.next().0)
    }

    /// The other epoch-locked inputs that have come as far as the cursor, or nearly.
    pub fn peers(&self) -> Vec<(usize, &'a Media)> {
        let others = (0..self.step.inputs.len()).filter(|&it| Some(it) != self.input);
        let all = others.filter_map(|it| Some((it, media_of(self.step, it)?)));
        all.filter(|it| self.is_near(it.1) && self.is_in_step(it.1)).collect()
    }

    /// Whether an input's dates, if it has any, put the cursor where the output ends.
    fn is_in_step(&self, from: &Media) -> bool {
        let (sequence, taken) = self.cursor.at.next();
        let date_ms = from
            .segment(sequence)
            .and_then(|it| Some(it.date_ms? + milliseconds(it.seconds_before(taken))));
        let end_ms = self.media.segments.last().and_then(Segment::end_ms);
        date_ms
            .zip(end_ms)
            .is_none_or(|(date, end)| date.abs_diff(end) <= 1000 * self.media.target_s)
    }

    /// Whether another epoch-locked input has more of this piece, or is about to. A stop cuts the last one short.
    pub fn is_stub(&mut self, input: usize, from: &Media, at: At) -> bool {
        let length = |media: &Media, at: At| {
            at.piece(media).map(|it| if it.is_gap { 0.0 } else { it.seconds })
        };
        let before = match at.part {
            Some(_) => from.part_target_s(),
            None => length(from, At { sequence: at.sequence.saturating_sub(1), part: None }),
        };
        let own = length(from, at).unwrap_or_default();
        let is_last = self.piece_after(from, at.next()).is_none_or(|it| it.sequence == at.sequence);
        let is_doubtful =
            own == 0.0 || is_last && (from.has_ended || Some(own / STUB_SHARE) < before);
        let mut peers = self.peers().into_iter().filter(|it| it.0 != input);
        peers.any(|(peer, other)| match length(other, at) {
            Some(theirs) => is_doubtful && own < theirs - 0.01,
            None => is_doubtful && self.step.is_live(peer),
        })
    }

    /// Takes the next piece from any epoch-locked input that has it. Its own input may have restarted.
    pub async fn hand_over(&mut self, pause: Pause) -> Result<bool> {
        let own = self.input.and_then(|it| Some((it, media_of(self.step, it)?)));
        let restarted = own.filter(|it| pause == Pause::Broken && self.is_in_step(it.1));
        let (sequence, taken) = self.cursor.at.next();
        for (input, from) in self.peers().into_iter().chain(restarted) {
            let Some(at) = self.piece_after(from, (sequence, taken)) else { continue };
            let fits = match at.part {
                Some(_) => at.piece(from).is_some_and(|it| is_independent(at, it)),
                None => {
                    taken == 0 || from.segment(sequence).is_some_and(|it| it.parts.len() == taken)
                }
            };
            // A playlist that is older than the last piece may be of another run.
            let is_recent = self.step.is_live(input)
                || self
                    .step
                    .input(input)
                    .is_some_and(|it| it.version.position > self.step.memory.floor);
            let is_own_live =
                pause != Pause::Broken && self.input.is_some_and(|it| self.step.is_live(it));
            if fits
                && is_recent
                && !self.is_stub(input, from, at)
                && (!is_own_live || self.step.has_waited(Wait::Handover, GRACE))
                && self.append((input, from), at, Joint::Handover).await?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
