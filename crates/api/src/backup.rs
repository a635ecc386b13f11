//! What a cluster offers to `shardwright backup`: a name for each state of its history, snapshots
//! that outlast overwrites and deletes, and the writes that only a restore makes.
//!
//! These types are replicated, and backups keep them as JSON, so this is a stored format twice over:
//! add variants at the end, and give new fields a default.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{
    BucketConfig, Credential, Key, Keyring, Lock, Position, RevokedTokens, Secret, Suspended, Tags,
    TokenRecord, TokenSerial, VersionId, Versioning,
};

/// 128 bits of BLAKE3. In JSON it is hexadecimal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Digest(pub [u8; 16]);

impl Digest {
    /// The digest of these bytes.
    pub fn of(bytes: &[u8]) -> Digest {
        Digest(*blake3::hash(bytes).as_bytes().first_chunk().expect("it has 32 bytes"))
    }

    /// Names the write at a position, with all that can change of it afterwards.
    pub fn of_state(position: Position, tags: &Tags, lock: Lock) -> Digest {
        Digest::of(&postcard::to_extend(&(position, tags, lock), Vec::new()).expect("it is plain"))
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

impl std::str::FromStr for Digest {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Digest, Self::Err> {
        Ok(Digest(u128::from_str_radix(text, 16)?.to_be_bytes()))
    }
}

impl Serialize for Digest {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { to.collect_str(self) } else { self.0.serialize(to) }
    }
}

impl<'de> Deserialize<'de> for Digest {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Digest, D::Error> {
        if !from.is_human_readable() {
            return Deserialize::deserialize(from).map(Digest);
        }
        String::deserialize(from)?.parse().map_err(de::Error::custom)
    }
}

/// One state of a history. Two clusters that have been at the same point had the same history until
/// then, whatever has since been done to their disks, their memory or their clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Point {
    /// Points are numbered 1, 2, 3…, from the cluster's first snapshot on.
    pub serial: u64,
    /// The position of the last write.
    pub position: Position,
    /// The running hash of all writes, with their values, and of all administrative changes.
    pub digest: Digest,
}

/// A snapshot's name: a random number, which its owner draws. Its upper half is its [`Series`].
pub type SnapshotId = u64;

/// What the snapshots for one line of heads have in common. Those with 0 belong to none.
pub type Series = u32;

/// The series of a restore's snapshots. Nothing expires while the cluster holds one of those.
pub const RESTORE_SERIES: Series = Series::MAX;

/// A snapshot's series.
pub fn series_of(id: SnapshotId) -> Series {
    (id >> Series::BITS) as Series
}

/// The name of one run of `backup restore`: a random number, which it draws.
pub type AttemptId = u64;

/// The most values whose headers one request asks for.
pub const MAX_HEADS_AT_ONCE: usize = 128;

/// The header in which a restore's requests give their [`Fence`].
pub const RESTORE_HEADER: &str = "x-shardwright-restore";
const OLD: &str = "old-";

/// What must hold for a restore's write to take effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fence {
    /// This attempt is open.
    pub attempt: AttemptId,
    /// The version that it replaces, removes or changes still has this [state](Digest::of_state).
    pub seen: Option<Digest>,
    /// Whether it adds an old version, which must not be read as its key's value. It has then seen nothing.
    pub is_old: bool,
}

impl fmt::Display for Fence {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", if self.is_old { OLD } else { "" }, self.attempt)?;
        self.seen.map_or(Ok(()), |seen| write!(f, ".{seen}"))
    }
}

impl std::str::FromStr for Fence {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Fence, Self::Err> {
        let (is_old, text) = text.strip_prefix(OLD).map_or((false, text), |rest| (true, rest));
        let (attempt, seen) =
            text.split_once('.').filter(|_| !is_old).map_or((text, None), |it| (it.0, Some(it.1)));
        Ok(Fence { attempt: attempt.parse()?, seen: seen.map(str::parse).transpose()?, is_old })
    }
}

/// What a cluster knows of a bucket, beside its settings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketOrigin {
    /// The position at which it was created.
    pub created_at: Position,
    /// No other bucket of its name has this, in any history. A restored bucket has that of the head's.
    pub identity: Digest,
    /// Whether a restore has given it that.
    pub is_restored: bool,
    /// Whether a restore has begun to replace its settings, and nobody has changed any since.
    pub is_half_configured: bool,
}

/// Consecutive positions, all of which a restore has taken.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoredRun {
    /// The positions.
    pub positions: Range<Position>,
    /// The head that was being restored.
    pub head: Point,
}

