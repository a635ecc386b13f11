//! The changes that backups ask for, and above all the writes that only a restore makes: appends at
//! their old positions, and credentials with their old secrets.
//!
//! A restore never lifts a revocation. For that, a cluster remembers each key that it has
//! revoked. Nor does it give any access while a recovery has some suspended: what it brings back
//! then waits to be confirmed too.

use std::ops::Range;
use std::sync::Arc;

use shardwright_api::{
    Access, Attributes, BackupChange, BucketConfig, BucketSetting, Info, KeyIdentity, Keyring,
    MAX_TOKENS, Point, Position, Refusal, Secret, Suspended, TokenKey, TokenSerial,
};

use super::Machine;
use super::writes::{Incoming, Verdict};
use crate::model::backups::{BucketMark, revoked_key};
use crate::model::ids::COUNTER_LIMIT;
use crate::model::index::Result;
use crate::model::migration::Old;
use crate::model::rows::{self, ByPosition, Value};
use crate::model::stored::Format;
use crate::state::read::Answer;

/// A restore may raise no counter beyond this, which leaves room for any number of recoveries.
const RESTORED_LIMIT: u64 = COUNTER_LIMIT / 2;

impl Machine {
    /// Returns whether the change belongs in the audit trail.
    pub(super) fn change_for_backup(
        &mut self,
        change: BackupChange,
        founder: &str,
    ) -> Answer<bool> {
        Ok(match change {
            BackupChange::Take { id, parent, after } => {
                self.take_snapshot(id, parent, after)?.map(|()| false)
            }
            BackupChange::Renew(id) => self.renew_snapshot(id)?.map(|()| false),
            BackupChange::Release { id, is_head } => {
                self.release_snapshot(id, is_head);
                Ok(false)
            }
            BackupChange::ReadSecrets => Ok(true),
            BackupChange::Open { id, after } => self.open_attempt(id, after)?.map(|()| false),
            BackupChange::Close(id) => self.close_attempt(id).map(|()| Ok(false))?,
            BackupChange::Within(id, change) => match self.attempt(id)? {
                Some(_) => self.change_for_backup(*change, founder)?,
                None => Err(Refusal::ConditionFailed),
            },
            BackupChange::KeepVersions { bucket, versioning } => {
                self.configure(bucket, BucketSetting::Versioning(versioning), None)
            }
            BackupChange::Mark { bucket, .. }
                if !self.meta.catalog.buckets.contains_key(&bucket) =>
            {
                Err(Refusal::NoSuchBucket)
            }
            BackupChange::Mark { bucket, identity, is_half_configured } => {
                self.mark(&bucket, |it| {
                    *it = BucketMark { identity: identity.or(it.identity), is_half_configured }
                })?;
                Ok(false)
            }
            BackupChange::Begin { head, skip_from } => self.begin_restore(head, skip_from),
            BackupChange::Skip(_)
                if self.meta.format < Format::V14 || self.meta.backups.restoring.is_none() =>
            {
                Err(Refusal::ConditionFailed)
            }
            BackupChange::EndTemporaryKeys(bucket) => Ok(self.end_temporary_keys(&bucket)),
            BackupChange::ReserveSerials { last, random } => {
                Ok(self.reserve_serials(last, &random))
            }
            BackupChange::Skip(skipped) => self.skip(skipped).map(|()| true),
            BackupChange::Configure { bucket, config, is_suspended } => {
                self.configure_wholly(&bucket, config, is_suspended || self.has_suspensions())
            }
            BackupChange::Merge(access) => self.merge(access, founder)?,
            BackupChange::Finish(head) => {
                let backups = &mut self.meta.backups;
                if backups.restoring.take_if(|begun| *begun == head).is_some() {
                    backups.skipped = Range::default();
                    backups.restored = Some(head);
                    return Ok(Ok(true));
                }
                (backups.restored == Some(head)).then_some(false).ok_or(Refusal::ConditionFailed)
            }
        })
    }

