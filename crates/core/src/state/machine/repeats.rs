//! Carrying out only one of the copies of a write that a load balancer has sent to several servers.
//!
//! A paused server may propose its copy at any later time, so no memory of ids is long enough. When
//! an id is forgotten, its token therefore keeps the time at which that write was sent, and an
//! unknown write that its balancer sent no later is refused. Those times are never compared with a
//! server's, so a balancer's clock need not be right, and a token can shut out only itself.

use shardwright_api::{Command, Etag, Position, Refusal, Sent, Step, TokenRecord, WriteId};

use super::Machine;
use super::writes::{Incoming, Verdict};
use crate::model::forgotten::Forgotten;
use crate::model::index::{IndexError, Result};
use crate::model::rows;

/// The most ids that are remembered.
const MOST_IDS: u64 = 1_000_000;
/// An id is remembered for no longer than this. A balancer gives up after two minutes.
const REMEMBERED_MS: u64 = 600_000;

/// What a write was answered, and the tag of its value.
type Remembered = (std::result::Result<Position, Refusal>, Option<Etag>);

impl Machine {
    pub(super) fn apply_once(
        &mut self,
        id: WriteId,
        command: Command,
        incoming: &mut Incoming,
    ) -> Result<Verdict> {
        let etag = etag_of(&command);
        if let Some((first, first_etag)) =
            self.buffer.get::<Remembered>(&rows::write_result(&id))?
        {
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
        self.remember_id(id, (result, etag));
        Ok(verdict)
    }

    /// Whether this is a copy of a write whose result is remembered.
    pub(super) fn is_remembered(&self, command: &Command) -> Result<bool> {
        let Some(id) = command.id() else { return Ok(false) };
        Ok(self.buffer.get::<Remembered>(&rows::write_result(&id))?.is_some())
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
            self.remember_id(id, (result, etag_of(command.plain())));
        }
        Ok(())
    }

    fn remember_id(&mut self, id: WriteId, (result, etag): Remembered) {
        if let (Some(series), Ok(_)) = (id.series, result) {
            self.buffer.put(rows::series(series), &id.sent);
        }
        let meta = &mut self.meta;
        self.buffer.put(rows::write_result(&id), &(result, etag));
        self.buffer.put(rows::write_id(meta.write_ids.end), &(id, meta.passed_ms));
        meta.write_ids.end += 1;
    }

    /// Forgets up to `most` of the ids that are too old or too many.
    pub(super) fn forget_write_ids(&mut self, most: usize) -> Result<()> {
        for number in self.meta.write_ids.clone().take(most) {
            let missing = || IndexError::Invalid("the id of a write is missing".into());
            let (id, ordered_ms): (WriteId, u64) =
                self.buffer.get(&rows::write_id(number))?.ok_or_else(missing)?;
            let meta = &mut self.meta;
            let is_recent = meta.passed_ms.abs_diff(ordered_ms) < REMEMBERED_MS;
            if is_recent && meta.write_ids.end - number <= MOST_IDS {
                break;
            }
            meta.write_ids.start = number + 1;
            meta.forgotten_ms = meta.forgotten_ms.max(id.sent.ms);
            self.buffer.remove(rows::write_id(number));
            self.buffer.remove(rows::write_result(&id));
            if self.is_listed(&id)? {
                let row = rows::forgotten_writes(id.token);
                let mut forgotten: Forgotten = self.buffer.get(&row)?.unwrap_or_default();
                forgotten.add(id.sent);
                self.buffer.put(row, &forgotten);
            }
            if let Some(series) = id.series
                && self.latest_of_series(&id)? == Some(id.sent)
            {
                self.buffer.remove(rows::series(series));
            }
        }
        Ok(())
    }

    /// A token that has expired or been revoked keeps no rows, so its last writes are judged by
    /// those of all tokens.
    fn may_be_forgotten(&self, id: &WriteId) -> Result<bool> {
        match self.buffer.get::<Forgotten>(&rows::forgotten_writes(id.token))? {
            Some(forgotten) => Ok(forgotten.may_include(id.sent)),
            None => Ok(!self.is_listed(id)? && id.sent.ms <= self.meta.forgotten_ms),
        }
    }

    /// An access key always counts as listed, so its one row outlasts it.
    fn is_listed(&self, id: &WriteId) -> Result<bool> {
        Ok(id.token >= shardwright_api::FIRST_KEY_SERIAL
            || self.buffer.get::<TokenRecord>(&rows::token(id.token))?.is_some())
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
