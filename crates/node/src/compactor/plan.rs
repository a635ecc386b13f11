//! Choosing this server's packs for a round. Servers that disagree on who is up may both take a
//! pack, or both leave it, for a round.

use std::time::Duration;

use shardwright_code::Level;
use shardwright_core::candidates::{self, PARTITIONS, Partition};
use shardwright_core::ids::{PackId, ServerId};
use shardwright_core::merging::{self, ROUND_PACKS};
use shardwright_core::rows::Pack;
use shardwright_core::{compaction, strain};

use super::Compactor;
use crate::message::{Purpose, Room};

/// The most live bytes that a round of compaction or draining takes on.
const ROUND_BYTES: u64 = 256 << 20;
/// A round of draining looks at this many packs to find this server's.
const DRAIN_LOOKS: usize = 1 << 16;
/// Merging stops resting between volumes once a full round is this much later than it was due.
const LATE_S: u32 = 60;

pub(super) struct Round {
    pub(super) packs: Vec<(PackId, Pack)>,
    /// More packs are waiting.
    pub(super) is_full: bool,
    /// The work matters more now than the clients' latency.
    pub(super) is_urgent: bool,
    /// Even its one pack is more than there is room for, so its values must move together or not at all.
    pub(super) is_cramped: bool,
}

impl Round {
    /// As many of these packs as one round takes on, and at least one.
    fn of(mut packs: Vec<(PackId, Pack)>, affordable_bytes: u64, is_urgent: bool) -> Round {
        let sizes = packs.iter().take(ROUND_PACKS).map(|(_, pack)| pack.live_bytes.into());
        let count = merging::fitting(sizes, ROUND_BYTES.min(affordable_bytes));
        let is_full = count < packs.len() || count == ROUND_PACKS;
        packs.truncate(count);
        let is_cramped =
            packs.first().is_some_and(|(_, pack)| u64::from(pack.live_bytes) > affordable_bytes);
        Round { packs, is_full, is_urgent, is_cramped }
    }
}

impl Compactor {
    /// The emptiest packs, if the dead bytes are over their allowance.
    pub(super) fn plan_compaction(&self) -> Round {
        let (context, up) = (&self.server.context, self.up());
        let (shape, room) = (context.seat.shape, self.rooms(&up).max().unwrap_or_default());
        let (workers, affordable_bytes) = self.compacting(&up);
        let (absent, partitions) = (self.absent(), self.partitions(&workers));
        let per_mille = compaction::allowance_per_mille(shape, absent, room != Room::Plenty);
        let set_bytes = self.server.order.excerpt().set.size.live_bytes;
        let live_bytes = set_bytes.saturating_mul(partitions.len() as u64) / u64::from(PARTITIONS);
        let allowed_bytes = live_bytes.saturating_mul(per_mille) / 1000;
        let slack_bytes = context.settings.compaction_slack_bytes;

        let tolerated_bytes = allowed_bytes.saturating_add(slack_bytes);
        let mut census = self.server.holder.census(&partitions, tolerated_bytes, ROUND_PACKS);
        census.emptiest.retain(|sparse| sparse.is_worth_moving(shape, absent));
        let due = census.emptiest.victims(allowed_bytes, slack_bytes);
        let due_bytes: u64 = due.iter().map(|(_, pack)| pack.dead_bytes()).sum();
        self.server.holder.set_compaction_due(census.applied, due_bytes);

        // A pack that is losing values may well lose the rest, as a stream's old segments do.
        let is_urgent = !room.admits(Purpose::Write)
            || census.emptiest.dead_bytes.saturating_sub(allowed_bytes * 3 / 4) > live_bytes / 2;
        census.emptiest.retain(|sparse| !census.changing.contains(&sparse.id));
        let victims = census.emptiest.victims(allowed_bytes, slack_bytes);
        Round::of(victims, affordable_bytes, is_urgent)
    }

    /// The next packs after those of the last round. Any that stay behind are met on the next pass.
    pub(super) fn plan_draining(&mut self) -> Round {
        // The first set goes on draining once it is empty, and must then count as settled.
        self.server.holder.set_compaction_due(self.server.order.excerpt().applied, 0);
        let partitions = self.partitions(&self.up());
        let mut packs = self.server.holder.packs_from(self.drain_from, DRAIN_LOOKS);
        let unseen_from = packs.get(DRAIN_LOOKS - 1).map(|(_, last)| last.serial + 1);
        packs.retain(|(_, pack)| partitions.contains(&candidates::partition_of(pack.serial)));
        // The copies take no room in this set.
        let round = Round::of(packs, u64::MAX, false);
        let untaken_from = round.packs.last().filter(|_| round.is_full);
        let next = untaken_from.map(|(_, last)| last.serial + 1).or(unseen_from);
        self.drain_from = next.unwrap_or(0);
        Round { is_full: next.is_some(), ..round }
    }

