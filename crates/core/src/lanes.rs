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
        let (mut own, mut own_result, slot) = (Some(own), None, Mutex::new((Some(other), None)));
        let help = || {
            let (other, result) = &mut *slot.lock().expect("no lane panics");
            *result = result.take().or_else(|| other.take().map(|other| other()));
        };
        let mut work = || {
            own_result = own.take().map(|own| own());
            help();
        };
        match self.helpers.as_ref().filter(|_| self.count > 1) {
            Some(helpers) => helpers.beside(1, &help, &mut work),
            None => work(),
        }
        own_result.zip(slot.into_inner().expect("no lane panics").1).expect("both have been done")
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
