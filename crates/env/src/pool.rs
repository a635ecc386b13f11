//! A fixed number of threads, for a steady stream of short jobs that wait for the disk.
//!
//! Tokio's shared pool starts a thread whenever it finds none idle, and a thread that has just ended
//! a job is not idle yet. So a stream of short jobs makes that pool grow, even if only a few of them
//! run at a time, and every thread keeps memory of its own in the allocator.

use std::sync::{Arc, mpsc};

use tokio::sync::Semaphore;

use crate::{Env, Work};

/// Runs jobs on threads of its own, which end when it is dropped. If the runtime has no threads, it
/// runs them as any other blocking work, and only limits how many are under way.
pub struct Pool {
    env: Env,
    threads: Option<mpsc::Sender<Work>>,
    /// One permit for each thread. This bounds the queue too.
    idle: Arc<Semaphore>,
}

impl Pool {
    /// Starts the threads, and gives each this name.
    pub fn start(env: &Env, name: &str, threads: usize) -> Pool {
        let idle = Arc::new(Semaphore::new(threads));
        Pool { env: env.clone(), threads: env.start_threads(name, threads), idle }
    }

    /// Waits until a thread is idle, and gives it a job. It does not wait for the job to end.
    pub async fn spawn(&self, job: impl FnOnce() + Send + 'static) {
        let permit = self.idle.clone().acquire_owned().await.expect("it is never closed");
        let work = Box::new(move || {
            job();
            drop(permit);
        });
        match &self.threads {
            Some(threads) => threads.send(work).expect("the threads last as long as the pool"),
            None => self.env.spawn_blocking(work),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::Barrier;
    use std::thread;

    use super::*;
    use crate::TokioRuntime;

    #[tokio::test]
    async fn a_stream_of_short_jobs_uses_all_of_the_threads_at_once_and_no_others() {
        const THREADS: usize = 4;
        let pool = Pool::start(&Env::new(TokioRuntime::current()), "test", THREADS);
        let (used, threads) = mpsc::channel();
        let together = Arc::new(Barrier::new(THREADS));
        for job in 0..20_000 {
            let (used, together) = (used.clone(), together.clone());
            pool.spawn(move || {
                if job < THREADS {
                    together.wait();
                }
                used.send(thread::current().id()).unwrap();
            })
            .await;
        }
        drop(used);
        assert_eq!(HashSet::<_>::from_iter(threads).len(), THREADS);
    }
}
