//! Deciding what the writer must make durable, and when.

use raft::Ready;
use raft::eraftpb;
use shardwright_core::voting::raft::RaftView;
use shardwright_env::Moment;
use shardwright_store::{Base, HardState, LogWrite};
use tokio::sync::{mpsc, oneshot};

use super::unpersisted::{Held, Unpersisted};
use crate::voter::library::RaftNode;
use crate::voter::log::Log;
use crate::voter::wire;
use crate::voter::writer::Job;

/// A commit index gets a write of its own when the log has had none for this many ticks.
const IDLE_TICKS: u64 = 3;

pub(super) struct Persistence {
    pub(super) unpersisted: Unpersisted,
    /// The last commit index given to the writer, and the ticks since then.
    saved_commit: u64,
    idle_ticks: u64,
    /// The ticks that the present write has taken so far, and those that the two before it took.
    write_ticks: [usize; 3],
}

impl Persistence {
    pub(super) fn new(writes: mpsc::UnboundedSender<Job>, saved_commit: u64) -> Persistence {
        let unpersisted = Unpersisted::new(writes);
        Persistence { unpersisted, saved_commit, idle_ticks: 0, write_ticks: [0; 3] }
    }

    pub(super) fn tick(&mut self) {
        self.idle_ticks += 1;
        self.write_ticks[0] += usize::from(!self.unpersisted.is_empty());
    }

    /// Notes that the writer has finished a write.
    pub(super) fn note_write(&mut self) {
        self.write_ticks = [0, self.write_ticks[0], self.write_ticks[1]];
    }

    /// How long a write takes at present. One stall does not count.
    pub(super) fn sync_ticks(&self) -> usize {
        self.write_ticks[1].min(self.write_ticks[2])
    }

    /// How long the present write has taken so far.
    pub(super) fn present_write_ticks(&self) -> usize {
        self.write_ticks[0]
    }

    /// Whether the present write has taken far longer than those before it, so the disk may hang.
    pub(super) fn is_write_overdue(&self) -> bool {
        self.write_ticks[0] > 2 * self.sync_ticks()
    }

    /// Puts a `Ready`'s entries in the log in memory, and makes the job that will put them on disk.
    /// If the `Ready` has a snapshot, the job waits until that is `installed`.
    pub(super) fn store(
        &mut self,
        raft: &mut RaftNode,
        ready: &mut Ready,
        installed: Option<oneshot::Receiver<()>>,
        now: Moment,
    ) -> Job {
        let reset = installed.is_some().then(|| LogWrite::Reset(raft.log().tail_base()));
        let mut writes = Vec::from_iter(reset);
        let entries: Vec<_> = ready.take_entries().into_iter().map(wire::stored_entry).collect();
        if !entries.is_empty() {
            raft.log_mut().append(&entries, now);
            writes.push(LogWrite::Entries(entries));
        }
        writes.push(self.hard_state(raft));
        Job { after: installed, writes }
    }

    /// The commit index is saved with the next entries, if they come within three ticks. Otherwise
    /// it gets a write of its own, since after a crash it tells the committed entries from those
    /// that may be replaced.
    pub(super) fn save_commit_if_idle(&mut self, raft: &RaftNode) {
        if raft.committed() > self.saved_commit
            && self.idle_ticks >= IDLE_TICKS
            && self.unpersisted.is_empty()
        {
            let hard_state = self.hard_state(raft);
            self.save(hard_state);
        }
    }

    /// Drops the entries up to `base` from the log on disk, as they have been dropped from the
    /// tail.
    pub(super) fn save_base(&mut self, base: Base, log: &Log, checkpointed: u64) {
        let is_held = log.base().index <= checkpointed;
        assert!(is_held, "an entry stays until a checkpoint or the archive holds it");
        self.save(LogWrite::Compact(base));
    }

    /// Makes a write that nothing waits for.
    fn save(&mut self, write: LogWrite) {
        self.unpersisted.push(Some(Job { after: None, writes: vec![write] }), Held::default());
    }

    fn hard_state(&mut self, raft: &RaftNode) -> LogWrite {
        let eraftpb::HardState { term, vote, commit, .. } = raft.hard_state();
        (self.saved_commit, self.idle_ticks) = (commit, 0);
        LogWrite::HardState(HardState { term, vote, commit })
    }
}
