//! The driver's part in keeping what a restart may have lost, by going on without some voters.
//!
//! The leader that such a restart elects names those voters in the log, before any session can close.
//! And every voter passes on the entries that Raft removes from its log, in case it is one of them.

use std::collections::BTreeMap;

use bytes::Bytes;
use raft::Ready;
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::record::Record;
use shardwright_core::policy::room::Room;
use shardwright_core::recovery::restart::Message;
use shardwright_core::recovery::tail::LogEnd;
use shardwright_core::voting::raft::RaftView;

use super::Driver;
use crate::voter::event::Proposal;

/// A restart's first leader may fall before its record commits, so those of the next 20 s repeat it.
const MEMORY_TICKS: u64 = 1000;

/// What this voter has lately heard of a restart without a leader.
#[derive(Default)]
pub(super) struct Restart {
    /// The tick of the last answer to one of its inquiries.
    answered_at: u64,
    /// Where the log of each voter that has answered ended.
    answered: BTreeMap<ServerId, LogEnd>,
    has_had_leader: bool,
}

impl Driver {
    pub(super) fn note_answer(&mut self, from: ServerId, message: &Message) {
        if let Message::Answer(_, findings) = message
            && self.shared.leader().is_none()
        {
            if self.restart.has_had_leader {
                self.restart = Restart::default();
            }
            self.restart.answered_at = self.ticks;
            self.restart.answered.insert(from, findings.end);
        }
    }

    /// Notes that there is a new leader. If that is this voter, it proposes the record.
    pub(super) fn name_the_overruled(&mut self, leader: ServerId) {
        let Restart { answered_at, answered, has_had_leader } = &mut self.restart;
        *has_had_leader = true;
        let identity = self.shared.context.identity;
        // A voter that has answered may still have failed to hand over its tail.
        let is_overruled =
            |peer: &ServerId| answered.get(peer).is_none_or(|&end| !self.raft.contains(end));
        let overruled: Vec<_> = identity.peers().filter(is_overruled).collect();
        let follows_restart = !answered.is_empty() && self.ticks < *answered_at + MEMORY_TICKS;
        if leader == identity.me
            && follows_restart
            && !overruled.is_empty()
            && self.shared.disk_budget.room() != Room::None
        {
            let data = Bytes::from(Record::Overrule(overruled).encode());
            let proposal = Proposal { undated_bytes: data.len(), data, waiter: None };
            self.leading.propose(&self.raft, proposal);
        }
    }

    /// Passes on the entries that a `Ready` will remove, and that are not known to be committed.
    pub(super) fn pass_on_replaced(&self, ready: &Ready) {
        let kept = match ready.entries().first() {
            _ if !ready.snapshot().is_empty() => self.handoff.due(),
            Some(first) => first.index - 1,
            None => return,
        };
        self.shared.replaced.add(self.raft.log().after(kept).map(|entry| &entry.data));
    }
}
