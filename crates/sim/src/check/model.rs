//! The reference model: what a single server with no faults would answer, at each position of a
//! given order.
//!
//! It shares no code with the real state machine, so that the two do not share mistakes.

use std::collections::{BTreeMap, BTreeSet};

use shardwright_api::{
    BucketUsage, Command, Condition, Etag, Key, Line, ListRequest, LogRequest, Name, Op, Position,
    Refusal, VersionId,
};

use super::archive::Archive;
use crate::history::{Answer, Request, Value, Version};

/// The result that a write would have.
#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Takes(Op),
    /// It is a retry of the append at this position.
    Repeats(Position),
    Refused(Refusal),
}

/// The store after some prefix of the order.
#[derive(Clone, Default)]
pub struct Contents {
    buckets: BTreeSet<String>,
    objects: BTreeMap<Key, Version>,
    pub archive: Archive,
    /// The appended values that have not been trimmed.
    appends: BTreeMap<Position, Value>,
    pub trimmed_before: Position,
}

impl Contents {
    pub fn apply(&mut self, position: Position, op: &Op) {
        match op {
            Op::CreateBucket { bucket } => drop(self.buckets.insert(bucket.clone())),
            Op::DeleteBucket { bucket } => drop(self.buckets.remove(bucket)),
            Op::Put { key, etag, .. } => {
                self.objects.insert(key.clone(), (position, Value::of(*etag)));
            }
            Op::Delete { key } => drop(self.objects.remove(key)),
            Op::Append { etag, .. } => drop(self.appends.insert(position, Value::of(*etag))),
            Op::Trim { before } => {
                self.trimmed_before = self.trimmed_before.max(*before);
                self.appends = self.appends.split_off(before);
            }
            Op::Recover { .. } | Op::RecoverInDoubt { .. } => {}
            Op::DeleteVersion { .. } | Op::ChangeVersion { .. } => {}
        }
        match self.archive.apply(position, op) {
            Some((key, Some(current))) => drop(self.objects.insert(key.clone(), current)),
            Some((key, None)) => drop(self.objects.remove(key)),
            None => {}
        }
    }

    /// The noncurrent values, and the markers.
    fn old_versions(&self) -> impl Iterator<Item = (&Key, VersionId, Option<Version>)> {
        self.archive
            .all()
            .filter(|&(key, _, held)| held.is_none() || held.as_ref() != self.objects.get(key))
    }

    /// Every live value, and a name to read it by.
    pub fn live(&self) -> impl Iterator<Item = (Name, Version)> {
        let objects = self.objects.iter().map(|(key, &version)| (Name::Key(key.clone()), version));
        let old = self
            .old_versions()
            .filter_map(|(key, id, held)| Some((Name::of(key.clone(), Some(id)), held?)));
        objects
            .chain(old)
            .chain(self.appends.iter().map(|(&at, &value)| (Name::Position(at), (at, value))))
    }

    /// What each bucket holds, found by adding up its objects.
    pub fn usage(&self) -> Vec<BucketUsage> {
        let of_bucket = |name: &String| {
            let objects = self.objects.iter().filter(|(key, _)| key.bucket == *name);
            let sizes: Vec<u64> = objects.map(|(_, (_, value))| value.size).collect();
            let old = self.old_versions().filter(|(key, ..)| key.bucket == *name);
            let old: Vec<u64> =
                old.map(|(.., held)| held.map_or(0, |(_, value)| value.size)).collect();
            BucketUsage {
                name: name.clone(),
                objects: sizes.len() as u64,
                bytes: sizes.iter().sum(),
                versions: old.len() as u64,
                version_bytes: old.iter().sum(),
                ..BucketUsage::default()
            }
        };
        self.buckets.iter().map(of_bucket).collect()
    }

    fn object(&self, key: &Key) -> Result<Version, Refusal> {
        if !self.buckets.contains(&key.bucket) {
            return Err(Refusal::NoSuchBucket);
        }
        self.objects.get(key).copied().ok_or(Refusal::NoSuchKey)
    }

    fn replace(&self, key: &Key, condition: &Condition, op: Op) -> Verdict {
        match self.object(key).map(|(_, value)| value.etag()) {
            Err(Refusal::NoSuchBucket) => Verdict::Refused(Refusal::NoSuchBucket),
            held if holds(condition, held.ok()) => Verdict::Takes(op),
            held => Verdict::Refused(held.err().unwrap_or(Refusal::ConditionFailed)),
        }
    }

