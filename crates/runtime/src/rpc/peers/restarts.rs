//! Carrying the messages by which voters [recover](restart), also for one that is still loading.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::lineage::Lineage;
use shardwright_core::model::stored::Format;
use shardwright_core::recovery::pieces::{Cut, Name, WHOLE_BYTES};
use shardwright_core::recovery::restart::{self, Message};
use shardwright_core::recovery::tail::Tail;
use shardwright_core::recovery::timers::PROMISE;
use shardwright_env::{Lane, Moment};
use tokio::sync::oneshot;

use super::Peers;
use crate::rpc::message::{Body, Notice, Reply, Request};

/// A whole tail larger than this is kept off the ordering lane. There it would delay the pings and
/// answers by which the other voters judge its sender to be healthy.
const LARGE_TAIL_BYTES: usize = 256 << 10;

/// The last tail that has been outlined to a voter. It is kept, since a leader's own moves on.
pub(super) struct Outlined {
    cut: Arc<Cut>,
    history: Lineage,
    asked_at: Moment,
}

impl Peers {
    /// Sends a message about a restart, with as much of this voter's history as the receiver needs.
    pub fn send_recovery(self: &Arc<Self>, to: ServerId, message: Message, history: Lineage) {
        let message = match &message {
            Message::Tail(tail) if tail.bytes() <= WHOLE_BYTES => message,
            Message::Tail(tail) if self.level() >= Format::V13 => self.outline(to, tail, &history),
            Message::Tail(tail) => {
                // Only the ordering lane has detours.
                let is_large = tail.bytes() > LARGE_TAIL_BYTES && self.detour(to).is_none();
                let lane = if is_large { Lane::Read } else { Lane::Order };
                let body = Body::Notice(Notice::Recovery(message, history));
                return self.env.spawn_urgent(Box::pin(self.clone().send_whole(to, lane, body)));
            }
            _ => message,
        };
        self.notify(to, Notice::Recovery(message, history));
    }

    fn outline(&self, to: ServerId, tail: &Tail, history: &Lineage) -> Message {
        let mut outlined = self.outlined.lock();
        let same = outlined.values().find(|it| it.cut.is_of(tail));
        let cut = same.map_or_else(|| Arc::new(Cut::new(tail)), |it| it.cut.clone());
        let outline = Message::Outline(cut.outline());
        outlined.insert(to, Outlined { cut, history: history.clone(), asked_at: self.env.now() });
        outline
    }

    pub(super) fn send_pieces(&self, to: ServerId, number: u64, names: &[Name]) {
        let found = self.outlined.lock().get_mut(&to).map(|outlined| {
            outlined.asked_at = self.env.now();
            (outlined.cut.pieces(names), outlined.history.clone())
        });
        let (pieces, history) = found.unwrap_or_default();
        self.notify(to, Notice::Recovery(Message::Pieces(number, pieces), history));
    }

    pub(super) fn forget_old_outlines(&self) {
        self.outlined.lock().retain(|_, outlined| self.env.since(outlined.asked_at) < PROMISE);
    }

    /// At level 12 there are no pieces. A voter asks for a tail every second, since it cannot tell a
    /// lost one from a slow one, so its request is ignored while the last copy is on its way.
    async fn send_whole(self: Arc<Self>, to: ServerId, lane: Lane, tail: Body) {
        if !self.flying_tails.lock().insert((to, lane)) {
            return;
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
