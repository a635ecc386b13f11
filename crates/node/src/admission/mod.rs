//! Admission control: which requests start now, which wait, and which get `SlowDown`.
//!
//! - A [`Budget`] bounds memory.
//! - A [`Limiter`] bounds the bytes in flight to what the cluster completes within `queue_delay_ms`.
//!   The rest queue. Reads and writes are shed if they have queued for that long again.
//! - Bulk writes, such as an import's, have a limiter of their own. They queue for as long as it
//!   takes, with their bodies unread, so that their clients see backpressure and no errors.
//! - Bulk writes go last in the link queue. Where they fill other queues, such as a disk's, while
//!   the set has live writes, they [back off](backoff).
//! - Where links or processors are too slow for that, live writes also wait at a [`turnstile`].
//!   Small values have one of their own, while the link is full.
//! - A [`Buffer`] applies all this to one value as it arrives.
//! - Deletes of many keys, and small values with long headers, are admitted by what their [`records`] cost the leader.
//!
//! An upload has memory and a place in a limiter while it waits for its client, who may be hostile. So
//! both are shared [fairly](shardwright_api::fair), and a principal that takes all it can leaves room.

mod backoff;
mod buffer;
mod limiter;
mod pace;
mod records;
mod stretch;
mod turnstile;

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use shardwright_api::fair::{self, Semaphore, Sharing};
use shardwright_api::{Client, Error, Result, WriteClass};
use shardwright_env::Moment;
use shardwright_runtime::budget::Budget;
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::WriteClasses;

pub(crate) use self::buffer::{Buffer, WRITE_OVERHEAD_BYTES};
pub(crate) use self::limiter::{Limiter, Permit, Reach};
pub(crate) use self::records::RecordAdmission;
use self::stretch::Stretch;
use self::turnstile::{OVERLOAD_MEMORY, Turnstile};

/// While more than this much of the memory for writes is in use, slow uploads give theirs back.
const SCARCE_PERCENT: u64 = 50;
/// The next three constants are limits for each principal (a credential's own requests, or all its
/// presigned URLs), as percentages of the memory that the others have left. Above this one, its
/// bulk writes wait.
const BULK_PERCENT: u64 = 58;
/// Above this, the principal may begin no upload. Uploads reserve as they grow, so if new ones
/// could take the last of the memory, all would deadlock with half a value each.
const LOW_PERCENT: u64 = 67;
/// Above this, the principal's uploads cannot grow.
const MAX_PERCENT: u64 = 85;
/// How long a bulk write may queue. Pauses let it through in half of this, so it is reached only if
/// the cluster has stalled. Most S3 clients wait longer.
const BULK_TIMEOUT: Duration = Duration::from_secs(25);
/// A gateway counts as having writes of a class for this long after the last one. That spans the
/// gap between two segments of a video stream.
const LATELY: Duration = Duration::from_secs(10);
/// The links carry up to this many bytes for each that is written, unless many servers are down.
const USUAL_COST: f64 = 3.0;

/// Smaller values, such as playlists, do not wait behind larger ones.
const SMALL_BYTES: u64 = 16 << 10;
/// Their turnstile is first used once there is overload, so it begins narrow.
const FIRST_SMALL_WINDOW_BYTES: u64 = 1 << 20;

/// Admission control for one gateway's values.
pub(crate) struct WriteAdmission {
    context: Arc<Context>,
    memory: Budget,
    live: Queue,
    bulk: Queue,
    /// Bounds the memory of the queued bulk writes, which cannot be spilled as that of slow uploads
    /// can.
    bulk_queue_memory: Arc<Semaphore>,
    turnstile: Arc<Turnstile>,
    small_turnstile: Arc<Turnstile>,
    stretch: Mutex<Stretch>,
    /// When a value that comes unasked last had to wait for a paced link.
    unasked_waited_at: Mutex<Option<Moment>>,
}

/// The writes of one class.
struct Queue {
    limiter: Arc<Limiter>,
    /// The weight of the writes that are waiting to be admitted.
    waiting_bytes: AtomicU64,
    last_started_at: Mutex<Option<Moment>>,
}

/// Counts a write as waiting, until this is dropped.
struct Waiting<'a> {
    admission: &'a WriteAdmission,
    class: WriteClass,
    bytes: usize,
    since: Moment,
}

