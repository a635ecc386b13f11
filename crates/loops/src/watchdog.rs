//! Calls for another thread when those that are awake are stuck in long jobs. If there is none, it runs
//! the urgent jobs itself. On a starved machine one job can take a second, and no ping may wait so long.
//!
//! Watching closely costs wake-ups, so an idle server is watched only from afar. Its loop does no disk
//! work meanwhile.

use std::time::{Duration, Instant};

use crate::crew::call_for_help;
use crate::{Shared, worker};

const CLOSE_INTERVAL: Duration = Duration::from_millis(8);
const DISTANT_INTERVAL: Duration = Duration::from_millis(100);

/// The load is measured over this time.
const WINDOW: Duration = Duration::from_millis(100);
/// A server that works this long in a window is watched closely for the next few.
const WORTH_WATCHING: Duration = Duration::from_millis(4);
/// One that works this long needs more than one core.
const HEAVY: Duration = Duration::from_millis(85);

pub(crate) fn run(shared: &Shared) -> ! {
    let crew = &shared.crew;
    loop {
        let mut state = crew.state.lock();
        let is_alert = state.has_disk_work || state.load.is_worth_watching(Instant::now());
        let close_interval = CLOSE_INTERVAL.max(4 * state.usual_patience);
        crew.alarm.wait_for(&mut state, if is_alert { close_interval } else { DISTANT_INTERVAL });
        let has_work = !state.is_polled || !state.queue.is_empty();
        if state.are_all_busy() {
            worker::stand_in(shared, state, CLOSE_INTERVAL);
        } else if has_work && state.turned_at.elapsed() > state.usual_patience {
            call_for_help(state);
        }
    }
}

/// How much of the recent past the loops have spent on jobs.
pub(crate) struct Load {
    window_began: Instant,
    worked: Duration,
    was_heavy: bool,
    watched_until: Instant,
}

impl Load {
    pub fn new(now: Instant) -> Load {
        Load { window_began: now, worked: Duration::ZERO, was_heavy: false, watched_until: now }
    }

    /// Counts a job. Returns whether that makes the server newly worth watching.
    pub fn add(&mut self, began: Instant, ended: Instant) -> bool {
        if ended > self.window_began + WINDOW {
            self.was_heavy = self.worked >= HEAVY;
            (self.window_began, self.worked) = (ended, Duration::ZERO);
        }
        self.worked += ended - began;
        self.worked >= WORTH_WATCHING
            && std::mem::replace(&mut self.watched_until, ended + 3 * WINDOW) <= ended
    }

    pub fn is_worth_watching(&self, now: Instant) -> bool {
        now < self.watched_until
    }

    pub fn is_heavy(&self) -> bool {
        self.was_heavy
    }
}
