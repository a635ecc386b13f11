//! How the holder is told of changes to its set's pack table.

use shardwright_core::model::ids::PackId;
use shardwright_core::model::rows::PackPage;
use shardwright_core::model::set::SetView;
use shardwright_core::prune::planner::Contradiction;
use shardwright_runtime::rpc::message::Changes;

/// Whoever follows the set's pack table. While that is being loaded, it lags the state that others read.
pub trait PackTableObserver: Send + Sync {
    /// Moves on to a later state, of whose table it has every row once it has these changes.
    fn follow(&self, set_view: SetView, changes: Changes) -> Result<(), Contradiction>;
    /// Takes in some rows of a later state, without moving on to it.
    fn absorb(&self, later: &SetView, changes: &Changes) -> Result<(), Contradiction>;
    /// Likewise for a part of a page, which begins at `from`. Returns the id at which to go on.
    fn load(&self, later: &SetView, page: &PackPage, from: PackId)
    -> Result<PackId, Contradiction>;
}
