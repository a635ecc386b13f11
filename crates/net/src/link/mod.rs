//! A link is the way to one peer on one lane: a bounded queue, and the connection that sends from
//! it.
//!
//! The newest connection is the *active* one, whoever dialled it, so a peer that has restarted is
//! answered at once. An older one stops sending, but is read until the peer stops too, so switching
//! loses nothing. If both ends dial at once, each may pick the other's connection. That works, but
//! TCP's acknowledgements then need packets of their own, so the server with the lower id dials
//! once more.
//!
//! Either end may also *close* the active connection without replacing it. It sends what is queued,
//! then a close marker, and goes on reading. The other end then does the same, so closing loses
//! nothing either. A later frame finds no active connection, and causes a dial.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::Waker;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use shardwright_core::model::ids::ServerId;
use shardwright_env::Lane;
use tokio::sync::Notify;

use crate::framing::Outgoing;

/// The most bytes that all the links of a server may queue in total.
const POOL_BYTES: usize = 192 << 20;

/// A link may queue this many bytes even when that pool is used up. More than that is a backlog.
const GUARANTEED_BYTES: usize = 512 << 10;

/// An unreachable peer is redialled for this long after the last attempt to send to it. Then the
/// link forgets that it was unreachable, since that may no longer be true.
const REDIAL_FOR: Duration = Duration::from_secs(2);

fn limit_bytes(lane: Lane) -> usize {
    match lane {
        Lane::Order => 4 << 20,
        Lane::Write => 16 << 20,
        Lane::Read => 12 << 20,
        // This is large enough for small replies to be queued behind two shares of volumes.
        Lane::Background => 24 << 20,
    }
}

/// Tells a link's connections apart.
pub(crate) type ConnectionId = u64;

/// Whether a connection is its link's active one, and if not, why.
#[derive(Debug, PartialEq)]
pub(crate) enum Role {
    Active,
    Replaced,
    Closed,
}

pub(crate) struct Link {
    pub peer: ServerId,
    pub lane: Lane,
    /// Wakes the task that manages the link.
    pub changed: Notify,
    /// The peer has a new address, so that task should give up its dial, or the pause after one.
    pub moved: Notify,
    /// The bytes queued by all the server's links.
    pooled_bytes: Arc<AtomicUsize>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Each frame with the time that it is held back until, if any.
    queue: VecDeque<(Option<Instant>, Outgoing)>,
    /// The bytes in the queue, plus those that connections have taken from it but not yet
    /// encrypted.
    held_bytes: usize,
    address: Option<Arc<str>>,
    active: Option<ActiveConnection>,
    /// The last connection that was closed while it was active, as opposed to replaced.
    closed: Option<ConnectionId>,
    last_id: ConnectionId,
    /// How many connections are open: the active one, and older ones that are still read.
    connections: usize,
    /// The waker of the active connection's task, when it has found the queue empty.
    waiting: Option<Waker>,
    /// When somebody last tried to send while there was no active connection.
    wanted_at: Option<Instant>,
    unreachable: bool,
}

struct ActiveConnection {
    id: ConnectionId,
    dialled_here: bool,
    /// When a frame last went either way.
    used_at: Instant,
    /// It is to be closed as soon as the queue is empty.
    closing: bool,
    /// The connection works, but it may be one of a crossed pair or come from an old address, so
    /// one dial is tried to replace it.
    wants_redial: bool,
    /// The peer has stopped sending on it, and this end has not dialled since.
    is_abandoned: bool,
}

impl State {
    fn active(&mut self, id: ConnectionId) -> Option<&mut ActiveConnection> {
        self.active.as_mut().filter(|active| active.id == id)
    }

    fn wake(&mut self) {
        self.waiting.take().into_iter().for_each(Waker::wake);
    }
}

impl Link {
    pub fn new(
        peer: ServerId,
        lane: Lane,
        address: Option<Arc<str>>,
        pooled_bytes: Arc<AtomicUsize>,
    ) -> Link {
        let state = Mutex::new(State { address, ..State::default() });
        Link { peer, lane, changed: Notify::new(), moved: Notify::new(), pooled_bytes, state }
    }

