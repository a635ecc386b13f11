//! A playlist as its encoder last wrote it, and what that adds to its record.

use anyhow::{Context, Result, ensure};
use shardwright_client::{Client, Position};
use shardwright_follower::Document;
use shardwright_playlist::media::{FOLLOWS_UNSEEN, File, Media, Segment, with_iv};
use shardwright_playlist::place::{Directory, variant_of};
use shardwright_playlist::tag::Tag;
use shardwright_playlist::{Playlist, dates};

use crate::entry::{Entry, Moment, Source, TAG};
use crate::runs::Listing;

/// A playlist may overtake its last segment, and its record. For this long, those are waited for.
const OVERTAKING_MS: i64 = 10_000;
/// Some encoders give dates in whole seconds.
const DATE_SLACK_MS: i64 = 1000;
/// Within one run, each date is the last one's end, but for this.
const ROUNDING_MS: i64 = 2;
/// So many segments may overtake one, and it is still known to be of their run.
const MOST_ANCHORS: usize = 32;
/// What says how to read segments, and so holds for any part of a playlist.
const KEPT_TAGS: [&str; 3] = ["-X-VERSION", "-X-INDEPENDENT-SEGMENTS", "-X-I-FRAMES-ONLY"];

/// Reads the playlist that dates these subtitles, if they are ffmpeg's.
pub async fn read_variant(client: &Client, source: &Source) -> Result<Option<Document>> {
    let Some(key) = variant_of(&source.key) else { return Ok(None) };
    let found = Document::read(client, &source.bucket, &key).await;
    found.with_context(|| format!("reading the variant of {source}"))
}

/// Reads a playlist whose URIs must lead to keys in a directory.
pub fn parse(
    document: &Document,
    source: &Source,
    within: &Directory,
    variant: Option<&Document>,
) -> Result<Playlist> {
    ensure!(source.key.split('/').all(|it| it != "." && it != ".."), "no URL can lead to its key");
    let name = &source.key[within.prefix.len()..];
    let mut playlist =
        Playlist::parse(document.text()?, &|uri| Ok(within.key(&within.resolve(name, uri)?)))?;
    playlist.check_for_credentials()?;
    if let Playlist::Media(media) = &mut playlist {
        // At a change of input, `join` may give two renditions different numbers.
        let is_renumbered = media.segments.iter().any(|it| {
            it.period > 0 && it.whole.as_ref().is_some_and(|it| source.is_copy(&it.file))
        });
        if let Some(variant) = variant.and_then(|it| it.text().ok()).filter(|_| !is_renumbered) {
            media.date_like(variant);
        }
        let advice = match variant_of(&source.key) {
            Some(_) if is_renumbered => "and `join` has not kept its variant's numbers",
            Some(_) => "and its variant dates no segment of the same number",
            None => "which ffmpeg writes with -hls_flags program_date_time",
        };
        ensure!(media.is_dated(), "it has no #EXT-X-PROGRAM-DATE-TIME, {advice}");
    }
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
    /// Its last segments are left out for now.
    pub is_waiting: bool,
}

impl Live {
    pub fn new(mut media: Media, document: &Document) -> Live {
        media.header.retain(|it| KEPT_TAGS.contains(&&*it.name));
        media.date_backwards();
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
            let follows_unseen = segment.tags.iter().any(|it| it.name == FOLLOWS_UNSEEN);
            let is_kept = |it: &&Tag| it.name != TAG && it.name != FOLLOWS_UNSEEN;
            let tags = segment.tags.iter().filter(is_kept).cloned().collect();
            let segment = Segment { parts: Vec::new(), keys, tags, ..segment.clone() };
            Entry { moment, segment, follows_unseen, fingerprints: Vec::new() }
        };
        let mut new = Vec::from_iter(all[last_known.map_or(0, |it| it + 1)..].iter().map(entry));
        if let Some(first) = new.first_mut().filter(|_| last_known.is_none()) {
            let Moment { sequence, start_ms, .. } = first.moment;
            // A restart may take the very next number, but it is dated by the clock, and first lists one segment.
            let goes_on = |last: &Moment| {
                last.sequence + 1 == sequence
                    && (start_ms - last.end_ms).abs() <= ROUNDING_MS
                    && all.len() > 1
            };
            if !known.last().is_some_and(goes_on) {
                first.segment.breaks = first.segment.breaks.max(1);
                // Encoders begin with 0 or 1, but that says nothing of how an earlier run ended.
                first.follows_unseen |= !is_watched && (sequence > 1 || !known.is_empty());
            }
        }
        new
    }

    /// Gives the first of those their fingerprints. They follow the `known` entries.
    pub async fn describe(
        &self,
        client: &Client,
        source: &Source,
        known: &[Entry],
        mut entries: Vec<Entry>,
    ) -> Result<Added> {
        let all = Vec::from_iter(self.moments());
        let (Some(edge), Some(last)) = (all.last(), entries.last()) else {
            return Ok(Added::default());
        };
        let may_wait = !self.media.has_ended && self.is_fresh();
        let awaits_last = may_wait && last.moment.is(edge.0);
        let wholes = all.iter().filter_map(|it| it.1.whole.as_ref());
        let files = wholes.filter(|it| !it.is_gap).map(|it| &it.file).collect();
        let listing = Listing { client, source, position: self.position, files };

        // One known segment is enough while they come in order.
        let (mut found, mut is_anchored) = listing.vouch(known, 1, &mut entries).await?;
        let settled = &entries[..entries.len() - usize::from(awaits_last)];
        let is_in_doubt = |it: &Entry| it.fingerprints.first() == Some(&None);
        if !known.is_empty() && (!is_anchored || settled.iter().any(is_in_doubt)) {
            (found, is_anchored) = listing.vouch(known, MOST_ANCHORS, &mut entries).await?;
        }

        // A run's first segment has no other to be compared with, but its playlist follows it at once.
        if let ([only], [_], false) =
            (&mut entries[..], &all[..], is_anchored || self.media.has_ended)
            && let Some(stored) = found.get(&only.whole().file).filter(|_| !only.whole().is_gap)
            && self.modified_ms - 1000 * stored.info.modified_s.unwrap_or_default()
                > 2 * only.moment.half_ms() + DATE_SLACK_MS
        {
            only.fingerprints[0] = None;
        }

        // A file of ranges that has grown since is vouched for by the next version.
        let has_grown = |file: &File| {
            let position = found.get(file).and_then(|it| it.info.position);
            file.range.is_some() && position > Some(self.position)
        };
        let count = entries.len();
        if may_wait
            && let Some(at) = entries.iter().position(|it| it.files(source).iter().any(has_grown))
        {
            entries.truncate(at);
        } else if awaits_last {
            entries.pop_if(|it| it.fingerprints.contains(&None));
        }
        Ok(Added { is_waiting: entries.len() < count, entries })
    }
}
