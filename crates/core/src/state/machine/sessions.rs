//! Opening and closing sessions.
//!
//! A gateway's *resident* session is in its own set, whose servers hear it and so can fence it when
//! it falls silent. The servers of other sets do not ping it, so its *guest* sessions there end
//! with the resident one.

use std::sync::Arc;

use super::Machine;
use crate::flaws::Flaw;
use crate::model::ids::{ServerId, SessionId, SetId};
use crate::model::session::Session;

impl Machine {
    pub(super) fn open_session(&mut self, set: SetId, server: ServerId, nonce: u64, seen: u64) {
        let sets = &self.meta.sets;
        let own = self.meta.numbering.set_of(server);
        let is_resident = || sets.get(&own).is_some_and(|own| own.session_of(server).is_some());
        let Some(state) = sets.get(&set).filter(|_| set == own || is_resident()) else { return };
        match state.session_of(server) {
            Some((id, open)) if id.0 > seen || open.nonce == nonce => return,
            Some((id, _)) => self.close_session(set, id),
            None => {}
        }
        let id = SessionId(self.meta.applied);
        let session = Session::new(server, nonce);
        self.set(set).expect("it was there above").sessions.insert(id, Arc::new(session));
    }

    pub(super) fn close_session(&mut self, set: SetId, id: SessionId) {
        let Some(closed) = self.end_session(set, id) else { return };
        if self.meta.numbering.set_of(closed.server) == set && !Flaw::KeepIdleGuests.is_planted() {
            self.close_guest_sessions(closed.server);
        }
    }

    pub(super) fn close_guest_sessions(&mut self, server: ServerId) {
        let sets = self.meta.sets.iter();
        let open = sets.filter_map(|(&id, set)| Some((id, set.session_of(server)?.0)));
        for (set, id) in Vec::from_iter(open) {
            self.end_session(set, id);
        }
    }

    fn end_session(&mut self, set: SetId, id: SessionId) -> Option<Arc<Session>> {
        let closed = self.set(set)?.sessions.remove(&id)?;
        self.remember_closed(set, id, &closed);
        Some(closed)
    }

    pub(super) fn session(&mut self, set: SetId, id: SessionId) -> Option<&mut Session> {
        self.set(set)?.sessions.get_mut(&id).map(Arc::make_mut)
    }
}
