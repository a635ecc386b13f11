//! The record, in the data directory, of the drives that a server has used.
//!
//! A configuration may be deployed that lacks one of them. The server does not use a drive that is not
//! listed, since its directory may be a copy of another server's. But it counts the drive as absent,
//! so that the values on it are not called `gone`.
//!
//! Each drive has a file, which is named after the id in its label and holds its path. So the server
//! and `drive remove` need no lock, and a drive that is mounted elsewhere keeps its record.
//!
//! A copy of a drive has its label, and may lie beneath its mount point. So a drive also has a number,
//! which is raised whenever it is opened: first on the drive, and then in a second file here. A drive
//! that has been replaced may lie there too, so its number here is raised beyond its own.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use shardwright_core::model::ids::Owner;
use shardwright_env::Disk;
use shardwright_store::note;

use super::config::Config;
use crate::files;

const PREFIX: &str = "used-drive-";
/// The note on a drive that holds its number.
const NUMBER: &str = "number";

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

    /// Outdates a drive that has been replaced or removed. A full data directory is no reason to refuse
    /// either, so this may do nothing.
    pub fn outdate(&self, id: u64) {
        // A crash may have left its own number one ahead of the record.
        let number = self.recorded_number(id).unwrap_or(0).saturating_add(2);
        _ = files::write_private(&self.number_file(id), &number.to_string());
    }

    /// Whether a later state of this drive has been used.
    pub fn is_outdated(&self, disk: &dyn Disk, owner: Owner, id: u64) -> bool {
        self.recorded_number(id) > Some(number_of(disk, owner))
    }

    /// Outdates every other copy of a drive.
    pub fn renew(&self, disk: &dyn Disk, owner: Owner, id: u64) -> Result<()> {
        let number = number_of(disk, owner).saturating_add(1);
        note::save(disk, owner, NUMBER, &number)?;
        files::write_private(&self.number_file(id), &number.to_string())
    }

    /// Makes an outdated copy the current one. Its number goes beyond all that the drive has had.
    pub fn accept(&self, disk: &dyn Disk, owner: Owner, id: u64) -> Result<()> {
        let recorded: u64 = files::read_text(&self.number_file(id))?.parse()?;
        Ok(note::save(disk, owner, NUMBER, &recorded.saturating_add(1))?)
    }

    fn recorded_number(&self, id: u64) -> Option<u64> {
        fs::read_to_string(self.number_file(id)).ok()?.parse().ok()
    }

    fn number_file(&self, id: u64) -> PathBuf {
        self.data_dir.join(format!("number-of-drive-{id:016x}"))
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

fn number_of(disk: &dyn Disk, owner: Owner) -> u64 {
    note::load(disk, owner, NUMBER).ok().flatten().unwrap_or(0)
}
