//! The task of one name: it reads what has changed, and publishes the next version.

use std::collections::BTreeSet;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result};
use shardwright_client::{Condition, Error, Position};
use shardwright_follower::{Document, Version, is_conflict};
use shardwright_playlist::place::{copies_of, has_credential};
use tokio::time::{Instant, timeout};
use tracing::{error, info, warn};

use crate::board::{Head, Inbox, News, Status};
use crate::content::{Content, Copies, Draft, Note, is_noted_as};
use crate::context::Context;
use crate::inputs::{Inputs, Reading, Taken, keep_up};
use crate::packed::Packed;
use crate::step::{Input, Memory, Shared, Step};
use crate::{dash, deleted, hls};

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
    inputs: Inputs,
    output: Output,
    /// Where the last output that it knew of was written, if that had ended.
    ended_at: Option<Position>,
    /// That output's position and cursor, which has more than is stored.
    written: Option<(Position, Option<hls::Cursor>)>,
    memory: Memory,
    /// The copies that exist, and that the janitor has not been told of.
    held: BTreeSet<String>,
    renewed_at: Option<Instant>,
    /// How often the rendition that has asked for a renewal renews its own files.
    renewal: Option<Duration>,
    has_said_ignored: bool,
    has_said_foreign: bool,
    has_said_exposed: bool,
}

impl Playlist {
    pub fn new(shared: Arc<Shared>, name: String, inbox: Arc<Inbox>) -> Playlist {
        Playlist {
            inputs: Inputs::new(&shared, &name),
            ended_at: None,
            written: None,
            renewal: None,
            output: Output::Unknown,
            memory: Memory { moved_at: shared.now(), ..Memory::default() },
            held: BTreeSet::new(),
            renewed_at: None,
            has_said_ignored: false,
            has_said_foreign: false,
            has_said_exposed: false,
            shared,
            name,
            inbox,
        }
    }

    /// It ends once the name holds nothing in any directory.
    pub async fn run(mut self) {
        let (shared, name, inbox) = (self.shared.clone(), self.name.clone(), self.inbox.clone());
        let (mut delay, mut place) = (RETRY_DELAYS.0, None);
        while place.is_none() && inbox.news.lock().inputs.is_empty() {
            tokio::select! {
                biased;
                () = inbox.written.notified() => {}
                given = shared.old_places.acquire() => place = Some(given),
            }
        }
        let keep_up = || keep_up(&shared.context, &name, &inbox);
        loop {
            self.take_news();
            let outcome = tokio::select! {
                outcome = self.advance() => outcome,
                never = keep_up() => never,
            };
            drop(place.take());
            match outcome {
                Ok(_) if self.inputs.have_more() => {}
                Ok(wake_at) => {
                    delay = RETRY_DELAYS.0;
                    *self.inbox.busy_since.lock() = None;
                    *self.inbox.looked_at.lock() = None;
                    let is_empty =
                        matches!(self.output, Output::Absent) && self.inputs.are_absent();
                    if is_empty && self.shared.board.retire(&self.name, &self.inbox) {
                        return;
                    }
                    let left =
                        wake_at.map_or(Duration::MAX, |it| it.saturating_sub(self.shared.now()));
                    let packed = Vec::from_iter(self.contents().map(Packed::take_from));
                    let _ = timeout(left.max(LEAST_PAUSE), self.inbox.bell.notified()).await;
                    packed.into_iter().zip(self.contents()).for_each(|it| it.0.put_back(it.1));
                }
                Err(error) => {
                    let Context { options, metrics, warnings, .. } = &*self.shared.context;
                    if !is_conflict(&error) {
                        metrics.failures.inc();
                        warnings
                            .retrying(&error.context(format!("{}{}", options.output, self.name)));
                    }
                    self.output = Output::Unknown;
                    let _ = timeout(delay, keep_up()).await;
                    delay = RETRY_DELAYS.1.min(2 * delay);
                }
            }
        }
    }

    fn contents(&mut self) -> impl Iterator<Item = &mut Content> {
        let output = if let Output::Published(it) = &mut self.output { Some(it) } else { None };
        let inputs = self.inputs.all.iter_mut().flatten().map(|it| &mut it.content);
        inputs.chain(output.map(|it| &mut it.content))
    }

    fn published(&self) -> Option<&Published> {
        if let Output::Published(published) = &self.output { Some(published) } else { None }
    }

