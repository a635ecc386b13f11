//! Checksums that bind bytes to their cluster, server, pack, layer and offset.
//!
//! The server that codes a share *seals* it, by computing a checksum for each 4 KiB block. The same
//! checksums then travel to the holder, onto its disk and back to readers. So bytes that rot, or
//! that land in the wrong place, are caught wherever it happened. The only way from [`Sealed`] to
//! usable bytes is [`Sealed::open`].

use std::ops::Range;

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use serde::{Deserialize, Serialize};
pub use shardwright_api::checksum;
use shardwright_erasure::Level;

use crate::model::ids::{Owner, PackId};

/// The bytes under one checksum. A layer's last block may be shorter.
pub const BLOCK_BYTES: usize = 4096;

/// The [`checksum`] of the concatenation of some pieces.
pub fn checksum_of(pieces: &[Bytes]) -> u32 {
    let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
    pieces.iter().for_each(|piece| digest.update(piece));
    digest.finalize() as u32
}

/// The [`checksum`] of the concatenation of two byte strings, from their checksums and the length
/// of the second. `crc_fast` can do this too, but rebuilds its matrices at every call.
pub fn extend_checksum(first: u32, second: u32, second_len: u32) -> u32 {
    // A checksum is a polynomial, and each byte that follows multiplies it by x^8.
    const POWERS: [u32; 32] = {
        let (mut powers, mut bit) = ([1 << (31 - 8); 32], 1);
        while bit < 32 {
            powers[bit] = multiply(powers[bit - 1], powers[bit - 1]);
            bit += 1;
        }
        powers
    };
    let factors = (0..32).filter(|bit| first != 0 && second_len >> bit & 1 == 1);
    factors.fold(first, |shifted, bit| multiply(shifted, POWERS[bit])) ^ second
}

/// The product of two polynomials modulo that of CRC-32C. The highest bit stands for x^0.
const fn multiply(mut left: u32, mut right: u32) -> u32 {
    const POLYNOMIAL: u32 = 0x82f6_3b78;
    let mut product = 0;
    while left != 0 {
        product ^= (left >> 31) * right;
        right = (right >> 1) ^ ((right & 1) * POLYNOMIAL);
        left <<= 1;
    }
    product
}

/// The smallest run of whole blocks that contains `range`, in a layer of `len` bytes.
pub fn whole_blocks(range: Range<usize>, len: usize) -> Range<usize> {
    let end = range.end.min(len).next_multiple_of(BLOCK_BYTES).min(len);
    range.start.min(end) / BLOCK_BYTES * BLOCK_BYTES..end
}

/// Identifies the layer that some bytes belong to. It salts their checksums.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label {
    /// The pack.
    pub pack: PackId,
    /// The server whose share it is.
    pub owner: Owner,
    /// The layer of that share.
    pub layer: Level,
}

impl Label {
    /// Whether these are the checksums of the blocks at `offset` in this layer.
    pub fn verifies(self, offset: usize, bytes: &[u8], sums: &[u8]) -> bool {
        self.sums(offset, bytes).flat_map(u32::to_le_bytes).eq(sums.iter().copied())
    }

    fn sums(self, offset: usize, bytes: &[u8]) -> impl Iterator<Item = u32> {
        let mut name = [0; 21 + Owner::BYTES];
        name[..20].copy_from_slice(&self.pack.to_bytes());
        name[20] = self.layer;
        name[21..].copy_from_slice(&self.owner.to_bytes());
        let salt = checksum(&name).wrapping_add((offset / BLOCK_BYTES) as u32);
        let blocks = bytes.chunks(BLOCK_BYTES).zip(0u32..);
        blocks.map(move |(block, number)| checksum(block) ^ salt.wrapping_add(number))
    }
}

/// Whole blocks of one layer, with their checksums, not yet verified.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sealed {
    /// The blocks.
    pub bytes: Bytes,
    /// One checksum for each block, four bytes each, little-endian.
    pub sums: Bytes,
}

/// Bytes that do not match their checksums.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a block does not match its checksum")]
pub struct Corrupt;

impl Sealed {
    /// Seals a whole layer.
    pub fn new(label: Label, bytes: Bytes) -> Sealed {
        let sums: Vec<u8> = label.sums(0, &bytes).flat_map(u32::to_le_bytes).collect();
        Sealed { bytes, sums: sums.into() }
    }

    /// The length of the checksums of `len` bytes.
    pub fn sums_len(len: usize) -> usize {
        len.div_ceil(BLOCK_BYTES) * 4
    }

    /// Verifies that these are the blocks at `offset` in the layer `label`, and returns their
    /// bytes.
    pub fn open(&self, label: Label, offset: usize) -> Result<&Bytes, Corrupt> {
        if label.verifies(offset, &self.bytes, &self.sums) { Ok(&self.bytes) } else { Err(Corrupt) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_checksums_extend_to_that_of_their_bytes_end_to_end() {
        let bytes: Vec<u8> = (0..700_000u64).map(|at| (at * at % 251) as u8).collect();
        for cut in [0, 1, 4096, 175_713, bytes.len() - 1, bytes.len()] {
            let (first, second) = bytes.split_at(cut);
            let whole = extend_checksum(checksum(first), checksum(second), second.len() as u32);
            assert_eq!(whole, checksum(&bytes), "cut at {cut}");
        }
    }
}