    /// Queues a frame, unless the peer is unreachable or the link has used its allowance. The
    /// frame's own size is not counted, so any frame fits in an empty queue. One that joins a backlog is copied.
    pub fn push(&self, mut frame: Outgoing, due: Option<Instant>) -> bool {
        let mut state = self.state.lock();
        if state.active.is_none() {
            if state.address.is_none() {
                return false;
            }
            state.wanted_at = Some(Instant::now());
            self.changed.notify_one();
        }
        if state.unreachable || state.held_bytes >= self.allowance_bytes() {
            return false;
        }
        if state.held_bytes >= GUARANTEED_BYTES {
            frame.detach();
        }
        state.held_bytes += frame.memory_bytes();
        self.pooled_bytes.fetch_add(frame.memory_bytes(), Relaxed);
        state.queue.push_back((due, frame));
        let waiting = state.waiting.take_if(|_| due.is_none());
        drop(state);
        waiting.into_iter().for_each(Waker::wake);
        true
    }

    /// The most that this link may queue, which is no more than the pool has left. So however many
    /// peers are stuck, the pool keeps about as much free as each of them holds.
    fn allowance_bytes(&self) -> usize {
        let free_bytes = POOL_BYTES.saturating_sub(self.pooled_bytes.load(Relaxed));
        free_bytes.clamp(GUARANTEED_BYTES, limit_bytes(self.lane))
    }

    /// Moves about `bytes` of frames to `batch`; if there are none, `waker` is woken when there
    /// are. Only the active connection gets any.
    pub fn take(
        &self,
        id: ConnectionId,
        bytes: usize,
        batch: &mut VecDeque<Outgoing>,
        waker: &Waker,
    ) -> Role {
        let mut state = self.state.lock();
        if state.queue.is_empty() && state.active(id).is_some_and(|active| active.closing) {
            (state.active, state.closed) = (None, Some(id));
        }
        if state.active(id).is_none() {
            return if state.closed == Some(id) { Role::Closed } else { Role::Replaced };
        }
        let is_due = |due: Option<Instant>| due.is_none_or(|due| due <= Instant::now());
        let mut taken_bytes = 0;
        while taken_bytes < bytes
            && let Some((_, frame)) = state.queue.pop_front_if(|(due, _)| is_due(*due))
        {
            taken_bytes += frame.wire_bytes();
            batch.push_back(frame);
        }
        if taken_bytes == 0 {
            state.waiting = Some(waker.clone());
            state.queue.shrink_to(64);
        } else if let Some(active) = &mut state.active {
            active.used_at = Instant::now();
        }
        Role::Active
    }

    /// Notes that bytes have arrived, so the connection is not idle.
    pub fn heard(&self) {
        if let Some(active) = &mut self.state.lock().active {
            active.used_at = Instant::now();
        }
    }

    /// Gives back the memory of frames that have been encrypted or dropped.
    pub fn release(&self, bytes: usize) {
        self.state.lock().held_bytes -= bytes;
        self.pooled_bytes.fetch_sub(bytes, Relaxed);
    }

    /// Wakes the active connection, to look at the queue again.
    pub fn wake(&self) {
        let waiting = self.state.lock().waiting.take();
        waiting.into_iter().for_each(Waker::wake);
    }

    /// Makes a new connection the active connection.
    pub fn adopt(&self, dialled_here: bool) -> ConnectionId {
        let mut state = self.state.lock();
        state.last_id += 1;
        state.connections += 1;
        let id = state.last_id;
        let used_at = Instant::now();
        state.active = Some(ActiveConnection {
            id,
            dialled_here,
            used_at,
            closing: false,
            wants_redial: false,
            is_abandoned: false,
        });
        (state.unreachable, state.wanted_at) = (false, None);
        state.wake();
        id
    }

    /// Marks a connection to be closed once it has sent the queue, if it is still the active one.
    pub fn close(&self, id: ConnectionId) {
        let mut state = self.state.lock();
        if let Some(active) = state.active(id) {
            (active.closing, active.wants_redial) = (true, false);
            state.wake();
        }
    }

    /// Has a connection replaced by a new one, if it is still the active one. If the peer's address
    /// is unknown, it is closed instead, and the peer will dial.
    pub fn redial(&self, id: ConnectionId) {
        let mut state = self.state.lock();
        if state.address.is_none() {
            drop(state);
            self.close(id);
        } else if let Some(active) = state.active(id).filter(|active| !active.closing) {
            active.wants_redial = true;
            self.changed.notify_one();
        }
    }

