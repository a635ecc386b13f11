//! Spacing the leader's rounds while bytes wait for its link, so that rounds leave most of a slow one to those.

use std::time::Duration;

use shardwright_env::Moment;
use shardwright_runtime::context::Context;

/// About what a message of a round takes on the wire.
const MESSAGE_BYTES: usize = 250;
/// Rounds of each kind take one part in this many of a link that has a queue.
const LINK_PART: usize = 8;

/// The earliest start of the next round of one kind, until that is seen to have passed.
#[derive(Default)]
pub(super) struct Spacing(Option<Moment>);

impl Spacing {
    /// Notes that a round begins now, which sends each voter so many messages. The next of writes among 25
    /// waits at most 18 ms at 50 Mbit/s, and under 1 ms at 1 Gbit/s. It does not wait if the link is idle.
    pub(super) fn begin(&mut self, context: &Context, now: Moment, messages: usize) {
        let link = &context.peers.outbound;
        let bytes = context.identity.shape.servers() * messages * MESSAGE_BYTES * LINK_PART;
        let gap = link.bytes_per_s().map_or(Duration::ZERO, |rate| {
            Duration::from_secs_f64(bytes as f64 / rate as f64).min(link.queue_delay() * 2)
        });
        self.0 = (!gap.is_zero()).then(|| now + gap);
    }

    /// Whether a round may begin now.
    pub(super) fn allows(&mut self, now: Moment) -> bool {
        self.0.take_if(|next| *next <= now);
        self.0.is_none()
    }

    /// When the next round may begin, if it must wait.
    pub(super) fn next(&self) -> Option<Moment> {
        self.0
    }
}
