//! Carrying out only one of the copies of a write that has been sent to several servers.
//!
//! A paused server may propose its copy at any later time, so no memory of ids is long enough. When
//! an id is forgotten, its token therefore keeps the time at which that write was sent, and an
//! unknown write that its balancer sent no later is refused. Those times are never compared with a
//! server's, so a balancer's clock need not be right, and a token can shut out only itself.

use shardwright_api::{Command, Etag, Receipt, Refusal, Seal, Sent, WriteId};

use super::Machine;
use super::writes::{Incoming, Verdict};
use crate::model::id_page::Remembered;
use crate::model::index::Result;
use crate::model::rows;

impl Machine {
    /// Answers a copy of a write as the first was answered. If this is the first, `apply` decides it.
    pub(super) fn apply_once(
        &mut self,
        (id, etag, seal): (WriteId, Option<Etag>, Option<Seal>),
        incoming: &mut Incoming,
        apply: impl FnOnce(&mut Machine, &mut Incoming) -> Result<Verdict>,
    ) -> Result<Verdict> {
        if let Some(first) = self.recall(&id)? {
            let is_same_request = seal.is_some() && seal == first.seal;
            return Ok(match (first.result, first.etag) {
                // The server has merged the same playlist with a later one than the first time.
                (Ok(Receipt { position, .. }), Some(stored))
                    if is_same_request && differ(etag, first.etag) =>
                {
                    Verdict::Refused(Refusal::Duplicate { position, etag: stored })
                }
                _ if !is_same_request && (differ(etag, first.etag) || differ(seal, first.seal)) => {
                    Verdict::Refused(Refusal::IdempotencyMismatch)
                }
                (result, _) => result.map_or_else(Verdict::Refused, Verdict::Repeated),
            });
        }
        if self.may_be_forgotten(&id)? {
            return Ok(Verdict::Refused(Refusal::TooLate));
        }
        let verdict = match self.latest_of_series(&id)? {
            Some(latest) if latest.is_after(id.sent) => Verdict::Refused(Refusal::Overtaken),
            _ => apply(self, incoming)?,
        };
        let result = self.receipt(&verdict, incoming);
        // Those refusals only say to try again.
        use Refusal::{PartsChanged, TimeInDoubt, TooManyToRemember};
        if !matches!(result, Err(PartsChanged | TimeInDoubt | TooManyToRemember)) {
            self.remember_id(id, Remembered { result, etag, seal })?;
        }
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
        result: std::result::Result<Receipt, Refusal>,
    ) -> Result<()> {
        if let Some(id) = command.id()
            && !self.is_remembered(command)?
        {
            self.remember_id(
                id,
                Remembered { result, etag: command.etag(), seal: command.seal() },
            )?;
        }
        Ok(())
    }

    fn latest_of_series(&self, id: &WriteId) -> Result<Option<Sent>> {
        let Some(series) = id.series else { return Ok(None) };
        match self.buffer.get(&rows::series(series))? {
            None => self.latest_forgotten_of(id),
            latest => Ok(latest),
        }
    }
}

/// What one copy lacks shows nothing: it calls the write off, or is from before format 12.
fn differ<T: PartialEq>(one: Option<T>, other: Option<T>) -> bool {
    one.zip(other).is_some_and(|(one, other)| one != other)
}
