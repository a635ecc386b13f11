//! Where each playlist's task hears of changes, and tells the others how it stands.
//!
//! The renditions of one multivariant playlist must give the same content the same discontinuity number, or a
//! player cannot match audio to video. So they are *siblings*, and choose their input together.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::iter;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_client::Position;
use tokio::sync::Notify;
use tokio::time::Instant;

/// A sibling whose discontinuity number leads by more is not caught up with, since each step takes a line.
const MOST_LEAD: u64 = 10_000;

/// What the log has said of one name since its task last looked.
#[derive(Default)]
pub struct News {
    pub inputs: BTreeSet<usize>,
    /// The last write to the output.
    pub output: Option<Position>,
    pub deleted_copies: Vec<String>,
    pub heard_at: Option<Instant>,
}

#[derive(Default)]
pub struct Inbox {
    pub news: Mutex<News>,
    /// When the news that the task is working on was heard.
    pub busy_since: Mutex<Option<Instant>>,
    /// When it took that news, by the follower's watch, unless it is idle.
    pub looked_at: Mutex<Option<Duration>>,
    pub bell: Notify,
}

/// How a playlist stands. Its times are those of the follower's watch.
#[derive(Clone, Default)]
pub struct Status {
    /// Until when each input counts as live.
    pub live_until: Vec<Duration>,
    pub head: Option<Head>,
    pub run: Option<Run>,
}

/// The stretch of the log in which an encoder is known to have written one run of one rendition.
#[derive(Clone)]
pub struct Run {
    pub began: Position,
    pub reached: Position,
    /// If it has only one segment: from when that was stored, for a target duration, in seconds since 1970.
    pub first_s: Option<Range<i64>>,
    /// It has passed over a sibling's run. That sibling's next is then taken for this one, however late it
    /// comes, or renditions that always begin far apart would pass each other for ever.
    pub has_overtaken: bool,
}

impl Run {
    /// An encoder has one run at a time, and its renditions take turns. So two stretches of one run overlap,
    /// except that one rendition's first segment is stored just before another's.
    pub fn precedes(&self, other: &Run) -> bool {
        let begin_together = (self.first_s.as_ref().zip(other.first_s.as_ref()))
            .is_some_and(|(ours, theirs)| theirs.start < ours.end.max(ours.start + 2));
        self.reached < other.began && !begin_together
    }
}

/// The end of what has been published.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Head {
    pub input: Option<usize>,
    /// The discontinuity number.
    pub period: u64,
    pub sequence: u64,
    pub part: Option<usize>,
    pub has_ended: bool,
}

/// What a playlist and its siblings have come to.
pub struct Choice {
    /// The input of the sibling that is furthest on.
    pub incumbent: Option<usize>,
    /// The input that keeps the most siblings up, and of those the incumbent.
    pub best: usize,
    /// The highest discontinuity number.
    pub period: u64,
    /// Whether all siblings that have that number have it from the incumbent.
    pub is_agreed: bool,
    /// The run that has that number, where it has got furthest.
    pub run: Option<Run>,
}

#[derive(Default)]
struct Entry {
    inbox: Option<Arc<Inbox>>,
    status: Status,
    siblings: BTreeSet<String>,
}

impl Entry {
    /// A task that is held up has not seen what has come since, so it is judged as of then.
    fn is_live(&self, input: usize, now: Duration) -> bool {
        let then = self.inbox.as_ref().and_then(|it| *it.looked_at.lock()).unwrap_or(now);
        self.status.live_until.get(input).is_some_and(|&until| then < until)
    }
}

#[derive(Default)]
pub struct Board(Mutex<HashMap<String, Entry>>);

impl Board {
    /// Adds to a name's news. If the name has no task, it returns the inbox for a new one.
    pub fn tell(&self, name: &str, add: impl FnOnce(&mut News)) -> Option<Arc<Inbox>> {
        let mut entries = self.0.lock();
        let entry = entries.entry(name.into()).or_default();
        let is_new = entry.inbox.is_none();
        let inbox = entry.inbox.get_or_insert_default();
        let mut news = inbox.news.lock();
        add(&mut news);
        news.heard_at.get_or_insert_with(Instant::now);
        inbox.bell.notify_one();
        is_new.then(|| inbox.clone())
    }

