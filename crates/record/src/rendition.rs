//! One playlist of a clip: what has been published of it, and its next version.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use shardwright_client::Client;
use shardwright_follower::{Document, Version};
use shardwright_playlist::dates;
use shardwright_playlist::media::{File, Map, Media, Segment};
use shardwright_playlist::place::{Directory, directory_of, extension, relative_uri};
use shardwright_playlist::ranges::Ranges;
use shardwright_playlist::tables;
use shardwright_playlist::tag::Tag;

use crate::entry::{Entry, Moment, Source};
use crate::files::{self, Found, digest, find_all, refusal};
use crate::selection::Selection;

const COPIES_AT_ONCE: usize = 16;
/// `EXT-X-MAP` needs this.
const LEAST_VERSION: u64 = 6;

/// What to cut, and where to put it.
pub struct ClipOptions {
    /// The playlist's bucket.
    pub bucket: String,
    /// Its key. It may be a multivariant playlist.
    pub key: String,
    /// Where the clip is published.
    pub output: Directory,
    /// When it begins, in milliseconds since 1970.
    pub from_ms: i64,
    /// When it ends. Without this it goes on for as long as the stream does.
    pub to_ms: Option<i64>,
    /// Whether it lists copies of its own.
    pub copies: bool,
}

impl ClipOptions {
    /// The directory that the output stands for. No URI may leave it, or one channel could have another's files
    /// published.
    pub(crate) fn directory(&self) -> &str {
        directory_of(&self.key)
    }

    fn clip(&self) -> String {
        let ClipOptions { bucket, key, output, from_ms, to_ms, copies } = self;
        digest(
            format!("{bucket}/{key} {output} {from_ms} {} {copies}", to_ms.unwrap_or(0)).as_bytes(),
        )
    }
}

/// What is stored with a clip's playlist, so that the same command can go on from it.
#[derive(Serialize, Deserialize)]
pub struct Note {
    clip: String,
    /// Its first segment and its last.
    pub span: Option<(Moment, Moment)>,
}

/// A playlist that the clip is to have.
pub struct Rendition<'a> {
    client: &'a Client,
    options: &'a ClipOptions,
    pub source: Source,
    key: String,
    pub published: Option<(Document, Note)>,
}

/// What a stored file is compared with.
#[derive(Clone, Copy)]
pub enum Expected<'a> {
    /// It is of no particular time, as a multivariant playlist's files are, or never changes.
    Current,
    /// Without a fingerprint, no file can be shown to be the one that was listed.
    Recorded(Option<&'a String>),
}

/// The files that a next version needs, all of which are as they were recorded.
pub struct Checked {
    found: HashMap<File, Found>,
    needs_tables: bool,
}

