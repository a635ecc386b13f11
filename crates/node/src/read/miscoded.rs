//! Reading around *miscoded* shares, and finding out whose they are.
//!
//! Such a share was wrong before its checksums were made, as by a server's faulty memory. It shows
//! only when a value fails its own checksum although every block has passed. The reader then
//! decodes from other shares, and leaves its [`Suspicions`] for
//! [`crate::maintenance::miscoded`] to follow up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::{join, join_all};
use parking_lot::Mutex;
use shardwright_api::Checksummed;
use shardwright_core::model::ids::{PackId, ServerId};
use shardwright_core::model::rows::{Extent, Hash, Pack};
use shardwright_core::model::seal::Sealed;
use shardwright_core::policy::health::Work;
use shardwright_env::Lane;
use shardwright_erasure::{CodeRow, Level};
use tokio::sync::Notify;

use super::Reader;
use super::choices::Gathered;
use super::decode::Share;
use super::judge::{Judgement, Omitted};
use super::rivals::Chosen;
use super::searches::Searched;
use super::stripe::Stripe;
use crate::coding;

/// Further suspicions are dropped. The next read of such a pack raises them again.
const MAX_SUSPICIONS: usize = 4096;
/// So few servers have at most ten choices of fragments. If the judge cannot tell, a checksum is then
/// enough, as it is for a vote.
const FEW_SERVERS: usize = 5;

/// What reads have found out, and nobody has acted on yet.
#[derive(Default)]
pub(crate) struct Suspicions {
    /// The packs that have a wrong share on a server that is not known.
    pub(crate) packs: Mutex<BTreeSet<PackId>>,
    /// The extents, or whole packs, that no choice of shares gave, by their addresses.
    pub(crate) undecodable: Mutex<BTreeMap<(PackId, u32), Extent>>,
    /// The wrong shares whose holders have not been told.
    pub(crate) shares: Mutex<BTreeSet<(PackId, ServerId)>>,
    /// Signalled when one is added to `shares`.
    pub(crate) has_culprit: Notify,
}

/// The outcome of comparing a pack's shares with what they should be.
pub(crate) struct Audit {
    /// What this server's share should be.
    pub(crate) own_layers: Vec<Sealed>,
    /// Whether it found a wrong share, or else saw every share.
    pub(crate) is_conclusive: bool,
}

/// Bytes that some choice of shares gives, and that match an extent.
pub(super) struct Candidate {
    pub(super) bytes: Bytes,
    /// Whether one choice of shares gave them, such as a vote's, with no search.
    is_voted: bool,
    /// The plain rows whose fragments differ from them.
    contradicted: Vec<CodeRow>,
}

/// Why an extent's bytes were not found.
#[derive(PartialEq, Eq)]
pub(super) enum NotFound {
    TooFewShares,
    /// Enough shares came, but no choice of them is known to be right. That is final if every share
    /// came, and every choice has been tried.
    Undecodable {
        is_final: bool,
    },
}

impl Reader {
    /// Reads an extent that has failed its checksum. It is not known which share is wrong, so this
    /// fetches all that it can, and [chooses](super::choices) among them.
    pub(super) async fn search_shares(&self, extent: &Extent, lane: Lane) -> Option<Bytes> {
        let found = Box::pin(self.find_right_bytes(extent, lane)).await;
        self.note_outcome(extent, &found);
        Some(found.ok()?.bytes)
    }

    /// Raises the suspicions that follow from a search.
    pub(super) fn note_outcome(&self, extent: &Extent, found: &Result<Candidate, NotFound>) {
        self.context.counters.miscoded_reads.inc();
        tracing::error!(pack = %extent.pack, "a share is miscoded, so the value is decoded from others");
        let rows = found.as_ref().map_or(&[][..], |found| &found.contradicted);
        if rows.is_empty() {
            self.suspect(extent.pack);
        }
        rows.iter().for_each(|&row| self.blame(extent, row));
        let mut undecodable = self.suspicions.undecodable.lock();
        if matches!(found, Err(NotFound::Undecodable { .. })) && undecodable.len() < MAX_SUSPICIONS
        {
            undecodable.insert(extent.address(), *extent);
        }
    }

