//! Which server gets a request, when a second one does, and whose answer counts.
//!
//! The front and the Rust client both decide with this, and the simulator runs it. It has no I/O, no
//! randomness, and no clock but the one that it is given.
//!
//! - A [`Steering`] has what all of one client's requests share: the `usual` waits, and the `keys` met lately.
//! - A [`Gauge`] has what is known of one server, and `choice` compares those.
//! - An [`Errand`] is one request, and each of its attempts is a [`Trip`]. The errand's `doubt` decides
//!   which answer counts. That is the only part on which a promise rests.
//! - [`race`] runs an errand for a caller that has nothing else to watch meanwhile.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod choice;
mod doubt;
mod errand;
mod gauge;
mod job;
mod keys;
mod race;
mod shared;
#[cfg(test)]
mod tests;
mod trip;
mod usual;

pub use choice::are_overloaded;
pub use doubt::{Outcome, Verdict};
pub use errand::Errand;
pub use gauge::Gauge;
pub use job::{Job, Kind};
pub use race::{Attempt, Carrier, Finish, race};
pub use shared::{Counts, Steering};
pub use trip::Trip;

/// A time, as the distance from any fixed one.
pub type Moment = std::time::Duration;
