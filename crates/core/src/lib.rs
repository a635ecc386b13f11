//! Every decision that the safety of data rests on, as plain functions and state machines.
//!
//! Nothing here does I/O, reads a clock or draws a random number. The server and the simulator
//! supply those, so both run the same rules.
//!
//! **Start with [`prune`].** It is the idea that sets Shardwright apart: a write stores extra
//! redundancy so that it need not wait for every server, and the servers drop that redundancy once
//! enough of them hold the data. `tests/transcripts` has annotated runs of that, and of the other
//! protocols.
//!
//! | module | what it holds |
//! |---|---|
//! | [`model`] | The data: ids, Raft records, the rows of the index, and the cluster's metadata. |
//! | [`recovery`] | Restarts, lost disks, snapshots, and recovery from losing a majority. |
//! | [`maintenance`] | Which packs to compact or merge, and which objects have expired. |
//! | [`policy`] | Which servers and which set get a pack's shares, and when it is safely stored. |
//! | [`prune`] | How much of each pack a server must keep, and so what it drops and repairs. |
//! | [`voting`] | What a voter adds to Raft: linearizable reads, checks on messages, full disks. |
//! | [`state`] | The replicated state machine: applying a record, and querying the result. |
//!
//! Each of these imports only from those above it in the table. All may use [`dense`], a compact
//! sorted map, [`lanes`], which shares work among threads that the caller supplies,
//! and [`flaws`], the bugs that the simulator plants to test itself. Beside them,
//! [`clocks`] tells the time although some servers' clocks are wrong.
//!
//! Throughout, a *set* has N = 2F+1 servers and tolerates F failures, and K = F+1. The examples use
//! the default size: N = 25, F = 12 and K = 13.

#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

pub mod bit_flips;
pub mod clocks;
pub mod dense;
pub mod flaws;
pub mod lanes;
pub mod maintenance;
pub mod model;
pub mod nursery;
pub mod policy;
pub mod prune;
pub mod recovery;
pub mod state;
pub mod voting;
