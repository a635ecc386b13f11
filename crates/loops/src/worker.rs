//! What each thread does: run jobs, look at the reactor, or sleep.

use std::future::poll_fn;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, MutexGuard};

use crate::Shared;
use crate::crew::{Job, ROLE, Role, State, call_for_help};

/// While there are jobs, sockets and timers are looked at this often.
const POLL_INTERVAL: Duration = Duration::from_micros(250);

pub(crate) fn run(shared: &Shared) -> ! {
    ROLE.set(Role::Running);
    let bell = Arc::new(Condvar::new());
    let mut state = shared.crew.state.lock();
    let mut now = Instant::now();
    loop {
        state.turned_at = state.turned_at.max(now);
        if !state.is_polled && (state.queue.is_empty() || now > state.polled_at + POLL_INTERVAL) {
            now = poll(shared, &mut state);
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

/// Lets the reactor wake tasks, and waits for one if there is no job. Returns the time.
fn poll(shared: &Shared, state: &mut MutexGuard<State>) -> Instant {
    let may_wait = state.queue.is_empty();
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
    match job {
        // This gives the task Tokio's context, and its budget, without which it might never yield.
        Job::Task(task) => _ = shared.reactor.handle().block_on(async { task.run() }),
        Job::DiskWork(work) if may_block => {
            let _context = shared.reactor.enter();
            work()
        }
        Job::DiskWork(work) => drop(shared.reactor.spawn_blocking(work)),
    }
    let now = Instant::now();
    let mut state = shared.crew.state.lock();
    state.has_disk_work &= !may_block;
    if state.load.add(began, now) {
        shared.crew.alarm.notify_one();
    }
    (state, now)
}
