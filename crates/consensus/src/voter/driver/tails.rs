//! Handing over only that part of a large tail which the asker lacks.
//!
//! Each leader adds an entry. If it falls before it commits, every voter fetches the tail for the sake of
//! that entry, and whole copies would fill slow links and bring down the next leader too.

use shardwright_core::model::ids::ServerId;
use shardwright_core::recovery::restart::{Action, Message};
use shardwright_core::recovery::tail::{LogEnd, Rest, Tail};
use shardwright_core::voting::raft::RaftView;

use super::{Driver, recovery};

/// A whole tail is of use whatever its asker has fetched meanwhile, so a smaller saving is not worth it.
const LEAST_SAVED_BYTES: usize = 128 << 10;

impl Driver {
    /// Shortens the answer to a voter whose log or tail ends at `held`.
    pub(super) fn shorten_tails(&self, actions: &mut [Action], held: LogEnd) {
        for action in actions {
            if let Action::SendOwnTail(to) | Action::Send(to, Message::Tail(_)) = *action
                && let tail = self.fullest_tail()
                && let Some(rest) = tail.rest(held)
                && tail.bytes() - rest.bytes() >= LEAST_SAVED_BYTES
            {
                *action = Action::Send(to, Message::Rest(rest));
            }
        }
    }

    pub(super) fn receive_rest(&mut self, from: ServerId, rest: &Rest) {
        let own = self.fullest_tail();
        match rest.joined_to(&own) {
            Some(tail) => {
                tracing::debug!("was sent only the rest of a tail");
                self.receive_recovery(from, Message::Tail(tail));
            }
            None if rest.end() > own.end() => self.send_recovery(from, Message::Fetch(own.end())),
            None => {}
        }
    }

    fn fullest_tail(&self) -> Tail {
        let fetched = self.recovery.tail(self.raft.recovery_state()).cloned();
        fetched.unwrap_or_else(|| recovery::own_tail(&self.raft))
    }
}
