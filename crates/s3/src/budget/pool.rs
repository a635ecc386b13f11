//! A bounded amount of memory that no client can keep from the others.
//!
//! Requests that find no room wait, and are served round robin by client. A reservation is *slow*
//! once it has waited a second for its client to send a body or to read an answer. While anyone
//! needs room, slow reservations may keep only half of the pool, and the connections of the excess
//! are closed. The other half is work in progress, which ends without any client's help.

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use s3s::S3Result;
use shardwright_api::Error;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use super::client::{Candidate, Client, Level, eviction_order};
use crate::connections::Connection;
use crate::reply::error::from_service;

const SLOW: Duration = Duration::from_secs(1);
/// How long a request waits for room. It is enough for reservations to turn slow and be evicted.
const MAX_WAIT: Duration = Duration::from_secs(3);
/// The least time between two searches for reservations to evict.
const EVICTION_PERIOD: Duration = Duration::from_millis(50);
/// A document up to this size is not counted, since every connection has larger buffers anyway.
pub const UNCOUNTED_BYTES: usize = 8 << 10;

/// A first-in, first-out queue, whose head is whoever has the lock.
type Queue = tokio::sync::Mutex<()>;

pub struct Pool {
    capacity_bytes: usize,
    /// It changes only while `state` is locked.
    used_bytes: AtomicUsize,
    state: Mutex<State>,
    /// The heads of all credentials' queues wait here.
    queue: Queue,
    freed: Notify,
}

#[derive(Default)]
struct State {
    entries: HashMap<u64, Entry>,
    next_id: u64,
    /// The queue of each group of clients. Only its head may join the queue of the wider group.
    queues: HashMap<Vec<u64>, Weak<Queue>>,
    prune_queues_at: usize,
    evicted_at: Option<Instant>,
}

struct Entry {
    client: Client,
    connection: Arc<Connection>,
    bytes: usize,
    /// When it turns slow, if it is waiting for its client.
    slow_at: Option<Instant>,
}

/// Memory that goes back to its pool when this is dropped.
pub struct Reservation {
    pool: Arc<Pool>,
    id: u64,
    client: Client,
}

impl Pool {
    pub fn new(capacity_bytes: usize) -> Arc<Pool> {
        Arc::new(Pool {
            capacity_bytes,
            used_bytes: AtomicUsize::new(0),
            state: Mutex::default(),
            queue: Queue::default(),
            freed: Notify::new(),
        })
    }

    /// An empty reservation, for the request that a connection is carrying.
    pub fn open(self: &Arc<Self>, connection: &Arc<Connection>) -> Reservation {
        let client = connection.client();
        let entry = Entry { client, connection: connection.clone(), bytes: 0, slow_at: None };
        let mut state = self.state.lock();
        let id = state.next_id;
        state.next_id += 1;
        state.entries.insert(id, entry);
        Reservation { pool: self.clone(), id, client }
    }

    pub fn used_bytes(&self) -> usize {
        self.used_bytes.load(Ordering::Relaxed)
    }

    /// Every reservation's client and size.
    pub fn usage(&self) -> Vec<(Client, usize)> {
        self.state.lock().entries.values().map(|entry| (entry.client, entry.bytes)).collect()
    }

    /// Closes the connections of slow reservations, until the rest take half of the pool at most.
    pub fn evict(&self) {
        let now = Instant::now();
        let mut state = self.state.lock();
        if state.evicted_at.is_some_and(|at| now < at + EVICTION_PERIOD) {
            return;
        }
        state.evicted_at = Some(now);
        let is_slow = |entry: &&Entry| entry.slow_at.is_some_and(|at| at <= now);
        let slow = state.entries.values().filter(is_slow);
        let slow = slow.filter_map(|entry| entry.connection.candidate(entry.client, entry.bytes));
        let slow: Vec<_> = slow.collect();
        drop(state);

        let mut slow_bytes: usize = slow.iter().map(|candidate| candidate.amount).sum();
        if slow_bytes <= self.capacity_bytes / 2 {
            return;
        }
        for Candidate { amount, item: connection, .. } in eviction_order(slow) {
            connection.evict();
            slow_bytes -= amount;
            if slow_bytes <= self.capacity_bytes / 2 {
                return;
            }
        }
    }

