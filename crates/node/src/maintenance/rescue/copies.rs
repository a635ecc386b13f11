//! Telling which bytes of the kept packs are those of a lost value.
//!
//! A name says nothing, since the lost history may have overwritten the key. Nor is an extent's CRC
//! enough: all values of one length that end in their own CRC have the same. So bytes are taken for
//! a value's only if the whole value then has the MD5 of its ETag.

use std::collections::BTreeMap;

use bytes::Bytes;
use md5::{Digest, Md5};
use shardwright_core::model::rows::{Extent, Value};
use shardwright_runtime::rpc::message::KeptValue;

use super::Missing;
use crate::read::Reader;

/// How many different contents with the same length and CRC are tried for an extent of a large value.
const MOST_RIVALS: usize = 4;

/// A length and a CRC.
type Sum = (u32, u32);

fn sum(extent: &Extent) -> Sum {
    (extent.len, extent.checksum)
}

/// What is wanted, and what has been found for it.
#[derive(Default)]
pub(super) struct Copies {
    /// For the values that have one extent, by their MD5s too.
    whole: BTreeMap<(Sum, [u8; 16]), Option<Extent>>,
    /// For the extents of the others.
    pieces: BTreeMap<Sum, Vec<KeptValue>>,
}

impl Copies {
    pub(super) fn wanted_by<'a>(
        values: impl Iterator<Item = &'a Value>,
        missing: &Missing,
    ) -> Copies {
        let mut copies = Copies::default();
        for value in values {
            if let [only] = &value.extents[..] {
                copies.whole.insert((sum(only), value.info.attributes.etag.md5), None);
            } else {
                let lost = value.extents.iter().filter(|extent| missing.includes(extent));
                copies.pieces.extend(lost.map(|extent| (sum(extent), Vec::new())));
            }
        }
        copies
    }

    pub(super) fn note(&mut self, kept: KeptValue) {
        if let Some(copy) = self.whole.get_mut(&(sum(&kept.extent), kept.md5)) {
            *copy = Some(kept.extent);
        }
        if let Some(rivals) = self.pieces.get_mut(&sum(&kept.extent))
            && rivals.len() < MOST_RIVALS
            && rivals.iter().all(|rival| rival.md5 != kept.md5)
        {
            rivals.push(kept);
        }
    }

    /// Those of a value's lost extents that have copies, each with its copy. Returns `None` if that
    /// cannot be told at present.
    pub(super) async fn of(
        &self,
        value: &Value,
        missing: &Missing,
        reader: &Reader,
    ) -> Option<Vec<(Extent, Extent)>> {
        let wanted = value.info.attributes.etag.md5;
        if let [only] = value.extents[..] {
            return Some(Vec::from_iter(
                self.whole[&(sum(&only), wanted)].map(|copy| (only, copy)),
            ));
        }
        let rivals = |extent: &Extent| match missing.includes(extent) {
            true => &self.pieces[&sum(extent)][..],
            false => &[],
        };
        for attempt in 0..value.extents.iter().map(|it| rivals(it).len()).max().unwrap_or(0) {
            let (mut md5, mut pairs) = (Md5::new(), Vec::new());
            for extent in &value.extents {
                let copy = rivals(extent).iter().take(attempt + 1).next_back().map(|it| it.extent);
                match read(reader, copy.as_ref().unwrap_or(extent)).await {
                    Some(bytes) => md5 = reader.digest(md5, bytes).await,
                    None if copy.is_none() && missing.gone.contains(&extent.pack) => {
                        return Some(Vec::new());
                    }
                    None => return None,
                }
                pairs.extend(copy.map(|copy| (*extent, copy)));
            }
            if md5.finalize()[..] == wanted {
                return Some(pairs);
            }
        }
        Some(Vec::new())
    }
}

/// The bytes of an extent of any set, checked against its CRC.
pub(super) async fn read(reader: &Reader, extent: &Extent) -> Option<Bytes> {
    let fetch = reader.fetch_from_set(extent, 0..extent.len as usize, reader.background_rank());
    Some(fetch.await.ok()??.concat().into())
}
