//! What one server should hold, set against what it does hold.
//!
//! The planner follows its set's part of the pack table, and sorts every pack into one of four kinds:
//!
//! - held above its floor: prune it, asking no one;
//! - held at its floor: vouch for it;
//! - held below its floor (*short*): have it repaired;
//! - held but not in the table (*unclaimed*): keep it until its batch is decided, then drop it.
//!
//! An unclaimed share may have been acknowledged, and its pack may commit much later. The server cannot
//! repair such a share if it loses it, since it does not know the pack yet, and after a restart it
//! cannot even tell what it has lost. So it *retracts* all its acknowledgements with a record. Packs
//! that commit before that record are in the table, and it owes them. Later ones do not count on it.
//!
//! It may lag the log by any amount. Floors only fall and dead packs stay dead, so whatever an old
//! state allows is allowed for ever. States reach it from other servers too, so it checks that each
//! can follow the last before it lets go of anything on that state's word.
//!
//! There may be tens of millions of packs, so no call visits more than a *step* of them beyond those
//! that it is given. Longer work keeps a cursor, and [`PrunePlanner::step`] goes on with it. A table is
//! loaded in pages, into the same maps. Meanwhile the planner keeps its old state, and so neither
//! vouches for a pack that it has yet to hear of, nor takes that pack's share for an orphan.

mod compaction;
mod following;

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use shardwright_api::Loss;
use shardwright_erasure::{Level, Shape};

pub use self::following::Contradiction;
use crate::dense::DenseMap;
use crate::flaws::Flaw;
use crate::maintenance::candidates::Candidates;
use crate::model::ids::{PackId, Serial};
use crate::model::meta::ClusterMeta;
use crate::model::rows::Pack;
use crate::model::set::SetView;
use crate::model::watermarks::{Floors, Watermarks};
pub use crate::prune::shortfall::Backlog;
use crate::prune::shortfall::{RepairRank, Shortfall};

/// A server's shares, as far as the planner needs them. No call waits for the disk.
pub trait LocalShares {
    /// The level of a pack that is on disk.
    fn level(&self, pack: PackId) -> Option<Level>;
    /// The highest layer of a pack that is kept although it cannot be used at present.
    fn highest_set_aside(&self, pack: PackId) -> Option<Level>;
    /// The first `limit` packs, from this id on, of which anything is held.
    fn packs_from(&self, first: PackId, limit: usize) -> Vec<PackId>;
    /// Lets go of the layers above `level`.
    fn prune_to(&self, pack: PackId, level: Option<Level>);
}

/// Layers that a server lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RepairTask {
    /// The pack.
    pub id: PackId,
    /// Its row in the pack table.
    pub pack: Pack,
    /// What the server holds.
    pub held: Option<Level>,
    /// What it should hold.
    pub level: Level,
    rank: RepairRank,
}

impl RepairTask {
    /// Whether an earlier attempt to repair the pack has failed.
    pub fn has_failed(&self) -> bool {
        self.rank.group_key.has_failed
    }

    /// The reason for that, if it is known.
    pub fn loss(&self) -> Option<Loss> {
        self.rank.group_key.loss
    }
}

/// Whether a server still has every share of an uncommitted pack that a cover may count.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Acknowledgements {
    Sound,
    /// It may have lost some, and has not begun to retract since.
    Doubtful,
    Retracting,
}

/// One server's account of its set's packs.
pub struct PrunePlanner<S> {
    shares: S,
    step_packs: usize,
    /// The last state of which it has had the whole table. Its rows may be from later ones.
    set_view: SetView,
    /// Those of the latest state that it has had rows from.
    floors: Arc<Floors>,
    /// A table is loaded in the order of its ids, so that is the order of the larger entries.
    packs: DenseMap<PackId, Pack>,
    ids: DenseMap<Serial, PackId>,
    short: Shortfall,
    candidates: Candidates,
    /// With the time at which each was first seen to be decided.
    unclaimed: DenseMap<PackId, Option<Duration>>,
    /// Where the next sweep of those begins.
    unclaimed_cursor: PackId,
    /// Where the search for shares that earlier runs left unclaimed goes on, until it has ended.
    search_cursor: Option<PackId>,
    /// Runs of packs that have not been reviewed since their floors fell.
    lowered: VecDeque<RangeInclusive<Serial>>,
    /// Up to here, others may have pruned on this server's word.
    owed_through: Serial,
    acknowledgements: Acknowledgements,
}

