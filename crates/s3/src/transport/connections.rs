//! The open connections: which are closed to make room for new ones, and how all are closed at a
//! stop.
//!
//! At the limit a new connection is still accepted, or idle ones could lock everybody out. The
//! client that has the most connections loses some, the idle ones first (see [`crate::transport::eviction`]).
//!
//! An encoder sends nothing twice. So a front *spares* a connection that has an encoder's write under way, or a
//! request that nobody has read yet. While most are spared, so is one on which such a write may be about to arrive.
//! If no other is left, new connections wait in the kernel's queue.
//!
//! If an idle connection is closed just as a request is sent on it, the client cannot tell whether
//! the request was carried out. So at a stop every answer says `Connection: close`, which ends the
//! connections that are in use without any doubt. The server itself closes only those that have been
//! silent for [`Limits::last_request_wait`].

use std::collections::HashMap;
use std::future::poll_fn;
use std::net::IpAddr;
use std::os::fd::RawFd;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::task::Poll;
use std::time::Duration;

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use shardwright_api::Client;
use shardwright_loops::hosted;
use tokio::sync::oneshot;
use tokio::task::{self, JoinError, JoinSet};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::eviction::{Candidate, eviction_order};
use super::panics::confine;
use crate::budget::windows::Window;
use crate::encoder::backlog::Backlog;
use crate::encoder::named::Arriving;
use crate::encoder::overtaking::Runner;
use crate::limits::Limits;

/// A request with a credential has this long to finish before its connection can be taken from it. A
/// connection that has been told to make room is gone after this long in any case.
const GRACE: Duration = Duration::from_secs(1);
const GRACE_POLL: Duration = Duration::from_millis(20);
/// Choosing whom to close sorts all connections, so one in this many is chosen each time.
const BATCH_DIVISOR: usize = 64;

/// All open connections. Dropping this closes them at once.
pub struct Connections {
    limit: usize,
    last_request_wait: Duration,
    tasks: JoinSet<()>,
    /// The connections that may stay, each with the sender of its own [`CloseSignal`]. One shared
    /// signal would be a lock that every request took.
    staying: HashMap<task::Id, (Arc<Connection>, oneshot::Sender<Duration>)>,
    /// The connections that have been told to close, to make room, and have not ended yet.
    leaving: HashMap<task::Id, Arc<Connection>>,
}

/// What is known of one connection outside its own task.
pub struct Connection {
    /// The other end of the socket, which may be a proxy.
    pub peer: IpAddr,
    pub backlog: Backlog,
    pub window: Window,
    /// Its latest request, while that is an encoder's write.
    pub runner: Mutex<std::sync::Weak<Runner>>,
    /// What its latest request may have to wait for, if that is a playlist whose body is unread.
    pub arriving: Mutex<Option<Box<Arriving>>>,
    /// The client that a trusted proxy has named, for the latest request.
    proxied: Mutex<Option<IpAddr>>,
    opened_at: Instant,
    /// When it last moved a byte, counted from `opened_at`.
    active_us: AtomicU64,
    /// Who sent its latest request, and when that was first authenticated.
    latest: Mutex<(Client, Option<Instant>)>,
    phase: AtomicU8,
    task: OnceLock<task::Id>,
    waker: AtomicWaker,
    is_evicted: AtomicBool,
    /// Its socket, if bytes that lie unread there spare it.
    watched: OnceLock<RawFd>,
    has_encoders_write: AtomicBool,
    /// It has had an encoder's write, and none that was refused as a stranger's.
    is_encoders: AtomicBool,
}

#[derive(Clone, Copy)]
enum Phase {
    /// Its first request is about to arrive.
    New,
    /// A request is under way.
    Busy,
    /// The last of the answer is in the connection's buffers.
    Answered,
    Idle,
}

/// Tells a connection to close once it has no request under way.
pub struct CloseSignal {
    receiver: Option<oneshot::Receiver<Duration>>,
    /// How long it must first be silent. That is no time if it must make room, and the sender is dropped.
    silence: Duration,
}

impl Connections {
    pub fn new(limits: Limits) -> Connections {
        Connections {
            limit: limits.connections,
            last_request_wait: limits.last_request_wait,
            tasks: JoinSet::new(),
            staying: HashMap::new(),
            leaving: HashMap::new(),
        }
    }

    /// Closes connections until there are no more than the limit. The newest is never chosen.
    pub async fn enforce_limit(&mut self) {
        while self.are_too_many() {
            let leaving = self.leaving.values().filter(|one| !one.is_spared()).count();
            if leaving <= self.limit / BATCH_DIVISOR / 2 {
                self.signal_close(1 + self.limit / BATCH_DIVISOR);
            }
            self.leaving.values().filter(|one| !one.has_grace()).for_each(|one| one.evict());
            if let Ok(Some(ended)) = timeout(GRACE_POLL, self.tasks.join_next_with_id()).await {
                self.forget(ended);
            }
        }
    }

