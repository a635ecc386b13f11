//! The directories of segments, with the most recently read segments kept open.
//!
//! New segments go to one directory until it is full, and then to the first that is at most half
//! full. So directories are used again as they empty, and their number follows the most segments
//! that the store has ever had, not the number that it has written.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::io::Errno;
use shardwright_core::dense::DenseMap;
use shardwright_core::model::ids::Owner;
use shardwright_env::{Disk, Stamp};

use super::names::{Directory, Kind, Name};
use super::origin::{Origin, Tags};
use super::segment::{Segment, SegmentId};
use super::space::Spare;
use super::{DIR, ShareOptions};
use crate::{Result, StoreError};

pub struct Files {
    pub disk: Arc<dyn Disk>,
    pub owner: Owner,
    pub tags: Tags,
    options: ShareOptions,
    /// The directory in which new segments are created. Its entry in `shares/` has been synced.
    filling: Mutex<Option<Directory>>,
    names: Mutex<Names>,
    cache: Mutex<Cache>,
}

/// The names of the segments that the store knows of. A name is added before its file is created,
/// and dropped after the file is removed. So a file that is not listed here was put there by
/// somebody else.
#[derive(Default)]
struct Names {
    by_id: DenseMap<SegmentId, Name>,
    by_name: DenseMap<Name, SegmentId>,
    counts: BTreeMap<Directory, usize>,
    last_number: u64,
}

/// An LRU cache of open segments. Closing a removed file frees its blocks, which is I/O, so evicted
/// segments are dropped after the lock is released.
#[derive(Default)]
struct Cache {
    /// Each open segment, with the value that `uses` had when it was last used.
    segments: BTreeMap<SegmentId, (u64, Segment)>,
    uses: u64,
    removals: u64,
}

/// Whether an error means that this process is out of descriptors or memory. Such an error says
/// nothing about the stored bytes.
pub fn is_transient(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
}

impl Files {
    pub fn new(disk: Arc<dyn Disk>, owner: Owner, run: u64, options: ShareOptions) -> Files {
        let (filling, names, cache) = Default::default();
        Files {
            disk,
            owner,
            tags: Tags::new(options.drive_id, run),
            options,
            filling,
            names,
            cache,
        }
    }

    /// Records the name of a segment.
    pub fn enter(&self, id: SegmentId, name: Name) {
        let mut names = self.names.lock();
        names.by_id.insert(id, name);
        names.by_name.insert(name, id);
        *names.counts.entry(name.directory).or_default() += 1;
        names.last_number = names.last_number.max(name.number);
    }

    pub fn id(&self, name: Name) -> Option<SegmentId> {
        self.names.lock().by_name.get(name)
    }

    /// The segments that have this one's name in other directories, so that somebody has copied it.
    pub fn twins(&self, name: Name) -> Vec<SegmentId> {
        let others = self.directories().into_iter().filter(|&other| other != name.directory);
        others.filter_map(|directory| self.id(Name { directory, ..name })).collect()
    }

    pub fn origin(&self, id: SegmentId) -> Origin {
        self.name(id).map_or(Origin::Own, |name| self.tags.origin(name.tag))
    }

    /// The segments of one directory, oldest first.
    pub fn known_in(&self, directory: Directory) -> Vec<(Name, SegmentId)> {
        let names = self.names.lock();
        let onward = names.by_name.range(directory.first_name()..);
        onward.take_while(|(name, _)| name.directory == directory).collect()
    }

    /// The directories that have had segments, in order.
    pub fn directories(&self) -> Vec<Directory> {
        self.names.lock().counts.keys().copied().collect()
    }

    /// The highest number in the name of any segment so far.
    pub fn last_number(&self) -> u64 {
        self.names.lock().last_number
    }

    /// The path of a segment or of its `.suspect` marker, unless the segment has been removed.
    pub fn path(&self, id: SegmentId, kind: Kind) -> Option<String> {
        Some(self.name(id)?.path(self.owner, kind))
    }

    pub fn name(&self, id: SegmentId) -> Option<Name> {
        self.names.lock().by_id.get(id)
    }

