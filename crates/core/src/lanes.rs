//! Sharing jobs among several threads, so that nobody can tell how they were shared.
//!
//! Results are always taken in the order of the jobs. The caller's own thread is one of the lanes, and
//! does any job that no other has begun. So a single job is never handed to another thread.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

/// Threads that can help the caller's.
pub trait Helpers: Send + Sync {
    /// Runs `help` on this many other threads, and `own` on this one. Returns when all have ended.
    fn beside(&self, helpers: usize, help: &(dyn Fn() + Sync), own: &mut dyn FnMut());
}

/// A number of threads among which jobs may be shared.
#[derive(Clone)]
pub struct Lanes {
    /// How many there are, with the caller's.
    pub count: usize,
    /// A job should cover about this many bytes of entries or rows, to be worth handing over.
    pub job_bytes: usize,
    /// With none, as in the simulator, work is divided in the same way, but the caller does it all.
    pub helpers: Option<Arc<dyn Helpers>>,
}

/// Less work than this many jobs stays on one thread.
const LEAST_JOBS: usize = 4;

impl Lanes {
    /// Only the caller's thread.
    pub const ONE: Lanes = Lanes { count: 1, job_bytes: usize::MAX, helpers: None };

    /// Whether this much work is to be shared.
    pub fn share(&self, bytes: usize) -> bool {
        self.count > 1 && bytes / LEAST_JOBS > self.job_bytes
    }

    /// The results of `work` for all the jobs.
    pub fn map<T: Send, U: Send>(
        &self,
        jobs: impl IntoIterator<Item = T>,
        work: impl Fn(T) -> U + Sync,
    ) -> Vec<U> {
        let mut results = Vec::new();
        self.pipe(jobs, work, |result| results.push(result));
        results
    }

    /// Does two different things side by side. Either may use these lanes itself.
    pub fn both<A, B: Send>(
        &self,
        own: impl FnOnce() -> A,
        other: impl FnOnce() -> B + Send,
    ) -> (A, B) {
        let (mut own, mut own_result) = (Some(own), None);
        let (other, result) = (Mutex::new(Some(other)), Mutex::new(None));
        let help = || {
            // No lock is held while it runs: a helper that waited for that could be one that it needs.
            let Some(other) = other.lock().expect("no lane panics").take() else { return };
            let done = other();
            *result.lock().expect("no lane panics") = Some(done);
        };
        let mut work = || {
            own_result = own.take().map(|own| own());
            help();
        };
        match self.helpers.as_ref().filter(|_| self.count > 1) {
            Some(helpers) => helpers.beside(1, &help, &mut work),
            None => work(),
        }
        own_result.zip(result.into_inner().expect("no lane panics")).expect("both have been done")
    }

    /// Gives `take` the result of each job in turn, on this thread, while the lanes work on later ones.
    pub fn pipe<T: Send, U: Send>(
        &self,
        jobs: impl IntoIterator<Item = T>,
        work: impl Fn(T) -> U + Sync,
        mut take: impl FnMut(U),
    ) {
        let slots = Vec::from_iter(jobs.into_iter().map(|job| Mutex::new((Some(job), None))));
        let finish = |(job, result): &mut (Option<T>, Option<U>)| {
            if let Some(job) = job.take() {
                *result = Some(work(job));
            }
        };
        let next = AtomicUsize::new(0);
        let do_next = || {
            let slot = slots.get(next.fetch_add(1, Ordering::Relaxed));
            slot.map(|slot| finish(&mut slot.lock().expect("no lane panics"))).is_some()
        };
        let help = || while do_next() {};
        let mut own = || {
            for slot in &slots {
                while !slot.try_lock().is_ok_and(|slot| slot.1.is_some()) && do_next() {}
                let mut slot = slot.lock().expect("no lane panics");
                finish(&mut slot);
                let result = slot.1.take().expect("its job is finished");
                drop(slot);
                take(result);
            }
        };
        match (&self.helpers, self.count.min(slots.len())) {
            (Some(helpers), lanes @ 2..) => helpers.beside(lanes - 1, &help, &mut own),
            _ => own(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    /// One thread, which meets the job before it helps, and again afterwards.
    struct Late(Barrier);

    impl Helpers for Late {
        fn beside(&self, _: usize, help: &(dyn Fn() + Sync), own: &mut dyn FnMut()) {
            std::thread::scope(|scope| {
                scope.spawn(|| {
                    self.0.wait();
                    help();
                    self.0.wait();
                });
                own();
            });
        }
    }

    #[test]
    fn a_late_helper_is_free_for_the_job_that_the_caller_has_taken() {
        let late = Arc::new(Late(Barrier::new(2)));
        let lanes = Lanes { count: 2, job_bytes: 1, helpers: Some(late.clone()) };
        let needs_the_helper = || {
            late.0.wait();
            late.0.wait();
            2
        };
        assert_eq!(lanes.both(|| 1, needs_the_helper), (1, 2));
    }
}
