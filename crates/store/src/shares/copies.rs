//! The evidence that is needed before one copy of a share may be dropped because of another.
//!
//! The index says only that a layer was once durable. So the copy that is kept must be read from
//! the device first, and it must be of the server's own making: see [`origin`](super::origin).

use std::io::ErrorKind;

use shardwright_core::model::ids::PackId;
use shardwright_core::model::seal::Sealed;
use shardwright_erasure::Level;

use super::files::is_transient;
use super::names::{Directory, Kind, Name};
use super::origin::Origin;
use super::segment::LayerEntry;
use super::{ShareStore, names};
use crate::Result;

impl ShareStore {
    /// The most doubtful origin of a pack's layers here, whether held or quarantined. No I/O.
    pub fn origin(&self, pack: PackId) -> Origin {
        let index = self.index.lock();
        let entries = index.entries_of(pack).chain(index.quarantine.entries_of(pack));
        entries.map(|entry| self.files.origin(entry.segment)).max().unwrap_or_default()
    }

    /// Whether a layer of a pack is quarantined in a segment that has failed a read. No I/O.
    pub fn has_failed_layer(&self, pack: PackId) -> bool {
        let index = self.index.lock();
        let is_suspect =
            |entry: LayerEntry| index.space.account(entry.segment).is_some_and(|it| it.suspect);
        index.quarantine.entries_of(pack).any(is_suspect)
    }

    /// Whether both stores have layers of a pack in files of one name. Those may be one file, however
    /// it comes to be in both places. No I/O.
    pub fn may_share_file(&self, other: &ShareStore, pack: PackId) -> bool {
        let [ours, theirs] = [self, other].map(|store| {
            let index = store.index.lock();
            let entries = index.entries_of(pack).chain(index.quarantine.entries_of(pack));
            let names = entries.filter_map(|entry| store.files.name(entry.segment));
            names.map(|name| (name.number, name.tag)).collect::<Vec<_>>()
        });
        ours.iter().any(|name| theirs.contains(name))
    }

    /// Whether a held layer of a pack may be behind a link or a mount. Its file may then be the very
    /// one that another disk has, whatever its name says.
    pub fn may_be_linked(&self, pack: PackId) -> bool {
        let segments: Vec<_> = self.index.lock().entries_of(pack).map(|it| it.segment).collect();
        segments.into_iter().any(|id| self.files.may_be_link(id))
    }

    /// Reads a share from the device, through the names that a restart would use. Returns the level
    /// up to which it is intact and durable. A layer that fails is quarantined.
    pub fn verify(&self, pack: PackId) -> Result<Option<Level>> {
        self.unless_failed(|| Ok(self.read_from_device(pack)?.last().map(|(entry, _)| entry.top)))
    }

    /// Writes a share again, so that it is the server's own.
    pub fn make_own(&self, pack: PackId) -> Result<()> {
        let reclaimer = &mut *self.reclaimer.lock();
        self.unless_failed(|| self.relocate(reclaimer, Origin::Own, &self.read_from_device(pack)?))
    }

    /// The held entries of a pack with their bytes, up to the first that fails.
    pub(super) fn read_from_device(&self, pack: PackId) -> Result<Vec<(LayerEntry, Sealed)>> {
        let entries: Vec<_> = self.index.lock().entries_of(pack).collect();
        let mut sound = Vec::new();
        for entry in entries {
            let read = self.files.open(entry.segment).and_then(|segment| {
                segment.file.drop_cache()?;
                Ok((segment.read_entry(&entry)?, segment))
            });
            match read {
                Ok((sealed, segment)) if segment.sync_if_named()? => sound.push((entry, sealed)),
                Err(error) if !is_transient(&error) => {
                    self.set_aside(&entry, &error);
                    break;
                }
                _ => break,
            }
        }
        Ok(sound)
    }

    /// Gives a displaced version of a segment a name under which it is read. If its own is taken, it
    /// becomes a twin in another directory. A failure leaves it as it is.
    pub(super) fn take_up_displaced(&self, name: Name, path: &str) {
        let _reclaimer = self.reclaimer.lock();
        let disk = &self.files.disk;
        let path_in = |directory| Name { directory, ..name }.path(self.files.owner, Kind::Segment);
        let is_taken = |&directory: &Directory| disk.stamp(&path_in(directory)).is_ok();
        let mut directories = std::iter::once(name.directory).chain((0..).map(Directory));
        let free = directories.find(|it| !is_taken(it)).expect("few directories exist");
        let is_free = disk.stamp(&path_in(free)).is_err_and(|it| it.kind() == ErrorKind::NotFound);
        if is_free && disk.create_dir(&free.path()).is_ok() && self.files.sync_path(free).is_ok() {
            _ = disk.rename(path, &path_in(free));
        }
    }

    /// Why the disk may still have something that is needed, if it may. It looks at every file, and
    /// not only at the index. Call it once every share has been moved away.
    pub fn why_not_vacated(&self) -> Result<Option<String>> {
        // This comes first, since a stray file may be given a segment's name at any moment.
        let stray = names::find_stray(&*self.files.disk, self.files.owner, "");
        let listed = names::list_all(&*self.files.disk, self.files.owner, |_| false)?;
        if let Some(path) = stray {
            listed.displaced.iter().for_each(|(name, path)| self.take_up_displaced(*name, path));
            return Ok(Some(format!("{path} may hold shares, but has no segment's name or place")));
        }
        for name in listed.named(Kind::Segment) {
            let is_read = self.files.id(name).is_some_and(|id| self.is_wholly_read(id));
            if !is_read {
                let path = name.path(self.files.owner, Kind::Segment);
                return Ok(Some(format!(
                    "{path} has not been read to its end, and may hold shares"
                )));
            }
        }
        let is_empty = self.packs_from(PackId::FIRST, 1).is_empty();
        Ok((!is_empty || !self.packs_set_aside().is_empty())
            .then(|| "it has shares that cannot be read, and have not been repaired".into()))
    }
}
