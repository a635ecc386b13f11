//! The order in which requests reached this server, which an [encoder's](crate::encoder) writes keep.
//!
//! Each connection has a task of its own, and after a pause those run in any order. But the kernel
//! reports connections, and bytes on them, in the order in which they came. So a connection takes
//! the next number when it is accepted, and again whenever bytes wake it. It is then *unread* until
//! its task has run. Requests that were already waiting behind one another share a number.
//!
//! Whatever a client does, its connection is unread with one number only until its task's next poll, or the one
//! after the end of a write.

use std::collections::BTreeSet;
use std::future::poll_fn;
use std::net::IpAddr;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::backlog::Crossings;
use super::door::{Port, Round};
use super::merge::{Claim, Claims, Receipt};
use super::opening::{Handshake, Opening, Openings};

/// The numbers of all connections.
#[derive(Default)]
pub struct Arrivals {
    numbers: Mutex<Numbers>,
    first_read: Notify,
    pub(super) crossings: Crossings,
    pub(super) openings: Arc<Openings>,
}

#[derive(Default)]
struct Numbers {
    last: u64,
    unread: BTreeSet<u64>,
    claims: Claims,
}

/// One connection's place among the [`Arrivals`].
pub struct Arrival {
    all: Arc<Arrivals>,
    pub(crate) port: Arc<Port>,
    state: Mutex<State>,
    task: AtomicWaker,
}

#[derive(Default)]
struct State {
    /// The number of the latest bytes to come, and of the latest to be read.
    number: u64,
    read_number: u64,
    /// The number with which it was accepted.
    first_number: u64,
    round: Round,
    peer: Option<IpAddr>,
    handshake: Option<Handshake>,
    /// Of the request that is being read.
    receipt: Receipt,
    /// Whether its latest write that was not pipelined came with the connection.
    is_series_new: bool,
    /// The number with which it is unread, if it is.
    unread: Option<u64>,
    /// An earlier request has had `read_number`.
    is_used: bool,
    /// Bytes have come that the runtime has not noticed yet, so a poll may not read them.
    is_unnoticed: bool,
    /// A write has ended in this poll, which may stop short of the request behind it.
    needs_another_poll: bool,
    is_closed: bool,
}

/// When a request arrived.
#[derive(Clone, Copy)]
pub struct Turn {
    /// The number of the bytes that its head came with, or behind.
    pub number: u64,
    /// It came before this number was given out. That is later than `number` if it was pipelined.
    pub before: u64,
}

impl Turn {
    /// Whether it lay behind another request, so that the time of its arrival is not known.
    pub fn is_pipelined(self) -> bool {
        self.before != self.number
    }

    /// Whether this request is known to have come before another.
    pub fn precedes(self, other: Turn) -> bool {
        self.before <= other.number
    }
}

impl Arrivals {
    /// Numbers a connection that has just been accepted.
    pub(crate) fn accept(self: &Arc<Self>, port: Arc<Port>, round: Round) -> Arc<Arrival> {
        let state = Mutex::new(State { is_unnoticed: true, round, ..State::default() });
        let arrival =
            Arc::new(Arrival { all: self.clone(), port, state, task: AtomicWaker::new() });
        let mut state = arrival.state.lock();
        arrival.renumber(&mut state);
        state.first_number = state.number;
        drop(state);
        arrival
    }

    /// Whether no connection with a lower number is unread, or has a write that is not yet placed.
    pub fn is_read_before(&self, number: u64) -> bool {
        let numbers = self.numbers.lock();
        numbers
            .unread
            .first()
            .copied()
            .into_iter()
            .chain(numbers.claims.lowest())
            .all(|it| it >= number)
    }

    /// Waits for [`Arrivals::is_read_before`].
    pub async fn read_before(&self, number: u64) {
        self.until(|| self.is_read_before(number).then_some(())).await
    }

    /// Waits until no connection with a lower number is unread.
    pub(super) async fn polled_before(&self, number: u64) {
        let is_polled = || self.numbers.lock().unread.first().is_none_or(|&first| first >= number);
        self.until(|| is_polled().then_some(())).await
    }

    /// Looks for something whenever the first unread connection has been read, or a claim has ended.
    async fn until<T>(&self, look: impl Fn() -> Option<T>) -> T {
        loop {
            let read = self.first_read.notified();
            if let Some(found) = look() {
                return found;
            }
            read.await;
        }
    }

    pub(super) fn announce(&self) {
        self.first_read.notify_waiters();
    }

    pub(super) fn with_claims<T>(&self, act: impl FnOnce(&mut Claims) -> T) -> T {
        act(&mut self.numbers.lock().claims)
    }

    /// The last number that has been given out.
    pub(super) fn last(&self) -> u64 {
        self.numbers.lock().last
    }

    pub(super) fn next(&self) -> u64 {
        let mut numbers = self.numbers.lock();
        numbers.last += 1;
        numbers.last
    }
}

impl Arrival {
    /// Runs the connection's task. The connection is read whenever that has done all that it can.
    pub fn run<F: Future<Output = ()>>(self: Arc<Self>, task: F) -> impl Future<Output = ()> {
        let (closing, mut task) = (Closing(self), Box::pin(task));
        poll_fn(move |cx| {
            let arrival = &closing.0;
            let number = arrival.state.lock().number;
            let polled = task.as_mut().poll(cx);
            let mut state = arrival.state.lock();
            if std::mem::take(&mut state.needs_another_poll) {
                cx.waker().wake_by_ref();
            } else if !state.is_unnoticed {
                let newer = Some(state.number).filter(|&latest| latest != number);
                arrival.set_unread(&mut state, newer);
            }
            polled
        })
    }

