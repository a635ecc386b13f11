//! Files and directories that know which of their changes are durable, and so what a power cut
//! may leave of them.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use rand::Rng;

/// A file's identity, whatever its name.
pub type Inode = u64;

/// A file. Clones share their bytes until one of them changes.
#[derive(Clone, Default)]
pub struct Content {
    bytes: Arc<Vec<u8>>,
    synced_len: usize,
    /// How many names it has. A power cut among renames may leave it more than one.
    links: u64,
    /// Counts its writes, and the power cuts that may have undone some.
    pub changes: u64,
    /// A copy of the durable bytes, made only once an unsynced write has changed them.
    overwritten: Option<Arc<Vec<u8>>>,
    /// By offset, what the device has where a failed sync left it different from the cache. Linux
    /// marks such pages as clean, so no later sync writes them.
    unwritten: BTreeMap<usize, u8>,
}

impl Content {
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// The bytes, for a change that touches nothing outside `range`.
    pub fn change(&mut self, range: Range<usize>) -> &mut Vec<u8> {
        if range.start < self.synced_len && self.overwritten.is_none() {
            let mut durable = self.clone();
            durable.drop_cache();
            self.overwritten = Some(durable.bytes);
        }
        self.changes += 1;
        self.unwritten.retain(|offset, _| !range.contains(offset));
        Arc::make_mut(&mut self.bytes)
    }

    pub fn sync(&mut self) {
        self.synced_len = self.bytes.len();
        self.overwritten = None;
    }

    /// Writes what a power cut might, and keeps the rest in the cache as if it had been written.
    pub fn fail_sync(&mut self, rng: &mut impl Rng) {
        let mut device = self.clone();
        device.tear(rng);
        let stored = |offset| device.bytes.get(offset).copied().unwrap_or(0);
        let differing =
            (0..self.bytes.len()).filter(|&offset| stored(offset) != self.bytes[offset]);
        self.unwritten = differing.map(|offset| (offset, stored(offset))).collect();
        self.sync();
    }

    pub fn drop_cache(&mut self) {
        for (offset, stored) in std::mem::take(&mut self.unwritten) {
            Arc::make_mut(&mut self.bytes)[offset] = stored;
        }
    }

    /// Flips a bit on the medium, and in the cache too.
    pub fn flip(&mut self, offset: usize, bit: u8) {
        for bytes in [Some(&mut self.bytes), self.overwritten.as_mut()].into_iter().flatten() {
            if let Some(byte) = Arc::make_mut(bytes).get_mut(offset) {
                *byte ^= 1 << bit;
            }
        }
    }

    fn is_synced(&self) -> bool {
        self.overwritten.is_none() && self.synced_len == self.bytes.len()
    }

    fn drop_unsynced(&mut self) {
        self.drop_cache();
        self.changes += u64::from(!self.is_synced());
        if let Some(old) = self.overwritten.take() {
            self.bytes = old;
        }
        if self.bytes.len() > self.synced_len {
            self.bytes = Arc::new(self.bytes[..self.synced_len].to_vec());
        }
    }

    /// Keeps none of what is unsynced, or all, or a prefix, or a scattering with holes of zeros.
    pub fn tear(&mut self, rng: &mut impl Rng) {
        self.drop_cache();
        if self.is_synced() {
            return;
        }
        let new = self.bytes.clone();
        match rng.random_range(0..5) {
            0 => self.drop_unsynced(),
            1 => {}
            way => {
                let start = if self.overwritten.is_some() { 0 } else { self.synced_len };
                self.drop_unsynced();
                let bytes = Arc::make_mut(&mut self.bytes);
                let between = bytes.len().min(new.len())..=bytes.len().max(new.len());
                let len = if rng.random() { new.len() } else { rng.random_range(between) };
                bytes.resize(len, 0);
                let end = len.min(new.len());
                let grain = [7, 64, 512, 4096][rng.random_range(0..4)];
                let cut = rng.random_range(start..=end);
                for piece in (start / grain * grain..end).step_by(grain) {
                    if if way == 2 { piece < cut } else { rng.random() } {
                        let piece = piece..end.min(piece + grain);
                        bytes[piece.clone()].copy_from_slice(&new[piece]);
                    }
                }
            }
        }
        self.sync();
    }
}

