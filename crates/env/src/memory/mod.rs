//! A disk in memory that crashes, fills up, fails syncs and reads, and rots, as a test and its seed decide.
//!
//! An *operation* is a call that changes something: `create`, `remove`, `rename`, `create_dir`,
//! `sync_dir`, `write_at`, `truncate` or `sync`. To try a crash at every point of some work, run it
//! with [`MemoryDisk::die_after`] 0, 1, 2… operations, then [`MemoryDisk::crash`], then recover.

mod tree;

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use self::tree::{Content, Inode, Naming, Target, Tree, split};
use crate::{Disk, File, Space, Stamp};

const UNLIMITED_BYTES: u64 = 1 << 40;

/// A handle on a disk in memory. Clones are handles on the same disk. A handle from
/// [`MemoryDisk::for_process`] also records the count of restarts, and fails after the next one.
#[derive(Clone)]
pub struct MemoryDisk(Arc<Mutex<State>>, Option<u64>);

/// A disk's contents at one moment, synced or not. It shares its bytes with the disk.
#[derive(Clone, Default)]
pub struct DiskImage(Tree);

/// Calls that fail although nothing is wrong with what is stored.
#[derive(Clone, Copy, Debug)]
pub struct ReadFault {
    /// The fault affects the files whose paths start with this.
    pub under: &'static str,
    /// The chance that opening one fails, as it would with the wrong permissions.
    pub open_chance: f64,
    /// The chance that a read fails.
    pub read_chance: f64,
}

struct State {
    tree: Tree,
    rng: SmallRng,
    /// Counts restarts. Files opened before the last one no longer work.
    life: u64,
    open_handles: BTreeMap<Inode, usize>,
    next_inode: Inode,
    operations: u64,
    /// The disk dies in the operation that begins when `operations` has this value.
    dies_at: Option<u64>,
    dead: bool,
    syncs_before_failure: Option<u64>,
    /// The disk dies in the next sync of a file whose path starts with this.
    fatal_sync: Option<&'static str>,
    capacity_bytes: u64,
    read_fault: Option<ReadFault>,
    /// The bytes that can never be read.
    bad_sectors: Vec<(Inode, u64)>,
    /// The space that other programs use on the file system.
    other_bytes: u64,
    /// What is added to an inode to give the birth of its file, if births are recorded.
    first_birth: Option<u64>,
}

impl State {
    fn alive(&self) -> io::Result<()> {
        if self.dead { Err(io::Error::other("the disk has died")) } else { Ok(()) }
    }

    fn operate(&mut self) -> io::Result<()> {
        self.dead |= self.dies_at == Some(self.operations);
        self.alive()?;
        self.operations += 1;
        Ok(())
    }

    fn try_sync(&mut self) -> io::Result<()> {
        let left = self.syncs_before_failure;
        self.syncs_before_failure = left.and_then(|left| left.checked_sub(1));
        if left == Some(0) { Err(io::Error::other("fsync failed")) } else { Ok(()) }
    }

    /// Whether the read fault fails this call. `chance` picks the probability that applies.
    fn strikes(&mut self, path: &str, chance: fn(ReadFault) -> f64) -> bool {
        let fault = self.read_fault.filter(|fault| path.starts_with(fault.under));
        fault.is_some_and(|fault| self.rng.random_bool(chance(fault)))
    }

    /// Changes a directory durably, behind the process's back.
    fn tamper(&mut self, directory: &str, naming: Naming) {
        let changed = self.tree.change(directory, naming);
        changed.and_then(|()| self.tree.directory(directory)).expect("a directory").sync();
    }

    fn free_bytes(&self) -> u64 {
        let taken_bytes = self.tree.used_bytes() + self.unnamed_bytes() + self.other_bytes;
        self.capacity_bytes.saturating_sub(taken_bytes)
    }

    fn is_overfull(&self) -> bool {
        self.tree.used_bytes() + self.other_bytes > self.capacity_bytes
    }

