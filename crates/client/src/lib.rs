//! A client for objects and the log that fails over between servers.

mod cluster_file;

pub use cluster_file::{ClusterFile, ClusterNode};
