//! Administrators' requests. Each is checked against the keyring as it is at the request's place in
//! the order, because a client can delay its request for as long as it likes after a server has
//! authorised it.

use shardwright_api::{Author, Change, Command};

use super::Machine;
use super::writes::{Incoming, Verdict};
use crate::audit::{self, Event};
use crate::index::Result;

impl Machine {
    /// The administrative changes that have taken effect since this was last called.
    pub fn take_audit_events(&mut self) -> Vec<Event> {
        std::mem::take(&mut self.audit_events)
    }

    pub(super) fn administer(
        &mut self,
        author: Author,
        command: Command,
        incoming: &mut Incoming,
    ) -> Result<Verdict> {
        let description = audit::describe_command(&command);
        self.on_behalf_of(author, description, |machine| machine.apply_command(command, incoming))
    }

    pub(super) fn apply_change(&mut self, author: Author, change: Change) -> Result<Verdict> {
        let description = audit::describe_change(&change);
        self.on_behalf_of(author, description, |machine| {
            Ok(match machine.change(change) {
                Ok(()) => Verdict::Done(machine.head.position),
                Err(refusal) => Verdict::Refused(refusal),
            })
        })
    }

    fn on_behalf_of(
        &mut self,
        author: Author,
        description: String,
        apply: impl FnOnce(&mut Machine) -> Result<Verdict>,
    ) -> Result<Verdict> {
        if let Err(refusal) = self.head.catalog.keyring.check(&author) {
            return Ok(Verdict::Refused(refusal));
        }
        let verdict = apply(self)?;
        if !matches!(verdict, Verdict::Refused(_)) {
            self.audit_events.push(Event { index: self.head.applied, author, description });
        }
        Ok(verdict)
    }
}