    /// To readers of the log, skipped positions are as lines that have passed the cap on history.
    fn skip(&mut self, skipped: Range<Position>) -> std::result::Result<(), Refusal> {
        let is_next = skipped.start == self.meta.position + 1;
        if !is_next || skipped.is_empty() || skipped.end.0 > RESTORED_LIMIT {
            let is_repeat = skipped == self.meta.backups.skipped;
            return is_repeat.then_some(()).ok_or(Refusal::ConditionFailed);
        }
        self.meta.retained.skipped_before = skipped.end;
        self.meta.backups.skipped = skipped;
        Ok(())
    }

    /// Even if it skips no positions, their range ends where the restore's own writes begin.
    fn begin_restore(
        &mut self,
        head: Point,
        skip_from: Option<Position>,
    ) -> std::result::Result<bool, Refusal> {
        if let Some(from) = skip_from {
            self.skip(from..head.position.saturating_add(1))?;
        }
        let has_attempts = !self.meta.follows(Old::RestoresHaveNoAttempts);
        let (backups, next) = (&mut self.meta.backups, self.meta.position + 1);
        let unfinished = backups.restoring.replace(head);
        let goes_on = unfinished.is_some_and(|it| it == head || has_attempts);
        if !goes_on && backups.skipped.is_empty() {
            backups.skipped = next..next;
        }
        Ok(true)
    }

    /// Takes the positions that this entry has skipped. That waits until its end, since the lines of a batch
    /// must be consecutive.
    pub(super) fn take_skipped_positions(&mut self) {
        let last = self.meta.retained.skipped_before.saturating_sub(1);
        self.meta.position = self.meta.position.max(last);
    }

    /// Stores an append at a skipped position, or gives one that is there new bytes with the same tag.
    pub(super) fn place(
        &mut self,
        position: Position,
        attributes: Attributes,
        incoming: &mut Incoming,
    ) -> Result<Verdict> {
        let row = ByPosition::Appends.key(position);
        let size = incoming.extents.iter().map(|extent| u64::from(extent.len)).sum();
        let is_open = self.meta.backups.skipped.contains(&position);
        let info = match self.buffer.get::<Value>(&row)? {
            _ if position < self.meta.retained.trimmed_before => {
                return Ok(Verdict::Refused(Refusal::Gone));
            }
            Some(old) if (old.info.size, old.info.attributes.etag) == (size, attributes.etag) => {
                self.free_value(&old)?;
                old.info
            }
            None if is_open => Info {
                position,
                size,
                modified: incoming.date,
                shares_second: false,
                attributes,
                version: None,
            },
            _ => return Ok(Verdict::Refused(Refusal::ConditionFailed)),
        };
        let extents = std::mem::take(&mut incoming.extents);
        let value = Value {
            info,
            extents,
            layout: None,
            gateway: incoming.gateway,
            contest: None,
            appender: None,
        };
        self.absorb_value(&value);
        self.buffer.put(row, &value);
        Ok(Verdict::Done(position))
    }

    fn configure_wholly(
        &mut self,
        bucket: &str,
        mut config: BucketConfig,
        is_suspended: bool,
    ) -> std::result::Result<bool, Refusal> {
        if self.meta.format >= Format::V13 {
            config.show_open_acl(bucket);
        }
        let mut has_changed = false;
        let own = self.meta.catalog.versioning(bucket);
        let versioning = own.changed_to(config.versioning).unwrap_or(own);
        for setting in (BucketConfig { versioning, ..config }).into_settings() {
            let opens = matches!(
                setting,
                BucketSetting::Public(true)
                    | BucketSetting::Listable
                    | BucketSetting::Policy(Some(_))
            );
            let differs = self.meta.catalog.configured(bucket, setting.clone(), None)?.is_some();
            let must_wait = opens && differs && is_suspended;
            let must_pause =
                matches!(setting, BucketSetting::Rules { .. }) && differs && is_suspended;
            if self.meta.catalog.keyring.suspended.is_replaced_by(bucket, &setting) {
                self.keyring().suspended.replace(bucket, &setting);
                has_changed = true;
            }
            match must_wait {
                true => {
                    self.keyring().suspended.buckets.get_or_default(bucket.into()).push(setting)
                }
                false => _ = self.configure(bucket.into(), setting, None)?,
            }
            if must_pause {
                self.pause_expiry(bucket);
            }
            has_changed |= differs;
        }
        Ok(has_changed)
    }

