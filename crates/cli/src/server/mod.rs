//! The commands that set up and run servers.

mod bookmark;
mod certificates;
pub mod cluster;
mod config;
mod configured_drives;
mod control_groups;
pub mod data_dir;
mod descriptors;
pub mod drives;
mod file_system;
mod free_memory;
pub mod front;
mod logging;
mod memory;
mod metrics;
pub mod move_data;
pub mod node;
mod port;
#[cfg(test)]
mod reference;
mod revocations;
mod ticket;
mod tuning;
mod twins;
mod used_drives;
