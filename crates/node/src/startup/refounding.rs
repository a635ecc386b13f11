//! The work of `cluster recover` on one stopped voter's data directory: describing it, and applying a
//! plan to it. `shardwright_core::recovery::disaster` makes the plan. Everything here waits for the disk.

use std::sync::Arc;

use shardwright_api::LogRequest;
use shardwright_consensus::voter::{check_fit, record_bytes};
use shardwright_core::model::catalog::Catalog;
use shardwright_core::model::ids::{Generation, Incarnation};
use shardwright_core::model::index::{Index, IndexError};
use shardwright_core::model::record::Record;
use shardwright_core::model::seat::Seat;
use shardwright_core::model::stored::Format;
use shardwright_core::recovery::disaster::{DiskReport, History, LAST_GENERATION, Plan};
use shardwright_core::recovery::parting::Samples;
use shardwright_core::state::machine::{Machine, Payload};
use shardwright_env::Disk;
use shardwright_runtime::context::Context;
use shardwright_runtime::divergence::DIVERGED;
use shardwright_runtime::identity::Identity;
use shardwright_runtime::stop::Stop;
use shardwright_runtime::surroundings::IndexDir;
use shardwright_store::{
    Base, Entry, HardState, LogWrite, RaftLog, Recovered, ShareStore, archive,
};

use super::directory::{self, exists, read_identity, remove};
use super::generation;
use crate::holder::label::Unlabelled;
use crate::maintenance::addresses::MOVES;
use crate::succession::files;

/// An index with the Raft log applied to it, in memory only.
struct Replayed {
    index: Arc<dyn Index>,
    machine: Machine,
    /// The last Raft entry that the index holds by itself.
    checkpoint: u64,
    history: History,
}

/// Describes a voter's data directory, and changes nothing in it. It reads the whole index, since a
/// recovery from a damaged one could not finish.
///
/// It fails if the directory may be sound and cannot be read, as with a wrong permission.
pub fn inspect(
    identity: Identity,
    disk: &Arc<dyn Disk>,
    index: &dyn IndexDir,
) -> Result<DiskReport, Stop> {
    let disk = &**disk;
    directory::check_format(identity, disk, Format::CURRENT)?;
    let replayed = unless_damaged(replay(identity, disk, index).and_then(|mut replayed| {
        replayed.index.scrub(u64::MAX).map_err(IndexError::insisting)?;
        let state = replayed.machine.publish().0;
        let read = |from| {
            Ok(state
                .log(LogRequest { from, limit: 1, appends_only: false })?
                .unwrap_or_default()
                .pop())
        };
        replayed.history.samples =
            Samples::of(state.meta.position, read).map_err(IndexError::insisting)?;
        Ok(replayed)
    }))?;
    let checkpoint = replayed.as_ref().map_or(0, |replayed| replayed.checkpoint);
    let history = replayed.map(|replayed| replayed.history);
    let stored = unless_damaged(read_identity(identity, disk))?;
    let generation = generation::known(disk, identity.owner())?
        .max(stored.as_ref().map_or(Generation(0), |stored| stored.generation))
        .max(history.as_ref().map_or(Generation(0), |history| history.generation));
    let log = read_log(identity, disk)?;
    let vote = match (stored, log, &history) {
        (Err(why), ..) | (_, Err(why), _) => Err(why),
        (_, _, Err(why)) => Err(why.clone()),
        (Ok(stored), ..) if stored.generation < generation => {
            Err("a recovery has fenced it".into())
        }
        (Ok(stored), Ok((of_log, log)), _) => {
            check_fit(checkpoint, &log, generation).and_then(|()| stored.incarnation_with(of_log))
        }
    };
    Ok(DiskReport {
        cluster: identity.cluster,
        server: identity.me,
        generation,
        vote,
        successor: files::known_seat(disk, identity.owner())
            .map(Seat::in_charge)
            .filter(|&set| set > identity.set()),
        has_diverged: exists(disk, DIVERGED)?,
        history: history.ok().filter(|history| history.index > 0),
        has_shares: ShareStore::has_segments(disk, identity.owner())?,
    })
}

