//! The rules that a voter adds to Raft.
//!
//! The Raft library replicates the log and holds elections. It assumes that no disk ever fills or
//! goes back in time, and it knows nothing of incarnations. These modules decide what it leaves
//! open. Each reads Raft's state through a [`RaftView`](raft::RaftView), and returns what the
//! `consensus` crate must do.
//!
//! | module | the question that it answers |
//! |---|---|
//! | [`comparison`] | Which voters must stop, if their states differ? |
//! | [`reads`] | Which reads may use a read index that the leader has sent? |
//! | [`poll`] | When may a follower work out a read index for itself? |
//! | [`confirmation`] | When may the leader give out a read index, or append an entry? |
//! | [`messages`] | Which of a peer's messages may reach Raft, and in what form? |
//! | [`disk_budget`] | Which writes must be refused as the voters' disks fill? |
//! | [`pacing`] | How fast may the leader's log grow while disks are nearly full? |
//! | [`window`] | How much may the leader have uncommitted? |
//! | [`backpressure`] | When must a follower drop entries, or a leader resign, for its own disk's sake? |
//! | [`headway`] | When must a leader that commits nothing give way? |
//! | [`takeover`] | When do the followers replace a leader that has stalled? |
//! | [`lateness`] | When must a leader that is short of processor time hand over? |
//! | [`renewal`] | When must a leader stand again, for another quorum? |
//!
//! `tests/transcripts/failover.txt` is an annotated run of a change of leader.

pub mod backpressure;
pub mod comparison;
pub mod confirmation;
pub mod disk_budget;
pub mod headway;
pub mod lateness;
pub mod messages;
pub mod pacing;
pub mod poll;
pub mod raft;
pub mod reads;
pub mod renewal;
pub mod takeover;
pub mod window;
