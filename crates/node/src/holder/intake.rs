//! Putting shares on disk. All the shares that are waiting are written with one sync. None is
//! acknowledged, or counted in a watermark, before that sync has returned.
//!
//! The large shares that compaction and repair bring have a queue, a memory budget and a writer of
//! their own, so that a client's share neither waits behind them nor is refused for their sake.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_api::RoomFor;
use shardwright_core::model::rows::MAX_PACK_BYTES;
use shardwright_core::model::seal::{Label, Sealed};
use shardwright_core::policy::room::{Headroom, Limit, Purpose};
use shardwright_env::{Moment, MovingAverage, Space};
use shardwright_erasure::Level;
use shardwright_runtime::budget::{Budget, Reservation};
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::Reply;
use shardwright_runtime::stop::Stop;
use shardwright_store::{Delivery, ShareStore, StoreError};
use tokio::sync::Notify;

use super::Holder;

/// The memory for shares that wait for the disk. Beyond it shares are refused, and gateways treat
/// this server as down.
const QUEUE_BYTES: u64 = 96 << 20;
// A share of the top level is as large as its pack.
const _: () = assert!(QUEUE_BYTES > MAX_PACK_BYTES as u64);
/// Every other server of a set may be sending a share of a volume at once, and a refusal would raise that
/// volume's level. This has room for 25 of the usual size.
const VOLUME_QUEUE_BYTES: u64 = 144 << 20;
/// A share from compaction or repair goes in the volumes' queue if it is at least 1/8 of
/// `volume_share_bytes`.
const VOLUME_DIVISOR: u64 = 8;
const SHARE_OVERHEAD_BYTES: u64 = 512;
/// How often an idle server looks at its free space.
const SPACE_INTERVAL: Duration = Duration::from_millis(500);
/// For how long compaction avoids a server whose file system has refused a share.
pub(super) const REFUSAL_MEMORY: Duration = Duration::from_secs(15);

pub(super) struct Intake {
    ordinary: Queue,
    volumes: Queue,
    disk: Mutex<Measurement>,
    /// When the file system last refused shares, unless it has taken some since.
    refused_at: Mutex<Option<Moment>>,
    /// When the write that is under way began.
    writing_since: Mutex<Option<Moment>>,
    /// A moving average of the time that a write takes.
    usual_write: MovingAverage,
}

/// The file system, as it was last measured.
#[derive(Default)]
struct Measurement {
    limit: Limit,
    /// The size of the share store at that measurement.
    store_bytes: u64,
}

struct Queue {
    arrivals: Mutex<Vec<Arrival>>,
    arrived: Notify,
    memory: Budget,
}

impl Queue {
    fn new(context: &Context, bytes: u64) -> Queue {
        let memory = Budget::new(context.env.clone(), bytes);
        Queue { arrivals: Mutex::default(), arrived: Notify::new(), memory }
    }

    fn take(&self) -> Vec<Arrival> {
        std::mem::take(&mut self.arrivals.lock())
    }
}

/// One of the store's ways to append.
type Append = fn(&ShareStore, &[Delivery]) -> Result<(), StoreError>;

struct Arrival {
    delivery: Delivery,
    reply: Box<dyn FnOnce(Reply) + Send>,
    memory: Reservation,
}

impl Intake {
    pub(super) fn new(context: &Context) -> Intake {
        Intake {
            ordinary: Queue::new(context, QUEUE_BYTES),
            volumes: Queue::new(context, VOLUME_QUEUE_BYTES),
            disk: Mutex::default(),
            refused_at: Mutex::default(),
            writing_since: Mutex::default(),
            usual_write: MovingAverage::default(),
        }
    }
}

impl Holder {
    /// How long a share is likely to wait for the disk.
    pub(crate) fn disk_lag(&self) -> Duration {
        let writing = self.intake.writing_since.lock().map(|since| self.env().since(since));
        // A write in progress counts a quarter, so that a hung sync shows and one slow sync does
        // not.
        self.intake.usual_write.get().max(writing.unwrap_or_default() / 4)
    }

    /// Verifies a share and queues it for the disk. `reply` is called after the sync, or at once
    /// with a refusal.
    pub(crate) fn accept_share(
        &self,
        delivery: Delivery,
        purpose: Purpose,
        reply: impl FnOnce(Reply) + Send + 'static,
    ) {
        let bytes: usize = delivery.layers.iter().map(|layer| layer.bytes.len()).sum();
        if !self.has_room_after(0, purpose, bytes as u64) {
            return reply(Reply::Full);
        }
        let is_large = bytes as u64 >= self.context.settings.volume_share_bytes / VOLUME_DIVISOR;
        let queue = match is_large && purpose != Purpose::Write {
            true => &self.intake.volumes,
            false => &self.intake.ordinary,
        };
        let memory = queue.memory.try_reserve(bytes as u64 + SHARE_OVERHEAD_BYTES);
        let Some(memory) = memory.filter(|_| self.is_intact(&delivery)) else {
            return reply(Reply::Refused);
        };
        queue.arrivals.lock().push(Arrival { delivery, reply: Box::new(reply), memory });
        queue.arrived.notify_one();
    }

