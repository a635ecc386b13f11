//! The rows of video segments that some streams have written in turn.
//!
//! Segment `n` of stream `s` is the key `stream-SSSSS/segment-NNNNNNNNN.ts`, both counted from 0. The
//! index has the shape that those writes would have given it: each stream's oldest segments lie in the
//! bottom level, and ever fewer of its newer ones in each level above.

use std::ops::Range;

use shardwright_api::{Attributes, Etag, Info, Key, Position};
use shardwright_core::model::ids::{BatchId, PackId, Place, SessionId, SetId};
use shardwright_core::model::index::Row;
use shardwright_core::model::numbering::Span;
use shardwright_core::model::rows::{self, Extent, Hash, MAX_PACK_BYTES, Value};
use shardwright_erasure::Shape;
use shardwright_store::{ImportedLevel, IndexSizes, RowRange};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

/// When the first segment was written: the start of 2026.
pub const FIRST_MS: u64 = 1_767_225_600_000;
const SEGMENTS_PER_MS: u64 = 30;
const MINUTE_MS: u64 = 60_000;
/// The MD5 of no bytes.
const EMPTY_MD5: u128 = 0xd41d8cd9_8f00b204_e9800998_ecf8427e;
const MOST_SEGMENT_BYTES: u32 = 640 << 10;
/// A level is cut into this many ranges for the threads to share, unless that makes them too short.
const RANGES: u64 = 128;
const LEAST_RANGE_ROWS: u64 = 1_000_000;

/// What a segment's row holds.
#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Rows {
    /// An empty object, which can be read, overwritten and deleted like any other. Its time is a
    /// whole minute, which compresses better.
    Compact,
    /// About 0.5 MB, with a random tag, checksum and hash, in a pack that does not exist. It serves HEAD and
    /// listings only: a GET fails, and a write to its key stops the voters.
    Realistic,
}

pub struct Segments {
    pub bucket: String,
    pub count: u64,
    pub streams: u64,
    pub rows: Rows,
    pub first_position: Position,
    pub shape: Shape,
}

impl Segments {
    /// The size that a segment has on average. Adding up a billion exact sizes would take too long.
    pub fn mean_bytes(&self) -> u32 {
        match self.rows {
            Rows::Compact => 0,
            Rows::Realistic => MOST_SEGMENT_BYTES - 8192 - (128 << 10),
        }
    }

    /// The rows of each level, from the bottom up.
    pub fn levels(&self, sizes: &IndexSizes) -> Vec<ImportedLevel<'_>> {
        let (key, value) = self.row(0, 0);
        let row_bytes = (key.len() + value.len()) as u64;
        let least_rows = sizes.level_bytes / row_bytes;
        let (mut levels, mut left) = (Vec::new(), 0..self.count.div_ceil(self.streams));
        while !left.is_empty() {
            // Each level is a little under the size at which it would be compacted.
            let newer = (left.end - left.start) / (sizes.level_ratio + 1);
            let end = if newer * self.streams < least_rows { left.end } else { left.end - newer };
            let raw_bytes = (end - left.start) * self.streams * row_bytes;
            levels.push(ImportedLevel { raw_bytes, ranges: self.ranges(left.start..end) });
            left.start = end;
        }
        levels
    }

    /// These segments of every stream, in the order of their keys.
    fn ranges(&self, numbers: Range<u64>) -> Vec<RowRange<'_>> {
        let streams = LEAST_RANGE_ROWS / (numbers.end - numbers.start);
        let streams = streams.max(self.streams.div_ceil(RANGES));
        let range = |first: u64| -> RowRange<'_> {
            let numbers = numbers.clone();
            let names = (first..self.streams.min(first + streams))
                .flat_map(move |stream| numbers.clone().map(move |number| (stream, number)))
                .filter(|(stream, number)| number * self.streams + stream < self.count);
            Box::new(names.map(|(stream, number)| self.row(stream, number)))
        };
        (0..self.streams).step_by(streams as usize).map(range).collect()
    }

    fn row(&self, stream: u64, number: u64) -> Row {
        let key = format!("stream-{stream:05}/segment-{number:09}.ts");
        let turn = number * self.streams + stream;
        let age_ms = turn / SEGMENTS_PER_MS;
        let (md5, extents, age_ms) = match self.rows {
            Rows::Compact => (EMPTY_MD5, Vec::new(), age_ms - age_ms % MINUTE_MS),
            Rows::Realistic => (xxh3_128(key.as_bytes()), vec![extent(turn)], age_ms),
        };
        let info = Info {
            position: self.first_position + turn,
            size: extents.iter().map(|extent| u64::from(extent.len)).sum(),
            modified: (FIRST_MS + age_ms).into(),
            shares_second: false,
            attributes: Attributes {
                etag: Etag::of(md5.to_be_bytes()),
                headers: Vec::new(),
                ..Attributes::default()
            },
            version: None,
        };
        let gateway =
            Span::first(self.shape).server(Place((stream % self.shape.servers() as u64) as u8));
        let value = Value { info, extents, layout: None, contest: None, appender: None, gateway };
        (
            rows::object(&Key { bucket: self.bucket.clone(), key }).into(),
            rows::encode(&value).into(),
        )
    }
}

/// Where the segment that was written in this turn would lie.
fn extent(turn: u64) -> Extent {
    let per_pack = u64::from(MAX_PACK_BYTES / MOST_SEGMENT_BYTES);
    let (pack, random) = (turn / per_pack, xxh3_64(&turn.to_le_bytes()));
    let batch = BatchId { session: SessionId(1_000_000 + pack % 1000), sequence: pack / 1000 };
    Extent {
        hash: Some(Hash(xxh3_128(&turn.to_le_bytes()).to_le_bytes())),
        set: SetId::FIRST,
        pack: PackId { batch, number: 0 },
        pack_len: MAX_PACK_BYTES - xxh3_64(&pack.to_be_bytes()) as u32 % 4096,
        offset: (turn % per_pack) as u32 * MOST_SEGMENT_BYTES + random as u32 % 1024,
        len: MOST_SEGMENT_BYTES - 8192 - random as u32 % (256 << 10),
        checksum: (random >> 32) as u32,
    }
}
