//! What a voter does when its own disk, or its checkpoints, fall behind its log.
//!
//! **Invariant: a slow or full disk fills neither its voter's memory nor the room that a checkpoint
//! needs, and it never stops an election.** A follower drops the entries that it is sent, and a
//! leader resigns. A follower whose disk is already full goes on for as long as its memory allows,
//! since it can serve reads from entries that it has applied and not written.

use super::disk_budget::{DiskState, TAIL_OVERDRAFT};
use super::raft::RaftView;
use crate::policy::room::Room;

/// A leader resigns when its disk has held it up for this many ticks of 20 ms on end: ten seconds.
pub const STALL_TICKS: u64 = 500;
/// A follower with no room takes entries until it has at least this much in memory, however short
/// its log is set to be. That is more than the others can log once their own disks are full.
const MIN_MEMORY_BYTES: u64 = 4 << 20;

/// How far one voter's disk has kept up with its log.
pub struct Backpressure {
    /// The most memory that the log may take.
    max_memory_bytes: u64,
    checkpointed: u64,
    ticks: u64,
    /// The last tick at which the log's writer was idle, or finished a write.
    wrote_at: u64,
    /// The last tick at which the log was within its limits, and the disk was not full.
    fitted_at: u64,
    /// The last tick at which a checkpoint was made, or none was overdue.
    checkpointed_at: u64,
}

impl Backpressure {
    /// The state of a voter that starts from the checkpoint at `checkpointed`, and is set to keep
    /// `log_bytes` of its log in memory.
    pub fn new(log_bytes: u64, checkpointed: u64) -> Backpressure {
        let max_memory_bytes = log_bytes * TAIL_OVERDRAFT;
        Backpressure {
            max_memory_bytes,
            checkpointed,
            ticks: 0,
            wrote_at: 0,
            fitted_at: 0,
            checkpointed_at: 0,
        }
    }

    /// Notes that a write to the log has become durable.
    pub fn note_write(&mut self) {
        self.wrote_at = self.ticks;
    }

    /// Notes that the index is durable up to this entry.
    pub fn note_checkpoint(&mut self, index: u64) {
        self.checkpointed = self.checkpointed.max(index);
        self.checkpointed_at = self.ticks;
    }

    /// The index is durable up to this entry.
    pub fn checkpointed(&self) -> u64 {
        self.checkpointed
    }

    /// The last entry that the log could drop. After a snapshot, the checkpoint can be ahead of it.
    pub fn expendable(&self, raft: &impl RaftView) -> u64 {
        self.checkpointed.min(raft.applied())
    }

    /// Advances time by one tick, and returns whether this voter must resign as leader.
    ///
    /// The followers can commit without the leader's disk, so Raft would keep it in office. But it
    /// would apply nothing, and so admit no new incarnation, and its log would fill its memory. It
    /// stays if `is_majority_full`: there may be no room to elect another, and reads need a leader.
    #[must_use]
    pub fn tick(
        &mut self,
        raft: &impl RaftView,
        disks: &DiskState,
        is_writer_idle: bool,
        is_majority_full: impl FnOnce() -> bool,
    ) -> bool {
        self.ticks += 1;
        if is_writer_idle {
            self.wrote_at = self.ticks;
        }
        if !self.is_over_limit(raft, disks) && disks.own.room != Room::None {
            self.fitted_at = self.ticks;
        }
        // A follower keeps this time too, so that it gives way at once if it is elected.
        let backlog_bytes = raft.log_bytes_after(self.checkpointed);
        let max_backlog_bytes = match disks.majority {
            Room::Plenty => disks.limits.max_backlog_bytes(),
            _ => disks.limits.backlog_bytes(),
        };
        if backlog_bytes < max_backlog_bytes / 2 || self.expendable(raft) >= raft.committed() {
            self.checkpointed_at = self.ticks;
        }
        let is_held_up = backlog_bytes >= max_backlog_bytes && disks.majority != Room::None;
        let appended_at = if is_held_up { self.checkpointed_at } else { self.ticks };
        let stalled_ticks = self.ticks - self.wrote_at.min(self.fitted_at).min(appended_at);
        let must_resign = raft.is_leader() && stalled_ticks >= STALL_TICKS && !is_majority_full();
        if must_resign {
            // If nobody does better, it may be elected again, and must then be given time.
            (self.fitted_at, self.checkpointed_at) = (self.ticks, self.ticks);
        }
        must_resign
    }

    /// Whether this follower must drop entries, for lack of memory or of room on disk. A new leader
    /// answers no reads until it has committed an entry, so its first ones are always taken.
    pub fn refuses_entries(&self, raft: &impl RaftView, disks: &DiskState) -> bool {
        self.is_over_limit(raft, disks) && raft.has_committed_in_term()
    }

    /// Whether the log is too large, and a checkpoint of what is committed would shorten it.
    fn is_over_limit(&self, raft: &impl RaftView, disks: &DiskState) -> bool {
        let lacks_memory = raft.log_bytes() > self.max_memory_bytes;
        let lacks_room =
            || raft.log_bytes_after(self.checkpointed) > 2 * disks.limits.backlog_bytes();
        let is_too_large = match disks.own.room {
            Room::Plenty if disks.majority == Room::Plenty => lacks_memory,
            // No checkpoint shortens the tail that is kept while the others are short of room.
            Room::Plenty => {
                raft.log_bytes() > self.max_memory_bytes + disks.limits.kept_tail_bytes()
            }
            Room::Tight | Room::Reserve => lacks_room(),
            // There is no room left to save, and entries in memory let it go on serving reads.
            Room::None => lacks_memory && raft.log_bytes() > MIN_MEMORY_BYTES && lacks_room(),
        };
        is_too_large && self.expendable(raft) < raft.committed()
    }
}