    /// The space of files that are unlinked but still open. It is counted only if the disk has a
    /// capacity.
    fn unnamed_bytes(&self) -> u64 {
        if self.capacity_bytes == UNLIMITED_BYTES {
            return 0;
        }
        self.tree.unnamed_bytes(|inode| self.open_handles.contains_key(&inode))
    }

    fn restart(&mut self) {
        self.life += 1;
        self.open_handles.clear();
        self.fatal_sync = None;
        (self.dies_at, self.dead, self.syncs_before_failure) = (None, false, None);
    }

    fn content(&mut self, inode: Inode) -> &mut Content {
        self.tree.contents.get_mut(&inode).expect("an open or named file has contents")
    }
}

impl MemoryDisk {
    /// An empty disk. The seed decides what crashes leave.
    pub fn new(seed: u64) -> MemoryDisk {
        MemoryDisk(
            Arc::new(Mutex::new(State {
                tree: Tree::default(),
                rng: SmallRng::seed_from_u64(seed),
                life: 0,
                open_handles: BTreeMap::new(),
                next_inode: 0,
                operations: 0,
                dies_at: None,
                dead: false,
                syncs_before_failure: None,
                fatal_sync: None,
                capacity_bytes: UNLIMITED_BYTES,
                read_fault: None,
                bad_sectors: Vec::new(),
                other_bytes: 0,
                first_birth: None,
            })),
            None,
        )
    }

    /// This disk, as the code under test takes it.
    pub fn shared(&self) -> Arc<dyn Disk> {
        Arc::new(self.clone())
    }

    /// This disk, for a process that starts now. The handle fails after the next restart, so that
    /// the destructors of a dead process cannot change anything.
    pub fn for_process(&self) -> MemoryDisk {
        MemoryDisk(self.0.clone(), Some(self.0.lock().life))
    }

    /// Cuts the power and restarts: whatever is unsynced is kept, lost or torn.
    ///
    /// A file system makes the freeing of blocks durable before it uses them again. So removed
    /// bytes do not come back if their space has been reused, which would leave the disk more than
    /// full.
    pub fn crash(&self) {
        let state = &mut *self.0.lock();
        let is_limited = state.capacity_bytes != UNLIMITED_BYTES && !state.is_overfull();
        let before = is_limited.then(|| state.tree.clone());
        state.tree.tear(&mut state.rng);
        if let Some(before) = before.filter(|_| state.is_overfull()) {
            state.tree = before;
            state.tree.sync_freed_room();
            state.tree.tear(&mut state.rng);
        }
        state.restart();
    }

    /// Kills the process and restarts: whatever is unsynced is still there, and still unsynced.
    pub fn kill(&self) {
        self.0.lock().restart();
    }

    /// Lets this many more operations succeed. The next fails, like every call after it, until
    /// [`crash`](Self::crash) or [`kill`](Self::kill). A write that dies may leave a prefix.
    pub fn die_after(&self, operations: u64) {
        let mut state = self.0.lock();
        state.dies_at = Some(state.operations + operations);
    }

    /// Whether it has died, and not been restarted.
    pub fn is_dead(&self) -> bool {
        self.0.lock().dead
    }

    /// How many operations there have been.
    pub fn operations(&self) -> u64 {
        self.0.lock().operations
    }

    /// Lets this many more syncs, of files or directories, succeed, and fails the next one only.
    /// What a file's failed sync should have made durable is kept, lost or torn, but reads go on
    /// showing all of it until the power fails or [`File::drop_cache`] is called.
    pub fn fail_sync_after(&self, syncs: u64) {
        self.0.lock().syncs_before_failure = Some(syncs);
    }

    /// Fails the next sync of a file whose path starts with `under`, and dies there, so that the
    /// process can do nothing about the error. `None` calls that off.
    pub fn die_in_failed_sync(&self, under: Option<&'static str>) {
        self.0.lock().fatal_sync = under;
    }

