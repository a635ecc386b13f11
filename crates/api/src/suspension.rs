//! Access that `cluster recover` has suspended. It is replicated, so this is a stored format.
//!
//! The history that a recovery loses may have revoked any key or token, and closed any bucket to the
//! public. So none of them gives access again until an operator has confirmed it.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;

use serde::{Deserialize, Serialize};

use crate::{BucketSetting, RevokedTokens};

/// What waits for an operator's word.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suspended {
    /// The ids of access keys, which may include founding keys.
    pub keys: BTreeSet<String>,
    /// The serial numbers of tokens.
    pub tokens: RevokedTokens,
    /// The settings that had opened each bucket to the public, and have been taken from it.
    pub buckets: BTreeMap<String, Vec<BucketSetting>>,
}

impl Suspended {
    /// Whether a setting would take the place of one of a bucket's suspended ones.
    pub fn is_replaced_by(&self, bucket: &str, setting: &BucketSetting) -> bool {
        let mut settings = self.buckets.get(bucket).into_iter().flatten();
        settings.any(|it| discriminant(it) == discriminant(setting))
    }

    /// Forgets that one.
    pub fn replace(&mut self, bucket: &str, setting: &BucketSetting) {
        self.buckets.retain(|name, settings| {
            settings.retain(|it| name != bucket || discriminant(it) != discriminant(setting));
            !settings.is_empty()
        });
    }
}

/// An operator's word that some access had not been withdrawn.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Confirmation {
    /// The ids of keys and tokens.
    pub ids: Vec<String>,
    /// The buckets that are to be open to the public again.
    pub buckets: Vec<String>,
    /// Everything that is suspended, whatever the lists say.
    pub all: bool,
}
