//! Choosing a relay, and replacing it when it fails.
//!
//! A subscriber's *usual* relay is the voter at its own place, which spreads the subscribers
//! evenly. When that voter fails, becomes the leader or falls behind, four others are probed at
//! once and the first good one is taken. All requests in flight are then sent again. That is
//! costly, and does not help if the whole cluster is slow or has no leader. So a suspected relay is
//! probed first, and kept if it answers well.

mod fetch;

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::lineage::Lineage;
use shardwright_core::model::record::Record;
use shardwright_core::policy::room::Room;
use shardwright_core::voting::disk_budget::RecordLimit;
use shardwright_env::{Lane, Moment, MovingAverage};
use shardwright_runtime::context::Context;
use shardwright_runtime::crew::Crew;
use shardwright_runtime::rpc::message::{
    Notice, RelayReply, RelayRequest, RelayStatus, Reply, Request, StaleRows,
};
use shardwright_runtime::watch::Watch;
use tokio::sync::Notify;

/// The bounds on how long a short request may take before it is sent again.
const MIN_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_TIMEOUT: Duration = Duration::from_secs(4);
/// The least time that a request waits for the relay before another voter is asked too.
pub(super) const MIN_HEDGE: Duration = Duration::from_millis(50);
const REFUSAL_WAIT: Duration = Duration::from_millis(50);
/// How many voters one search probes.
const PROBES: usize = 4;
const PROBE_WAIT: Duration = Duration::from_millis(200);
/// The least time between two searches.
const SEARCH_DELAY: Duration = Duration::from_millis(100);
/// A relay may know of no leader for this long without being suspected, since any election takes
/// time.
const ELECTION: Duration = Duration::from_millis(1000);
/// A relay that answers probes is still replaced if it has completed no request for this long.
const STUCK: Duration = Duration::from_millis(1500);
/// How often a subscriber that has left its usual relay probes it again.
const RETURN_INTERVAL: Duration = Duration::from_secs(10);
/// A relay may keep up only while it has no subscribers. So the interval doubles, up to this, each
/// time that the usual relay has to be left soon after a return.
const LONGEST_RETURN_INTERVAL: Duration = Duration::from_secs(160);

pub(super) struct Uplink {
    context: Arc<Context>,
    relay: Watch<ServerId>,
    observed: Mutex<Observed>,
    /// How long requests on the ordering lane take.
    usual_wait: MovingAverage,
    suspicion: Notify,
}

/// What this subscriber has seen of its relays.
#[derive(Clone, Copy, Default)]
struct Observed {
    /// The relay that has failed a request, or called itself busy.
    suspected: Option<ServerId>,
    /// The last leader that a relay has named, and when.
    leader: Option<(ServerId, Moment)>,
    /// Since when requests that need a leader have been outstanding, without any of them
    /// completing.
    waiting_since: Option<Moment>,
    /// The part of this server's pack table that is older than the state that it has followed.
    stale: Option<StaleRows>,
    /// The voters' free space, as a relay last reported it.
    room: Room,
    record_limit: RecordLimit,
}

impl Uplink {
    pub(super) fn start(context: &Arc<Context>, crew: &Crew) -> Arc<Uplink> {
        let uplink = Arc::new(Uplink {
            context: context.clone(),
            relay: Watch::new(usual_relay(context)),
            observed: Mutex::default(),
            usual_wait: MovingAverage::default(),
            suspicion: Notify::new(),
        });
        crew.spawn(uplink.clone().follow_voters());
        uplink
    }

    /// The first timeout for a short request. It grows with the usual wait, or a slow cluster would
    /// get more load from retries.
    pub(super) fn timeout(&self) -> Duration {
        (self.usual_wait.get() * 4).clamp(MIN_TIMEOUT, MAX_TIMEOUT)
    }

    pub(super) fn usual_wait(&self) -> Duration {
        self.usual_wait.get()
    }