    /// Limits the total length of its files. Writes beyond it fail with `StorageFull`.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.0.lock().capacity_bytes = bytes.unwrap_or(UNLIMITED_BYTES);
    }

    /// Sets how much of the disk's capacity other programs use.
    pub fn set_other_bytes(&self, bytes: u64) {
        self.0.lock().other_bytes = bytes;
    }

    /// How much of the disk's capacity other programs use.
    pub fn other_bytes(&self) -> u64 {
        self.0.lock().other_bytes
    }

    /// The total length of its files.
    pub fn used_bytes(&self) -> u64 {
        self.0.lock().tree.used_bytes()
    }

    /// Every file's path and length.
    pub fn files(&self) -> Vec<(String, u64)> {
        let tree = &self.0.lock().tree;
        let describe = |(directory, name, inode): (&str, &str, Inode)| {
            let path =
                if directory.is_empty() { name.into() } else { format!("{directory}/{name}") };
            (path, tree.contents[&inode].bytes().len() as u64)
        };
        tree.files().map(describe).collect()
    }

    /// Flips one bit, 0 to 7, of the byte at `offset`. Panics if there is no such file.
    pub fn flip_bit(&self, path: &str, offset: u64, bit: u8) {
        let mut state = self.0.lock();
        let inode = state.tree.inode(path).expect("a file to damage");
        state.content(inode).flip(offset as usize, bit);
    }

    /// Removes a file durably, behind the process's back. Panics if there is no such file.
    pub fn lose_file(&self, path: &str) {
        let mut state = self.0.lock();
        state.tree.inode(path).expect("a file to lose");
        let (directory, name) = split(path);
        state.tamper(directory, Naming { remove: Some(name.into()), add: None });
    }

    /// Renames a file durably, behind the process's back. Panics if there is no such file.
    pub fn move_file(&self, from: &str, to: &str) {
        let mut state = self.0.lock();
        let inode = state.tree.inode(from).expect("a file to move");
        let (directory, old) = split(from);
        let add = Some((split(to).1.into(), Target::File(inode)));
        state.tamper(directory, Naming { remove: Some(old.into()), add });
    }

    /// Creates a file durably, behind the process's back. Panics if there is no directory for it.
    pub fn plant_file(&self, path: &str, bytes: &[u8]) {
        let mut state = self.0.lock();
        let inode = state.next_inode;
        let mut content = Content::default();
        content.change(0..bytes.len()).extend(bytes);
        content.sync();
        state.next_inode += 1;
        state.tree.contents.insert(inode, content);
        let (directory, name) = split(path);
        let add = Some((name.into(), Target::File(inode)));
        state.tamper(directory, Naming { remove: None, add });
    }

    /// A file's bytes, whatever faults the disk has, if there is such a file.
    pub fn contents(&self, path: &str) -> Option<Vec<u8>> {
        let mut state = self.0.lock();
        let inode = state.tree.inode(path).ok()?;
        Some(state.content(inode).bytes().to_vec())
    }

    /// Makes opens and reads fail, even after restarts, until this is called with `None`.
    pub fn set_read_fault(&self, fault: Option<ReadFault>) {
        self.0.lock().read_fault = fault;
    }

    /// Makes every read of the byte at `offset` fail, for as long as the file exists. A copy of the
    /// disk can read it. Panics if there is no such file.
    pub fn break_sector(&self, path: &str, offset: u64) {
        let mut state = self.0.lock();
        let inode = state.tree.inode(path).expect("a file to damage");
        state.bad_sectors.push((inode, offset));
    }

    /// Durably renames a file or directory at the top level, behind the process's back, in place of
    /// any that has the new name. Open files stay open. Returns `false` if there is nothing to move.
    pub fn move_entry(&self, from: &str, to: &str) -> bool {
        self.0.lock().tree.move_entry(from, to)
    }

    /// Has it record when files were created, or not. With another time than before, every file
    /// looks as if it had been copied.
    pub fn date_files_from(&self, first_birth: Option<u64>) {
        self.0.lock().first_birth = first_birth;
    }

    /// Its contents now.
    pub fn image(&self) -> DiskImage {
        DiskImage(self.0.lock().tree.clone())
    }

    /// Restarts with the contents of an image. The default image is an empty disk.
    pub fn restore(&self, image: &DiskImage) {
        let mut state = self.0.lock();
        state.tree = image.0.clone();
        state.bad_sectors.clear();
        let unused = state.tree.contents.keys().next_back().map_or(0, |inode| inode + 1);
        state.next_inode = state.next_inode.max(unused);
        state.restart();
    }

    /// Another disk, with all that is on this one.
    pub fn copy(&self) -> MemoryDisk {
        let copy = MemoryDisk::new(0);
        copy.restore(&self.image());
        copy
    }

    /// Another disk, with only what has been synced on this one.
    pub fn durable_copy(&self) -> MemoryDisk {
        let copy = self.copy();
        copy.0.lock().tree.drop_unsynced();
        copy
    }

    fn handle(&self, state: &mut State, path: &str, inode: Inode) -> Arc<dyn File> {
        *state.open_handles.entry(inode).or_default() += 1;
        Arc::new(MemoryFile { disk: self.clone(), path: path.into(), inode, life: state.life })
    }

    fn operate(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.observe()?;
        state.operate().map(|()| state)
    }

    fn observe(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = self.0.lock();
        if self.1.is_some_and(|life| life != state.life) {
            return Err(io::Error::other("the process has ended"));
        }
        state.alive().map(|()| state)
    }
}

