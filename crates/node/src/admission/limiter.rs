//! An adaptive concurrency limit, in bytes, with a queue in front of it.
//!
//! No fixed limit would do, since a moment's work for one cluster is many seconds' for another. So the limit
//! follows the [pace](super::pace) of the requests, and binds only under overload. A live write that waits for
//! stragglers or the leader takes nothing from others, so it is late only when its client is likely to leave.
//!
//! A request may queue for the target's time, which absorbs a burst. Once one has been shed, the queue
//! only adds delay, so others wait a tenth as long until the shedding stops or little is in flight (as
//! in CoDel). If only one principal's requests are being shed, only that principal's timeout is cut.
//!
//! One principal alone is held to the limit. Others may go beyond it, by half at most between them, so a
//! principal that fills the limit with requests that stall delays nobody else. That holds however far
//! the limit falls below what the principal has already. And a request that queues only because of
//! one other principal is not shed, since that would refuse the modest client for the greedy one.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_api::fair::{self, Semaphore, Sharing, Tier};
use shardwright_api::{Client, Error, Result};
use shardwright_env::Moment;
use shardwright_runtime::context::Context;

use super::pace::Pace;
use super::turnstile::{Turn, Turnstile};

/// The fixed cost of a request, in addition to its bytes.
const REQUEST_BYTES: u64 = 16 << 10;
/// The limit is never lower, since this much keeps the disks and links busy.
pub(super) const MIN_BYTES: u64 = 4 << 20;
/// A write takes this many round trips: to be covered, to be proposed, to be replicated, and to be
/// applied. A read takes fewer.
pub(super) const ROUND_TRIPS: u32 = 4;
/// A live write may take this many times the target in all, if most holders had it within the target.
const TARGETS_IN_WRITE: u32 = 3;
/// A gateway has run out of work if this part of its limit is in flight. One quick batch may multiply the limit.
const IDLE_DIVISOR: u64 = 16;
/// A principal waits while it holds this many times the capacity that is still free.
const THRESHOLD: f64 = 2.0;
/// The link must be able to carry the limit this many times within a request's timeout.
const BURSTS_IN_TIMEOUT: f64 = 8.0;

pub(crate) struct Limiter {
    context: Arc<Context>,
    in_flight: Arc<Semaphore>,
    state: Mutex<State>,
}

struct State {
    target: Duration,
    /// How long a request may queue while none is being shed.
    patience: Duration,
    pace: Pace,
    /// The most that the link allows, whatever the pace.
    link_bytes: u64,
    /// How long the last request to end had taken.
    latest_time: Duration,
    /// When a request was last shed, and whose it was. The time moves on while the gateway is still filling up.
    last_shed: Option<(Moment, Client)>,
    /// When a request of any other principal was last shed.
    other_shed_at: Option<Moment>,
    /// The most that has been in flight since the last request was shed.
    fullest_bytes: u64,
}

/// A request's place among those in flight, until this is dropped.
pub(crate) struct Permit {
    limiter: Arc<Limiter>,
    place: fair::Permit,
    /// When it was started, and how much had been delivered by then.
    start: Option<(Moment, u64)>,
    spread: Mutex<Spread>,
}

/// Which holders have a write.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reach {
    Most,
    Cover,
}

/// How far a live write has got on its way to the holders.
#[derive(Default)]
struct Spread {
    turn: Option<Turn>,
    /// Where it has had its turn.
    turnstile: Option<Arc<Turnstile>>,
    most_time: Option<Duration>,
    /// Once it is covered: the time that this counts as, or none if the turnstile has judged that.
    time: Option<Duration>,
}

impl Limiter {
    pub(crate) fn new(context: &Arc<Context>, max_bytes: u64) -> Arc<Limiter> {
        let state = State::new(context.settings.queue_delay(), max_bytes);
        let in_flight = Semaphore::new(state.capacity_bytes(), Sharing::SoftThreshold(THRESHOLD));
        Arc::new(Limiter { context: context.clone(), in_flight, state: Mutex::new(state) })
    }

    /// Admits a request, or sheds it once it has queued for too long.
    pub(crate) async fn admit(self: &Arc<Self>, client: Client, bytes: usize) -> Result<Permit> {
        let mut permit = self.empty(client);
        if permit.place.try_grow(weight(bytes)) {
            return Ok(permit);
        }
        let timeout = self.state.lock().queue_timeout(client, self.context.env.now());
        self.unless_shed(timeout, client, pin!(permit.place.grow(weight(bytes)))).await?;
        Ok(permit)
    }

