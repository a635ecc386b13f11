//! The one order of all writes, and the replicated state that comes of it.
//!
//! A server of one set, at first set 0, is a [`voter`]: it runs Raft and applies the log to the index. As a
//! [`relay`] it also acts for the servers of the other sets, each of which is a [`subscriber`].
//! Either way, the rest of a server sees an [`order::Order`].
//!
//! This is the only crate that uses the Raft library.

#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod catalog_sync;
pub mod isolation;
pub mod order;
pub mod pack_table;
pub mod relay;
pub mod sponsor;
pub mod subscriber;
mod superseded;
mod turns;
pub mod unavailable;
pub mod voter;
