//! Immutable snapshots of a cluster in any S3 store, and restoring from them.
//!
//! A backup is a sequence of *heads*. Each is the whole cluster at one [`Point`](shardwright_api::Point)
//! of its history, stored as the changes since its parent. Every object is written once, under a name
//! that nothing else ever gets, and a head's manifest is written after all that it refers to. So a late,
//! repeated or interrupted write harms nothing, and there is no state outside the store.
//!
//! - `format` says what the objects hold, `store` reads and writes them, `catalog` finds the heads,
//!   `index` their values, and `copies` the other copies of those.
//! - `spool` and `sorter` hold whatever grows with the number of values, in temporary files.
//! - `snapshot` reads the cluster, `lines` its log, and `access` its credentials.
//! - `run`, `verify`, `restore` and `prune` are the commands.

mod access;
mod catalog;
mod copies;
mod format;
mod index;
mod lines;
mod progress;
mod prune;
mod restore;
mod run;
mod snapshot;
mod sorter;
mod spool;
mod store;
mod tasks;
mod verify;

pub use catalog::{Listed, list};
pub use format::{HeadName, Manifest, Slot};
pub use progress::{Amount, Progress, Report};
pub use prune::{Pruned, prune};
pub use restore::{Resolution, RestoreOptions, Restored, restore};
pub use run::{Made, RunOptions, Runner};
pub use spool::Spool;
pub use store::Store;
pub use verify::{Verified, verify};
