//! How much room the voters have for the Raft log and the index, and what follows from that.
//!
//! Every voter stores every key, wherever its value goes, so the voters can fill while other sets
//! are empty. Each measures its own disk and reports a [`Room`] in its pings. What counts is the
//! room that a majority has, so that a full minority is no worse than an absent one:
//!
//! | room | free space | what changes |
//! |---|---|---|
//! | `Tight` | twice the reserve, or little more than a snapshot needs | The leader paces its log. |
//! | `Reserve` | three quarters of the reserve | Writes that add rows are refused, and history stops growing. |
//! | `None` | none, and half the ballast is spent | Deletes are refused too. |
//!
//! Even equal disks do not fill at quite the same time, and a voter that keys have filled to the brim
//! cannot apply the deletes that would empty it. So once a majority is `Tight`, the first voter to
//! reach its reserve stops new keys, unless something else has already taken most of that reserve.
//!
//! Values are refused at the whole reserve, so a first set that is full of values still has room for
//! the keys of other sets' values. Reads write nothing, but they need a leader, and an election
//! writes a vote and an entry. The second half of the ballast is kept for that. The leader
//! learns late that the first half is spent, so each voter also keeps the last third for itself, and
//! releases it only during an election.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use shardwright_api::RoomFor;
use shardwright_core::model::index::Index;
use shardwright_core::model::retained::Caps;
use shardwright_core::policy::room::Room;
use shardwright_core::state::read::State;
use shardwright_env::Space;
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{IndexRoom, Report};
use shardwright_runtime::settings::Settings;
use shardwright_runtime::watch::Watch;
use shardwright_store::ballast;

use super::log::TAIL_OVERDRAFT;

const MEASURE_INTERVAL: Duration = Duration::from_millis(500);

/// The parts of a file system that each of these may take at most. On one of 8 GiB or more, they
/// do not lower the default settings.
const HISTORY_DIVISOR: u64 = 8;
const LOG_DIVISOR: u64 = 64;
/// The archive takes at most this part of a file system, and leaves this many reserves free. So it
/// has given way before room is scarce.
const ARCHIVE_DIVISOR: u64 = 4;
const RESERVES_BESIDE_ARCHIVE: u64 = 3;
/// An archive is cheap if all voters' together take this part of the live bytes, or if it is smaller
/// than the index, or than this part of the log in memory.
const CHEAP_LIVE_DIVISOR: u64 = 16;
const CHEAP_TAIL_DIVISOR: u64 = 4;
/// A smaller file system is taken to have this size, so that no limit falls to nothing.
const LEAST_DISK_BYTES: u64 = 256 << 10;
/// While room is scarce, a checkpoint is due when the log has grown by this part of the reserve.
const CHECKPOINT_DIVISOR: u64 = 64;
const LEAST_CHECKPOINT_BYTES: u64 = 512;
/// The ballast takes at most this part of the reserve.
const BALLAST_DIVISOR: u64 = 32;
/// When history stops growing, it may still have this part of the reserve.
const LEAST_HISTORY_DIVISOR: u64 = 16;
/// This part of the ballast is released only during an election.
const ELECTION_DIVISOR: u64 = 3;
/// With the reserve reached, about this part of the ballast may be uncommitted.
const UNCOMMITTED_DIVISOR: u64 = 8;
/// A write to the log that finds no room first gets this part of the ballast.
const RELEASE_DIVISOR: u64 = 128;

/// The settings that take room, lowered to what a file system of some size can bear.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    pub caps: Caps,
    /// What history may have while the voters are down to their reserve, if it has less so far.
    pub least_history_bytes: u64,
    /// How much of the Raft log is kept in memory, and in `raft/`.
    pub(super) log_bytes: u64,
    /// While room is scarce, a checkpoint is due when the log has grown by this much.
    pub(super) checkpoint_log_bytes: u64,
    ballast_bytes: u64,
    reserve_bytes: u64,
}

impl Limits {
    pub(super) fn new(settings: &Settings, total_bytes: u64) -> Limits {
        let part = |divisor| total_bytes.max(LEAST_DISK_BYTES) / divisor;
        let history_bytes = settings.history_bytes.min(part(HISTORY_DIVISOR));
        let reserve_bytes = settings.reserve(total_bytes);
        Limits {
            caps: Caps { history_bytes, ..settings.caps() },
            least_history_bytes: reserve_bytes / LEAST_HISTORY_DIVISOR,
            log_bytes: settings.log_tail_bytes().min(part(LOG_DIVISOR)),
            checkpoint_log_bytes: (reserve_bytes / CHECKPOINT_DIVISOR)
                .max(LEAST_CHECKPOINT_BYTES)
                .min(settings.log_tail_bytes()),
            ballast_bytes: settings.ballast_bytes.min(reserve_bytes / BALLAST_DIVISOR),
            reserve_bytes,
        }
    }

