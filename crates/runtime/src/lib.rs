//! What every part of a server shares: its identity, its settings, its counters, and its
//! connection to the other servers ([`rpc`]). The [`context::Context`] holds one of each.
//!
//! Nothing here knows of Raft or of the parts that write, read and keep shares.

#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

pub mod budget;
pub mod context;
pub mod counters;
pub mod crew;
pub mod disk_watch;
pub mod dissent;
pub mod divergence;
pub mod errors;
pub mod hedges;
pub mod identity;
pub mod isolation;
pub mod lag;
pub mod link_rate;
pub mod notes;
pub mod rpc;
pub mod set_report;
pub mod settings;
pub mod space;
pub mod startup_status;
pub mod stop;
pub mod surroundings;
pub mod threads;
pub mod watch;
