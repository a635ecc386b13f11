//! A number of bytes for each principal, kept so that the largest is known at any time.

use std::collections::{BTreeMap, BTreeSet};

/// The path to a principal in the tree of clients.
pub(super) type PrincipalId = [u64; 2];

#[derive(Default)]
pub(super) struct Ranking {
    /// Usually one principal has all the bytes, and the trees are then empty.
    sole: Option<PrincipalId>,
    /// Only those that have any bytes.
    bytes: BTreeMap<PrincipalId, u64>,
    by_bytes: BTreeSet<(u64, PrincipalId)>,
    total_bytes: u64,
}

impl Ranking {
    /// Notes that a principal has `new_bytes` in place of `old_bytes`, beside whatever else it has.
    pub(super) fn record(&mut self, principal: PrincipalId, old_bytes: u64, new_bytes: u64) {
        if self.total_bytes == 0 {
            self.sole = Some(principal);
        } else if self.sole != Some(principal) {
            if let Some(first) = self.sole.take() {
                self.rank(first, 0, self.total_bytes);
            }
            self.rank(principal, old_bytes, new_bytes);
        }
        self.total_bytes = self.total_bytes + new_bytes - old_bytes;
    }

    fn rank(&mut self, principal: PrincipalId, old_bytes: u64, new_bytes: u64) {
        let before = self.bytes.remove(&principal).unwrap_or(0);
        self.by_bytes.remove(&(before, principal));
        let after = before + new_bytes - old_bytes;
        if after > 0 {
            self.bytes.insert(principal, after);
            self.by_bytes.insert((after, principal));
        }
    }

    pub(super) fn of(&self, principal: PrincipalId) -> u64 {
        if self.sole == Some(principal) {
            return self.total_bytes;
        }
        self.bytes.get(&principal).copied().unwrap_or(0)
    }

    pub(super) fn total_bytes(&self) -> u64 {
        self.total_bytes
    }

    /// The most that any principal has, or any but one.
    pub(super) fn largest(&self, except: Option<PrincipalId>) -> u64 {
        if self.sole.is_some() && self.sole != except {
            return self.total_bytes;
        }
        let mut largest_first = self.by_bytes.iter().rev();
        largest_first.find(|&&(_, other)| Some(other) != except).map_or(0, |&(bytes, _)| bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_short_history_agrees_with_a_plain_list() {
        for history in 0..9_usize.pow(5) {
            let (mut ranking, mut held) = (Ranking::default(), [0; 3]);
            for step in (0..5).map(|at| history / 9_usize.pow(at) % 9) {
                let (who, bytes) = (step / 3, step as u64 % 3);
                ranking.record([who as u64; 2], std::mem::replace(&mut held[who], bytes), bytes);
                assert_eq!(Some(ranking.largest(None)), held.into_iter().max());
                for (who, id) in [0, 1, 2].map(|who| (who, [who as u64; 2])) {
                    let rival = held[(who + 1) % 3].max(held[(who + 2) % 3]);
                    assert_eq!((ranking.of(id), ranking.largest(Some(id))), (held[who], rival));
                }
            }
        }
    }
}
