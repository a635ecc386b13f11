//! Following the log from one listing until a gap, with a task for each name of a playlist.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::{select_all, try_join_all};
use itertools::Itertools;
use parking_lot::Mutex;
use shardwright_client::{LogLine, LogOp, LogScope};
use shardwright_follower::{Follower, Gap, Ledger, Pages};
use shardwright_playlist::place::{Directory, is_playlist, playlist_of_copy};
use tokio::sync::Semaphore;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::task::JoinSet;

use crate::board::{Board, Inbox};
use crate::context::Context;
use crate::metrics::Report;
use crate::playlist::Playlist;
use crate::step::Shared;

const OLD_AT_ONCE: usize = 64;

/// Takes the names that need a task. There are no more than the inputs have playlists.
type Starter = UnboundedSender<(String, Arc<Inbox>)>;

pub struct Session {
    shared: Arc<Shared>,
    /// When it began, until its listing has ended.
    listing_since: Mutex<Option<Instant>>,
}

impl Session {
    pub async fn begin(context: Arc<Context>) -> Result<Arc<Session>> {
        let buckets = Vec::from_iter(context.options.directories().map(|it| &it.bucket).unique());
        let begin = |bucket: &String| {
            let within = context.options.directories().filter(|it| it.bucket == *bucket);
            let prefix = within.map(|it| &*it.prefix).reduce(common_start).map(String::from);
            let scope = LogScope { bucket: Some(bucket.clone()), prefix, ..LogScope::default() };
            Follower::begin(&context.quick, scope)
        };
        let followers = try_join_all(buckets.iter().copied().map(begin)).await?;
        let ledger = |input: &Directory| {
            let at = buckets.iter().position(|&it| *it == input.bucket).expect("it is followed");
            Arc::new(Ledger::following(
                &context.quick,
                input.clone(),
                followers[at].bookmark().position,
            ))
        };
        let ledgers = context.options.inputs.iter().map(ledger).collect();
        let old_places = Semaphore::new(OLD_AT_ONCE);
        let shared = Shared { context, followers, ledgers, board: Board::default(), old_places };
        Ok(Arc::new(Session {
            shared: Arc::new(shared),
            listing_since: Some(Instant::now()).into(),
        }))
    }

    fn lag(&self) -> Duration {
        self.shared.followers.iter().map(Follower::lag).fold(Duration::ZERO, Duration::max)
    }

    pub fn report(&self) -> Report {
        let Shared { context, board, .. } = &*self.shared;
        let listing = self.listing_since.lock().map_or(Duration::ZERO, |it| it.elapsed());
        Report {
            lag: self.lag().max(listing).max(board.longest_wait()),
            playlists: board.census(context.options.inputs.len(), self.shared.now()),
        }
    }

    /// Its tasks end with it.
    pub async fn run(&self) -> Result<Gap> {
        let (starter, mut names) = unbounded_channel();
        let follow = async {
            let runs =
                self.shared.followers.iter().map(|it| it.run(|line| self.hear(line, &starter)));
            select_all(runs.map(Box::pin)).await.0
        };
        let supervise = async {
            let mut tasks = JoinSet::new();
            loop {
                tokio::select! {
                    Some((name, inbox)) = names.recv() => {
                        tasks.spawn(Playlist::new(self.shared.clone(), name, inbox).run());
                    }
                    Some(ended) = tasks.join_next() => ended.expect("a playlist's task has panicked"),
                }
            }
        };
        tokio::select! {
            gap = follow => gap,
            Err(error) = self.list(&starter) => Err(error),
            never = supervise => never,
        }
    }

    /// The output is listed too, since a stream whose inputs have expired may still need its end.
    async fn list(&self, starter: &Starter) -> Result<()> {
        let Context { options, patient, .. } = &*self.shared.context;
        for directory in options.directories() {
            let mut pages = Pages::of(patient, &directory.bucket, &directory.prefix);
            while let Some(objects) = pages.next().await? {
                pages.pass_copies(&objects);
                for object in objects {
                    self.tell(&object.key[directory.prefix.len()..], starter, |_| {});
                }
            }
        }
        *self.listing_since.lock() = None;
        Ok(())
    }

    fn hear(&self, line: &LogLine, starter: &Starter) {
        let (Some(bucket), Some(key)) = (&line.bucket, &line.key) else { return };
        for (index, directory) in self.shared.context.options.directories().enumerate() {
            let name = key.strip_prefix(&directory.prefix).filter(|_| directory.bucket == *bucket);
            let Some(name) = name else { continue };
            match (index.checked_sub(1), playlist_of_copy(name)) {
                (Some(input), _) => {
                    self.shared.ledgers[input].hear(line);
                    self.tell(name, starter, |it| it.hear_of(input));
                }
                (None, None) => {
                    self.tell(name, starter, |it| it.news.lock().output = Some(line.position))
                }
                (None, Some(playlist)) if line.op == LogOp::Delete => {
                    self.shared.board.tell_deleted(playlist, name);
                }
                (None, Some(_)) => {}
            }
        }
    }

    fn tell(&self, name: &str, starter: &Starter, add: impl FnOnce(&Inbox)) {
        if is_playlist(name)
            && playlist_of_copy(name).is_none()
            && let Some(inbox) = self.shared.board.tell(name, self.lag(), add)
        {
            starter.send((name.into(), inbox)).expect("the receiver lasts as long");
        }
    }
}

fn common_start<'a>(one: &'a str, other: &'a str) -> &'a str {
    let same = one.chars().zip(other.chars()).take_while(|(one, other)| one == other);
    &one[..same.map(|it| it.0.len_utf8()).sum()]
}