/// A change that a backup or a restore asks for. Each is harmless if it is repeated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the variants say it")]
pub enum BackupChange {
    /// Takes a snapshot of the values written `after` a position: they stay readable until it ends.
    /// It is refused unless the history has passed through `parent`, the point of the backup's last head.
    Take { id: SnapshotId, parent: Option<Point>, after: Position },
    /// Shows that a snapshot's owner is alive. The cluster ends a snapshot that is not renewed.
    Renew(SnapshotId),
    /// Ends a snapshot. If it `is_head` of a backup, the cluster remembers its point.
    Release { id: SnapshotId, is_head: bool },
    /// Changes nothing, but notes in the audit trail that the author has read all secrets.
    ReadSecrets,
    /// Begins the restore of a head. If `skip_from` is given, it must be the next position, and the log
    /// skips to the head's. Appends can then be placed there, and are not listed until the restore ends.
    Begin { head: Point, skip_from: Option<Position> },
    /// Replaces a bucket's whole configuration. If it `is_suspended`, its public access must be confirmed.
    Configure { bucket: String, config: BucketConfig, is_suspended: bool },
    /// Adds credentials, other than those that the cluster has revoked, and adds revocations.
    Merge(Access),
    /// Finishes the restore of the head at this point.
    Finish(Point),
    /// Opens an attempt at a restore, and closes the last, which must be `after`.
    Open { id: AttemptId, after: Option<AttemptId> },
    /// Closes an attempt: none of its writes takes effect from now on, and its uploads are aborted.
    Close(AttemptId),
    /// Makes a change only if this attempt is open.
    Within(AttemptId, Box<BackupChange>),
    /// Sets a bucket's versioning, and leaves its other settings.
    KeepVersions { bucket: String, versioning: Versioning },
    /// Sets a bucket's [`BucketOrigin`]. Without an `identity`, it keeps the one that it has.
    Mark { bucket: String, identity: Option<Digest>, is_half_configured: bool },
    /// From level 14: skips these positions, as `Begin` does, in a restore that has begun.
    Skip(Range<Position>),
    /// From level 14: ends the temporary keys for a bucket, which is about to get another's objects.
    EndTemporaryKeys(String),
    /// From level 14: gives no new token a serial number up to `last`, so that a later `Merge` can. Nobody
    /// may know the `random` text.
    ReserveSerials { last: TokenSerial, random: Secret },
}

/// What a backup or a restore wants to know.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the variants say it")]
pub enum BackupQuery {
    /// The cluster's [`Ancestry`].
    Ancestry,
    /// One page of the points with these serial numbers. They are trimmed with the log's history.
    Points(Range<u64>),
    /// A [`Snapshot`].
    Snapshot(SnapshotId),
    /// One page of all of a snapshot's values. A value that dies meanwhile may be listed twice.
    Values { id: SnapshotId, from: Vec<u8> },
    /// One page of the writes in a snapshot, in order. Some that have been superseded are left out.
    Writes { id: SnapshotId, from: Vec<u8> },
    /// One page of the tokens and the revoked keys. The last has the rest of the [`Access`].
    Access { with_secrets: bool, from: Vec<u8> },
    /// The last attempt at a restore, and one page of the [`RestoredRun`]s that begin at `from` or later.
    Restores { from: Position },
    /// One page of `Values`, or of `Writes`, with the tags that the values have in the snapshot.
    Tagged { id: SnapshotId, from: Vec<u8>, only_writes: bool },
    /// The [`BucketOrigin`] of each bucket that there is now.
    Origins,
    /// The head whose restore is unfinished.
    Restoring,
}

/// The answer to a [`BackupQuery`]. A page comes with the `from` of the next, if there is one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the queries say it")]
pub enum BackupAnswer {
    Ancestry(Ancestry),
    Points(Vec<Point>),
    Snapshot(Snapshot),
    Items(Vec<Item>, Option<Vec<u8>>),
    Access(Access, Option<Vec<u8>>),
    Restores(Option<AttemptId>, Vec<RestoredRun>),
    Tagged(Vec<Item>, Vec<(Position, Tags)>, Option<Vec<u8>>),
    Origins(BTreeMap<String, BucketOrigin>),
    Restoring(Option<Point>),
}

/// Where a cluster's history is, and what it remembers of backups.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestry {
    /// Its current point, unless it has never had a snapshot.
    pub point: Option<Point>,
    /// The points of its backups' latest heads. No trim removes these.
    pub landmarks: Vec<Point>,
    /// The point of the last head that was restored into it, which may be of another history.
    pub restored: Option<Point>,
    /// Whether a recovery has yet to replay or give up some writes.
    pub is_undecided: bool,
}

/// A cluster at one point, apart from its values.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// The point.
    pub point: Point,
    /// The log had been trimmed before this position.
    pub trimmed_before: Position,
    /// The buckets.
    #[serde(serialize_with = "crate::acl::show_configs")]
    #[serde(deserialize_with = "crate::acl::read_configs")]
    pub buckets: BTreeMap<String, Arc<BucketConfig>>,
    /// The serial number of the point at which anyone but a restore last configured a bucket.
    pub configured_at: u64,
    /// The head whose restore has begun and is unfinished.
    pub restoring: Option<Point>,
    /// The positions that unfinished restores have skipped. Their own writes begin at its end, even if it
    /// is empty.
    pub skipped: Range<Position>,
    /// The position after the last that any restore has skipped.
    pub skipped_before: Position,
    /// The buckets whose public access a recovery has suspended. Their configuration here includes it.
    pub suspended: BTreeSet<String>,
}