    /// Whether there are more connections than the limit.
    pub fn are_too_many(&mut self) -> bool {
        while let Some(ended) = self.tasks.try_join_next_with_id() {
            self.forget(ended);
        }
        self.tasks.len() > self.limit
    }

    /// How many more connections the limit allows.
    pub fn room(&self) -> usize {
        self.limit.saturating_sub(self.tasks.len())
    }

    fn signal_close(&mut self, count: usize) {
        let staying = self.staying.values().map(|(connection, _)| connection);
        let newest = staying.clone().map(|connection| connection.opened_at).max();
        let (spared, mut others): (Vec<_>, Vec<_>) = staying.partition(|one| one.is_spared());
        // Encoders have most of the connections, and would lose the writes that are about to arrive.
        if spared.len() > others.len() {
            others.retain(|one| !one.may_await_encoder());
        }
        let older = others.into_iter().filter(|one| Some(one.opened_at) != newest);
        let candidates = older.filter_map(|one| one.candidate(one.client(), 1)).collect();
        let mut chosen = Vec::new();
        for Candidate { item: connection, .. } in eviction_order(candidates).into_iter().take(count)
        {
            let id = *connection.task.get().expect("it is set when it is opened");
            self.staying.remove(&id);
            chosen.push(Arc::downgrade(&connection));
            self.leaving.insert(id, connection);
        }
        if chosen.is_empty() {
            return;
        }
        // Whatever these connections do from now on, their grace ends.
        tokio::spawn(async move {
            sleep(GRACE).await;
            chosen.iter().filter_map(Weak::upgrade).for_each(|connection| connection.evict());
        });
    }

    fn forget(&mut self, ended: Result<(task::Id, ()), JoinError>) {
        let id = ended.map_or_else(|error| error.id(), |(id, ())| id);
        self.staying.remove(&id);
        self.leaving.remove(&id);
    }

    pub fn open<F>(
        &mut self,
        peer: IpAddr,
        serve_connection: impl FnOnce(Arc<Connection>, CloseSignal) -> F,
    ) where
        F: Future<Output = ()> + Send + 'static,
    {
        let opened_at = Instant::now();
        let connection = Arc::new(Connection {
            peer,
            backlog: Backlog::default(),
            window: Window::default(),
            runner: Mutex::default(),
            arriving: Mutex::default(),
            proxied: Mutex::new(None),
            opened_at,
            active_us: AtomicU64::new(0),
            latest: Mutex::new((Client::anonymous(peer), None)),
            phase: AtomicU8::new(Phase::New as u8),
            task: OnceLock::new(),
            waker: AtomicWaker::new(),
            is_evicted: AtomicBool::new(false),
            watched: OnceLock::new(),
            has_encoders_write: AtomicBool::new(false),
            is_encoders: AtomicBool::new(false),
        });
        let (sender, receiver) = oneshot::channel();
        let signal = CloseSignal { receiver: Some(receiver), silence: Duration::ZERO };
        let served = connection.clone().until_evicted(serve_connection(connection.clone(), signal));
        let task = self.tasks.spawn(hosted(confine(served)));
        let id = *connection.task.get_or_init(|| task.id());
        self.staying.insert(id, (connection, sender));
    }

    /// Closes all connections gracefully, and returns when the last has ended.
    pub async fn close(mut self) {
        self.signal_stop();
        while self.tasks.join_next().await.is_some() {}
    }

    /// The same, but it returns as soon as the limit allows another.
    pub async fn close_for_room(&mut self) {
        self.signal_stop();
        while self.room() == 0 && self.tasks.join_next().await.is_some() {}
    }

    fn signal_stop(&mut self) {
        self.staying.drain().for_each(|(_, (_, signal))| _ = signal.send(self.last_request_wait));
    }
}

impl Connection {
    pub fn client(&self) -> Client {
        self.latest.lock().0
    }

    /// Where its latest request came from, behind any trusted proxies.
    pub fn client_address(&self) -> IpAddr {
        self.proxied.lock().unwrap_or(self.peer)
    }

    /// The client's address, unless the client is behind a proxy.
    pub fn direct_address(&self) -> Option<IpAddr> {
        self.proxied.lock().is_none().then_some(self.peer)
    }

    /// From now on the connection counts against this address, which a trusted proxy has named. A
    /// proxy reuses its connections, so a new client does not inherit the last one's credential.
    pub fn attribute_to_address(&self, address: IpAddr) {
        *self.proxied.lock() = Some(address);
        self.latest.lock().0 = Client::anonymous(address);
    }

    /// From now on, the connection and what its request reserves count against this credential.
    pub fn attribute(&self, credential: Option<&str>, url_signature: Option<&str>) {
        let mut latest = self.latest.lock();
        // A waiting read is authenticated again at each wake-up, which must not renew its grace.
        *latest = (latest.0.with(credential, url_signature), latest.1.or(Some(Instant::now())));
    }

