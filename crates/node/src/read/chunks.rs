//! Dividing a download into chunks, each of which lies in one extent.
//!
//! An object that was uploaded in parts has a layout in place of extents, and only the parts in the
//! wanted range are looked up.
//!
//! A download lists its chunks far ahead, since it can no longer look them up once its value has
//! been overwritten. But the lists of all downloads share a budget. One that finds it spent lists
//! only a few chunks, and looks its value up again when it gets to their end.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use shardwright_api::{Client, Layout, Name, Position, Refusal, Result};
use shardwright_core::model::rows::{Extent, Value};
use shardwright_core::state::query::PartValues;
use shardwright_env::Rank;
use shardwright_runtime::budget::Reservation;
use shardwright_runtime::errors;

use super::Reader;
use super::fetch::Source;
use super::leases::Lease;
use super::read_ahead::BufferHandle;

const PAGE_PARTS: usize = 256;
/// Every download may list this many chunks, outside the budget.
const FREE_CHUNKS: usize = 16;
/// That is 16 GiB, in packs of the default size.
const MAX_CHUNKS: usize = 4096;
/// The memory for one chunk, its lease, and the name of its part.
const CHUNK_BYTES: u64 = 256;

/// A range of one of a value's extents.
pub(super) struct Chunk {
    /// The value, and the write that made it.
    pub(super) name: Arc<Name>,
    pub(super) position: Position,
    /// The extent's index in the value. Compaction may move the extent, but the index stays.
    pub(super) number: usize,
    pub(super) extent: Extent,
    pub(super) range: Range<usize>,
    /// How to read the extent, if all of it is wanted.
    source: Source,
    /// The whole value or part, if the extent has no hash.
    pub(super) unhashed: Option<Arc<Value>>,
}

impl Chunk {
    /// Its extent, with a hash. Returns `None` if an old value cannot be [given one](super::unhashed).
    pub(super) async fn hashed(&self, reader: &Arc<Reader>) -> Option<Extent> {
        match &self.unhashed {
            Some(value) => Box::pin(reader.hashed_for_client(&self.name, value, self.extent)).await,
            None => Some(self.extent),
        }
    }

    /// Reads some of it into a read-ahead buffer. Returns `None` if too few right shares came.
    pub(super) async fn read(
        &self,
        reader: &Arc<Reader>,
        client: Client,
        range: Range<usize>,
        rank: Rank,
    ) -> Result<Option<BufferHandle>> {
        let Some(extent) = self.hashed(reader).await else { return Ok(None) };
        let source =
            if range.len() == extent.len as usize { self.source } else { Source::Fragments };
        reader.read_chunk(client, &extent, range, source, rank).await
    }
}

/// What is left to fetch.
pub(super) struct Remaining {
    name: Arc<Name>,
    position: Position,
    source: Source,
    chunks: VecDeque<Chunk>,
    /// The wanted bytes of the value that come after those chunks.
    unlisted: Range<u64>,
    memory: Option<Reservation>,
    /// Keeps the packs of the listed chunks, until those have been sent.
    pub(super) lease: Lease,
}

impl Remaining {
    /// Lists the first chunks of a range of a value. It fails with a refusal if the object has been
    /// deleted, and its parts with it.
    pub(super) async fn new(
        reader: &Arc<Reader>,
        name: &Name,
        value: &Value,
        wanted: Range<u64>,
    ) -> Result<Remaining> {
        let mut remaining = Remaining {
            name: Arc::new(name.lasting(&value.info)),
            position: value.info.position,
            source: if value.layout.is_some() {
                Source::Fragments
            } else {
                reader.source_of(value)
            },
            chunks: VecDeque::with_capacity(1),
            lease: reader.lease(wanted.end - wanted.start),
            unlisted: wanted,
            memory: None,
        };
        remaining.list(reader, value).await?;
        Ok(remaining)
    }

    pub(super) fn listed(&self) -> impl Iterator<Item = &Chunk> + Clone {
        self.chunks.iter()
    }

    /// The next chunk, if it needs no lookup and is no longer than `bytes`.
    pub(super) fn next_within(&mut self, bytes: usize) -> Option<Chunk> {
        self.chunks.pop_front_if(|chunk| chunk.range.len() <= bytes)
    }

    /// The next chunk. It fails with a refusal if that is not listed, and the value has died.
    pub(super) async fn next(&mut self, reader: &Arc<Reader>) -> Result<Option<Chunk>> {
        if self.chunks.is_empty() && !self.unlisted.is_empty() {
            let value = self.look_up(reader).await?;
            self.memory = None;
            self.list(reader, &value).await?;
        }
        Ok(self.chunks.pop_front())
    }

