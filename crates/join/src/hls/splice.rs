//! Choosing what a media playlist lists next: more of the same input, or a change to another.

use anyhow::Result;
use shardwright_playlist::media::{File, Media, Piece, Segment, milliseconds};

use super::append::{At, Cursor, Joint, Splice};
use super::{patience, window};
use crate::board::{Choice, Run};
use crate::content::{Content, Draft, Note};
use crate::step::{GRACE, Step, Wait};

/// A longer backlog is published in several versions.
const MOST_PIECES: usize = 100;
/// A last piece that is shorter than this share of the one before may have been cut by a stop.
const STUB_SHARE: f64 = 0.9;

/// Why no more was taken from an input.
#[derive(Clone, Copy, PartialEq)]
enum Pause {
    UpToDate,
    /// There is more for the next version.
    Full,
    /// It lists a file that is not stored.
    Missing,
    /// It does not go on from the last piece: it has restarted, or that piece has left its window.
    Broken,
}

pub async fn draft(step: &mut Step<'_>, last: Option<(&Media, &Note)>) -> Result<Option<Draft>> {
    if last.is_some_and(|it| it.0.has_ended) {
        return Ok(None);
    }
    let choice = step.choice();
    let mut splice = Splice {
        media: last.map(|it| it.0.clone()).unwrap_or_default(),
        input: last.and_then(|it| step.index_of(&it.1.input)),
        cursor: last.and_then(|it| it.1.cursor.clone()).unwrap_or_default(),
        least_period: 0,
        appended: 0,
        step,
    };
    let pause =
        if last.is_some() { splice.go_on(&choice).await? } else { splice.begin(&choice).await? };
    let is_done = match pause {
        Pause::Full => false,
        Pause::Missing => splice.step.memory.stuck.is_some(),
        Pause::UpToDate | Pause::Broken => true,
    };
    if !splice.media.segments.is_empty() && splice.step.is_over() && is_done {
        splice.close_with_parts().await?;
        splice.media.has_ended = true;
    } else if splice.appended == 0 {
        return Ok(None);
    }
    let Splice { step, mut media, input, cursor, .. } = splice;
    let from = input.and_then(|it| media_of(step, it));
    let text = window::finish(step, &mut media, last.map(|it| it.0), from);
    let input = input.map(|it| step.options.inputs[it].to_string()).unwrap_or_default();
    Ok(Some(Draft { text, note: Note { input, cursor: Some(cursor), ..Note::default() } }))
}

pub fn media_of<'a>(step: &Step<'a>, input: usize) -> Option<&'a Media> {
    if let Content::Media(media) = &step.input(input)?.content { Some(media) } else { None }
}