    /// This server's room for shares.
    pub(super) fn headroom(&self) -> Headroom {
        let settings = &self.context.settings;
        let mut disk = self.intake.disk.lock().limit;
        // Report the disk as full if it has just refused a write, whatever its free space. Do the
        // same while this voter waits for room for a snapshot, since new shares would take that
        // room.
        let is_saving_room = self.context.room_waits.most_urgent() == Some(RoomFor::Snapshot);
        if self.has_refused_within(SPACE_INTERVAL) || is_saving_room {
            disk.used_bytes = disk.total_bytes;
        }
        let quota = match settings.capacity_bytes {
            0 => Limit::default(),
            total_bytes => Limit {
                total_bytes,
                used_bytes: self.shares.usage().disk_bytes,
                reserve_bytes: settings.reserve(total_bytes),
            },
        };
        Headroom { disk, quota }
    }

    /// Whether the file system was last measured with a share store of this size.
    pub(super) fn is_measured_with(&self, store_bytes: u64) -> bool {
        self.intake.disk.lock().store_bytes == store_bytes
    }

    pub(super) fn has_refused_within(&self, time: Duration) -> bool {
        self.intake.refused_at.lock().is_some_and(|at| self.env().since(at) < time)
    }

    /// Whether there is room for a share, after `coming_bytes` of others. Those that are waiting to be
    /// written count too, or a burst of them could take the room that is kept for compaction.
    pub(super) fn has_room_after(&self, coming_bytes: u64, purpose: Purpose, bytes: u64) -> bool {
        let Intake { ordinary, volumes, .. } = &self.intake;
        let waiting_bytes = ordinary.memory.used_bytes() + volumes.memory.used_bytes();
        self.headroom().after(waiting_bytes + coming_bytes).takes(purpose, bytes)
    }

    fn is_intact(&self, Delivery { pack, first_layer, layers }: &Delivery) -> bool {
        let owner = self.context.identity.owner();
        let shape = self.context.identity.shape;
        let fits = usize::from(*first_layer) + layers.len() <= shape.threshold();
        let opens = |(sealed, layer): (&Sealed, Level)| {
            sealed.open(Label { pack: *pack, owner, layer }, 0).is_ok()
        };
        fits && layers.iter().zip(*first_layer..).all(opens)
    }

    fn append_and_sync(&self, arrivals: Vec<Arrival>, append: Append) -> Result<(), Stop> {
        let (deliveries, waiting): (Vec<_>, Vec<_>) = arrivals
            .into_iter()
            .map(|arrival| (arrival.delivery, (arrival.reply, arrival.memory)))
            .unzip();
        let stored = match append(&self.shares, &deliveries) {
            Ok(()) => true,
            Err(StoreError::Full) => false,
            Err(error) => return Err(Stop::Fatal(error.to_string())),
        };
        for (Delivery { pack, .. }, (reply, _memory)) in deliveries.iter().zip(waiting) {
            let level = self.shares.level(*pack);
            assert!(
                level <= Some(self.context.identity.shape.faults()),
                "no share is above level F"
            );
            reply(if stored { Reply::Store(level) } else { Reply::Full });
        }
        let mut planner = self.planner.lock();
        deliveries.iter().for_each(|delivery| planner.review(delivery.pack));
        drop(planner);
        if !deliveries.is_empty() {
            *self.intake.refused_at.lock() = (!stored).then(|| self.env().now());
        }
        let store_bytes = self.shares.usage().disk_bytes;
        let Space { total_bytes, free_bytes } = self.context.disk.space()?;
        let used_bytes = total_bytes.saturating_sub(free_bytes);
        let reserve_bytes = self.context.settings.reserve(total_bytes);
        let limit = Limit { total_bytes, used_bytes, reserve_bytes };
        *self.intake.disk.lock() = Measurement { limit, store_bytes };
        Ok(())
    }
}

pub(super) async fn run(holder: Arc<Holder>) -> Result<(), Stop> {
    loop {
        let writer = holder.clone();
        let arrivals = holder.intake.ordinary.take();
        let intake = &holder.intake;
        let started = holder.env().now();
        *intake.writing_since.lock() = Some(started);
        let has_shares = !arrivals.is_empty();
        holder.env().blocking(move || writer.append_and_sync(arrivals, ShareStore::append)).await?;
        *intake.writing_since.lock() = None;
        if has_shares {
            holder.context.counters.sync_time.observe(holder.env().since(started).as_secs_f64());
        }
        intake.usual_write.add(holder.env().since(started), 1.0 / 4.0);
        holder.env().timeout(SPACE_INTERVAL, intake.ordinary.arrived.notified()).await;
    }
}

/// Writes the large shares of compaction and repair. No client waits for them, so their latency
/// does not count towards this server being slow.
pub(super) async fn run_volumes(holder: Arc<Holder>) -> Result<(), Stop> {
    let queue = &holder.intake.volumes;
    loop {
        queue.arrived.notified().await;
        let writer = holder.clone();
        let arrivals = queue.take();
        if !arrivals.is_empty() {
            let write = move || writer.append_and_sync(arrivals, ShareStore::append_volumes);
            holder.env().blocking(write).await?;
        }
    }
}
