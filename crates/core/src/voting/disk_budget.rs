//! How much room the voters have for the Raft log and the index, and which writes they refuse.
//!
//! **Invariant: as the disks fill, new keys stop before deletes do, and deletes before elections.**
//! So a full cluster can be emptied, and goes on serving reads.
//!
//! Every voter stores every key, wherever its value goes, so the voters can fill while other sets
//! are empty. Each measures its own disk and reports a [`Room`] in its pings. What counts is the
//! room that a majority has, so that a full minority is no worse than an absent one.
//!
//! | room | free space | what changes |
//! |---|---|---|
//! | `Tight` | twice the reserve, or 1.5 times the index | The leader [paces](super::pacing) its log. |
//! | `Reserve` | three quarters of the reserve | Writes that add rows are refused, and history and write ids stop growing. |
//! | `None` | none, and half the ballast is spent | Deletes are refused too. |
//!
//! Values are refused sooner, [at the whole reserve](crate::policy::room). So a first set that is
//! full of values still has room for the keys of other sets' values.
//!
//! A record is applied whole, and its history is one row. So however the log is paced, each record
//! must be small beside the room that is left: see [`RecordLimit`].
//!
//! The *ballast* is a file that a voter shrinks when something else has filled its disk, to make
//! room for the Raft log. Reads write nothing, but they need a leader, and an election writes a
//! vote and an entry. The second half of the ballast is kept for that. The leader learns late that
//! the first half is spent, so each voter also keeps the last third back, except during an
//! election.

use serde::{Deserialize, Serialize};
use shardwright_api::RoomFor;
use shardwright_erasure::Shape;

use crate::model::meta::ClusterMeta;
use crate::model::record::Record;
use crate::model::retained::Caps;
use crate::policy::room::Room;

/// The log in memory may grow to this many times its limit, while a snapshot is being copied or the
/// applier is slow.
pub const TAIL_OVERDRAFT: u64 = 4;

/// History takes at most 1/8 of a file system, and the Raft log 1/64. On one of 8 GiB or more, that
/// does not lower the default settings.
const HISTORY_DIVISOR: u64 = 8;
const LOG_DIVISOR: u64 = 64;
/// A smaller file system is taken to have this size, so that no limit falls to nothing.
const MIN_DISK_BYTES: u64 = 256 << 10;
/// While room is scarce, a checkpoint is due when the log has grown by 1/64 of the reserve.
const CHECKPOINT_DIVISOR: u64 = 64;
const MIN_CHECKPOINT_BYTES: u64 = 512;
/// A log at its limit has at least this many segments.
const LEAST_SEGMENTS: u64 = 4;
/// When history stops growing, it may still have 1/16 of the reserve.
const LEAST_HISTORY_DIVISOR: u64 = 16;
/// And the write ids may still have 1/8 of it. Each takes up to about `ID_BYTES`.
const LEAST_IDS_DIVISOR: u64 = 8;
const ID_BYTES: u64 = 128;
/// The ballast takes at most 1/32 of the reserve.
const BALLAST_DIVISOR: u64 = 32;
/// The last 1/3 of the ballast is released only during an election.
const ELECTION_DIVISOR: u64 = 3;
/// Once the reserve is reached, the uncommitted entries may take about 1/8 of the ballast.
const UNCOMMITTED_DIVISOR: u64 = 8;
/// A write to the log that finds no room first gets 1/128 of the ballast.
const RELEASE_DIVISOR: u64 = 128;
/// The archive takes at most 1/4 of a file system, and leaves three times the reserve free. So it
/// has been dropped before room is scarce.
const ARCHIVE_DIVISOR: u64 = 4;
const RESERVES_BESIDE_ARCHIVE: u64 = 3;
/// An archive is cheap if all the voters' archives together take 1/16 of the live bytes. It is also
/// cheap if it is smaller than the index, or than 1/4 of the log in memory, but only where disk use has
/// no bound: with few values, or with so small ones that the indexes take 1/4 as much as they do.
const BOUNDED_INDEX_DIVISOR: u64 = 4;
const CHEAP_LIVE_DIVISOR: u64 = 16;
const CHEAP_LOG_DIVISOR: u64 = 4;
/// While the bound on disk use is tight, they may take only 1/256. That bound needs a gigabyte of values.
const TIGHT_LIVE_DIVISOR: u64 = 256;
const LEAST_BOUNDED_BYTES: u64 = 1 << 30;
/// A record takes at most 1/16 of the room, and writes are joined into records of 1/4 of that.
const RECORD_DIVISOR: u64 = 16;
const JOINED_DIVISOR: u64 = 4;
/// Garbage may make one voter's index larger than another's by 1/8.
const GARBAGE_DIVISOR: u64 = 8;

