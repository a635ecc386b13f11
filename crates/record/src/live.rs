//! A playlist as its encoder last wrote it, and what that adds to its record.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use shardwright_client::{Client, Position};
use shardwright_follower::{Change, Document, Meant, Put, Reader};
use shardwright_playlist::media::{FOLLOWS_UNSEEN, File, Media, Segment, with_iv};
use shardwright_playlist::place::{Directory, variant_of};
use shardwright_playlist::tag::Tag;
use shardwright_playlist::{Playlist, dates};

use crate::entry::{Entry, Moment, Source, TAG};
use crate::files::{fingerprint, look_at_all};

/// A playlist may overtake its last segments, and its record. For this long, those are waited for.
const OVERTAKING_MS: i64 = 10_000;
/// Within one run, each date is the last one's end, but for this.
const ROUNDING_MS: i64 = 2;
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
    pub position: Position,
    pub modified_ms: i64,
    pub change: Change,
    reader: Arc<Reader>,
}

/// The entries that a playlist adds.
#[derive(Default)]
pub struct Added {
    pub entries: Vec<Entry>,
    /// Its last segments are left out for now.
    pub is_waiting: bool,
}

impl Live {
    /// The reader must have caught up with the document.
    pub fn new(mut media: Media, document: &Document, reader: Arc<Reader>) -> Live {
        media.header.retain(|it| KEPT_TAGS.contains(&&*it.name));
        media.date_backwards();
        let (position, change) = (document.version.position, reader.apply(document, &media));
        Live { media, position, modified_ms: 1000 * document.modified_s, change, reader }
    }

    fn moments(&self) -> impl DoubleEndedIterator<Item = (Moment, &Segment)> {
        let all = self.media.segments.iter().enumerate();
        all.filter_map(|(at, it)| Some((Moment::of(self.media.first + at as u64, it)?, it)))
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
            // A restart may take the very next number and date. If its first version was missed, `describe` finds that.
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

    /// Gives the first of those their fingerprints. They follow the `known` entries, of which those with no list of
    /// fingerprints have been checked and published.
    pub async fn describe(
        &self,
        client: &Client,
        source: &Source,
        known: &[Entry],
        mut entries: Vec<Entry>,
    ) -> Result<Added> {
        let Some(first) = entries.first_mut() else { return Ok(Added::default()) };
        if self.reader.is_adrift() {
            self.connect(client, source, known, first).await?;
        }
        // At a start this may read the log, which has the others too. The rest are quicker to find side by side.
        self.puts_of(source, first).await?;
        let files = entries.iter().flat_map(|it| it.files(source)).map(|it| File::whole(it.name));
        let find = |file: File| async move { self.reader.find(&file.name).await };
        look_at_all(files.collect(), find).await?;

        let (count, mut meant, mut stored) = (entries.len(), Vec::new(), HashMap::new());
        for entry in &entries {
            let puts = self.puts_of(source, entry).await?;
            if self.awaits(entry, &puts) {
                break;
            }
            let files = entry.files(source).into_iter().zip(puts.into_iter().map(Meant::stored));
            let files = Vec::from_iter(files.map(|(file, put)| Some((file, put?))));
            meant.push(Vec::from_iter(files.iter().map(|it| it.as_ref().map(|it| it.0.clone()))));
            stored.extend(files.into_iter().flatten());
        }
        let stored: &HashMap<File, Put> = &stored;
        let read = |file: File| async move {
            fingerprint(client, &source.bucket, &file, &stored[&file].etag).await.map(Some)
        };
        let fingerprints = look_at_all(stored.keys().cloned().collect(), read).await?;
        entries.truncate(meant.len());
        for (entry, files) in entries.iter_mut().zip(meant) {
            entry.fingerprints =
                files.into_iter().map(|it| fingerprints.get(&it?).cloned()).collect();
        }
        Ok(Added { is_waiting: entries.len() < count, entries })
    }

    /// Tells the fold where the known entries have left off, and has it say whether `first` goes on from there.
    async fn connect(
        &self,
        client: &Client,
        source: &Source,
        known: &[Entry],
        first: &mut Entry,
    ) -> Result<()> {
        let Some(last) = known.last() else { return Ok(()) };
        let is_listed = self.lists(last.moment);
        if !is_listed && last.segment.map != first.segment.map {
            first.segment.breaks = first.segment.breaks.max(1);
        }
        let is_sound = |it: &&Entry| !it.whole().is_gap && it.fingerprints.first() != Some(&None);
        let Some(anchor) = known.iter().rfind(is_sound) else { return Ok(()) };
        let file = &anchor.whole().file;
        let found = self.reader.find(&file.name).await?;
        let Some(put) = found.filter(|it| it.has(file.range) && it.position < self.position) else {
            return Ok(());
        };
        if let Some(Some(recorded)) = anchor.fingerprints.first()
            && *recorded != fingerprint(client, &source.bucket, file, &put.etag).await?
        {
            return Ok(());
        }
        if self.lists(anchor.moment) {
            self.reader.vouch(put.position);
            if last.map_without_fingerprint().is_some() {
                self.reader.disown(put.position - 1);
            }
        } else if !is_listed && first.moment.sequence <= last.moment.sequence {
            self.reader.disown(put.position - u64::from(file.range.is_some()));
        } else if !is_listed && first.segment.breaks == 0 {
            first.segment.breaks = self.reader.has_begun_since(put.position).await?.into();
        }
        Ok(())
    }

    /// What the key of each of an entry's files holds.
    async fn puts_of(&self, source: &Source, entry: &Entry) -> Result<Vec<Meant>> {
        let mut all = Vec::new();
        for (at, file) in entry.files(source).into_iter().enumerate() {
            all.push(if source.is_copy(&file) {
                self.reader.find(&file.name).await?.map_or(Meant::Awaited, Meant::Stored)
            } else if at == 0 && !entry.whole().is_gap {
                match self.reader.meant(&self.media, entry.moment.sequence, None).await? {
                    Meant::Stored(put) if !self.reader.has_proof_of(&put) => Meant::Lost,
                    meant => meant,
                }
            } else {
                let is_map = entry.segment.map.as_ref().is_some_and(|it| it.file == file);
                match self.reader.lasting(&self.media, entry.moment.sequence, &file).await? {
                    // Runs may well share a key.
                    Meant::Older(put) if !is_map => Meant::Stored(put),
                    meant => meant,
                }
            });
        }
        Ok(all)
    }

    /// Whether to leave an entry out for now. Those after it wait too, so it must be far from leaving the playlist.
    fn awaits(&self, entry: &Entry, puts: &[Meant]) -> bool {
        let Some((last, _)) = self.moments().next_back() else { return false };
        let later = last.sequence - entry.moment.sequence;
        let is_recent = 2 * later <= last.sequence - self.media.first
            && last.end_ms - entry.moment.end_ms < OVERTAKING_MS;
        let is_whole = |at: usize| at == 0 && !entry.whole().is_gap;
        let may_come = |(at, meant): (usize, &Meant)| match meant {
            Meant::Stored(_) | Meant::Lost => false,
            // A file of ranges that has grown is vouched for by the next version.
            Meant::Newer(_) if entry.whole().file.range.is_some() => true,
            // A run's first versions only grow, and the third says what its first puts are.
            Meant::Newer(_) if is_whole(at) && last.sequence < self.media.first.min(1) + 2 => true,
            _ if is_whole(at) => is_recent,
            _ => later == 0,
        };
        !self.media.has_ended && self.is_fresh() && puts.iter().enumerate().any(may_come)
    }
}
