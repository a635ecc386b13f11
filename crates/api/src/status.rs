//! The cluster as one server sees it. These serialize to the JSON of `GET /shardwright/status`.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Location, Tolerance, Traffic};

/// The state of the whole cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// The Raft leader, if this server knows one.
    pub leader: Option<u16>,
    /// The set whose servers vote.
    #[serde(default)]
    pub voting_set: u16,
    /// The set that is preparing to take that role over, if any.
    #[serde(default)]
    pub next_voting_set: Option<u16>,
    /// The last position that this server has applied.
    pub position: u64,
    /// The bytes of all objects and appended values.
    pub live_bytes: u64,
    /// The size of all voters' indexes together. It is part of their [`NodeStatus::disk_bytes`].
    #[serde(default)]
    pub index_bytes: u64,
    /// The servers that are up have nothing left to repair, prune or reclaim.
    pub settled: bool,
    /// Why this server cannot serve, if it knows that it cannot.
    pub problem: Option<String>,
    /// Which writes this server refuses because the voters lack disk space, if any.
    pub refusing: Option<String>,
    /// The fewest [`SetStatus::spare_failures`] of any set.
    pub spare_failures: i16,
    /// How many whole zones, racks or hosts may be lost instead of single servers. A kind is left
    /// out if no server has that label, and hosts are if no two servers of a set share one.
    #[serde(default)]
    pub tolerance: Vec<Tolerance>,
    /// The sum of all servers' [`NodeStatus::capacity_bytes`]. A file system that several servers
    /// share is counted once for each.
    #[serde(default)]
    pub capacity_bytes: u64,
    /// The sum of the running servers' [`NodeStatus::free_bytes`].
    #[serde(default)]
    pub free_bytes: u64,
    /// The sum of the sets' [`SetStatus::lost_packs`].
    #[serde(default)]
    pub lost_packs: u64,
    /// Whether the servers keep the shares of the writes that `cluster recover` has lost.
    #[serde(default)]
    pub keeps_lost_writes: bool,
    /// Whether any keys or tokens may be waiting for `key confirm`. Their listing says which.
    #[serde(default)]
    pub suspends_credentials: bool,
    /// Whether any lifecycle rules wait for `key confirm`.
    #[serde(default)]
    pub pauses_expiry: bool,
    /// Whether a restore is unfinished, so that nothing expires in buckets with versions, and backups fail.
    #[serde(default)]
    pub has_unfinished_restore: bool,
    /// The disk space of the running voter whose index will fill first. If no index is growing,
    /// this is the voter with the least space.
    #[serde(default)]
    pub index: Option<IndexSpace>,
    /// The recent client traffic of all running servers.
    pub traffic: Traffic,
    /// The sets, by id.
    pub sets: Vec<SetStatus>,
    /// The number of servers in each set, by id, including sets that have been removed or have yet to
    /// start. Any later set is as large as the last.
    #[serde(default)]
    pub set_sizes: Vec<u8>,
    /// The version of the formats that the cluster uses. It is 0 while this server starts.
    #[serde(default)]
    pub level: u8,
    /// Their servers, by id. A set that has been removed has none.
    pub nodes: Vec<NodeStatus>,
    /// What each bucket holds, by name. It is left out while the server cannot confirm that the
    /// caller's key is in force, or is no voter and cannot reach one.
    #[serde(default)]
    pub buckets: Option<Vec<BucketUsage>>,
}

/// Which links between sets to try.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Links {
    /// Those from each server to the voters, and to one server of each other set. In a cluster of up
    /// to 100 servers, all.
    Main,
    /// All of them, which opens a connection between any two servers.
    All,
}

impl Links {
    /// The word for it, in `?links=`.
    pub fn name(self) -> &'static str {
        match self {
            Links::Main => "main",
            Links::All => "all",
        }
    }
}

/// What one bucket holds. The parts of unfinished multipart uploads are not included.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketUsage {
    /// The bucket's name.
    pub name: String,
    /// The number of its objects.
    pub objects: u64,
    /// The sum of their sizes.
    pub bytes: u64,
    /// The number of its noncurrent values and delete markers.
    #[serde(default)]
    pub versions: u64,
    /// The sum of their sizes.
    #[serde(default)]
    pub version_bytes: u64,
    /// The number of its unfinished multipart uploads.
    #[serde(default)]
    pub uploads: u64,
    /// The sum of the sizes of their parts.
    #[serde(default)]
    pub upload_bytes: u64,
    /// The limits on all of these together.
    #[serde(default)]
    pub quota: crate::Quota,
}

impl BucketUsage {
    /// The bytes that its quota counts.
    pub fn all_bytes(&self) -> u64 {
        self.bytes.saturating_add(self.version_bytes).saturating_add(self.upload_bytes)
    }

    /// The objects that its quota counts.
    pub fn all_objects(&self) -> u64 {
        self.objects.saturating_add(self.versions).saturating_add(self.uploads)
    }

