//! The data directory as a whole: creating it, loading it, and marking it for a check at the next
//! start.
//!
//! The *identity* file says that the files beside it belong to one incarnation. Only [`format()`],
//! a committed rejoin record and `cluster recover` ever replace it. Every function here blocks on
//! the disk.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardwright_api::RoomFor;
use shardwright_consensus::voter::{VoterStorage, stop_vouching};
use shardwright_core::flaws::Flaw;
use shardwright_core::model::ids::{Generation, Incarnation, ServerId};
use shardwright_core::model::index::IndexError;
use shardwright_core::model::seat::Seat;
use shardwright_core::model::stored::Format;
use shardwright_core::recovery::disaster::predates;
use shardwright_core::state::machine::Machine;
use shardwright_env::Disk;
use shardwright_erasure::Shape;
use shardwright_runtime::context::{Context, on_disk};
use shardwright_runtime::divergence::DIVERGED;
use shardwright_runtime::identity::Identity;
use shardwright_runtime::stop::Stop;
use shardwright_runtime::surroundings::IndexDir;
use shardwright_store::{RaftLog, ShareStore, StoreError, note};

use super::{generation, newcomer, redundant};
use crate::holder::label::Unlabelled;
use crate::succession::files::{self, create_log};

pub(super) const IDENTITY: &str = "identity";
/// A directory of this version or a later one is read too, and is stamped with [`Format::BASE`] at its
/// first start. Only this one has no label on its shares.
const OLDEST_VERSION: u8 = 7;
/// Holds the directory's version by itself, since shares outlive an identity.
pub(super) const VERSION_NOTE: &str = "version";
/// This empty file says that the last run stopped because it met damage.
const SUSPECT: &str = "suspect";
/// This empty file says that the last run stopped because a later incarnation had taken its server
/// id.
const SUPERSEDED: &str = "superseded";
const FULL_RETRY: Duration = Duration::from_millis(500);

#[derive(Serialize, Deserialize)]
pub(super) struct IdentityFile {
    /// The version comes first, so that it can be read whatever the format of the rest.
    version: u8,
    /// The cluster, the server, and the size of its set.
    identity: (u64, ServerId, Shape),
    pub(super) generation: Generation,
    pub(super) incarnation: Incarnation,
}

impl IdentityFile {
    /// The incarnation that a voter runs as, if its Raft log is that of `of_log`.
    ///
    /// A log that was missing, as on an unmounted volume, may come back after a rejoin. Its votes
    /// are those of the former incarnation, and the others may still need them. But after `cluster
    /// recover` such a log could belong to the abandoned history.
    pub(super) fn incarnation_with(&self, of_log: Incarnation) -> Result<Incarnation, String> {
        if of_log != self.incarnation && self.generation > Generation(0) {
            return Err("the Raft log is that of another incarnation".into());
        }
        Ok(of_log)
    }
}

/// What a sound data directory holds.
pub(crate) struct Contents {
    pub(crate) incarnation: Incarnation,
    /// Only a voter has this.
    pub(crate) durable: Option<VoterStorage>,
    pub(crate) shares: ShareStore,
    pub(crate) is_newcomer: bool,
}

/// Prepares the directory of one of a cluster's founding servers. It may wait for the disk.
pub fn format(
    identity: Identity,
    generation: Generation,
    disk: &Arc<dyn Disk>,
    index: &dyn IndexDir,
) -> Result<(), Stop> {
    if identity.is_founder() && generation > Generation(0) {
        let advice = "start the server on the empty directory, and it rejoins";
        return Err(Stop::Fatal(format!("the first set has been founded already; {advice}")));
    }
    if let Some(name) = disk.list("")?.iter().find(|name| *name != "lost+found") {
        let advice = "only an empty directory can be formatted";
        return Err(Stop::Fatal(format!("the data directory already holds `{name}`; {advice}")));
    }
    Unlabelled::Founded.save(&**disk, identity.owner())?;
    if !identity.is_founder() {
        newcomer::mark(identity, &**disk)?;
    }
    let seat = identity.is_founder().then(|| Seat::of(generation, identity.set()));
    create(identity, generation, Incarnation::FIRST, seat, disk, index)
}

