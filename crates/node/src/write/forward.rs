//! Forwarding a small value to one of the set's packers, so that it shares a pack with the values of
//! other gateways. `shardwright_core::packers` says who those are.
//!
//! A packer is only a short cut. If it refuses, dies or is slow, the gateway packs the value itself.
//! Both copies bear one number of the gateway's session, so at most one of them takes effect, and the
//! other gets the same result.

use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::{Mutex, MutexGuard};
use shardwright_api::{Error, Refusal, Result};
use shardwright_core::ids::ServerId;
use shardwright_core::packers::{self, Demand, Limits, TURN};
use shardwright_core::record::{Action, Origin};
use shardwright_host::{Lane, Moment};

use super::pack::Parcel;
use super::packer::Receipt;
use super::{Gateway, WRITE_OVERHEAD_BYTES};
use crate::admission::Reservation;
use crate::message::{Reply, Request};

/// A gateway has at most this much at packers. With more under way it fills packs well enough alone.
/// That also protects a packer from a sudden load, which the pings have not reported yet.
pub(super) const WINDOW_BYTES: u64 = 1536 << 10;
/// A packer has this long, and twice the usual time, before its gateway packs the value too.
const LEAST_PATIENCE: Duration = Duration::from_millis(60);
/// A packer that has failed to answer in time gets no values for this long. By then its missing
/// pings have shown whether it is down.
const SUSPICION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Forwarding(Mutex<State>);

#[derive(Default)]
struct State {
    /// The turn that `packers` were chosen for.
    turn: Option<u64>,
    packers: Vec<ServerId>,
    beat: Duration,
    /// Counts the values, which go to one packer after another.
    count: usize,
    suspect: Option<(ServerId, Moment)>,
    /// A moving average of the time that a packer takes.
    usual_wait: Duration,
    /// The bytes of the small values since `measured_at`, and the time that they took.
    bytes: u64,
    busy: Duration,
    measured_at: Moment,
}

impl Gateway {
    /// The small values that this gateway has taken since the last call, for its peers to know.
    pub(crate) fn measure_demand(&self) -> Demand {
        let (now, mut state) = (self.context.host.now(), self.forwarding.0.lock());
        let elapsed = now.saturating_sub(std::mem::replace(&mut state.measured_at, now));
        let per_s = |amount: u64| amount * 1000 / (elapsed.as_millis() as u64).max(1);
        Demand {
            bytes_per_s: per_s(std::mem::take(&mut state.bytes)),
            busy_ms_per_s: per_s(std::mem::take(&mut state.busy).as_millis() as u64),
        }
    }

    /// Performs a write whose value fits in a pack, through a packer if that pays.
    pub(super) async fn pack_somewhere(
        &self,
        parcel: Parcel,
        memory: Reservation,
    ) -> Result<Receipt> {
        let (host, bytes) = (&self.context.host, parcel.value.len() as u64);
        if bytes > self.context.settings.forward_bytes {
            return self.values.write(parcel, memory).await;
        }
        // Counted on arrival, or a set that has fallen behind would seem to need fewer packers.
        self.forwarding.0.lock().bytes += bytes;
        let began = host.now();
        let receipt = match self.next_packer().zip(self.forwarding_window.try_reserve(bytes)) {
            Some((packer, _window)) => self.forward(packer, parcel, memory).await,
            None => self.values.write(parcel, memory).await,
        };
        self.forwarding.0.lock().busy += host.since(began);
        receipt
    }