impl<S: LocalShares> PrunePlanner<S> {
    /// A planner at the state before the first record, when there were no packs.
    pub fn new(shares: S, shape: Shape, step_packs: usize) -> PrunePlanner<S> {
        assert!(step_packs > 0, "a step makes progress");
        PrunePlanner {
            shares,
            step_packs,
            set_view: ClusterMeta::genesis(shape).voters_set_view(),
            floors: Arc::default(),
            packs: DenseMap::default(),
            ids: DenseMap::default(),
            short: Shortfall::default(),
            candidates: Candidates::default(),
            unclaimed: DenseMap::default(),
            unclaimed_cursor: PackId::FIRST,
            search_cursor: Some(PackId::FIRST),
            lowered: VecDeque::new(),
            owed_through: 0,
            acknowledgements: Acknowledgements::Sound,
        }
    }

    /// The state that the planner has followed up to.
    pub fn set_view(&self) -> &SetView {
        &self.set_view
    }

    /// Looks at a pack again, after its share or its floor has changed.
    pub fn review(&mut self, id: PackId) {
        match self.packs.get(id) {
            Some(pack) => self.review_live(id, &pack),
            None => {
                let is_stored =
                    self.shares.level(id).or(self.shares.highest_set_aside(id)).is_some();
                if is_stored && self.unclaimed.get(id).is_none() {
                    self.unclaimed.insert(id, None);
                }
            }
        }
    }

    fn review_live(&mut self, id: PackId, pack: &Pack) {
        let (held, floor) = (self.shares.level(id), self.floor(pack));
        if held.max(self.shares.highest_set_aside(id)) > Some(floor) {
            self.shares.prune_to(id, Some(floor));
        }
        self.short.update(pack.serial, pack.len, held, floor);
    }

    /// Notes that a share was found damaged.
    pub fn damaged(&mut self, id: PackId) {
        self.review(id);
        match self.packs.get(id) {
            Some(pack) => self.owed_through = self.owed_through.max(pack.serial),
            None if self.set_view.is_decided(id.batch) => {}
            None => self.doubt_acknowledgements(),
        }
    }

    /// Notes that shares of uncommitted packs may have been lost, as they may before any start.
    pub fn doubt_acknowledgements(&mut self) {
        if !Flaw::SkipRetraction.is_planted() {
            self.acknowledgements = Acknowledgements::Doubtful;
        }
    }

    /// Says whether the server must retract its acknowledgements now.
    pub fn begin_retraction(&mut self) -> bool {
        let is_due = self.acknowledgements == Acknowledgements::Doubtful;
        if is_due {
            self.acknowledgements = Acknowledgements::Retracting;
        }
        is_due
    }

    /// Notes that the planner has followed the log past the record of that retraction. If more was
    /// lost meanwhile, another is due.
    pub fn end_retraction(&mut self) {
        self.owed_through = self.owed_through.max(self.set_view.set.last_serial);
        if self.acknowledgements == Acknowledgements::Retracting {
            self.acknowledgements = Acknowledgements::Sound;
        }
    }

    /// Notes that the planner has caught up with the log after a start. The server cannot know what
    /// it vouched for before, so it owes everything so far.
    pub fn caught_up(&mut self) {
        self.owed_through = self.owed_through.max(self.set_view.set.last_serial);
    }

    /// Takes one step of each long task, and says whether another step should follow soon. The
    /// shares of dead packs, and of packs that can no longer commit, stay for `grace` before they
    /// are dropped, for the readers who looked a value up just before it died.
    pub fn step(&mut self, now: Duration, grace: Duration) -> bool {
        self.review_lowered();
        let is_searching = self.search_local_shares();
        let is_dropping = self.drop_unclaimed(now, grace);
        is_searching || is_dropping || !self.lowered.is_empty()
    }

    fn review_lowered(&mut self) {
        let mut left = self.step_packs;
        while left > 0
            && let Some(run) = self.lowered.pop_front()
        {
            let mut rows: Vec<_> = self.ids.range(run.clone()).take(left + 1).collect();
            if rows.len() > left
                && let Some((next, _)) = rows.pop()
            {
                self.lowered.push_front(next..=*run.end());
            }
            left -= rows.len().max(1);
            rows.into_iter().for_each(|(_, id)| self.review(id));
        }
    }

    /// Finds the shares that are in no row. Before the first table has come, that would be all.
    fn search_local_shares(&mut self) -> bool {
        let Some(first) = self.search_cursor.filter(|_| self.set_view.applied > 0) else {
            return false;
        };
        let mut held = self.shares.packs_from(first, self.step_packs + 1);
        self.search_cursor = if held.len() > self.step_packs { held.pop() } else { None };
        held.retain(|&id| !self.is_live(id));
        held.into_iter().for_each(|id| self.review(id));
        self.search_cursor.is_some()
    }

