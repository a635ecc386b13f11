//! What one server should hold, set against what it does hold.
//!
//! The ledger follows its set's part of the pack table, and sorts every pack into one of four kinds:
//!
//! - held above its floor: prune it, asking no one;
//! - held at its floor: vouch for it;
//! - held below its floor (*short*): have it repaired;
//! - held but not in the table (*unclaimed*): keep it until its batch is decided, then drop it.
//!
//! It may lag the log by any amount. Floors only fall and dead packs stay dead, so whatever an old
//! state allows is allowed for ever. States reach it from other servers too, so it checks that each
//! can follow the last before it lets go of anything on that state's word.
//!
//! There may be tens of millions of packs, so no call visits more than a *step* of them beyond those
//! that it is given. Longer work keeps a cursor, and [`Ledger::tend`] goes on with it. A table is
//! loaded in pages, into the same maps. Meanwhile the ledger keeps its old state, and so neither
//! vouches for a pack that it has yet to hear of, nor takes that pack's share for an orphan.

mod rewrites;

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardwright_code::{Level, Shape};

use crate::candidates::Candidates;
use crate::dense::DenseMap;
use crate::flaws::{self, Flaw};
use crate::head::Head;
use crate::ids::{PackId, Serial};
use crate::marks::{Covers, Marks};
use crate::rows::Pack;
use crate::set::Excerpt;
pub use crate::shortfall::Backlog;
use crate::shortfall::{Shortfall, Turn};

/// A server's shares, as far as the ledger needs them. No call waits for the disk.
pub trait Shelf {
    /// The level of a pack that is on disk.
    fn level(&self, pack: PackId) -> Option<Level>;
    /// The highest layer of a pack that is kept although it cannot be used at present.
    fn highest_set_aside(&self, pack: PackId) -> Option<Level>;
    /// The first `limit` packs, from this id on, of which anything is held.
    fn packs_from(&self, first: PackId, limit: usize) -> Vec<PackId>;
    /// Lets go of the layers above `level`.
    fn keep(&self, pack: PackId, level: Option<Level>);
}

/// Layers that a server lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Want {
    /// The pack.
    pub id: PackId,
    /// Its row in the pack table.
    pub pack: Pack,
    /// What the server holds.
    pub held: Option<Level>,
    /// What it should hold.
    pub level: Level,
    turn: Turn,
}

/// All the rows that a pack table has in one range of ids.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// The range.
    pub ids: Range<PackId>,
    /// Its rows, in order.
    pub rows: Vec<(PackId, Pack)>,
}

