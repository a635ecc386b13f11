//! The threads that run a server, and how often they wake.
//!
//! Waking a thread costs more than handling a small message, and a busy server gets several
//! thousand a second. So a worker does what a network card calls interrupt moderation. While its
//! idle spells are short, it looks for new work only once in each interval. Whatever has arrived by
//! then shares one wake-up, and the answers share writes and syncs. A worker that is mostly idle,
//! or that has worked for the whole interval, never pauses.

use std::cell::RefCell;
use std::num::NonZero;
use std::time::{Duration, Instant};
use std::{io, mem, thread};

use tokio::runtime::{Builder, Handle, Runtime};

/// About this many of a worker's latest idle spells decide whether it is busy.
const SPELLS: u32 = 32;

thread_local! {
    static MODERATOR: RefCell<Option<Moderator>> = const { RefCell::new(None) };
}

/// A runtime with this many workers, or one for each core. An interval of zero moderates nothing.
pub fn build(threads: Option<NonZero<usize>>, poll_interval: Duration) -> io::Result<Runtime> {
    let mut builder = Builder::new_multi_thread();
    if let Some(threads) = threads {
        builder.worker_threads(threads.get());
    }
    builder.on_thread_park(move || with_moderator(poll_interval, Moderator::before_parking));
    builder.on_thread_unpark(move || {
        with_moderator(poll_interval, |moderator| moderator.woke(Instant::now()))
    });
    builder.enable_all().build()
}

fn with_moderator(interval: Duration, act: impl FnOnce(&mut Moderator)) {
    let new = || Moderator::new(interval, Instant::now());
    MODERATOR.with_borrow_mut(|moderator| act(moderator.get_or_insert_with(new)));
}

/// Decides when one worker pauses.
struct Moderator {
    interval: Duration,
    parked_at: Instant,
    woke_at: Instant,
    /// A moving average of how long the worker waits for work.
    usual_idle: Duration,
    /// The worker has paused, but has not looked at its sockets since.
    owes_poll: bool,
}

impl Moderator {
    fn new(interval: Duration, now: Instant) -> Moderator {
        let usual_idle = interval * 4;
        Moderator { interval, parked_at: now, woke_at: now, usual_idle, owes_poll: false }
    }

    fn before_parking(&mut self) {
        if let Some(pause) = self.pause(Instant::now()) {
            thread::sleep(pause);
            // If another thread has queued a task meanwhile, Tokio runs it instead of polling.
            self.owes_poll = Handle::current().metrics().global_queue_depth() > 0;
        }
        self.parked_at = Instant::now();
    }

    /// How long a worker that has run out of work should wait before it looks for more.
    fn pause(&mut self, now: Instant) -> Option<Duration> {
        let owes_poll = mem::take(&mut self.owes_poll);
        // A pause ends in a wake-up too, so it pays only if it saves at least two.
        let is_busy = self.usual_idle < self.interval / 2;
        let pause = self.interval.saturating_sub(now - self.woke_at);
        (is_busy && !owes_poll && pause > self.interval / 4).then_some(pause)
    }

    fn woke(&mut self, now: Instant) {
        // One long spell is enough to end the pauses, but should not outweigh many short ones.
        let idle = (now - self.parked_at).min(self.interval / 2 * SPELLS);
        self.usual_idle = (self.usual_idle * (SPELLS - 1) + idle) / SPELLS;
        self.woke_at = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(1);

    fn wait_for_work(moderator: &mut Moderator, spells: u32, idle: Duration) {
        for _ in 0..spells {
            moderator.parked_at = moderator.woke_at;
            moderator.woke(moderator.parked_at + idle);
        }
    }

    fn busy(interval: Duration) -> Moderator {
        let mut moderator = Moderator::new(interval, Instant::now());
        wait_for_work(&mut moderator, 1000, INTERVAL / 10);
        moderator
    }

    #[test]
    fn a_busy_worker_pauses_for_what_is_left_of_the_interval() {
        let mut moderator = busy(INTERVAL);
        let woke_at = moderator.woke_at;
        assert_eq!(moderator.pause(woke_at + INTERVAL / 4), Some(INTERVAL * 3 / 4));
        assert_eq!(moderator.pause(woke_at + INTERVAL), None);
    }

    #[test]
    fn one_quiet_spell_ends_the_pauses() {
        let mut moderator = busy(INTERVAL);
        wait_for_work(&mut moderator, 1, INTERVAL * 20);
        assert_eq!(moderator.pause(moderator.woke_at), None);
    }

    #[test]
    fn the_acknowledgements_of_a_lone_write_do_not_start_the_pauses() {
        let mut moderator = busy(INTERVAL);
        wait_for_work(&mut moderator, 100, INTERVAL * 100);
        wait_for_work(&mut moderator, 50, Duration::ZERO);
        assert_eq!(moderator.pause(moderator.woke_at), None);
    }

    #[test]
    fn a_worker_polls_its_sockets_before_it_pauses_again() {
        let mut moderator = Moderator { owes_poll: true, ..busy(INTERVAL) };
        assert_eq!(moderator.pause(moderator.woke_at), None);
        assert_eq!(moderator.pause(moderator.woke_at), Some(INTERVAL));
    }

    #[test]
    fn an_interval_of_zero_turns_the_pauses_off() {
        let mut moderator = busy(Duration::ZERO);
        assert_eq!(moderator.pause(moderator.woke_at), None);
    }
}
