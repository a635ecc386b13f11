//! A server's standing among its peers, and the context that all its parts share.
//!
//! [`rpc`] has the messages between servers, and what a server concludes from them: who is up, which
//! level and time the cluster has, and whether its own disk has gone back. **Safety rests on those rules,**
//! since they halt a voter. [`divergence`] and [`dissent`] judge whether its state differs from the others'.
//! The rest is shared state, such as its identity, settings and counters, which [`context::Context`] holds.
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
