//! The directory of segments, with the most recently read of them kept open.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::io::Errno;
use shardwright_core::ids::Owner;
use shardwright_host::Disk;

use super::DIR;
use super::names::{Kind, Name};
use super::segment::{Segment, SegmentId};
use crate::{Result, StoreError};

pub struct Files {
    pub disk: Arc<dyn Disk>,
    pub owner: Owner,
    /// The tag in the names of the segments that this run begins.
    run: u64,
    capacity: usize,
    names: Mutex<Names>,
    cache: Mutex<Cache>,
}

/// The names of the segments that the store knows of. A name is entered before its file is made,
/// and leaves after that is removed, so any other file has come from elsewhere.
#[derive(Default)]
struct Names {
    by_id: BTreeMap<SegmentId, Name>,
    all: BTreeSet<Name>,
    last_number: u64,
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
    pub fn new(disk: Arc<dyn Disk>, owner: Owner, run: u64, capacity: usize) -> Files {
        Files { disk, owner, run, capacity, names: Mutex::default(), cache: Mutex::default() }
    }

    /// Gives an id to a file that has been found.
    pub fn enter(&self, id: SegmentId, name: Name) {
        let mut names = self.names.lock();
        names.by_id.insert(id, name);
        names.all.insert(name);
        names.last_number = names.last_number.max(name.number);
    }

    pub fn is_known(&self, name: Name) -> bool {
        self.names.lock().all.contains(&name)
    }

    /// Every segment and its name.
    pub fn known(&self) -> Vec<(SegmentId, Name)> {
        self.names.lock().by_id.iter().map(|(&id, &name)| (id, name)).collect()
    }

    /// The path of a segment or of its marker, unless the segment has been removed.
    pub fn path(&self, id: SegmentId, kind: Kind) -> Option<String> {
        Some(self.name(id)?.path(self.owner, kind))
    }

    fn name(&self, id: SegmentId) -> Option<Name> {
        self.names.lock().by_id.get(&id).copied()
    }

    fn new_name(&self, id: SegmentId) -> Name {
        let mut names = self.names.lock();
        names.last_number = names.last_number.wrapping_add(1);
        let name = Name { number: names.last_number, tag: self.run };
        drop(names);
        self.enter(id, name);
        name
    }

    pub fn create(&self, id: SegmentId) -> Result<Segment> {
        let name = self.new_name(id);
        let path = name.path(self.owner, Kind::Segment);
        let created = self.disk.create(&path).inspect_err(|_| self.forget(id));
        let file = created.map_err(|error| StoreError::io(&path, error))?;
        Ok(Segment { id, owner: self.owner, name, file })
    }

    /// Makes a file whose name says everything. The caller syncs the names.
    pub fn create_empty(&self, path: &str) -> Result<()> {
        let file = self.disk.create(path).map_err(|error| StoreError::io(path, error))?;
        file.sync().map_err(|error| StoreError::sync(path, error))
    }

    /// Opens a segment by its name, which shows whether the name is still there.
    pub fn open(&self, id: SegmentId) -> io::Result<Segment> {
        let name = self.name(id).ok_or(ErrorKind::NotFound)?;
        let file = self.disk.open(&name.path(self.owner, Kind::Segment))?;
        Ok(Segment { id, owner: self.owner, name, file })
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
        let path = self.path(id, Kind::Segment).expect("a segment is removed once");
        self.unlink(&path)?;
        self.forget(id);
        Ok(())
    }

    /// Removes a file, unless it is missing.
    pub fn unlink(&self, path: &str) -> Result<()> {
        match self.disk.remove(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            outcome => outcome.map_err(|error| StoreError::io(path, error)),
        }
    }

    /// Gives a dead segment's file to a new one, unless the file cannot be opened.
    ///
    /// The new name is durable before a byte is written. Under the old one, the old footer would
    /// vouch for layers that are no longer there; under the new, no old frame is valid.
    pub fn reuse(&self, dead: SegmentId, id: SegmentId) -> Result<Option<Segment>> {
        let Ok(spare) = self.open(dead) else { return self.remove(dead).map(|()| None) };
        let segment = Segment { id, name: self.new_name(id), ..spare.clone() };
        let renamed = self.disk.rename(&spare.path(), &segment.path());
        self.forget(dead);
        match renamed.inspect_err(|_| self.forget(id)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            outcome => outcome.map_err(|error| StoreError::io(&spare.path(), error))?,
        }
        self.sync_names().map(|()| Some(segment))
    }

    fn forget(&self, id: SegmentId) {
        let mut names = self.names.lock();
        if let Some(name) = names.by_id.remove(&id) {
            names.all.remove(&name);
        }
        drop(names);
        self.evict(id);
    }

    /// Has the next read open the segment afresh.
    pub fn evict(&self, id: SegmentId) {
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
