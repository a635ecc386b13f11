//! From a data directory to a state that may be trusted.
//!
//! The *identity* file says that what lies beside it belongs to one incarnation.
//! Only [`format`] and a committed rejoin record ever write it. Without it, or with anything behind
//! it damaged, the server asks the cluster for a new incarnation, and keeps only its shares. With
//! it, the server still waits for its peers to confirm that the disk has not gone back in time.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardwright_api::{NodeState, NodeStatus};
use shardwright_core::effect::Effect;
use shardwright_core::flaws::Flaw;
use shardwright_core::ids::{Incarnation, ServerId, SetId};
use shardwright_core::record::Rejoin;
use shardwright_core::witness::{Stamp, Witness};
use shardwright_host::{Disk, Lane};
use shardwright_store::{Base, RaftLog, ShareStore, StoreError, note};

use crate::addresses::{self, Moves};
use crate::context::{Context, Stop};
use crate::message::{Reply, Report, Request};
use crate::peers::Peers;
use crate::relay::{Errand, Relayed};
use crate::voter::Durable;
use crate::{IndexDir, Seat};

const IDENTITY: &str = "identity";
/// What a directory's contents mean. In version 1, upper layers were whole fragments; in version 2
/// there was one set; in version 3 a record freed all that it deleted at once, however much.
const VERSION: u8 = 4;
/// Holds [`VERSION`] by itself, since shares outlive an identity.
const VERSION_NOTE: &str = "version";
const WITNESS: &str = "witness";

/// How long a starting server waits for the peers beyond the F that it must hear from.
const CLEARANCE_GRACE: Duration = Duration::from_millis(1000);
const CLEARANCE_POLL: Duration = Duration::from_millis(20);
const PING_INTERVAL: Duration = Duration::from_millis(100);
const REJOIN_WAIT: Duration = Duration::from_millis(1000);
const REMOVAL_INTERVAL: Duration = Duration::from_millis(1000);
const WITNESS_INTERVAL: Duration = Duration::from_millis(1000);
const SCRUB_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
struct Identity {
    /// First, so that it can be read whatever follows.
    version: u8,
    seat: Seat,
    incarnation: Incarnation,
}

/// A data directory that is known to be current.
pub(crate) struct Loaded {
    pub(crate) incarnation: Incarnation,
    /// Only a voter has this.
    pub(crate) durable: Option<Durable>,
    pub(crate) shares: ShareStore,
    pub(crate) moves: Moves,
}

/// Prepares the directory of one of a cluster's founding servers. It may wait for the disk.
pub fn format(seat: Seat, disk: &Arc<dyn Disk>, index: &dyn IndexDir) -> Result<(), Stop> {
    if let Some(name) = disk.list("")?.iter().find(|name| *name != "lost+found") {
        let advice = "only an empty directory can be formatted";
        return Err(Stop::Fatal(format!("the data directory already holds `{name}`; {advice}")));
    }
    begin(Identity { version: VERSION, seat, incarnation: Incarnation::FIRST }, disk, index)
}

/// Gives up the Raft state. Its files stay until the cluster has admitted a successor, since with
/// too many disks lost they might be all that is left.
pub(crate) fn disown(disk: &dyn Disk) -> Result<(), Stop> {
    if disk.list("")?.iter().any(|name| name == IDENTITY) {
        disk.remove(IDENTITY)?;
    }
    Ok(disk.sync_dir("")?)
}

pub(crate) async fn boot(context: &Arc<Context>) -> Result<Loaded, Stop> {
    tokio::select! {
        biased;
        loaded = establish(context) => loaded,
        () = await_removal(context), if !context.seat.is_voter() => Err(Stop::Removed),
    }
}

