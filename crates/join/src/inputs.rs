//! Reading one name's playlist in each input.
//!
//! After an outage, versions come faster than their segments can be copied. So they are also read while a step is
//! under way, and an input keeps what has left its playlist before the output could take it.

use std::collections::{BTreeSet, VecDeque};
use std::mem::take;
use std::time::Duration;

use anyhow::{Context as _, Result};
use futures::future::{join_all, try_join_all};
use shardwright_client::Position;
use shardwright_follower::{Change, Document, Reader};
use shardwright_playlist::place::{Directory, variant_of};
use tracing::{error, info};

use crate::board::Inbox;
use crate::content::{Content, Unnamed};
use crate::context::Context;
use crate::step::{Input, Memory, Shared, Unlisted};

/// Of the versions that wait for a step to end, and of those that unlisted segments are from.
const MOST_BACKLOG_BYTES: usize = 8 << 20;

pub struct Inputs {
    pub all: Vec<Option<Input>>,
    pub readers: Vec<Reader>,
    /// Those that have to be read.
    pub unread: BTreeSet<usize>,
    /// Why each one's file was last refused, so that it is said once.
    complaints: Vec<Option<String>>,
    /// The directory that their files had to be in. There is none until they have been read.
    bounds: Option<String>,
}

/// How far a running output has got.
#[derive(Clone, Copy)]
pub struct Taken<'a> {
    pub input: Option<usize>,
    pub content: &'a Content,
    /// The last segment of that input, in HLS.
    pub sequence: u64,
}

/// What one reading of the inputs goes by.
pub struct Reading<'a> {
    pub shared: &'a Shared,
    pub name: &'a str,
    pub inbox: &'a Inbox,
    pub taken: Option<Taken<'a>>,
}

/// A version of an input's playlist.
pub struct Fetched {
    document: Document,
    /// What dates it, if it is ffmpeg's subtitles. In the output, the two need not have the same numbers.
    variant: Option<Document>,
}

impl Fetched {
    fn position(&self) -> Position {
        self.document.version.position
    }

    fn bytes(&self) -> usize {
        bytes_of(&self.document) + self.variant.as_ref().map_or(0, bytes_of)
    }

    fn content(&self, input: &Directory, name: &str, bounds: &str) -> Result<Content> {
        let mut content = Content::of_input(&self.document, input, name, bounds)?;
        if let Content::Media(media) = &mut content
            && let Some(Ok(variant)) = self.variant.as_ref().map(Document::text)
        {
            media.date_like(variant);
        }
        Ok(content)
    }
}

async fn fetch(context: &Context, name: &str, index: usize) -> Result<(usize, Option<Fetched>)> {
    let input = &context.options.inputs[index];
    let read = |name: String| async move {
        let found = Document::read(&context.quick, &input.bucket, &input.key(&name)).await;
        found.with_context(|| format!("reading {input}{name}"))
    };
    let Some(document) = read(name.into()).await? else { return Ok((index, None)) };
    let variant = match variant_of(name) {
        Some(variant) => read(variant).await?,
        None => None,
    };
    Ok((index, Some(Fetched { document, variant })))
}

fn bytes_of(document: &Document) -> usize {
    size_of::<Document>() + document.bytes.as_ref().map_or(0, |it| it.len())
}

/// Reads each version as it is heard of, for as long as the task is busy. The task's own read reports any failure.
pub async fn keep_up(context: &Context, name: &str, inbox: &Inbox) -> ! {
    loop {
        inbox.written.notified().await;
        let written = inbox.news.lock().inputs.clone();
        let found = join_all(written.into_iter().map(|it| fetch(context, name, it))).await;
        let mut backlog = inbox.backlog.lock();
        for (index, fetched) in found.into_iter().flatten() {
            let last = backlog.iter().rfind(|it| it.0 == index).map(|it| it.1.position());
            if let Some(fetched) = fetched.filter(|it| Some(it.position()) > last)
                && backlog.iter().map(|it| it.1.bytes()).sum::<usize>() < MOST_BACKLOG_BYTES
            {
                backlog.push((index, fetched));
            }
        }
    }
}

impl Inputs {
    pub fn new(shared: &Shared, name: &str) -> Inputs {
        let (inputs, count) = (&shared.context.options.inputs, shared.ledgers.len());
        let readers =
            shared.ledgers.iter().zip(inputs).map(|it| Reader::new(it.0, &it.1.prefix, name));
        Inputs {
            readers: readers.collect(),
            all: (0..count).map(|_| None).collect(),
            unread: BTreeSet::new(),
            complaints: vec![None; count],
            bounds: None,
        }
    }

