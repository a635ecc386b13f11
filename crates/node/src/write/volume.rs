//! Writing the compactor's packs, which may be volumes of 64 MiB, without delaying clients.
//!
//! **A volume may be large, but its shares may not.** A share of level L is 1/(K−L) of its pack, so
//! volumes are made smaller as servers go down. If servers fail while a volume is being written and
//! its shares would outgrow the limit, it is abandoned, and the next is smaller. A pack's floor
//! never rises, so frames, queues and repairs never meet a share that is much larger than that of a
//! client's pack. Small disks get smaller shares still, since a volume can be compacted only if a
//! share fits in the disk's reserve.
//!
//! No client waits for a volume. So it gets no extra levels for stragglers, is coded on a blocking
//! thread, and is sent a few shares at a time on the background lane. It uses neither the memory
//! nor the admission control of clients' writes.
//!
//! A move frees good bytes, so it does not rest on one machine's word. Before its record is proposed,
//! another server [checks](crate::read::Reader::verify_move) the shares as the holders have them.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use shardwright_api::{Checksummed, Error, Phase, Result};
use shardwright_core::bit_flips::Site;
use shardwright_core::flaws::Flaw;
use shardwright_core::maintenance::merging;
use shardwright_core::model::contents::LiveExtent;
use shardwright_core::model::ids::{PackId, Place, ServerId, SetId};
use shardwright_core::model::record::{Cover, NewPack};
use shardwright_core::model::rows::{MAX_PACK_BYTES, MAX_VOLUME_BYTES};
use shardwright_core::model::seal::Sealed;
use shardwright_core::model::set::SetView;
use shardwright_core::policy::dispersal::Dispersal;
use shardwright_core::policy::health::{Recipients, Work};
use shardwright_core::policy::room::Purpose;
use shardwright_env::{Class, Lane};
use shardwright_erasure::Level;
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{Reply, Request};

use super::pack::{Packed, PendingWrite};
use super::{Gateway, Ordered};
use crate::coding::{self, Wanted};

/// The bytes of shares that are on their way at once. More would fill the links' common queue.
const SENDING_BYTES: usize = 20 << 20;
/// A volume may take this many times as long as a client's request, apart from the time that its
/// shares take. That depends on the links.
const TIMEOUTS: u32 = 8;
/// A share that is still on its way is given up once it has taken this many times as long as any
/// that another server has stored, so that one slow link does not set the pace of all volumes.
const LAGGARD_FACTOR: u32 = 16;

#[derive(Default)]
pub(super) struct Volumes {
    /// Only one volume is written at a time, which bounds the memory.
    turn: tokio::sync::Mutex<()>,
    /// The level that an abandoned volume would have needed. Servers that seem well may keep refusing
    /// their shares, so later volumes are sized for this level. It falls by one with each success.
    expected_level: AtomicU8,
}

/// Some layers for the server at a place of the set.
struct Shipment {
    place: Place,
    first_layer: Level,
    layers: Vec<Sealed>,
}

impl Gateway {
    /// How many bytes of values [`Gateway::relocate`] can put in one pack, with the servers that
    /// are absent just now. A single value may be larger.
    pub(crate) fn volume_bytes(&self, recipients: &Recipients) -> u64 {
        let (identity, settings) = (self.context.identity, &self.context.settings);
        if self.order.set_view().catalog.is(identity.set(), Phase::Draining) {
            // A pack travels to another set in one frame, so it must be small. That set merges it
            // later.
            return settings.volume_bytes.min(settings.joined_bytes());
        }
        let level = self.plan_volume(recipients).level().max(self.expected_level());
        let share_bytes = self.context.peers.set_health().largest_share_bytes(recipients).max(1);
        let fitting_bytes = self.parts(level) * share_bytes.min(settings.volume_share_bytes);
        settings.volume_bytes.min(fitting_bytes)
    }

    /// What [`Gateway::volume_bytes`] is when no server is down and no disk is too small.
    pub(crate) fn full_volume_bytes(&self) -> u64 {
        self.context.settings.volume_bytes.min(self.bytes_fitting_shares(0))
    }

