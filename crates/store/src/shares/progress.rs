//! The count of appends must outlive the segments that record it.
//!
//! Each batch bears its append's number. Before a segment is removed, the count is saved in the
//! *name* of an empty file. That takes no blocks, so a full disk can still be emptied.

use std::io::{self, ErrorKind};

use super::DIR;
use super::files::Files;
use crate::{Result, StoreError};

/// The count that is saved. While it is 0 there is no file.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mark(pub u64);

impl Mark {
    /// The name has the count twice, once inverted, so that a rotten one is not believed.
    fn path(self) -> String {
        format!("{DIR}/{:016x}-{:016x}.progress", self.0, !self.0)
    }

    pub fn from_name(name: &str) -> Option<Mark> {
        let mark = Mark(u64::from_str_radix(name.get(..16)?, 16).ok()?);
        (mark.path() == format!("{DIR}/{name}")).then_some(mark)
    }

    /// Durably saves `latest`, unless `needed` is saved already.
    pub fn reach(&mut self, files: &Files, needed: u64, latest: u64) -> Result<()> {
        if self.0 < needed {
            let mark = Mark(latest);
            mark.create_if_missing(files, files.disk.rename(&self.path(), &mark.path()))?;
            files.sync_names()?;
            *self = mark;
        }
        Ok(())
    }

    /// Makes the file again if it has gone missing.
    pub fn restore(&self, files: &Files) -> Result<()> {
        if self.0 > 0 && self.create_if_missing(files, files.disk.open(&self.path()).map(drop))? {
            files.sync_names()?;
        }
        Ok(())
    }

    /// Tells whether `attempt` found no file, so that one had to be made.
    fn create_if_missing(self, files: &Files, attempt: io::Result<()>) -> Result<bool> {
        let path = self.path();
        match attempt {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                let file =
                    files.disk.create(&path).map_err(|error| StoreError::io(&path, error))?;
                file.sync().map(|()| true).map_err(|error| StoreError::sync(&path, error))
            }
            attempt => attempt.map(|()| false).map_err(|error| StoreError::io(&path, error)),
        }
    }
}