/// One entry of a snapshot's listing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Item {
    /// A value.
    Value(Version),
    /// A key was deleted.
    Deleted(Key),
    /// A version of a key was removed.
    Removed(Key, VersionId),
}

/// The value of one write. It is read as a [`Name::Version`](crate::Name).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    /// Its key, unless it was appended.
    pub key: Option<Key>,
    /// The write's position.
    pub position: Position,
    /// Its length in bytes.
    pub size: u64,
    /// Its entity tag, as [`Etag`](crate::Etag) displays it.
    pub etag: String,
    /// The lengths of its parts, if it was uploaded in parts.
    pub parts: Vec<u64>,
    /// Two versions with one fingerprint have the same bytes and headers. The reverse need not hold.
    pub fingerprint: Digest,
    /// What it is among its key's versions, if its bucket has versions.
    #[serde(default)]
    pub kept: Option<KeptVersion>,
}

/// What a backup has of a version, beside its value. Its position orders it among the others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptVersion {
    /// Its id.
    pub id: VersionId,
    /// Whether it is a delete marker.
    pub is_marker: bool,
    /// Its retention and its legal hold.
    pub lock: Lock,
}

impl Version {
    /// Whether it is a delete marker, and so has no value.
    pub fn is_marker(&self) -> bool {
        self.kept.is_some_and(|kept| kept.is_marker)
    }
}

/// An access key's identity. A revoked id can be imported again, and is then another key.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs, reason = "as in `Credential`")]
pub struct KeyIdentity {
    pub id: String,
    pub created_ms: u64,
}

/// Some of a cluster's credentials and revocations. Any two can be merged, and revocations win.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Access {
    /// Access keys. One without its secret can only narrow the same key's grant.
    pub keys: Vec<Arc<Credential>>,
    /// Access keys that have been revoked.
    pub revoked_keys: Vec<KeyIdentity>,
    /// The ids of founding keys that have been revoked.
    pub retired: BTreeSet<String>,
    /// The keys that sign tokens, oldest first. What follows holds for a serial number only in a cluster
    /// that has the same key for it.
    pub token_keys: Vec<TokenKey>,
    /// The last serial number that has been given to a token.
    pub last_token: TokenSerial,
    /// Tokens.
    pub tokens: Vec<(TokenSerial, TokenRecord)>,
    /// Tokens that have been revoked.
    pub revoked_tokens: RevokedTokens,
    /// What a recovery has suspended.
    pub suspended: Suspended,
}

impl Access {
    /// The same, with no secrets. Those of the access keys are empty.
    pub fn without_secrets(mut self) -> Access {
        self.keys.iter_mut().for_each(|key| Arc::make_mut(key).secret.0.clear());
        self.token_keys.iter_mut().for_each(|key| key.secret = None);
        self
    }

    /// The serial numbers for which it has the same key as these have.
    pub fn serials_shared_with(&self, keys: &[TokenKey]) -> Vec<Range<TokenSerial>> {
        let pairs = self.token_keys.iter().flat_map(|own| keys.iter().map(move |it| (own, it)));
        let same = pairs.filter(|(own, other)| own.digest == other.digest);
        same.filter_map(|(own, other)| overlap(&own.serials, &other.serials)).collect()
    }

    /// Those among them that it has revoked.
    pub fn revoked_under(&self, keys: &[TokenKey]) -> Vec<Range<TokenSerial>> {
        let within =
            |shared| self.revoked_tokens.iter().filter_map(move |it| overlap(&it, &shared));
        self.serials_shared_with(keys).into_iter().flat_map(within).collect()
    }
}

fn overlap(one: &Range<u64>, other: &Range<u64>) -> Option<Range<u64>> {
    Some(one.start.max(other.start)..one.end.min(other.end)).filter(|both| !both.is_empty())
}

/// A key that signs tokens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenKey {
    /// The serial numbers that it has been used for.
    pub serials: Range<TokenSerial>,
    /// Its digest.
    pub digest: Digest,
    /// The key itself.
    pub secret: Option<Secret>,
}

impl TokenKey {
    /// Once it has been dropped with the last token, it is as a revoked access key of this identity.
    pub fn identity(&self) -> KeyIdentity {
        KeyIdentity { id: format!("tokens {}", self.digest), created_ms: 0 }
    }
}

impl Keyring {
    /// All its keys for tokens, given the last serial number.
    pub fn token_keys(&self, last_token: TokenSerial) -> Vec<TokenKey> {
        let current = self.token_key.clone().map(|key| (last_token, key));
        let mut end = 1;
        let describe = |(last, key): (TokenSerial, Secret)| TokenKey {
            serials: std::mem::replace(&mut end, last.saturating_add(1))..end,
            digest: Digest::of(key.0.as_bytes()),
            secret: Some(key),
        };
        self.earlier_token_keys.iter().cloned().chain(current).map(describe).collect()
    }
}

impl Credential {
    /// Its identity.
    pub fn identity(&self) -> KeyIdentity {
        KeyIdentity { id: self.id.clone(), created_ms: self.created_ms }
    }
}
