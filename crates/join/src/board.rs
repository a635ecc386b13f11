//! Where each playlist's task hears of changes, and tells the others how it stands.
//!
//! The renditions of one multivariant playlist must give the same content the same discontinuity number, or a
//! player cannot match audio to video. So they are *siblings*, and choose their input together.
//! Whoever may write a directory may write all below it, so a multivariant playlist has a say only there.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_client::Position;
use shardwright_playlist::place::directory_of;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::inputs::Fetched;

/// A sibling whose discontinuity number leads by more is not caught up with, since each step takes a line.
const MOST_LEAD: u64 = 10_000;

/// When a line came, and how much earlier its write may have been.
#[derive(Clone, Copy)]
pub struct Heard {
    pub at: Instant,
    pub lag: Duration,
}

/// What the log has said of one name since its task last looked.
#[derive(Default)]
pub struct News {
    pub inputs: BTreeSet<usize>,
    /// The last write to the output.
    pub output: Option<Position>,
    pub deleted_copies: Vec<String>,
    pub heard_at: Option<Heard>,
    /// A rendition has renewed its init segments, as it does this often.
    pub renewal: Option<Duration>,
}

#[derive(Default)]
pub struct Inbox {
    pub news: Mutex<News>,
    /// When the news that the task is working on was heard.
    pub busy_since: Mutex<Option<Heard>>,
    /// When it took that news, by the follower's watch, unless it is idle.
    pub looked_at: Mutex<Option<Duration>>,
    pub bell: Notify,
    /// Rung for each write to an input.
    pub written: Notify,
    /// The versions that were read while the task was busy.
    pub backlog: Mutex<Vec<(usize, Fetched)>>,
}

impl Inbox {
    pub fn hear_of(&self, input: usize) {
        self.news.lock().inputs.insert(input);
        self.written.notify_one();
    }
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
    /// The renditions of a multivariant playlist.
    renditions: Arc<BTreeSet<String>>,
    /// The multivariant playlists that it is a rendition of, and all of theirs.
    families: BTreeMap<String, Arc<BTreeSet<String>>>,
}

impl Entry {
    /// It is among them, if it has any.
    fn siblings(&self) -> BTreeSet<&str> {
        self.families.values().flat_map(|it| it.iter()).map(String::as_str).collect()
    }

    fn wake(&self) {
        self.inbox.iter().for_each(|it| it.bell.notify_one());
    }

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
    pub fn tell(&self, name: &str, lag: Duration, add: impl FnOnce(&Inbox)) -> Option<Arc<Inbox>> {
        let mut entries = self.0.lock();
        let entry = entries.entry(name.into()).or_default();
        let is_new = entry.inbox.is_none();
        let inbox = entry.inbox.get_or_insert_default();
        add(inbox);
        inbox.news.lock().heard_at.get_or_insert(Heard { at: Instant::now(), lag });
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
        if is_quiet {
            relate(&mut entries, name, BTreeSet::new());
            if let Some(Entry { families, .. }) = entries.remove(name)
                && !families.is_empty()
            {
                entries.insert(name.into(), Entry { families, ..Entry::default() });
            }
        }
        is_quiet
    }

    /// Makes siblings of those playlists that are in or below a multivariant playlist's directory.
    pub fn relate<'a>(&self, parent: &str, playlists: impl Iterator<Item = &'a String>) {
        let own = playlists.filter(|&it| it.starts_with(directory_of(parent)) && it != parent);
        let renditions = own.cloned().collect();
        relate(&mut self.0.lock(), parent, renditions);
    }

    /// Wakes its families if this one has changed its input or its discontinuity number.
    pub fn post(&self, name: &str, status: Status) {
        let mut entries = self.0.lock();
        let entry = entries.entry(name.into()).or_default();
        let place = |status: &Status| status.head.map(|it| (it.input, it.period));
        let has_moved = place(&entry.status) != place(&status);
        entry.status = status;
        if has_moved {
            let entry = &entries[name];
            let all = entry.siblings().into_iter().chain(entry.families.keys().map(String::as_str));
            all.filter(|&it| it != name).filter_map(|it| entries.get(it)).for_each(Entry::wake);
        }
    }

    /// Has the multivariant playlists of a rendition written again.
    pub fn renew_families(&self, name: &str, interval: Duration) {
        let entries = self.0.lock();
        for parent in entries[name].families.keys().filter_map(|it| entries.get(it)) {
            parent.inbox.iter().for_each(|it| it.news.lock().renewal = Some(interval));
            parent.wake();
        }
    }

    /// The directory that a playlist's files must be in: its own, or that of a multivariant playlist above it.
    pub fn bounds(&self, name: &str) -> String {
        let entries = self.0.lock();
        let parents = entries[name].families.keys().map(|it| directory_of(it));
        parents.min_by_key(|it| it.len()).unwrap_or(directory_of(name)).into()
    }

    /// Whether a playlist is published, has not ended, and has a live input.
    pub fn is_running(&self, name: &str, now: Duration) -> bool {
        self.0.lock().get(name).is_some_and(|entry| {
            entry.status.head.is_some_and(|it| !it.has_ended)
                && (0..entry.status.live_until.len()).any(|it| entry.is_live(it, now))
        })
    }

    pub fn head(&self, name: &str) -> Option<Head> {
        self.0.lock().get(name)?.status.head
    }

    pub fn choose(&self, name: &str, inputs: usize, now: Duration) -> Choice {
        let entries = self.0.lock();
        let mut names = entries[name].siblings();
        names.insert(name);
        let all = names.into_iter().filter_map(|it| entries.get(it));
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

    /// How old the oldest write that has not been acted on may be.
    pub fn longest_wait(&self) -> Duration {
        let entries = self.0.lock();
        let inboxes = entries.values().filter_map(|it| it.inbox.as_ref());
        let times = inboxes.flat_map(|it| {
            let heard_at = it.news.lock().heard_at;
            [heard_at, *it.busy_since.lock()]
        });
        times.flatten().map(|it| it.at.elapsed() + it.lag).max().unwrap_or_default()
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

fn relate(entries: &mut HashMap<String, Entry>, parent: &str, renditions: BTreeSet<String>) {
    let Some(entry) = entries.get_mut(parent).filter(|it| *it.renditions != renditions) else {
        return;
    };
    let new = Arc::new(renditions);
    for name in std::mem::replace(&mut entry.renditions, new.clone()).union(&new) {
        let entry = entries.entry(name.clone()).or_default();
        match new.contains(name) {
            true => entry.families.insert(parent.into(), new.clone()),
            false => entry.families.remove(parent),
        };
        entry.wake();
        if entry.inbox.is_none() && entry.families.is_empty() {
            entries.remove(name);
        }
    }
}
