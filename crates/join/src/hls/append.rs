//! Copying one segment or part of an input, and adding it to the output.

use anyhow::Result;
use serde::{Deserialize, Serialize};
use shardwright_client::Position;
use shardwright_follower::Meant;
use shardwright_playlist::media::{File, Map, Media, Piece, Segment, milliseconds, with_iv};
use shardwright_playlist::place::{copies_of, directory_of, extension, relative_uri};
use shardwright_playlist::tables;
use shardwright_playlist::tag::Tag;
use tracing::warn;

use super::splice::media_of;
use crate::board::Run;
use crate::content::{is_noted_as, shortened};
use crate::files::Source;
use crate::step::Step;

const PART: &str = "part";

/// A part of an input's segment, or else the whole of it.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct At {
    pub sequence: u64,
    pub part: Option<usize>,
}

/// The last piece that was taken from an input.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Cursor {
    pub at: At,
    /// That of its source, by which a restart is known.
    pub fingerprint: Option<String>,
    /// The open segment's parts are not those of one segment of one input.
    pub is_spliced: bool,
    /// The [run](shardwright_follower::Reader::run) that it is from, if this process has taken it.
    #[serde(skip)]
    pub run: Option<Position>,
    /// The copies of the map and the keys that are in force.
    lasting: Vec<Lasting>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Lasting {
    /// It may be [`shortened`].
    name: String,
    range: Option<(u64, u64)>,
    etag: String,
    /// It may be only the last word.
    copy: String,
}

impl Lasting {
    fn is_of(&self, file: &File) -> bool {
        is_noted_as(&file.name, &self.name) && self.range == file.range
    }

    fn copy(&self, playlist: &str) -> String {
        copies_of(playlist) + last_word(&self.copy)
    }
}

fn last_word(name: &str) -> &str {
    &name[directory_of(name).len()..]
}

/// How a piece relates to the last.
#[derive(Clone, Copy, PartialEq)]
pub enum Joint {
    /// It follows that in the same run of one encoder.
    Same,
    /// It follows that in time, and is from an epoch-locked encoder.
    Handover,
    /// It begins this discontinuity number.
    Break(u64),
}

/// The output, while it is being extended.
pub struct Splice<'s, 'a> {
    pub step: &'s mut Step<'a>,
    pub media: Media,
    pub input: Option<usize>,
    pub cursor: Cursor,
    /// The next segment gets at least this discontinuity number.
    pub least_period: u64,
    pub appended: usize,
}

impl Cursor {
    pub fn shorten(&mut self) {
        for it in &mut self.lasting {
            (it.name, it.copy) = (shortened(&it.name), last_word(&it.copy).into());
        }
    }

    /// The ETag that a map or a key in force had when it was copied.
    pub fn etag_of(&self, file: &File) -> Option<&str> {
        self.lasting.iter().find(|it| it.is_of(file)).map(|it| &*it.etag)
    }
}

impl At {
    pub fn piece(self, media: &Media) -> Option<&Piece> {
        let segment = media.segment(self.sequence)?;
        self.part.map_or(segment.whole.as_ref(), |part| segment.parts.get(part))
    }

    /// The segment that comes next, and how many of its parts have been taken.
    pub fn next(self) -> (u64, usize) {
        self.part.map_or((self.sequence + 1, 0), |part| (self.sequence, part + 1))
    }
}

/// A name that nobody has used or will use. Players judge a file by the extension, which is that of `like`.
pub fn new_name(playlist: &str, label: &str, like: &str) -> String {
    format!("{}{label}-{:016x}{}", copies_of(playlist), rand::random::<u64>(), extension(like))
}

pub fn new_part_name(playlist: &str, like: &str) -> String {
    new_name(playlist, PART, like)
}

/// How the names of a playlist's parts begin.
pub fn parts_of(playlist: &str) -> String {
    format!("{}{PART}-", copies_of(playlist))
}

pub fn is_part(copy: &str) -> bool {
    last_word(copy).starts_with(PART)
}

impl Run {
    /// As far as one piece of an input's playlist shows it.
    pub fn ending_with(piece: &Source, from: &Media) -> Run {
        let stored_s = piece.put.stored_s;
        let first_s = (from.segments.len() == 1).then(|| stored_s..stored_s + from.target_s as i64);
        Run {
            began: piece.put.position,
            reached: piece.put.position,
            first_s,
            has_overtaken: false,
        }
    }
}

