//! The commands that set up and run servers.

mod certificates;
pub mod cluster;
mod config;
mod configured_drives;
pub mod data_dir;
mod descriptors;
pub mod drives;
pub mod front;
mod logging;
mod metrics;
pub mod node;
mod port;
#[cfg(test)]
mod reference;
mod tuning;
mod twins;
mod used_drives;
