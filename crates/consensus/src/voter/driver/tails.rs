//! Turning the [pieces](shardwright_core::recovery::pieces) of other voters' tails, and the rests that
//! level 12 has in their place, back into whole tails.

use std::collections::BTreeMap;

use shardwright_core::model::ids::ServerId;
use shardwright_core::model::lineage::Lineage;
use shardwright_core::model::stored::Format;
use shardwright_core::recovery::choice::Choice;
use shardwright_core::recovery::pieces::Collector;
use shardwright_core::recovery::restart::{Action, Message};
use shardwright_core::recovery::tail::{LogEnd, Rest, Tail};
use shardwright_core::voting::raft::RaftView;

use super::{Driver, recovery};

/// A whole tail is of use whatever its asker has fetched meanwhile, so a smaller saving is not worth it.
const LEAST_SAVED_BYTES: usize = 128 << 10;

#[derive(Default)]
pub(super) struct Tails {
    pub(super) collector: Collector,
    /// The history that came with each holder's outline. This voter's own may move on meanwhile, so
    /// the whole tail is judged by it again.
    histories: BTreeMap<ServerId, Lineage>,
}

impl Driver {
    /// Takes a message about a restart, unless its sender has followed another history.
    pub(super) fn admit_recovery(&mut self, from: ServerId, message: Message, history: Lineage) {
        self.history.follow(&self.raft);
        let held = self.held();
        let allows = |choice: Choice| choice.allows(&message, held);
        if !self.history.admits(from, &history)
            || !self.history.choice_without(from, &history).is_none_or(allows)
        {
            return;
        }
        let now = self.shared.context.env.now();
        match message {
            Message::Outline(outline) if outline.end > held => {
                let own = self.fullest_tail();
                self.tails.collector.take_outline(from, outline, &own, now);
                self.tails.histories.insert(from, history);
            }
            Message::Pieces(number, pieces) => {
                self.tails.collector.take_pieces(from, number, &pieces, now)
            }
            Message::Rest(rest) => return self.receive_rest(from, &rest),
            message => return self.receive_recovery(from, message),
        }
        self.collect_pieces();
    }

    /// Asks a voter for its tail, unless the pieces of that are coming.
    pub(super) fn fetch_tail(&mut self, holder: ServerId, held: LogEnd) {
        if !self.tails.collector.collects_from(holder) {
            self.tails.collector.note_fetch(holder, self.shared.context.env.now());
            self.send_recovery(holder, Message::Fetch(held));
        }
    }

    /// Takes a tail that is whole, and asks for more pieces of the others.
    pub(super) fn collect_pieces(&mut self) {
        if let Some((holder, tail)) = self.tails.collector.take_tail() {
            tracing::debug!("has collected the pieces of a tail");
            let history = self.tails.histories.remove(&holder).expect("it came with the outline");
            self.admit_recovery(holder, Message::Tail(tail), history);
        }
        let (now, held) = (self.shared.context.env.now(), self.held());
        self.tails.collector.forget(held, self.raft.recovery_state().leader.is_some(), now);
        for (holder, request) in self.tails.collector.requests(now) {
            self.send_recovery(holder, request);
        }
    }

    /// At level 12, shortens the answer to a voter whose log or tail ends at `held`. Each leader adds an
    /// entry, and if it falls before it commits, every voter fetches the tail for the sake of that one.
    pub(super) fn shorten_tails(&self, actions: &mut [Action], held: LogEnd) {
        for action in actions {
            if let Action::SendOwnTail(to) | Action::Send(to, Message::Tail(_)) = *action
                && self.shared.context.peers.level() < Format::V13
                && let tail = self.fullest_tail()
                && let Some(rest) = tail.rest(held)
                && tail.bytes() - rest.bytes() >= LEAST_SAVED_BYTES
            {
                *action = Action::Send(to, Message::Rest(rest));
            }
        }
    }

    fn receive_rest(&mut self, from: ServerId, rest: &Rest) {
        let own = self.fullest_tail();
        match rest.joined_to(&own) {
            Some(tail) => self.receive_recovery(from, Message::Tail(tail)),
            None if rest.end() > own.end() => self.fetch_tail(from, own.end()),
            None => {}
        }
    }

    fn held(&self) -> LogEnd {
        self.recovery.held(self.raft.recovery_state())
    }

    fn fullest_tail(&self) -> Tail {
        let fetched = self.recovery.tail(self.raft.recovery_state()).cloned();
        fetched.unwrap_or_else(|| recovery::own_tail(&self.raft))
    }
}
