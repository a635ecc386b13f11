//! The earliest start of the leader's next round.
//!
//! A round costs the same whatever it carries, so one that follows close on another gains little. And while
//! bytes wait for the leader's link, rounds must leave most of a slow one to those.

use std::time::Duration;

use shardwright_env::Moment;

use super::confirmation::Confirmation;
use crate::voter::shared::Shared;

/// A round overlaps another only once that has been out this long for each voter, which is 4 ms among 25.
/// Until then its messages would mostly queue behind the other's.
const OVERLAP_FROM: Duration = Duration::from_micros(160);
/// About what a message of a round takes on the wire.
const MESSAGE_BYTES: usize = 250;
/// Rounds of each kind take one part in this many of a link that has a queue.
const LINK_PART: usize = 8;

/// When the next round may begin, unless that is now.
#[derive(Clone, Copy, Default)]
pub(super) struct Waits {
    pub(super) reads: Option<Moment>,
    pub(super) writes: Option<Moment>,
}

#[derive(Default)]
pub(super) struct Spacing {
    began_at: Option<Moment>,
    for_link: Waits,
}

impl Spacing {
    /// Notes that a round begins now. The next of writes among 25 waits for the link at most 18 ms at
    /// 50 Mbit/s, and under 1 ms at 1 Gbit/s. It does not wait if the link is idle.
    pub(super) fn begin(&mut self, shared: &Shared, now: Moment, has_entries: bool) {
        let (link, voters) = (&shared.context.peers.outbound, voters(shared));
        let after = |messages| {
            let bytes = voters * messages * MESSAGE_BYTES * LINK_PART;
            let gap = |rate| Duration::from_secs_f64(bytes as f64 / rate as f64);
            link.bytes_per_s().map(|rate| now + gap(rate).min(link.queue_delay() * 2))
        };
        self.began_at = Some(now);
        self.for_link.reads = after(1);
        if has_entries {
            self.for_link.writes = after(2);
        }
    }

    /// Until when any round must wait for the last one, whatever the link carries.
    pub(super) fn for_last_round(
        &self,
        shared: &Shared,
        confirmation: &Confirmation,
        now: Moment,
    ) -> Option<Moment> {
        let is_out = !confirmation.is_confirmed(confirmation.latest().round);
        let overlap = if is_out { OVERLAP_FROM * voters(shared) as u32 } else { Duration::ZERO };
        Some(self.began_at? + overlap.max(*shared.round_gap.lock())).filter(|&at| at > now)
    }

    /// Until when each kind must wait for the link.
    pub(super) fn for_link(&self, now: Moment) -> Waits {
        let Waits { reads, writes } = self.for_link;
        Waits { reads: reads.filter(|&at| at > now), writes: writes.filter(|&at| at > now) }
    }
}

fn voters(shared: &Shared) -> usize {
    shared.context.identity.shape.servers()
}
