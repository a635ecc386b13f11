//! How the holder is told of changes to its set's pack table.

use shardwright_core::model::ids::PackId;
use shardwright_core::model::rows::Page;
use shardwright_core::model::set::Excerpt;
use shardwright_core::prune::planner::Contradiction;
use shardwright_runtime::rpc::message::Changes;

/// Whoever follows the set's pack table. While that is being loaded, it lags the state that others read.
pub trait PackTableObserver: Send + Sync {
    /// Moves on to a later state, of whose table it has every row once it has these changes.
    fn follow(&self, excerpt: Excerpt, changes: Changes) -> Result<(), Contradiction>;
    /// Takes in some rows of a later state, without moving on to it.
    fn absorb(&self, later: &Excerpt, changes: &Changes) -> Result<(), Contradiction>;
    /// Likewise for a part of a page, which begins at `from`. Returns the id at which to go on.
    fn load(&self, later: &Excerpt, page: &Page, from: PackId) -> Result<PackId, Contradiction>;
}
