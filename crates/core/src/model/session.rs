//! Exactly-once application of batches, and the rule for when an uncommitted pack's shares may be
//! dropped.
//!
//! A session remembers each batch's outcome until its gateway *releases* it, so a retried batch
//! gets its first answer. A released batch is never applied afterwards, and nor is any batch of a
//! closed session. A batch that is applied, released or in a closed session is *decided*. If a pack
//! of a decided batch is not in the pack table, it never will be, so its shares can be dropped.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shardwright_api::{Position, Receipt, Refusal, checksum};

use crate::flaws::Flaw;
use crate::model::ids::ServerId;
use crate::model::rows::Hash;
use crate::model::stored;

/// What became of a batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// Each write took effect or was refused.
    Applied(Arc<[Result<Position, Refusal>]>),
    /// Nothing happened, because a cover counted a server that has since rejoined or retracted.
    /// That does not decide the batch, so its shares are kept and it may be proposed with new
    /// covers. A session remembers this outcome only for a batch that is malformed.
    Uncovered,
    /// Like `Applied`, if some write has a version to tell.
    Answered(Arc<[Result<Receipt, Refusal>]>),
}

impl Outcome {
    /// The outcome of a batch whose writes had these results.
    pub fn of(results: impl Iterator<Item = Result<Receipt, Refusal>> + Clone) -> Outcome {
        match results.clone().flatten().any(|receipt| receipt.version.is_some()) {
            true => Outcome::Answered(results.collect()),
            false => Outcome::Applied(results.map(|it| it.map(|it| it.position)).collect()),
        }
    }

    /// The result of each write, if the batch was applied.
    pub fn results(&self) -> Option<Arc<[Result<Receipt, Refusal>]>> {
        match self {
            Outcome::Applied(results) => {
                Some(results.iter().map(|it| it.map(Receipt::from)).collect())
            }
            Outcome::Answered(results) => Some(results.clone()),
            Outcome::Uncovered => None,
        }
    }
}

/// A hash of a batch's writes, and of the moment at which it began. Before format 11 it is zero.
///
/// A gateway that is resumed from a snapshot may use an id that its later self has used. It must not
/// take that batch's outcome for its own, even if the two have the same writes.
///
/// It ends with a mark and a checksum of the writes alone, so that the leader can check what it has
/// encoded. To the voters all of it is opaque.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest([u8; 8]);

impl Digest {
    const MARK: [u8; 2] = *b"cs";

    /// The digest of these writes, in a batch that began at this moment.
    pub fn of(moment: u64, writes: &impl Serialize) -> Digest {
        let [x, y, z, _] = checksum(&stored::unmarked(writes)).to_le_bytes();
        let Hash([a, b, c, ..]) = Hash::of(&stored::unmarked(&(moment, writes)));
        let [m, n] = Digest::MARK;
        Digest([a, b, c, m, n, x, y, z])
    }

    /// Whether it has a checksum, and these encoded writes have another. One in 65,536 of the digests
    /// of a release before format 12 only seems to have one.
    pub(crate) fn contradicts(self, writes: &[u8]) -> bool {
        self.0[3..5] == Digest::MARK && self.0[5..] != checksum(writes).to_le_bytes()[..3]
    }
}

/// A batch's outcome, as its session remembers it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Decision {
    pub(crate) sequence: u64,
    pub(crate) digest: Digest,
    pub(crate) outcome: Outcome,
}

/// The batches whose outcomes a gateway no longer needs. They finish out of order, hence the
/// exceptions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// Every sequence number below this is released, apart from those in `except`.
    pub below: u64,
    /// The batches below `below` that are still in flight, in ascending order.
    pub except: Vec<u64>,
}

impl Release {
    /// Whether a sequence is released.
    pub fn contains(&self, sequence: u64) -> bool {
        sequence < self.below && self.except.binary_search(&sequence).is_err()
    }

    /// Whether `other` would add nothing to this.
    pub fn includes(&self, other: &Release) -> bool {
        self.union(other) == *self
    }

