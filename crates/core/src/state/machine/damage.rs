//! What reads find out about extents: that they are [damaged](crate::model::damage), or their hashes.

use std::collections::BTreeMap;

use shardwright_api::Name;

use super::Machine;
use crate::model::damage::MAX_DAMAGED_EXTENTS;
use crate::model::index::Result;
use crate::model::rows::Extent;
use crate::model::versions;

impl Machine {
    /// Lists an extent, if it still belongs to its value.
    pub(super) fn note_damage(&mut self, name: &Name, extent: Extent) -> Result<()> {
        let damage = &self.meta.catalog.damage;
        if !damage.includes(&extent)
            && damage.0.len() < MAX_DAMAGED_EXTENTS
            && let Some((_, value)) = versions::locate(&self.buffer, name)?
            && value.extents.contains(&extent)
        {
            self.catalog().damage.0.insert(extent.address(), (extent, value.info.position));
        }
        Ok(())
    }

    /// Gives a value's extents the hashes that they lack. One that has moved or died since is passed over.
    pub(super) fn note_hashes(&mut self, name: &Name, hashed: &[Extent]) -> Result<()> {
        let Some((row, mut value)) = versions::locate(&self.buffer, name)? else { return Ok(()) };
        let hashed = BTreeMap::from_iter(hashed.iter().map(|extent| (extent.address(), extent)));
        let mut has_changed = false;
        for extent in &mut value.extents {
            if let Some(&&with_hash) = hashed.get(&extent.address())
                && *extent == (Extent { hash: None, ..with_hash })
            {
                (*extent, has_changed) = (with_hash, true);
                self.forget_damage(extent);
            }
        }
        if has_changed {
            self.buffer.put(row, &value);
        }
        Ok(())
    }

    pub(super) fn forget_damage(&mut self, extent: &Extent) {
        if self.meta.catalog.damage.includes(extent) {
            self.catalog().damage.0.remove(&extent.address());
        }
    }
}