    /// The packs that have waited longest, unless more are worth waiting for.
    pub(super) fn plan_merging(&mut self) -> Option<Round> {
        let (server, mut workers) = (self.server.clone(), self.up());
        let (context, short_since) = (&server.context, self.short_since.take());
        // Copies take room for a while and free none. A set that is this full takes few new packs.
        let roomy = self.rooms(&workers).filter(|&room| room == Room::Plenty).count();
        if roomy < context.seat.shape.threshold() {
            return None;
        }
        let (shape, affordable_bytes) = (context.seat.shape, self.affordable_bytes(&workers));
        let absent = self.absent();
        // Every request waits for the leader's messages, which would queue behind its volumes.
        if strain::most_strained(shape) > 0 {
            workers.retain(|&worker| Some(worker) != server.order.leader());
        }
        let (now_s, age_ms) = (self.now_s(), context.settings.merge_after_ms);
        let age_s = u32::try_from(age_ms.div_ceil(1000)).unwrap_or(u32::MAX);
        let (aged, is_more_coming) =
            server.holder.aged(&self.partitions(&workers), (now_s, age_s), ROUND_PACKS);

        // Two kinds of pack wait until an outage or a lack of room is over: volumes that shrank for
        // it, and packs from before it whose shares would swell. There are only so many of the latter.
        let volume_bytes = self.volume_bytes().min(affordable_bytes);
        let is_shrunk = volume_bytes < server.gateway.full_volume_bytes();
        let (mut due, mut waiting) = (Vec::new(), Vec::new());
        for (id, pack, floor) in aged {
            let is_large = u64::from(pack.live_bytes) >= merging::least_volume_bytes(volume_bytes);
            match is_shrunk && is_large || compaction::would_swell(shape, floor, absent) {
                true => waiting.push((id, pack)),
                false => due.push((id, pack)),
            }
        }
        server.holder.postpone_merging(&waiting, now_s);
        match merging::round(due, volume_bytes, affordable_bytes) {
            merging::Round::Nothing => None,
            merging::Round::Full(packs) => {
                let waited_s = now_s.saturating_sub(packs[0].1.born_s);
                let is_urgent = waited_s > age_s.saturating_add(age_s.max(LATE_S));
                Some(Round { packs, is_full: true, is_urgent, is_cramped: false })
            }
            merging::Round::Short(packs) => {
                let since = short_since.unwrap_or(context.host.now());
                if is_more_coming && context.host.since(since) < Duration::from_millis(age_ms) {
                    self.short_since = Some(since);
                    return None;
                }
                Some(Round { packs, is_full: false, is_urgent: false, is_cramped: false })
            }
        }
    }

    /// The servers of the set that seem to be up, in order. This one is among them.
    fn up(&self) -> Vec<ServerId> {
        let (seat, peers) = (self.server.context.seat, &self.server.context.peers);
        let servers = seat.set().servers(seat.shape);
        servers.filter(|&server| server == seat.me || peers.is_serving(server)).collect()
    }

    pub(super) fn absent(&self) -> Level {
        (self.server.context.seat.shape.servers() - self.up().len()) as Level
    }

    fn rooms(&self, servers: &[ServerId]) -> impl Iterator<Item = Room> {
        servers.iter().map(|&server| self.server.context.peers.report_of(server).0.room)
    }

    /// The servers that compact, and what each may copy in a round. They are no more than can afford a
    /// volume each, or they might use up the room on parts of volumes and finish none.
    fn compacting(&self, up: &[ServerId]) -> (Vec<ServerId>, u64) {
        let total_bytes = self.affordable_bytes(up).saturating_mul(up.len() as u64);
        let count =
            (total_bytes / self.server.gateway.full_volume_bytes()).clamp(1, up.len() as u64);
        let able = up.iter().filter(|&&server| !self.server.context.peers.is_lagging(server));
        (able.copied().take(count as usize).collect(), total_bytes / count)
    }

    /// What each server's round may copy within the set, while these servers are up.
    fn affordable_bytes(&self, servers: &[ServerId]) -> u64 {
        let context = &self.server.context;
        let room_bytes = |&server: &ServerId| {
            let status = context.peers.report_of(server).0.status;
            status.free_bytes.saturating_sub(context.settings.reserve(status.capacity_bytes) / 2)
        };
        compaction::affordable_bytes(context.seat.shape, servers.iter().map(room_bytes).collect())
    }

    /// This server's part of the work that these servers share. One that lags behind the order
    /// could not do its part, and may lag for hours.
    fn partitions(&self, servers: &[ServerId]) -> Vec<Partition> {
        let (seat, peers) = (self.server.context.seat, &self.server.context.peers);
        let (me, shape) = (seat.me, seat.shape);
        let workers = servers.iter().filter(|&&server| !peers.is_lagging(server));
        let places: Vec<_> = workers.map(|worker| worker.place(shape)).collect();
        candidates::partitions_of(me.place(shape), &places, shape.servers())
    }
}
