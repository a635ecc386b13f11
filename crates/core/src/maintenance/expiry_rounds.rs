//! Whose turn it is to [expire](super::expiry) objects, and how many.
//!
//! The leader works in *rounds*: it scans, proposes what it has found, and waits until that is applied.
//! In a round the buckets take turns, one rule each, until a budget is spent. On a quiet cluster that is
//! one record's worth, so a client's write waits behind little. It grows with the clients' writes
//! during the last round, so expiry keeps up with them however long a round takes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use shardwright_api::{Position, Versioning};

use super::expiry::{RECORD_KEYS, ScheduleCleanup, Search};
use crate::model::backups::Backups;
use crate::model::catalog::Catalog;
use crate::model::index::Result;
use crate::model::record::{Expiry, Unschedule};
use crate::model::schedule::ExpiryRule;
use crate::policy::room::Room;
use crate::state::read::State;
use crate::voting::disk_budget::RecordLimit;

const MOST_TURNS: usize = 256;
const MOST_KEYS: usize = 16 * RECORD_KEYS;
/// About what a delete marker takes, besides its key.
const MARKER_BYTES: u64 = 32;
/// The time that has passed may seem to go back by this much, because pings are late.
const SET_BACK_MS: u64 = 5000;

/// One search for each expiry rule in the catalog. Dropping a search loses at most the scan of one
/// range of keys.
#[derive(Default)]
pub struct Rounds {
    catalog: Option<Arc<Catalog>>,
    buckets: BTreeMap<String, Bucket>,
    queue: BTreeMap<Place, String>,
    places_given: u64,
    leftovers: Option<ScheduleCleanup>,
    now_ms: u64,
    /// Where the log would be if no client had written since the last round began. It is `None` after a rest.
    own_position: Option<Position>,
    /// The voters have no room for more keys, so the rules that would add delete markers wait.
    is_index_full: bool,
    /// The size of the keys that have been given markers since the voters' room was last awaited.
    marker_bytes: u64,
    marker_limit: RecordLimit,
    /// A restore is unfinished, so versions may lack their locks, or not be current as they should.
    spares_versions: bool,
}

/// When a bucket is due, and a number that orders those of one time.
type Place = (u64, u64);

struct Bucket {
    place: Place,
    /// The one that has waited longest for a turn comes first.
    searches: VecDeque<Search>,
}

/// What a round has found. Its records have no nonces yet, and must be applied before the next round.
#[derive(Default)]
pub struct Round {
    /// In the order in which to propose them.
    pub expiries: Vec<Expiry>,
    /// A part of the schedule of a rule that is gone.
    pub unschedule: Option<Unschedule>,
    /// How many objects' or uploads' rows it has read.
    pub read_rows: u64,
    /// Its markers may use up the voters' room, so the next round must wait for a new measurement.
    pub awaits_room: bool,
}

impl Rounds {
    /// Notes the voters' room. A marker is a new row, so expiry may add one only when a client may.
    pub fn note_room(&mut self, room: Room) {
        let is_index_full = room.check_write(true).is_err();
        if is_index_full != self.is_index_full {
            *self = Rounds { is_index_full, ..self.afresh() };
        }
    }

    /// Notes how many markers there is room for at once.
    pub fn limit_markers(&mut self, limit: RecordLimit) {
        self.marker_limit = limit;
    }

    /// Notes whether a restore is unfinished. Returns whether one is running, so that nothing may expire.
    pub fn note_restore(&mut self, backups: &Backups) -> bool {
        let (spares_versions, is_running) =
            (backups.restoring.is_some(), backups.is_restore_running());
        // A running restore voids the last round's records, which the searches count on.
        if spares_versions != self.spares_versions || is_running {
            *self = Rounds { spares_versions, ..self.afresh() };
        }
        is_running
    }

    fn afresh(&self) -> Rounds {
        let Rounds { is_index_full, spares_versions, now_ms, marker_limit, .. } = *self;
        Rounds { is_index_full, spares_versions, now_ms, marker_limit, ..Rounds::default() }
    }

    /// Notes that `passed_ms` has passed, and returns whether a round has anything to do.
    pub fn is_due(&mut self, catalog: &Arc<Catalog>, passed_ms: u64) -> bool {
        // If the clocks have been set back, start afresh, or the searches would be postponed for too long.
        if passed_ms.saturating_add(SET_BACK_MS) < self.now_ms {
            *self = Rounds { now_ms: 0, ..self.afresh() };
        }
        self.now_ms = self.now_ms.max(passed_ms);
        let is_due = self.catalog.as_ref().is_none_or(|known| !Arc::ptr_eq(known, catalog))
            || self.leftovers.is_some()
            || self.queue.first_key_value().is_some_and(|(place, _)| place.0 <= self.now_ms);
        self.own_position.take_if(|_| !is_due);
        is_due
    }

