//! What the applier and the [comparison of states](super::comparing) share.

use parking_lot::Mutex;
use shardwright_core::state::read::State;
use shardwright_core::voting::comparison::Digest;
use tokio::sync::oneshot;

/// What a voter remembers from one comparison to the next.
#[derive(Default)]
pub(super) struct Comparing {
    /// The index at which the state is wanted.
    pub(super) wanted: Mutex<Option<(u64, oneshot::Sender<State>)>>,
    /// The last digest that this voter gave, and its index.
    pub(super) given: Mutex<Option<(u64, Digest)>>,
    /// The first key of the current slice. Followers note it too, so that a new leader goes on there.
    pub(super) from: Mutex<Vec<u8>>,
    /// How much of the log has been applied since this was last taken.
    pub(super) applied_bytes: Mutex<u64>,
}

impl Comparing {
    /// The entry after which the applier should publish its state.
    pub(super) fn wanted_index(&self) -> Option<u64> {
        self.wanted.lock().as_ref().map(|&(index, _)| index)
    }

    pub(super) fn count(&self, applied_bytes: u64) {
        *self.applied_bytes.lock() += applied_bytes;
    }

    /// Takes each state that the applier has published.
    pub(super) fn offer(&self, state: &State) {
        if let Some((_, sender)) = self.wanted.lock().take_if(|it| it.0 <= state.meta.applied) {
            let _ = sender.send(state.clone());
        }
    }
}
