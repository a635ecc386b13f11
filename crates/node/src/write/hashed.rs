//! A value with its hash, and with its hash tree if it gets one.
//!
//! Both come from one pass. The value's checksum is verified after that, when its pack is coded, and so
//! vouches for the bytes that were hashed.

use bytes::{Bytes, BytesMut};
use shardwright_api::Checksummed;
use shardwright_core::flaws;
use shardwright_core::model::contents;
use shardwright_core::model::record::Slice;
use shardwright_core::model::rows::Hash;
use shardwright_core::model::seal::{checksum, extend_checksum};
use shardwright_core::model::stored::Format;
use shardwright_core::model::tree;

#[derive(Clone, Default)]
pub(super) struct Hashed {
    value: Checksummed,
    /// Only an empty value has none.
    hash: Option<Hash>,
    tree: Checksummed,
    /// The value, its tree and a footer, if those lie in one buffer.
    alone: Option<Bytes>,
}

impl Hashed {
    /// A value that has just arrived. Its tree is put behind it in its own buffer, which has room for
    /// that, so a value that is alone in its pack is not copied.
    pub(super) fn arrived(value: Checksummed, level: Format) -> Hashed {
        let mut hashed = Hashed::moved(value, None, level);
        if hashed.has_tree() {
            let mut buffer = BytesMut::from(std::mem::take(&mut hashed.value.bytes));
            let len = buffer.len();
            buffer.extend_from_slice(&hashed.tree.bytes);
            buffer.extend_from_slice(&contents::footer(0));
            hashed.value.bytes = hashed.alone.insert(buffer.freeze()).slice(..len);
        }
        hashed
    }

    /// A value that has been read from another pack, with its hash if it has one already.
    pub(super) fn moved(value: Checksummed, hash: Option<Hash>, level: Format) -> Hashed {
        let bytes = &value.bytes;
        let (found, tree) = match level >= Format::V13 && contents::tail_len(bytes.len()) > 0 {
            true => tree::hash_and_tree(bytes),
            false => (hash.unwrap_or_else(|| Hash::of(bytes)), Vec::new()),
        };
        Hashed {
            value,
            hash: hash.or(Some(found)),
            tree: Checksummed::new(tree.into()),
            alone: None,
        }
    }

    pub(super) fn bytes(&self) -> &Bytes {
        &self.value.bytes
    }

    pub(super) fn len(&self) -> usize {
        self.value.bytes.len()
    }

    /// Its length together with its tree.
    pub(super) fn stored_len(&self) -> usize {
        self.len() + self.tree.bytes.len()
    }

    pub(super) fn has_tree(&self) -> bool {
        !self.tree.bytes.is_empty()
    }

    pub(super) fn is_intact(&self) -> bool {
        self.value.is_intact() && self.tree.is_intact()
    }

    /// Its slice, if it lies at this offset of the pack with this number.
    pub(super) fn slice(&self, number: u32, offset: u32) -> Slice {
        let (len, checksum) = (self.len() as u32, self.value.checksum);
        Slice { number, offset, len, checksum, hash: self.hash.filter(|_| !flaws::omits_hashes()) }
    }

    /// The value and its tree, as they follow each other in a pack.
    pub(super) fn pieces(&self) -> [Checksummed; 2] {
        [self.value.clone(), self.tree.clone()]
    }

    /// The pack that has only this value and no table, unless that would take a copy.
    pub(super) fn alone(&self) -> Option<Checksummed> {
        if !self.has_tree() {
            return Some(self.value.clone());
        }
        let (Checksummed { bytes: tree, checksum: of_tree }, footer) =
            (&self.tree, contents::footer(0));
        let sum = extend_checksum(self.value.checksum, *of_tree, tree.len() as u32);
        let checksum = extend_checksum(sum, checksum(&footer), footer.len() as u32);
        Some(Checksummed { bytes: self.alone.clone()?, checksum })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_gets_a_tree_only_at_level_13_and_is_not_copied_for_it() {
        for (len, level, tail_len) in
            [(200_000, Format::V13, 228), (200_000, Format::V12, 0), (128 << 10, Format::V13, 0)]
        {
            let mut buffer = Vec::with_capacity(len + contents::tail_len(len));
            buffer.resize(len, 7);
            let (start, hash) = (buffer.as_ptr(), Hash::of(&buffer));
            let hashed = Hashed::arrived(Checksummed::new(buffer.into()), level);
            let pack = hashed.alone().unwrap();
            assert_eq!((pack.bytes.as_ptr(), pack.bytes.len()), (start, len + tail_len));
            assert!(pack.is_intact() && hashed.is_intact() && hashed.hash == Some(hash));
        }
    }
}
