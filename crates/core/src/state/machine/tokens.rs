//! Issuing, revoking and forgetting tokens.
//!
//! A token is a row of the index, so issuing one leaves the catalog alone and is not sent to every
//! server. Revoking one adds its serial number to the catalog's revoked ranges. To keep those few,
//! two ranges are joined as soon as the last row between them is removed.
//!
//! Voters that have all gone back to old disks give out the lost history's numbers again, and cannot know it.
//! But they must elect a leader first. So each leader's tokens have a signing key of their own, and no token
//! of one history passes for one of another.

use std::ops::Range;
use std::sync::Arc;

use shardwright_api::{
    Author, Grant, Keyring, MAX_BUCKET_TOKENS, MAX_TOKENS, Refusal, Secret, TokenRecord,
    TokenSerial,
};

use super::Machine;
use crate::model::index::Result;
use crate::model::migration::Old;
use crate::model::rows;
use crate::model::stored::Format;
use crate::recovery::disaster::skip_ahead;
use crate::state::read::Answer;

/// Each new token removes up to this many expired ones, so they cannot accumulate.
const FORGOTTEN_PER_ISSUE: usize = 16;
/// Revoking one token by itself is taken to cost as much as reading this many.
const ROWS_PER_REVOCATION: u64 = 100;
/// Beyond this many signing keys, those that have no token left are dropped.
const IDLE_KEYS: usize = 64;
/// Buckets' admins leave the rest to the cluster's.
const MAX_TOKENS_FOR_BUCKET_ADMINS: u64 = MAX_TOKENS / 10 * 9;

impl Machine {
    /// What an author may do, if it is limited to some buckets.
    fn limits_of(&self, author: &Author) -> Option<&Grant> {
        let Author::Key { id, .. } = author else { return None };
        let grant = &self.meta.catalog.keyring.credentials.get(id)?.grant;
        (self.meta.format >= Format::V13 && grant.buckets.is_some()).then_some(grant)
    }

    /// A bucket's admin issues tokens only while the bucket exists. They would otherwise be for the next of
    /// its name, which may be somebody else's.
    fn check_issuer(&mut self, author: &Author, token: &TokenRecord, now_ms: u64) -> Answer<()> {
        let Some(limits) = self.limits_of(author) else { return Ok(Ok(())) };
        let bucket = only_bucket(token).filter(|bucket| limits.names(bucket));
        let Some(bucket) = bucket else { return Ok(Err(Refusal::Revoked)) };
        if !self.meta.catalog.buckets.contains_key(bucket) {
            return Ok(Err(Refusal::NoSuchBucket));
        }
        let mut held = self.serials_for(bucket, MAX_BUCKET_TOKENS)?;
        let may_have_expired = self.meta.tokens.expiries_from_ms < now_ms;
        if held.len() == MAX_BUCKET_TOKENS && may_have_expired && self.meta.format >= Format::V14 {
            self.forget_expired_tokens_for(bucket, now_ms)?;
            held = self.serials_for(bucket, MAX_BUCKET_TOKENS)?;
        }
        let has_room =
            held.len() < MAX_BUCKET_TOKENS && self.meta.tokens.count < MAX_TOKENS_FOR_BUCKET_ADMINS;
        Ok(has_room.then_some(()).ok_or(Refusal::TooManyCredentials))
    }

    /// The first of the tokens that name a bucket.
    fn serials_for(&mut self, bucket: &str, most: usize) -> Result<Vec<TokenSerial>> {
        let [from, to] = [0, TokenSerial::MAX].map(|serial| rows::bucket_token(bucket, serial));
        self.view().scan(&from, &to).take(most).map(|row| rows::token_in(&row?.0)).collect()
    }

    /// Only tokens that are in force count against a bucket's limit. The cluster's admins may have gone far
    /// beyond that, so it looks at no more than would fill the limit a few times.
    fn forget_expired_tokens_for(&mut self, bucket: &str, now_ms: u64) -> Result<()> {
        let mut in_force = 0;
        for serial in self.serials_for(bucket, 4 * MAX_BUCKET_TOKENS)? {
            let token = self.buffer.get::<TokenRecord>(&rows::token(serial))?;
            if token.and_then(|it| it.terms.expires_ms).is_some_and(|end_ms| end_ms < now_ms) {
                self.remove_token(serial)?;
                self.join_ranges_around(serial)?;
            } else {
                in_force += 1;
            }
            if in_force == MAX_BUCKET_TOKENS {
                break;
            }
        }
        Ok(())
    }

    pub(super) fn may_revoke(&self, author: &Author, serial: TokenSerial) -> Result<bool> {
        let Some(limits) = self.limits_of(author) else { return Ok(true) };
        let token = self.buffer.get::<TokenRecord>(&rows::token(serial))?;
        Ok(token.as_ref().and_then(only_bucket).is_some_and(|bucket| limits.names(bucket)))
    }