    /// How long a request may queue whose body has begun to arrive. That is long enough for stalled
    /// clients to lose their permits, unless it is the cluster that has proved to be slow.
    pub(super) fn body_timeout(&self, client: Client) -> Duration {
        2 * self.state.lock().queue_timeout_if_slow(client, self.context.env.now())
    }

    /// Awaits a client's admission, or sheds it after `timeout`.
    pub(super) async fn unless_shed<T>(
        &self,
        timeout: Duration,
        client: Client,
        admission: impl Future<Output = T> + Unpin,
    ) -> Result<T> {
        self.within(timeout, client, admission).await.ok_or_else(|| {
            let mut state = self.state.lock();
            state.note_shed(client, self.context.env.now());
            state.fullest_bytes = self.in_flight.used_bytes();
            Error::Overloaded
        })
    }

    /// Awaits a client's admission for `timeout`. If one other principal is to blame for that wait,
    /// it goes on for as long as a request may take.
    pub(super) async fn within<T>(
        &self,
        timeout: Duration,
        client: Client,
        mut admission: impl Future<Output = T> + Unpin,
    ) -> Option<T> {
        let Context { env, settings, .. } = &*self.context;
        match env.timeout(timeout, &mut admission).await {
            None if self.in_flight.is_crowded_out(client) => {
                env.timeout(settings.request_timeout().saturating_sub(timeout), admission).await
            }
            admitted => admitted,
        }
    }

    /// Admits optional work for another server, if the limit has not been reached.
    pub(crate) fn try_admit(self: &Arc<Self>, bytes: usize) -> Option<Permit> {
        let has_room = self.in_flight.used_bytes() < self.state.lock().limit_bytes();
        let mut permit = self.empty(Client::default());
        (has_room && permit.place.try_grow(weight(bytes))).then_some(permit)
    }

    /// Admits a request, however long it must queue.
    pub(crate) async fn wait_for(self: &Arc<Self>, client: Client, bytes: usize) -> Permit {
        let mut permit = self.empty(client);
        permit.place.grow(weight(bytes)).await;
        permit
    }

    /// Admits the next step of a request that has begun. A refusal would waste the earlier ones, so it goes
    /// before the new requests, and it is they that are shed.
    pub(crate) async fn resume(self: &Arc<Self>, client: Client, bytes: usize) -> Permit {
        let mut permit = self.empty(client);
        permit.place.grow_first(weight(bytes)).await;
        permit
    }

    /// Lowers the limit to what the link carries in good time, if its rate is known. A burst is admitted
    /// before any of it has measured the cluster, and later requests must not time out behind it.
    pub(crate) fn fit_link(&self) {
        let Context { peers, settings, .. } = &*self.context;
        let Some(rate) = peers.outbound.bytes_per_s() else { return };
        let bytes = rate as f64 * settings.request_timeout().as_secs_f64() / BURSTS_IN_TIMEOUT;
        self.update(|state| state.pace.narrow(bytes as u64));
    }

    /// Keeps the limit to what the link carries in twice the target's time, even if that is below the minimum.
    /// On a slow link the minimum is seconds of work, and what is that late is asked for again. So small a limit
    /// takes longer than the target to pass a burst, which may therefore queue for a quarter of a request's time.
    pub(crate) fn hold_to_link(&self) {
        let Context { peers, settings, .. } = &*self.context;
        let time = 2 * settings.queue_delay() + ROUND_TRIPS * peers.least_round_trip();
        let bytes = peers.outbound.bytes_per_s().map(|rate| rate as f64 * time.as_secs_f64());
        self.update(|state| {
            state.link_bytes = bytes.map_or(u64::MAX, |bytes| bytes as u64 + 1);
            state.patience = bytes.map_or(state.target, |_| settings.request_timeout() / 4);
        });
    }

    /// Lowers the limit to its minimum. Quick requests will raise it again.
    pub(super) fn restart(&self) {
        self.update(|state| state.pace.narrow(MIN_BYTES));
    }

    /// Changes the state, and then lets in the requests that its limit has room for.
    fn update(&self, change: impl FnOnce(&mut State)) {
        let mut state = self.state.lock();
        let old_limit_bytes = state.limit_bytes();
        change(&mut state);
        if state.limit_bytes() != old_limit_bytes {
            self.in_flight.set_capacity(state.capacity_bytes());
        }
    }

