//! Handing committed entries and snapshots to the applier, in order.

use std::sync::Arc;

use raft::eraftpb::{self, EntryType};
use shardwright_core::model::index::Staged;
use shardwright_core::voting::raft::RaftView;
use shardwright_runtime::stop::Stop;
use shardwright_store::{Base, Entry};
use tokio::sync::{mpsc, oneshot};

use crate::voter::apply::{Apply, Committed};
use crate::voter::library::RaftNode;
use crate::voter::log::Log;
use crate::voter::shared::Shared;

pub(super) struct Handoff {
    applies: mpsc::UnboundedSender<Apply>,
    /// The last entry given to the applier.
    handed: u64,
}

impl Handoff {
    pub(super) fn new(applies: mpsc::UnboundedSender<Apply>, applied: u64) -> Handoff {
        Handoff { applies, handed: applied }
    }

    pub(super) fn handed(&self) -> u64 {
        self.handed
    }

    /// Hands over a snapshot. The receiver is told when it is in the index.
    pub(super) fn install(&mut self, staged: Arc<dyn Staged>, base: Base) -> oneshot::Receiver<()> {
        let (done, installed) = oneshot::channel();
        let _ = self.applies.send(Apply::Snapshot { staged, done });
        self.handed = base.index;
        installed
    }

    /// Hands committed entries to the applier. Raft offers them, as `entries`, only once they are
    /// on this server's disk, and a change of membership must wait for that. But committed entries
    /// are on a majority's disks already, so ordinary ones are handed over at once. A slow disk
    /// here then does not slow this server's clients.
    pub(super) fn commit(
        &mut self,
        raft: &mut RaftNode,
        entries: Vec<eraftpb::Entry>,
    ) -> Result<(), Stop> {
        let mut committed = Vec::new();
        for eraftpb::Entry { entry_type, index, term, data, .. } in entries {
            if index <= self.handed {
                continue;
            }
            assert_eq!(index, self.handed + 1, "the applier is handed every entry, in order");
            self.handed = index;
            let mut membership = None;
            if entry_type == EntryType::EntryConfChangeV2 {
                let fatal = |error| Stop::Fatal(format!("Raft entry {index}: {error}"));
                membership = Some(raft.apply_membership(&data).map_err(fatal)?);
            }
            committed.push(Committed { index, term, data, membership });
        }
        let ahead = raft.log().between(self.handed, raft.committed());
        for entry in ahead.take_while(|entry| entry.kind == EntryType::EntryNormal as u8) {
            let Entry { index, term, data, .. } = entry.clone();
            committed.push(Committed { index, term, data, membership: None });
            self.handed = index;
        }
        if !committed.is_empty() {
            let _ = self.applies.send(Apply::Entries(committed.into()));
        }
        Ok(())
    }

    /// Whether the applier has been handed more than a checkpoint's worth that it has yet to apply.
    pub(super) fn is_applier_behind(&self, shared: &Shared, log: &Log) -> bool {
        let applied = shared.state.peek(|state| state.meta.applied);
        let waiting_bytes = log.bytes_after(applied).saturating_sub(log.bytes_after(self.handed));
        waiting_bytes > shared.context.settings.checkpoint_bytes
    }
}
