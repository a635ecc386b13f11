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

use super::Peers;
use crate::rpc::message::{Notice, Reply, Request};

/// The last tail that has been outlined to a voter. It is kept, since a leader's own moves on.
pub(super) struct Outlined {
    cut: Arc<Cut>,
    history: Lineage,
    asked_at: Moment,
}

impl Peers {
    /// Sends a message about a restart, with as much of this voter's history as the receiver needs.
    pub fn send_recovery(self: &Arc<Self>, to: ServerId, message: Message, history: Lineage) {
        let bytes = match &message {
            Message::Tail(tail) => tail.bytes(),
            Message::Rest(rest) => rest.bytes(),
            _ => 0,
        };
        let message = match &message {
            _ if bytes <= WHOLE_BYTES => message,
            Message::Tail(tail) if self.level() >= Format::V13 => self.outline(to, tail, &history),
            _ => return self.send_whole(to, message, history, bytes),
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
