//! Reading a head's values, in the order of their slots, from its pages and those of its ancestors.

use anyhow::Result;
use futures::StreamExt;
use shardwright_api::Position;

use crate::catalog::Catalog;
use crate::format::{Entry, HeadName, Slot};
use crate::sorter::{Cursor, Sorted, Sorter};
use crate::store::{Damage, Store, sound};

/// A head's values, or else those that are sure to be its values.
pub struct Index {
    /// What each slot has held, the latest first.
    changes: Sorted<Slot, Option<Entry>>,
    /// The damage that hides the rest.
    pub damage: Option<Damage>,
    /// No write that it hides is after this position.
    pub hidden_until: Option<Position>,
}

impl Index {
    /// Reads the `wanted` slots. A damaged page may have replaced or deleted anything that was listed before
    /// it. So only what is listed after the last damage is sure.
    pub async fn read(
        (store, catalog): (&Store, &mut Catalog),
        head: HeadName,
        wanted: impl Fn(&Slot) -> bool,
    ) -> Result<Index> {
        let first = Slot::Append(catalog.outline(head).await?.trimmed_before);
        let (mut next, mut damage, mut names) = (Some(head), None, Vec::new());
        while let Some(name) = next {
            match sound(catalog.outline(name).await)? {
                Ok(manifest) => {
                    names.extend(manifest.pages.iter().rev().map(|it| (name, it.object.clone())));
                    next = manifest.parent.filter(|_| !manifest.is_base);
                }
                Err(found) => (next, damage) = (None, Some((name, found))),
            }
        }
        let mut pages = store.read_pages(names.iter().map(|it| it.1.clone()));
        let mut changes = Sorter::default();
        for &(name, _) in &names {
            match sound(pages.next().await.expect("there is one for each name"))? {
                Ok(page) => {
                    for (slot, entry) in page.into_iter().rev().map(|it| it.into_change()) {
                        if slot >= first && wanted(&slot) {
                            changes.push(slot, &entry).await?;
                        }
                    }
                }
                Err(found) => {
                    damage = Some((name, found));
                    break;
                }
            }
        }
        let (hidden_until, damage) = damage.map(|(name, damage)| (name.position, damage)).unzip();
        Ok(Index { changes: changes.finish().await?, damage, hidden_until })
    }

    /// Reads all of a head, or fails.
    pub async fn whole(backup: (&Store, &mut Catalog), head: HeadName) -> Result<Index> {
        let mut index = Index::read(backup, head, |_| true).await?;
        index.damage.take().map_or(Ok(index), |damage| Err(damage.into()))
    }

    pub async fn entries(&self) -> Result<Entries> {
        let mut entries = Entries { changes: self.changes.read()?, next: None };
        entries.next().await?;
        Ok(entries)
    }
}

/// A place in an [`Index`].
pub struct Entries {
    changes: Cursor<Slot, Option<Entry>>,
    next: Option<(Slot, Entry)>,
}

impl Entries {
    pub fn peek(&self) -> Option<&Slot> {
        self.next.as_ref().map(|(slot, _)| slot)
    }

    pub async fn next(&mut self) -> Result<Option<(Slot, Entry)>> {
        let current = self.next.take();
        while self.next.is_none()
            && let Some((slot, entry)) = self.changes.next_distinct().await?
        {
            self.next = entry.map(|entry| (slot, entry));
        }
        Ok(current)
    }
}