async fn establish(context: &Arc<Context>) -> Result<Loaded, Stop> {
    on_disk(context, check_version).await?;
    // Before a rejoin, which would depose this server's real disk.
    on_disk(context, |context| Ok(ShareStore::check_owner(&*context.disk, context.seat.owner())?))
        .await?;
    // Before anything is heard, or a machine that has been replaced might be.
    let moves = on_disk(context, addresses::recall).await?;
    let witness = on_disk(context, |context| {
        match note::load(&*context.disk, context.seat.owner(), WITNESS) {
            Err(StoreError::Damaged(_)) => Ok(Witness::default()),
            witness => Ok(witness?.unwrap_or_default()),
        }
    });
    context.peers.listen(witness.await?);

    let (incarnation, durable, shares) = match on_disk(context, load).await {
        Err(Stop::Restart(reason)) => {
            tracing::warn!("{reason}: asking to rejoin as a new incarnation");
            on_disk(context, |context| disown(&*context.disk)).await?;
            let identity = Identity {
                version: VERSION,
                seat: context.seat,
                incarnation: rejoin(context).await?,
            };
            on_disk(context, |context| begin(identity, &context.disk, &*context.index_dir)).await?;
            on_disk(context, load).await?
        }
        loaded => loaded?,
    };
    let progress = durable.as_ref().map_or_else(|| shares.progress(), Durable::progress);
    let is_trusted = Flaw::TrustOldShares.is_planted() && !context.seat.is_voter();
    let origin = if is_trusted { u64::MAX } else { progress };
    let run = context.host.random();
    context.peers.set_stamp(Stamp { incarnation, run, origin, progress });
    context.spawn_vital(keep_witness(context.clone()));
    context.spawn_vital(await_accusation(context.clone()));
    if context.settings.scrub_bytes_per_s > 0 {
        context.spawn_vital(scrub_identity(context.clone()));
    }
    await_clearance(context, incarnation).await;
    tracing::info!(%incarnation, "the disk is current");
    Ok(Loaded { incarnation, durable, shares, moves })
}

fn begin(identity: Identity, disk: &Arc<dyn Disk>, index: &dyn IndexDir) -> Result<(), Stop> {
    let owner = identity.seat.owner();
    if identity.seat.is_voter() {
        RaftLog::create(disk.clone(), owner, Base::default())?;
        index.create()?;
    }
    note::save(&**disk, owner, VERSION_NOTE, &VERSION)?;
    Ok(note::save(&**disk, owner, IDENTITY, &identity)?)
}

