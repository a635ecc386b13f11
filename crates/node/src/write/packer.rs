//! Joining writes into one pack and one record, as a group commit does.
//!
//! Writes that arrive while a pack is being stored and ordered share the next. That leaves when the
//! first is done, when it is full, or after `pack_wait_ms` at the latest. The busier the set is, the
//! longer a short pack also waits for company. So the beat follows the load, and a lone write never waits.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shardwright_api::{Position, Refusal, Result};
use shardwright_core::ids::PackId;
use shardwright_core::merging;
use shardwright_core::record::{Action, Origin};
use shardwright_core::seal::checksum;
use shardwright_host::Moment;
use tokio::sync::{Notify, oneshot};

use super::pack::{MAX_WRITES, Packed, Parcel};
use super::{Gateway, WRITE_OVERHEAD_BYTES};
use crate::admission::Reservation;
use crate::message::Reply;
use crate::peers::Responder;
use crate::status;

/// A pack of this size has spread the cost of its messages thinly enough, and waits for no company.
const AMPLE_BYTES: usize = 1 << 20;

/// What came of a write, and where its value was put.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Receipt {
    pub(super) result: Result<Position, Refusal>,
    pub(super) pack: PackId,
    pub(super) offset: u32,
}

impl Receipt {
    /// Ties a receipt to its write. The gateway passes the result on to its client unread, so this is
    /// all that keeps a damaged receipt, or another write's, from becoming a wrong answer.
    pub(super) fn checksum(&self, origin: Origin) -> u32 {
        checksum(&postcard::to_stdvec(&(self, origin)).expect("a receipt serializes"))
    }
}

#[derive(Default)]
pub(super) struct Packer {
    waiting: Mutex<Queue>,
    arrived: Notify,
}

#[derive(Default)]
struct Queue {
    writes: VecDeque<Waiting>,
    /// The total size of their values.
    bytes: usize,
}

struct Waiting {
    parcel: Parcel,
    sender: Sender,
    memory: Reservation,
}

/// Who waits for a write's receipt.
enum Sender {
    Client(oneshot::Sender<Result<Receipt>>),
    Gateway(Responder, Origin),
}

impl Queue {
    fn push(&mut self, write: Waiting) {
        self.bytes += write.parcel.value.len();
        self.writes.push_back(write);
    }

    fn take(&mut self, count: usize) -> Vec<Waiting> {
        let taken = self.writes.drain(..count);
        taken.inspect(|write| self.bytes -= write.parcel.value.len()).collect()
    }

    /// Drops the writes whose clients have gone.
    fn drop_abandoned(&mut self) {
        self.writes.retain(|write| {
            let is_abandoned = matches!(&write.sender, Sender::Client(to) if to.is_closed());
            if is_abandoned {
                self.bytes -= write.parcel.value.len();
            }
            !is_abandoned
        });
    }

    /// Whether the values have `enough_bytes`, or more writes wait than fit in a pack.
    fn is_filled(&self, enough_bytes: usize, pack_bytes: usize) -> bool {
        let count = self.writes.len();
        self.bytes >= enough_bytes || count > MAX_WRITES || count > 1 && self.bytes > pack_bytes
    }
}

impl Packer {
    /// Performs a write of one of this server's own clients.
    pub(super) async fn write(&self, parcel: Parcel, memory: Reservation) -> Result<Receipt> {
        let (sender, receipt) = oneshot::channel();
        self.push(Waiting { parcel, sender: Sender::Client(sender), memory });
        receipt.await.unwrap_or_else(|_| Err(status::stopping()))
    }

    fn push(&self, write: Waiting) {
        self.waiting.lock().push(write);
        self.arrived.notify_one();
    }

    /// How many of the waiting writes fit in a pack, and their values' bytes.
    fn next_size(&self, gateway: &Gateway) -> (usize, usize) {
        let mut waiting = self.waiting.lock();
        waiting.drop_abandoned();
        let lens = waiting.writes.iter().map(|write| write.parcel.value.len());
        let sizes = lens.clone().take(MAX_WRITES).map(|len| len as u64);
        let count = merging::fitting(sizes, gateway.context.settings.joined_bytes());
        (count, lens.take(count).sum())
    }