    pub fn are_absent(&self) -> bool {
        self.all.iter().all(Option::is_none) && self.complaints.iter().all(Option::is_none)
    }

    /// Returns those that have moved since they were last read. A file that cannot be used changes nothing: its
    /// input stays as it was, and so falls silent.
    pub async fn read(&mut self, reading: Reading<'_>, memory: &mut Memory) -> Result<Vec<usize>> {
        let Reading { shared, name, inbox, .. } = reading;
        let Context { options, metrics, .. } = &*shared.context;
        let bounds = shared.board.bounds(name);
        if self.bounds.as_ref() != Some(&bounds) {
            self.unread.extend(0..self.all.len());
        }
        let reads = Vec::from_iter(self.unread.iter().map(|&it| fetch(&shared.context, name, it)));
        let heard = Vec::from_iter(shared.ledgers.iter().map(|it| it.position()));
        let found = try_join_all(reads).await?;
        for (index, newest) in found.iter().filter_map(|it| Some((it.0, it.1.as_ref()?))) {
            self.readers[index].catch_up(&newest.document).await;
        }
        self.unread.clear();
        self.bounds = Some(bounds.clone());
        let mut backlog = take(&mut *inbox.backlog.lock());
        let newest_s = found.iter().filter_map(|it| Some(it.1.as_ref()?.document.modified_s)).max();
        let mut moved = Vec::new();
        for (index, newest) in found {
            let directory = &options.inputs[index];
            let Some(newest) = newest else {
                (self.all[index], self.complaints[index]) = (None, None);
                memory.in_step.remove(&index);
                self.readers[index].note_absence(heard[index]);
                continue;
            };
            let before = self.all[index].as_ref().map(|it| (it.version.position, it.live_until));
            let unseen = before.map_or(0, |it| it.0 + 1)..newest.position();
            let earlier = Vec::from_iter(backlog.extract_if(.., |it| it.0 == index).map(|it| it.1));
            let mut all =
                earlier.into_iter().filter(|it| unseen.contains(&it.position())).chain([newest]);
            while let Some(fetched) = all.next() {
                let version = &fetched.document;
                match fetched.content(directory, name, &bounds) {
                    Ok(content) if self.must_wait(index, version, &content, reading.taken) => {
                        let rest = [fetched].into_iter().chain(all.by_ref());
                        inbox.backlog.lock().splice(..0, rest.map(|it| (index, it)));
                        self.all[index].iter_mut().for_each(|it| it.is_last_of_run = true);
                        self.unread.insert(index);
                    }
                    Ok(content) => {
                        self.complaints[index] = None;
                        let change = match &content {
                            Content::Media(media) => self.readers[index].apply(version, media),
                            _ => Change::Continues,
                        };
                        if change == Change::IsStale && self.all[index].is_some() {
                            continue;
                        }
                        // At a start, one that was written long before another has been silent since.
                        let age_s = newest_s.map_or(0, |it| it - version.modified_s - 1).max(0);
                        let age = Duration::from_secs(age_s as u64);
                        let mut input = self.judge(index, content, version, age, shared, memory);
                        self.inherit(index, &mut input, change, reading.taken, memory);
                        self.all[index] = Some(input);
                    }
                    Err(why) => {
                        // ffmpeg writes its multivariant playlist last.
                        let (is_early, why) = (why.is::<Unnamed>(), format!("{why:#}"));
                        metrics.refused_playlists.inc_by(u64::from(!is_early));
                        match self.complaints[index].replace(why.clone()) != Some(why.clone()) {
                            true if is_early => info!("{directory}{name} waits for {why}"),
                            true => error!("{directory}{name} cannot be used: {why}"),
                            false => {}
                        }
                    }
                }
            }
            if before.zip(self.all[index].as_ref()).is_some_and(|(it, now)| it.1 < now.live_until) {
                moved.push(index);
            }
        }
        Ok(moved)
    }

    /// Whether a version would end a run from which the output may have more to take.
    fn must_wait(
        &self,
        index: usize,
        version: &Document,
        next: &Content,
        taken: Option<Taken>,
    ) -> bool {
        let is_own = taken.is_some_and(|it| it.input == Some(index));
        let last = self.all[index].as_ref().filter(|it| is_own && !it.is_exhausted);
        match (last.map(|it| &it.content), next) {
            (Some(Content::Media(_)), Content::Media(media)) => {
                self.readers[index].ends_run(version, media)
            }
            (Some(Content::Manifest(last)), Content::Manifest(next)) => next.is_after(last),
            _ => false,
        }
    }

