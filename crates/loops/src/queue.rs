//! The order in which jobs run.
//!
//! While the queue is short, that is the order of their arrival, which makes for the largest batches.
//! But a request passes through the queues of servers a dozen times, and its client's connection
//! only twice. So when the queue is long, the connections do most of the waiting.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// Beyond this wait, the server's own jobs begin to pass those of clients.
const FAIR_WAIT: Duration = Duration::from_micros(500);
/// A client's job then waits at most this many times as long.
const CLIENTS_FACTOR: u32 = 8;
/// An urgent task waits for at most this many of the server's others. It waits at all so that it finds a batch.
const URGENT_PLACE: usize = 32;

#[derive(Clone, Copy)]
pub(crate) enum Urgency {
    Client,
    Usual,
    Urgent,
}

/// Jobs, each with the time at which it was queued.
pub(crate) struct Queue<J> {
    own: VecDeque<(Instant, J)>,
    clients: VecDeque<(Instant, J)>,
}

impl<J> Queue<J> {
    pub fn new() -> Queue<J> {
        Queue { own: VecDeque::new(), clients: VecDeque::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.own.is_empty() && self.clients.is_empty()
    }

    pub fn push(&mut self, now: Instant, urgency: Urgency, job: J) {
        match urgency {
            Urgency::Client => self.clients.push_back((now, job)),
            Urgency::Usual => self.own.push_back((now, job)),
            Urgency::Urgent => self.own.insert(URGENT_PLACE.min(self.own.len()), (now, job)),
        }
    }

    pub fn pop(&mut self, now: Instant) -> Option<(Instant, J)> {
        let wait = |jobs: &VecDeque<(Instant, J)>| jobs.front().map(|&(at, _)| now - at);
        match (wait(&self.own), wait(&self.clients)) {
            (Some(own), Some(client)) if own < client.min(FAIR_WAIT + client / CLIENTS_FACTOR) => {
                self.clients.pop_front()
            }
            _ => self.own.pop_front().or_else(|| self.clients.pop_front()),
        }
    }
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
}
