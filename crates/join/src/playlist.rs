//! The task of one name: it reads what has changed, and publishes the next version.

use std::collections::BTreeSet;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result};
use futures::future::try_join_all;
use shardwright_client::{Condition, Error};
use shardwright_follower::{Document, Version, is_conflict};
use tokio::time::{Instant, sleep, timeout};
use tracing::{error, info, warn};

use crate::board::{Head, Inbox, News, Status};
use crate::content::{Content, Copies, Draft, Note};
use crate::context::Context;
use crate::step::{Input, Memory, Shared, Step, copies_of};
use crate::{dash, hls};

const RETRY_DELAYS: (Duration, Duration) = (Duration::from_millis(20), Duration::from_secs(2));
/// The clock stands still during an outage, so a time that is near may stay so.
const LEAST_PAUSE: Duration = Duration::from_millis(5);
const MIN_RENEWAL_INTERVAL: Duration = Duration::from_secs(5);

enum Output {
    /// It has to be read.
    Unknown,
    Absent,
    /// Somebody else's file, which is left alone.
    Foreign,
    Published(Box<Published>),
}

struct Published {
    version: Version,
    content: Content,
    note: Note,
    copies: Copies,
}

pub struct Playlist {
    shared: Arc<Shared>,
    name: String,
    inbox: Arc<Inbox>,
    inputs: Vec<Option<Input>>,
    /// The inputs that have to be read.
    unread: BTreeSet<usize>,
    /// Why each input's file was last refused, so that it is said once.
    complaints: Vec<Option<String>>,
    output: Output,
    memory: Memory,
    /// The copies that exist, and that the janitor has not been told of.
    held: BTreeSet<String>,
    renewed_at: Option<Instant>,
    has_said_ignored: bool,
    has_said_foreign: bool,
}

impl Playlist {
    pub fn new(shared: Arc<Shared>, name: String, inbox: Arc<Inbox>) -> Playlist {
        let count = shared.context.options.inputs.len();
        Playlist {
            inputs: (0..count).map(|_| None).collect(),
            unread: (0..count).collect(),
            complaints: vec![None; count],
            output: Output::Unknown,
            memory: Memory { moved_at: shared.now(), ..Memory::default() },
            held: BTreeSet::new(),
            renewed_at: None,
            has_said_ignored: false,
            has_said_foreign: false,
            shared,
            name,
            inbox,
        }
    }

    /// It ends once the name holds nothing in any directory.
    pub async fn run(mut self) {
        let mut delay = RETRY_DELAYS.0;
        loop {
            self.take_news();
            match self.advance().await {
                Ok(wake_at) => {
                    delay = RETRY_DELAYS.0;
                    *self.inbox.busy_since.lock() = None;
                    *self.inbox.looked_at.lock() = None;
                    let is_empty = matches!(self.output, Output::Absent)
                        && self.inputs.iter().all(Option::is_none)
                        && self.complaints.iter().all(Option::is_none);
                    if is_empty && self.shared.board.retire(&self.name, &self.inbox) {
                        return;
                    }
                    let left =
                        wake_at.map_or(Duration::MAX, |it| it.saturating_sub(self.shared.now()));
                    let _ = timeout(left.max(LEAST_PAUSE), self.inbox.bell.notified()).await;
                }
                Err(error) => {
                    let Context { options, metrics, warnings, .. } = &*self.shared.context;
                    if !is_conflict(&error) {
                        metrics.failures.inc();
                        warnings
                            .retrying(&error.context(format!("{}{}", options.output, self.name)));
                    }
                    self.output = Output::Unknown;
                    sleep(delay).await;
                    delay = RETRY_DELAYS.1.min(2 * delay);
                }
            }
        }
    }

    fn published(&self) -> Option<&Published> {
        if let Output::Published(published) = &self.output { Some(published) } else { None }
    }

    fn take_news(&mut self) {
        let News { inputs, output, deleted_copies, heard_at } = take(&mut *self.inbox.news.lock());
        if let Some(heard_at) = heard_at {
            self.inbox.busy_since.lock().get_or_insert(heard_at);
        }
        self.unread.extend(inputs);
        for copy in deleted_copies {
            if self
                .published()
                .is_some_and(|it| it.copies.contains(&copy) && !it.content.has_ended())
            {
                let Context { options, metrics, .. } = &*self.shared.context;
                metrics.lost_copies.inc();
                error!(
                    "{}{copy} was deleted while it is listed; no expiry rule there may be shorter than twice the window",
                    options.output
                );
            }
        }
        if output > self.published().map(|it| it.version.position) {
            self.output = Output::Unknown;
        }
    }

