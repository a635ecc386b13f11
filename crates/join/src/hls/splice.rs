//! Choosing what a media playlist lists next: more of the same input, or a change to another.

use anyhow::Result;
use shardwright_playlist::media::{FOLLOWS_UNSEEN, File, Media, Piece, Segment, milliseconds};
use shardwright_playlist::tag::Tag;

use super::append::{At, Cursor, Joint, Splice};
use super::{patience, ranges, window};
use crate::board::{Choice, Run};
use crate::content::{Content, Draft, Note};
use crate::step::{Step, Wait};

/// A longer backlog is published in several versions.
const MOST_PIECES: usize = 100;

/// Why no more was taken from an input.
#[derive(Clone, Copy, PartialEq)]
pub enum Pause {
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
    let from = splice.input.and_then(|it| media_of(splice.step, it));
    let (published, sequence) =
        (last.map_or(0, |it| it.0.segments.len()), splice.cursor.at.sequence);
    let has_new_ranges =
        from.is_some_and(|it| ranges::add(&mut splice.media, published, it, sequence));
    if !splice.media.segments.is_empty() && splice.step.is_over() && is_done {
        splice.close_with_parts().await?;
        splice.media.has_ended = true;
    } else if splice.appended == 0 && !has_new_ranges {
        return Ok(None);
    }
    let Splice { step, mut media, input, cursor, .. } = splice;
    let text = window::finish(step, &mut media, last.map(|it| it.0), from);
    let input = input.map(|it| step.options.inputs[it].to_string()).unwrap_or_default();
    Ok(Some(Draft { text, note: Note { input, cursor: Some(cursor), ..Note::default() } }))
}

pub fn media_of<'a>(step: &Step<'a>, input: usize) -> Option<&'a Media> {
    if let Content::Media(media) = &step.input(input)?.content { Some(media) } else { None }
}

/// The segments that an input's playlist still lists.
pub fn listed_by<'a>(step: &Step<'a>, input: usize) -> Option<&'a [Segment]> {
    Some(&media_of(step, input)?.segments[step.input(input)?.unlisted.len()..])
}

