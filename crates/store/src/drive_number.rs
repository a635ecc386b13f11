//! The number that tells a drive from its old copies.
//!
//! A copy of a drive has its label, and may lie beneath its mount point. So a drive also has a number,
//! which is raised whenever it is opened: first on the drive, and then in a record in the data directory.
//! A drive that has been replaced may lie there too, so its record is raised beyond its own number.
//! Without a record any copy passes for the drive, so there are two. Earlier releases keep only the first.

use shardwright_core::flaws::Flaw;
use shardwright_core::model::ids::Owner;
use shardwright_env::Disk;

use crate::{Result, StoreError, note};

/// The note on a drive that holds its number.
const NUMBER: &str = "number";
/// The most digits that a number has.
const MAX_DIGITS: usize = 20;
/// It is a prime, so a change of any one digit changes the remainder.
const MODULUS: u64 = 251;

/// The record of one drive's number.
#[derive(Clone, Copy)]
pub struct DriveNumber<'a> {
    /// The server's data directory, which holds the record.
    pub data_dir: &'a dyn Disk,
    /// The server.
    pub owner: Owner,
    /// The id in the drive's label.
    pub id: u64,
}

impl DriveNumber<'_> {
    /// Whether a later state of this drive has been used. A number that has rotted, on either side,
    /// is no evidence of that.
    pub fn is_outdated(self, drive: &dyn Disk) -> bool {
        !Flaw::TrustOldDrive.is_planted() && self.on(drive).is_some_and(|it| self.is_passed(it))
    }

    /// Whether the drive's number can be read, and shows that no later state has been used.
    pub fn is_proved_current(self, drive: &dyn Disk) -> bool {
        self.on(drive).is_some_and(|it| !self.is_passed(it))
    }

    /// Outdates every other copy of a drive, unless it is outdated itself. Returns whether it is the
    /// current one.
    pub fn renew(self, drive: &dyn Disk) -> bool {
        let is_current = !self.is_outdated(drive);
        // Either disk may be full, which is no reason to do without the drive.
        if is_current && let Err(error) = self.raise(drive) {
            tracing::debug!(%error, "a drive's number cannot be raised");
        }
        is_current
    }

    /// Outdates a drive that has been replaced or removed.
    pub fn outdate(self) -> Result<()> {
        self.record(self.beyond_all())
    }

    /// Makes an outdated copy the current one, with a number beyond all that the drive has had. Returns
    /// whether it was outdated.
    pub fn accept(self, drive: &dyn Disk) -> Result<bool> {
        match self.recorded().filter(|_| !self.is_proved_current(drive)) {
            Some(recorded) => {
                note::save(drive, self.owner, NUMBER, &recorded.saturating_add(1)).map(|()| true)
            }
            None => Ok(false),
        }
    }

    fn raise(self, drive: &dyn Disk) -> Result<()> {
        let known = self.on(drive).filter(|&it| !self.is_passed(it));
        let number = known.map_or_else(|| self.beyond_all(), |it| it.saturating_add(1));
        if Flaw::RecordDriveNumberFirst.is_planted() {
            self.record(number)?;
        }
        note::save(drive, self.owner, NUMBER, &number)?;
        self.record(number)
    }

    fn is_passed(self, number: u64) -> bool {
        self.recorded() > Some(number)
    }

    /// A crash may have left the drive's own number one ahead of the record.
    fn beyond_all(self) -> u64 {
        self.recorded().unwrap_or(0).saturating_add(2)
    }

    /// The drive's number, unless that has rotted. A copy from before its first use has none, which
    /// counts as 0. So does one that cannot be opened, until it can.
    fn on(self, drive: &dyn Disk) -> Option<u64> {
        match note::read(drive, self.owner, NUMBER) {
            Err(StoreError::Damaged(_) | StoreError::Unreadable(_)) => None,
            read => Some(read.ok().flatten().unwrap_or(0)),
        }
    }

    fn files(self) -> [String; 2] {
        ["", "spare-"].map(|prefix| format!("{prefix}number-of-drive-{:016x}", self.id))
    }

    fn recorded(self) -> Option<u64> {
        self.files().iter().filter_map(|name| self.read(name)).max()
    }

    fn read(self, name: &str) -> Option<u64> {
        let file = self.data_dir.open(name).ok()?;
        let bytes = file.read_at(0, file.size().ok()?.try_into().ok()?).ok()?;
        let number: u64 = str::from_utf8(&bytes).ok()?.parse().ok()?;
        let is_of_earlier_release = bytes.len() <= MAX_DIGITS;
        (is_of_earlier_release || bytes == encode(number)).then_some(number)
    }

    fn record(self, number: u64) -> Result<()> {
        let write = |name: &String| note::replace(self.data_dir, name, |_| Ok(encode(number)));
        self.files().iter().try_for_each(write)
    }
}

/// The number in decimal, after so many zeros that the length is its checksum. Earlier releases wrote
/// no zeros, but read past them, so this is for every level.
fn encode(number: u64) -> Vec<u8> {
    format!("{number:00$}", MAX_DIGITS + 1 + (number % MODULUS) as usize).into_bytes()
}

#[cfg(test)]
mod tests {
    use shardwright_env::MemoryDisk;

    use super::*;
    use crate::TEST_OWNER;

    #[test]
    fn the_record_keeps_its_name_and_its_bytes() {
        let (data_dir, drive) = (MemoryDisk::new(0), MemoryDisk::new(1));
        let number = DriveNumber { data_dir: &data_dir, owner: TEST_OWNER, id: 0xab };
        let name = "number-of-drive-00000000000000ab";
        data_dir.plant_file(name, b"9");
        assert!(!number.renew(&drive));
        assert_eq!(number.accept(&drive), Ok(true));
        assert!(number.renew(&drive));
        assert_eq!(data_dir.contents(name), Some(b"00000000000000000000000000000011".to_vec()));
    }

    #[test]
    fn a_drive_whose_number_has_rotted_gets_a_new_one_that_outdates_its_copies() {
        let (data_dir, drive) = (MemoryDisk::new(0), MemoryDisk::new(1));
        let number = DriveNumber { data_dir: &data_dir, owner: TEST_OWNER, id: 1 };
        assert!(number.renew(&drive));
        for bit in 0..drive.contents(NUMBER).unwrap().len() as u64 * 8 {
            let copy = drive.copy();
            drive.flip_bit(NUMBER, bit / 8, bit as u8 % 8);
            assert!(!number.is_proved_current(&drive), "bit {bit}");
            assert!(number.renew(&drive), "bit {bit}");
            assert!(number.is_proved_current(&drive) && number.is_outdated(&copy), "bit {bit}");
        }
    }

    #[test]
    fn every_flipped_bit_of_a_record_shows() {
        let data_dir = MemoryDisk::new(0);
        let record = DriveNumber { data_dir: &data_dir, owner: TEST_OWNER, id: 1 };
        for number in [0, 4, 10, 250, 251, 1_000_000, u64::MAX] {
            record.record(number).unwrap();
            for name in record.files() {
                assert_eq!(record.read(&name), Some(number));
                for bit in 0..encode(number).len() as u64 * 8 {
                    data_dir.flip_bit(&name, bit / 8, bit as u8 % 8);
                    assert_eq!(record.read(&name), None, "{number}, bit {bit}");
                    assert_eq!(record.recorded(), Some(number), "{number}, bit {bit}");
                    data_dir.flip_bit(&name, bit / 8, bit as u8 % 8);
                }
            }
        }
    }
}
