//! Listing the values whose bytes cannot be rebuilt, a page at a time.
//!
//! 1. One server of each set looks for such packs, among those that too few servers vouch for. The
//!    packs with damaged extents are added. If there are none, the search ends here, and its cost
//!    does not depend on the size of the cluster.
//! 2. Otherwise the index is read once, for the values in the range of pack ids that step 1 found.
//!    Each of their packs is checked again, since the range may include packs that are sound. A
//!    value that lies wholly in fragments that are left can be read, and is not listed.
//!
//! All the state is in the cursor, so any server can take the next page. The search needs a leader,
//! but it does not need any server to be `up`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardwright_api::{Command, Error, Loss, LostPage, LostValue, Phase, Refusal, Result, Step};
use shardwright_consensus::order::Order;
use shardwright_core::model::ids::{PackId, Serial, SetId};
use shardwright_core::model::rows::Extent;
use shardwright_core::recovery::loss::LostPack;
use shardwright_core::state::lost_values::Suspect;
use shardwright_core::state::query::{PartValues, ValuesIn};
use shardwright_env::Lane;
use shardwright_runtime::context::Context;
use shardwright_runtime::errors;
use shardwright_runtime::rpc::message::{LossQuery, LostPacks, MAX_LISTED_PACKS, Reply, Request};
use shardwright_runtime::rpc::peers::Responder;

use crate::holder::Holder;

/// A request that has found no lost value keeps searching for this long before it returns a cursor.
const PAGE_TIME: Duration = Duration::from_millis(500);
/// How long to wait for a server of another set before asking a second one, and how long to wait in
/// all. That server may itself wait a second for each of two requests to its peers.
const HEDGE: Duration = Duration::from_millis(500);
const SET_WAIT: Duration = Duration::from_secs(4);

/// Where a search resumes.
#[derive(Serialize, Deserialize)]
enum Cursor {
    /// Step 1, with the least range that includes the packs found so far.
    Packs { set: SetId, from: Serial, found: Option<RangeInclusive<PackId>> },
    /// Step 2.
    Values(ValuesIn),
}

impl Cursor {
    fn encode(&self) -> String {
        hex::encode(postcard::to_stdvec(self).expect("a cursor serializes"))
    }

    fn decode(text: &str) -> Option<Cursor> {
        postcard::from_bytes(&hex::decode(text).ok()?).ok()
    }
}

/// The parts of a server that a search needs.
pub(crate) struct LossSearch {
    pub(crate) context: Arc<Context>,
    pub(crate) order: Order,
    pub(crate) holder: Arc<Holder>,
}

impl LossSearch {
    /// The first page of lost values, or the one that an earlier page's `next` names.
    pub(crate) async fn lost_values(&self, after: Option<&str>) -> Result<LostPage> {
        let mut cursor = Some(match after {
            None => Cursor::Packs { set: SetId::FIRST, from: Serial(0), found: None },
            Some(text) => Cursor::decode(text).ok_or(Error::from(Refusal::BadCursor))?,
        });
        let started = self.context.env.now();
        let mut values = Vec::new();
        while values.is_empty()
            && self.context.env.since(started) < PAGE_TIME
            && let Some(at) = cursor.take()
        {
            cursor = match at {
                Cursor::Packs { set, from, found } => self.search_packs(set, from, found).await,
                Cursor::Values(query) => {
                    let packs = query.packs.clone();
                    let (suspects, next) = self.order.ask(query).await?;
                    values = self.keep_lost(suspects).await?;
                    next.map(|from| Cursor::Values(ValuesIn { packs, from }))
                }
            };
        }
        if values.iter().any(|it| it.state == Loss::Gone) && self.may_be_kept().await {
            values.iter_mut().for_each(|it| it.state = Loss::Unreachable);
        }
        Ok(LostPage { values, next: cursor.as_ref().map(Cursor::encode) })
    }

    /// Whether the shares that are kept after a recovery may yet yield a value that is missing.
    pub(crate) async fn may_be_kept(&self) -> bool {
        if self.order.current().await.losses.recovered_at == 0 {
            return false;
        }
        let Some(leader) = self.order.leader() else { return true };
        let call = self.context.peers.call(leader, Lane::Read, Request::AreKeptSearched);
        !matches!(
            self.context.env.timeout(SET_WAIT, call).await,
            Some(Reply::AreKeptSearched(true))
        )
    }

    async fn search_packs(
        &self,
        set: SetId,
        from: Serial,
        found: Option<RangeInclusive<PackId>>,
    ) -> Option<Cursor> {
        let catalog = self.order.current().await.catalog;
        let mut sets = catalog.phases.range(set..).map(|(&set, _)| set);
        let Some(set) = sets.find(|&set| !catalog.is(set, Phase::Removed)) else {
            return found.map(|packs| Cursor::Values(ValuesIn { packs, from: Vec::new() }));
        };
        let (mut ids, next) = match self.ask_set(set, LossQuery::From(from)).await {
            Some(LostPacks { packs, next }) => (packs.into_keys().collect(), next),
            None => (vec![PackId::FIRST, PackId::END], None),
        };
        ids.extend(catalog.damage.in_set(set).map(|extent| extent.pack));
        ids.extend(found.into_iter().flat_map(|range| [*range.start(), *range.end()]));
        let found = ids.iter().min().zip(ids.iter().max()).map(|(&first, &last)| first..=last);
        Some(match next {
            Some(from) => Cursor::Packs { set, from, found },
            None => Cursor::Packs { set: SetId(set.0.saturating_add(1)), from: Serial(0), found },
        })
    }

