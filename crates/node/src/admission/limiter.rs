//! An adaptive concurrency limit, in bytes, with a queue in front of it.
//!
//! No fixed limit would do, since a moment's work for one cluster is many seconds' for another. When a
//! request takes longer than the target, the limit becomes what was delivered in the target's time
//! (Little's law). Requests that are quicker raise it again, so it binds only under overload.
//!
//! A request may queue for the target's time, which absorbs a burst. Once one has been shed, the queue
//! only adds delay, so others wait a tenth as long until the shedding stops (as in CoDel).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_api::{Error, Result};
use shardwright_host::{Host, Moment};
use tokio::sync::oneshot;

/// What a request weighs beyond its bytes.
const REQUEST_BYTES: u64 = 16 << 10;
/// The limit is never lower, since this much keeps the disks and links busy.
const LEAST_BYTES: u64 = 4 << 20;

pub(crate) struct Limiter {
    host: Host,
    state: Mutex<State>,
}

struct State {
    target: Duration,
    limit_bytes: u64,
    most_bytes: u64,
    in_flight_bytes: u64,
    /// The bytes of all the requests that have ever been started and have ended.
    delivered_bytes: u64,
    /// Of the requests that have ended lately, the longest latency and the least bytes.
    extremes: Option<(Duration, u64)>,
    /// When a request was last shed.
    shed_at: Option<Moment>,
    /// Oldest first.
    queue: BTreeMap<u64, Waiter>,
    next_id: u64,
}

struct Waiter {
    bytes: u64,
    admitted: oneshot::Sender<()>,
}

/// A request's place, in the queue or in flight, until this is dropped.
pub(crate) struct Permit {
    limiter: Arc<Limiter>,
    /// Its key in the queue, if it had to wait.
    id: Option<u64>,
    bytes: u64,
    /// When it was started, and how much had been delivered by then.
    start: Option<(Moment, u64)>,
}

impl Limiter {
    pub(crate) fn new(host: &Host, target: Duration, most_bytes: u64) -> Arc<Limiter> {
        Arc::new(Limiter { host: host.clone(), state: Mutex::new(State::new(target, most_bytes)) })
    }

    /// Admits a request, or sheds it once it has queued for too long.
    pub(crate) async fn admit(self: &Arc<Self>, bytes: usize) -> Result<Permit> {
        if let Some(permit) = self.try_admit(bytes) {
            return Ok(permit);
        }
        let timeout = self.state.lock().queue_timeout(self.host.now());
        let permit = self.host.timeout(timeout, self.wait_for(bytes)).await;
        permit.ok_or_else(|| {
            self.state.lock().shed_at = Some(self.host.now());
            Error::Overloaded
        })
    }

    pub(crate) fn try_admit(self: &Arc<Self>, bytes: usize) -> Option<Permit> {
        let mut state = self.state.lock();
        state.has_room().then(|| self.enter(&mut state, bytes))
    }

    pub(super) async fn wait_for(self: &Arc<Self>, bytes: usize) -> Permit {
        if let Some(permit) = self.try_admit(bytes) {
            return permit;
        }
        let (admitted, is_admitted) = oneshot::channel();
        let bytes = weight(bytes);
        let id = self.state.lock().enqueue(Waiter { bytes, admitted });
        let permit = Permit { limiter: self.clone(), id: Some(id), bytes, start: None };
        is_admitted.await.expect("a waiter leaves the queue only with its permit or an answer");
        permit
    }

    /// Counts a request that was admitted earlier and gave its permit back, even if there is no room.
    pub(super) fn force(self: &Arc<Self>, bytes: usize) -> Permit {
        self.enter(&mut self.state.lock(), bytes)
    }

    pub(super) fn is_idle(&self) -> bool {
        self.state.lock().in_flight_bytes == 0
    }

    /// The longest latency and the least bytes of the requests that have ended since the last call.
    pub(super) fn take_extremes(&self) -> Option<(Duration, u64)> {
        self.state.lock().extremes.take()
    }

    fn enter(self: &Arc<Self>, state: &mut State, bytes: usize) -> Permit {
        state.in_flight_bytes += weight(bytes);
        Permit { limiter: self.clone(), id: None, bytes: weight(bytes), start: None }
    }
}

fn weight(bytes: usize) -> u64 {
    bytes as u64 + REQUEST_BYTES
}

impl Permit {
    /// Starts the clock. Call it once the request no longer waits for its client, whose speed says
    /// nothing about the cluster's.
    pub(crate) fn start(mut self) -> Permit {
        self.start = Some((self.limiter.host.now(), self.limiter.state.lock().delivered_bytes));
        self
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let now = self.limiter.host.now();
        let mut state = self.limiter.state.lock();
        if self.id.is_some_and(|id| state.queue.remove(&id).is_some()) {
            return;
        }
        if let Some((started_at, delivered_before)) = self.start {
            state.adjust(self.bytes, now.saturating_sub(started_at), delivered_before);
        }
        state.in_flight_bytes -= self.bytes;
        state.admit_waiters();
    }
}