    fn list(&self, request: &ListRequest) -> Answer {
        if !self.buckets.contains(&request.bucket) {
            return Answer::Refused(Refusal::NoSuchBucket);
        }
        let wanted = |(key, _): &(&Key, _)| key.bucket == request.bucket && key.key > request.after;
        let mut all =
            self.objects.iter().filter(wanted).map(|(key, &held)| (key.key.clone(), held));
        let objects = all.by_ref().take(request.limit).collect();
        Answer::Listed { objects, more: all.next().is_some() }
    }
}

/// Whether a condition is true of a key that holds this. No client asks when a value was written.
pub fn holds(condition: &Condition, held: Option<Etag>) -> bool {
    match condition {
        Condition::Always => true,
        Condition::Leased(_) => unreachable!("no client takes a lease"),
        Condition::Unchanged(_) | Condition::UnchangedWithTags(_) => {
            unreachable!("no client copies")
        }
        Condition::Absent => held.is_none(),
        Condition::Present => held.is_some(),
        Condition::Matches(tags) => held.is_some_and(|tag| tags.contains(&tag)),
        Condition::Differs(tags) => held.is_none_or(|tag| !tags.contains(&tag)),
        Condition::MatchesFields(expected) => held.is_some_and(|tag| {
            expected.tags.as_ref().is_none_or(|tags| tags.contains(&tag))
                && expected.size.is_none_or(|size| size == Value::of(tag).size)
        }),
    }
}

/// An order, and the store after each of its prefixes.
pub struct Model<'a> {
    order: &'a [Op],
    states: Vec<Contents>,
    /// The cap on history has removed no line from this position on.
    forgotten_before: Position,
}

