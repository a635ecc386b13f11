//! A voter's part of the data directory: its Raft log, its archive and its index, loaded and made
//! to agree.

use std::sync::Arc;

use shardwright_core::model::ids::{Generation, Incarnation, SetId};
use shardwright_core::model::index::{self, Index};
use shardwright_core::recovery::disaster::predates;
use shardwright_core::recovery::restart::Origin;
use shardwright_core::state::machine::Machine;
use shardwright_core::state::read::State;
use shardwright_core::voting::disk_budget::Limits;
use shardwright_runtime::context::Context;
use shardwright_runtime::stop::Stop;
use shardwright_store::archive::{self, ArchiveFile};
use shardwright_store::{LogWrite, RaftLog, Recovered, births};

use super::backlog::Backlog;
use super::disk_budget::limits_for;
use super::replaced::Replaced;

/// A voter's part of the data directory.
pub struct VoterStorage {
    pub(super) log: RaftLog,
    pub(super) recovered: Recovered,
    pub(super) archived: Vec<ArchiveFile>,
    pub(super) backlog: Backlog,
    /// The writes that will make `log` on disk match `recovered`. They go out with the next write.
    pub(super) owed: Vec<LogWrite>,
    pub(super) replaced: Arc<Replaced>,
    pub(super) index: Arc<dyn Index>,
    pub(super) machine: Machine,
    pub(super) state: State,
    pub(super) limits: Limits,
    /// The log was restored by copying files.
    pub(super) is_copy: bool,
    /// The log has never been in a term.
    pub(super) is_unused: bool,
    pub(super) origin: Origin,
}

impl VoterStorage {
    /// Opens the Raft log, the archive and the index. It blocks on the disk.
    pub fn load(context: &Context) -> Result<VoterStorage, Stop> {
        VoterStorage::load_with(context, || context.index_dir.open())
    }

    /// The same, with another way to get at the index.
    pub fn load_with(
        context: &Context,
        open: impl FnOnce() -> index::Result<Arc<dyn Index>>,
    ) -> Result<VoterStorage, Stop> {
        let (mut log, mut recovered) =
            RaftLog::open(context.disk.clone(), context.identity.owner())?;
        let is_copy = births::is_copy(&*context.disk, context.identity.owner(), &log)?;
        let is_unused = recovered.hard_state.term == 0;
        let limits = limits_for(&context.settings, context.disk.space()?.total_bytes);
        log.limit_segment_bytes(limits.segment_bytes(false));
        let index = open()?;
        // An empty index takes the first set for the voters. With any other size, those would include
        // servers of the next set.
        let mut machine = Machine::open(index.clone(), context.peers.span(SetId::FIRST).shape)?;
        let (state, _) = machine.publish();
        context.peers.learn_sizes(&state.meta.numbering);
        let backlog = Backlog::read(context, &state.meta, recovered.base)?;
        let applied = backlog.end;
        check_fit(applied.index, &recovered, context.peers.generation()).map_err(Stop::Restart)?;
        let offset = applied.index - recovered.base.index;
        let logged_term = match offset.checked_sub(1) {
            Some(at) => recovered.entries.get(at as usize).map(|entry| entry.term),
            None => Some(recovered.base.term),
        };
        let hard_state = &mut recovered.hard_state;
        let (committed, replaced) = (hard_state.commit, Replaced::load(context));
        hard_state.commit = hard_state.commit.max(applied.index);
        let mut owed = Vec::new();
        if logged_term != Some(applied.term) {
            // The last run ended with a snapshot or a checkpoint ahead of the log, or the log is a
            // new incarnation's. The reset goes to disk with the next write.
            if hard_state.term < applied.term {
                (hard_state.term, hard_state.vote) = (applied.term, 0);
            }
            owed = vec![LogWrite::Reset(applied), LogWrite::HardState(*hard_state)];
            let tail = recovered.entries.iter().filter(|entry| entry.index > committed);
            replaced.add(tail.map(|entry| &entry.data));
            (recovered.base, recovered.entries) = (applied, Vec::new());
        }
        let archived = archive::open(&*context.disk, context.identity.owner(), recovered.base)?;
        let is_empty = applied.index == 0 && recovered.entries.is_empty();
        let origin = origin_of(context, log.incarnation(), is_empty);
        Ok(VoterStorage {
            log,
            recovered,
            archived,
            backlog,
            owed,
            replaced,
            index,
            machine,
            state,
            limits,
            is_copy,
            is_unused,
            origin,
        })
    }

    /// The last entry that the index has.
    pub fn applied(&self) -> u64 {
        self.state.meta.applied
    }

    /// The incarnation whose votes and entries are in the Raft log.
    pub fn incarnation(&self) -> Incarnation {
        self.log.incarnation()
    }

    /// Checks every byte of the index. Loading has checked the Raft log already.
    pub fn verify(&self) -> Result<(), Stop> {
        self.index.scrub(u64::MAX)?;
        // The index is intact, so the damage may be in a table that was copied for a snapshot.
        // Those are verified only as they arrive, so every later run would try to install the same
        // one again.
        self.index.discard_copies();
        Ok(())
    }
}

fn origin_of(context: &Context, incarnation: Incarnation, is_empty: bool) -> Origin {
    if context.resignation.get() >= Some(context.peers.generation()) {
        Origin::Resigned
    } else if is_empty && incarnation == Incarnation::FIRST && context.identity.is_founder() {
        Origin::Formatted
    } else {
        Origin::Plain
    }
}

/// Says why a voter cannot run on this Raft log and an index that, with its backlog, reaches entry `applied`.
pub fn check_fit(applied: u64, log: &Recovered, generation: Generation) -> Result<(), String> {
    let logged = log.entries.last().map_or(log.base.index, |entry| entry.index);
    for (part, end) in [("index", applied), ("Raft log", logged)] {
        if predates(end, generation) {
            return Err(format!("the {part} is from before the cluster was recovered"));
        }
    }
    if applied < log.base.index {
        return Err("the index is older than the start of the Raft log".into());
    }
    Ok(())
}
