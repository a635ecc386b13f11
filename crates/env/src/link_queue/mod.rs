//! One direction of a server's network link, as a queue that the server orders by itself.
//!
//! Left to the kernel, some fifty connections share a link equally, so in a burst every request
//! finishes late. A [`LinkQueue`] lets bytes go no faster than the link carries them, which keeps
//! the network's own queue at a few milliseconds, and it lets the oldest request's bytes go first.
//! On the way out it holds back the bytes themselves, and on the way in the requests for them.
//!
//! - Every waiting message has a [`Rank`]. Bulk work goes only when no live work waits, apart from
//!   a guaranteed tenth of the link, or half while it is [urgent](LinkQueue::set_bulk_urgent).
//!   Reads of old values are between the two: they get a tenth of what bulk work leaves.
//! - Small messages do not wait, and nor can bytes that arrive unasked. They are
//!   [charged](LinkQueue::charge) to the link, and so delay the rest.
//! - While the link's rate is unknown, nothing waits at all.

mod schedule;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::Poll;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use self::schedule::{QUANTUM_BYTES, Schedule};
use crate::{Env, Moment};

/// A request is ranked as if it were no older than this. Otherwise a client that had stalled would
/// go before everybody when it resumed.
const OLDEST: Duration = Duration::from_millis(250);
/// A transfer may be granted this much of the link's time before it uses it.
const MAX_CREDIT: Duration = Duration::from_millis(3);

/// How much it matters that some work is done soon.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// A client's ordinary request.
    Live,
    /// A client's read of a value that is no longer new.
    Old,
    /// An import, repair, compaction or a snapshot.
    Bulk,
}

/// A request's place in the queue.
#[derive(Clone, Copy, Debug)]
pub struct Rank {
    /// Its class.
    pub class: Class,
    /// When it began.
    pub began: Moment,
    /// The bytes that it must move in all. It gets a head start in proportion to them, since it
    /// would otherwise be the large requests that miss a limit on latency.
    pub bytes: u64,
}

/// The action that sends a message when its turn comes. It returns `false` if the message is no
/// longer wanted, and the link is then not charged. It is called with the queue locked, so that
/// bytes leave in order, and must not use that queue.
type Job = Box<dyn FnOnce() -> bool + Send>;

/// One direction of a link.
pub struct LinkQueue {
    env: Env,
    /// The link's rate, or 0 while that is unknown.
    bytes_per_s: AtomicU64,
    schedule: Mutex<Schedule<Job>>,
    /// Wakes [`LinkQueue::run`] when the queue stops being empty.
    wake: Notify,
}

impl LinkQueue {
    /// A queue for a link of unknown rate. Something must [`run`](LinkQueue::run) it.
    pub fn new(env: Env) -> Arc<LinkQueue> {
        let bytes_per_s = AtomicU64::new(0);
        let schedule = Mutex::default();
        Arc::new(LinkQueue { env, bytes_per_s, schedule, wake: Notify::new() })
    }

    /// Lets waiting jobs go as the link has time for them. It never returns.
    pub async fn run(self: Arc<Self>) {
        loop {
            let wait = self.release(&mut self.schedule.lock());
            match wait {
                Some(wait) => self.env.sleep(wait).await,
                None => self.wake.notified().await,
            }
        }
    }

    /// The link's rate, if it is known.
    pub fn bytes_per_s(&self) -> Option<u64> {
        Some(self.bytes_per_s.load(Ordering::Relaxed)).filter(|&rate| rate > 0)
    }

    /// Whether the link's rate is known, so that anything waits at all.
    pub fn is_paced(&self) -> bool {
        self.bytes_per_s().is_some()
    }

    /// Says what the link's rate is, or that it is unknown.
    pub fn set_bytes_per_s(&self, rate: Option<u64>) {
        self.bytes_per_s.store(rate.unwrap_or(0), Ordering::Relaxed);
    }

    /// Says whether bulk work is to get half of a busy link, instead of a tenth.
    pub fn set_bulk_urgent(&self, is_urgent: bool) {
        self.schedule.lock().is_bulk_urgent = is_urgent;
    }

    /// How long the link needs for all that clients are waiting for.
    pub fn queue_delay(&self) -> Duration {
        let Some(rate) = self.bytes_per_s() else { return Duration::ZERO };
        self.schedule.lock().queue_delay(self.env.now(), rate)
    }

