//! Access that a recovery or a settled fork has suspended. It is replicated, so this is a stored format.
//!
//! The history that a recovery loses may have revoked any key or token, and closed any bucket to the
//! public. So none of them gives access again until an operator has confirmed it. It may have removed
//! any lifecycle rule too, so until then those delete nothing.

use std::collections::BTreeSet;
use std::mem::discriminant;

use serde::{Deserialize, Serialize};

use crate::{BucketSetting, PagedMap, RevokedTokens};

/// What waits for an operator's word.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suspended {
    /// The ids of access keys, which may include founding keys.
    pub keys: BTreeSet<String>,
    /// The serial numbers of tokens.
    pub tokens: RevokedTokens,
    /// The settings that had opened each bucket to the public, and have been taken from it. Its
    /// lifecycle rules stay in its configuration, and are paused while they are listed here.
    pub buckets: PagedMap<String, Vec<BucketSetting>>,
}

impl Suspended {
    /// Whether a bucket's lifecycle rules are paused.
    pub fn pauses_expiry(&self, bucket: &str) -> bool {
        self.buckets.get(bucket).is_some_and(|settings| settings.iter().any(is_lifecycle))
    }

    /// Whether a setting would take the place of one of a bucket's suspended ones.
    pub fn is_replaced_by(&self, bucket: &str, setting: &BucketSetting) -> bool {
        let mut settings = self.buckets.get(bucket).into_iter().flatten();
        settings.any(|it| are_alike(it, setting))
    }

    /// Forgets that one.
    pub fn replace(&mut self, bucket: &str, setting: &BucketSetting) {
        let Some(settings) = self.buckets.get_mut(bucket) else { return };
        settings.retain(|it| !are_alike(it, setting));
        if settings.is_empty() {
            self.buckets.remove(bucket);
        }
    }
}

fn is_lifecycle(setting: &BucketSetting) -> bool {
    matches!(setting, BucketSetting::Lifecycle(_) | BucketSetting::Rules { .. })
}

fn are_alike(one: &BucketSetting, other: &BucketSetting) -> bool {
    let is_acl = |it: &_| matches!(it, BucketSetting::Public(_) | BucketSetting::Listable);
    discriminant(one) == discriminant(other)
        || is_acl(one) && is_acl(other)
        || is_lifecycle(one) && is_lifecycle(other)
}

/// An operator's word that some access had not been withdrawn.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Confirmation {
    /// The ids of keys and tokens.
    pub ids: Vec<String>,
    /// The buckets whose public access and lifecycle rules are to be in force again.
    pub buckets: Vec<String>,
    /// Everything that is suspended, whatever the lists say.
    pub all: bool,
}
