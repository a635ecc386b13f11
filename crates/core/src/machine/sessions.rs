//! Opening and closing sessions.
//!
//! A gateway's *resident* session is in its own set, whose servers hear it and so can fence it when it
//! falls silent. Nobody watches its *guest* sessions in other sets, so those end with the resident one.

use std::sync::Arc;

use shardwright_api::{Position, Refusal};

use super::Machine;
use crate::flaws::Flaw;
use crate::ids::{ServerId, SessionId, SetId};
use crate::record::Origin;
use crate::session::{Outcome, Session};

/// What is known of a forwarded write when a copy of it is about to be applied.
pub(super) enum Forwarded {
    /// This is the first copy, from this gateway.
    New(ServerId),
    /// This copy does nothing, and has this result.
    Repeated(Result<Position, Refusal>),
}

impl Machine {
    /// A copy that comes after its gateway has given up on it, or has been fenced, is refused as
    /// [`Refusal::Gone`]. Whether an earlier copy took effect is then not known any more.
    pub(super) fn recall_forwarded(&mut self, origin: Origin) -> Forwarded {
        let Some(session) = self.session(origin.set, origin.id.session) else {
            return Forwarded::Repeated(Err(Refusal::Gone));
        };
        session.release(&origin.release());
        if !session.is_decided(origin.id.sequence) || Flaw::ApplyForwardedTwice.is_planted() {
            return Forwarded::New(session.server);
        }
        Forwarded::Repeated(match session.outcome(origin.id.sequence) {
            Some(Outcome::Applied(results)) if let [result] = &results[..] => *result,
            _ => Err(Refusal::Gone),
        })
    }

    pub(super) fn remember_forwarded(
        &mut self,
        origin: Origin,
        result: &Result<Position, Refusal>,
    ) {
        let session = self.session(origin.set, origin.id.session);
        if let Some(session) = session.filter(|session| !session.is_decided(origin.id.sequence)) {
            session.decide(origin.id.sequence, Outcome::Applied(Arc::new([*result])));
        }
    }

    pub(super) fn open_session(&mut self, set: SetId, server: ServerId, nonce: u64, seen: u64) {
        let (sets, own) = (&self.head.sets, server.set(self.head.shape));
        let is_resident = || sets.get(&own).is_some_and(|own| own.session_of(server).is_some());
        let Some(state) = sets.get(&set).filter(|_| set == own || is_resident()) else { return };
        match state.session_of(server) {
            Some((id, open)) if id.0 > seen || open.nonce == nonce => return,
            Some((id, _)) => self.close_session(set, id),
            None => {}
        }
        let (id, session) = (SessionId(self.head.applied), Session::new(server, nonce));
        self.set(set).expect("it was there above").sessions.insert(id, Arc::new(session));
    }

    pub(super) fn close_session(&mut self, set: SetId, id: SessionId) {
        let Some(closed) = self.set(set).and_then(|set| set.sessions.remove(&id)) else { return };
        if closed.server.set(self.head.shape) == set && !Flaw::KeepIdleGuests.is_planted() {
            self.close_guest_sessions(closed.server);
        }
    }

    pub(super) fn close_guest_sessions(&mut self, server: ServerId) {
        for set in self.head.sets.values_mut() {
            if let Some((id, _)) = set.session_of(server) {
                Arc::make_mut(set).sessions.remove(&id);
            }
        }
    }

    pub(super) fn session(&mut self, set: SetId, id: SessionId) -> Option<&mut Session> {
        self.set(set)?.sessions.get_mut(&id).map(Arc::make_mut)
    }
}