    /// The used share of the limit that it is nearest to, if it has any.
    pub fn share_of_quota(&self) -> Option<f64> {
        let limits =
            [(self.all_bytes(), self.quota.bytes), (self.all_objects(), self.quota.objects)];
        let share = |used, most| if most == 0 { 1.0 } else { used as f64 / most as f64 };
        limits.into_iter().filter_map(|(used, most)| Some(share(used, most?))).reduce(f64::max)
    }
}

/// The state of one set of servers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetStatus {
    /// Its id.
    pub id: u16,
    /// Whether it takes values.
    pub phase: Phase,
    /// The bytes of the live values that it holds.
    pub live_bytes: u64,
    /// The number of packs that hold those values.
    pub packs: u64,
    /// How many more of its servers may fail with nothing lost: F, minus those that are down or
    /// recovering. Below zero, more have failed than the set is built to survive.
    pub spare_failures: i16,
    /// At least this many of its packs are [gone](crate::Loss::Gone).
    #[serde(default)]
    pub lost_packs: u64,
    /// At least this many cannot be rebuilt until servers that do not answer are back, or because
    /// many of their shares are miscoded.
    #[serde(default)]
    pub unreachable_packs: u64,
    /// At least this many of its values cannot be read, because many of their shares are miscoded.
    #[serde(default)]
    pub damaged_values: u64,
    /// The recent client traffic of its servers, whichever set holds the values.
    pub traffic: Traffic,
    /// Why its values cannot be read, if they cannot.
    pub problem: Option<String>,
}

/// Where a set is in its life. This is a stored format: add variants at the end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Phase {
    /// It takes new values.
    #[default]
    Active,
    /// Its values are being moved to other sets.
    Draining,
    /// It was emptied, and its servers have stopped. Its id is never used again.
    Removed,
    /// It is the first set and has been drained, so its servers keep only the Raft log and the
    /// index. Only the status uses this phase. The catalog keeps the set `Draining`, so that a pack
    /// which commits there late is moved too.
    Voting,
}

/// The state of one server. For one that is down, the figures are the last that were heard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// Its id.
    pub id: u16,
    /// Its set.
    pub set: u16,
    /// Its machine. It is empty if no server of its set answers.
    #[serde(default)]
    pub host: String,
    /// The `host:port` at which it serves clients. It is empty if it has not been heard from.
    #[serde(default)]
    pub endpoint: String,
    /// Its rack, if it has that label.
    #[serde(default)]
    pub rack: Option<String>,
    /// Its zone, if it has that label.
    #[serde(default)]
    pub zone: Option<String>,
    /// Whether it can be counted on.
    pub state: NodeState,
    /// Why it counts as a failure although it runs, unless it is catching up or has broken links.
    #[serde(default)]
    pub fault: Option<String>,
    /// The servers to which its link is broken, if nothing else is wrong with either.
    /// One end of each such link counts as a failure.
    #[serde(default)]
    pub cut_off_from: Vec<u16>,
    /// A write to its data directory has been under way for seconds.
    #[serde(default)]
    pub disk_hangs: bool,
    /// The version of its certificate: 0 on its first machine, and higher on each replacement.
    #[serde(default)]
    pub cert_version: u64,
    /// The version of its program. It is empty if it has not been heard from.
    #[serde(default)]
    pub version: String,
    /// The level that its directory is stamped with.
    #[serde(default)]
    pub level: u8,
    /// The highest level that its program knows.
    #[serde(default)]
    pub highest_level: u8,
    /// 1 for a founding member, and one more each time it has lost its disk.
    pub incarnation: u32,
    /// The bytes allocated to its data directory and its drives.
    pub disk_bytes: u64,
    /// The size of its file system; or of its quota, if less is left of that.
    pub capacity_bytes: u64,
    /// The free part of `capacity_bytes`, including the reserve.
    pub free_bytes: u64,
    /// It is refusing new shares for lack of space.
    pub full: bool,
    /// It is a voter, and has no room for more keys.
    #[serde(default)]
    pub index_full: bool,
    /// Its room for the index, if it is a voter.
    #[serde(default)]
    pub index: Option<IndexSpace>,
    /// What it cannot do until its disk has more room, if anything.
    pub waits_for_room: Option<RoomFor>,
    /// How far it has got with a snapshot, if it is copying one.
    #[serde(default)]
    pub snapshot: Option<SnapshotProgress>,
    /// It is much slower than the others, and is being spared work that they can do instead.
    pub slow: bool,
    /// The packs for which its share is missing or lacks layers.
    pub repair_packs: u64,
    /// How many of those packs it has found to be [gone](crate::Loss::Gone).
    #[serde(default)]
    pub lost_packs: u64,
    /// How many of those packs cannot be rebuilt without servers that do not answer.
    #[serde(default)]
    pub unreachable_packs: u64,
    /// The bytes that repair must still send it.
    pub repair_bytes: u64,
    /// How long that will take at the recent rate, if there is one.
    pub repair_seconds: Option<u64>,
    /// The bytes of shares that it has been sent by repair since it started.
    pub repaired_bytes: u64,
    /// The bytes that it expects to free by pruning and reclaiming.
    pub reclaim_bytes: u64,
    /// The bytes of live values that it has rewritten out of sparse packs since it started.
    pub compacted_bytes: u64,
    /// The bytes that it has written to its files of shares since it started, for any reason.
    pub written_bytes: u64,
    /// Shares that it has found damaged since it started.
    pub damaged_shares: u64,
    /// The seconds since it was last scrubbed whole, by the disk whose last round is the oldest. There is
    /// none until each of its disks has had a round.
    #[serde(default)]
    pub scrubbed_ago_s: Option<u64>,
    /// Files of shares that it cannot read at present, and keeps in case they are needed.
    #[serde(default)]
    pub unreadable_files: u64,
    /// Shares that it keeps on two of its disks, because somebody else may have copied them.
    #[serde(default)]
    pub copied_shares: u64,
    /// Whether its set is being drained, and it reaches no set that would take the values.
    #[serde(default)]
    pub cannot_drain: bool,
    /// Whether it has found its `shares/` empty or replaced, and has yet to accept the present one.
    #[serde(default)]
    pub has_lost_shares: bool,
    /// Whether it frees nothing, because its `shares/` is of a history that the cluster lacks.
    #[serde(default)]
    pub keeps_other_history: bool,
    /// The writes in its `unapplied/`, which a restart without it has dropped.
    #[serde(default)]
    pub unapplied_writes: u64,
    /// Its drives for volumes, by path. Those in use count in its sizes above.
    #[serde(default)]
    pub drives: Vec<DriveStatus>,
}

