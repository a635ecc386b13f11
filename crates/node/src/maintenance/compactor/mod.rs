//! Rewriting the live values of some packs, so that those packs can die.
//!
//! There are three reasons to: a pack is sparse (*compaction*), its set is being emptied (*draining*),
//! or it is small and has outlived `merge_after_ms` (*merging*). The servers that are up divide the
//! packs among them, and each goes through rounds of a bounded size:
//!
//! 1. [`plan`] chooses the packs, from queues that the planner keeps in order.
//! 2. [`find`] reads their tables of contents, and asks the index which of those values are live.
//! 3. The values are read, written again as volumes, and *moved*.
//!
//! [`salvage`] does the same with what can still be read of packs that cannot be rebuilt, [`damaged`]
//! with packs that cannot be decoded, and [`tighten`] with small packs, when an outage
//! leaves no room for their overhead.
//!
//! A server that has work but moves nothing for a minute says so in its pings, and the others divide
//! its part.
//!
//! A move takes effect only if the value still lies where it was read from. So a crash, an overwrite
//! or two servers at the same pack can only waste work.

mod damaged;
mod find;
mod plan;
mod salvage;
mod tighten;

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use shardwright_api::{Phase, Result};
use shardwright_consensus::order::Order;
use shardwright_core::maintenance::compaction::Scan;
use shardwright_core::maintenance::merging;
use shardwright_core::model::contents::LiveExtent;
use shardwright_core::model::ids::Serial;
use shardwright_core::policy::drives::EARLY_MERGE_AFTER_MS;
use shardwright_core::policy::health::Recipients;
use shardwright_core::state::query::InPlace;
use shardwright_env::Moment;
use shardwright_runtime::context::Context;

use self::damaged::Attempts;
use self::find::Search;
use self::plan::Round;
use self::salvage::Salvage;
use self::tighten::Tightening;
use crate::holder::Holder;
use crate::read::Reader;
use crate::write::Gateway;

const INTERVAL: Duration = Duration::from_secs(1);
/// A set that is short of room can begin a round only once the last round's old shares have been
/// freed. So the first wait after a round is this short, and the waits then double up to
/// [`INTERVAL`].
const MIN_WAIT: Duration = Duration::from_millis(125);
const READS_IN_FLIGHT: usize = 16;
/// While clients write, each copy is followed by a pause this many times as long.
const PAUSE_FACTOR: u32 = 2;

struct Compactor {
    context: Arc<Context>,
    order: Order,
    holder: Arc<Holder>,
    reader: Arc<Reader>,
    gateway: Arc<Gateway>,
    search: Search,
    salvage: Salvage,
    undecodable: Attempts,
    tightening: Tightening,
    /// Where the next round of compaction begins.
    scan: Scan,
    /// The Raft index at which that scan began, unless some server's room was still changing then; and
    /// the most dead bytes that it has found worth freeing.
    scanned: (Option<u64>, u64),
    /// Where the next round of draining begins.
    drain_from: Serial,
    /// Since when this server has found no pack of its own part to drain.
    drained_own_at: Option<Moment>,
    /// Since when some packs have been due for merging, but too few for a full round.
    short_since: Option<Moment>,
    /// Whether this turn of the loop has begun a round that has packs.
    has_had_work: bool,
}

pub(crate) async fn run(
    context: Arc<Context>,
    order: Order,
    holder: Arc<Holder>,
    reader: Arc<Reader>,
    gateway: Arc<Gateway>,
) {
    let env = context.env.clone();
    holder.await_table(order.current().await.applied).await;
    let mut compactor = Compactor {
        context,
        order,
        holder,
        reader,
        gateway,
        search: Search::default(),
        salvage: Salvage::default(),
        undecodable: Attempts::default(),
        tightening: Tightening::default(),
        scan: Scan::default(),
        scanned: (None, 0),
        drain_from: Serial(0),
        drained_own_at: None,
        short_since: None,
        has_had_work: false,
    };
    let has_more = |outcome: Result<bool>| {
        outcome.unwrap_or_else(|error| {
            tracing::debug!(%error, "a round of compaction was cut short");
            false
        })
    };
    let mut wait = INTERVAL;
    loop {
        let order = &compactor.order;
        let set = compactor.context.identity.set();
        let is_busy = if order.set_view().catalog.is(set, Phase::Draining) {
            let round = compactor.plan_draining();
            has_more(compactor.empty(round).await)
        } else {
            let round = compactor.plan_compaction();
            has_more(compactor.empty(round).await)
                | has_more(compactor.tighten().await)
                | has_more(compactor.merge().await)
        };
        if !std::mem::take(&mut compactor.has_had_work) {
            compactor.holder.note_compactor_idle();
        }
        has_more(compactor.empty_undecodable().await);
        has_more(compactor.salvage().await.map(|()| false));
        if has_more(compactor.move_unlisted().await) || is_busy {
            wait = MIN_WAIT;
        } else {
            env.sleep(wait).await;
            wait = INTERVAL.min(wait * 2);
        }
    }
}

impl Compactor {
    fn note_begun(&mut self, round: &Round) {
        if !round.packs.is_empty() {
            self.has_had_work = true;
            self.holder.note_compactor_busy();
        }
    }

