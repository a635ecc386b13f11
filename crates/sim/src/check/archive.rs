//! The model of the one bucket that has versions and Object Lock.
//!
//! The order does not show locks. So a value's seed decides which it is put with, and the only change
//! that clients may make to one is to lift its legal hold.

use std::collections::BTreeMap;

use shardwright_api::{
    Key, Lock, Op, Position, Refusal, Retention, RetentionMode, VersionChange, VersionId,
};

use super::model::Verdict;
use crate::history::{Value, Version};

pub const ARCHIVE: &str = "archive";

/// The lock that a value is put into the archive with.
pub fn lock_of(value: Value) -> Lock {
    let for_ever = |mode| Some(Retention { mode, until_ms: u64::MAX });
    match value.seed % 5 {
        0 => Lock { retention: for_ever(RetentionMode::Compliance), legal_hold: None },
        1 => Lock { retention: for_ever(RetentionMode::Governance), legal_hold: None },
        2 => Lock { retention: None, legal_hold: Some(true) },
        _ => Lock::default(),
    }
}

/// Each key's versions by position. `None` is a marker.
#[derive(Clone, Default)]
pub struct Archive(BTreeMap<Key, BTreeMap<Position, Option<(Value, Lock)>>>);

impl Archive {
    /// If the write is to the archive, returns its key and what a plain read of that now gets.
    pub fn apply<'a>(
        &mut self,
        position: Position,
        op: &'a Op,
    ) -> Option<(&'a Key, Option<Version>)> {
        let (Op::Put { key, .. }
        | Op::Delete { key }
        | Op::DeleteVersion { key, .. }
        | Op::ChangeVersion { key, .. }) = Some(op).filter(|op| op.bucket() == Some(ARCHIVE))?
        else {
            return None;
        };
        let versions = self.0.entry(key.clone()).or_default();
        let mut put = |value| versions.insert(position, value);
        match op {
            Op::Put { etag, .. } => _ = put(Some((Value::of(*etag), lock_of(Value::of(*etag))))),
            Op::DeleteVersion { written_at, .. } => _ = versions.remove(written_at),
            Op::ChangeVersion { written_at, .. } => {
                versions.get_mut(written_at)?.as_mut()?.1.legal_hold = None;
            }
            _ => _ = put(None),
        }
        Some((key, versions.last_key_value().and_then(|(&at, held)| Some((at, held.as_ref()?.0)))))
    }

    /// Every version's key and id, and its value unless it is a marker.
    pub fn all(&self) -> impl Iterator<Item = (&Key, VersionId, Option<Version>)> {
        self.0.iter().flat_map(|(key, versions)| {
            versions.iter().map(move |(&at, held)| match held {
                Some((value, _)) => (key, VersionId::Value(at), Some((at, *value))),
                None => (key, VersionId::Marker(at), None),
            })
        })
    }

    pub fn read(&self, key: &Key, id: VersionId) -> Result<Version, Refusal> {
        let found =
            self.all().find(|it| (it.0, it.1) == (key, id)).ok_or(Refusal::NoSuchVersion)?;
        found.2.ok_or(Refusal::DeleteMarker { id })
    }

    pub fn decide(&self, key: Key, id: VersionId, change: &VersionChange) -> Verdict {
        let (VersionId::Value(written_at) | VersionId::Marker(written_at)) = id else {
            unreachable!("the archive has no null versions")
        };
        let lock = match (self.read(&key, id), change) {
            (Ok(_), _) => self.0[&key][&written_at].expect("it is a value").1,
            (Err(Refusal::DeleteMarker { .. }), VersionChange::Delete { .. }) => Lock::default(),
            (Err(refusal), _) => return Verdict::Refused(refusal),
        };
        let &VersionChange::Delete { may_bypass, .. } = change else {
            return Verdict::Takes(Op::ChangeVersion { key, id, written_at });
        };
        match (lock.legal_hold, lock.retention.map(|it| it.mode), may_bypass) {
            (None, None, _) | (None, Some(RetentionMode::Governance), true) => {
                let was_latest = self.0[&key].keys().next_back() == Some(&written_at);
                Verdict::Takes(Op::DeleteVersion { key, id, written_at, was_latest })
            }
            _ => Verdict::Refused(Refusal::Locked),
        }
    }
}
