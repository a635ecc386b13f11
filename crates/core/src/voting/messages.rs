//! Which of a peer's messages may reach Raft, and in what form.
//!
//! Raft assumes that a voter remembers every vote and entry that it has acknowledged. Here a disk
//! may have been replaced, or may be an old copy of itself. **Invariant: Raft never acts on a
//! promise that a voter may have forgotten.** Each message passes three checks for that.
//!
//! 1. The sender's committed history must be consistent with this voter's
//!    ([`Lineage::compare`](crate::model::lineage::Lineage::compare)).
//! 2. [`admit`]: this voter must have recovered from its last restart, and the message must be
//!    addressed to this incarnation.
//! 3. [`judge`]: the message's contents must agree with what this voter knows.
//!
//! Dropping a message is always safe, since the network might have dropped it too.

use super::raft::{RaftView, Replication};
use crate::model::membership::{RaftId, server_of};
use crate::recovery::restart::{self, Recovery};
use crate::recovery::tail::LogEnd;

/// What follows from the address on a message.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Admission {
    /// The message goes on to [`judge`], as if it were addressed to this incarnation.
    pub is_admitted: bool,
    /// The message shows that this server has a later incarnation.
    pub shows_successor: bool,
}

/// Decides whether the incarnation `me` takes a message that is addressed to `to`. `is_voter` says
/// whether `me` has a vote in its own configuration, as a learner does not.
pub fn admit(
    recovery: &Recovery,
    me: RaftId,
    to: RaftId,
    is_vote_request: bool,
    is_voter: impl FnOnce() -> bool,
) -> Admission {
    if !recovery.takes_part() {
        return Admission::default();
    }
    // This incarnation lacks the votes and the log of any other, so it must not answer in another's
    // name. But a candidate may have missed the change that made this one a voter, and still need
    // its vote. That vote is cast in this incarnation's own name.
    Admission { is_admitted: to == me || is_vote_request && is_voter(), shows_successor: to > me }
}

/// What a Raft message says, as far as [`judge`] needs to know.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Content {
    /// A request for a vote or a pre-vote, from a candidate whose log ends here.
    VoteRequest(LogEnd),
    /// A vote for this server. A pre-vote is not one.
    Vote,
    /// The leader hands over, and asks this voter to stand for election at once.
    HandOver,
    /// A heartbeat, which says that this entry is committed. Its term is 0 if it is not given.
    Heartbeat(LogEnd),
    /// The leader's entries that follow this index.
    Append(u64),
    /// A follower has the leader's log up to this index.
    Appended(u64),
    /// A follower has refused the entries that follow this index, because it lacks that entry.
    Refused(u64),
    /// The leader offers a snapshot at this index.
    Snapshot(u64),
    /// Anything else.
    Other,
}

/// What the caller must do with a message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Give it to Raft.
    Deliver,
    /// Drop it.
    Drop,
    /// Send the candidate this objection, and keep its request from Raft.
    Object(restart::Message),
    /// Give the vote to the [`Tally`](crate::recovery::election::Tally), which counts it only if
    /// its voter turns out to remember it.
    Tally,
    /// Give Raft the heartbeat without its commit index, which this log may not reach.
    IgnoreCommit {
        /// Also tell the leader that this log lacks that entry, by refusing an empty append there.
        tells_leader: bool,
    },
    /// Give Raft the append without the entries that are already committed here. Raft would ignore
    /// it as it is. But a leader that has had no acknowledgement begins every append at the same
    /// place, so a follower whose disk is full would get no more entries.
    SkipCommitted,
    /// Send the follower an append that follows its last acknowledged entry, and drop the refusal.
    Probe,
    /// Forget all that the follower has acknowledged, since it is on an old disk. Then give Raft
    /// the refusal, so that it sends those entries again.
    ForgetAcknowledgements,
    /// Copy a snapshot. Raft hears of it only once it is here.
    FetchSnapshot,
}

/// Decides what to do with an admitted message, which `from` sent in `term`.
pub fn judge(
    raft: &impl RaftView,
    recovery: &Recovery,
    from: RaftId,
    term: u64,
    content: Content,
) -> Verdict {
    match content {
        Content::VoteRequest(end)
            if recovery.is_pledged(raft.recovery_state(), server_of(from), end) =>
        {
            Verdict::Drop
        }
        Content::VoteRequest(end) => {
            recovery.objection(raft.recovery_state(), end).map_or(Verdict::Deliver, Verdict::Object)
        }
        Content::Vote => Verdict::Tally,
        Content::HandOver if !recovery.may_stand(raft.recovery_state()) => Verdict::Drop,
        Content::Heartbeat(commit) => judge_heartbeat(raft, commit),
        Content::Append(after) if after < raft.committed() => Verdict::SkipCommitted,
        // No follower can have more of this leader's log than there is.
        Content::Appended(index) | Content::Refused(index)
            if term == raft.term() && index > raft.last_index() =>
        {
            Verdict::Drop
        }
        Content::Refused(index) if term == raft.term() && raft.is_leader() => {
            judge_refusal(raft, from, index)
        }
        Content::Snapshot(index) if index > raft.committed() => {
            if term >= raft.term() {
                Verdict::FetchSnapshot
            } else {
                Verdict::Drop
            }
        }
        // That includes an offer of a snapshot that is not needed. Raft answers it with its commit
        // index, and installs nothing.
        _ => Verdict::Deliver,
    }
}

/// A heartbeat tells a follower to commit entries that it has acknowledged, and Raft does so
/// unchecked. An old disk may lack those entries, or have others in their place.
fn judge_heartbeat(raft: &impl RaftView, commit: LogEnd) -> Verdict {
    let has_term = commit.term > 0;
    if commit.index <= raft.committed() || has_term && raft.contains(commit) {
        Verdict::Deliver
    } else {
        Verdict::IgnoreCommit { tells_leader: has_term }
    }
}

/// If a follower says that it lacks an entry which it has acknowledged, Raft ignores that as a late
/// message, and so would never repair an old disk.
///
/// The refusal may indeed be late. Forgetting the acknowledgements would then make the leader stop
/// keeping its log for a sound follower, which could cost that follower a snapshot. So the leader
/// first probes at the last acknowledged entry, and forgets only if that is refused too.
fn judge_refusal(raft: &impl RaftView, from: RaftId, lacked: u64) -> Verdict {
    let Some(follower) = raft.replica(from) else { return Verdict::Deliver };
    match follower.replication {
        _ if !(1..=follower.matched).contains(&lacked) => Verdict::Deliver,
        Replication::Snapshot => Verdict::Deliver,
        Replication::Probing if lacked == follower.matched => Verdict::ForgetAcknowledgements,
        Replication::Probing | Replication::Streaming => Verdict::Probe,
    }
}
