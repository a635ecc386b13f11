//! What this server lacks, for [repair](crate::repair) to fetch, and how long that will take.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::atomic::Ordering;
use std::time::Duration;

use shardwright_consensus::order::Order;
use shardwright_core::model::ids::{PackId, Serial};
use shardwright_core::policy::health::Work;
use shardwright_core::policy::room::Purpose;
use shardwright_core::prune::planner::{Backlog, RepairTask};
use shardwright_env::Moment;
use shardwright_erasure::{Code, Level};
use shardwright_runtime::rpc::message::{MAX_LISTED_PACKS, Reply};
use shardwright_store::Delivery;
use tokio::sync::oneshot;

use super::{Holder, LOADING_POLL};

/// The most packs in one round, and the time after which a round starts no further repair.
pub(crate) const ROUND_PACKS: usize = 32_768;
pub(crate) const ROUND_TIME: Duration = Duration::from_secs(5);
/// What a pack's messages cost, counted as bytes of it.
const PACK_OVERHEAD_BYTES: u64 = 32 << 10;

/// What it costs to write or to repair a pack of this length.
pub(crate) fn weight_of(pack_bytes: u64) -> u64 {
    pack_bytes + PACK_OVERHEAD_BYTES
}

pub(crate) fn bytes_wanted(code: &Code, pack_len: u32, held: Option<Level>, level: Level) -> u64 {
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

impl Holder {
    pub(crate) fn last_serial(&self) -> Serial {
        self.planner.lock().set_view().set.last_serial
    }

    /// Raises the level of repair if the other servers take too long to make the present one a cover.
    /// A server that is short of room takes on nobody's part.
    pub(crate) fn wait_for_others(&self, is_waiting: bool) {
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
    pub(crate) fn may_leave_young(&self) -> bool {
        let is_anyone_down = self.context.peers.set_health().absent(Purpose::Upkeep) > 0;
        !self.is_quiet() && !is_anyone_down && !self.planner.lock().is_recovering()
    }

    /// A slow server puts off its repairs, to leave its disk to clients. It may stay slow for ever,
    /// so it does repair while clients are quiet, and whatever it has lost or missed in an absence.
    pub(crate) fn is_deferring_repairs(&self) -> bool {
        !self.context.peers.can_do(self.context.identity.me, Work::Optional)
            && !self.is_quiet()
            && !self.is_catching_up()
    }

    /// The oldest and the newest pack to repair, and the [weight](weight_of) of the backlog for each
    /// second between their writes.
    pub(crate) fn backlog_rate(&self) -> Option<(RangeInclusive<Serial>, f64)> {
        let level = self.repair_level();
        let planner = self.planner.lock();
        let (oldest, newest) = planner.ends_of_backlog(level)?;
        let weigh = |it: Backlog| it.pack_bytes + it.packs * PACK_OVERHEAD_BYTES;
        let weight: u64 = planner.backlog(level).map(weigh).sum();
        let seconds = f64::from(newest.born_s.saturating_sub(oldest.born_s)) + 1.0;
        Some((oldest.serial..=newest.serial, weight as f64 / seconds))
    }

    pub(crate) fn most_urgent(&self, known: Serial) -> Vec<RepairTask> {
        if !self.headroom().admits(Purpose::Upkeep) || self.is_deferring_repairs() {
            return Vec::new();
        }
        let identity = self.context.identity;
        let serving: Vec<_> = identity
            .servers()
            .map(|server| self.context.peers.can_do(server, Work::Necessary))
            .collect();
        let level = self.repair_level();
        let mut planner = self.planner.lock();
        let known = planner.missed_through().map_or(known, |missed| missed.max(known));
        planner.round(identity.place(), level, &serving, known, ROUND_PACKS)
    }

    /// Postpones the packs that have failed before and still cannot be rebuilt, and returns them.
    pub(crate) async fn postpone_lost(
        &self,
        order: &Order,
        wants: &[RepairTask],
    ) -> BTreeSet<PackId> {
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

    /// Waits until the planner knows what is missing.
    pub(crate) async fn until_needs_are_known(&self) {
        while !self.caught_up.load(Ordering::Relaxed) {
            self.env().sleep(LOADING_POLL).await;
        }
        self.await_drives().await;
    }

    /// Whether this server knows what it lacks, and counts as one of the F failures for that.
    pub(crate) fn owes_shares(&self) -> bool {
        self.caught_up.load(Ordering::Relaxed) && self.planner.lock().is_recovering()
    }

    pub(crate) fn is_counted_on_for(&self, want: &RepairTask) -> bool {
        self.planner.lock().is_counted_on_for(self.context.identity.place(), want)
    }

    pub(crate) fn unforgiven(&self) -> Vec<RepairTask> {
        if !self.headroom().admits(Purpose::Upkeep) {
            return Vec::new();
        }
        let level = self.repair_level();
        self.planner.lock().unforgiven(self.context.identity.place(), level)
    }

    /// Whether it lacks shares that it has lost, or has missed while it was away.
    pub(crate) fn is_catching_up(&self) -> bool {
        let planner = self.planner.lock();
        planner.is_recovering() || planner.missed_through().is_some()
    }

    /// What is to be fetched of a pack now, if anything, for a repair to at least this level.
    pub(crate) fn need_of(&self, id: PackId, least: Level) -> Option<RepairTask> {
        let level = self.repair_level().max(least);
        self.planner.lock().task(id, level)
    }

    /// Has a pack wait its turn among those that have failed.
    pub(crate) fn postpone(&self, want: &RepairTask) {
        self.planner.lock().postpone(want, None);
    }

    /// The first layer to fetch. A share lies on one disk, so if that has no room for `bytes` more, all
    /// its layers go to another.
    pub(crate) fn first_layer_of(&self, want: &RepairTask, bytes: u64) -> Level {
        want.held.filter(|_| self.can_extend(want.id, bytes)).map_or(0, |held| held + 1)
    }

    pub(crate) fn has_room_to_repair(&self, coming_bytes: u64, bytes: u64) -> bool {
        self.has_room_after(coming_bytes, Purpose::Upkeep, bytes)
    }

    /// Stores layers of which `bytes` were lacking, and returns the level that is then held.
    pub(crate) async fn store_repaired(&self, delivery: Delivery, bytes: u64) -> Option<Level> {
        let (done, stored) = oneshot::channel();
        self.accept_share(delivery, Purpose::Upkeep, |reply| drop(done.send(reply)));
        let Ok(Reply::Store(level)) = stored.await else { return None };
        self.repaired_bytes.fetch_add(bytes, Ordering::Relaxed);
        level
    }
}