    fn queue_of(&self, group: &[u64]) -> Arc<Queue> {
        let mut state = self.state.lock();
        if let Some(queue) = state.queues.get(group).and_then(Weak::upgrade) {
            return queue;
        }
        if state.queues.len() >= state.prune_queues_at {
            state.queues.retain(|_, queue| queue.strong_count() > 0);
            state.prune_queues_at = 2 * state.queues.len();
        }
        let queue = Arc::default();
        state.queues.insert(group.to_vec(), Arc::downgrade(&queue));
        queue
    }
}

impl Reservation {
    /// Adds to the reservation, or answers `SlowDown` if there is no room for long.
    pub async fn grow(&self, bytes: usize) -> S3Result<()> {
        let grown = timeout(MAX_WAIT, self.grow_eventually(bytes)).await;
        grown.map_err(|_| from_service(Error::Overloaded))
    }

    /// The same for a request whose answer has begun, and which therefore cannot be refused.
    pub async fn grow_eventually(&self, bytes: usize) {
        if bytes == 0 || self.pool.queue.try_lock().is_ok() && self.try_grow(bytes) {
            return;
        }
        let mut heads = Vec::new();
        for level in Level::NARROWEST_FIRST {
            heads.push(self.pool.queue_of(self.client.group(level)).lock_owned().await);
        }
        let _head = self.pool.queue.lock().await;
        while !self.try_grow(bytes) {
            self.pool.evict();
            timeout(EVICTION_PERIOD, self.pool.freed.notified()).await.ok();
        }
    }

    fn try_grow(&self, bytes: usize) -> bool {
        self.update(|entry| {
            let fits = self.pool.used_bytes() + bytes <= self.pool.capacity_bytes;
            if fits {
                entry.bytes += bytes;
                self.pool.used_bytes.fetch_add(bytes, Ordering::Relaxed);
            }
            fits
        })
    }

    /// Records memory that is in use already, so it neither waits nor fails.
    pub fn resize(&self, bytes: usize) {
        self.update(|entry| {
            self.pool
                .used_bytes
                .store(self.pool.used_bytes() - entry.bytes + bytes, Ordering::Relaxed);
            if bytes < entry.bytes {
                self.pool.freed.notify_one();
            }
            entry.bytes = bytes;
        });
    }

    pub fn shrink(&self, bytes: usize) {
        self.resize(self.update(|entry| entry.bytes) - bytes);
    }

    /// From now on the memory is given back only if the client does its part, so it may be evicted.
    pub fn await_client(&self) {
        self.update(|entry| entry.slow_at = Some(Instant::now() + SLOW));
    }

    /// The same, when the client has been slow already.
    pub fn mark_slow(&self) {
        self.update(|entry| entry.slow_at = Some(Instant::now()));
    }

    /// The client has done its part for now.
    pub fn await_server(&self) {
        self.update(|entry| entry.slow_at = None);
    }

    /// Keeps as much as an answer takes, until its last byte has been written to the socket.
    pub fn attach(self, answer: Bytes) -> Bytes {
        if answer.len() <= UNCOUNTED_BYTES {
            return answer;
        }
        self.resize(answer.len());
        self.await_client();
        // The copy drops the spare capacity of the buffer that the answer was written into.
        Bytes::from_owner(Attached { answer: answer[..].into(), _reservation: self })
    }

    fn update<T>(&self, change: impl FnOnce(&mut Entry) -> T) -> T {
        change(self.pool.state.lock().entries.get_mut(&self.id).expect("only a drop removes it"))
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.resize(0);
        self.pool.state.lock().entries.remove(&self.id);
    }
}

struct Attached {
    answer: Box<[u8]>,
    _reservation: Reservation,
}

impl AsRef<[u8]> for Attached {
    fn as_ref(&self) -> &[u8] {
        &self.answer
    }
}