    /// Gives a token the next serial number. `signing_key` is used only if this term has none.
    pub(super) fn issue_token(
        &mut self,
        author: &Author,
        token: &TokenRecord,
        signing_key: &Secret,
    ) -> Answer<()> {
        let passed_ms = self.meta.passed_ms;
        let now_ms = if self.is_batch_timed { passed_ms } else { token.created_ms };
        self.forget_tokens_expired_before(now_ms)?;
        if let Err(refusal) = self.check_issuer(author, token, now_ms)? {
            return Ok(Err(refusal));
        }
        let tokens = &mut self.meta.tokens;
        if tokens.count >= MAX_TOKENS {
            return Ok(Err(Refusal::TooManyCredentials));
        }
        let previous = tokens.last_serial;
        tokens.last_serial += 1;
        self.add_token(previous + 1, token);
        let held = self.meta.catalog.keyring.token_key.as_ref();
        if self.ends_with_term(signing_key) && held.is_some_and(|it| !self.ends_with_term(it)) {
            self.keyring().close_token_key(previous);
        }
        if self.meta.catalog.keyring.token_key.is_none() {
            self.keyring().token_key = Some(signing_key.clone());
        }
        Ok(Ok(()))
    }

    fn ends_with_term(&self, key: &Secret) -> bool {
        !self.meta.follows(Old::SigningKeysLast) && key.is_for_one_term()
    }

    /// Limits the last leader's signing key to the tokens that this history knows of.
    pub(super) fn end_term_of_token_key(&mut self) -> Result<()> {
        if !self.meta.catalog.keyring.token_key.as_ref().is_some_and(|it| self.ends_with_term(it)) {
            return Ok(());
        }
        let last = self.meta.tokens.last_serial;
        self.keyring().close_token_key(last);
        if self.meta.catalog.keyring.earlier_token_keys.len() > IDLE_KEYS {
            let (before, mut first) = (self.meta.catalog.keyring.clone(), 1);
            for (last, key) in std::mem::take(&mut self.keyring().earlier_token_keys) {
                if key.is_placeholder() || self.has_token_in(first..last + 1)? {
                    self.keyring().earlier_token_keys.push((last, key));
                }
                first = last + 1;
            }
            // Even a first head must tell older disks that those keys' tokens have ended.
            self.remember_dropped(&before);
        }
        Ok(())
    }

    /// Revokes a token, even if it has no row. Earlier builds removed rows as expired by one
    /// gateway's clock, while other servers still accepted their tokens.
    pub(super) fn revoke_token(&mut self, serial: TokenSerial) -> Answer<()> {
        let was_issued = (1..=self.meta.tokens.last_serial).contains(&serial);
        if !was_issued || self.meta.catalog.keyring.revoked_tokens.contains(serial) {
            return Ok(Err(Refusal::NoSuchCredential));
        }
        self.remove_token(serial)?;
        self.keyring().revoked_tokens.insert(serial..serial + 1);
        self.join_ranges_around(serial - 1)?;
        self.join_ranges_around(serial + 1)?;
        // Dropping the key with the last token lets an operator replace a leaked key, by revoking
        // all tokens.
        if self.meta.tokens.count == 0 {
            let keyring = self.keyring();
            keyring.token_key = None;
            keyring.earlier_token_keys.retain(|(_, key)| key.is_placeholder());
        }
        Ok(Ok(()))
    }

    /// Revokes all the tokens for a bucket.
    pub(super) fn revoke_tokens_for(&mut self, bucket: &str) -> Result<()> {
        if self.meta.follows(Old::TokensAreUnlisted) {
            return self.revoke_in_one_pass(bucket);
        }
        let serials = self.serials_for(bucket, usize::MAX)?;
        // One pass would revoke the reserved numbers too.
        let has_reserved = self.has_reserved_in(&(0..TokenSerial::MAX));
        if serials.len() as u64 * ROWS_PER_REVOCATION > self.meta.tokens.count && !has_reserved {
            return self.revoke_in_one_pass(bucket);
        }
        for serial in serials {
            if self.revoke_token(serial)?.is_err() {
                self.remove_token(serial)?;
            }
        }
        Ok(())
    }

    pub(super) fn list_token(&mut self, serial: TokenSerial, token: &TokenRecord) {
        for row in self.bucket_rows(serial, token) {
            self.buffer.put(row, &());
        }
    }

    /// The rows that list a token under the buckets that it names.
    fn bucket_rows(&self, serial: TokenSerial, token: &TokenRecord) -> Vec<Vec<u8>> {
        let buckets =
            token.terms.grant.buckets.iter().filter(|_| !self.meta.follows(Old::TokensAreUnlisted));
        buckets.flatten().map(|bucket| rows::bucket_token(bucket, serial)).collect()
    }