/// How large a record the voters have room for. A delete's key takes room in the log, as a
/// tombstone, in history, and once more while that is compacted, before it frees any.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecordLimit(u32);

impl Default for RecordLimit {
    /// No record comes near this.
    fn default() -> RecordLimit {
        RecordLimit(16 << 20)
    }
}

impl RecordLimit {
    /// The most bytes of writes that must be committed together.
    pub fn bytes(self) -> u64 {
        self.0.into()
    }

    /// The most bytes of writes that could as well have records of their own.
    pub fn joined_bytes(self) -> u64 {
        self.bytes() / JOINED_DIVISOR
    }

    /// The limit of a majority, or of all these voters if they are fewer.
    pub fn of_majority(shape: Shape, voters: &[VoterRoom]) -> RecordLimit {
        RecordLimit::of_most(shape, voters.iter().map(|voter| voter.own.record_limit).collect())
    }

    /// The same for a record that adds keys which no client has asked for. It spares the reserve.
    pub fn for_new_keys(shape: Shape, voters: &[VoterRoom]) -> RecordLimit {
        let limits = voters.iter().map(|voter| RecordLimit::within(voter.free_for_keys_bytes));
        RecordLimit::of_most(shape, limits.collect())
    }

    fn within(room_bytes: u64) -> RecordLimit {
        let bytes = (room_bytes / RECORD_DIVISOR).clamp(1, RecordLimit::default().bytes());
        RecordLimit(1 << bytes.ilog2())
    }

    fn of_most(shape: Shape, mut limits: Vec<RecordLimit>) -> RecordLimit {
        limits.sort_unstable();
        limits.get(limits.len().saturating_sub(shape.threshold())).copied().unwrap_or_default()
    }
}

/// A voter's room for its Raft log and its index. It is sent in pings.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexRoom {
    /// How much room it has.
    pub room: Room,
    /// Over a quarter of its reserve is free, which is enough to apply deletes in.
    pub has_reserve: bool,
    /// It must compact its index before it has room for another checkpoint.
    pub wants_pause: bool,
    /// How large a record it has room for.
    pub record_limit: RecordLimit,
}

/// All that [`majority_room`] needs to know of a voter.
#[derive(Clone, Copy, Debug, Default)]
pub struct VoterRoom {
    /// What it makes of its own disk.
    pub own: IndexRoom,
    /// The size of its index.
    pub index_bytes: u64,
    /// See [`Limits::free_for_keys_bytes`].
    pub free_for_keys_bytes: u64,
}

/// What one voter knows of its own room and of the others'.
#[derive(Clone, Copy, Debug)]
pub struct DiskState {
    /// The limits for its own disk.
    pub limits: Limits,
    /// Its own room.
    pub own: IndexRoom,
    /// The [`majority_room`].
    pub majority: Room,
}

/// The settings that take room on a voter's disk.
#[derive(Clone, Copy, Debug)]
pub struct Configured {
    /// What the index may keep of history and idempotency keys.
    pub caps: Caps,
    /// How much of the Raft log is kept in memory, and in `raft/`.
    pub log_bytes: u64,
    /// The size of the ballast.
    pub ballast_bytes: u64,
    /// The reserve of this file system.
    pub reserve_bytes: u64,
}

/// One measurement of a voter's disk.
#[derive(Clone, Copy, Debug, Default)]
pub struct Measurement {
    /// The size of the file system.
    pub total_bytes: u64,
    /// Its free space.
    pub free_bytes: u64,
    /// What is left of the ballast.
    pub ballast_bytes: u64,
    /// The size of the index.
    pub index_bytes: u64,
    /// The size of the archive of old Raft entries.
    pub archive_bytes: u64,
    /// The most important write that has failed for lack of room, and is being retried.
    pub waits_for: Option<RoomFor>,
    /// Whether the log is as far ahead of its checkpoint as [`Limits::backlog_bytes`] allows.
    pub needs_checkpoint: bool,
}

/// What the archive of old Raft entries may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ArchiveRoom {
    /// The most that the disk has room for.
    pub room_bytes: u64,
    /// Up to this size, it hardly adds to the space that the cluster takes for each live byte.
    pub cheap_bytes: u64,
    /// The bound on disk use leaves no room for more than that, even for some minutes.
    pub is_tight: bool,
}

impl ArchiveRoom {
    /// The room while so many servers are absent that the bound on disk use is
    /// [tight](crate::maintenance::compaction::is_tight).
    pub fn tightened(self, shape: Shape, live_bytes: u64) -> ArchiveRoom {
        if live_bytes < LEAST_BOUNDED_BYTES {
            return self;
        }
        let cheap_bytes = live_bytes / shape.servers() as u64 / TIGHT_LIVE_DIVISOR;
        ArchiveRoom { cheap_bytes, is_tight: true, ..self }
    }
}

