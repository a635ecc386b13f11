//! A disk that is read as usual, but on which nothing changes until it is thawed.
//!
//! It passes for a full one, on which a share store opens and serves reads. Even a full disk removes
//! files, so removals are put off.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use shardwright_env::{Disk, File, Space, Stamp};

/// A frozen view of another disk.
pub struct FrozenDisk {
    disk: Arc<dyn Disk>,
    gate: Gate,
    removals: Mutex<BTreeSet<String>>,
}

struct FrozenFile {
    file: Arc<dyn File>,
    gate: Gate,
}

#[derive(Clone, Default)]
struct Gate {
    is_open: Arc<AtomicBool>,
}

impl Gate {
    fn pass(&self) -> io::Result<()> {
        self.is_open.load(Ordering::Acquire).then_some(()).ok_or(ErrorKind::StorageFull.into())
    }
}

impl FrozenDisk {
    /// Freezes a disk, for those who use it through this.
    pub fn new(disk: Arc<dyn Disk>) -> Arc<FrozenDisk> {
        Arc::new(FrozenDisk { disk, gate: Gate::default(), removals: Mutex::default() })
    }

    /// Carries out the removals, and from then on lets every call through.
    pub fn thaw(&self) -> io::Result<()> {
        let mut removals = self.removals.lock();
        while let Some(path) = removals.pop_first() {
            match self.disk.remove(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                removed => removed?,
            }
            self.disk.sync_dir(path.rsplit_once('/').map_or("", |(dir, _)| dir))?;
        }
        self.gate.is_open.store(true, Ordering::Release);
        Ok(())
    }
}

impl Disk for FrozenDisk {
    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.gate.pass().and_then(|()| self.disk.create(path))
    }

    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let (file, gate) = (self.disk.open(path)?, self.gate.clone());
        Ok(if gate.pass().is_ok() { file } else { Arc::new(FrozenFile { file, gate }) })
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        let mut removals = self.removals.lock();
        if self.gate.pass().is_err() {
            removals.insert(path.into());
            return Ok(());
        }
        drop(removals);
        self.disk.remove(path)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.gate.pass().and_then(|()| self.disk.rename(from, to))
    }

    fn create_dir(&self, path: &str) -> io::Result<()> {
        // A share store cannot open without its directory, and an empty one changes no file.
        self.disk.create_dir(path)
    }

    fn stamp(&self, path: &str) -> io::Result<Stamp> {
        self.disk.stamp(path)
    }

    fn birth(&self, path: &str) -> io::Result<Option<u64>> {
        self.disk.birth(path)
    }

    fn is_link(&self, path: &str) -> io::Result<bool> {
        self.disk.is_link(path)
    }

    fn list(&self, path: &str) -> io::Result<Vec<String>> {
        self.disk.list(path)
    }

    fn sync_dir(&self, path: &str) -> io::Result<()> {
        self.disk.sync_dir(path)
    }

    fn space(&self) -> io::Result<Space> {
        self.disk.space()
    }

    fn takes_direct_writes(&self) -> bool {
        self.disk.takes_direct_writes()
    }

    fn claim_dir(&self, path: &str) -> io::Result<()> {
        self.disk.claim_dir(path)
    }

    fn guard_names(&self) {
        self.disk.guard_names();
    }

    fn save_unsaved_files(&self) {
        self.disk.save_unsaved_files();
    }

    fn has_unsaved_files(&self) -> bool {
        self.disk.has_unsaved_files()
    }
}

impl File for FrozenFile {
    fn write_at(&self, offset: u64, parts: &[&[u8]]) -> io::Result<()> {
        self.gate.pass().and_then(|()| self.file.write_at(offset, parts))
    }

    fn truncate(&self, len: u64) -> io::Result<()> {
        match self.gate.pass() {
            // That undoes a write which has failed.
            Err(_) if self.size()? == len => Ok(()),
            passed => passed.and_then(|()| self.file.truncate(len)),
        }
    }

    fn size(&self) -> io::Result<u64> {
        self.file.size()
    }

    fn read_at(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        self.file.read_at(offset, len)
    }

    fn read_cached(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        self.file.read_cached(offset, len)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }

    fn has_other_names(&self) -> bool {
        self.file.has_other_names()
    }

    fn has_lost(&self, offset: u64, bytes: &[u8]) -> bool {
        self.file.has_lost(offset, bytes)
    }

    fn drop_cache(&self) -> io::Result<()> {
        self.file.drop_cache()
    }
}
