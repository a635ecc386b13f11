//! Carrying out only one of the copies of a write that a load balancer has sent to several servers.
//!
//! A paused server may propose its copy at any later time, so no memory of ids is long enough. When
//! an id is forgotten, its token therefore keeps the time at which that write was sent, and an
//! unknown write that its balancer sent no later is refused. Those times are never compared with a
//! server's, so a balancer's clock need not be right, and a token can shut out only itself.

use shardwright_api::{Command, Etag, Position, Refusal, Sent, Step, WriteId};

use super::Machine;
use super::write_ids::is_listed;
use super::writes::{Incoming, Verdict};
use crate::model::forgotten::Forgotten;
use crate::model::index::Result;
use crate::model::rows;

impl Machine {
    pub(super) fn apply_once(
        &mut self,
        id: WriteId,
        command: Command,
        incoming: &mut Incoming,
    ) -> Result<Verdict> {
        let etag = etag_of(&command);
        if let Some((first, first_etag)) = self.recall(&id)? {
            let result = if etag == first_etag { first } else { Err(Refusal::IdempotencyMismatch) };
            return Ok(result.map_or_else(Verdict::Refused, Verdict::Done));
        }
        if self.may_be_forgotten(&id)? {
            return Ok(Verdict::Refused(Refusal::TooLate));
        }
        let verdict = match self.latest_of_series(&id)? {
            Some(latest) if latest.is_after(id.sent) => Verdict::Refused(Refusal::Overtaken),
            _ => self.apply_command(command, incoming)?,
        };
        let result = match verdict {
            Verdict::New(_) => Ok(self.meta.position + 1),
            Verdict::Done(position) => Ok(position),
            Verdict::Created(number) => Ok(Position(number)),
            Verdict::Refused(refusal) => Err(refusal),
        };
        self.remember_id(id, (result, etag))?;
        Ok(verdict)
    }

    /// Whether this is a copy of a write whose result is remembered.
    pub(super) fn is_remembered(&mut self, command: &Command) -> Result<bool> {
        let Some(id) = command.id() else { return Ok(false) };
        Ok(self.recall(&id)?.is_some())
    }

    /// Gives this result to the copies of a write from before a recovery, if it has an id.
    pub(super) fn remember(
        &mut self,
        command: &Command,
        result: std::result::Result<Position, Refusal>,
    ) -> Result<()> {
        if let Some(id) = command.id()
            && !self.is_remembered(command)?
        {
            self.remember_id(id, (result, etag_of(command.plain())))?;
        }
        Ok(())
    }

    /// A token that has expired or been revoked keeps no rows, so its last writes are judged by
    /// those of all tokens.
    fn may_be_forgotten(&self, id: &WriteId) -> Result<bool> {
        if id.sent.ms > self.meta.forgotten_ms {
            return Ok(false);
        }
        match self.buffer.get::<Forgotten>(&rows::forgotten_writes(id.token))? {
            Some(forgotten) => Ok(forgotten.may_include(id.sent)),
            None => Ok(!is_listed(id.token, &self.buffer)?),
        }
    }

    fn latest_of_series(&self, id: &WriteId) -> Result<Option<Sent>> {
        id.series.map_or(Ok(None), |series| self.buffer.get(&rows::series(series)))
    }
}

fn etag_of(command: &Command) -> Option<Etag> {
    match command {
        Command::Put { attributes, .. } => Some(attributes.etag),
        Command::Multipart { step, .. } => match &**step {
            Step::Part { attributes, .. } => Some(attributes.etag),
            _ => None,
        },
        _ => None,
    }
}
