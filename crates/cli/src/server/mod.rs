//! The commands that set up and run servers.

mod certificates;
pub mod cluster;
mod config;
mod configured_drives;
pub mod data_dir;
mod descriptors;
pub mod drives;
pub mod front;
mod file_system;
mod logging;
mod metrics;
pub mod move_data;
pub mod node;
mod port;
#[cfg(test)]
mod reference;
mod ticket;
mod tuning;
mod twins;
mod used_drives;
