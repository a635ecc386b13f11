//! What each thread does: run jobs, look at the reactor, or sleep.

use std::future::poll_fn;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, MutexGuard};

use crate::crew::{Job, ROLE, Role, State, call_for_help};
use crate::queue::Urgency;
use crate::{DISK_URGENCY, Shared};

/// While there are jobs, sockets and timers are looked at this often.
const POLL_INTERVAL: Duration = Duration::from_micros(250);
/// A shorter rest would be one more wake-up, for nothing.
const SHORTEST_REST: Duration = Duration::from_micros(200);
/// The watchdog stands in once sockets, timers or urgent jobs have waited this long.
const NEGLECT: Duration = Duration::from_millis(5);

pub(crate) fn run(shared: &Shared) -> ! {
    ROLE.set(Role::Running);
    let bell = Arc::new(Condvar::new());
    let mut state = shared.crew.state.lock();
    let mut now = Instant::now();
    loop {
        state.turned_at = state.turned_at.max(now);
        let is_poll_due = now > state.polled_at + POLL_INTERVAL;
        if !state.is_polled && (state.queue.is_empty() || is_poll_due) {
            rest(&mut state, now);
            let may_wait = state.queue.is_empty();
            now = poll(shared, &mut state, may_wait);
        } else if let Some((queued_at, job)) = state.queue.pop(now) {
            let is_late = now > queued_at + state.patience() && !state.queue.is_empty();
            let is_unwatched = state.load.is_heavy()
                && !state.is_polled
                && now > state.polled_at + state.patience();
            (state, now) = do_job(shared, state, job, is_late || is_unwatched, now);
        } else {
            state.sleepers.push(bell.clone());
            // This condition variable has no spurious wake-ups.
            bell.wait(&mut state);
            state.is_help_coming = false;
            now = Instant::now();
        }
    }
}

/// Runs the urgent jobs for about this long, if the loops are neglecting them.
pub(crate) fn stand_in(shared: &Shared, mut state: MutexGuard<State>, time: Duration) {
    let since = state.queue.urgent_since().map_or(state.polled_at, |at| at.min(state.polled_at));
    if since.elapsed() < NEGLECT {
        return;
    }
    poll(shared, &mut state, false);
    // The loops may have gone to sleep while this thread had the reactor.
    call_for_help(state);
    // This thread will not come back for the jobs that it queues.
    ROLE.set(Role::Stranger);
    let next = || shared.crew.state.lock().queue.pop_urgent();
    let until = Instant::now() + time;
    while let Some(job) = next() {
        carry_out(shared, job, false);
        if Instant::now() > until {
            break;
        }
    }
}

/// Lets the reactor wake tasks, and perhaps waits for one. Returns the time.
fn poll(shared: &Shared, state: &mut MutexGuard<State>, may_wait: bool) -> Instant {
    state.is_polled = true;
    let now = MutexGuard::unlocked(state, || {
        ROLE.set(Role::Polling);
        match may_wait {
            true => shared.reactor.block_on(poll_fn(|cx| shared.crew.poll_for_job(cx.waker()))),
            false => shared.reactor.block_on(tokio::task::yield_now()),
        }
        ROLE.set(Role::Running);
        Instant::now()
    });
    (state.is_polled, state.poller, state.polled_at) = (false, None, now);
    now
}

/// Sleeps through the rest of the pulse if there is no job, so that one wake-up serves several messages.
fn rest(state: &mut MutexGuard<State>, now: Instant) {
    let left = (state.polled_at + state.pulse).saturating_duration_since(now);
    if left >= SHORTEST_REST && state.queue.is_empty() {
        state.is_polled = true;
        MutexGuard::unlocked(state, || thread::sleep(left));
    }
}

fn do_job<'a>(
    shared: &'a Shared,
    mut state: MutexGuard<'a, State>,
    job: Job,
    needs_help: bool,
    began: Instant,
) -> (MutexGuard<'a, State>, Instant) {
    let may_block = matches!(job, Job::DiskWork(_))
        && !state.has_disk_work
        && state.load.is_worth_watching(began);
    state.has_disk_work |= may_block;
    if needs_help {
        call_for_help(state)
    } else {
        drop(state)
    }
    carry_out(shared, job, may_block);
    let now = Instant::now();
    let mut state = shared.crew.state.lock();
    state.has_disk_work &= !may_block;
    if state.load.add(began, now) {
        shared.crew.alarm.notify_one();
    }
    (state, now)
}

fn carry_out(shared: &Shared, job: Job, may_block: bool) {
    match job {
        // This gives the task Tokio's context, and its budget, without which it might never yield.
        Job::Task(urgency, task) => {
            DISK_URGENCY.set(urgency.max(Urgency::Usual));
            shared.reactor.handle().block_on(async { task.run() });
        }
        Job::DiskWork(work) if may_block => {
            let _context = shared.reactor.enter();
            work()
        }
        Job::DiskWork(work) => drop(shared.reactor.spawn_blocking(work)),
    }
}