/// What another version wrote would look like damage, and damage is cured by overwriting it. So this
/// comes before all else. Either note will do, if the other is lost.
fn check_version(context: &Context) -> Result<(), Stop> {
    for name in [VERSION_NOTE, IDENTITY] {
        match note::load::<u8>(&*context.disk, context.seat.owner(), name) {
            Ok(None | Some(VERSION)) | Err(StoreError::Damaged(_)) => {}
            Ok(Some(found)) => {
                return Err(Stop::Fatal(format!(
                    "the data directory is in format version {found}, and this program knows only \
                     version {VERSION}; nothing was changed, so run the release that wrote it"
                )));
            }
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}

fn load(context: &Context) -> Result<(Incarnation, Option<Durable>, ShareStore), Stop> {
    let incarnation = load_identity(context)?;
    let durable = context.seat.is_voter().then(|| Durable::load(context)).transpose()?;
    let options = context.settings.share_options(context.disk.space()?.total_bytes);
    let shares = ShareStore::open(
        context.disk.clone(),
        context.seat.owner(),
        context.host.random(),
        options,
    )?;
    Ok((incarnation, durable, shares))
}

fn load_identity(context: &Context) -> Result<Incarnation, Stop> {
    let Some(Identity { seat, incarnation, .. }) =
        note::load(&*context.disk, context.seat.owner(), IDENTITY)?
    else {
        return Err(Stop::Restart("the data directory has no identity".into()));
    };
    if seat != context.seat {
        let Seat { cluster, me, shape } = seat;
        return Err(Stop::Fatal(format!(
            "the data directory belongs to server {me} of the {} in cluster {cluster:x}",
            shape.servers()
        )));
    }
    Ok(incarnation)
}

/// Gets a new incarnation, and meanwhile lets the others know that this server has no disk.
async fn rejoin(context: &Context) -> Result<Incarnation, Stop> {
    if Flaw::VoteAsFormerSelf.is_planted() {
        return Ok(Incarnation::FIRST);
    }
    let keep_pinging = async {
        loop {
            context.peers.ping_all(starting(Incarnation::default()));
            context.host.sleep(PING_INTERVAL).await;
        }
    };
    tokio::select! {
        biased;
        never = keep_pinging => never,
        incarnation = ask_to_rejoin(context) => incarnation,
    }
}

/// Asks one voter after another to propose a rejoin record, for as long as it takes.
async fn ask_to_rejoin(context: &Context) -> Result<Incarnation, Stop> {
    let (host, peers) = (&context.host, &context.peers);
    let mut rejoin =
        Rejoin { server: context.seat.me, nonce: host.random(), replaces: Incarnation::FIRST };
    loop {
        host.sleep(PING_INTERVAL).await;
        let voter = match context.seat.is_voter() {
            true => peers.any(Peers::is_serving),
            false => Some(any_voter(context)),
        };
        let Some(voter) = voter else { continue };
        let reply = peers.call(voter, Lane::Order, Request::Rejoin(rejoin));
        match host.timeout(REJOIN_WAIT, reply).await {
            Some(Reply::Rejoin(Effect::Seated { incarnation, is_ours: true })) => {
                return Ok(incarnation);
            }
            Some(Reply::Rejoin(Effect::Overtaken)) => return Err(Stop::Removed),
            Some(Reply::Rejoin(Effect::Seated { incarnation, .. })) => {
                rejoin.replaces = rejoin.replaces.max(incarnation)
            }
            _ => {}
        }
    }
}

/// A server that was away when its set was removed has no peers to clear it, and no seat to rejoin.
async fn await_removal(context: &Context) {
    loop {
        context.host.sleep(REMOVAL_INTERVAL).await;
        let reply =
            context.peers.call(any_voter(context), Lane::Order, Request::Relay(Errand::IsRemoved));
        if let Some(Reply::Relay(Relayed::IsRemoved(true))) =
            context.host.timeout(REMOVAL_INTERVAL, reply).await
        {
            return;
        }
    }
}

fn any_voter(context: &Context) -> ServerId {
    let shape = context.seat.shape;
    SetId::FIRST.server(shape, context.host.random() as usize % shape.servers())
}

/// Waits for F peers, which is as many as a majority needs anyway, and a little for the rest.
async fn await_clearance(context: &Context, incarnation: Incarnation) {
    let (shape, started) = (context.seat.shape, context.host.now());
    let mut next_ping = started;
    loop {
        let patient = context.host.since(started) < CLEARANCE_GRACE;
        let needed = if patient { shape.servers() - 1 } else { shape.faults().into() };
        if context.peers.clearances() >= needed {
            return;
        }
        if context.host.now() >= next_ping {
            context.peers.ping_all(starting(incarnation));
            next_ping = context.host.now() + PING_INTERVAL;
        }
        context.host.sleep(CLEARANCE_POLL).await;
    }
}

async fn await_accusation(context: Arc<Context>) -> Result<(), Stop> {
    let peer = context.peers.accuser().await;
    Err(Stop::Restart(format!("this disk is an old one: server {peer} has seen it get further")))
}

/// Damage would otherwise lie unseen until a restart, perhaps of many servers at once. The file is
/// not mended, since that could undo a [`disown`].
async fn scrub_identity(context: Arc<Context>) -> Result<(), Stop> {
    loop {
        context.host.sleep(SCRUB_INTERVAL).await;
        on_disk(&context, load_identity).await?;
    }
}

/// Saves what has been witnessed, so that it outlasts a power cut of the whole cluster.
async fn keep_witness(context: Arc<Context>) -> Result<(), Stop> {
    let mut saved = Witness::default();
    loop {
        context.host.sleep(WITNESS_INTERVAL).await;
        let witness = context.peers.witnessed();
        if witness != saved {
            let owner = context.seat.owner();
            let (disk, copy) = (context.disk.clone(), witness.clone());
            match context.host.blocking(move || note::save(&*disk, owner, WITNESS, &copy)).await {
                Ok(()) => saved = witness,
                Err(StoreError::Full) => {}
                Err(error) => return Err(error.into()),
            }
        }
    }
}

/// The report of a server that is not serving yet. One without a disk has incarnation 0.
fn starting(incarnation: Incarnation) -> Report {
    let status = NodeStatus {
        state: NodeState::Recovering,
        incarnation: incarnation.0,
        ..NodeStatus::default()
    };
    Report { status, ..Report::default() }
}

async fn on_disk<T: Send + 'static>(
    context: &Arc<Context>,
    work: impl FnOnce(&Context) -> Result<T, Stop> + Send + 'static,
) -> Result<T, Stop> {
    let shared = context.clone();
    context.host.blocking(move || work(&shared)).await
}
