//! Notes: small files that hold one value each, replaced atomically and durably.
//!
//! A note is a single [`frame`] around the value's Postcard encoding. It is written
//! under a draft name and renamed, so a crash leaves the old value or the new one. A draft
//! whose sync fails is never renamed, and the next attempt writes it afresh.

use std::io::ErrorKind;

use serde::Serialize;
use serde::de::DeserializeOwned;
use shardwright_core::model::ids::Owner;
use shardwright_core::model::seal::checksum;
use shardwright_env::Disk;

use crate::frame::{self, Place};
use crate::{Result, StoreError};

const KIND: u8 = b'N';

fn place(owner: Owner, name: &str) -> Place {
    Place { owner, file: checksum(name.as_bytes()).into(), offset: 0 }
}

/// Replaces the note at `name`, in a directory that exists. One caller at a time for each name.
/// Two calls for one name must not overlap, since they share a draft.
pub fn save<T: Serialize>(disk: &dyn Disk, owner: Owner, name: &str, value: &T) -> Result<()> {
    save_made(disk, owner, name, |_| Ok(value))
}

/// Like [`save`], with a value that depends on the new file. `make` is given that file's path.
pub(crate) fn save_made<T: Serialize>(
    disk: &dyn Disk,
    owner: Owner,
    name: &str,
    make: impl FnOnce(&str) -> Result<T>,
) -> Result<()> {
    replace(disk, name, |draft| {
        let body = postcard::to_stdvec(&make(draft)?).expect("a note's value can be encoded");
        Ok(frame::encode(place(owner, name), KIND, &body))
    })
}

/// Replaces a file as a note is replaced, with the bytes that `make` gives for the draft's path.
pub(crate) fn replace(
    disk: &dyn Disk,
    name: &str,
    make: impl FnOnce(&str) -> Result<Vec<u8>>,
) -> Result<()> {
    let draft = format!("{name}.draft");
    let failed = |error| StoreError::io(&draft, error);
    let file = disk.create(&draft).map_err(failed)?;
    file.write_at(0, &[&make(&draft)?]).map_err(failed)?;
    file.sync().map_err(|error| StoreError::sync(&draft, error))?;
    disk.rename(&draft, name).map_err(failed)?;
    let dir = name.rsplit_once('/').map_or("", |(dir, _)| dir);
    disk.sync_dir(dir).map_err(|error| StoreError::sync(name, error))
}

/// The value of the note at `name`, if there is one.
pub fn load<T: DeserializeOwned>(disk: &dyn Disk, owner: Owner, name: &str) -> Result<Option<T>> {
    read(disk, owner, name).map_err(StoreError::insisting)
}

/// Like [`load`], for a caller that can do without a note that is [`StoreError::Unreadable`].
pub(crate) fn read<T: DeserializeOwned>(
    disk: &dyn Disk,
    owner: Owner,
    name: &str,
) -> Result<Option<T>> {
    let file = match disk.open(name) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        opened => opened.map_err(|error| StoreError::io(name, error))?,
    };
    let len = file.size().map_err(|error| StoreError::io(name, error))?;
    let damaged = |why: &str| StoreError::Damaged(format!("{name}: {why}"));
    let frame =
        frame::read(&*file, name, len, place(owner, name))?.filter(|frame| frame.kind == KIND);
    let frame = frame.ok_or_else(|| damaged("its checksum does not match"))?;
    postcard::from_bytes(&frame.body).map(Some).map_err(|error| damaged(&error.to_string()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{OsDisk, TEST_OWNER};

    #[test]
    fn a_note_is_replaced_and_rot_is_reported() {
        let dir = tempfile::tempdir().unwrap();
        let disk = OsDisk::open(dir.path()).unwrap();
        assert_eq!(load::<u64>(&disk, TEST_OWNER, "identity"), Ok(None));
        save(&disk, TEST_OWNER, "identity", &1u64).unwrap();
        save(&disk, TEST_OWNER, "identity", &2u64).unwrap();
        assert_eq!(load(&disk, TEST_OWNER, "identity"), Ok(Some(2u64)));
        assert_eq!(disk.list("").unwrap(), ["identity"]);

        disk.open("identity").unwrap().write_at(frame::HEADER_BYTES as u64, &[&[3]]).unwrap();
        assert!(matches!(load::<u64>(&disk, TEST_OWNER, "identity"), Err(StoreError::Damaged(_))));
    }
}
