//! Fan-out: sending a pack to the last K servers without sending it K times.
//!
//! With F servers down, each share is as large as the pack. The gateway's link would carry the pack
//! K times while the other links idle. So the gateway sends each server one Kth of the pack
//! ([`Gateway::fan_out`]). Each server then fetches the other parts from its peers, and codes its
//! own share ([`Gateway::gather_share`]). As many bytes cross the network, but over all links at
//! once. With F−1 servers down twice as many bytes cross it, and that is still quicker.
//!
//! Only the delivery changes: a server still acknowledges its share once it is on disk.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use shardwright_api::Checksummed;
use shardwright_core::bit_flips::Site;
use shardwright_core::model::ids::{PackId, ServerId};
use shardwright_core::model::rows::MAX_PACK_BYTES;
use shardwright_core::policy::dispersal::Dispersal;
use shardwright_env::{Lane, Rank};
use shardwright_erasure::Level;
use shardwright_runtime::rpc::message::{FanOutPlan, Reply, Request};
use shardwright_store::Delivery;

use super::{Gateway, ORDERING_ALLOWANCE};
use crate::coding;

/// The memory for the parts that gateways have sent this server.
pub(super) const PARTS_BYTES: u64 = 32 << 20;
/// The memory for the packs that this server is gathering, and for their shares.
pub(super) const GATHER_BYTES: u64 = 192 << 20;
const _: () = assert!(PARTS_BYTES >= MAX_PACK_BYTES as u64);
const _: () = assert!(GATHER_BYTES >= 3 * MAX_PACK_BYTES as u64);

impl Gateway {
    /// Whether fan-out is worth two more round trips. Below level F−1 it is not, because a server
    /// would have to fetch at least three times what it keeps.
    pub(super) fn is_worth_fanning_out(&self, pack_bytes: u64, level: Level) -> bool {
        let faults = self.context.identity.shape.faults();
        let saved_bytes = pack_bytes * u64::from(faults.saturating_sub(1));
        level + 1 >= faults && saved_bytes >= self.context.settings.fan_out_bytes
    }

    /// How many bytes cross the links for each byte of a full pack.
    pub(super) fn cost_of(&self, dispersal: &Dispersal) -> f64 {
        let pack_bytes = self.context.settings.pack_bytes;
        match self.is_worth_fanning_out(pack_bytes, dispersal.level()) {
            true => dispersal.present().count() as f64,
            false => dispersal.share_bytes(pack_bytes) as f64 / pack_bytes as f64,
        }
    }

    /// Sends each server its part of a pack. Returns the plan for gathering the parts, or `None` if
    /// fan-out is not worthwhile or a server has not taken its part.
    pub(super) async fn fan_out(
        &self,
        pack: PackId,
        &Checksummed { ref bytes, checksum }: &Checksummed,
        dispersal: &Dispersal,
        rank: Rank,
        limit: Duration,
    ) -> Option<FanOutPlan> {
        let context = &self.context;
        let level = dispersal.level();
        if !self.is_worth_fanning_out(bytes.len() as u64, level) {
            return None;
        }
        let sources = self.sources(dispersal);
        let plan = FanOutPlan { len: bytes.len() as u32, checksum, level, sources };
        // Keep the pack, so that this server need not fetch its parts back.
        self.reader.recent.add(pack, 0, bytes.clone(), context.env.now());
        let send_part = |(source, Range { start, end })| {
            let bytes = bytes.slice(start as usize..end as usize);
            let part = Request::FanOutPart { pack, start, bytes };
            context.peers.call_ranked(source, Lane::Write, Some(rank), part)
        };
        let replies = join_all(plan.runs().map(send_part));
        let is_late = async {
            context.peers.outbound.passed(rank).await;
            context.env.sleep(limit).await;
        };
        let replies = tokio::select! {
            biased;
            replies = replies => replies,
            () = is_late => return None,
        };
        replies.iter().all(|reply| matches!(reply, Reply::FanOutPart)).then_some(plan)
    }