    /// Sends a short request to one relay after another, until one has served it.
    pub(super) async fn send(
        &self,
        request: impl Fn() -> RelayRequest,
        mut timeout: Duration,
    ) -> RelayReply {
        loop {
            if let Some(reply) = self.try_once(request(), &mut timeout).await {
                return reply;
            }
        }
    }

    /// Sends a short request to the present relay. If no answer comes within `timeout`, that is doubled
    /// for the next attempt.
    pub(super) async fn try_once(
        &self,
        request: RelayRequest,
        timeout: &mut Duration,
    ) -> Option<RelayReply> {
        let relay = self.relay.get();
        let attempt = async {
            let call = self.call(relay, Lane::Order, request, *timeout);
            match self.context.env.timeout(*timeout, call).await {
                Some(Some(reply)) => return Some(reply),
                Some(None) => self.refused_by(relay).await,
                None => {
                    self.suspect(relay);
                    lengthen(timeout);
                }
            }
            None
        };
        tokio::select! {
            biased;
            reply = attempt => reply,
            () = self.left(relay) => None,
        }
    }

    /// A relay's answer, unless it refuses. A wait counts as at most `longest`, since this server may be paused.
    async fn call(
        &self,
        relay: ServerId,
        lane: Lane,
        request: RelayRequest,
        longest: Duration,
    ) -> Option<RelayReply> {
        let sent_at = self.context.env.now();
        let mut needs_leader = lane == Lane::Order;
        if let RelayRequest::Follow(follow) = &request {
            self.observed.lock().stale = follow.stale;
            needs_leader = follow.is_urgent;
        }
        if needs_leader {
            self.observed.lock().waiting_since.get_or_insert(sent_at);
        }
        let reply = self.context.peers.call(relay, lane, Request::Relay(request)).await;
        let Reply::Relay(reply) = reply else { return None };
        self.observed.lock().waiting_since.take_if(|_| needs_leader);
        self.note(relay, lane, &reply, self.context.env.since(sent_at).min(longest));
        Some(reply)
    }

    async fn refused_by(&self, relay: ServerId) {
        self.suspect(relay);
        self.context.env.sleep(REFUSAL_WAIT).await;
    }

    /// Waits until a request is late, and then sends it to a second voter. A relay whose machine is
    /// starved for a moment is not worth replacing, but all its subscribers' reads would wait for
    /// it. The second may be held up too, so others follow at intervals that double, and the leader last.
    pub(super) async fn hedge(&self, request: impl Fn() -> RelayRequest) -> Option<RelayReply> {
        let late = MIN_HEDGE.max(self.usual_wait.get() * 4);
        self.context.env.sleep(late).await;
        let relay = self.relay.get();
        let last = self.leader().filter(|&leader| leader != relay);
        let voters = self.others(relay, None, 0).into_iter().chain(last);
        let request = &request;
        let ask = |(turn, voter): (usize, ServerId)| async move {
            if turn > 0 {
                self.context.env.sleep(late * ((2 << turn) - 2)).await;
            }
            self.ask(voter, Lane::Order, request()).await
        };
        let mut replies = FuturesUnordered::from_iter(voters.enumerate().map(ask));
        loop {
            if let Some(reply) = replies.next().await? {
                return Some(reply);
            }
        }
    }

    /// Sends a request once, to a voter other than the relay.
    pub(super) async fn ask_second(&self, lane: Lane, request: RelayRequest) -> Option<RelayReply> {
        self.ask(*self.others(self.relay.get(), None, 0).first()?, lane, request).await
    }

    async fn ask(&self, voter: ServerId, lane: Lane, request: RelayRequest) -> Option<RelayReply> {
        tracing::debug!("a relay is late, so a second voter is asked too");
        match self.context.peers.call(voter, lane, Request::Relay(request)).await {
            Reply::Relay(reply) => Some(reply),
            _ => None,
        }
    }

    pub(super) fn propose_once(&self, record: Record) {
        self.context.peers.notify(self.relay.get(), Notice::ProposeOnce(record));
    }

