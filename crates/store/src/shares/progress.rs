//! The count of appends must outlive the segments that record it.
//!
//! Each batch bears its append's number. Before a segment is removed, the count is saved in the
//! *name* of an empty file. That takes no blocks, so a full disk can still be emptied.

use std::io::ErrorKind;

use super::files::Files;
use super::names::{Directory, Kind, Name};
use crate::{Result, StoreError};

/// The count that is saved. While it is 0 there is no file.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mark(pub u64);

impl Mark {
    /// The name has the count twice, once inverted, so that a rotten one is not believed.
    fn path(self, files: &Files) -> String {
        Name { directory: Directory::TOP, number: self.0, tag: !self.0 }
            .path(files.owner, Kind::Progress)
    }

    pub fn from_name(name: Name) -> Option<Mark> {
        (name.tag == !name.number).then_some(Mark(name.number))
    }

    /// Durably saves `latest`, unless `needed` is saved already.
    pub fn reach(&mut self, files: &Files, needed: u64, latest: u64) -> Result<()> {
        if self.0 < needed {
            let mark = Mark(latest);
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