/// Gives a voter whose history has diverged an empty Raft log and index, and leaves it its vote. It
/// then helps the other history's voters to a majority. It may wait for the disk.
pub fn abandon_history(
    identity: Identity,
    disk: &Arc<dyn Disk>,
    index: &dyn IndexDir,
) -> Result<(), Stop> {
    let names = disk.list("")?;
    if !names.iter().any(|name| name == DIVERGED) {
        return Err(Stop::Fatal("this server has not stopped for a diverged history".into()));
    }
    if let Some(name) = names.iter().find(|name| ["raft", "index"].contains(&name.as_str())) {
        return Err(Stop::Fatal(format!("move `{name}` out of the data directory first")));
    }
    let incarnation = load_identity(identity, &**disk)?;
    create_log(identity, incarnation, disk)?;
    index.create()?;
    [SUSPECT, DIVERGED].into_iter().try_for_each(|name| remove(&**disk, name))
}

/// Makes the directory that of a new incarnation. It may have been mounted since it was last loaded.
pub(super) fn recreate(context: &Context, incarnation: Incarnation) -> Result<(), Stop> {
    check_origin(context)?;
    let generation = context.peers.generation();
    let seat = Some(context.peers.seat()).filter(|it| it.in_charge() == context.identity.set());
    create(context.identity, generation, incarnation, seat, &context.disk, &*context.index_dir)
}

/// Replaces the identity, and the Raft log of a server that has a `seat` among the voters.
/// A crash leaves the old directory whole, or no identity.
///
/// It keeps the shares, and the index if that is sound. An index holds only what is committed, so it is
/// as good as a snapshot, and copying a large one takes hours. It fails if the new files cannot be read,
/// since the server would then rejoin over and over.
pub(super) fn create(
    identity: Identity,
    generation: Generation,
    incarnation: Incarnation,
    seat: Option<Seat>,
    disk: &Arc<dyn Disk>,
    index: &dyn IndexDir,
) -> Result<(), Stop> {
    if (seat.is_some() || disk.list("raft").is_ok_and(|files| !files.is_empty()))
        && generation > Generation(0)
        && let Some(earlier) = generation_of_voter(identity, generation, &**disk, index)?
        && earlier < generation
    {
        generation::retire_voter(&**disk, earlier)?;
    }
    remove(&**disk, IDENTITY)?;
    if seat.is_some() {
        match index.open().and_then(|index| index.scrub(u64::MAX)) {
            Ok(()) => tracing::info!("the index is sound, and is kept"),
            Err(IndexError::Damaged(_) | IndexError::Unreadable(_)) => {
                index.create()?.scrub(u64::MAX).map_err(IndexError::insisting)?;
            }
            Err(error) => return Err(error.into()),
        }
        create_log(identity, incarnation, disk)?;
        RaftLog::read(&**disk, identity.owner()).map_err(StoreError::insisting)?;
    }
    files::mark(identity, &**disk, seat)?;
    seal(identity, generation, incarnation, &**disk)
}

/// The earliest generation that any of a voter's identity, index and Raft log belongs to. Each is
/// asked, since each may be a volume of its own, and may have been put back by itself.
fn generation_of_voter(
    identity: Identity,
    current: Generation,
    disk: &dyn Disk,
    index: &dyn IndexDir,
) -> Result<Option<Generation>, Stop> {
    let of_identity = match read_identity(identity, disk) {
        Err(Stop::Restart(_)) => None,
        stored => Some(stored?.generation),
    };
    let machine = index.open().and_then(|index| Machine::open(index, identity.shape));
    let meta = machine.ok().map(|mut machine| machine.publish().0.meta);
    let of_index = meta.filter(|meta| meta.applied > 0).map(|meta| meta.generation());
    let of_log = RaftLog::read(disk, identity.owner()).ok().and_then(|(_, log)| {
        let end = log.entries.last().map_or(log.base.index, |entry| entry.index);
        (0..current.0).map(Generation).find(|earlier| predates(end, Generation(earlier.0 + 1)))
    });
    Ok([of_identity, of_index, of_log].into_iter().flatten().min())
}

/// Writes the identity, which makes a directory usable. All else must be durable by now.
pub(super) fn seal(
    identity: Identity,
    generation: Generation,
    incarnation: Incarnation,
    disk: &dyn Disk,
) -> Result<(), Stop> {
    [SUSPECT, SUPERSEDED].into_iter().try_for_each(|name| remove(disk, name))?;
    let version = stamps(identity, disk)?.into_iter().fold(Format::BASE.0, u8::max);
    note::save(disk, identity.owner(), VERSION_NOTE, &version)?;
    let stored = IdentityFile {
        version,
        identity: (identity.cluster, identity.me, identity.shape),
        generation,
        incarnation,
    };
    Ok(note::save(disk, identity.owner(), IDENTITY, &stored)?)
}

