//! The bytes of a [`BucketConfig`]. One that uses nothing of level 13 has those of level 12.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::BucketConfig;

/// It stands where level 12 has `varies_by_class`, and its first two variants are encoded as that `bool` was.
#[derive(Serialize, Deserialize)]
enum Extension<Later> {
    False,
    True,
    Extended(bool, Later),
}

impl Serialize for BucketConfig {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            return BucketConfig::serialize(self, to);
        }
        let BucketConfig {
            cors,
            lifecycle,
            policy,
            acl,
            wait_s,
            varies_by_class,
            modes,
            versioning,
            quota,
            tags,
            notifications,
        } = self;
        let extension = match varies_by_class {
            _ if self.needs_level_13() => Extension::Extended(*varies_by_class, (notifications,)),
            true => Extension::True,
            false => Extension::False,
        };
        (cors, lifecycle, policy, acl, wait_s, extension, modes, versioning, quota, tags)
            .serialize(to)
    }
}

impl<'de> Deserialize<'de> for BucketConfig {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<BucketConfig, D::Error> {
        if from.is_human_readable() {
            return BucketConfig::deserialize(from);
        }
        let (cors, lifecycle, policy, acl, wait_s, extension, modes, versioning, quota, tags) =
            Deserialize::deserialize(from)?;
        let (varies_by_class, (notifications,)) = match extension {
            Extension::False => (false, Default::default()),
            Extension::True => (true, Default::default()),
            Extension::Extended(varies_by_class, later) => (varies_by_class, later),
        };
        Ok(BucketConfig {
            cors,
            lifecycle,
            policy,
            acl,
            wait_s,
            varies_by_class,
            modes,
            versioning,
            quota,
            tags,
            notifications,
        })
    }
}

impl BucketConfig {
    /// Whether it has anything that a server of the previous release cannot read.
    pub fn needs_level_13(&self) -> bool {
        !self.notifications.is_empty()
    }
}