    /// The history that this server has followed.
    pub(super) fn followed(&self) -> Lineage {
        self.context.followed.lock().clone()
    }

    pub(super) fn relay(&self) -> ServerId {
        self.relay.get()
    }

    /// Returns once this voter is not the relay.
    pub(super) async fn left(&self, relay: ServerId) {
        self.relay.wait(|&now| (now != relay).then_some(())).await;
    }

    pub(super) fn leader(&self) -> Option<ServerId> {
        let (leader, at) = self.observed.lock().leader?;
        (self.context.env.since(at) < ELECTION.max(self.timeout() * 2)).then_some(leader)
    }

    pub(super) fn room(&self) -> Room {
        self.observed.lock().room
    }

    pub(super) fn record_limit(&self) -> RecordLimit {
        self.observed.lock().record_limit
    }

    fn note(&self, relay: ServerId, lane: Lane, reply: &RelayReply, waited: Duration) {
        let now = self.context.env.now();
        let mut observed = self.observed.lock();
        if let RelayReply::Follow(RelayStatus { leader, is_busy, room, record_limit }, _) = *reply {
            (observed.room, observed.record_limit) = (room, record_limit);
            observed.leader = leader.map(|leader| (leader, now)).or(observed.leader);
            drop(observed);
            // A caller may give up before its request times out, and so raise no suspicion. That is
            // why each poll checks whether the relay is stuck.
            if is_busy || self.leader().is_none() || self.is_stuck() {
                self.suspect(relay);
            }
        } else if lane == Lane::Order {
            self.usual_wait.add(waited, 1.0 / 8.0);
        }
    }

    fn is_stuck(&self) -> bool {
        let limit = STUCK.max(self.timeout());
        let waiting_since = self.observed.lock().waiting_since;
        waiting_since.is_some_and(|at| self.context.env.since(at) >= limit)
    }

    fn suspect(&self, relay: ServerId) {
        self.observed.lock().suspected = Some(relay);
        self.suspicion.notify_one();
    }

    /// Begins afresh whenever another set takes over the voters' role.
    async fn follow_voters(self: Arc<Self>) {
        let peers = &self.context.peers;
        loop {
            let seat = peers.seat();
            if !peers.voters().contains(self.relay.get()) {
                self.observed.lock().waiting_since = None;
                self.relay.set(usual_relay(&self.context));
                // It may be down, and the requests' timeouts have grown during the pause.
                self.suspect(self.relay.get());
            }
            tokio::select! {
                biased;
                () = peers.await_seat(|now| now != seat) => {}
                () = self.supervise() => {}
            }
        }
    }

    /// Replaces the relay when it is suspected, and returns to the usual one when that has
    /// recovered.
    async fn supervise(&self) {
        let env = &self.context.env;
        let usual = usual_relay(&self.context);
        // The number of searches in a row that have found nothing.
        let mut misses = 0;
        let mut interval = RETURN_INTERVAL;
        let mut returned_at = None;
        loop {
            let is_idle = env.timeout(interval, self.suspicion.notified()).await.is_none();
            let relay = self.relay.get();
            let found = if self.observed.lock().suspected.take() == Some(relay) {
                let shunned = (interval > RETURN_INTERVAL).then_some(usual);
                let found = self.search(relay, shunned, misses).await;
                misses = if found.is_some() { 0 } else { misses + 1 };
                found
            } else if is_idle && relay != usual {
                self.probe(vec![usual], PROBE_WAIT)
                    .await
                    .filter(|(status, _)| status.is_good())
                    .map(|_| usual)
            } else {
                continue;
            };
            match found {
                Some(found) if found != relay => {
                    tracing::debug!(relay = %found, "turned to another relay");
                    if found == usual {
                        returned_at = Some(env.now());
                    } else if relay == usual {
                        interval = match returned_at.is_some_and(|at| env.since(at) < interval) {
                            true => LONGEST_RETURN_INTERVAL.min(interval * 2),
                            false => RETURN_INTERVAL,
                        };
                    }
                    self.observed.lock().waiting_since = None;
                    self.context.counters.relay_changes.inc();
                    self.relay.set(found);
                }
                None if !is_idle => self.suspect(relay),
                _ => {}
            }
            env.sleep(SEARCH_DELAY * (1 + misses / 4).min(10)).await;
        }
    }

