//! The workloads. Versions of the store are compared through them, so their shapes must not change.

pub mod import;
pub mod keyed;
mod lineup;
pub mod live;
pub mod mix;
pub mod order;
pub mod put;
pub mod search;