/// Refuses a directory that another version or another server wrote, and brings the directory and
/// the server to the same generation. This comes before all else.
pub(super) fn check_origin(context: &Context) -> Result<(), Stop> {
    let (identity, disk) = (context.identity, &*context.disk);
    let highest = context.peers.highest_level();
    if let Some(version) = check_format(identity, disk, highest)? {
        let least = if Flaw::StampBeforeRaise.is_planted() { highest } else { Format::BASE };
        if version.0 == OLDEST_VERSION {
            Unlabelled::Upgraded.save(disk, identity.owner())?;
        }
        if version < Format::BASE {
            // A release that keeps no bookmark may have run since this one was set.
            stop_vouching(&*context.bookmark);
        }
        if version < least {
            stamp(identity, disk, least)?;
        }
        context.peers.enter_level(version);
    }
    context.peers.enter_level(Format::BASE);
    let of_identity = match read_identity(identity, disk) {
        Err(Stop::Restart(_)) => Generation(0),
        stored => stored?.generation,
    };
    let known = generation::known(disk, identity.owner())?.max(of_identity);
    if !context.peers.enter_generation(known) {
        // The volume was mounted late. An error alone would only make the server ask to rejoin.
        let stop = Stop::Restart(format!("the data directory is of generation {known}"));
        context.stop(stop.clone());
        return Err(stop);
    }
    generation::enter(disk, identity.owner(), context.peers.generation())
}

/// Raises the directory's version, so that earlier releases refuse it before it holds anything that
/// they could not read. No other file needs to change.
pub(super) fn stamp(
    identity: Identity,
    disk: &dyn Disk,
    Format(version): Format,
) -> Result<(), Stop> {
    let stored = match read_identity(identity, disk) {
        Err(Stop::Restart(_)) => None,
        stored => Some(IdentityFile { version, ..stored? }),
    };
    note::save(disk, identity.owner(), VERSION_NOTE, &version)?;
    Ok(stored.iter().try_for_each(|stored| note::save(disk, identity.owner(), IDENTITY, stored))?)
}

/// The versions in the two notes, in the order in which they are written. Either will do, if the other
/// is lost.
fn stamps(identity: Identity, disk: &dyn Disk) -> Result<Vec<u8>, StoreError> {
    let load = |name| match note::load(disk, identity.owner(), name) {
        Err(StoreError::Damaged(_)) => None,
        found => found.transpose(),
    };
    [VERSION_NOTE, IDENTITY].into_iter().filter_map(load).collect()
}

/// Refuses the files of an unknown version or another server. They would otherwise look like damage,
/// and be overwritten by a rejoin. Returns the directory's version, if it says.
pub(super) fn check_format(
    identity: Identity,
    disk: &dyn Disk,
    Format(highest): Format,
) -> Result<Option<Format>, Stop> {
    let stamps = stamps(identity, disk)?;
    if let Some(found) = stamps.iter().find(|&found| !(OLDEST_VERSION..=highest).contains(found)) {
        return Err(Stop::Fatal(format!(
            "the data directory is in format version {found}, and this program knows only \
             versions {OLDEST_VERSION} to {highest}; nothing was changed, so run the release \
             that wrote it"
        )));
    }
    ShareStore::check_owner(disk, identity.owner())?;
    Ok(stamps.last().copied().map(Format))
}

/// Refuses an index of another server or version. A rejoin could not replace it, so the server must
/// not ask for one.
pub(super) fn refuse_foreign_index(context: &Context) -> Result<(), Stop> {
    match context.peers.is_voter().then(|| context.index_dir.open()) {
        Some(Err(error @ (IndexError::Foreign(_) | IndexError::Unsupported(_)))) => {
            Err(error.into())
        }
        _ => Ok(()),
    }
}