    /// The voter to use from now on, which may be the present relay. `None` means that the search
    /// must go on. The `shunned` voter is a last resort, as the leader is.
    async fn search(
        &self,
        relay: ServerId,
        shunned: Option<ServerId>,
        misses: u32,
    ) -> Option<ServerId> {
        // The wait grows with each few failed searches, or over a slow link every answer would come
        // too late.
        let wait = MAX_TIMEOUT.min(PROBE_WAIT * (1 + misses / 4));
        let present = self.probe(vec![relay], wait).await.map(|(status, _)| status);
        let is_stuck = self.is_stuck();
        let is_electing = |status: RelayStatus| status.leader.is_none() && self.leader().is_some();
        if present.is_some_and(|status| status.is_good() && !is_stuck || is_electing(status)) {
            return Some(relay);
        }
        match (present, self.probe(self.others(relay, shunned, misses), wait).await) {
            (None, other) => other.map(|(_, voter)| voter),
            (Some(present), Some((other, voter)))
                if other.is_good() || other.rank() > present.rank() =>
            {
                Some(voter)
            }
            (Some(_), _) => None,
        }
    }

    /// The next few voters to try. Each server has a fixed order of its own, so one search reuses
    /// the connections of the last.
    fn others(&self, relay: ServerId, shunned: Option<ServerId>, misses: u32) -> Vec<ServerId> {
        let identity = self.context.identity;
        let leader = self.leader();
        let mut voters: Vec<_> =
            self.context.peers.voters().servers().filter(|&voter| voter != relay).collect();
        let start =
            identity.place().index() + (usize::from(identity.set().0) + misses as usize) * PROBES;
        let start = start % voters.len().max(1);
        voters.rotate_left(start);
        voters.truncate(PROBES);
        voters.retain(|&voter| ![leader, shunned].contains(&Some(voter)) || misses > 0);
        voters
    }

    /// The first of these voters to say that it would make a good relay, or else the best that
    /// answers.
    async fn probe(
        &self,
        voters: Vec<ServerId>,
        wait: Duration,
    ) -> Option<(RelayStatus, ServerId)> {
        let probe = async |voter| {
            let on = |lane| self.probe_on(voter, lane);
            // Requests use both lanes, and one lane's connection can fail while the other's works.
            let (reply, other) = tokio::join!(on(Lane::Order), on(Lane::Background));
            (voter, if matches!(other, Reply::Relay(_)) { reply } else { other })
        };
        let mut replies = voters.into_iter().map(probe).collect::<FuturesUnordered<_>>();
        let mut found = Vec::new();
        let gather = async {
            while let Some((voter, reply)) = replies.next().await {
                if let Reply::Relay(RelayReply::Probe(status)) = reply {
                    found.push((status, voter));
                    if status.is_good() {
                        break;
                    }
                }
            }
        };
        self.context.env.timeout(wait, gather).await;
        found.into_iter().max_by_key(|(status, _)| status.rank())
    }

    async fn probe_on(&self, voter: ServerId, lane: Lane) -> Reply {
        let stale = self.observed.lock().stale;
        let request = RelayRequest::Probe { followed: self.followed(), stale };
        self.context.peers.call(voter, lane, Request::Relay(request)).await
    }
}

fn lengthen(timeout: &mut Duration) {
    *timeout = MAX_TIMEOUT.min(*timeout * 2).max(*timeout);
}

fn usual_relay(context: &Context) -> ServerId {
    context.peers.voters().counterpart(context.identity.me)
}
