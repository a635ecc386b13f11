//! Which of the directories that have been a server's `shares/` is the current one.
//!
//! A directory that lies beneath a mount point, or is an old copy, has all the marks of a real one, and
//! nothing in it can say that another has been used since. So a server gives its label a higher number
//! at each start, and the replicated state remembers that number. A lower one counts as no label.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::model::ids::ServerId;

/// The number of the newest label of each server of one set.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Labels(BTreeMap<ServerId, u64>);

impl Labels {
    /// The number that a server has recorded last, or 0 if it has recorded none.
    pub fn of(&self, server: ServerId) -> u64 {
        self.0.get(&server).copied().unwrap_or(0)
    }

    pub(crate) fn raise(&mut self, server: ServerId, number: u64) {
        self.0.insert(server, self.of(server).max(number));
    }
}
