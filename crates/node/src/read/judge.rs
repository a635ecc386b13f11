//! Judging bytes that were chosen by a checksum, where there is no hash to compare them with.
//!
//! A whole pack has no hash, but each of its live values has; [witnesses](super::witnesses) vouch for the rest. An extent
//! from before format 11 [is given one](super::unhashed). Both are found through the pack's table of
//! contents, and the index. The table is only a hint, and may itself be what is wrong. So where shares are
//! in dispute, the index is searched for the values that it omits.

use bytes::Bytes;
use md5::{Digest, Md5};
use shardwright_core::model::contents::{self, LiveExtent};
use shardwright_core::model::ids::PackId;
use shardwright_core::model::rows::{Extent, Pack};
use shardwright_core::state::query::{LiveExtentsIn, PackRow, Query, SearchFor};

use super::Reader;
use super::unhashed::Unchecked;

/// What the index says of some bytes.
#[derive(PartialEq, Eq)]
pub(crate) enum Judgement {
    Right,
    Wrong,
    /// They are right for the values that were found, but the table of contents does not give all.
    Partial,
    /// The index, or an old value's shares, cannot be reached at present.
    Postponed,
}

/// What to do about the values that a whole pack's table of contents omits.
#[derive(PartialEq, Eq)]
pub(super) enum Omitted {
    Skip,
    /// That takes a pass over the whole index.
    Search,
}

impl Reader {
    /// Compares some bytes with every live value that lies in this extent.
    pub(crate) async fn judge(&self, extent: &Extent, candidate: &Bytes) -> Judgement {
        match self.look_up(PackRow(extent.set, extent.pack)).await {
            Some(Some(pack)) => self.judge_in(&pack, extent, candidate, Omitted::Search).await,
            Some(None) => Judgement::Partial,
            None => Judgement::Postponed,
        }
    }

    /// The same, given the row of the extent's pack.
    pub(super) async fn judge_in(
        &self,
        pack: &Pack,
        extent: &Extent,
        candidate: &Bytes,
        omitted: Omitted,
    ) -> Judgement {
        let Extent { set, pack: id, offset, .. } = *extent;
        if !pack.is_valid(self.context.identity.shape) {
            return Judgement::Partial;
        }
        let is_pack = extent.len == pack.len;
        let table = match is_pack {
            true => contents::decode(&candidate[pack.value_bytes as usize..]),
            false => self.read_contents(id, pack).await,
        };
        let found = self.look_up(LiveExtentsIn { set, tables: vec![(id, table.entries)] }).await;
        let Some(mut values) = found.and_then(|mut found| found.pop()) else {
            return Judgement::Postponed;
        };
        if is_pack && values.missing_bytes > 0 && omitted == Omitted::Search {
            let Some(found) = self.search_index(id).await else { return Judgement::Postponed };
            for live in found {
                if !values.found.iter().any(|it| it.extent == live.extent) {
                    values.missing_bytes =
                        values.missing_bytes.saturating_sub(live.extent.len.into());
                    values.found.push(live);
                }
            }
        }
        values.found.retain(|live| is_pack || live.extent.offset == offset);
        let is_complete = !values.found.is_empty() && (!is_pack || values.missing_bytes == 0);
        let mut otherwise = if is_complete { Judgement::Right } else { Judgement::Partial };
        // An old value that is all here has shown its ETag, and need not be fetched again for a hash.
        let bytes = candidate.clone();
        let has_etag = move |live: &LiveExtent| {
            let is_old = live.extent.hash.is_none() && live.is_whole;
            let bytes = part_of(&bytes, offset, &live.extent).filter(|_| is_old);
            bytes.is_some_and(|bytes| Md5::digest(bytes)[..] == live.origin.md5)
        };
        let unproven = move || Vec::from_iter(values.found.into_iter().filter(|it| !has_etag(it)));
        let mut expected = Vec::new();
        for live in &self.compute(extent.len, unproven).await {
            match self.hashed_to_judge(live).await {
                Ok(hashed) => expected.push(hashed),
                Err(Unchecked::Altered) => return Judgement::Wrong,
                Err(Unchecked::Unknown) => otherwise = Judgement::Postponed,
            }
        }
        let bytes = candidate.clone();
        let is_there = move |value: &Extent| {
            part_of(&bytes, offset, value).is_some_and(|bytes| value.matches(bytes))
        };
        let are_right = self.compute(extent.len, move || expected.iter().all(is_there)).await;
        if are_right { otherwise } else { Judgement::Wrong }
    }

    /// A pack's live values, found without its table of contents.
    async fn search_index(&self, pack: PackId) -> Option<Vec<LiveExtent>> {
        tracing::debug!("searching the index for the values of a disputed pack");
        let (mut values, mut next) = (Vec::new(), Some(Vec::new()));
        while let Some(from) = next {
            let (found, rest) = self.look_up(SearchFor { packs: [pack].into(), from }).await?;
            values.extend(found.into_iter().filter(LiveExtent::is_valid));
            next = rest;
        }
        Some(values)
    }

    /// Two sets must not wait for each other, each in order to judge its own extent of one value.
    async fn hashed_to_judge(&self, live: &LiveExtent) -> Result<Extent, Unchecked> {
        let may_ask = |it: &Extent| it.hash.is_some() || it.set >= self.context.identity.set();
        if live.extent.hash.is_none() && !live.is_whole {
            let value = self.value_with(live).await;
            value.filter(|it| it.extents.iter().all(may_ask)).ok_or(Unchecked::Unknown)?;
        }
        self.hashed(live).await
    }

    /// A repair must go on without a leader, so this does not wait long for one.
    pub(crate) async fn look_up<Q: Query>(&self, query: Q) -> Option<Q::Found> {
        let limit = self.context.settings.request_timeout() / 4;
        self.context.env.timeout(limit, self.order.ask(query)).await?.ok()
    }
}

/// An extent's bytes, among some of its pack's that begin at this offset.
fn part_of<'a>(bytes: &'a [u8], offset: u32, extent: &Extent) -> Option<&'a [u8]> {
    let start = extent.offset.checked_sub(offset)? as usize;
    bytes.get(start..start + extent.len as usize)
}
