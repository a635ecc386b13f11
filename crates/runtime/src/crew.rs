//! The tasks of one role, which end together when the server gives that role up.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{AbortHandle, abortable};
use parking_lot::Mutex;

use crate::context::Context;
use crate::stop::Stop;

/// A group of lasting tasks.
pub struct Crew {
    context: Arc<Context>,
    /// `None` once it has been dismissed.
    tasks: Mutex<Option<Vec<AbortHandle>>>,
}

impl Crew {
    /// A crew with no tasks.
    pub fn new(context: &Arc<Context>) -> Crew {
        Crew { context: context.clone(), tasks: Mutex::new(Some(Vec::new())) }
    }

    /// Wraps a task so that it ends with the others.
    pub fn enlist<F: Future>(&self, task: F) -> impl Future<Output = ()> + use<F> {
        let (task, handle) = abortable(task);
        match &mut *self.tasks.lock() {
            Some(tasks) => tasks.push(handle),
            None => handle.abort(),
        }
        task.map(drop)
    }

    /// Runs a task until it ends or the crew is dismissed.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.context.env.spawn(self.enlist(task));
    }

    /// The same, for a task whose failure stops the server.
    pub fn spawn_vital(&self, task: impl Future<Output = Result<(), Stop>> + Send + 'static) {
        self.spawn(self.context.vital(task));
    }

    /// Runs a task that commits and reads wait for. On a starved server it passes the work on shares.
    pub fn spawn_urgent(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.context.env.spawn_urgent(Box::pin(self.enlist(task)));
    }

    /// Ends each task where it next waits. Work that it has given to a blocking thread goes on.
    pub fn dismiss(&self) {
        self.tasks.lock().take().iter().flatten().for_each(AbortHandle::abort);
    }
}

impl Drop for Crew {
    fn drop(&mut self) {
        self.dismiss();
    }
}
