//! Garbage collection: freeing the disk space of pruned and deleted layers.
//!
//! A segment is removed only when it is closed and none of its layers is held or quarantined. The
//! index points to a copy only once that copy is durable. So whatever runs concurrently, and
//! whenever the power fails, every held layer is on the disk at least once. All that is known from
//! memory, so a file that is no longer as it was recorded is examined again instead.
//!
//! Under load up to two dead segments are kept as *spares*, for new segments to overwrite. That
//! saves the file system from freeing and allocating their blocks.

use shardwright_core::model::seal::Sealed;

use super::ShareStore;
use super::names::Kind;
use super::origin::Origin;
use super::segment::{LayerEntry, SegmentId};
use super::writer::{NewLayer, Writer};
use crate::{Result, StoreError};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Effort {
    Light,
    Steady,
    Thorough,
}

pub struct Reclaimer {
    /// One for each origin, in order.
    writers: [Writer; 3],
    /// The entries still to be copied from the segment being evacuated, last first.
    to_copy: Vec<LayerEntry>,
}

impl Default for Reclaimer {
    fn default() -> Reclaimer {
        let writers = [Origin::Own, Origin::Unknown, Origin::Copied].map(Writer::new);
        Reclaimer { writers, to_copy: Vec::new() }
    }
}

impl ShareStore {
    /// Does a bounded step of garbage collection, and returns whether there is more to do. Appends
    /// and reads may run concurrently. Pass `thorough` when there are few writes. Without it, the
    /// store keeps its spare files, and tolerates waste of a quarter of the held bytes plus four
    /// segments.
    ///
    /// [`StoreError::Full`] means that the remaining garbage can be freed only by copying, and that
    /// there is no room for the copies.
    pub fn reclaim(&self, thorough: bool) -> Result<bool> {
        self.reclaim_with(if thorough { Effort::Thorough } else { Effort::Light })
    }

    /// Like a thorough [`ShareStore::reclaim`], but for a store under load. It keeps the spare
    /// files and leaves the open segments alone, so it does not make appends wait for blocks to be
    /// freed.
    pub fn reclaim_steadily(&self) -> Result<bool> {
        self.reclaim_with(Effort::Steady)
    }

    /// Whether [`ShareStore::reclaim_steadily`] could free a segment by copying very little. No I/O.
    pub fn has_nearly_dead_segment(&self) -> bool {
        self.index.lock().space.has_nearly_dead()
    }

    /// The most room that freeing one segment may take first. No I/O.
    pub fn largest_segment_bytes(&self) -> u64 {
        self.index.lock().space.largest_bytes
    }

    /// Sets whether thorough reclaiming goes on until almost no waste is left. No I/O.
    pub fn set_frugal(&self, is_frugal: bool) {
        self.index.lock().space.is_frugal = is_frugal;
    }

    fn reclaim_with(&self, effort: Effort) -> Result<bool> {
        let thorough = effort == Effort::Thorough;
        let reclaimer = &mut *self.reclaimer.lock();
        self.unless_failed(|| {
            self.mark_suspects()?;
            if thorough {
                self.give_up_spares(reclaimer)?;
            }
            let index = self.index.lock();
            let dead = index.space.next_dead();
            let next = index.space.next_to_evacuate(effort);
            drop(index);
            match (dead, reclaimer.to_copy.last(), next) {
                (Some(id), _, _) => self.remove(reclaimer, id, thorough)?,
                (_, Some(entry), _) => self.copy_some(entry.segment, reclaimer)?,
                (_, _, Some(id)) => self.start_evacuating(reclaimer, id, effort)?,
                _ => return Ok(false),
            }
            let space = &self.index.lock().space;
            Ok(space.next_dead().or(space.next_to_evacuate(effort)).is_some())
        })
    }

