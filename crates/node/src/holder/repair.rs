//! Repair: fetching the shares that this server lacks, starting with the least protected packs.
//!
//! Rebuilding a share reads K times what it yields, which would saturate one link. So the server
//! asks its peers, as *helpers*, to do the decoding, and receives only finished shares.
//!
//! Before it retries a pack, it asks the set whether enough shares are left. This is how lost packs
//! are noticed without a scan: a lost pack lacks its share on at least F+1 servers, and they all
//! try to repair it.

use std::collections::{BTreeSet, VecDeque};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use shardwright_consensus::order::Order;
use shardwright_core::model::ids::{PackId, Serial};
use shardwright_core::model::rows::MAX_PACK_BYTES;
use shardwright_core::policy::health::Work;
use shardwright_core::policy::room::Purpose;
use shardwright_core::prune::planner::RepairTask;
use shardwright_env::{Lane, Moment};
use shardwright_erasure::{Code, Level};
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{MAX_LISTED_PACKS, Reply, Request};
use shardwright_store::Delivery;
use tokio::sync::oneshot;

use super::Holder;

/// The time between rounds. A pack is repaired only if it was committed before the previous round,
/// since a straggler's share is usually just about to arrive.
const INTERVAL: Duration = Duration::from_millis(500);
/// A share that was merely never sent is repaired only once its pack is this old, while clients write.
/// The pack is covered without it, and most live video has been deleted by then.
const YOUNG: Duration = Duration::from_secs(30);

/// The most packs in one round, and the time after which a round starts no further repair.
const ROUND_PACKS: usize = 32_768;
const ROUND_TIME: Duration = Duration::from_secs(5);
/// What a pack's messages count in the repair window, in addition to its length.
const PACK_OVERHEAD_BYTES: u64 = 32 << 10;
/// While clients write, only a quarter of the repair window is used, unless the server is recovering.
const BUSY_DIVISOR: u64 = 4;
/// A helper may be silent for one request timeout, and one more for every 32 MiB of the pack.
const BYTES_PER_TIMEOUT: u32 = 32 << 20;
/// After that time, one that says that it is at work is given up only if it takes this many times as
/// long for each byte as another has in the same round.
const LAGGARD_FACTOR: f64 = 16.0;
/// The pause between two steps of forgiving, which hold the planner's lock.
const FORGIVING_PAUSE: Duration = Duration::from_millis(10);

pub(super) fn bytes_wanted(code: &Code, pack_len: u32, held: Option<Level>, level: Level) -> u64 {
    let share = |level| code.share_len(pack_len as usize, level) as u64;
    share(level) - held.map_or(0, share)
}

/// The recent rate of repair, for telling how long the rest will take.
#[derive(Default)]
pub(super) struct RepairRate {
    sample: (Moment, u64),
    bytes_per_s: u64,
}

impl RepairRate {
    pub(super) fn seconds_left(
        &mut self,
        now: Moment,
        done_bytes: u64,
        left_bytes: u64,
    ) -> Option<u64> {
        let elapsed_ms = now.saturating_sub(self.sample.0).as_millis() as u64;
        if elapsed_ms >= 1000 {
            let latest = (done_bytes - self.sample.1) * 1000 / elapsed_ms;
            let earlier = if self.bytes_per_s == 0 { latest } else { self.bytes_per_s };
            *self = RepairRate { sample: (now, done_bytes), bytes_per_s: (earlier + latest) / 2 };
        }
        (left_bytes > 0 && self.bytes_per_s > 0).then(|| left_bytes.div_ceil(self.bytes_per_s))
    }
}

pub(super) async fn run(holder: Arc<Holder>, order: Order) {
    // The time and the last serial of each earlier round, back to one that is at least `YOUNG` old.
    let env = holder.env();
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
        holder.repair_all(&wants).await;
        holder.forgive_if_full(wants.first()).await;
        let has_kept_up = wants.len() < ROUND_PACKS && env.since(started) < ROUND_TIME;
        holder.wait_for_others(has_kept_up && order.leader().is_some());
        env.sleep(INTERVAL.saturating_sub(env.since(started))).await;
        looks.push_back((started, newest));
    }
}

impl Holder {
    fn last_serial(&self) -> Serial {
        self.planner.lock().set_view().set.last_serial
    }

    /// After a start a server owes every pack. One that has no room for the `next` would then be
    /// `recovering` for ever, although the others hold enough of what it has missed.
    async fn forgive_if_full(&self, next: Option<&RepairTask>) {
        let Context { code, identity, .. } = &*self.context;
        let bytes = next.map_or(0, |want| bytes_wanted(code, want.pack.len, want.held, want.level));
        if !self.has_room_after(0, Purpose::Upkeep, bytes) {
            while self.planner.lock().forgive(identity.me.place(identity.shape)) {
                self.env().sleep(FORGIVING_PAUSE).await;
            }
        }
    }

