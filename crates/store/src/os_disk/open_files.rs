//! Keeping each open file under its name.
//!
//! A restart finds files by name, while a running server writes through descriptors. A tool such as
//! rsync copies a file and renames the copy over it, after which the two lead to different files. So
//! the name is checked after every sync, before every open and close, and at each [`OpenFiles::guard`].
//! If it has been lost, [`rescue`](super::rescue) gives it back the bytes that only the descriptor has.
//!
//! All handles on one path share a descriptor, so they move to the rescued file together.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs;
use std::io::{self, ErrorKind};
use std::ops::{Deref, Range};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::{Condvar, Mutex, RwLock};
use rustix::io::Errno;
use shardwright_env::Displaced;

use super::direct::Direct;
use super::rescue::{self, Claim};

/// A copy that began before a file's last write may be renamed over it after it has been closed. So
/// this many of the files that were written last stay open.
const LINGERING_FILES: usize = 8;

/// A device and an inode.
pub type FileId = (u64, u64);

pub fn id_of(stat: &fs::Metadata) -> FileId {
    (stat.dev(), stat.ino())
}

/// Whether an error is a want of room, descriptors or memory.
fn may_pass(error: &io::Error) -> bool {
    let passing = [Errno::NOSPC, Errno::DQUOT, Errno::MFILE, Errno::NFILE, Errno::NOMEM];
    Errno::from_io_error(error).is_some_and(|errno| passing.contains(&errno))
}

/// The open files of one data directory.
#[derive(Default)]
pub struct OpenFiles {
    root: PathBuf,
    /// For a drive, what `root` must still lead to.
    pinned: Option<FileId>,
    /// This lock is never held across I/O.
    table: Mutex<Table>,
    released: Condvar,
}

#[derive(Default)]
struct Table {
    by_path: BTreeMap<String, Weak<OpenFile>>,
    /// The paths at which a call is under way.
    reserved: BTreeSet<String>,
    lingering: VecDeque<Arc<OpenFile>>,
    /// The files that were replaced and are not yet rescued, with their paths. Each stays open until
    /// its bytes have been saved.
    stranded: Vec<(Arc<OpenFile>, String)>,
}

/// A file's descriptor, and its second one while it is being written directly.
pub struct Descriptor {
    file: fs::File,
    pub direct: Option<Direct>,
}

impl From<fs::File> for Descriptor {
    fn from(file: fs::File) -> Descriptor {
        Descriptor { file, direct: None }
    }
}

impl Deref for Descriptor {
    type Target = fs::File;

    fn deref(&self) -> &fs::File {
        &self.file
    }
}

pub struct OpenFile {
    pub descriptor: RwLock<Descriptor>,
    /// How many handles have written to it, and may again.
    pub writers: AtomicUsize,
    pub last_write: Mutex<Range<u64>>,
    state: Mutex<State>,
}

#[derive(Clone)]
struct State {
    /// This is `None` once the file has been removed, or has given way to another.
    path: Option<String>,
    id: FileId,
    /// This process gave it its name, so no other file of that name can be newer.
    is_named_here: bool,
    /// It has given way to a file that somebody else put at its path.
    is_displaced: bool,
    /// It has no name left, and its bytes have been copied out.
    is_saved: bool,
    /// It has no name left, and has given its blocks to a full disk.
    is_in_memory: bool,
}

/// While this lives, no other call of this process changes or checks what the paths lead to.
struct Reservation<'a>(&'a OpenFiles, &'a [&'a str]);

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        let mut table = self.0.table.lock();
        self.1.iter().for_each(|&path| _ = table.reserved.remove(path));
        self.0.released.notify_all();
    }
}

impl OpenFiles {
    pub fn new(root: &Path, pinned: Option<FileId>) -> OpenFiles {
        OpenFiles { root: root.into(), pinned, ..OpenFiles::default() }
    }

    pub fn locate(&self, path: &str) -> io::Result<PathBuf> {
        let found = || fs::metadata(&self.root).ok().map(|stat| id_of(&stat));
        if self.pinned.is_some() && found() != self.pinned {
            return Err(io::Error::other("the drive is no longer at its path"));
        }
        Ok(self.root.join(path))
    }

