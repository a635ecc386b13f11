//! [Suspending](shardwright_api::Suspended) all access in a recovery or after a fork, and confirming it afterwards.

use std::sync::Arc;

use shardwright_api::{BucketSetting, Confirmation, Refusal, token_serial};

use super::Machine;
use crate::flaws::Flaw;
use crate::recovery::disaster::{Access, Admin};

impl Machine {
    /// Leaves only the operator's key in force, which after a fork is the founding key.
    /// Call it before the tokens' serial numbers skip ahead.
    pub(super) fn suspend_access(&mut self, access: Option<&Access>) {
        if Flaw::TrustRecoveredKeys.is_planted() {
            return;
        }
        for (bucket, config) in &self.meta.catalog.configs.clone() {
            let acl = (config.acl.setting(), BucketSetting::Public(false));
            let policy =
                (BucketSetting::Policy(config.policy.clone()), BucketSetting::Policy(None));
            let open =
                [config.acl.is_public().then_some(acl), config.policy.is_some().then_some(policy)];
            for (opens, closes) in open.into_iter().flatten() {
                // A setting that makes the configuration no larger is never refused.
                _ = self.configure(bucket.clone(), closes, None);
                self.keyring().suspended.buckets.get_or_default(bucket.clone()).push(opens);
            }
            self.pause_expiry(bucket);
        }
        let last_token = self.meta.tokens.last_serial;
        let keyring = self.keyring();
        keyring.suspended.keys.extend(keyring.credentials.keys().cloned());
        if let Some(Access { founders, admin }) = access {
            keyring.suspended.keys.extend(founders.difference(&keyring.retired).cloned());
            keyring.suspended.keys.remove(admin.id());
            if let Admin::New(key) = admin {
                keyring.credentials.insert(key.id.clone(), Arc::clone(key));
            }
        }
        // The lost history may have dropped the signing key because it had leaked.
        keyring.close_token_key(last_token);
        keyring.suspended.tokens.insert(0..last_token + 1);
    }

    /// Keeps a bucket's lifecycle rules from deleting anything, until they are confirmed or set again.
    pub(super) fn pause_expiry(&mut self, bucket: &str) {
        let catalog = &self.meta.catalog;
        if let Some(config) = catalog.configs.get(bucket).filter(|it| !it.lifecycle.is_empty())
            && !catalog.keyring.suspended.pauses_expiry(bucket)
        {
            let rules = BucketSetting::Lifecycle(config.lifecycle.clone());
            self.keyring().suspended.buckets.get_or_default(bucket.into()).push(rules);
        }
    }

    /// Ends suspensions, and returns whether there were any. If one cannot be ended, none is.
    pub(super) fn confirm(&mut self, confirmation: Confirmation) -> Result<bool, Refusal> {
        let before = self.meta.catalog.clone();
        let has_changed = self
            .confirm_each(confirmation)
            .map(|()| self.meta.catalog.keyring.suspended != before.keyring.suspended);
        if has_changed != Ok(true) {
            self.meta.catalog = before;
        }
        has_changed
    }

    fn confirm_each(&mut self, confirmation: Confirmation) -> Result<(), Refusal> {
        let Confirmation { ids, mut buckets, all } = confirmation;
        let issued = 1..=self.meta.tokens.last_serial;
        let keyring = self.keyring();
        let suspended = &mut keyring.suspended;
        for id in ids {
            match token_serial(&id) {
                Some(it) if issued.contains(&it) && !keyring.revoked_tokens.contains(it) => {
                    suspended.tokens.remove(it..it + 1)
                }
                None if suspended.keys.remove(&id) || keyring.credentials.contains_key(&id) => {}
                _ => return Err(Refusal::NoSuchCredential),
            }
        }
        if all {
            suspended.keys.clear();
            suspended.tokens = Default::default();
            buckets.extend(suspended.buckets.keys().cloned());
        }
        for bucket in buckets {
            self.meta.catalog.buckets.get(&bucket).ok_or(Refusal::NoSuchBucket)?;
            for setting in self.keyring().suspended.buckets.remove(&bucket).unwrap_or_default() {
                self.configure(bucket.clone(), setting, None)?;
            }
        }
        Ok(())
    }
}
