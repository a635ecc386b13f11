//! Spacing the leader's rounds under load, so that each one batches more requests.
//!
//! A round costs the same messages and wake-ups whatever it carries, and on a fast network rounds
//! would follow each other as quickly as the processors allow. So after a round that served 8
//! requests or more, the next one waits for the *round interval*. By default that is 2 ms, and it
//! grows to 20 ms as the leader's tasks come to wait for their turn. Under a light load no request waits.
//!
//! Reads do not wait for those rounds. They have their own, which write nothing and ask fewer voters.
//!
//! Rounds also cost the leader's link. So while bytes wait for a slow one, rounds leave most of it to those.

use std::time::Duration;

use shardwright_env::Moment;
use shardwright_runtime::context::Context;

/// The setting `round_interval_ms` is for this many voters. With fewer a round is cheaper, so the
/// interval is shorter in proportion.
const FULL_VOTERS: usize = 25;
/// About what a message of a round takes on the wire.
const MESSAGE_BYTES: usize = 250;
/// Rounds of each kind take one part in this many of a link that has a queue.
const LINK_PART: usize = 8;

/// The round interval at present: the least time between two rounds of writes under load.
pub(super) fn period(context: &Context) -> Duration {
    let voters = context.identity.shape.servers().min(FULL_VOTERS);
    let longest = Duration::from_millis(context.settings.round_interval_ms);
    context.env.batching_time(longest * voters as u32 / FULL_VOTERS as u32)
}

/// The least time between two rounds of reads while there are many writes, and between two of one
/// server's requests for them that overlap.
pub(in crate::voter) fn read_period(context: &Context) -> Duration {
    period(context) * 2 / 5
}

/// The least time after a round of so many messages that the link calls for. For a round of writes among 25
/// that is at most 18 ms at 50 Mbit/s, and under 1 ms at 1 Gbit/s. It is none while the link is idle.
pub(super) fn on_link(context: &Context, messages: usize) -> Duration {
    let link = &context.peers.outbound;
    let bytes = messages * MESSAGE_BYTES * LINK_PART;
    link.bytes_per_s().map_or(Duration::ZERO, |rate| {
        Duration::from_secs_f64(bytes as f64 / rate as f64).min(link.queue_delay() * 2)
    })
}

pub(super) struct RoundSpacing {
    /// A round that serves this many requests shows that the cluster is under load.
    loaded_requests: u64,
    /// The earliest start of the next round, until that is seen to have passed.
    next: Option<Moment>,
}

impl RoundSpacing {
    pub(super) fn new(loaded_requests: u64) -> RoundSpacing {
        RoundSpacing { loaded_requests, next: None }
    }

    /// Notes that a round begins now. The interval runs alongside the round, so it adds no latency
    /// where rounds are slow anyway.
    pub(super) fn begin(&mut self, now: Moment, requests: usize, period: Duration) {
        self.next = (requests as u64 >= self.loaded_requests).then(|| now + period);
    }

    /// Makes the next round wait until then.
    pub(super) fn defer(&mut self, until: Moment) {
        self.next = Some(until);
    }

    /// Makes the next round wait for at least this long, whatever the load.
    pub(super) fn extend(&mut self, now: Moment, gap: Duration) {
        self.next = self.next.max((!gap.is_zero()).then(|| now + gap));
    }

    /// Lets the next round begin at once.
    pub(super) fn skip(&mut self) {
        self.next = None;
    }

    /// Whether a round may begin now.
    pub(super) fn allows(&mut self, now: Moment) -> bool {
        self.next.take_if(|next| *next <= now);
        self.next.is_none()
    }

    /// When the next round may begin, if it must wait.
    pub(super) fn next(&self) -> Option<Moment> {
        self.next
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_round_under_load_delays_the_next() {
        let ms = Duration::from_millis;
        let mut spacing = RoundSpacing::new(8);
        spacing.begin(ms(7), 7, ms(2));
        assert!(spacing.allows(ms(7)));

        spacing.begin(ms(7), 8, ms(2));
        assert!(!spacing.allows(ms(8)));
        assert_eq!(spacing.next(), Some(ms(9)));
        assert!(spacing.allows(ms(9)));
        assert_eq!(spacing.next(), None);
    }
}