    /// Has a pack audited, because one of its shares is wrong.
    pub(crate) fn suspect(&self, pack: PackId) {
        insert_bounded(&self.suspicions.packs, pack);
    }

    async fn find_right_bytes(&self, extent: &Extent, lane: Lane) -> Result<Candidate, NotFound> {
        let has_few_choices = self.context.identity.shape.servers() <= FEW_SERVERS;
        let mut rejected = Vec::new();
        loop {
            let candidate = self.find_candidate(extent, rejected.clone(), lane).await?;
            if extent.hash.is_some() {
                return Ok(candidate);
            }
            match self.judge(extent, &candidate.bytes).await {
                Judgement::Right => return Ok(candidate),
                Judgement::Wrong => rejected.push(Hash::of(&candidate.bytes)),
                _ if candidate.is_voted || has_few_choices => return Ok(candidate),
                _ => return Err(NotFound::Undecodable { is_final: false }),
            }
        }
    }

    /// The first bytes that match an extent, and have not been `rejected`.
    pub(super) async fn find_candidate(
        &self,
        extent: &Extent,
        rejected: Vec<Hash>,
        lane: Lane,
    ) -> Result<Candidate, NotFound> {
        let shape = self.context.identity.shape;
        let most_bytes = u64::from(extent.pack_len) * shape.servers() as u64;
        let memory =
            self.searches.memory.reserve(most_bytes).await.or(Err(NotFound::TooFewShares))?;
        let stripes = self.gather_all(extent, lane).await;
        let gathered = Arc::new(Gathered::new(*extent, stripes, rejected, Some(memory)));
        let (context, shares) = (self.context.clone(), gathered.clone());
        let voted = self.context.computations.run(move || shares.vote(&context.code)).await;
        let is_voted = voted.is_some();
        let bytes = match voted {
            Some(bytes) => bytes,
            None if !gathered.suffice(shape) => return Err(NotFound::TooFewShares),
            None => match self.searches.step(&self.context, gathered.clone()).await {
                Searched::Found(bytes) => bytes,
                Searched::Unfinished => return Err(NotFound::Undecodable { is_final: false }),
                Searched::Exhausted => {
                    return Err(NotFound::Undecodable { is_final: gathered.has_all(shape) });
                }
            },
        };
        Ok(Candidate { contradicted: gathered.contradicted(&bytes), bytes, is_voted })
    }

    /// The shares of each of an extent's stripes, from all the servers that answer in time.
    pub(super) async fn gather_all(
        &self,
        extent: &Extent,
        lane: Lane,
    ) -> Vec<(Stripe, Vec<Share>)> {
        let gather = async |stripe: Stripe| {
            let holders = self.context.identity.servers();
            let arrivals = self.ask_for_shares(holders, extent, &stripe.columns, lane);
            let limit = self.context.env.sleep(self.wait_for_shares(extent, lane));
            (stripe, arrivals.take_until(limit).collect::<Vec<_>>().await)
        };
        let stripes = Stripe::across(&self.context.code, extent, 0..extent.len as usize);
        join_all(stripes.into_iter().map(gather)).await
    }

    /// Reads and verifies a whole pack of this set, codes it afresh, and blames each server whose
    /// share differs. This finds wrong parity and upper layers too.
    pub(crate) async fn audit(&self, id: PackId, pack: &Pack) -> Option<Audit> {
        let (identity, lane) = (self.context.identity, Lane::Background);
        let extent = pack.extent(identity.set(), id);
        let _memory = self.rebuilds.reserve(pack.len.into()).await.ok()?;
        let Chosen { bytes, .. } = Box::pin(self.read_to_audit(pack, &extent)).await?;
        let whole = Checksummed { bytes, checksum: pack.checksum };
        let encode = async |server: ServerId, level| {
            let (context, whole) = (self.context.clone(), whole.clone());
            let wanted = (identity.place_of(server), 0..=level);
            self.compute(pack.len, move || coding::seal_share(&context, id, &whole, wanted)).await
        };
        let columns = 0..self.context.code.layer_len(pack.len as usize, 0);
        let by_layer = self.context.code.columns_by_layer(pack.len as usize, columns.clone());
        let (mut has_found, mut seen) = (false, 0);
        for server in identity.servers() {
            if !self.context.peers.can_do(server, Work::Necessary) {
                continue;
            }
            let mut asked = self.ask_for_shares([server], &extent, &columns, lane);
            let Some((row, held)) = asked.next().await else { continue };
            let right = encode(server, (held.len() - 1) as Level).await?;
            let right =
                right.iter().zip(&by_layer).map(|(layer, range)| &layer.bytes[range.clone()]);
            if !right.eq(held.iter().map(|layer| &layer[..])) {
                self.blame(&extent, row);
                has_found = true;
            }
            seen += 1;
        }
        Some(Audit {
            own_layers: encode(identity.me, pack.level).await?,
            is_conclusive: has_found || seen == identity.shape.servers(),
        })
    }

