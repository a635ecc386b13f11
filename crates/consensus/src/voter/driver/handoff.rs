//! Handing committed entries and snapshots to the applier, in order. Those of a
//! [backlog](crate::voter::backlog) are read back from the archive, as the applier gets to them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use raft::eraftpb::{self, EntryType};
use shardwright_core::model::index::Staged;
use shardwright_core::model::membership::Membership;
use shardwright_core::voting::raft::RaftView;
use shardwright_runtime::stop::Stop;
use shardwright_store::archive::Bookmark;
use shardwright_store::{Base, Entry};
use tokio::sync::{mpsc, oneshot};

use super::catch_up::read_page;
use crate::voter::apply::{Apply, Committed};
use crate::voter::backlog::Backlog;
use crate::voter::event::Page;
use crate::voter::library::RaftNode;
use crate::voter::log::{Log, cost};
use crate::voter::shared::Shared;

pub(super) struct Handoff {
    applies: mpsc::UnboundedSender<Apply>,
    /// The last entry that the applier may have, and the last that it has been given.
    due: u64,
    handed: u64,
    /// The membership after each change between those.
    memberships: BTreeMap<u64, Membership>,
    /// What the applier has been given and has yet to apply, and the size of that.
    queued: VecDeque<Entry>,
    queued_bytes: u64,
    /// Where to read on in the archive, unless a read is under way.
    bookmark: Option<Bookmark>,
}

impl Handoff {
    /// Raft takes the backlog for applied, so this makes its changes of membership.
    pub(super) fn new(
        applies: mpsc::UnboundedSender<Apply>,
        raft: &mut RaftNode,
        applied: u64,
        backlog: &Backlog,
    ) -> Handoff {
        let change = |entry: &Entry| {
            let changed = raft.apply_membership(&entry.data);
            (entry.index, changed.expect("an earlier run has made this change"))
        };
        Handoff {
            applies,
            due: backlog.end.index,
            handed: applied,
            memberships: backlog.changes_of_membership.iter().map(change).collect(),
            queued: VecDeque::new(),
            queued_bytes: 0,
            bookmark: Some(Bookmark::default()),
        }
    }

    pub(super) fn due(&self) -> u64 {
        self.due
    }

    /// Hands over a snapshot. The receiver is told when it is in the index.
    pub(super) fn install(&mut self, staged: Arc<dyn Staged>, base: Base) -> oneshot::Receiver<()> {
        let (done, installed) = oneshot::channel();
        let _ = self.applies.send(Apply::Snapshot { staged, done });
        (self.due, self.handed) = (base.index, base.index);
        self.memberships.clear();
        installed
    }

    /// Takes note of committed entries. Raft offers them, as `entries`, only once they are
    /// on this server's disk, and a change of membership must wait for that. But committed entries
    /// are on a majority's disks already, so ordinary ones are due at once. A slow disk
    /// here then does not slow this server's clients.
    pub(super) fn commit(
        &mut self,
        raft: &mut RaftNode,
        entries: Vec<eraftpb::Entry>,
    ) -> Result<(), Stop> {
        for eraftpb::Entry { entry_type, index, data, .. } in entries {
            if index <= self.due {
                continue;
            }
            assert_eq!(index, self.due + 1, "Raft offers every entry, in order");
            self.due = index;
            if entry_type == EntryType::EntryConfChangeV2 {
                let fatal = |error| Stop::Fatal(format!("Raft entry {index}: {error}"));
                self.memberships.insert(index, raft.apply_membership(&data).map_err(fatal)?);
            }
        }
        let ahead = raft.log().between(self.due, raft.committed());
        self.due += ahead.take_while(|it| it.kind == EntryType::EntryNormal as u8).count() as u64;
        Ok(())
    }

    /// Gives the applier what is due. While the archive has some of that, the log's limit no longer bounds
    /// the applier's queue, so the queue gets the same.
    pub(super) fn feed(&mut self, shared: &Arc<Shared>, raft: &RaftNode) {
        let (log, applied) = (raft.log(), applied(shared));
        while let Some(entry) = self.queued.pop_front_if(|entry| entry.index <= applied) {
            self.queued_bytes -= cost(&entry.data);
        }
        let limit_bytes = shared.context.settings.log_tail_bytes().max(1);
        if applied < log.tail_base().index && self.queued_bytes >= limit_bytes {
            return;
        }
        if self.handed >= log.tail_base().index {
            self.hand(log.between(self.handed, self.due).cloned());
        } else if let Some(bookmark) = self.bookmark.take() {
            read_page(shared, log, raft.id(), self.handed + 1, bookmark);
        }
    }

    /// Takes a page of the backlog, unless a snapshot has made that needless.
    pub(super) fn take_page(&mut self, page: Page) -> Result<(), Stop> {
        self.bookmark = Some(page.bookmark);
        if page.first == self.handed + 1 {
            tracing::debug!("handed the applier entries from the archive");
            self.hand(page.entries?.into_iter());
        }
        Ok(())
    }

    fn hand(&mut self, entries: impl Iterator<Item = Entry>) {
        let mut committed = VecDeque::new();
        for entry in entries {
            let Entry { index, term, data, .. } = entry.clone();
            assert_eq!(index, self.handed + 1, "the applier is handed every entry, in order");
            (self.handed, self.queued_bytes) = (index, self.queued_bytes + cost(&data));
            self.queued.push_back(entry);
            let membership = self.memberships.remove(&index);
            committed.push_back(Committed { index, term, data, membership });
        }
        if !committed.is_empty() {
            let _ = self.applies.send(Apply::Entries(committed));
        }
    }

    /// The entries in memory that the applier will get to after this one, with no gap.
    pub(super) fn after<'a>(&'a self, log: &'a Log, index: u64) -> impl Iterator<Item = &'a Entry> {
        let queued = self.queued.range(self.queued.partition_point(|it| it.index <= index)..);
        let is_next = self.handed >= log.tail_base().index;
        queued.chain(log.after(index.max(self.handed)).take_while(move |_| is_next))
    }

    /// Whether the archive has entries that have yet to be applied.
    pub(super) fn has_backlog(&self, shared: &Shared, log: &Log) -> bool {
        (log.base().index..log.tail_base().index).contains(&applied(shared))
    }

    /// Whether more than a checkpoint's worth of the log in memory is due, and has yet to be applied.
    pub(super) fn is_applier_behind(&self, shared: &Shared, log: &Log) -> bool {
        let waiting_bytes =
            log.bytes_after(applied(shared)).saturating_sub(log.bytes_after(self.due));
        waiting_bytes > shared.context.settings.checkpoint_bytes
    }
}

fn applied(shared: &Shared) -> u64 {
    shared.state.peek(|state| state.meta.applied)
}
