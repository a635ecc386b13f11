//! The replicated state machine, which every voter runs.
//!
//! [`machine`] applies committed records, and publishes an immutable [`State`](read::State) after
//! each round. [`read`] looks things up in such a state, and [`query`] wraps those lookups as
//! values that a subscriber can send to a voter.
//!
//! The other modules serve one task each: [`abandon`] ends a query that nobody waits for,
//! [`audit`] describes administrative changes, [`dating`] bounds the dates in answers, [`lookahead`]
//! warms the index's caches before a record is applied, [`lost_values`] finds the values that
//! were in lost packs, and [`undecided`] reads the writes that a recovery has yet to replay.

pub mod abandon;
pub mod audit;
pub mod dating;
mod digest;
mod listing;
mod live_values;
pub mod lookahead;
pub mod lost_values;
pub mod machine;
mod parts;
pub mod query;
pub mod read;
mod snapshots;
mod sweep;
pub mod trimmed;
pub mod undecided;
mod versions;
