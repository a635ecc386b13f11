//! Keeps the count of appends when the segments that record it are removed.
//!
//! Each batch in a segment carries its append's sequence number. Before a segment is removed, the
//! count is saved in the *name* of an empty file. That takes no blocks, so segments can be removed
//! even when the disk is full.

use std::io::ErrorKind;

use super::files::Files;
use super::names::{Directory, Kind, Name};
use crate::{Result, StoreError};

/// The saved count of appends. While it is 0 there is no file.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ProgressMark(pub u64);

impl ProgressMark {
    /// The name has the count twice, once inverted, so that a corrupt name is detected.
    fn path(self, files: &Files) -> String {
        Name { directory: Directory::TOP, number: self.0, tag: !self.0 }
            .path(files.owner, Kind::Progress)
    }

    pub fn from_name(name: Name) -> Option<ProgressMark> {
        (name.tag == !name.number).then_some(ProgressMark(name.number))
    }

    /// Durably saves the count `latest`, unless the saved count is at least `needed` already.
    pub fn reach(&mut self, files: &Files, needed: u64, latest: u64) -> Result<()> {
        if self.0 < needed {
            let mark = ProgressMark(latest);
            let path = mark.path(files);
            match files.disk.rename(&self.path(files), &path) {
                Err(error) if error.kind() == ErrorKind::NotFound => files.create_empty(&path)?,
                renamed => renamed.map_err(|error| StoreError::io(&path, error))?,
            }
            files.sync_names(Directory::TOP)?;
            *self = mark;
        }
        Ok(())
    }

    /// Makes the file again if it has gone missing.
    pub fn restore(&self, files: &Files) -> Result<()> {
        let path = self.path(files);
        let is_missing = |error: std::io::Error| error.kind() == ErrorKind::NotFound;
        if self.0 > 0 && files.disk.open(&path).is_err_and(is_missing) {
            files.create_empty(&path)?;
            files.sync_names(Directory::TOP)?;
        }
        Ok(())
    }
}
