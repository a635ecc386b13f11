//! How a bucket treats the keys under some of its prefixes. It is replicated, so this is a stored
//! format: add variants at the end.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

/// What takes the place of a redundant prefix, in the words of each message that meets one.
pub const OWN_DIRECTORIES: &str = "give each encoder a directory of its own, and publish one \
    stream from those with `shardwright join`, as docs/join.md shows";

/// The prefixes that have each mode.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Modes {
    /// A new key under one of these can be read while it is being put.
    pub streamed: BTreeSet<String>,
    /// Below level 13, a server of the previous release lets several encoders write the same keys under one
    /// of these. This release refuses a token's write there, and adds none.
    pub redundant: BTreeSet<String>,
    /// The seconds that reads wait, in place of the bucket's. The longest prefix counts.
    pub waits: BTreeMap<String, u32>,
}

/// A change to the modes of one prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mode {
    /// Adds it to [`Modes::streamed`], or removes it.
    Streamed(bool),
    /// Adds it to [`Modes::redundant`], or removes it.
    Redundant(bool),
    /// Sets its entry in [`Modes::waits`], or removes that.
    Wait(Option<u32>),
}

impl Modes {
    /// Changes one mode of exactly this prefix.
    pub fn set(&mut self, prefix: String, mode: Mode) {
        match mode {
            Mode::Streamed(true) => _ = self.streamed.insert(prefix),
            Mode::Streamed(false) => _ = self.streamed.remove(&prefix),
            Mode::Redundant(true) => _ = self.redundant.insert(prefix),
            Mode::Redundant(false) => _ = self.redundant.remove(&prefix),
            Mode::Wait(Some(wait_s)) => _ = self.waits.insert(prefix, wait_s),
            Mode::Wait(None) => _ = self.waits.remove(&prefix),
        }
    }

    /// Whether a key can be read while it is being put.
    pub fn is_streamed(&self, key: &str) -> bool {
        self.streamed.iter().any(|prefix| key.starts_with(prefix))
    }

    /// Whether a key is under one of [`Modes::redundant`].
    pub fn is_redundant(&self, key: &str) -> bool {
        self.redundant.iter().any(|prefix| key.starts_with(prefix))
    }

    /// How long the reads of a key wait, if one of its prefixes says.
    pub fn wait_s(&self, key: &str) -> Option<u32> {
        // Of a key's prefixes, the longest sorts last.
        let longest = self.waits.iter().rfind(|(prefix, _)| key.starts_with(*prefix));
        longest.map(|(_, &wait_s)| wait_s)
    }
}
