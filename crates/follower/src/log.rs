//! Following the log, and knowing how far that has got.
//!
//! A stream brings each line at once, but its silence proves nothing. A short page proves that it has every
//! write which was acknowledged before it was asked for. So a [`Follower`] reads both.

use std::fmt;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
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

/// How far a follower has got, for another to go on from.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bookmark {
    /// The last position that it has passed on.
    pub position: Position,
    /// The history in which that is.
    pub mark: Mark,
    /// It has passed on every write that was acknowledged before then, in milliseconds since 1970.
    pub complete_as_of_ms: u64,
    /// Where the log ended when the first follower began. An earlier recovery has lost nothing that was read.
    #[serde(default)]
    pub began_at: Position,
}

impl Bookmark {
    /// The time since it was complete.
    pub fn age(&self) -> Duration {
        since_1970().saturating_sub(Duration::from_millis(self.complete_as_of_ms))
    }
}

fn since_1970() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}

/// A reader of a part of the log.
pub struct Follower {
    client: Client,
    scope: LogScope,
    began_at: Position,
    /// The latest that is known to continue all that has been read.
    mark: Mutex<Mark>,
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
        let complete_as_of_ms = since_1970().as_millis() as u64;
        let mark = client.history(None).await.context("asking for the end of the log")?.mark;
        Ok(Follower::resume(
            client,
            scope,
            Bookmark { position: mark.position, mark, complete_as_of_ms, began_at: mark.position },
        ))
    }

    /// Goes on from where another has got. If that was in another history, it finds a gap.
    pub fn resume(client: &Client, scope: LogScope, from: Bookmark) -> Follower {
        let complete_as_of = Instant::now().checked_sub(from.age()).unwrap_or_else(Instant::now);
        Follower {
            client: client.clone(),
            scope: LogScope { has_stored_positions: true, ..scope },
            began_at: from.began_at,
            mark: Mutex::new(from.mark),
            followed: Mutex::new(from.position),
            watch: Mutex::new(Watch { complete_as_of, watched: Duration::ZERO }),
            warnings: Warnings::default(),
        }
    }

    /// How far it has got. It must not be asked while it passes on a line.
    pub fn bookmark(&self) -> Bookmark {
        self.bookmark_at(self.next() - 1)
    }

    /// The bookmark that comes just before the line which is being passed on.
    pub fn bookmark_before(&self, line: &LogLine) -> Bookmark {
        self.bookmark_at(line.position - 1)
    }

    fn bookmark_at(&self, position: Position) -> Bookmark {
        let complete_as_of_ms = since_1970().saturating_sub(self.lag()).as_millis() as u64;
        Bookmark { position, mark: *self.mark.lock(), complete_as_of_ms, began_at: self.began_at }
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
        self.run_paced(on_line, || std::future::ready(())).await
    }

    /// The same, but it awaits `room` before it reads more. So it passes on at most a page beyond that.
    pub async fn run_paced<Room: Future<Output = ()>>(
        &self,
        on_line: impl Fn(&LogLine),
        room: impl Fn() -> Room,
    ) -> Result<Gap> {
        let follow = async {
            if !self.warnings.persist(|| self.continues()).await? {
                return Ok(Gap::Rewritten);
            }
            tokio::select! {
                gap = self.stream(&on_line, &room) => gap,
                gap = self.poll(&on_line, &room) => gap,
            }
        };
        follow.await.inspect(|gap| error!("{gap}"))
    }

    /// Whether the cluster still has the history that was read.
    async fn continues(&self) -> Result<bool> {
        let last = *self.mark.lock();
        let history =
            self.client.history(Some(last)).await.context("asking for the log's history")?;
        if history.continues != Some(false) {
            *self.mark.lock() = history.mark;
        }
        Ok(history.continues != Some(false))
    }

    async fn stream<Room: Future<Output = ()>>(
        &self,
        on_line: &impl Fn(&LogLine),
        room: &impl Fn() -> Room,
    ) -> Result<Gap> {
        loop {
            let mut tail = self.client.tail(self.next(), false).within(self.scope.clone());
            // The pages tell what an error means.
            while let Ok(line) = tail.next_or_heartbeat().await {
                if let Some(gap) = self.pass_on(line.as_slice(), on_line) {
                    return Ok(gap);
                }
                if line.is_none() {
                    let mut followed = self.followed.lock();
                    *followed = (*followed).max(tail.resume_from() - 1);
                }
                room().await;
            }
            sleep(PAGE_INTERVAL).await;
        }
    }

    async fn poll<Room: Future<Output = ()>>(
        &self,
        on_line: &impl Fn(&LogLine),
        room: &impl Fn() -> Room,
    ) -> Result<Gap> {
        let mut pages = 0;
        loop {
            pages += 1;
            let step = async {
                if pages % PAGES_PER_MARK == 0 && !self.continues().await? {
                    return Ok(Some(Gap::Rewritten));
                }
                anyhow::Ok(self.catch_up(on_line, room).await?)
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

    async fn catch_up<Room: Future<Output = ()>>(
        &self,
        on_line: &impl Fn(&LogLine),
        room: &impl Fn() -> Room,
    ) -> Result<Option<Gap>, Error> {
        loop {
            room().await;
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
                if line.op == LogOp::Recover && line.position > self.began_at {
                    return Some(Gap::Rewritten);
                }
                on_line(line);
                *followed = line.position;
            }
        }
        None
    }
}