    /// Writes extents again, in one pack, and points their values at the copies. The bytes must have
    /// been verified. If this fails because servers have failed, [`Gateway::volume_bytes`] has shrunk.
    pub(crate) async fn relocate(
        &self,
        extents: Vec<(LiveExtent, Bytes)>,
        recipients: &Recipients,
    ) -> Result<()> {
        self.relocate_to(None, extents, recipients).await
    }

    /// The same, into a given set if there is one. A pack for another set must fit in a frame.
    pub(crate) async fn relocate_to(
        &self,
        set: Option<SetId>,
        extents: Vec<(LiveExtent, Bytes)>,
        recipients: &Recipients,
    ) -> Result<()> {
        self.order.room().check_write(false)?;
        let env = &self.context.env;
        let _turn = self.volumes.turn.lock().await;
        let top_level = self.top_level(&extents).min(Some(recipients.top_level));
        let level = self.context.peers.level();
        let moving = move |extent| PendingWrite::moving(extent, level);
        let packed = env.blocking(move || Packed::new(extents.into_iter().map(moving).collect()));
        let is_dispersing = AtomicBool::new(false);
        let mut commit =
            pin!(self.commit_volume(set, packed.await, recipients, top_level, &is_dispersing));
        let mut timeouts = 0;
        while timeouts < TIMEOUTS {
            match env.timeout(self.context.settings.upkeep_timeout(), &mut commit).await {
                Some(outcome) => return outcome,
                None => timeouts += u32::from(!is_dispersing.load(Ordering::Relaxed)),
            }
        }
        Err(abandoned("it took too long"))
    }

    /// The length of a pack whose shares at this level are exactly `volume_share_bytes`.
    fn bytes_fitting_shares(&self, level: Level) -> u64 {
        self.context.settings.volume_share_bytes * self.parts(level)
    }

    /// How many shares of this level rebuild a pack.
    fn parts(&self, level: Level) -> u64 {
        self.context.identity.shape.threshold() as u64 - u64::from(level)
    }

    /// The highest level at which these values may be covered in one pack. Shares may run a quarter
    /// over their limit, so that one more failure seldom wastes a volume.
    fn top_level(&self, extents: &[(LiveExtent, Bytes)]) -> Option<Level> {
        let bytes: u64 = extents.iter().map(|(_, bytes)| bytes.len() as u64).sum();
        let fits = |&level: &Level| {
            extents.len() == 1 || bytes <= self.bytes_fitting_shares(level) * 5 / 4
        };
        (0..=self.context.identity.shape.faults()).rev().find(fits)
    }

    fn expected_level(&self) -> Level {
        self.volumes.expected_level.load(Ordering::Relaxed)
    }

    /// Lets volumes grow by a step, if an abandoned one has made them small.
    pub(crate) fn expect_lower_level(&self) {
        let level = self.expected_level().saturating_sub(1);
        self.volumes.expected_level.store(level, Ordering::Relaxed);
    }

    /// Plans a dispersal. It avoids slow servers, except after a failure, when they may be needed.
    fn plan_volume(&self, recipients: &Recipients) -> Dispersal {
        self.context.peers.set_health().dispersal_of_move(recipients, self.expected_level() == 0)
    }

    async fn commit_volume(
        &self,
        wanted: Option<SetId>,
        packed: Packed,
        recipients: &Recipients,
        top_level: Option<Level>,
        is_dispersing: &AtomicBool,
    ) -> Result<()> {
        let Packed { pack: volume, writes } = packed;
        let bytes = &volume.bytes;
        let lens =
            writes.all.iter().flat_map(|write| &write.slices).map(|slice| u64::from(slice.len));
        let is_volume = merging::is_volume(writes.all.len(), lens.sum(), self.full_volume_bytes());
        assert!(
            (1..=MAX_VOLUME_BYTES as usize).contains(&bytes.len()),
            "a volume's length is legal"
        );
        loop {
            let set = match wanted {
                Some(set) if self.order.set_view().catalog.is(set, Phase::Active) => set,
                _ => self.place(Purpose::Upkeep).await,
            };
            // On a hard drive each row costs a seek, and seeks run out long before the links do.
            let is_on_flash =
                set == self.context.identity.set() && !self.context.peers.set_health().has_drives();
            let unit = if is_on_flash { writes.unit(&self.context, set, bytes.len()) } else { 0 };
            let Some(ticket) = self.ticket(set, unit).await else { continue };
            let id = PackId { batch: ticket.id, number: 0 };
            let started = self.context.env.now();
            let pack = if set == self.context.identity.set() {
                is_dispersing.store(true, Ordering::Relaxed);
                let pack = self.disperse_volume(id, &volume, recipients, top_level).await?;
                is_dispersing.store(false, Ordering::Relaxed);
                pack
            } else if bytes.len() > MAX_PACK_BYTES as usize {
                return Err(abandoned("its set has begun to be drained"));
            } else {
                let rank = self.rank_of_pack(Lane::Background, bytes);
                let Ok(pack) =
                    self.cover_pack(set, id, &volume, Purpose::Upkeep, rank, &|_| ()).await?
                else {
                    continue;
                };
                pack
            };
            is_dispersing.store(true, Ordering::Relaxed);
            self.have_verified(set, id, &pack, self.context.env.since(started)).await?;
            is_dispersing.store(false, Ordering::Relaxed);
            let packs = &mut [NewPack { is_volume, ..pack }];
            if let Ordered::Applied(results) = self.order_batch(&ticket, packs, &writes).await? {
                if results.iter().any(|moved| moved.is_err()) {
                    tracing::debug!("a value changed while it was being moved");
                }
                return Ok(());
            }
        }
    }

