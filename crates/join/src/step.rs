//! One attempt at a playlist's next version: what it knows of the inputs, and how it copies from them.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use md5::{Digest, Md5};
use shardwright_client::{Condition, Info, Position, Span};
use shardwright_follower::{Follower, Version};
use shardwright_playlist::place::is_playlist;

use crate::board::{Board, Choice, Run};
use crate::content::Content;
use crate::context::{Context, Options};

const COPIES_SUFFIX: &str = ".copies/";
/// How long another input must be the better before it takes over. Renditions do not arrive at once, and
/// encoders that are stopped together do not end at once.
pub const GRACE: Duration = Duration::from_millis(200);
/// How long a new stream waits for the first input.
const FIRST_INPUT_WAIT: Duration = Duration::from_millis(500);
const RETRY_DELAYS: (Duration, Duration) = (Duration::from_millis(10), Duration::from_secs(60));
const HEADS_AT_ONCE: usize = 8;

/// What the tasks of one session share.
pub struct Shared {
    pub context: Arc<Context>,
    pub followers: Vec<Follower>,
    pub board: Board,
}

impl Shared {
    /// Every time here is by this clock, which stands still during an outage.
    pub fn now(&self) -> Duration {
        self.followers[0].time_watched()
    }
}

/// The directory of a playlist's copies.
pub fn copies_of(name: &str) -> String {
    format!("{name}{COPIES_SUFFIX}")
}

pub fn playlist_of_copy(name: &str) -> Option<&str> {
    let ends = name.match_indices(COPIES_SUFFIX).map(|it| &name[..it.0]);
    ends.into_iter().find(|it| is_playlist(it))
}

pub fn digest(bytes: &[u8]) -> String {
    format!("{:032x}", u128::from_be_bytes(Md5::digest(bytes).into()))
}

/// The last usable version of an input's playlist.
pub struct Input {
    pub content: Content,
    pub version: Version,
    pub modified_s: i64,
    /// It counts as silent from then on, unless it moves again.
    pub live_until: Duration,
}

/// What a task remembers between steps. A new process does without it.
#[derive(Default)]
pub struct Memory {
    /// Where the source of the last published piece was stored. Whatever follows it must be newer.
    pub floor: Position,
    /// The last version of the present input's playlist that is known to be of the same run.
    pub same_run_at: Position,
    /// When the task began, or an input last moved.
    pub moved_at: Duration,
    /// The most that an input has listed, in seconds.
    pub window_s: f64,
    /// The name that the preload hint has promised. Only this task knows it to be unused.
    pub hint: Option<String>,
    /// What has been waited for since when. Each step keeps only those that it still waits for.
    pub waits: Vec<(Wait, Duration)>,
    /// The input that lists something which is not stored, and has had its time.
    pub stuck: Option<usize>,
    /// The encoder's run that the output ends with, if this task has published its beginning.
    pub run: Option<Run>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Wait {
    FirstInput,
    /// For a file that an input lists.
    File,
    /// For anything that may come without a line about this playlist.
    Other,
    Switch,
    Handover,
    Siblings,
}

pub struct Step<'a> {
    pub shared: &'a Shared,
    pub options: &'a Options,
    pub name: &'a str,
    pub inputs: &'a [Option<Input>],
    pub memory: &'a mut Memory,
    pub now: Duration,
    /// The waits of the step before.
    pub waits: Vec<(Wait, Duration)>,
    /// When to look again, even without news.
    pub wake_at: Option<Duration>,
    /// The copies that it has made, or tried to.
    pub made: Vec<String>,
}

/// A file of an input, as it was found.
#[derive(Clone)]
pub struct Source {
    pub input: usize,
    pub name: String,
    pub range: Option<(u64, u64)>,
    pub position: Position,
    pub info: Info,
}