/// A state that no log could have led to from the one before it. The ledger has not taken it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the pack table contradicts itself: {0}")]
pub struct Contradiction(&'static str);

/// One server's account of its set's packs.
pub struct Ledger<S> {
    shelf: S,
    step_packs: usize,
    /// The last state of which it has had the whole table. Its rows may be from later ones.
    excerpt: Excerpt,
    /// Those of the latest state that it has had rows from.
    covers: Arc<Covers>,
    packs: DenseMap<Serial, (PackId, Pack)>,
    serials: DenseMap<PackId, Serial>,
    short: Shortfall,
    candidates: Candidates,
    /// With the time at which each was first seen to be decided.
    unclaimed: DenseMap<PackId, Option<Duration>>,
    /// Where the next sweep of those begins.
    swept_to: PackId,
    /// Where the search for shares that earlier runs left unclaimed goes on, until it has ended.
    searched_to: Option<PackId>,
    /// Runs of packs that have not been reviewed since their floors fell.
    lowered: VecDeque<RangeInclusive<Serial>>,
    /// Up to here, others may have pruned on this server's word.
    owed_through: Serial,
}

impl<S: Shelf> Ledger<S> {
    /// A ledger at the state before the first record, when there were no packs.
    pub fn new(shelf: S, shape: Shape, step_packs: usize) -> Ledger<S> {
        assert!(step_packs > 0, "a step makes progress");
        Ledger {
            shelf,
            step_packs,
            excerpt: Head::genesis(shape).voters_excerpt(),
            covers: Arc::default(),
            packs: DenseMap::default(),
            serials: DenseMap::default(),
            short: Shortfall::default(),
            candidates: Candidates::default(),
            unclaimed: DenseMap::default(),
            swept_to: PackId::FIRST,
            searched_to: Some(PackId::FIRST),
            lowered: VecDeque::new(),
            owed_through: 0,
        }
    }

    /// The state that the ledger has followed up to.
    pub fn excerpt(&self) -> &Excerpt {
        &self.excerpt
    }

    /// Moves on to a later state, given the rows of the pack table that changed on the way.
    pub fn follow(
        &mut self,
        excerpt: Excerpt,
        changes: impl Iterator<Item = (PackId, Option<Pack>)> + Clone,
    ) -> Result<(), Contradiction> {
        self.absorb(&excerpt, changes)?;
        self.excerpt = excerpt;
        Ok(())
    }

    /// Takes in some of the rows of a later state, without moving on to it.
    pub fn absorb(
        &mut self,
        later: &Excerpt,
        changes: impl Iterator<Item = (PackId, Option<Pack>)> + Clone,
    ) -> Result<(), Contradiction> {
        self.check(later, changes.clone())?;
        let earlier = std::mem::replace(&mut self.covers, later.set.covers.clone());
        if earlier != self.covers {
            self.lowered.extend(self.covers.changed_since(&earlier));
            self.review_lowered();
        }
        for (id, pack) in changes {
            match pack {
                Some(pack) => self.enter(id, pack),
                None => self.forget(id),
            }
        }
        Ok(())
    }

    /// Takes in a page of a later state's table from the id `from` on, as far as one step goes, and
    /// returns the id at which to go on. Packs that the page lacks are dead.
    pub fn load(
        &mut self,
        later: &Excerpt,
        page: &Page,
        from: PackId,
    ) -> Result<PackId, Contradiction> {
        let rows = &page.rows[page.rows.partition_point(|&(id, _)| id < from)..];
        let known = |end| self.serials.range(from..end).map(|(id, _)| id);
        let end = rows.get(self.step_packs).map_or(page.ids.end, |&(id, _)| id);
        let end = known(end).nth(self.step_packs).unwrap_or(end);
        let rows = &rows[..rows.partition_point(|&(id, _)| id < end)];
        let is_dead = |id: &PackId| rows.binary_search_by_key(id, |&(id, _)| id).is_err();
        let dead: Vec<_> = known(end).filter(is_dead).map(|id| (id, None)).collect();
        self.absorb(
            later,
            dead.into_iter().chain(rows.iter().map(|&(id, pack)| (id, Some(pack)))),
        )?;
        if Flaw::FollowPartOfTable.is_planted() {
            self.excerpt = later.clone();
        }
        Ok(end)
    }

    fn check(
        &self,
        later: &Excerpt,
        changes: impl Iterator<Item = (PackId, Option<Pack>)>,
    ) -> Result<(), Contradiction> {
        let (was, is) = (&self.excerpt.set, &later.set);
        let is_later = later.applied >= self.excerpt.applied && is.last_serial >= was.last_serial;
        ensure(is_later, "it is older than the last one")?;
        let has_fallen = is.covers == self.covers || is.covers.is_at_or_below(&self.covers);
        ensure(has_fallen, "a floor has risen")?;
        let (mut new_ids, mut new_serials) = (BTreeMap::new(), BTreeMap::new());
        for (id, pack) in changes.filter_map(|(id, pack)| Some((id, pack?))) {
            check_row(later, &pack)?;
            if let Some(serial) = self.serials.get(id) {
                let expected = Pack { live_bytes: pack.live_bytes, ..self.row(serial).1 };
                ensure(pack == expected, "more of a pack has changed than its live bytes")?;
            } else {
                let is_new = pack.serial > was.last_serial || Flaw::FollowPartOfTable.is_planted();
                ensure(is_new, "a dead pack has come back")?;
                let is_unique = self.packs.get(pack.serial).is_none()
                    && *new_ids.entry(pack.serial).or_insert(id) == id
                    && *new_serials.entry(id).or_insert(pack.serial) == pack.serial;
                ensure(is_unique, "two rows have one id or one serial")?;
            }
        }
        Ok(())
    }

    /// Looks at a pack again, after its share or its floor has changed.
    pub fn review(&mut self, id: PackId) {
        match self.serials.get(id) {
            Some(serial) => self.review_live(id, &self.row(serial).1),
            None => {
                let is_stored = self.shelf.level(id).or(self.shelf.highest_set_aside(id)).is_some();
                if is_stored && self.unclaimed.get(id).is_none() {
                    self.unclaimed.insert(id, None);
                }
            }
        }
    }

    fn review_live(&mut self, id: PackId, pack: &Pack) {
        let (held, floor) = (self.shelf.level(id), self.floor(pack));
        if held.max(self.shelf.highest_set_aside(id)) > Some(floor) {
            self.shelf.keep(id, Some(floor));
        }
        self.short.update(pack.serial, pack.len, held, floor);
    }

    /// Notes that a share was found damaged.
    pub fn damaged(&mut self, id: PackId) {
        self.review(id);
        self.owed_through = self.owed_through.max(self.serials.get(id).unwrap_or(0));
    }

    /// Notes that the ledger has caught up with the log after a start. The server cannot know what
    /// it vouched for before, so it owes everything so far.
    pub fn caught_up(&mut self) {
        self.owed_through = self.excerpt.set.last_serial;
    }

    /// Takes one step of each long task, and says whether another step should follow soon. The
    /// shares of dead packs, and of packs that can no longer commit, stay for `grace` before they
    /// are dropped, for the readers who looked a value up just before it died.
    pub fn tend(&mut self, now: Duration, grace: Duration) -> bool {
        self.review_lowered();
        let is_searching = self.search_shelf();
        let is_dropping = self.drop_unclaimed(now, grace);
        is_searching || is_dropping || !self.lowered.is_empty()
    }

    fn review_lowered(&mut self) {
        let mut left = self.step_packs;
        while left > 0
            && let Some(run) = self.lowered.pop_front()
        {
            let mut rows: Vec<_> = self.packs.range(run.clone()).take(left + 1).collect();
            if rows.len() > left
                && let Some((next, _)) = rows.pop()
            {
                self.lowered.push_front(next..=*run.end());
            }
            left -= rows.len().max(1);
            rows.into_iter().for_each(|(_, (id, pack))| self.review_live(id, &pack));
        }
    }

    /// Finds the shares that are in no row. Before the first table has come, that would be all.
    fn search_shelf(&mut self) -> bool {
        let Some(first) = self.searched_to.filter(|_| self.excerpt.applied > 0) else {
            return false;
        };
        let mut held = self.shelf.packs_from(first, self.step_packs + 1);
        self.searched_to = if held.len() > self.step_packs { held.pop() } else { None };
        held.retain(|&id| self.serials.get(id).is_none());
        held.into_iter().for_each(|id| self.review(id));
        self.searched_to.is_some()
    }

    /// Says whether it found work, and stopped short of the end.
    fn drop_unclaimed(&mut self, now: Duration, grace: Duration) -> bool {
        let mut visited: Vec<_> =
            self.unclaimed.range(self.swept_to..).take(self.step_packs + 1).collect();
        let next = if visited.len() > self.step_packs { visited.pop() } else { None };
        self.swept_to = next.map_or(PackId::FIRST, |(id, _)| id);
        let mut has_worked = false;
        for (id, decided) in visited {
            let is_fenced = self.excerpt.is_decided(id.batch) || Flaw::DropUnfenced.is_planted();
            let Some(since) = decided.or(is_fenced.then_some(now)) else { continue };
            if now >= since + grace {
                let is_live = self.serials.get(id).is_some();
                assert!(!is_live, "the share of a live pack is never dropped");
                self.shelf.keep(id, None);
                self.unclaimed.remove(id);
                has_worked = true;
            } else if decided.is_none() {
                self.unclaimed.insert(id, Some(since));
                has_worked = true;
            }
        }
        has_worked && next.is_some()
    }

    /// What this server can vouch for.
    pub fn marks(&self) -> Marks {
        let through = self.excerpt.set.last_serial;
        match Flaw::AnnounceBeforeSync.is_planted() {
            true => Marks::around(through, &[]),
            false => self.short.marks(through),
        }
    }

    /// Totals of what needs repair, while `absent` servers can hold nothing.
    ///
    /// It is enough to reach level `absent`: once all the others have, that is a cover, and the
    /// floor falls to meet it. Servers that return together thus never fetch layers only to prune
    /// them.
    pub fn backlog(&self, absent: Level) -> impl Iterator<Item = Backlog> {
        self.short.backlog(absent)
    }

    /// Up to `limit` packs of the [`Ledger::backlog`] with serials up to `through`, first those that
    /// would survive the fewest further failures. `serving` says, by place, which servers seem alive.
    pub fn most_urgent(
        &mut self,
        absent: Level,
        serving: &[bool],
        through: Serial,
        limit: usize,
    ) -> Vec<Want> {
        let turns = self.short.most_urgent(&self.excerpt, absent, serving, through, limit);
        let want = |turn: Turn| {
            let (id, pack) = self.row(turn.serial);
            let (held, level) = (turn.kind.held, self.floor(&pack).min(absent));
            (held < Some(level)).then_some(Want { id, pack, held, level, turn })
        };
        turns.into_iter().filter_map(want).collect()
    }

    /// Notes that a pack could not be rebuilt. Such packs take turns in a small part of each round.
    pub fn postpone(&mut self, want: &Want) {
        self.short.postpone(want.turn, want.pack.len);
    }

    /// Whether a pack is live, and held below its floor.
    pub fn is_short(&self, id: PackId) -> bool {
        self.serials.get(id).is_some_and(|serial| self.short.contains(serial))
    }

    /// Whether this server still counts as one of the tolerated failures.
    pub fn is_recovering(&self) -> bool {
        let mut owed = self.short.through(self.owed_through);
        owed.any(|(serial, held)| !flaws::excuses(&self.excerpt, serial, held))
    }

    /// Whether it holds exactly the floor of every live pack, and nothing else.
    pub fn is_balanced(&self) -> bool {
        let has_looked_at_all = self.lowered.is_empty() && self.searched_to.is_none();
        has_looked_at_all && self.short.is_empty() && self.unclaimed.is_empty()
    }

    fn enter(&mut self, id: PackId, pack: Pack) {
        let was = self.packs.insert(pack.serial, (id, pack)).map(|(_, was)| was);
        self.candidates.update(was.as_ref(), Some(&pack));
        if was.is_none() {
            let earlier = self.serials.insert(id, pack.serial);
            assert_eq!(earlier, None, "a pack has one serial");
            self.unclaimed.remove(id);
            self.review_live(id, &pack);
        }
    }

    fn forget(&mut self, id: PackId) {
        if let Some(serial) = self.serials.remove(id) {
            let (_, pack) = self.packs.remove(serial).expect("a live pack has a row");
            self.candidates.update(Some(&pack), None);
            self.short.remove(serial, pack.len);
        }
        self.review(id);
    }

    fn row(&self, serial: Serial) -> (PackId, Pack) {
        self.packs.get(serial).expect("only live packs are listed anywhere")
    }

    fn floor(&self, pack: &Pack) -> Level {
        self.covers.floor(pack.serial, pack.level)
    }
}

impl Page {
    /// Whether its rows are in order, and within its range. One that a peer sent may not be.
    pub fn is_sound(&self) -> bool {
        let ids = self.rows.iter().map(|&(id, _)| id);
        let is_within = ids.clone().all(|id| self.ids.contains(&id));
        !self.ids.is_empty() && is_within && ids.is_sorted_by(|a, b| a < b)
    }
}

fn check_row(excerpt: &Excerpt, pack: &Pack) -> Result<(), Contradiction> {
    let is_given_out = (1..=excerpt.set.last_serial).contains(&pack.serial);
    ensure(is_given_out && pack.is_sound(excerpt.shape), "a row is impossible")
}

fn ensure(holds: bool, otherwise: &'static str) -> Result<(), Contradiction> {
    holds.then_some(()).ok_or(Contradiction(otherwise))
}

#[cfg(test)]
mod tests;
