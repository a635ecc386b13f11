//! The record, in the data directory, of the drives that a server has used.
//!
//! A configuration may be deployed that lacks one of them. The server does not use a drive that is not
//! listed, since its directory may be a copy of another server's. But it counts the drive as absent,
//! so that the values on it are not called `gone`.
//!
//! Each drive has a file, which is named after the id in its label and holds its path. So the server
//! and `drive remove` need no lock, and a drive that is mounted elsewhere keeps its record.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;

use super::config::Config;
use crate::files;

const PREFIX: &str = "used-drive-";

pub(super) struct UsedDrives {
    data_dir: PathBuf,
}

impl UsedDrives {
    pub fn of(config: &Config) -> UsedDrives {
        UsedDrives { data_dir: config.data_dir.clone() }
    }

    pub fn paths(&self) -> Vec<PathBuf> {
        self.records().into_iter().map(|(_, path)| path).collect()
    }

    pub fn has(&self, id: u64, path: &str) -> bool {
        fs::read_to_string(self.file(id)).is_ok_and(|recorded| recorded == path)
    }

    /// Records a drive, in place of any other that was at its path.
    pub fn remember(&self, id: u64, path: &str) -> Result<()> {
        self.forget(Path::new(path))?;
        files::write_private(&self.file(id), path)
    }

    pub fn forget(&self, path: &Path) -> Result<()> {
        let mut records = self.records().into_iter().filter(|(_, recorded)| recorded == path);
        records.try_for_each(|(file, _)| files::remove(&file))
    }

    pub fn forget_drive(&self, id: u64) -> Result<()> {
        files::remove(&self.file(id))
    }

    /// The id of the drive that was last used at a path.
    pub fn last_at(&self, path: &Path) -> Option<u64> {
        let (file, _) = self.records().into_iter().find(|(_, recorded)| recorded == path)?;
        u64::from_str_radix(file.file_name()?.to_str()?.strip_prefix(PREFIX)?, 16).ok()
    }

    fn file(&self, id: u64) -> PathBuf {
        self.data_dir.join(format!("{PREFIX}{id:016x}"))
    }

    /// Each file, with the path that it holds.
    fn records(&self) -> Vec<(PathBuf, PathBuf)> {
        let entries = fs::read_dir(&self.data_dir).into_iter().flatten().flatten();
        entries
            .filter(|entry| entry.file_name().to_string_lossy().starts_with(PREFIX))
            .filter_map(|it| Some((it.path(), fs::read_to_string(it.path()).ok()?.into())))
            .collect()
    }
}
