//! A part of the threads that may block, for work that clients can cause.
//!
//! The runtime's blocking threads have one queue, which also carries the Raft log's writes, the applier
//! and the shares' writes. A job in it runs even if nobody waits for it any more. So a client's job
//! waits for its turn here, where dropping it costs nothing, and keeps that turn until it has ended.

use std::sync::Arc;

use shardwright_api::Client;
use shardwright_api::fair::{Semaphore, Sharing};
use shardwright_env::Env;

/// A limit on how many jobs of one kind run at once. All such limits together must stay well under the
/// runtime's 512 threads.
pub struct Threads {
    env: Env,
    turns: Arc<Semaphore>,
}

impl Threads {
    /// At most `count` threads, which clients share in this way.
    pub fn new(env: &Env, count: u64, sharing: Sharing) -> Threads {
        Threads { env: env.clone(), turns: Semaphore::new(count, sharing) }
    }

    /// Runs `work`, in order of arrival.
    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.run_for(Client::default(), work).await
    }

    /// Runs `work` in a client's turn. If the future is dropped before that, it never runs.
    pub async fn run_for<T: Send + 'static>(
        &self,
        client: Client,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let mut turn = self.turns.permit(client);
        turn.grow(1).await;
        let job = move || {
            let _turn = turn;
            work()
        };
        self.env.blocking(job).await
    }
}
