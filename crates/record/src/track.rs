//! Keeping one playlist's record: adding what it lists, and deleting the pages whose segments are gone.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result};
use prometheus::IntCounter;
use shardwright_client::{Client, Condition, Error, Position};
use shardwright_follower::{Document, Warnings};
use shardwright_playlist::Playlist;
use shardwright_playlist::place::Directory;
use tokio::time::Instant;
use tracing::{error, warn};

use crate::entry::{Entry, Source};
use crate::files::find_all;
use crate::live::{self, Added, Live};
use crate::pages::{Page, PageName};
use crate::rendition::Note;

/// A playlist that has stopped is looked at this often, for segments that have expired.
pub const SWEEP_INTERVAL: Duration = Duration::from_secs(3600);

/// What all tracks share.
pub struct Context {
    pub client: Client,
    pub directory: Directory,
    pub warnings: Warnings,
    pub segments: IntCounter,
    pub refused_playlists: IntCounter,
    pub unseen_spans: IntCounter,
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
    swept_at: Option<Instant>,
    /// Pages up to this one have lost some segments and kept others, and are swept only each interval.
    partly_kept: Option<PageName>,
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
    /// For a segment that is listed.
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
            swept_at: None,
            partly_kept: None,
        }
    }

    /// Every version of the playlist before the one at `watched` has had a step.
    pub async fn step(&mut self, watched: Option<Position>) -> Result<Outcome> {
        let (context, source) = (self.context.clone(), self.source.clone());
        let document = Document::read(&context.client, &source.bucket, &source.key).await;
        let document = document.with_context(|| format!("reading {source}"))?;
        let live = document.as_ref().and_then(|it| self.usable(it));
        let is_next = document.as_ref().is_some_and(|it| Some(it.version.position) == watched);
        self.has_missed |= !is_next || live.is_none();
        let mut tail = match self.tail.take() {
            Some(tail) => tail,
            None => self.read_tail().await?,
        };
        let (mut is_waiting, last_page) = (false, tail.page.as_ref().map(|it| it.name));
        if let Some(live) = &live {
            let known = Vec::from_iter(tail.entries.iter().map(|it| it.moment));
            let new = live.after(&known, !self.has_missed);
            let Added { entries, is_waiting: waits } =
                live.describe(&context.client, &source, &tail.entries, new).await?;
            self.append(&mut tail, live, entries).await?;
            is_waiting = waits;
            self.has_missed &= !tail.entries.last().is_some_and(|it| live.lists(it.moment));
        }
        let is_due = self.swept_at.is_none_or(|it| it.elapsed() >= SWEEP_INTERVAL);
        if is_due {
            (self.swept_at, self.partly_kept) = (Some(Instant::now()), None);
        }
        let page = tail.page.as_ref().map(|it| it.name);
        // The last page says what a playlist that still exists has already added.
        if page.is_some()
            && (is_due || page != last_page || document.is_none())
            && self.sweep(page.filter(|_| document.is_some())).await?
        {
            tail = Tail::default();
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

    fn usable(&mut self, document: &Document) -> Option<Live> {
        if document.note::<Note>().is_some() {
            return None;
        }
        let parsed = live::parse(document, &self.source, &self.context.directory);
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
            page.write(client, &self.source).await?;
            segments.inc_by((page.entries.len() - count) as u64);
            tail.page = Some(page);
        }
        Ok(())
    }

    /// Deletes the pages that have lost all their segments, until one has lost none. Returns whether all are gone.
    async fn sweep(&mut self, spared: Option<PageName>) -> Result<bool> {
        let (client, source) = (&self.context.client, &self.source);
        let names = PageName::list(client, source).await?;
        let (mut left, after) = (names.len(), self.partly_kept.filter(|_| spared.is_some()));
        for name in names
            .into_iter()
            .filter(|&it| Some(it) > after)
            .take_while(|&it| spared.is_none_or(|last| it < last))
        {
            let Some(page) = Page::read(client, source, name).await? else { continue };
            let entries = Vec::from_iter(page.entries.iter().filter(|it| !it.whole().is_gap));
            let found = find_all(
                client,
                &source.bucket,
                entries.iter().map(|it| it.whole().file.clone()).collect(),
            )
            .await?;
            let is_stored = |entry: &&Entry| {
                let wanted = entry.fingerprints.first().and_then(Option::as_ref);
                found
                    .get(&entry.whole().file)
                    .is_some_and(|it| wanted.is_none_or(|wanted| *wanted == it.fingerprint))
            };
            match entries.iter().copied().filter(is_stored).count() {
                0 => {
                    let unchanged =
                        Condition::Matches(page.version.map(|it| it.etag).unwrap_or_default());
                    match client.delete_if(&source.bucket, &name.key(source), unchanged).await {
                        Err(Error::Refused(refusal)) if refusal.status == 404 => {}
                        deleted => {
                            _ = deleted.with_context(|| format!("deleting a page of {source}"))?
                        }
                    }
                    left -= 1;
                }
                // The oldest page that a rule is eating into is followed by one that is whole.
                count if count < entries.len() && !entries.last().is_some_and(is_stored) => {
                    self.partly_kept = Some(name)
                }
                _ => break,
            }
        }
        Ok(left == 0)
    }
}