    /// Moves every value out of some packs. Says whether the next round should follow at once.
    async fn empty(&mut self, round: Round) -> Result<bool> {
        self.note_begun(&round);
        let found = self.find(&round.packs).await?;
        self.search.note(&found);
        let catalog = self.order.set_view().catalog;
        let volumes =
            merging::arrange(found.values, &catalog, self.volume_bytes(&round.recipients));
        let count = |bytes| self.holder.count_compacted(bytes);
        let has_moved = self.rewrite(volumes, &round.recipients, round.is_urgent, count).await?;
        Ok(has_moved && (round.is_full || found.packs.len() < round.packs.len()))
    }

    /// Merges the packs that are due. Says whether the next round should follow at once.
    async fn merge(&mut self) -> Result<bool> {
        let Some(round) = self.plan_merging() else { return Ok(false) };
        self.note_begun(&round);
        let mut found = self.find(&round.packs).await?;
        // The rest of a pack would be compacted into a small one, which would be due for merging again.
        found.keep_whole_packs();
        let context = &self.context;
        let catalog = self.order.set_view().catalog;
        let soon_ms = context.peers.time().guess_ms().saturating_add(self.merge_after_ms());
        let volumes =
            merging::merge(found.values, &catalog, soon_ms, self.volume_bytes(&round.recipients));
        let count = |bytes| {
            tracing::debug!(bytes, "merged old values into a new pack");
            context.counters.merged_bytes.inc_by(bytes);
        };
        let has_moved = self.rewrite(volumes, &round.recipients, round.is_urgent, count).await?;
        // Postpone the packs that are still live, or they would stay at the head of the queue.
        self.holder.postpone_merging(&round.packs[..found.packs.len()], self.now_s());
        Ok(has_moved && (round.is_full || found.packs.len() < round.packs.len()))
    }

    /// Goes on with the search for values that their packs do not list, if there are any. Says
    /// whether it moved some.
    async fn move_unlisted(&mut self) -> Result<bool> {
        let values = self.search_on().await?;
        let count = |bytes| self.holder.count_compacted(bytes);
        let recipients = self.context.peers.set_health().recipients();
        let volumes = merging::cut(values, self.volume_bytes(&recipients));
        self.rewrite(volumes, &recipients, false, count).await
    }

    /// Writes each group of values as one pack, and counts its bytes. Says whether it wrote any.
    async fn rewrite(
        &self,
        volumes: Vec<Vec<LiveExtent>>,
        recipients: &Recipients,
        is_urgent: bool,
        count: impl Fn(u64),
    ) -> Result<bool> {
        let (env, order) = (&self.context.env, &self.order);
        let mut has_moved = false;
        for (left, values) in (0..volumes.len()).rev().zip(volumes) {
            let started = env.now();
            let position = order.set_view().position;
            if let bytes @ 1.. = self.copy(values, recipients).await? {
                count(bytes);
                has_moved = true;
                self.holder.note_compactor_moved(left > 0);
            }
            if !is_urgent && order.set_view().position != position {
                env.sleep((env.since(started) * PAUSE_FACTOR).min(INTERVAL)).await;
            }
        }
        Ok(has_moved)
    }

    /// Moves these values into one new pack. One that cannot be read has probably just died.
    async fn copy(&self, values: Vec<LiveExtent>, recipients: &Recipients) -> Result<u64> {
        let Compactor { order, reader, gateway, .. } = self;
        // Check again that the values are live, since copying a dead one would waste space in the
        // new pack.
        let in_place = order.ask(InPlace(values.clone())).await?;
        let live = values.into_iter().zip(in_place).filter_map(|(it, is)| is.then_some(it));
        let catalog = order.set_view().catalog;
        let live = live.filter(|live| !catalog.damage.includes(&live.extent));
        let read = async |live: LiveExtent| {
            let bytes = reader.read_to_move(&live).await;
            if bytes.is_none() {
                self.report_if_damaged(&live);
            }
            Some((live, bytes?))
        };
        let reads = stream::iter(live.collect::<Vec<_>>()).map(read).buffered(READS_IN_FLIGHT);
        let values: Vec<_> = reads.filter_map(std::future::ready).collect().await;
        let bytes = values.iter().map(|(_, bytes)| bytes.len() as u64).sum();
        if !values.is_empty() {
            gateway.relocate(values, recipients).await?;
        }
        Ok(bytes)
    }

    fn volume_bytes(&self, recipients: &Recipients) -> u64 {
        self.gateway.volume_bytes(recipients)
    }

    /// The age at which packs are merged. It falls to almost nothing while flash is low.
    fn merge_after_ms(&self) -> u64 {
        let usual_ms = self.context.settings.merge_after_ms;
        match self.context.peers.set_health().is_flash_low() {
            true => usual_ms.min(EARLY_MERGE_AFTER_MS),
            false => usual_ms,
        }
    }

    fn now_s(&self) -> u32 {
        u32::try_from(self.context.peers.time().guess_ms() / 1000).unwrap_or(u32::MAX)
    }
}
