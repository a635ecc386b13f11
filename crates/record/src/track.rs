//! Adding what one playlist lists to its record.

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::{Context as _, Result};
use prometheus::IntCounter;
use shardwright_client::{Client, Position};
use shardwright_follower::{Document, Warnings};
use shardwright_playlist::Playlist;
use shardwright_playlist::place::Directory;
use shardwright_playlist::ranges::{Ranges, Span};
use shardwright_playlist::tag::Tag;
use tokio::sync::{Notify, Semaphore};
use tracing::{error, warn};

use crate::entry::{Entry, Source};
use crate::live::{self, Added, Live};
use crate::pages::{Page, PageName};
use crate::rendition::Note;

/// What all tracks share.
pub struct Context {
    pub client: Client,
    pub directory: Directory,
    pub warnings: Warnings,
    /// Each has a place here while it reads its playlist and its record.
    pub readers: Semaphore,
    pub sweepers: Semaphore,
    pub segments: IntCounter,
    pub refused_playlists: IntCounter,
    pub unseen_spans: IntCounter,
    pub failures: IntCounter,
}

pub struct Track {
    context: Arc<Context>,
    pub source: Source,
    /// It is `None` while it has to be read.
    tail: Option<Tail>,
    /// Why the playlist was last refused, so that it is said once.
    complaint: Option<String>,
    /// Some version has gone unread or unused since the playlist last listed the end of the record.
    has_missed: bool,
    /// The last version that was read.
    read_at: Option<Position>,
    /// Rung when there may be a page to delete.
    pub sweep_bell: Arc<Notify>,
}

/// The end of a record.
#[derive(Default)]
struct Tail {
    page: Option<Page>,
    /// Those of that page, and of the one before.
    entries: Vec<Entry>,
}

/// How a step has left a track.
#[derive(PartialEq)]
pub enum Outcome {
    UpToDate,
    /// For a segment that is listed, or for a line of the log.
    Waiting,
    /// It has no record, and nothing to record.
    Empty,
}

impl Track {
    pub fn new(context: Arc<Context>, key: String) -> Track {
        let source = Source { bucket: context.directory.bucket.clone(), key };
        Track {
            context,
            source,
            tail: None,
            complaint: None,
            has_missed: false,
            read_at: None,
            sweep_bell: Arc::default(),
        }
    }

    /// The log has had so many `versions` of the playlist since the last step, and its last line is at `heard_at`.
    pub async fn step(&mut self, versions: u32, heard_at: Position) -> Result<Outcome> {
        let (context, source) = (self.context.clone(), self.source.clone());
        let place = context.readers.acquire().await?;
        let document = Document::read(&context.client, &source.bucket, &source.key).await;
        let document = document.with_context(|| format!("reading {source}"))?;
        let position = document.as_ref().map(|it| it.version.position);
        if versions == 0 && position > Some(heard_at) && position != self.read_at {
            // Its line is about to come, and says whether it is the next.
            return Ok(Outcome::Waiting);
        }
        let variant = live::read_variant(&context.client, &source).await?;
        let live = document.as_ref().and_then(|it| self.usable(it, variant.as_ref()));
        self.has_missed |= match position {
            Some(position) => live.is_none() || versions > 1 || position != heard_at,
            None => versions > 0,
        };
        self.read_at = position;
        // Without a playlist, even the last page may have been swept.
        let known = self.tail.take().filter(|_| document.is_some());
        let last_page = known.as_ref().and_then(|it| Some(it.page.as_ref()?.name));
        let mut tail = match known {
            Some(tail) => tail,
            None => self.read_tail().await?,
        };
        drop(place);
        let mut is_waiting = false;
        if let Some(live) = &live {
            let known = Vec::from_iter(tail.entries.iter().map(|it| it.moment));
            let new = live.after(&known, !self.has_missed);
            let Added { entries, is_waiting: waits } =
                live.describe(&context.client, &source, &tail.entries, new).await?;
            self.append(&mut tail, live, entries).await?;
            is_waiting = waits;
            self.has_missed &= !tail.entries.last().is_some_and(|it| live.lists(it.moment));
        }
        if tail.page.as_ref().is_some_and(|it| Some(it.name) != last_page) {
            self.sweep_bell.notify_one();
        }
        let is_empty = tail.page.is_none()
            && live.is_none()
            && (document.is_none() || self.complaint.is_none());
        self.tail = Some(tail);
        Ok(if is_waiting {
            Outcome::Waiting
        } else if is_empty {
            Outcome::Empty
        } else {
            Outcome::UpToDate
        })
    }