impl Splice<'_, '_> {
    /// Returns false, and leaves the output as it is, if the piece or something that it needs is not stored.
    pub async fn append(
        &mut self,
        (input, from): (usize, &Media),
        at: At,
        joint: Joint,
    ) -> Result<bool> {
        let (Some(segment), Some(piece)) = (from.segment(at.sequence), at.piece(from)) else {
            return Ok(false);
        };
        let is_open = self.media.open_segment().is_some() && !matches!(joint, Joint::Break(_));
        let is_spliced = is_open && (self.cursor.is_spliced || joint == Joint::Handover);
        let closes_splice = is_spliced && at.part.is_none();
        let mut source = None;
        if !piece.is_gap && !closes_splice {
            source = self.stored(input, from, at).await?;
            if source.is_none() {
                return Ok(false);
            }
        }
        let mut is_new = !is_open;
        let mut context = None;
        if !is_open || joint == Joint::Handover && !closes_splice {
            let is_break = segment.breaks > 0 && at.part.unwrap_or(0) == 0;
            let joint = if is_break && joint == Joint::Same { Joint::Handover } else { joint };
            let Some((map, keys)) = self.copy_context(input, segment, at, joint).await? else {
                return Ok(false);
            };
            is_new |=
                self.media.segments.last().is_some_and(|it| (&it.map, &it.keys) != (&map, &keys));
            context = Some((map, keys));
        }
        if let Some((map, keys)) = context.filter(|_| is_new) {
            self.close_with_parts().await?;
            self.open(from, at, joint, map, keys);
        }
        self.cursor.fingerprint = if closes_splice {
            self.close_with_parts().await?;
            None
        } else {
            self.add(piece, at, source.as_ref()).await?
        };
        let last = self.media.segments.last_mut().expect("one has been opened");
        if last.whole.is_some() && !is_spliced && segment.tags.starts_with(&last.tags) {
            last.tags.clone_from(&segment.tags);
        }
        if let Some(source) = &source {
            self.step.note_progress(source.put.position);
            if let Some(run) = &mut self.step.memory.run {
                *run = Run {
                    began: run.began,
                    has_overtaken: run.has_overtaken,
                    ..Run::ending_with(source, from)
                };
            }
        }
        self.input = Some(input);
        (self.cursor.at, self.cursor.run) = (at, Some(self.step.readers[input].run()));
        self.cursor.is_spliced =
            at.part.is_some_and(|part| if is_new { part > 0 } else { is_spliced });
        self.appended += 1;
        Ok(true)
    }

    /// Finds a piece's file, unless its key holds another.
    pub async fn stored(&self, input: usize, from: &Media, at: At) -> Result<Option<Source>> {
        let Some(piece) = at.piece(from) else { return Ok(None) };
        let meant = self.step.readers[input].meant(from, at.sequence, at.part).await?;
        Ok(meant.stored().map(|it| Source::of(input, &piece.file, it)))
    }

    /// Whether a later run has replaced a segment's init segment or key.
    pub async fn is_outlived(&self, input: usize, sequence: u64, file: &File) -> Result<bool> {
        let Some(from) = media_of(self.step, input).filter(|it| sequence < it.end()) else {
            return Ok(false);
        };
        Ok(self.step.readers[input].lasting(from, sequence, file).await? == Meant::Lost)
    }

    /// Whether a piece has left its input's playlist, or is about to.
    pub fn has_left(&self, input: usize, from: &Media, at: At) -> bool {
        self.step.input(input).is_some_and(|it| {
            it.is_last_of_run || at.sequence < from.first + it.unlisted.len() as u64
        })
    }

    fn key_file(&self, input: usize, key: &Tag) -> Option<File> {
        let name = self.step.options.inputs[input].resolve(self.step.name, &key.local_uri()?);
        name.ok().map(File::whole)
    }

    /// A segment's map and those of its keys that are copied, each with the label of its copy.
    pub fn lasting_files(&self, input: usize, segment: &Segment) -> Vec<(File, &'static str)> {
        let keys = segment.all_keys().filter_map(|it| Some((self.key_file(input, it)?, "key")));
        segment.map.iter().map(|it| (it.file.clone(), "init")).chain(keys).collect()
    }

