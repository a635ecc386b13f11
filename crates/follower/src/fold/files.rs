//! The second half of the fold: which put a listed name means. It does no I/O.
//!
//! A segment is the latest put of its name since that name was last listed. An encoder may use its names again when
//! it restarts, so a key may still hold the last run's file, or already the next run's.

use md5::{Digest, Md5};
use shardwright_client::Position;
use shardwright_playlist::media::{File, Media, Piece, Segment};

use super::versions::{Fold, Listed, Run, WITNESSES};
use super::writes::{Put, Writes};

/// What the key of a listed file holds.
#[derive(Clone, Debug, PartialEq)]
pub enum Meant {
    /// That file.
    Stored(Put),
    /// Something from before. The file may yet come.
    Older(Put),
    /// Something that was stored after the playlist. Its next version may say what.
    Newer(Put),
    /// Nothing yet.
    Awaited,
    /// The file has been replaced or deleted, or had not come when it left the playlist.
    Lost,
}

impl Meant {
    /// The file, if it is there.
    pub fn stored(self) -> Option<Put> {
        if let Meant::Stored(put) = self { Some(put) } else { None }
    }
}

/// An answer needs the writes of the playlist and of all that it lists, from this position on.
pub struct Need(pub Position);

/// A piece of a segment of the last version, or of an earlier one of its run.
#[derive(Clone, Copy)]
pub struct Wanted<'a> {
    pub media: &'a Media,
    pub sequence: u64,
    pub segment: &'a Segment,
    pub piece: &'a Piece,
}

impl<'a> Wanted<'a> {
    /// So many segments on either side are asked about it.
    pub(super) const NEIGHBOURS: u64 = 8;

    pub fn of(media: &'a Media, sequence: u64, part: Option<usize>) -> Option<Wanted<'a>> {
        let segment = media.segment(sequence)?;
        let piece = part.map_or(segment.whole.as_ref(), |it| segment.parts.get(it))?;
        Some(Wanted { media, sequence, segment, piece })
    }

    fn init(self) -> Option<&'a str> {
        Some(&self.segment.map.as_ref()?.file.name)
    }

    pub(super) fn name_at(self, sequence: u64) -> Option<&'a str> {
        let file = &self.media.segment(sequence)?.whole.as_ref()?.file;
        file.range.is_none().then_some(&file.name)
    }

    fn previous(self) -> Option<&'a str> {
        self.name_at(self.sequence.checked_sub(1)?)
    }

    /// The names of the next few segments.
    fn next(self) -> impl Iterator<Item = &'a str> {
        (1..=Self::NEIGHBOURS).filter_map(move |it| self.name_at(self.sequence + it))
    }

    /// The other names whose writes [`Fold::meant`] needs at first.
    pub fn witnesses(self) -> impl Iterator<Item = &'a str> {
        let before = self.sequence.saturating_sub(Self::NEIGHBOURS)..self.sequence;
        let others = before.chain([self.media.end() - 1]).filter_map(move |it| self.name_at(it));
        self.init().into_iter().chain(others).chain(self.next())
    }

    fn is_newest(self) -> bool {
        !self.media.has_ended && self.sequence + 1 == self.media.end()
    }
}

/// The names of a version's whole files.
pub fn names_in(media: &Media) -> impl Iterator<Item = &str> {
    let pieces = media.segments.iter().filter_map(|it| it.whole.as_ref());
    pieces.filter(|it| !it.is_gap && it.file.range.is_none()).map(|it| &*it.file.name)
}

impl Run {
    /// The floor of init segments and keys. They are small, and pass the last run's last segments.
    pub(super) fn lasting_floor(&self) -> Position {
        if self.tail.end == self.floor { self.tail.start } else { self.floor }
    }

    /// The floor of a segment. One with a low number may have passed them too.
    pub(super) fn floor_at(&self, sequence: u64) -> Position {
        let is_low = self.orphans.is_some_and(|it| sequence + (WITNESSES as u64) < it);
        if is_low { self.lasting_floor() } else { self.floor }
    }

    fn add(&mut self, position: Position) {
        let (oldest, newest) = self.span.unwrap_or((self.version, position));
        self.span = Some((oldest.min(position), newest.max(position)));
    }

