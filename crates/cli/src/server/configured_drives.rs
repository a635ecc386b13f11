//! The drives that a running server's configuration file lists.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::SystemTime;
use std::{fs, io};

use shardwright_env::Disk;
use shardwright_node::Drives;
use shardwright_store::OsDisk;

use super::config::Config;
use super::data_dir::OpenDisks;

pub(super) struct ConfiguredDrives {
    file: PathBuf,
    reading: Mutex<Reading>,
    disks: Arc<OpenDisks>,
}

/// What was last read. None of it comes from a drive, so it can be read while one hangs.
struct Reading {
    paths: Vec<String>,
    /// `drive add` changes this even if the list stays the same.
    modified: Option<SystemTime>,
    mounts: String,
}

impl Reading {
    fn new(file: &Path, config: &Config) -> Reading {
        Reading {
            paths: config.drives.iter().map(|path| path.to_string_lossy().into()).collect(),
            modified: file.metadata().and_then(|stat| stat.modified()).ok(),
            mounts: match config.drives.is_empty() {
                true => String::new(),
                false => fs::read_to_string("/proc/self/mountinfo").unwrap_or_default(),
            },
        }
    }
}

impl ConfiguredDrives {
    pub fn new(file: &Path, config: &Config, disks: &Arc<OpenDisks>) -> ConfiguredDrives {
        let reading = Mutex::new(Reading::new(file, config));
        ConfiguredDrives { file: file.into(), reading, disks: disks.clone() }
    }

    fn reading(&self) -> MutexGuard<'_, Reading> {
        self.reading.lock().expect("nothing panics with the lock")
    }
}

impl Drives for ConfiguredDrives {
    fn paths(&self) -> Vec<String> {
        self.reading().paths.clone()
    }

    /// A file that cannot be read may be half edited, so the last list stands.
    fn reload(&self) {
        if let Ok(config) = Config::load(&self.file) {
            let reading = Reading::new(&self.file, &config);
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
        self.disks.add(&disk);
        Ok(disk)
    }
}
