//! maintenance

pub mod candidates;
pub mod compaction;
pub mod expiry;
pub mod merging;
