//! A model check of start-up, recovery, election and rejoin.
//!
//! The model runs the real state machines of [`shardwright_core::recovery`] and the real
//! `Membership` inside a small Raft of its own. The `stateright` checker visits every state that a
//! set can reach within a scenario's bounds, and checks two things in each.
//!
//! - Safety: a term has one leader, no committed entry is lost or changed, no read is stale, and no
//!   directory is replaced for having been out of sight for a moment.
//! - Progress: if F+1 servers are sound from here on, a write commits, whatever ails the others.
//!
//! The model judges faults by its own record of what it has done. Crashes, pauses and lost or late
//! messages are not limited to F servers, and with no old disk a deadline may pass at any moment.
//! While some disk is old, at most F servers are faulty, and a sound server's deadline passes only
//! after it has exchanged messages with the other sound ones.
//!
//! Read the modules in this order: [`disk`], [`server`], [`world`], [`search`], [`timed`],
//! [`progress`], [`scenario`], and then the tests in [`scenarios`], [`moving_faults`],
//! [`late_holders`], [`resuming`], [`unnoticed`], [`later_selves`], [`left_out`],
//! [`passed_over`], [`pieces`], [`polls`], [`rests`], [`sick_leaders`], [`frozen_leaders`] and `flaws`.
//! `journal/decisions/model-checking.md` has the results, and says what the model leaves out.
//!
//! ```text
//! cargo test -p shardwright-core --test model -- --nocapture
//! cargo test -p shardwright-core --test model --features flaws flaws::
//! MODEL_THREADS=8 cargo test -p shardwright-core --features large-models --test model -- large --test-threads 1 --nocapture
//! ```

mod disk;
#[cfg(feature = "flaws")]
mod flaws;
mod frozen_leaders;
mod late_holders;
mod later_selves;
mod left_out;
mod moving_faults;
mod passed_over;
mod pieces;
mod polls;
mod progress;
#[path = "../common/raft.rs"]
mod raft;
mod rests;
mod resuming;
mod scenario;
mod scenarios;
mod search;
mod server;
mod sick_leaders;
mod succession;
mod timed;
mod unnoticed;
mod world;

/// The search spends most of its time in cloning and dropping states.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