    /// Closes the active connection if it has not been used for `idle`, and otherwise returns when
    /// to look again. Only the end that dialled does so, because it is sure to be able to dial
    /// again if a request crosses its close marker.
    pub fn close_if_idle(&self, idle: Duration) -> Option<Instant> {
        let state = self.state.lock();
        let active = state.active.as_ref().filter(|active| active.dialled_here)?;
        let id = active.id;
        let idle_at = active.used_at.checked_add(idle)?;
        drop(state);
        if Instant::now() < idle_at {
            return Some(idle_at);
        }
        self.close(id);
        None
    }

    /// When the active connection was last used, unless there is none or it is being closed.
    pub fn last_use(&self) -> Option<(Instant, ConnectionId)> {
        let state = self.state.lock();
        let active = state.active.as_ref().filter(|active| !active.closing)?;
        Some((active.used_at, active.id))
    }

    /// The peer has stopped sending on a connection.
    pub fn peer_left(&self, id: ConnectionId, me: ServerId) {
        if let Some(active) = self.state.lock().active(id)
            && !active.closing
        {
            active.is_abandoned = true;
        }
        if me < self.peer {
            self.redial_if_abandoned();
        }
    }

    /// Dials once more if the peer has stopped sending on the active connection.
    pub fn redial_if_abandoned(&self) {
        if let Some(active) = &mut self.state.lock().active
            && !active.closing
            && std::mem::take(&mut active.is_abandoned)
        {
            active.wants_redial = true;
            self.changed.notify_one();
        }
    }

    /// A connection has ended. Returns whether it was the active connection.
    pub fn ended(&self, id: ConnectionId) -> bool {
        let mut state = self.state.lock();
        state.connections -= 1;
        let was_active = state.active.take_if(|active| active.id == id).is_some();
        if was_active {
            self.drop_queue(&mut state);
        }
        self.changed.notify_one();
        was_active
    }

    pub fn connections(&self) -> usize {
        self.state.lock().connections
    }

    pub fn is_unreachable(&self) -> bool {
        self.state.lock().unreachable
    }

    /// Whether the link has no state worth keeping, so that it can be removed.
    pub fn is_unused(&self) -> bool {
        let state = self.state.lock();
        state.connections == 0 && state.queue.is_empty() && !state.unreachable
    }

    /// The peer has a new address. The machine at the old one may still be running, so a connection
    /// that was dialled there is closed at once. An incoming one may be from either machine, so it
    /// stays until a dial replaces it.
    pub fn locate(&self, address: Arc<str>) {
        let mut state = self.state.lock();
        let had_address = state.address.replace(address).is_some();
        state.unreachable = false;
        if let Some(active) = state.active.take_if(|active| active.dialled_here) {
            state.closed = Some(active.id);
            state.wake();
        } else if let Some(active) = &mut state.active {
            active.wants_redial |= had_address;
        }
        self.moved.notify_waiters();
        self.changed.notify_one();
    }

    /// Whether it has a connection, which either end may have dialled.
    pub fn is_connected(&self) -> bool {
        self.state.lock().active.is_some()
    }

    /// The address to dial now, if a dial is needed. The dialler asks until none is.
    pub fn needs_dial(&self) -> Option<Arc<str>> {
        let mut state = self.state.lock();
        state.unreachable &= state.wanted_at.is_some_and(|at| at.elapsed() < REDIAL_FOR);
        let needed = match &state.active {
            Some(active) => active.wants_redial,
            None => state.unreachable || !state.queue.is_empty(),
        };
        state.address.clone().filter(|_| needed)
    }

    /// A dial has failed. Returns whether that makes the peer newly unreachable.
    pub fn dial_failed(&self) -> bool {
        let mut state = self.state.lock();
        if let Some(active) = &mut state.active {
            active.wants_redial = false;
            return false;
        }
        if state.unreachable {
            return false;
        }
        state.unreachable = true;
        self.drop_queue(&mut state);
        true
    }

    /// The peer has been reached on another lane, so this one is worth trying.
    pub fn peer_is_back(&self) {
        self.state.lock().unreachable = false;
    }

    fn drop_queue(&self, state: &mut State) {
        let queue = std::mem::take(&mut state.queue);
        let bytes = queue.iter().map(|(_, frame)| frame.memory_bytes()).sum();
        state.held_bytes -= bytes;
        self.pooled_bytes.fetch_sub(bytes, Relaxed);
    }
}
