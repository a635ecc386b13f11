//! A bucket's ACL. Formats before 12 stored a `bool`, and the first two variants are still encoded as one.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{BucketConfig, BucketSetting};

/// What a bucket's ACL lets anyone do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Acl {
    /// Nothing.
    #[default]
    Private,
    /// List it, and read every object. That is what `public-read` did if it was set before level 12.
    /// The raise to level 13 turns it into a policy.
    Open,
    /// List it, as `public-read` does in S3.
    Listable,
}

/// Its form in JSON.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Text {
    Listable,
    #[serde(untagged)]
    IsOpen(bool),
}

impl Acl {
    /// Whether S3's name for it is `public-read`.
    pub fn is_public(self) -> bool {
        self != Acl::Private
    }

    /// The setting that gives it to a bucket.
    pub fn setting(self) -> BucketSetting {
        match self {
            Acl::Listable => BucketSetting::Listable,
            _ => BucketSetting::Public(self.is_public()),
        }
    }
}

impl From<bool> for Acl {
    fn from(is_open: bool) -> Acl {
        if is_open { Acl::Open } else { Acl::Private }
    }
}

impl Serialize for Acl {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            _ if !serializer.is_human_readable() => serializer.serialize_u8(*self as u8),
            Acl::Listable => Text::Listable.serialize(serializer),
            _ => Text::IsOpen(self.is_public()).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Acl {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Acl, D::Error> {
        if deserializer.is_human_readable() {
            return Ok(match Text::deserialize(deserializer)? {
                Text::Listable => Acl::Listable,
                Text::IsOpen(is_open) => is_open.into(),
            });
        }
        let number = u8::deserialize(deserializer)?;
        let known =
            [Acl::Private, Acl::Open, Acl::Listable].into_iter().find(|it| *it as u8 == number);
        known.ok_or_else(|| de::Error::custom("an unknown ACL"))
    }
}

type Configs = BTreeMap<String, Arc<BucketConfig>>;

/// A configuration in a snapshot's JSON. Clients from before level 12 need a `bool` as its ACL, and so take
/// a listable bucket for a private one.
#[derive(Serialize, Deserialize)]
struct Shown {
    #[serde(flatten)]
    config: BucketConfig,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_listable: bool,
}

pub(crate) fn show_configs<S: Serializer>(configs: &Configs, to: S) -> Result<S::Ok, S::Error> {
    if !to.is_human_readable() {
        return configs.serialize(to);
    }
    to.collect_map(configs.iter().map(|(name, config)| {
        let (acl, is_listable) = (Acl::from(config.acl == Acl::Open), config.acl == Acl::Listable);
        (name, Shown { config: BucketConfig { acl, ..BucketConfig::clone(config) }, is_listable })
    }))
}

pub(crate) fn read_configs<'de, D: Deserializer<'de>>(from: D) -> Result<Configs, D::Error> {
    if !from.is_human_readable() {
        return Configs::deserialize(from);
    }
    let whole = |(name, Shown { config, is_listable })| {
        let acl = if is_listable { Acl::Listable } else { config.acl };
        (name, Arc::new(BucketConfig { acl, ..config }))
    };
    Ok(BTreeMap::<String, Shown>::deserialize(from)?.into_iter().map(whole).collect())
}