    /// Says whether it found work, and stopped short of the end.
    fn drop_unclaimed(&mut self, now: Duration, grace: Duration) -> bool {
        let mut visited: Vec<_> =
            self.unclaimed.range(self.unclaimed_cursor..).take(self.step_packs + 1).collect();
        let next = if visited.len() > self.step_packs { visited.pop() } else { None };
        self.unclaimed_cursor = next.map_or(PackId::FIRST, |(id, _)| id);
        let mut has_worked = false;
        for (id, decided) in visited {
            let is_fenced = self.set_view.is_decided(id.batch) || Flaw::DropUnfenced.is_planted();
            let Some(since) = decided.or(is_fenced.then_some(now)) else { continue };
            if now >= since + grace {
                assert!(!self.is_live(id), "the share of a live pack is never dropped");
                self.shares.prune_to(id, None);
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
    pub fn watermarks(&self) -> Watermarks {
        let through = self.set_view.set.last_serial;
        match Flaw::AnnounceBeforeSync.is_planted() {
            true => Watermarks::around(through, &[]),
            false => self.short.watermarks(through),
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

    /// Up to `limit` packs of the [`PrunePlanner::backlog`] with serials up to `through`, first those that
    /// would survive the fewest further failures. `serving` says, by place, which servers seem alive.
    pub fn most_urgent(
        &mut self,
        absent: Level,
        serving: &[bool],
        through: Serial,
        limit: usize,
    ) -> Vec<RepairTask> {
        let ranks = self.short.most_urgent(&self.set_view, absent, serving, through, limit);
        let want = |rank: RepairRank| {
            let (id, pack) = self.row(rank.serial);
            let (held, level) = (rank.group_key.held, self.floor(&pack).min(absent));
            (held < Some(level)).then_some(RepairTask { id, pack, held, level, rank })
        };
        ranks.into_iter().filter_map(want).collect()
    }

    /// Notes that a pack could not be rebuilt, and why if that is known. Such packs take turns in a
    /// small part of each round.
    pub fn postpone(&mut self, want: &RepairTask, loss: Option<Loss>) {
        self.short.postpone(want.rank, want.pack.len, loss);
    }

    /// How many packs were last postponed for this reason, and are still short.
    pub fn count_postponed(&self, loss: Loss) -> u64 {
        self.short.count(loss)
    }

    /// Whether a pack is live, and held below its floor.
    pub fn is_short(&self, id: PackId) -> bool {
        self.packs.get(id).is_some_and(|pack| self.short.contains(pack.serial))
    }

    /// Whether this server still counts as one of the tolerated failures.
    pub fn is_recovering(&self) -> bool {
        let mut owed = self.short.through(self.owed_through);
        self.acknowledgements != Acknowledgements::Sound
            || owed.any(|(serial, held)| !flaw_excuses(&self.set_view, serial, held))
    }

    /// Whether it holds exactly the floor of every live pack, and nothing else.
    pub fn is_balanced(&self) -> bool {
        let has_looked_at_all = self.lowered.is_empty() && self.search_cursor.is_none();
        has_looked_at_all && self.short.is_empty() && self.unclaimed.is_empty()
    }

    fn enter(&mut self, id: PackId, pack: Pack) {
        let was = self.packs.insert(id, pack);
        self.candidates.update(was.as_ref(), Some(&pack));
        if was.is_none() {
            let earlier = self.ids.insert(pack.serial, id);
            assert_eq!(earlier, None, "a serial belongs to one pack");
            self.unclaimed.remove(id);
            self.review_live(id, &pack);
        }
    }

    fn forget(&mut self, id: PackId) {
        if let Some(pack) = self.packs.remove(id) {
            self.ids.remove(pack.serial);
            self.candidates.update(Some(&pack), None);
            self.short.remove(pack.serial, pack.len);
        }
        self.review(id);
    }

    fn row(&self, serial: Serial) -> (PackId, Pack) {
        let row = self.ids.get(serial).and_then(|id| Some((id, self.packs.get(id)?)));
        row.expect("only live packs are listed anywhere")
    }

    fn floor(&self, pack: &Pack) -> Level {
        self.floors.floor(pack.serial, pack.level)
    }
}

/// Whether a planted flaw lets a recovering server off a pack of which it holds too little.
fn flaw_excuses(set_view: &SetView, serial: Serial, held: Option<Level>) -> bool {
    let seems_covered = || {
        let vouched =
            set_view.set.members.iter().map(|one| one.watermarks.at(set_view.shape, serial));
        set_view.shape.cover(&vouched.collect::<Vec<_>>()).is_some()
    };
    Flaw::RejoinWithOneFragment.is_planted() && held.is_some()
        || Flaw::RejoinOnOthersWord.is_planted() && seems_covered()
}

#[cfg(test)]
mod tests;
