//! The directory of segments, with the most recently read of them kept open.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::io::Errno;
use shardwright_core::ids::Owner;
use shardwright_host::Disk;

use super::DIR;
use super::segment::{Segment, SegmentId};
use crate::{Result, StoreError};

pub struct Files {
    pub disk: Arc<dyn Disk>,
    owner: Owner,
    capacity: usize,
    cache: Mutex<Cache>,
}

/// Closing a removed file frees its blocks, which is I/O: entries are dropped outside the lock.
#[derive(Default)]
struct Cache {
    /// Each with the count of uses at its latest.
    segments: BTreeMap<SegmentId, (u64, Segment)>,
    uses: u64,
    removals: u64,
}

/// Whether an error speaks of this process's resources, and not of what is stored.
pub fn is_transient(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
}

impl Files {
    pub fn new(disk: Arc<dyn Disk>, owner: Owner, capacity: usize) -> Files {
        Files { disk, owner, capacity, cache: Mutex::default() }
    }

    pub fn create(&self, id: SegmentId) -> Result<Segment> {
        let path = id.path();
        let file = self.disk.create(&path).map_err(|error| StoreError::io(&path, error))?;
        Ok(Segment { id, owner: self.owner, file })
    }

    /// Opens a segment by its name, which shows whether the name is still there.
    pub fn open(&self, id: SegmentId) -> io::Result<Segment> {
        Ok(Segment { id, owner: self.owner, file: self.disk.open(&id.path())? })
    }

    /// A segment, if it is open already. In memory.
    pub fn cached(&self, id: SegmentId) -> Option<Segment> {
        let cache = &mut *self.cache.lock();
        let (used, segment) = cache.segments.get_mut(&id)?;
        cache.uses += 1;
        *used = cache.uses;
        Some(segment.clone())
    }

    /// A segment, which is then kept open for a while.
    pub fn get(&self, id: SegmentId) -> io::Result<Segment> {
        if let Some(segment) = self.cached(id) {
            return Ok(segment);
        }
        let removals = self.cache.lock().removals;
        let segment = self.open(id)?;
        let mut cache = self.cache.lock();
        // If it was removed meanwhile, keeping it open would keep its blocks.
        let evicted = (cache.removals == removals).then(|| cache.insert(&segment, self.capacity));
        drop(cache);
        drop(evicted);
        Ok(segment)
    }

    pub fn remove(&self, id: SegmentId) -> Result<()> {
        match self.disk.remove(&id.path()) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            outcome => outcome.map_err(|error| StoreError::io(&id.path(), error))?,
        }
        self.evict(id);
        Ok(())
    }

    /// Gives a dead segment's file to a new one, unless the file has gone missing.
    ///
    /// The new name is durable before a byte is written. Under the old one, the old footer would
    /// vouch for layers that are no longer there; under the new, no old frame is valid.
    pub fn reuse(&self, dead: SegmentId, id: SegmentId) -> Result<Option<Segment>> {
        let renamed = self.disk.rename(&dead.path(), &id.path());
        self.evict(dead);
        match renamed {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            outcome => outcome.map_err(|error| StoreError::io(&id.path(), error))?,
        }
        self.sync_names()?;
        self.open(id).map(Some).map_err(|error| StoreError::io(&id.path(), error))
    }

    fn evict(&self, id: SegmentId) {
        let mut cache = self.cache.lock();
        cache.removals += 1;
        let evicted = cache.segments.remove(&id);
        drop(cache);
        drop(evicted);
    }

    pub fn sync_names(&self) -> Result<()> {
        self.disk.sync_dir(DIR).map_err(|error| StoreError::sync(DIR, error))
    }
}

impl Cache {
    /// Returns the entry that had to make way.
    fn insert(&mut self, segment: &Segment, capacity: usize) -> Option<(u64, Segment)> {
        self.uses += 1;
        let replaced = self.segments.insert(segment.id, (self.uses, segment.clone()));
        if self.segments.len() <= capacity {
            return replaced;
        }
        let (&stalest, _) = self.segments.iter().min_by_key(|(_, (used, _))| used)?;
        self.segments.remove(&stalest)
    }
}
