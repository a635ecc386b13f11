//! Having a relay that answers.
//!
//! A subscriber's *usual* relay is the voter at its own place, which spreads them evenly. When that
//! one fails, leads or falls behind, a few others are probed at once and the first good one is taken.
//! Whatever was under way is then sent again. That is costly, and no cure for a cluster that is slow
//! or has no leader, so a relay that is doubted is first given the chance to clear itself.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use shardwright_core::model::ids::{ServerId, SetId};
use shardwright_core::model::record::Record;
use shardwright_core::policy::room::Room;
use shardwright_env::{Lane, Moment};
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{
    Notice, RelayReply, RelayRequest, RelayStatus, Reply, Request, StaleRows,
};
use shardwright_runtime::watch::Watch;
use tokio::sync::Notify;

/// The least time that a quick errand may take before it is sent again.
const LEAST_PATIENCE: Duration = Duration::from_millis(500);
const LONGEST_PATIENCE: Duration = Duration::from_secs(4);
/// The least time that lookups wait for the relay before another voter is asked too.
const LEAST_HEDGE: Duration = Duration::from_millis(50);
const REFUSAL_WAIT: Duration = Duration::from_millis(50);
const PROBES: usize = 4;
const PROBE_WAIT: Duration = Duration::from_millis(200);
/// The least time between two searches.
const SEARCH_REST: Duration = Duration::from_millis(100);
/// A relay may know no leader for this long, as in any election.
const ELECTION: Duration = Duration::from_millis(1000);
/// A relay that passes the probe is left all the same if it has got nothing done for this long.
const STUCK: Duration = Duration::from_millis(1500);
/// How often to see whether the usual relay is back.
const RETURN_INTERVAL: Duration = Duration::from_secs(10);
/// A relay may keep up only as long as it has no subscribers. So the interval doubles, up to this,
/// each time that the usual relay has to be left soon after a return.
const LONGEST_RETURN_INTERVAL: Duration = Duration::from_secs(160);

pub(super) struct Uplink {
    context: Arc<Context>,
    relay: Watch<ServerId>,
    known: Mutex<Known>,
    doubt: Notify,
}

#[derive(Clone, Copy, Default)]
struct Known {
    /// The relay that something has gone wrong with.
    doubted: Option<ServerId>,
    /// The last leader that a relay has named, and when.
    leader: Option<(ServerId, Moment)>,
    /// When the first errand that needs a leader was sent, of those since one was last done.
    waiting_since: Option<Moment>,
    /// A moving average of the time that those take.
    usual_wait: Duration,
    /// The Raft index that this server has followed up to.
    applied: u64,
    /// The part of its pack table that is older than that.
    stale: Option<StaleRows>,
    /// The voters' room, as a relay last gave it.
    room: Room,
}

impl Uplink {
    pub(super) fn start(context: &Arc<Context>) -> Arc<Uplink> {
        let uplink = Arc::new(Uplink {
            context: context.clone(),
            relay: Watch::new(usual_relay(context)),
            known: Mutex::default(),
            doubt: Notify::new(),
        });
        context.env.spawn(uplink.clone().keep());
        uplink
    }

    /// How long to wait for a quick errand at first. It follows the usual wait, or a busy cluster
    /// would answer slowness with more load.
    pub(super) fn patience(&self) -> Duration {
        (self.known.lock().usual_wait * 4).clamp(LEAST_PATIENCE, LONGEST_PATIENCE)
    }

    pub(super) fn usual_wait(&self) -> Duration {
        self.known.lock().usual_wait
    }

    /// Sends an errand to one relay after another, until one has done it.
    pub(super) async fn send(
        &self,
        lane: Lane,
        request: RelayRequest,
        mut patience: Duration,
    ) -> RelayReply {
        loop {
            if let Some(relayed) = self.try_once(lane, request.clone(), &mut patience).await {
                return relayed;
            }
        }
    }

    /// Sends an errand to the present relay. If the answer is late, `patience` grows.
    pub(super) async fn try_once(
        &self,
        lane: Lane,
        request: RelayRequest,
        patience: &mut Duration,
    ) -> Option<RelayReply> {
        let (env, relay, sent_at) = (&self.context.env, self.relay.get(), self.context.env.now());
        let mut needs_leader = lane == Lane::Order;
        if let RelayRequest::Follow(follow) = &request {
            let mut known = self.known.lock();
            known.applied = follow.since.max(follow.followed.last_index());
            known.stale = follow.stale;
            needs_leader = follow.is_urgent;
        }
        if needs_leader {
            self.known.lock().waiting_since.get_or_insert(sent_at);
        }
        let attempt = async {
            let reply = self.context.peers.call(relay, lane, Request::Relay(request));
            let reply = env.timeout(*patience, reply).await;
            if let Some(Reply::Relay(relayed)) = reply {
                self.known.lock().waiting_since.take_if(|_| needs_leader);
                self.note(relay, lane, &relayed, env.since(sent_at).min(*patience));
                return Some(relayed);
            }
            self.doubt(relay);
            match reply {
                Some(_) => env.sleep(REFUSAL_WAIT).await,
                None => *patience = LONGEST_PATIENCE.min(*patience * 2).max(*patience),
            }
            None
        };
        tokio::select! {
            biased;
            relayed = attempt => relayed,
            () = self.left(relay) => None,
        }
    }