    /// Returns once the waiting values have this many bytes, or more writes wait than fit in a pack.
    async fn filled(&self, gateway: &Gateway, enough_bytes: usize) {
        let pack_bytes = gateway.context.settings.pack_bytes as usize;
        let is_filled = || self.waiting.lock().is_filled(enough_bytes, pack_bytes);
        loop {
            while !is_filled() {
                self.arrived.notified().await;
            }
            self.waiting.lock().drop_abandoned();
            if is_filled() {
                return;
            }
        }
    }
}

impl Gateway {
    /// Takes a write that another gateway has forwarded. If it is refused, that one packs it itself.
    pub(crate) fn pack_for(&self, parcel: Parcel, responder: Responder) {
        let (len, seat) = (parcel.value.len() as u64, self.context.seat);
        let is_sound = |origin: &Origin| {
            origin.set == seat.set()
                && matches!(parcel.action, Action::Client(_))
                && (1..=self.context.settings.pack_bytes).contains(&len)
                && checksum(&parcel.value) == parcel.checksum
        };
        let memory = self.forwarded.try_reserve(len + WRITE_OVERHEAD_BYTES);
        match parcel.origin.filter(is_sound).zip(memory) {
            Some((origin, memory)) => {
                let sender = Sender::Gateway(responder, origin);
                self.values.push(Waiting { parcel, sender, memory });
            }
            None => responder.reply(Reply::Refused),
        }
    }
}

pub(super) async fn run(gateway: Arc<Gateway>, which: fn(&Gateway) -> &Packer) {
    let (packer, host) = (which(&gateway), &gateway.context.host);
    let longest_wait = Duration::from_millis(gateway.context.settings.pack_wait_ms);
    // When the last pack left, or the first write came to an idle packer.
    let mut gathering_since = Moment::ZERO;
    loop {
        if packer.next_size(&gateway).0 == 0 {
            packer.arrived.notified().await;
            gathering_since = host.now();
            continue;
        }
        let beat = gateway.beat().min(longest_wait).saturating_sub(host.since(gathering_since));
        if !beat.is_zero() {
            host.timeout(beat, packer.filled(&gateway, AMPLE_BYTES)).await;
        }
        let (count @ 1.., bytes) = packer.next_size(&gateway) else { continue };
        let window = if bytes > 0 { Some(gateway.enter_window(bytes).await) } else { None };
        let writes = packer.waiting.lock().take(count);
        gathering_since = host.now();
        let (done, is_done) = oneshot::channel::<()>();
        let committing = gateway.clone();
        host.spawn(async move {
            commit(&committing, writes, window).await;
            drop(done);
        });
        let next_is_due = async {
            tokio::select! {
                biased;
                _ = is_done => {}
                () = packer.filled(&gateway, usize::MAX) => {}
            }
        };
        host.timeout(longest_wait, next_is_due).await;
    }
}

/// Commits writes as one batch, and gives each its receipt.
async fn commit(gateway: &Gateway, writes: Vec<Waiting>, window: Option<Reservation>) {
    let split = |write: Waiting| {
        let len = write.parcel.value.len() as u32;
        (write.parcel, (write.sender, len, write.memory))
    };
    let (parcels, senders): (Vec<_>, Vec<_>) = writes.into_iter().map(split).unzip();
    let committed = gateway.commit(Packed::new(parcels), window).await;
    let mut offset = 0;
    for (at, (sender, len, _memory)) in senders.into_iter().enumerate() {
        let receipt =
            committed.clone().map(|(pack, results)| Receipt { result: results[at], pack, offset });
        offset += len;
        match sender {
            Sender::Client(client) => drop(client.send(receipt)),
            Sender::Gateway(gateway, origin) => {
                let reply = |receipt: Receipt| Reply::Pack(receipt, receipt.checksum(origin));
                gateway.reply(receipt.map_or(Reply::Refused, reply));
            }
        }
    }
}