impl WriteAdmission {
    pub(crate) fn new(context: &Arc<Context>) -> Arc<WriteAdmission> {
        let memory_bytes = context.settings.write_memory_bytes;
        let queue = |max_bytes| Queue {
            limiter: Limiter::new(context, max_bytes),
            waiting_bytes: AtomicU64::new(0),
            last_started_at: Mutex::new(None),
        };
        Arc::new(WriteAdmission {
            context: context.clone(),
            memory: Budget::with_threshold(context.env.clone(), memory_bytes, MAX_PERCENT),
            live: queue(memory_bytes / 2),
            bulk: queue(memory_bytes / 3),
            bulk_queue_memory: Semaphore::new(memory_bytes / 3, Sharing::SoftThreshold(2.0)),
            turnstile: Turnstile::new(&context.env, &context.settings, memory_bytes),
            small_turnstile: Turnstile::new(
                &context.env,
                &context.settings,
                FIRST_SMALL_WINDOW_BYTES,
            ),
            stretch: Mutex::new(Stretch::new(Moment::ZERO, Default::default())),
            unasked_waited_at: Mutex::new(None),
        })
    }

    /// Where a live pack must wait, if anywhere, and what it weighs there.
    fn turnstile_for(&self, bytes: u64) -> Option<(&Arc<Turnstile>, u64)> {
        if bytes > SMALL_BYTES {
            return Some((&self.turnstile, bytes));
        }
        let fills_link = self.turnstile.link_window().is_some_and(|it| self.memory_bytes() > it);
        fills_link.then(|| (&self.small_turnstile, limiter::weight(bytes as usize)))
    }

    pub(crate) fn holds_bodies_back(&self) -> bool {
        self.unasked_waited_at.lock().is_some_and(|at| self.context.env.since(at) < OVERLOAD_MEMORY)
    }

    pub(crate) fn memory_bytes(&self) -> u64 {
        self.memory.used_bytes()
    }

    /// Notes that so many `links` now carry `cost` bytes for each that is written. A gateway may then have
    /// on its way to the holders what its own link carries in half of `queue_delay_ms`. The other half is for
    /// ordering, whose messages cross the same links. If the cost is unusually high, its bytes
    /// are spread over all the links, and the gateways that have writes divide those.
    pub(crate) fn fit_cost(&self, cost: f64, links: usize) {
        let Context { peers, settings, .. } = &*self.context;
        let network_time = limiter::ROUND_TRIPS * peers.least_round_trip();
        let window_bytes = |rate| {
            let gateways = || peers.write_classes().iter().filter(|it| it.live).count().max(1);
            let own_links = if cost > USUAL_COST { links as f64 / gateways() as f64 } else { 1.0 };
            let time = (settings.queue_delay() / 2).mul_f64(self.stretch()) + network_time;
            (rate as f64 * time.as_secs_f64() * own_links / cost) as u64
        };
        let window_bytes = peers.outbound.bytes_per_s().map(window_bytes);
        self.turnstile.fit_network(window_bytes, network_time);
        // A small value weighs at least twice its bytes.
        self.small_turnstile.fit_network(window_bytes.map(|bytes| 2 * bytes), network_time);
    }

    /// A gateway that has been idle begins afresh, since a flood would meet its window before any could narrow it.
    fn stretch(&self) -> f64 {
        let Context { env, peers, settings, .. } = &*self.context;
        let (now, busy_times) =
            (env.now(), [&peers.outbound, &peers.inbound].map(|it| it.busy_time()));
        let mut stretch = self.stretch.lock();
        if self.memory_bytes() == 0 {
            *stretch = Stretch::new(now, busy_times);
        }
        let has_line = || self.turnstile.has_line() || self.small_turnstile.has_line();
        stretch.factor((now, 4 * settings.queue_delay()), busy_times, has_line)
    }

    /// The classes of write that this gateway has had lately.
    pub(crate) fn write_classes(&self) -> WriteClasses {
        let has_writes = |queue: &Queue| {
            queue.last_started_at.lock().is_some_and(|at| self.context.env.since(at) < LATELY)
        };
        WriteClasses { live: has_writes(&self.live), bulk: has_writes(&self.bulk) }
    }

    /// Gives back the permit of a bulk pack that took `cover_time` from leaving this server to being
    /// covered. If it is time to [back off](backoff), the permit keeps the next pack out for a while.
    pub(crate) fn end_bulk(&self, mut permit: Permit, cover_time: Duration) {
        let Context { env, peers, counters, .. } = &*self.context;
        let delay = backoff::queueing_delay(cover_time, peers.least_round_trip());
        let waiting_bytes = self.bulk.waiting_bytes.load(Ordering::Relaxed);
        let pause = backoff::pause(delay, &peers.write_classes(), waiting_bytes);
        if pause.is_zero() {
            return;
        }
        tracing::debug!("bulk writes paused, since they queued beside live ones");
        counters.bulk_pause_seconds.inc_by(pause.as_secs_f64());
        permit.back_off();
        let sleeper = env.clone();
        env.spawn(async move {
            sleeper.sleep(pause).await;
            drop(permit);
        });
    }

