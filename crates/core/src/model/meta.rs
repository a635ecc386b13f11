//! The small part of the replicated state, which lives in memory: counters, sets and the catalog.
//!
//! Readers get a copy after every round of applying, so its larger parts are copy-on-write. It is
//! written to the index only at a checkpoint.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shardwright_api::{Phase, Position, TokenSerial, UploadId};
use shardwright_erasure::Shape;

use crate::model::backups::Backups;
use crate::model::catalog::Catalog;
use crate::model::catalog_pages::{Inventory, PageId};
use crate::model::ids::{COUNTER_LIMIT, Generation, Incarnation, ServerId, SetId};
use crate::model::index::{IndexError, Result, View};
use crate::model::labels::Labels;
use crate::model::lineage::Lineage;
use crate::model::losses::Losses;
use crate::model::membership::{Membership, RaftId, raft_id};
use crate::model::numbering::{Numbering, Span};
use crate::model::retained::Retained;
use crate::model::rows;
use crate::model::set::{Member, Set, SetView, Size};
use crate::model::stored::{self, Format};

/// All the replicated state that does not grow with the data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMeta {
    /// The level: the format whose rules are in force. It rises at the same entry on every voter,
    /// whenever each was upgraded: a raise, or the first record of that format.
    pub format: Format,
    /// The size of each set.
    pub numbering: Numbering,
    /// The index of the last Raft entry applied.
    pub applied: u64,
    /// That entry's term.
    pub term: u64,
    /// A hash chain over all the entries up to that one, for detecting divergent histories.
    pub lineage: Lineage,
    /// Raft's configuration at that entry.
    pub membership: Arc<Membership>,
    /// The last position given out.
    pub position: Position,
    /// The id of the last multipart upload begun.
    pub last_upload: UploadId,
    /// The part that every server keeps a copy of, whether or not it votes.
    pub catalog: Arc<Catalog>,
    /// The sets, other than those that have been removed.
    pub sets: BTreeMap<SetId, Arc<Set>>,
    /// How much of the clients' log the index still holds.
    pub retained: Retained,
    /// The nonce of the last `Expire` or `Unschedule` record applied. Its proposer waits to see it
    /// here.
    pub last_expiry: u64,
    /// The index of the last Raft entry that did more than reschedule expiry. Rescheduling can
    /// continue for ever and gives the servers no work, so `settled` is judged at this index.
    pub changed_at: u64,
    /// Counters for the tokens in the index.
    pub tokens: Tokens,
    /// The latest time that a majority of the voters' clocks is known to have passed. No later write
    /// is dated before it.
    pub passed_ms: u64,
    /// The number of deleted keys whose dates are remembered, because they had not passed yet.
    pub tombstones: u64,
    /// None of those dates is before this one.
    pub tombstones_from_ms: u64,
    /// The numbers of the writes whose ids are remembered.
    pub write_ids: Range<u64>,
    /// The latest time at which a write whose id has been forgotten was sent, with any token.
    pub forgotten_ms: u64,
    /// What remains of losses beyond the fault bound.
    pub losses: Arc<Losses>,
    /// The newest labels of each set's servers.
    pub labels: BTreeMap<SetId, Arc<Labels>>,
    /// The running hash of the history, and the snapshots that backups are reading.
    pub backups: Backups,
}

/// Counters for the tokens in the index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tokens {
    /// The last serial number given out.
    pub last_serial: TokenSerial,
    /// How many tokens have rows.
    pub count: u64,
    /// No stored token expires before this time, so a search for expired ones can skip older
    /// tombstones.
    pub expiries_from_ms: u64,
}

impl ClusterMeta {
    /// The state before the first Raft entry, the same on every server, however late it joins.
    pub fn genesis(shape: Shape) -> ClusterMeta {
        let phases = [(SetId::FIRST, Phase::Active)].into();
        let voters = Span::first(shape).servers().map(|server| raft_id(server, Incarnation::FIRST));
        ClusterMeta {
            format: Format::UNMARKED,
            numbering: Numbering::uniform(shape),
            applied: 0,
            term: 0,
            lineage: Lineage::default(),
            membership: Arc::new(Membership { voters: voters.collect(), ..Membership::default() }),
            position: Position(0),
            last_expiry: 0,
            changed_at: 0,
            last_upload: 0,
            tokens: Tokens::default(),
            passed_ms: 0,
            tombstones: 0,
            tombstones_from_ms: 0,
            write_ids: 0..0,
            forgotten_ms: 0,
            losses: Arc::default(),
            labels: BTreeMap::new(),
            backups: Backups::default(),
            catalog: Arc::new(Catalog { phases, ..Catalog::default() }),
            sets: [(SetId::FIRST, Arc::new(Set::founded(shape)))].into(),
            retained: Retained {
                trimmed_before: Position::FIRST,
                appends_from: Position::FIRST,
                history_from: Position::FIRST,
                history_bytes: 0,
                idempotency_from: Position::FIRST,
                idempotency_keys: 0,
                part_gc_from: 0,
                part_gc_cursor: 0,
                part_gc_to: 0,
                skipped_before: Position(0),
                kept_from: 0,
                released_before: 0,
                kept_to: 0,
            },
        }
    }

    /// Whether records could have led to its counts of ids, tombstones and losses.
    pub(crate) fn has_valid_counters(&self) -> bool {
        let Range { start, end } = self.write_ids;
        let counters = [
            end,
            self.tombstones,
            self.losses.undecided(),
            self.losses.replays_made,
            self.catalog.keyring.revision,
        ];
        start <= end && counters.iter().all(|&counter| counter < COUNTER_LIMIT)
    }

