//! Writing a head's pages, with the copies that the backup has or else with new ones.

use std::collections::{BTreeSet, HashMap};
use std::pin::pin;
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, stream};
use shardwright_api::{Digest, Version};
use tokio::time::{MissedTickBehavior, interval};
use tracing::warn;

use super::Runner;
use super::copy::{Copied, Copier};
use crate::copies::{self, Found};
use crate::format::{DATA, Entry, HeadName, PAGES, Piece, Record, Slot, padded};
use crate::progress::Amount;
use crate::snapshot::{self, Held, Listing};
use crate::store::{OBJECTS_IN_FLIGHT, sound};

/// An interrupted run loses what it has copied in this time.
const PAGE_INTERVAL: Duration = Duration::from_secs(1);

/// What has been written of a head's values.
#[derive(Default)]
pub struct Written {
    pub pages: Vec<Piece>,
    pub copied: Amount,
    pub lacking: Vec<Version>,
}

impl Runner {
    /// The values that need not be copied, by fingerprint: those of `basis`, and those that other runs
    /// have copied for a head of this number.
    pub(super) async fn known(
        &mut self,
        number: u64,
        basis: Option<HeadName>,
    ) -> Result<HashMap<Digest, Entry>> {
        let mut entries = Vec::new();
        let fresh = format!("{DATA}{}", padded(number));
        if let Some(basis) = basis {
            match sound(self.catalog.values(basis).await)? {
                Ok(values) => entries.extend(values.into_values()),
                Err(damage) => warn!("{damage}, so every value is copied again"),
            }
        }
        let pages = self.store.list(&format!("{PAGES}{}", padded(number)), None).await?;
        let pages = stream::iter(&pages).map(|page| self.store.read_json::<Vec<Record>>(&page.key));
        let mut pages = pages.buffer_unordered(OBJECTS_IN_FLIGHT);
        while let Some(page) = pages.next().await {
            for record in sound(page)?.unwrap_or_default() {
                if let Record::Value(entry) = record
                    && entry.pieces.iter().all(|it| it.object.starts_with(&fresh))
                {
                    entries.push(entry);
                }
            }
        }
        if !entries.is_empty() {
            let present = self.store.list(basis.map_or(&fresh, |_| DATA), None).await?;
            let present = BTreeSet::from_iter(present.iter().map(|listed| &*listed.key));
            entries.retain(|entry| entry.pieces.iter().all(|it| present.contains(&*it.object)));
        }
        Ok(entries.into_iter().map(|entry| (entry.version.fingerprint, entry)).collect())
    }

    pub(super) async fn write_values(
        &self,
        held: &Held<'_>,
        number: u64,
        listing: &mut Listing,
        mut known: HashMap<Digest, Entry>,
    ) -> Result<Written> {
        // Each read of a lost value would take as long as the client's patience.
        let status = self.source.status().await?;
        let has_losses =
            status.lost_packs > 0 || status.sets.iter().any(|set| set.damaged_values > 0);
        let lost = if has_losses { snapshot::lost(&self.source).await? } else { BTreeSet::new() };
        let mut written = Written::default();
        let (mut records, mut wanted) = (Vec::new(), Vec::new());
        for (slot, version) in std::mem::take(&mut listing.versions) {
            match (slot, version) {
                (_, Some(version)) if version.is_marker() => records.push(Record::Value(Entry {
                    version,
                    headers: <_>::default(),
                    pieces: Vec::new(),
                })),
                (_, Some(version)) if let Some(entry) = known.remove(&version.fingerprint) => {
                    records.push(record(listing, Entry { version, ..entry }))
                }
                (_, Some(version)) if lost.contains(&version.position) => {
                    written.lacking.push(version)
                }
                (_, Some(version)) => wanted.push(version),
                (slot, None) => records.extend(slot.emptied()),
            }
        }
        self.progress.begin("copying", wanted.iter().map(|version| version.size).sum());
        let Runner { source, store, options, progress, .. } = self;
        let mut copies =
            pin!(Copier::new(source, store, number, options.parallel, progress).copy(wanted));
        let mut fresh = Vec::new();
        let mut ticks = interval(PAGE_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let batch = tokio::select! {
                batch = copies.next() => batch,
                _ = ticks.tick() => {
                    written.pages.extend(store.add_pages(number, &std::mem::take(&mut fresh)).await?);
                    continue;
                }
            };
            let Some(batch) = batch else { break };
            if batch.is_err() {
                held.confirm().await?;
            }
            for copied in batch? {
                match copied {
                    Copied::Value(entry) => {
                        written.copied += entry.version.size;
                        fresh.push(record(listing, entry));
                    }
                    Copied::Unreadable(version) => written.lacking.push(version),
                }
            }
        }
        // An earlier value of such a key must not pass for the one that is lacking.
        let lacking = written.lacking.iter().filter_map(|version| Slot::of(version).emptied());
        records.extend(fresh.into_iter().chain(lacking));
        written.pages.extend(store.add_pages(number, &records).await?);
        Ok(written)
    }

    /// Adds the lacking values of which `basis` or an ancestor has a sound copy, which is now the only one.
    /// If the cluster's history has passed through that head, a position names the same bytes in both,
    /// whatever has become of their tags and their lock.
    pub(super) async fn salvage(
        &mut self,
        number: u64,
        (mut basis, is_own): (Option<HeadName>, bool),
        listing: &Listing,
        written: &mut Written,
    ) -> Result<()> {
        let Some(first) = written.lacking.iter().map(|it| it.position).min() else { return Ok(()) };
        let mut heads = Vec::new();
        while let Some(name) = basis.filter(|it| it.position >= first)
            && let Ok(manifest) = sound(self.catalog.manifest_going_back(name).await)?
        {
            heads.push(name);
            basis = manifest.parent.filter(|_| !manifest.is_after_restore);
        }
        let fits = |Found { sought, entry: Entry { version, .. }, .. }: &Found| {
            sought.fingerprint == version.fingerprint
                || is_own && sought.position == version.position
        };
        let found = copies::find((&self.store, &mut self.catalog), heads, &written.lacking, fits);
        let (mut records, mut saved) = (Vec::new(), BTreeSet::new());
        for Found { sought: version, entry, .. } in found.await? {
            saved.insert(version.position);
            records.push(record(listing, Entry { version, ..entry }));
        }
        written.lacking.retain(|it| !saved.contains(&it.position));
        written.pages.extend(self.store.add_pages(number, &records).await?);
        Ok(())
    }
}

/// A value's headers were read at another time than the snapshot's, when it may have had other tags.
fn record(listing: &Listing, mut entry: Entry) -> Record {
    let tags = listing.tags.get(&entry.version.position);
    entry.headers = entry.headers.with_tags(tags.unwrap_or(&<_>::default()));
    Record::Value(entry)
}