    /// How far the log may run ahead of its checkpoint, or of a follower, when room is scarce. On a
    /// disk with no room for a checkpoint, that still leaves deletes their part of the ballast.
    pub(super) fn backlog_bytes(&self) -> u64 {
        self.checkpoint_log_bytes + self.checkpoint_log_bytes.max(self.ballast_bytes)
    }

    /// How far a leader's log may run ahead of its checkpoint while room seems plenty. Its next
    /// checkpoint must still fit, and may take twice as much as those entries do.
    pub(super) fn most_backlog_bytes(&self) -> u64 {
        (self.reserve_bytes / 2).max(self.log_bytes * TAIL_OVERDRAFT)
    }

    /// What only an election may take of the ballast.
    pub(super) fn election_bytes(&self) -> u64 {
        self.ballast_bytes / ELECTION_DIVISOR
    }

    /// How much may be uncommitted when disks may have nothing but their ballast. A new leader must
    /// commit all that it inherits, so that has to fit in [`Limits::election_bytes`].
    pub(super) fn uncommitted_bytes(&self) -> u64 {
        (self.ballast_bytes / UNCOMMITTED_DIVISOR).max(1)
    }

    /// What to release from the ballast at first. Whatever else writes to the disk may take what the
    /// log leaves of it, so it is little.
    pub(super) fn release_bytes(&self) -> u64 {
        (self.ballast_bytes / RELEASE_DIVISOR).max(1)
    }

    fn free_for_keys(&self, free_bytes: u64) -> u64 {
        free_bytes.saturating_sub(self.reserve_bytes / 4 * 3)
    }

    fn room(&self, free_bytes: u64, ballast_bytes: u64, index_bytes: u64) -> Room {
        // Indexes differ by their garbage, so a follower may have less room than the majority has.
        let snapshot_bytes = index_bytes + index_bytes / 2;
        if free_bytes + ballast_bytes <= self.ballast_bytes / 2 {
            Room::None
        } else if self.free_for_keys(free_bytes) == 0 {
            Room::Reserve
        } else if free_bytes <= snapshot_bytes.max(self.reserve_bytes * 2) {
            Room::Tight
        } else {
            Room::Plenty
        }
    }
}

/// What the archive of old Raft entries may take.
#[derive(Clone, Copy)]
pub(super) struct ArchiveRoom {
    /// As far as the disk goes.
    pub(super) room_bytes: u64,
    /// Up to this size it hardly adds to what the cluster takes for each live byte.
    pub(super) cheap_bytes: u64,
}

/// The last measurements of room, on this voter and on the others.
pub struct DiskBudget {
    context: Arc<Context>,
    index: Arc<dyn Index>,
    state: Arc<Watch<State>>,
    limits: Watch<Limits>,
    own: Watch<IndexRoom>,
    majority: Watch<Room>,
    /// Whether the log may grow no further without a checkpoint.
    needs_checkpoint: AtomicBool,
    archive: Watch<ArchiveRoom>,
    index_bytes: AtomicU64,
    free_for_keys_bytes: AtomicU64,
    archive_bytes: AtomicU64,
}

impl DiskBudget {
    pub(super) fn new(
        context: Arc<Context>,
        index: Arc<dyn Index>,
        state: Arc<Watch<State>>,
        limits: Limits,
    ) -> DiskBudget {
        DiskBudget {
            context,
            index,
            state,
            limits: Watch::new(limits),
            own: Watch::new(IndexRoom::default()),
            majority: Watch::new(Room::Plenty),
            needs_checkpoint: AtomicBool::new(false),
            archive: Watch::new(ArchiveRoom { room_bytes: u64::MAX, cheap_bytes: u64::MAX }),
            index_bytes: AtomicU64::new(0),
            free_for_keys_bytes: AtomicU64::new(0),
            archive_bytes: AtomicU64::new(0),
        }
    }

    /// What the Raft entries that are kept for other voters take on disk.
    pub fn archive_bytes(&self) -> u64 {
        self.archive_bytes.load(Ordering::Relaxed)
    }

    pub(super) fn set_archive_bytes(&self, bytes: u64) {
        self.archive_bytes.store(bytes, Ordering::Relaxed);
    }

    /// The settings that take room, as this disk's size limits them.
    pub fn limits(&self) -> Limits {
        self.limits.get()
    }

