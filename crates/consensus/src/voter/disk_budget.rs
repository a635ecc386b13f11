//! Measuring this voter's disk, and collecting what the others report of theirs.
//!
//! The core's [`disk_budget`] says what follows from those figures.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_api::RoomFor;
use shardwright_core::maintenance::compaction;
use shardwright_core::maintenance::history::LastHour;
use shardwright_core::model::index::Index;
use shardwright_core::model::repeats;
use shardwright_core::model::retained::Caps;
use shardwright_core::policy::room::{Purpose, Room};
use shardwright_core::state::read::State;
use shardwright_core::voting::disk_budget::{
    self, ArchiveRoom, Configured, DiskState, IndexRoom, Limits, Measurement, RecordLimit,
    VoterRoom,
};
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::Report;
use shardwright_runtime::settings::Settings;
use shardwright_runtime::watch::Watch;
use shardwright_store::ballast;

const MEASURE_INTERVAL: Duration = Duration::from_millis(500);

/// The settings that take room, lowered to what a file system of `total_bytes` can bear.
pub(super) fn limits_for(settings: &Settings, total_bytes: u64) -> Limits {
    limits_with(settings, settings.caps(), total_bytes)
}

fn limits_with(settings: &Settings, caps: Caps, total_bytes: u64) -> Limits {
    let configured = Configured {
        caps,
        log_bytes: settings.log_tail_bytes(),
        ballast_bytes: settings.ballast_bytes,
        reserve_bytes: settings.reserve(total_bytes),
    };
    Limits::new(configured, total_bytes)
}

/// Whether a server with this index would have room for new keys, once it had a voter's ballast and
/// Raft log too. It blocks on the disk.
pub(super) fn has_room_to_vote(context: &Context, index: &dyn Index) -> bool {
    let Ok(space) = context.disk.space() else { return false };
    let limits = limits_for(&context.settings, space.total_bytes);
    let measured = Measurement {
        total_bytes: space.total_bytes,
        free_bytes: space.free_bytes.saturating_sub(limits.ballast_bytes + limits.log_bytes),
        ballast_bytes: limits.ballast_bytes,
        index_bytes: index.stored_bytes(),
        ..Measurement::default()
    };
    limits.room(&measured) < Room::Reserve
}

