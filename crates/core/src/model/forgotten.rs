//! What is kept of a token's writes once their ids are forgotten: enough to refuse every late copy.
//!
//! Each balancer is judged by its own clock and count, so that one whose clock is behind another's,
//! or has been set back, still has its new writes taken.

use serde::{Deserialize, Serialize};
use shardwright_api::Sent;

/// The most balancers, or runs of one, that are told apart for a token.
const MOST_SENDERS: usize = 16;

/// Bounds on the forgotten writes of one token.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Forgotten {
    /// The greatest time and count of each sender.
    latest: Vec<Sent>,
    /// The greatest time of the senders that had no room there.
    others_ms: Option<u64>,
}

impl Forgotten {
    pub(crate) fn add(&mut self, sent: Sent) {
        match self.latest.iter_mut().find(|latest| latest.sender == sent.sender) {
            Some(latest) => {
                (latest.ms, latest.count) = (latest.ms.max(sent.ms), latest.count.max(sent.count));
            }
            None => self.latest.push(sent),
        }
        if self.latest.len() > MOST_SENDERS {
            self.latest.sort_by_key(|latest| latest.ms);
            self.others_ms = self.others_ms.max(Some(self.latest.remove(0).ms));
        }
    }

    pub(crate) fn may_include(&self, sent: Sent) -> bool {
        let bounds = |latest: &Sent| {
            latest.sender == sent.sender && latest.ms >= sent.ms && latest.count >= sent.count
        };
        self.others_ms >= Some(sent.ms) || self.latest.iter().any(bounds)
    }
}