    /// Whether a version [waits](Inputs::must_wait).
    pub fn have_more(&self) -> bool {
        self.all.iter().flatten().any(|it| it.is_last_of_run)
    }

    /// Says until when a version makes its input live.
    fn judge(
        &self,
        index: usize,
        content: Content,
        document: &Document,
        age: Duration,
        shared: &Shared,
        memory: &mut Memory,
    ) -> Input {
        let is_same = |last: &&Input| {
            last.version == document.version
                || content.edge().is_some_and(|it| Some(it) == last.content.edge())
        };
        let live_until = match self.all[index].as_ref().filter(is_same) {
            _ if content.has_ended() => Duration::ZERO,
            Some(last) => last.live_until,
            None => {
                memory.moved_at = shared.now();
                (memory.moved_at + content.patience()).saturating_sub(age)
            }
        };
        Input {
            content,
            version: document.version.clone(),
            bytes: bytes_of(document),
            modified_s: document.modified_s,
            live_until,
            unlisted: VecDeque::new(),
            begins_its_run: false,
            is_spent: None,
            is_exhausted: false,
            is_last_of_run: false,
            least_delay_ms: None,
        }
    }

    /// Gives a new version what the last one had, and the output may still need.
    fn inherit(
        &mut self,
        index: usize,
        next: &mut Input,
        change: Change,
        taken: Option<Taken>,
        memory: &mut Memory,
    ) {
        let own = taken.filter(|it| it.input == Some(index));
        let last = self.all[index].take();
        let is_restart = match (last.as_ref().map(|it| &it.content), &next.content) {
            (Some(Content::Manifest(last)), Content::Manifest(next)) => next.is_after(last),
            _ => change != Change::Continues,
        };
        let least_ms = last.as_ref().filter(|_| !is_restart).and_then(|it| it.least_delay_ms);
        next.least_delay_ms = least_ms.into_iter().chain(next.delay_ms()).min();
        // Where the output has got to by this input's clock, if that is another's.
        let shown_ms = taken.and_then(|it| {
            Some(it.content.end_ms()? + next.skew_ms(self.all[it.input?].as_ref()?)?.max(0))
        });
        if let (Some(Content::Manifest(last)), Content::Manifest(manifest)) =
            (last.as_ref().map(|it| &it.content), &mut next.content)
        {
            match own.map(|it| it.content) {
                Some(Content::Manifest(output)) => manifest.keep_untaken(last, output),
                _ => shown_ms.iter().for_each(|&it| manifest.keep_later(last, it)),
            }
        }
        let Content::Media(media) = &mut next.content else { return };
        next.begins_its_run = matches!(change, Change::Restarts | Change::FollowsDelete)
            && (media.first <= 1 || media.segments.len() == 1);
        let Some(Input {
            content: Content::Media(mut old),
            mut unlisted,
            version,
            bytes,
            begins_its_run,
            ..
        }) = last
        else {
            return;
        };
        if media.end() < old.end() {
            memory.in_step.remove(&index);
        }
        if change != Change::Continues
            || media.segments.is_empty()
            || old.segment(media.first).is_none()
        {
            next.begins_its_run &= own.is_none_or(|it| it.sequence + 1 >= old.end());
            return;
        }
        let gone = (media.first - old.first) as usize;
        let bytes = bytes / gone.saturating_sub(unlisted.len()).max(1);
        unlisted.resize(gone, Unlisted { listed_at: version.position, bytes });
        let is_needed = |at: usize, listed_at: Position| match own {
            Some(own) => old.first + at as u64 >= own.sequence,
            None => {
                taken.is_some() && listed_at > memory.floor
                    || shown_ms.is_some() && old.segments[at].end_ms() > shown_ms
            }
        };
        let mut total = 0;
        let kept = unlisted.iter().enumerate().rev().take_while(|(at, it)| {
            total += it.bytes;
            total <= MOST_BACKLOG_BYTES && is_needed(*at, it.listed_at)
        });
        let dropped = gone - kept.count();
        media.segments[0].breaks = media.segments[0].breaks.max(old.segments[gone].breaks);
        media.segments.splice(..0, old.segments.drain(dropped..gone));
        media.first = old.first + dropped as u64;
        next.unlisted = unlisted.split_off(dropped);
        next.begins_its_run = begins_its_run && dropped == 0;
    }
}
