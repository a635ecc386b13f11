//! Reading the packs that a set keeps after `cluster recover`, for the
//! [rescue](crate::maintenance::rescue).
//!
//! Their rows were lost. But the shares give a pack's length to within its padding, which is enough
//! to decode it, and its table of contents can be recognised. Nothing here can be checked against what
//! was written, so the asker believes only what matches a value's own checksums.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use md5::{Digest, Md5};
use shardwright_api::Loss;
use shardwright_core::model::contents::guess_values;
use shardwright_core::model::ids::PackId;
use shardwright_core::model::rows::Extent;
use shardwright_core::model::seal::{checksum, extend_checksum};
use shardwright_core::model::set::Holding;
use shardwright_core::recovery::loss;
use shardwright_runtime::rpc::message::{KeptValue, KeptValues, Reply, Request};
use shardwright_runtime::rpc::peers::Responder;

use super::Reader;

/// A page takes on no further pack after this long, or once it has this many values.
const PAGE_TIME: Duration = Duration::from_secs(1);
const PAGE_VALUES: usize = 8192;
/// One volume may take minutes on a slow link.
pub(crate) const KEPT_PAGE_LIMIT: Duration = Duration::from_secs(600);
const PACKS_IN_FLIGHT: usize = 4;

/// The length of a pack's fragments, and what each place holds of it.
type Kept = (u32, Vec<Holding>);

impl Reader {
    pub(crate) fn serve_kept_values(self: &Arc<Self>, from: PackId, responder: Responder) {
        let reader = self.clone();
        self.context.env.spawn(async move {
            let page = reader.context.env.timeout(KEPT_PAGE_LIMIT, reader.kept_values(from)).await;
            responder.reply(page.map_or(Reply::Refused, Reply::KeptValues));
        });
    }

    /// Adds some bytes to an MD5, off the threads that serve clients.
    pub(crate) async fn digest(&self, md5: Md5, bytes: Bytes) -> Md5 {
        self.context.computations.run(move || md5.chain_update(bytes)).await
    }

    async fn kept_values(&self, from: PackId) -> KeptValues {
        let (env, shape) = (&self.context.env, self.context.identity.shape);
        let (packs, mut page) = self.kept_packs(from).await;
        let started = env.now();
        let read = async |(id, (fragment_len, holdings)): (PackId, Kept)| match loss::judge(
            shape, id, &holdings,
        )
        .map(|lost| lost.loss)
        {
            None => self.values_of(id, fragment_len).await,
            Some(Loss::Gone) => Some(Vec::new()),
            Some(Loss::Unreachable) => None,
        };
        let mut unread = VecDeque::from_iter(packs.keys().copied());
        let begun = packs.into_iter().take_while(|_| env.since(started) < PAGE_TIME);
        let mut reads = stream::iter(begun).map(read).buffered(PACKS_IN_FLIGHT);
        while page.values.len() < PAGE_VALUES
            && let Some(values) = reads.next().await
        {
            unread.pop_front();
            page.is_complete &= values.is_some();
            page.values.extend(values.into_iter().flatten());
        }
        page.next = unread.pop_front().or(page.next);
        page
    }

    /// The next packs that any server keeps, and a page for their values.
    async fn kept_packs(&self, from: PackId) -> (BTreeMap<PackId, Kept>, KeptValues) {
        let shape = self.context.identity.shape;
        let mut replies = self.context.peers.ask_own_set(|| Request::KeptShares(from));
        let (mut lists, mut unlisted) = (Vec::new(), vec![Holding::Unknown; shape.servers()]);
        while let Some((place, reply)) = replies.next().await {
            let Reply::KeptShares(list) = reply else { continue };
            if !list.is_drive_missing {
                unlisted[place] = Holding::Known(None);
            }
            lists.push((place, list));
        }
        let next = lists.iter().filter_map(|(_, list)| list.next).min();
        let mut packs = BTreeMap::<_, Kept>::new();
        for (place, list) in lists {
            for share in list.shares.iter().filter(|it| next.is_none_or(|next| it.pack < next)) {
                let new = || (share.fragment_len, unlisted.clone());
                packs.entry(share.pack).or_insert_with(new).1[place] =
                    Holding::Known(Some(share.level.min(shape.faults())));
            }
        }
        // Disks have been lost, so any one server may have the last copy of a pack.
        let is_complete = unlisted.iter().all(|it| matches!(it, Holding::Known(_)));
        (packs, KeptValues { values: Vec::new(), next, is_complete })
    }

    async fn values_of(&self, pack: PackId, fragment_len: u32) -> Option<Vec<KeptValue>> {
        let identity = self.context.identity;
        let threshold = identity.shape.threshold();
        let len = fragment_len.checked_mul(threshold as u32)?;
        let whole = Extent {
            set: identity.set(),
            pack,
            pack_len: len,
            offset: 0,
            len,
            checksum: 0,
            hash: None,
        };
        if !whole.is_valid() {
            return None;
        }
        let _memory = self.rebuilds.reserve(len.into()).await.ok()?;
        let (padded, _) = self.read_unchecked(&whole).await?;
        Some(self.context.computations.run(move || describe(whole, &padded, threshold)).await)
    }
}

fn describe(whole: Extent, padded: &[u8], threshold: usize) -> Vec<KeptValue> {
    // The guesses at a value that is alone differ only in their last bytes, so they share the work.
    let (mut done, mut sums) = (0..0, Sums::default());
    let mut values = Vec::new();
    for (range, origin) in guess_values(padded, threshold) {
        if range.start != done.start || range.end < done.end {
            (done, sums) = (range.start..range.start, Sums::default());
        }
        let (more, Sums { crc, md5, blake3 }) = (&padded[done.end..range.end], &mut sums);
        *crc = extend_checksum(*crc, checksum(more), more.len() as u32);
        md5.update(more);
        let hash = Some(blake3.update(more).finalize().into());
        let (offset, len) = (range.start as u32, range.len() as u32);
        let extent = Extent { offset, len, checksum: *crc, hash, ..whole };
        values.push(KeptValue { extent, md5: md5.clone().finalize().into(), origin });
        done = range;
    }
    values
}

#[derive(Default)]
struct Sums {
    crc: u32,
    md5: Md5,
    blake3: blake3::Hasher,
}
