//! A link is the way to one peer on one lane: a bounded queue, and the connection that carries it.
//!
//! The newest connection is the carrier, whoever dialled it, so a peer that has restarted is
//! answered at once. An older one stops sending and reads on until the peer leaves it too, so a
//! change of carrier loses nothing. If both ends dial together, each may pick the other's
//! connection. That works, but TCP's acknowledgements then travel alone, so the lower id dials
//! once more.
//!
//! Either end may *close* the carrier without a successor. It sends what is queued, says farewell
//! and reads on. The other end then does the same, so closing loses nothing either, and a frame
//! that comes later finds no carrier and causes a dial.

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

/// What all the links of a server may hold between them.
const POOL_BYTES: usize = 192 << 20;

/// What a link may hold even when the pool is spent.
const GUARANTEED_BYTES: usize = 512 << 10;

/// An unreachable peer is redialled for this long after the last attempt to send to it. Then the
/// link forgets that it was unreachable, since that knowledge is going stale.
const PERSISTENCE: Duration = Duration::from_secs(2);

fn limit_bytes(lane: Lane) -> usize {
    match lane {
        Lane::Order => 4 << 20,
        Lane::Write => 16 << 20,
        Lane::Read => 12 << 20,
        // Small replies must get through behind two shares of volumes.
        Lane::Background => 24 << 20,
    }
}

/// Tells a link's connections apart.
pub(crate) type Serial = u64;

/// What a connection is to its link.
#[derive(Debug, PartialEq)]
pub(crate) enum Standing {
    Carrier,
    Replaced,
    Closed,
}

pub(crate) struct Link {
    pub peer: ServerId,
    pub lane: Lane,
    /// Tells the task that tends the link to look at it again.
    pub changed: Notify,
    /// Tells that task to give up a dial, or the pause after one.
    pub moved: Notify,
    /// What all links hold.
    pooled_bytes: Arc<AtomicUsize>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Each frame with the time that it is held back until, if any.
    queue: VecDeque<(Option<Instant>, Outgoing)>,
    /// The queue, and what connections have taken from it but not yet encrypted.
    held_bytes: usize,
    address: Option<Arc<str>>,
    carrier: Option<Carrier>,
    /// The last carrier that was closed, and not replaced.
    closed: Option<Serial>,
    last_serial: Serial,
    /// The carrier, and the older ones that are still read.
    connections: usize,
    /// The carrier's task, when it has found nothing to take.
    waiting: Option<Waker>,
    /// The last attempt to send without a carrier.
    wanted_at: Option<Instant>,
    unreachable: bool,
}

struct Carrier {
    serial: Serial,
    dialled_here: bool,
    /// When a frame last went either way.
    used_at: Instant,
    /// It is to be closed as soon as the queue is empty.
    closing: bool,
    /// It works, but one dial should be tried for a better one.
    doubtful: bool,
}

