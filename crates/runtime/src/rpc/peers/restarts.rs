//! Carrying the messages by which voters [recover](restart), also for one that is still loading.

use shardwright_core::model::ids::ServerId;
use shardwright_core::model::lineage::Lineage;
use shardwright_core::recovery::restart::{self, Message};
use shardwright_core::recovery::tail::Tail;
use shardwright_env::Lane;

use super::Peers;
use crate::rpc::message::Notice;

/// A log tail larger than this is kept off the ordering lane. There it would delay the pings and
/// answers by which the other voters judge its sender to be healthy.
const LARGE_TAIL_BYTES: usize = 256 << 10;

impl Peers {
    /// Sends a message about a restart, with as much of this voter's history as the receiver needs.
    pub fn send_recovery(&self, to: ServerId, message: Message, history: Lineage) {
        let is_large = matches!(&message, Message::Tail(tail) if tail.bytes() > LARGE_TAIL_BYTES);
        // Only the ordering lane has detours.
        let lane = if is_large && self.detour(to).is_none() { Lane::Read } else { Lane::Order };
        self.notify_on(lane, to, Notice::Recovery(message, history));
    }

    /// Hands this tail to the voters that ask, until [`Peers::serve`] is called. Opening the shares
    /// may take an hour, and the others would not wait for that.
    pub fn offer_tail(&self, tail: Tail, history: Lineage) {
        *self.loaded_tail.lock() = Some((tail, history));
    }

    pub(super) fn hand_over(&self, to: ServerId, asked: &Message) {
        let Some((replies, history)) = (self.loaded_tail.lock().as_ref())
            .map(|(tail, history)| (restart::hand_over(tail, asked), history.clone()))
        else {
            return;
        };
        replies.into_iter().for_each(|reply| self.send_recovery(to, reply, history.clone()));
    }
}
