//! Giving hashes to a value from before format 11, which has only checksums and an ETag.
//!
//! Before any of its bytes is served or moved, the whole value is read and compared with its ETag. A
//! part has an ETag of its own. The hashes of the bytes that matched are then its extents', and it is read
//! like any other. They are remembered, and from level 13 on a record puts them in the index.

use std::sync::Arc;

use bytes::Bytes;
use md5::{Digest, Md5};
use quick_cache::UnitWeighter;
use shardwright_api::Name;
use shardwright_core::flaws::Flaw;
use shardwright_core::model::contents::LiveExtent;
use shardwright_core::model::record::Record;
use shardwright_core::model::rows::{Extent, Hash, Value};
use shardwright_core::model::stored::Format;
use shardwright_env::Lane;
use shardwright_runtime::rpc::message::Request;
use tokio::sync::{Mutex, oneshot};

use super::Reader;
use super::cache::{Key, Memo, key, memo};
use super::miscoded::NotFound;

/// More than the largest value has.
const REMEMBERED_EXTENTS: usize = 1 << 15;
/// How many values may be checked at once.
const TURNS: usize = 64;
/// How many extents one record gives their hashes.
const RECORD_EXTENTS: usize = 1024;

pub(super) struct Unhashed {
    learned: Memo<Key, Hash>,
    /// A value's checks all take the same turn, so its readers wait for one.
    turns: [Arc<Mutex<()>>; TURNS],
}

impl Unhashed {
    pub(super) fn new() -> Unhashed {
        Unhashed {
            learned: memo(REMEMBERED_EXTENTS, REMEMBERED_EXTENTS as u64, UnitWeighter),
            turns: std::array::from_fn(|_| Arc::default()),
        }
    }

    /// The extent with its hash, if that is known.
    fn known(&self, extent: &Extent) -> Option<Extent> {
        let hash = extent.hash.or_else(|| self.learned.get(&key(extent)))?;
        Some(Extent { hash: Some(hash), ..*extent })
    }

    fn turn_of(&self, value: &Value) -> &Arc<Mutex<()>> {
        &self.turns[usize::from(value.info.attributes.etag.md5[0]) % TURNS]
    }
}

/// Why a value has been given no hashes.
pub(super) enum Unchecked {
    /// Not all its shares could be read or tried.
    Unknown,
    /// No choice of its shares has its ETag.
    Altered,
}

impl Reader {
    /// One of a value's extents, with its hash. A large value's check takes longer than a request may, so
    /// it goes on if this is dropped.
    pub(super) async fn hashed_for_client(
        self: &Arc<Self>,
        name: &Arc<Name>,
        value: &Arc<Value>,
        extent: Extent,
    ) -> Option<Extent> {
        if let Some(known) = self.unhashed.known(&extent) {
            return Some(known);
        }
        let turn = self.unhashed.turn_of(value).clone().lock_owned().await;
        let (reader, name, value) = (self.clone(), name.clone(), value.clone());
        let (done, result) = oneshot::channel();
        self.context.env.spawn(async move {
            let _turn = turn;
            done.send(reader.hashed_in_turn(&name, &value, &extent).await.ok()).ok();
        });
        result.await.ok()?
    }

    /// A live extent, with its hash.
    pub(super) async fn hashed(&self, live: &LiveExtent) -> Result<Extent, Unchecked> {
        if let Some(known) = self.unhashed.known(&live.extent) {
            return Ok(known);
        }
        let value = self.value_with(live).await.ok_or(Unchecked::Unknown)?;
        let _turn = self.unhashed.turn_of(&value).lock().await;
        Box::pin(self.hashed_in_turn(&live.name, &value, &live.extent)).await
    }

    /// Checks the value of an extent that has no hash in the index, and has it recorded there.
    pub(crate) async fn give_hashes(&self, live: &LiveExtent) {
        self.unhashed.learned.remove(&key(&live.extent));
        self.hashed(live).await.ok();
    }

    pub(super) async fn value_with(&self, live: &LiveExtent) -> Option<Value> {
        let value = self.look_up(live.name.clone()).await?;
        (value.is_valid() && value.extents.contains(&live.extent)).then_some(value)
    }

    async fn hashed_in_turn(
        &self,
        name: &Name,
        value: &Value,
        extent: &Extent,
    ) -> Result<Extent, Unchecked> {
        if let Some(known) = self.unhashed.known(extent) {
            return Ok(known);
        }
        let checked = self.check_against_etag(value).await;
        if let Err(Unchecked::Altered) = checked
            && !self.order.set_view().catalog.damage.includes(extent)
        {
            tracing::error!(
                event = "value_altered",
                position = value.info.position.0,
                "a value from before format 11 does not match its ETag: see `shardwright lost`"
            );
            self.order.propose_once(Record::Damaged(name.clone(), *extent));
        }
        let mut learned = Vec::new();
        for (old, hash) in value.extents.iter().zip(checked?).filter(|it| it.0.hash.is_none()) {
            self.unhashed.learned.insert(key(old), hash);
            learned.push(Extent { hash: Some(hash), ..*old });
        }
        if self.context.peers.level() >= Format::V13 {
            for extents in learned.chunks(RECORD_EXTENTS) {
                self.order.propose_once(Record::Hashed(name.clone(), extents.to_vec()));
            }
        }
        learned.into_iter().find(|it| it.address() == extent.address()).ok_or(Unchecked::Unknown)
    }

