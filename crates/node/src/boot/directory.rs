//! The data directory as a whole: making one, loading one, and marking one as doubtful.
//!
//! The *identity* file says that what lies beside it belongs to one incarnation. Only [`format`] and
//! a committed rejoin record ever replace it. Everything here waits for the disk.

use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shardwright_core::flaws::Flaw;
use shardwright_core::ids::Incarnation;
use shardwright_core::index::IndexError;
use shardwright_host::Disk;
use shardwright_store::{Base, RaftLog, ShareStore, StoreError, archive, note};

use crate::context::{Context, Stop};
use crate::divergence::DIVERGED;
use crate::voter::Durable;
use crate::{IndexDir, Seat};

const IDENTITY: &str = "identity";
/// What a directory's contents mean. It is raised whenever any stored format or rule changes.
const VERSION: u8 = 7;
/// Holds [`VERSION`] by itself, since shares outlive an identity.
const VERSION_NOTE: &str = "version";
/// This empty file says that the last run stopped because it met damage.
const SUSPECT: &str = "suspect";
/// This empty file says that the last run stopped because a later incarnation had its seat.
const SUPERSEDED: &str = "superseded";

#[derive(Serialize, Deserialize)]
struct Identity {
    /// First, so that it can be read whatever follows.
    version: u8,
    seat: Seat,
    incarnation: Incarnation,
}

/// What a sound data directory holds.
pub(crate) struct Contents {
    pub(crate) incarnation: Incarnation,
    /// Only a voter has this.
    pub(crate) durable: Option<Durable>,
    pub(crate) shares: ShareStore,
}

/// Prepares the directory of one of a cluster's founding servers. It may wait for the disk.
pub fn format(seat: Seat, disk: &Arc<dyn Disk>, index: &dyn IndexDir) -> Result<(), Stop> {
    if let Some(name) = disk.list("")?.iter().find(|name| *name != "lost+found") {
        let advice = "only an empty directory can be formatted";
        return Err(Stop::Fatal(format!("the data directory already holds `{name}`; {advice}")));
    }
    if seat.is_voter() {
        index.create()?;
    }
    create(seat, Incarnation::FIRST, disk)
}

/// Gives a voter whose history has diverged an empty Raft log and index, and leaves it its vote. It
/// then helps the other history's voters to a majority. It may wait for the disk.
pub fn abandon_history(seat: Seat, disk: &Arc<dyn Disk>, index: &dyn IndexDir) -> Result<(), Stop> {
    let names = disk.list("")?;
    if !names.iter().any(|name| name == DIVERGED) {
        return Err(Stop::Fatal("this server has not stopped for a diverged history".into()));
    }
    if let Some(name) = names.iter().find(|name| ["raft", "index"].contains(&name.as_str())) {
        return Err(Stop::Fatal(format!("move `{name}` out of the data directory first")));
    }
    let incarnation = load_identity(seat, &**disk)?;
    create_log(seat, incarnation, disk)?;
    index.create()?;
    [SUSPECT, DIVERGED].into_iter().try_for_each(|name| remove(&**disk, name))
}

/// Makes the directory that of a new incarnation. It may have been mounted since it was last loaded.
///
/// It keeps the shares, and the index if that is sound. An index holds only what is committed, so it is
/// as good as a snapshot, and copying a large one takes hours. A crash leaves the old directory whole,
/// or no identity.
pub(super) fn recreate(context: &Context, incarnation: Incarnation) -> Result<(), Stop> {
    check_origin(context)?;
    remove(&*context.disk, IDENTITY)?;
    if context.seat.is_voter() {
        match context.index_dir.open().and_then(|index| index.scrub(u64::MAX)) {
            Ok(()) => tracing::info!("the index is sound, and is kept"),
            Err(IndexError::Damaged(_)) => _ = context.index_dir.create()?,
            Err(error) => return Err(error.into()),
        }
    }
    create(context.seat, incarnation, &context.disk)
}

/// Writes an empty Raft log, and then the identity.
fn create(seat: Seat, incarnation: Incarnation, disk: &Arc<dyn Disk>) -> Result<(), Stop> {
    if seat.is_voter() {
        create_log(seat, incarnation, disk)?;
    }
    [SUSPECT, SUPERSEDED].into_iter().try_for_each(|name| remove(&**disk, name))?;
    note::save(&**disk, seat.owner(), VERSION_NOTE, &VERSION)?;
    let identity = Identity { version: VERSION, seat, incarnation };
    Ok(note::save(&**disk, seat.owner(), IDENTITY, &identity)?)
}