impl Disk for MemoryDisk {
    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let mut state = self.operate()?;
        let (directory, name) = split(path);
        let inode = state.next_inode;
        let add = Some((name.into(), Target::File(inode)));
        state.tree.change(directory, Naming { remove: None, add })?;
        state.next_inode += 1;
        Ok(self.handle(&mut state, path, inode))
    }

    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let mut state = self.observe()?;
        let inode = state.tree.inode(path)?;
        if state.strikes(path, |fault| fault.open_chance) {
            return Err(ErrorKind::PermissionDenied.into());
        }
        Ok(self.handle(&mut state, path, inode))
    }

    fn birth(&self, path: &str) -> io::Result<Option<u64>> {
        let mut state = self.0.lock();
        let Some(first) = state.first_birth else { return Ok(None) };
        Ok(Some(first + if path.is_empty() { 0 } else { state.tree.inode(path)? }))
    }

    fn stamp(&self, path: &str) -> io::Result<Stamp> {
        let mut state = self.observe()?;
        let inode = state.tree.inode(path)?;
        if state.strikes(path, |fault| fault.open_chance) {
            return Err(ErrorKind::PermissionDenied.into());
        }
        let content = state.content(inode);
        Ok(Stamp { size: content.bytes().len() as u64, change: inode << 32 | content.changes })
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        let tree = &mut self.operate()?.tree;
        tree.inode(path)?;
        let (directory, name) = split(path);
        tree.change(directory, Naming { remove: Some(name.into()), add: None })
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let tree = &mut self.operate()?.tree;
        let ((directory, old), (to_directory, new)) = (split(from), split(to));
        assert_eq!(directory, to_directory, "a rename stays within its directory");
        // A directory at the top is renamed durably at once, which is one of the things that a
        // real file system may do.
        if directory.is_empty() && tree.directories.contains_key(from) {
            tree.move_entry(from, to);
            return Ok(());
        }
        let add = Some((new.into(), Target::File(tree.inode(from)?)));
        tree.change(directory, Naming { remove: Some(old.into()), add })
    }

    fn create_dir(&self, path: &str) -> io::Result<()> {
        let tree = &mut self.operate()?.tree;
        if !tree.directories.contains_key(path) {
            let (parent, name) = split(path);
            let add = Some((name.into(), Target::Directory));
            tree.change(parent, Naming { remove: None, add })?;
            tree.directories.insert(path.into(), Default::default());
        }
        Ok(())
    }

    fn list(&self, path: &str) -> io::Result<Vec<String>> {
        Ok(self.observe()?.tree.directory(path)?.names.keys().cloned().collect())
    }

    fn sync_dir(&self, path: &str) -> io::Result<()> {
        let state = &mut *self.operate()?;
        state.try_sync()?;
        state.tree.directory(path)?.sync();
        state.tree.collect(|inode| state.open_handles.contains_key(&inode));
        Ok(())
    }

    fn space(&self) -> io::Result<Space> {
        let state = self.observe()?;
        Ok(Space { total_bytes: state.capacity_bytes, free_bytes: state.free_bytes() })
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    /// The path by which it was opened.
    path: String,
    inode: Inode,
    life: u64,
}

