//! Having a relay that answers.
//!
//! A subscriber's *usual* relay is the voter at its own place, which spreads them evenly. When that
//! one fails, or leads, a few others are probed at once and the first good one is taken. Whatever
//! was under way is then simply sent again.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use shardwright_core::ids::{ServerId, SetId};
use shardwright_core::record::Record;
use shardwright_host::{Lane, Moment};
use tokio::sync::Notify;

use crate::context::Context;
use crate::message::{Notice, Reply, Request};
use crate::relay::{Errand, Relayed, Standing};
use crate::watch::Watch;

/// How long a quick errand may take before it is sent again, and the relay is doubted.
pub(super) const PATIENCE: Duration = Duration::from_millis(500);
/// That doubles up to this, since over a slow link every answer would otherwise come too late.
const LONGEST_PATIENCE: Duration = Duration::from_secs(4);
const REFUSAL_WAIT: Duration = Duration::from_millis(50);
const PROBES: usize = 4;
const PROBE_WAIT: Duration = Duration::from_millis(250);
/// The least time between two searches, so that trouble everywhere does not set off a stampede.
const SEARCH_REST: Duration = Duration::from_millis(100);
/// How often to see whether the usual relay is back.
const RETURN_INTERVAL: Duration = Duration::from_secs(10);
/// What a relay said of the leader is believed for this long.
const STANDING_LIFE: Duration = Duration::from_secs(2);

pub(super) struct Uplink {
    context: Arc<Context>,
    relay: Watch<ServerId>,
    /// The relay that something has gone wrong with.
    doubted: Mutex<Option<ServerId>>,
    doubt: Notify,
    standing: Mutex<(Standing, Moment)>,
}

impl Uplink {
    pub(super) fn start(context: &Arc<Context>) -> Arc<Uplink> {
        let uplink = Arc::new(Uplink {
            context: context.clone(),
            relay: Watch::new(usual_relay(context)),
            doubted: Mutex::default(),
            doubt: Notify::new(),
            standing: Mutex::default(),
        });
        context.host.spawn(uplink.clone().keep());
        uplink
    }

    /// Sends an errand to one relay after another, until `take` makes something of an answer.
    pub(super) async fn send<T>(
        &self,
        lane: Lane,
        errand: Errand,
        mut patience: Duration,
        take: impl Fn(Relayed) -> Option<T>,
    ) -> T {
        loop {
            if let Some(taken) =
                self.try_once(lane, errand.clone(), &mut patience).await.and_then(&take)
            {
                return taken;
            }
        }
    }

    /// Sends an errand to the present relay. If the answer is late, `patience` grows.
    pub(super) async fn try_once(
        &self,
        lane: Lane,
        errand: Errand,
        patience: &mut Duration,
    ) -> Option<Relayed> {
        let (host, relay) = (&self.context.host, self.relay.get());
        let attempt = async {
            let reply = self.context.peers.call(relay, lane, Request::Relay(errand));
            match host.timeout(*patience, reply).await {
                Some(Reply::Relay(relayed)) => {
                    if let Relayed::Follow(standing, _) = relayed {
                        self.note(relay, standing);
                    }
                    return Some(relayed);
                }
                Some(_) => {
                    self.doubt(relay);
                    host.sleep(REFUSAL_WAIT).await;
                }
                None => {
                    self.doubt(relay);
                    *patience = LONGEST_PATIENCE.min(*patience * 2).max(*patience);
                }
            }
            None
        };
        tokio::select! {
            biased;
            relayed = attempt => relayed,
            () = self.relay.wait(|&now| (now != relay).then_some(())) => None,
        }
    }

    pub(super) fn suggest(&self, record: Record) {
        self.context.peers.notify(self.relay.get(), Notice::Suggest(record));
    }

    pub(super) fn leader(&self) -> Option<ServerId> {
        let (standing, at) = *self.standing.lock();
        standing.leader.filter(|_| self.context.host.since(at) < STANDING_LIFE)
    }

    fn note(&self, relay: ServerId, standing: Standing) {
        *self.standing.lock() = (standing, self.context.host.now());
        if standing.leader.is_none() || standing.is_busy {
            self.doubt(relay);
        }
    }

    fn doubt(&self, relay: ServerId) {
        *self.doubted.lock() = Some(relay);
        self.doubt.notify_one();
    }

    async fn keep(self: Arc<Self>) {
        let (host, usual) = (&self.context.host, usual_relay(&self.context));
        let mut wait = PROBE_WAIT;
        loop {
            let is_idle = host.timeout(RETURN_INTERVAL, self.doubt.notified()).await.is_none();
            let relay = self.relay.get();
            let found = if self.doubted.lock().take() == Some(relay) {
                // A busy voter, or one that knows no leader, is still better than a silent one.
                let is_silent = host.since(self.standing.lock().1) >= STANDING_LIFE;

                wait = if is_silent { LONGEST_PATIENCE.min(wait * 2) } else { PROBE_WAIT };

                self.probe(self.others(relay), wait, is_silent).await
            } else if is_idle && relay != usual {
                self.probe(vec![usual], PROBE_WAIT, false).await
            } else {
                continue;
            };
            if let Some(found) = found {
                tracing::debug!(relay = %found, "turned to another relay");
                self.relay.set(found);
            }
            host.sleep(SEARCH_REST).await;
        }
    }

    /// A few voters at random.
    fn others(&self, relay: ServerId) -> Vec<ServerId> {
        let voters = SetId::FIRST.servers(self.context.seat.shape);
        let mut others: Vec<_> = voters.filter(|&voter| voter != relay).collect();
        others.sort_by_cached_key(|_| self.context.host.random());
        others.truncate(PROBES);
        others
    }

    /// The first of these voters to say that it would make a good relay; or, if `any` will do and
    /// none does, the best that answered.
    async fn probe(&self, voters: Vec<ServerId>, wait: Duration, any: bool) -> Option<ServerId> {
        let probe = async |voter| {
            (
                voter,
                self.context.peers.call(voter, Lane::Order, Request::Relay(Errand::Probe)).await,
            )
        };
        let (mut replies, mut best) =
            (voters.into_iter().map(probe).collect::<FuturesUnordered<_>>(), None);
        let good = async {
            while let Some((voter, reply)) = replies.next().await {
                let Reply::Relay(Relayed::Probe(Standing { leader, is_busy })) = reply else {
                    continue;
                };
                if leader.is_some() && !is_busy {
                    return Some(voter);
                }
                best = best.max(Some((leader.is_some(), voter)));
            }
            None
        };
        let good = self.context.host.timeout(wait, good).await.flatten();
        let is_lost = self.leader().is_none();
        good.or(best
            .filter(|&(has_leader, _)| any || has_leader && is_lost)
            .map(|(_, voter)| voter))
    }
}

fn usual_relay(context: &Context) -> ServerId {
    let shape = context.seat.shape;
    SetId::FIRST.server(shape, context.seat.me.place(shape))
}
