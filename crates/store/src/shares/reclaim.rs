//! Freeing the blocks of forgotten layers.
//!
//! A segment is removed only when it is closed and nothing in it is held or set aside, and the
//! catalog turns to a copy only when that is durable. So whatever runs alongside, and wherever
//! the power fails, every held layer is on the disk at least once.
//!
//! Under load a dead segment is not removed but kept as a *spare*, for the next to be written over.

use super::ShareStore;
use super::names::Kind;
use super::segment::{Extent, SegmentId};
use super::writer::{Piece, Writer};
use crate::{Result, StoreError};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Effort {
    Light,
    Steady,
    Thorough,
}

#[derive(Default)]
pub struct Reclaimer {
    writer: Writer,
    /// What is left to copy from the segment being emptied, last first.
    to_copy: Vec<Extent>,
}

impl ShareStore {
    /// Does a bounded step of freeing, beside any appends and reads, and tells whether there is
    /// more to do. Unless it is `thorough`, which is for when writes are quiet, it puts up with
    /// waste of a quarter of what is held and four segments, and keeps spare files.
    ///
    /// [`StoreError::Full`] means that all that is left to do takes
    /// copying, and that there is no room for that.
    pub fn reclaim(&self, thorough: bool) -> Result<bool> {
        self.reclaim_with(if thorough { Effort::Thorough } else { Effort::Light })
    }

    /// A step that goes after small waste too, but is fit for a store under load. It keeps the spare
    /// files and leaves the open segments alone, so it does not make appends wait for blocks to be freed.
    pub fn reclaim_steadily(&self) -> Result<bool> {
        self.reclaim_with(Effort::Steady)
    }

    fn reclaim_with(&self, effort: Effort) -> Result<bool> {
        let thorough = effort == Effort::Thorough;
        let reclaimer = &mut *self.reclaimer.lock();
        self.unless_failed(|| {
            self.mark_suspects()?;
            if thorough {
                self.give_up_spares(reclaimer)?;
            }
            let catalog = self.catalog.lock();
            let (dead, next) = (catalog.ledger.next_dead(), catalog.ledger.next_to_empty(effort));
            drop(catalog);
            match (dead, reclaimer.to_copy.last(), next) {
                (Some(id), _, _) => self.remove(reclaimer, id, thorough)?,
                (_, Some(extent), _) => self.copy_some(extent.segment, reclaimer)?,
                (_, _, Some(id)) => self.start_emptying(reclaimer, id, effort)?,
                _ => return Ok(false),
            }
            let ledger = &self.catalog.lock().ledger;
            Ok(ledger.next_dead().or(ledger.next_to_empty(effort)).is_some())
        })
    }

    /// A restart believes footers, and would vouch again for a layer that is known to be bad. An empty
    /// file beside the segment has it verify every layer instead. Without room for that, the scrub
    /// will find the layer again.
    fn mark_suspects(&self) -> Result<()> {
        let next_unmarked = || self.catalog.lock().quarantine.next_unmarked();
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
        let take_spare = || self.catalog.lock().ledger.take_spare();
        std::iter::from_fn(take_spare).try_for_each(|spare| self.files.remove(spare.id))?;
        reclaimer.writer.trim(self)?;
        self.volume_appender.lock().trim(self)?;
        self.appender.lock().trim(self)
    }

    fn remove(&self, reclaimer: &mut Reclaimer, id: SegmentId, thorough: bool) -> Result<()> {
        let account = self.catalog.lock().ledger.account(id).expect("only the reclaimer removes");
        self.confirm_hint(id)?;
        self.catalog.lock().hints.forget(id);
        self.mark.lock().reach(&self.files, account.progress, self.progress())?;
        reclaimer.to_copy.retain(|extent| extent.segment != id);
        if !thorough && self.catalog.lock().ledger.keep_as_spare(id) {
            return Ok(());
        }
        let name = self.files.name(id).expect("a segment is removed once");
        let marker = account.suspect.then(|| name.path(self.files.owner, Kind::Suspect));
        self.files.remove(id)?;
        self.catalog.lock().ledger.remove(id);
        // A crash may bring back mere surplus, but should not bring back known rot.
        if account.doomed {
            self.files.sync_names(name.directory)?;
        }
        marker.map_or(Ok(()), |path| self.files.unlink(&path))
    }

    fn start_emptying(
        &self,
        reclaimer: &mut Reclaimer,
        id: SegmentId,
        effort: Effort,
    ) -> Result<()> {
        match effort {
            Effort::Steady => self.catalog.lock().ledger.doom_to_reuse(id),
            // The waste is at its limit, or room is wanted, so blocks must really be freed.
            Effort::Light | Effort::Thorough => self.catalog.lock().ledger.doom(id),
        }
        reclaimer.writer.close_spent(self)?;
        for writer in [&self.volume_appender, &self.appender] {
            if self.catalog.lock().ledger.account(id).is_some_and(|account| account.open) {
                writer.lock().close_spent(self)?;
            }
        }
        if let Some(segment) = self.visit(id)? {
            reclaimer.to_copy = self.list(&segment)?;
        }
        Ok(())
    }

    /// After an error the rest of the list is dropped, so that the next step can choose afresh:
    /// on a full disk, another segment may have become cheaper to free.
    fn copy_some(&self, id: SegmentId, reclaimer: &mut Reclaimer) -> Result<()> {
        let mut to_copy = std::mem::take(&mut reclaimer.to_copy);
        let Some(segment) = self.visit(id)? else { return Ok(()) };
        let (mut sound, mut bytes) = (Vec::new(), 0);
        while let Some(listed) = to_copy.pop_if(|_| bytes <= self.options.step_bytes) {
            if let Some((extent, sealed)) = self.check(&segment, &listed) {
                bytes += extent.stored_bytes();
                sound.push((extent, sealed));
            }
        }
        let pieces: Vec<_> = sound
            .iter()
            .map(|&(Extent { pack, layer, top, .. }, ref sealed)| Piece {
                pack,
                layer,
                top,
                sealed,
            })
            .collect();
        reclaimer.writer.commit(self, &pieces, 0, |catalog, number, copy| {
            catalog.relocate(&sound[number].0, copy);
        })?;
        reclaimer.to_copy = to_copy;
        Ok(())
    }
}