    pub fn note_activity(&self) {
        self.active_us.store(self.opened_at.elapsed().as_micros() as u64, Ordering::Relaxed);
    }

    pub fn note_request(&self) {
        self.latest.lock().1 = None;
        self.phase.store(Phase::Busy as u8, Ordering::Relaxed);
    }

    pub fn note_answered(&self) {
        self.phase.store(Phase::Answered as u8, Ordering::Relaxed);
    }

    /// Notes that the kernel has all that was written.
    pub fn note_flushed(&self) {
        if self.is_in(Phase::Answered) {
            self.phase.store(Phase::Idle as u8, Ordering::Relaxed);
        }
    }

    /// Whether its last answer has gone, and the head of no further request has been read.
    pub fn is_idle(&self) -> bool {
        self.is_in(Phase::Idle)
    }

    /// Whether no head has been read yet.
    pub(crate) fn is_unused(&self) -> bool {
        self.is_in(Phase::New)
    }

    /// Whether the next bytes may begin a request.
    pub(crate) fn is_between_requests(&self) -> bool {
        !self.is_in(Phase::Busy)
    }

    fn active_at(&self) -> Instant {
        self.opened_at + Duration::from_micros(self.active_us.load(Ordering::Relaxed))
    }

    fn is_in(&self, phase: Phase) -> bool {
        self.phase.load(Ordering::Relaxed) == phase as u8
    }

    /// The connection as a candidate for eviction that would free `amount`, unless it is evicted
    /// already.
    pub fn candidate(
        self: &Arc<Self>,
        client: Client,
        amount: usize,
    ) -> Option<Candidate<Arc<Self>>> {
        let (active_at, is_idle) = (self.active_at(), self.is_idle());
        let is_evicted = self.is_evicted.load(Ordering::Relaxed);
        (!is_evicted).then(|| Candidate { client, amount, active_at, is_idle, item: self.clone() })
    }

    /// Closes the connection as soon as it is not spared, and abandons its request.
    pub fn evict(&self) {
        if !self.is_evicted.swap(true, Ordering::Relaxed) {
            tracing::debug!(client = %self.client_address(), "closed a connection to make room for others");
            self.waker.wake();
        }
    }

    /// Runs the connection's task. That itself sees whether it is spared, so it is never caught between reading
    /// a request and noting what kind it is.
    fn until_evicted(self: Arc<Self>, work: impl Future<Output = ()>) -> impl Future<Output = ()> {
        let mut work = Box::pin(work);
        poll_fn(move |cx| {
            self.waker.register(cx.waker());
            let must_end = || self.is_evicted.load(Ordering::Relaxed) && !self.is_spared();
            let has_ended = must_end() || work.as_mut().poll(cx).is_ready() || must_end();
            if has_ended { Poll::Ready(()) } else { Poll::Pending }
        })
    }

    /// From now on it is spared while a request lies unread in this socket, which is its own.
    pub fn spare_while_unread(&self, socket: RawFd) {
        self.watched.get_or_init(|| socket);
    }

    /// That socket.
    pub fn watched(&self) -> Option<RawFd> {
        self.watched.get().copied()
    }

    pub fn note_encoders_write(&self, is_under_way: bool) {
        self.has_encoders_write.store(is_under_way, Ordering::Relaxed);
        self.is_encoders.fetch_or(is_under_way, Ordering::Relaxed);
    }

    pub fn note_stranger(&self) {
        self.has_encoders_write.store(false, Ordering::Relaxed);
        self.is_encoders.store(false, Ordering::Relaxed);
    }

    /// A new one may be in its handshake, or be being challenged for its token.
    fn may_await_encoder(&self) -> bool {
        self.is_encoders.load(Ordering::Relaxed) || self.opened_at.elapsed() < GRACE
    }

    fn is_spared(&self) -> bool {
        self.has_encoders_write.load(Ordering::Relaxed) || self.has_unread_request()
    }

    fn has_unread_request(&self) -> bool {
        let has_bytes = |&socket| shardwright_sys::has_unread_bytes(socket);
        (self.is_unused() || self.is_idle()) && self.watched.get().is_some_and(has_bytes)
    }

    fn has_grace(&self) -> bool {
        let (client, began_at) = *self.latest.lock();
        !client.is_anonymous() && began_at.is_some_and(|at| at.elapsed() < GRACE)
    }
}

impl CloseSignal {
    /// Waits until the connection is told to close. Later calls return at once.
    pub async fn wait(&mut self) {
        if let Some(receiver) = &mut self.receiver {
            self.silence = receiver.await.unwrap_or_default();
            self.receiver = None;
        }
    }

    /// Waits until the connection should take no further request.
    pub(crate) async fn wait_until_due(&mut self, connection: &Connection) {
        self.wait().await;
        while connection.active_at().elapsed() < self.silence {
            Box::pin(sleep_until(connection.active_at() + self.silence)).await;
        }
        // The runtime may not have reported those bytes yet.
        while connection.has_unread_request() {
            task::yield_now().await;
        }
    }
}