    /// Waits until an errand is late, and then sends it to a second voter. A relay whose machine is
    /// starved for a moment is not worth leaving, but all its subscribers' reads would wait for it.
    pub(super) async fn hedge(&self, request: impl FnOnce() -> RelayRequest) -> Option<RelayReply> {
        let late = LEAST_HEDGE.max(self.known.lock().usual_wait * 4);
        self.context.env.sleep(late).await;
        let voter = *self.others(self.relay.get(), 0).first()?;
        tracing::debug!("a relay is late, so a second voter is asked too");
        match self.context.peers.call(voter, Lane::Order, Request::Relay(request())).await {
            Reply::Relay(relayed) => Some(relayed),
            _ => None,
        }
    }

    pub(super) fn propose_once(&self, record: Record) {
        self.context.peers.notify(self.relay.get(), Notice::ProposeOnce(record));
    }

    pub(super) fn relay(&self) -> ServerId {
        self.relay.get()
    }

    /// Returns once this voter is not the relay.
    pub(super) async fn left(&self, relay: ServerId) {
        self.relay.wait(|&now| (now != relay).then_some(())).await;
    }

    pub(super) fn leader(&self) -> Option<ServerId> {
        let (leader, at) = self.known.lock().leader?;
        (self.context.env.since(at) < ELECTION.max(self.patience() * 2)).then_some(leader)
    }

    pub(super) fn room(&self) -> Room {
        self.known.lock().room
    }

    fn note(&self, relay: ServerId, lane: Lane, relayed: &RelayReply, waited: Duration) {
        let (now, mut known) = (self.context.env.now(), self.known.lock());
        if let RelayReply::Follow(RelayStatus { leader, is_busy, room }, _) = *relayed {
            known.room = room;
            known.leader = leader.map(|leader| (leader, now)).or(known.leader);
            drop(known);
            // An errand's caller may give up before its patience ends, and so raise no doubt.
            if is_busy || self.leader().is_none() || self.is_stuck() {
                self.doubt(relay);
            }
        } else if lane == Lane::Order {
            known.usual_wait = (known.usual_wait * 7 + waited) / 8;
        }
    }

    fn is_stuck(&self) -> bool {
        let (limit, waiting_since) = (STUCK.max(self.patience()), self.known.lock().waiting_since);
        waiting_since.is_some_and(|at| self.context.env.since(at) >= limit)
    }

    fn doubt(&self, relay: ServerId) {
        self.known.lock().doubted = Some(relay);
        self.doubt.notify_one();
    }

    async fn keep(self: Arc<Self>) {
        let (env, usual) = (&self.context.env, usual_relay(&self.context));
        // Searches that have found nothing, since one last did.
        let mut misses = 0;
        let (mut interval, mut returned_at) = (RETURN_INTERVAL, None);
        loop {
            let is_idle = env.timeout(interval, self.doubt.notified()).await.is_none();
            let relay = self.relay.get();
            let found = if self.known.lock().doubted.take() == Some(relay) {
                let found = self.search(relay, misses).await;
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
                    self.known.lock().waiting_since = None;
                    self.context.counters.relay_changes.inc();
                    self.relay.set(found);
                }
                None if !is_idle => self.doubt(relay),
                _ => {}
            }
            env.sleep(SEARCH_REST * (1 + misses / 4).min(10)).await;
        }
    }

    /// The voter to use from now on, which may be the present one; unless it is worth looking further.
    async fn search(&self, relay: ServerId, misses: u32) -> Option<ServerId> {
        // Over a slow link every answer would otherwise come too late.
        let wait = LONGEST_PATIENCE.min(PROBE_WAIT * (1 + misses / 4));
        let present = self.probe(vec![relay], wait).await.map(|(status, _)| status);
        let is_stuck = self.is_stuck();
        let is_electing = |status: RelayStatus| status.leader.is_none() && self.leader().is_some();
        if present.is_some_and(|status| status.is_good() && !is_stuck || is_electing(status)) {
            return Some(relay);
        }
        match (present, self.probe(self.others(relay, misses), wait).await) {
            (None, other) => other.map(|(_, voter)| voter),
            (Some(present), Some((other, voter)))
                if other.is_good() || other.rank() > present.rank() =>
            {
                Some(voter)
            }
            (Some(_), _) => None,
        }
    }

    /// The next few voters to try. Each server has its own order, and keeps to it, so that the
    /// connections of one search serve the next.
    fn others(&self, relay: ServerId, misses: u32) -> Vec<ServerId> {
        let (identity, leader) = (self.context.identity, self.leader());
        let mut voters: Vec<_> =
            SetId::FIRST.servers(identity.shape).filter(|&voter| voter != relay).collect();
        let start = identity.me.place(identity.shape).index()
            + (usize::from(identity.set().0) + misses as usize) * PROBES;
        let start = start % voters.len().max(1);
        voters.rotate_left(start);
        voters.truncate(PROBES);
        voters.retain(|&voter| Some(voter) != leader || misses > 0);
        voters
    }

    /// The first of these voters to say that it would make a good relay, or else the best that answers.
    async fn probe(
        &self,
        voters: Vec<ServerId>,
        wait: Duration,
    ) -> Option<(RelayStatus, ServerId)> {
        let probe = async |voter| {
            let Known { applied: since, stale, .. } = *self.known.lock();
            let request = || Request::Relay(RelayRequest::Probe { since, stale });
            let on = |lane| self.context.peers.call(voter, lane, request());
            // Errands use both lanes, and the connection of one can fail while the other works.
            let (reply, _) = tokio::join!(on(Lane::Order), on(Lane::Background));
            (voter, reply)
        };
        let (mut replies, mut found) =
            (voters.into_iter().map(probe).collect::<FuturesUnordered<_>>(), Vec::new());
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
}

fn usual_relay(context: &Context) -> ServerId {
    let shape = context.identity.shape;
    SetId::FIRST.server(shape, context.identity.me.place(shape))
}
