//! Replacing layers that pass their checksums, but were wrong before those were made.
//!
//! This is the one case in which two intact copies of a layer differ. A restart prefers the copy in
//! the newest segment, so the right one begins a new segment.

use shardwright_core::model::ids::PackId;
use shardwright_core::model::seal::Sealed;

use super::ShareStore;
use super::writer::NewLayer;
use crate::Result;

/// The outcome of [`ShareStore::correct`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Correction {
    /// Every stored layer has been read, and was right.
    Needless,
    /// Some were wrong, and the right ones are durable.
    Replaced,
    /// Some could not be read.
    Unknown,
}

impl ShareStore {
    /// Compares a pack's layers with the `right` ones, from layer 0 on, and replaces those that
    /// differ. The wrong ones are given up once the right ones are durable.
    pub fn correct(&self, pack: PackId, right: &[Sealed]) -> Result<Correction> {
        let (mut wrong, mut new_layers) = (Vec::new(), Vec::new());
        let mut is_all_read = true;
        for (sealed, layer) in right.iter().zip(0..) {
            let Some(entry) = self.index.lock().find(pack, layer) else { break };
            match self.read(pack, layer, 0..usize::MAX) {
                Some(held) if entry.layer == layer && held != *sealed => {
                    new_layers.push(NewLayer { pack, layer, top: entry.top, sealed });
                    wrong.push(entry);
                }
                held => is_all_read &= held.is_some(),
            }
        }
        if wrong.is_empty() {
            let is_known = is_all_read && self.highest_set_aside(pack) <= self.level(pack);
            return Ok(if is_known { Correction::Needless } else { Correction::Unknown });
        }
        let mut writer = self.volume_appender.lock();
        self.unless_failed(|| {
            writer.close_all(self)?;
            writer.commit(self, &new_layers, 0, |index, number, copy| {
                index.relocate(&wrong[number], copy);
                index.space.evacuate(wrong[number].segment);
            })?;
            Ok(Correction::Replaced)
        })
    }
}
