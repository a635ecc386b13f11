//! What DeleteObject and DeleteObjects share: a delete's command, and what to tell its client.

use shardwright_api::{
    Command, Condition, Key, Position, Refusal, Service, VersionChange, VersionId, Versioning,
};

use super::conditions;
use crate::version;

/// A delete of a key, or of one of its versions.
pub struct Deletion {
    id: Option<VersionId>,
    /// That id again, if it is a marker's.
    marker: Option<VersionId>,
    allows_missing_key: bool,
}

impl Deletion {
    /// A null version's id does not show whether it is a marker, so this looks it up.
    pub async fn prepare(
        service: &dyn Service,
        (key, id): (Key, Option<VersionId>),
        condition: Condition,
        may_bypass: bool,
    ) -> (Deletion, Command) {
        let marker = match id {
            Some(VersionId::Null) => Box::pin(version::marker(service, &key, id)).await,
            _ => id.filter(|id| matches!(id, VersionId::Marker(_))),
        };
        let allows_missing_key = conditions::allows_missing_key(&condition);
        let command = match id {
            Some(_) => Command::Version {
                key,
                id,
                change: VersionChange::Delete { condition, may_bypass },
            },
            None => Command::Delete { key, condition },
        };
        (Deletion { id, marker, allows_missing_key }, command)
    }

    /// Whether this refusal only means that nothing was there to delete.
    pub fn forgives(&self, refusal: Refusal) -> bool {
        refusal == Refusal::NoSuchVersion
            || refusal == Refusal::NoSuchKey && self.allows_missing_key
    }

    /// The marker that it has added or removed, given its position if it took one.
    pub fn marker(&self, versioning: Versioning, position: Option<Position>) -> Option<VersionId> {
        if self.id.is_some() { self.marker } else { versioning.id_at(position?, true) }
    }
}
