//! Choosing this server's packs for a round. Servers that disagree on who is up may both take a
//! pack, or both leave it, for a round.

use std::time::Duration;

use shardwright_core::maintenance::candidates::{self, PARTITIONS, Partition};
use shardwright_core::maintenance::compaction;
use shardwright_core::maintenance::merging::{self, ROUND_PACKS};
use shardwright_core::model::ids::{PackId, Place, Serial};
use shardwright_core::model::rows::Pack;
use shardwright_core::policy::health::Recipients;
use shardwright_core::policy::room::{Purpose, Room};
use shardwright_core::policy::slowness;

use super::Compactor;
use crate::holder::SparsePacks;

/// The most live bytes that a round of compaction or draining takes on.
const ROUND_BYTES: u64 = 256 << 20;
/// A round of draining looks at this many packs to find this server's.
const DRAIN_LOOKS: usize = 1 << 16;
/// A server that has drained its part for this long helps with the others', each for this many seconds.
const HELP_AFTER: Duration = Duration::from_secs(5);
const HELP_TURN_S: u32 = 10;
/// Merging stops pausing between volumes once a full round is overdue by at least this many
/// seconds.
const LATE_S: u32 = 60;

pub(super) struct Round {
    pub(super) packs: Vec<(PackId, Pack)>,
    /// More packs are waiting.
    pub(super) is_full: bool,
    /// The work matters more now than the clients' latency.
    pub(super) is_urgent: bool,
    pub(super) recipients: Recipients,
}

/// How many of the first of these packs one round takes on. That is at least one.
pub(super) fn fitting<'a>(packs: impl Iterator<Item = &'a Pack>) -> usize {
    merging::fitting(packs.take(ROUND_PACKS).map(|pack| pack.live_bytes.into()), ROUND_BYTES)
}

impl Compactor {
    /// The emptiest packs that are worth moving, if the dead bytes are over their allowance.
    pub(super) fn plan_compaction(&mut self) -> Round {
        let context = self.context.clone();
        let set = self.order.set_view().set;
        let set_health = context.peers.set_health();
        let workers = set_health.compactors(self.gateway.full_volume_bytes());
        let partitions = self.partitions(&workers);
        let absent = set_health.absent(Purpose::Upkeep);
        let room = set_health.least_room();
        let per_mille = match set_health.lack_room(Purpose::Write) {
            true => compaction::REFUSING_DEAD_PER_MILLE,
            false => compaction::allowance_per_mille(
                context.identity.shape,
                absent,
                room != Room::Plenty,
            ),
        };
        let live_bytes =
            set.size.live_bytes.saturating_mul(partitions.len() as u64) / u64::from(PARTITIONS);
        let allowed_bytes = live_bytes.saturating_mul(per_mille) / 1000;
        let slack_bytes = context.settings.compaction_slack_bytes;

        let tolerated_bytes = allowed_bytes.saturating_add(slack_bytes);
        let SparsePacks { changed_at, mut emptiest, changing } =
            self.holder.sparse_packs(&partitions, self.scan, tolerated_bytes, ROUND_PACKS);
        let page_end = emptiest.packs.get(ROUND_PACKS - 1).copied();
        let passed = emptiest.extract(|sparse| set_health.recipients_of(sparse, &set).is_none());
        let due_bytes = compaction::dead_bytes(&emptiest.victims(allowed_bytes, slack_bytes))
            + self.plan_tightening(&partitions);
        let is_urgent = room >= Room::Reserve
            || emptiest.dead_bytes.saturating_sub(allowed_bytes * 3 / 4) > live_bytes / 2;

        // A pack that is losing values may well lose the rest, as a stream's old segments do.
        emptiest.extract(|sparse| changing.contains(&sparse.id));
        let mut victims = emptiest.victims(allowed_bytes, slack_bytes);
        let wanted = victims.len();
        victims.truncate(fitting(victims.iter().map(|sparse| &sparse.pack)));
        let recipients = set_health.plan_round(&mut victims, &set, workers.len());

        let scanned_at = set_health.is_final_at(changed_at).then_some(changed_at);
        let (since, found_bytes) =
            if self.scan.is_under_way() { self.scanned } else { (scanned_at, 0) };
        self.scanned = (since, found_bytes.max(due_bytes));
        self.scan.advance(page_end, &passed, &victims);
        // Only a whole scan can show that nothing is due.
        if due_bytes > 0 || !self.scan.is_under_way() {
            self.holder.set_compaction_due(since, self.scanned.1);
        }
        let is_full = victims.len() < wanted || page_end.is_some();
        let packs = victims.iter().map(|sparse| (sparse.id, sparse.pack)).collect();
        Round { packs, is_full, is_urgent, recipients }
    }

