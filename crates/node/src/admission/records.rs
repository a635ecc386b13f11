//! Admission to the log, for the requests whose records are most of what they cost: those without a value, and
//! small values. A permit stands for its record's memory too.
//!
//! The leader sends a record to every voter, so all gateways share its one link, and every other write and
//! heartbeat waits behind what they have proposed. A gateway may therefore have in flight only its part of what that
//! link carries in half of `queue_delay_ms`, and one more record. The others wait in turn, and are then shed.
//!
//! One record from each gateway may still be too much. So a late one keeps its place for a while, in proportion
//! to the number of gateways, but no longer than the link would take for two such records from each.
//!
//! That part is far too small if few gateways have such work, or its records compress well. So while values' records
//! wait for their permits and are then quick, they count for ever less.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use shardwright_api::fair::{self, Semaphore, Sharing};
use shardwright_api::{Client, Error, Result};
use shardwright_env::Moment;
use shardwright_runtime::context::Context;

use super::WRITE_OVERHEAD_BYTES;
use super::limiter::{MIN_BYTES, ROUND_TRIPS, weight};

/// The memory for such writes. The link's window is scaled to this, and a permit has whichever part is larger.
const MEMORY_BYTES: u64 = 32 << 20;
/// A write's record is usually a fraction of this, and the limiter counts it with the request.
const LONG_BYTES: u64 = 1024;

pub(crate) struct RecordAdmission {
    context: Arc<Context>,
    /// One batch may fill a window many times, and an encoder's writes must not wait for that.
    batches: Arc<Semaphore>,
    single_writes: Arc<Semaphore>,
    values: Arc<Semaphore>,
    /// By how much the weight of a value's record is divided.
    discount: Arc<Mutex<f64>>,
}

/// A record's place among those in flight, until this is dropped.
pub(crate) struct RecordPermit {
    context: Arc<Context>,
    place: fair::Permit,
    /// How long the leader's link takes for it.
    link_time: Duration,
    admitted_at: Moment,
    /// For a value's record: the discount, and what it adds to that if it is quick.
    discount: Option<(Arc<Mutex<f64>>, f64)>,
}

impl RecordAdmission {
    pub(crate) fn new(context: &Arc<Context>) -> RecordAdmission {
        let window = || Semaphore::new(MEMORY_BYTES, Sharing::SoftThreshold(2.0));
        RecordAdmission {
            context: context.clone(),
            batches: window(),
            single_writes: window(),
            values: window(),
            discount: Arc::new(Mutex::new(1.0)),
        }
    }

    /// Admits the record of a value, if that costs the leader more than the value costs its gateway. A short one
    /// needs no permit, unless the limiters let in a second's worth even at their floors.
    pub(crate) async fn admit_for_value(
        &self,
        client: Client,
        bytes: u64,
        value_bytes: u64,
    ) -> Result<Option<RecordPermit>> {
        let (link_time, voters) = (self.link_time(bytes), voters(&self.context));
        let floor_time = link_time * voters * (MIN_BYTES / weight(0)) as u32;
        let is_long =
            bytes >= LONG_BYTES || floor_time > self.context.settings.request_timeout() / 8;
        if link_time.is_zero() || !is_long || bytes * u64::from(voters) <= value_bytes {
            return Ok(None);
        }
        if self.values.used_bytes() == 0 {
            *self.discount.lock() = 1.0;
        }
        let (part, mut gain) = (self.part_of_window(link_time), 0.0);
        let discounted = || (MEMORY_BYTES as f64 * part / *self.discount.lock()) as u64;
        let mut place = self.values.permit(client);
        if !place.try_grow(discounted()) {
            self.wait(&mut place, discounted()).await?;
            place.resize(discounted());
            // So the discount grows by half for each window of quick records.
            gain = part.min(1.0) / 2.0;
        }
        Ok(Some(self.permit(place, link_time, Some((self.discount.clone(), gain)))))
    }

    /// Admits so many writes without values, which add `bytes` to the log.
    pub(crate) async fn admit(
        &self,
        client: Client,
        writes: usize,
        bytes: u64,
    ) -> Result<RecordPermit> {
        let link_time = self.link_time(bytes);
        let of_link = (MEMORY_BYTES as f64 * self.part_of_window(link_time)) as u64;
        let is_batch = writes != 1 && bytes >= LONG_BYTES;
        let mut place = if is_batch { &self.batches } else { &self.single_writes }.permit(client);
        self.wait(&mut place, of_link.max(writes as u64 * WRITE_OVERHEAD_BYTES)).await?;
        Ok(self.permit(place, link_time, None))
    }

    /// The leader's link is taken to be like this server's, and needs no sparing if it is too fast to be paced.
    fn link_time(&self, bytes: u64) -> Duration {
        self.context.peers.outbound.bytes_per_s().map_or(Duration::ZERO, |rate| {
            let sent_bytes = bytes * u64::from(voters(&self.context) - 1);
            Duration::from_secs_f64(sent_bytes as f64 / rate as f64)
        })
    }

    fn part_of_window(&self, link_time: Duration) -> f64 {
        link_time.div_duration_f64(good_time(&self.context) / voters(&self.context))
    }

    async fn wait(&self, place: &mut fair::Permit, weight: u64) -> Result<()> {
        let Context { env, settings, .. } = &*self.context;
        env.timeout(settings.request_timeout() / 2, place.grow(weight))
            .await
            .ok_or(Error::Overloaded)
    }

    fn permit(
        &self,
        place: fair::Permit,
        link_time: Duration,
        discount: Option<(Arc<Mutex<f64>>, f64)>,
    ) -> RecordPermit {
        let (context, admitted_at) = (self.context.clone(), self.context.env.now());
        RecordPermit { context, place, link_time, admitted_at, discount }
    }
}

impl RecordPermit {
    /// Its place, for a write that shares a record with others, and whose time therefore says little.
    pub(crate) fn into_place(mut self) -> fair::Permit {
        self.link_time = Duration::ZERO;
        self.place.split(u64::MAX)
    }
}

impl Drop for RecordPermit {
    fn drop(&mut self) {
        let (context, link_time) = (&self.context, self.link_time);
        let queued =
            context.env.since(self.admitted_at).saturating_sub(good_time(context) + link_time);
        if let Some((discount, gain)) = &self.discount {
            let mut discount = discount.lock();
            *discount =
                if queued.is_zero() { *discount + gain } else { (*discount / 2.0).max(1.0) };
        }
        if !queued.min(link_time).is_zero() {
            let pause = context.env.sleep(queued.min(2 * link_time) * voters(context));
            let place = self.place.split(u64::MAX);
            context.env.spawn(pause.map(|()| drop(place)));
        }
    }
}

fn voters(context: &Context) -> u32 {
    context.peers.voters().shape.servers() as u32
}

/// How long a record may take, beside its own time on the link.
fn good_time(Context { settings, peers, .. }: &Context) -> Duration {
    settings.queue_delay() / 2 + ROUND_TRIPS * peers.least_round_trip()
}
