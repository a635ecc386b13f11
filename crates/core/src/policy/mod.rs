//! policy

pub mod dispersal;
pub mod health;
pub mod placement;
pub mod room;
pub mod slowness;