    /// What this server tells the others of its room.
    pub fn index_room(&self) -> IndexRoom {
        self.own.get()
    }

    /// Returns when that is no longer `known`.
    pub async fn index_room_changed(&self, known: IndexRoom) {
        self.own.wait(|&now| (now != known).then_some(())).await;
    }

    /// The size of the index, and how much it may grow before this server has no room for keys.
    pub fn index_and_free_bytes(&self) -> (u64, u64) {
        let DiskBudget { index_bytes, free_for_keys_bytes, .. } = self;
        (index_bytes.load(Ordering::Relaxed), free_for_keys_bytes.load(Ordering::Relaxed))
    }

    /// The room on this server's disk.
    pub fn own_room(&self) -> Room {
        self.index_room().room
    }

    /// Asks the leader to order nothing more until this server's index has been compacted, or stops
    /// asking.
    pub(super) fn want_pause(&self, wants_pause: bool) {
        self.own.update(|own| own.wants_pause = wants_pause);
    }

    /// The room that a majority of the voters has.
    pub fn room(&self) -> Room {
        self.majority.get()
    }

    pub(super) fn archive_room(&self) -> ArchiveRoom {
        self.archive.get()
    }

    /// Whether the archive is no longer cheap. The excess goes when the grace period ends.
    pub fn has_excess_archive(&self) -> bool {
        self.archive_bytes() > self.archive_room().cheap_bytes
    }

    /// Whether room is scarce, for this server or for most.
    pub(super) fn is_low_on_disk(&self) -> bool {
        self.own_room().max(self.room()) != Room::Plenty
    }

    /// Returns when a majority's room is `room` or less.
    pub async fn room_down_to(&self, room: Room) {
        self.majority.wait(|&now| (now >= room).then_some(())).await;
    }

    /// Works out a majority's room from the last pings.
    /// `backlog_bytes` is how far this server's log is ahead of its checkpoint.
    pub(super) fn judge_room(&self, backlog_bytes: u64) {
        let needs_checkpoint = backlog_bytes >= self.limits().backlog_bytes();
        self.needs_checkpoint.store(needs_checkpoint, Ordering::Relaxed);
        let mut voters = self.context.peers.of_serving_peers(|report| report.index);
        voters.push(self.index_room());
        // Or a full voter with broken links would take the few that it reaches for the only majority.
        voters
            .resize(voters.len() + self.context.peers.heard_only_by_others(), IndexRoom::default());
        let room = common_room(voters, self.context.identity.shape.threshold());
        self.majority.update(|majority| *majority = room);
    }

    /// Whether this server is waiting for room, and so are too many others for a successor to do
    /// any better.
    pub(super) fn is_majority_waiting_for_room(&self) -> bool {
        let Context { peers, room_waits, identity, .. } = &*self.context;
        let can_write = |report: &Report| {
            report.index.room != Room::None && report.status.waits_for_room.is_none()
        };
        let writers = peers.of_serving_peers(can_write).into_iter().filter(|&can| can).count();
        room_waits.gravest().is_some()
            && writers + peers.heard_only_by_others() < identity.shape.threshold()
    }

    /// Measures this server's room. It waits for the disk. A disk that cannot say keeps its last
    /// measurement: the tasks that need it will find out soon enough.
    pub(super) fn measure_room(&self) {
        let Context { disk, settings, room_waits, .. } = &*self.context;
        let (Ok(space), Ok(ballast_bytes)) = (disk.space(), ballast::len(&**disk)) else { return };
        let limits = Limits::new(settings, space.total_bytes);
        self.limits.set(limits);
        let index_bytes = self.index.stored_bytes();
        self.index_bytes.store(index_bytes, Ordering::Relaxed);
        // The archive gives way to the index, so its room counts as free.
        let free_for_keys_bytes =
            limits.free_for_keys(space.free_bytes.saturating_add(self.archive_bytes()));
        self.free_for_keys_bytes.store(free_for_keys_bytes, Ordering::Relaxed);
        let room = match room_waits.gravest() {
            Some(RoomFor::Start | RoomFor::Snapshot | RoomFor::Log) => Room::None,
            Some(RoomFor::Checkpoint) if self.needs_checkpoint.load(Ordering::Relaxed) => {
                Room::None
            }
            Some(RoomFor::Checkpoint) | None => {
                limits.room(space.free_bytes, ballast_bytes, index_bytes)
            }
        };
        self.measure_archive_room(space, room);
        let has_reserve = space.free_bytes > limits.reserve_bytes / 4;
        self.own.update(|own| {
            own.room = room;
            own.has_reserve = has_reserve;
        });
    }

