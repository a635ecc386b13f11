//! Finding the live values of some packs, by their tables of contents.
//!
//! A table that is wrong or unreadable leaves some of its pack's live bytes unexplained. If that pack
//! must be emptied, the whole index is searched for its values, a few pages each second, while other
//! rounds go on. So a bad table delays one pack, and never keeps it for ever.

use std::collections::BTreeSet;
use std::pin::pin;

use futures::{StreamExt, stream};
use shardwright_api::Result;
use shardwright_core::maintenance::merging::ROUND_PACKS;
use shardwright_core::model::contents::{LiveExtent, MAX_ENTRIES, PAGE_PACKS};
use shardwright_core::model::ids::PackId;
use shardwright_core::model::rows::Pack;
use shardwright_core::state::query::{LiveExtentsIn, SearchFor};
use shardwright_runtime::errors;

use super::{Compactor, READS_IN_FLIGHT};

/// A round takes on no further packs once it has this many values.
const ROUND_VALUES: usize = 1 << 14;
/// How many pages of the index a search reads after each round.
const SEARCH_PAGES: usize = 64;

#[derive(Default)]
pub(super) struct Found {
    /// The packs that were looked at, which are the first of those that were asked for; and whether
    /// all the values of each were found.
    pub(super) packs: Vec<(PackId, bool)>,
    pub(super) values: Vec<LiveExtent>,
}

impl Found {
    /// Leaves out the values of the packs that also hold some which were not found.
    pub(super) fn keep_whole_packs(&mut self) {
        let partial = BTreeSet::from_iter(self.packs.iter().filter(|it| !it.1).map(|it| it.0));
        self.values.retain(|value| !partial.contains(&value.extent.pack));
    }
}

#[derive(Default)]
pub(super) struct Search {
    /// The packs that the current pass over the index looks for. The pass resumes at the key
    /// `from`.
    sought: BTreeSet<PackId>,
    from: Vec<u8>,
    /// The packs that the next pass will look for.
    waiting: BTreeSet<PackId>,
}

impl Search {
    /// Whether it could not take on another page of packs.
    pub(super) fn is_full(&self) -> bool {
        self.waiting.len() + PAGE_PACKS > ROUND_PACKS
    }

    pub(super) fn note(&mut self, found: &Found) {
        for &(id, is_complete) in &found.packs {
            if is_complete {
                self.sought.remove(&id);
                self.waiting.remove(&id);
            } else if self.waiting.len() < ROUND_PACKS && !self.sought.contains(&id) {
                self.waiting.insert(id);
            }
        }
    }
}

impl Compactor {
    pub(super) async fn find(&self, packs: &[(PackId, Pack)]) -> Result<Found> {
        let identity = self.context.identity;
        let read = async |(id, pack): (PackId, Pack)| {
            (id, self.reader.read_contents(id, &pack).await.entries)
        };
        let mut tables = pin!(stream::iter(packs.to_vec()).map(read).buffered(READS_IN_FLIGHT));
        let mut found = Found::default();
        while found.packs.len() < packs.len() && found.values.len() < ROUND_VALUES {
            let (mut page, mut entries) = (Vec::new(), 0);
            while page.len() < PAGE_PACKS
                && entries < MAX_ENTRIES
                && let Some(table) = tables.next().await
            {
                entries += table.1.len();
                page.push(table);
            }
            let ids: Vec<_> = page.iter().map(|&(id, _)| id).collect();
            let answers =
                self.order.ask(LiveExtentsIn { set: identity.set(), tables: page }).await?;
            if answers.len() != ids.len() {
                return Err(errors::invalid_peer_reply());
            }
            for (id, survivors) in ids.into_iter().zip(answers) {
                found.packs.push((id, survivors.missing_bytes == 0));
                found.values.extend(survivors.found);
            }
        }
        found.values.retain(|value| value.is_valid());
        Ok(found)
    }

    /// Searches the next few pages of the index, and returns the values found.
    pub(super) async fn search_on(&mut self) -> Result<Vec<LiveExtent>> {
        let search = &mut self.search;
        let mut values = Vec::new();
        search.sought.retain(|&id| self.holder.is_live(id));
        if search.sought.is_empty() {
            search.sought = std::mem::take(&mut search.waiting);
            search.sought.retain(|&id| self.holder.is_live(id));
            search.from.clear();
        }
        for _ in 0..SEARCH_PAGES {
            if search.sought.is_empty() || values.len() >= ROUND_VALUES {
                break;
            }
            tracing::debug!("searching the index for values that their packs do not list");
            self.context.counters.searched_pages.inc();
            let query = SearchFor { packs: search.sought.clone(), from: search.from.clone() };
            let (found, next) = self.order.ask(query).await?;
            values.extend(found);
            match next {
                Some(next) => search.from = next,
                None => search.sought.clear(),
            }
        }
        values.retain(|value| value.is_valid());
        Ok(values)
    }
}