    fn new_name(&self, id: SegmentId, directory: Directory, origin: Origin) -> Name {
        let mut names = self.names.lock();
        names.last_number = names.last_number.wrapping_add(1);
        let name = Name { directory, number: names.last_number, tag: self.tags.of(origin) };
        drop(names);
        self.enter(id, name);
        name
    }

    fn directory_with_room(&self) -> Result<Directory> {
        let filling = &mut *self.filling.lock();
        let limit = self.options.directory_segments;
        let count = |directory| self.names.lock().counts.get(&directory).copied().unwrap_or(0);
        let is_link = |directory| self.lies_elsewhere(directory).unwrap_or(false);
        if let Some(directory) = filling.filter(|&it| count(it) < limit && !is_link(it)) {
            return Ok(directory);
        }
        let roomy = (0..).map(Directory).find(|&it| count(it) <= limit / 2 && !is_link(it));
        let directory = roomy.expect("some directory is empty");
        if directory != Directory::TOP {
            let path = directory.path();
            self.disk.create_dir(&path).map_err(|error| StoreError::io(&path, error))?;
            self.sync_names(Directory::TOP)?;
        }
        Ok(*filling.insert(directory))
    }

    pub fn create(&self, id: SegmentId, origin: Origin) -> Result<Segment> {
        let name = self.new_name(id, self.directory_with_room()?, origin);
        let path = name.path(self.owner, Kind::Segment);
        let created = self.disk.create(&path).inspect_err(|_| self.forget(id));
        let file = created.map_err(|error| StoreError::io(&path, error))?;
        Ok(Segment { id, owner: self.owner, name, file })
    }

    /// Creates an empty file, whose name carries the information. The caller syncs the directory.
    pub fn create_empty(&self, path: &str) -> Result<()> {
        let file = self.disk.create(path).map_err(|error| StoreError::io(path, error))?;
        file.sync().map_err(|error| StoreError::sync(path, error))
    }

    /// Opens a segment by its name, bypassing the cache, so this fails if the file has gone
    /// missing.
    pub fn open(&self, id: SegmentId) -> io::Result<Segment> {
        let name = self.name(id).ok_or(ErrorKind::NotFound)?;
        let file = self.disk.open(&name.path(self.owner, Kind::Segment))?;
        Ok(Segment { id, owner: self.owner, name, file })
    }

    pub fn stamp(&self, id: SegmentId) -> io::Result<Stamp> {
        self.disk.stamp(&self.path(id, Kind::Segment).ok_or(ErrorKind::NotFound)?)
    }

    /// Whether a segment's name may lead, by a link or a mount, to a file that another store reads
    /// and removes.
    pub fn may_be_link(&self, id: SegmentId) -> bool {
        self.name(id).is_some_and(|name| {
            self.disk.is_link(&name.path(self.owner, Kind::Segment)).unwrap_or(true)
                || self.lies_elsewhere(name.directory).unwrap_or(true)
        })
    }

    /// Whether a numbered directory is a link or a mount point. No label vouches for what that leads
    /// to, so nothing new is put there.
    fn lies_elsewhere(&self, directory: Directory) -> io::Result<bool> {
        Ok(directory != Directory::TOP && self.disk.is_link(&directory.path())?)
    }

    /// Reserves `shares/`, so that no other store works on the same files. If one of these
    /// directories in it is a link into another `shares/`, that is reserved too.
    ///
    /// A drive's label is beside `shares/`, and vouches only for what lies on the drive. So there it
    /// fails if any of them is a link or a mount point. A lock would not do: the drive that it leads to
    /// gives that up when it is retired, and may then be destroyed.
    pub fn claim(&self, directories: &[Directory]) -> io::Result<()> {
        let is_drive = self.options.drive_id.is_some();
        let mut claims = vec![DIR.to_owned()];
        for directory in is_drive.then_some(&Directory::TOP).into_iter().chain(directories) {
            let path = directory.path();
            if !self.disk.is_link(&path)? {
                continue;
            }
            if is_drive {
                let why = "may be another disk's, reached by another path; move its files onto \
                           this drive, and remove the link or the mount";
                return Err(io::Error::new(ErrorKind::ResourceBusy, format!("{path} {why}")));
            }
            if self.disk.stamp(&format!("{path}/../../{DIR}")).is_ok() {
                claims.push(format!("{path}/.."));
            }
        }
        claims.iter().try_for_each(|path| self.disk.claim_dir(path))
    }

