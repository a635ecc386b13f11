//! The drives that a running server's configuration file lists.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::SystemTime;
use std::{fs, io};

use anyhow::Result;
use shardwright_core::model::ids::Owner;
use shardwright_env::Disk;
use shardwright_node::Drives;
use shardwright_store::{OsDisk, drive};

use super::config::Config;
use super::data_dir::OpenDisks;
use super::used_drives::UsedDrives;

const DISPLACED: &str = "a retired drive is in the place of the one that was in use: mount that, or \
                         run `shardwright drive remove` if it is dead";

pub(super) struct ConfiguredDrives {
    file: PathBuf,
    reading: Mutex<Reading>,
    disks: Arc<OpenDisks>,
    owner: Owner,
    used: UsedDrives,
}

/// What was last read. None of it comes from a drive, so it can be read while one hangs.
struct Reading {
    paths: Vec<String>,
    omitted: Vec<String>,
    /// `drive add` changes this even if the list stays the same.
    modified: Option<SystemTime>,
    mounts: String,
}

impl Reading {
    fn new(file: &Path, config: &Config, used: &UsedDrives) -> Reading {
        let omitted = used.paths().into_iter().filter(|path| !config.drives.contains(path));
        Reading {
            paths: config.drives.iter().map(|path| path.to_string_lossy().into()).collect(),
            omitted: omitted.map(|path| path.to_string_lossy().into()).collect(),
            modified: file.metadata().and_then(|stat| stat.modified()).ok(),
            mounts: match config.drives.is_empty() {
                true => String::new(),
                false => fs::read_to_string("/proc/self/mountinfo").unwrap_or_default(),
            },
        }
    }
}

impl ConfiguredDrives {
    pub fn new(file: &Path, config: &Config, disks: &Arc<OpenDisks>) -> Result<ConfiguredDrives> {
        let (owner, used) = (config.identity()?.owner(), UsedDrives::of(config));
        let reading = Mutex::new(Reading::new(file, config, &used));
        Ok(ConfiguredDrives { file: file.into(), reading, disks: disks.clone(), owner, used })
    }

    /// Brings the record of used drives up to date with what is at a path.
    fn record(&self, path: &str, disk: &dyn Disk) -> Result<()> {
        // `drive remove` changes the list and then the record, so this looks in the other order.
        let is_listed =
            || Config::load(&self.file).is_ok_and(|it| it.drives.contains(&path.into()));
        match drive::read_label(disk, self.owner)? {
            Some(label) if label.is_retired => self.used.forget_drive(label.id),
            Some(label) if !self.used.has(label.id, path) && is_listed() => {
                self.used.remember(label.id, path)
            }
            _ => Ok(()),
        }
    }

    fn reading(&self) -> MutexGuard<'_, Reading> {
        self.reading.lock().expect("nothing panics with the lock")
    }
}

impl Drives for ConfiguredDrives {
    fn paths(&self) -> Vec<String> {
        self.reading().paths.clone()
    }

    fn omitted(&self) -> Vec<String> {
        self.reading().omitted.clone()
    }

    /// A file that cannot be read may be half edited, so the last list stands.
    fn reload(&self) {
        if let Ok(config) = Config::load(&self.file) {
            let reading = Reading::new(&self.file, &config, &self.used);
            *self.reading() = reading;
        }
    }

    fn revision(&self, path: &str) -> u64 {
        let (reading, mut hasher) = (self.reading(), DefaultHasher::new());
        reading.modified.hash(&mut hasher);
        // The fifth field of a line is the mount point.
        let is_above = |mount: &&str| {
            mount.split(' ').nth(4).is_some_and(|at| Path::new(path).starts_with(at))
        };
        reading.mounts.lines().filter(is_above).for_each(|mount| mount.hash(&mut hasher));
        hasher.finish()
    }

    fn open(&self, path: &str) -> io::Result<Arc<dyn Disk>> {
        let disk: Arc<dyn Disk> = Arc::new(OsDisk::open_drive(Path::new(path))?);
        // If the path were called retired, the drive that belongs there would be destroyed.
        if let Ok(Some(label)) = drive::read_label(&*disk, self.owner)
            && label.is_retired
            && self.used.last_at(Path::new(path)).is_some_and(|id| id != label.id)
        {
            return Err(io::Error::other(DISPLACED));
        }
        self.disks.add(&disk);
        // A full data directory is no reason to do without the drive.
        if let Err(error) = self.record(path, &*disk) {
            tracing::debug!(path, "a drive cannot be recorded as used: {error:#}");
        }
        Ok(disk)
    }
}
