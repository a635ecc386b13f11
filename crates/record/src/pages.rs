//! Where a playlist's record is kept. This is a stored format.
//!
//! It is a series of *pages*, each a small playlist whose dates only rise. A page's key has its number and its first
//! date, so one listing finds any time. Only the last page grows, and the others are only ever deleted.
//! A number is left out where the dates go back, since the next page's date then says nothing of that one's end.

use anyhow::{Context, Result};
use shardwright_client::Client;
use shardwright_follower::{Document, Version};
use shardwright_playlist::media::Media;
use shardwright_playlist::place::relative_uri;

use crate::entry::{Entry, Source};
use crate::files::refusal;

/// It is outside the streams' own directories, so that their viewers, tokens and expiry rules do not reach it.
pub const ROOT: &str = ".shardwright-record/";
const MOST_ENTRIES: usize = 128;

/// The key by which the copies of a command take turns at a directory, or at a clip's playlist.
pub fn turn_key(subject: &str) -> String {
    format!("{ROOT}{subject}.turn")
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct PageName {
    pub number: u64,
    pub start_ms: i64,
}

impl PageName {
    pub fn key(self, source: &Source) -> String {
        format!("{ROOT}{}/{:010}_{}", source.key, self.number, self.start_ms)
    }

    /// The playlist that a key is a page of, and that page.
    pub fn parse(key: &str) -> Option<(&str, PageName)> {
        let (playlist, name) = key.strip_prefix(ROOT)?.rsplit_once('/')?;
        let (number, start_ms) = name.split_once('_')?;
        Some((
            playlist,
            PageName {
                number: number.parse().ok().filter(|&it| it < u64::MAX)?,
                start_ms: start_ms.parse().ok()?,
            },
        ))
    }

    /// All of a playlist's, in order.
    pub async fn list(client: &Client, source: &Source) -> Result<Vec<PageName>> {
        let listed = client.list_all(&source.bucket, &format!("{ROOT}{}/", source.key)).await;
        let listed = listed.with_context(|| format!("listing the record of {source}"))?;
        let names = listed.iter().filter_map(|it| PageName::parse(&it.key));
        Ok(names.filter(|it| it.0 == source.key).map(|it| it.1).collect())
    }
}

#[derive(Clone)]
pub struct Page {
    pub name: PageName,
    /// The header of its playlist. It has no segments.
    pub head: Media,
    pub entries: Vec<Entry>,
    pub version: Option<Version>,
    /// The size of that version.
    pub bytes: usize,
}

impl Page {
    pub fn new(number: u64, first: &Entry, like: &Media) -> Page {
        let head =
            Media { header: like.header.clone(), target_s: like.target_s, ..Media::default() };
        Page {
            name: PageName { number, start_ms: first.moment.start_ms },
            head,
            entries: Vec::new(),
            version: None,
            bytes: 0,
        }
    }

    pub async fn read(client: &Client, source: &Source, name: PageName) -> Result<Option<Page>> {
        let key = name.key(source);
        let found = Document::read(client, &source.bucket, &key).await;
        let Some(document) = found.with_context(|| format!("reading the record of {source}"))?
        else {
            return Ok(None);
        };
        let parse = || {
            let mut head = Media::parse(document.text()?, &|uri| source.resolve(uri))?;
            let entries = head.segments.drain(..).map(Entry::from_stored).collect::<Result<_>>()?;
            let (version, bytes) = (Some(document.version.clone()), document.text()?.len());
            anyhow::Ok(Page { name, head, entries, version, bytes })
        };
        parse().map(Some).map_err(|why| {
            refusal(format!("{}/{key} is damaged, so delete it: {why:#}", source.bucket))
        })
    }

    pub fn has_room_for(&self, entry: &Entry) -> bool {
        self.entries.len() < MOST_ENTRIES && self.is_before(entry)
    }

    /// The number of the page that follows it, and begins with this entry.
    pub fn next_number(&self, first: &Entry) -> u64 {
        self.name.number.saturating_add(if self.is_before(first) { 1 } else { 2 })
    }

    fn is_before(&self, entry: &Entry) -> bool {
        self.entries.last().is_none_or(|it| it.moment.start_ms <= entry.moment.start_ms)
    }

    /// Stores it, unless somebody else has since it was read.
    pub async fn write(&mut self, client: &Client, source: &Source) -> Result<()> {
        let mut segments = Vec::from_iter(self.entries.iter().map(Entry::stored));
        segments[0].period = segments[0].breaks;
        let media = Media { segments, ..self.head.clone() };
        let text = media.display(|it| relative_uri(&source.key, it)).to_string();
        self.bytes = text.len();
        let key = (&*source.bucket, &*self.name.key(source));
        let written = Document::replace(client, key, self.version.as_ref(), text.into(), &()).await;
        self.version = Some(written.with_context(|| format!("writing the record of {source}"))?);
        Ok(())
    }
}