/// The state of one of a server's drives. The sizes are 0 unless it is in use.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DriveStatus {
    /// Where it is mounted.
    pub path: String,
    /// Whether it is in use.
    pub state: DriveState,
    /// The bytes of its files of shares.
    pub disk_bytes: u64,
    /// The size of its file system.
    pub capacity_bytes: u64,
    /// The free part of that, including the reserve.
    pub free_bytes: u64,
    /// Why it has failed, cannot finish retiring, or has none of its space freed.
    pub problem: Option<String>,
}

/// Whether a drive is in use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum DriveState {
    /// The server is still finding out what it holds.
    #[default]
    Opening,
    /// It serves its shares, and takes new ones.
    Up,
    /// It serves its shares, but has no room for more.
    Full,
    /// Its shares are being moved to the server's other drives.
    Retiring,
    /// That has been done, and it can be removed.
    Retired,
    /// It is missing, hangs or gives errors. Its shares are repaired onto the other drives.
    Failed,
}

impl DriveState {
    /// Every state.
    pub const ALL: [DriveState; 6] =
        [Self::Opening, Self::Up, Self::Full, Self::Retiring, Self::Retired, Self::Failed];

    /// The word for it, as in the JSON.
    pub fn name(self) -> &'static str {
        match self {
            DriveState::Opening => "opening",
            DriveState::Up => "up",
            DriveState::Full => "full",
            DriveState::Retiring => "retiring",
            DriveState::Retired => "retired",
            DriveState::Failed => "failed",
        }
    }
}

impl NodeStatus {
    /// Its host, rack and zone.
    pub fn location(&self) -> Location {
        Location { zone: self.zone.clone(), rack: self.rack.clone(), host: self.host.clone() }
    }

    /// The same status, with this host, rack and zone.
    pub fn at(self, Location { zone, rack, host }: Location) -> NodeStatus {
        NodeStatus { host, rack, zone, ..self }
    }
}

/// The progress of a voter that is copying a snapshot of another voter's index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotProgress {
    /// The server that it copies from.
    pub source: u16,
    /// How much it has of that server's checkpoint.
    pub copied_bytes: u64,
    /// The size of the checkpoint.
    pub total_bytes: u64,
}

/// One voter's room for the index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexSpace {
    /// The voter's id.
    pub server: u16,
    /// The size of its index.
    pub bytes: u64,
    /// How much more its disk takes before it has no room for keys.
    pub free_bytes: u64,
    /// How long that lasts at the rate of the last day, or since the server started. There is no
    /// figure if the index is not growing.
    pub seconds_left: Option<u64>,
}

/// Whether a server can be counted on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    /// The server takes part in its set, and holds every share that it has acknowledged.
    Up,
    /// It does not answer.
    #[default]
    Down,
    /// It runs, but still counts as one of the tolerated failures.
    Recovering,
}

/// What a server with a full disk is waiting to do, the most serious first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RoomFor {
    /// To start, or to rejoin.
    Start,
    /// To store the snapshot that would bring it up to date.
    Snapshot,
    /// To write its Raft log.
    Log,
    /// To write a checkpoint of its index. Until it can, its Raft log cannot shrink.
    Checkpoint,
}

impl fmt::Display for RoomFor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            RoomFor::Start => "waits for room to start",
            RoomFor::Snapshot => "waits for room for a snapshot",
            RoomFor::Log => "waits for room for its Raft log",
            RoomFor::Checkpoint => "waits for room for a checkpoint",
        })
    }
}
