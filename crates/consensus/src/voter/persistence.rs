//! Deciding what the [writer](super::writer) must make durable, and when.

use raft::eraftpb::HardState;
use raft::{RawNode, Ready};
use shardwright_env::Moment;
use shardwright_store::{Ballot, Base, LogWrite};
use tokio::sync::{mpsc, oneshot};

use super::log::Log;
use super::unpersisted::{Held, Unpersisted};
use super::wire;
use super::writer::Job;

/// A commit index gets a write of its own when the log has had none for this many ticks.
const IDLE_TICKS: u64 = 3;

pub(super) struct Persistence {
    pub(super) unpersisted: Unpersisted,
    /// The last commit index given to the writer, and the ticks since then.
    saved_commit: u64,
    idle_ticks: u64,
}

impl Persistence {
    pub(super) fn new(writes: mpsc::UnboundedSender<Job>, saved_commit: u64) -> Persistence {
        Persistence { unpersisted: Unpersisted::new(writes), saved_commit, idle_ticks: 0 }
    }

    pub(super) fn tick(&mut self) {
        self.idle_ticks += 1;
    }

    /// Puts a `Ready`'s entries in the log in memory, and makes the job that will put them on disk.
    /// If the `Ready` has a snapshot, the job waits until that is `installed`.
    pub(super) fn store(
        &mut self,
        node: &mut RawNode<Log>,
        ready: &mut Ready,
        installed: Option<oneshot::Receiver<()>>,
        now: Moment,
    ) -> Job {
        let reset = installed.is_some().then(|| LogWrite::Reset(node.store().tail_base()));
        let mut writes = Vec::from_iter(reset);
        let entries: Vec<_> = ready.take_entries().into_iter().map(wire::stored_entry).collect();
        if !entries.is_empty() {
            node.mut_store().append(&entries, now);
            writes.push(LogWrite::Entries(entries));
        }
        writes.push(self.ballot(node));
        Job { after: installed, writes }
    }

    /// The commit index is saved with the next entries, if they come soon. Otherwise it gets a write
    /// of its own: after a crash it is what tells a committed history from one that may be replaced.
    pub(super) fn save_commit_if_idle(&mut self, node: &RawNode<Log>) {
        if node.raft.raft_log.committed > self.saved_commit
            && self.idle_ticks >= IDLE_TICKS
            && self.unpersisted.is_empty()
        {
            let ballot = self.ballot(node);
            self.save(ballot);
        }
    }

    /// Has the log on disk let go of what the tail has let go of.
    pub(super) fn save_base(&mut self, base: Base, checkpointed: u64) {
        assert!(base.index <= checkpointed, "an entry stays until a checkpoint holds it");
        self.save(LogWrite::Compact(base));
    }

    /// Makes a write that nothing waits for.
    fn save(&mut self, write: LogWrite) {
        self.unpersisted.push(Some(Job { after: None, writes: vec![write] }), Held::default());
    }

    fn ballot(&mut self, node: &RawNode<Log>) -> LogWrite {
        let HardState { term, vote, commit, .. } = node.raft.hard_state();
        (self.saved_commit, self.idle_ticks) = (commit, 0);
        LogWrite::Ballot(Ballot { term, vote, commit })
    }
}
