//! Administrators' requests. Each is authorised again when it is applied, because a client can
//! delay its request for as long as it likes after a server has authorised it, and its key may be
//! revoked meanwhile.
//!
//! A request that is refused or changes nothing is not in the audit trail, and leaves the catalog
//! untouched.

use std::sync::Arc;

use shardwright_api::{Author, BackupChange, Change, Command, Keyring, Refusal};

use super::Machine;
use super::writes::{Incoming, Verdict};
use crate::model::ids::SetId;
use crate::model::index::Result;
use crate::model::migration::Old;
use crate::model::stored::{self, Format};
use crate::state::audit::{self, Event};
use crate::state::read::Answer;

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
        let seal = command.seal();
        if let Command::Once { id, command } | Command::Sealed { id, command, .. } = command {
            return self.apply_once((id, None, seal), incoming, |machine, incoming| {
                machine.administer(author, *command, incoming)
            });
        }
        if let Err(refusal) = self.meta.catalog.keyring.check(&author) {
            return Ok(Verdict::Refused(refusal));
        }
        let description = audit::describe_command(&command);
        let trimmed_before = self.meta.retained.trimmed_before;
        let trims_nothing = matches!(command, Command::Trim { before } if before <= trimmed_before);
        let (keyring, by) = (&self.meta.catalog.keyring, Some(author.id()));
        let verdict = match command {
            _ if command.bucket().is_some_and(|it| !keyring.still_grants_key(&author, it)) => {
                Verdict::Refused(Refusal::Revoked)
            }
            Command::CreateBucket { .. }
            | Command::CreateLockedBucket { .. }
            | Command::CreateTaggedBucket { .. } => {
                self.create_bucket(command, incoming.time_ms, by)
            }
            Command::DeleteBucket { bucket } => self.delete_bucket(bucket, by)?,
            command => self.apply_command(command, incoming)?,
        };
        if !trims_nothing && !matches!(verdict, Verdict::Refused(_)) {
            self.audit_events.push(Event { index: self.meta.applied, author, description });
        }
        Ok(verdict)
    }

    pub(super) fn apply_change(
        &mut self,
        author: Author,
        change: Change,
        incoming: &mut Incoming,
    ) -> Result<Verdict> {
        if let Change::Once { id, seal, change } = change {
            return self.apply_once((id, None, seal), incoming, |machine, incoming| {
                machine.apply_change(author, *change, incoming)
            });
        }
        if let Err(refusal) = self.meta.catalog.keyring.check(&author) {
            return Ok(Verdict::Refused(refusal));
        }
        let next_token = self.meta.tokens.last_serial + 1;
        let description = audit::describe_change(&change, next_token);
        let verdict = match change {
            Change::IssueToken { .. } => Verdict::Created(next_token),
            _ => Verdict::Done(self.meta.position),
        };
        let encoded = stored::unmarked(&change);
        let only_reads = matches!(&change, Change::Backup { change, .. } if **change == BackupChange::ReadSecrets);
        let configured = match &change {
            Change::Configure { bucket, .. } => Some(bucket.clone()),
            _ => None,
        };
        match self.change(&author, change)? {
            Err(refusal) => return Ok(Verdict::Refused(refusal)),
            Ok(false) => {}
            Ok(true) => {
                if !only_reads {
                    self.absorb(&encoded);
                }
                if let Some((point, bucket)) = self.meta.backups.point.zip(configured) {
                    self.mark(&bucket, |it| it.is_half_configured = false)?;
                    self.meta.backups.configured_at = point.serial + 1;
                }
                self.audit_events.push(Event { index: self.meta.applied, author, description })
            }
        }
        Ok(verdict)
    }

    /// Applies an administrative change, and returns whether anything changed.
    fn change(&mut self, author: &Author, change: Change) -> Answer<bool> {
        Ok(match change {
            Change::Once { .. } => unreachable!("its id has been taken off"),
            Change::Drain { set } => self.drain(set, false),
            Change::Keep { set } => self.stop_draining(set),
            Change::ReserveSet { set } => self.reserve_set(SetId(set))?,
            Change::ReserveLastSet { sizes } => self.reserve_last_set(sizes)?,
            Change::Raise { level, .. } => Ok(self.raise(Format(level))?),
            Change::Shrink { set } => self.drain(set, true),
            Change::MoveVoters { set } => self.name_heir(SetId(set)),
            Change::Reopen { set } => self.reopen(SetId(set)),
            Change::GiveUpLostWrites => Ok(self.give_up_lost_writes()),
            Change::GiveUpAppend(was) => self.give_up_append(was)?,
            Change::Confirm(confirmation) => self.confirm(confirmation),
            Change::Issue(key) => self.change_keys(|keyring| keyring.issue(key)),
            Change::Revoke { id, founder } => {
                self.change_keys(|keyring| keyring.revoke(&id, &founder))
            }
            Change::Configure { bucket, .. }
                if !self.meta.catalog.keyring.still_grants_key(author, &bucket) =>
            {
                Err(Refusal::Revoked)
            }
            Change::Configure { bucket, setting } => self.configure(bucket, setting, Some(author)),
            Change::IssueToken { token, signing_key } => {
                self.issue_token(author, &token, &signing_key)?.map(|()| true)
            }
            Change::Backup { change, founder } => self.change_for_backup(*change, &founder)?,
            Change::RevokeToken(serial) if !self.may_revoke(author, serial)? => {
                Err(Refusal::NoSuchCredential)
            }
            Change::RevokeToken(serial) => self.revoke_token(serial)?.map(|()| true),
        })
    }

    fn change_keys(
        &mut self,
        change: impl FnOnce(&mut Keyring) -> std::result::Result<(), Refusal>,
    ) -> std::result::Result<bool, Refusal> {
        let mut keyring = Keyring::clone(&self.meta.catalog.keyring);
        change(&mut keyring)?;
        let count = keyring.credentials.len();
        let most = self.meta.catalog.keyring.credentials.len().max(Old::MAX_KEYS);
        if self.meta.follows(Old::KeysAreFew) && count > most {
            return Err(Refusal::TooManyCredentials);
        }
        let has_changed = keyring.revision != self.meta.catalog.keyring.revision;
        if has_changed {
            self.catalog().keyring = Arc::new(keyring);
        }
        Ok(has_changed)
    }
}