    /// Returns the map and the keys for a copy of this segment, unless one of their files is missing.
    async fn copy_context(
        &mut self,
        input: usize,
        segment: &Segment,
        at: At,
        joint: Joint,
    ) -> Result<Option<(Option<Map>, Vec<Tag>)>> {
        let (name, directory) = (self.step.name, &self.step.options.inputs[input]);
        if segment.map.is_none() && self.media.segments.last().is_some_and(|it| it.map.is_some()) {
            let why = "has no #EXT-X-MAP, so it cannot follow segments that have one";
            self.step.shared.context.warnings.retrying(&anyhow::anyhow!("{directory}{name} {why}"));
            return Ok(None);
        }
        let is_restart = matches!(joint, Joint::Break(_))
            && self.input == Some(input)
            && media_of(self.step, input).is_some_and(|it| it.segments.len() == 1);
        let mut lasting: Vec<Lasting> = Vec::new();
        for (file, label) in self.lasting_files(input, segment) {
            let is_it = |it: &&Lasting| it.is_of(&file);
            if lasting.iter().any(|it| is_it(&it)) {
                continue;
            }
            if let Some(known) =
                self.cursor.lasting.iter().find(is_it).filter(|_| joint == Joint::Same)
            {
                lasting.push(known.clone());
                continue;
            }
            let Some(source) =
                self.step.locate_lasting(input, &file.name, file.range, is_restart).await?
            else {
                return Ok(None);
            };
            if self.is_outlived(input, at.sequence, &file).await? {
                return Ok(None);
            }
            let is_equal = |it: &&Lasting| (&it.etag, it.range) == (&source.put.etag, file.range);
            let copy = match self.cursor.lasting.iter().find(is_equal) {
                Some(known) if joint == Joint::Handover => known.copy.clone(),
                // A rule for `.m4s` is meant for segments.
                _ => {
                    let copy = new_name(name, label, &file.name.replace(".m4s", ".mp4"));
                    self.step.copy(&source, &copy).await?;
                    copy
                }
            };
            lasting.push(Lasting {
                name: file.name.clone(),
                range: file.range,
                etag: source.put.etag,
                copy,
            });
        }
        let copy_of = |file: &File| {
            let found = lasting.iter().find(|it| it.is_of(file));
            found.expect("each has been copied").copy(name)
        };
        let moved = |key: &Tag| match self.key_file(input, key) {
            Some(file) => key.with_uri(&relative_uri(name, &copy_of(&file))),
            None => key.clone(),
        };
        let map = (segment.map.as_ref()).map(|it| Map {
            file: File::whole(copy_of(&it.file)),
            keys: it.keys.iter().map(moved).collect(),
        });
        let keys = segment.keys.iter().map(moved).map(|it| with_iv(it, at.sequence)).collect();
        self.cursor.lasting = lasting;
        Ok(Some((map, keys)))
    }

    fn open(&mut self, from: &Media, at: At, joint: Joint, map: Option<Map>, keys: Vec<Tag>) {
        let segment = from.segment(at.sequence).expect("it has a piece");
        let (last, skipped) = (self.media.segments.last(), at.part.unwrap_or(0));
        let last_period = last.map(|it| it.period);
        let period = match joint {
            Joint::Break(period) => period,
            _ => last_period.unwrap_or(0) + if skipped == 0 { segment.breaks } else { 0 },
        };
        let period = period.max(self.least_period);
        let date_ms = segment.date_ms.map(|it| it + milliseconds(segment.seconds_before(skipped)));
        let date_ms = date_ms.or(last.and_then(Segment::end_ms));
        let mut date_ranges = std::mem::take(&mut self.media.last_ranges);
        date_ranges.extend_from_slice(&segment.date_ranges);
        self.media.segments.push(Segment {
            period,
            breaks: last_period.map_or(0, |last| period - last),
            date_ms,
            map,
            keys,
            date_ranges,
            tags: if skipped == 0 { segment.tags.clone() } else { Vec::new() },
            ..Segment::default()
        });
    }

    /// A gap gets an empty file, so that every URI that is listed exists. Returns the source's fingerprint.
    async fn add(
        &mut self,
        piece: &Piece,
        at: At,
        source: Option<&Source>,
    ) -> Result<Option<String>> {
        let (playlist, like) = (self.step.name, &piece.file.name);
        let name = match at.part {
            Some(_) => (self.step.memory.hint.take())
                .filter(|hint| extension(hint) == extension(like))
                .unwrap_or_else(|| new_part_name(playlist, like)),
            None => new_name(playlist, &(self.media.end() - 1).to_string(), like),
        };
        let is_frame =
            self.media.segments.last().is_some_and(|it| tables::are_needed(&self.media, it));
        let fingerprint = match source {
            Some(source) if is_frame => Some(self.step.copy_with_tables(source, &name).await?),
            Some(source) => Some(self.step.copy(source, &name).await?),
            None => self.step.concatenate(&[], &name).await.map(|()| None)?,
        };
        let target_s = self.media.target_s;
        if piece.seconds.round() > target_s as f64 {
            warn!(
                "a segment of {playlist} lasts {} s, but its target duration of {target_s} s cannot change; \
                 --target-duration sets that of new playlists",
                piece.seconds
            );
        }
        let open = self.media.open_segment().expect("one has been opened");
        let piece = Piece { file: File::whole(name), ..piece.clone() };
        match at.part {
            Some(_) => open.parts.push(piece),
            None => open.whole = Some(piece),
        }
        Ok(fingerprint)
    }

    /// Makes any open segment whole, from the parts that it has.
    pub async fn close_with_parts(&mut self) -> Result<()> {
        let sequence = self.media.end().saturating_sub(1);
        let Some(open) = self.media.open_segment() else { return Ok(()) };
        let parts = Vec::from_iter(open.parts.iter().map(|it| it.file.name.clone()));
        let name = new_name(self.step.name, &sequence.to_string(), &parts[0]);
        self.step.concatenate(&parts, &name).await?;
        let seconds = open.seconds();
        let tag = Tag::new("INF", format!("{seconds:.5},"));
        let is_gap = open.parts.iter().all(|it| it.is_gap);
        open.whole = Some(Piece { tag, seconds, file: File::whole(name), is_gap });
        Ok(())
    }
}