    /// Lists the last `bytes` afresh if a set that held some of them has left, so that their new packs
    /// are leased. Returns whether it did. If the value has died, what has been fetched may still do.
    pub(super) async fn follow_drain(&mut self, reader: &Arc<Reader>, bytes: u64) -> Result<bool> {
        if !self.lease.sets().into_iter().any(|set| reader.order.has_left(set)) {
            return Ok(false);
        }
        let Ok(value) = self.look_up(reader).await else { return Ok(false) };
        tracing::debug!("a download followed its value to another set");
        self.chunks.clear();
        self.lease.clear();
        (self.unlisted.start, self.memory) = (self.unlisted.end - bytes, None);
        self.list(reader, &value).await?;
        Ok(true)
    }

    /// The value as it is now. It fails with a refusal if that has died.
    async fn look_up(&self, reader: &Arc<Reader>) -> Result<Value> {
        let (order, name) = (reader.order.clone(), Name::clone(&self.name));
        let value = reader.spawn_for_request(async move { order.ask(name).await }).await?;
        if value.info.position != self.position {
            return Err(Refusal::Gone.into());
        }
        if !value.is_valid() || value.info.size < self.unlisted.end {
            return Err(errors::invalid_peer_reply());
        }
        Ok(value)
    }

    async fn list(&mut self, reader: &Arc<Reader>, value: &Value) -> Result<()> {
        match &value.layout {
            Some(layout) => self.list_parts(reader, layout).await?,
            None => _ = self.list_extents(reader, self.name.clone(), value, 0),
        }
        self.chunks.shrink_to_fit();
        Ok(())
    }

    async fn list_parts(&mut self, reader: &Arc<Reader>, layout: &Layout) -> Result<()> {
        let upload = layout.upload;
        while !self.unlisted.is_empty() {
            let wanted = layout.parts().filter(|(_, held)| overlap(held, &self.unlisted).is_some());
            let parts: Vec<_> = wanted.take(PAGE_PARTS).collect();
            let order = reader.order.clone();
            let page = PartValues { upload, numbers: parts.iter().map(|part| part.0).collect() };
            let values = reader.spawn_for_request(async move { order.ask(page).await }).await?;
            if values.is_empty() {
                return Err(errors::invalid_peer_reply());
            }
            for ((number, held), value) in parts.into_iter().zip(values) {
                if value.layout.is_some() || !value.is_valid() {
                    return Err(errors::invalid_peer_reply());
                }
                if value.info.size != held.end - held.start {
                    return Err(Refusal::Gone.into());
                }
                let name = Arc::new(Name::Part { upload, number });
                if !self.list_extents(reader, name, &value, held.start) {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// Lists the wanted chunks of a value or a part, which begins at `start`. Returns whether there
    /// was room for all.
    fn list_extents(
        &mut self,
        reader: &Reader,
        name: Arc<Name>,
        value: &Value,
        mut start: u64,
    ) -> bool {
        let (position, mut shared) = (value.info.position, None);
        for (number, &extent) in value.extents.iter().enumerate() {
            let held = start..start + u64::from(extent.len);
            start = held.end;
            let Some(range) = overlap(&held, &self.unlisted) else { continue };
            if !self.make_room(reader) {
                return false;
            }
            self.unlisted.start = held.start + range.end;
            self.lease.push(&extent);
            let (name, range) = (name.clone(), range.start as usize..range.end as usize);
            let source = self.source;
            if let Source::Value { is_first, .. } = &mut self.source {
                *is_first = false;
            }
            let share = || shared.get_or_insert_with(|| Arc::new(value.clone())).clone();
            let unhashed = extent.hash.is_none().then(share);
            self.chunks.push_back(Chunk {
                name,
                position,
                number,
                extent,
                range,
                source,
                unhashed,
            });
        }
        true
    }

    fn make_room(&mut self, reader: &Reader) -> bool {
        match (self.chunks.len(), &mut self.memory) {
            (..FREE_CHUNKS, _) => true,
            (MAX_CHUNKS.., _) => false,
            (_, Some(memory)) => memory.try_grow(CHUNK_BYTES),
            (_, None) => {
                self.memory = reader.lists.try_reserve(CHUNK_BYTES);
                self.memory.is_some()
            }
        }
    }
}

/// Those of the `held` bytes that are `wanted`, counted from the first held.
fn overlap(held: &Range<u64>, wanted: &Range<u64>) -> Option<Range<u64>> {
    let within = |at: u64| at.clamp(held.start, held.end) - held.start;
    Some(within(wanted.start)..within(wanted.end)).filter(|range| !range.is_empty())
}
