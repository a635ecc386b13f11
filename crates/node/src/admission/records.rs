//! Admission to the log, for the requests whose records are most of what they cost: those without a value, and
//! small values. A permit stands for its record's memory too.
//!
//! The leader sends a record to every voter, so all gateways share its one link, and every other write and
//! heartbeat waits behind what they have proposed. A gateway may therefore have in flight only its part of what that
//! link carries in half of `queue_delay_ms`, and one more record. The others wait in turn, and are then shed.
//!
//! One record from each gateway may still be too much. So a late one keeps its place for a while, in proportion
//! to the number of gateways, but no longer than the link would take for two such records from each.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use shardwright_api::fair::{self, Semaphore, Sharing};
use shardwright_api::{Client, Error, Result};
use shardwright_env::Moment;
use shardwright_runtime::context::Context;

use super::WRITE_OVERHEAD_BYTES;
use super::limiter::ROUND_TRIPS;

/// The memory for such writes. The link's window is scaled to this, and a permit has whichever part is larger.
const MEMORY_BYTES: u64 = 32 << 20;
/// A write's record is usually a fraction of this, and the limiter counts it with the request.
const LONG_BYTES: u64 = 1024;

pub(crate) struct RecordAdmission {
    context: Arc<Context>,
    /// For single writes, and for batches and long values' records. One of those may fill the window many
    /// times, and an encoder's delete must not wait for that.
    in_flight: [Arc<Semaphore>; 2],
}

/// A record's place among those in flight, until this is dropped.
pub(crate) struct RecordPermit {
    context: Arc<Context>,
    place: fair::Permit,
    /// How long the leader's link takes for it.
    link_time: Duration,
    admitted_at: Moment,
}

impl RecordAdmission {
    pub(crate) fn new(context: &Arc<Context>) -> RecordAdmission {
        let in_flight = [(); 2].map(|()| Semaphore::new(MEMORY_BYTES, Sharing::SoftThreshold(2.0)));
        RecordAdmission { context: context.clone(), in_flight }
    }

    /// Admits the record of a value, if that is long and costs the leader more than the value costs its gateway.
    pub(crate) async fn admit_for_value(
        &self,
        client: Client,
        bytes: u64,
        value_bytes: u64,
    ) -> Result<Option<RecordPermit>> {
        let is_dear = bytes >= LONG_BYTES && bytes * u64::from(voters(&self.context)) > value_bytes;
        if is_dear { self.admit(client, 0, bytes).await.map(Some) } else { Ok(None) }
    }

    /// Admits so many writes, which add `bytes` to the log. The leader's link is taken to be like this server's,
    /// and needs no sparing if it is too fast to be paced.
    pub(crate) async fn admit(
        &self,
        client: Client,
        writes: usize,
        bytes: u64,
    ) -> Result<RecordPermit> {
        let Context { env, peers, settings, .. } = &*self.context;
        let voters = voters(&self.context);
        let link_time = peers.outbound.bytes_per_s().map_or(Duration::ZERO, |rate| {
            Duration::from_secs_f64((bytes * u64::from(voters - 1)) as f64 / rate as f64)
        });
        let of_link =
            MEMORY_BYTES as f64 * link_time.div_duration_f64(good_time(&self.context) / voters);
        let weight = (writes as u64 * WRITE_OVERHEAD_BYTES).max(of_link as u64);
        let mut place =
            self.in_flight[usize::from(writes != 1 && bytes >= LONG_BYTES)].permit(client);
        env.timeout(settings.request_timeout() / 2, place.grow(weight))
            .await
            .ok_or(Error::Overloaded)?;
        Ok(RecordPermit { context: self.context.clone(), place, link_time, admitted_at: env.now() })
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
