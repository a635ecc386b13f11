//! Requests about versions and locks, in the runs that have an [archive](crate::check::ARCHIVE).

use shardwright_api::{Command, Condition, Key, Name, VersionChange};

use super::Client;
use crate::check::{ARCHIVE, lock_of};
use crate::history::{Request, Value};

impl Client {
    /// Turns most of the requests about objects into ones about the archive, which has few keys.
    pub(super) fn divert(&mut self, request: Request) -> Request {
        let (oracle, rng) = (self.cluster.oracle.lock(), &mut self.rng);
        if !oracle.has_archive || rng.chance(0.2) {
            return request;
        }
        let bucket = ARCHIVE.to_owned();
        if !oracle.contents.usage().iter().any(|it| it.name == bucket) {
            return Request::Write(Command::CreateLockedBucket { bucket, is_public: false });
        }
        let all = oracle.contents.archive.all().map(|(key, id, _)| (key, Some(id)));
        let version = rng.try_pick(&Vec::from_iter(all)).filter(|_| rng.chance(0.3));
        let key = Key { bucket, key: format!("k{}", rng.below(3)) };
        match (request, version.map(|(key, id)| (key.clone(), id))) {
            (Request::Get(_, span), Some((key, id))) => Request::Get(Name::of(key, id), span),
            (_, Some((key, id))) => {
                let (condition, may_bypass) = (Condition::Always, rng.chance(0.3));
                let delete = VersionChange::Delete { condition, may_bypass };
                let change = if rng.chance(0.2) { VersionChange::Hold(false) } else { delete };
                Request::Write(Command::Version { key, id, change })
            }
            (Request::Get(Name::Key(_), span), _) => Request::Get(Name::Key(key), span),
            (Request::Write(Command::Put { mut attributes, condition, .. }), _) => {
                attributes.lock = Some(lock_of(Value::of(attributes.etag)));
                Request::Write(Command::Put { key, attributes, condition })
            }
            (Request::Write(Command::Delete { .. }), _) => {
                Request::Write(Command::Delete { key, condition: Condition::Always })
            }
            (request, _) => request,
        }
    }
}
