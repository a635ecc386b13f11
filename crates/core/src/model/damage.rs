//! The live extents that no choice of their shares gives.
//!
//! Their shares pass every check that a holder can make alone, so only a read or an audit finds them.
//! The list is replicated, so that it outlasts the server that found them. An extent leaves it when
//! it has been read again, or has died.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shardwright_api::Position;

use crate::model::ids::{PackId, SetId};
use crate::model::rows::Extent;

/// Every server has the list in memory. Further extents are added as these leave it.
pub const MAX_DAMAGED_EXTENTS: usize = 4096;

/// Each damaged extent by its [address](Extent::address), with its value's position.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Damage(pub(crate) BTreeMap<(PackId, u32), (Extent, Position)>);

/// How much of a set is known to be damaged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DamageCount {
    /// The values that have a damaged extent.
    pub values: u64,
    /// The packs that hold one.
    pub packs: u64,
}

impl Damage {
    /// Whether an extent is listed.
    pub fn includes(&self, extent: &Extent) -> bool {
        self.0.contains_key(&extent.address())
    }

    /// The damaged extents in a set.
    pub fn in_set(&self, set: SetId) -> impl Iterator<Item = Extent> {
        self.0.values().map(|&(extent, _)| extent).filter(move |extent| extent.set == set)
    }

    /// How many of a pack's live bytes are in damaged extents.
    pub fn bytes_in(&self, pack: PackId) -> u64 {
        self.0.range((pack, 0)..=(pack, u32::MAX)).map(|(_, (it, _))| u64::from(it.len)).sum()
    }

    /// Counts the damage in a set.
    pub fn count(&self, set: SetId) -> DamageCount {
        let in_set = self.0.values().filter(|(extent, _)| extent.set == set);
        let (packs, values): (BTreeSet<_>, BTreeSet<_>) =
            in_set.map(|&(extent, position)| (extent.pack, position)).unzip();
        DamageCount { values: values.len() as u64, packs: packs.len() as u64 }
    }
}