    fn usable(&mut self, document: &Document, variant: Option<&Document>) -> Option<Live> {
        if document.note::<Note>().is_some() {
            return None;
        }
        let parsed = live::parse(document, &self.source, &self.context.directory, variant);
        let complaint = parsed.as_ref().err().map(|why| format!("{why:#}"));
        if let Some(why) = &complaint {
            self.context.refused_playlists.inc();
            if self.complaint != complaint {
                error!("{} cannot be recorded: {why}", self.source);
            }
        }
        self.complaint = complaint;
        if let Ok(Playlist::Media(media)) = parsed {
            Some(Live::new(media, document))
        } else {
            None
        }
    }

    async fn read_tail(&self) -> Result<Tail> {
        let names = PageName::list(&self.context.client, &self.source).await?;
        let mut tail = Tail::default();
        for &name in &names[names.len().saturating_sub(2)..] {
            let page = Page::read(&self.context.client, &self.source, name).await?;
            let page = page.context("a page of its record has just been deleted")?;
            tail.entries.extend(page.entries.iter().cloned());
            tail.page = Some(page);
        }
        Ok(tail)
    }

    async fn append(&self, tail: &mut Tail, live: &Live, entries: Vec<Entry>) -> Result<()> {
        let Context { client, segments, unseen_spans, .. } = &*self.context;
        if let Some(first) = entries.first().filter(|it| it.follows_unseen && tail.page.is_some()) {
            unseen_spans.inc();
            warn!(
                "{} went on unrecorded before its segment {}",
                self.source, first.moment.sequence
            );
        }
        let mut entries = entries.into_iter().peekable();
        let ranges = Ranges::from_iter(live.media.date_ranges().filter(|_| entries.len() > 0));
        let spans = live.media.date_ranges().filter_map(|it| Some((it, ranges.span(it)?)));
        let spans = Vec::from_iter(spans);
        while let Some(first) = entries.peek() {
            let mut page = match tail.page.take() {
                Some(page) if page.has_room_for(first) => page,
                last => {
                    tail.entries = last.iter().flat_map(|it| &it.entries).cloned().collect();
                    Page::new(last.map_or(0, |it| it.name.number + 1), first, &live.media)
                }
            };
            let count = page.entries.len();
            while let Some(entry) = entries.next_if(|it| page.has_room_for(it)) {
                tail.entries.push(entry.clone());
                page.entries.push(entry);
            }
            add_ranges(&mut page, tail.entries[0].moment.start_ms, &spans);
            page.write(client, &self.source).await?;
            segments.inc_by((page.entries.len() - count) as u64);
            tail.page = Some(page);
        }
        Ok(())
    }
}

/// Gives a page the date ranges that reach into it, wherever they stand in the playlist. One may be stated late, so
/// it also gets those since `from_ms`.
fn add_ranges(page: &mut Page, from_ms: i64, listed: &[(&Tag, Span)]) {
    let mut known = HashSet::<Tag>::from_iter(
        page.entries.iter().flat_map(|it| &it.segment.date_ranges).cloned(),
    );
    let from_ms = from_ms.min(page.name.start_ms);
    let Some(last) = page.entries.last_mut() else { return };
    for (tag, span) in listed {
        if span.is_in(from_ms, last.moment.end_ms) && known.insert((*tag).clone()) {
            last.segment.date_ranges.push((*tag).clone());
        }
    }
}
