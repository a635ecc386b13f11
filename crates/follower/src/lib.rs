//! What the clients that follow the log share.
//!
//! Such a client hears from the log which keys have changed, and writes ordinary keys in turn.
//!
//! - A [`Follower`] gives it each line once, says how far it lags, and reports a [`Gap`].
//! - A [`Ledger`] keeps the latest lines, and a [`Reader`] folds them with a playlist's versions, to say which
//!   put each of its segments is.
//! - A [`Document`] holds its output or its state, and is only ever replaced on condition. So the client can
//!   be killed at any moment, and two copies of it can run at once without harm.
//! - A [`Turn`] keeps all copies but one idle. That saves work, and nothing rests on it for safety.
//! - [`Warnings`] and [`serve_metrics`] tell the operator.
//!
//! The mirror writes to other stores, and must keep its state outside the cluster that it guards against. It
//! shares only [`LogPage`] and the handling of errors.

mod document;
mod fold;
mod listing;
mod log;
mod metrics;
mod shown;
mod trouble;
mod turn;

pub use document::{Document, Version, is_conflict};
pub use fold::{Change, Ledger, Meant, Put, Reader};
pub use listing::Pages;
pub use log::{Bookmark, Follower, Gap, LogPage};
pub use metrics::{Names, serve_metrics};
pub use shown::Shown;
pub use trouble::{Warnings, is_denied, require_bucket};
pub use turn::Turn;

/// The timeout of a small request. It must exceed the two seconds between the log's heartbeats.
pub const QUICK_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(3);