impl State {
    fn carrier(&mut self, serial: Serial) -> Option<&mut Carrier> {
        self.carrier.as_mut().filter(|carrier| carrier.serial == serial)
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
    /// frame's own size is not counted, so any frame fits in an empty queue.
    pub fn push(&self, frame: Outgoing, due: Option<Instant>) -> bool {
        let mut state = self.state.lock();
        if state.carrier.is_none() {
            if state.address.is_none() {
                return false;
            }
            state.wanted_at = Some(Instant::now());
            self.changed.notify_one();
        }
        if state.unreachable || state.held_bytes >= self.allowance_bytes() {
            return false;
        }
        state.held_bytes += frame.memory_bytes();
        self.pooled_bytes.fetch_add(frame.memory_bytes(), Relaxed);
        state.queue.push_back((due, frame));
        let waiting = state.waiting.take_if(|_| due.is_none());
        drop(state);
        waiting.into_iter().for_each(Waker::wake);
        true
    }

    /// No link may hold more than the pool has left. So however many peers are stuck, they leave
    /// about as much free as each of them holds.
    fn allowance_bytes(&self) -> usize {
        let free_bytes = POOL_BYTES.saturating_sub(self.pooled_bytes.load(Relaxed));
        free_bytes.clamp(GUARANTEED_BYTES, limit_bytes(self.lane))
    }

    /// Moves about `bytes` of frames to `batch`; if there are none, `waker` is woken when there
    /// are. Only the carrier gets any.
    pub fn take(
        &self,
        serial: Serial,
        bytes: usize,
        batch: &mut VecDeque<Outgoing>,
        waker: &Waker,
    ) -> Standing {
        let mut state = self.state.lock();
        if state.queue.is_empty() && state.carrier(serial).is_some_and(|carrier| carrier.closing) {
            (state.carrier, state.closed) = (None, Some(serial));
        }
        if state.carrier(serial).is_none() {
            return if state.closed == Some(serial) {
                Standing::Closed
            } else {
                Standing::Replaced
            };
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
        } else if let Some(carrier) = &mut state.carrier {
            carrier.used_at = Instant::now();
        }
        Standing::Carrier
    }

    /// Bytes have come in.
    pub fn heard(&self) {
        if let Some(carrier) = &mut self.state.lock().carrier {
            carrier.used_at = Instant::now();
        }
    }

    /// Frames that were taken have left memory.
    pub fn release(&self, bytes: usize) {
        self.state.lock().held_bytes -= bytes;
        self.pooled_bytes.fetch_sub(bytes, Relaxed);
    }

    /// Has the carrier look at the queue again.
    pub fn wake(&self) {
        let waiting = self.state.lock().waiting.take();
        waiting.into_iter().for_each(Waker::wake);
    }

    /// Makes a new connection the carrier.
    pub fn adopt(&self, dialled_here: bool) -> Serial {
        let mut state = self.state.lock();
        state.last_serial += 1;
        state.connections += 1;
        let (serial, used_at) = (state.last_serial, Instant::now());
        state.carrier =
            Some(Carrier { serial, dialled_here, used_at, closing: false, doubtful: false });
        (state.unreachable, state.wanted_at) = (false, None);
        state.wake();
        serial
    }

    /// Has a connection closed once it has carried the queue, if it is still the carrier.
    pub fn close(&self, serial: Serial) {
        let mut state = self.state.lock();
        if let Some(carrier) = state.carrier(serial) {
            (carrier.closing, carrier.doubtful) = (true, false);
            state.wake();
        }
    }

    /// Closes the carrier if it has not been used for `idle`, and says when to look again. Only the
    /// end that dialled does so: it is sure to be able to dial again, should a request be crossing
    /// its farewell.
    pub fn close_if_idle(&self, idle: Duration) -> Option<Instant> {
        let state = self.state.lock();
        let carrier = state.carrier.as_ref().filter(|carrier| carrier.dialled_here)?;
        let (serial, idle_at) = (carrier.serial, carrier.used_at.checked_add(idle)?);
        drop(state);
        if Instant::now() < idle_at {
            return Some(idle_at);
        }
        self.close(serial);
        None
    }

    /// When the carrier was last used, unless there is none or it is being closed.
    pub fn last_use(&self) -> Option<(Instant, Serial)> {
        let state = self.state.lock();
        let carrier = state.carrier.as_ref().filter(|carrier| !carrier.closing)?;
        Some((carrier.used_at, carrier.serial))
    }

    /// The peer has stopped sending on a connection.
    pub fn peer_left(&self, serial: Serial, me: ServerId) {
        if let Some(carrier) = self.state.lock().carrier(serial)
            && !carrier.closing
            && me < self.peer
        {
            carrier.doubtful = true;
            self.changed.notify_one();
        }
    }

    /// A connection has ended. Returns whether it was the carrier.
    pub fn ended(&self, serial: Serial) -> bool {
        let mut state = self.state.lock();
        state.connections -= 1;
        let was_carrier = state.carrier.take_if(|carrier| carrier.serial == serial).is_some();
        if was_carrier {
            self.drop_queue(&mut state);
        }
        self.changed.notify_one();
        was_carrier
    }

    pub fn connections(&self) -> usize {
        self.state.lock().connections
    }

    /// Whether a new link would do just as well.
    pub fn is_unused(&self) -> bool {
        let state = self.state.lock();
        state.connections == 0 && state.queue.is_empty() && !state.unreachable
    }

    /// The peer has a new address. The machine at the old one may still be running, so a carrier
    /// that was dialled there is closed at once. One that came in may be from either machine.
    pub fn locate(&self, address: Arc<str>) {
        let mut state = self.state.lock();
        let had_address = state.address.replace(address).is_some();
        state.unreachable = false;
        if let Some(carrier) = state.carrier.take_if(|carrier| carrier.dialled_here) {
            state.closed = Some(carrier.serial);
            state.wake();
        } else if let Some(carrier) = &mut state.carrier {
            carrier.doubtful |= had_address;
        }
        self.moved.notify_waiters();
        self.changed.notify_one();
    }

    /// The address to dial now, if a dial is needed. The dialler asks until none is.
    pub fn needs_dial(&self) -> Option<Arc<str>> {
        let mut state = self.state.lock();
        state.unreachable &= state.wanted_at.is_some_and(|at| at.elapsed() < PERSISTENCE);
        let needed = match &state.carrier {
            Some(carrier) => carrier.doubtful,
            None => state.unreachable || !state.queue.is_empty(),
        };
        state.address.clone().filter(|_| needed)
    }

    /// A dial has failed. Returns whether that makes the peer newly unreachable.
    pub fn dial_failed(&self) -> bool {
        let mut state = self.state.lock();
        if let Some(carrier) = &mut state.carrier {
            carrier.doubtful = false;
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
