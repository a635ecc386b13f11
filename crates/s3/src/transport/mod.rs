//! Connections, from the socket up to HTTP: accepting them, bounding what they hold, and ending them.

pub(crate) mod connections;
pub(crate) mod conversation;
pub(crate) mod eviction;
pub(crate) mod host;
pub(crate) mod https;
pub(crate) mod line;
pub(crate) mod panics;
pub(crate) mod proxies;
pub(crate) mod server;
pub(crate) mod socket;
pub(crate) mod wire;
