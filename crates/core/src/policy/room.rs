//! How much room a server has, and which shares it takes with that.
//!
//! Freeing space takes space first, since a pack can be dropped only once its live values have been
//! written elsewhere. So each disk has a *reserve*, and the writes that free space may use more of
//! it than the writes that fill it:
//!
//! | what is written | it stops when the free space is |
//! |---|---|
//! | shares of new values | the reserve |
//! | new keys, on a voter | 6/8 of the reserve |
//! | shares that add to what the server holds, as in repair | 5/8; the last one may reach 4/8 |
//! | shares that replace larger ones which the server holds | 3/8 |
//!
//! The rest is for deletes, and for the store's own copying. A share of the last kind frees more
//! than it takes. So whatever else a server has been asked to do, it can still take part in
//! compaction.
//!
//! The server that stores a share and the server that plans to send it both decide by [`Headroom`],
//! so they agree.

use serde::{Deserialize, Serialize};
use shardwright_api::Error;

use crate::policy::drives::OVERFLOW_PERCENT;

/// The eighths of the reserve that each kind of write leaves free, as in the table above.
const UPKEEP_EIGHTHS: u64 = 5;
const LAST_UPKEEP_EIGHTHS: u64 = 4;
const REPLACEMENT_EIGHTHS: u64 = 3;
/// How far a quota may be exceeded to compact one pack. A volume's share is planned to have at most
/// 8 MiB, and may be a quarter larger.
const OVERDRAFT_BYTES: u64 = 10 << 20;

/// How much space a server has left, from most to least.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Room {
    /// Its free space is over twice its reserve.
    #[default]
    Plenty,
    /// It still takes every write, but compaction should free dead bytes before writes are refused.
    Tight,
    /// It refuses new values, but takes repairs and deletes.
    Reserve,
    /// It takes nothing that would add to what it holds.
    None,
}

impl Room {
    /// Fails if voters with this much room cannot take a write.
    pub fn check_write(self, adds_rows: bool) -> Result<(), Error> {
        match self {
            Room::None => Err(Error::LogFull),
            Room::Reserve if adds_rows => Err(Error::IndexFull),
            _ => Ok(()),
        }
    }
}

/// Why a share is being stored. Each purpose may fill a disk further than the one before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Purpose {
    /// For a client's write.
    Write,
    /// For repair or merging, or for compacting packs that the server does not hold.
    Upkeep,
    /// For compacting packs whose shares on this server are larger than the new one, and will then
    /// be dropped.
    Replacement,
    /// A replacement for a pack that is too large ever to be compacted within the server's quota.
    /// That happens when a quota is set or lowered after the pack was written.
    Overdraft,
}

/// The size and use of a file system, or of a quota.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limit {
    /// Its size.
    pub total_bytes: u64,
    /// How much of it is taken. A quota can be exceeded.
    pub used_bytes: u64,
    /// The free space at which it takes no new values.
    pub reserve_bytes: u64,
}

impl Default for Limit {
    /// No limit.
    fn default() -> Limit {
        Limit { total_bytes: u64::MAX, used_bytes: 0, reserve_bytes: u64::MAX / 8 }
    }
}

impl Limit {
    /// The free space.
    pub fn free_bytes(self) -> u64 {
        self.total_bytes.saturating_sub(self.used_bytes)
    }

    /// The same limit, once `bytes` more have been written.
    pub fn after(self, bytes: u64) -> Limit {
        Limit { used_bytes: self.used_bytes.saturating_add(bytes), ..self }
    }

    /// The free space beyond so many eighths of the reserve.
    fn free_beyond(self, eighths: u64) -> u64 {
        self.free_bytes().saturating_sub(self.reserve_bytes / 8 * eighths)
    }

    /// How near it is to its reserve.
    pub fn room(self) -> Room {
        match self.free_bytes() {
            free if free > self.reserve_bytes.saturating_mul(2) => Room::Plenty,
            free if free > self.reserve_bytes => Room::Tight,
            _ if self.free_beyond(UPKEEP_EIGHTHS) > 0 => Room::Reserve,
            _ => Room::None,
        }
    }

    /// Whether it takes a share of this size.
    pub fn takes(self, purpose: Purpose, bytes: u64) -> bool {
        let fits = |eighths| bytes.max(1) <= self.free_beyond(eighths);
        match purpose {
            Purpose::Write => self.room() <= Room::Tight && fits(0),
            Purpose::Upkeep => self.room() <= Room::Reserve && fits(LAST_UPKEEP_EIGHTHS),
            Purpose::Replacement | Purpose::Overdraft => fits(REPLACEMENT_EIGHTHS),
        }
    }

    /// The room that only replacements may use.
    fn protected_bytes(self) -> u64 {
        self.reserve_bytes / 8 * (LAST_UPKEEP_EIGHTHS - REPLACEMENT_EIGHTHS)
    }
}

/// One server's room for shares.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Headroom {
    /// The file system of its data directory, which may hold other files too.
    pub disk: Limit,
    /// Its `capacity_bytes`, which counts only shares.
    pub quota: Limit,
    /// Its drives, if it has any in use. They then take all shares but those of clients' writes.
    pub drives: Option<DriveRoom>,
}

/// The room of a server that has drives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DriveRoom {
    /// The drive with the most room. A share must fit on one drive, so a sum would promise too much.
    pub roomiest: Limit,
    /// The bytes of shares in the data directory, which merging could move to the drives.
    pub flash_share_bytes: u64,
}

impl Headroom {
    /// The room under whichever limit is nearer to its reserve.
    pub fn room(self) -> Room {
        self.volume_disk().room().max(self.quota.room())
    }

    /// The file system that takes the shares of repair, merging and compaction.
    fn volume_disk(self) -> Limit {
        self.drives.map_or(self.disk, |drives| drives.roomiest)
    }