    fn take_news(&mut self) {
        let mut news = self.inbox.news.lock();
        let News { inputs, output, deleted_copies, heard_at, renewal } = take(&mut *news);
        if let Some(heard_at) = heard_at {
            self.inbox.busy_since.lock().get_or_insert(heard_at);
        }
        drop(news);
        self.inputs.unread.extend(inputs);
        self.renewal = renewal.or(self.renewal);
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
        if matches!(self.output, Output::Absent) {
            self.mark_spent_inputs(now).await?;
        }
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
            inputs: &self.inputs.all,
            readers: &self.inputs.readers,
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
            Ok(None) => {
                self.inputs.all.iter_mut().flatten().for_each(|it| it.is_exhausted = true);
                (Ok(()), false)
            }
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
            self.memory.in_step.clear();
            self.output = Output::Absent;
            (self.has_said_ignored, self.has_said_foreign) = (false, false);
            return Ok(());
        };
        let content = document.text().and_then(|it| Content::of_output(it, output, name)).ok();
        let note = document.note().filter(|it: &Note| is_noted_as(name, &it.name));
        let Some((content, mut note)) = content.zip(note) else {
            if !std::mem::replace(&mut self.has_said_foreign, true) {
                metrics.refused_playlists.inc();
                error!(
                    "{output}{name} was not written by `join` for {output}, so it is left as it is; delete it to have it joined"
                );
            }
            self.output = Output::Foreign;
            return Ok(());
        };
        if document.text().is_ok_and(has_credential)
            && !std::mem::replace(&mut self.has_said_exposed, true)
        {
            error!(
                "{output}{name} shows a password or a token; revoke that, and delete the playlist to begin anew"
            );
        }
        self.memory.floor = document.version.position;
        if let Some((_, cursor)) = self.written.take_if(|it| it.0 == document.version.position) {
            note.cursor = cursor;
        }
        let copies = content.copies(output, name);
        let published = Published { version: document.version, content, note, copies };
        if published.content.has_ended() && !matches!(published.content, Content::Multivariant(_)) {
            self.discard(&published.content, &published);
        }
        self.set_published(published);
        Ok(())
    }

    async fn read_inputs(&mut self) -> Result<()> {
        let (shared, name) = (&*self.shared, &*self.name);
        let options = &shared.context.options;
        let published = if let Output::Published(it) = &self.output { Some(it) } else { None };
        let taken = published.filter(|it| !it.content.has_ended()).map(|it| Taken {
            input: options.inputs.iter().position(|input| input.to_string() == it.note.input),
            content: &it.content,
            sequence: it.note.cursor.as_ref().map_or(0, |it| it.at.sequence),
        });
        let reading = Reading { shared, name, inbox: &self.inbox, taken };
        let moved = self.inputs.read(reading, &mut self.memory).await?;
        if let Some(&index) = moved.first()
            && published.is_some_and(|it| it.content.has_ended())
            && !std::mem::replace(&mut self.has_said_ignored, true)
        {
            warn!(
                "{}{name} has ended, so {}{name} is ignored; delete the first to begin anew",
                options.output, options.inputs[index]
            );
        }
        Ok(())
    }

    /// A live input that was written after the end has never been shown, so the delete makes way for it.
    async fn mark_spent_inputs(&mut self, now: Duration) -> Result<()> {
        for input in self.inputs.all.iter_mut().flatten().filter(|it| it.is_spent.is_none()) {
            let position = input.version.position;
            let is_next_show =
                now < input.live_until && self.ended_at.is_some_and(|it| it < position);
            input.is_spent = Some(
                !is_next_show
                    && deleted::may_have_been_since(&self.shared.context, &self.name, position)
                        .await?,
            );
        }
        Ok(())
    }

    fn set_published(&mut self, published: Published) {
        self.written = Some((published.version.position, published.note.cursor.clone()));
        self.ended_at = published.content.has_ended().then_some(published.version.position);
        self.inputs.all.iter_mut().flatten().for_each(|it| it.is_spent = None);
        self.output = Output::Published(Box::new(published));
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
        let live_until = self.inputs.all.iter().enumerate().map(until).collect();
        self.shared
            .board
            .post(&self.name, Status { live_until, head, run: self.memory.run.clone() });
    }

    async fn publish(&mut self, Draft { text, note }: Draft) -> Result<()> {
        let shared = self.shared.clone();
        let Context { options, quick, metrics, .. } = &*shared.context;
        let (output, name) = (&options.output, &self.name);
        let note = Note { name: name.clone(), ..note }.fitted();
        let last = self.published();
        let content = Content::successor(last.map(|it| &it.content), &text, output, name);
        let content = content.context("its next version would be wrong")?;
        let key = (&*output.bucket, &*output.key(name));
        let version =
            Document::replace(quick, key, last.map(|it| &it.version), text.into(), &note).await?;
        if let Some(heard_at) = *self.inbox.busy_since.lock() {
            metrics.delay.observe(heard_at.at.elapsed().as_secs_f64());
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
        self.set_published(next);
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

    /// Writes init segments, keys and multivariant playlists again, with the same bytes, so that they never get
    /// older than the segments. A rule that expires the whole output would otherwise take them from a running stream.
    async fn renew(&mut self) -> Result<()> {
        let Context { options, quick, .. } = &*self.shared.context;
        let Output::Published(published) = &mut self.output else { return Ok(()) };
        let Published { content, copies, version, note } = &mut **published;
        let is_multivariant = matches!(content, Content::Multivariant(_));
        let interval = match self.renewal.take() {
            // Its renditions ask at different times.
            Some(theirs) if is_multivariant => theirs / 2,
            _ if content.has_ended() => return Ok(()),
            _ => content.retention(None).max(MIN_RENEWAL_INTERVAL),
        };
        if self.renewed_at.is_some_and(|it| it.elapsed() < interval) {
            return Ok(());
        }
        self.renewed_at = Some(Instant::now());
        self.shared.board.renew_families(&self.name, interval);
        let bucket = &options.output.bucket;
        for key in copies.lasting.iter().map(|it| options.output.key(it)) {
            if let Some(copy) = quick.get(bucket, &key).await? {
                quick.put_if(bucket, &key, copy.bytes, Condition::Matches(copy.info.etag)).await?;
            }
        }
        let key = options.output.key(&self.name);
        if is_multivariant && let Some(own) = quick.get(bucket, &key).await? {
            *version =
                Document::replace(quick, (bucket, &key), Some(version), own.bytes, note).await?;
        }
        Ok(())
    }
}
