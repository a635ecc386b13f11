//! Offering the end of the Raft log to the other voters, while this one is still loading.
//!
//! One of them may be on an old disk, and they wait only so long for an answer. What this voter has
//! read must not be overruled merely because its index or its shares are slow to open.

use shardwright_core::model::ids::Incarnation;
use shardwright_core::model::lineage::Lineage;
use shardwright_core::recovery::tail::{self, LogEnd, Tail};
use shardwright_runtime::context::Context;
use shardwright_store::{Entry, RaftLog, Recovered};

use super::backlog;
use super::storage::VoterStorage;

impl VoterStorage {
    /// Offers the log's commit index, if `is_ours` accepts the log's incarnation. This needs no sync
    /// and no index, so it comes before all else. The entries must wait until the index has shown
    /// which history they continue. It blocks on the disk, and leaves any error for
    /// [`VoterStorage::load`] to report.
    pub fn offer_commit(context: &Context, is_ours: impl FnOnce(Incarnation) -> bool) {
        if let Ok((incarnation, log)) = RaftLog::read(&*context.disk, context.identity.owner())
            && is_ours(incarnation)
        {
            context.peers.offer_tail(Tail::empty(split(&log).0), Lineage::default());
        }
    }

    /// Offers the log's whole tail.
    pub fn offer_tail(&self, context: &Context) {
        let (committed, entries) = split(&self.recovered);
        let mut history = self.backlog.lineage.clone();
        let unapplied = history.last_index() + 1..=committed.index;
        for entry in self.recovered.entries.iter().filter(|it| unapplied.contains(&it.index)) {
            backlog::extend(&mut history, entry);
        }
        let entry =
            |it: &Entry| tail::Entry { term: it.term, kind: it.kind, data: it.data.clone() };
        let entries = entries.iter().map(entry).collect();
        context.peers.offer_tail(Tail { committed, entries }, history);
    }
}

/// A log's last committed entry, and the entries after it.
fn split(log: &Recovered) -> (LogEnd, &[Entry]) {
    let count = log.entries.partition_point(|entry| entry.index <= log.hard_state.commit);
    let (committed, rest) = log.entries.split_at(count);
    let base = LogEnd { term: log.base.term, index: log.base.index };
    (committed.last().map_or(base, |last| LogEnd { term: last.term, index: last.index }), rest)
}
