//! The part of the replicated state that every server keeps a copy of. It is stored and sent in
//! [pages](super::catalog_pages).

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shardwright_api::{
    Author, Bucket, BucketConfig, BucketSetting, Fork, Keyring, Modes, PageKey, PagedMap, Phase,
    Position, Quota, Refusal, Renumbering, Tags, Versioning,
};

use crate::model::damage::Damage;
use crate::model::ids::{Generation, ServerId, SetId};
use crate::model::migration::old_catalog;
use crate::model::seat::Voting;
use crate::model::stored;

// Configuration is limited, because every server has all of it in memory.
const BUCKET_CONFIG_BYTES: usize = 64 << 10;
/// A backup's snapshot has all of it, and must fit in one frame.
const ALL_CONFIG_BYTES: usize = 24 << 20;
/// The most configuration that a key limited to some buckets can create, so that it leaves room for
/// other keys.
const KEY_CONFIG_BYTES: usize = 128 << 10;

/// The buckets and their configuration, the sets, the servers' addresses, and the access keys.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    /// The Raft index of its last change.
    pub changed_at: u64,
    /// The buckets, by name.
    pub buckets: PagedMap<String, BucketEntry>,
    /// The configuration of those buckets that have any.
    pub configs: PagedMap<String, Arc<BucketConfig>>,
    /// The size of all that. It is counted from the first record of format 11 on.
    pub config_bytes: Option<usize>,
    /// The phase of every set, including those that have been removed.
    pub phases: BTreeMap<SetId, Phase>,
    /// The address that each server last announced.
    pub addresses: PagedMap<ServerId, Address>,
    /// The access keys, and what is needed to check tokens.
    pub keyring: Arc<Keyring>,
    /// The runs of `cluster recover` that this history has been through, oldest first.
    pub recoveries: Vec<Recovery>,
    /// The extents that cannot be read, although their shares are there.
    pub damage: Damage,
    /// Which set votes.
    pub voting: Voting,
}

impl PageKey for ServerId {
    fn page(&self) -> u8 {
        (self.0 / 32) as u8
    }
}

/// A bucket that exists.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketEntry {
    /// The position at which it was created. That is its identity, which no later bucket of its name
    /// shares. It is 0 for one from long before format 11.
    pub created_at: Position,
    /// When it was created, in milliseconds since 1970. It tells apart the buckets that two histories have created
    /// at one position, so a restore that makes it stand for another bucket adds one.
    pub created_ms: u64,
}

/// One run of `cluster recover`, as the replicated state remembers it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    /// The generation that it began.
    pub generation: Generation,
    /// The first position that the surviving voter did not have.
    pub lost_from: Position,
    /// The position of the recovery's own line in the log. The positions from `lost_from` up to
    /// this one are never used.
    pub position: Position,
}

impl Recovery {
    /// An entry that goes before a recovery's own, and says from where the history had diverged. It covers
    /// no position, so a release that knows nothing of it passes it over.
    pub(crate) fn fork(generation: Generation, disputed_from: Position) -> Recovery {
        Recovery { generation, lost_from: disputed_from, position: Position(0) }
    }
}

/// Where a server can be reached.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Address {
    /// Its `host:port`.
    pub at: String,
    /// Whether it has moved, and whether it may be dialled.
    pub standing: Standing,
    /// The version of its certificate: 0 for the first machine with this server id, and higher for
    /// each replacement.
    pub cert_version: u64,
}

impl Address {
    /// The same address, but unconfirmed unless it is believed.
    pub fn doubted_unless(self, is_believed: bool) -> Address {
        let is_confirmed = is_believed && self.standing.is_confirmed();
        Address { standing: Standing::of(self.standing.has_moved(), is_confirmed), ..self }
    }
}

