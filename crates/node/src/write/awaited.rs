//! Timing the holders that answer a pack after its majority, for the gateway's [`Stragglers`].

use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use shardwright_core::model::ids::Place;
use shardwright_core::policy::dispersal::Dispersal;
use shardwright_core::policy::stragglers::{Stragglers, Watch};
use shardwright_env::{Env, Moment};

/// A holder that is this late may have lost its share, and is awaited no longer.
const LATEST: Duration = Duration::from_secs(1);

/// The answers that one pack still lacks. When it is dropped, they count as having come.
pub(super) struct Awaited {
    env: Env,
    stragglers: Arc<Mutex<Stragglers>>,
    watch: Watch,
}

impl Awaited {
    /// Begins when a majority has answered, which its distance alone would have allowed at `due_at`.
    pub(super) fn new(
        env: &Env,
        stragglers: &Arc<Mutex<Stragglers>>,
        due_at: Moment,
        dispersal: &Dispersal,
    ) -> Awaited {
        let watch = stragglers.lock().begin(env.now(), due_at, dispersal);
        Awaited { env: env.clone(), stragglers: stragglers.clone(), watch }
    }

    pub(super) fn answered(&self, place: Place) {
        self.stragglers.lock().answered(self.env.now(), self.watch, place);
    }

    /// Goes on listening in the background, once the pack has no more need of the answers.
    pub(super) fn outlast(self, mut answers: impl Stream<Item = Place> + Send + Unpin + 'static) {
        if !self.lacks_any() {
            return;
        }
        let (env, timer) = (self.env.clone(), self.env.clone());
        let listen = async move {
            while self.lacks_any()
                && let Some(place) = answers.next().await
            {
                self.answered(place);
            }
        };
        env.spawn(async move { _ = timer.timeout(LATEST, listen).await });
    }

    fn lacks_any(&self) -> bool {
        self.stragglers.lock().awaits(self.watch)
    }
}

impl Drop for Awaited {
    fn drop(&mut self) {
        self.stragglers.lock().end(self.env.now(), self.watch);
    }
}
