//! A bucket's configuration: who may read it, from which web pages, and when its objects expire. It
//! is replicated, so this is a stored format: add variants at the end.

use serde::{Deserialize, Serialize};

use crate::{Acl, Mode, Modes, NotificationRule, Quota, Tags, Versioning};

const SECOND_MS: u64 = 1000;
const DAY_MS: u64 = 86_400 * SECOND_MS;

/// A bucket's configuration. A new bucket has the default one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct BucketConfig {
    /// Which web pages may use it. The first rule that matches counts.
    pub cors: Vec<CorsRule>,
    /// When its objects expire. The earliest time counts.
    pub lifecycle: Vec<LifecycleRule>,
    /// Which of its objects anyone may read.
    pub policy: Option<Policy>,
    /// What its ACL lets anyone do.
    #[serde(rename = "is_public")]
    pub acl: Acl,
    /// How many seconds a read waits for a put before it gets 404 or 304, unless it has
    /// `Prefer: wait`.
    pub wait_s: u32,
    /// Whether the lifecycle rules were put with `varies_by_storage_class`. That has no effect, but tools
    /// compare what they read back with what they wrote.
    #[serde(default)]
    pub varies_by_class: bool,
    /// How the keys under some prefixes are read and written.
    #[serde(default)]
    pub modes: Modes,
    /// Whether it keeps old versions, and can lock them.
    #[serde(default)]
    pub versioning: Versioning,
    /// The most that it may hold.
    #[serde(default)]
    pub quota: Quota,
    /// The bucket's own tags.
    #[serde(default)]
    pub tags: Tags,
    /// Which of its writes are announced.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub notifications: Vec<NotificationRule>,
}

/// A new value for one field of a [`BucketConfig`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each is the field of the same name")]
pub enum BucketSetting {
    Cors(Vec<CorsRule>),
    Lifecycle(Vec<LifecycleRule>),
    Policy(Option<Policy>),
    /// Makes the ACL [`Acl::Open`] or [`Acl::Private`].
    Public(bool),
    Wait(u32),
    /// Like `Lifecycle`. With `expected`, it is refused unless those are the rules that it replaces.
    Rules {
        lifecycle: Vec<LifecycleRule>,
        varies_by_class: bool,
        expected: Option<Vec<LifecycleRule>>,
    },
    Modes(Modes),
    /// Changes one of the `modes`, and leaves the others.
    Mode {
        prefix: String,
        mode: Mode,
    },
    /// See [`Versioning::changed_to`].
    Versioning(Versioning),
    QuotaOfBytes(Option<u64>),
    QuotaOfObjects(Option<u64>),
    Tags(Tags),
    /// Makes the ACL [`Acl::Listable`].
    Listable,
    /// Both limits at once.
    Quota(Quota),
    /// From level 13 on.
    Notifications(Vec<NotificationRule>),
}

/// What some web pages may do. Origins and headers are patterns, with one `*` at most.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CorsRule {
    /// Its author's name for it.
    pub id: Option<String>,
    /// The origins of the pages that the rule applies to.
    pub origins: Vec<String>,
    /// The methods that they may use.
    pub methods: Vec<String>,
    /// The headers that they may send.
    pub headers: Vec<String>,
    /// The headers that they may see.
    pub exposed: Vec<String>,
    /// How many seconds a browser may cache the answer to a preflight.
    pub max_age_s: Option<u32>,
}

/// How long the things under one prefix last.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LifecycleRule {
    /// Its author's name for it.
    pub id: String,
    /// It concerns the keys that start with this.
    pub prefix: String,
    /// Whether its author gave the prefix outside a `Filter`, in S3's older form. Tools compare
    /// what they read back with what they wrote.
    pub has_bare_prefix: bool,
    /// A disabled rule is stored, but has no effect.
    pub is_enabled: bool,
    /// How long an object lasts once it is written.
    pub objects: Option<Lifetime>,
    /// How long an unfinished multipart upload lasts once it is begun.
    pub uploads: Option<Lifetime>,
    /// How long a version lasts once it is noncurrent.
    #[serde(default)]
    pub noncurrent: Option<NoncurrentRule>,
    /// How long a delete marker lasts once it is written, if it is its key's only version.
    #[serde(default)]
    pub markers: Option<Lifetime>,
    /// It concerns only the values that have all of these.
    #[serde(default)]
    pub tags: Tags,
}

/// When a noncurrent version expires.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NoncurrentRule {
    /// It has been noncurrent for this long.
    pub lifetime: Lifetime,
    /// And at least this many of its key's noncurrent versions are newer.
    pub newer: u8,
}

/// How long something lasts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lifetime {
    /// This many days and, as in S3, on until the next midnight in UTC.
    Days(u32),
    /// This many seconds.
    Seconds(u32),
    /// Until this many milliseconds after 1970, however new it is.
    Until(u64),
}

/// A bucket policy of the one kind that is understood: one that lets anyone read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    /// As its author wrote it.
    pub document: String,
    /// Anyone may read the keys that start with one of these.
    pub prefixes: Vec<String>,
    /// Anyone may list the bucket with a `prefix` that matches one of these.
    pub listings: Vec<PrefixPattern>,
    /// Anyone may ask for the bucket's region.
    pub shows_location: bool,
}

/// A policy's condition on the `prefix` of a listing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PrefixPattern {
    /// The prefix is this.
    Equals(String),
    /// The prefix starts with this.
    StartsWith(String),
}