    /// Whether a version was just the first segments of the run's first. Nothing shows that unless it was as long.
    fn begins_with(&self, version: &Put) -> Option<bool> {
        let text = str::from_utf8(self.beginning.get(..version.size as usize)?).ok()?;
        let last = text.strip_suffix('\n')?.lines().next_back()?;
        // Encoders raise the target duration, though they must not.
        let is_it = |target_s: u64| {
            let [from, to] = [self.target_s, target_s].map(|it| format!("DURATION:{it}\n"));
            let digest = Md5::digest(text.replacen(&from, &to, 1));
            format!("{:032x}", u128::from_be_bytes(digest.into())) == version.etag
        };
        let is_found = !last.starts_with('#') && (0..=self.target_s).rev().take(10).any(is_it);
        // A query may be signed anew each time.
        let is_comparable =
            !last.starts_with('#') && !text.contains('?') && version.etag.len() == 32;
        (is_found || is_comparable).then_some(is_found)
    }

    /// Whether an earlier version cannot be of this run.
    fn disowns(&self, version: &Put) -> bool {
        self.has_only_grown
            && (version.size > self.size || self.begins_with(version) == Some(false))
    }
}

impl Fold {
    /// Whether no put is known to be of the present run.
    pub fn is_adrift(&self) -> bool {
        self.run.span.is_none()
    }

    /// Notes that the put at a position is of the present run.
    pub fn vouch(&mut self, position: Position) {
        self.run.add(position);
        self.run.searched_from = Some(self.run.searched_from.unwrap_or(position).min(position));
    }

    /// Notes that a run with the same names has written up to a position.
    pub fn disown(&mut self, until: Position) {
        self.run.floor = self.run.floor.max(until);
    }

    /// Whether the log was there to show that a put is not of an earlier run.
    pub fn has_proof_of(&self, put: &Put) -> bool {
        put.position >= self.run.oldest
    }

    /// Whether a version after a position listed just the first segments of this run's first. It began there.
    pub fn has_begun_since(&self, writes: &Writes, position: Position) -> bool {
        let mut versions = writes.of(&self.playlist).between(position, self.run.version);
        versions.any(|it| it.size < self.run.size && self.run.begins_with(it) == Some(true))
    }

    pub(super) fn listing(&self, sequence: u64) -> Listed {
        let own = || self.left.iter().chain(&self.listed).filter(|it| it.since >= self.run.version);
        let front = self.listed.front().map_or(0, |it| it.sequence);
        let listed = sequence.checked_sub(front).and_then(|it| self.listed.get(it as usize));
        // One that has been forgotten was listed no later than the next.
        let found = listed.or_else(|| own().find(|it| it.sequence >= sequence));
        let mut listed = found.cloned().unwrap_or_default();
        if listed.sequence != sequence {
            listed.name_listed_at = 0;
        }
        listed
    }