/// What a name stands for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Target {
    File(Inode),
    Directory,
}

impl Target {
    fn inode(self) -> Option<Inode> {
        if let Target::File(inode) = self { Some(inode) } else { None }
    }
}

/// A change to a directory, which a power cut keeps or loses whole.
#[derive(Clone)]
pub struct Naming {
    pub remove: Option<String>,
    pub add: Option<(String, Target)>,
}

impl Naming {
    /// Returns the files that lose a name.
    fn apply(&self, names: &mut BTreeMap<String, Target>) -> [Option<Inode>; 2] {
        let removed = self.remove.as_ref().and_then(|name| names.remove(name));
        let replaced = self.add.clone().and_then(|(name, target)| names.insert(name, target));
        [removed, replaced].map(|target| target?.inode())
    }
}

#[derive(Clone, Default)]
pub struct Directory {
    pub names: BTreeMap<String, Target>,
    synced: BTreeMap<String, Target>,
    unsynced: Vec<Naming>,
    /// The files whose unlinking is not synced yet, so that a power cut may bring them back.
    unlinked: BTreeSet<Inode>,
}

impl Directory {
    pub fn sync(&mut self) {
        self.unsynced.drain(..).for_each(|naming| _ = naming.apply(&mut self.synced));
        self.unlinked.clear();
    }

    /// Makes the chosen changes durable, and undoes the rest.
    fn settle(&mut self, mut keep: impl FnMut() -> bool) {
        if !self.unsynced.is_empty() {
            self.unsynced.retain(|_| keep());
            self.sync();
            self.names = self.synced.clone();
        }
    }
}

/// Everything on a disk. It keeps running totals, so that no write or sync goes over all the files.
#[derive(Clone)]
pub struct Tree {
    pub directories: BTreeMap<String, Directory>,
    pub contents: BTreeMap<Inode, Content>,
    /// The total length of the files, counted once for each name.
    used_bytes: u64,
    /// The contents that have no name.
    unnamed: BTreeSet<Inode>,
}

impl Default for Tree {
    fn default() -> Tree {
        let directories = BTreeMap::from([(String::new(), Directory::default())]);
        Tree { directories, contents: BTreeMap::new(), used_bytes: 0, unnamed: BTreeSet::new() }
    }
}

/// A path's directory and its name there.
pub fn split(path: &str) -> (&str, &str) {
    path.rsplit_once('/').unwrap_or(("", path))
}

impl Tree {
    pub fn directory(&mut self, path: &str) -> io::Result<&mut Directory> {
        self.directories.get_mut(path).ok_or_else(|| ErrorKind::NotFound.into())
    }

    pub fn inode(&mut self, path: &str) -> io::Result<Inode> {
        let (directory, name) = split(path);
        match self.directory(directory)?.names.get(name) {
            Some(Target::File(inode)) => Ok(*inode),
            Some(Target::Directory) => Err(ErrorKind::IsADirectory.into()),
            None => Err(ErrorKind::NotFound.into()),
        }
    }

    /// Every file that has a name: its directory, its name and its inode.
    pub fn files(&self) -> impl Iterator<Item = (&str, &str, Inode)> {
        self.directories.iter().flat_map(|(path, directory)| {
            directory.names.iter().filter_map(move |(name, target)| match target {
                Target::File(inode) => Some((path.as_str(), name.as_str(), *inode)),
                Target::Directory => None,
            })
        })
    }

    pub fn used_bytes(&self) -> u64 {
        self.used_bytes
    }

    /// The total length of the files that are open and have no name.
    pub fn unnamed_bytes(&self, is_open: impl Fn(Inode) -> bool) -> u64 {
        let open = self.unnamed.iter().filter(|&&inode| is_open(inode));
        open.map(|inode| self.contents[inode].bytes.len() as u64).sum()
    }

