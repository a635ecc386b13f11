//! The decisions of a voter that copies a snapshot: whether it is valid, and when the copy is
//! finished.
//!
//! A snapshot is the tables of one of a peer's checkpoints. Once installed it replaces the whole
//! index, and a row that cannot be decoded would stop the server at every later start. So the list
//! of tables, each row and the cluster metadata are checked first. Only their form is checked: a
//! peer is trusted not to invent a state, as it is trusted not to invent entries of the log.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardwright_api::Phase;

use crate::model::ids::COUNTER_LIMIT;
use crate::model::index::TableInfo;
use crate::model::membership::{Membership, RaftId};
use crate::model::meta::ClusterMeta;
use crate::model::numbering::Span;
use crate::model::seal::checksum;
use crate::model::{rows, stored, validate};

/// The longest key accepted, since the index keeps some keys in memory. No client can cause one
/// this long.
const MAX_KEY_BYTES: usize = 64 << 10;
/// These are far beyond any real index, and keep sums of sizes from overflowing.
const MAX_RUNS: u32 = 1 << 16;
const MAX_TABLES: u32 = 1 << 24;
const MAX_TABLE_BYTES: u64 = 1 << 36;

/// Why a snapshot is abandoned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// The pages do not add up to the list that they claim to be of.
    #[error("its list of tables is garbled")]
    GarbledList,
    /// No index could consist of these tables.
    #[error("its list of tables is malformed")]
    BadList,
    /// The cluster metadata is missing or cannot be decoded, or no log of this cluster could have
    /// led to it.
    #[error("its cluster metadata is malformed")]
    BadMeta,
}

/// A summary of a whole list of tables, which is sent with every page of the list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// The Raft entry after which the checkpoint was taken.
    pub applied: u64,
    /// The number of tables.
    pub tables: u32,
    sum: u32,
}

impl Summary {
    /// Sums up the tables of the checkpoint after entry `applied`.
    pub fn of(applied: u64, tables: &[TableInfo]) -> Summary {
        let sum = checksum(&stored::unmarked(&(applied, tables)));
        Summary { applied, tables: tables.len() as u32, sum }
    }
}

/// A list of tables that is arriving, a page at a time.
#[derive(Default)]
pub struct Listing {
    summary: Option<Summary>,
    /// The tables so far. They are verified only once the list is complete.
    pub tables: Vec<TableInfo>,
}

impl Listing {
    /// Takes the next page. Returns the Raft entry of the checkpoint if the list is now whole.
    pub fn extend(
        &mut self,
        summary: Summary,
        page: Vec<TableInfo>,
    ) -> Result<Option<u64>, Refusal> {
        if *self.summary.get_or_insert(summary) != summary
            || summary.tables > MAX_TABLES
            || page.is_empty()
        {
            return Err(Refusal::GarbledList);
        }
        self.tables.extend(page);
        if self.tables.len() < summary.tables as usize {
            return Ok(None);
        }
        if Summary::of(summary.applied, &self.tables) != summary {
            return Err(Refusal::GarbledList);
        }
        let mut ids = BTreeSet::new();
        let is_valid = |table: &TableInfo| {
            ids.insert(table.id)
                && table.run < MAX_RUNS
                && (table.contents_bytes.into()..MAX_TABLE_BYTES).contains(&table.bytes)
        };
        if !self.tables.is_sorted_by_key(|table| table.run) || !self.tables.iter().all(is_valid) {
            return Err(Refusal::BadList);
        }
        Ok(Some(summary.applied))
    }
}

/// The checksum of a chunk of a table. It covers the table's id and the offset, in case the request
/// was garbled.
pub fn chunk_sum(table_id: u64, offset: u64, bytes: &[u8]) -> u32 {
    checksum(&stored::unmarked(&(table_id, offset, checksum(bytes))))
}