/// The [`Configured`] sizes, lowered to what one file system can bear.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// What the index may keep of history and idempotency keys.
    pub caps: Caps,
    /// History may grow to this size even while the voters are down to their reserve.
    pub least_history_bytes: u64,
    /// The write ids may grow to this number even then.
    pub least_write_ids: u64,
    /// How much of the Raft log is kept in memory, and in `raft/`.
    pub log_bytes: u64,
    /// While room is scarce, a checkpoint is due when the log has grown by this much.
    pub checkpoint_log_bytes: u64,
    /// The size of the ballast when none of it is spent.
    pub ballast_bytes: u64,
    reserve_bytes: u64,
}

impl Limits {
    /// The limits for a file system of `total_bytes`.
    pub fn new(configured: Configured, total_bytes: u64) -> Limits {
        let Configured { caps, log_bytes, ballast_bytes, reserve_bytes } = configured;
        let fraction = |divisor| total_bytes.max(MIN_DISK_BYTES) / divisor;
        Limits {
            caps: Caps { history_bytes: caps.history_bytes.min(fraction(HISTORY_DIVISOR)), ..caps },
            least_history_bytes: reserve_bytes / LEAST_HISTORY_DIVISOR,
            least_write_ids: reserve_bytes / LEAST_IDS_DIVISOR / ID_BYTES,
            log_bytes: log_bytes.min(fraction(LOG_DIVISOR)),
            checkpoint_log_bytes: (reserve_bytes / CHECKPOINT_DIVISOR)
                .max(MIN_CHECKPOINT_BYTES)
                .min(log_bytes),
            ballast_bytes: ballast_bytes.min(reserve_bytes / BALLAST_DIVISOR),
            reserve_bytes,
        }
    }

    /// A voter's own room.
    pub fn room(&self, disk: &Measurement) -> Room {
        let is_stuck = match disk.waits_for {
            Some(RoomFor::Start | RoomFor::Snapshot | RoomFor::Log) => true,
            Some(RoomFor::Checkpoint) => disk.needs_checkpoint,
            None => false,
        };
        // A snapshot is a copy of another voter's index, which may hold more garbage than this one.
        let snapshot_bytes = disk.index_bytes + disk.index_bytes / 2;
        if is_stuck || disk.free_bytes + disk.ballast_bytes <= self.ballast_bytes / 2 {
            Room::None
        } else if disk.free_bytes <= self.kept_from_keys_bytes() {
            Room::Reserve
        } else if disk.free_bytes <= snapshot_bytes.max(self.reserve_bytes * 2) {
            Room::Tight
        } else {
            Room::Plenty
        }
    }

    /// See [`IndexRoom::has_reserve`].
    pub fn has_reserve(&self, disk: &Measurement) -> bool {
        disk.free_bytes > self.reserve_bytes / 4
    }

    /// See [`IndexRoom::record_limit`]. It is a power of two, so that it seldom changes.
    pub fn record_limit(&self, disk: &Measurement) -> RecordLimit {
        RecordLimit::within(disk.free_bytes.max(self.reserve_bytes))
    }

    /// How much the index may grow before this voter has no room for keys. The archive is dropped
    /// to make room for the index, so it counts as free.
    pub fn free_for_keys_bytes(&self, disk: &Measurement) -> u64 {
        let free_bytes = disk.free_bytes.saturating_add(disk.archive_bytes);
        free_bytes.saturating_sub(self.kept_from_keys_bytes())
    }

    fn kept_from_keys_bytes(&self) -> u64 {
        self.reserve_bytes / 4 * 3
    }

    /// What the archive may take, while the cluster's values have `live_bytes`.
    pub fn archive_room(&self, disk: &Measurement, shape: Shape, live_bytes: u64) -> ArchiveRoom {
        let is_full = self.room(disk) == Room::None;
        let room_bytes = (disk.free_bytes.saturating_add(disk.archive_bytes))
            .saturating_sub(self.reserve_bytes * RESERVES_BESIDE_ARCHIVE)
            .min(if is_full { 0 } else { disk.total_bytes / ARCHIVE_DIVISOR });
        let own_live_bytes = live_bytes / shape.servers() as u64;
        let is_bounded = live_bytes >= LEAST_BOUNDED_BYTES
            && disk.index_bytes < own_live_bytes / BOUNDED_INDEX_DIVISOR;
        let least_bytes = disk.index_bytes.max(self.log_bytes / CHEAP_LOG_DIVISOR);
        let cheap_bytes =
            (own_live_bytes / CHEAP_LIVE_DIVISOR).max(if is_bounded { 0 } else { least_bytes });
        ArchiveRoom { room_bytes, cheap_bytes, is_tight: false }
    }