    pub fn open(&self, path: &str, creates: bool) -> io::Result<Arc<OpenFile>> {
        let paths = [path];
        let _reserved = self.reserve(&paths);
        let known = self.find(path);
        // If this fails, the file at the path is another, and the caller finds out what it holds.
        known.iter().filter(|_| !creates).for_each(|file| _ = self.restore_name(file, path));
        let mut options = fs::OpenOptions::new();
        options.read(true).write(true).create(creates).truncate(creates);
        let descriptor = options.open(self.locate(path)?)?;
        let id = id_of(&descriptor.metadata()?);
        let is_same = |file: &&Arc<OpenFile>| !creates && file.state.lock().id == id;
        if let Some(same) = known.as_ref().filter(is_same) {
            return Ok(same.clone());
        }
        let file = Arc::new(OpenFile {
            descriptor: RwLock::new(descriptor.into()),
            writers: AtomicUsize::new(0),
            last_write: Mutex::default(),
            state: Mutex::new(State {
                path: Some(path.into()),
                id,
                is_named_here: creates,
                is_displaced: false,
                is_saved: false,
                is_in_memory: false,
            }),
        });
        // A file that has been moved away keeps its entry while it is written, since it may come back.
        if creates || known.as_ref().is_none_or(|it| it.writers.load(Ordering::Relaxed) == 0) {
            known.iter().for_each(|known| known.state.lock().is_displaced = !creates);
            drop(self.disown(path));
            self.table.lock().by_path.insert(path.into(), Arc::downgrade(&file));
        }
        Ok(file)
    }

    pub fn stat(&self, path: &str) -> io::Result<fs::Metadata> {
        self.find(path).iter().for_each(|file| _ = self.check(file));
        fs::metadata(self.locate(path)?)
    }

    pub fn remove(&self, path: &str) -> io::Result<()> {
        let paths = [path];
        let _reserved = self.reserve(&paths);
        let located = self.locate(path)?;
        drop(self.disown(path));
        fs::remove_file(located)
    }

