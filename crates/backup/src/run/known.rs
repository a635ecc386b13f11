//! Finding the values that a run need not copy, since the backup has them.

use std::sync::Arc;

use anyhow::Result;
use futures::StreamExt;
use shardwright_api::{Digest, Position, Version};
use tracing::warn;

use super::Runner;
use crate::format::{DATA, Entry, HeadName, PAGES, Record, padded};
use crate::index::Index;
use crate::sorter::{Cursor, Sorter};
use crate::store::sound;

/// Where a write comes among those that are copied. Values of one bucket and age tend to die together, so
/// that a prune can delete their object.
pub type Turn = (Option<String>, Position, Digest);

pub fn turn_of(version: &Version) -> Turn {
    (version.key.as_ref().map(|key| key.bucket.clone()), version.position, version.fingerprint)
}

/// Copies, and the objects that they need.
#[derive(Default)]
struct Gathered {
    /// Each has a number.
    entries: Sorter<(Turn, u64), Entry>,
    users: Sorter<Arc<str>, (Turn, u64)>,
    count: u64,
}

impl Gathered {
    async fn add(&mut self, entry: &Entry) -> Result<()> {
        let name = (turn_of(&entry.version), self.count);
        self.count += 1;
        for piece in &entry.pieces {
            self.users.push(piece.object.clone(), &name).await?;
        }
        self.entries.push(name, entry).await
    }
}

/// The copies that the backup has.
pub struct Known {
    entries: Cursor<(Turn, u64), Entry>,
    broken: Cursor<(Turn, u64), ()>,
}

impl Known {
    /// The newest copy of a write that has all its objects. Writes must be sought in order.
    pub async fn find(&mut self, turn: &Turn) -> Result<Option<Entry>> {
        self.entries.skip_while(|it| it.0 < *turn).await?;
        let mut found = None;
        while let Some((name, entry)) = self.entries.next_if(|it| it.0 == *turn).await? {
            if !self.broken.has(&name).await? {
                found = Some(entry);
            }
        }
        Ok(found)
    }
}

impl Runner {
    /// The values of `basis`, and those that other runs have copied for a head of this number.
    pub(super) async fn known(&mut self, number: u64, basis: Option<HeadName>) -> Result<Known> {
        let (mut all, fresh) = (Gathered::default(), format!("{DATA}{}", padded(number)));
        if let Some(basis) = basis {
            match sound(Index::whole((&self.store, &mut self.catalog), basis).await)? {
                Ok(index) => {
                    let mut entries = index.entries().await?;
                    while let Some((_, entry)) = entries.next().await? {
                        all.add(&entry).await?;
                    }
                }
                Err(damage) => warn!("{damage}, so every value is copied again"),
            }
        }
        let pages = self.store.list(&format!("{PAGES}{}", padded(number)), None).await?;
        let mut pages = self.store.read_pages(pages.into_iter().map(|page| page.key.into()));
        while let Some(page) = pages.next().await {
            for entry in sound(page)?.unwrap_or_default().into_iter().filter_map(Record::into_entry)
            {
                if entry.pieces.iter().all(|it| it.object.starts_with(&fresh)) {
                    all.add(&entry).await?;
                }
            }
        }
        let (entries, mut users) = (all.entries.read().await?, all.users.read().await?);
        let mut broken = Sorter::default();
        if users.peek().is_some() {
            let mut present = self.store.sizes(basis.map_or(&fresh, |_| DATA)).await?;
            while let Some((object, name)) = users.next().await? {
                if !present.has(&object).await? {
                    broken.push(name, &()).await?;
                }
            }
        }
        Ok(Known { entries, broken: broken.read().await? })
    }
}
