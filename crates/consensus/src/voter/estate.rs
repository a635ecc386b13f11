//! The committed entries that a voter keeps for its heirs, and its stop at the hand-over.
//!
//! They are kept apart from Raft's log, so that a slow heir can still have them once this server has
//! left Raft. While no heir is named, there are none.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use raft::eraftpb::EntryType;
use shardwright_core::flaws::Flaw;
use shardwright_core::model::ids::{ServerId, SetId};
use shardwright_core::model::lineage::{Lineage, Relation};
use shardwright_core::model::meta::ClusterMeta;
use shardwright_core::model::record::Record;
use shardwright_core::state::machine::{Committed, Machine};
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{Bequest, Reply};
use shardwright_runtime::rpc::peers::Responder;
use shardwright_runtime::watch::Watch;
use shardwright_store::Entry;

use crate::voter::log::cost;

/// A voter keeps this many times what its log has in memory, which reaches back past its checkpoint.
const TAILS: u64 = 4;
/// No more entries are added to an answer of this size.
const PAGE_BYTES: u64 = 1 << 20;
/// How long a request waits for an entry to be committed.
const HOLD: Duration = Duration::from_millis(250);

/// What a voter has for its heirs.
pub struct Estate {
    context: Arc<Context>,
    kept: Mutex<Option<Kept>>,
    /// The index of the last entry that is kept.
    end: Watch<u64>,
    has_handed_over: AtomicBool,
}

#[derive(Default)]
struct Kept {
    heir: SetId,
    history: Lineage,
    /// The index of the last of the entries.
    end: u64,
    entries: VecDeque<Committed>,
    bytes: u64,
}

impl Estate {
    /// The estate of a voter that starts with this state and this log.
    pub(in crate::voter) fn new(
        context: &Arc<Context>,
        meta: &ClusterMeta,
        log: &[Entry],
    ) -> Estate {
        let (context, has_handed_over) = (context.clone(), false.into());
        let estate =
            Estate { context, kept: Mutex::new(None), end: Watch::new(0), has_handed_over };
        // Only Raft could say what came of a change of membership, so it begins after the last one.
        let applied = log
            .iter()
            .filter(|it| it.index <= meta.applied && it.kind == EntryType::EntryNormal as u8);
        let committed =
            |Entry { index, term, data, .. }| Committed { index, term, data, membership: None };
        estate.keep(meta, applied.cloned().map(committed));
        estate
    }

    /// Whether this voter has come to the hand-over, and so will never apply another entry.
    pub(in crate::voter) fn has_handed_over(&self) -> bool {
        self.has_handed_over.load(Ordering::Relaxed)
    }

    /// Has `apply` apply those of these entries that come before the hand-over.
    pub(in crate::voter) fn apply<E>(
        &self,
        machine: &mut Machine,
        entries: &[Committed],
        mut apply: impl FnMut(&mut Machine, &[Committed]) -> Result<(), E>,
    ) -> Result<(), E> {
        let named_at =
            |it: &Committed| Record::hand_over(&it.data).filter(|_| it.membership.is_none());
        for run in entries.chunk_by(|_, next| named_at(next).is_none()) {
            let meta = machine.meta();
            if self.has_handed_over() {
                break;
            } else if named_at(&run[0]).is_some_and(|at| meta.may_hand_over(at)) {
                let index = run[0].index;
                let seat = meta.catalog.voting.handed_over(index).seat(meta.generation(), index);
                tracing::info!(index, set = %seat.set, "this voter has handed over");
                self.has_handed_over.store(true, Ordering::Relaxed);
                self.keep(meta, run[..1].iter().cloned());
                self.context.note_seat(seat, &meta.numbering, &meta.catalog);
                if Flaw::AnswerAfterHandOver.is_planted() {
                    apply(machine, run)?;
                }
            } else {
                apply(machine, run)?;
                self.keep(machine.meta(), run.iter().cloned());
            }
        }
        Ok(())
    }

    /// Adds the entries that have led to this state.
    fn keep(&self, meta: &ClusterMeta, entries: impl Iterator<Item = Committed>) {
        let mut kept = self.kept.lock();
        let Some(heir) = meta.catalog.voting.heir else { return *kept = None };
        let kept = kept.get_or_insert_with(|| Kept { end: meta.applied, ..Kept::default() });
        (kept.heir, kept.history) = (heir, meta.lineage.clone());
        for entry in entries {
            if std::mem::replace(&mut kept.end, entry.index) + 1 != entry.index {
                (kept.entries, kept.bytes) = Default::default();
            }
            while kept.bytes > TAILS * self.context.settings.log_tail_bytes()
                && let Some(oldest) = kept.entries.pop_front()
            {
                kept.bytes -= cost(&oldest.data);
            }
            kept.bytes += cost(&entry.data);
            kept.entries.push_back(entry);
        }
        if kept.end < meta.applied {
            (kept.end, kept.entries, kept.bytes) = (meta.applied, VecDeque::new(), 0);
        }
        self.end.set(kept.end);
    }

    /// Answers an heir that has applied this history.
    pub fn serve(self: Arc<Self>, followed: Lineage, responder: Responder) {
        self.context.env.clone().spawn(async move {
            let has_news = self.end.wait(|&end| (end > followed.last_index()).then_some(()));
            self.context.env.timeout(HOLD, has_news).await;
            let bequest = self.after(responder.asker, &followed);
            responder.reply(bequest.map_or(Reply::Refused, Reply::Inherit));
        });
    }

    fn after(&self, asker: ServerId, followed: &Lineage) -> Option<Bequest> {
        let kept = self.kept.lock();
        let kept = kept.as_ref().filter(|kept| kept.heir == self.context.peers.set_of(asker))?;
        let (base, applied) = (kept.end - kept.entries.len() as u64, followed.last_index());
        // An empty index does not know the size of the first set, so it cannot replay from the start.
        if applied < base.max(1) || kept.history.compare(followed) != Relation::Consistent {
            return Some(Bequest::CopyFirst(base.max(1)));
        }
        let mut room_bytes = PAGE_BYTES;
        let page = kept.entries.iter().skip((applied - base) as usize).take_while(|entry| {
            let left_bytes = room_bytes.saturating_sub(cost(&entry.data));
            std::mem::replace(&mut room_bytes, left_bytes) > 0
        });
        Some(Bequest::Entries(page.cloned().collect()))
    }
}
