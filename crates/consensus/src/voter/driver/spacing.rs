//! Spacing the leader's rounds under load, so that each one batches more requests.
//!
//! A round costs the same messages and wake-ups whatever it carries, and on a fast network rounds
//! would follow each other as quickly as the processors allow. So after a round that served 8
//! requests or more, the next one waits for the *round interval*. By default that is 2 ms, and it
//! grows to 20 ms as the leader's tasks come to wait for their turn. Under a light load no request waits.
//!
//! Reads do not wait for those rounds. They have their own, which write nothing and ask fewer voters.

use std::time::Duration;

use shardwright_env::Moment;
use shardwright_runtime::context::Context;

/// The setting `round_interval_ms` is for this many voters. With fewer a round is cheaper, so the
/// interval is shorter in proportion.
const FULL_VOTERS: usize = 25;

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