/// Whether a table may hold this row, or this tombstone. Old versions of the cluster metadata are
/// never read, so only the newest is checked, by [`check_meta`].
pub fn is_valid_row(key: &[u8], row: Option<&[u8]>) -> bool {
    key == rows::META
        || key.len() <= MAX_KEY_BYTES
            && row.is_none_or(|row| validate::in_current_format(key, row).is_some())
}

/// Decodes the cluster metadata of a snapshot that claims to be of the state after entry `applied`.
pub fn check_meta(own: Span, applied: u64, row: Option<&[u8]>) -> Result<ClusterMeta, Refusal> {
    let meta = row.and_then(|row| ClusterMeta::decode(row).ok());
    meta.filter(|meta| meta.applied == applied && is_possible(meta, own)).ok_or(Refusal::BadMeta)
}

/// A leader's notice that its log no longer reaches back to a voter, which therefore needs a
/// snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Offer {
    /// The voter's incarnation.
    pub to: RaftId,
    /// The leader's term.
    pub term: u64,
    /// The leader has the entries after this one.
    pub index: u64,
}

impl Offer {
    /// Whether a state, from any voter, may be installed in answer to this offer.
    ///
    /// The voter will acknowledge the state's last entry to this leader. That entry is committed,
    /// and may be beyond the leader's commit index, which does no harm. But if it is of a later
    /// term, the leader has been deposed and may have another entry there, which it would count as
    /// stored.
    pub fn is_met_by(&self, meta: &ClusterMeta) -> bool {
        let Membership { voters, outgoing, learners } = &*meta.membership;
        meta.term <= self.term
            && meta.applied >= self.index
            && [voters, outgoing, learners].iter().any(|ids| ids.contains(&self.to))
    }
}

/// Whether to copy the source's new tables, after a pass that copied `bytes` and lasted `took`.
/// That is quicker than replaying the log for the same period, as long as each pass is under half
/// the size of the one before.
pub fn is_worth_another_pass(
    bytes: u64,
    bytes_before: Option<u64>,
    took: Duration,
    short_pass: Duration,
) -> bool {
    took > short_pass && bytes_before.is_none_or(|before| bytes < before / 2)
}

/// How long to wait for a source that has stopped answering, with `held_bytes` already copied.
///
/// Voters compact independently, so no other source has the same tables. Waiting for as long as it
/// would take to copy them again costs at most twice the better choice. The wait is from 5 s to 15
/// minutes, since a machine that is down for longer than a reboot is unlikely to return soon.
pub fn source_timeout(held_bytes: u64, bytes_per_s: u64) -> Duration {
    // A majority may need this voter within 20 s, and the election may already have taken half of
    // that.
    const RESTART_S: u64 = 5;
    const REBOOT_S: u64 = 900;
    let seconds = (held_bytes / bytes_per_s).clamp(RESTART_S, REBOOT_S);
    Duration::from_secs(if held_bytes == 0 { 0 } else { seconds })
}

