//! What a voter does when its disk or its checkpoints fall behind its log.
//!
//! A follower stops taking entries, and a leader resigns. A follower whose disk is full goes on for
//! as long as its memory allows, since it can serve reads from entries that it has not written.

use std::sync::Arc;

use raft::eraftpb::{Message, MessageType};
use raft::{ProgressState, Raft, StateRole};
use shardwright_api::RoomFor;
use shardwright_core::membership::server_of;
use shardwright_core::room::Room;

use super::Voter;
use super::log::Log;
use super::retention::TAIL_OVERDRAFT;

/// A leader resigns when its disk has held it up for this many ticks on end: ten seconds.
const STALL_TICKS: u64 = 500;
/// A follower with no room takes entries until it has at least this much in memory, however short
/// its tail is set to be. That is more than the others can log once their own disks are full.
const LEAST_MEMORY_BYTES: u64 = 4 << 20;

pub(super) struct Backpressure {
    voter: Arc<Voter>,
    checkpointed: u64,
    ticks: u64,
    /// The last tick at which the writer was idle or finished something.
    wrote_at: u64,
    /// The last tick at which the log was not overdrawn.
    fitted_at: u64,
}

impl Backpressure {
    pub(super) fn new(voter: Arc<Voter>, checkpointed: u64) -> Backpressure {
        Backpressure { voter, checkpointed, ticks: 0, wrote_at: 0, fitted_at: 0 }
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
    pub(super) fn expendable(&self, raft: &Raft<Log>) -> u64 {
        self.checkpointed.min(raft.raft_log.applied)
    }

    /// Has a leader resign if its disk has held it up for long.
    ///
    /// The followers can commit without the leader's disk, so Raft would keep it in office. But it
    /// would apply nothing, and so seat no new incarnation, and its log would fill its memory.
    /// If most disks are full, though, there may be no room to elect another, and reads need a leader.
    pub(super) fn tick(&mut self, raft: &mut Raft<Log>, is_writer_idle: bool) {
        self.ticks += 1;
        if is_writer_idle {
            self.wrote_at = self.ticks;
        }
        if !self.is_overdrawn(raft) && self.voter.own_room() != Room::None {
            self.fitted_at = self.ticks;
        }
        let stalled_ticks = self.ticks - self.wrote_at.min(self.fitted_at);
        if raft.state == StateRole::Leader
            && stalled_ticks >= STALL_TICKS
            && !self.voter.is_majority_waiting_for_room()
        {
            tracing::warn!("this server's disk is not keeping up, so it resigns as leader");
            raft.become_follower(raft.term, raft::INVALID_ID);
            // If nobody does better, it may be elected again, and must then be given time.
            self.fitted_at = self.ticks;
        }
    }

    /// Whether this follower must drop entries, for lack of memory or of room on disk. A new leader
    /// answers no reads until it has committed an entry, so its first ones are always taken.
    pub(super) fn refuses_entries(&self, raft: &Raft<Log>) -> bool {
        self.is_overdrawn(raft) && raft.commit_to_current_term()
    }

    /// Whether this follower must stop taking entries until it has checkpointed the ones it has.
    fn is_overdrawn(&self, raft: &Raft<Log>) -> bool {
        let log = raft.store();
        let lacks_memory =
            log.bytes() > self.voter.context.settings.log_tail_bytes() * TAIL_OVERDRAFT;
        let lacks_room =
            || log.bytes_after(self.checkpointed) > 2 * self.voter.limits().backlog_bytes();
        let is_over = match self.voter.own_room() {
            Room::Plenty => lacks_memory,
            Room::Tight | Room::Reserve => lacks_room(),
            // There is no room left to save, and entries in memory let it go on serving reads.
            Room::None => lacks_memory && log.bytes() > LEAST_MEMORY_BYTES && lacks_room(),
        };
        is_over && self.expendable(raft) < raft.raft_log.committed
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
pub(super) fn probe_after_commit(voter: &Voter, raft: &mut Raft<Log>, answer: &Message) {
    let is_current = answer.msg_type == MessageType::MsgHeartbeatResponse
        && raft.state == StateRole::Leader
        && answer.term == raft.term
        && answer.commit <= raft.raft_log.committed;
    if is_current
        && let Some(peer) = raft.mut_prs().get_mut(answer.from)
        && peer.state == ProgressState::Probe
        && let (report, _) = voter.context.peers.report_of(server_of(answer.from))
        && report.status.waits_for_room == Some(RoomFor::Log)
    {
        peer.next_idx = peer.next_idx.max(answer.commit + 1);
    }
}
