//! Keeping the list of [damaged extents](crate::model::damage).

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

    pub(super) fn forget_damage(&mut self, extent: &Extent) {
        if self.meta.catalog.damage.includes(extent) {
            self.catalog().damage.0.remove(&extent.address());
        }
    }
}
