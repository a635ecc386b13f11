//! Sharing a server's limits among clients that do not trust each other.
//!
//! A limit that is first come, first served lets one client take everything. So every limit on
//! memory or on bytes in flight, in the front end and in the service, is a [`Semaphore`] that knows
//! which [`Client`] is asking. Those that find no room wait in a round-robin queue.

mod client;
mod queue;
mod ranking;
mod semaphore;

pub use client::{Client, Tier};
pub use semaphore::{Permit, Semaphore, Sharing};
