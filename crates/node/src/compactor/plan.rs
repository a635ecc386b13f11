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
}

impl Round {
    /// As many of these packs as one round takes on.
    fn of(mut packs: Vec<(PackId, Pack)>, is_urgent: bool) -> Round {
        let sizes = packs.iter().take(ROUND_PACKS).map(|(_, pack)| pack.live_bytes.into());
        let count = merging::fitting(sizes, ROUND_BYTES);
        let is_full = count < packs.len() || count == ROUND_PACKS;
        packs.truncate(count);
        Round { packs, is_full, is_urgent }
    }
}

impl Compactor {
    /// The emptiest packs, if the dead bytes are over their allowance.
    pub(super) fn plan_compaction(&self) -> Round {
        let (context, up) = (&self.server.context, self.up());
        let (shape, room) = (context.seat.shape, self.rooms(&up).max().unwrap_or_default());
        let (absent, partitions) = ((shape.servers() - up.len()) as Level, self.partitions(&up));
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
        Round::of(census.emptiest.victims(allowed_bytes, slack_bytes), is_urgent)
    }

    /// The next packs after those of the last round. Any that stay behind are met on the next pass.
    pub(super) fn plan_draining(&mut self) -> Round {
        // The first set goes on draining once it is empty, and must then count as settled.
        self.server.holder.set_compaction_due(self.server.order.excerpt().applied, 0);
        let partitions = self.partitions(&self.up());
        let mut packs = self.server.holder.packs_from(self.drain_from, DRAIN_LOOKS);
        let unseen_from = packs.get(DRAIN_LOOKS - 1).map(|(_, last)| last.serial + 1);
        packs.retain(|(_, pack)| partitions.contains(&candidates::partition_of(pack.serial)));
        let round = Round::of(packs, false);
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
        // Every request waits for the leader's messages, which would queue behind its volumes.
        if strain::most_strained(context.seat.shape) > 0 {
            workers.retain(|&worker| Some(worker) != server.order.leader());
        }
        let (now_s, age_ms) = (self.now_s(), context.settings.merge_after_ms);
        let age_s = u32::try_from(age_ms.div_ceil(1000)).unwrap_or(u32::MAX);
        let (mut due, is_more_coming) =
            server.holder.aged(&self.partitions(&workers), (now_s, age_s), ROUND_PACKS);

        // Volumes that shrank for an outage are merged again, but only once it is over.
        let volume_bytes = self.volume_bytes();
        if volume_bytes < server.gateway.full_volume_bytes() {
            let least_bytes = merging::least_volume_bytes(volume_bytes);
            let is_large = |(_, pack): &mut (_, Pack)| u64::from(pack.live_bytes) >= least_bytes;
            let large: Vec<_> = due.extract_if(.., is_large).collect();
            server.holder.postpone_merging(&large, now_s);
        }
        match merging::round(due, volume_bytes) {
            merging::Round::Nothing => None,
            merging::Round::Full(packs) => {
                let waited_s = now_s.saturating_sub(packs[0].1.born_s);
                let is_urgent = waited_s > age_s.saturating_add(age_s.max(LATE_S));
                Some(Round { packs, is_full: true, is_urgent })
            }
            merging::Round::Short(packs) => {
                let since = short_since.unwrap_or(context.host.now());
                if is_more_coming && context.host.since(since) < Duration::from_millis(age_ms) {
                    self.short_since = Some(since);
                    return None;
                }
                Some(Round { packs, is_full: false, is_urgent: false })
            }
        }
    }

    /// The servers of the set that seem to be up, in order. This one is among them.
    fn up(&self) -> Vec<ServerId> {
        let (seat, peers) = (self.server.context.seat, &self.server.context.peers);
        let servers = seat.set().servers(seat.shape);
        servers.filter(|&server| server == seat.me || peers.is_serving(server)).collect()
    }

    fn rooms(&self, servers: &[ServerId]) -> impl Iterator<Item = Room> {
        servers.iter().map(|&server| self.server.context.peers.report_of(server).0.room)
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
