//! What a server may trust after a restart, and what the others may trust of it.
//!
//! A disk can be lost, damaged, late to mount, or an old copy of itself. The last of these looks
//! healthy, so every restarted server is treated as if it might have forgotten its latest votes and
//! log entries. That is safe while old disks and unreachable servers together number at most F:
//! every quorum of F+1 then has a member that is reachable and remembers what the quorum did. The
//! rules here make sure that this member is heard.
//!
//! - [`startup`] takes a server from its data directory to the point where it may take part in Raft.
//!   It decides when to rejoin as a new incarnation, and learns the latest term from the others.
//! - [`election`] counts votes. A candidate that needs the vote of a restarted server must hear
//!   every reachable voter, and any one of them can stop it.
//! - [`attendance`] says which servers are reachable, and so must be waited for.
//! - [`witness`] recognises an old disk from what its server has been seen to write.
//! - [`lineage`] recognises two committed histories, which can arise only beyond the fault bound.
//!
//! `tests/transcripts` has annotated runs of all of these.

pub mod attendance;
pub mod election;
pub mod lineage;
pub mod startup;
pub mod witness;
