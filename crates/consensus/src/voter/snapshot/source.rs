//! Serving snapshots: the tables of this voter's last checkpoint, to the peers that copy them.
//!
//! Each pass of a copy pins one checkpoint, and with it the tables that compaction replaces
//! meanwhile. The pin is released if the peer falls silent. If it grows too old or too costly, it
//! moves to the latest checkpoint. The peer can then finish every table that is still in use,
//! however large, and its next pass asks only for those that it lacks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::index::{self, Exported, TableInfo};
use shardwright_core::model::membership::RaftId;
use shardwright_core::model::meta::ClusterMeta;
use shardwright_core::model::rows;
use shardwright_core::recovery::snapshot::{self, Summary};
use shardwright_env::Moment;
use shardwright_runtime::rpc::message::{Reply, SnapshotRequest};
use shardwright_runtime::rpc::peers::Responder;
use shardwright_runtime::settings::MAX_SNAPSHOT_PAGE_BYTES;
use shardwright_runtime::stop::Stop;
use tokio::sync::Semaphore;

use crate::voter::shared::Shared;

/// A pass that has asked for nothing for this long is over.
const LINGER: Duration = Duration::from_secs(15);
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Tables that compaction has replaced may stay pinned up to a quarter of the free space.
const PIN_DIVISOR: u64 = 4;
/// Requests beyond this many are dropped, and their senders repeat them.
const REQUESTS_AT_ONCE: usize = 64;

/// The checkpoints that are being copied: at most one for each peer.
pub(in crate::voter) struct SnapshotSource {
    shared: Arc<Shared>,
    pins: Mutex<BTreeMap<ServerId, Pin>>,
    slots: Arc<Semaphore>,
}

#[derive(Clone)]
struct Pin {
    pass: u64,
    summary: Summary,
    member: RaftId,
    checkpoint: Arc<dyn Exported>,
    /// The place of each table in the checkpoint's list, by its id.
    places: Arc<BTreeMap<u64, usize>>,
    began: Moment,
    used: Moment,
}

impl Pin {
    /// Pins the last checkpoint, if there is one.
    fn new(shared: &Shared, asker: ServerId, pass: u64) -> index::Result<Option<Pin>> {
        let checkpoint = shared.index.export()?;
        let Some(meta) = checkpoint.view().get(rows::META)? else { return Ok(None) };
        let meta = ClusterMeta::decode(&meta)?;
        let summary = Summary::of(meta.applied, checkpoint.tables());
        let member = meta.membership.latest_of(asker).unwrap_or(0);
        let places = Arc::new(checkpoint.tables().iter().map(|table| table.id).zip(0..).collect());
        let now = shared.context.env.now();
        Ok(Some(Pin { pass, summary, member, checkpoint, places, began: now, used: now }))
    }
}

// Dropping a pin may delete large tables, so each is dropped outside the lock.
impl SnapshotSource {
    fn begin(&self, asker: ServerId, pin: Pin) {
        let _earlier = self.pins.lock().insert(asker, pin);
    }

    /// Puts a new pin in the place of its pass's old one, unless that pass is over.
    fn renew(&self, asker: ServerId, mut pin: Pin) {
        if let Some(old) = self.pins.lock().get_mut(&asker).filter(|old| old.pass == pin.pass) {
            pin.used = old.used;
            std::mem::swap(old, &mut pin);
        }
    }

    fn find(&self, asker: ServerId, pass: u64, now: Moment) -> Option<Pin> {
        let mut pins = self.pins.lock();
        let pin = pins.get_mut(&asker).filter(|pin| pin.pass == pass)?;
        pin.used = now;
        Some(pin.clone())
    }

    fn release(&self, asker: ServerId, pass: u64) {
        let mut pins = self.pins.lock();
        let released = pins.extract_if(asker..=asker, |_, pin| pin.pass == pass).next();
        drop(pins);
        drop(released);
    }
}

