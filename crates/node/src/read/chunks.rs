//! Dividing a download into chunks, each of which lies in one extent.
//!
//! An object that was uploaded in parts has a layout in place of extents. Its parts are looked up
//! a page at a time, for the range that is wanted and as the download gets there.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use shardwright_api::{Layout, Name, Position, Refusal, Result, UploadId};
use shardwright_core::model::rows::{Extent, Value};
use shardwright_core::state::query::PartValues;
use shardwright_runtime::errors;

use super::Reader;
use super::fetch::Source;

const PAGE_PARTS: usize = 256;

/// A range of one of a value's extents.
pub(super) struct Chunk {
    /// The value, and the write that made it.
    pub(super) name: Name,
    pub(super) position: Position,
    /// The extent's index in the value. Compaction may move the extent, but the index stays.
    pub(super) number: usize,
    pub(super) extent: Extent,
    pub(super) range: Range<usize>,
    /// How to read the extent, if all of it is wanted.
    source: Source,
}

impl Chunk {
    /// How to read some `range` of this chunk.
    pub(super) fn source(&self, range: &Range<usize>) -> Source {
        if range.len() == self.extent.len as usize { self.source } else { Source::Fragments }
    }
}

/// What is left to fetch.
#[derive(Default)]
pub(super) struct Remaining {
    chunks: VecDeque<Chunk>,
    /// The parts after those, which have not been looked up.
    parts: VecDeque<WantedPart>,
}

struct WantedPart {
    upload: UploadId,
    number: u16,
    size: u64,
    range: Range<u64>,
}

impl Remaining {
    pub(super) fn add_chunks(
        &mut self,
        name: &Name,
        value: &Value,
        wanted: &Range<u64>,
        source: Source,
    ) {
        let position = value.info.position;
        let mut start = 0;
        for (number, &extent) in value.extents.iter().enumerate() {
            let held = start..start + u64::from(extent.len);
            if let Some(range) = overlap(&held, wanted) {
                let name = name.clone();
                let range = range.start as usize..range.end as usize;
                self.chunks.push_back(Chunk { name, position, number, extent, range, source });
            }
            start = held.end;
        }
    }

    pub(super) fn add_parts(&mut self, layout: &Layout, wanted: &Range<u64>) {
        self.parts.extend(layout.parts().filter_map(|(number, held)| {
            let size = held.end - held.start;
            let range = overlap(&held, wanted)?;
            Some(WantedPart { upload: layout.upload, number, size, range })
        }));
    }

    /// The next chunk, if it needs no lookup and is no longer than `bytes`.
    pub(super) fn next_within(&mut self, bytes: usize) -> Option<Chunk> {
        self.chunks.pop_front_if(|chunk| chunk.range.len() <= bytes)
    }

    /// The next chunk. It fails with a refusal if the object has been deleted, and its parts with
    /// it.
    pub(super) async fn next(&mut self, reader: &Arc<Reader>) -> Result<Option<Chunk>> {
        while self.chunks.is_empty()
            && let Some(&WantedPart { upload, .. }) = self.parts.front()
        {
            let numbers = self.parts.iter().take(PAGE_PARTS).map(|part| part.number).collect();
            let order = reader.order.clone();
            let page = PartValues { upload, numbers };
            for value in reader.spawn_for_request(async move { order.ask(page).await }).await? {
                if value.layout.is_some() || !value.is_valid(reader.context.identity.shape) {
                    return Err(errors::invalid_peer_reply());
                }
                let part = self.parts.pop_front().filter(|part| part.size == value.info.size);
                let WantedPart { number, range, .. } = part.ok_or(Refusal::Gone)?;
                self.add_chunks(&Name::Part { upload, number }, &value, &range, Source::Fragments);
            }
        }
        Ok(self.chunks.pop_front())
    }
}

/// Those of the `held` bytes that are `wanted`, counted from the first held.
fn overlap(held: &Range<u64>, wanted: &Range<u64>) -> Option<Range<u64>> {
    let within = |at: u64| at.clamp(held.start, held.end) - held.start;
    Some(within(wanted.start)..within(wanted.end)).filter(|range| !range.is_empty())
}
