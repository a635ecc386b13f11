//! The catalog's limit before format 11. It stands apart, since [`rules`](super::rules) imports the catalog.

/// The limit on all buckets' configuration, until format 11 began to count it.
pub(crate) const ALL_CONFIG_BYTES: usize = 1 << 20;