/// The last measurements of room, on this voter and on the others.
pub struct DiskBudget {
    context: Arc<Context>,
    index: Arc<dyn Index>,
    state: Arc<Watch<State>>,
    limits: Watch<Limits>,
    last_hour: Mutex<LastHour>,
    own: Watch<IndexRoom>,
    majority: Watch<Room>,
    record_limit: Watch<RecordLimit>,
    marker_limit: Watch<RecordLimit>,
    /// Whether the log may grow no further without a checkpoint.
    needs_checkpoint: AtomicBool,
    archive: Watch<ArchiveRoom>,
    index_bytes: AtomicU64,
    free_for_keys_bytes: AtomicU64,
    archive_bytes: AtomicU64,
    tail_bytes: AtomicU64,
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
            last_hour: Mutex::default(),
            own: Watch::new(IndexRoom::default()),
            majority: Watch::new(Room::Plenty),
            record_limit: Watch::new(RecordLimit::default()),
            marker_limit: Watch::new(RecordLimit::default()),
            needs_checkpoint: AtomicBool::new(false),
            archive: Watch::new(ArchiveRoom {
                room_bytes: u64::MAX,
                cheap_bytes: u64::MAX,
                is_tight: false,
            }),
            index_bytes: AtomicU64::new(0),
            free_for_keys_bytes: AtomicU64::new(0),
            archive_bytes: AtomicU64::new(0),
            tail_bytes: AtomicU64::new(0),
        }
    }

    /// What the Raft entries that are kept for other voters take on disk.
    pub fn archive_bytes(&self) -> u64 {
        self.archive_bytes.load(Ordering::Relaxed)
    }

    pub(super) fn set_archive_bytes(&self, bytes: u64) {
        self.archive_bytes.store(bytes, Ordering::Relaxed);
    }

    pub(super) fn set_tail_bytes(&self, bytes: u64) {
        self.tail_bytes.store(bytes, Ordering::Relaxed);
    }

    /// The settings that take room, as this disk's size limits them.
    pub fn limits(&self) -> Limits {
        self.limits.get()
    }

    /// The latest figures, for the core's rules.
    pub(super) fn now(&self) -> DiskState {
        DiskState { limits: self.limits(), own: self.index_room(), majority: self.room() }
    }

    /// What this server tells the others of its room.
    pub fn index_room(&self) -> IndexRoom {
        self.own.get()
    }

    /// Waits until [`DiskBudget::index_room`] differs from `known`.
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

    /// How large a record a majority of the voters has room for.
    pub fn record_limit(&self) -> RecordLimit {
        self.record_limit.get()
    }

    /// How large a record of expiry's delete markers a majority has room for.
    pub fn marker_limit(&self) -> RecordLimit {
        self.marker_limit.get()
    }

    pub(super) fn archive_room(&self) -> ArchiveRoom {
        self.archive.get()
    }

    /// Whether the archive is no longer cheap. The excess goes when the grace period ends. While the bound
    /// on disk use is tight, so does that of the log's tail, which is kept for good only on a full disk.
    pub fn has_excess_archive(&self) -> bool {
        let ArchiveRoom { cheap_bytes, is_tight, .. } = self.archive_room();
        let counts_tail = is_tight && !self.is_low_on_disk();
        self.archive_bytes() > cheap_bytes
            || counts_tail && self.tail_bytes.load(Ordering::Relaxed) > cheap_bytes
    }

    /// Whether so many voters are absent that their index and log could break the bound on disk use.
    pub(super) fn is_tight(&self) -> bool {
        let absent = self.context.peers.set_health().absent(Purpose::Upkeep);
        compaction::is_tight(self.context.identity.shape, absent)
    }

    /// Whether another voter has no room for a copy of the index, garbage included.
    pub(super) fn has_stranded_peer(&self) -> bool {
        let waits = self.context.peers.of_serving_peers(|report| report.status.waits_for_room);
        waits.contains(&Some(RoomFor::Snapshot))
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
        let mut voters = self.context.peers.of_serving_peers(|report| {
            let index = report.status.index.as_ref();
            let (index_bytes, free_for_keys_bytes) =
                index.map_or((0, 0), |index| (index.bytes, index.free_bytes));
            VoterRoom { own: report.index, index_bytes, free_for_keys_bytes }
        });
        let (index_bytes, free_for_keys_bytes) = self.index_and_free_bytes();
        voters.push(VoterRoom { own: self.index_room(), index_bytes, free_for_keys_bytes });
        // Voters that only others can hear are taken to have room. Otherwise a full voter with
        // broken links would judge by the few that it reaches, though a majority without it may
        // exist.
        voters
            .resize(voters.len() + self.context.peers.heard_only_by_others(), VoterRoom::default());
        self.record_limit.set(RecordLimit::of_majority(self.context.identity.shape, &voters));
        self.marker_limit.set(RecordLimit::for_new_keys(self.context.identity.shape, &voters));
        let room = disk_budget::majority_room(self.context.identity.shape, &voters);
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
        room_waits.most_urgent().is_some()
            && writers + peers.heard_only_by_others() < identity.shape.threshold()
    }

    /// Measures this server's room, and blocks on the disk to do so. If the disk gives an error,
    /// the last measurement stays, since the tasks that write will meet that error themselves.
    pub(super) fn measure_room(&self) {
        let Context { disk, settings, room_waits, identity, .. } = &*self.context;
        let (Ok(space), Ok(ballast_bytes)) = (disk.space(), ballast::len(&**disk)) else { return };
        let limits = limits_with(settings, self.caps(), space.total_bytes);
        let measured = Measurement {
            total_bytes: space.total_bytes,
            free_bytes: space.free_bytes,
            ballast_bytes,
            index_bytes: self.index.stored_bytes(),
            archive_bytes: self.archive_bytes(),
            waits_for: room_waits.most_urgent(),
            needs_checkpoint: self.needs_checkpoint.load(Ordering::Relaxed),
        };
        let sizes = self.state.get().meta.sizes();
        let live_bytes = sizes.values().map(|size| size.live_bytes).fold(0, u64::saturating_add);

        self.limits.set(limits);
        self.index_bytes.store(measured.index_bytes, Ordering::Relaxed);
        self.free_for_keys_bytes.store(limits.free_for_keys_bytes(&measured), Ordering::Relaxed);
        let archive = limits.archive_room(&measured, identity.shape, live_bytes);
        let is_tight = self.is_tight();
        self.archive.set(if is_tight {
            archive.tightened(identity.shape, live_bytes)
        } else {
            archive
        });
        self.own.update(|own| {
            own.room = limits.room(&measured);
            own.has_reserve = limits.has_reserve(&measured);
            own.record_limit = limits.record_limit(&measured);
        });
    }

    /// The default cap on history grows to hold the last hour. Any other is kept as it is. The cap on
    /// idempotency keys grows to hold those that no trim would remove.
    fn caps(&self) -> Caps {
        let (mut caps, state) = (self.context.settings.caps(), self.state.get());
        if state.meta.retained.idempotency_keys > caps.idempotency_keys {
            let recent = repeats::recent_keys(&state).unwrap_or(u64::MAX);
            caps.idempotency_keys = caps.idempotency_keys.max(recent);
        }
        if caps.history_bytes == Settings::default().history_bytes
            && state.meta.retained.history_bytes > caps.history_bytes / 2
        {
            let now = self.context.peers.time().known();
            let passed_ms = now.map_or(state.meta.passed_ms, |now| now.earliest_ms);
            let bytes = self.last_hour.lock().bytes(&state, passed_ms);
            // What cannot be read is not known to be old.
            caps.history_bytes = caps.history_bytes.max(bytes.unwrap_or(u64::MAX));
        }
        caps
    }

    fn refill_ballast(&self) -> std::io::Result<()> {
        let disk = &*self.context.disk;
        let limits = self.limits();
        let free_bytes = disk.space()?.free_bytes;
        if limits.should_refill_ballast(ballast::len(disk)?, free_bytes, self.own_room()) {
            ballast::refill(disk, limits.ballast_bytes)?;
        }
        Ok(())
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_of_eight_gibibytes_lowers_no_default() {
        let settings = Settings::default();
        let limits = limits_for(&settings, 8 << 30);
        assert_eq!(limits, limits_for(&settings, u64::MAX));
        assert_eq!(limits.caps, settings.caps());
    }
}