    /// Says whether a piece's key holds that piece. Ask in the playlist's order.
    pub fn meant(&mut self, writes: &Writes, wanted: Wanted) -> Result<Meant, Need> {
        let File { name, range } = &wanted.piece.file;
        let mut listed = self.listing(wanted.sequence);
        if range.is_some() {
            // Its file grows for as long as the run goes on.
            (listed.until, listed.name_listed_at) = (self.version, 0);
        }
        let floor = self
            .run
            .floor_at(wanted.sequence)
            .max(self.run.segments_floor)
            .max(listed.name_listed_at);
        let (history, has_left) = (writes.of(name), listed.until < self.version);
        let Some(put) = history.last().filter(|it| it.has(*range)) else {
            let was_stored = history.between(floor, Position::MAX).any(|it| it.has(*range));
            return Ok(if has_left || was_stored { Meant::Lost } else { Meant::Awaited });
        };
        let is_second = history.replaced(floor, Position::MAX).is_some_and(|it| it.has(*range));

        if put.position > listed.until {
            // Whether it is the first put of its segment shows from the segment before it on.
            let before = self.run.span.filter(|_| self.run.found_first < Some(wanted.sequence));
            let from = listed.unlisted_at.map(|it| it + 1).or(before.map(|it| it.0)).unwrap_or(1);
            let is_unknown = history.writes.len() == 1 && history.after >= from;
            if is_unknown && writes.lacks(name, from) {
                return Err(Need(from));
            }
            let is_again = history.between(floor, listed.until).any(|it| it.etag == put.etag);
            let is_rewritten = |name| {
                let history = writes.of(name);
                history.between(self.version, put.position).next().is_some()
                    && history.replaced(floor, put.position).is_some()
            };
            // One that the next has passed may never come. It waits for a version that is newer than itself.
            let is_stored = |name| writes.of(name).between(floor, put.position).next().is_some();
            let is_late = !is_second
                && !is_unknown
                && writes.may_be_late(put, (&self.playlist, self.version), wanted.init())
                && !wanted.previous().is_some_and(is_rewritten)
                && (wanted.media.has_ended || !wanted.next().any(is_stored));
            match is_again || is_late && !has_left {
                true => {}
                false if has_left => return Ok(Meant::Lost),
                false => return Ok(Meant::Newer(put.clone())),
            }
        } else if is_second && put.position > listed.since && self.goes_round(&listed) {
            // The later put may be that of a segment which is still to be listed.
            return Ok(Meant::Lost);
        } else if self.is_shared(wanted.piece) {
            return Ok(Meant::Stored(put.clone()));
        } else if put.position < listed.since {
            let start = self.run.span.map_or(self.run.version, |it| it.0);
            // A file that is shown again, or was stored beforehand, begins with a discontinuity.
            let follows_insert = |it| it + 1 == wanted.sequence || it == wanted.sequence;
            let may_be_insert = self.run.inserted.is_some_and(follows_insert)
                || wanted.segment.breaks > 0 && wanted.sequence > self.run.first;
            let may_be_insert = may_be_insert
                || self.is_intro(writes, wanted)
                || self.began_in_insert(writes, wanted);
            let is_insert = may_be_insert && put.position < start.max(floor + 1);
            if !is_insert {
                self.search(writes, wanted, put.position)?;
            }
            let is_orphan = self.run.orphans.is_some_and(|it| wanted.sequence >= it)
                && listed.since > self.run.version
                && put.position < start;
            let is_listed_again = put.position <= listed.name_listed_at;
            let is_reused = listed.name_listed_at >= self.run.version && !self.goes_round(&listed);
            let is_older = put.position
                <= self.run.floor_at(wanted.sequence).max(self.run.segments_floor)
                || is_listed_again && !is_reused
                || is_orphan;
            // The playlist may have overtaken this one, and its next version settles that.
            let is_suspect = is_older
                || is_listed_again
                || put.position < self.run.foreign
                || (self.run.version..self.forgotten).contains(&put.position);
            if is_older && !is_insert || is_suspect && wanted.is_newest() {
                return Ok(if has_left { Meant::Lost } else { Meant::Older(put.clone()) });
            }
            if is_insert {
                self.run.inserted = Some(wanted.sequence);
                return Ok(Meant::Stored(put.clone()));
            }
        }
        if range.is_none()
            && let Some(meant) = self.outrun(writes, wanted, put)
        {
            return Ok(meant);
        }
        self.run.add(put.position);
        self.run.found_first = Some(self.run.found_first.unwrap_or(u64::MAX).min(wanted.sequence));
        Ok(Meant::Stored(put.clone()))
    }

    /// Whether a run opens with files that the last has listed too, up to a discontinuity.
    fn is_intro(&self, writes: &Writes, wanted: Wanted) -> bool {
        let is_old = |sequence: &u64| {
            let put = wanted.name_at(*sequence).and_then(|it| writes.of(it).last());
            put.is_some_and(|it| it.position <= self.run.floor.max(self.run.previous))
        };
        let near = wanted.sequence..wanted.sequence + Wanted::NEIGHBOURS;
        let ends = |it: u64| wanted.media.segment(it + 1).is_some_and(|it| it.breaks > 0);
        wanted.sequence == self.run.first && near.take_while(is_old).any(ends)
    }

