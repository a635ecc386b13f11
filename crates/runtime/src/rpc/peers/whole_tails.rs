//! Sending a large tail at level 12, which has no [pieces](shardwright_core::recovery::pieces).
//!
//! Each copy is one frame, so this holds back those that no asker needs by a deadline.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::lineage::Lineage;
use shardwright_core::model::quorum::Quorum;
use shardwright_core::recovery::restart::{FETCH_INTERVAL, Message};
use shardwright_core::recovery::timers::PROMISE;
use shardwright_env::{Lane, Moment};
use tokio::sync::oneshot;

use super::Peers;
use crate::rpc::message::{Body, Notice};
use crate::watch::Watch;

/// A tail larger than this is kept off the ordering lane. There it would delay the pings and answers
/// by which the other voters judge its sender to be healthy.
const LARGE_TAIL_BYTES: usize = 256 << 10;
/// A large tail waits for clear links for at most this time and two round trips.
const PROMPT: Duration = Duration::from_millis(100);
/// A voter that has asked nothing for this long is no longer taken to be electing a wide quorum.
const WIDE_ELECTION: Duration = Duration::from_secs(2);

pub(super) struct WholeTails {
    /// The links on which one is on its way.
    flying: Mutex<BTreeSet<(ServerId, Lane)>>,
    /// Held by one of the largest of those.
    turn: tokio::sync::Mutex<()>,
    /// The voters whose last question was for a wide quorum, and when that came.
    wide_askers: Watch<BTreeMap<ServerId, Moment>>,
}

impl WholeTails {
    pub(super) fn new() -> WholeTails {
        let (flying, turn) = Default::default();
        WholeTails { flying, turn, wide_askers: Watch::new(BTreeMap::new()) }
    }
}

impl Peers {
    /// Sends a tail, or the rest of one, that has so many `bytes`.
    pub(super) fn send_whole(
        self: &Arc<Self>,
        to: ServerId,
        tail: Message,
        history: Lineage,
        bytes: usize,
    ) {
        // Only the ordering lane has detours.
        let is_large = bytes > LARGE_TAIL_BYTES && self.detour(to).is_none();
        let lane = if is_large { Lane::Read } else { Lane::Order };
        let body = Body::Notice(Notice::Recovery(tail, history));
        self.env.spawn_urgent(Box::pin(self.clone().send_tail(to, lane, body)));
    }

    /// Notes whether a voter needs this one's tail by a deadline. If so, it asks again in every tick.
    pub(super) fn note_question(&self, from: ServerId, message: &Message) {
        match message {
            Message::Canvass(bid) if bid.quorum == Quorum::Wide => self
                .whole_tails
                .wide_askers
                .update(|askers| _ = askers.insert(from, self.env.now())),
            Message::Canvass(_) | Message::Inquire { .. } | Message::Recover(..) => {
                self.whole_tails.wide_askers.update(|askers| _ = askers.remove(&from))
            }
            _ => {}
        }
    }

    /// Whether a voter does without a large tail until its next request. A wide quorum is safe without
    /// this voter, and copies for all its members would fill their links and keep them from electing.
    /// Any other question ends the wait at once.
    async fn can_be_spared(&self, asker: ServerId) -> bool {
        let asked_at = self.whole_tails.wide_askers.peek(|askers| askers.get(&asker).copied());
        let asks_otherwise =
            self.whole_tails.wide_askers.wait(|it| (!it.contains_key(&asker)).then_some(()));
        asked_at.is_some_and(|at| self.env.since(at) < WIDE_ELECTION)
            && self.env.timeout(FETCH_INTERVAL * 3 / 2, asks_otherwise).await.is_none()
    }

    /// A voter asks every holder for a tail every second, since it cannot tell a lost one from a slow
    /// one. All those copies would fill a slow link for good. So a request is ignored while the last
    /// copy is on its way. No other may be, if its asker would go on without the tail at a deadline.
    async fn send_tail(self: Arc<Self>, to: ServerId, lane: Lane, tail: Body) {
        if !self.whole_tails.flying.lock().insert((to, lane)) {
            return;
        }
        let turn = async {
            let turn = self.whole_tails.turn.lock().await;
            self.flush(to, lane).await;
            turn
        };
        let turn = match lane {
            Lane::Order => None,
            _ => self.env.timeout(PROMPT + 2 * self.least_round_trip(), turn).await,
        };
        if lane != Lane::Order && turn.is_none() {
            self.whole_tails.flying.lock().remove(&(to, lane));
            if self.can_be_spared(to).await || !self.whole_tails.flying.lock().insert((to, lane)) {
                return;
            }
        }
        // The link queue drops this when it is done with the tail.
        let (queued, dequeued) = oneshot::channel::<()>();
        self.send_ranked(to, lane, None, tail, move || drop(queued));
        let _ = dequeued.await;
        self.env.timeout(PROMISE, self.flush(to, lane)).await;
        self.whole_tails.flying.lock().remove(&(to, lane));
    }
}
