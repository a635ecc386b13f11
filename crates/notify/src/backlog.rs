//! The events that have been read, and that their receiver has not accepted.
//!
//! A key's events are all in one lane. They leave it only once they have been accepted.

use std::collections::{HashSet, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::pin::pin;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use bytes::Bytes;
use parking_lot::Mutex;
use shardwright_follower::Bookmark;
use tokio::sync::Notify;

/// The rest wait in the log. This many take some 15 MB.
const MOST_EVENTS: usize = 20_000;

struct Waiting {
    /// The hash of its bucket and its key.
    subject: u64,
    was_refused: bool,
    /// A follower that goes on from there reads this event first.
    before: Option<Bookmark>,
    record: Bytes,
}

#[derive(Default)]
struct Lane {
    events: Mutex<VecDeque<Waiting>>,
    added: Notify,
}

pub struct Backlog {
    lanes: Vec<Lane>,
    hasher: RandomState,
    count: AtomicUsize,
    removed: Notify,
}

impl Backlog {
    pub fn new(lanes: usize) -> Backlog {
        let lanes = (0..lanes).map(|_| Lane::default()).collect();
        Backlog { lanes, hasher: RandomState::new(), count: 0.into(), removed: Notify::new() }
    }

    pub fn count(&self) -> usize {
        self.count.load(SeqCst)
    }

    pub fn add(&self, bucket_and_key: (&str, &str), before: Option<Bookmark>, record: Bytes) {
        let subject = self.hasher.hash_one(bucket_and_key);
        let lane = &self.lanes[subject as usize % self.lanes.len()];
        self.count.fetch_add(1, SeqCst);
        lane.events.lock().push_back(Waiting { subject, was_refused: false, before, record });
        lane.added.notify_one();
    }

    /// Waits until a lane has any records, and returns the first of them.
    pub async fn first(&self, lane: usize, most: usize) -> Vec<Bytes> {
        let Lane { events, added } = &self.lanes[lane];
        loop {
            let first = Vec::from_iter(events.lock().iter().take(most).map(|it| it.record.clone()));
            if !first.is_empty() {
                return first;
            }
            added.notified().await;
        }
    }

    pub fn remove(&self, lane: usize, count: usize) {
        self.lanes[lane].events.lock().drain(..count);
        self.count.fetch_sub(count, SeqCst);
        self.removed.notify_waiters();
    }

    /// Lets the events of all other keys pass those of a lane's first.
    pub fn defer(&self, lane: usize) {
        let mut events = self.lanes[lane].events.lock();
        let Some(front) = events.front_mut() else { return };
        front.was_refused = true;
        let first = front.subject;
        events.make_contiguous().sort_by_key(|it| it.subject == first);
        put_refused_last(&mut events);
    }

    /// Waits until a lane begins with an event that has not been refused.
    pub async fn until_untried(&self, lane: usize) {
        let Lane { events, added } = &self.lanes[lane];
        while put_refused_last(&mut events.lock()) == 0 {
            added.notified().await;
        }
    }

    /// The bookmark before the oldest event that is from the log.
    pub fn oldest(&self) -> Option<Bookmark> {
        let position = |it: &Bookmark| it.position;
        let oldest =
            |lane: &Lane| lane.events.lock().iter().filter_map(|it| it.before).min_by_key(position);
        self.lanes.iter().filter_map(oldest).min_by_key(position)
    }

    pub async fn room(&self) {
        self.fewer_than(MOST_EVENTS).await;
    }

    pub async fn emptied(&self) {
        self.fewer_than(1).await;
    }

    async fn fewer_than(&self, limit: usize) {
        while self.count() >= limit {
            let mut removed = pin!(self.removed.notified());
            removed.as_mut().enable();
            if self.count() >= limit {
                removed.await;
            }
        }
    }
}

/// Moves the events of refused keys behind the others, and returns how many those are.
fn put_refused_last(events: &mut VecDeque<Waiting>) -> usize {
    let refused =
        HashSet::<u64>::from_iter(events.iter().filter(|it| it.was_refused).map(|it| it.subject));
    events.make_contiguous().sort_by_key(|it| refused.contains(&it.subject));
    events.partition_point(|it| !refused.contains(&it.subject))
}
