//! What a backup's objects are called, and what they hold. This is a stored format.
//!
//! | name | holds |
//! |---|---|
//! | `heads/NUMBER-BRANCH-POSITION-SERIAL-DIGEST` | a [`Manifest`] |
//! | `spares/` and the same | a copy of the manifest, written before the receipt |
//! | `receipts/` and the same | nothing: it is written after the manifest, so that the loss of that shows |
//! | `full/` and the same | nothing: it says that every value was copied again for that head |
//! | `kept/` and the same | nothing: it says that a prune must stop at that head |
//! | `parts/NUMBER-RANDOM-DIGEST` | the names of several buckets that were restored together |
//! | `floors/` and the same, then `-DIGEST` | the manifest of the oldest head that a prune has kept, with no parent |
//! | `pages/NUMBER-RANDOM-DIGEST` | [`Record`]s |
//! | `pages/NUMBER-floor-RANDOM-DIGEST` | those of a floor, whose own number is one less |
//! | `data/NUMBER-RANDOM-DIGEST` | the bytes of several small values, or some of a large one; points; credentials |
//!
//! NUMBER is that of the head for which the object was written. A final DIGEST is that of its bytes.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shardwright_api::{
    BucketConfig, ClusterIdentity, Digest, Key, Point, Position, Series, Version, VersionId,
};
use shardwright_client::Metadata;

use crate::progress::Amount;

pub const FORMAT: u32 = 1;
pub const HEADS: &str = "heads/";
pub const SPARES: &str = "spares/";
pub const RECEIPTS: &str = "receipts/";
pub const FULLS: &str = "full/";
/// The heads that a cluster has been given only in part, and that end no branch.
pub const KEPT: &str = "kept/";
pub const PARTS: &str = "parts/";
pub const FLOORS: &str = "floors/";
pub const PAGES: &str = "pages/";
pub const DATA: &str = "data/";

/// A head's name. Heads sort from the oldest to the newest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HeadName {
    /// One more than that of any head which its run saw. Two runs at once may take the same.
    pub number: u64,
    /// A source that does not continue any head begins the next branch.
    pub branch: u64,
    /// The position of the last write in it.
    pub position: Position,
    /// The serial number of its point.
    pub serial: u64,
    /// The digest of its manifest.
    pub digest: Digest,
}

impl HeadName {
    pub(crate) fn parse(text: &str) -> Option<HeadName> {
        let [number, branch, position, serial, digest] = *Vec::from_iter(text.split('-')) else {
            return None;
        };
        let name = HeadName {
            number: number.parse().ok()?,
            branch: branch.parse().ok()?,
            position: position.parse().ok()?,
            serial: serial.parse().ok()?,
            digest: digest.parse().ok()?,
        };
        (name.to_string() == text).then_some(name)
    }
}

impl fmt::Display for HeadName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let HeadName { number, branch, position, serial, digest } = self;
        write!(f, "{}-{branch}-{position}-{serial}-{digest}", padded(*number))
    }
}

/// A head's number as names begin with it, so that they sort by it.
pub fn padded(number: u64) -> String {
    format!("{number:010}")
}

/// How the names begin of the pages of any floor for a head. With the next number, they are safe from
/// another prune that has the same floor.
pub fn floor_pages(head: HeadName) -> String {
    format!("{PAGES}{}-floor", padded(head.number + 1))
}

