//! Background work: compacting and merging packs ([`compactor`]), expiring objects ([`expiry`]),
//! closing sessions and trimming history ([`tasks`]), replacing [`miscoded`] shares, and
//! tracking the servers' [`addresses`].

pub(crate) mod addresses;
pub(crate) mod compactor;
pub(crate) mod expiry;
pub(crate) mod fallbacks;
pub(crate) mod miscoded;
pub(crate) mod tasks;
