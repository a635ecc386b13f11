//! The part of the replicated state that every server keeps a copy of: small, and seldom changed.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shardwright_api::{Bucket, BucketConfig, BucketSetting, Keyring, Phase, Position, Refusal};

use crate::ids::{ServerId, SetId};
use crate::refounding::Recovery;
use crate::rows;

// Every server is sent all of the catalog in one message when it changes.
const BUCKET_CONFIG_BYTES: usize = 64 << 10;
const ALL_CONFIG_BYTES: usize = 1 << 20;

/// The buckets, the sets, and where the servers are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    /// The Raft index of its last change.
    pub changed_at: u64,
    /// Each bucket, and when it was created.
    pub buckets: BTreeMap<String, u64>,
    /// The configuration of those buckets that have any.
    pub configs: BTreeMap<String, Arc<BucketConfig>>,
    /// Every set that there has ever been.
    pub phases: BTreeMap<SetId, Phase>,
    /// Where each server has last said that it is.
    pub addresses: BTreeMap<ServerId, Address>,
    /// The access keys and tokens.
    pub keyring: Arc<Keyring>,
    /// The recoveries that this history has been through, oldest first.
    pub recoveries: Vec<Recovery>,
}

/// Where a server is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Address {
    /// Its `host:port`.
    pub at: String,
    /// It may not be where the cluster's first configuration files say.
    pub has_moved: bool,
    /// 0 for the seat's first machine, and higher for each that has replaced another.
    pub tenure: u64,
}

impl Catalog {
    /// All buckets, by name.
    pub fn buckets(&self) -> Vec<Bucket> {
        let buckets = self.buckets.iter();
        buckets.map(|(name, &created_ms)| Bucket { name: name.clone(), created_ms }).collect()
    }

    /// A bucket's configuration as it would be with this setting, unless there is no room for that.
    pub fn configured(
        &self,
        bucket: &str,
        setting: BucketSetting,
    ) -> Result<BucketConfig, Refusal> {
        self.buckets.get(bucket).ok_or(Refusal::NoSuchBucket)?;
        let mut config = self.configs.get(bucket).map(|old| (**old).clone()).unwrap_or_default();
        config.set(setting);
        if config == BucketConfig::default() {
            return Ok(config);
        }
        let bytes = rows::encode(&(bucket, &config)).len();
        let others = self.configs.iter().filter(|(name, _)| *name != bucket);
        let others_bytes: usize = others.map(|other| rows::encode(&other).len()).sum();
        if bytes > BUCKET_CONFIG_BYTES || bytes + others_bytes > ALL_CONFIG_BYTES {
            return Err(Refusal::TooMuchConfig);
        }
        Ok(config)
    }

    /// The recovery that has given up a position, if one has.
    pub fn recovery_that_lost(&self, position: Position) -> Option<&Recovery> {
        self.recoveries.iter().find(|it| (it.lost_from..it.position).contains(&position))
    }

    /// The sets that are in a phase.
    pub fn sets(&self, phase: Phase) -> impl Iterator<Item = SetId> {
        self.phases.iter().filter(move |&(_, &is)| is == phase).map(|(&set, _)| set)
    }

    /// Whether a set is to be removed once it is empty. The first never is, since it votes.
    pub fn is_leaving(&self, set: SetId) -> bool {
        set != SetId::FIRST && self.is(set, Phase::Draining)
    }

    /// Whether a set is in a phase.
    pub fn is(&self, set: SetId, phase: Phase) -> bool {
        self.phases.get(&set) == Some(&phase)
    }
}
