//! Running work on all cores, since hashing takes more than one.

use anyhow::Result;
use tokio::task::JoinSet;

/// Runs `work` as a task of its own, which ends if the result is dropped.
pub fn spawned<T: Send + 'static>(
    work: impl Future<Output = Result<T>> + Send + 'static,
) -> impl Future<Output = Result<T>> + Send {
    let mut task = JoinSet::new();
    task.spawn(work);
    async move { task.join_next().await.expect("there is one task")? }
}
