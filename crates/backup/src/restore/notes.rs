//! What a restore tells of the things that it leaves otherwise than the head has them.

use std::collections::BTreeSet;
use std::fmt;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::parts::{Fact, Facts};
use crate::format::Slot;
use crate::spool::Spool;

/// What a note is about.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    Slot(Slot),
    Bucket(String),
}

/// Sentences for the operator about the buckets or about one part, and what they name.
#[derive(Default, Serialize, Deserialize)]
pub struct Notes {
    pub lines: Vec<String>,
    pub subjects: BTreeSet<Subject>,
}

impl Notes {
    pub fn add(&mut self, subject: impl Into<Subject>, what: &str) {
        let subject = subject.into();
        self.lines.push(format!("{subject} {what}"));
        self.subjects.insert(subject);
    }

    pub fn names(&self, subject: impl Into<Subject>) -> bool {
        self.subjects.contains(&subject.into())
    }
}

/// All that the operator is to be told.
#[derive(Default)]
pub struct Report {
    pub conflicts: Spool<String>,
    pub kept: Spool<String>,
    pub missing: Spool<String>,
    /// As in [`Restored`](super::Restored).
    pub left_out: usize,
    /// The buckets that are named as kept.
    pub buckets: BTreeSet<String>,
    /// The slots that are named, and whatever else the check needs of the first survey.
    pub facts: Facts,
}

impl Report {
    pub async fn keep(&mut self, Notes { lines, subjects }: Notes) -> Result<()> {
        for subject in subjects {
            match subject {
                Subject::Slot(slot) => self.name_as_kept(slot).await?,
                Subject::Bucket(bucket) => _ = self.buckets.insert(bucket),
            }
        }
        self.kept.extend(lines)
    }

    pub async fn name_as_kept(&mut self, slot: Slot) -> Result<()> {
        self.facts.push(slot.whole_key(), &Fact::Kept(slot)).await
    }

    /// Notes why some slots could not be restored.
    pub async fn miss(
        &mut self,
        slots: impl IntoIterator<Item = (Slot, impl fmt::Display)>,
    ) -> Result<()> {
        for (slot, why) in slots {
            self.missing.push(&format!("{slot}: {why}"))?;
            self.facts.push(slot.whole_key(), &Fact::Missing(slot)).await?;
        }
        Ok(())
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
        }
    }
}
