//! model

pub mod catalog;
pub mod contents;
pub mod effect;
pub mod ids;
pub mod index;
pub mod lineage;
pub mod membership;
pub mod meta;
pub mod record;
pub mod retained;
pub mod rows;
pub mod schedule;
pub mod seal;
pub mod session;
pub mod set;
pub(crate) mod validate;
pub mod watermarks;
