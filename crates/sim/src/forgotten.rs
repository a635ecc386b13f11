//! Tracking disks that have *forgotten* acknowledged writes and still look sound, as after a
//! rollback, until they count as repaired.
//!
//! Promise 1 counts such a disk as a failure whether or not anyone has noticed. So the simulator
//! keeps its own record of what was on the disk, and never asks whether a peer could have noticed.

use shardwright_api::{NodeState, Service};
use shardwright_env::MemoryDisk;
use shardwright_store::RaftLog;

use crate::cluster::{Cluster, owner};
use crate::trace::{count, say};

/// What a disk must regain before it stops counting as a failure. A later incarnation that reports
/// `up` needs none of this.
#[derive(Clone, Copy, Debug)]
pub struct Forgotten {
    /// The latest incarnation that the server had.
    pub incarnation: u32,
    log: LogDebt,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum LogDebt {
    /// Its Raft log has forgotten nothing, or it has none.
    Nothing,
    /// Its Raft log had got this far.
    Reach(LogEnd),
    /// Nobody can tell what its Raft log has lost or will lose.
    Unknown,
}

/// How far a Raft log reaches: its vote and its last entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct LogEnd {
    /// The latest term, and whether a vote was cast in it.
    hard_state: (u64, bool),
    /// The term and the index of the last entry.
    last: (u64, u64),
}

impl LogEnd {
    fn read(copy: MemoryDisk, id: usize) -> Option<LogEnd> {
        let (_, log) = RaftLog::open(copy.shared(), owner(id)).ok()?;
        let last = log.entries.last().map(|entry| (entry.term, entry.index));
        Some(LogEnd {
            hard_state: (log.hard_state.term, log.hard_state.vote != 0),
            last: last.unwrap_or((log.base.term, log.base.index)),
        })
    }

    fn reaches(self, other: LogEnd) -> bool {
        self.hard_state >= other.hard_state && self.last >= other.last
    }
}

impl Cluster {
    /// The term and the index of the last entry in a voter's Raft log, if that can be read.
    pub fn last_entry(&self, id: usize) -> Option<(u64, u64)> {
        LogEnd::read(self.disk(id).copy(), id).map(|end| end.last)
    }

    /// The latest term in a voter's Raft log, or 0 if that cannot be read.
    pub fn durable_term(&self, id: usize) -> u64 {
        LogEnd::read(self.disk(id).durable_copy(), id).map_or(0, |end| end.hard_state.0)
    }

    /// Call this just before a stopped server's disk is made to forget.
    pub fn note_rollback(&self, id: usize) {
        let log = match self.set_of(id) {
            0 => LogEnd::read(self.disk(id).copy(), id).map_or(LogDebt::Unknown, LogDebt::Reach),
            _ => LogDebt::Nothing,
        };
        self.owe(id, log);
    }

    pub fn note_rotten_log(&self, id: usize) {
        self.owe(id, LogDebt::Unknown);
    }

    /// Notes that a server must show itself sound again, though its Raft log has lost nothing.
    pub fn note_doubt(&self, id: usize) {
        self.owe(id, LogDebt::Nothing);
    }

    fn owe(&self, id: usize, log: LogDebt) {
        self.own_status(id);
        // A server that has just rejoined does not report its new incarnation until it has started.
        let incarnation = RaftLog::open(self.disk(id).copy().shared(), owner(id))
            .map_or(0, |(log, _)| log.incarnation().0);
        let mut server = self.server(id);
        let incarnation = incarnation.max(server.incarnation);
        let log = match server.forgotten.map(|earlier| earlier.log) {
            None | Some(LogDebt::Nothing) => log,
            Some(earlier) if log == LogDebt::Nothing => earlier,
            Some(_) => LogDebt::Unknown,
        };
        server.forgotten = Some(Forgotten { incarnation, log });
    }

    /// Whether a server may contradict a vote or an acknowledgement of its own without knowing it.
    pub fn may_mislead(&self, id: usize) -> bool {
        let knows = self.server(id).knows_of_copy;
        !knows
            && self.is_harmed(id)
            && self.server(id).forgotten.is_some_and(|forgotten| forgotten.log != LogDebt::Nothing)
    }

    /// Stops counting a disk as a failure if it has been repaired in place. Its Raft log must
    /// durably reach as far as it once did. Its shares are known to be back only when its whole set
    /// has settled, since until then a pack that it once acknowledged may still be committed.
    pub fn look_for_repair(&self, id: usize) {
        let Some(mut forgotten) = self.server(id).forgotten else { return };
        let Some((_, node)) = self.process(id) else { return };
        let status = node.status();
        let own = &status.nodes[self.identity(id).place()];
        if own.incarnation != forgotten.incarnation || self.server(id).is_hiding_files {
            return;
        }
        if let LogDebt::Reach(end) = forgotten.log
            && LogEnd::read(self.disk(id).durable_copy(), id).is_some_and(|now| now.reaches(end))
        {
            forgotten.log = LogDebt::Nothing;
        }
        let is_at_rest =
            status.settled && status.nodes.iter().all(|node| node.state == NodeState::Up);
        let is_repaired = forgotten.log == LogDebt::Nothing && is_at_rest;
        if is_repaired {
            say(format_args!("s{id} has been repaired in place"));
            count("check: disks repaired without a new incarnation");
        }
        self.server(id).forgotten = (!is_repaired).then_some(forgotten);
    }
}