    /// Reads every token to revoke those of a bucket. Each run of them becomes one revoked range,
    /// which reaches to the tokens that stay.
    fn revoke_in_one_pass(&mut self, bucket: &str) -> Result<()> {
        let (mut from, mut last_revoked) = (1, None);
        for row in self.view().scan(&rows::token(0), &rows::token(TokenSerial::MAX)) {
            let (key, row) = row?;
            let serial = rows::token_in(&key)?;
            if rows::decode::<TokenRecord>(&row)?.terms.grant.names(bucket) {
                self.remove_token(serial)?;
                last_revoked = Some(serial);
            } else {
                if last_revoked.take().is_some() && from < serial {
                    self.keyring().revoked_tokens.insert(from..serial);
                }
                from = serial + 1;
            }
        }
        // It may have been the cluster's last token.
        if let Some(last) = last_revoked
            && self.revoke_token(last)?.is_ok()
        {
            self.keyring().revoked_tokens.insert(from..last + 1);
        }
        Ok(())
    }

    /// Revokes every serial number that the history lost in a recovery may have given out. Those
    /// tokens are properly signed, but would be in no listing.
    pub(super) fn revoke_lost_tokens(&mut self, generations: u32) {
        let first_lost = self.meta.tokens.last_serial + 1;
        let last_lost = skip_ahead(first_lost, generations);
        self.meta.tokens.last_serial = last_lost;
        self.keyring().revoked_tokens.insert(first_lost..last_lost + 1);
    }

    fn forget_tokens_expired_before(&mut self, now_ms: u64) -> Result<()> {
        let from_ms = self.meta.tokens.expiries_from_ms;
        if from_ms >= now_ms {
            return Ok(());
        }
        let view = self.view();
        let mut expired =
            view.scan(&rows::token_expiry(from_ms, 0), &rows::token_expiry(now_ms, 0));
        for _ in 0..FORGOTTEN_PER_ISSUE {
            let Some((key, _)) = expired.next().transpose()? else {
                self.meta.tokens.expiries_from_ms = now_ms;
                break;
            };
            let (expires_ms, serial) = rows::token_expiry_in(&key)?;
            self.meta.tokens.expiries_from_ms = expires_ms;
            self.remove_token(serial)?;
            self.join_ranges_around(serial)?;
        }
        Ok(())
    }

    pub(super) fn add_token(&mut self, serial: TokenSerial, token: &TokenRecord) {
        let tokens = &mut self.meta.tokens;
        tokens.count += 1;
        self.buffer.put(rows::token(serial), token);
        if let Some(expires_ms) = token.terms.expires_ms {
            tokens.expiries_from_ms = tokens.expiries_from_ms.min(expires_ms);
            self.buffer.put(rows::token_expiry(expires_ms, serial), &());
        }
        self.list_token(serial, token);
    }

    pub(super) fn remove_token(&mut self, serial: TokenSerial) -> Result<()> {
        if let Some(token) = self.buffer.get::<TokenRecord>(&rows::token(serial))? {
            self.buffer.remove(rows::token(serial));
            for row in self.bucket_rows(serial, &token) {
                self.buffer.remove(row);
            }
            if self.meta.write_ids.start > 0 {
                self.buffer.remove(rows::forgotten_writes(serial));
            }
            if let Some(expires_ms) = token.terms.expires_ms {
                self.buffer.remove(rows::token_expiry(expires_ms, serial));
            }
            self.meta.tokens.count = self.meta.tokens.count.saturating_sub(1);
        }
        Ok(())
    }

    /// Joins the revoked ranges on either side of a serial number, if no token is left between
    /// them.
    fn join_ranges_around(&mut self, serial: TokenSerial) -> Result<()> {
        let Some(gap) = self.meta.catalog.keyring.revoked_tokens.gap_around(serial) else {
            return Ok(());
        };
        if self.has_reserved_in(&gap) {
            return Ok(());
        }
        // Older tokens tend to be removed first. So the forward scan usually finds a token at once,
        // and the backward range, which is full of tombstones, is not scanned.
        if !self.has_token_in(serial..gap.end)? && !self.has_token_in(gap.start..serial)? {
            self.keyring().revoked_tokens.insert(gap);
        }
        Ok(())
    }

    /// Whether any of these numbers is kept for a token that a restore has yet to bring.
    fn has_reserved_in(&self, serials: &Range<TokenSerial>) -> bool {
        let keys = &self.meta.catalog.keyring.earlier_token_keys;
        let [first, last] =
            [serials.start, serials.end - 1].map(|at| keys.partition_point(|it| it.0 < at));
        keys.iter().take(last + 1).skip(first).any(|(_, key)| key.is_placeholder())
    }

    fn has_token_in(&mut self, serials: Range<TokenSerial>) -> Result<bool> {
        let view = self.view();
        let first = view.scan(&rows::token(serials.start), &rows::token(serials.end)).next();
        Ok(first.transpose()?.is_some())
    }

    /// The keyring, for changing. Its revision is raised.
    pub(super) fn keyring(&mut self) -> &mut Keyring {
        let keyring = Arc::make_mut(&mut self.catalog().keyring);
        keyring.revision += 1;
        keyring
    }
}

fn only_bucket(token: &TokenRecord) -> Option<&String> {
    token.terms.grant.buckets.as_ref().filter(|buckets| buckets.len() == 1)?.first()
}