    /// Scans a state that is about as recent as the time of the last [`Rounds::is_due`].
    pub fn next(&mut self, state: &State, run_keys: usize, limit: RecordLimit) -> Result<Round> {
        if self.note_restore(&state.meta.backups) {
            return Ok(Round::default());
        }
        self.follow(&state.meta.catalog);
        let position = state.meta.position;
        let writes = self.own_position.map_or(0, |own| position.0.saturating_sub(own.0)) as usize;
        let mut budget = (2 * writes).clamp(RECORD_KEYS, MOST_KEYS);
        let mut round = Round::default();
        let due = self.queue.range(..=(self.now_ms, u64::MAX)).take(MOST_TURNS);
        for name in Vec::from_iter(due.map(|(_, name)| name.clone())) {
            let mut searches = self.take(&name);
            let turn = searches.iter().position(|search| search.is_due(self.now_ms));
            if let Some(mut search) = turn.and_then(|turn| searches.remove(turn)) {
                let read_before = search.read_rows();
                let marks = search.rule().adds_markers(&state.meta.catalog);
                search.fit(if marks { limit.min(self.marker_limit) } else { limit });
                round.expiries.extend(search.steps(
                    state.view(),
                    self.now_ms,
                    run_keys,
                    &mut budget,
                )?);
                round.read_rows += search.read_rows() - read_before;
                searches.push_back(search);
            }
            self.enqueue(name, searches);
            if budget == 0 {
                break;
            }
        }
        let expired: usize = round.expiries.iter().map(|expiry| expiry.keys.len()).sum();
        self.own_position = Some(position + expired as u64);
        if self.marker_limit < RecordLimit::default() {
            let marked =
                round.expiries.iter().filter(|it| it.rule.adds_markers(&state.meta.catalog));
            let sizes = marked.flat_map(|it| &it.keys).map(|(key, _)| key.len() as u64);
            self.marker_bytes += sizes.map(|bytes| bytes + MARKER_BYTES).sum::<u64>();
            if self.marker_bytes >= self.marker_limit.joined_bytes().div_ceil(2).max(1) {
                (self.marker_bytes, round.awaits_room) = (0, true);
            }
        }
        if let Some(mut leftovers) = self.leftovers.take() {
            round.unschedule = leftovers.step(state.view(), &state.meta.catalog, 0)?;
            self.leftovers = round.unschedule.is_some().then_some(leftovers);
        }
        Ok(round)
    }

    /// Adopts a new catalog. A rule that looks unchanged may have been removed and restored while a
    /// record that relied on it was applied. So a search is kept only if its bucket's configuration
    /// is untouched.
    fn follow(&mut self, new: &Arc<Catalog>) {
        let old = self.catalog.replace(new.clone()).unwrap_or_else(|| {
            self.leftovers = Some(ScheduleCleanup::default());
            Arc::default()
        });
        let mut suspects = BTreeSet::new();
        for (one, other) in [(&old, new), (new, &old)] {
            suspects.extend(one.configs.unshared_with(&other.configs).map(|(name, _)| name));
            let [one, other] = [one, other].map(|it| &it.keyring.suspended.buckets);
            suspects.extend(one.unshared_with(other).map(|(name, _)| name));
        }
        for name in suspects {
            let [before, after] = [&old, new].map(|it| {
                (it.configs.get(name).map(Arc::as_ptr), it.keyring.suspended.pauses_expiry(name))
            });
            if before != after {
                if !self.take(name).is_empty() {
                    self.leftovers = Some(ScheduleCleanup::default());
                }
                let mut rules = BTreeSet::from_iter(ExpiryRule::of(name, new));
                rules.retain(|rule| !(self.is_index_full && rule.adds_markers(new)));
                rules.retain(|_| !self.spares_versions || new.versioning(name) == Versioning::Off);
                self.enqueue(
                    name.clone(),
                    rules.into_iter().map(|rule| Search::filtered(rule, new)).collect(),
                );
            }
        }
    }

    fn take(&mut self, name: &str) -> VecDeque<Search> {
        let Some(bucket) = self.buckets.remove(name) else { return VecDeque::new() };
        self.queue.remove(&bucket.place);
        bucket.searches
    }

    fn enqueue(&mut self, name: String, searches: VecDeque<Search>) {
        let Some(due_ms) = searches.iter().map(Search::idle_until_ms).min() else { return };
        self.places_given += 1;
        let place = (due_ms.max(self.now_ms), self.places_given);
        self.queue.insert(place, name.clone());
        self.buckets.insert(name, Bucket { place, searches });
    }
}
