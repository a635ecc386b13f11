//! How the holder learns of changes to its set's pack table.

use std::sync::Arc;

use parking_lot::Mutex;
use shardwright_core::model::ids::PackId;
use shardwright_core::model::rows::PackPage;
use shardwright_core::model::set::SetView;
use shardwright_core::prune::planner::Contradiction;
use shardwright_runtime::rpc::message::Changes;

/// Keeps a copy of one set's pack table. While the copy is being loaded, it is behind the state
/// that readers see.
pub trait PackTableObserver: Send + Sync {
    /// Advances to a later state. With these changes, the copy has every row of that state's table.
    fn follow(&self, set_view: SetView, changes: Changes) -> Result<(), Contradiction>;
    /// Takes in changed rows from a later state while loading, without advancing to that state.
    fn absorb(&self, later: &SetView, changes: &Changes) -> Result<(), Contradiction>;
    /// Takes in some rows of a page from a later state, starting at `from`. Returns the id at which
    /// to continue.
    fn load(&self, later: &SetView, page: &PackPage, from: PackId)
    -> Result<PackId, Contradiction>;
}

/// Passes changes on from one role of a server. Once it is closed, work that the role has left on other
/// threads cannot reach the observer.
pub struct Tap(Mutex<Flow>);

struct Flow {
    observer: Option<Arc<dyn PackTableObserver>>,
    /// The Raft index of the latest state that it has shown.
    shown: u64,
}

impl Tap {
    /// An open tap.
    pub fn new(observer: Arc<dyn PackTableObserver>) -> Arc<Tap> {
        Arc::new(Tap(Mutex::new(Flow { observer: Some(observer), shown: 0 })))
    }

    /// Waits for a change that is under way. Returns the Raft index of the latest state shown.
    pub fn close(&self) -> u64 {
        let mut flow = self.0.lock();
        flow.observer = None;
        flow.shown
    }

    fn pass<T>(&self, applied: u64, show: impl FnOnce(&dyn PackTableObserver) -> T) -> Option<T> {
        let mut flow = self.0.lock();
        flow.shown = flow.shown.max(applied);
        flow.observer.as_deref().map(show)
    }
}

impl PackTableObserver for Tap {
    fn follow(&self, set_view: SetView, changes: Changes) -> Result<(), Contradiction> {
        self.pass(set_view.applied, |it| it.follow(set_view, changes)).unwrap_or(Ok(()))
    }

    fn absorb(&self, later: &SetView, changes: &Changes) -> Result<(), Contradiction> {
        self.pass(later.applied, |it| it.absorb(later, changes)).unwrap_or(Ok(()))
    }

    fn load(
        &self,
        later: &SetView,
        page: &PackPage,
        from: PackId,
    ) -> Result<PackId, Contradiction> {
        self.pass(later.applied, |it| it.load(later, page, from)).unwrap_or(Ok(page.ids.end))
    }
}