    /// Returns when to look again without news.
    async fn advance(&mut self) -> Result<Option<Duration>> {
        // An input is judged as of the moment of its news, however long the reads take.
        let now = self.shared.now();
        *self.inbox.looked_at.lock() = Some(now);
        if matches!(self.output, Output::Unknown) {
            self.read_output().await?;
        }
        self.read_inputs().await?;
        self.post();
        let waits = take(&mut self.memory.waits);
        let last = match &self.output {
            Output::Published(last) => Some((&last.content, &last.note)),
            Output::Absent => None,
            Output::Unknown | Output::Foreign => return Ok(None),
        };
        let mut step = Step {
            shared: &self.shared,
            options: &self.shared.context.options,
            name: &self.name,
            inputs: &self.inputs,
            memory: &mut self.memory,
            now,
            waits,
            wake_at: None,
            made: Vec::new(),
        };
        let draft = match self.name.ends_with(".mpd") {
            true => dash::draft(&mut step, last).await,
            false => hls::draft(&mut step, last).await,
        };
        let Step { wake_at, made, .. } = step;
        self.held.extend(made.iter().cloned());
        let (outcome, may_be_listed) = match draft {
            Ok(None) => (Ok(()), false),
            Ok(Some(draft)) => {
                let outcome = self.publish(draft).await;
                let is_unknown =
                    |it: &anyhow::Error| it.downcast_ref().is_some_and(Error::may_have_happened);
                let may_be_listed = outcome.as_ref().err().is_none_or(is_unknown);
                (outcome, may_be_listed)
            }
            Err(error) => (Err(error), false),
        };
        // Another process may list a manifest's copy, since their names are the encoder's.
        if !may_be_listed && !self.name.ends_with(".mpd") {
            for name in made {
                self.held.remove(&name);
                self.shared.context.janitor.delete_after(Duration::ZERO, name);
            }
        }
        outcome?;
        self.post();
        self.renew().await?;
        Ok(wake_at)
    }

    async fn read_output(&mut self) -> Result<()> {
        let Context { options, quick, metrics, .. } = &*self.shared.context;
        let (output, name) = (&options.output, &self.name);
        // The listing comes first: `discard` says why.
        let wanted = if options.keeps_segments { hls::parts_of(name) } else { copies_of(name) };
        let copies = quick.list_all(&output.bucket, &output.key(&wanted)).await?;
        let found = Document::read(quick, &output.bucket, &output.key(name)).await?;
        self.held = copies.into_iter().map(|it| it.key[output.prefix.len()..].into()).collect();
        (self.memory.hint, self.memory.run) = (None, None);
        let Some(document) = found else {
            self.memory.floor = 0;
            self.output = Output::Absent;
            (self.has_said_ignored, self.has_said_foreign) = (false, false);
            return Ok(());
        };
        let content = Content::of(&document, output, name, true).ok();
        let note = document.note().filter(|it: &Note| it.name == *name);
        let Some((content, note)) = content.zip(note) else {
            if !std::mem::replace(&mut self.has_said_foreign, true) {
                metrics.refused_playlists.inc();
                error!(
                    "{output}{name} was not written by `join` for {output}, so it is left as it is; delete it to have it joined"
                );
            }
            self.output = Output::Foreign;
            return Ok(());
        };
        self.memory.floor = document.version.position;
        let copies = content.copies(output, name);
        let published = Published { version: document.version, content, note, copies };
        if published.content.has_ended() && !matches!(published.content, Content::Multivariant(_)) {
            self.discard(&published.content, &published);
        }
        self.output = Output::Published(Box::new(published));
        Ok(())
    }

    /// A file that cannot be used changes nothing: its input stays as it was, and so falls silent.
    async fn read_inputs(&mut self) -> Result<()> {
        let Context { options, quick, metrics, .. } = &*self.shared.context;
        let name = &self.name;
        let read = |index: usize| async move {
            let input = &options.inputs[index];
            let found = Document::read(quick, &input.bucket, &input.key(name)).await;
            anyhow::Ok((index, found.with_context(|| format!("reading {input}{name}"))?))
        };
        let found = try_join_all(Vec::from_iter(self.unread.iter().copied().map(read))).await?;
        self.unread.clear();
        let newest_s = found.iter().filter_map(|it| Some(it.1.as_ref()?.modified_s)).max();
        let now = self.shared.now();
        for (index, document) in found {
            let directory = &options.inputs[index];
            let Some(document) = document else {
                (self.inputs[index], self.complaints[index]) = (None, None);
                continue;
            };
            let content = match Content::of(&document, directory, name, false) {
                Ok(content) => content,
                Err(why) => {
                    let why = format!("{why:#}");
                    metrics.refused_playlists.inc();
                    if self.complaints[index].replace(why.clone()) != Some(why.clone()) {
                        error!("{directory}{name} cannot be used: {why}");
                    }
                    continue;
                }
            };
            self.complaints[index] = None;
            let Document { version, modified_s, .. } = document;
            let is_same = |last: &&Input| {
                last.version == version
                    || content.edge().is_some_and(|it| Some(it) == last.content.edge())
            };
            let live_until = match self.inputs[index].as_ref().filter(is_same) {
                _ if content.has_ended() => Duration::ZERO,
                Some(last) => last.live_until,
                None => {
                    // At a start, one that was written long before another has been silent since.
                    let age_s = (newest_s.unwrap_or(modified_s) - modified_s - 1).max(0);
                    self.memory.moved_at = now;
                    (now + content.patience()).saturating_sub(Duration::from_secs(age_s as u64))
                }
            };
            let has_moved =
                self.inputs[index].as_ref().is_some_and(|it| it.live_until < live_until);
            if has_moved
                && self.published().is_some_and(|it| it.content.has_ended())
                && !self.has_said_ignored
            {
                self.has_said_ignored = true;
                warn!(
                    "{}{name} has ended, so {directory}{name} is ignored; delete the first to begin anew",
                    options.output
                );
            }
            self.inputs[index] = Some(Input { content, version, modified_s, live_until });
        }
        Ok(())
    }