    /// Has another server of a new pack's set check its shares. A set of one has no other. The
    /// verifier may have to read the pack, so its time depends on how long the `sending` took.
    pub(super) async fn have_verified(
        &self,
        set: SetId,
        id: PackId,
        pack: &NewPack,
        sending: Duration,
    ) -> Result<()> {
        let Context { env, peers, identity, settings, .. } = &*self.context;
        let can_verify = |&server: &_| {
            identity.is_foreign(server)
                || identity.shape.servers() == 1
                || server != identity.me && peers.can_do(server, Work::Necessary)
        };
        let verifiers = peers.contacts(set, peers.any(Work::Optional), None);
        let ask = async |verifier| {
            let request = Request::VerifyMove { id, pack: pack.clone() };
            let limit = settings.upkeep_timeout() / 2;
            let reply = peers.call_patiently(verifier, Lane::Background, request, limit);
            env.timeout((settings.upkeep_timeout() + sending) * 4, reply).await
        };
        let mut asked = BTreeSet::new();
        // A verifier may be cut off from sound holders, so each that it has not heard is asked too.
        let mut unheard: Option<Vec<ServerId>> = None;
        for verifier in verifiers.iter().chain(&verifiers).copied().filter(can_verify) {
            let would_help = |it: &Vec<_>| it.contains(&verifier) || it.contains(&identity.me);
            if !unheard.as_ref().is_none_or(would_help) || !asked.insert(verifier) {
                continue;
            }
            match ask(verifier).await {
                Some(Reply::VerifyMove { unheard: silent }) => {
                    unheard.get_or_insert(silent.clone()).retain(|holder| silent.contains(holder));
                }
                Some(Reply::Miscoded) if Flaw::TrustMover.is_planted() => return Ok(()),
                Some(Reply::Miscoded) => {
                    let other =
                        verifiers.iter().copied().find(|it| *it != verifier && can_verify(it));
                    self.assign_blame(verifier, ask(other.unwrap_or(verifier)).await);
                    return Err(abandoned("another server has found its shares wrong"));
                }
                _ => {}
            }
        }
        unheard.map(drop).ok_or_else(|| abandoned("no other server could verify it"))
    }

    /// A verifier that finds shares wrong may itself be at fault, so a second opinion decides.
    fn assign_blame(&self, verifier: ServerId, second_opinion: Option<Reply>) {
        match second_opinion {
            Some(Reply::Miscoded) => self.context.report_memory_error("the new pack of a move"),
            _ => tracing::error!(
                event = "move_disputed",
                %verifier,
                "a verifier found a move's shares wrong, and a second check did not confirm that"
            ),
        }
    }