    fn has_suspensions(&self) -> bool {
        !self.meta.catalog.recoveries.is_empty()
            && self.meta.catalog.keyring.suspended != Suspended::default()
    }

    /// Remembers the keys that this entry has removed from the keyring. Below level 14, only a cluster
    /// that has backups does.
    pub(super) fn remember_revoked(&mut self, before: &Keyring) {
        if (self.meta.format >= Format::V14 || self.meta.backups.point.is_some())
            && self.meta.catalog.keyring.revision != before.revision
        {
            self.remember_dropped(before);
        }
    }

    /// The same, at any level.
    pub(super) fn remember_dropped(&mut self, before: &Keyring) {
        let now = self.meta.catalog.keyring.clone();
        let keys = before.credentials.values().filter(|key| !now.holds(&key.id, key.created_ms));
        let identities =
            |it: &Keyring| Vec::from_iter(it.token_keys(0).iter().map(|key| key.identity()));
        let (mut dropped, left) = (identities(before), identities(&now));
        dropped.retain(|key| !left.contains(key));
        for key in keys.map(|key| key.identity()).chain(dropped) {
            self.buffer.put(revoked_key(&key), &());
        }
    }

    fn is_revoked(&self, key: &KeyIdentity) -> Result<bool> {
        Ok(self.buffer.get::<()>(&revoked_key(key))?.is_some())
    }

    /// Takes all the credentials that it can. The restore sees from a listing which it could not.
    fn merge(&mut self, access: Access, founder: &str) -> Answer<bool> {
        let before = (self.meta.catalog.keyring.revision, self.meta.tokens);
        let mut keyring = Keyring::clone(&self.meta.catalog.keyring);
        for key in &access.keys {
            if let Some(own) =
                keyring.credentials.get_mut(&key.id).filter(|own| own.identity() == key.identity())
            {
                // It has lost its right to each bucket that was deleted.
                if let Some(buckets) = &mut Arc::make_mut(own).grant.buckets {
                    keyring.revision +=
                        buckets.extract_if(.., |it| !key.grant.names(it)).count() as u64;
                }
            } else if !key.secret.0.is_empty() && !self.is_revoked(&key.identity())? {
                // Its id may be another key's by now.
                let is_added = !keyring.credentials.contains_key(&key.id)
                    && keyring.issue(key.clone()).is_ok();
                if is_added && (self.has_suspensions() || access.suspended.keys.contains(&key.id)) {
                    keyring.suspended.keys.insert(key.id.clone());
                }
            }
        }
        let held = access.revoked_keys.iter().filter(|key| keyring.holds(&key.id, key.created_ms));
        let mut ids = Vec::from_iter(held.map(|key| &*key.id));
        ids.extend(access.retired.contains(founder).then_some(founder));
        if ids.into_iter().any(|id| keyring.revoke(id, founder) == Err(Refusal::LastAdmin)) {
            return Ok(Err(Refusal::LastAdmin));
        }
        if keyring.revision != before.0 {
            self.catalog().keyring = Arc::new(keyring);
        }
        for key in &access.revoked_keys {
            self.buffer.put(revoked_key(key), &());
        }
        self.merge_tokens(access)?;
        Ok(Ok((self.meta.catalog.keyring.revision, self.meta.tokens) != before))
    }

