//! A disk that counts what is asked of it.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use shardwright_env::{Disk, File, Space, Stamp};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    pub opens: u64,
    pub reads: u64,
    /// The names in all listings.
    pub names: u64,
    /// Removals and truncations.
    pub frees: u64,
    pub most_open: u64,
    open: u64,
}

#[derive(Clone)]
pub struct CountingDisk {
    disk: Arc<dyn Disk>,
    /// If this is false, syncs do nothing.
    syncs: bool,
    counts: Arc<Mutex<Counts>>,
}

struct CountingFile(Arc<dyn File>, CountingDisk);

impl CountingDisk {
    pub fn new(disk: Arc<dyn Disk>, syncs: bool) -> CountingDisk {
        CountingDisk { disk, syncs, counts: Arc::default() }
    }

    /// The counts since the last call.
    pub fn take_counts(&self) -> Counts {
        let counts = &mut *self.counts.lock();
        std::mem::replace(counts, Counts { open: counts.open, ..Counts::default() })
    }

    fn count(&self, file: Arc<dyn File>) -> Arc<dyn File> {
        let counts = &mut *self.counts.lock();
        counts.opens += 1;
        counts.open += 1;
        counts.most_open = counts.most_open.max(counts.open);
        Arc::new(CountingFile(file, self.clone()))
    }
}

impl Disk for CountingDisk {
    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.count(self.disk.create(path)?))
    }

    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.count(self.disk.open(path)?))
    }

    fn stamp(&self, path: &str) -> io::Result<Stamp> {
        self.disk.stamp(path)
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.counts.lock().frees += 1;
        self.disk.remove(path)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(from, to)
    }

    fn create_dir(&self, path: &str) -> io::Result<()> {
        self.disk.create_dir(path)
    }

    fn list(&self, path: &str) -> io::Result<Vec<String>> {
        self.disk.list(path).inspect(|names| self.counts.lock().names += names.len() as u64)
    }

    fn sync_dir(&self, path: &str) -> io::Result<()> {
        if self.syncs { self.disk.sync_dir(path) } else { Ok(()) }
    }

    fn space(&self) -> io::Result<Space> {
        self.disk.space()
    }
}

impl File for CountingFile {
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn read_at(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        self.1.counts.lock().reads += 1;
        self.0.read_at(offset, len)
    }

    fn write_at(&self, offset: u64, parts: &[&[u8]]) -> io::Result<()> {
        self.0.write_at(offset, parts)
    }

    fn truncate(&self, len: u64) -> io::Result<()> {
        self.1.counts.lock().frees += 1;
        self.0.truncate(len)
    }

    fn sync(&self) -> io::Result<()> {
        if self.1.syncs { self.0.sync() } else { Ok(()) }
    }

    fn drop_cache(&self) -> io::Result<()> {
        self.0.drop_cache()
    }
}

impl Drop for CountingFile {
    fn drop(&mut self) {
        self.1.counts.lock().open -= 1;
    }
}