/// What is known of an address. Earlier releases stored only whether it had moved, as a `bool`, which
/// is encoded as the first two variants are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// It is the one in the cluster's original configuration files.
    Original,
    /// It may differ from that.
    Moved,
    /// As `Original`, but it is not [confirmed](Standing::is_confirmed).
    UnconfirmedOriginal,
    /// As `Moved`, but it is not confirmed.
    UnconfirmedMove,
    /// It is not confirmed. Those that have the same `since` were last confirmed together.
    Doubted {
        /// Whether it may differ from the one in the original configuration files.
        has_moved: bool,
        /// The Raft index at which another server announced a new address.
        since: u64,
    },
}

impl Standing {
    /// The standing that has these two properties.
    pub fn of(has_moved: bool, is_confirmed: bool) -> Standing {
        match (has_moved, is_confirmed) {
            (false, true) => Standing::Original,
            (true, true) => Standing::Moved,
            (false, false) => Standing::UnconfirmedOriginal,
            (true, false) => Standing::UnconfirmedMove,
        }
    }

    /// Whether the address may differ from the one in the original configuration files.
    pub fn has_moved(self) -> bool {
        use Standing::{Doubted, Moved, UnconfirmedMove};
        matches!(self, Moved | UnconfirmedMove | Doubted { has_moved: true, .. })
    }

    /// Since when it has been in doubt, if it is and that is known.
    pub fn doubted_since(self) -> Option<u64> {
        if let Standing::Doubted { since, .. } = self { Some(since) } else { None }
    }

    /// Whether it is known to belong with the newest address of any server. If not, this may be a
    /// copy of the cluster, and the address that of the original's server.
    pub fn is_confirmed(self) -> bool {
        matches!(self, Standing::Original | Standing::Moved)
    }
}

impl Catalog {
    /// All buckets, by name.
    pub fn buckets(&self) -> Vec<Bucket> {
        let buckets = self.buckets.iter();
        buckets
            .map(|(name, &BucketEntry { created_at, created_ms })| Bucket {
                name: name.clone(),
                created_at,
                created_ms,
            })
            .collect()
    }

    /// Where the bucket of this name was created.
    pub fn created_at(&self, bucket: &str) -> Option<Position> {
        self.buckets.get(bucket).map(|entry| entry.created_at)
    }

    /// When it was created.
    pub fn created_ms(&self, bucket: &str) -> Option<u64> {
        self.buckets.get(bucket).map(|entry| entry.created_ms)
    }

    /// Whether one who once had a right to a bucket of this name still has.
    pub fn still_grants(&self, grantee: &shardwright_api::Grantee, bucket: &str) -> bool {
        self.keyring.still_grants(grantee, bucket)
            && !grantee.has_outlived(|| self.created_at(bucket))
    }

    /// A bucket's configuration as it would be with this setting, or `None` if that changes
    /// nothing. The size limits refuse only a setting that makes the configuration larger.
    pub fn configured(
        &self,
        bucket: &str,
        setting: BucketSetting,
        author: Option<&Author>,
    ) -> Result<Option<BucketConfig>, Refusal> {
        self.buckets.get(bucket).ok_or(Refusal::NoSuchBucket)?;
        let old = self.configs.get(bucket).cloned().unwrap_or_default();
        if matches!(&setting, BucketSetting::Rules { expected: Some(it), .. } if *it != old.lifecycle)
        {
            return Err(Refusal::ConditionFailed);
        }
        if matches!(setting, BucketSetting::Versioning(it) if old.versioning.changed_to(it).is_none())
        {
            return Err(Refusal::VersioningStays);
        }
        let mut config = BucketConfig::clone(&old);
        let ends_suspension = self.keyring.suspended.is_replaced_by(bucket, &setting);
        config.set(setting);
        if config == *old && !ends_suspension {
            return Ok(None);
        }
        let (bytes, old_bytes) = (config_bytes(bucket, &config), config_bytes(bucket, &old));
        if bytes <= old_bytes {
            return Ok(Some(config));
        }
        let free_bytes = match self.config_bytes {
            Some(all_bytes) => ALL_CONFIG_BYTES.saturating_sub(all_bytes),
            None => old_catalog::ALL_CONFIG_BYTES.saturating_sub(self.measure_configs()),
        };
        if bytes > BUCKET_CONFIG_BYTES || bytes - old_bytes > free_bytes {
            return Err(Refusal::TooMuchConfig);
        }
        let key = author.and_then(|author| self.keyring.credentials.get(author.id()));
        if let Some(buckets) = key.and_then(|key| key.grant.buckets.as_ref())
            && bytes + self.bytes_of_others(bucket, buckets.iter()) > KEY_CONFIG_BYTES
        {
            return Err(Refusal::TooMuchConfigForKey);
        }
        Ok(Some(config))
    }