    fn measure_archive_room(&self, space: Space, room: Room) {
        let limits = self.limits();
        let room_bytes = (space.free_bytes.saturating_add(self.archive_bytes()))
            .saturating_sub(limits.reserve_bytes * RESERVES_BESIDE_ARCHIVE)
            .min(if room == Room::None { 0 } else { space.total_bytes / ARCHIVE_DIVISOR });
        let sizes = self.state.get().meta.sizes();
        let live_bytes = sizes.values().map(|size| size.live_bytes).fold(0, u64::saturating_add);
        let voters = self.context.identity.shape.servers() as u64;
        let cheap_bytes = (live_bytes / voters / CHEAP_LIVE_DIVISOR)
            .max(self.index.stored_bytes())
            .max(limits.log_bytes / CHEAP_TAIL_DIVISOR);
        self.archive.set(ArchiveRoom { room_bytes, cheap_bytes });
    }

    /// Makes the ballast whole, unless that would take room which the log is about to need.
    fn refill_ballast(&self) -> std::io::Result<()> {
        let (disk, wanted_bytes) = (&*self.context.disk, self.limits().ballast_bytes);
        let Space { free_bytes, .. } = disk.space()?;
        let is_due = ballast::len(disk)? < wanted_bytes
            && free_bytes >= 2 * wanted_bytes
            && self.own_room() != Room::None;
        if is_due { ballast::refill(disk, wanted_bytes) } else { Ok(()) }
    }

    /// Keeps the measurement fresh and the ballast whole.
    pub(super) async fn run(self: Arc<Self>) {
        let env = &self.context.env;
        loop {
            let budget = self.clone();
            env.blocking(move || {
                budget.measure_room();
                if let Err(error) = budget.refill_ballast() {
                    tracing::debug!(%error, "the ballast could not be refilled");
                }
            })
            .await;
            env.sleep(MEASURE_INTERVAL).await;
        }
    }
}

/// The room of a cluster in which these voters are serving. Without a majority, room is not the trouble.
fn common_room(mut voters: Vec<IndexRoom>, majority: usize) -> Room {
    voters.sort_unstable_by_key(|voter| voter.room);
    let is_worth_saving = |voter: &IndexRoom| voter.room == Room::Reserve && voter.has_reserve;
    match voters.get(majority - 1).map(|voter| voter.room) {
        Some(Room::Tight) if voters.iter().any(is_worth_saving) => Room::Reserve,
        room => room.unwrap_or_default(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    #[test]
    fn a_disk_of_eight_gibibytes_lowers_no_default() {
        let settings = Settings::default();
        let limits = Limits::new(&settings, 8 << 30);
        assert_eq!(limits, Limits::new(&settings, u64::MAX));
        assert_eq!(limits.caps, settings.caps());
    }

    #[test]
    fn one_full_voter_stops_keys_only_if_the_others_are_nearly_full_and_it_can_be_saved() {
        let voter = |room, has_reserve| IndexRoom { room, has_reserve, wants_pause: false };
        let with_two =
            |room, third| common_room(vec![voter(room, true), third, voter(room, true)], 2);
        assert_eq!(with_two(Room::Plenty, voter(Room::Reserve, true)), Room::Plenty);
        assert_eq!(with_two(Room::Tight, voter(Room::Reserve, true)), Room::Reserve);
        assert_eq!(with_two(Room::Tight, voter(Room::Reserve, false)), Room::Tight);
        assert_eq!(with_two(Room::Tight, voter(Room::None, true)), Room::Tight);
        assert_eq!(with_two(Room::None, voter(Room::Plenty, true)), Room::None);
        assert_eq!(common_room(vec![voter(Room::None, false)], 2), Room::Plenty);
    }

    #[test]
    fn keys_stop_after_values_and_deletes_when_half_the_ballast_is_spent() {
        let limits = Limits::new(&Settings::default(), 16 << 30);
        let whole = limits.ballast_bytes;
        assert_eq!(limits.room(2049 * MIB, whole, 0), Room::Plenty);
        assert_eq!(limits.room(2049 * MIB, whole, 1500 * MIB), Room::Tight);
        assert_eq!(limits.room(1024 * MIB, whole, 0), Room::Tight);
        assert_eq!(limits.room(768 * MIB, whole, 0), Room::Reserve);
        assert_eq!(limits.room(0, whole / 2 + 1, 0), Room::Reserve);
        assert_eq!(limits.room(0, whole / 2, 0), Room::None);
    }
}