/// The last position that a voter which is not running knows to be committed.
pub(super) fn committed_position(context: &Context) -> Option<u64> {
    let replayed = replay(context.identity, &*context.disk, &*context.index_dir).ok()?;
    Some(replayed.history.committed.0)
}

/// The catalog of a voter that is not running, as if all its log were committed. The commit index on its
/// disk lags behind what it has acknowledged.
pub(super) fn latest_catalog(context: &Context) -> Option<Arc<Catalog>> {
    let replayed = replay_with(context.identity, &*context.disk, &*context.index_dir, |_| {});
    Some(replayed.ok()?.machine.meta().catalog.clone())
}

/// Makes a stopped voter's directory that of a founder of the plan's generation. It keeps its shares.
/// Returns `false` if that had been done already. After a crash, the same call finishes the work.
pub fn refound(
    identity: Identity,
    plan: &Plan,
    disk: &Arc<dyn Disk>,
    index: &dyn IndexDir,
) -> Result<bool, Stop> {
    let refuse = |why: &str| Err(Stop::Fatal(why.into()));
    let is_possible = plan.generation <= LAST_GENERATION
        && (Incarnation::FIRST.0 + 1..u32::MAX / 4).contains(&plan.incarnation.0);
    if plan.cluster != identity.cluster || identity.is_foreign(plan.source) || !is_possible {
        return refuse("the plan is not for this server's cluster and set");
    }
    directory::check_format(identity, &**disk, Format::CURRENT)?;
    if generation::known(&**disk, identity.owner())? > plan.generation {
        return refuse("this server knows of a later recovery than the plan's");
    }
    let stored = unless_damaged(read_identity(identity, &**disk))?;
    if stored.is_ok_and(|stored| stored.generation >= plan.generation) {
        // An earlier attempt may have been killed before the identity's name was durable.
        disk.sync_dir("")?;
        return Ok(false);
    }
    let replayed = unless_damaged(replay(identity, &**disk, index))?;
    if identity.me == plan.source {
        continue_history(identity, plan, disk, replayed.map_err(Stop::Fatal)?)?;
    } else if replayed.is_ok_and(|replayed| replayed.history.generation >= plan.generation) {
        // It would forget the votes that it has cast since.
        return refuse("the plan has been applied here before; start the server, and it rejoins");
    } else {
        generation::enter(&**disk, identity.owner(), plan.generation)?;
        remove(&**disk, MOVES)?;
        Unlabelled::after_recovery(&**disk, identity.owner())?.save(&**disk, identity.owner())?;
        let seat = Some(Seat::of(plan.generation, identity.set()));
        directory::create(identity, plan.generation, plan.incarnation, seat, disk, index)?;
    }
    Ok(true)
}

/// Turns the source's history into the first state of the new generation. The Raft log is replaced
/// only once the index durably holds all of its entries.
fn continue_history(
    identity: Identity,
    plan: &Plan,
    disk: &Arc<dyn Disk>,
    Replayed { index, mut machine, history, .. }: Replayed,
) -> Result<(), Stop> {
    // An earlier attempt has got as far as the checkpoint, and no leader has added to that.
    let is_checkpointed = machine.publish().0.meta.is_start_of(plan.generation);
    let is_as_reported = history.index == plan.source_index && history.generation < plan.generation;
    if !is_checkpointed && !is_as_reported {
        return Err(Stop::Fatal(
            "this server's history has changed since its report; collect the reports again".into(),
        ));
    }
    // From here on the directory cannot be started until its identity is that of the new generation.
    generation::enter(&**disk, identity.owner(), plan.generation)?;
    if !is_checkpointed {
        machine.begin_generation(plan).map_err(IndexError::insisting)?;
    }
    // An earlier attempt's checkpoint may be readable and not yet durable, so it is written again.
    machine.checkpoint();
    if !index.flush()? {
        return Err(Stop::Full);
    }
    let meta = machine.publish().0.meta;
    let base = Base { index: meta.applied, term: meta.term };
    archive::clear(&**disk, identity.owner())?;
    let mut log = RaftLog::create(disk.clone(), identity.owner(), plan.incarnation, base)?;
    log.commit(&[LogWrite::HardState(HardState { term: base.term, vote: 0, commit: base.index })])?;
    remove(&**disk, MOVES)?;
    Unlabelled::after_recovery(&**disk, identity.owner())?.save(&**disk, identity.owner())?;
    files::mark(identity, &**disk, Some(Seat::of(plan.generation, identity.set())))?;
    directory::seal(identity, plan.generation, plan.incarnation, &**disk)
}