    pub fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let paths = [from, to];
        let _reserved = self.reserve(&paths);
        fs::rename(self.locate(from)?, self.locate(to)?)?;
        if from == to {
            return Ok(());
        }
        drop(self.disown(to));
        let moved = self.table.lock().by_path.remove(from).and_then(|file| file.upgrade());
        if let Some(file) = moved {
            let mut state = file.state.lock();
            (state.path, state.is_named_here) = (Some(to.into()), true);
            drop(state);
            self.table.lock().by_path.insert(to.into(), Arc::downgrade(&file));
        }
        // If it was a directory, the names in it now belong to whatever takes its place.
        let inside = format!("{from}/")..format!("{from}0");
        let inside: Vec<_> =
            self.table.lock().by_path.range(inside).map(|it| it.0.clone()).collect();
        inside.iter().for_each(|path| drop(self.disown(path)));
        Ok(())
    }

    /// Makes sure that a file's name leads to its bytes. It fails with [`Displaced`] if that cannot
    /// be done. A file that this process has removed passes.
    pub fn check(&self, file: &Arc<OpenFile>) -> io::Result<()> {
        loop {
            let State { path, is_displaced, .. } = file.state.lock().clone();
            let Some(path) = path else {
                return if is_displaced { Err(io::Error::other(Displaced)) } else { Ok(()) };
            };
            let paths = [path.as_str()];
            let _reserved = self.reserve(&paths);
            if file.state.lock().path.as_ref() == Some(&path) {
                return self.restore_name(file, &path);
            }
        }
    }

    /// Checks every open file.
    pub fn guard(&self) {
        let mut files = Vec::new();
        self.table
            .lock()
            .by_path
            .retain(|_, file| file.upgrade().map(|it| files.push(it)).is_some());
        for file in files {
            if self.check(&file).is_err() {
                // A file that is gone must not keep its blocks, nor its file system mounted.
                self.table.lock().lingering.retain(|other| !Arc::ptr_eq(other, &file));
            }
        }
        let stranded = self.table.lock().stranded.clone();
        for (file, path) in stranded {
            if self.check(&file).is_err() {
                if self.save(&file, &path).is_err_and(|it| may_pass(&it)) {
                    continue;
                }
                // Room may have been made since it was last refused its name.
                _ = self.check(&file);
            }
            self.unstrand(&file);
        }
    }

    pub fn has_stranded(&self) -> bool {
        !self.table.lock().stranded.is_empty()
    }

    /// Copies a file that has no name left, once.
    fn save(&self, file: &OpenFile, path: &str) -> io::Result<()> {
        if !file.state.lock().is_saved {
            let located = self.locate(path)?;
            let save = |ours: &fs::File| rescue::save_removed(ours, &located);
            let is_saved = self.making_room(file, &mut file.descriptor.write(), save)?;
            file.state.lock().is_saved = is_saved;
        }
        Ok(())
    }

    /// Makes a copy of a file. If the disk is full, it tries again with the file's own blocks. Those may
    /// not be enough, so only one file at a time is left waiting in memory.
    fn making_room<T>(
        &self,
        file: &OpenFile,
        descriptor: &mut Descriptor,
        copy: impl Fn(&fs::File) -> io::Result<T>,
    ) -> io::Result<T> {
        let outcome = copy(descriptor);
        let is_full = |error: &io::Error| {
            matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
        };
        let is_in_memory = |file: &OpenFile| file.state.lock().is_in_memory;
        if !outcome.as_ref().is_err_and(is_full)
            || is_in_memory(file)
            || self.table.lock().stranded.iter().any(|(other, _)| is_in_memory(other))
        {
            return outcome;
        }
        let Ok(in_memory) = rescue::into_memory(descriptor) else { return outcome };
        // The next file may get the inode that is about to be freed.
        let id = id_of(&in_memory.metadata()?);
        let mut state = file.state.lock();
        (state.id, state.is_in_memory) = (id, true);
        drop(state);
        *descriptor = in_memory.into();
        copy(descriptor)
    }

    fn strand(&self, file: &Arc<OpenFile>, path: &str) {
        let stranded = &mut self.table.lock().stranded;
        if !stranded.iter().any(|(other, _)| Arc::ptr_eq(other, file)) {
            stranded.push((file.clone(), path.into()));
        }
    }

    fn unstrand(&self, file: &Arc<OpenFile>) {
        self.table.lock().stranded.retain(|(other, _)| !Arc::ptr_eq(other, file));
    }

    /// Checks a file whose handle is being dropped, if that may close it.
    pub fn close(&self, file: &Arc<OpenFile>, has_written: bool) {
        let is_last = Arc::strong_count(file) == 1;
        let is_named = (has_written || is_last) && self.check(file).is_ok();
        file.writers.fetch_sub(has_written.into(), Ordering::Relaxed);
        let mut table = self.table.lock();
        let Some(path) = file.state.lock().path.clone() else { return };
        if is_named && has_written {
            table.lingering.retain(|other| !Arc::ptr_eq(other, file));
            table.lingering.push_back(file.clone());
            let is_over = table.lingering.len() > LINGERING_FILES;
            let oldest = table.lingering.pop_front_if(|_| is_over);
            drop(table);
            oldest.iter().for_each(|oldest| self.close(oldest, false));
        } else if Arc::strong_count(file) == 1
            && table.by_path.get(&path).is_some_and(|it| it.as_ptr() == Arc::as_ptr(file))
        {
            table.by_path.remove(&path);
        }
    }

    /// The work of [`OpenFiles::check`], for a path that is reserved.
    fn restore_name(&self, file: &Arc<OpenFile>, path: &str) -> io::Result<()> {
        let State { id, is_named_here, .. } = *file.state.lock();
        let located = self.locate(path)?;
        match fs::metadata(&located) {
            Ok(stat) if id_of(&stat) == id => return Ok(()),
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            Err(_) => {
                if file.writers.load(Ordering::Relaxed) > 0 && self.save(file, path).is_err() {
                    self.strand(file, path);
                }
                return Err(io::Error::other(Displaced));
            }
            Ok(_) => {}
        }
        self.strand(file, path);
        let mut descriptor = file.descriptor.write();
        let claim = match file.writers.load(Ordering::Relaxed) {
            1.. => Claim::Writing,
            0 if is_named_here => Claim::Wrote(file.last_write.lock().clone()),
            0 => Claim::Reading,
        };
        let rescue = |ours: &fs::File| rescue::rescue(ours, &located, claim.clone(), is_named_here);
        let rescued = self.making_room(file, &mut descriptor, rescue).inspect_err(|error| {
            tracing::debug!(path, %error, "an open file that has lost its name cannot be copied");
        });
        let Ok(Some(named)) = rescued else { return Err(io::Error::other(Displaced)) };
        let id = id_of(&named.metadata()?);
        let mut state = file.state.lock();
        (state.id, state.is_in_memory) = (id, false);
        drop(state);
        *descriptor = named.into();
        self.unstrand(file);
        Ok(())
    }

    fn reserve<'a>(&'a self, paths: &'a [&'a str]) -> Reservation<'a> {
        let mut table = self.table.lock();
        while paths.iter().any(|&path| table.reserved.contains(path)) {
            self.released.wait(&mut table);
        }
        table.reserved.extend(paths.iter().map(|&path| path.to_owned()));
        Reservation(self, paths)
    }

    fn find(&self, path: &str) -> Option<Arc<OpenFile>> {
        self.table.lock().by_path.get(path)?.upgrade()
    }

    /// Stops guarding the file at a path. The caller drops it, since closing it may free its blocks.
    fn disown(&self, path: &str) -> Option<Arc<OpenFile>> {
        let mut table = self.table.lock();
        let file = table.by_path.remove(path)?.upgrade()?;
        file.state.lock().path = None;
        table.lingering.retain(|other| !Arc::ptr_eq(other, &file));
        Some(file)
    }
}