impl MemoryFile {
    fn state(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = self.disk.observe()?;
        if state.life == self.life { Ok(state) } else { Err(io::Error::other("a stale handle")) }
    }
}

impl Drop for MemoryFile {
    fn drop(&mut self) {
        let mut state = self.disk.0.lock();
        if state.life == self.life {
            let handles = state.open_handles.remove(&self.inode).unwrap_or(1) - 1;
            state.open_handles.extend((handles > 0).then_some((self.inode, handles)));
        }
    }
}

impl File for MemoryFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.state()?.content(self.inode).bytes().len() as u64)
    }

    fn read_at(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        let mut state = self.state()?;
        let is_read = |&(inode, at): &(Inode, u64)| {
            inode == self.inode && (offset..offset + len as u64).contains(&at)
        };
        if state.bad_sectors.iter().any(is_read)
            || state.strikes(&self.path, |fault| fault.read_chance)
        {
            return Err(io::Error::other("the read failed"));
        }
        let rest = state.content(self.inode).bytes().get(offset as usize..);
        Ok(rest.and_then(|rest| rest.get(..len)).ok_or(ErrorKind::UnexpectedEof)?.to_vec())
    }

    fn write_at(&self, offset: u64, parts: &[&[u8]]) -> io::Result<()> {
        let mut state = self.state()?;
        let mut data = parts.concat();
        let mut result = state.operate();
        if result.is_err() {
            data.truncate(state.rng.random_range(0..=data.len()));
        }
        if state.capacity_bytes != UNLIMITED_BYTES {
            let limit = state.content(self.inode).bytes().len() as u64 + state.free_bytes();
            if offset + data.len() as u64 > limit {
                data.truncate(limit.saturating_sub(offset) as usize);
                result = result.and(Err(ErrorKind::StorageFull.into()));
            }
        }
        if !data.is_empty() {
            let range = offset as usize..offset as usize + data.len();
            state.tree.edit(self.inode, |content| {
                let bytes = content.change(range.clone());
                bytes.resize(bytes.len().max(range.end), 0);
                bytes[range].copy_from_slice(&data);
            });
        }
        result
    }

    fn truncate(&self, len: u64) -> io::Result<()> {
        let mut state = self.state()?;
        state.operate()?;
        let len = len as usize;
        state.tree.edit(self.inode, |content| content.change(len..usize::MAX).resize(len, 0));
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let state = &mut *self.state()?;
        state.operate()?;
        state.dead = state.fatal_sync.is_some_and(|under| self.path.starts_with(under));
        let result = state.alive().and_then(|()| state.try_sync());
        let content = state.tree.contents.get_mut(&self.inode).expect("an open file has contents");
        match result {
            Ok(()) => content.sync(),
            Err(_) => content.fail_sync(&mut state.rng),
        }
        result
    }

    fn drop_cache(&self) -> io::Result<()> {
        self.state()?.content(self.inode).drop_cache();
        Ok(())
    }
}

#[cfg(test)]
mod tests;