    /// The metadata of an index's checkpoint if it has one, and which pages of the catalog have rows.
    pub fn load(view: &dyn View) -> Result<Option<(ClusterMeta, Inventory)>> {
        let Some(row) = view.get(rows::META)? else { return Ok(None) };
        let mut meta = ClusterMeta::decode(&row)?;
        let (catalog, mut stored) = (Arc::make_mut(&mut meta.catalog), Vec::new());
        for row in view.scan(&[rows::META, &[0]].concat(), &rows::after_all(rows::META)) {
            let (key, page) = row?;
            let id = PageId::of_row(&key).filter(|&id| catalog.set_page(id, Some(&page)));
            stored.push(
                id.ok_or_else(|| IndexError::Invalid("a row is no page of the catalog".into()))?,
            );
        }
        // Format 10 has the whole catalog in the one row.
        let mut inventory = catalog.inventory();
        inventory.retain(|id, _| stored.binary_search(id).is_ok());
        Ok(Some((meta, inventory)))
    }

    /// The rows to write or remove for a checkpoint, in an index that has these pages of the catalog.
    pub(crate) fn rows(&self, stored: &Inventory) -> Vec<(Vec<u8>, Option<Bytes>)> {
        let own = ClusterMeta { catalog: Arc::new(self.catalog.head()), ..self.clone() };
        let pages = self.catalog.pages_unlike(stored).map(|(id, page)| (id.row(), page));
        [(rows::META.into(), Some(own.encode().into()))].into_iter().chain(pages).collect()
    }

    /// All of it, as the value of one row.
    pub fn encode(&self) -> Vec<u8> {
        stored::encode(self)
    }

    /// The reverse of [`ClusterMeta::encode`].
    pub fn decode(bytes: &[u8]) -> Result<ClusterMeta> {
        stored::decode(bytes)
    }

    /// The part of this state that the servers of one set need, if that set exists.
    pub fn set_view(&self, set: SetId) -> Option<SetView> {
        let &ClusterMeta { applied, changed_at, position, retained, .. } = self;
        Some(SetView {
            span: self.numbering.span(set),
            numbering: self.numbering.clone(),
            level: self.format,
            applied,
            changed_at,
            epoch: self.lineage.current(),
            position,
            retained,
            set: self.sets.get(&set)?.clone(),
            losses: self.losses.clone(),
            labels: self.labels.get(&set).cloned().unwrap_or_default(),
            catalog: self.catalog.clone(),
        })
    }

    /// The view of the set that votes.
    pub fn voters_set_view(&self) -> SetView {
        self.set_view(self.catalog.voting.set).expect("the voters' set stays")
    }

    /// The view of a voter's own set. An index that is still empty may not know that set.
    pub fn own_set_view(&self, span: Span) -> SetView {
        self.set_view(span.set).unwrap_or_else(|| SetView {
            span,
            set: Arc::new(Set::founded(span.shape)),
            ..self.voters_set_view()
        })
    }

    /// The servers that vote.
    pub fn voters(&self) -> Span {
        self.numbering.span(self.catalog.voting.set)
    }

    /// The generation that this state belongs to.
    pub fn generation(&self) -> Generation {
        self.catalog.recoveries.last().map_or(Generation(0), |recovery| recovery.generation)
    }

    /// Whether the last recovery was told that this set had been removed, and none of its servers has
    /// rejoined since. The recovery dates such members to the index before its own, which no entry has.
    pub fn was_removed_in_lost_history(&self, set: SetId) -> bool {
        let is_marked = |member: &Member| member.since + 1 == self.losses.recovered_at;
        self.sets.get(&set).is_some_and(|set| set.members.iter().all(is_marked))
    }

    /// Whether this is the state with which `cluster recover` began a generation, before any Raft
    /// entry.
    pub fn is_start_of(&self, generation: Generation) -> bool {
        let founded_now = |member: &Member| member.since == self.applied;
        self.generation() == generation
            && self.sets[&self.catalog.voting.set].members.iter().all(founded_now)
    }

    /// A server's current incarnation and watermarks, if its set exists.
    pub fn member(&self, server: ServerId) -> Option<&Member> {
        let span = self.numbering.span_of(server);
        self.sets.get(&span.set)?.members.get(span.place(server).index())
    }

    /// The Raft id of the newest incarnation of each server that votes.
    pub fn newest_voters(&self) -> Vec<RaftId> {
        let incarnations =
            self.voters().servers().zip(self.sets[&self.catalog.voting.set].members.iter());
        incarnations.map(|(server, member)| raft_id(server, member.incarnation)).collect()
    }

    /// Whether these sizes leave every set that has been given its ids as it is.
    pub fn admits(&self, sizes: &Numbering) -> bool {
        let last_added = self.catalog.phases.keys().next_back().copied().unwrap_or_default();
        let last_fixed = self.numbering.last().set.max(last_added);
        self.numbering.agrees(sizes, last_fixed.min(sizes.last().set))
    }

    /// How much each set holds.
    pub fn sizes(&self) -> BTreeMap<SetId, Size> {
        self.sets.iter().map(|(&id, set)| (id, set.size)).collect()
    }

    /// The bytes of all objects and appended values.
    pub fn live_bytes(&self) -> u64 {
        self.sets.values().map(|set| set.size.live_bytes).sum()
    }
}
