//! A server's *strain*: the use of its scarcest resource, as a part of what clients do not notice.
//!
//! It includes what repair uses, so [the pace](super::pace) can aim at a strain of 1.

use std::time::Duration;

use shardwright_env::Moment;
use shardwright_runtime::context::Context;

/// Queues grow quickly on a link that is fuller than this.
const LINK_USE: f64 = 0.7;
/// The wait of a share for the disk.
const DISK_LAG: Duration = Duration::from_millis(50);
/// What queues add to a round trip. It shows a full link that is not paced.
const QUEUEING: Duration = Duration::from_millis(25);
/// A link's use is averaged over about this long.
const MEMORY: Duration = Duration::from_millis(750);

#[derive(Default)]
pub(super) struct Strain {
    measured_at: Moment,
    /// For each direction of the link: how long it had been busy by then, and its recent use.
    links: [(Duration, f64); 2],
}

impl Strain {
    pub(super) fn measure(&mut self, context: &Context, disk_lag: Duration) -> f64 {
        let (now, peers) = (context.env.now(), &context.peers);
        let elapsed = now - std::mem::replace(&mut self.measured_at, now);
        for ((busy, used), link) in self.links.iter_mut().zip([&peers.outbound, &peers.inbound]) {
            let before = std::mem::replace(busy, link.busy_time());
            *used = (MEMORY.mul_f64(*used) + (*busy - before)).div_duration_f64(MEMORY + elapsed);
        }
        let queueing = peers.round_trip().saturating_sub(peers.least_round_trip());
        let strains = [
            self.links[0].1.max(self.links[1].1) / LINK_USE,
            disk_lag.div_duration_f64(DISK_LAG),
            queueing.div_duration_f64(QUEUEING),
        ];
        strains.into_iter().fold(0.0, f64::max)
    }
}
