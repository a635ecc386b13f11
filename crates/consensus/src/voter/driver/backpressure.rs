//! What a voter does when its disk or its checkpoints fall behind its log.
//!
//! A follower stops taking entries, and a leader resigns. A follower whose disk is full goes on for
//! as long as its memory allows, since it can serve reads from entries that it has not written.

use std::sync::Arc;

use raft::eraftpb::{Message, MessageType};
use shardwright_api::RoomFor;
use shardwright_core::model::membership::server_of;
use shardwright_core::policy::room::Room;

use crate::voter::library::{RaftNode, Replication};
use crate::voter::log::TAIL_OVERDRAFT;
use crate::voter::shared::Shared;

/// A leader resigns when its disk has held it up for this many ticks on end: ten seconds.
const STALL_TICKS: u64 = 500;
/// A follower with no room takes entries until it has at least this much in memory, however short
/// its tail is set to be. That is more than the others can log once their own disks are full.
const LEAST_MEMORY_BYTES: u64 = 4 << 20;

pub(super) struct Backpressure {
    shared: Arc<Shared>,
    checkpointed: u64,
    ticks: u64,
    /// The last tick at which the writer was idle or finished something.
    wrote_at: u64,
    /// The last tick at which the log was not overdrawn.
    fitted_at: u64,
}

impl Backpressure {
    pub(super) fn new(shared: Arc<Shared>, checkpointed: u64) -> Backpressure {
        Backpressure { shared, checkpointed, ticks: 0, wrote_at: 0, fitted_at: 0 }
    }

    pub(super) fn note_write(&mut self) {
        self.wrote_at = self.ticks;
    }

    pub(super) fn note_checkpoint(&mut self, index: u64) {
        self.checkpointed = self.checkpointed.max(index);
    }

    /// The index is durable up to here.
    pub(super) fn checkpointed(&self) -> u64 {
        self.checkpointed
    }

    /// The last entry that the log could let go of. A checkpoint can be ahead of the log's disk.
    pub(super) fn expendable(&self, raft: &RaftNode) -> u64 {
        self.checkpointed.min(raft.applied())
    }

    /// Has a leader resign if its disk has held it up for long.
    ///
    /// The followers can commit without the leader's disk, so Raft would keep it in office. But it
    /// would apply nothing, and so seat no new incarnation, and its log would fill its memory.
    /// If most disks are full, though, there may be no room to elect another, and reads need a leader.
    pub(super) fn tick(&mut self, raft: &mut RaftNode, is_writer_idle: bool) {
        self.ticks += 1;
        if is_writer_idle {
            self.wrote_at = self.ticks;
        }
        if !self.is_overdrawn(raft) && self.shared.disk_budget.own_room() != Room::None {
            self.fitted_at = self.ticks;
        }
        let stalled_ticks = self.ticks - self.wrote_at.min(self.fitted_at);
        if raft.is_leader()
            && stalled_ticks >= STALL_TICKS
            && !self.shared.disk_budget.is_majority_waiting_for_room()
        {
            tracing::warn!("this server's disk is not keeping up, so it resigns as leader");
            raft.step_down();
            // If nobody does better, it may be elected again, and must then be given time.
            self.fitted_at = self.ticks;
        }
    }

    /// Whether this follower must drop entries, for lack of memory or of room on disk. A new leader
    /// answers no reads until it has committed an entry, so its first ones are always taken.
    pub(super) fn refuses_entries(&self, raft: &RaftNode) -> bool {
        self.is_overdrawn(raft) && raft.has_committed_in_term()
    }

    /// Whether this follower must stop taking entries until it has checkpointed the ones it has.
    fn is_overdrawn(&self, raft: &RaftNode) -> bool {
        let log = raft.log();
        let lacks_memory =
            log.bytes() > self.shared.context.settings.log_tail_bytes() * TAIL_OVERDRAFT;
        let lacks_room = || {
            log.bytes_after(self.checkpointed)
                > 2 * self.shared.disk_budget.limits().backlog_bytes()
        };
        let is_over = match self.shared.disk_budget.own_room() {
            Room::Plenty => lacks_memory,
            Room::Tight | Room::Reserve => lacks_room(),
            // There is no room left to save, and entries in memory let it go on serving reads.
            Room::None => lacks_memory && log.bytes() > LEAST_MEMORY_BYTES && lacks_room(),
        };
        is_over && self.expendable(raft) < raft.committed()
    }
}

/// Whether a follower's message says nothing about its disk, and so need not wait for it. Reads wait
/// for the answers to heartbeats. A refusal of entries makes the leader send those that the follower
/// lacks, and one whose disk is full serves reads by applying them from memory.
pub(super) fn promises_nothing(message: &Message) -> bool {
    match message.msg_type {
        MessageType::MsgHeartbeatResponse => true,
        MessageType::MsgAppendResponse => message.reject,
        _ => false,
    }
}

/// Raft ignores an append that begins before the follower's commit index. But a leader that has had
/// no acknowledgement begins each at the same place, so a follower whose disk is full would get no more.
pub(super) fn skip_entries_through(index: u64, append: &mut Message) {
    if let Some(at) = append.entries.iter().position(|entry| entry.index == index) {
        append.index = index;
        append.log_term = append.entries[at].term;
        append.entries = append.entries.as_slice()[at + 1..].into();
    }
}

/// A leader that is probing such a follower would never get further than one append past its last
/// acknowledgement. But what the follower has committed matches the leader's log, so the probe can begin there.
/// Other followers are not helped so, since their acknowledgements set the pace of catching up.
pub(super) fn probe_after_commit(shared: &Shared, raft: &mut RaftNode, answer: &Message) {
    let is_current = answer.msg_type == MessageType::MsgHeartbeatResponse
        && raft.is_leader()
        && answer.term == raft.term()
        && answer.commit <= raft.committed();
    if is_current
        && let Some(peer) = raft.replica(answer.from)
        && peer.replication == Replication::Probing
        && let (report, _) = shared.context.peers.report_of(server_of(answer.from))
        && report.status.waits_for_room == Some(RoomFor::Log)
    {
        raft.skip_through(peer.id, answer.commit);
    }
}
