//! What a server may trust after a restart, and what the others may trust of it.
//!
//! A disk can be lost, damaged, late to mount, or an old copy of itself. The last of these looks
//! healthy, so every restarted voter is treated as if it had forgotten its latest votes and log
//! entries. It takes no part in Raft until it has learned again all that it may have promised.
//! After that it is an ordinary Raft voter. This is safe while at most F servers are faulty in any
//! way, old disks included: every majority then has a *sound* member, which runs, has a current
//! disk, and exchanges messages in good time with every other sound server.
//!
//! - [`startup`] takes a server from its data directory to a running process. It decides when the
//!   directory is given up, and the server rejoins as a new incarnation.
//! - [`sponsor`] is how another server decides whether to propose that rejoin.
//! - [`restart`] brings a restarted voter back into Raft, with the help of the leader if there is
//!   one.
//! - [`inquiry`] is how the other voters help it when there is none.
//! - [`tail`] is the uncommitted end of a log, which voters fetch from each other for both.
//! - [`pieces`] is how a large one travels.
//! - [`election`] keeps a candidate from counting a vote that its voter has forgotten.
//! - [`continuity`] makes a server recover in the same way if it may have been resumed from a
//!   snapshot, which is no restart.
//! - [`canvass`] keeps an election safe when such a server has gone back too briefly to notice.
//! - [`attendance`] tells how long that must wait for a voter that is silent.
//! - [`timers`] adds up the waits of all these.
//! - [`lineage`](crate::model::lineage) detects divergent histories, which can arise only beyond
//!   the fault bound.
//!
//! `tests/transcripts` has annotated runs of these, and `tests/model` checks them exhaustively.
//!
//! The other modules are for a voter that is far behind, and for failures beyond the bound.
//!
//! - [`retention`] decides which old Raft entries a voter keeps for those that are behind.
//! - [`snapshot`] checks a copy of another voter's index, when those entries are gone.
//! - [`choice`] holds an operator's choice between two histories, until that is committed.
//! - [`loss`] tells which packs cannot be rebuilt.
//! - [`disaster`] plans `cluster recover`, after most of the voters' disks are lost.
//! - [`parting`] finds where the two sides of a fork parted, for that.

pub mod attendance;
pub mod canvass;
pub mod choice;
pub mod continuity;
pub mod disaster;
pub mod election;
pub mod inquiry;
pub mod loss;
pub mod parting;
pub mod pieces;
pub mod restart;
pub mod retention;
pub mod snapshot;
pub mod sponsor;
pub mod startup;
pub mod tail;
pub mod timers;

use serde::{Deserialize, Serialize};

/// A random id of one run of a server's process. A message that quotes it must have been sent after
/// that run began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Run(#[serde(with = "postcard::fixint::le")] pub u64);

/// How far a server has got since it started. It says so in every ping.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Stage {
    /// It is reading its data directory.
    #[default]
    Loading,
    /// It has no usable data directory.
    Diskless,
    /// It is a voter that has yet to learn what it may have forgotten.
    Restarted,
    /// It is a voter that takes part in Raft, and has no leader.
    Electing,
    /// It is a voter that has a leader, or a server of another set.
    Running,
}

impl Stage {
    /// Whether the server has loaded its data directory.
    pub fn has_disk(self) -> bool {
        !matches!(self, Stage::Loading | Stage::Diskless)
    }
}
