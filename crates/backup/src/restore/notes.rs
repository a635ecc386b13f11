//! What a restore tells of the things that it leaves otherwise than the head has them.

use std::collections::BTreeSet;
use std::fmt;

use shardwright_api::Position;

use crate::format::Slot;

/// What a note is about.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    Slot(Slot),
    Bucket(String),
    Appends(Vec<Position>),
}

/// Sentences for the operator, and what they name.
#[derive(Default)]
pub struct Notes {
    pub lines: Vec<String>,
    subjects: BTreeSet<Subject>,
}

impl Notes {
    pub fn add(&mut self, subject: impl Into<Subject>, what: &str) {
        let subject = subject.into();
        self.lines.push(format!("{subject} {what}"));
        match subject {
            Subject::Appends(all) => {
                self.subjects.extend(all.into_iter().map(Slot::Append).map(Subject::Slot))
            }
            subject => _ = self.subjects.insert(subject),
        }
    }

    /// Notes why a slot could not be restored.
    pub fn explain(&mut self, slot: Slot, why: &str) {
        self.lines.push(format!("{slot}: {why}"));
        self.subjects.insert(Subject::Slot(slot));
    }

    pub fn names(&self, subject: impl Into<Subject>) -> bool {
        self.subjects.contains(&subject.into())
    }
}

impl Subject {
    /// The same, but a version's key in place of the version.
    pub fn whole_key(&self) -> Subject {
        match self {
            Subject::Slot(Slot::Version(key, _)) => Subject::Slot(Slot::Object(key.clone())),
            other => other.clone(),
        }
    }
}

impl From<&Slot> for Subject {
    fn from(slot: &Slot) -> Subject {
        Subject::Slot(slot.clone())
    }
}

impl fmt::Display for Subject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Subject::Slot(slot) => slot.fmt(f),
            Subject::Bucket(bucket) => write!(f, "the bucket {bucket}"),
            Subject::Appends(all) => write!(f, "{} appends", all.len()),
        }
    }
}
