//! `record`: following the log, with a task for each playlist.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use prometheus::IntCounter;
use prometheus::core::Collector;
use prometheus::proto::MetricFamily;
use shardwright_client::{Client, Config, LogLine, LogScope, Position};
use shardwright_follower::{
    Follower, Gap, Ledger, Names, Pages, QUICK_TIMEOUT, Shown, Turn, Warnings, is_conflict,
    require_bucket,
};
use shardwright_playlist::place::Directory;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::sync::{Notify, Semaphore};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tracing::{info, warn};

use crate::pages::{PageName, ROOT, turn_key};
use crate::sweeper::Sweeper;
use crate::track::{Context, Outcome, Track};

const NAMES: Names = Names("record");
const RETRY_DELAYS: (Duration, Duration) = (Duration::from_millis(20), Duration::from_secs(2));
const READERS_AT_ONCE: usize = 256;
/// A playlist takes many times its size while it is worked on, so longer ones than the first share the second.
const LONG_BYTES: (u64, u64) = (128 << 10, 16 << 20);
const SWEEPERS_AT_ONCE: usize = 8;
/// Of the playlists that only the listing has named. Those that are being written do not wait for them.
const OLD_AT_ONCE: usize = 32;

type Starter = UnboundedSender<(Track, Arc<Notify>)>;

/// One copy of the command `record`, at work or standing by.
pub struct Recorder {
    context: Arc<Context>,
    session: Shown<Session>,
    gaps: IntCounter,
}

/// It lasts from one listing until a gap in the log.
struct Session {
    context: Arc<Context>,
    follower: Follower,
    ledger: Arc<Ledger>,
    inboxes: Mutex<HashMap<String, Inbox>>,
    /// Until the listing has ended, a playlist may have had versions that nobody has heard of.
    is_listing: AtomicBool,
    old_places: Semaphore,
}

#[derive(Clone, Default)]
struct Inbox {
    bell: Arc<Notify>,
    /// The position of the playlist's last line, if one has come, and its size.
    position: Position,
    size: u64,
    /// The first version that its task has yet to deal with was written after this.
    written_after: Option<Instant>,
    /// Its task has not yet read what was there before the session.
    is_from_listing: bool,
}

impl Recorder {
    /// It sends nothing.
    pub fn new(directory: Directory, endpoints: &[String], config: &Config) -> Result<Recorder> {
        let context = Context {
            client: Client::new(endpoints, &config.clone().with_timeout(QUICK_TIMEOUT))?
                .routing_by_key(),
            directory,
            warnings: Warnings::default(),
            readers: Semaphore::new(READERS_AT_ONCE),
            long_playlists: Semaphore::new(LONG_BYTES.1 as usize),
            sweepers: Semaphore::new(SWEEPERS_AT_ONCE),
            failures: NAMES.counter("failures_total", "Attempts at a playlist that failed."),
            segments: NAMES.counter("segments_total", "Segments that have been recorded."),
            refused_playlists: NAMES
                .counter("refused_playlists_total", "Playlists that cannot be recorded."),
            unseen_spans: NAMES
                .counter("unseen_spans_total", "Times that segments left a playlist unrecorded."),
        };
        Ok(Recorder { context: Arc::new(context), session: Shown::default(), gaps: NAMES.gaps() })
    }

    /// Works or stands by until `stop`, through any outage. It fails only when an operator has to act.
    pub async fn run(&self, stop: impl Future<Output = ()>) -> Result<()> {
        let Context { client, directory: Directory { bucket, prefix }, warnings, .. } =
            &*self.context;
        let mut stop = pin!(stop);
        tokio::select! {
            found = warnings.persist(|| require_bucket(client, bucket)) => found?,
            () = &mut stop => return Ok(()),
        }
        Turn::new(client, bucket, &turn_key(prefix)).work(|| self.work(), stop).await
    }

    /// Its metrics.
    pub fn metrics(&self) -> Vec<MetricFamily> {
        let Context { segments, refused_playlists, unseen_spans, failures, .. } = &*self.context;
        let session = self.session.get();
        let mut all = NAMES.active(session.is_some());
        all.extend(session.and_then(|it| it.lag()).into_iter().flat_map(|it| NAMES.lag(it)));
        let counters = [segments, refused_playlists, unseen_spans, failures, &self.gaps];
        all.extend(counters.iter().flat_map(|it| it.collect()));
        all
    }

    /// It returns only with an error.
    async fn work(&self) -> Result<()> {
        let Context { client, directory, warnings, .. } = &*self.context;
        info!("recording {directory}");
        let session = async || {
            let (bucket, prefix) = (Some(directory.bucket.clone()), Some(directory.prefix.clone()));
            let scope = LogScope { bucket, prefix, ..LogScope::default() };
            let follower = Follower::begin(client, scope).await?;
            let session = Arc::new(Session {
                context: self.context.clone(),
                ledger: Ledger::following(client, directory.clone(), follower.bookmark().position)
                    .into(),
                follower,
                inboxes: Mutex::default(),
                is_listing: true.into(),
                old_places: Semaphore::new(OLD_AT_ONCE),
            });
            self.session.during(&session, session.clone().run()).await
        };
        loop {
            warnings.persist(session).await?;
            self.gaps.inc();
            warn!("reading every playlist again; segments that they no longer list are missed");
        }
    }
}

impl Session {
    /// Any line that is still to come is of a later write.
    fn complete_as_of(&self) -> Instant {
        let now = Instant::now();
        now.checked_sub(self.follower.lag()).unwrap_or(now)
    }