    fn is_valid(&self) -> bool {
        self.except.is_sorted()
    }

    fn union(&self, other: &Release) -> Release {
        let (older, newer) = if self.below <= other.below { (self, other) } else { (other, self) };
        let except = newer.except.iter().copied().filter(|&open| !older.contains(open));
        Release { below: newer.below, except: except.collect() }
    }
}

/// One run of one gateway.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Session {
    /// The gateway.
    pub server: ServerId,
    /// The nonce of the record that opened it.
    pub nonce: u64,
    pub(super) released: Release,
    /// The outcomes that have not been released, by sequence number. A vector is used because there
    /// are few, and every voter copies them in each round that changes one.
    pub(super) outcomes: Vec<Decision>,
}

impl Session {
    pub(crate) fn new(server: ServerId, nonce: u64) -> Session {
        Session { server, nonce, released: Release::default(), outcomes: Vec::new() }
    }

    /// What has been released so far.
    pub fn released(&self) -> &Release {
        &self.released
    }

    /// The outcome of a batch that has been applied and not yet released.
    pub fn outcome(&self, sequence: u64) -> Option<&Outcome> {
        self.index_of(sequence).ok().map(|at| &self.outcomes[at].outcome)
    }

    /// Whether another batch than the one with this digest has been applied under its number.
    pub(crate) fn has_rival(&self, sequence: u64, digest: Digest) -> bool {
        self.index_of(sequence).is_ok_and(|at| self.outcomes[at].digest != digest)
            && !Flaw::TakeRivalsOutcome.is_planted()
    }

    /// Whether a record with this sequence would now do nothing.
    pub fn is_decided(&self, sequence: u64) -> bool {
        self.released.contains(sequence) || self.index_of(sequence).is_ok()
    }

    pub(crate) fn is_valid(&self) -> bool {
        self.released.is_valid() && self.outcomes.is_sorted_by(|a, b| a.sequence < b.sequence)
    }

    pub(crate) fn decide(&mut self, decision @ Decision { sequence, .. }: Decision) {
        let is_first = !self.is_decided(sequence) || Flaw::ApplyTwice.is_planted();
        assert!(is_first, "a batch is decided only once");
        match self.index_of(sequence) {
            Ok(at) => self.outcomes[at] = decision,
            Err(at) => self.outcomes.insert(at, decision),
        }
    }

    /// Corrects an outcome that nobody has seen yet, unless it has been released.
    pub(crate) fn amend(&mut self, sequence: u64, outcome: Outcome) {
        if let Ok(at) = self.index_of(sequence) {
            self.outcomes[at].outcome = outcome;
        }
    }

    /// Forgets the outcomes of released batches. A malformed release is ignored.
    pub(crate) fn release(&mut self, release: &Release) {
        if !release.is_valid() {
            return;
        }
        self.released = self.released.union(release);
        for Decision { sequence, .. } in
            self.outcomes.extract_if(.., |it| release.contains(it.sequence))
        {
            assert!(self.released.contains(sequence), "a batch that is decided stays decided");
        }
    }

    fn index_of(&self, sequence: u64) -> Result<usize, usize> {
        self.outcomes.binary_search_by_key(&sequence, |it| it.sequence)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn every_release() -> impl Iterator<Item = Release> {
        (0..5).flat_map(|below| {
            (0..1 << below).map(move |open: u64| Release {
                below,
                except: (0..below).filter(|bit| open >> bit & 1 == 1).collect(),
            })
        })
    }

    #[test]
    fn releases_add_up_in_whichever_order_they_arrive() {
        for (a, b) in every_release().flat_map(|a| every_release().map(move |b| (a.clone(), b))) {
            let mut session = Session::new(ServerId(0), 0);
            session.release(&a);
            session.release(&b);
            for sequence in 0..6 {
                let either = a.contains(sequence) || b.contains(sequence);
                assert_eq!(a.union(&b).contains(sequence), either, "{a:?} {b:?} {sequence}");
                assert_eq!(session.is_decided(sequence), either, "{a:?} {b:?} {sequence}");
            }
        }
    }
}