impl<'a> Model<'a> {
    pub fn replay(order: &'a [Op], forgotten_before: Position) -> Model<'a> {
        let mut contents = Contents { trimmed_before: Position(1), ..Contents::default() };
        let mut states = vec![contents.clone()];
        for (position, op) in Position::FIRST.onwards().zip(order) {
            contents.apply(position, op);
            states.push(contents.clone());
        }
        Model { order, states, forgotten_before }
    }

    pub fn end(&self) -> Position {
        Position(self.order.len() as u64)
    }

    pub fn op(&self, position: Position) -> Option<&Op> {
        self.order.get(position.0.checked_sub(1)? as usize)
    }

    /// The result that a write would have just after position `at`.
    pub fn decide(&self, at: Position, command: &Command) -> Verdict {
        let contents = &self.states[at.0 as usize];
        match command.clone() {
            Command::Disown { .. } | Command::Measure { .. } => {
                unreachable!("only the front end reads playlists")
            }
            Command::Place { .. } => unreachable!("only a restore places appends"),
            Command::CreateBucket { bucket, .. } if contents.buckets.contains(&bucket) => {
                Verdict::Refused(Refusal::BucketExists)
            }
            Command::CreateBucket { bucket, .. } => Verdict::Takes(Op::CreateBucket { bucket }),
            Command::DeleteBucket { bucket } if !contents.buckets.contains(&bucket) => {
                Verdict::Refused(Refusal::NoSuchBucket)
            }
            Command::DeleteBucket { bucket }
                if contents.objects.keys().any(|key| key.bucket == bucket) =>
            {
                Verdict::Refused(Refusal::BucketNotEmpty)
            }
            Command::DeleteBucket { bucket } => Verdict::Takes(Op::DeleteBucket { bucket }),
            Command::Put { key, attributes, condition } => {
                let (size, etag) = (Value::of(attributes.etag).size, attributes.etag);
                contents.replace(&key, &condition, Op::Put { key: key.clone(), size, etag })
            }
            Command::Delete { key, condition } => {
                contents.replace(&key, &condition, Op::Delete { key: key.clone() })
            }
            Command::Append { attributes, idempotency_key } => {
                let op =
                    Op::Append { size: Value::of(attributes.etag).size, etag: attributes.etag };
                let first = idempotency_key.and_then(|_| {
                    (1..=at.0).map(Position).find(|&first| self.op(first) == Some(&op))
                });
                first.map_or(Verdict::Takes(op), Verdict::Repeats)
            }
            Command::CreateLockedBucket { bucket, is_public } => {
                self.decide(at, &Command::CreateBucket { bucket, is_public })
            }
            Command::Version { key, id, change } => {
                contents.archive.decide(key, id.expect("clients name their versions"), &change)
            }
            Command::Trim { before } => Verdict::Takes(Op::Trim { before }),
            Command::Multipart { .. } => unreachable!("an upload is recorded as its put"),
            Command::Limited { .. } => unreachable!("every simulated client may write all buckets"),
            Command::CreateTaggedBucket { .. } => unreachable!("no simulated bucket has tags"),
            Command::Once { .. } | Command::Sealed { .. } | Command::Refuse { .. } => {
                unreachable!("no simulated client is behind a balancer")
            }
        }
    }

    /// Whether the write at `position` is this one.
    pub fn wrote(&self, position: Position, command: &Command) -> bool {
        self.op(position).is_some_and(|op| matches!(self.decide(position - 1, command), Verdict::Takes(taken) if taken == *op))
    }

    /// Whether a request that changes nothing may get this answer just after position `at`.
    pub fn allows(&self, at: Position, request: &Request, answer: &Answer) -> bool {
        let contents = &self.states[at.0 as usize];
        let expected = match request {
            Request::Write(command) => match self.decide(at, command) {
                Verdict::Refused(refusal) => Err(refusal),
                _ => return false,
            },
            Request::Head(name) => self.value(at, name).map(Answer::Described),
            Request::Get(name, span) => self.value(at, name).and_then(|version| {
                let size = version.1.size;
                Ok(Answer::Fetched(version, span.map_or(Ok(0..size), |span| span.within(size))?))
            }),
            Request::List(request) => Ok(contents.list(request)),
            Request::Log(request) => self.log(at, request).map(Answer::Lines),
            Request::Buckets => Ok(Answer::Buckets(contents.buckets.iter().cloned().collect())),
        };
        *answer == expected.unwrap_or_else(Answer::Refused)
            || self.may_have_forgotten(at, request, answer)
    }

    /// The cap trims history by records that take no position, so the order does not show them.
    fn may_have_forgotten(&self, at: Position, request: &Request, answer: &Answer) -> bool {
        let Answer::Refused(refusal) = *answer else { return false };
        let kept_from = self.forgotten_before.min(at + 1);
        match (request, refusal) {
            (Request::Log(request), Refusal::Trimmed { oldest }) => {
                !request.appends_only && request.from < oldest && oldest <= kept_from
            }
            (
                &Request::Head(Name::Position(position))
                | &Request::Get(Name::Position(position), _),
                Refusal::Gone,
            ) => position < kept_from && !matches!(self.op(position), Some(Op::Append { .. })),
            _ => false,
        }
    }

    fn value(&self, at: Position, name: &Name) -> Result<Version, Refusal> {
        let contents = &self.states[at.0 as usize];
        let position = match name {
            Name::Key(key) => return contents.object(key),
            Name::Position(position) => *position,
            Name::Versioned { key, id } => {
                return contents.archive.read(key, id.expect("clients name their versions"));
            }
            Name::Part { .. } | Name::Version { .. } => unreachable!("clients cannot name these"),
        };
        match self.op(position).filter(|_| position <= at) {
            Some(_) if position < contents.trimmed_before => Err(Refusal::Gone),
            Some(Op::Append { etag, .. }) => Ok((position, Value::of(*etag))),
            Some(Op::Put { key, .. }) => {
                let current = contents.object(key).ok().filter(|held| held.0 == position);
                current
                    .or(contents.archive.read(key, VersionId::Value(position)).ok())
                    .ok_or(Refusal::Gone)
            }
            _ => Err(Refusal::NoSuchPosition),
        }
    }

    fn log(&self, at: Position, request: &LogRequest) -> Result<Vec<Line>, Refusal> {
        let oldest = self.states[at.0 as usize].trimmed_before;
        if request.from < oldest {
            return Err(Refusal::Trimmed { oldest });
        }
        let lines = (1..=at.0).map(Position).zip(self.order).skip(request.from.0 as usize - 1);
        let lines =
            lines.filter(|(_, op)| !request.appends_only || matches!(op, Op::Append { .. }));
        Ok(lines
            .take(request.limit)
            .map(|(position, op)| Line { position, op: op.clone(), was: None, stamp: None })
            .collect())
    }
}
