//! What a server tells its operator: [`counters`] of what it does, a [`snapshot`] of how it is, and
//! [`events`] in its log. Nothing here is global, and nothing here is read back by a decision.

mod counters;
mod events;
mod growth;
mod snapshot;
mod window;

pub(crate) use self::counters::Counters;
pub(crate) use self::events::Events;
pub(crate) use self::growth::Growth;
pub(crate) use self::window::{WINDOW, Window};
