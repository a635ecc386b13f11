//! What servers tell each other of the packs that they keep after `cluster recover`, although the
//! recovered pack table lacks them.

use serde::{Deserialize, Serialize};
use shardwright_core::model::contents::Origin;
use shardwright_core::model::ids::PackId;
use shardwright_core::model::rows::Extent;
use shardwright_erasure::Level;

/// One server's share of a kept pack.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct KeptShare {
    pub pack: PackId,
    pub level: Level,
    /// The length of its layer 0, which is all that is known of the pack's.
    pub fragment_len: u32,
}

/// A page of one server's kept shares, in order.
#[derive(Debug, Serialize, Deserialize)]
pub struct KeptShares {
    pub shares: Vec<KeptShare>,
    /// Where the next page begins, if there is one.
    pub next: Option<PackId>,
    /// One of its drives is out of use, and may return with more.
    pub is_drive_missing: bool,
}

/// Some bytes of a kept pack that may be a value, or an extent of one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct KeptValue {
    /// They can be read by this like any others.
    pub extent: Extent,
    pub md5: [u8; 16],
    /// What their pack's table of contents says that they are.
    pub origin: Option<Origin>,
}

/// The contents of some consecutive kept packs of a set.
#[derive(Debug, Serialize, Deserialize)]
pub struct KeptValues {
    pub values: Vec<KeptValue>,
    /// Where the next page begins, if there is one.
    pub next: Option<PackId>,
    /// Whether it omits no pack that another attempt might read.
    pub is_complete: bool,
}
