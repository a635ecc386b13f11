//! Sending a pack to the last K servers without sending it K times.
//!
//! With F servers away, each share is as large as the pack, and a segment would keep its gateway's
//! link busy for K times its length while the other links idle. So the gateway *lends* each server
//! one Kth of the pack. Each then borrows the rest from the others, and codes its own share. As many
//! bytes cross the network, but over all links at once. With F−1 away, twice as many bytes cross it,
//! and that is still quicker.
//!
//! That is only a way of delivery: a server still answers when its share is on its disk, and not before.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use shardwright_core::model::ids::{PackId, ServerId};
use shardwright_core::model::rows::MAX_PACK_BYTES;
use shardwright_core::model::seal::{checksum, seal_layers};
use shardwright_core::policy::dispersal::Dispersal;
use shardwright_env::Lane;
use shardwright_erasure::Level;
use shardwright_runtime::rpc::message::{FanOutPlan, Reply, Request};
use shardwright_store::Delivery;

use super::Gateway;

/// The memory for what this server has been lent.
pub(super) const PARTS_BYTES: u64 = 32 << 20;
/// The memory for the packs that it is borrowing, and their shares.
pub(super) const GATHER_BYTES: u64 = 192 << 20;
const _: () = assert!(PARTS_BYTES >= MAX_PACK_BYTES as u64);
const _: () = assert!(GATHER_BYTES >= 3 * MAX_PACK_BYTES as u64);

impl Gateway {
    /// Whether lending is worth two more round trips. At lower levels it is not: a server would have to
    /// borrow at least three times what it keeps.
    pub(super) fn is_worth_fanning_out(&self, pack_bytes: u64, level: Level) -> bool {
        let faults = self.context.identity.shape.faults();
        let spared_bytes = pack_bytes * u64::from(faults.saturating_sub(1));
        level + 1 >= faults && spared_bytes >= self.context.settings.fan_out_bytes
    }

    /// Lends a pack out, if that is worthwhile and every server takes its run.
    pub(super) async fn fan_out(
        &self,
        pack: PackId,
        bytes: &Bytes,
        dispersal: &Dispersal,
    ) -> Option<FanOutPlan> {
        let (context, shape) = (&self.context, self.context.identity.shape);
        let level = dispersal.level();
        if !self.is_worth_fanning_out(bytes.len() as u64, level) {
            return None;
        }
        let sources =
            dispersal.present().map(|at| context.identity.set().server(shape, at)).collect();
        let plan =
            FanOutPlan { len: bytes.len() as u32, checksum: checksum(bytes), level, sources };
        // So that this server need not borrow back what it has lent.
        self.recent.add(pack, 0, bytes.clone(), context.env.now());
        let send_part = |(source, Range { start, end })| {
            let bytes = bytes.slice(start as usize..end as usize);
            context.peers.call(source, Lane::Write, Request::FanOutPart { pack, start, bytes })
        };
        let replies = join_all(plan.runs().map(send_part)).await;
        replies.iter().all(|reply| matches!(reply, Reply::FanOutPart)).then_some(plan)
    }

    pub(crate) fn keep_fan_out_part(&self, pack: PackId, start: u32, bytes: &[u8]) {
        // A copy, since a gateway's loan to itself would keep the whole pack in memory, uncounted.
        self.fan_out_parts.add(pack, start, Bytes::copy_from_slice(bytes), self.context.env.now());
    }

    /// This server's share of a pack that has been lent out.
    pub(crate) async fn gather_share(
        self: Arc<Self>,
        pack: PackId,
        plan: FanOutPlan,
    ) -> Option<Delivery> {
        let (context, identity) = (&self.context, self.context.identity);
        let is_sane = (1..=MAX_PACK_BYTES).contains(&plan.len)
            && (1..=identity.shape.servers()).contains(&plan.sources.len())
            && plan.level <= identity.shape.faults();
        // The runs, the pack that they make, and the share.
        let _memory =
            self.gather_memory.reserve(is_sane.then_some(u64::from(plan.len) * 3)?).await.ok()?;
        let runs =
            try_join_all(plan.runs().map(|(source, run)| self.fetch_part(pack, source, run)));
        let runs = context.env.timeout(context.settings.request_timeout(), runs).await?.ok()?;
        let bytes = Bytes::from(runs.concat());
        if (bytes.len(), checksum(&bytes)) != (plan.len as usize, plan.checksum) {
            return None;
        }
        tracing::debug!("gathered a pack to code its own share");
        let (row, level) =
            (pack.row(identity.shape, identity.me.place(identity.shape)), plan.level);
        let share = context.code.encode_row(&bytes, row, level);
        let layers = seal_layers(pack, identity.owner(), &share, 0..=level);
        Some(Delivery { pack, first_layer: 0, layers })
    }

    async fn fetch_part(
        &self,
        pack: PackId,
        source: ServerId,
        run: Range<u32>,
    ) -> Result<Bytes, ()> {
        if let Some(bytes) = self.recent(pack, run.clone()) {
            return Ok(bytes);
        }
        let request =
            Request::Recent { pack, start: run.start, end: run.end, priority: Default::default() };
        match self.context.peers.call(source, Lane::Write, request).await {
            Reply::Recent(bytes) => Ok(bytes),
            _ => Err(()),
        }
    }
}