impl Splice<'_, '_> {
    async fn begin(&mut self, choice: &Choice) -> Result<Pause> {
        for input in self.step.first_inputs(choice) {
            let Some(from) = media_of(self.step, input) else { continue };
            self.media = window::empty_like(from, self.step);
            let Some(at) = self.first_new(input, from, 1).await? else { continue };
            let period_at = |sequence| from.segment(sequence).map_or(0, |it| it.period);
            let breaks_to_come = period_at(from.end() - 1).saturating_sub(period_at(at.sequence));
            let period = match choice.incumbent {
                Some(_) if choice.period >= breaks_to_come => choice.period - breaks_to_come,
                _ => period_at(at.sequence),
            };
            self.media.first = at.sequence;
            if self.append((input, from), at, Joint::Break(period)).await? {
                return self.follow(true).await;
            }
        }
        if (0..self.step.inputs.len()).any(|it| self.step.is_unspent(it)) {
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
            self.note_who_is_in_step();
            if self.hand_over(pause).await? {
                return self.follow(true).await;
            }
            let mut peers = self.peers();
            peers.retain(|it| self.step.is_live(it.0));
            // One that has gone past the next piece, and could not give it, never will.
            for &(peer, _) in peers.iter().filter(|_| !is_live || pause == Pause::Broken) {
                if self.break_to(peer, 1, choice).await? {
                    return self.follow(true).await;
                }
            }
            if !peers.is_empty() {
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
    pub fn piece_after(&self, from: &Media, (sequence, taken): (u64, usize)) -> Option<At> {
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
                if self.has_left(input, from, at) {
                    return Ok(Pause::Broken);
                }
                // A file of ranges is stored once its segment is whole.
                let is_range = at.piece(from).is_some_and(|it| it.file.range.is_some());
                if is_range && whole.piece(from).is_none() {
                    self.step.retry(Wait::Other);
                    break;
                }
                self.step.note_missing(input);
                return Ok(Pause::Missing);
            }
        }
        Ok(Pause::UpToDate)
    }

    /// An encoder that has restarted from 0 may list the same numbers, but has overwritten the last piece.
    /// Its init segment may come so late that the last run's has been copied in its place.
    async fn is_same_run(&mut self, input: usize, from: &Media) -> Result<bool> {
        // The fold tells that from the next run's files having passed this one's playlists.
        let is_watched = self.cursor.run == Some(self.step.readers[input].run());
        let next = self.cursor.at.next().0.min(from.end() - 1);
        let files = from.segment(self.cursor.at.sequence).map(|it| self.lasting_files(input, it));
        for (file, _) in files.into_iter().flatten().filter(|it| it.0.range.is_none()) {
            if let Some(etag) = self.cursor.etag_of(&file)
                && self
                    .step
                    .locate_listed(input, &file.name)
                    .await?
                    .is_some_and(|it| it.put.etag != etag)
                && !(is_watched && self.is_outlived(input, next, &file).await?)
            {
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
            self.step.memory.floor = self.step.memory.floor.min(found.put.position);
            let reader = &self.step.readers[input];
            if reader.is_adrift() {
                reader.vouch(found.put.position);
            }
        }
        Ok(is_same || is_watched && self.stored(input, from, self.cursor.at).await?.is_none())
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
            && let is_in_step = self.shares_numbers(input)
            && let leaves_out = self.leaves_out(input, from, at).await?
            && self.append((input, from), at, Joint::Break(period)).await?
        {
            if !is_in_step {
                self.step.memory.in_step.clear();
            }
            if leaves_out {
                self.step.note_skip(format_args!("its segment {}", self.media.end() - 1));
                let last = self.media.segments.last_mut().expect("one has been added");
                last.tags.push(Tag::new(FOLLOWS_UNSEEN, ""));
            }
            self.step.memory.run = Some(Run { has_overtaken, ..run });
            self.step.shared.context.metrics.discontinuities.inc();
            return Ok(true);
        }
        if least_pieces == 1 {
            self.step.retry(Wait::Other);
        }
        Ok(false)
    }

    /// Whether another input is epoch-locked to the output.
    fn shares_numbers(&self, input: usize) -> bool {
        self.input != Some(input) && self.step.memory.in_step.contains(&input)
    }

    /// Whether an input had segments between the output's end and this piece, or may have had.
    async fn leaves_out(&self, input: usize, from: &Media, at: At) -> Result<bool> {
        let Some(segment) = from.segment(at.sequence) else { return Ok(false) };
        let before = at.sequence.checked_sub(1).map(|sequence| At { sequence, part: None });
        let slack_ms = match before.and_then(|it| Some((it, it.piece(from)?))) {
            None if self.step.input(input).is_some_and(|it| it.begins_its_run) => return Ok(false),
            // It has had its time in the output, so a small hole is just between two clocks.
            Some((before, it))
                if it.is_gap || self.stored(input, from, before).await?.is_some() =>
            {
                2000 * self.media.target_s as i64
            }
            _ => milliseconds(segment.seconds()) / 2,
        };
        Ok(match segment.date_ms.zip(self.media.segments.last().and_then(Segment::end_ms)) {
            Some((start_ms, end_ms)) => start_ms - end_ms > slack_ms,
            // Without dates, any versions between its two runs may have had more.
            None if self.input == Some(input) && at.sequence == from.first => true,
            None => {
                (self.input == Some(input) || self.shares_numbers(input))
                    && at.sequence > self.cursor.at.sequence + 1
            }
        })
    }

    /// The run that a piece is from. It began with its init segment, or else with its oldest segment.
    async fn run_at(&self, input: usize, from: &Media, at: At) -> Result<Option<Run>> {
        let locate = async |file: Option<&File>| match file {
            Some(file) => self.step.locate(input, &file.name, file.range).await,
            None => Ok(None),
        };
        let Some(piece) = locate(at.piece(from).map(|it| &it.file)).await? else { return Ok(None) };
        let map = from.segment(at.sequence).and_then(|it| it.map.as_ref()).map(|it| &it.file);
        let oldest =
            listed_by(self.step, input).and_then(|it| Some(&it.first()?.whole.as_ref()?.file));
        let began =
            locate(map.or(oldest)).await?.map_or(0, |it| it.put.position.min(piece.put.position));
        let reached = self.step.input(input).map_or(piece.put.position, |it| it.version.position);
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
        // Its numbers say what has been shown, and the very next piece needs no discontinuity.
        if self.shares_numbers(input) {
            pieces.retain(|(at, ..)| (at.sequence, at.part.unwrap_or(0)) > self.cursor.at.next());
        }
        let file =
            |index: usize| pieces.get(index).map(|it| (it.2.file.name.clone(), it.2.file.range));
        let has_restarted = self.input == Some(input)
            && self.cursor.run.is_some_and(|it| it != self.step.readers[input].run())
            && (from.first <= 1 && from.is_dated()
                || self.step.input(input).is_some_and(|it| it.begins_its_run));
        let mut first = match has_restarted {
            true => Some(0),
            false => self.step.first_new(input, pieces.len(), file).await?,
        };
        let is_before = |(at, segment, piece): &(At, &Segment, &Piece), end_ms: Option<i64>| {
            let middle_s = segment.seconds_before(at.part.unwrap_or(0)) + piece.seconds / 2.0;
            segment.date_ms.is_some_and(|it| Some(it + milliseconds(middle_s)) < end_ms)
        };
        // Dates tell what has been shown already, unless this encoder's clock is far behind.
        let slack_ms = 2000 * self.media.target_s as i64;
        let end_ms = self.media.segments.last().and_then(Segment::end_ms);
        let mut shown_ms = end_ms
            .filter(|&end| from.segments.last().and_then(Segment::end_ms) > Some(end - slack_ms));
        if let Some((end_ms, skew_ms)) = end_ms.zip(self.step.skew_in_backlog(self.input, input)) {
            let unshown =
                pieces.iter().position(|it| !is_before(it, Some(end_ms + skew_ms.max(0))));
            first = first.into_iter().chain(unshown).min();
            shown_ms = shown_ms.max(Some(end_ms + skew_ms.min(0)));
        }
        let Some(first) = first else { return Ok(None) };
        let new = Vec::from_iter(pieces[first..].iter().skip_while(|it| is_before(it, shown_ms)));
        for rest in new.windows(least_pieces) {
            let &(at, _, piece) = rest[0];
            if is_independent(at, piece) && self.stored(input, from, at).await?.is_some() {
                return Ok(Some(at));
            }
        }
        Ok(None)
    }
}

pub fn is_independent(at: At, piece: &Piece) -> bool {
    at.part.unwrap_or(0) == 0 || piece.tag.get("INDEPENDENT").is_some_and(|it| it == "YES")
}