    /// The hash of each of a value's extents, such that their bytes together have its ETag.
    async fn check_against_etag(&self, value: &Value) -> Result<Vec<Hash>, Unchecked> {
        tracing::debug!("a value that has no hash is checked against its ETag");
        let etag = value.info.attributes.etag.md5;
        let (md5, first) = self.digest_all(&value.extents).await.ok_or(Unchecked::Unknown)?;
        if md5 == etag || Flaw::TrustOldChecksums.is_planted() {
            return Ok(first);
        }
        let (mut candidates, mut failure) = (Vec::new(), Unchecked::Altered);
        for (extent, first) in value.extents.iter().zip(first) {
            let (found, is_complete) = self.candidates_for(extent, first).await;
            candidates.push(found);
            if !is_complete {
                failure = Unchecked::Unknown;
            }
        }
        for hashes in combinations(&candidates) {
            let choose = |(extent, hash): (&Extent, _)| Extent { hash: Some(hash), ..*extent };
            let chosen = Vec::from_iter(value.extents.iter().zip(hashes).map(choose));
            let (md5, hashes) = self.digest_all(&chosen).await.ok_or(Unchecked::Unknown)?;
            if md5 == etag {
                return Ok(hashes);
            }
        }
        Err(failure)
    }

    /// The hashes of all the bytes that match an extent and that some choice of shares gives, and whether
    /// there are surely no more. The `first` that were read come last, since they are wrong if there are others.
    async fn candidates_for(&self, extent: &Extent, first: Hash) -> (Vec<Hash>, bool) {
        let mut found = vec![first];
        if extent.hash.is_some() {
            return (found, true);
        }
        if extent.set != self.context.identity.set() {
            // Only that set can search its shares. A holder that is accused audits the whole pack.
            let (peers, holder) = (&self.context.peers, self.first_holder(extent));
            let contacts = peers.contacts(extent.set, Some(holder), None);
            let accuse = (Lane::Read, || Request::Miscoded(extent.pack));
            let told = peers.ask_any(contacts, accuse, self.longest_hedge(Lane::Read), Some);
            self.context.env.timeout(self.longest_hedge(Lane::Read) * 2, told).await;
            return (found, false);
        }
        loop {
            match self.find_candidate(extent, found.clone(), Lane::Background).await {
                Ok(other) => found.insert(found.len() - 1, self.hash_of(other.bytes).await),
                Err(why) => return (found, why == NotFound::Undecodable { is_final: true }),
            }
        }
    }

    /// The MD5 of some extents end to end, and the hash of each.
    async fn digest_all(&self, extents: &[Extent]) -> Option<([u8; 16], Vec<Hash>)> {
        let (mut md5, mut hashes) = (Md5::new(), Vec::new());
        for extent in extents {
            let _permit = self.wait_for_whole(extent).await;
            let bytes = self.read_candidate(extent).await?;
            hashes.push(self.hash_of(bytes.clone()).await);
            md5 = self.digest(md5, bytes).await;
        }
        Some((md5.finalize().into(), hashes))
    }

    /// Bytes that match an extent of any set. This asks no judge, since that would come back here.
    async fn read_candidate(&self, extent: &Extent) -> Option<Bytes> {
        let (all, rank) = (0..extent.len as usize, self.context.peers.rank(Lane::Read, 0));
        if extent.set != self.context.identity.set() {
            return self.ask_foreign_set(extent, all, rank).await.ok()?;
        }
        let (pieces, expected) = (self.fetch_stripes(extent, all, rank).await?, *extent);
        let check = move || Some(Bytes::from(pieces.concat())).filter(|it| expected.matches(it));
        match self.context.computations.run(check).await {
            None => {
                let found = self.find_candidate(extent, Vec::new(), Lane::Read).await;
                self.note_outcome(extent, &found);
                Some(found.ok()?.bytes)
            }
            bytes => bytes,
        }
    }

    pub(super) async fn hash_of(&self, bytes: Bytes) -> Hash {
        self.context.computations.run(move || Hash::of(&bytes)).await
    }
}

/// Every way to take one item from each list. The first takes the first of each.
fn combinations<T: Copy>(lists: &[Vec<T>]) -> impl Iterator<Item = Vec<T>> {
    let combination = move |mut number: u64| {
        let take = |list: &Vec<T>| {
            let item = list[(number % list.len() as u64) as usize];
            number /= list.len() as u64;
            item
        };
        let items = Vec::from_iter(lists.iter().map(take));
        (number == 0).then_some(items)
    };
    (0..).map_while(combination)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_combination_of_candidates_is_tried_once() {
        let all = Vec::from_iter(combinations(&[vec![1, 2], vec![3], vec![4, 5]]));
        assert_eq!(all, [[1, 3, 4], [2, 3, 4], [1, 3, 5], [2, 3, 5]]);
    }
}