    /// Notes that the socket has its first bytes, whether or not the runtime knows.
    pub fn note_unnoticed(&self) {
        let mut state = self.state.lock();
        if state.unread.is_none() {
            self.renumber(&mut state);
        }
        state.is_unnoticed = true;
    }

    /// Notes that a read of the socket will now find whatever bytes it has.
    pub fn note_noticed(&self) {
        self.state.lock().is_unnoticed = false;
    }

    /// Polls the socket for bytes, so that the connection gets a new number when they wake it.
    pub fn watch<T>(self: &Arc<Self>, cx: &mut Context, poll: impl FnOnce(&mut Context) -> T) -> T {
        // A task that has used up its time is woken again at once, though nothing has come.
        if !tokio::task::coop::has_budget_remaining() {
            return poll(cx);
        }
        self.task.register(cx.waker());
        poll(&mut Context::from_waker(&Waker::from(self.clone())))
    }

    /// Notes that bytes have been read from the socket.
    pub fn note_bytes(&self) {
        let mut state = self.state.lock();
        state.is_used &= state.read_number == state.number;
        state.read_number = state.number;
    }

    pub fn first_number(&self) -> u64 {
        self.state.lock().first_number
    }

    /// Notes where the connection comes from, and its handshake unless it has TLS.
    pub fn note_opening(&self, peer: IpAddr, handshake: Option<Handshake>) {
        let mut state = self.state.lock();
        (state.peer, state.handshake) = (Some(peer), handshake);
    }

    pub(super) fn opening(&self) -> (Option<IpAddr>, Opening) {
        let state = self.state.lock();
        let syn = state.handshake.and_then(|it| it.syn(state.receipt.at));
        (state.peer, Opening { number: state.first_number, syn })
    }

    /// The turn of a request whose head has just been read.
    pub fn take_turn(&self) -> Turn {
        let mut state = self.state.lock();
        let before = match std::mem::replace(&mut state.is_used, true) {
            true => self.all.numbers.lock().last + 1,
            false => state.read_number,
        };
        Turn { number: state.read_number, before }
    }

    pub(super) fn all(&self) -> &Arc<Arrivals> {
        &self.all
    }

    /// Notes when the bytes came that are about to be read, with which a request may begin.
    pub fn note_receipt(&self, receipt: Receipt) {
        self.state.lock().receipt = receipt;
    }

    /// What is known of the arrival of a write whose head has just been read.
    pub(super) fn claim(&self, turn: Turn, is_pipelined: bool) -> Claim {
        let mut state = self.state.lock();
        if !is_pipelined {
            state.is_series_new = turn.before == state.first_number;
        }
        Claim {
            connection: state.first_number,
            number: turn.number,
            round: state.is_series_new.then_some(state.round),
            receipt: state.receipt,
            settled: None,
            rests_on_time: false,
        }
    }

    /// Notes that a claim stands for the connection, until it [looks again](Arrival::look_again).
    pub(super) fn note_claimed(&self) {
        self.set_unread(&mut self.state.lock(), None);
    }

    /// Notes that a request can now be found by those that come after it, which need not wait for
    /// the end of the poll.
    pub fn note_entered(&self) {
        let mut state = self.state.lock();
        state.needs_another_poll = false;
        if state.number == state.read_number {
            self.set_unread(&mut state, None);
        }
    }

    /// Makes the connection unread again as a request ends, since the next may be waiting behind it.
    pub fn look_again(&self) {
        let mut state = self.state.lock();
        let number = state.read_number;
        self.set_unread(&mut state, Some(number));
    }

    /// Like [`Arrival::look_again`], for a write that has kept its connection from being read. A request
    /// that lies behind its last bytes may have come at any time since those.
    pub fn note_write_ended(&self, may_be_followed: bool) {
        self.look_again();
        let mut state = self.state.lock();
        state.is_used = true;
        state.needs_another_poll = may_be_followed;
    }

    fn renumber(&self, state: &mut State) {
        let mut numbers = self.all.numbers.lock();
        numbers.last += 1;
        state.number = numbers.last;
        if state.unread.is_none() && !state.is_closed {
            state.unread = Some(state.number);
            numbers.unread.insert(state.number);
        }
    }

    fn set_unread(&self, state: &mut State, number: Option<u64>) {
        let number = number.filter(|_| !state.is_closed);
        let old = std::mem::replace(&mut state.unread, number);
        if old == number {
            return;
        }
        let mut numbers = self.all.numbers.lock();
        let was_first = old.is_some() && numbers.unread.first() == old.as_ref();
        numbers.unread.extend(number);
        old.inspect(|old| _ = numbers.unread.remove(old));
        drop(numbers);
        if was_first {
            self.all.first_read.notify_waiters();
        }
    }
}

impl Wake for Arrival {
    fn wake(self: Arc<Self>) {
        let mut state = self.state.lock();
        // Such bytes have their number already.
        if !state.is_unnoticed {
            self.renumber(&mut state);
        }
        drop(state);
        self.task.wake();
    }
}

/// Takes a connection out of the order, however its task ends.
struct Closing(Arc<Arrival>);

impl Drop for Closing {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.is_closed = true;
        self.0.set_unread(&mut state, None);
    }
}
