//! A playlist as its encoder last wrote it, and what that adds to its record.

use std::collections::HashMap;

use anyhow::{Result, ensure};
use shardwright_client::{Client, Info, Position};
use shardwright_follower::Document;
use shardwright_playlist::media::{File, Media, Segment, milliseconds, with_iv};
use shardwright_playlist::place::Directory;
use shardwright_playlist::tag::Tag;
use shardwright_playlist::{Playlist, dates};

use crate::entry::{Entry, Moment, Source, TAG};
use crate::files::{Found, find_all};

/// A playlist may overtake its last segment, and its record. For this long, those are waited for.
const OVERTAKING_MS: i64 = 10_000;
/// Some encoders give dates in whole seconds.
const DATE_SLACK_MS: i64 = 1000;
/// What says how to read segments, and so holds for any part of a playlist.
const KEPT_TAGS: [&str; 3] = ["-X-VERSION", "-X-INDEPENDENT-SEGMENTS", "-X-I-FRAMES-ONLY"];

/// Reads a playlist whose URIs must lead to keys in a directory.
pub fn parse(document: &Document, source: &Source, within: &Directory) -> Result<Playlist> {
    ensure!(source.key.split('/').all(|it| it != "." && it != ".."), "no URL can lead to its key");
    let name = &source.key[within.prefix.len()..];
    let playlist =
        Playlist::parse(document.text()?, &|uri| Ok(within.key(&within.resolve(name, uri)?)))?;
    ensure!(
        !matches!(&playlist, Playlist::Media(it) if it.segments.last().is_some_and(|it| it.date_ms.is_none())),
        "it has no #EXT-X-PROGRAM-DATE-TIME, which ffmpeg writes with -hls_flags program_date_time"
    );
    Ok(playlist)
}

pub struct Live {
    pub media: Media,
    position: Position,
    pub modified_ms: i64,
}

/// The entries that a playlist adds.
#[derive(Default)]
pub struct Added {
    pub entries: Vec<Entry>,
    /// Its last segment is left out for now.
    pub is_waiting: bool,
}

impl Live {
    pub fn new(mut media: Media, document: &Document) -> Live {
        media.header.retain(|it| KEPT_TAGS.contains(&&*it.name));
        // RFC 8216, 6.3.3: dates are extrapolated backwards from the first.
        let mut next_ms = None;
        for segment in media.segments.iter_mut().rev() {
            let length_ms = milliseconds(segment.seconds());
            segment.date_ms = segment.date_ms.or(next_ms.map(|it| it - length_ms));
            next_ms = segment.date_ms;
        }
        Live { media, position: document.version.position, modified_ms: 1000 * document.modified_s }
    }

    fn moments(&self) -> impl Iterator<Item = (Moment, &Segment)> {
        (self.media.first..)
            .zip(&self.media.segments)
            .filter_map(|(sequence, it)| Some((Moment::of(sequence, it)?, it)))
    }

    pub fn is_fresh(&self) -> bool {
        dates::now_ms() - self.modified_ms < OVERTAKING_MS
    }

    pub fn lists(&self, moment: Moment) -> bool {
        self.moments().any(|it| it.0.is(moment))
    }

    /// What it lists after the last of the `known` segments, with no fingerprints yet. `is_watched` says that
    /// the caller has read every version before this one.
    pub fn after(&self, known: &[Moment], is_watched: bool) -> Vec<Entry> {
        let all = Vec::from_iter(self.moments());
        let last_known = all.iter().rposition(|it| known.iter().rev().any(|known| known.is(it.0)));
        let entry = |&(moment, segment): &(Moment, &Segment)| {
            let keys = segment.keys.iter().map(|it| with_iv(it.clone(), moment.sequence)).collect();
            let tags: Vec<Tag> = segment.tags.iter().filter(|it| it.name != TAG).cloned().collect();
            let segment = Segment { parts: Vec::new(), keys, tags, ..segment.clone() };
            Entry { moment, segment, follows_unseen: false, fingerprints: Vec::new() }
        };
        let mut new = Vec::from_iter(all[last_known.map_or(0, |it| it + 1)..].iter().map(entry));
        if let Some(first) = new.first_mut().filter(|_| last_known.is_none()) {
            let Moment { sequence, start_ms, .. } = first.moment;
            let goes_on = |last: &Moment| {
                last.sequence + 1 == sequence && (start_ms - last.end_ms).abs() <= DATE_SLACK_MS
            };
            if !known.last().is_some_and(goes_on) {
                first.segment.breaks = first.segment.breaks.max(1);
                // Encoders begin with 0 or 1, but that says nothing of how an earlier run ended.
                first.follows_unseen = !is_watched && (sequence > 1 || !known.is_empty());
            }
        }
        new
    }

    /// Gives some of those their fingerprints.
    pub async fn describe(
        &self,
        client: &Client,
        source: &Source,
        mut entries: Vec<Entry>,
    ) -> Result<Added> {
        let all = Vec::from_iter(self.moments());
        let is_doubtful = !self.media.has_ended
            && self.is_fresh()
            && entries.last().zip(all.last()).is_some_and(|(it, last)| it.moment.is(last.0));
        let before = all
            .iter()
            .rev()
            .nth(1)
            .and_then(|it| it.1.whole.as_ref())
            .filter(|_| is_doubtful)
            .map(|it| &it.file);
        let files = entries.iter().flat_map(|it| it.files(source)).chain(before.cloned()).collect();
        let found = find_all(client, &source.bucket, files).await?;
        let is_waiting = is_doubtful
            && entries.pop_if(|last| !self.is_as_listed(last, before, source, &found)).is_some();
        // Any other file that is newer than the playlist may be of the next run. One with ranges grows.
        let overtaken = all.last().and_then(|it| it.1.whole.as_ref()).map(|it| &it.file);
        let fingerprint = |file: File| {
            let Found { info, fingerprint, .. } = found.get(&file)?;
            let may_be_newer = file.range.is_some() || Some(&file) == overtaken;
            (may_be_newer || info.position < Some(self.position)).then(|| fingerprint.clone())
        };
        for entry in &mut entries {
            entry.fingerprints = entry.files(source).into_iter().map(fingerprint).collect();
        }
        Ok(Added { entries, is_waiting })
    }

    /// Whether the files of its last segment are stored, and are neither of the run before nor of the next.
    fn is_as_listed(
        &self,
        last: &Entry,
        before: Option<&File>,
        source: &Source,
        found: &HashMap<File, Found>,
    ) -> bool {
        let is_own = |file: &File, info: &Info| match before {
            _ if *file != last.whole().file => {
                file.range.is_some() || info.position < Some(self.position)
            }
            Some(before) => found.get(before).is_none_or(|it| it.info.position <= info.position),
            None => {
                let age_ms = self.modified_ms - 1000 * info.modified_s.unwrap_or_default();
                age_ms <= 2 * last.moment.half_ms() + DATE_SLACK_MS
            }
        };
        last.files(source)
            .iter()
            .all(|file| found.get(file).is_some_and(|it| is_own(file, &it.info)))
    }
}
