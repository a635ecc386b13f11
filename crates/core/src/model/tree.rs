//! An extent's *hash tree*, by which a range is checked without reading the rest.
//!
//! BLAKE3 is itself a tree, and the index has each extent's root. From level 13 on, the nodes that
//! stand for 32 KiB each are stored in the pack, right behind the extent. Here they are the *leaves*.
//! They count from the extent's first byte, so they do not depend on where it lies, or on how its pack is coded.
//!
//! Nothing records which extents have a tree. The bytes behind an extent are its tree if they give its root.

use std::ops::Range;
use std::sync::Arc;

use blake3::hazmat::{self, ChainingValue, HasherExt, Mode};

use crate::model::rows::{Extent, Hash};

/// The bytes under one leaf. The last leaf may have fewer.
pub const LEAF_BYTES: usize = 32 << 10;
/// An extent of up to this length has no tree, and is always read whole.
pub const MAX_TREELESS_BYTES: usize = 4 * LEAF_BYTES;

/// The length of the tree of an extent that has this length.
pub const fn stored_len(len: usize) -> usize {
    if len > MAX_TREELESS_BYTES { len.div_ceil(LEAF_BYTES) * blake3::OUT_LEN } else { 0 }
}

/// The length of the extent that takes so many bytes together with its tree, if there is one.
pub fn extent_len(with_tree: usize) -> Option<usize> {
    let leaves = with_tree.div_ceil(LEAF_BYTES + blake3::OUT_LEN);
    let len = with_tree.checked_sub(leaves * blake3::OUT_LEN)?;
    (len > MAX_TREELESS_BYTES && len + stored_len(len) == with_tree).then_some(len)
}

/// Where an extent's tree would lie, counted from its first byte. `None` if its pack has no room there.
pub fn place_of(extent: &Extent) -> Option<Range<usize>> {
    let len = extent.len as usize;
    let place = len..len + stored_len(len);
    let fits = extent.offset as usize + place.end <= extent.pack_len as usize;
    (fits && !place.is_empty()).then_some(place)
}

/// The hash of some bytes and their tree as it is stored, from one pass over them.
pub fn hash_and_tree(bytes: &[u8]) -> (Hash, Vec<u8>) {
    if stored_len(bytes.len()) == 0 {
        return (Hash::of(bytes), Vec::new());
    }
    let leaves = leaves_of(0, &[bytes]);
    (root_of(&leaves), leaves.into_flattened())
}

/// The leaves of an extent, which are known to give its hash. Each is cut to the length of that hash.
#[derive(Clone)]
pub struct Tree(Arc<[Hash]>);

impl Tree {
    /// The tree that was read from an extent's [place](place_of), if that is what the bytes are.
    pub fn stored(extent: &Extent, bytes: &[u8]) -> Option<Tree> {
        let (leaves, []) = bytes.as_chunks() else { return None };
        Tree::verified(extent, leaves)
    }

    /// The tree of all of an extent's bytes, if they have its hash.
    pub fn of(extent: &Extent, pieces: &[impl AsRef<[u8]>]) -> Option<Tree> {
        Tree::verified(extent, &leaves_of(0, pieces))
    }

    fn verified(extent: &Extent, leaves: &[ChainingValue]) -> Option<Tree> {
        let is_complete = leaves.len() * blake3::OUT_LEN == stored_len(extent.len as usize);
        (is_complete && !leaves.is_empty() && Some(root_of(leaves)) == extent.hash)
            .then(|| Tree(leaves.iter().map(shortened).collect()))
    }

    /// Whether these are the bytes of some whole leaves, the first of which begins at `start`.
    pub fn matches(&self, start: usize, pieces: &[impl AsRef<[u8]>]) -> bool {
        assert!(start.is_multiple_of(LEAF_BYTES), "a check begins with a leaf");
        let found = Vec::from_iter(leaves_of(start, pieces).iter().map(shortened));
        self.0.get(start / LEAF_BYTES..).is_some_and(|leaves| leaves.starts_with(&found))
    }

    /// The memory that it takes.
    pub fn memory_bytes(&self) -> u64 {
        size_of_val(&*self.0) as u64
    }
}

fn shortened(leaf: &ChainingValue) -> Hash {
    blake3::Hash::from_bytes(*leaf).into()
}

