//! Detecting that this server has fallen behind in applying the log.
//!
//! Lag is measured in time, since a number of entries means nothing without the load. Each server
//! says in its pings how far it had applied one second ago and five seconds ago. A server starts to
//! lag when it is behind where some peer was five seconds ago, and stops when it has reached where
//! all peers were one second ago. So a server that wakes from a long pause knows at the first ping,
//! and the gap between the two limits keeps the answer from flapping.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardwright_env::Moment;

const BEGINS_AT: Duration = Duration::from_secs(5);
const ENDS_AT: Duration = Duration::from_secs(1);

/// The Raft indexes that a server had applied five seconds ago, one second ago, and at its ping.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ApplyProgress {
    earlier: u64,
    lately: u64,
    latest: u64,
}

impl ApplyProgress {
    /// Whether the server had applied this entry at its ping.
    pub fn has_reached(&self, index: u64) -> bool {
        self.latest >= index
    }
}

/// The Raft index that more than half of these peers had applied at their last pings. However slow
/// a cluster is, at least half of its voters have reached this.
pub fn usual_progress(mut peers: Vec<ApplyProgress>) -> u64 {
    peers.sort_unstable_by_key(|peer| peer.latest);
    peers.get(peers.len().saturating_sub(1) / 2).map_or(0, |peer| peer.latest)
}

/// Compares this server's progress with its peers'.
#[derive(Default)]
pub struct LagDetector {
    /// What this server had applied at each ping, back to the last that is [`BEGINS_AT`] old.
    applied: VecDeque<(Moment, u64)>,
    is_lagging: bool,
}

impl LagDetector {
    /// Notes how far this server has applied, and returns what to tell its peers.
    pub fn advance(&mut self, now: Moment, applied: u64) -> ApplyProgress {
        self.applied.push_back((now, applied));
        while self.applied.get(1).is_some_and(|&(at, _)| at + BEGINS_AT <= now) {
            self.applied.pop_front();
        }
        let ago = |age| self.applied.iter().rfind(|&&(at, _)| at + age <= now).map_or(0, |x| x.1);
        ApplyProgress { earlier: ago(BEGINS_AT), lately: ago(ENDS_AT), latest: applied }
    }

    /// Whether a server that has applied this far lags. With no peer to compare with, the last
    /// answer stands.
    pub fn judge(&mut self, applied: u64, peers: &[ApplyProgress]) -> bool {
        let mark = |peer: &ApplyProgress| if self.is_lagging { peer.lately } else { peer.earlier };
        if let Some(mark) = peers.iter().map(mark).max() {
            if applied < mark && !self.is_lagging {
                tracing::info!(applied, "this server lags behind the others");
            }
            self.is_lagging = applied < mark;
        }
        self.is_lagging
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_lags_from_five_seconds_behind_until_it_is_within_one() {
        let (mut peer, mut own, mut second) = (LagDetector::default(), LagDetector::default(), 100);
        (0..second).for_each(|at| _ = peer.advance(Duration::from_secs(at), at * 1000));
        let verdicts = [0, 4, 0, 5, 6, 3, 2, 1, 4].map(|seconds_behind| {
            let progress = peer.advance(Duration::from_secs(second), second * 1000);
            let applied = (second - seconds_behind) * 1000;
            second += 1;
            own.judge(applied, &[ApplyProgress::default(), progress])
        });
        assert_eq!(verdicts, [false, false, false, false, true, true, true, false, false]);
        assert!(peer.applied.len() <= 6);
    }
}
