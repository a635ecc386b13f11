//! What is kept of a token's writes once their ids are forgotten: enough to refuse every late copy.
//!
//! Each balancer is judged by its own clock and count, so that one whose clock is behind another's,
//! or has been set back, still has its new writes taken. From format 12 on, each has a row. That joins
//! its token's common bound only when it has been silent for a week, and its dates are a week old,
//! or when [the voters lack room](crate::maintenance::senders).

use serde::{Deserialize, Serialize};
use shardwright_api::{Sent, TokenSerial};

/// The most balancers, or runs of one, that a token's common bound tells apart.
const MOST_SENDERS: usize = 16;

/// A token, and one of its senders or playlists.
pub(crate) type SenderName = (TokenSerial, u64);

/// Bounds on the forgotten writes of one token.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Forgotten {
    /// The greatest time and count of each sender.
    latest: Vec<Sent>,
    /// The greatest time of the senders that had no room there.
    others_ms: Option<u64>,
}

/// The bound on the forgotten writes of one sender with one token.
#[derive(Serialize, Deserialize)]
pub(crate) struct Sender {
    /// Their greatest time and count.
    pub(crate) latest: Sent,
    /// The day of the [`IdClock`](super::id_page::IdClock) on which it may be merged.
    pub(crate) due_day: u64,
}

/// Whether a write may be among those whose greatest time and count are `latest`.
pub(crate) fn bounds(latest: Sent, sent: Sent) -> bool {
    latest.sender == sent.sender && latest.ms >= sent.ms && latest.count >= sent.count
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
        self.others_ms >= Some(sent.ms) || self.latest.iter().any(|&latest| bounds(latest, sent))
    }
}
