//! How the holder learns of changes to its set's pack table.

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
