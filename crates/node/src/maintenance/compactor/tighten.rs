//! Merging small packs early, while so many servers are absent that the bound on disk use is
//! [tight](compaction::is_tight).
//!
//! Each layer of each share has its checksums and two entries in its segment, and each pack has a row
//! on every voter. With 4 of 25 down that adds 0.08 times to a value of 64 KiB, which is half of
//! what the code leaves. Most young values are soon deleted, so this waits until no client writes.

use std::time::Duration;

use shardwright_api::{Position, Result};
use shardwright_core::maintenance::candidates::{self, Partition};
use shardwright_core::maintenance::compaction;
use shardwright_core::model::ids::{PackId, Serial};
use shardwright_core::model::rows::Pack;
use shardwright_core::policy::room::Purpose;
use shardwright_env::Moment;

use super::Compactor;
use super::plan::{Round, fitting};

const QUIET: Duration = Duration::from_secs(2);
/// A round looks at this many packs to find this server's.
const LOOKS: usize = 1 << 14;
/// A pack is small if this many would fit in a volume. A round needs as many, which is more than it
/// can write, so no value goes round for ever.
const PACKS: usize = 64;
/// It also needs a sixteenth of a volume.
const LEAST_DIVISOR: u64 = 16;

#[derive(Default)]
pub(super) struct Tightening {
    /// This server has dealt with the packs of these partitions, up to `from`.
    partitions: Vec<Partition>,
    from: Serial,
    /// The packs for the next round.
    packs: Vec<(PackId, Pack)>,
    /// The last position, and when it was first seen.
    written: (Position, Moment),
}

impl Compactor {
    /// Chooses the packs for the next round, and returns about how many bytes that is worth.
    pub(super) fn plan_tightening(&mut self, partitions: &[Partition]) -> u64 {
        let (set_health, set) = (self.context.peers.set_health(), self.order.set_view().set);
        let absent = set_health.absent(Purpose::Upkeep);
        if !compaction::is_tight(self.context.identity.shape, absent) || !set_health.are_roomy() {
            self.tightening = Tightening::default();
            return 0;
        }
        let recipients = set_health.recipients();
        let volume_bytes = self.volume_bytes(&recipients);
        let affordable_bytes = set_health.affordable_bytes(&recipients, set_health.workers().len());
        let state = &mut self.tightening;
        if state.partitions != partitions {
            (state.partitions, state.from) = (partitions.to_vec(), Serial(0));
        }
        let mut packs = self.holder.packs_from(state.from, LOOKS);
        let has_more = packs.len() == LOOKS;
        let end = packs.last().map_or(state.from, |(_, last)| last.serial + 1);
        // A pack from before the outage has smaller shares than its copy would.
        packs.retain(|(_, pack)| {
            partitions.contains(&candidates::partition_of(pack.serial))
                && !pack.is_volume
                && u64::from(pack.len) <= volume_bytes / PACKS as u64
                && set.floors.floor(pack.serial, pack.level) >= absent
        });
        packs.truncate(fitting(packs.iter().map(|(_, pack)| pack)));
        let bytes: u64 = packs.iter().map(|(_, pack)| u64::from(pack.live_bytes)).sum();
        let is_worth_it = packs.len() >= PACKS
            && (volume_bytes / LEAST_DIVISOR..=affordable_bytes).contains(&bytes);
        let first = packs.first().filter(|_| is_worth_it || !has_more);
        state.from = first.map_or(end, |(_, first)| first.serial);
        state.packs = if is_worth_it { packs } else { Vec::new() };
        if is_worth_it { bytes.div_ceil(PACKS as u64) } else { has_more.into() }
    }

    /// Merges the chosen packs, unless clients write. Says whether the next round should follow at once.
    pub(super) async fn tighten(&mut self) -> Result<bool> {
        let (position, now) = (self.order.set_view().position, self.context.env.now());
        let Tightening { packs, written, .. } = &mut self.tightening;
        if written.0 != position {
            *written = (position, now);
        }
        let Some(&(_, last)) = packs.last().filter(|_| now >= written.1 + QUIET) else {
            return Ok(false);
        };
        let recipients = self.context.peers.set_health().recipients();
        let packs = std::mem::take(packs);
        self.empty(Round { packs, is_full: true, is_urgent: false, recipients }).await?;
        self.tightening.from = last.serial + 1;
        Ok(true)
    }
}
