//! Blocks: a few kilobytes of sorted entries, which are read, checked and cached as one.
//!
//! A stored block is the LZ4 compression of its keys and then its values, since similar bytes
//! compress better together. The keys come first, with their total length in front. Each is the
//! Postcard encoding of how many bytes it shares with the key before it, the rest of it, and its
//! value's length if it has one.
//!
//! LZ4 saves nothing of random text, such as hashes and tokens. A *dense* block has an entropy code
//! instead: it is four zeros, and then the same bytes in Deflate.

use std::io::{self, Read, Write};
use std::ops::Range;

use bytes::Bytes;
use flate2::Compression;
use flate2::bufread::DeflateDecoder;
use flate2::write::DeflateEncoder;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use super::Entry;

/// About how many bytes an entry takes in addition to its key and its value.
const ENTRY_OVERHEAD_BYTES: usize = 3;
/// Stands where LZ4 has the decoded length, which is never zero.
const DENSE_MARK: [u8; 4] = [0; 4];
/// Deflate is much slower than LZ4, so it is only for entries that are still this long.
const LONG_ENTRY_BYTES: usize = 256;
/// And only if it saves this part of them.
const SAVING_DIVISOR: usize = 16;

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
        let shared = shared_bytes(key, &self.last_key);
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
        lz4_flex::compress_prepend_size(&self.take_encoded())
    }

    /// The same, but the block is dense if its entries are long and that shortens them.
    pub fn finish_densely(&mut self) -> Vec<u8> {
        let (entries, values_bytes, encoded) = (self.len, self.values.len(), self.take_encoded());
        let quick = lz4_flex::compress_prepend_size(&encoded);
        let wanted_bytes = quick.len() - quick.len() / SAVING_DIVISOR;
        if quick.len() < entries * LONG_ENTRY_BYTES || entropy_bytes(&quick) > wanted_bytes {
            return quick;
        }
        let dense = deflate(encoded.split_at(encoded.len() - values_bytes));
        dense.ok().filter(|dense| dense.len() <= wanted_bytes).unwrap_or(quick)
    }

    fn take_encoded(&mut self) -> Vec<u8> {
        let keys_bytes = postcard::to_stdvec(&self.keys.len()).expect("a number can be encoded");
        let encoded = [&keys_bytes[..], &self.keys, &self.values].concat();
        [&mut self.keys, &mut self.values, &mut self.last_key].into_iter().for_each(Vec::clear);
        (self.len, self.raw_bytes) = (0, 0);
        encoded
    }
}

/// The least that these bytes take in a code that looks at one of them at a time.
fn entropy_bytes(bytes: &[u8]) -> usize {
    let mut counts = [0u32; 256];
    bytes.iter().for_each(|&byte| counts[usize::from(byte)] += 1);
    let counts = counts.into_iter().filter(|&count| count > 0).map(f64::from);
    counts.map(|count| count * (bytes.len() as f64 / count).log2()).sum::<f64>() as usize / 8
}

fn deflate((keys, values): (&[u8], &[u8])) -> io::Result<Vec<u8>> {
    let mut encoder = DeflateEncoder::new(DENSE_MARK.to_vec(), Compression::new(2));
    encoder.write_all(keys)?;
    // Keys are text, and so get a code of their own.
    encoder.flush()?;
    encoder.write_all(values)?;
    encoder.finish()
}

fn decompress(stored: &[u8]) -> Option<Vec<u8>> {
    let Some(dense) = stored.strip_prefix(&DENSE_MARK) else {
        return lz4_flex::decompress_size_prepended(stored).ok();
    };
    let mut encoded = Vec::with_capacity(2 * dense.len());
    DeflateDecoder::new(dense).read_to_end(&mut encoded).ok()?;
    Some(encoded)
}

/// How many bytes two keys have in common at their start.
fn shared_bytes(a: &[u8], b: &[u8]) -> usize {
    fn equal<T: PartialEq>(a: &[T], b: &[T]) -> usize {
        a.iter().zip(b).take_while(|(a, b)| a == b).count()
    }
    let in_words = 8 * equal(a.as_chunks::<8>().0, b.as_chunks().0);
    in_words + equal(&a[in_words..], &b[in_words..])
}