/// Opens everything. [`Stop::Restart`] says why the directory cannot be used as it is.
pub(super) fn load(context: &Context) -> Result<Contents, Stop> {
    check_origin(context)?;
    let (identity, disk) = (context.identity, &*context.disk);
    files::recall(context)?;
    let stored = read_identity(identity, disk)?;
    if stored.generation < context.peers.generation() {
        return Err(Stop::Restart("this disk is from before the cluster was recovered".into()));
    }
    let mut incarnation = stored.incarnation;
    let mut durable = None;
    if context.peers.is_voter() {
        VoterStorage::offer_commit(context, |of_log| stored.incarnation_with(of_log).is_ok());
        redundant::check_disk(context)?;
        let loaded = VoterStorage::load(context)?;
        if exists(disk, SUSPECT)? {
            loaded.verify()?;
        }
        incarnation = stored.incarnation_with(loaded.incarnation()).map_err(Stop::Restart)?;
        loaded.offer_tail(context);
        durable = Some(loaded);
    } else if exists(disk, SUSPECT)? {
        files::check_copy(context)?;
    }
    let options = context.settings.share_options(disk.space()?.total_bytes);
    let shares =
        ShareStore::open(context.disk.clone(), identity.owner(), context.env.random(), options)?;
    [SUSPECT, SUPERSEDED].into_iter().try_for_each(|name| remove(disk, name))?;
    Ok(Contents { incarnation, durable, shares, is_newcomer: newcomer::recall(context)? })
}

pub(super) fn load_identity(expected: Identity, disk: &dyn Disk) -> Result<Incarnation, Stop> {
    Ok(read_identity(expected, disk)?.incarnation)
}

pub(super) fn read_identity(expected: Identity, disk: &dyn Disk) -> Result<IdentityFile, Stop> {
    let Some(stored @ IdentityFile { identity, .. }) =
        note::load(disk, expected.owner(), IDENTITY)?
    else {
        return Err(Stop::Restart("the data directory has no identity".into()));
    };
    if identity != (expected.cluster, expected.me, expected.shape) {
        let (cluster, me, shape) = identity;
        return Err(Stop::Fatal(format!(
            "the data directory belongs to server {me} of the {} in cluster {cluster:x}",
            shape.servers()
        )));
    }
    Ok(stored)
}

pub(super) fn is_superseded(context: &Context) -> Result<bool, Stop> {
    exists(&*context.disk, SUPERSEDED)
}

/// Has the next run check every byte of the index before it uses it.
pub(super) fn mark_as_suspect(context: &Context) -> Result<(), Stop> {
    plant_discarded_identity(context)?;
    mark(context, SUSPECT)
}

/// Has the next run ask to rejoin.
pub(super) fn mark_as_superseded(context: &Context) -> Result<(), Stop> {
    mark(context, SUPERSEDED)
}

/// Creates an empty marker file, which even a full disk can nearly always take. If it cannot, the
/// next run meets the same problem and stops again.
fn mark(context: &Context, path: &str) -> Result<(), Stop> {
    match context.disk.create(path).map_err(|error| StoreError::io(path, error)) {
        Ok(_) => Ok(context.disk.sync_dir("")?),
        Err(StoreError::Full | StoreError::Damaged(_)) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

/// The simulator's hook for [`Flaw::DiscardIdentity`].
pub(super) fn plant_discarded_identity(context: &Context) -> Result<(), Stop> {
    if Flaw::DiscardIdentity.is_planted() { remove(&*context.disk, IDENTITY) } else { Ok(()) }
}

pub(super) fn exists(disk: &dyn Disk, path: &str) -> Result<bool, Stop> {
    match disk.open(path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(false),
        opened => Ok(opened.map(|_| true)?),
    }
}

/// Removes a file durably, if it is there.
pub(super) fn remove(disk: &dyn Disk, path: &str) -> Result<(), Stop> {
    if exists(disk, path)? {
        disk.remove(path)?;
        disk.sync_dir("")?;
    }
    Ok(())
}

/// Repeats work on the disk for as long as it fails for lack of room.
pub(super) async fn retry_while_full<T: Send + 'static>(
    context: &Arc<Context>,
    work: impl Fn(&Context) -> Result<T, Stop> + Copy + Send + 'static,
) -> Result<T, Stop> {
    let mut wait = None;
    loop {
        match on_disk(context, work).await {
            Err(Stop::Full) => {
                wait.get_or_insert_with(|| context.room_waits.begin(RoomFor::Start));
                context.env.sleep(FULL_RETRY).await;
            }
            outcome => return outcome,
        }
    }
}