/// One head.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    pub(crate) format: u32,
    /// It keeps two manifests of one state from having one name.
    pub(crate) nonce: u64,
    /// The cluster that it was taken from.
    pub cluster: ClusterIdentity,
    /// The point of that cluster's history.
    pub point: Point,
    /// An earlier head, all of which that history includes.
    pub parent: Option<HeadName>,
    /// Whether the parent was restored into that history, and so has other positions and points.
    pub(crate) is_after_restore: bool,
    /// Whether the pages list every value, and not only the changes since the parent.
    pub is_base: bool,
    /// It passes from parent to child.
    #[serde(default)]
    pub(crate) series: Series,
    /// The last of its ancestors for which every value was copied again.
    #[serde(default)]
    pub(crate) last_full: Option<HeadName>,
    pub(crate) pages: Vec<Piece>,
    /// The points between the parent's and this one, as far as the cluster still had them.
    pub(crate) points: Vec<Piece>,
    /// The same for the digests of the log's lines.
    pub(crate) lines: Vec<Piece>,
    pub(crate) trimmed_before: Position,
    #[serde(deserialize_with = "read_buckets")]
    pub(crate) buckets: BTreeMap<String, Arc<BucketConfig>>,
    /// The buckets' [identities](shardwright_api::BucketOrigin::identity), as far as the cluster told them.
    #[serde(default)]
    pub(crate) identities: BTreeMap<String, Digest>,
    /// As in the snapshot. Earlier releases did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) skipped_before: Option<Position>,
    /// Whether the head has a spare if it has a receipt. Earlier releases wrote none.
    #[serde(default)]
    pub(crate) has_spare: bool,
    /// The buckets whose public access or lifecycle rules were suspended.
    pub(crate) suspended: BTreeSet<String>,
    /// The credentials and revocations, without any secret.
    pub(crate) access: Piece,
    /// The secrets, encrypted.
    pub(crate) secrets: Option<Piece>,
    /// When it was made, in milliseconds since 1970. Earlier releases did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) made_ms: Option<u64>,
    /// The restore of some buckets that was unfinished.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) unfinished: Option<Unfinished>,
    /// The values that were copied for it.
    pub copied: Amount,
    /// The values that the cluster had at this point, but could not read.
    pub lacking: Vec<Version>,
}

/// A restore of some buckets, during which a head was made.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Unfinished {
    /// The point under which the cluster knows it.
    pub mark: Point,
    /// The head that it restores.
    pub head: HeadName,
    /// Those that it has begun to fill.
    pub buckets: BTreeSet<String>,
}

impl Manifest {
    /// What it refers to, other than its pages and their values.
    pub(crate) fn attachments(&self) -> impl Iterator<Item = &Piece> {
        self.points.iter().chain(&self.lines).chain([&self.access]).chain(&self.secrets)
    }
}

/// A run of bytes in one of the backup's objects.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Piece {
    pub object: Arc<str>,
    pub offset: u64,
    pub len: u64,
    pub digest: Digest,
}

/// One entry of a page.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Record {
    Value(Entry),
    Deleted(Key),
    Removed(Key, VersionId),
}

/// A value, and where the backup has its bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub version: Version,
    pub headers: Metadata,
    /// Its bytes, in order. None is empty.
    pub pieces: Vec<Piece>,
}

impl Record {
    /// Its slot, and what it puts there.
    pub(crate) fn into_change(self) -> (Slot, Option<Entry>) {
        match self {
            Record::Value(entry) => (Slot::of(&entry.version), Some(entry)),
            Record::Removed(key, id) => (Slot::Version(key, id), None),
            Record::Deleted(key) => (Slot::Object(key), None),
        }
    }

    pub(crate) fn into_entry(self) -> Option<Entry> {
        if let Record::Value(entry) = self { Some(entry) } else { None }
    }
}

/// A place that holds one value at a time. The appends sort first, and each key's slots together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Slot {
    /// A position in the log.
    Append(Position),
    /// A key in a bucket without versions.
    Object(Key),
    /// A version of a key in any other.
    Version(Key, VersionId),
}

impl Slot {
    /// The slot that a version was written to.
    pub fn of(version: &Version) -> Slot {
        match (version.key.clone(), version.kept) {
            (None, _) => Slot::Append(version.position),
            (Some(key), None) => Slot::Object(key),
            (Some(key), Some(kept)) => Slot::Version(key, kept.id),
        }
    }

    pub(crate) fn key(&self) -> Option<&Key> {
        match self {
            Slot::Append(_) => None,
            Slot::Object(key) | Slot::Version(key, _) => Some(key),
        }
    }

    /// The same, but a version's key in place of the version.
    pub(crate) fn whole_key(&self) -> Slot {
        self.key().map_or_else(|| self.clone(), |key| Slot::Object(key.clone()))
    }

