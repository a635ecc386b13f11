//! Work that no client asks for: compacting and merging packs, expiring objects, trimming the
//! replicated state, and keeping track of the servers' addresses.

pub(crate) mod addresses;
pub(crate) mod compactor;
pub(crate) mod expiry;
pub(crate) mod tasks;
