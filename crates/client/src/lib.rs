//! A client for objects and the log that fails over between servers.