impl<'a> Splice<'_, 'a> {
    async fn begin(&mut self, choice: &Choice) -> Result<Pause> {
        for input in self.step.first_inputs(choice) {
            let Some(from) = media_of(self.step, input) else { continue };
            self.media = window::empty_like(from, self.step);
            let Some(at) = self.first_new(input, from, 1).await? else { continue };
            let period_at = |sequence| from.segment(sequence).map_or(0, |it| it.period);
            let breaks_to_come = period_at(from.end() - 1) - period_at(at.sequence);
            let period = match choice.incumbent {
                Some(_) if choice.period >= breaks_to_come => choice.period - breaks_to_come,
                _ => period_at(at.sequence),
            };
            self.media.first = at.sequence;
            if self.append((input, from), at, Joint::Break(period)).await? {
                return self.follow(true).await;
            }
        }
        if self.step.inputs.iter().any(Option::is_some) {
            self.step.retry(Wait::File);
        }
        Ok(Pause::Broken)
    }

    async fn go_on(&mut self, choice: &Choice) -> Result<Pause> {
        let is_locked = self.step.options.is_epoch_locked;
        let is_live = self.input.is_some_and(|it| self.step.is_live(it));
        let wanted = match self.input {
            Some(own) if is_locked && is_live => own,
            _ => self.step.wanted(choice),
        };
        // A sibling's discontinuity is usually its encoder's own, which comes here too in a moment.
        if self.period() < choice.period
            && self.step.has_waited(Wait::Siblings, patience(&self.media))
        {
            self.least_period = choice.period;
        }
        let mut pause = Pause::UpToDate;
        if self.input == Some(wanted) || !is_live {
            pause = self.follow(false).await?;
        }
        if pause == Pause::Full {
            return Ok(pause);
        }
        if is_locked {
            if self.hand_over(pause).await? {
                return self.follow(true).await;
            }
            if self.peers().into_iter().any(|it| self.step.is_live(it.0)) {
                return Ok(pause);
            }
        }
        let is_stuck = self.step.memory.stuck.is_some() && pause == Pause::Missing;
        // Once stuck, its input counts as silent, which gives another the first chance.
        let must_break =
            self.input != Some(wanted) || pause == Pause::Broken || is_stuck && !is_live;
        if must_break && self.break_to(wanted, 1, choice).await? {
            return self.follow(true).await;
        }
        // One piece more may be just the same end, stored a moment later.
        if let Some(other) = self.step.last_to_stop(self.input)
            && (pause != Pause::Missing || is_stuck)
            && self.break_to(other, 2, choice).await?
        {
            return self.follow(true).await;
        }
        Ok(pause)
    }

    fn period(&self) -> u64 {
        self.media.segments.last().map_or(0, |it| it.period)
    }

    /// The piece of an input that follows so many parts of a segment.
    fn piece_after(&self, from: &Media, (sequence, taken): (u64, usize)) -> Option<At> {
        let segment = from.segment(sequence)?;
        let is_old = taken == 0 && from.segment(sequence + 1).is_some_and(|it| it.whole.is_some());
        let has_part =
            self.media.part_target_s().is_some() && !is_old && taken < segment.parts.len();
        (has_part || segment.whole.is_some())
            .then_some(At { sequence, part: has_part.then_some(taken) })
    }

    /// Takes all that follows the cursor in its own input.
    async fn follow(&mut self, is_same_run: bool) -> Result<Pause> {
        let Some((input, from)) = self.input.and_then(|it| Some((it, media_of(self.step, it)?)))
        else {
            return Ok(Pause::Broken);
        };
        let Cursor { at: last, .. } = self.cursor;
        if last.piece(from).or(At { part: None, ..last }.piece(from)).is_none() {
            return Ok(Pause::Broken);
        }
        // A new run may have come just as far as the last, and then has nothing after the cursor.
        let listed_at = self.step.input(input).map_or(0, |it| it.version.position);
        let has_more = self.piece_after(from, self.cursor.at.next()).is_some();
        if !is_same_run
            && (has_more || self.step.memory.same_run_at != listed_at)
            && !self.is_same_run(input, from).await?
        {
            return Ok(Pause::Broken);
        }
        self.step.memory.same_run_at = listed_at;
        while let Some(at) = self.piece_after(from, self.cursor.at.next()) {
            if self.appended >= MOST_PIECES {
                self.step.retry(Wait::Other);
                return Ok(Pause::Full);
            }
            if self.step.options.is_epoch_locked && self.is_stub(input, from, at) {
                break;
            }
            let whole = At { part: None, ..at };
            let is_taken = self.append((input, from), at, Joint::Same).await?
                || at != whole
                    && !self.cursor.is_spliced
                    && self.append((input, from), whole, Joint::Same).await?;
            if !is_taken {
                self.step.note_missing(input);
                return Ok(Pause::Missing);
            }
        }
        Ok(Pause::UpToDate)
    }

    /// An encoder that has restarted from 0 may list the same numbers, but has overwritten the last piece.
    /// Its init segment may come so late that the last run's has been copied in its place.
    async fn is_same_run(&mut self, input: usize, from: &Media) -> Result<bool> {
        for (name, etag) in self.cursor.lasting_files() {
            if self.step.locate_listed(input, name).await?.is_some_and(|it| it.info.etag != etag) {
                return Ok(false);
            }
        }
        let (Some(piece), Some(last)) = (self.cursor.at.piece(from), &self.cursor.fingerprint)
        else {
            return Ok(true);
        };
        let Some(found) = self.step.locate(input, &piece.file.name, piece.file.range).await? else {
            return Ok(true);
        };
        let is_same = self.step.fingerprint(&found).await? == *last;
        if is_same {
            self.step.memory.floor = self.step.memory.floor.min(found.position);
        }
        Ok(is_same)
    }

    /// Goes on after a discontinuity, with what an input has stored since the last piece, if that is enough.
    async fn break_to(
        &mut self,
        input: usize,
        least_pieces: usize,
        choice: &Choice,
    ) -> Result<bool> {
        let Some(from) = media_of(self.step, input) else { return Ok(false) };
        if let Some(at) = self.first_new(input, from, least_pieces).await?
            && let Some(run) = self.run_at(input, from, at).await?
            && let Some(period) = self.period_for(input, &run, choice)
            && let has_overtaken = (self.period() + 1..period).contains(&choice.period)
            && self.append((input, from), at, Joint::Break(period)).await?
        {
            self.step.memory.run = Some(Run { has_overtaken, ..run });
            self.step.shared.context.metrics.discontinuities.inc();
            return Ok(true);
        }
        if least_pieces == 1 {
            self.step.retry(Wait::Other);
        }
        Ok(false)
    }

    /// The run that a piece is from. It began with its init segment, or else with its oldest segment.
    async fn run_at(&self, input: usize, from: &Media, at: At) -> Result<Option<Run>> {
        let locate = async |file: Option<&File>| match file {
            Some(file) => self.step.locate(input, &file.name, file.range).await,
            None => Ok(None),
        };
        let Some(piece) = locate(at.piece(from).map(|it| &it.file)).await? else { return Ok(None) };
        let map = from.segment(at.sequence).and_then(|it| it.map.as_ref()).map(|it| &it.file);
        let oldest = from.segments.first().and_then(|it| it.whole.as_ref()).map(|it| &it.file);
        let began = locate(map.or(oldest)).await?.map_or(0, |it| it.position.min(piece.position));
        let reached = self.step.input(input).map_or(piece.position, |it| it.version.position);
        Ok(Some(Run { began, reached, ..Run::ending_with(&piece, from) }))
    }

    /// A run gets the discontinuity number that its siblings have given it. If they have gone on to a later run,
    /// and have left no number for this one, it is passed over.
    fn period_for(&self, input: usize, run: &Run, choice: &Choice) -> Option<u64> {
        let is_behind =
            self.period() < choice.period && choice.is_agreed && choice.incumbent == Some(input);
        match &choice.run {
            _ if !is_behind => Some(choice.period.max(self.period()) + 1),
            Some(theirs) if theirs.precedes(run) && !theirs.has_overtaken => {
                Some(choice.period + 1)
            }
            Some(theirs) if run.precedes(theirs) => {
                Some(choice.period - 1).filter(|&it| it > self.period())
            }
            _ => Some(choice.period),
        }
    }

    /// The first piece of an input that is newer than all that is published, and that a player can begin with.
    async fn first_new(
        &self,
        input: usize,
        from: &Media,
        least_pieces: usize,
    ) -> Result<Option<At>> {
        let mut pieces: Vec<(At, &Segment, &Piece)> = Vec::new();
        for (sequence, segment) in (from.first..).zip(&from.segments) {
            let by_parts =
                self.piece_after(from, (sequence, 0)).is_some_and(|it| it.part.is_some());
            let parts =
                if by_parts { (0..segment.parts.len()).map(Some).collect() } else { vec![None] };
            let all = parts.into_iter().map(|part| At { sequence, part });
            pieces.extend(
                all.filter_map(|at| Some((at, segment, at.piece(from).filter(|it| !it.is_gap)?))),
            );
        }
        let files = Vec::from_iter(pieces.iter().map(|it| (&*it.2.file.name, it.2.file.range)));
        let Some(first) = self.step.first_new(input, &files).await? else { return Ok(None) };
        // Dates tell what has been shown already, unless this encoder's clock is far behind.
        let slack_ms = 2000 * self.media.target_s as i64;
        let shown_ms = (self.media.segments.last().and_then(Segment::end_ms))
            .filter(|&end| from.segments.last().and_then(Segment::end_ms) > Some(end - slack_ms));
        let is_shown = |(at, segment, piece): &&(At, &Segment, &Piece)| {
            let middle_s = segment.seconds_before(at.part.unwrap_or(0)) + piece.seconds / 2.0;
            segment.date_ms.is_some_and(|it| Some(it + milliseconds(middle_s)) < shown_ms)
        };
        let new = pieces[first..]
            .iter()
            .skip_while(is_shown)
            .skip_while(|it| !is_independent(it.0, it.2));
        let new = Vec::from_iter(new);
        Ok((new.len() >= least_pieces).then(|| new[0].0))
    }

    /// The other epoch-locked inputs that have come as far as the cursor, or nearly.
    fn peers(&self) -> Vec<(usize, &'a Media)> {
        let (sequence, _) = self.cursor.at.next();
        let others = (0..self.step.inputs.len()).filter(|&it| Some(it) != self.input);
        let all = others.filter_map(|it| Some((it, media_of(self.step, it)?)));
        all.filter(|it| (it.1.first..=it.1.end() + 1).contains(&sequence) && self.is_in_step(it.1))
            .collect()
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
    fn is_stub(&mut self, input: usize, from: &Media, at: At) -> bool {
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
    async fn hand_over(&mut self, pause: Pause) -> Result<bool> {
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

fn is_independent(at: At, piece: &Piece) -> bool {
    at.part.unwrap_or(0) == 0 || piece.tag.get("INDEPENDENT").is_some_and(|it| it == "YES")
}