    /// Gets a volume covered in this server's own set. In each round, every server that is present
    /// either stores the layers that it lacks, or counts as away and so raises the level.
    async fn disperse_volume(
        &self,
        pack: PackId,
        volume: &Checksummed,
        recipients: &Recipients,
        top_level: Option<Level>,
    ) -> Result<NewPack> {
        let context = &self.context;
        let &Checksummed { ref bytes, checksum } = volume;
        let set_view = self.order.set_view();
        let mut dispersal = self.plan_volume(recipients);
        tracing::debug!(bytes = bytes.len(), level = dispersal.level(), "dispersing a volume");
        let is_viable = |dispersal: &Dispersal| {
            !dispersal.is_hopeless() && Some(dispersal.level()) <= top_level
        };
        while is_viable(&dispersal) {
            let level = dispersal.level();
            let shipments = self.code_volume(pack, volume, dispersal.sends()).await?;
            let at_once = SENDING_BYTES.div_ceil(context.code.share_len(bytes.len(), level));
            let longest = Mutex::new(None);
            let ship = |shipment| self.ship(pack, shipment, recipients, &set_view, &longest);
            let mut replies = stream::iter(shipments).map(ship).buffer_unordered(at_once);
            while is_viable(&dispersal)
                && let Some((place, held)) = replies.next().await
            {
                match held >= Some(level) {
                    true => dispersal.acknowledged(place, Some(level)),
                    false => dispersal.failed(place),
                }
            }
            if let Some((level, absent)) = dispersal.cover() {
                context.counters.covers[usize::from(level)].inc();
                self.expect_lower_level();
                let cover = Cover { level, absent, as_of: set_view.applied };
                let stands = set_view.set.is_covered(context.identity.shape, &cover);
                assert!(
                    stands,
                    "a cover passes the voters' rule, in the state that it was made in"
                );
                return Ok(NewPack { len: bytes.len() as u32, checksum, cover, is_volume: false });
            }
        }
        context.counters.abandoned_volumes.inc();
        self.volumes.expected_level.store(dispersal.level(), Ordering::Relaxed);
        Err(abandoned("too many servers are away or full"))
    }

    async fn code_volume(
        &self,
        pack: PackId,
        volume: &Checksummed,
        sends: Vec<Wanted>,
    ) -> Result<Vec<Shipment>> {
        let (context, volume) = (self.context.clone(), volume.clone());
        let code = move || {
            let shares = coding::seal_shares(&context, pack, &exposed(volume), &sends)?;
            let address = |((place, due), layers): (Wanted, _)| Shipment {
                place,
                first_layer: *due.start(),
                layers,
            };
            Some(sends.into_iter().zip(shares).map(address).collect())
        };
        self.context.computations.run(code).await.ok_or(Error::Corrupted)
    }

    /// Sends a server its layers. Returns its place, and the level that it says it has on disk.
    /// `longest` is the time that the slowest of the round's stored shares has taken over a link.
    async fn ship(
        &self,
        pack: PackId,
        Shipment { place, first_layer, layers }: Shipment,
        recipients: &Recipients,
        set_view: &SetView,
        longest: &Mutex<Option<Duration>>,
    ) -> (Place, Option<Level>) {
        let (context, identity) = (&self.context, self.context.identity);
        let server = identity.server(place);
        let to = set_view.member(server).incarnation;
        let purpose = recipients.purpose(place);
        let request = Request::Store { to, purpose, pack, first_layer, layers };
        let limit = context.settings.upkeep_timeout() / 2;
        let (env, started) = (&context.env, context.env.now());
        let mut reply =
            pin!(context.peers.call_patiently(server, Lane::Background, request, limit));
        loop {
            let reply = env.timeout(limit, &mut reply).await;
            let (taken, longest) = (env.since(started), &mut *longest.lock());
            match reply {
                Some(Reply::Store(held)) => {
                    if held.is_some() && server != identity.me {
                        *longest = Some(taken).max(*longest);
                    }
                    return (place, held);
                }
                // While this server's own link is the limit, no receiver is to blame.
                None if context.peers.outbound.waiting_bytes(Class::Bulk) > 0 => {}
                None if longest.is_none_or(|longest| taken < longest * LAGGARD_FACTOR) => {}
                _ => return (place, None),
            }
        }
    }
}

/// Lets the simulator flip a bit that this server's own check will miss.
fn exposed(volume: Checksummed) -> Checksummed {
    let bytes = Site::Mover.expose(volume.bytes.clone());
    if bytes.as_ptr() == volume.bytes.as_ptr() { volume } else { Checksummed::new(bytes) }
}

fn abandoned(reason: &str) -> Error {
    Error::Unavailable(format!("a volume was abandoned, because {reason}"))
}