    fn reserve_serials(&mut self, last: TokenSerial, random: &Secret) -> bool {
        let (previous, last) = (self.meta.tokens.last_serial, last.min(RESTORED_LIMIT));
        if last > previous {
            self.meta.tokens.last_serial = last;
            self.keyring().close_token_key(previous);
            self.keyring().earlier_token_keys.push((last, random.as_placeholder()));
        }
        last > previous
    }

    /// Gives a key those of these numbers that are reserved, and then those beyond the last that was given out.
    /// It may have signed more tokens after the head was made, so it gets no further ones. Returns its new numbers.
    fn add_token_key(&mut self, secret: &Secret, serials: Range<u64>) -> Vec<Range<u64>> {
        let (mut added, previous) = (Vec::new(), self.meta.tokens.last_serial);
        for (place, own) in self.token_keys().into_iter().enumerate().rev() {
            let end = serials.end.min(own.serials.end);
            if own.secret.is_some_and(|it| it.is_placeholder() && it != *secret)
                && serials.start.max(own.serials.start) < end
            {
                let keys = &mut self.keyring().earlier_token_keys;
                let replaced = usize::from(end == own.serials.end);
                keys.splice(place..place + replaced, [(end - 1, secret.clone())]);
                added.push(own.serials.start..end);
            }
        }
        if serials.end > previous + 1 {
            self.meta.tokens.last_serial = serials.end - 1;
            let keyring = self.keyring();
            keyring.close_token_key(previous);
            keyring.earlier_token_keys.pop_if(|(_, earlier)| earlier == secret);
            keyring.earlier_token_keys.push((serials.end - 1, secret.clone()));
            added.push(previous + 1..serials.end);
        }
        added
    }

    fn merge_tokens(&mut self, access: Access) -> Result<()> {
        for key in &access.token_keys {
            let last = key.serials.end.saturating_sub(1).min(access.last_token).min(RESTORED_LIMIT);
            let own = self.token_keys().into_iter().find(|own| own.digest == key.digest);
            if let Some(secret) = own.and_then(|own| own.secret).or(key.secret.clone())
                && !self.is_revoked(&key.identity())?
            {
                let all = self.has_suspensions().then_some(0..u64::MAX);
                for added in self.add_token_key(&secret, key.serials.start..last + 1) {
                    let suspended = access.suspended.tokens.iter().chain(all.clone());
                    let suspended =
                        suspended.map(|it| it.start.max(added.start)..it.end.min(added.end));
                    suspended
                        .filter(|it| !it.is_empty())
                        .for_each(|it| self.keyring().suspended.tokens.insert(it));
                }
            }
        }
        let keys = self.token_keys();
        for key in &keys {
            if self.is_revoked(&key.identity())? {
                self.revoke_tokens(key.serials.clone())?;
                if self.meta.catalog.keyring.token_key == key.secret {
                    self.keyring().token_key = None;
                }
            }
        }
        access
            .revoked_under(&keys)
            .into_iter()
            .try_for_each(|serials| self.revoke_tokens(serials))?;
        let shared = access.serials_shared_with(&keys);
        for (serial, token) in access.tokens {
            if shared.iter().any(|serials| serials.contains(&serial))
                && self.meta.tokens.count < MAX_TOKENS
                && !self.meta.catalog.keyring.revoked_tokens.contains(serial)
            {
                self.remove_token(serial)?;
                self.add_token(serial, &token);
            }
        }
        Ok(())
    }

    fn token_keys(&self) -> Vec<TokenKey> {
        self.meta.catalog.keyring.token_keys(self.meta.tokens.last_serial)
    }

    fn revoke_tokens(&mut self, serials: Range<u64>) -> Result<()> {
        if serials.is_empty() || self.meta.catalog.keyring.revoked_tokens.covers(&serials) {
            return Ok(());
        }
        for row in self.view().scan(&rows::token(serials.start), &rows::token(serials.end)) {
            self.remove_token(rows::token_in(&row?.0)?)?;
        }
        self.keyring().revoked_tokens.insert(serials);
        Ok(())
    }
}
