//! Keeping a voter's holder in step with the pack table in its index.
//!
//! Normally the holder is told what each round of applying has changed. After a start or a snapshot
//! it needs the whole table, which may have tens of millions of rows. It then gets one page with
//! each round, from that round's state, so the voter keeps applying and no old state is pinned.

use std::sync::Arc;

use shardwright_core::model::ids::PackId;
use shardwright_core::model::numbering::Span;
use shardwright_core::state::read::State;
use shardwright_runtime::rpc::message::Changes;
use shardwright_runtime::stop::Stop;

use crate::pack_table::PackTableObserver;

pub(super) struct PackTableLoader {
    observer: Arc<dyn PackTableObserver>,
    own: Span,
    page_rows: usize,
    /// The observer's rows from this id on may be out of date.
    stale_from: PackId,
}

impl PackTableLoader {
    pub(super) fn new(
        observer: Arc<dyn PackTableObserver>,
        own: Span,
        page_rows: usize,
    ) -> PackTableLoader {
        PackTableLoader { observer, own, page_rows, stale_from: PackId::FIRST }
    }

    /// Loads the whole table again, because a snapshot has brought changes that this voter did not
    /// see one by one.
    pub(super) fn restart(&mut self) {
        self.stale_from = PackId::FIRST;
    }

    /// Whether another round is wanted, even if there is nothing to apply.
    pub(super) fn is_loading(&self) -> bool {
        self.stale_from < PackId::END
    }

    /// Passes on a round's changes, and the next page of the table if it is being loaded.
    pub(super) fn tell(&mut self, state: &State, mut changes: Changes) -> Result<(), Stop> {
        let set_view = state.meta.own_set_view(self.own);
        if self.is_loading() {
            self.observer.absorb(&set_view, &std::mem::take(&mut changes))?;
            let page =
                state.pack_page(self.own.set, self.stale_from..PackId::END, self.page_rows)?;
            self.stale_from = self.observer.load(&set_view, &page, self.stale_from)?;
        }
        if self.is_loading() {
            tracing::debug!("the planner needs a further page of the index");
            return Ok(());
        }
        Ok(self.observer.follow(set_view, changes)?)
    }
}