/// The leaves of some pieces that lie end to end, from the start of a leaf on.
fn leaves_of(mut offset: usize, pieces: &[impl AsRef<[u8]>]) -> Vec<ChainingValue> {
    let (mut leaves, mut hasher) = (Vec::new(), blake3::Hasher::new());
    for mut piece in pieces.iter().map(AsRef::as_ref) {
        while !piece.is_empty() {
            if offset.is_multiple_of(LEAF_BYTES) {
                hasher = blake3::Hasher::new();
                hasher.set_input_offset(offset as u64);
            }
            let taken;
            (taken, piece) = piece.split_at(piece.len().min(LEAF_BYTES - offset % LEAF_BYTES));
            hasher.update(taken);
            offset += taken.len();
            leaves.extend(offset.is_multiple_of(LEAF_BYTES).then(|| hasher.finalize_non_root()));
        }
    }
    leaves.extend((!offset.is_multiple_of(LEAF_BYTES)).then(|| hasher.finalize_non_root()));
    leaves
}

/// The root over two leaves or more.
fn root_of(leaves: &[ChainingValue]) -> Hash {
    let [left, right] = children_of(leaves);
    hazmat::merge_subtrees_root(&left, &right, Mode::Hash).into()
}

/// The left child has the largest power of two that leaves the right one some.
fn children_of(leaves: &[ChainingValue]) -> [ChainingValue; 2] {
    let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
    [left, right].map(|leaves| match leaves {
        [leaf] => *leaf,
        _ => {
            let [left, right] = children_of(leaves);
            hazmat::merge_subtrees_non_root(&left, &right, Mode::Hash)
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::ids::{PackId, SetId};

    fn example(len: usize) -> (Extent, Vec<u8>) {
        let bytes = Vec::from_iter((0..len).map(|at| (at % 251) as u8));
        let (len, hash) = (len as u32, Some(Hash::of(&bytes)));
        let (set, pack) = (SetId(0), PackId::FIRST);
        (Extent { set, pack, pack_len: len, offset: 0, len, checksum: 0, hash }, bytes)
    }

    fn lens() -> impl Iterator<Item = usize> {
        let lens =
            (4..=18).flat_map(|leaves| [0, 1, 1024, 1025].map(|it| leaves * LEAF_BYTES + it));
        lens.filter(|&len| len > MAX_TREELESS_BYTES)
    }

    #[test]
    fn a_tree_gives_the_hash_that_extents_have_always_had() {
        for len in [0, 1, MAX_TREELESS_BYTES].into_iter().chain(lens()) {
            let (extent, bytes) = example(len);
            let (hash, stored) = hash_and_tree(&bytes);
            assert_eq!((Some(hash), stored.len()), (extent.hash, stored_len(len)));
            assert_eq!(extent_len(len + stored.len()), (!stored.is_empty()).then_some(len));
        }
        assert_eq!((0..5000).filter_map(extent_len).count(), 0);
    }

    #[test]
    fn the_stored_form_is_each_leafs_chaining_value_in_order() {
        let (_, bytes) = example(MAX_TREELESS_BYTES + 1);
        let leaf = |(bytes, number): (&[u8], u64)| {
            blake3::Hasher::new().set_input_offset(number << 15).update(bytes).finalize_non_root()
        };
        let expected = Vec::from_iter(bytes.chunks(32_768).zip(0..).flat_map(leaf));
        assert_eq!((expected.len(), hash_and_tree(&bytes).1), (160, expected));
    }

    #[test]
    fn only_the_right_leaves_and_the_right_bytes_pass() {
        for len in lens() {
            let (extent, mut bytes) = example(len);
            let mut stored = hash_and_tree(&bytes).1;
            let tree = Tree::stored(&extent, &stored).unwrap();
            assert_eq!(Tree::of(&extent, &Vec::from_iter(bytes.chunks(7001))).unwrap().0, tree.0);
            assert!(Tree::stored(&extent, &stored[32..]).is_none());
            stored[len % 160] ^= 1;
            assert!(Tree::stored(&extent, &stored).is_none());

            let last = (len - 1) / LEAF_BYTES * LEAF_BYTES;
            assert!(tree.matches(LEAF_BYTES, &Vec::from_iter(bytes[LEAF_BYTES..].chunks(999))));
            assert!(!tree.matches(LEAF_BYTES, &[&bytes[..LEAF_BYTES]]));
            assert!(!tree.matches(0, &[&bytes[..LEAF_BYTES - 1]]));
            bytes[len - 1] ^= 1;
            assert!(tree.matches(0, &[&bytes[..last]]) && !tree.matches(last, &[&bytes[last..]]));
            assert!(Tree::of(&extent, &[&bytes]).is_none());
        }
    }
}