fn create_log(seat: Seat, incarnation: Incarnation, disk: &Arc<dyn Disk>) -> Result<(), Stop> {
    archive::clear(&**disk, seat.owner())?;
    RaftLog::create(disk.clone(), seat.owner(), incarnation, Base::default())?;
    Ok(())
}

/// Refuses a directory that another version or another server wrote. That would look like damage,
/// and damage is cured by overwriting it, so this comes before all else.
pub(super) fn check_origin(context: &Context) -> Result<(), Stop> {
    // Either note will do, if the other is lost.
    for name in [VERSION_NOTE, IDENTITY] {
        if let Some(found) = recall::<u8>(context, name)?.filter(|&found| found != VERSION) {
            return Err(Stop::Fatal(format!(
                "the data directory is in format version {found}, and this program knows only \
                 version {VERSION}; nothing was changed, so run the release that wrote it"
            )));
        }
    }
    Ok(ShareStore::check_owner(&*context.disk, context.seat.owner())?)
}

/// A rejoin could not replace such an index, so the server must not ask for one.
pub(super) fn refuse_foreign_index(context: &Context) -> Result<(), Stop> {
    match context.seat.is_voter().then(|| context.index_dir.open()) {
        Some(Err(error @ (IndexError::Foreign(_) | IndexError::Unsupported(_)))) => {
            Err(error.into())
        }
        _ => Ok(()),
    }
}

/// Reads a note that the server can do without, if it is there and undamaged.
pub(crate) fn recall<T: DeserializeOwned>(
    context: &Context,
    name: &str,
) -> Result<Option<T>, Stop> {
    match note::load(&*context.disk, context.seat.owner(), name) {
        Err(StoreError::Damaged(_)) => Ok(None),
        value => Ok(value?),
    }
}

/// Opens everything. [`Stop::Restart`] says why the directory cannot be used as it is.
pub(super) fn load(context: &Context) -> Result<Contents, Stop> {
    check_origin(context)?;
    let (seat, disk) = (context.seat, &*context.disk);
    let mut incarnation = load_identity(seat, disk)?;
    let mut durable = None;
    if seat.is_voter() {
        let loaded = Durable::load(context)?;
        if exists(disk, SUSPECT)? {
            loaded.verify()?;
        }
        // A log that was out of sight may have come back after a rejoin. Its votes are those of the
        // former incarnation, and the others may still need them.
        incarnation = loaded.incarnation();
        durable = Some(loaded);
    }
    let options = context.settings.share_options(disk.space()?.total_bytes);
    let shares =
        ShareStore::open(context.disk.clone(), seat.owner(), context.host.random(), options)?;
    [SUSPECT, SUPERSEDED].into_iter().try_for_each(|name| remove(disk, name))?;
    Ok(Contents { incarnation, durable, shares })
}

pub(super) fn load_identity(expected: Seat, disk: &dyn Disk) -> Result<Incarnation, Stop> {
    let Some(Identity { seat, incarnation, .. }) = note::load(disk, expected.owner(), IDENTITY)?
    else {
        return Err(Stop::Restart("the data directory has no identity".into()));
    };
    if seat != expected {
        let Seat { cluster, me, shape } = seat;
        return Err(Stop::Fatal(format!(
            "the data directory belongs to server {me} of the {} in cluster {cluster:x}",
            shape.servers()
        )));
    }
    Ok(incarnation)
}

pub(super) fn is_superseded(context: &Context) -> Result<bool, Stop> {
    exists(&*context.disk, SUPERSEDED)
}

/// Has the next run check every byte of the index before it uses it.
pub(crate) fn mark_as_suspect(context: &Context) -> Result<(), Stop> {
    plant_discarded_identity(context)?;
    mark(context, SUSPECT)
}

/// Has the next run ask to rejoin.
pub(crate) fn mark_as_superseded(context: &Context) -> Result<(), Stop> {
    mark(context, SUPERSEDED)
}

/// A mark is an empty file, so a full disk can nearly always take it. Without it the next run finds
/// the same trouble again.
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

fn exists(disk: &dyn Disk, path: &str) -> Result<bool, Stop> {
    match disk.open(path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(false),
        opened => Ok(opened.map(|_| true)?),
    }
}

/// Removes a file durably, if it is there.
fn remove(disk: &dyn Disk, path: &str) -> Result<(), Stop> {
    if exists(disk, path)? {
        disk.remove(path)?;
        disk.sync_dir("")?;
    }
    Ok(())
}
