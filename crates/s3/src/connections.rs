//! The open connections, and closing them all without cutting a request short.
//!
//! A request that crosses the close of an idle connection leaves its client in doubt. So for a
//! moment every answer only says `Connection: close`, which ends the connections that are in use.
//! Then the rest are *dismissed*: each ends as soon as it has no request under way.

use std::time::Duration;

use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::timeout;

/// How long a connection that is idle may still bring one last request.
pub const LAST_CALL: Duration = Duration::from_millis(250);

/// Dropping this closes them at once.
#[derive(Default)]
pub struct Connections {
    tasks: JoinSet<()>,
    /// One for each, since a signal that all shared would be a lock that every request took.
    dismissals: Vec<oneshot::Sender<()>>,
}

pub struct Dismissal(Option<oneshot::Receiver<()>>);

impl Connections {
    /// Waits until fewer than `most` are open.
    pub async fn make_room(&mut self, most: usize) {
        while self.tasks.try_join_next().is_some() {}
        if self.tasks.len() >= most {
            self.tasks.join_next().await;
        }
        if self.dismissals.len() > 2 * self.tasks.len() {
            self.dismissals.retain(|dismissal| !dismissal.is_closed());
        }
    }

    pub fn open<F>(&mut self, converse: impl FnOnce(Dismissal) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        self.dismissals.push(sender);
        self.tasks.spawn(converse(Dismissal(Some(receiver))));
    }

    /// Returns when all have ended.
    pub async fn close(mut self) {
        timeout(LAST_CALL, async { while self.tasks.join_next().await.is_some() {} }).await.ok();
        self.dismissals.clear();
        while self.tasks.join_next().await.is_some() {}
    }
}

impl Dismissal {
    /// Returns when the connection has been dismissed, and at once ever after.
    pub async fn wait(&mut self) {
        if let Some(receiver) = &mut self.0 {
            receiver.await.ok();
            self.0 = None;
        }
    }
}
