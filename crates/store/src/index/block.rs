//! Blocks: a few kilobytes of sorted entries, which are read, checked and cached as one.
//!
//! A stored block is the LZ4 compression of its keys and then its values, since similar bytes
//! compress better together. The keys come first, with their total length in front. Each is the
//! Postcard encoding of how many bytes it shares with the key before it, the rest of it, and its
//! value's length if it has one.

use std::ops::Range;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::Entry;

/// About how many bytes an entry takes in addition to its key and its value.
const ENTRY_OVERHEAD_BYTES: usize = 3;

/// Builds one block.
#[derive(Default)]
pub struct BlockBuilder {
    keys: Vec<u8>,
    values: Vec<u8>,
    last_key: Vec<u8>,
    len: usize,
    raw_bytes: usize,
}

impl BlockBuilder {
    pub fn add(&mut self, key: &[u8], value: Option<&[u8]>) {
        let shared = key.iter().zip(&self.last_key).take_while(|(a, b)| a == b).count();
        let rest = &key[shared..];
        let encoded = (shared, rest, value.map(<[u8]>::len));
        postcard::to_io(&encoded, &mut self.keys).expect("a vector takes any bytes");
        self.values.extend_from_slice(value.unwrap_or_default());
        self.last_key.truncate(shared);
        self.last_key.extend_from_slice(rest);
        self.len += 1;
        self.raw_bytes += key.len() + value.map_or(0, <[u8]>::len) + ENTRY_OVERHEAD_BYTES;
    }

    /// Adds an entry whose value is a record of the table's own structure. [`Block::listed`]
    /// decodes it.
    pub fn list(&mut self, key: &[u8], value: &impl Serialize) {
        let value = postcard::to_stdvec(value).expect("a table's own records can be encoded");
        self.add(key, Some(&value));
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// The size of its entries, with their keys in full.
    pub fn raw_bytes(&self) -> usize {
        self.raw_bytes
    }

    /// The block as it is stored. The builder starts afresh.
    pub fn finish(&mut self) -> Vec<u8> {
        let keys_bytes = postcard::to_stdvec(&self.keys.len()).expect("a number can be encoded");
        let encoded = [&keys_bytes[..], &self.keys, &self.values].concat();
        [&mut self.keys, &mut self.values, &mut self.last_key].into_iter().for_each(Vec::clear);
        (self.len, self.raw_bytes) = (0, 0);
        lz4_flex::compress_prepend_size(&encoded)
    }
}

/// Where an entry lies in its block.
struct Span {
    key: Range<u32>,
    value: Option<Range<u32>>,
}

/// A block, ready to search.
pub struct Block {
    /// The values, and then the keys in full.
    raw: Bytes,
    spans: Box<[Span]>,
}

impl Block {
    /// Decodes bytes whose checksum has been verified.
    pub fn decode(stored: &[u8]) -> Option<Block> {
        let encoded = lz4_flex::decompress_size_prepended(stored).ok()?;
        let (mut keys, values): (&[u8], _) = postcard::take_from_bytes(&encoded).ok()?;
        let mut raw = Vec::with_capacity(encoded.len() * 2);
        raw.extend_from_slice(values);
        let mut spans = Vec::with_capacity(64);
        let mut key = 0..0;
        let mut value_end = 0usize;
        while !keys.is_empty() {
            let (shared, rest, value_bytes): (usize, &[u8], Option<usize>);
            ((shared, rest, value_bytes), keys) = postcard::take_from_bytes(keys).ok()?;
            let (key_start, value_start) = (raw.len(), value_end);
            value_end = value_end.checked_add(value_bytes.unwrap_or(0))?;
            if shared > key.len() || value_end > values.len() {
                return None;
            }
            raw.extend_from_within(key.start..key.start + shared);
            raw.extend_from_slice(rest);
            key = key_start..raw.len();
            let value = value_bytes.map(|_| value_start as u32..value_end as u32);
            spans.push(Span { key: key.start as u32..u32::try_from(key.end).ok()?, value });
        }
        Some(Block { raw: Bytes::copy_from_slice(&raw), spans: spans.into() })
    }

    pub fn len(&self) -> usize {
        self.spans.len()
    }

    pub fn memory_bytes(&self) -> usize {
        self.raw.len() + size_of_val(&*self.spans)
    }

    /// The index of the first entry whose key is not below `key`.
    pub fn seek(&self, key: &[u8]) -> usize {
        self.spans.partition_point(|span| &self.raw[widen(&span.key)] < key)
    }

    pub fn key(&self, at: usize) -> Option<&[u8]> {
        self.spans.get(at).map(|span| &self.raw[widen(&span.key)])
    }

    pub fn value(&self, at: usize) -> Option<Bytes> {
        self.spans[at].value.as_ref().map(|value| self.raw.slice(widen(value)))
    }

    /// Decodes the value of an entry that [`BlockBuilder::list`] added. Returns `None` if there is
    /// no such entry, or its value does not decode.
    pub fn listed<T: DeserializeOwned>(&self, at: usize) -> Option<T> {
        postcard::from_bytes(&self.raw[widen(self.spans.get(at)?.value.as_ref()?)]).ok()
    }

    pub fn entry(&self, at: usize) -> Entry {
        (self.raw.slice(widen(&self.spans[at].key)), self.value(at))
    }
}

fn widen(range: &Range<u32>) -> Range<usize> {
    range.start as usize..range.end as usize
}