impl PrefixPattern {
    /// Whether it allows a listing of this prefix.
    pub fn matches(&self, prefix: &str) -> bool {
        match self {
            PrefixPattern::Equals(allowed) => prefix == allowed,
            PrefixPattern::StartsWith(allowed) => prefix.starts_with(allowed),
        }
    }
}

impl BucketConfig {
    /// The longest that a read may wait for a put, in seconds.
    pub const MAX_WAIT_S: u32 = 300;

    /// Replaces one field.
    pub fn set(&mut self, setting: BucketSetting) {
        match setting {
            BucketSetting::Cors(rules) => self.cors = rules,
            BucketSetting::Lifecycle(rules) => self.lifecycle = rules,
            BucketSetting::Rules { lifecycle, varies_by_class, .. } => {
                (self.lifecycle, self.varies_by_class) = (lifecycle, varies_by_class);
            }
            BucketSetting::Policy(policy) => self.policy = policy,
            BucketSetting::Public(is_open) => self.acl = is_open.into(),
            BucketSetting::Listable => self.acl = Acl::Listable,
            BucketSetting::Wait(wait_s) => self.wait_s = wait_s,
            BucketSetting::Modes(modes) => self.modes = modes,
            BucketSetting::Mode { prefix, mode } => self.modes.set(prefix, mode),
            BucketSetting::QuotaOfBytes(most) => self.quota.bytes = most,
            BucketSetting::QuotaOfObjects(most) => self.quota.objects = most,
            BucketSetting::Quota(quota) => self.quota = quota,
            BucketSetting::Tags(tags) => self.tags = tags,
            BucketSetting::Notifications(rules) => self.notifications = rules,
            BucketSetting::Versioning(wanted) => {
                self.versioning = self.versioning.changed_to(wanted).unwrap_or(self.versioning);
            }
        }
    }

    /// The settings that turn any configuration into this one.
    pub fn into_settings(self) -> impl Iterator<Item = BucketSetting> {
        use BucketSetting::{Cors, Modes, Policy, Rules, Wait};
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
        [
            BucketSetting::Versioning(versioning),
            BucketSetting::QuotaOfBytes(quota.bytes),
            BucketSetting::QuotaOfObjects(quota.objects),
            BucketSetting::Tags(tags),
            BucketSetting::Notifications(notifications),
            acl.setting(),
            Wait(wait_s),
            Modes(modes),
            Policy(policy),
            Cors(cors),
            Rules { lifecycle, varies_by_class, expected: None },
        ]
        .into_iter()
    }

    /// How many seconds a read of a key waits unasked.
    pub fn wait_s_of(&self, key: &str) -> u32 {
        self.modes.wait_s(key).unwrap_or(self.wait_s)
    }

    /// Whether anyone may read a key.
    pub fn is_open(&self, key: &str) -> bool {
        let mut prefixes = self.policy.iter().flat_map(|policy| &policy.prefixes);
        self.acl == Acl::Open || prefixes.any(|prefix| key.starts_with(prefix))
    }

    /// Whether anyone may list the keys under a prefix.
    pub fn is_listable(&self, prefix: &str) -> bool {
        let mut patterns = self.policy.iter().flat_map(|policy| &policy.listings);
        self.acl.is_public() || patterns.any(|pattern| pattern.matches(prefix))
    }

    /// The lifecycle rules that are in force for a key.
    pub fn rules_for(&self, key: &str) -> impl Iterator<Item = &LifecycleRule> {
        self.lifecycle.iter().filter(move |rule| {
            rule.is_enabled
                && key.starts_with(&rule.prefix)
                && key.ends_with(LifecycleRule::suffix_in(&rule.id))
        })
    }

    /// When an object without tags expires, and by which rule.
    pub fn expiry(&self, key: &str, modified_ms: u64) -> Option<(u64, &LifecycleRule)> {
        self.expiry_with(&Tags::new(), key, modified_ms)
    }

    /// The same, for one with these tags.
    pub fn expiry_with(
        &self,
        tags: &Tags,
        key: &str,
        modified_ms: u64,
    ) -> Option<(u64, &LifecycleRule)> {
        let rules = self.rules_for(key).filter(|rule| rule.selects(tags));
        let ends = rules.filter_map(|r| Some((r.objects?.end_ms(modified_ms), r)));
        ends.min_by_key(|&(end_ms, _)| end_ms)
    }
}

impl LifecycleRule {
    /// A rule whose id has this concerns only the keys that end with the rest of the id. S3's filters
    /// have no suffix, and a tool that edits the rules would drop an element that it does not know.
    pub const SUFFIX_MARK: &str = ";suffix=";

    /// Whether a value with these tags has all that it asks for.
    pub fn selects(&self, tags: &Tags) -> bool {
        self.tags.iter().all(|(key, value)| tags.get(key) == Some(value))
    }

    /// The suffix that an id states, which is empty if it states none.
    pub fn suffix_in(id: &str) -> &str {
        id.split_once(Self::SUFFIX_MARK).map_or("", |(_, suffix)| suffix)
    }
}

impl Lifetime {
    /// When something that began at a time is over. Both are in milliseconds since 1970.
    pub fn end_ms(self, start_ms: u64) -> u64 {
        match self {
            Lifetime::Days(days) => {
                (start_ms / DAY_MS + u64::from(days) + 1).saturating_mul(DAY_MS)
            }
            Lifetime::Seconds(seconds) => start_ms.saturating_add(u64::from(seconds) * SECOND_MS),
            Lifetime::Until(end_ms) => end_ms,
        }
    }
}
