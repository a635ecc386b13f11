//! What DeleteObject and DeleteObjects share: a delete's command, and what to tell its client.

use s3s::S3Result;
use shardwright_api::{
    Command, Condition, Key, Receipt, Refusal, Service, VersionChange, VersionId,
};

use super::{conditions, version};

/// A delete of a key, or of one of its versions.
pub struct Deletion {
    key: Key,
    id: Option<VersionId>,
    /// That id again, if it is a marker's.
    marker: Option<VersionId>,
    allows_missing_key: bool,
}

impl Deletion {
    pub fn prepare(
        (key, id): (Key, Option<VersionId>),
        condition: Condition,
        may_bypass: bool,
    ) -> (Deletion, Command) {
        let marker = id.filter(|id| matches!(id, VersionId::Marker(_)));
        let allows_missing_key = conditions::allows_missing_key(&condition);
        let deletion = Deletion { key: key.clone(), id, marker, allows_missing_key };
        let command = match id {
            Some(_) => Command::Version {
                key,
                id,
                change: VersionChange::Delete { condition, may_bypass },
            },
            None => Command::Delete { key, condition },
        };
        (deletion, command)
    }

    /// Whether this refusal only means that nothing was there to delete.
    pub fn forgives(&self, refusal: Refusal) -> bool {
        refusal == Refusal::NoSuchVersion
            || refusal == Refusal::NoSuchKey && self.allows_missing_key
    }

    /// The marker that it has added or removed, given its receipt if it took effect.
    pub async fn marker(
        &self,
        service: &dyn Service,
        receipt: Option<Receipt>,
    ) -> S3Result<Option<VersionId>> {
        match receipt {
            Some(receipt) if self.id.is_none() => {
                version::id_in(service, (&self.key, receipt), true).await
            }
            _ => Ok(self.marker.or(receipt.and_then(|it| it.version))),
        }
    }
}