    /// Whether all that is known of the run is older than the log, and follows a discontinuity.
    fn began_in_insert(&self, writes: &Writes, wanted: Wanted) -> bool {
        let is_old = |(oldest, span): (Position, (Position, Position))| {
            span.1 < oldest && oldest <= self.run.version
        };
        wanted.segment.period > 0 && writes.oldest.zip(self.run.span).is_some_and(is_old)
    }

    /// Whether a segment's name has come round again, like its neighbour's. One name alone is a file that is reused.
    fn goes_round(&self, listed: &Listed) -> bool {
        let is_again = |it: &Listed| it.name_listed_at >= self.run.version;
        let neighbours = [listed.sequence.saturating_sub(1), listed.sequence + 1];
        is_again(listed)
            && neighbours
                .map(|it| self.listing(it))
                .iter()
                .any(|it| is_again(it) && it.whole != listed.whole)
    }

    /// Looks for the end of a run that nobody watched, among the writes from a position on.
    fn search(&mut self, writes: &Writes, wanted: Wanted, from: Position) -> Result<(), Need> {
        let (media, has_ring, run) = (wanted.media, self.has_ring(), &mut self.run);
        let earlier = run.span.filter(|_| run.found_first < Some(wanted.sequence));
        if from <= run.floor.max(run.segments_floor)
            || from >= run.searched_from.unwrap_or(run.version)
        {
            return Ok(());
        }
        if names_in(media).chain([&*self.playlist]).any(|it| writes.lacks(it, from)) {
            return Err(Need(from));
        }
        // A backlog's file may pass the one before it, and a version. A run that had written it would have written
        // that one too.
        let versions = writes.of(&self.playlist);
        let unread_from = if run.follows_missed { from } else { from.max(run.previous) };
        let mut before_own = earlier.and_then(|it| versions.between(unread_from, it.0).next_back());
        if let Some(previous) = wanted.previous().filter(|_| before_own.is_some()) {
            if writes.lacks(previous, 1) {
                return Err(Need(1));
            }
            let second = wanted.sequence.checked_sub(2).and_then(|it| wanted.name_at(it));
            let follows = |name| writes.of(name).last().is_some_and(|it| it.position < from);
            let is_trimmed = writes.oldest.is_some() && versions.between(0, from).nth(1).is_none();
            let is_reused = is_trimmed || writes.of(previous).replaced(0, Position::MAX).is_some();
            before_own.take_if(|_| !is_reused || second.is_some_and(follows));
        }
        run.searched_from = Some(from);
        // A run writes each file once, unless its names go round.
        if !has_ring && run.follows_missed {
            let replaced =
                names_in(media).filter_map(|it| writes.of(it).replaced(from - 1, run.version));
            run.floor = replaced.map(|it| it.position).fold(run.floor, Position::max);
        }
        let mut unread = versions.between(from.max(run.previous), run.version);
        let foreign = unread.rfind(|it| run.disowns(it));
        // After a run that it knows, that may be one of its last versions, which a front has let these files pass.
        run.foreign = foreign.map_or(run.foreign, |it| it.position);
        let foreign = foreign.filter(|_| run.previous == 0);
        let ends = before_own.into_iter().chain(foreign).map(|it| it.position);
        run.segments_floor = ends.fold(run.segments_floor, Position::max);
        match (writes.oldest.filter(|&it| it > from), earlier) {
            (Some(oldest), Some(span)) => {
                run.segments_floor = run.segments_floor.max(oldest.min(span.0) - 1);
            }
            (Some(oldest), None) => run.oldest = oldest,
            (None, _) => {}
        }
        Ok(())
    }

    /// Says whether the key of an init segment, or of a key, holds what a segment needs.
    pub fn lasting(&self, writes: &Writes, wanted: Wanted, file: &File) -> Meant {
        let history = writes.of(&file.name);
        let Some(put) = history.last().filter(|it| it.has(file.range)).cloned() else {
            return Meant::Awaited;
        };
        let listed = history.between(0, self.version).next_back();
        match put.position {
            at if at > self.version && listed.is_none_or(|it| it.etag != put.etag) => {
                Meant::Newer(put)
            }
            at if at <= self.run.lasting_floor() => Meant::Older(put),
            _ if file.range.is_none() && self.is_outlived(writes, wanted, history) => Meant::Lost,
            _ => Meant::Stored(put),
        }
    }
}
