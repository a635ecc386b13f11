//! Telling whether a cluster still has the history that a client saw.
//!
//! If all its disks are put back from old copies, a cluster keeps its id, and gives out the same
//! positions again. The log shows that only until it is trimmed. A mark outlasts the log.
//!
//! Servers that are all resumed from snapshots, with their memory, even keep their leader. Only a
//! *pinned* mark shows that: the history itself records how far its reader has got.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// A name for all of a cluster's history up to some moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Mark {
    /// The position of the last write by then.
    pub position: u64,
    /// The index of the last Raft entry.
    pub index: u64,
    /// A hash that covers that entry's leader, and every leader before it.
    pub epoch: u64,
    /// If it is pinned, a number that it shares with the marks that it follows from.
    pub reader: Option<u64>,
}

/// A cluster's history, as of some moment during the request.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// Its end.
    pub mark: Mark,
    /// Whether it continues from the mark that was given. That is not known if none was, or if
    /// hundreds of leaders have come and gone since, or for a pinned one thousands of readers.
    pub continues: Option<bool>,
    /// The [epochs](Mark::epoch_name) that it has had, oldest first, as far as it remembers. If a mark
    /// was given, the first is that which this history has at the mark's index.
    #[serde(default)]
    pub epochs: Vec<String>,
}

impl Mark {
    /// Two histories that both have an epoch are the same up to its beginning.
    pub fn epoch_name(&self) -> String {
        format!("{:016x}", self.epoch)
    }
}

impl fmt::Display for Mark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}.{:016x}", self.position, self.index, self.epoch)?;
        self.reader.map_or(Ok(()), |reader| write!(f, ".{reader:016x}"))
    }
}

impl FromStr for Mark {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Mark, Self::Err> {
        let mut parts = text.splitn(4, '.');
        let mut next = |radix| u64::from_str_radix(parts.next().unwrap_or_default(), radix);
        let (position, index, epoch) = (next(10)?, next(10)?, next(16)?);
        let reader = parts.next().map(|part| u64::from_str_radix(part, 16)).transpose()?;
        Ok(Mark { position, index, epoch, reader })
    }
}

impl From<Mark> for String {
    fn from(mark: Mark) -> String {
        mark.to_string()
    }
}

impl TryFrom<String> for Mark {
    type Error = std::num::ParseIntError;

    fn try_from(text: String) -> Result<Mark, Self::Error> {
        text.parse()
    }
}