    /// The next packs after those of the last round. Any that stay behind are met on the next pass.
    pub(super) fn plan_draining(&mut self) -> Round {
        // The first set goes on draining once it is empty, and must then count as settled.
        self.holder.set_compaction_due(Some(self.order.set_view().changed_at), 0);
        let set_health = self.context.peers.set_health();
        let workers = set_health.workers();
        let mut packs = self.holder.packs_from(self.drain_from, DRAIN_LOOKS);
        let unseen_from = packs.get(DRAIN_LOOKS - 1).map(|(_, last)| last.serial + 1);
        let is_in = |partitions: &[Partition], pack: &Pack| {
            partitions.contains(&candidates::partition_of(pack.serial))
        };
        let mut partitions = self.partitions(&workers);
        let now = self.context.env.now();
        if packs.is_empty() || packs.iter().any(|(_, pack)| is_in(&partitions, pack)) {
            self.drained_own_at = None;
        } else if now >= *self.drained_own_at.get_or_insert(now) + HELP_AFTER {
            partitions = self.partitions_of_another(&workers);
        }
        packs.retain(|(_, pack)| is_in(&partitions, pack));
        let count = fitting(packs.iter().map(|(_, pack)| pack));
        let next = packs.get(count).map(|(_, untaken)| untaken.serial).or(unseen_from);
        self.drain_from = next.unwrap_or(Serial(0));
        packs.truncate(count);
        // The copies go to other sets, which choose their recipients themselves.
        Round {
            packs,
            is_full: next.is_some(),
            is_urgent: false,
            recipients: set_health.recipients(),
        }
    }

    /// The oldest packs that are due for merging, or `None` if it is better to wait for a fuller
    /// round.
    pub(super) fn plan_merging(&mut self) -> Option<Round> {
        let context = self.context.clone();
        let short_since = self.short_since.take();
        let shape = context.identity.shape;
        let set_health = context.peers.set_health();
        // Merging takes room for a while and frees none, so it stops when disks are nearly full.
        // Such a set takes few new packs anyway.
        if !set_health.are_roomy() {
            return None;
        }
        // Just after a restart of all, volumes would be sized as if no server could take a share.
        if set_health.may_be_closed() {
            return None;
        }
        let mut workers = set_health.workers();
        let recipients = set_health.recipients();
        let affordable_bytes = set_health.affordable_bytes(&recipients, workers.len());
        // Leave the leader out. Every request waits for its messages, which would queue behind its
        // volumes.
        if slowness::max_slow_servers(shape) > 0 {
            let leader = self.order.leader();
            workers.retain(|&place| Some(context.identity.server(place)) != leader);
        }
        let now_s = self.now_s();
        let age_ms = self.merge_after_ms();
        let age_s = u32::try_from(age_ms.div_ceil(1000)).unwrap_or(u32::MAX);
        let (aged, is_more_coming) =
            self.holder.aged(&self.partitions(&workers), (now_s, age_s), ROUND_PACKS);

        // Two kinds of pack are postponed during an outage or a lack of room: volumes that were
        // made small because of it, and older packs whose shares would grow if they were rewritten
        // now. A server that is down will return for its shares, so some growth is temporary. A
        // full server may never take them, so then no share may grow at all.
        let full = set_health.full(Purpose::Upkeep);
        let would_swell =
            |floor| floor < full || compaction::would_swell(shape, floor, recipients.level());
        let volume_bytes = self.volume_bytes(&recipients).min(affordable_bytes);
        let is_shrunk = volume_bytes < self.gateway.full_volume_bytes();
        let (mut due, mut waiting) = (Vec::new(), Vec::new());
        for (id, pack, floor) in aged {
            let is_large = u64::from(pack.live_bytes) >= merging::least_volume_bytes(volume_bytes);
            match is_shrunk && is_large || would_swell(floor) {
                true => waiting.push((id, pack)),
                false => due.push((id, pack)),
            }
        }
        self.holder.postpone_merging(&waiting, now_s);
        match merging::round(due, volume_bytes, affordable_bytes) {
            merging::Round::Nothing => {
                // Packs that wait for larger volumes must not wait for a small one to succeed.
                if !waiting.is_empty() {
                    self.gateway.expect_lower_level();
                }
                None
            }
            merging::Round::Full(packs) => {
                let waited_s = now_s.saturating_sub(packs[0].1.born_s);
                let is_urgent =
                    set_health.is_flash_low() || waited_s > age_s.saturating_add(age_s.max(LATE_S));
                Some(Round { packs, is_full: true, is_urgent, recipients })
            }
            merging::Round::Short(packs) => {
                let since = short_since.unwrap_or(context.env.now());
                if is_more_coming && context.env.since(since) < Duration::from_millis(age_ms) {
                    self.short_since = Some(since);
                    return None;
                }
                Some(Round { packs, is_full: false, is_urgent: false, recipients })
            }
        }
    }

    /// The part of another worker, which may ping and yet move nothing. Each server takes a different
    /// one, and they all go on to the next together, so that every server tries every part.
    fn partitions_of_another(&self, workers: &[Place]) -> Vec<Partition> {
        let identity = self.context.identity;
        let me = identity.place();
        let (Some(at), 2..) = (workers.iter().position(|&place| place == me), workers.len()) else {
            return Vec::new();
        };
        let turn = (self.now_s() / HELP_TURN_S) as usize % (workers.len() - 1);
        let other = workers[(at + 1 + turn) % workers.len()];
        candidates::partitions_of(other, workers, identity.shape.servers())
    }

    /// This server's part of the work that the servers at these places share.
    fn partitions(&self, workers: &[Place]) -> Vec<Partition> {
        let identity = self.context.identity;
        candidates::partitions_of(identity.place(), workers, identity.shape.servers())
    }
}