    /// Raises the level of repair if the other servers take too long to make the present one a cover.
    /// A server that is short of room takes on nobody's part.
    fn wait_for_others(&self, is_waiting: bool) {
        let oldest = {
            let level = self.repair_level();
            self.planner.lock().oldest_waiting(level)
        };
        let has_room = self.headroom().admits(Purpose::Write);
        let (now, newest) = (self.env().now(), self.last_serial());
        match is_waiting {
            true => self.patience.lock().has_kept_up(now, oldest.filter(|_| has_room), newest),
            false => self.patience.lock().is_behind(),
        }
    }

    /// Whether to put off repairing packs younger than [`YOUNG`]. That is done only while clients
    /// write and no server is down.
    fn may_leave_young(&self) -> bool {
        let is_anyone_down = self.context.peers.set_health().absent(Purpose::Upkeep) > 0;
        !self.is_quiet() && !is_anyone_down && !self.planner.lock().is_recovering()
    }

    /// A slow server puts off its repairs, to leave its disk to clients. It may stay slow for ever,
    /// so it does repair while clients are quiet, or while it is recovering and so counts as one of
    /// the F failures.
    fn is_deferring_repairs(&self) -> bool {
        !self.context.peers.can_do(self.context.identity.me, Work::Optional)
            && !self.is_quiet()
            && !self.planner.lock().is_recovering()
    }

    fn most_urgent(&self, known: Serial) -> Vec<RepairTask> {
        if !self.headroom().admits(Purpose::Upkeep) || self.is_deferring_repairs() {
            return Vec::new();
        }
        let identity = self.context.identity;
        let serving: Vec<_> = identity
            .set()
            .servers(identity.shape)
            .map(|server| self.context.peers.can_do(server, Work::Necessary))
            .collect();
        let level = self.repair_level();
        self.planner.lock().most_urgent(level, &serving, known, ROUND_PACKS)
    }

    /// Postpones the packs that have failed before and still cannot be rebuilt, and returns them.
    async fn postpone_lost(&self, order: &Order, wants: &[RepairTask]) -> BTreeSet<PackId> {
        let failed: Vec<_> = wants.iter().filter(|want| want.has_failed()).collect();
        let started = self.env().now();
        let mut postponed = BTreeSet::new();
        for wants in failed.chunks(MAX_LISTED_PACKS) {
            let ids: Vec<_> = wants.iter().map(|want| want.id).collect();
            let time_left = ROUND_TIME.saturating_sub(self.env().since(started));
            let lost = self.env().timeout(time_left, self.find_lost(order, &ids)).await;
            let mut planner = self.planner.lock();
            for want in wants {
                // Without an answer, as when there is no leader, the last verdict stands.
                let loss = lost.as_ref().map_or(want.loss(), |lost| Some(lost.get(&want.id)?.loss));
                if loss.is_some() {
                    planner.postpone(want, loss);
                    postponed.insert(want.id);
                }
            }
        }
        postponed
    }

    /// Repairs as many of these packs as a round has time and room for.
    ///
    /// A floor falls for a contiguous range of packs, and only once the servers that lacked them
    /// have caught up. So a server that runs out of room stops, and later resumes from the same
    /// pack. If it skipped ahead, it would spend its room on scattered packs, and no server could
    /// prune.
    async fn repair_all(&self, wants: &[RepairTask]) {
        let env = self.env();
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
        let is_recovering = self.planner.lock().is_recovering();
        let best_s_per_byte = Mutex::new(f64::INFINITY);
        let (mut repairs, mut in_flight) = (FuturesUnordered::new(), 0);
        loop {
            let is_urgent = is_recovering || self.is_quiet();
            let window = if is_urgent { window } else { window.div_ceil(BUSY_DIVISOR) };
            while in_flight < window
                && env.since(started) < ROUND_TIME
                && let Some(want) = wants
                    .next_if(|want| self.has_room_after(coming_bytes, Purpose::Upkeep, bytes(want)))
            {
                coming_bytes += bytes(want);
                in_flight += weight(want);
                repairs.push(self.repair(*want, &best_s_per_byte).map(move |done| (want, done)));
            }
            let Some((want, done)) = repairs.next().await else { return };
            in_flight -= weight(want);
            coming_bytes -= bytes(want);
            if done.is_none() && self.has_room_after(0, Purpose::Upkeep, bytes(want)) {
                self.planner.lock().postpone(want, None);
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
        let (context, env) = (&self.context, self.env());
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
        if !self.planner.lock().is_short(id) {
            return Some(());
        }
        let bytes = bytes_wanted(&context.code, pack.len, held, level);
        // A share lies on one disk. If that has no room for more layers, all go to another.
        let first_layer = held.filter(|_| self.can_extend(id, bytes)).map_or(0, |held| held + 1);
        let request = Request::Rebuild { id, pack, first_layer, level };
        let Reply::Rebuild(layers) = self.ask_helper(request, pack.len, best_s_per_byte).await?
        else {
            return None;
        };

        let (done, stored) = oneshot::channel();
        let delivery = Delivery { pack: id, first_layer, layers };
        self.accept_share(delivery, Purpose::Upkeep, |reply| drop(done.send(reply)));
        let Ok(Reply::Store(now)) = stored.await else { return None };
        self.repaired_bytes.fetch_add(bytes, Ordering::Relaxed);
        (now > held).then_some(())
    }
}
