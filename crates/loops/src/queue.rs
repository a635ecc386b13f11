//! The order in which jobs run.
//!
//! While the queue is short, that is mostly the order of their arrival, which makes for the largest batches.
//! But a request passes through the queues of servers a dozen times, and its client's connection
//! only twice. So when the queue is long, the connections do most of the waiting.
//!
//! Pings and Raft's messages wait least, since every request waits for a round, and a server whose pings
//! are late is taken for down.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// Beyond this wait, a job begins to pass those that are less urgent.
const FAIR_WAIT: Duration = Duration::from_micros(500);
/// Those then wait at most this many times as long.
const WAIT_FACTOR: u32 = 8;
/// An urgent task passes all others, unless one of those has waited this long.
const LONG_WAIT: Duration = Duration::from_millis(4);
/// It then waits for at most this many of them, and so finds a batch.
const URGENT_PLACE: u64 = 32;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    Client,
    Usual,
    Urgent,
}

/// Jobs, each with the time at which it was queued.
pub(crate) struct Queue<J> {
    /// Each also has the count of `turns` at that time.
    urgent: VecDeque<(Instant, (u64, J))>,
    own: VecDeque<(Instant, J)>,
    clients: VecDeque<(Instant, J)>,
    /// How many jobs that were not urgent have been taken.
    turns: u64,
}

impl<J> Queue<J> {
    pub fn new() -> Queue<J> {
        Queue { urgent: VecDeque::new(), own: VecDeque::new(), clients: VecDeque::new(), turns: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.urgent.is_empty() && self.own.is_empty() && self.clients.is_empty()
    }

    pub fn push(&mut self, now: Instant, urgency: Urgency, job: J) {
        match urgency {
            Urgency::Client => self.clients.push_back((now, job)),
            Urgency::Usual => self.own.push_back((now, job)),
            Urgency::Urgent => self.urgent.push_back((now, (self.turns, job))),
        }
    }

    /// When the oldest urgent job was queued.
    pub fn urgent_since(&self) -> Option<Instant> {
        self.urgent.front().map(|&(queued_at, _)| queued_at)
    }

    pub fn pop_urgent(&mut self) -> Option<J> {
        self.urgent.pop_front().map(|(_, (_, job))| job)
    }

    pub fn pop(&mut self, now: Instant) -> Option<(Instant, J)> {
        let is_own = goes_first(wait(&self.own, now), wait(&self.clients, now));
        let others = if is_own { &mut self.own } else { &mut self.clients };
        let is_short = wait(others, now) < Some(LONG_WAIT);
        let is_due =
            |(_, (turns, _)): &(_, (u64, J))| is_short || self.turns >= turns + URGENT_PLACE;
        if self.urgent.front().is_some_and(is_due)
            || goes_first(wait(&self.urgent, now), wait(others, now))
        {
            return self.urgent.pop_front().map(|(queued_at, (_, job))| (queued_at, job));
        }
        self.turns += 1;
        others.pop_front()
    }
}

fn wait<J>(jobs: &VecDeque<(Instant, J)>, now: Instant) -> Option<Duration> {
    jobs.front().map(|&(queued_at, _)| now - queued_at)
}

/// Whether a job that has waited this long runs before a less urgent one.
fn goes_first(wait: Option<Duration>, other: Option<Duration>) -> bool {
    wait.is_some() && wait >= other.map(|other| other.min(FAIR_WAIT + other / WAIT_FACTOR))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_of_the_server_passes_a_clients_only_after_a_wait_and_never_starves_it() {
        let first_of = |client_wait_us: u64, own_wait_us: u64| {
            let (mut queue, now) = (Queue::new(), Instant::now() + Duration::from_secs(1));
            queue.push(now - Duration::from_micros(client_wait_us), Urgency::Client, "client");
            queue.push(now - Duration::from_micros(own_wait_us), Urgency::Usual, "own");
            queue.pop(now).unwrap().1
        };
        assert_eq!([first_of(200, 100), first_of(100, 200)], ["client", "own"]);
        assert_eq!([first_of(20_000, 5000), first_of(50_000, 5000)], ["own", "client"]);
    }

    #[test]
    fn an_urgent_job_passes_a_short_queue_and_in_a_long_one_waits_only_for_a_batch_of_short_jobs() {
        let passed_by = |(waited_us, job_us): (u64, u64)| {
            let (mut queue, began) = (Queue::new(), Instant::now());
            let at = |us| began + Duration::from_micros(waited_us + us);
            (0..1000).for_each(|_| queue.push(began, Urgency::Usual, false));
            queue.push(at(0), Urgency::Urgent, true);
            (0..).find(|turn| queue.pop(at(turn * job_us)).unwrap().1)
        };
        let queues = [(1, 1), (3900, 100), (4000, 1), (4000, 100), (4000, 10_000)];
        assert_eq!(queues.map(passed_by), [0, 0, 32, 12, 1].map(Some));
    }

    #[test]
    fn urgent_jobs_that_never_end_do_not_starve_the_others() {
        let (mut queue, mut now) = (Queue::new(), Instant::now());
        (0..4).for_each(|_| queue.push(now, Urgency::Urgent, true));
        queue.push(now, Urgency::Client, false);
        let mut turns = 0;
        while queue.pop(now).unwrap().1 && turns < 1000 {
            (now, turns) = (now + Duration::from_millis(1), turns + 1);
            queue.push(now, Urgency::Urgent, true);
        }
        assert_eq!(turns, 21);
    }
}