    /// The servers that get a part. One is left out if more servers cannot reach it than the cover can do
    /// without, or every pack would wait for its first attempt to fail.
    fn sources(&self, dispersal: &Dispersal) -> Vec<ServerId> {
        let (peers, identity) = (&self.context.peers, self.context.identity);
        let server = |place| identity.server(place);
        let mut sources: Vec<_> = dispersal.present().map(server).collect();
        let spare = (sources.len() + usize::from(dispersal.level()))
            .saturating_sub(identity.shape.servers());
        let unheard = peers.of_serving_peers(|report| {
            sources.contains(&ServerId(report.status.id)).then(|| report.unheard.clone())
        });
        let unheard: Vec<_> = unheard.into_iter().flatten().flatten().collect();
        let deaf_to = |source| unheard.iter().filter(|&&other| other == source).count();
        let is_reached = |&source: &ServerId| source == identity.me || deaf_to(source) <= spare;
        if sources.iter().any(is_reached) {
            sources.retain(is_reached);
        }
        sources
    }

    pub(crate) fn keep_fan_out_part(&self, pack: PackId, start: u32, bytes: &[u8]) {
        // Copy the part. If it came from this server, a slice would keep the whole pack in memory
        // without being counted.
        self.fan_out_parts.add(pack, start, Bytes::copy_from_slice(bytes), self.context.env.now());
    }

    /// Fetches the parts of a pack that has been fanned out, and codes this server's share of it.
    pub(crate) async fn gather_share(
        self: Arc<Self>,
        pack: PackId,
        plan: FanOutPlan,
    ) -> Option<Delivery> {
        let (context, identity) = (&self.context, self.context.identity);
        let is_sane = (1..=MAX_PACK_BYTES).contains(&plan.len)
            && (1..=identity.shape.servers()).contains(&plan.sources.len())
            && plan.level <= identity.shape.faults();
        // Reserve three times the pack: for the parts, the assembled pack and the share.
        let memory = self.gather_memory.wait_for(is_sane.then_some(u64::from(plan.len) * 3)?);
        let _memory = context.env.timeout(context.settings.request_timeout() / 2, memory).await?;
        // The parts rank as the write's shares would, had it only just begun.
        let began = context.env.now().saturating_sub(ORDERING_ALLOWANCE);
        let rank = Rank { began, ..context.peers.rank(Lane::Write, plan.len.into()) };
        let runs =
            try_join_all(plan.runs().map(|(source, run)| self.fetch_part(pack, source, run, rank)));
        let runs = context.env.timeout(context.settings.request_timeout(), runs).await?.ok()?;
        let mut whole = Checksummed { bytes: runs.concat().into(), checksum: plan.checksum };
        if whole.bytes.len() != plan.len as usize || !whole.is_intact() {
            return None;
        }
        tracing::debug!("gathered a pack to code its own share");
        whole.bytes = Site::Forward.expose(whole.bytes);
        let own = (identity.place(), 0..=plan.level);
        let layers = coding::seal_share(context, pack, &whole, own)?;
        Some(Delivery { pack, first_layer: 0, layers })
    }

    async fn fetch_part(
        &self,
        pack: PackId,
        source: ServerId,
        run: Range<u32>,
        rank: Rank,
    ) -> Result<Bytes, ()> {
        if let Some(bytes) = self.recent(pack, run.clone()) {
            return Ok(bytes);
        }
        // All the parts at once would come at K times the link's rate, and the switch would drop some.
        self.context.peers.turn_to_receive(source, rank, run.len() as u64).await;
        let priority = self.context.peers.priority(rank);
        let request = Request::Recent { pack, start: run.start, end: run.end, priority };
        match self.context.peers.call(source, Lane::Write, request).await {
            Reply::Recent(bytes) => Ok(bytes),
            _ => Err(()),
        }
    }
}
