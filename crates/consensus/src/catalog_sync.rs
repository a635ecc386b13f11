//! Bringing a subscriber's catalog up to date, by the [pages](shardwright_core::model::catalog_pages) that differ.
//!
//! A poll lists the pages that the subscriber has, if they are few or the catalog is changing. The
//! relay answers with the others, and the head. If those are many, they come in several replies, and
//! the subscriber goes on using its old catalog until it has all of a new one.

use std::sync::Arc;

use shardwright_core::model::catalog::Catalog;
use shardwright_core::model::catalog_pages::{Inventory, Page};
use shardwright_runtime::rpc::message::{CatalogUpdate, Follow, HeldPages};

/// An inventory of up to this many pages goes with every poll.
const FEW_PAGES: usize = 16;
/// The first reply has this many bytes of pages, or one page. Each further one may have twice as many,
/// so that a subscriber overtakes any stream of changes.
const FIRST_REPLY_BYTES: usize = 256 << 10;
const MOST_DOUBLINGS: u8 = 6;

/// What a relay sends of its catalog: all that the asker lacks, or else only some pages.
pub(crate) fn update(
    catalog: &Catalog,
    follow: &Follow,
) -> Result<Option<CatalogUpdate>, Vec<Page>> {
    if catalog.changed_at <= follow.since {
        return Ok(None);
    }
    let Some(HeldPages { inventory, replies }) = &follow.held_pages else { return Err(Vec::new()) };
    let (mut pages, mut bytes) = (Vec::new(), 0);
    for page in catalog.pages_unlike(inventory) {
        bytes += page.1.as_ref().map_or(0, |it| it.len());
        if bytes > FIRST_REPLY_BYTES << MOST_DOUBLINGS.min(*replies) && !pages.is_empty() {
            tracing::debug!("sent a part of the catalog");
            return Err(pages);
        }
        pages.push(page);
    }
    Ok(Some(CatalogUpdate { head: catalog.head(), pages }))
}

/// The pages that a subscriber has received. They may be of several states.
#[derive(Default)]
pub(crate) struct Draft {
    catalog: Catalog,
    inventory: Inventory,
    /// How many replies have had only pages, since the last update.
    replies: u8,
    is_changing: bool,
}

impl Draft {
    /// What the next poll says of them.
    pub(crate) fn held_pages(&self) -> Option<HeldPages> {
        let is_wanted = self.is_changing || self.inventory.len() <= FEW_PAGES;
        is_wanted.then(|| HeldPages { inventory: self.inventory.clone(), replies: self.replies })
    }

    /// Returns whether they are well formed.
    pub(crate) fn add(&mut self, pages: &[Page]) -> bool {
        let are_valid = pages.iter().all(|(id, page)| self.catalog.set_page(*id, page.as_deref()));
        self.inventory = self.catalog.inventory();
        self.replies = self.replies.saturating_add(1);
        self.is_changing = true;
        are_valid
    }

    /// The relay's catalog, unless its update is malformed.
    pub(crate) fn complete(&mut self, update: &CatalogUpdate) -> Option<Arc<Catalog>> {
        let is_valid = self.add(&update.pages);
        self.replies = 0;
        is_valid.then(|| Arc::new(self.catalog.with_head(update.head.clone())))
    }

    /// Notes that a poll has found the catalog unchanged.
    pub(crate) fn rest(&mut self) {
        self.is_changing = false;
    }
}