impl SnapshotSource {
    pub(in crate::voter) fn new(shared: &Arc<Shared>) -> Arc<SnapshotSource> {
        let slots = Arc::new(Semaphore::new(REQUESTS_AT_ONCE));
        Arc::new(SnapshotSource { shared: shared.clone(), pins: Mutex::default(), slots })
    }

    pub(in crate::voter) fn serve(
        self: &Arc<Self>,
        pass: u64,
        request: SnapshotRequest,
        responder: Responder,
    ) {
        let Ok(slot) = self.slots.clone().try_acquire_owned() else { return };
        let source = self.clone();
        self.shared.context.env.spawn_blocking(Box::new(move || {
            match source.answer(responder.asker, pass, request) {
                Ok(reply) => responder.reply(reply.unwrap_or(Reply::Refused)),
                Err(error) => source.shared.context.stop(error.into()),
            }
            drop(slot);
        }));
    }

    fn answer(
        &self,
        asker: ServerId,
        pass: u64,
        request: SnapshotRequest,
    ) -> index::Result<Option<Reply>> {
        let pin = match self.find(asker, pass, self.shared.context.env.now()) {
            None if request == (SnapshotRequest::Tables { from: 0 }) => {
                Pin::new(&self.shared, asker, pass)?.inspect(|pin| self.begin(asker, pin.clone()))
            }
            found => found,
        };
        let Some(Pin { summary, member, checkpoint, places, .. }) = pin else { return Ok(None) };
        match request {
            SnapshotRequest::Tables { from } => {
                let count = (self.shared.context.settings.snapshot_page_bytes as usize)
                    .div_ceil(size_of::<TableInfo>());
                let tables = checkpoint.tables().iter().skip(from as usize).take(count);
                Ok(Some(Reply::Tables { member, summary, tables: tables.copied().collect() }))
            }
            SnapshotRequest::Chunk { table, offset, len } => {
                let Some(&at) = places.get(&table) else { return Ok(None) };
                let left_bytes = checkpoint.tables()[at].bytes.saturating_sub(offset);
                if !(1..=left_bytes.min(MAX_SNAPSHOT_PAGE_BYTES)).contains(&len.into()) {
                    return Ok(None);
                }
                let bytes = checkpoint.read(at, offset, len as usize)?;
                self.shared.context.counters.snapshot_bytes_sent.inc_by(len.into());
                let sum = snapshot::chunk_sum(table, offset, &bytes);
                Ok(Some(Reply::Chunk { bytes: bytes.into(), sum }))
            }
            SnapshotRequest::Release => {
                self.release(asker, pass);
                Ok(None)
            }
        }
    }

    /// Keeps the pins within their limits.
    pub(in crate::voter) async fn run(self: Arc<Self>) -> Result<(), Stop> {
        let env = &self.shared.context.env;
        loop {
            env.tick(CHECK_INTERVAL).await;
            if !self.pins.lock().is_empty() {
                let source = self.clone();
                env.blocking(move || source.limit_pins()).await?;
            }
        }
    }

    fn limit_pins(&self) -> index::Result<()> {
        let context = &self.shared.context;
        let pins = self.pins.lock().clone();
        let free_bytes = context.disk.space().map_or(0, |space| space.free_bytes);
        let mut room_bytes = context.settings.snapshot_pin_bytes.min(free_bytes / PIN_DIVISOR);
        let longest = Duration::from_millis(context.settings.snapshot_pin_ms);
        for (asker, Pin { pass, checkpoint, began, used, .. }) in pins {
            let replaced_bytes = checkpoint.replaced_bytes();
            if context.env.since(used) >= LINGER {
                tracing::info!(%asker, "released a snapshot whose receiver has fallen silent");
                self.release(asker, pass);
            } else if replaced_bytes <= room_bytes && context.env.since(began) < longest {
                room_bytes -= replaced_bytes;
            } else if let Some(pin) = Pin::new(&self.shared, asker, pass)? {
                tracing::debug!(%asker, replaced_bytes, "let go of a snapshot's replaced tables");
                self.renew(asker, pin);
            }
        }
        Ok(())
    }
}