    /// Creates a `.suspect` marker for each segment that has failed a read. A restart trusts
    /// footers, and would otherwise report a layer that is known to be bad. With the marker it
    /// verifies every layer of the segment. If there is no room for the marker, the scrub will find
    /// the bad layer again.
    fn mark_suspects(&self) -> Result<()> {
        let next_unmarked = || self.index.lock().quarantine.next_unmarked();
        for name in std::iter::from_fn(next_unmarked).filter_map(|id| self.files.name(id)) {
            match self.files.create_empty(&name.path(self.files.owner, Kind::Suspect)) {
                Ok(()) => self.files.sync_names(name.directory)?,
                Err(StoreError::Full | StoreError::Damaged(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn give_up_spares(&self, reclaimer: &mut Reclaimer) -> Result<()> {
        let take_spare = || self.index.lock().space.take_spare();
        std::iter::from_fn(take_spare).try_for_each(|spare| self.files.remove_spare(spare))?;
        reclaimer.writers.iter_mut().try_for_each(|writer| writer.trim(self))?;
        self.volume_appender.lock().trim(self)?;
        self.appender.lock().trim(self)
    }

    fn remove(&self, reclaimer: &mut Reclaimer, id: SegmentId, thorough: bool) -> Result<()> {
        let account = self.index.lock().space.account(id).expect("only the reclaimer removes");
        if !self.is_as_recorded(id).unwrap_or(false) {
            self.list_again(reclaimer, id);
            return Ok(());
        }
        self.confirm_hint(id)?;
        self.index.lock().hints.forget(id);
        let is_plain = self.index.lock().quarantine.forget_segment(id);
        self.mark.lock().reach(&self.files, account.progress, self.progress())?;
        reclaimer.to_copy.retain(|entry| entry.segment != id);
        // A file from elsewhere may be a link to one that another store uses.
        let may_reuse = !thorough && is_plain && self.files.origin(id) == Origin::Own;
        if may_reuse && self.index.lock().space.keep_as_spare(id) {
            return Ok(());
        }
        let name = self.files.name(id).expect("a segment is removed once");
        let marker = account.suspect.then(|| name.path(self.files.owner, Kind::Suspect));
        self.files.remove(id)?;
        self.index.lock().space.remove(id);
        // An unsynced removal may be undone by a crash. That is harmless unless the file is
        // corrupt.
        if account.evacuating {
            self.files.sync_names(name.directory)?;
        }
        marker.map_or(Ok(()), |path| self.files.unlink(&path))
    }

    fn start_evacuating(
        &self,
        reclaimer: &mut Reclaimer,
        id: SegmentId,
        effort: Effort,
    ) -> Result<()> {
        match effort {
            Effort::Steady => self.index.lock().space.evacuate_for_reuse(id),
            // The waste is at its limit, or space is needed, so the file is removed and not kept as
            // a spare.
            Effort::Light | Effort::Thorough => self.index.lock().space.evacuate(id),
        }
        reclaimer.writers.iter_mut().try_for_each(|writer| writer.close_spent(self))?;
        for writer in [&self.volume_appender, &self.appender] {
            if self.index.lock().space.account(id).is_some_and(|account| account.open) {
                writer.lock().close_spent(self)?;
            }
        }
        if let Some(segment) = self.visit(id)? {
            reclaimer.to_copy = self.list(&segment)?;
        }
        Ok(())
    }

    /// Copies about `step_bytes` of live layers out of a segment. After an error the rest of the
    /// list is dropped, so that the next step chooses again: on a full disk, another segment may
    /// now be cheaper to free.
    fn copy_some(&self, id: SegmentId, reclaimer: &mut Reclaimer) -> Result<()> {
        let mut to_copy = std::mem::take(&mut reclaimer.to_copy);
        let Some(segment) = self.visit(id)? else { return Ok(()) };
        let mut sound = Vec::new();
        let mut bytes = 0;
        while let Some(listed) = to_copy.pop_if(|_| bytes <= self.options.step_bytes) {
            if let Some((entry, sealed)) = self.check(&segment, &listed) {
                bytes += entry.stored_bytes();
                sound.push((entry, sealed));
            }
        }
        self.relocate(reclaimer, self.files.origin(id), &sound)?;
        reclaimer.to_copy = to_copy;
        Ok(())
    }

    /// Writes verified entries again, and points the index at the copies once those are durable.
    pub(super) fn relocate(
        &self,
        reclaimer: &mut Reclaimer,
        origin: Origin,
        sound: &[(LayerEntry, Sealed)],
    ) -> Result<()> {
        let new_layers: Vec<_> = sound
            .iter()
            .map(|&(LayerEntry { pack, layer, top, .. }, ref sealed)| NewLayer {
                pack,
                layer,
                top,
                sealed,
            })
            .collect();
        reclaimer.writers[origin as usize].commit(self, &new_layers, 0, |index, number, copy| {
            index.relocate(&sound[number].0, copy);
        })
    }
}
