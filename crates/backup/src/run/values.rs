//! Writing a head's pages, with the copies that the backup has or else with new ones.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use anyhow::Result;
use futures::StreamExt;
use shardwright_api::{Key, Position, Tags, Version};
use tokio::time::{MissedTickBehavior, interval};

use super::Runner;
use super::copy::{Copied, Copier, Wanted};
use super::known::{Known, Turn, turn_of};
use crate::copies::{self, Found};
use crate::format::{Entry, HeadName, Piece, Record, Slot};
use crate::progress::Amount;
use crate::snapshot::{self, Content, Held};
use crate::sorter::{Cursor, Sorted, Sorter};
use crate::spool::Spool;
use crate::store::{PAGE_RECORDS, Store, sound};

/// An interrupted run loses what it has copied in this time.
const PAGE_INTERVAL: Duration = Duration::from_secs(1);

/// What has been written of a head's values.
#[derive(Default)]
pub struct Written {
    pub pages: Vec<Piece>,
    pub copied: Amount,
    pub lacking: Vec<Wanted>,
}

/// A head's pages, and the records that have yet to fill one.
struct Pages<'a> {
    store: &'a Store,
    number: u64,
    written: Vec<Piece>,
    records: Vec<Record>,
}

impl Pages<'_> {
    async fn push(&mut self, record: Record) -> Result<()> {
        self.records.push(record);
        if self.records.len() >= PAGE_RECORDS { self.flush().await } else { Ok(()) }
    }

    async fn flush(&mut self) -> Result<()> {
        let records = std::mem::take(&mut self.records);
        self.written.extend(self.store.add_pages(self.number, &records).await?);
        Ok(())
    }
}

impl Runner {
    pub(super) async fn list(
        &self,
        held: &Held<'_>,
        since: Option<Position>,
    ) -> Result<Sorted<Slot, Content>> {
        let mut listing = Sorter::default();
        let note = async |slot, content| listing.push(slot, &content).await;
        held.list(since, &self.progress, note).await?;
        listing.finish().await
    }

    /// The values that the last head lacks, with the tags that they have now.
    pub(super) async fn tagged(
        &self,
        held: &Held<'_>,
        lacking: &[Version],
    ) -> Result<Sorted<Slot, Content>> {
        let mut tags = BTreeMap::from_iter(lacking.iter().map(|it| (it.position, Tags::new())));
        let note = async |_, content: Content| {
            if let Some((version, found)) = content {
                tags.entry(version.position).and_modify(|it| *it = found);
            }
            Ok(())
        };
        if !lacking.is_empty() {
            held.list(None, &self.progress, note).await?;
        }
        let mut listing = Sorter::default();
        for version in lacking {
            let content = Some((version.clone(), tags[&version.position].clone()));
            listing.push(Slot::of(version), &content).await?;
        }
        listing.finish().await
    }

    /// Each read of a lost value would take as long as the client's patience.
    async fn lost(&self) -> Result<Cursor<(Option<String>, Position), ()>> {
        let (status, mut lost) = (self.source.status().await?, Sorter::default());
        if status.lost_packs > 0 || status.sets.iter().any(|set| set.damaged_values > 0) {
            let note =
                async |key: Option<Key>, at| lost.push((key.map(|it| it.bucket), at), &()).await;
            snapshot::lost(&self.source, note).await?;
        }
        lost.read().await
    }

