//! Blocks: a few kilobytes of sorted entries, which are read, checked and cached as one.
//!
//! A stored block is the LZ4 compression of its entries, end to end. An entry is the Postcard
//! encoding of a key and an optional value. LZ4 takes care of the prefixes that keys share.

use std::ops::Range;

use bytes::Bytes;

use super::Entry;

/// A block in the making.
#[derive(Default)]
pub struct BlockBuilder {
    raw: Vec<u8>,
}

impl BlockBuilder {
    pub fn add(&mut self, entry: &Entry) {
        postcard::to_io(entry, &mut self.raw).expect("a vector takes any bytes");
    }

    pub fn raw_bytes(&self) -> usize {
        self.raw.len()
    }

    /// The block as it is stored. The builder starts afresh.
    pub fn finish(&mut self) -> Vec<u8> {
        let stored = lz4_flex::compress_prepend_size(&self.raw);
        self.raw.clear();
        stored
    }
}

/// Where an entry lies in its block.
struct Span {
    key: Range<u32>,
    value: Option<Range<u32>>,
}

/// A block, ready to search.
pub struct Block {
    raw: Bytes,
    spans: Box<[Span]>,
}

impl Block {
    /// Decodes bytes whose checksum has been verified.
    pub fn decode(stored: &[u8]) -> Option<Block> {
        let raw = lz4_flex::decompress_size_prepended(stored).ok()?;
        let range_of = |part: &[u8]| {
            let start = (part.as_ptr().addr() - raw.as_ptr().addr()) as u32;
            start..start + part.len() as u32
        };
        let mut spans = Vec::with_capacity(64);
        let mut rest = &raw[..];
        while !rest.is_empty() {
            let (key, value): (&[u8], Option<&[u8]>);
            ((key, value), rest) = postcard::take_from_bytes(rest).ok()?;
            spans.push(Span { key: range_of(key), value: value.map(range_of) });
        }
        Some(Block { raw: raw.into(), spans: spans.into() })
    }

    pub fn len(&self) -> usize {
        self.spans.len()
    }

    pub fn memory_bytes(&self) -> usize {
        self.raw.len() + size_of_val(&*self.spans)
    }

    /// The place of the first entry whose key is not below `key`.
    pub fn seek(&self, key: &[u8]) -> usize {
        self.spans.partition_point(|span| &self.raw[widen(&span.key)] < key)
    }

    pub fn key(&self, at: usize) -> Option<&[u8]> {
        self.spans.get(at).map(|span| &self.raw[widen(&span.key)])
    }

    pub fn value(&self, at: usize) -> Option<Bytes> {
        self.spans[at].value.as_ref().map(|value| self.raw.slice(widen(value)))
    }

    pub fn entry(&self, at: usize) -> Entry {
        (self.raw.slice(widen(&self.spans[at].key)), self.value(at))
    }
}

fn widen(range: &Range<u32>) -> Range<usize> {
    range.start as usize..range.end as usize
}
