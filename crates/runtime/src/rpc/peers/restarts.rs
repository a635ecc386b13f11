//! Carrying the messages by which voters [recover](restart), also for one that is still loading.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::lineage::Lineage;
use shardwright_core::model::quorum::Quorum;
use shardwright_core::recovery::restart::{self, FETCH_INTERVAL, Message};
use shardwright_core::recovery::tail::Tail;
use shardwright_core::recovery::timers::PROMISE;
use shardwright_env::Lane;
use tokio::sync::oneshot;

use super::Peers;
use crate::rpc::message::{Body, Notice, Reply, Request};

/// A log tail larger than this is kept off the ordering lane. There it would delay the pings and
/// answers by which the other voters judge its sender to be healthy.
const LARGE_TAIL_BYTES: usize = 256 << 10;

/// A tail smaller than this is simply sent.
const SMALL_TAIL_BYTES: usize = 32 << 10;
/// A large tail waits for clear links for at most this time and two round trips.
const PROMPT: Duration = Duration::from_millis(100);
/// A voter that has asked nothing for this long is no longer taken to be electing a wide quorum.
const WIDE_ELECTION: Duration = Duration::from_secs(2);

impl Peers {
    /// Sends a message about a restart, with as much of this voter's history as the receiver needs.
    pub fn send_recovery(self: &Arc<Self>, to: ServerId, message: Message, history: Lineage) {
        let bytes = match &message {
            Message::Tail(tail) => tail.bytes(),
            Message::Rest(rest) => rest.bytes(),
            _ => 0,
        };
        // Only the ordering lane has detours.
        let is_large = bytes > LARGE_TAIL_BYTES && self.detour(to).is_none();
        let lane = if is_large { Lane::Read } else { Lane::Order };
        let body = Body::Notice(Notice::Recovery(message, history));
        if bytes < SMALL_TAIL_BYTES {
            self.send(to, lane, body);
        } else {
            self.env.spawn_urgent(Box::pin(self.clone().send_tail(to, lane, body)));
        }
    }

    /// Notes whether a voter needs this one's tail by a deadline. If so, it asks again in every tick.
    pub(super) fn note_question(&self, from: ServerId, message: &Message) {
        match message {
            Message::Canvass(bid) if bid.quorum == Quorum::Wide => {
                self.wide_askers.update(|askers| _ = askers.insert(from, self.env.now()))
            }
            Message::Canvass(_) | Message::Inquire { .. } | Message::Recover(..) => {
                self.wide_askers.update(|askers| _ = askers.remove(&from))
            }
            _ => {}
        }
    }

    /// Whether a voter does without a large tail until its next request. A wide quorum is safe without
    /// this voter, and copies for all its members would fill their links and keep them from electing.
    /// Any other question ends the wait at once.
    async fn can_be_spared(&self, asker: ServerId) -> bool {
        let asked_at = self.wide_askers.peek(|askers| askers.get(&asker).copied());
        let asks_otherwise = self.wide_askers.wait(|it| (!it.contains_key(&asker)).then_some(()));
        asked_at.is_some_and(|at| self.env.since(at) < WIDE_ELECTION)
            && self.env.timeout(FETCH_INTERVAL * 3 / 2, asks_otherwise).await.is_none()
    }

    /// A voter asks every holder for a tail every second, since it cannot tell a lost one from a slow
    /// one. All those copies would fill a slow link for good. So a request is ignored while the last
    /// copy is on its way. No other may be, if its asker would go on without the tail at a deadline.
    async fn send_tail(self: Arc<Self>, to: ServerId, lane: Lane, tail: Body) {
        if !self.flying_tails.lock().insert((to, lane)) {
            return;
        }
        let turn = async {
            let turn = self.tail_turn.lock().await;
            self.flush(to, lane).await;
            turn
        };
        let turn = match lane {
            Lane::Order => None,
            _ => self.env.timeout(PROMPT + 2 * self.least_round_trip(), turn).await,
        };
        if lane != Lane::Order && turn.is_none() {
            self.flying_tails.lock().remove(&(to, lane));
            if self.can_be_spared(to).await || !self.flying_tails.lock().insert((to, lane)) {
                return;
            }
        }
        // The link queue drops this when it is done with the tail.
        let (queued, dequeued) = oneshot::channel::<()>();
        self.send_ranked(to, lane, None, tail, move || drop(queued));
        let _ = dequeued.await;
        self.env.timeout(PROMISE, self.flush(to, lane)).await;
        self.flying_tails.lock().remove(&(to, lane));
    }

    /// Waits until all that has been handed to a connection has arrived, or may be lost. Says
    /// whether it has arrived.
    pub async fn flush(self: &Arc<Self>, to: ServerId, lane: Lane) -> bool {
        let mut echoes = FuturesUnordered::new();
        loop {
            echoes.push(self.call(to, lane, Request::Echo));
            if let Some(reply) = self.env.timeout(self.ping_interval, echoes.next()).await {
                return !matches!(reply, Some(Reply::Refused));
            }
        }
    }

    /// Hands this tail to the voters that ask, until [`Peers::serve`] is called. Opening the shares
    /// may take an hour, and the others would not wait for that.
    pub fn offer_tail(&self, tail: Tail, history: Lineage) {
        *self.loaded_tail.lock() = Some((tail, history));
    }

    pub(super) fn hand_over(self: &Arc<Self>, to: ServerId, asked: &Message) {
        let Some((replies, history)) = (self.loaded_tail.lock().as_ref())
            .map(|(tail, history)| (restart::hand_over(tail, asked), history.clone()))
        else {
            return;
        };
        replies.into_iter().for_each(|reply| self.send_recovery(to, reply, history.clone()));
    }
}