    /// Changes a directory. A file that is new to the tree is empty.
    pub fn change(&mut self, path: &str, naming: Naming) -> io::Result<()> {
        let added = naming.add.as_ref().and_then(|(_, target)| target.inode());
        let directory = self.directory(path)?;
        let unlinked = naming.apply(&mut directory.names).into_iter().flatten();
        directory.unlinked.extend(unlinked.clone());
        directory.unsynced.push(naming);
        unlinked.for_each(|inode| self.edit(inode, |content| content.links -= 1));
        if let Some(inode) = added {
            self.contents.entry(inode).or_default();
            self.edit(inode, |content| content.links += 1);
        }
        Ok(())
    }

    /// Makes a change that may alter a file's length.
    pub fn edit(&mut self, inode: Inode, change: impl FnOnce(&mut Content)) {
        let content = self.contents.get_mut(&inode).expect("an open or named file has contents");
        self.used_bytes -= content.links * content.bytes.len() as u64;
        change(content);
        self.used_bytes += content.links * content.bytes.len() as u64;
        match content.links {
            0 => self.unnamed.insert(inode),
            _ => self.unnamed.remove(&inode),
        };
    }

    pub fn move_entry(&mut self, from: &str, to: &str) -> bool {
        let Some(&target) = self.directories[""].names.get(from) else { return false };
        let naming = Naming { remove: Some(from.into()), add: Some((to.into(), target)) };
        self.change("", naming).and_then(|()| self.directory("")).expect("the root").sync();
        let is_under = |path: &str, top: &str| path.split('/').next() == Some(top);
        self.directories.retain(|path, _| !is_under(path, to));
        let moved: Vec<_> =
            self.directories.extract_if(.., |path, _| is_under(path, from)).collect();
        for (path, directory) in moved {
            self.directories.insert(format!("{to}{}", &path[from.len()..]), directory);
        }
        self.recount();
        true
    }

    /// Syncs the directories that have lost a file, and the files that have become shorter.
    pub fn sync_freed_room(&mut self) {
        let directories = self.directories.values_mut();
        directories.filter(|it| !it.unlinked.is_empty()).for_each(Directory::sync);
        let contents = self.contents.values_mut();
        contents.filter(|it| it.bytes.len() < it.synced_len).for_each(Content::sync);
    }

    /// Simulates a power cut: each unsynced change is kept, lost or torn.
    pub fn tear(&mut self, rng: &mut impl Rng) {
        self.directories.values_mut().for_each(|directory| directory.settle(|| rng.random()));
        self.contents.values_mut().for_each(|content| content.tear(rng));
        self.recount();
        self.collect(|_| false);
    }

    /// Drops every unsynced change.
    pub fn drop_unsynced(&mut self) {
        self.directories.values_mut().for_each(|directory| directory.settle(|| false));
        self.contents.values_mut().for_each(Content::drop_unsynced);
        self.recount();
        self.collect(|_| false);
    }

    /// Frees what is not open and has no name, nor could have one after a power cut.
    pub fn collect(&mut self, is_open: impl Fn(Inode) -> bool) {
        let could_return = |inode| self.directories.values().any(|it| it.unlinked.contains(&inode));
        for inode in self.unnamed.extract_if(.., |&inode| !is_open(inode) && !could_return(inode)) {
            self.contents.remove(&inode);
        }
    }

    /// Works the totals out again, after whole directories have changed.
    fn recount(&mut self) {
        // A parent sorts before its children, so one pass drops a whole lost subtree.
        for path in self.directories.keys().skip(1).cloned().collect::<Vec<_>>() {
            let (parent, name) = split(&path);
            if !self.directories.get(parent).is_some_and(|parent| parent.names.contains_key(name)) {
                self.directories.remove(&path);
            }
        }
        self.contents.values_mut().for_each(|content| content.links = 0);
        (self.used_bytes, self.unnamed) = (0, self.contents.keys().copied().collect());
        for inode in self.files().map(|(_, _, inode)| inode).collect::<Vec<_>>() {
            self.edit(inode, |content| content.links += 1);
        }
    }
}