    fn post(&self) {
        let until = |(index, input): (usize, &Option<Input>)| {
            let input = input.as_ref().filter(|_| self.memory.stuck != Some(index));
            input.map_or(Duration::ZERO, |it| it.live_until)
        };
        let head = self.published().map(|Published { content, note, .. }| {
            let inputs = &self.shared.context.options.inputs;
            let input = inputs.iter().position(|it| it.to_string() == note.input);
            let head = if let Content::Media(media) = content {
                hls::head(media)
            } else {
                Head::default()
            };
            Head { input, has_ended: content.has_ended(), ..head }
        });
        let live_until = self.inputs.iter().enumerate().map(until).collect();
        self.shared
            .board
            .post(&self.name, Status { live_until, head, run: self.memory.run.clone() });
    }

    async fn publish(&mut self, Draft { text, note }: Draft) -> Result<()> {
        let shared = self.shared.clone();
        let Context { options, quick, metrics, .. } = &*shared.context;
        let (output, name) = (&options.output, &self.name);
        let note = Note { name: name.clone(), ..note };
        let last = self.published();
        let content = Content::successor(last.map(|it| &it.content), &text, output, name);
        let content = content.context("its next version would be wrong")?;
        let key = (&*output.bucket, &*output.key(name));
        let version =
            Document::replace(quick, key, last.map(|it| &it.version), text.into(), &note).await?;
        if let Some(heard_at) = *self.inbox.busy_since.lock() {
            metrics.delay.observe(heard_at.elapsed().as_secs_f64());
        }
        if last.is_some_and(|it| it.note.input != note.input) {
            info!("{output}{name} goes on from {}", note.input);
        }
        if last.is_none() {
            self.renewed_at = Some(Instant::now());
        }
        let next = Published { version, copies: content.copies(output, name), content, note };
        let last = std::mem::replace(&mut self.output, Output::Unknown);
        self.discard(
            if let Output::Published(last) = &last { &last.content } else { &next.content },
            &next,
        );
        self.output = Output::Published(Box::new(next));
        Ok(())
    }

    /// Gives the janitor the copies that `next` does not list, which is safe once it is stored. Whoever made one
    /// of them had read an earlier version, or this task would not know of it, and so can no longer list it.
    fn discard(&mut self, last: &Content, next: &Published) {
        let is_dead =
            |it: &String| !next.copies.contains(it) && !next.content.may_come(&self.name, it);
        for name in self.held.extract_if(.., is_dead) {
            let Context { options, janitor, .. } = &*self.shared.context;
            if !options.keeps_segments || name.starts_with(&hls::parts_of(&self.name)) {
                janitor.delete_after(last.retention(Some(&name)), name);
            }
        }
    }

    /// Writes init segments and keys again, with the same bytes, so that they never get older than the segments.
    /// A rule that expires the whole output would otherwise take them from a running stream.
    async fn renew(&mut self) -> Result<()> {
        let Context { options, quick, .. } = &*self.shared.context;
        let Some(Published { content, copies, .. }) = self.published() else { return Ok(()) };
        let interval = content.retention(None).max(MIN_RENEWAL_INTERVAL);
        if content.has_ended() || self.renewed_at.is_some_and(|it| it.elapsed() < interval) {
            return Ok(());
        }
        let keys = Vec::from_iter(copies.lasting.iter().map(|it| options.output.key(it)));
        self.renewed_at = Some(Instant::now());
        for key in keys {
            if let Some(copy) = quick.get(&options.output.bucket, &key).await? {
                let unchanged = Condition::Matches(copy.info.etag);
                quick.put_if(&options.output.bucket, &key, copy.bytes, unchanged).await?;
            }
        }
        Ok(())
    }
}