    fn rank(&self) -> (Option<&Key>, Position, Option<VersionId>) {
        match self {
            Slot::Append(position) => (None, *position, None),
            Slot::Object(key) => (Some(key), Position(0), None),
            Slot::Version(key, id) => (Some(key), Position(0), Some(*id)),
        }
    }

    /// The record which says that it is empty. An append needs none.
    pub(crate) fn emptied(self) -> Option<Record> {
        match self {
            Slot::Append(_) => None,
            Slot::Object(key) => Some(Record::Deleted(key)),
            Slot::Version(key, id) => Some(Record::Removed(key, id)),
        }
    }
}

impl Ord for Slot {
    fn cmp(&self, other: &Slot) -> Ordering {
        self.rank().cmp(&other.rank())
    }
}

impl PartialOrd for Slot {
    fn partial_cmp(&self, other: &Slot) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Display for Slot {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Slot::Append(position) => write!(f, "the append at position {position}"),
            Slot::Version(key, id) => write!(f, "version {id} of {}", Slot::Object(key.clone())),
            Slot::Object(Key { bucket, key }) => write!(f, "{bucket}/{}", key.escape_debug()),
        }
    }
}

fn read_buckets<'de, D: serde::Deserializer<'de>>(
    from: D,
) -> Result<BTreeMap<String, Arc<BucketConfig>>, D::Error> {
    let mut buckets = BTreeMap::deserialize(from)?;
    show_open_acls(&mut buckets);
    Ok(buckets)
}

/// Turns each old `public-read` into a policy, as the raise to level 13 does. Heads and snapshots are
/// compared and restored only in that form.
pub(crate) fn show_open_acls(buckets: &mut BTreeMap<String, Arc<BucketConfig>>) {
    buckets.iter_mut().for_each(|(name, config)| Arc::make_mut(config).show_open_acl(name));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_the_first_release_wrote_can_be_read() {
        let digest = "000102030405060708090a0b0c0d0e0f";
        let name = HeadName::parse(&format!("0000000002-1-7-5-{digest}")).unwrap();
        let piece = format!(r#"{{"object":"data/x","offset":0,"len":1,"digest":"{digest}"}}"#);
        let manifest = format!(
            r#"{{"format":1,"nonce":1,"cluster":"00000000000000ab.0",
            "point":{{"serial":6,"position":9,"digest":"{digest}"}},
            "parent":{{"number":2,"branch":1,"position":7,"serial":5,"digest":"{digest}"}},
            "is_after_restore":false,"is_base":false,"pages":[{piece}],"points":[],"lines":[],
            "trimmed_before":1,"access":{piece},"secrets":null,"copied":{{"count":1,"bytes":1}},
            "buckets":{{"b":{{"cors":[],"lifecycle":[],"policy":null,"is_public":true,"wait_s":0}}}},
            "suspended":[],"lacking":[]}}"#
        );
        let manifest: Manifest = serde_json::from_str(&manifest).unwrap();
        assert_eq!(manifest.parent, Some(name));
        assert_eq!(manifest.buckets["b"].acl, shardwright_api::Acl::Listable);
        assert!(manifest.buckets["b"].is_open("k"));
        let page = format!(
            r#"[{{"deleted":{{"bucket":"b","key":"k"}}}},{{"value":{{"version":{{"key":null,"position":9,
            "size":1,"etag":"{digest}","parts":[],"fingerprint":"{digest}"}},
            "headers":{{"x-amz-meta-place":["cafÃ©"]}},"pieces":[{piece}]}}}}]"#
        );
        let page: Vec<Record> = serde_json::from_str(&page).unwrap();
        let [Record::Deleted(_), Record::Value(entry)] = &page[..] else { panic!("{page:?}") };
        assert_eq!(entry.headers.get("x-amz-meta-place"), Some("café"));
    }

    #[test]
    fn each_acl_comes_back_as_it_was() {
        use shardwright_api::Acl;
        for (acl, json) in
            [(Acl::Private, "false"), (Acl::Open, "true"), (Acl::Listable, "\"listable\"")]
        {
            assert_eq!(serde_json::to_string(&acl).unwrap(), json);
            assert_eq!(serde_json::from_str::<Acl>(json).unwrap(), acl);
        }
    }
}