    /// A segment, if it is open already. This does no I/O.
    pub fn cached(&self, id: SegmentId) -> Option<Segment> {
        let cache = &mut *self.cache.lock();
        let (used, segment) = cache.segments.get_mut(&id)?;
        cache.uses += 1;
        *used = cache.uses;
        Some(segment.clone())
    }

    /// Opens a segment through the cache.
    pub fn get(&self, id: SegmentId) -> io::Result<Segment> {
        if let Some(segment) = self.cached(id) {
            return Ok(segment);
        }
        let removals = self.cache.lock().removals;
        let segment = self.open(id)?;
        let mut cache = self.cache.lock();
        // If a segment was removed meanwhile it may be this one, and caching it would keep its
        // blocks allocated.
        let evicted =
            (cache.removals == removals).then(|| cache.insert(&segment, self.options.open_files));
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

    /// Removes a spare. If another file has taken its name, that is left for `recheck` to find.
    pub fn remove_spare(&self, spare: Spare) -> Result<()> {
        if self.stamp(spare.id).is_ok_and(|stamp| stamp.size == spare.size) {
            return self.remove(spare.id);
        }
        self.forget(spare.id);
        Ok(())
    }

    /// Removes a file, unless it is missing.
    pub fn unlink(&self, path: &str) -> Result<()> {
        match self.disk.remove(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            outcome => outcome.map_err(|error| StoreError::io(path, error)),
        }
    }

    /// Renames a dead segment's file so that a new segment can overwrite it. Returns `None` if the
    /// file cannot be opened, is no longer the one that died, or has another name besides.
    ///
    /// The rename is synced before any byte is written. If a crash brought the old name back, the
    /// old footer would list layers that had been overwritten. Under the new name no old frame
    /// passes its checksum.
    pub fn reuse(&self, dead: Spare, id: SegmentId, origin: Origin) -> Result<Option<Segment>> {
        let is_free = |it: &Segment| {
            let is_shared = it.file.has_other_names() || self.may_be_link(dead.id);
            it.file.size().is_ok_and(|size| size == dead.size) && !is_shared
        };
        let Some(spare) = self.open(dead.id).ok().filter(is_free) else {
            return self.remove_spare(dead).map(|()| None);
        };
        let segment =
            Segment { id, name: self.new_name(id, spare.name.directory, origin), ..spare.clone() };
        let renamed = self.disk.rename(&spare.path(), &segment.path());
        self.forget(dead.id);
        match renamed.inspect_err(|_| self.forget(id)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            outcome => outcome.map_err(|error| StoreError::io(&spare.path(), error))?,
        }
        self.sync_names(segment.name.directory).map(|()| Some(segment))
    }

    fn forget(&self, id: SegmentId) {
        let mut names = self.names.lock();
        if let Some(name) = names.by_id.remove(id) {
            names.by_name.remove(name);
            names.counts.entry(name.directory).and_modify(|count| *count -= 1);
        }
        drop(names);
        self.evict(id);
    }

    /// Drops a segment from the cache, so that the next read opens it again.
    pub fn evict(&self, id: SegmentId) {
        let mut cache = self.cache.lock();
        cache.removals += 1;
        let evicted = cache.segments.remove(&id);
        drop(cache);
        drop(evicted);
    }

    pub fn sync_names(&self, directory: Directory) -> Result<()> {
        let path = directory.path();
        self.disk.sync_dir(&path).map_err(|error| StoreError::sync(&path, error))
    }

    /// Syncs a directory and its parent, for a file that an operator has put there.
    pub fn sync_path(&self, directory: Directory) -> Result<()> {
        self.sync_names(directory)?;
        if directory == Directory::TOP { Ok(()) } else { self.sync_names(Directory::TOP) }
    }
}

impl Cache {
    /// Returns the segment that was replaced or evicted, for the caller to drop outside the lock.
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