impl<'a> Step<'a> {
    pub fn input(&self, index: usize) -> Option<&'a Input> {
        self.inputs[index].as_ref()
    }

    pub fn index_of(&self, directory: &str) -> Option<usize> {
        self.options.inputs.iter().position(|it| it.to_string() == directory)
    }

    /// Whether that time has come. If not, there is another step then.
    pub fn has_come(&mut self, time: Duration) -> bool {
        if self.now < time {
            self.wake_at = Some(self.wake_at.map_or(time, |it| it.min(time)));
        }
        self.now >= time
    }

    /// Whether each step has waited for this for so long.
    pub fn has_waited(&mut self, wait: Wait, limit: Duration) -> bool {
        let since = self.waiting_since(wait);
        self.has_come(since + limit)
    }

    /// Has another step follow soon, but less so the longer it has waited.
    pub fn retry(&mut self, wait: Wait) {
        let waited = self.now.saturating_sub(self.waiting_since(wait));
        self.has_come(self.now + (waited / 4).clamp(RETRY_DELAYS.0, RETRY_DELAYS.1));
    }

    fn waiting_since(&mut self, wait: Wait) -> Duration {
        let since = self.waits.iter().find(|it| it.0 == wait).map_or(self.now, |it| it.1);
        self.memory.waits.push((wait, since));
        since
    }

    /// Notes that this source is now the last to be published.
    pub fn note_progress(&mut self, source: &Source) {
        self.memory.floor = source.position;
        self.memory.stuck = None;
        self.waits.retain(|it| it.0 == Wait::Siblings || it.0 == Wait::Switch);
    }

    /// Notes that an input lists a file that is not there. Returns whether that has had its time.
    pub fn note_missing(&mut self, input: usize) -> bool {
        self.retry(Wait::File);
        let patience = self.input(input).map_or(Duration::ZERO, |it| it.content.patience());
        let is_stuck = self.has_waited(Wait::File, patience);
        if is_stuck && self.memory.stuck.replace(input).is_none() {
            self.has_come(self.now + RETRY_DELAYS.0);
        }
        is_stuck
    }

    pub fn is_live(&mut self, input: usize) -> bool {
        self.memory.stuck != Some(input)
            && self.input(input).is_some_and(|it| !self.has_come(it.live_until))
    }

    pub fn choice(&self) -> Choice {
        self.shared.board.choose(self.name, self.inputs.len(), self.now)
    }

    /// The input to go on with, for a playlist that has been published.
    pub fn wanted(&mut self, choice: &Choice) -> usize {
        match choice.incumbent {
            Some(incumbent)
                if incumbent != choice.best && !self.has_waited(Wait::Switch, GRACE) =>
            {
                incumbent
            }
            _ => choice.best,
        }
    }

    /// The inputs to begin a stream with, the best first. It is empty while a better one may be about to come.
    pub fn first_inputs(&mut self, choice: &Choice) -> Vec<usize> {
        let mut present =
            Vec::from_iter((0..self.inputs.len()).filter(|&it| self.inputs[it].is_some()));
        let preferred = choice.incumbent.unwrap_or(0);
        if !present.contains(&preferred) && !self.has_waited(Wait::FirstInput, FIRST_INPUT_WAIT) {
            return Vec::new();
        }
        let newest_s = self.inputs.iter().flatten().map(|it| it.modified_s).max();
        present.sort_by_key(|&index| {
            let input = self.input(index).expect("it is present");
            let is_old = Some(input.modified_s + 1) < newest_s;
            (
                input.live_until <= self.now,
                input.live_until <= self.now && is_old,
                index != preferred,
            )
        });
        present
    }

    /// The other input that was written last, if none is live. It may have gone on after this one stopped.
    pub fn last_to_stop(&mut self, own: Option<usize>) -> Option<usize> {
        let all = 0..self.inputs.len();
        let last = all.clone().max_by_key(|&it| self.input(it).map(|it| it.version.position));
        last.filter(|_| last != own && !all.into_iter().any(|it| self.is_live(it)))
    }

    /// Whether all inputs have ended, or have been silent for as long as was allowed.
    pub fn is_over(&mut self) -> bool {
        let is_end = |it: &Content| it.has_ended() && !matches!(it, Content::Multivariant(_));
        self.inputs.iter().all(|it| it.as_ref().is_some_and(|it| is_end(&it.content)))
            || self.options.end_after.is_some_and(|it| self.has_come(self.memory.moved_at + it))
    }

    /// Finds a file of an input, if all the bytes that are wanted are stored.
    pub async fn locate(
        &self,
        input: usize,
        name: &str,
        range: Option<(u64, u64)>,
    ) -> Result<Option<Source>> {
        let directory = &self.options.inputs[input];
        let found = self
            .shared
            .context
            .quick
            .head_with_metadata(&directory.bucket, &directory.key(name))
            .await;
        let found = found.with_context(|| format!("looking for {directory}{name}"))?;
        let is_whole =
            |info: &Info| range.is_none_or(|(offset, length)| offset + length <= info.size);
        Ok(found.map(|it| it.0).filter(is_whole).map(|info| Source {
            input,
            name: name.into(),
            range,
            position: info.position.unwrap_or_default(),
            info,
        }))
    }

    /// The same, if it was stored before the input's playlist. A later one may be of the encoder's next run.
    pub async fn locate_listed(&self, input: usize, name: &str) -> Result<Option<Source>> {
        let listed_at = self.input(input).map(|it| it.version.position);
        Ok(self.locate(input, name, None).await?.filter(|it| Some(it.position) < listed_at))
    }

    /// Of an input's files, finds the last run that was stored after the floor, and returns where it begins.
    /// The files after that run are not stored yet. Those before it are gone, or are older.
    pub async fn first_new(
        &self,
        input: usize,
        files: &[(&str, Option<(u64, u64)>)],
    ) -> Result<Option<usize>> {
        let locate = |index: usize| async move {
            anyhow::Ok((index, self.locate(input, files[index].0, files[index].1).await?))
        };
        let mut found = stream::iter((0..files.len()).rev()).map(locate).buffered(HEADS_AT_ONCE);
        let mut first = None;
        while let Some((index, source)) = found.try_next().await? {
            match source {
                Some(source) if source.position > self.memory.floor => first = Some(index),
                None if first.is_none() => {}
                _ => break,
            }
        }
        Ok(first)
    }

    /// Whether a segment is the one that its playlist meant. One that is newer than the playlist has either come
    /// late, or is from a restarted encoder, which has then replaced the playlist too, or first its init segment.
    pub async fn is_as_listed(&self, source: &Source, init: Option<&str>) -> Result<bool> {
        let Some(Input { version, .. }) = self.input(source.input) else { return Ok(false) };
        if source.position < version.position {
            return Ok(true);
        }
        if let Some(init) = init
            && let Some(init) = self.locate(source.input, init, None).await?
            && (version.position..source.position).contains(&init.position)
        {
            return Ok(false);
        }
        let playlist = self.locate(source.input, self.name, None).await?;
        Ok(playlist.is_some_and(|it| it.position == version.position))
    }

    /// Finds an init segment or a key. A restarted encoder writes those before its first playlist, so one that
    /// is newer than the playlist counts only if that has ended, and no other has come in good time.
    ///
    /// That first playlist may also overtake them. So at a restart, one from before the floor has to wait as long.
    pub async fn locate_lasting(
        &mut self,
        input: usize,
        name: &str,
        range: Option<(u64, u64)>,
        is_restart: bool,
    ) -> Result<Option<Source>> {
        let Some(Input { version, content, .. }) = self.input(input) else { return Ok(None) };
        let found = self.locate(input, name, range).await?;
        Ok(found.filter(|source| {
            let is_newer = source.position > version.position;
            let is_doubtful = is_newer || is_restart && source.position < self.memory.floor;
            !is_doubtful
                || (!is_newer || content.has_ended())
                    && self.has_waited(Wait::File, content.patience() / 2)
        }))
    }

    /// What tells a source's bytes from others. A range's file may grow, so its ETag will not do.
    pub async fn fingerprint(&self, source: &Source) -> Result<String> {
        let range = self.read_range(source).await?;
        Ok(range.map_or_else(|| source.info.etag.clone(), |it| digest(&it)))
    }

    async fn read_range(&self, source: &Source) -> Result<Option<Vec<u8>>> {
        let Some((first, length)) = source.range else { return Ok(None) };
        let client = self.shared.context.client_for(source.info.size);
        let input = &self.options.inputs[source.input];
        let reading = || format!("reading {input}{}", source.name);
        let span = Span::From { first, last: Some(first + length - 1) };
        let read = client.get_range(&input.bucket, &input.key(&source.name), span).await;
        let read = read.with_context(reading)?.filter(|it| it.info.etag == source.info.etag);
        Ok(Some(read.context("it has changed").with_context(reading)?.bytes.into()))
    }

    /// Has the cluster copy a source to a name under the output, which must be free. Returns its fingerprint.
    pub async fn copy(&mut self, source: &Source, to: &str) -> Result<String> {
        if let Some(bytes) = self.read_range(source).await? {
            let fingerprint = digest(&bytes);
            return self.put(to, bytes).await.map(|()| fingerprint);
        }
        let Context { options, metrics, .. } = &*self.shared.context;
        let client = self.shared.context.client_for(source.info.size);
        let (input, output) = (&options.inputs[source.input], &options.output);
        let key = input.key(&source.name);
        let copying = || format!("copying {input}{}", source.name);
        self.made.push(to.into());
        let from = (&*input.bucket, &*key, &*source.info.etag);
        client
            .copy_to_new_key(from, (&output.bucket, &output.key(to)))
            .await
            .with_context(copying)?;
        metrics.copied_bytes.inc_by(source.info.size);
        Ok(source.info.etag.clone())
    }

    /// Writes the bytes of several copies, one after another, as a new one.
    pub async fn concatenate(&mut self, names: &[String], to: &str) -> Result<()> {
        let Context { options, patient, .. } = &*self.shared.context;
        let read = |index: usize| async move {
            let object =
                patient.get(&options.output.bucket, &options.output.key(&names[index])).await?;
            anyhow::Ok(object.map(|it| it.bytes))
        };
        let all: Vec<_> =
            stream::iter(0..names.len()).map(read).buffered(HEADS_AT_ONCE).try_collect().await?;
        // A part that somebody has deleted must not stop the stream. It has been reported.
        self.put(to, Vec::from_iter(all.into_iter().flatten()).concat()).await
    }

    async fn put(&mut self, to: &str, bytes: Vec<u8>) -> Result<()> {
        let Context { options, patient, metrics, .. } = &*self.shared.context;
        ensure!(playlist_of_copy(to) == Some(self.name), "{to} is not the name of a copy");
        self.made.push(to.into());
        let size = bytes.len() as u64;
        let key = options.output.key(to);
        let written = patient.put_if(&options.output.bucket, &key, bytes, Condition::Absent).await;
        written.with_context(|| format!("writing {key}"))?;
        metrics.copied_bytes.inc_by(size);
        Ok(())
    }
}
