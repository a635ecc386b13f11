//! The files in the index's directory: their names, whose they are, and their removal.
//!
//! ```text
//! index/manifest             which tables make up the index
//! index/0000000012.table     a table, which begins with a frame that names its owner
//! index/0000000013.manifest  the manifest of an index that has been replaced
//! ```
//!
//! The directory may be a file system of its own, which can be mounted late, or be the wrong one.
//! So no table is ever overwritten, nor removed without checking its owner. Other names are left
//! alone.

use std::io::ErrorKind;
use std::sync::Arc;

use shardwright_core::model::ids::Owner;
use shardwright_env::{Disk, File, Space};

use crate::frame::{self, Place};
use crate::{Result, StoreError};

const DIR: &str = "index";
pub const MANIFEST: &str = "index/manifest";

const TABLE_KIND: u8 = b'I';
const TABLE_HEADER_BYTES: u64 = frame::HEADER_BYTES as u64;

pub fn table_path(id: u64) -> String {
    format!("{DIR}/{id:010}.table")
}

/// A file with a number in its name. Numbers only rise, and no two files have the same.
#[derive(Clone)]
pub struct Numbered {
    pub id: u64,
    pub path: String,
}

impl Numbered {
    pub fn table(id: u64) -> Numbered {
        Numbered { id, path: table_path(id) }
    }

    fn parse(name: &str) -> Option<Numbered> {
        let (number, "table" | "manifest") = name.split_once('.')? else { return None };
        // Accept only half the range of a `u64`, so that counting up from any name cannot overflow.
        let id = u64::try_from(number.parse::<i64>().ok()?).ok()?;
        Some(Numbered { id, path: format!("{DIR}/{name}") })
    }
}

/// One server's `index/`.
#[derive(Clone)]
pub struct Directory {
    pub disk: Arc<dyn Disk>,
    pub owner: Owner,
}

impl Directory {
    /// Creates the directory durably, unless it exists.
    pub fn create(&self) -> Result<()> {
        self.disk.create_dir(DIR).map_err(|error| StoreError::io(DIR, error))?;
        self.disk.sync_dir("").map_err(|error| StoreError::sync(DIR, error))
    }

    pub fn sync_names(&self) -> Result<()> {
        self.disk.sync_dir(DIR).map_err(|error| StoreError::sync(DIR, error))
    }

    pub fn space(&self) -> Result<Space> {
        self.disk.space().map_err(|error| StoreError::io(DIR, error))
    }

    pub fn list(&self) -> Result<Vec<Numbered>> {
        let names = self.disk.list(DIR).map_err(|error| StoreError::io(DIR, error))?;
        Ok(names.iter().filter_map(|name| Numbered::parse(name)).collect())
    }

    /// The first bytes of a table.
    pub fn table_header(&self, id: u64) -> Vec<u8> {
        frame::encode(self.place(id), TABLE_KIND, &[])
    }

    /// Makes an empty file for a new table.
    pub fn create_table(&self, id: u64) -> Result<Arc<dyn File>> {
        let path = table_path(id);
        if self.find(&path)?.is_some() {
            return Err(StoreError::Failed(format!(
                "{path} has appeared, and is not this index's"
            )));
        }
        self.disk.create(&path).map_err(|error| StoreError::io(&path, error))
    }

    /// Opens a table's file, and reads none of it.
    pub fn find_table(&self, id: u64) -> Result<Arc<dyn File>> {
        let path = table_path(id);
        self.find(&path)?.ok_or_else(|| StoreError::Damaged(format!("{path} is missing")))
    }

    /// Opens a table whose header is sound.
    pub fn open_table(&self, id: u64) -> Result<Arc<dyn File>> {
        let file = self.find_table(id)?;
        let path = table_path(id);
        match frame::read(&*file, &path, TABLE_HEADER_BYTES, self.place(id))? {
            Some(frame) if frame.kind == TABLE_KIND => Ok(file),
            _ => Err(StoreError::Damaged(format!("{path}: its header is wrong"))),
        }
    }

    /// Fails if a file is known to be another server's or a later release's, or cannot be opened.
    pub fn refuse_foreign(&self, file: &Numbered) -> Result<()> {
        match self.check_removable(file) {
            Err(StoreError::Unreadable(_)) => Ok(()),
            outcome => outcome,
        }
    }

    /// Fails for a file that cannot be read too, since nothing says whose it is. A damaged one passes.
    fn check_removable(&self, file: &Numbered) -> Result<()> {
        match self.open_table(file.id) {
            Ok(_) | Err(StoreError::Damaged(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Durably renames the manifest to a numbered name, if there is one, so that a new one does not
    /// overwrite it.
    pub fn set_manifest_aside(&self, id: u64) -> Result<()> {
        match self.disk.rename(MANIFEST, &format!("{DIR}/{id:010}.manifest")) {
            Ok(()) => self.sync_names(),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            Err(error) => Err(StoreError::io(MANIFEST, error)),
        }
    }

    /// Removes a file that nothing needs. Failing to do so only wastes space.
    pub fn remove(&self, file: &Numbered) {
        let remove = |()| self.disk.remove(&file.path).map_err(|e| StoreError::io(&file.path, e));
        if let Err(error) = self.check_removable(file).and_then(remove) {
            tracing::warn!(%error, "an unused file of the index stays until the next start");
        }
    }

    fn find(&self, path: &str) -> Result<Option<Arc<dyn File>>> {
        match self.disk.open(path) {
            Ok(file) => Ok(Some(file)),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(StoreError::io(path, error)),
        }
    }

    fn place(&self, id: u64) -> Place {
        Place { owner: self.owner, file: id, offset: 0 }
    }
}