/// Applies every entry of the archive and the Raft log that continues the index's checkpoint. A log that is missing
/// or damaged adds nothing, and leaves the checkpoint as the history. A read that fails is an error,
/// since no other voter is left to make up for what it hides.
fn replay(identity: Identity, disk: &dyn Disk, index: &dyn IndexDir) -> Result<Replayed, Stop> {
    replay_with(identity, disk, index, Machine::doubt_further_entries)
}

fn replay_with(
    identity: Identity,
    disk: &dyn Disk,
    index: &dyn IndexDir,
    before_uncommitted: fn(&mut Machine),
) -> Result<Replayed, Stop> {
    let index = index.open().map_err(IndexError::insisting)?;
    let mut machine =
        Machine::open(index.clone(), identity.shape).map_err(IndexError::insisting)?;
    let meta = machine.publish().0.meta;
    let checkpoint = Base { index: meta.applied, term: meta.term };
    let log = read_log(identity, disk)?.map(|(_, log)| log).unwrap_or_default();
    let (mut continues, mut has_ended) =
        (log.base.index > checkpoint.index || log.base == checkpoint, false);
    let (mut written_ms, mut lineage) = (None, meta.lineage.clone());
    let commit = log.hard_state.commit.max(log.base.index);
    let mut take = |entry: Entry| {
        if has_ended {
            return Ok(());
        }
        // A change of membership is passed over, since the recovery replaces every voter.
        let mut payload = Payload::Empty;
        if let Some(bytes) = record_bytes(&entry) {
            let unknown = format!("Raft entry {} was written by a newer version", entry.index);
            payload = Payload::decode(bytes).ok_or(Stop::Fatal(unknown))?;
        }
        if let Payload::Record(Record::Batch(batch)) | Payload::Earlier(_, Record::Batch(batch)) =
            &payload
        {
            written_ms = Some(batch.ordered.map_or(batch.time_ms, |time| time.latest_ms));
        }
        // The backlog may have a gap.
        continues &= entry.index == machine.meta().applied + 1;
        // These voters never applied a hand-over, or anything after it.
        has_ended = Record::hand_over(&entry.data)
            .is_some_and(|at| continues && machine.meta().may_hand_over(at));
        if has_ended {
            return Ok(());
        }
        if entry.index > commit {
            before_uncommitted(&mut machine);
        }
        if continues {
            machine.apply(entry.index, entry.term, payload).map_err(IndexError::insisting)?;
            if entry.index <= commit {
                lineage = machine.meta().lineage.clone();
            }
        }
        continues |= (entry.index, entry.term) == (checkpoint.index, checkpoint.term);
        Ok::<_, Stop>(())
    };
    let reached = archive::replay(disk, identity.owner(), (checkpoint, log.base), &mut take)?;
    log.entries.into_iter().try_for_each(take)?;
    let committed = machine.committed_position();
    let history =
        History::of(&machine.publish().0.meta, committed, written_ms.filter(|_| continues));
    let history = History { lineage: lineage.since(0), ..history };
    Ok(Replayed { index, machine, checkpoint: reached.index, history })
}

/// The Raft log and its incarnation, or how it is damaged. A read that fails is an error.
fn read_log(
    identity: Identity,
    disk: &dyn Disk,
) -> Result<Result<(Incarnation, Recovered), String>, Stop> {
    unless_damaged(RaftLog::read(disk, identity.owner()).map_err(|error| error.insisting().into()))
}

/// Separates damage, which is a fact about the disk, from failures that say nothing about it.
fn unless_damaged<T>(outcome: Result<T, Stop>) -> Result<Result<T, String>, Stop> {
    match outcome {
        Err(Stop::Restart(why)) => Ok(Err(why)),
        outcome => outcome.map(Ok),
    }
}
