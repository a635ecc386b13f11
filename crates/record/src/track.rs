//! Adding what one playlist lists to its record.

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::{Context as _, Result};
use prometheus::IntCounter;
use shardwright_client::{Client, Position};
use shardwright_follower::{Change, Document, Ledger, Reader, Warnings};
use shardwright_playlist::Playlist;
use shardwright_playlist::place::Directory;
use shardwright_playlist::ranges::{Ranges, Span};
use shardwright_playlist::tag::Tag;
use tokio::sync::{Notify, Semaphore};
use tracing::{error, warn};

use crate::entry::{Entry, Moment, Source};
use crate::live::{self, Added, Live};
use crate::pages::{Page, PageName};
use crate::rendition::Note;

/// A longer backlog is recorded in several steps.
const MOST_ENTRIES_AT_ONCE: usize = 4096;
/// A larger page is read again for each step.
const MOST_KEPT_BYTES: usize = 128 << 10;

/// What all tracks share.
pub struct Context {
    pub client: Client,
    pub directory: Directory,
    pub warnings: Warnings,
    /// Each has a place here while it reads its playlist and its record.
    pub readers: Semaphore,
    /// A place for each byte of the long playlists that are being worked on.
    pub long_playlists: Semaphore,
    pub sweepers: Semaphore,
    pub segments: IntCounter,
    pub refused_playlists: IntCounter,
    pub unseen_spans: IntCounter,
    pub failures: IntCounter,
}

pub struct Track {
    context: Arc<Context>,
    pub source: Source,
    reader: Arc<Reader>,
    /// It is `None` while it has to be read.
    tail: Option<Tail>,
    /// Why the playlist was last refused, so that it is said once.
    complaint: Option<String>,
    /// Some version has gone unread or unused since the playlist last listed the end of the record.
    has_missed: bool,
    /// Some of the last version that was read is not in the record.
    is_behind: bool,
    /// The record's last page, when that was last known.
    last_page: Option<PageName>,
    /// Rung when there may be a page to delete.
    pub sweep_bell: Arc<Notify>,
}

/// The end of a record.
#[derive(Default)]
struct Tail {
    page: Option<Page>,
    /// The segments of the page before that.
    before: Vec<Moment>,
}

/// How a step has left a track.
#[derive(PartialEq)]
pub enum Outcome {
    UpToDate,
    /// For a segment that is listed.
    Waiting,
    /// There is more for another step.
    Behind,
    /// It has no record, and nothing to record.
    Empty,
}

impl Track {
    /// With `absent_at`, it is known to have had nothing to record at that position.
    pub fn new(
        context: Arc<Context>,
        ledger: &Arc<Ledger>,
        key: String,
        absent_at: Option<Position>,
    ) -> Track {
        let reader = Reader::new(ledger, "", &key);
        absent_at.iter().for_each(|&it| reader.note_absence(it));
        Track {
            source: Source { bucket: context.directory.bucket.clone(), key },
            context,
            reader: reader.into(),
            tail: None,
            complaint: None,
            has_missed: false,
            is_behind: false,
            last_page: None,
            sweep_bell: Arc::default(),
        }
    }

    /// It keeps the record's end in memory only if the playlist `is_written` to.
    pub async fn step(&mut self, is_written: bool) -> Result<Outcome> {
        let (context, source) = (self.context.clone(), self.source.clone());
        let place = context.readers.acquire().await?;
        let document = Document::read(&context.client, &source.bucket, &source.key).await;
        let document = document.with_context(|| format!("reading {source}"))?;
        let variant = live::read_variant(&context.client, &source).await?;
        // Without a playlist, even the last page may have been swept.
        let mut tail = match self.tail.take().filter(|_| document.is_some()) {
            Some(tail) => tail,
            None => self.read_tail().await?,
        };
        drop(place);
        let mut live = None;
        if let Some(document) = &document {
            self.reader.catch_up(document).await;
            live = self.usable(document, variant.as_ref());
        }
        let mut outcome = Outcome::UpToDate;
        if let Some(live) = &live {
            outcome = self.record(&mut tail, live).await?;
        }
        let last_page = tail.page.as_ref().map(|it| it.name);
        if last_page.is_some() && (last_page != self.last_page || document.is_none()) {
            self.sweep_bell.notify_one();
        }
        self.last_page = last_page;
        let is_small = tail.page.as_ref().is_none_or(|it| it.bytes <= MOST_KEPT_BYTES);
        let is_running = is_written && live.as_ref().is_some_and(|it| !it.media.has_ended);
        self.tail = (is_small && is_running).then_some(tail);
        let is_empty = last_page.is_none()
            && live.is_none()
            && (document.is_none() || self.complaint.is_none());
        Ok(if is_empty { Outcome::Empty } else { outcome })
    }

    async fn record(&mut self, tail: &mut Tail, live: &Live) -> Result<Outcome> {
        let is_new_run = !matches!(live.change, Change::Continues | Change::IsStale);
        self.has_missed |= self.reader.take_missed() || is_new_run && self.is_behind;
        if live.change == Change::IsStale || live.media.segments.is_empty() {
            return Ok(Outcome::UpToDate);
        }
        self.is_behind = true;
        let entries = tail.page.as_ref().map_or(&[][..], |it| &it.entries);
        let known =
            Vec::from_iter(tail.before.iter().copied().chain(entries.iter().map(|it| it.moment)));
        let mut new = live.after(&known, !self.has_missed);
        let has_more = new.len() > MOST_ENTRIES_AT_ONCE;
        new.truncate(MOST_ENTRIES_AT_ONCE);
        let Added { entries, is_waiting } =
            live.describe(&self.context.client, &self.source, entries, new).await?;
        self.append(tail, live, entries).await?;
        let last = tail.page.as_ref().and_then(|it| it.entries.last());
        self.has_missed &= !last.is_some_and(|it| live.lists(it.moment));
        self.is_behind = is_waiting || has_more;
        Ok(match (is_waiting, has_more) {
            (true, _) => Outcome::Waiting,
            (false, true) => Outcome::Behind,
            (false, false) => Outcome::UpToDate,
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
            Some(Live::new(media, document, self.reader.clone()))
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
            tail.before = moments(tail.page.replace(page));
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
                    let number = last.as_ref().map_or(0, |it| it.next_number(first));
                    tail.before = moments(last);
                    Page::new(number, first, &live.media)
                }
            };
            let count = page.entries.len();
            while let Some(entry) = entries.next_if(|it| page.has_room_for(it)) {
                page.entries.push(entry);
            }
            add_ranges(&mut page, tail.before.first().map_or(i64::MAX, |it| it.start_ms), &spans);
            page.write(client, &self.source).await?;
            segments.inc_by((page.entries.len() - count) as u64);
            tail.page = Some(page);
        }
        Ok(())
    }
}

fn moments(page: Option<Page>) -> Vec<Moment> {
    page.iter().flat_map(|it| &it.entries).map(|it| it.moment).collect()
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
