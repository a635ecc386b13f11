//! The first half of the fold: what each version of a playlist is to the last. It does no I/O.

use std::collections::{HashMap, HashSet, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;

use itertools::Itertools;
use shardwright_client::Position;
use shardwright_playlist::media::{Media, Piece, Segment};

use super::writes::{Write, Writes};

/// So many segments are remembered after they have left the playlist.
const MOST_LEFT: usize = 256;
/// Of a longer playlist it remembers only the end, and of a segment only its first parts.
const MOST_LISTED: usize = 1024;
const MOST_SHARED_FILES: usize = 64;
const MOST_PARTS: usize = 32;
/// So much is kept of a run's first version.
const BEGINNING_BYTES: usize = 2048;
/// A restart that lists the same numbers shows in the files of the last few.
pub(super) const WITNESSES: usize = 3;

/// What a version is to the last that was read.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Change {
    /// It is of the same run, or lists nothing.
    Continues,
    /// It is an earlier version of the same run, come late.
    IsStale,
    /// It shares no segment with the last, and is the very next.
    Restarts,
    /// The same, but the playlist was deleted between them, or did not exist.
    FollowsDelete,
    /// It shares no segment with the last, and there may have been versions between them.
    FollowsMissed,
}

/// One playlist, as its versions and the log have shown it.
#[derive(Default)]
pub struct Fold {
    pub(super) playlist: String,
    /// Each version up to here has been read, or counted as missed.
    read_until: Option<Position>,
    has_missed: bool,
    /// Whatever is read was the latest version at some time after this.
    began_at: Position,
    /// The last version that listed anything.
    pub(super) version: Position,
    pub(super) listed: VecDeque<Listed>,
    pub(super) left: VecDeque<Listed>,
    /// The files that one version has listed twice, such as empty subtitles. They belong to no segment or run.
    shared_files: HashSet<u64>,
    /// The names of its last few files, each with the first version that had its segment.
    last_names: Vec<(String, Position)>,
    /// The first listing of the last segment that has been forgotten.
    pub(super) forgotten: Position,
    pub(super) run: Run,
}

/// A segment of a version.
#[derive(Clone, Default)]
pub struct Listed {
    pub sequence: u64,
    date_ms: Option<i64>,
    pub whole: Option<u64>,
    parts: Vec<u64>,
    /// The last version that was read without it, if any, and the first and the last that had it.
    pub unlisted_at: Option<Position>,
    pub since: Position,
    pub until: Position,
    /// The last version in which an earlier segment had its name.
    pub name_listed_at: Position,
}

/// What an encoder has written since it last started.
#[derive(Default)]
pub struct Run {
    /// The first of its versions that was read, and that one's first number.
    pub version: Position,
    pub first: u64,
    /// The version before that.
    pub previous: Position,
    /// How that first version begins, and its size.
    pub beginning: Vec<u8>,
    pub size: u64,
    pub target_s: u64,
    /// Nothing had left the playlist by then, so each earlier version of the run is the beginning of that one.
    pub has_only_grown: bool,
    /// Earlier runs have written up to here, under the same names.
    pub floor: Position,
    /// The same, as far as segments go.
    pub segments_floor: Position,
    /// A version here is not its own, though nobody has read it.
    pub foreign: Position,
    /// Versions before its first may have gone unread.
    pub follows_missed: bool,
    /// A later run is known to have replaced one of its files here.
    pub outrun_at: Position,
    /// Between these, the last run has stored its last two files. This one's first may have passed the last.
    pub tail: Range<Position>,
    /// The last run may have stored the segments from this number on, and not listed them.
    pub orphans: Option<u64>,
    /// The log has been searched for earlier runs from here on.
    pub searched_from: Option<Position>,
    /// Before this there was no log to search.
    pub oldest: Position,
    /// Its oldest put that is known, and its newest.
    pub span: Option<(Position, Position)>,
    /// The number of the segment that was found first.
    pub found_first: Option<u64>,
    /// The last segment that was a file from before, such as an advertisement.
    pub inserted: Option<u64>,
}

