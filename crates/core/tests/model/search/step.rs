//! What a server or the adversary can do.

use std::collections::BTreeSet;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    Stand(usize),
    RequestVote {
        candidate: usize,
        voter: usize,
    },
    Write(usize),
    /// The same, with the round of confirmation that comes before it.
    ConfirmedWrite(usize),
    /// A leader sends a follower its log, as far as index `last`.
    Replicate {
        leader: usize,
        follower: usize,
        last: usize,
    },
    Heartbeat {
        leader: usize,
        follower: usize,
    },
    /// A leader that lacks a committed entry begins a read. Any other leader's read cannot be
    /// stale.
    BeginStaleRead(usize),
    /// A restarted voter's request for help reaches one voter.
    Recover {
        asker: usize,
        helper: usize,
    },
    /// The same, just after that voter has stepped down as the leader.
    RecoverAtFormerLeader {
        asker: usize,
        helper: usize,
    },
    /// A server repeats its inquiries to one peer.
    Inquire {
        inquirer: usize,
        peer: usize,
    },
    /// A server's deadline passes. If it is sound, it first exchanges messages with all who are.
    Deadline {
        server: usize,
        faulty: BTreeSet<usize>,
    },
    /// A server repeats its canvass to one peer.
    Canvass {
        canvasser: usize,
        peer: usize,
    },
    /// A server's canvass runs out of time. If it is sound and the quorum is named, it first reaches
    /// all who are.
    EndCanvass(usize),
    /// The same, but the other members of its named quorum ignore it although they are sound, as they do
    /// once a naming is overdue.
    EndOverdueCanvass(usize),
    /// A server reaches the rest of a named quorum, and its notice to the others passes unanswered.
    /// They then know that they may have been left out, as [`left_out`](crate::left_out) shows.
    GiveNotice(usize),
    /// The late message with this number arrives.
    Arrive(usize),
    Crash(usize),
    /// A copy is made of a server's disk.
    Copy(usize),
    /// A server restarts on that copy.
    RollBack(usize),
    /// A snapshot is taken of a server's disk and memory.
    Snapshot(usize),
    /// A server goes back to that snapshot, and runs on from there.
    Resume(usize),
    /// A resumed server hears a peer. Until then no other message passes, as [`resuming`] shows.
    Notice(usize),
    /// A server's files go out of sight, which restarts it.
    Hide(usize),
    Reveal(usize),
    Boot {
        server: usize,
        sponsor: Option<usize>,
    },
    Retire(usize),
}

/// What becomes of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Delivered,
    /// It is an inquiry, and its receiver puts off the answer and is not asked again in time.
    Deferred,
    Lost,
    Late,
}