/// Whether cluster metadata satisfies the invariants that Raft and the server rely on.
fn is_possible(meta: &ClusterMeta, own: Span) -> bool {
    let counters = 1..COUNTER_LIMIT;
    let phases = &meta.catalog.phases;
    let present = phases.iter().filter(|&(_, &phase)| phase != Phase::Removed);
    counters.contains(&meta.applied)
        && counters.contains(&meta.term)
        && meta.lineage.last_index() == meta.applied
        && meta.numbering.span(own.set) == own
        && meta.sets.contains_key(&meta.catalog.voting.set)
        && meta.catalog.voting.heir.is_none_or(|heir| meta.sets.contains_key(&heir))
        && meta.sets.keys().eq(present.map(|(set, _)| set))
        && meta.catalog.sets(Phase::Active).next().is_some()
        && meta.catalog.sets(Phase::Voting).next().is_none()
        && phases.keys().all(|&set| meta.numbering.has_ids_for(set))
        && meta.sets.iter().all(|(&id, set)| set.is_valid(meta.numbering.shape(id), meta.applied))
        && meta.position.0.max(meta.last_upload).max(meta.tokens.last_serial) < COUNTER_LIMIT
        && meta.retained.is_valid(meta.position)
        && meta.has_valid_counters()
        && meta.backups.is_valid()
        && is_configuration(&meta.membership)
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
    use shardwright_api::Position;
    use shardwright_erasure::Shape;

    use super::*;
    use crate::model::rows::ByPosition;

    fn table(id: u64) -> TableInfo {
        TableInfo { run: 0, id, bytes: 100, contents_bytes: 10, sum: 0 }
    }

    #[test]
    fn a_list_is_believed_only_when_its_pages_add_up() {
        let whole = [table(1), table(2), table(3)];
        let after_one_page = |summary, page: &[TableInfo]| {
            let mut listing = Listing::default();
            assert_eq!(listing.extend(Summary::of(7, &whole), vec![table(1)]), Ok(None));
            listing.extend(summary, page.to_vec())
        };
        let summary = Summary::of(7, &whole);
        let garbled = Err(Refusal::GarbledList);
        assert_eq!(after_one_page(summary, &whole[1..]), Ok(Some(7)));
        assert_eq!(after_one_page(Summary::of(8, &whole), &whole[1..]), garbled);
        assert_eq!(after_one_page(summary, &[table(3), table(2)]), garbled);
        assert_eq!(after_one_page(summary, &[table(2), TableInfo { run: 1, ..table(3) }]), garbled);
        assert_eq!(after_one_page(summary, &whole), garbled);
        assert_eq!(after_one_page(summary, &[]), garbled);
    }

    #[test]
    fn a_list_that_no_index_could_have_is_refused() {
        let lists = [
            [table(1), table(1)],
            [TableInfo { run: 1, ..table(1) }, table(2)],
            [table(1), TableInfo { run: u32::MAX, ..table(2) }],
            [table(1), TableInfo { bytes: 9, ..table(2) }],
            [table(1), TableInfo { bytes: u64::MAX, ..table(2) }],
        ];
        for list in lists {
            let outcome = Listing::default().extend(Summary::of(7, &list), list.into());
            assert_eq!(outcome, Err(Refusal::BadList));
        }
    }

    #[test]
    fn a_row_may_not_be_padded() {
        let (key, row) = (ByPosition::IdempotencyKeys.key(Position(3)), stored::unmarked(&"key"));
        assert!(is_valid_row(&key, Some(&row)) && is_valid_row(&key, None));
        assert!(!is_valid_row(&key, Some(&[&row, &[0; 100][..]].concat())));
    }

    #[test]
    fn a_state_meets_an_offer_unless_it_is_too_old_or_of_a_later_leader() {
        let meta =
            ClusterMeta { applied: 7, term: 2, ..ClusterMeta::genesis(Shape::new(3).unwrap()) };
        let offer = Offer { to: meta.membership.voters[0], term: 2, index: 7 };
        assert!(offer.is_met_by(&meta) && Offer { term: 3, index: 1, ..offer }.is_met_by(&meta));
        assert!(!Offer { index: 8, ..offer }.is_met_by(&meta));
        assert!(!Offer { term: 1, ..offer }.is_met_by(&meta));
        assert!(!Offer { to: u64::MAX, ..offer }.is_met_by(&meta));
    }

    #[test]
    fn passes_go_on_only_while_they_are_long_and_shrink() {
        let second = Duration::from_secs(1);
        assert!(is_worth_another_pass(100, None, 2 * second, second));
        assert!(is_worth_another_pass(10, Some(100), 2 * second, second));
        assert!(!is_worth_another_pass(60, Some(100), 2 * second, second));
        assert!(!is_worth_another_pass(0, Some(0), 2 * second, second));
        assert!(!is_worth_another_pass(100, None, second, second));
    }
}