    fn empty(self: &Arc<Self>, client: Client) -> Permit {
        Permit {
            limiter: self.clone(),
            place: self.in_flight.permit(client),
            start: None,
            spread: Mutex::default(),
        }
    }
}

pub(super) fn weight(bytes: usize) -> u64 {
    bytes as u64 + REQUEST_BYTES
}

fn is_same_principal(one: Client, other: Client) -> bool {
    one.group(Tier::Principal) == other.group(Tier::Principal)
}

impl Permit {
    /// Starts the clock. Call it once the request no longer waits for its client, whose speed says
    /// nothing about the cluster's.
    pub(crate) fn start(mut self) -> Permit {
        let Limiter { context, in_flight, state } = &*self.limiter;
        let (now, mut state) = (context.env.now(), state.lock());
        state.note_start(now, || in_flight.used_bytes());
        self.start = Some((now, state.pace.delivered_bytes()));
        drop(state);
        self
    }

    /// Makes room for further work. It has none while it waits, or all could wait for each other.
    pub(crate) async fn enlarge(&mut self, bytes: usize) {
        if weight(bytes) > self.place.bytes() {
            self.place.resize(0);
            self.place.grow_first(weight(bytes)).await;
        }
    }

    pub(super) fn hold(&mut self, turn: Turn) {
        self.spread.get_mut().turn = Some(turn);
    }

    /// Notes how far this write has got. Its turn lasts until its cover, or the queues of the slower disks could
    /// grow without end. But that wait counts only half, since it may be for a few that no window makes quicker.
    pub(crate) fn note_spread(&self, reach: Reach) {
        let (Some((started_at, _)), spread) = (self.start, &mut *self.spread.lock()) else {
            return;
        };
        let took = self.write_time(started_at);
        let time = (took / 2).max(*spread.most_time.get_or_insert(took));
        match (reach, spread.turn.take_if(|_| reach == Reach::Cover)) {
            (Reach::Most, _) => spread.turn.iter_mut().for_each(Turn::leave_link),
            (Reach::Cover, None) => _ = spread.time.get_or_insert(time),
            (Reach::Cover, Some(turn)) => {
                spread.turnstile = Some(turn.end(time));
                spread.time = Some(Duration::ZERO);
            }
        }
    }

    /// A write may have waited for a fuller pack, which says nothing about the cluster.
    fn write_time(&self, started_at: Moment) -> Duration {
        let Context { env, settings, .. } = &*self.limiter.context;
        env.since(started_at).saturating_sub(Duration::from_millis(settings.pack_wait_ms))
    }

    /// Notes that a write has ended after its client left. If it was late, it narrows the window whatever the pace
    /// says, since that may have taken a standing queue for a slow disk.
    pub(crate) fn note_waste(&self) {
        let Context { env, settings, .. } = &*self.limiter.context;
        let is_late = |(at, _)| env.since(at) > TARGETS_IN_WRITE * settings.queue_delay();
        if let Some(turnstile) = &self.spread.lock().turnstile
            && self.start.is_some_and(is_late)
        {
            turnstile.note_waste(self.place.bytes());
        }
    }

    /// Stops the clock of a request that was never served, and so has delivered nothing.
    pub(crate) fn abandon(&mut self) {
        self.start = None;
        self.spread.get_mut().turn.take().into_iter().for_each(Turn::abandon);
    }

    /// Ends the request, and lowers the limit to its minimum. The bytes count as in flight until
    /// the permit is dropped.
    pub(super) fn back_off(&mut self) {
        self.start = None;
        self.limiter.update(|state| {
            state.pace.pass(self.place.bytes());
            state.pace.narrow(MIN_BYTES);
        });
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let Some((started_at, delivered_before)) = self.start else { return };
        let context = &self.limiter.context;
        let now = context.env.now();
        let took = now - started_at;
        let spread_time = self.spread.get_mut().time;
        let latency =
            spread_time.map_or(took, |it| it.max(self.write_time(started_at) / TARGETS_IN_WRITE));

        let network_time = ROUND_TRIPS * context.peers.least_round_trip();
        let left_bytes = self.limiter.in_flight.used_bytes() - self.place.bytes();
        self.limiter.update(|state| {
            state.pace.set_network_time(network_time);
            state.pace.note(self.place.bytes(), latency, delivered_before, left_bytes);
            state.latest_time = took;
            state.note_in_flight(left_bytes, now);
        });
    }
}