    async fn forward(
        &self,
        packer: ServerId,
        mut parcel: Parcel,
        memory: Reservation,
    ) -> Result<Receipt> {
        let (host, peers) = (&self.context.host, &self.context.peers);
        let Some(ticket) = self.sessions.ticket(self.context.seat.set()).await else {
            return self.values.write(parcel, memory).await;
        };
        let origin = ticket.origin();
        parcel.origin = Some(origin);
        let (began, patience) =
            (host.now(), LEAST_PATIENCE + 2 * self.forwarding.0.lock().usual_wait);
        let reply = peers.call(packer, Lane::Write, Request::Pack(Box::new(parcel.clone())));
        let mut reply = pin!(reply.map(|reply| match reply {
            Reply::Pack(receipt, sum) if sum == receipt.checksum(origin) => Some(receipt),
            _ => None,
        }));
        let answer = host.timeout(patience, &mut reply).await;
        self.note_wait(packer, host.since(began), answer.is_none());
        self.context.counters.forwarded_writes.inc();

        let receipt = match answer {
            Some(Some(receipt)) => receipt,
            failure => {
                tracing::debug!("a packer has refused a value or is late, so its gateway packs it");
                self.context.counters.repacked_writes.inc();
                tokio::select! {
                    biased;
                    Some(receipt) = reply, if failure.is_none() => receipt,
                    packed = self.values.write(parcel, memory) => match packed {
                        Ok(receipt) => receipt,
                        Err(error @ Error::Unavailable(_)) => return Err(error),
                        Err(error) => self.cancel(origin).await?.ok_or(error)?,
                    },
                }
            }
        };
        if receipt.result == Err(Refusal::Gone) {
            ticket.fenced();
            return Err(Error::Unavailable("this server was cut off during the write".into()));
        }
        Ok(receipt)
    }

    /// Commits a refusal in a write's place, unless its packer's copy came first. Returns that copy's
    /// receipt if so. Only after this may the client be told that the write did not happen.
    async fn cancel(&self, origin: Origin) -> Result<Option<Receipt>> {
        let refusal = Parcel { origin: Some(origin), ..Parcel::bare(Action::NoRoom) };
        let unknown = |error: Error| Error::Unavailable(error.to_string());
        let memory = self.bare_memory.reserve(WRITE_OVERHEAD_BYTES).await.map_err(unknown)?;
        let receipt = self.bare.write(refusal, memory).await.map_err(unknown)?;
        Ok(Some(receipt).filter(|receipt| receipt.result != Err(Refusal::IndexFull)))
    }

    /// The packer for the next value, unless this server should pack it itself.
    fn next_packer(&self) -> Option<ServerId> {
        let context = &self.context;
        let mut state = self.this_turn();
        state.count += 1;
        let packer = *state.packers.get(state.count % state.packers.len().max(1))?;
        let is_suspect =
            |(suspect, since)| suspect == packer && context.host.since(since) < SUSPICION;
        (packer != context.seat.me && !state.suspect.is_some_and(is_suspect)).then_some(packer)
    }

    /// How long a short pack waits for company.
    pub(super) fn beat(&self) -> Duration {
        self.this_turn().beat
    }

    /// The state, with the packers and the beat worked out afresh if a new turn has begun.
    fn this_turn(&self) -> MutexGuard<'_, State> {
        let mut state = self.forwarding.0.lock();
        let turn = self.context.host.wall_ms() / TURN.as_millis() as u64;
        if state.turn.replace(turn) != Some(turn) {
            (state.packers, state.beat) = self.plan_turn(turn);
        }
        state
    }

    /// The leader does not pack, since every request waits for its messages.
    fn plan_turn(&self, turn: u64) -> (Vec<ServerId>, Duration) {
        let (seat, settings, peers) =
            (self.context.seat, &self.context.settings, &self.context.peers);
        let leader = self.order.leader();
        let servers = seat.set().servers(seat.shape);
        let is_able = |server| peers.is_fit(server) && !peers.is_lagging(server);
        let candidates: Vec<_> =
            servers.filter(|&server| is_able(server) && Some(server) != leader).collect();
        // What a packer can carry depends on what it must send, which grows as servers fail.
        let packer_bytes_per_s = settings.packer_bytes_per_s / self.share_bytes(1024).max(1) * 1024;
        let limits = Limits { least_writes: settings.forward_from_writes, packer_bytes_per_s };
        let demand = peers.demand();
        (packers::choose(&candidates, demand, limits, turn), packers::beat(demand, limits))
    }

    fn note_wait(&self, packer: ServerId, waited: Duration, is_late: bool) {
        let mut state = self.forwarding.0.lock();
        let longest = self.context.settings.request_timeout() / 16;
        state.usual_wait = ((state.usual_wait * 15 + waited) / 16).min(longest);
        if is_late {
            state.suspect = Some((packer, self.context.host.now()));
        }
    }
}
