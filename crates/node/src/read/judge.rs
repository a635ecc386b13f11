//! Judging bytes that were chosen by a checksum, where there is no hash to compare them with.
//!
//! A whole pack has no hash, but each of its live values has, and nobody will read the rest. An extent
//! from before format 11 has none until it is moved, but its value has an ETag. Both are found
//! through the pack's table of contents, and the index.

use bytes::Bytes;
use md5::{Digest, Md5};
use shardwright_core::model::contents::{self, LiveExtent};
use shardwright_core::model::rows::Extent;
use shardwright_core::state::query::{LiveExtentsIn, PackRow, Query};
use shardwright_env::Lane;

use super::Reader;
use super::miscoded::Candidate;

impl Reader {
    /// Whether a candidate has the right bytes of every live value that lies in this extent, or
    /// `None` if that cannot be told.
    pub(super) async fn judge(&self, extent: &Extent, candidate: &Candidate) -> Option<bool> {
        let Extent { set, pack: id, offset, .. } = *extent;
        let pack = self.look_up(PackRow(set, id)).await?;
        let pack = pack.filter(|pack| pack.is_valid(self.context.identity.shape))?;
        let is_pack = extent.len == pack.len;
        let table = match is_pack {
            true => contents::decode(&candidate.bytes[pack.value_bytes as usize..]),
            false => self.read_contents(id, &pack).await,
        };
        let tables = vec![(id, table.entries)];
        let mut values = self.look_up(LiveExtentsIn { set, tables }).await?.pop()?;
        values.found.retain(|live| is_pack || live.extent.offset == offset);
        for live in &values.found {
            let start = live.extent.offset.checked_sub(offset)? as usize;
            let bytes = candidate.bytes.get(start..start + live.extent.len as usize)?;
            let (bytes, expected) = (candidate.bytes.slice_ref(bytes), live.extent);
            let is_right = match expected.hash {
                // A vote tries one choice, so its checksum is as good as that of any other read.
                None if !candidate.is_voted => self.has_etag(live, bytes).await?,
                _ => self.context.computations.run(move || expected.matches(&bytes)).await,
            };
            if !is_right {
                return Some(false);
            }
        }
        (!values.found.is_empty() && (!is_pack || values.missing_bytes == 0)).then_some(true)
    }

    /// Whether a value has its ETag, with these bytes in one of its extents.
    async fn has_etag(&self, live: &LiveExtent, bytes: Bytes) -> Option<bool> {
        let identity = self.context.identity;
        let value = self.look_up(live.name.clone()).await?;
        // Two sets must not ask each other for ever, each in order to judge its own extent.
        let may_ask = |extent: &Extent| extent.hash.is_some() || extent.set >= identity.set();
        if !value.extents.iter().all(may_ask)
            || !value.is_valid()
            || !value.extents.contains(&live.extent)
        {
            return None;
        }
        let mut md5 = Md5::new();
        for extent in &value.extents {
            let piece = if *extent == live.extent {
                bytes.clone()
            } else if extent.set != identity.set() {
                let whole = 0..extent.len as usize;
                self.ask_foreign_set(extent, whole, self.background_rank()).await.ok()??
            } else if let Some(read) =
                self.read_unchecked(extent).await.filter(|it| extent.matches(it))
            {
                read
            } else {
                self.find_candidate(extent, Vec::new(), Lane::Background).await.ok()?.bytes
            };
            md5 = self.digest(md5, piece).await;
        }
        Some(md5.finalize()[..] == live.origin.md5)
    }

    /// A repair must go on without a leader, so this does not wait long for one.
    pub(crate) async fn look_up<Q: Query>(&self, query: Q) -> Option<Q::Found> {
        let limit = self.context.settings.request_timeout() / 4;
        self.context.env.timeout(limit, self.order.ask(query)).await?.ok()
    }
}
