//! What formats before 12 have left in the state, and the raise to level 13 ends.
//!
//! It cannot be done sooner, since at level 12 the last release must reach the same state.

use shardwright_api::{Acl, BucketConfig, BucketSetting, LogFilter, Policy};

use super::Machine;
use crate::model::rows::ByPosition;

impl Machine {
    pub(super) fn end_remnants(&mut self) {
        self.show_open_acls();
        self.end_lasting_token_key();
        self.bound_lost_notes();
    }

    /// Turns each [`Acl::Open`] into a policy, whether it is in force or suspended. No limit on size refuses that.
    fn show_open_acls(&mut self) {
        let catalog = self.meta.catalog.clone();
        for bucket in catalog.buckets.keys() {
            let config = catalog.configs.get(bucket);
            let waiting = catalog.keyring.suspended.buckets.get(bucket);
            let open = config.filter(|it| it.acl == Acl::Open);
            if let Some(mut config) = open.map(|it| BucketConfig::clone(it)) {
                config.show_open_acl(bucket);
                self.catalog().set_config(bucket, config);
            }
            let Some(mut waiting) = waiting.cloned() else { continue };
            let acl = waiting.iter_mut().find(|it| **it == Acl::Open.setting());
            let is_waiting = acl.map(|it| *it = BucketSetting::Listable).is_some();
            let policy = waiting.iter_mut().find_map(|it| match it {
                BucketSetting::Policy(policy) => Some(policy),
                _ => None,
            });
            match policy {
                // Once it is confirmed, it takes the place of the policy in force.
                Some(policy) if is_waiting || open.is_some() => {
                    *policy = Some(Policy::opening_all(bucket, policy.take()));
                }
                None if is_waiting => {
                    let in_force = config.and_then(|it| it.policy.clone());
                    waiting
                        .push(BucketSetting::Policy(Some(Policy::opening_all(bucket, in_force))));
                }
                _ => continue,
            }
            self.keyring().suspended.buckets.insert(bucket.clone(), waiting);
        }
    }

    /// Limits the signing key to the tokens that this history knows of. No election below level 12 did.
    fn end_lasting_token_key(&mut self) {
        if self.meta.catalog.keyring.token_key.is_some() {
            let last = self.meta.tokens.last_serial;
            self.keyring().close_token_key(last);
        }
    }

    /// Nothing says whether the lines that are gone were trimmed by [the old rule](super::Old::NotesEndWithBuckets).
    /// Later ones are not, so the doubt ends here.
    fn bound_lost_notes(&mut self) {
        let last_removed = self.meta.retained.history_from.0.saturating_sub(1);
        if last_removed > 0 {
            self.buffer.put(ByPosition::History.last_removed(LogFilter::NAMESAKES), &last_removed);
        }
    }
}