    /// Replaces a bucket's configuration.
    pub(crate) fn set_config(&mut self, bucket: &str, config: BucketConfig) {
        let bytes = config_bytes(bucket, &config);
        let old = match config == BucketConfig::default() {
            true => self.configs.remove(bucket),
            false => self.configs.insert(bucket.into(), Arc::new(config)),
        };
        let old_bytes = old.map_or(0, |old| config_bytes(bucket, &old));
        self.config_bytes =
            self.config_bytes.map(|all| all.saturating_add(bytes).saturating_sub(old_bytes));
    }

    /// The size of all configuration, from encoding it.
    pub(crate) fn measure_configs(&self) -> usize {
        self.configs.unsorted().map(|(bucket, config)| config_bytes(bucket, config)).sum()
    }

    /// The size of the configuration of some buckets, leaving out `bucket`.
    fn bytes_of_others<'a>(&self, bucket: &str, names: impl Iterator<Item = &'a String>) -> usize {
        let others = names.filter(|name| *name != bucket);
        others.filter_map(|name| Some(config_bytes(name, self.configs.get(name)?))).sum()
    }

    /// A bucket's quota, if it has any limit.
    pub fn quota(&self, bucket: &str) -> Option<Quota> {
        self.configs.get(bucket).map(|config| config.quota).filter(|it| *it != Quota::default())
    }

    /// Whether a bucket keeps old versions.
    pub fn versioning(&self, bucket: &str) -> Versioning {
        self.configs.get(bucket).map_or(Versioning::Off, |config| config.versioning)
    }

    /// The recovery in which this position was lost or skipped, if there is one.
    pub fn recovery_that_lost(&self, position: Position) -> Option<&Recovery> {
        self.recoveries.iter().find(|it| (it.lost_from..it.position).contains(&position))
    }

    /// What the recoveries from forks have done to the positions that readers see.
    pub fn renumbering(&self) -> Renumbering {
        let pairs = self.recoveries.windows(2).filter(|pair| pair[0].position == Position(0));
        let forks = pairs.map(|pair| Fork {
            disputed: pair[0].lost_from..pair[1].lost_from,
            recovered_at: pair[1].position,
        });
        Renumbering(forks.collect())
    }

    /// The sets that are in a phase.
    pub fn sets(&self, phase: Phase) -> impl Iterator<Item = SetId> {
        self.phases.iter().filter(move |&(_, &is)| is == phase).map(|(&set, _)| set)
    }

    /// Whether a set is to be removed once it is empty. That of the voters is not.
    pub fn is_leaving(&self, set: SetId) -> bool {
        !self.voting.needs(set) && self.is(set, Phase::Draining)
    }

    /// Whether a set is in a phase.
    pub fn is(&self, set: SetId, phase: Phase) -> bool {
        self.phases.get(&set) == Some(&phase)
    }
}

/// The bytes that a bucket's configuration adds to the catalog. The default one is not stored.
fn config_bytes(bucket: &str, config: &BucketConfig) -> usize {
    // What format 11 has added counts only beyond its defaults, so that the limits decide an entry of
    // any format alike.
    let added_bytes = stored::unmarked(&(
        false,
        Modes::default(),
        Versioning::Off,
        Quota::default(),
        Tags::new(),
    ))
    .len()
        + 3 * config.lifecycle.len();
    let bytes = || stored::unmarked(&(bucket, config)).len() - added_bytes;
    if *config == BucketConfig::default() { 0 } else { bytes() }
}