    /// Waits until a live write may begin, or sheds it before any of its body has been read. It
    /// keeps no permit, since the client may never send anything.
    async fn shed_if_overloaded(&self, client: Client) -> Result<()> {
        let Context { env, settings, .. } = &*self.context;
        let begin = async {
            if !self.memory.is_within(client, LOW_PERCENT) {
                let relieved = self.memory.until_within(client, LOW_PERCENT);
                env.timeout(settings.queue_delay(), relieved).await.ok_or(Error::Overloaded)?;
            }
            self.live.limiter.admit(client, 0).await.map(drop)
        };
        self.count_wait(WriteClass::Live, 0, pin!(begin)).await
    }

    /// A place for a bulk write, unless its principal's queued ones have their share of the memory already.
    fn join_bulk_queue(&self, client: Client, memory_bytes: u64) -> Option<fair::Permit> {
        let mut place = self.bulk_queue_memory.permit(client);
        place.try_grow(memory_bytes).then_some(place)
    }

    /// Waits until a pack of `bytes`, which has begun to arrive, may be taken in. Its upload
    /// holds `memory_bytes` meanwhile.
    async fn admit(
        &self,
        client: Client,
        class: WriteClass,
        bytes: usize,
        memory_bytes: u64,
        is_first_pack: bool,
    ) -> Result<Permit> {
        // A full queue refuses only new uploads. If it refused those that are under way, a steady
        // stream of new ones would let none end.
        let place = match class {
            WriteClass::Live => None,
            WriteClass::Bulk if is_first_pack => {
                Some(self.join_bulk_queue(client, memory_bytes).ok_or(Error::Overloaded)?)
            }
            WriteClass::Bulk => self.join_bulk_queue(client, memory_bytes),
        };
        // An import that began at full speed would fill the queues before its first pack had measured them.
        let peers = &self.context.peers;
        if class == WriteClass::Bulk
            && !self.write_classes().bulk
            && (peers.inbound.is_paced()
                || peers.write_classes().iter().any(|gateway| gateway.live))
        {
            self.bulk.limiter.restart();
        }
        let admit = async {
            let permit = self.queue(class).limiter.wait_for(client, bytes).await;
            // One that found the queue full must not wait for memory, since those in the queue hold it.
            if place.is_some() {
                self.memory.until_within(client, BULK_PERCENT).await;
            }
            permit
        };
        let admit = pin!(admit);
        let admit = pin!(self.count_wait(class, bytes, admit));
        let limiter = &self.queue(class).limiter;
        let timeout = match class {
            WriteClass::Live if is_first_pack => {
                return limiter.unless_shed(limiter.body_timeout(client), client, admit).await;
            }
            // A later pack may be waiting for the value's own earlier packs, which a refusal would
            // waste.
            WriteClass::Live => self.context.settings.request_timeout(),
            WriteClass::Bulk => BULK_TIMEOUT,
        };
        limiter.within(timeout, client, admit).await.ok_or(Error::Overloaded)
    }

    /// Admits a pack that has arrived, and gave its permit back while it waited for its client or its turn.
    async fn resume(&self, client: Client, class: WriteClass, bytes: usize) -> Result<Permit> {
        let resume = pin!(self.queue(class).limiter.resume(client, bytes));
        let resume = self.count_wait(class, bytes, resume);
        self.context.env.timeout(BULK_TIMEOUT, resume).await.ok_or(Error::Overloaded)
    }

    fn note_start(&self, class: WriteClass, bytes: usize) {
        *self.queue(class).last_started_at.lock() = Some(self.context.env.now());
        self.context.counters.admitted_bytes.of(class).inc_by(bytes as u64);
    }

    /// Awaits a step of admission, and counts the write as held back unless that is ready at once.
    async fn count_wait<T>(
        &self,
        class: WriteClass,
        bytes: usize,
        mut step: Pin<&mut impl Future<Output = T>>,
    ) -> T {
        if let Some(outcome) = step.as_mut().now_or_never() {
            return outcome;
        }
        self.context.counters.held_back_bytes.of(class).inc_by(bytes as u64);
        self.queue(class).waiting_bytes.fetch_add(limiter::weight(bytes), Ordering::Relaxed);
        let _waiting = Waiting { admission: self, class, bytes, since: self.context.env.now() };
        step.await
    }

    fn queue(&self, class: WriteClass) -> &Queue {
        match class {
            WriteClass::Live => &self.live,
            WriteClass::Bulk => &self.bulk,
        }
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let Waiting { admission, class, bytes, since } = *self;
        admission.queue(class).waiting_bytes.fetch_sub(limiter::weight(bytes), Ordering::Relaxed);
        let waited = admission.context.env.since(since);
        admission.context.counters.held_back_seconds.of(class).inc_by(waited.as_secs_f64());
    }
}
