//! One attempt at a playlist's next version: what it knows of the inputs, and what it waits for.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use md5::{Digest, Md5};
use shardwright_client::Position;
use shardwright_follower::{Follower, Ledger, Reader, Version};
use tokio::sync::Semaphore;
use tracing::warn;

use crate::board::{Board, Choice, Run};
use crate::content::Content;
use crate::context::{Context, Options};

/// How long another input must be the better before it takes over. Renditions do not arrive at once, and
/// encoders that are stopped together do not end at once.
pub const GRACE: Duration = Duration::from_millis(200);
/// How long a new stream waits for the first input.
const FIRST_INPUT_WAIT: Duration = Duration::from_millis(500);
/// A put is dated in whole seconds, and encoders take different times for a segment.
const DELAY_SPREAD_MS: i64 = 2000;
const RETRY_DELAYS: (Duration, Duration) = (Duration::from_millis(10), Duration::from_secs(60));

/// What the tasks of one session share.
pub struct Shared {
    pub context: Arc<Context>,
    pub followers: Vec<Follower>,
    /// One for each input.
    pub ledgers: Vec<Arc<Ledger>>,
    pub board: Board,
    /// For the playlists that only the listing has named. Those that are being written do not wait for them.
    pub old_places: Semaphore,
}

impl Shared {
    /// Every time here is by this clock, which stands still during an outage.
    pub fn now(&self) -> Duration {
        self.followers[0].time_watched()
    }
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
    /// The size of its text.
    pub bytes: usize,
    /// Its first segments in HLS, which are from earlier versions.
    pub unlisted: VecDeque<Unlisted>,
    /// Its first segment is that of a run, and no version before that went unread.
    pub begins_its_run: bool,
    /// Whether an output that has been deleted may have had it. That is asked only while there is none.
    pub is_spent: Option<bool>,
    /// A step has had this version, and has found nothing to publish.
    pub is_exhausted: bool,
    /// The next version is of another run, and waits for that.
    pub is_last_of_run: bool,
    /// The least by which a version of its run was stored after its last date: how far its clock is behind.
    pub least_delay_ms: Option<i64>,
}

impl Input {
    pub fn delay_ms(&self) -> Option<i64> {
        Some(1000 * self.modified_s - self.content.end_ms()?)
    }

    /// Whether this version has come from a backlog. Positions then do not say what has been shown.
    pub fn is_late(&self) -> bool {
        self.delay_ms().zip(self.least_delay_ms).is_some_and(|it| it.0 - it.1 > DELAY_SPREAD_MS)
    }

    /// How far its clock is ahead of another's.
    pub fn skew_ms(&self, other: &Input) -> Option<i64> {
        let skew_ms = other.least_delay_ms? - self.least_delay_ms?;
        Some(if skew_ms.abs() > DELAY_SPREAD_MS { skew_ms } else { 0 })
    }
}

#[derive(Clone, Copy)]
pub struct Unlisted {
    /// The last version that had it.
    pub listed_at: Position,
    /// Its share of that version's size.
    pub bytes: usize,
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
    /// The epoch-locked inputs that have had the output's numbers, and have not gone back since.
    pub in_step: BTreeSet<usize>,
    /// The last version of a manifest whose events have been taken.
    pub events_at: Position,
    /// A manifest has listed a segment after the output's last, which could not be taken.
    pub lacks_next: bool,
    /// A run of a manifest whose versions are behind, and where the next run has stored its init segments.
    pub outrun: Option<(String, Position)>,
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
    pub readers: &'a [Reader],
    pub memory: &'a mut Memory,
    pub now: Duration,
    /// The waits of the step before.
    pub waits: Vec<(Wait, Duration)>,
    /// When to look again, even without news.
    pub wake_at: Option<Duration>,
    /// The copies that it has made, or tried to.
    pub made: Vec<String>,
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

    /// Notes that the source at this position is now the last to be published.
    pub fn note_progress(&mut self, position: Position) {
        self.memory.floor = position;
        self.memory.stuck = None;
        self.waits.retain(|it| it.0 == Wait::Siblings || it.0 == Wait::Switch);
    }

    /// Notes that an input lists a file that is not there. Returns whether that has had its time.
    pub fn note_missing(&mut self, input: usize) -> bool {
        self.retry(Wait::File);
        let patience = self.input(input).map_or(Duration::ZERO, |it| it.content.patience());
        let is_stuck = self.has_waited(Wait::File, patience);
        if is_stuck && self.memory.stuck.replace(input).is_none() {
            let (directory, name) = (&self.options.inputs[input], self.name);
            warn!("{directory}{name} lists a file that is not stored, or is another run's");
            self.has_come(self.now + RETRY_DELAYS.0);
        }
        is_stuck
    }

    pub fn is_live(&mut self, input: usize) -> bool {
        self.memory.stuck != Some(input)
            && self.input(input).is_some_and(|it| !self.has_come(it.live_until))
    }

    /// How far an input's clock is ahead of the output's own, if a backlog has made either late.
    pub fn skew_in_backlog(&self, own: Option<usize>, input: usize) -> Option<i64> {
        let (own, other) = (self.input(own.filter(|&it| it != input)?)?, self.input(input)?);
        other.skew_ms(own).filter(|_| own.is_late() || other.is_late())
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

    pub fn is_unspent(&self, input: usize) -> bool {
        self.input(input).is_some_and(|it| it.is_spent != Some(true))
    }

    /// Counts and logs that some of the stream is not in the output.
    pub fn note_skip(&self, before: impl std::fmt::Display) {
        self.shared.context.metrics.skips.inc();
        let (output, name) = (&self.options.output, self.name);
        warn!(
            "{output}{name} lacks segments before {before}: they were not stored, or were no longer listed"
        );
    }

    /// The inputs to begin a stream with, the best first. It is empty while a better one may be about to come.
    pub fn first_inputs(&mut self, choice: &Choice) -> Vec<usize> {
        let mut present = Vec::from_iter((0..self.inputs.len()).filter(|&it| self.is_unspent(it)));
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
        !self.inputs.iter().flatten().any(|it| it.is_last_of_run)
            && (self.inputs.iter().all(|it| it.as_ref().is_some_and(|it| is_end(&it.content)))
                || self
                    .options
                    .end_after
                    .is_some_and(|it| self.has_come(self.memory.moved_at + it)))
    }
}
