//! Choosing background work. These modules only plan; `node` does the reading and writing.
//!
//! - [`compaction`] rewrites packs in which many values have been deleted, to free their dead
//!   bytes.
//! - [`merging`] joins old, small packs into volumes, since every pack costs memory on every
//!   server.
//! - [`candidates`] keeps the packs sorted for both, so that neither scans the pack table.
//! - [`expiry`] finds the objects and uploads that have outlived a lifecycle rule.
//! - [`history`] says how much of the log a trim should leave.
//! - [`senders`] says which senders of write ids full voters have no room for.

pub mod candidates;
pub mod compaction;
pub mod expiry;
pub mod expiry_rounds;
pub mod history;
pub mod merging;
pub mod senders;
