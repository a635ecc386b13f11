//! Repair: fetching the shares that this server lacks, starting with the least protected packs.
//!
//! Rebuilding a share reads K times what it yields, which would saturate one link. So the server
//! asks its peers, as *helpers*, to do the decoding, and receives only finished shares.
//!
//! Before it retries a pack, it asks the set whether enough shares are left. This is how lost packs
//! are noticed without a scan: a lost pack lacks its share on at least F+1 servers, and they all
//! try to repair it.

mod helper;

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use shardwright_consensus::order::Order;
use shardwright_core::model::ids::Serial;
use shardwright_core::model::rows::MAX_PACK_BYTES;
use shardwright_core::policy::health::Work;
use shardwright_core::prune::planner::RepairTask;
use shardwright_env::{Lane, Moment};
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{Reply, Request};
use shardwright_store::Delivery;

use crate::holder::{Holder, ROUND_PACKS, ROUND_TIME, bytes_wanted};
use crate::read::Reader;

/// The time between rounds. A pack is repaired only if it was committed before the previous round,
/// since a straggler's share is usually just about to arrive.
const INTERVAL: Duration = Duration::from_millis(500);
/// A share that was merely never sent is repaired only once its pack is this old, while clients write.
/// The pack is covered without it, and most live video has been deleted by then.
const YOUNG: Duration = Duration::from_secs(30);

/// What a pack's messages count in the repair window, in addition to its length.
const PACK_OVERHEAD_BYTES: u64 = 32 << 10;
/// While clients write, only a quarter of the repair window is used, unless the server is recovering.
const BUSY_DIVISOR: u64 = 4;
/// A helper may be silent for one request timeout, and one more for every 32 MiB of the pack.
const BYTES_PER_TIMEOUT: u32 = 32 << 20;
/// After that time, one that says that it is at work is given up only if it takes this many times as
/// long for each byte as another has in the same round.
const LAGGARD_FACTOR: f64 = 16.0;

/// The part of a server that fetches the shares that it lacks, and rebuilds those of others.
pub(crate) struct Repairer {
    context: Arc<Context>,
    holder: Arc<Holder>,
    reader: Arc<Reader>,
}

async fn run(repairer: Arc<Repairer>, order: Order) {
    let holder = &repairer.holder;
    holder.until_needs_are_known().await;
    // The time and the last serial of each earlier round, back to one that is at least `YOUNG` old.
    let env = &repairer.context.env;
    let mut looks = VecDeque::from([(Moment::ZERO, Serial(0))]);
    loop {
        let started = env.now();
        let newest = holder.last_serial();
        while looks.get(1).is_some_and(|&(at, _)| at + YOUNG <= started) {
            looks.pop_front();
        }
        let look = if holder.may_leave_young() { looks.front() } else { looks.back() };
        let mut wants = holder.most_urgent(look.expect("one look is kept").1);
        let lost = holder.postpone_lost(&order, &wants).await;
        wants.retain(|want| !lost.contains(&want.id));
        repairer.repair_all(&wants).await;
        holder.forgive_if_full(wants.first()).await;
        let has_kept_up = wants.len() < ROUND_PACKS && env.since(started) < ROUND_TIME;
        holder.wait_for_others(has_kept_up && order.leader().is_some());
        env.sleep(INTERVAL.saturating_sub(env.since(started))).await;
        looks.push_back((started, newest));
    }
}

impl Repairer {
    pub(crate) fn start(
        context: &Arc<Context>,
        order: &Order,
        holder: &Arc<Holder>,
        reader: &Arc<Reader>,
    ) -> Arc<Repairer> {
        let (holder, reader) = (holder.clone(), reader.clone());
        let repairer = Arc::new(Repairer { context: context.clone(), holder, reader });
        context.env.spawn(run(repairer.clone(), order.clone()));
        repairer
    }

    /// Repairs as many of these packs as a round has time and room for.
    ///
    /// A floor falls for a contiguous range of packs, and only once the servers that lacked them
    /// have caught up. So a server that runs out of room stops, and later resumes from the same
    /// pack. If it skipped ahead, it would spend its room on scattered packs, and no server could
    /// prune.
    async fn repair_all(&self, wants: &[RepairTask]) {
        let env = &self.context.env;
        let window = self.context.settings.repair_window_bytes;
        // A helper reads a volume a few MiB at a time, so that is all that it has in flight.
        let weight =
            |want: &RepairTask| u64::from(want.pack.len.min(MAX_PACK_BYTES)) + PACK_OVERHEAD_BYTES;
        let bytes = |want: &RepairTask| {
            bytes_wanted(&self.context.code, want.pack.len, want.held, want.level)
        };
        let started = env.now();
        let mut wants = wants.iter().peekable();
        let mut coming_bytes = 0;
        let is_recovering = self.holder.owes_shares();
        let best_s_per_byte = Mutex::new(f64::INFINITY);
        let (mut repairs, mut in_flight) = (FuturesUnordered::new(), 0);
        loop {
            let is_urgent = is_recovering || self.holder.is_quiet();
            let window = if is_urgent { window } else { window.div_ceil(BUSY_DIVISOR) };
            while in_flight < window
                && env.since(started) < ROUND_TIME
                && let Some(want) =
                    wants.next_if(|want| self.holder.has_room_to_repair(coming_bytes, bytes(want)))
            {
                coming_bytes += bytes(want);
                in_flight += weight(want);
                repairs.push(self.repair(*want, &best_s_per_byte).map(move |done| (want, done)));
            }
            let Some((want, done)) = repairs.next().await else { return };
            in_flight -= weight(want);
            coming_bytes -= bytes(want);
            if done.is_none() && self.holder.has_room_to_repair(0, bytes(want)) {
                self.holder.postpone(want);
            }
        }
    }

    /// Has a helper rebuild some layers. On slow links that may take any time, so a helper is judged
    /// against the others.
    async fn ask_helper(
        &self,
        request: Request,
        pack_len: u32,
        best_s_per_byte: &Mutex<f64>,
    ) -> Option<Reply> {
        let (context, env) = (&self.context, &self.context.env);
        let helper = context.peers.any(Work::Optional)?;
        let limit = context.settings.request_timeout() * (1 + pack_len / BYTES_PER_TIMEOUT);
        let started = env.now();
        let s_per_byte = || env.since(started).as_secs_f64() / f64::from(pack_len);
        let mut reply =
            pin!(context.peers.call_patiently(helper, Lane::Background, request, limit));
        loop {
            let reply = env.timeout(limit, &mut reply).await;
            let mut best = best_s_per_byte.lock();
            if let Some(Reply::Rebuild(_)) = reply {
                *best = best.min(s_per_byte());
            }
            if reply.is_some() || s_per_byte() > *best * LAGGARD_FACTOR {
                return reply;
            }
        }
    }

    async fn repair(&self, want: RepairTask, best_s_per_byte: &Mutex<f64>) -> Option<()> {
        let (context, RepairTask { id, pack, held, level, .. }) = (&self.context, want);
        assert!(held < Some(level) && level <= pack.level, "a repair adds layers, up to the floor");
        if self.holder.need_of(id).is_none() {
            return Some(());
        }
        let bytes = bytes_wanted(&context.code, pack.len, held, level);
        let first_layer = self.holder.first_layer_of(&want, bytes);
        let request = Request::Rebuild { id, pack, first_layer, level };
        let Reply::Rebuild(layers) = self.ask_helper(request, pack.len, best_s_per_byte).await?
        else {
            return None;
        };

        let delivery = Delivery { pack: id, first_layer, layers };
        (self.holder.store_repaired(delivery, bytes).await > held).then_some(())
    }
}
