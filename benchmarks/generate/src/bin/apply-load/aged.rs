//! Segments that the streams have kept from earlier, among which the new ones must be merged.

use shardwright_api::{Info, Position};
use shardwright_core::model::ids::{BatchId, PackId, ServerId, SessionId, SetId};
use shardwright_core::model::index::{Result, Row};
use shardwright_core::model::rows::{self, Extent, Hash, Value};
use shardwright_store::{ImportedLevel, LsmIndex, RowRange};

use crate::live::{Load, attributes, mix};

const ROW_BYTES: u64 = 200;

/// Gives each stream so many, in the levels where compaction would have left them.
pub fn import(index: &LsmIndex, load: Load, segments: u64, threads: usize) -> Result<()> {
    let start = |stream| rows::object(&load.segment(&(load.prefix(stream) + "old/"), 0));
    let mut starts = Vec::from_iter((0..load.streams).map(start));
    starts.sort();
    let (mut levels, mut left) = (Vec::new(), 0..segments);
    while !left.is_empty() {
        let (first, end) = (left.start, left.end - (left.end - left.start) / 10);
        left.start = end;
        let ranges = starts.chunks(starts.len().div_ceil(threads)).map(|some| -> RowRange {
            Box::new(some.iter().flat_map(move |start| (first..end).map(|n| row(start, n))))
        });
        let raw_bytes = (end - first) * load.streams * ROW_BYTES;
        levels.push(ImportedLevel { raw_bytes, ranges: ranges.collect() });
    }
    index.import(levels)
}

fn row(first_key: &[u8], number: u64) -> Row {
    let ending = format!("{number:09}.m4s");
    let key = [&first_key[..first_key.len() - ending.len()], ending.as_bytes()].concat();
    let (hash, noise) = (Some(Hash::of(&key)), xxhash_rust::xxh3::xxh3_64(&key));
    let (len, gateway) = (400_000 + noise as u32 % 200_000, (noise % 1000) as u16);
    let batch = BatchId { session: SessionId(gateway.into()), sequence: noise >> 20 };
    let (set, pack) = (SetId(1 + gateway / 25), PackId { batch, number: 0 });
    let (offset, checksum) = (mix(noise) as u32 % (60 << 20), mix(!noise) as u32);
    let extents = vec![Extent { set, pack, pack_len: 64 << 20, offset, len, checksum, hash }];
    let info = Info {
        position: Position(number * 180_000 + noise % 180_000),
        size: len.into(),
        modified: (1_790_000_000_000 + number * 2000).into(),
        shares_second: false,
        attributes: attributes(noise, false),
        version: None,
    };
    let value = Value {
        info,
        extents,
        layout: None,
        gateway: ServerId(gateway),
        contest: None,
        appender: None,
    };
    (key.into(), rows::encode(&value).into())
}