/// Where an entry lies in its block. It starts where the one before it ends.
struct Span {
    key_end: u32,
    end: u32,
    /// Where its key first differs from the one before it, and its byte there.
    fork: u32,
    byte: u8,
    has_value: bool,
}

/// A block, ready to search.
pub struct Block {
    /// Each key in full, and then its value.
    raw: Bytes,
    spans: Box<[Span]>,
    /// The hash of `raw`.
    hash: u64,
}

impl Block {
    /// Decodes bytes whose checksum has been verified.
    pub fn decode(stored: &[u8]) -> Option<Block> {
        let encoded = decompress(stored)?;
        let (mut keys, mut values): (&[u8], _) = postcard::take_from_bytes(&encoded).ok()?;
        let mut raw = Vec::with_capacity(encoded.len() * 2);
        let mut spans = Vec::with_capacity(64);
        let mut last = 0..0;
        while !keys.is_empty() {
            let (shared, rest, value_bytes): (usize, &[u8], Option<usize>);
            ((shared, rest, value_bytes), keys) = postcard::take_from_bytes(keys).ok()?;
            // Another server may have built it, so `shared` is not trusted to be all that they share.
            let more = shared_bytes(raw[last.clone()].get(shared..)?, rest);
            let start = raw.len();
            raw.extend_from_within(last.start..last.start + shared);
            raw.extend_from_slice(rest);
            last = start..raw.len();
            raw.extend_from_slice(values.split_off(..value_bytes.unwrap_or(0))?);
            spans.push(Span {
                key_end: last.end as u32,
                end: u32::try_from(raw.len()).ok()?,
                fork: (shared + more) as u32,
                byte: rest.get(more).copied().unwrap_or(0),
                has_value: value_bytes.is_some(),
            });
        }
        Some(Block { raw: Bytes::copy_from_slice(&raw), spans: spans.into(), hash: xxh3_64(&raw) })
    }

    /// Whether its keys and values are still those that were decoded.
    pub fn is_intact(&self) -> bool {
        xxh3_64(&self.raw) == self.hash
    }

    pub fn len(&self) -> usize {
        self.spans.len()
    }

    pub fn memory_bytes(&self) -> usize {
        self.raw.len() + size_of_val(&*self.spans)
    }

    /// The index of the first entry whose key is not below `key`.
    ///
    /// A cached block is seldom in the processor's cache, so a binary search would wait for memory at each
    /// step. This fetches one key. The forks then show where `key` lies among that one's neighbours.
    pub fn seek(&self, key: &[u8]) -> usize {
        let at = self.most_alike(key);
        let Some(alike) = self.key(at) else { return 0 };
        let fork = shared_bytes(key, alike);
        let (byte, other, fork) = (key.get(fork), alike.get(fork), fork as u32);
        if byte <= other {
            return self.spans[..=at].iter().rposition(|span| span.fork <= fork).unwrap_or(0);
        }
        let is_below =
            |span: &&Span| span.fork > fork || span.fork == fork && Some(&span.byte) < byte;
        at + 1 + self.spans[at + 1..].iter().take_while(is_below).count()
    }

    /// An entry whose key starts with as much of `key` as any does. The forks make a tree, and this takes
    /// at each node the branch with `key`'s byte, or else the first.
    fn most_alike(&self, key: &[u8]) -> usize {
        let (mut found, mut passed_fork) = (0, u32::MAX);
        for (at, span) in self.spans.iter().enumerate().skip(1) {
            if span.fork <= passed_fork {
                let is_taken = key.get(span.fork as usize) == Some(&span.byte);
                (found, passed_fork) = if is_taken { (at, u32::MAX) } else { (found, span.fork) };
            }
        }
        found
    }

    pub fn key(&self, at: usize) -> Option<&[u8]> {
        (at < self.len()).then(|| &self.raw[self.key_range(at)])
    }