    /// The most that a segment of a short log may take. Its entries free their room only together.
    pub fn segment_bytes(&self, is_scarce: bool) -> u64 {
        let bytes = self.log_bytes / LEAST_SEGMENTS;
        if is_scarce { bytes.min(2 * self.checkpoint_log_bytes) } else { bytes }
    }

    /// How far the log may run ahead of its checkpoint, or of a follower, when room is scarce. On a
    /// disk with no room for a checkpoint, that still leaves deletes their half of the ballast.
    pub fn backlog_bytes(&self) -> u64 {
        self.checkpoint_log_bytes + self.checkpoint_log_bytes.max(self.ballast_bytes)
    }

    /// How much of the log stays in memory while room is scarce, on this voter or on most.
    pub fn kept_tail_bytes(&self) -> u64 {
        2 * self.backlog_bytes()
    }

    /// How far a leader's log may run ahead of its checkpoint while room seems plenty. Its next
    /// checkpoint must still fit, and may take twice as much as those entries do.
    pub fn max_backlog_bytes(&self) -> u64 {
        (self.reserve_bytes / 2).max(self.log_bytes * TAIL_OVERDRAFT)
    }

    /// How much may be uncommitted when disks may have nothing but their ballast. A new leader must
    /// commit all that it inherits, so that has to fit in the third that is kept for elections.
    pub fn uncommitted_bytes(&self) -> u64 {
        (self.ballast_bytes / UNCOMMITTED_DIVISOR).max(1)
    }

    /// How much of the ballast a write to the log must leave alone.
    pub fn kept_ballast_bytes(&self, is_electing: bool) -> u64 {
        if is_electing { 0 } else { self.ballast_bytes / ELECTION_DIVISOR }
    }

    /// How much of the ballast to release at first. It is little, because whatever else is writing
    /// to the disk may take what the log does not.
    pub fn release_bytes(&self) -> u64 {
        (self.ballast_bytes / RELEASE_DIVISOR).max(1)
    }

    /// Whether to restore a ballast that has `left_bytes`. That must not take room which the log is
    /// about to need.
    pub fn should_refill_ballast(&self, left_bytes: u64, free_bytes: u64, room: Room) -> bool {
        left_bytes < self.ballast_bytes
            && free_bytes >= 2 * self.ballast_bytes
            && room != Room::None
    }
}

/// The room that a majority has, given that of the voters that are running. If those are no
/// majority, it is `Plenty`, so that clients are told of the outage and not of a full disk.
///
/// Equal disks do not fill at quite the same time, since each index holds more or less garbage
/// until it is compacted. A voter that keys have filled completely cannot apply the deletes that
/// would empty it. So when one reaches its reserve, the others are judged as if they held as much
/// garbage as it does, which they soon may. Whatever else has filled it says nothing about them.
pub fn majority_room(shape: Shape, voters: &[VoterRoom]) -> Room {
    let at_reserve = voters.iter().filter(|it| it.own.room == Room::Reserve && it.own.has_reserve);
    let largest_bytes = at_reserve.map(|voter| voter.index_bytes).max().unwrap_or(0);
    let room = |voter: &VoterRoom| {
        let excess_bytes = largest_bytes.saturating_sub(voter.index_bytes);
        let garbage_bytes = excess_bytes.min(voter.index_bytes / GARBAGE_DIVISOR);
        match voter.own.room {
            Room::Tight if voter.free_for_keys_bytes < garbage_bytes => Room::Reserve,
            room => room,
        }
    };
    let mut rooms = Vec::from_iter(voters.iter().map(room));
    rooms.sort_unstable();
    rooms.get(shape.threshold() - 1).copied().unwrap_or_default()
}

/// Whether a record may enter the log even though a majority has [`Room::None`]. A server that has
/// started cannot serve without these kinds. It repeats them until it has applied them, so one
/// that has already taken effect is refused, or the copies would use up the room for elections.
pub fn may_use_last_room(record: &Record, meta: &ClusterMeta) -> bool {
    match record {
        Record::OpenSession { .. } | Record::Retract { .. } | Record::Label(..) => {
            record.effect(meta).is_none()
        }
        Record::Claim(server, incarnation, ..) => {
            meta.member(*server).is_some_and(|member| member.incarnation == *incarnation)
                && !meta.catalog.addresses.contains_key(server)
        }
        _ => false,
    }
}