    /// It is unknown until each playlist of the listing has been read.
    fn lag(&self) -> Option<Duration> {
        let (mut lag, is_listing) = (self.follower.lag(), self.is_listing.load(SeqCst));
        for inbox in self.inboxes.lock().values() {
            if inbox.is_from_listing {
                return None;
            }
            lag = lag.max(inbox.written_after.map_or(Duration::ZERO, |it| it.elapsed()));
        }
        (!is_listing).then_some(lag)
    }

    async fn run(self: Arc<Session>) -> Result<Gap> {
        let (starter, mut tracks) = unbounded_channel();
        let hear = |line: &LogLine| {
            self.ledger.hear(line);
            let version = (line.position, line.size.unwrap_or_default());
            line.key.iter().for_each(|key| self.tell(key, version, &starter));
        };
        let supervise = async {
            let mut tasks = JoinSet::new();
            loop {
                tokio::select! {
                    Some((track, bell)) = tracks.recv() => drop(tasks.spawn(self.clone().keep(track, bell))),
                    Some(ended) = tasks.join_next() => ended.expect("a playlist's task has panicked"),
                }
            }
        };
        tokio::select! {
            gap = self.follower.run(hear) => gap,
            Err(error) = self.list(&starter) => Err(error),
            never = supervise => never,
        }
    }

    /// The records are listed too, since those of deleted playlists must be swept.
    async fn list(&self, starter: &Starter) -> Result<()> {
        let Context { client, directory, .. } = &*self.context;
        for prefix in [directory.prefix.clone(), format!("{ROOT}{}", directory.prefix)] {
            let (mut pages, mut last) =
                (Pages::of(client, &directory.bucket, &prefix), String::new());
            while let Some(objects) = pages.next().await? {
                pages.pass_copies(&objects);
                for object in &objects {
                    let key = PageName::parse(&object.key).map_or(&*object.key, |it| it.0);
                    if key != last && !self.inboxes.lock().contains_key(key) {
                        self.tell(key, (0, object.size), starter);
                        last = key.into();
                    }
                }
            }
        }
        self.is_listing.store(false, SeqCst);
        Ok(())
    }

    fn tell(&self, key: &str, (position, size): (Position, u64), starter: &Starter) {
        if key.ends_with(".m3u8")
            && key.starts_with(&self.context.directory.prefix)
            && !key.starts_with(ROOT)
        {
            let mut inboxes = self.inboxes.lock();
            let inbox = inboxes.entry(key.into()).or_insert_with(|| {
                let inbox =
                    Inbox { is_from_listing: self.is_listing.load(SeqCst), ..Inbox::default() };
                let absent_at = position.checked_sub(1).filter(|_| !inbox.is_from_listing);
                let track = Track::new(self.context.clone(), &self.ledger, key.into(), absent_at);
                assert!(
                    starter.send((track, inbox.bell.clone())).is_ok(),
                    "the receiver lasts as long"
                );
                inbox
            });
            inbox.written_after.get_or_insert_with(|| self.complete_as_of());
            (inbox.position, inbox.size) = (inbox.position, inbox.size).max((position, size));
            inbox.bell.notify_one();
        }
    }

    /// One playlist's task. It ends once there is neither a record nor anything to record.
    async fn keep(self: Arc<Session>, track: Track, bell: Arc<Notify>) {
        let (source, sweep_bell) = (track.source.clone(), track.sweep_bell.clone());
        tokio::select! {
            () = self.record(track, &bell) => {}
            never = Sweeper::new(&self.context, &source).run(&sweep_bell, &bell) => never,
        }
    }

    async fn record(&self, mut track: Track, bell: &Notify) {
        let (key, mut delay) = (track.source.key.clone(), RETRY_DELAYS.0);
        loop {
            let mut place = None;
            while place.is_none() && self.inboxes.lock()[&key].position == 0 {
                tokio::select! {
                    biased;
                    () = bell.notified() => {}
                    given = self.old_places.acquire() => place = Some(given),
                }
            }
            let (began_at, Inbox { position, size, .. }) =
                (self.complete_as_of(), self.inboxes.lock()[&key].clone());
            let mut room = None;
            if size > LONG_BYTES.0 {
                let bytes = size.min(LONG_BYTES.1 / 2) as u32;
                room = Some(self.context.long_playlists.acquire_many(bytes).await);
            }
            let outcome = track.step(position > 0).await;
            drop((place, room));
            let pause = match outcome {
                Ok(outcome) => {
                    let mut inboxes = self.inboxes.lock();
                    let inbox = inboxes.get_mut(&key).expect("only this task removes it");
                    inbox.is_from_listing = false;
                    let has_news = inbox.position > position;
                    inbox.written_after = inbox
                        .written_after
                        .filter(|_| matches!(outcome, Outcome::Waiting | Outcome::Behind))
                        .or(has_news.then_some(began_at));
                    match outcome {
                        Outcome::Empty if !has_news => return drop(inboxes.remove(&key)),
                        Outcome::Waiting => delay,
                        Outcome::Behind => Duration::ZERO,
                        _ => Duration::MAX,
                    }
                }
                Err(error) => {
                    if !is_conflict(&error) {
                        self.context.failures.inc();
                        self.context.warnings.retrying(&error);
                    }
                    sleep(delay).await;
                    Duration::ZERO
                }
            };
            delay =
                if pause == Duration::MAX { RETRY_DELAYS.0 } else { RETRY_DELAYS.1.min(2 * delay) };
            let _ = timeout(pause, bell.notified()).await;
        }
    }
}
