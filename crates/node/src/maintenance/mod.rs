//! Background work: compacting and merging packs ([`compactor`]), expiring objects ([`expiry`]),
//! closing sessions and trimming history ([`tasks`]), finding ([`cross_check`]) and
//! replacing [`miscoded`] shares, and
//! tracking the servers' [`addresses`]. After a recovery, [`rescue`] finds the values that the lost
//! history had moved, and [`replays`] decides the writes that are in doubt. A restore gives lost versions
//! their bytes again by [`mending`].

pub(crate) mod addresses;
pub(crate) mod compactor;
pub(crate) mod cross_check;
pub(crate) mod expiry;
mod kept;
pub(crate) mod mending;
pub(crate) mod miscoded;
pub(crate) mod overruled;
pub(crate) mod replays;
pub(crate) mod rescue;
pub(crate) mod tasks;