impl State {
    fn new(target: Duration, max_bytes: u64) -> State {
        let pace = Pace::new(target, MIN_BYTES, max_bytes);
        let latest_time = Duration::ZERO;
        State {
            target,
            patience: target,
            pace,
            link_bytes: u64::MAX,
            latest_time,
            last_shed: None,
            other_shed_at: None,
            fullest_bytes: 0,
        }
    }

    fn limit_bytes(&self) -> u64 {
        self.pace.window_bytes().min(self.link_bytes)
    }

    /// The capacity at which a principal that is alone reaches its threshold exactly at the limit.
    fn capacity_bytes(&self) -> u64 {
        self.limit_bytes() + (self.limit_bytes() as f64 / THRESHOLD) as u64
    }

    fn note_shed(&mut self, client: Client, now: Moment) {
        if let Some((at, last)) = self.last_shed.replace((now, client))
            && !is_same_principal(client, last)
        {
            self.other_shed_at = Some(at);
        }
    }

    /// One quick batch may raise the limit so far that a flood takes a second to reach it. Nothing is shed
    /// meanwhile, but the overload goes on for as long as ever more is in flight.
    fn note_start(&mut self, now: Moment, in_flight_bytes: impl FnOnce() -> u64) {
        let Some((_, client)) = self.last_shed.filter(|&(at, _)| self.is_recent(at, now)) else {
            return;
        };
        let bytes = in_flight_bytes();
        if bytes > self.fullest_bytes {
            (self.last_shed, self.fullest_bytes) = (Some((now, client)), bytes);
        }
    }

    /// Requests end in batches, and none is shed while the next batch is being let in.
    fn is_recent(&self, shed_at: Moment, now: Moment) -> bool {
        now < shed_at + self.target + self.latest_time.min(self.target * TARGETS_IN_WRITE)
    }

    fn queue_timeout(&self, client: Client, now: Moment) -> Duration {
        let shed_at = match self.last_shed {
            Some((at, last)) if is_same_principal(client, last) => Some(at),
            _ => self.other_shed_at,
        };
        let is_overloaded = shed_at.is_some_and(|at| self.is_recent(at, now));
        if is_overloaded { self.target / 10 } else { self.patience }
    }

    /// The same, but shedding counts only if late requests have lowered the limit.
    fn queue_timeout_if_slow(&self, client: Client, now: Moment) -> Duration {
        if self.pace.is_narrowed() { self.queue_timeout(client, now) } else { self.target }
    }