    pub fn value(&self, at: usize) -> Option<&[u8]> {
        self.value_range(at).map(|range| &self.raw[range])
    }

    /// The key's value or tombstone, if it has one here. A copy costs less than sharing the block's bytes
    /// with other threads.
    pub fn get(&self, key: &[u8]) -> Option<Option<Bytes>> {
        let at = self.most_alike(key);
        (self.key(at) == Some(key)).then(|| self.value(at).map(Bytes::copy_from_slice))
    }

    /// Decodes the value of an entry that [`BlockBuilder::list`] added. Returns `None` if there is
    /// no such entry, or its value does not decode.
    pub fn listed<T: DeserializeOwned>(&self, at: usize) -> Option<T> {
        postcard::from_bytes(self.value(at)?).ok()
    }

    pub fn entry(&self, at: usize) -> Entry {
        (self.raw.slice(self.key_range(at)), self.value_range(at).map(|it| self.raw.slice(it)))
    }

    fn key_range(&self, at: usize) -> Range<usize> {
        let start = self.spans[..at].last().map_or(0, |before| before.end);
        start as usize..self.spans[at].key_end as usize
    }

    fn value_range(&self, at: usize) -> Option<Range<usize>> {
        let span = self.spans.get(at).filter(|span| span.has_value)?;
        Some(span.key_end as usize..span.end as usize)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn with_rows(bytes: usize, alphabet: std::ops::RangeInclusive<u8>) -> BlockBuilder {
        let (mut builder, rng) = (BlockBuilder::default(), &mut SmallRng::seed_from_u64(0));
        for number in 0..16 {
            let text = Vec::from_iter((0..bytes).map(|_| rng.random_range(alphabet.clone())));
            builder.add(&[&[number], &text[..bytes / 2]].concat(), Some(&text[bytes / 2..]));
        }
        builder
    }

    #[test]
    fn only_long_rows_of_text_make_a_dense_block() {
        let (quick, dense) =
            (with_rows(400, 48..=111).finish(), with_rows(400, 48..=111).finish_densely());
        assert!(dense.len() < quick.len() * 4 / 5, "{} bytes of {}", dense.len(), quick.len());
        assert_eq!(Block::decode(&dense).unwrap().raw, Block::decode(&quick).unwrap().raw);
        assert!(Block::decode(&dense[..dense.len() / 2]).is_none());
        for (bytes, alphabet) in [(100, 48..=111), (400, 0..=255)] {
            let rows = || with_rows(bytes, alphabet.clone());
            assert_eq!(rows().finish_densely(), rows().finish());
        }
    }

    #[test]
    fn a_search_by_forks_finds_what_a_binary_search_does() {
        const PIECES: [&[u8]; 6] = [b"\0", b"a", b"b", b"\xff", b"aaaaaaa", b"aaaaaaaab"];
        let rng = &mut SmallRng::seed_from_u64(0);
        let mut key = || -> Vec<u8> {
            let pieces = 0..rng.random_range(0..6);
            pieces.flat_map(|_| PIECES[rng.random_range(0..PIECES.len())]).copied().collect()
        };
        for len in (0..3000).map(|round| round % 60) {
            let keys = Vec::from_iter(BTreeSet::from_iter((0..len).map(|_| key())));
            let value = |key: &[u8]| (key.len() % 3 < 2).then(|| Bytes::copy_from_slice(key));
            let mut builder = BlockBuilder::default();
            keys.iter().for_each(|key| builder.add(key, value(key).as_deref()));
            let block = Block::decode(&builder.finish()).unwrap();
            for sought in keys.iter().cloned().chain((0..100).map(|_| key())) {
                let place = keys.binary_search(&sought);
                assert_eq!(
                    block.seek(&sought),
                    place.unwrap_or_else(|at| at),
                    "{sought:?} {keys:?}"
                );
                assert_eq!(block.get(&sought), place.ok().map(|_| value(&sought)));
            }
        }
    }
}