impl<'a> Rendition<'a> {
    /// It fails if its key holds anything else.
    pub async fn open(
        client: &'a Client,
        options: &'a ClipOptions,
        key: &str,
    ) -> Result<Rendition<'a>> {
        let source = Source { bucket: options.bucket.clone(), key: key.into() };
        let (bucket, key) =
            (&options.output.bucket, options.output.key(&key[options.directory().len()..]));
        let found = Document::read(client, bucket, &key)
            .await
            .with_context(|| format!("reading {bucket}/{key}"))?;
        let with_note = |document: Document| match document
            .note()
            .filter(|it: &Note| it.clip == options.clip())
        {
            Some(note) => Ok((document, note)),
            None => Err(refusal(format!(
                "{bucket}/{key} exists and is not this clip; delete it, or name another directory"
            ))),
        };
        Ok(Rendition { client, options, source, published: found.map(with_note).transpose()?, key })
    }

    pub fn span(&self) -> Option<(Moment, Moment)> {
        self.published.as_ref()?.1.span
    }

    /// What has been published. Its files are named by their URIs.
    pub fn media(&self) -> Result<Option<Media>> {
        self.published
            .as_ref()
            .map(|it| Media::parse(it.0.text()?, &|uri| Ok(uri.into())))
            .transpose()
    }

    /// Fails unless each file is stored, and is the one that is expected.
    pub async fn check(&self, wanted: Vec<(File, Expected<'_>)>) -> Result<Checked> {
        let (bucket, bounds) = (&self.source.bucket, self.options.directory());
        if let Some((file, _)) = wanted.iter().find(|it| !it.0.name.starts_with(bounds)) {
            return Err(refusal(format!(
                "{bucket}/{} is not a file under {bucket}/{bounds}",
                file.name
            )));
        }
        let found =
            find_all(self.client, bucket, wanted.iter().map(|it| it.0.clone()).collect()).await?;
        let mut faults =
            wanted.iter().filter_map(|(file, expected)| match (found.get(file), *expected) {
                (None, _) => Some((file, "is missing")),
                (_, Expected::Recorded(None)) => Some((
                    file,
                    "is missing: its key was written after its playlist or before its run, perhaps by another run",
                )),
                (Some(found), Expected::Recorded(Some(it))) if *it != found.fingerprint => {
                    Some((file, "is missing: its key has been overwritten"))
                }
                _ => None,
            });
        let Some((first, fault)) = faults.next() else {
            return Ok(Checked { found, needs_tables: false });
        };
        let others =
            HashSet::<&File>::from_iter(faults.map(|it| it.0).filter(|&it| it != first)).len();
        let more = if others > 0 {
            format!(". So are {others} more files of {}", self.source)
        } else {
            String::new()
        };
        Err(refusal(format!("{bucket}/{} {fault}{more}", first.name)))
    }

    pub async fn check_entries(
        &self,
        Selection { head, entries, .. }: &Selection,
    ) -> Result<Checked> {
        let files = |entry: &'_ Entry| entry.files(&self.source).into_iter().enumerate();
        let wanted = entries.iter().flat_map(|entry| {
            files(entry).map(|(at, file)| {
                let expected = match entry.fingerprints.get(at).and_then(Option::as_ref) {
                    None if self.source.is_copy(&file) => Expected::Current,
                    recorded => Expected::Recorded(recorded),
                };
                (file, expected)
            })
        });
        let needs_tables = entries.iter().all(|it| tables::are_needed(head, &it.segment));
        Ok(Checked { needs_tables, ..self.check(wanted.collect()).await? })
    }

    /// It is named for its bytes, so every attempt agrees on it, and it never holds others.
    fn copy_of(&self, file: &File, found: &Found) -> String {
        let name =
            digest(format!("{} {:?} {}", file.name, file.range, found.fingerprint).as_bytes());
        format!("{}.files/{name}{}", self.key, extension(&file.name))
    }

    /// Makes any copies, and returns when a rule will first expire a file that the clip lists.
    pub async fn copy(&self, Checked { found, needs_tables }: &Checked) -> Result<Option<i64>> {
        if !self.options.copies {
            return Ok(found.values().filter_map(|it| it.expiry_s).min());
        }
        let (from, to) = (&self.source.bucket, &self.options.output.bucket);
        let copy = async |(file, found): (&File, &Found)| {
            let key = self.copy_of(file, found);
            let copied =
                files::copy(self.client, (from, file, found), (to, &key), *needs_tables).await;
            copied.with_context(|| format!("copying {from}/{}", file.name))?;
            anyhow::Ok(File::whole(key))
        };
        let mut copies: Vec<_> =
            stream::iter(found).map(copy).buffered(COPIES_AT_ONCE).try_collect().await?;
        // Rules tell the copies apart only by their ends.
        copies.sort_by(|one, other| extension(&one.name).cmp(extension(&other.name)));
        copies.dedup_by(|one, other| extension(&one.name) == extension(&other.name));
        Ok(find_all(self.client, to, copies).await?.values().filter_map(|it| it.expiry_s).min())
    }

    /// A file as the clip lists it, with its URI as its name. A gap has no file to copy.
    pub fn listed(&self, file: &File, Checked { found, .. }: &Checked) -> File {
        let own = format!("{}/{}", self.options.output.bucket, self.key);
        match found.get(file).filter(|_| self.options.copies) {
            Some(found) => File::whole(relative_uri(&self.key, &self.copy_of(file, found))),
            None => File {
                name: relative_uri(&own, &format!("{}/{}", self.source.bucket, file.name)),
                range: file.range,
            },
        }
    }

    fn moved(&self, segment: Segment, checked: &Checked) -> Segment {
        let key = |key: Tag| match self.source.key_file(&key) {
            Some(file) => key.with_uri(&self.listed(&file, checked).name),
            None => key,
        };
        let keys = |keys: Vec<Tag>| keys.into_iter().map(key).collect();
        let map =
            segment.map.map(|it| Map { file: self.listed(&it.file, checked), keys: keys(it.keys) });
        let mut whole = segment.whole;
        whole.iter_mut().for_each(|it| it.file = self.listed(&it.file, checked));
        Segment { map, keys: keys(segment.keys), whole, ..segment }
    }

    /// Its next version, which only adds to the last.
    pub fn draft(
        &self,
        selection: Selection,
        checked: &Checked,
    ) -> Result<(Media, Option<(Moment, Moment)>)> {
        let Selection { mut head, entries, is_complete, .. } = selection;
        let mut media = self.media()?.unwrap_or_else(|| {
            let version = head.tag("-X-VERSION").and_then(|it| it.value.parse().ok());
            head.header.retain(|it| it.name != "-X-VERSION");
            head.header.insert(0, Tag::new("-X-VERSION", LEAST_VERSION.max(version.unwrap_or(0))));
            head.header
                .push(Tag::new("-X-PLAYLIST-TYPE", if is_complete { "VOD" } else { "EVENT" }));
            if !is_complete {
                head.header.push(Tag::new("-X-START", "TIME-OFFSET=0"));
            }
            let lengths = entries.iter().map(|it| it.whole().seconds.round() as u64);
            Media { target_s: lengths.fold(head.target_s.max(1), u64::max), ..head }
        });
        let (mut span, mut ranges) = (self.span(), Ranges::from_iter(media.date_ranges()));
        for Entry { moment, segment, .. } in entries {
            let mut segment = self.moved(segment, checked);
            segment.date_ranges.retain(|it| ranges.admit(it));
            match media.segments.last() {
                // It keeps its number, since another rendition may begin before a discontinuity that this is after.
                None => segment.breaks = 0,
                Some(last) if last.map.is_some() && segment.map.is_none() => {
                    let at = dates::format(moment.start_ms);
                    return Err(refusal(format!(
                        "{} has no #EXT-X-MAP from {at} on, so cut the clip there",
                        self.source
                    )));
                }
                Some(_) => {}
            }
            media.segments.push(segment);
            span = Some((span.map_or(moment, |it| it.0), moment));
        }
        Ok((Media { has_ended: is_complete, ..media }, span))
    }

    pub async fn publish(&self, text: String, span: Option<(Moment, Moment)>) -> Result<Version> {
        let (key, note) =
            ((&*self.options.output.bucket, &*self.key), Note { clip: self.options.clip(), span });
        let last = self.published.as_ref().map(|it| &it.0.version);
        let written = Document::replace(self.client, key, last, text.into(), &note).await;
        written.with_context(|| format!("writing {}/{}", key.0, key.1))
    }
}
