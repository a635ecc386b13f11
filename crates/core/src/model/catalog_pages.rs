//! The [`Catalog`] in pages, so that a change stores and sends only the pages that it has touched.
//!
//! The catalog is some [paged maps](shardwright_api::PagedMap) and a small *head*. Whoever has an older
//! copy, be it a subscriber or the last checkpoint, is described by an [`Inventory`]. That depends only
//! on the copy's contents, so nobody remembers changes, and any voter can bring any copy up to date.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shardwright_api::{PageDigest, Pages};

use crate::flaws::Flaw;
use crate::model::catalog::Catalog;
use crate::model::rows;

/// A page of one of the catalog's maps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PageId {
    map: u8,
    number: u8,
}

/// A page and its encoding, unless it is empty.
pub type Page = (PageId, Option<Bytes>);

/// The digests of the pages that a copy of the catalog has.
pub type Inventory = BTreeMap<PageId, PageDigest>;

impl PageId {
    pub(crate) fn row(self) -> Vec<u8> {
        [rows::META, &[self.map, self.number]].concat()
    }

    pub(crate) fn of_row(key: &[u8]) -> Option<PageId> {
        let &[map, number] = key.strip_prefix(rows::META)? else { return None };
        Some(PageId { map, number })
    }
}

/// Lists the paged maps. Their places here are stored, so add new ones at the end.
macro_rules! maps {
    ($catalog:expr, $keyring:expr $(, $mutable:tt)?) => {[
        &$($mutable)? $catalog.buckets,
        &$($mutable)? $catalog.configs,
        &$($mutable)? $catalog.addresses,
        &$($mutable)? $keyring.credentials,
        &$($mutable)? $keyring.former,
        &$($mutable)? $keyring.suspended.buckets,
    ]};
}

impl Catalog {
    fn maps(&self) -> [&dyn Pages; 6] {
        maps!(self, self.keyring)
    }

    fn maps_mut(&mut self) -> [&mut dyn Pages; 6] {
        let keyring = Arc::make_mut(&mut self.keyring);
        maps!(self, keyring, mut)
    }

    /// All of it but its pages.
    pub fn head(&self) -> Catalog {
        let mut head = self.clone();
        head.maps_mut().into_iter().for_each(|map| map.clear());
        head
    }

    /// Its pages under another head.
    pub fn with_head(&self, head: Catalog) -> Catalog {
        let Catalog { buckets, configs, addresses, .. } = self.clone();
        let mut catalog = Catalog { buckets, configs, addresses, ..head };
        let keyring = Arc::make_mut(&mut catalog.keyring);
        keyring.credentials = self.keyring.credentials.clone();
        keyring.former = self.keyring.former.clone();
        keyring.suspended.buckets = self.keyring.suspended.buckets.clone();
        catalog
    }

    /// What pages it has.
    pub fn inventory(&self) -> Inventory {
        let of_map = |(pages, map): (&dyn Pages, u8)| {
            pages
                .digests()
                .into_iter()
                .map(move |(number, digest)| (PageId { map, number }, digest))
        };
        self.maps().into_iter().zip(0..).flat_map(of_map).collect()
    }

    /// The pages in which it differs from a copy.
    pub fn pages_unlike(&self, copy: &Inventory) -> impl Iterator<Item = Page> + use<'_> {
        let own = self.inventory();
        let changed = own.iter().filter(|&(id, digest)| copy.get(id) != Some(digest));
        let is_emptied =
            |id: &&PageId| !own.contains_key(id) && !Flaw::KeepEmptiedPages.is_planted();
        let ids =
            Vec::from_iter(copy.keys().filter(is_emptied).chain(changed.map(|it| it.0)).copied());
        let page = |id: PageId| self.maps().get(usize::from(id.map))?.page(id.number);
        ids.into_iter().map(move |id| (id, page(id).map(Bytes::from)))
    }

    /// Replaces a page. Returns `false`, and changes nothing, if it is malformed.
    pub fn set_page(&mut self, id: PageId, page: Option<&[u8]>) -> bool {
        self.maps_mut()
            .get_mut(usize::from(id.map))
            .is_some_and(|map| map.set_page(id.number, page))
    }
}