fn hash(piece: &Piece) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(&piece.file)
}

impl Listed {
    fn of(sequence: u64, segment: &Segment, position: Position) -> Listed {
        Listed {
            sequence,
            date_ms: segment.date_ms,
            whole: segment.whole.as_ref().map(hash),
            parts: segment.parts.iter().take(MOST_PARTS).map(hash).collect(),
            unlisted_at: None,
            since: position,
            until: position,
            name_listed_at: 0,
        }
    }

    fn names(&self) -> impl Iterator<Item = u64> {
        self.whole.into_iter().chain(self.parts.iter().copied())
    }

    /// Encoders round a date anew in each version, and use the names again when they restart.
    fn is(&self, segment: &Segment) -> bool {
        let apart_ms = self.date_ms.zip(segment.date_ms).map_or(0, |(old, new)| old.abs_diff(new));
        let files = (self.whole.zip(segment.whole.as_ref())).or(self
            .parts
            .first()
            .copied()
            .zip(segment.parts.first()));
        files.is_none_or(|(old, new)| old == hash(new))
            && apart_ms as f64 <= 500.0 * segment.seconds()
    }
}

impl Fold {
    pub fn new(playlist: &str, began_at: Position) -> Fold {
        Fold { playlist: playlist.into(), began_at, ..Fold::default() }
    }

    /// Notes that the playlist did not exist at a position.
    pub fn note_absence(&mut self, position: Position) {
        self.read_until.get_or_insert(position);
    }

    /// Whether any version has gone unread or unused since this was last asked.
    pub fn take_missed(&mut self) -> bool {
        std::mem::take(&mut self.has_missed)
    }

    /// Whether the present run's names go round.
    pub(super) fn has_ring(&self) -> bool {
        self.listed.iter().any(|it| it.name_listed_at >= self.run.version)
    }

    pub(super) fn is_shared(&self, piece: &Piece) -> bool {
        self.shared_files.contains(&hash(piece))
    }

    fn entry(&self, sequence: u64) -> Option<&Listed> {
        self.listed.get(sequence.checked_sub(self.listed.front()?.sequence)? as usize)
    }