impl State {
    fn new(target: Duration, most_bytes: u64) -> State {
        let most_bytes = most_bytes.max(LEAST_BYTES);
        State {
            target,
            limit_bytes: most_bytes,
            most_bytes,
            in_flight_bytes: 0,
            delivered_bytes: 0,
            extremes: None,
            shed_at: None,
            queue: BTreeMap::new(),
            next_id: 0,
        }
    }

    /// The last request may overshoot the limit, so that large ones are not starved by small ones.
    fn has_room(&self) -> bool {
        self.in_flight_bytes < self.limit_bytes
    }

    fn queue_timeout(&self, now: Moment) -> Duration {
        let is_overloaded = self.shed_at.is_some_and(|at| now < at + self.target);
        if is_overloaded { self.target / 10 } else { self.target }
    }

    fn enqueue(&mut self, waiter: Waiter) -> u64 {
        self.next_id += 1;
        self.queue.insert(self.next_id, waiter);
        self.admit_waiters();
        self.next_id
    }

    fn admit_waiters(&mut self) {
        while self.has_room()
            && let Some((_, waiter)) = self.queue.pop_first()
        {
            self.in_flight_bytes += waiter.bytes;
            // If it has just given up, dropping its permit takes the bytes out again.
            waiter.admitted.send(()).ok();
        }
    }

    /// Learns from a request that has ended.
    fn adjust(&mut self, bytes: u64, latency: Duration, delivered_before: u64) {
        self.delivered_bytes += bytes;
        let (slowest, smallest) = self.extremes.unwrap_or((latency, bytes));
        self.extremes = Some((slowest.max(latency), smallest.min(bytes)));
        let lateness = latency.div_duration_f64(self.target);
        let limit_bytes = if lateness > 1.0 {
            (self.delivered_bytes - delivered_before) as f64 / lateness
        } else {
            self.limit_bytes as f64 + bytes as f64 * (1.0 - lateness)
        };
        self.limit_bytes = (limit_bytes as u64).clamp(LEAST_BYTES, self.most_bytes);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// The cluster completes one request of this size each millisecond.
    const BYTES: u64 = 100_000;
    const TARGET: Duration = Duration::from_millis(250);

    #[derive(Debug, Default)]
    struct Outcome {
        completed: u64,
        shed: u64,
        slowest: Duration,
    }

    /// Offers so many times the capacity, for so many milliseconds each. Returns what came of the
    /// last of these phases.
    fn offer(phases: &[(f64, u64)]) -> Outcome {
        let mut state = State::new(TARGET, 48 << 20);
        let mut waiting = Vec::new();
        let mut in_flight = VecDeque::new();
        let mut outcome = Outcome::default();
        let mut now = Duration::ZERO;
        let mut due = 0.0;
        for &(load, ms) in phases {
            outcome = Outcome::default();
            for _ in 0..ms {
                now += Duration::from_millis(1);
                if let Some((arrived_at, started_at, delivered_before)) = in_flight.pop_front() {
                    state.adjust(BYTES, now - started_at, delivered_before);
                    state.in_flight_bytes -= BYTES;
                    state.admit_waiters();
                    outcome.completed += 1;
                    outcome.slowest = outcome.slowest.max(now - arrived_at);
                }
                due += load;
                while due >= 1.0 {
                    due -= 1.0;
                    let (admitted, is_admitted) = oneshot::channel();
                    let id = state.enqueue(Waiter { bytes: BYTES, admitted });
                    waiting.push((id, now, now + state.queue_timeout(now), is_admitted));
                }
                waiting.retain_mut(|(id, arrived_at, deadline, is_admitted)| {
                    if is_admitted.try_recv().is_ok() {
                        in_flight.push_back((*arrived_at, now, state.delivered_bytes));
                    } else if now >= *deadline {
                        state.shed_at = Some(now);
                        state.queue.remove(id);
                        outcome.shed += 1;
                    }
                    state.queue.contains_key(id)
                });
            }
        }
        outcome
    }

    #[test]
    fn a_burst_is_not_shed() {
        assert_eq!(offer(&[(0.5, 2000), (4.0, 150)]).shed, 0);
        assert_eq!(offer(&[(0.5, 2000), (2.0, 500)]).shed, 0);
    }

    #[test]
    fn under_overload_the_capacity_is_used_and_latency_stays_bounded() {
        for load in [2.0, 10.0] {
            let outcome = offer(&[(load, 3000), (load, 2000)]);
            assert_eq!(outcome.completed, 2000);
            assert!(outcome.slowest <= TARGET * 3 / 2, "{outcome:?}");
        }
    }

    #[test]
    fn after_overload_bursts_are_welcome_again() {
        assert_eq!(offer(&[(2.0, 5000), (0.5, 2000), (4.0, 150)]).shed, 0);
    }
}
