//! Checking a snapshot as its pages arrive from a peer.
//!
//! An installed snapshot replaces the whole index, and a row that cannot be read stops the server
//! at every later start. So each row is checked before it is stored. The checks are of form: a peer
//! is trusted not to invent a state, as it is trusted not to invent entries of the log.

use bytes::Bytes;
use shardwright_api::Phase;
use shardwright_code::Shape;

use crate::head::Head;
use crate::ids::{COUNTER_LIMIT, SetId};
use crate::index::Row;
use crate::membership::{Membership, RaftId};
use crate::rows;

/// Many times the longest key that a client can cause. The index keeps some keys in memory.
const MAX_KEY_BYTES: usize = 64 << 10;

/// Why a snapshot is abandoned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// Only the head may end a snapshot.
    #[error("it ends without a head")]
    NoHead,
    /// The pages do not all claim the same Raft entry.
    #[error("its pages come from different states")]
    MixedStates,
    /// A key is not greater than the one before it.
    #[error("its keys do not ascend")]
    OutOfOrder,
    /// A row belongs to no table, or is not what its table holds.
    #[error("a row is malformed")]
    BadRow,
    /// The head cannot be decoded, or no log of this cluster could have led to it.
    #[error("its head is malformed")]
    BadHead,
}

/// What is known of a snapshot that is arriving.
pub struct Incoming {
    shape: Shape,
    /// The Raft entry that the first page claimed.
    applied: Option<u64>,
    last_key: Bytes,
}

impl Incoming {
    /// Expects the first page of a snapshot of a cluster whose sets have this shape.
    pub fn new(shape: Shape) -> Incoming {
        Incoming { shape, applied: None, last_key: Bytes::new() }
    }

    /// The key from which to ask for the next page.
    pub fn next_key(&self) -> Bytes {
        if self.last_key.is_empty() {
            Bytes::new()
        } else {
            [&self.last_key, &[0][..]].concat().into()
        }
    }

    /// Checks the next page, which claims to be of the state after entry `applied`. Returns the head
    /// if this page is the last.
    pub fn check(&mut self, applied: u64, page: &[Row]) -> Result<Option<Head>, Refusal> {
        if *self.applied.get_or_insert(applied) != applied {
            return Err(Refusal::MixedStates);
        }
        let (last_key, last_row) = page.last().ok_or(Refusal::NoHead)?;
        for (key, row) in page {
            if *key <= self.last_key {
                return Err(Refusal::OutOfOrder);
            }
            if key != rows::HEAD && (key.len() > MAX_KEY_BYTES || !rows::is_well_formed(key, row)) {
                return Err(Refusal::BadRow);
            }
            self.last_key = key.clone();
        }
        if last_key != rows::HEAD {
            return Ok(None);
        }
        let head = rows::decode_head(last_row).ok();
        let head = head.filter(|head| head.applied == applied && is_possible(head, self.shape));
        head.map(Some).ok_or(Refusal::BadHead)
    }
}

/// Whether a head has all that Raft and the server take for granted.
fn is_possible(head: &Head, shape: Shape) -> bool {
    let counters = 1..COUNTER_LIMIT;
    let phases = &head.catalog.phases;
    let present = phases.iter().filter(|&(_, &phase)| phase != Phase::Removed);
    counters.contains(&head.applied)
        && counters.contains(&head.term)
        && head.lineage.last_index() == head.applied
        && head.shape == shape
        && head.sets.contains_key(&SetId::FIRST)
        && head.sets.keys().eq(present.map(|(set, _)| set))
        && !head.catalog.is(SetId::FIRST, Phase::Draining)
        && phases.keys().all(|set| set.exists_in(shape))
        && head.sets.values().all(|set| set.is_sound(shape, head.applied))
        && head.position.max(head.last_upload) < COUNTER_LIMIT
        && head.retained.is_sound(head.position)
        && is_configuration(&head.membership)
}

/// The Raft library panics on a configuration that its own changes could not have produced.
fn is_configuration(Membership { voters, outgoing, learners }: &Membership) -> bool {
    let is_set = |ids: &[RaftId]| !ids.contains(&0) && ids.is_sorted_by(|a, b| a < b);
    !voters.is_empty()
        && is_set(voters)
        && is_set(outgoing)
        && is_set(learners)
        && voters.iter().chain(outgoing).all(|id| learners.binary_search(id).is_err())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::recovery::lineage::{Epoch, Lineage};
    use crate::rows::ByPosition;

    fn shape() -> Shape {
        Shape::new(3).unwrap()
    }

    fn row(position: u64) -> Row {
        (ByPosition::IdempotencyKeys.key(position).into(), rows::encode(&"key").into())
    }

    fn after_one_page(applied: u64, page: &[Row]) -> Result<Option<Head>, Refusal> {
        let mut incoming = Incoming::new(shape());
        assert_eq!(incoming.check(7, &[row(1), row(2)]), Ok(None));
        assert!(row(2).0 < incoming.next_key() && incoming.next_key() <= row(3).0);
        incoming.check(applied, page)
    }

    #[test]
    fn a_page_must_continue_the_one_before_it() {
        let lineage = Lineage::ending(7, Epoch::default());
        let head = Head { applied: 7, term: 1, lineage, ..Head::genesis(shape()) };
        let last = [row(3), (rows::HEAD.into(), rows::encode_head(&head).into())];
        assert_eq!(after_one_page(7, &last), Ok(Some(head)));
        assert_eq!(after_one_page(8, &last), Err(Refusal::MixedStates));
        assert_eq!(after_one_page(7, &[row(2)]), Err(Refusal::OutOfOrder));
        assert_eq!(after_one_page(7, &[row(1), row(3)]), Err(Refusal::OutOfOrder));
        assert_eq!(after_one_page(7, &[]), Err(Refusal::NoHead));
    }

    #[test]
    fn a_row_may_not_be_padded() {
        let (key, value) = row(3);
        let padded = [&value, &[0; 100][..]].concat().into();
        assert_eq!(after_one_page(7, &[(key, padded)]), Err(Refusal::BadRow));
    }
}