    /// The segments that have the same numbers in a version and in the last.
    fn shared<'a>(
        &self,
        media: &'a Media,
    ) -> impl DoubleEndedIterator<Item = (&Listed, &'a Segment)> {
        let all = media.segments.iter().enumerate();
        all.filter_map(|(at, it)| Some((self.entry(media.first + at as u64)?, it)))
    }

    /// The names whose writes [`Fold::apply`] needs.
    pub fn witnesses<'a>(&'a self, media: &'a Media) -> impl Iterator<Item = &'a str> {
        self.last_names
            .iter()
            .map(|it| &*it.0)
            .chain(self.last_known(media))
            .chain(self.first_new(media))
    }

    /// The puts after this are of the present run, or of a later one.
    fn own_floor(&self) -> Position {
        let start = match self.run.span {
            Some((oldest, _)) => oldest - 1,
            // A put before its first version may be one that the last run never listed.
            None if self.version > self.run.version => self.run.version,
            None => self.run.previous,
        };
        self.run.floor.max(self.run.segments_floor).max(start)
    }

    /// The file that follows those of the last version.
    fn first_new<'a>(&self, media: &'a Media) -> Option<&'a str> {
        Some(&media.segment(self.listed.back()?.sequence + 1)?.whole.as_ref()?.file.name)
    }

    /// Whether a version goes on from the last, or is an earlier one of that run.
    pub fn is_same_run(&self, writes: &Writes, position: Position, media: &Media) -> bool {
        let is_shorter = Some(media.end()) < self.listed.back().map(|it| it.sequence + 1);
        let is_next = writes.of(&self.playlist).between(self.version, position).next().is_none();
        let is_rewritten = |name: &&str| {
            let history = writes.of(name);
            let is_new = history.between(self.version, position).next().is_some();
            if is_shorter {
                return is_new || history.replaced(self.run.lasting_floor(), position).is_some();
            }
            let Some(old) = history.replaced(self.own_floor(), position) else { return false };
            // A front may store the next run's files before this one's last versions, but after its files.
            let is_outrun = |next: &str| {
                let at = history.between(old.position, position).next().map_or(0, |it| it.position);
                writes.of(next).between(self.run.floor, at).next().is_some()
            };
            let goes_on = is_next && self.first_new(media).is_some_and(is_outrun);
            is_new && !media.is_dated() && !self.has_ring() && !goes_on
        };
        self.shared(media).next().is_some()
            && self.shared(media).all(|(old, new)| old.is(new))
            && !self.last_known(media).iter().any(is_rewritten)
    }

    /// A version's last few files, of those whose numbers have been listed before.
    fn last_known<'a>(&self, media: &'a Media) -> Vec<&'a str> {
        let end = self.listed.back().map_or(0, |it| it.sequence + 1);
        let known = media.segments.iter().take(end.saturating_sub(media.first) as usize);
        let pieces = known.filter_map(|it| it.whole.as_ref().or(it.parts.first()));
        let files = pieces.filter(|it| !it.is_gap && it.file.range.is_none());
        files.rev().take(WITNESSES).map(|it| &*it.file.name).collect()
    }

    /// Takes the version at a position. `writes` has the playlist's own, and its witnesses'.
    pub fn apply(
        &mut self,
        writes: &Writes,
        position: Position,
        text: &[u8],
        media: &Media,
    ) -> Change {
        if position < self.version {
            // The newer one has been removed from a bucket with versions.
            *self = Fold::new(&self.playlist, writes.of(&self.playlist).after);
        }
        let own = writes.of(&self.playlist);
        let read_until = self.read_until.replace(position.max(self.began_at));
        let last = if self.version > 0 { Some(self.version) } else { read_until };
        let has_missed = read_until.is_none_or(|last| {
            last < position && (own.after > last || own.between(last, position).next().is_some())
        });
        self.has_missed |= has_missed;
        if position == self.version || media.segments.is_empty() {
            return Change::Continues;
        }

        let end = self.listed.back().map(|it| it.sequence + 1);
        let is_shorter = Some(media.end()) < end;
        let is_same_run = self.is_same_run(writes, position, media);
        let change = match is_same_run {
            true if is_shorter && !media.has_ended => return Change::IsStale,
            true => Change::Continues,
            false if has_missed => Change::FollowsMissed,
            false => {
                let is_delete = |it: &Write| matches!(*it, Write::Delete(at) if at > self.version);
                match end.is_none() || own.writes.iter().any(is_delete) {
                    true => Change::FollowsDelete,
                    false => Change::Restarts,
                }
            }
        };
        if !is_same_run {
            let tail = self.tail(writes);
            self.left.extend(self.listed.drain(..));
            for (age, it) in self.left.iter_mut().rev().enumerate() {
                it.until = it.until.min(if age < WITNESSES { tail.end } else { tail.start });
            }
            let reached = end.filter(|&it| media.first < it);
            let floor = if reached.is_some() { tail.end } else { 0 };
            // Its last segments may have come after its last version.
            let is_stored = |(name, _): &(String, _)| {
                writes.of(name).between(self.run.floor, self.version).next().is_some()
            };
            let late = self.last_names.iter().rposition(|it| !is_stored(it)).map_or(0, |it| it + 1);
            let orphans = reached.map(|it| it.saturating_sub(late as u64));
            self.begin_run((position, text, media), self.run.floor.max(floor), orphans);
            (self.run.tail, self.run.follows_missed) = (tail, has_missed);
        }
        self.list((last, position), media);
        change
    }

    /// Where the present run has stored its last few files. The next may have replaced them before they were listed.
    fn tail(&self, writes: &Writes) -> Range<Position> {
        let is_behind =
            self.last_names.iter().any(|it| self.waited(writes, &it.0, self.run.floor, it.1) > 0);
        let known = self.run.span.filter(|_| self.run.outrun_at == 0).map(|it| it.0 - 1);
        let start = known.or((is_behind || self.run.outrun_at > 0).then_some(0));
        let start = start.filter(|_| !self.has_ring()).map(|it| it.max(self.run.floor));
        let own = |(name, since): &(String, Position)| {
            let puts = |after, before| writes.of(name).between(after, before);
            let own = start.and_then(|it| puts(it, *since).next());
            let own = own.or_else(|| puts(self.run.floor, *since).next_back());
            let own = own.or_else(|| puts(self.run.floor, self.version).next());
            own.map_or(writes.of(name).after, |it| it.position).min(self.version)
        };
        let mut all = self.last_names.iter().map(own).sorted().rev();
        let end = all.next().map_or(self.version, |it| it.max(self.run.span.map_or(0, |it| it.1)));
        let is_long =
            self.listed.back().is_some_and(|it| it.sequence >= self.run.first + WITNESSES as u64);
        all.next().filter(|&it| is_long && it > start.unwrap_or(self.run.version)).unwrap_or(end)
            ..end
    }

    fn begin_run(
        &mut self,
        (version, text, media): (Position, &[u8], &Media),
        floor: Position,
        orphans: Option<u64>,
    ) {
        let is_plain = |it: &Segment| {
            it.parts.is_empty() && it.whole.as_ref().is_some_and(|it| it.file.range.is_none())
        };
        self.run = Run {
            version,
            first: media.first,
            previous: self.version,
            beginning: text[..text.len().min(BEGINNING_BYTES)].into(),
            size: text.len() as u64,
            target_s: media.target_s,
            has_only_grown: (media.first == 0 || media.end() == 2)
                && media.segments.iter().all(is_plain),
            floor,
            orphans,
            ..Run::default()
        };
    }

    fn list(&mut self, (last, position): (Option<Position>, Position), media: &Media) {
        let gone = |it: &Listed| it.sequence < media.first;
        self.left.extend(self.listed.drain(..self.listed.partition_point(gone)));
        let excess = self.left.len().saturating_sub(MOST_LEFT);
        self.forgotten =
            self.left.drain(..excess).next_back().map_or(self.forgotten, |it| it.since);

        let earlier = self.left.iter().flat_map(|it| it.names().map(|name| (name, it.until)));
        let mut earlier = HashMap::<_, _>::from_iter(earlier);
        self.listed.iter().flat_map(Listed::names).for_each(|it| _ = earlier.remove(&it));
        let describe = |(sequence, segment)| {
            let mut new = Listed::of(sequence, segment, position);
            let old = self.entry(sequence);
            (new.unlisted_at, new.since, new.name_listed_at) =
                old.map_or((last, position, 0), |it| (it.unlisted_at, it.since, it.name_listed_at));
            if old.is_none_or(|it| it.whole.is_none()) {
                let times = new.names().filter_map(|it| earlier.get(&it).copied());
                new.name_listed_at = times.fold(new.name_listed_at, Position::max);
            }
            new
        };
        let all = (media.first..).zip(&media.segments);
        self.listed =
            all.skip(media.segments.len().saturating_sub(MOST_LISTED)).map(describe).collect();
        let mut seen = HashSet::new();
        let twice = self.listed.iter().filter_map(|it| it.whole).filter(|&it| !seen.insert(it));
        self.shared_files.extend(twice.take(MOST_SHARED_FILES - self.shared_files.len()));
        if self.listed.iter().any(|it| (1..self.run.version).contains(&it.name_listed_at)) {
            self.run.orphans.get_or_insert(0);
        }
        let pieces =
            media.segments.iter().rev().zip(self.listed.iter().rev()).flat_map(|(it, listed)| {
                let pieces = it.whole.iter().chain(it.parts.iter().rev());
                pieces.map(|it| (it.file.name.clone(), listed.since))
            });
        self.last_names = pieces.take(WITNESSES).collect();
        self.version = position;
    }
}