    pub(super) async fn write_values(
        &self,
        held: &Held<'_>,
        number: u64,
        listing: Sorted<Slot, Content>,
        mut known: Known,
    ) -> Result<Written> {
        let Runner { source, store, options, progress, .. } = self;
        let pages = || Pages { store, number, written: Vec::new(), records: Vec::new() };
        let (mut old, mut fresh, mut written) = (pages(), pages(), Written::default());
        let (mut slots, mut values) = (listing.read()?, Sorter::<Turn, Wanted>::default());
        slots.skip_while(|it| *it < Slot::Append(held.snapshot.trimmed_before)).await?;
        while let Some((slot, content)) = slots.next_latest().await? {
            match content {
                Some((version, _)) if version.is_marker() => {
                    let (headers, pieces) = <_>::default();
                    old.push(Record::Value(Entry { version, headers, pieces })).await?
                }
                Some(value) => values.push(turn_of(&value.0), &value).await?,
                None if let Some(record) = slot.emptied() => old.push(record).await?,
                None => {}
            }
        }
        drop((slots, listing));

        let (mut values, mut lost) = (values.read().await?, self.lost().await?);
        let (mut wanted, mut total) = (Spool::default(), Amount::default());
        while let Some((turn, (version, tags))) = values.next().await? {
            if let Some(entry) = known.find(&turn).await? {
                old.push(record(Entry { version, ..entry }, &tags)).await?;
            } else if lost.has(&(turn.0, turn.1)).await? {
                written.lacking.push((version, tags));
            } else {
                total += version.size;
                wanted.push(&(version, tags))?;
            }
        }
        drop((values, known));

        progress.begin("copying", total);
        let copier = Copier::new(source, store, number, options.parallel, progress);
        let mut copies = pin!(copier.copy(wanted.iter()));
        let mut ticks = interval(PAGE_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let batch = tokio::select! {
                batch = copies.next() => batch,
                _ = ticks.tick() => {
                    fresh.flush().await?;
                    continue;
                }
            };
            let Some(batch) = batch else { break };
            if batch.is_err() {
                held.confirm().await?;
            }
            for copied in batch? {
                match copied {
                    Copied::Value(entry, tags) => {
                        written.copied += entry.version.size;
                        fresh.push(record(entry, &tags)).await?;
                    }
                    Copied::Unreadable(value) => written.lacking.push(value),
                }
            }
        }
        // An earlier value of such a key must not pass for the one that is lacking.
        let lacking = written.lacking.iter().filter_map(|(version, _)| Slot::of(version).emptied());
        for record in fresh.records.into_iter().chain(lacking) {
            old.push(record).await?;
        }
        old.flush().await?;
        Ok(Written { pages: [fresh.written, old.written].concat(), ..written })
    }

    /// Adds the lacking values of which `basis` or an ancestor has a sound copy, which is now the only one.
    /// If the cluster's history has passed through that head, a position names the same bytes in both,
    /// whatever has become of their tags and their lock.
    pub(super) async fn salvage(
        &mut self,
        number: u64,
        (mut basis, is_own): (Option<HeadName>, bool),
        written: &mut Written,
    ) -> Result<()> {
        let sought = Vec::from_iter(written.lacking.iter().map(|(version, _)| version.clone()));
        let Some(first) = sought.iter().map(|it| it.position).min() else { return Ok(()) };
        let mut heads = Vec::new();
        while let Some(name) = basis.filter(|it| it.position >= first)
            && let Ok(manifest) = sound(self.catalog.outline(name).await)?
        {
            heads.push(name);
            basis = manifest.parent.filter(|_| !manifest.is_after_restore);
        }
        let fits = |Found { sought, entry: Entry { version, .. }, .. }: &Found| {
            sought.fingerprint == version.fingerprint
                || is_own && sought.position == version.position
        };
        let found = copies::find((&self.store, &mut self.catalog), heads, &sought, fits).await?;
        let mut found =
            BTreeMap::from_iter(found.into_iter().map(|it| (it.sought.position, it.entry)));
        let mut records = Vec::new();
        for (version, tags) in std::mem::take(&mut written.lacking) {
            match found.remove(&version.position) {
                Some(entry) => records.push(record(Entry { version, ..entry }, &tags)),
                None => written.lacking.push((version, tags)),
            }
        }
        written.pages.extend(self.store.add_pages(number, &records).await?);
        Ok(())
    }
}

/// A value's headers were read at another time than the snapshot's, when it may have had other tags.
fn record(mut entry: Entry, tags: &Tags) -> Record {
    entry.headers = entry.headers.with_tags(tags);
    Record::Value(entry)
}