    /// For how long the link has carried bytes in all, while its rate was known.
    pub fn busy_time(&self) -> Duration {
        self.schedule.lock().busy_time
    }

    /// The bytes of one class that are waiting.
    pub fn waiting_bytes(&self, class: Class) -> u64 {
        self.schedule.lock().waiting_bytes(class)
    }

    /// Counts bytes that cross the link without waiting.
    pub fn charge(&self, bytes: u64) {
        if let Some(rate) = self.bytes_per_s() {
            self.schedule.lock().charge(self.env.now(), rate, bytes);
        }
    }

    /// Runs `job` when it is the turn of its `bytes`, which may be at once. It returns `false` if it is
    /// no longer wanted. Jobs of one rank run in the order in which they came.
    pub fn submit(&self, rank: Rank, bytes: u64, job: impl FnOnce() -> bool + Send + 'static) {
        let Some(rate) = self.bytes_per_s() else {
            job();
            return;
        };
        let began = rank.began.max(self.env.now().saturating_sub(OLDEST));
        let mut schedule = self.schedule.lock();
        let was_idle = schedule.is_empty();
        schedule.push(Rank { began, ..rank }, rate, bytes, Box::new(job));
        if self.release(&mut schedule).is_some() && was_idle {
            self.wake.notify_one();
        }
    }

    /// Takes a place in the queue for `bytes`, and completes when they may begin to cross the link.
    /// If it is dropped before that, they cost nothing.
    pub fn turn(&self, rank: Rank, bytes: u64) -> impl Future<Output = ()> + Unpin + use<> {
        let mut granted = self.is_paced().then(|| self.ask(rank, bytes));
        std::future::poll_fn(move |cx| match &mut granted {
            Some(granted) => Pin::new(granted).poll(cx).map(drop),
            None => Poll::Ready(()),
        })
    }

    /// Completes when all that has been submitted with this rank has gone. A timeout should start only
    /// then, or a busy link would look like a slow peer.
    pub fn passed(&self, rank: Rank) -> impl Future<Output = ()> + use<> {
        self.turn(rank, 0)
    }

    /// Paces a stream of at most `bytes`, such as the body of a response.
    pub fn transfer(self: &Arc<Self>, rank: Rank, bytes: u64) -> Transfer {
        Transfer { queue: self.clone(), rank, unasked: bytes, turns: VecDeque::new(), credit: 0 }
    }

    fn ask(&self, rank: Rank, bytes: u64) -> oneshot::Receiver<()> {
        let (grant, granted) = oneshot::channel();
        self.submit(rank, bytes, move || grant.send(()).is_ok());
        granted
    }

    /// Runs the jobs that the link has time for. Returns when to look again, if any are left.
    fn release(&self, schedule: &mut Schedule<Job>) -> Option<Duration> {
        schedule.release(self.env.now(), self.bytes_per_s().unwrap_or(u64::MAX), |job| job())
    }
}

/// Paces one stream. It asks for its turns up to 3 ms ahead, so that it keeps its place between two
/// pieces. It asks for no more than that, so a client that stalls wastes little of the link.
pub struct Transfer {
    queue: Arc<LinkQueue>,
    rank: Rank,
    /// The bytes for which no turn has been asked yet.
    unasked: u64,
    turns: VecDeque<(u64, oneshot::Receiver<()>)>,
    /// The bytes that have been granted and not taken.
    credit: u64,
}

impl Transfer {
    /// The size of the pieces in which to [`take`](Transfer::take) a stream.
    pub const PIECE_BYTES: usize = QUANTUM_BYTES as usize;

    /// Waits until `bytes` more may cross the link. Those beyond the transfer's length never wait.
    pub async fn take(&mut self, bytes: u64) {
        let Some(rate) = self.queue.bytes_per_s() else { return };
        let ahead_turns = (MAX_CREDIT.as_secs_f64() * rate as f64) as u64 / QUANTUM_BYTES + 1;
        while self.credit < bytes {
            while self.unasked > 0 && self.turns.len() as u64 <= ahead_turns {
                let piece = self.unasked.min(QUANTUM_BYTES);
                self.unasked -= piece;
                self.turns.push_back((piece, self.queue.ask(self.rank, piece)));
            }
            let Some((piece, turn)) = self.turns.front_mut() else { break };
            let _ = turn.await;
            self.credit += *piece;
            self.turns.pop_front();
        }
        self.credit = self.credit.saturating_sub(bytes);
    }
}
