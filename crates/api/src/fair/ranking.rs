//! A number of bytes for each principal, kept so that the largest is known at any time.

use std::collections::{BTreeMap, BTreeSet};

/// The path to a principal in the tree of clients.
pub(super) type PrincipalId = [u64; 2];

#[derive(Default)]
pub(super) struct Ranking {
    /// Only those that have any bytes.
    bytes: BTreeMap<PrincipalId, u64>,
    by_bytes: BTreeSet<(u64, PrincipalId)>,
    total_bytes: u64,
}

impl Ranking {
    /// Notes that a principal has `new_bytes` in place of `old_bytes`, beside whatever else it has.
    pub(super) fn record(&mut self, principal: PrincipalId, old_bytes: u64, new_bytes: u64) {
        let before = self.bytes.remove(&principal).unwrap_or(0);
        self.by_bytes.remove(&(before, principal));
        let after = before + new_bytes - old_bytes;
        if after > 0 {
            self.bytes.insert(principal, after);
            self.by_bytes.insert((after, principal));
        }
        self.total_bytes = self.total_bytes + new_bytes - old_bytes;
    }

    pub(super) fn of(&self, principal: PrincipalId) -> u64 {
        self.bytes.get(&principal).copied().unwrap_or(0)
    }

    pub(super) fn total_bytes(&self) -> u64 {
        self.total_bytes
    }

    /// The most that any principal has, or any but one.
    pub(super) fn largest(&self, except: Option<PrincipalId>) -> u64 {
        let mut largest_first = self.by_bytes.iter().rev();
        largest_first.find(|&&(_, other)| Some(other) != except).map_or(0, |&(bytes, _)| bytes)
    }
}