    /// The percentage that shares have taken of the flash that they could have. It is 0 without
    /// drives, since merging then frees nothing.
    pub fn flash_percent(self) -> u64 {
        let used = self.drives.map_or(0, |drives| u128::from(drives.flash_share_bytes));
        (used * 100 / (used + u128::from(self.disk.free_beyond(8))).max(1)) as u64
    }

    /// Whether the server can make room on its flash by itself, by moving shares to its drives. If so,
    /// a full flash is a delay. If not, it makes the server full, and is no concern of the others.
    pub fn can_empty_flash(self) -> bool {
        let has_room = |limit: Limit| limit.takes(Purpose::Write, 0);
        self.drives.is_some_and(|it| it.flash_share_bytes > 0 && has_room(it.roomiest))
            && has_room(self.quota)
    }

    /// Whether merging has left the flash so full that shares go to the drives as they are.
    pub fn should_empty_flash(self) -> bool {
        self.can_empty_flash() && self.flash_percent() >= OVERFLOW_PERCENT
    }

    /// Whether the server takes any shares for this purpose.
    pub fn admits(self, purpose: Purpose) -> bool {
        self.takes(purpose, 0)
    }

    /// Whether it takes a share of this size.
    pub fn takes(self, purpose: Purpose, bytes: u64) -> bool {
        let overdraft_bytes = if purpose == Purpose::Overdraft { OVERDRAFT_BYTES } else { 0 };
        let total_bytes = self.quota.total_bytes.saturating_add(overdraft_bytes);
        let disk = if purpose == Purpose::Write { self.disk } else { self.volume_disk() };
        disk.takes(purpose, bytes) && Limit { total_bytes, ..self.quota }.takes(purpose, bytes)
    }

    /// The purpose under which the server would store `new_bytes`, if that lets it drop
    /// `old_bytes`.
    pub fn purpose_of_move(self, new_bytes: u64, old_bytes: u64) -> Purpose {
        if new_bytes >= old_bytes {
            Purpose::Upkeep
        } else if new_bytes > self.move_bytes() && old_bytes > self.quota.protected_bytes() {
            Purpose::Overdraft
        } else {
            Purpose::Replacement
        }
    }

    /// The free space that replacements may still use.
    pub fn move_bytes(self) -> u64 {
        let free = |limit: Limit| limit.free_beyond(REPLACEMENT_EIGHTHS);
        free(self.volume_disk()).min(free(self.quota))
    }

    /// The largest share that the server has room to replace, however full it gets.
    pub fn largest_share_bytes(self) -> u64 {
        // A reserve that was set to almost nothing protects nothing, and must not shrink volumes to
        // single values.
        let largest =
            |limit: Limit| limit.protected_bytes().max((limit.total_bytes / 64).min(1 << 20));
        largest(self.volume_disk()).min(largest(self.quota))
    }

    /// The headroom that is left once `bytes` more have been written.
    pub fn after(self, bytes: u64) -> Headroom {
        let drives = self.drives.map(|it| DriveRoom { roomiest: it.roomiest.after(bytes), ..it });
        Headroom { disk: self.disk.after(bytes), quota: self.quota.after(bytes), drives }
    }
}

#[cfg(test)]
mod tests {
    use super::Purpose::*;
    use super::*;

    fn limit(free_bytes: u64) -> Limit {
        Limit { total_bytes: 6400, used_bytes: 6400 - free_bytes, reserve_bytes: 800 }
    }

    #[test]
    fn writes_stop_first_and_replacements_last() {
        let least_free = |purpose, bytes| {
            let takes = |&free: &u64| {
                Headroom { disk: limit(free), ..Headroom::default() }.takes(purpose, bytes)
            };
            (0..6400).find(takes).unwrap()
        };
        let purposes = [Write, Upkeep, Replacement, Overdraft];
        assert_eq!(purposes.map(|purpose| least_free(purpose, 1)), [801, 501, 301, 301]);
        assert_eq!(purposes.map(|purpose| least_free(purpose, 900)), [900, 1300, 1200, 1200]);
    }

    #[test]
    fn with_drives_a_full_flash_refuses_only_clients_and_full_drives_only_upkeep() {
        let with = |flash_free, drive_free| Headroom {
            disk: limit(flash_free),
            drives: Some(DriveRoom { roomiest: limit(drive_free), flash_share_bytes: 3000 }),
            ..Headroom::default()
        };
        let admitted = |headroom: Headroom| [Write, Upkeep].map(|it| headroom.admits(it));
        assert_eq!(admitted(with(0, 6400)), [false, true]);
        assert_eq!(admitted(with(3000, 0)), [true, false]);
        assert_eq!(with(0, 6400).room(), Room::Plenty, "merging goes on");
        assert_eq!([3800, 1800, 800].map(|free| with(free, 6400).flash_percent()), [50, 75, 100]);
    }

    #[test]
    fn a_quota_is_overdrawn_only_for_a_share_that_is_larger_than_it_allows_for() {
        let quota = |free_bytes| Headroom { quota: limit(free_bytes), ..Headroom::default() };
        assert_eq!(quota(500).purpose_of_move(900, 1000), Overdraft);
        assert!(quota(500).takes(Overdraft, 900) && !quota(500).takes(Replacement, 900));
        assert!(!quota(500).after(OVERDRAFT_BYTES).takes(Overdraft, 900));
        assert_eq!(quota(1200).purpose_of_move(900, 1000), Replacement, "it fits");
        assert_eq!(quota(310).purpose_of_move(90, 100), Replacement, "its room will come back");
        assert_eq!(quota(500).purpose_of_move(900, 0), Upkeep, "it would free nothing");
    }
}
