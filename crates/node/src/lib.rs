//! One server: it takes writes, serves reads, and keeps shares.
//!
//! | to follow | begin at |
//! |---|---|
//! | a write | `write/mod.rs` |
//! | a read | `read/mod.rs` |
//! | a read of an upload | `stream/mod.rs` |
//! | a prune | `holder/prune.rs` |
//! | a repair | `repair/mod.rs` |
//! | a start | `startup/mod.rs` |
//! | a rejoin | `startup/rejoin.rs` |
//! | a move of the voters | `succession/mod.rs` |
//!
//! `service.rs` hands each client's request to one of these parts, and `server.rs` each peer's.
//!
//! The decisions that safety rests on are in `shardwright_core`, and the order of writes comes from
//! `shardwright_consensus`. Time, disk and network are reached only through `shardwright_env`, so
//! the simulator runs this crate as it is.

#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod admission;
mod closing;
mod coding;
#[cfg(test)]
mod fuzz;
mod holder;
mod keyring;
mod lessees;
mod links;
mod maintenance;
mod node;
mod pieces;
mod read;
mod repair;
mod server;
mod service;
mod shutdown;
mod spread;
mod startup;
mod stream;
mod succession;
mod telemetry;
mod write;
mod written;

pub use shardwright_consensus::voter::{GO_ON, GoOnAnswer, vouch_for_log};
pub use shardwright_runtime::divergence::vet_kept_history;
pub use shardwright_runtime::identity::Identity;
pub use shardwright_runtime::settings::Settings;
pub use shardwright_runtime::stop::Stop;
pub use shardwright_runtime::surroundings::{
    Bookmark, Drives, IndexDir, LogMark, LsmDir, Resignation, Surroundings,
};

pub use crate::node::Node;
pub use crate::startup::{abandon_history, format, hand_over, inspect, refound};
