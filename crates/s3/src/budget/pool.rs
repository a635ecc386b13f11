//! A memory pool that no client can keep from the others.
//!
//! Requests that find no room wait, and are served round robin by client. A reservation is *slow*
//! once it has waited a second for its client to send a body or to read an answer. While anyone
//! needs room, slow reservations may keep only half of the pool, and connections are closed until
//! they do. The other half is then held by work that finishes without any client's help.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use s3s::S3Result;
use shardwright_api::Error;
use shardwright_api::fair::{Client, Permit, Semaphore, Sharing};
use tokio::time::{Instant, sleep, timeout};

use crate::reply::error::from_service;
use crate::transport::connections::Connection;
use crate::transport::eviction::{Candidate, eviction_order};

const SLOW: Duration = Duration::from_secs(1);
/// How long a request waits for room. It is enough for reservations to turn slow and be evicted.
const MAX_WAIT: Duration = Duration::from_secs(3);
/// The least time between two searches for reservations to evict.
const EVICTION_PERIOD: Duration = Duration::from_millis(50);
/// A document up to this size is not counted, since every connection has larger buffers anyway.
pub const UNCOUNTED_BYTES: usize = 8 << 10;

pub struct Pool {
    capacity_bytes: usize,
    semaphore: Arc<Semaphore>,
    state: Mutex<State>,
    /// The waiter that has this lock evicts on behalf of all.
    evictor: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct State {
    entries: HashMap<u64, Entry>,
    next_id: u64,
    evicted_at: Option<Instant>,
}

struct Entry {
    client: Client,
    connection: Arc<Connection>,
    permit: Permit,
    /// When the reservation becomes slow. It is `None` unless the request is waiting for its
    /// client.
    slow_at: Option<Instant>,
}

impl Entry {
    fn bytes(&self) -> usize {
        self.permit.bytes() as usize
    }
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
            semaphore: Semaphore::new(capacity_bytes as u64, Sharing::Turns),
            state: Mutex::default(),
            evictor: Default::default(),
        })
    }

    /// An empty reservation, for the request that a connection is carrying.
    pub fn open(self: &Arc<Self>, connection: &Arc<Connection>) -> Reservation {
        self.open_as(connection.client(), connection)
    }

    /// The same, but it counts against `client`.
    pub fn open_as(self: &Arc<Self>, client: Client, connection: &Arc<Connection>) -> Reservation {
        let permit = self.semaphore.permit(client);
        let entry = Entry { client, connection: connection.clone(), permit, slow_at: None };
        let mut state = self.state.lock();
        let id = state.next_id;
        state.next_id += 1;
        state.entries.insert(id, entry);
        Reservation { pool: self.clone(), id, client }
    }

    /// Closes the connections of slow reservations, until the rest take half of the pool at most.
    pub fn evict(&self) {
        self.evict_beyond(self.capacity_bytes / 2);
    }

    /// The same, until the rest take `kept_bytes` at most.
    pub fn evict_beyond(&self, kept_bytes: usize) {
        let now = Instant::now();
        let mut state = self.state.lock();
        if state.evicted_at.is_some_and(|at| now < at + EVICTION_PERIOD) {
            return;
        }
        state.evicted_at = Some(now);
        let is_slow = |entry: &&Entry| entry.slow_at.is_some_and(|at| at <= now);
        let slow = state.entries.values().filter(is_slow);
        let slow = slow.filter_map(|entry| entry.connection.candidate(entry.client, entry.bytes()));
        let slow: Vec<_> = slow.collect();
        drop(state);

        let mut slow_bytes: usize = slow.iter().map(|candidate| candidate.amount).sum();
        if slow_bytes <= kept_bytes {
            return;
        }
        for Candidate { amount, item: connection, .. } in eviction_order(slow) {
            connection.evict();
            slow_bytes -= amount;
            if slow_bytes <= kept_bytes {
                return;
            }
        }
    }

    async fn keep_evicting(&self) {
        let _evictor = self.evictor.lock().await;
        loop {
            self.evict();
            sleep(EVICTION_PERIOD).await;
        }
    }
}

impl Reservation {
    /// Adds to the reservation, or answers `SlowDown` if there is no room for long.
    pub async fn grow(&self, bytes: usize) -> S3Result<()> {
        let grown = timeout(MAX_WAIT, self.grow_eventually(bytes)).await;
        grown.map_err(|_| from_service(Error::Overloaded))
    }

    /// Like [`Reservation::grow`], but with no timeout, for a request whose answer has already
    /// begun.
    pub async fn grow_eventually(&self, bytes: usize) {
        let mut more = self.pool.semaphore.permit(self.client);
        tokio::select! {
            biased;
            () = more.grow(bytes as u64) => {}
            () = self.pool.keep_evicting() => {}
        }
        self.update(|entry| entry.permit.merge(more));
    }

    /// Records memory that is in use already, so it neither waits nor fails.
    pub fn resize(&self, bytes: usize) {
        self.update(|entry| entry.permit.resize(bytes as u64));
    }

    pub fn shrink(&self, bytes: usize) {
        self.resize(self.update(|entry| entry.bytes()) - bytes);
    }

    /// Notes that the request is waiting for its client. After [`SLOW`] it may be evicted.
    pub fn await_client(&self) {
        self.update(|entry| entry.slow_at = Some(Instant::now() + SLOW));
    }

    /// Like [`Reservation::await_client`], but the request may be evicted at once.
    pub fn mark_slow(&self) {
        self.update(|entry| entry.slow_at = Some(Instant::now()));
    }

    /// Notes that the request no longer waits for its client, so it cannot be evicted.
    pub fn await_server(&self) {
        self.update(|entry| entry.slow_at = None);
    }

    /// Resizes the reservation to fit an answer, and keeps it until the last byte is written to the
    /// socket.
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
