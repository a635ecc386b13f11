//! state

pub mod audit;
mod listing;
mod live_values;
pub mod lookahead;
pub mod lost_values;
pub mod machine;
mod parts;
pub mod query;
pub mod read;
