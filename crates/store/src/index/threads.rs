//! The threads behind an index's [`Lanes`]. They are started when they are first needed, which in a
//! small cluster is seldom or never.

use std::sync::{Arc, OnceLock};

use rayon_core::{ThreadPool, ThreadPoolBuilder};
use shardwright_core::lanes::{Helpers, Lanes};

use super::IndexSizes;

struct Threads {
    name: &'static str,
    count: usize,
    /// `None` if the system gave no more threads. The caller then does all the jobs.
    pool: OnceLock<Option<ThreadPool>>,
}

/// Three quarters of the processors that this process may use. Beyond 12, the serial part of a round
/// leaves little to gain.
pub fn usual_lanes() -> usize {
    std::thread::available_parallelism().map_or(1, |cores| (cores.get() * 3 / 4).clamp(1, 12))
}

/// Each kind of work has its own lanes, so that no short job waits behind a long one.
pub fn lanes(name: &'static str, count: usize, sizes: &IndexSizes) -> Lanes {
    let threads = Threads { name, count: count - 1, pool: OnceLock::new() };
    let helpers = sizes.has_threads.then(|| Arc::new(threads) as Arc<dyn Helpers>);
    Lanes { count, job_bytes: sizes.job_bytes, helpers }
}

impl Helpers for Threads {
    fn beside(&self, helpers: usize, help: &(dyn Fn() + Sync), own: &mut dyn FnMut()) {
        let &Threads { name, count, .. } = self;
        let pool = self.pool.get_or_init(|| {
            let builder = ThreadPoolBuilder::new().num_threads(count);
            builder.thread_name(move |number| format!("{name}-{number}")).build().ok()
        });
        let Some(pool) = pool else { return own() };
        pool.in_place_scope(|scope| {
            (0..helpers).for_each(|_| scope.spawn(|_| help()));
            own();
        });
    }
}
