//! The versions of an object. These are stored formats: add variants at the end.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Condition, DefaultRetention, Info, Key, ListRequest, Name, Position, Retention, Tags};

const MARKER_SUFFIX: &str = ".deleted";

/// What a bucket does with a value that is overwritten or deleted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Versioning {
    /// It is freed. No bucket returns to this state.
    #[default]
    Off,
    /// Each write is its key's null version, and frees only the null version before it.
    Suspended,
    /// It is kept.
    Enabled,
    /// It is kept, and can be [locked](crate::Lock). No bucket leaves this state.
    Locked(Option<DefaultRetention>),
}

impl Versioning {
    /// Whether each write gets an id of its own.
    pub fn is_enabled(self) -> bool {
        matches!(self, Versioning::Enabled | Versioning::Locked(_))
    }

    /// Whether the bucket has Object Lock.
    pub fn has_locks(self) -> bool {
        matches!(self, Versioning::Locked(_))
    }

    /// The state of a bucket that is asked to take another, or `None` if it may not.
    pub fn changed_to(self, wanted: Versioning) -> Option<Versioning> {
        match (self, wanted) {
            (Versioning::Off, _) => Some(wanted),
            (_, Versioning::Off) | (Versioning::Locked(_), Versioning::Suspended) => None,
            (Versioning::Locked(_), Versioning::Enabled) => Some(self),
            _ => Some(wanted),
        }
    }

    /// The id that a put or a delete gets at a position, if it makes a version.
    pub fn id_at(self, position: Position, is_delete: bool) -> Option<VersionId> {
        match self {
            Versioning::Off => None,
            Versioning::Suspended => Some(VersionId::Null),
            _ if is_delete => Some(VersionId::Marker(position)),
            _ => Some(VersionId::Value(position)),
        }
    }
}

/// Names one of a key's versions. As text it is `null`, `123` or `123.deleted`.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum VersionId {
    /// The value or the marker that was written while versioning was not enabled.
    #[default]
    Null,
    /// The value that was put at this position, even if that is the null version.
    Value(Position),
    /// The marker that the delete at this position left.
    Marker(Position),
}

impl fmt::Display for VersionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            VersionId::Null => f.write_str("null"),
            VersionId::Value(position) => write!(f, "{position}"),
            VersionId::Marker(position) => write!(f, "{position}{MARKER_SUFFIX}"),
        }
    }
}

impl FromStr for VersionId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<VersionId, Self::Err> {
        let id = match text.strip_suffix(MARKER_SUFFIX) {
            Some(position) => position.parse().map(VersionId::Marker),
            None => text.parse().map(VersionId::Value),
        };
        let id = id.unwrap_or(VersionId::Null);
        if id.to_string() == text { Ok(id) } else { Err("that is not the id of a version") }
    }
}

/// Where a value or a marker stands among its key's versions. They form a list, newest first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionState {
    /// Its id.
    pub id: VersionId,
    /// Whether it is a delete marker, which has no bytes.
    pub is_marker: bool,
    /// The position of the next older version.
    pub older: Option<Position>,
    /// The next newer one, unless this is the latest.
    pub successor: Option<Successor>,
}

/// What follows a noncurrent version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Successor {
    /// The position of the next newer version.
    pub position: Position,
    /// Since when it has been noncurrent, in milliseconds since 1970.
    pub since_ms: u64,
}

impl VersionState {
    /// Whether it is the value that a plain read of its key gets.
    pub fn is_current(self) -> bool {
        !self.is_marker && self.successor.is_none()
    }
}

impl Info {
    /// Its place among its key's versions. A key from before versioning has only a null version.
    pub fn state(&self) -> VersionState {
        self.version.as_deref().copied().unwrap_or_default()
    }
}

impl Name {
    /// A version of a key, or else its current value.
    pub fn of(key: Key, id: Option<VersionId>) -> Name {
        if id.is_some() { Name::Versioned { key, id } } else { Name::Key(key) }
    }

    /// A name for the value that this one has found, which holds if that becomes noncurrent.
    pub fn lasting(&self, found: &Info) -> Name {
        match self {
            Name::Key(key) | Name::Versioned { key, .. } if found.version.is_some() => {
                Name::Versioned { key: key.clone(), id: Some(VersionId::Value(found.position)) }
            }
            name => name.clone(),
        }
    }
}

/// What a [`Command::Version`](crate::Command::Version) does. With `may_bypass`, its sender may
/// override a retention in governance mode.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are named for what they are")]
pub enum VersionChange {
    /// Removes the version for good. If it was the latest, the next older one takes its place.
    Delete { condition: Condition, may_bypass: bool },
    /// Replaces or removes its retention.
    Retain { retention: Option<Retention>, may_bypass: bool },
    /// Places or lifts its legal hold.
    Hold(bool),
    /// Replaces its tags. Its bucket needs no versioning.
    Tag(Tags),
}

/// Which versions to list.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct VersionsRequest {
    /// Their keys. The limit counts values, markers and common prefixes.
    pub keys: ListRequest,
    /// Also those of the key `keys.after` itself, if they are older than this one.
    pub after_version: Option<VersionId>,
}

/// One page of versions, by key and then from the newest to the oldest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionListing {
    /// Keys, with their values and markers.
    pub versions: Vec<(String, Info)>,
    /// Common prefixes.
    pub prefixes: Vec<String>,
    /// If there is more: the `after` and `after_version` of the next page.
    pub next: Option<(String, Option<VersionId>)>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_id_has_exactly_one_text() {
        for id in [VersionId::Null, VersionId::Value(Position(7)), VersionId::Marker(Position(7))] {
            assert_eq!(id.to_string().parse(), Ok(id));
        }
        for text in ["", "07", "+7", "NULL", "null.deleted", "7.", "99999999999999999999"] {
            assert!(text.parse::<VersionId>().is_err(), "{text}");
        }
    }
}