    /// Shares will be overwritten from these bytes, so the pack's checksum is not enough: its values'
    /// hashes must not contradict them, and they must have no stronger [rival](super::rivals).
    async fn read_to_audit(&self, pack: &Pack, whole: &Extent) -> Option<Chosen> {
        let bytes = self.read_in_background(whole).await?;
        let bytes = match self.judge_in(pack, whole, &bytes, Omitted::Search).await {
            Judgement::Right | Judgement::Partial => bytes,
            Judgement::Wrong => self.better_than(bytes, whole).await?,
            Judgement::Postponed => return None,
        };
        self.choose_among_rivals(pack, whole, bytes).await
    }

    /// A whole pack, from which a lost share is to be coded. A repair must go on without a leader. It
    /// is then enough that no share contradicts the others.
    pub(crate) async fn read_to_repair(&self, pack: &Pack, whole: &Extent) -> Option<Bytes> {
        let (bytes, sources) = self.read_with_sources(whole).await?;
        let judge = async {
            match self.order.leader() {
                Some(_) => self.judge_in(pack, whole, &bytes, Omitted::Skip).await,
                None => Judgement::Postponed,
            }
        };
        let (judgement, is_doubted) =
            Box::pin(join(judge, self.is_contradicted(whole, &bytes, sources))).await;
        let is_disputed = is_doubted
            || match judgement {
                Judgement::Right => false,
                Judgement::Wrong => true,
                Judgement::Partial | Judgement::Postponed => self.has_wrong_share(whole).await,
            };
        if !is_disputed {
            return Some(bytes);
        }
        self.suspect(whole.pack);
        let choose = async {
            let bytes = match judgement {
                Judgement::Right => bytes,
                Judgement::Wrong => self.better_than(bytes, whole).await?,
                Judgement::Partial => return self.read_to_audit(pack, whole).await,
                Judgement::Postponed => return None,
            };
            self.choose_among_rivals(pack, whole, bytes).await
        };
        // After a tie, the audit first has the shares agree.
        Box::pin(choose).await.filter(|chosen| !chosen.is_tied).map(|chosen| chosen.bytes)
    }

    /// The right bytes of a pack, given some that have its checksum but have been judged wrong.
    async fn better_than(&self, wrong: Bytes, whole: &Extent) -> Option<Bytes> {
        match self.find_right_bytes(whole, Lane::Background).await {
            Ok(found) => Some(found.bytes).filter(|found| *found != wrong),
            // A value was altered before it was coded, so these bytes are all that there is.
            Err(NotFound::Undecodable { is_final: true }) => Some(wrong),
            Err(_) => None,
        }
    }

    fn blame(&self, extent: &Extent, row: CodeRow) {
        let (shape, pack) = (self.context.identity.shape, extent.pack);
        let server = self.context.identity.server(pack.place(shape, row));
        if insert_bounded(&self.suspicions.shares, (pack, server)) {
            tracing::error!(%pack, %server, "this server holds a miscoded share, and will replace it");
            self.suspicions.has_culprit.notify_one();
        }
    }
}

fn insert_bounded<T: Ord>(set: &Mutex<BTreeSet<T>>, item: T) -> bool {
    let mut set = set.lock();
    set.len() < MAX_SUSPICIONS && set.insert(item)
}
