//! Telling which bytes of the kept packs are those of a lost value.
//!
//! A name says nothing, since the lost history may have overwritten the key. Nor is an extent's CRC
//! enough: all values of one length that end in their own CRC have the same. So bytes are known by their
//! hash. An extent from before format 11 has none, and needs another [`Clue`].

use std::collections::BTreeMap;

use bytes::Bytes;
use md5::{Digest, Md5};
use shardwright_api::Name;
use shardwright_core::model::contents::{LiveExtent, Origin};
use shardwright_core::model::rows::{Extent, Hash, Value};
use shardwright_runtime::rpc::message::KeptValue;

use super::Missing;
use crate::read::Reader;

/// What some bytes are known by, beside their length and their CRC.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Clue {
    Hash(Hash),
    /// The ETag of a value that has one extent.
    Md5([u8; 16]),
    /// The word of the table of contents, for a piece of a larger value.
    Origin(Origin),
    /// Nothing, in an old table. Such a piece is believed only if its whole value has its ETag.
    Nothing,
}

impl Clue {
    /// The clues to a lost extent, the best first.
    fn to(lost: &LiveExtent) -> Vec<Clue> {
        match lost.extent.hash {
            Some(hash) => vec![Clue::Hash(hash)],
            None if lost.is_whole => vec![Clue::Md5(lost.origin.md5)],
            None => vec![Clue::Origin(lost.origin), Clue::Nothing],
        }
    }

    fn key(self, extent: &Extent) -> Key {
        (extent.len, extent.checksum, self)
    }
}

type Key = (u32, u32, Clue);

/// What is wanted, and what has been found for it.
pub(super) struct Copies(BTreeMap<Key, Option<Extent>>);

impl Copies {
    pub(super) fn wanted_by(values: &[(Name, Value)], missing: &Missing) -> Copies {
        let is_lost = |extent: &Extent| missing.includes(extent);
        Copies::of_lost(
            values.iter().flat_map(|(name, it)| LiveExtent::matching(name, it, is_lost)),
        )
    }

    fn of_lost(extents: impl Iterator<Item = LiveExtent>) -> Copies {
        let mut wanted = BTreeMap::new();
        for lost in extents {
            wanted.extend(Clue::to(&lost).iter().map(|clue| (clue.key(&lost.extent), None)));
        }
        Copies(wanted)
    }

    pub(super) fn note(&mut self, KeptValue { extent, md5, origin }: KeptValue) {
        let clues = [Clue::Md5(md5), origin.map_or(Clue::Nothing, Clue::Origin)];
        for clue in clues.into_iter().chain(extent.hash.map(Clue::Hash)) {
            if let Some(copy) = self.0.get_mut(&clue.key(&extent)) {
                copy.get_or_insert(extent);
            }
        }
    }

    fn find(&self, lost: &LiveExtent) -> Option<(Clue, Extent)> {
        Clue::to(lost).into_iter().find_map(|clue| Some((clue, self.0[&clue.key(&lost.extent)]?)))
    }

    /// Those of a value's lost extents that have copies, each with its copy. Returns `None` if that
    /// cannot be told at present.
    pub(super) async fn of(
        &self,
        name: &Name,
        value: &Value,
        missing: &Missing,
        reader: &Reader,
    ) -> Option<Vec<(LiveExtent, Extent)>> {
        let (mut pairs, mut is_certain) = (Vec::new(), true);
        for lost in LiveExtent::matching(name, value, |extent| missing.includes(extent)) {
            if let Some((clue, copy)) = self.find(&lost) {
                is_certain &= clue != Clue::Nothing;
                pairs.push((lost, copy));
            }
        }
        if is_certain {
            return Some(pairs);
        }
        let mut md5 = Md5::new();
        for extent in &value.extents {
            let copy = pairs.iter().find(|(lost, _)| lost.extent == *extent).map(|(_, copy)| copy);
            match read(reader, copy.unwrap_or(extent)).await {
                Some(bytes) => md5 = reader.digest(md5, bytes).await,
                None if copy.is_none() && missing.gone.contains(&extent.pack) => {
                    return Some(Vec::new());
                }
                None => return None,
            }
        }
        Some(if md5.finalize()[..] == value.info.attributes.etag.md5 { pairs } else { Vec::new() })
    }
}

/// The bytes of an extent of any set, checked against its CRC and its hash.
pub(super) async fn read(reader: &Reader, extent: &Extent) -> Option<Bytes> {
    let fetch = reader.fetch_from_set(extent, 0..extent.len as usize, reader.background_rank());
    Some(Bytes::from(fetch.await.ok()??.concat())).filter(|bytes| extent.matches(bytes))
}

#[cfg(test)]
mod tests {
    use shardwright_api::Position;
    use shardwright_core::model::ids::{PackId, SetId};

    use super::*;

    #[test]
    fn old_pieces_with_equal_checksums_are_told_apart_by_their_origins() {
        let (set, pack) = (SetId::FIRST, PackId::FIRST);
        let at =
            |offset| Extent { set, pack, pack_len: 99, offset, len: 9, checksum: 7, hash: None };
        let origin = |position, start| Origin { position: Position(position), md5: [1; 16], start };
        let lost = [0, 9].map(|start| LiveExtent {
            name: Name::Position(Position(5)),
            extent: at(0),
            modified_ms: 0,
            origin: origin(5, start),
            is_whole: false,
        });
        let mut copies = Copies::of_lost(lost.iter().cloned());
        let kept = [None, Some(origin(6, 0)), Some(origin(5, 9)), Some(origin(5, 0))];
        for (origin, offset) in kept.into_iter().zip([10, 20, 30, 40]) {
            copies.note(KeptValue { extent: at(offset), md5: [0; 16], origin });
        }
        assert_eq!(lost.map(|lost| copies.find(&lost).unwrap().1.offset), [40, 30]);
    }
}
