//! lib

#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

pub mod dense;
pub mod flaws;
pub mod maintenance;
pub mod model;
pub mod policy;
pub mod prune;
pub mod recovery;
pub mod state;
