//! What a move of the voters does to a data directory. Every function here blocks on the disk.

use std::io::ErrorKind;
use std::sync::Arc;

use shardwright_consensus::voter::{REPLACED, VoterStorage};
use shardwright_core::model::ids::{Incarnation, Owner};
use shardwright_core::model::index::Index;
use shardwright_core::model::seat::Seat;
use shardwright_env::Disk;
use shardwright_runtime::context::Context;
use shardwright_runtime::identity::Identity;
use shardwright_runtime::notes;
use shardwright_runtime::rpc::message::Signpost;
use shardwright_runtime::stop::Stop;
use shardwright_store::{Base, RaftLog, StoreError, archive, births, note};

/// The note with the newest signpost, and the address of the server that saved it.
const SIGNPOST: &str = "voters";
/// The note with the seat under which the directory was given a Raft log. From then on a missing log is
/// a lost one. The first set has had its logs since `format`, and needs no such note.
const FOUNDED: &str = "founded";

/// Reads both notes. A copy of a cluster must not dial the original's addresses.
pub(crate) fn recall(context: &Context) -> Result<(), Stop> {
    let Context { identity, peers, .. } = context;
    if let Some((mut signpost, own)) = notes::recall::<(Signpost, String)>(context, SIGNPOST)? {
        signpost.addresses.retain(|_, _| own == context.address);
        peers.follow_signpost(signpost);
    }
    let founded = notes::recall::<Seat>(context, FOUNDED)?;
    if let Some(seat) = founded {
        let (numbering, addresses) = (peers.own_sizes(), Default::default());
        peers.follow_signpost(Signpost { seat, numbering, addresses });
    }
    peers.set_has_log(identity.is_founder() || founded.is_some());
    Ok(())
}

/// The newest seat that a stopped server has heard of, if it has saved any.
pub(crate) fn known_seat(disk: &dyn Disk, owner: Owner) -> Option<Seat> {
    let load = |name| note::load::<Seat>(disk, owner, name).ok().flatten();
    load(SIGNPOST).max(load(FOUNDED))
}

/// Whether a stopped server would start as a voter.
pub(crate) fn votes(identity: Identity, disk: &dyn Disk) -> bool {
    (identity.is_founder() || disk.stamp(FOUNDED).is_ok())
        && known_seat(disk, identity.owner()).is_none_or(|seat| seat.lets_vote(identity.set()))
}

/// Notes outside the directory that the role has passed this set, if it has.
fn note_resignation(context: &Context) {
    let seat = context.peers.seat();
    if seat.in_charge() > context.identity.set() {
        context.resignation.set(Some(seat.generation));
    }
}

pub(super) fn save_signpost(context: &Context) -> Result<(), Stop> {
    note_resignation(context);
    let saved = (Signpost::clone(&context.peers.signpost()), &context.address);
    Ok(note::save(&*context.disk, context.identity.owner(), SIGNPOST, &saved)?)
}

/// Notes under which seat the directory has a Raft log, or that it has none.
pub(crate) fn mark(identity: Identity, disk: &dyn Disk, seat: Option<Seat>) -> Result<(), Stop> {
    match seat {
        Some(seat) if identity.is_founder() && seat.generation.0 == 0 => {}
        Some(seat) => note::save(disk, identity.owner(), FOUNDED, &seat)?,
        None if disk.stamp(FOUNDED).is_ok() => disk.remove(FOUNDED)?,
        None => {}
    }
    Ok(())
}

/// Gives the directory an empty Raft log.
pub(crate) fn create_log(
    identity: Identity,
    incarnation: Incarnation,
    disk: &Arc<dyn Disk>,
) -> Result<(), Stop> {
    archive::clear(&**disk, identity.owner())?;
    RaftLog::create(disk.clone(), identity.owner(), incarnation, Base::default())?;
    Ok(())
}

/// Makes an heir's directory a voter's. A log of this incarnation is kept, since it is there only if the
/// note has been lost, or was never written.
pub(super) fn found(
    context: &Context,
    incarnation: Incarnation,
    index: Arc<dyn Index>,
) -> Result<VoterStorage, Stop> {
    let Context { identity, disk, peers, .. } = context;
    match RaftLog::read(&**disk, identity.owner()) {
        Ok((of_log, _)) if of_log == incarnation => {}
        Ok(_) | Err(StoreError::Damaged(_)) => create_log(*identity, incarnation, disk)?,
        Err(error) => return Err(error.into()),
    }
    mark(*identity, &**disk, Some(peers.seat()))?;
    let storage = VoterStorage::load_with(context, || Ok(index))?;
    peers.set_has_log(true);
    Ok(storage)
}

/// Frees the room of a Raft log and an index, on a server that has had a current state from other
/// voters. Without the signpost, its next run could take them for lost.
pub(super) fn remove_voters_files(context: &Context) -> Result<(), Stop> {
    match save_signpost(context) {
        Err(Stop::Full) if votes(context.identity, &*context.disk) => return Ok(()),
        Err(Stop::Full) => {}
        saved => saved?,
    }
    // The directories themselves stay, since each may be a mount point.
    let disk = &context.disk;
    let names = |dir| disk.list(dir).unwrap_or_default().into_iter();
    let inside = ["raft", "archive", "index"]
        .into_iter()
        .flat_map(|dir| names(dir).map(move |name| format!("{dir}/{name}")));
    for path in inside.chain(["ballast", births::NOTE, REPLACED].map(String::from)) {
        if let Some(error) = disk.remove(&path).err().filter(|it| it.kind() != ErrorKind::NotFound)
        {
            tracing::warn!(%error, "`{path}` is no longer needed, but cannot be removed");
        }
    }
    Ok(())
}

/// Empties an heir's copy of the index, if that is what its last run found damaged.
pub(crate) fn check_copy(context: &Context) -> Result<(), Stop> {
    if context.index_dir.open().is_ok_and(|index| index.scrub(u64::MAX).is_err()) {
        context.index_dir.create()?;
    }
    Ok(())
}
