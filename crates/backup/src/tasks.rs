//! Running work on all cores, since hashing takes more than one.

use std::sync::Arc;

use anyhow::Result;
use futures::FutureExt;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

/// Runs `work` as a task of its own, which ends if the result is dropped.
pub fn spawned<T: Send + 'static>(
    work: impl Future<Output = Result<T>> + Send + 'static,
) -> impl Future<Output = Result<T>> + Send {
    let mut task = JoinSet::new();
    task.spawn(work);
    async move { task.join_next().await.expect("there is one task")? }
}

/// The same, once it has one of these `turns`. They go in order, so those at work are nearly all of one batch,
/// whose own task would have only one core for them. And until then it takes no memory for its request.
pub async fn in_turn<T: Send + 'static, Work: Future<Output = Result<T>> + Send + 'static>(
    turns: &Arc<Semaphore>,
    work: impl FnOnce() -> Work,
) -> Result<T> {
    let turn = turns.clone().acquire_owned().await?;
    let task = spawned(work().inspect(|_| drop(turn)));
    task.await
}