    /// Those of these values that have an extent which cannot be read.
    async fn keep_lost(&self, suspects: Vec<Suspect>) -> Result<Vec<LostValue>> {
        let extents = || suspects.iter().flat_map(|suspect| &suspect.extents);
        if !extents().all(|extent| extent.is_valid()) {
            return Err(errors::invalid_peer_reply());
        }
        let packs: Vec<_> = extents().map(|extent| (extent.set, extent.pack)).collect();
        let lost = self.lost_among_sets(packs.iter().collect()).await?;
        let catalog = self.order.current().await.catalog;
        let describe = |suspect: Suspect| {
            let loss = |extent: &Extent| {
                let of_pack = lost
                    .get(&extent.pack)
                    .and_then(|it| it.loss_of(self.context.peers.span(extent.set).shape, extent));
                of_pack.or(catalog.damage.includes(extent).then_some(Loss::Unreachable))
            };
            let undecided = suspect.extents.is_empty().then_some(Loss::Unreachable);
            let state = suspect.extents.iter().filter_map(loss).max().or(undecided)?;
            Some(LostValue { state, size: suspect.size, name: suspect.name() })
        };
        Ok(suspects.into_iter().filter_map(describe).collect())
    }

    /// Fails if a command would complete an upload from a part that cannot be read. That would confirm
    /// bytes which the cluster lacks, and free the key's value for them.
    pub(crate) async fn check_parts(&self, command: &Command) -> Result<()> {
        let Some(Step::Complete { layout, .. }) = command.step() else { return Ok(()) };
        let mut numbers = Vec::from_iter(layout.parts().map(|(number, _)| number));
        while !numbers.is_empty() {
            let query = PartValues { upload: layout.upload, numbers: numbers.clone() };
            let parts = match self.order.ask(query).await {
                Ok(parts) if (1..=numbers.len()).contains(&parts.len()) => parts,
                // The log decides what becomes of an upload that has changed.
                Ok(_) | Err(Error::Refused(_)) => return Ok(()),
                Err(error) => return Err(error),
            };
            let extents = || parts.iter().flat_map(|part| &part.extents);
            if !extents().all(|extent| extent.is_valid()) {
                return Err(errors::invalid_peer_reply());
            }
            let packs = Vec::from_iter(extents().map(|extent| (extent.set, extent.pack)));
            let lost = self.lost_among_sets(packs.iter().collect()).await?;
            for (number, part) in numbers.drain(..parts.len()).zip(&parts) {
                if part.extents.iter().any(|extent| lost.contains_key(&extent.pack)) {
                    return Err(Error::Unavailable(format!(
                        "part {number} cannot be read; if that lasts, upload it again"
                    )));
                }
            }
        }
        Ok(())
    }

    /// Those of these packs, of any sets, that cannot be rebuilt.
    pub(crate) async fn lost_among_sets(
        &self,
        packs: Vec<&(SetId, PackId)>,
    ) -> Result<BTreeMap<PackId, LostPack>> {
        let mut by_set: BTreeMap<SetId, BTreeSet<PackId>> = BTreeMap::new();
        for &(set, pack) in packs {
            by_set.entry(set).or_default().insert(pack);
        }
        let asked = by_set.into_iter().map(|(set, packs)| self.lost_among(set, packs));
        Ok(futures::future::join_all(asked).await.into_iter().flatten().collect())
    }

    async fn lost_among(&self, set: SetId, packs: BTreeSet<PackId>) -> BTreeMap<PackId, LostPack> {
        let packs = Vec::from_iter(packs);
        let mut lost = BTreeMap::new();
        for chunk in packs.chunks(MAX_LISTED_PACKS) {
            match self.ask_set(set, LossQuery::Among(chunk.to_vec())).await {
                Some(answer) => lost.extend(answer.packs),
                None => {
                    let meta = self.order.voter().map(|voter| voter.state().meta);
                    let is_gone = meta.is_some_and(|meta| meta.was_removed_in_lost_history(set));
                    let loss = if is_gone { Loss::Gone } else { Loss::Unreachable };
                    let silent = LostPack { loss, rows: Vec::new() };
                    return packs.iter().map(|&pack| (pack, silent.clone())).collect();
                }
            }
        }
        lost
    }

    /// `None` if no server of the set answers.
    pub(crate) async fn ask_set(&self, set: SetId, query: LossQuery) -> Option<LostPacks> {
        if set == self.context.identity.set() {
            return Some(self.lost_packs(query).await);
        }
        let (peers, request) = (&self.context.peers, || Request::LostPacks(query.clone()));
        let take = |reply| if let Reply::LostPacks(lost) = reply { Some(lost) } else { None };
        let contacts = peers.contacts(set, None, self.order.leader());
        let asked = peers.ask_any(contacts, (Lane::Background, request), HEDGE, take);
        self.context.env.timeout(SET_WAIT, asked).await.flatten()
    }

    async fn lost_packs(&self, query: LossQuery) -> LostPacks {
        let (packs, next) = match query {
            LossQuery::From(serial) => self.holder.find_lost_from(&self.order, serial).await,
            LossQuery::Among(packs) => (self.holder.find_lost(&self.order, &packs).await, None),
        };
        LostPacks { packs, next }
    }

    /// Answers for this server's set, to a server of another.
    pub(crate) fn answer(self, query: LossQuery, responder: Responder) {
        if matches!(&query, LossQuery::Among(packs) if packs.len() > MAX_LISTED_PACKS) {
            return responder.reply(Reply::Refused);
        }
        self.context.env.clone().spawn(async move {
            let lost = self.context.env.timeout(SET_WAIT, self.lost_packs(query)).await;
            responder.reply(lost.map_or(Reply::Refused, Reply::LostPacks));
        });
    }
}
