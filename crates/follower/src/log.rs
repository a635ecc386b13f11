//! Following the log, and knowing how far that has got.
//!
//! A stream brings each line at once, but its silence proves nothing. A short page proves that it has every
//! write which was acknowledged before it was asked for. So a [`Follower`] reads both.

use std::fmt;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use shardwright_client::{
    Client, Error, LogLine, LogOp, LogQuery, LogScope, Mark, Position, Refusal,
};
use tokio::time::{Instant, sleep};
use tracing::error;

use crate::{Warnings, is_denied};

const PAGE_LINES: usize = 1000;
const PAGE_INTERVAL: Duration = Duration::from_millis(100);
/// One page in so many is followed by asking whether the cluster still has the same history.
const PAGES_PER_MARK: u64 = 20;
/// [`Follower::time_watched`] stops when the log has not been read to its end for this long.
const MOST_UNCONFIRMED: Duration = Duration::from_millis(250);

/// One answer to a read of the log.
pub enum LogPage {
    /// The next lines.
    Lines {
        /// They are in order.
        lines: Vec<LogLine>,
        /// They include every write that was acknowledged before they were asked for.
        is_at_end: bool,
    },
    /// Those lines are gone.
    Trimmed {
        /// The log is complete from here.
        oldest: Position,
    },
}

impl LogPage {
    /// Reads the lines from a position on.
    pub async fn read(client: &Client, from: Position, scope: &LogScope) -> Result<LogPage, Error> {
        let query = LogQuery { from, limit: Some(PAGE_LINES), appends_only: false };
        match client.read_log_within(query, scope).await {
            Ok(lines) => Ok(LogPage::Lines { is_at_end: lines.len() < PAGE_LINES, lines }),
            Err(Error::Refused(Refusal { oldest: Some(oldest), .. })) if oldest > from => {
                Ok(LogPage::Trimmed { oldest })
            }
            Err(error) => Err(error),
        }
    }
}

/// Why the lines that a follower has had no longer tell what the keys hold.
#[derive(Debug)]
pub enum Gap {
    /// Lines were dropped before they were read.
    Trimmed {
        /// The first of them.
        from: Position,
        /// The first that is left.
        oldest: Position,
    },
    /// The cluster has lost writes that were read.
    Rewritten,
}

impl fmt::Display for Gap {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Gap::Trimmed { from, oldest } => write!(
                f,
                "the log was trimmed before it was read: its lines from {from} until {oldest} are gone"
            ),
            Gap::Rewritten => write!(
                f,
                "the cluster no longer has the history that was read: it was recovered, or its disks are old copies"
            ),
        }
    }
}

/// A reader of a part of the log, from the moment at which it began.
pub struct Follower {
    client: Client,
    scope: LogScope,
    start: Mark,
    /// The last position that has been passed on. The lock is held meanwhile, which keeps lines in order.
    followed: Mutex<Position>,
    watch: Mutex<Watch>,
    warnings: Warnings,
}

struct Watch {
    /// Every write that was acknowledged before this has been passed on.
    complete_as_of: Instant,
    /// What [`Follower::time_watched`] was then.
    watched: Duration,
}

impl Watch {
    fn at(&self, now: Instant) -> Duration {
        self.watched + now.duration_since(self.complete_as_of).min(MOST_UNCONFIRMED)
    }
}

impl Follower {
    /// Begins at the log's present end. So each write is either in a listing that is made after this
    /// returns, or has a line.
    pub async fn begin(client: &Client, scope: LogScope) -> Result<Follower> {
        let complete_as_of = Instant::now();
        let start = client.history(None).await.context("asking for the end of the log")?.mark;
        Ok(Follower {
            client: client.clone(),
            scope: LogScope { has_stored_positions: true, ..scope },
            start,
            followed: Mutex::new(start.position),
            watch: Mutex::new(Watch { complete_as_of, watched: Duration::ZERO }),
            warnings: Warnings::default(),
        })
    }

    /// Every write that was acknowledged longer ago than this has been passed on.
    pub fn lag(&self) -> Duration {
        self.watch.lock().complete_as_of.elapsed()
    }

    /// A clock that runs only while the cluster answers and the follower keeps up. Judge a writer's silence by
    /// it, since during an outage all writers are silent.
    pub fn time_watched(&self) -> Duration {
        self.watch.lock().at(Instant::now())
    }

    /// Passes on each line, through any outage. It ends at a gap, which it logs as an error, and fails if it
    /// may not read the log.
    pub async fn run(&self, on_line: impl Fn(&LogLine)) -> Result<Gap> {
        let gap = tokio::select! {
            gap = self.stream(&on_line) => gap,
            gap = self.poll(&on_line) => gap,
        };
        gap.inspect(|gap| error!("{gap}"))
    }

    async fn stream(&self, on_line: &impl Fn(&LogLine)) -> Result<Gap> {
        loop {
            let mut tail = self.client.tail(self.next(), false).within(self.scope.clone());
            // The pages tell what an error means.
            while let Ok(line) = tail.next_or_heartbeat().await {
                if let Some(gap) = self.pass_on(line.as_slice(), on_line) {
                    return Ok(gap);
                }
                let mut followed = self.followed.lock();
                *followed = (*followed).max(tail.resume_from() - 1);
            }
            sleep(PAGE_INTERVAL).await;
        }
    }

    async fn poll(&self, on_line: &impl Fn(&LogLine)) -> Result<Gap> {
        let (mut mark, mut pages) = (self.start, 0);
        loop {
            pages += 1;
            let step = async {
                if pages % PAGES_PER_MARK == 0 {
                    let history = self.client.history(Some(mark)).await?;
                    if history.continues == Some(false) {
                        return Ok(Some(Gap::Rewritten));
                    }
                    mark = history.mark;
                }
                self.catch_up(on_line).await
            };
            match step.await.context("reading the log") {
                Ok(Some(gap)) => return Ok(gap),
                Ok(None) => {}
                Err(error) if is_denied(&error) => return Err(error),
                Err(error) => self.warnings.retrying(&error),
            }
            sleep(PAGE_INTERVAL).await;
        }
    }

    async fn catch_up(&self, on_line: &impl Fn(&LogLine)) -> Result<Option<Gap>, Error> {
        loop {
            let (asked_at, from) = (Instant::now(), self.next());
            match LogPage::read(&self.client, from, &self.scope).await? {
                LogPage::Trimmed { oldest } if oldest > self.next() => {
                    return Ok(Some(Gap::Trimmed { from, oldest }));
                }
                LogPage::Trimmed { .. } => {}
                LogPage::Lines { lines, is_at_end } => {
                    let gap = self.pass_on(&lines, on_line);
                    if gap.is_some() {
                        return Ok(gap);
                    }
                    if is_at_end {
                        let mut watch = self.watch.lock();
                        *watch = Watch { complete_as_of: asked_at, watched: watch.at(asked_at) };
                        return Ok(None);
                    }
                }
            }
        }
    }

    fn next(&self) -> Position {
        *self.followed.lock() + 1
    }

    fn pass_on(&self, lines: &[LogLine], on_line: &impl Fn(&LogLine)) -> Option<Gap> {
        let mut followed = self.followed.lock();
        for line in lines {
            if line.position > *followed {
                if line.op == LogOp::Recover {
                    return Some(Gap::Rewritten);
                }
                on_line(line);
                *followed = line.position;
            }
        }
        None
    }
}