    /// Ends the shedding once the gateway has nearly run out of work. Otherwise each short wait
    /// would shed a part of the next burst, and so renew itself. But if requests were being shed until
    /// this moment, it is only that a large batch has ended.
    fn note_in_flight(&mut self, bytes: u64, now: Moment) {
        let has_just_shed = self.last_shed.is_some_and(|(at, _)| now < at + self.target / 10);
        if bytes < self.limit_bytes() / IDLE_DIVISOR && !has_just_shed {
            (self.last_shed, self.other_shed_at) = (None, None);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use futures::FutureExt;

    use super::*;

    /// The cluster completes one request of this size each millisecond.
    const BYTES: u64 = 100_000;
    const TARGET: Duration = Duration::from_millis(250);

    #[derive(Debug, Default)]
    struct Outcome {
        completed: u64,
        shed: u64,
        slowest: Duration,
    }

    /// Runs phases, each given as a multiple of the capacity and a length in milliseconds. Returns
    /// the outcome of the last.
    fn offer(phases: &[(f64, u64)]) -> Outcome {
        let mut state = State::new(TARGET, 48 << 20);
        let semaphore = Semaphore::new(state.capacity_bytes(), Sharing::SoftThreshold(THRESHOLD));
        let mut waiting = Vec::new();
        let mut in_flight = VecDeque::new();
        let mut outcome = Outcome::default();
        let mut now = Duration::ZERO;
        let mut due = 0.0;
        for &(load, ms) in phases {
            outcome = Outcome::default();
            for _ in 0..ms {
                now += Duration::from_millis(1);
                if let Some((arrived_at, started_at, delivered_before, place)) =
                    in_flight.pop_front()
                {
                    let left_bytes = in_flight.len() as u64 * BYTES;
                    state.pace.note(BYTES, now - started_at, delivered_before, left_bytes);
                    semaphore.set_capacity(state.capacity_bytes());
                    drop(place);
                    outcome.completed += 1;
                    outcome.slowest = outcome.slowest.max(now - arrived_at);
                }
                due += load;
                while due >= 1.0 {
                    due -= 1.0;
                    let mut place = semaphore.permit(Client::default());
                    let admitted = Box::pin(async move {
                        place.grow(BYTES).await;
                        place
                    });
                    waiting.push((
                        now,
                        now + state.queue_timeout(Client::default(), now),
                        admitted,
                    ));
                }
                waiting.retain_mut(|(arrived_at, deadline, admitted)| {
                    if let Some(place) = admitted.now_or_never() {
                        in_flight.push_back((
                            *arrived_at,
                            now,
                            state.pace.delivered_bytes(),
                            place,
                        ));
                        return false;
                    }
                    if now >= *deadline {
                        state.note_shed(Client::default(), now);
                        outcome.shed += 1;
                    }
                    now < *deadline
                });
            }
        }
        outcome
    }

    #[test]
    fn a_burst_is_not_shed() {
        assert_eq!(offer(&[(0.5, 2000), (4.0, 150)]).shed, 0);
        assert_eq!(offer(&[(0.5, 2000), (2.0, 500)]).shed, 0);
    }

    #[test]
    fn under_overload_the_capacity_is_used_and_latency_stays_bounded() {
        for load in [2.0, 10.0] {
            let outcome = offer(&[(load, 3000), (load, 2000)]);
            assert_eq!(outcome.completed, 2000);
            assert!(outcome.slowest <= TARGET * 3 / 2, "{outcome:?}");
        }
    }

    #[test]
    fn a_long_network_is_not_taken_for_overload() {
        let limit_after = |round_trip_ms| {
            let mut state = State::new(TARGET, 48 << 20);
            state.pace.pass(2 * MIN_BYTES + 1);
            state.pace.set_network_time(ROUND_TRIPS * Duration::from_millis(round_trip_ms));
            state.pace.note(BYTES, 5 * TARGET / 2, 0, 0);
            state.limit_bytes()
        };
        assert_eq!(limit_after(100), 48 << 20);
        assert_eq!(limit_after(1), MIN_BYTES);
    }

    #[test]
    fn a_late_request_that_was_alone_is_not_taken_for_overload() {
        let mut state = State::new(TARGET, 48 << 20);
        state.pace.note(BYTES, 10 * TARGET, 0, 0);
        assert_eq!(state.limit_bytes(), 48 << 20);
    }

    #[test]
    fn shedding_one_principals_requests_does_not_cut_the_timeout_of_anothers() {
        let [greedy, modest, third] =
            ["a", "b", "c"].map(|key| Client::default().with(Some(key), None));
        let (mut state, now) = (State::new(TARGET, 48 << 20), Duration::from_secs(1));
        state.note_shed(greedy, now);
        state.note_shed(greedy, now);
        assert_eq!(state.queue_timeout(greedy, now), TARGET / 10);
        assert_eq!(state.queue_timeout(modest, now), TARGET);

        state.note_shed(modest, now);
        for client in [greedy, modest, third] {
            assert_eq!(state.queue_timeout(client, now), TARGET / 10);
            assert_eq!(state.queue_timeout(client, now + TARGET), TARGET);
        }
    }

    #[test]
    fn an_overload_lasts_while_ever_more_is_in_flight_and_no_longer() {
        let (mut state, client) = (State::new(TARGET, 48 << 20), Client::default());
        state.note_shed(client, Moment::ZERO);
        let timeouts = [1, 2, 3, 4, 4, 4, 9].into_iter().zip(1..).map(|(mib, step)| {
            state.note_start(TARGET / 2 * step, || mib << 20);
            state.queue_timeout(client, TARGET / 2 * step).as_millis()
        });
        assert_eq!(Vec::from_iter(timeouts), [25, 25, 25, 25, 25, 250, 250]);
    }

    #[test]
    fn after_overload_bursts_are_welcome_again() {
        assert_eq!(offer(&[(2.0, 5000), (0.5, 2000), (4.0, 150)]).shed, 0);
    }

    #[test]
    fn a_delay_that_the_floor_does_not_shorten_does_not_keep_the_limit_there() {
        let mut state = State::new(TARGET, 8 * MIN_BYTES);
        state.pace.narrow(MIN_BYTES);
        for _ in 0..1000 {
            state.pace.note(
                BYTES,
                TARGET * 4 / 3,
                state.pace.delivered_bytes(),
                state.limit_bytes(),
            );
        }
        assert!(state.limit_bytes() > 2 * MIN_BYTES);
    }
}