    pub fn tell_deleted(&self, name: &str, copy: &str) {
        if let Some(inbox) = self.0.lock().get(name).and_then(|it| it.inbox.as_ref()) {
            inbox.news.lock().deleted_copies.push(copy.into());
            inbox.bell.notify_one();
        }
    }

    /// Forgets a name that holds nothing anywhere, unless there is news of it. Returns whether it did.
    pub fn retire(&self, name: &str, inbox: &Inbox) -> bool {
        let mut entries = self.0.lock();
        let is_quiet = inbox.news.lock().heard_at.is_none();
        if is_quiet
            && let Some(Entry { siblings, .. }) = entries.remove(name)
            && !siblings.is_empty()
        {
            entries.insert(name.into(), Entry { siblings, ..Entry::default() });
        }
        is_quiet
    }

    pub fn relate(&self, names: &BTreeSet<String>) {
        let mut entries = self.0.lock();
        for name in names {
            let others = names.iter().filter(|&it| it != name).cloned();
            entries.entry(name.clone()).or_default().siblings.extend(others);
        }
    }

    /// Wakes the siblings if this one has changed its input or its discontinuity number.
    pub fn post(&self, name: &str, status: Status) {
        let mut entries = self.0.lock();
        let entry = entries.entry(name.into()).or_default();
        let place = |status: &Status| status.head.map(|it| (it.input, it.period));
        let has_moved = place(&entry.status) != place(&status);
        entry.status = status;
        for sibling in entries[name].siblings.iter().filter(|_| has_moved) {
            let inbox = entries.get(sibling).and_then(|it| it.inbox.as_ref());
            inbox.inspect(|it| it.bell.notify_one());
        }
    }

    pub fn head(&self, name: &str) -> Option<Head> {
        self.0.lock().get(name)?.status.head
    }

    pub fn choose(&self, name: &str, inputs: usize, now: Duration) -> Choice {
        let entries = self.0.lock();
        let names = iter::once(name).chain(entries[name].siblings.iter().map(String::as_str));
        let all = names.filter_map(|it| entries.get(it));
        let running =
            Vec::from_iter(all.filter(|it| it.status.head.is_none_or(|it| !it.has_ended)));
        let most = entries[name].status.head.map_or(u64::MAX, |it| it.period + MOST_LEAD);
        let heads = running.iter().filter_map(|it| it.status.head).filter(|it| it.period <= most);
        let period = heads.clone().map(|it| it.period).max().unwrap_or_default();
        let furthest =
            BTreeSet::from_iter(heads.filter(|it| it.period == period).map(|it| it.input));
        let incumbent = furthest.iter().flatten().next().copied();
        let score = |input| running.iter().filter(|it| it.is_live(input, now)).count();
        let best = (0..inputs).max_by_key(|&it| (score(it), Some(it) == incumbent, Reverse(it)));
        let leaders =
            running.iter().filter(|it| it.status.head.is_some_and(|it| it.period == period));
        let run = leaders.filter_map(|it| it.status.run.clone()).max_by_key(|it| it.reached);
        let is_agreed = furthest.len() <= 1;
        Choice { incumbent, best: best.unwrap_or_default(), period, is_agreed, run }
    }

    /// How long the oldest news has waited.
    pub fn longest_wait(&self) -> Duration {
        let entries = self.0.lock();
        let inboxes = entries.values().filter_map(|it| it.inbox.as_ref());
        let times = inboxes.flat_map(|it| {
            let heard_at = it.news.lock().heard_at;
            [heard_at, *it.busy_since.lock()]
        });
        times.flatten().min().map_or(Duration::ZERO, |it| it.elapsed())
    }

    /// For each input, how many running playlists it keeps up, and how many it does not.
    pub fn census(&self, inputs: usize, now: Duration) -> Vec<[i64; 2]> {
        let mut counts = vec![[0, 0]; inputs];
        for Entry { status, .. } in self.0.lock().values() {
            if status.head.is_some_and(|it| !it.has_ended) {
                for (count, &until) in counts.iter_mut().zip(&status.live_until) {
                    count[usize::from(until <= now)] += 1;
                }
            }
        }
        counts
    }
}
