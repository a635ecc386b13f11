//! Step 3 of [pruning](super): comparing what one server holds with what it should hold.
//!
//! The [`PrunePlanner`] keeps a copy of its set's pack table, and puts every pack in one of four
//! cases.
//!
//! | the server's share is | so the server |
//! |---|---|
//! | above the pack's floor | prunes it to the floor, without asking anyone |
//! | at the floor | vouches for it in its watermarks |
//! | below the floor (*short*) | has it repaired |
//! | of a pack that is not in the table (*unclaimed*) | drops it once its batch can no longer commit |
//!
//! [`PrunePlanner::follow`] takes each new state, [`PrunePlanner::review`] makes that decision for
//! one pack, and [`PrunePlanner::watermarks`] gives the server's next announcement.
//!
//! **Lag.** The planner may be any distance behind the log. Floors only fall and dead packs stay
//! dead, so whatever an old state allows stays allowed. A subscriber gets its states from other
//! servers, so the planner checks that each can follow the last before it drops anything.
//!
//! **Retraction.** An unclaimed share may have been acknowledged, and its pack may commit much
//! later. If the server loses such a share, it cannot repair it, because the pack is not in the
//! table yet. After a restart it cannot even tell what it has lost. So it *retracts* all its
//! acknowledgements with a record. Packs that commit before that record are in the table, and the
//! server repairs them. Packs that commit after it do not count the earlier acknowledgements.
//!
//! **Forgiveness.** After a start the server owes every pack, since it cannot know what it has lost. It
//! stops owing those that the watermarks show to be covered without it. So one that was only away counts
//! again before it has repaired what it missed.
//!
//! **Recovery.** After `cluster recover`, an unclaimed share may be the last of an acknowledged value.
//! It is kept until an operator gives those up, unless the planner has seen a client delete its pack.
//!
//! **Scale.** There may be tens of millions of packs, so no call visits more than `step_packs` of
//! them, beyond those in its arguments. Longer work keeps a cursor, and [`PrunePlanner::step`]
//! continues it. After a start the table is loaded in pages. The planner keeps its old state until
//! the last page, so it neither vouches for a pack that it has not loaded nor drops that pack's
//! share.

mod compaction;
mod following;

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use shardwright_api::Loss;
use shardwright_erasure::{Level, Shape};

pub use self::following::Contradiction;
use crate::dense::DenseMap;
use crate::flaws::Flaw;
use crate::maintenance::candidates::Candidates;
use crate::model::ids::{PackId, Place, Serial};
use crate::model::meta::ClusterMeta;
use crate::model::rows::Pack;
use crate::model::set::SetView;
use crate::model::watermarks::{Floors, Watermarks};
use crate::nursery::AgingMap;
pub use crate::prune::shortfall::Backlog;
use crate::prune::shortfall::{RepairRank, Shortfall};

/// The shares on this server's disk, as far as the planner needs them. No call waits for the disk.
pub trait LocalShares {
    /// The level of this server's share of a pack, counting only layers that are durable and
    /// readable.
    fn level(&self, pack: PackId) -> Option<Level>;
    /// The highest layer of a pack that is quarantined: still on disk, but unreadable at present.
    fn highest_set_aside(&self, pack: PackId) -> Option<Level>;
    /// The first `limit` packs, from the id `first` onwards, of which any layer is stored.
    fn packs_from(&self, first: PackId, limit: usize) -> Vec<PackId>;
    /// Whether a download still needs this pack, which has died.
    fn is_being_read(&self, _pack: PackId) -> bool {
        false
    }
    /// Drops the layers above `level`, or the whole share if that is `None`.
    fn prune_to(&self, pack: PackId, level: Option<Level>);
}

/// The layers of one pack that this server must fetch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RepairTask {
    /// The pack.
    pub id: PackId,
    /// Its row in the pack table.
    pub pack: Pack,
    /// The level that the server holds now.
    pub held: Option<Level>,
    /// The level to repair the share to.
    pub level: Level,
    rank: RepairRank,
}

impl RepairTask {
    /// Whether an earlier attempt to repair the pack has failed.
    pub fn has_failed(&self) -> bool {
        self.rank.group_key.has_failed
    }

    /// Why that attempt failed, if the set has been asked.
    pub fn loss(&self) -> Option<Loss> {
        self.rank.group_key.loss
    }
}

/// Whether a server still has every share of an uncommitted pack that a cover may count.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Acknowledgements {
    /// It has them all, or has retracted since it last lost any.
    Sound,
    /// It may have lost some, and has not begun to retract since.
    Doubtful,
    /// Its retraction has been proposed, and has not been applied yet.
    Retracting,
}

/// A share whose pack is not in the table.
#[derive(Clone, Copy)]
struct Unclaimed {
    /// When its batch was first seen to be decided, which starts its grace period, and at which Raft index.
    decided_at: Option<(Duration, u64)>,
    /// Whether its pack was seen to die in a state that no recovery has left in doubt.
    is_surely_dead: bool,
}

/// Decides what one server prunes, drops, repairs and announces.
pub struct PrunePlanner<S> {
    shares: S,
    /// The Raft index at which the voters' states were last found equal. It is the greatest where
    /// they are not compared.
    pub agreed_index: u64,
    /// The most packs that one step of a long task visits.
    step_packs: usize,
    /// The last state for which it has had the whole pack table. Some rows may be from later
    /// states.
    set_view: SetView,
    /// The floors of the latest state that it has had any rows from.
    floors: Arc<Floors>,
    /// The pack table. It is keyed by id because it is loaded in that order.
    packs: AgingMap<PackId, Pack>,
    /// The id of each live pack, by serial.
    ids: DenseMap<Serial, PackId>,
    /// The packs that are held below their floors.
    short: Shortfall,
    /// The packs in the orders that compaction and merging need.
    candidates: Candidates,
    unclaimed: DenseMap<PackId, Unclaimed>,
    /// Where the next step of `drop_unclaimed` begins.
    unclaimed_cursor: PackId,
    /// Where the next step of `search_local_shares` begins, or `None` once that has finished.
    search_cursor: Option<PackId>,
    /// Runs of packs that have not been reviewed since their floors fell.
    lowered: VecDeque<RangeInclusive<Serial>>,
    /// Other servers may have pruned the packs up to this one because of this server's watermarks.
    /// It is `recovering` while it is short of any of them.
    owed_through: Serial,
    /// The newest pack that it has been [forgiven](PrunePlanner::forgive).
    forgiven_through: Serial,
    /// The short packs whose shares it has lost while running. An announcement that claims one may
    /// still be on its way, whatever the state says.
    lost: DenseMap<Serial, ()>,
    acknowledgements: Acknowledgements,
    /// The number of lost drives whose shares the planner has not been told of yet.
    losses_under_way: u32,
}

impl<S: LocalShares> PrunePlanner<S> {
    /// A planner at the state before the first record, when there were no packs.
    pub fn new(shares: S, shape: Shape, step_packs: usize) -> PrunePlanner<S> {
        assert!(step_packs > 0, "a step makes progress");
        PrunePlanner {
            shares,
            agreed_index: u64::MAX,
            step_packs,
            set_view: ClusterMeta::genesis(shape).voters_set_view(),
            floors: Arc::default(),
            packs: AgingMap::default(),
            ids: DenseMap::default(),
            short: Shortfall::default(),
            candidates: Candidates::default(),
            unclaimed: DenseMap::default(),
            unclaimed_cursor: PackId::FIRST,
            search_cursor: Some(PackId::FIRST),
            lowered: VecDeque::new(),
            owed_through: Serial(0),
            forgiven_through: Serial(0),
            lost: DenseMap::default(),
            acknowledgements: Acknowledgements::Sound,
            losses_under_way: 0,
        }
    }

    /// The state that the planner has followed up to.
    pub fn set_view(&self) -> &SetView {
        &self.set_view
    }

    /// Decides again what to do about a pack, after its share or its floor has changed.
    pub fn review(&mut self, id: PackId) {
        match self.packs.get(id) {
            Some(pack) => self.review_live(id, &pack),
            None => self.review_unclaimed(id, false),
        }
    }

    fn review_unclaimed(&mut self, id: PackId, is_surely_dead: bool) {
        let is_stored = self.shares.level(id).or(self.shares.highest_set_aside(id)).is_some();
        if is_stored && self.unclaimed.get(id).is_none() {
            self.unclaimed.insert(id, Unclaimed { decided_at: None, is_surely_dead });
        }
    }

    /// Prunes a share that is above its floor, and queues one that is below it for repair.
    fn review_live(&mut self, id: PackId, pack: &Pack) {
        let held = self.shares.level(id);
        let floor = self.floor(pack);
        if held.max(self.shares.highest_set_aside(id)) > Some(floor) {
            self.shares.prune_to(id, Some(floor));
        }
        self.short.update(pack.serial, pack.len, held, floor);
        if held >= Some(floor) {
            self.lost.remove(pack.serial);
        }
    }

    /// Notes that a share was found damaged. A live pack's share must be repaired, and an
    /// uncommitted pack's calls for a retraction.
    pub fn damaged(&mut self, id: PackId) {
        self.review(id);
        match self.packs.get(id) {
            Some(pack) => {
                self.owed_through = self.owed_through.max(pack.serial);
                if self.short.contains(pack.serial) {
                    self.lost.insert(pack.serial, ());
                }
            }
            None if self.set_view.is_decided(id.batch) => {}
            None => self.doubt_acknowledgements(),
        }
    }

    /// Notes that a drive has been lost. It may have had millions of shares, so the caller names
    /// them in several calls of [`PrunePlanner::lose`]. The server is `recovering` meanwhile.
    pub fn begin_loss(&mut self) {
        self.losses_under_way += 1;
    }

    /// Notes that the shares of these packs were on a lost drive. Repairing the live ones is not
    /// enough, since one that was acknowledged may commit later. Such a share calls for a
    /// retraction, like any other that is damaged.
    pub fn lose(&mut self, ids: &[PackId]) {
        for &id in ids {
            if self.is_live(id) || !Flaw::ForgetOpenBatches.is_planted() {
                self.damaged(id);
            }
        }
    }

    /// Notes that every share of a lost drive has been named.
    pub fn end_loss(&mut self) {
        self.losses_under_way -= 1;
    }

    /// Notes that shares of uncommitted packs may have been lost. Every start must assume so.
    pub fn doubt_acknowledgements(&mut self) {
        if !Flaw::SkipRetraction.is_planted() {
            self.acknowledgements = Acknowledgements::Doubtful;
        }
    }

    /// Whether a retraction is due or under way, which would void whatever is acknowledged now.
    pub fn is_retracting(&self) -> bool {
        self.acknowledgements != Acknowledgements::Sound
    }

    /// Returns whether the server must propose a retraction now, and if so notes that it has begun.
    pub fn begin_retraction(&mut self) -> bool {
        let is_due = self.acknowledgements == Acknowledgements::Doubtful;
        if is_due {
            self.acknowledgements = Acknowledgements::Retracting;
        }
        is_due
    }

    /// Notes that the planner has followed the log past the retraction's record. If more shares
    /// were lost meanwhile, another retraction is due.
    pub fn end_retraction(&mut self) {
        self.owed_through = self.owed_through.max(self.set_view.set.last_serial);
        if self.acknowledgements == Acknowledgements::Retracting {
            self.acknowledgements = Acknowledgements::Sound;
        }
    }

    /// Notes that the planner has caught up with the log after a start. The server cannot know what
    /// it announced before, so it is `recovering` until it holds the floor of every pack so far.
    pub fn caught_up(&mut self) {
        self.owed_through = self.owed_through.max(self.set_view.set.last_serial);
    }

    /// Stops owing the newest short packs for which nobody counts on the server at `place`, and returns
    /// whether more may follow. They are still repaired, but only to free the others' upper layers.
    pub fn forgive(&mut self, place: Place) -> bool {
        for _ in 0..self.step_packs {
            let last = self.short.last_up_to(self.owed_through);
            let Some((serial, _)) =
                last.filter(|&(it, held)| self.is_covered_without(place, it, held))
            else {
                return false;
            };
            self.owed_through = Serial(serial.0 - 1);
            self.forgiven_through = self.forgiven_through.max(serial);
        }
        true
    }

    /// The server's announced watermarks must claim no more than it holds, and must make a cover with
    /// those of the others. Only one at the floor will do, since a higher level may have been pruned.
    fn is_covered_without(&self, place: Place, serial: Serial, held: Option<Level>) -> bool {
        let SetView { span, set, .. } = &self.set_view;
        let vouched = set.members[place].watermarks.at(span.shape, serial);
        let may_claim_more = vouched > held || self.lost.get(serial).is_some();
        let floor = self.floor(&self.row(serial).1);
        !may_claim_more && set.vouched_cover(span.shape, serial).is_some_and(|it| it <= floor)
    }

    /// Whether the pack may lack a cover until the server at `place` has repaired it. Otherwise the repair
    /// only frees space.
    pub fn is_counted_on_for(&self, place: Place, want: &RepairTask) -> bool {
        let serial = want.pack.serial;
        serial <= self.owed_through
            && self.short.contains(serial)
            && !self.is_covered_without(place, serial, want.held)
    }

    /// Those of the newest owed packs that cannot be forgiven, and that repair to level `absent` would
    /// leave short. Their tasks go up to the floor, which depends on no other server's repair.
    pub fn unforgiven(&self, place: Place, absent: Level) -> Vec<RepairTask> {
        // One that has failed is retried with the backlog, unless it has left that.
        let is_due =
            |it: &RepairTask| !it.has_failed() || it.held >= Some(absent) && it.loss().is_none();
        self.newest_owed(place, Level::MAX).filter(|it| it.level > absent && is_due(it)).collect()
    }

    /// The tasks, up to `level`, for those of the newest owed packs that cannot be forgiven.
    fn newest_owed(&self, place: Place, level: Level) -> impl Iterator<Item = RepairTask> {
        let before = |&(serial, _): &(Serial, _)| self.short.last_up_to(Serial(serial.0 - 1));
        let owed = std::iter::successors(self.short.last_up_to(self.owed_through), before);
        let task = move |(serial, _)| self.task_at(self.short.rank_of(serial)?, level);
        let tasks = owed.take(self.step_packs).filter_map(task);
        tasks.filter(move |it| self.is_counted_on_for(place, it))
    }

    /// The newest pack that it has been forgiven, if it still lacks that or an older one.
    pub fn missed_through(&self) -> Option<Serial> {
        self.short.last_up_to(self.forgiven_through).map(|_| self.forgiven_through)
    }

    /// Takes one step of each long task, and returns whether another step should follow soon.
    ///
    /// The shares of dead packs, and of packs that can no longer commit, are kept for `grace`. That
    /// serves the readers who looked a value up just before it was deleted.
    pub fn step(&mut self, now: Duration, grace: Duration) -> bool {
        self.review_lowered();
        let is_searching = self.search_local_shares();
        let is_dropping = self.drop_unclaimed(now, grace);
        is_searching || is_dropping || !self.lowered.is_empty()
    }

    /// Prunes up to `step_packs` of the packs whose floors have fallen.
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

    /// Looks through the disk, once after a start, for shares whose packs are not in the table. It
    /// waits for the first table, since until then every share would seem unclaimed. Returns
    /// whether there is more to search.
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

    /// Drops unclaimed shares whose batches have been decided for `grace`. Returns whether it found
    /// work and has more shares to look at.
    fn drop_unclaimed(&mut self, now: Duration, grace: Duration) -> bool {
        let mut visited: Vec<_> =
            self.unclaimed.range(self.unclaimed_cursor..).take(self.step_packs + 1).collect();
        let next = if visited.len() > self.step_packs { visited.pop() } else { None };
        self.unclaimed_cursor = next.map_or(PackId::FIRST, |(id, _)| id);
        let mut has_worked = false;
        for (id, share) in visited {
            if !share.is_surely_dead && self.set_view.keeps(id) {
                self.unclaimed.remove(id);
                has_worked = true;
                continue;
            }
            let decided = share.decided_at;
            let is_fenced = self.set_view.is_decided(id.batch) || Flaw::DropUnfenced.is_planted();
            let seen = is_fenced.then_some((now, self.set_view.applied));
            let Some((since, index)) = decided.or(seen) else { continue };
            // A voter whose state differs may have acknowledged the write that this one has refused.
            let is_undisputed = share.is_surely_dead || index <= self.agreed_index;
            // Those waits would hide the planted flaw in nearly all runs.
            let is_free = is_undisputed && !self.shares.is_being_read(id)
                || !share.is_surely_dead && Flaw::DropUnheardOf.is_planted();
            if now >= since + grace && is_free {
                assert!(!self.is_live(id), "the share of a live pack is never dropped");
                self.shares.prune_to(id, None);
                self.unclaimed.remove(id);
                has_worked = true;
            } else if decided.is_none() {
                self.unclaimed.insert(id, Unclaimed { decided_at: Some((since, index)), ..share });
                has_worked = true;
            }
        }
        has_worked && next.is_some()
    }

    /// What this server can announce that it holds.
    pub fn watermarks(&self) -> Watermarks {
        let through = self.set_view.set.last_serial;
        match Flaw::AnnounceBeforeSync.is_planted() {
            true => Watermarks::around(through, &[]),
            false => self.short.watermarks(through),
        }
    }

    /// Totals of what needs repair, while `absent` servers can hold nothing.
    ///
    /// Repair stops at level `absent`, even if the floor is higher. Once all the other servers hold
    /// that level it is a cover, and the floor falls to it. So servers that return together never
    /// fetch layers only to prune them.
    pub fn backlog(&self, absent: Level) -> impl Iterator<Item = Backlog> {
        self.short.backlog(absent)
    }

    /// The oldest pack that is not in the [`PrunePlanner::backlog`] but is still short, because other
    /// servers have yet to make `level` a cover.
    pub fn oldest_waiting(&self, level: Level) -> Option<Serial> {
        self.short.oldest_waiting(level)
    }

    /// Up to `limit` packs of the [`PrunePlanner::backlog`] with serials up to `through`, first
    /// those that would survive the fewest further failures. `serving` says, by place, which
    /// servers seem alive.
    pub fn most_urgent(
        &mut self,
        absent: Level,
        serving: &[bool],
        through: Serial,
        limit: usize,
    ) -> Vec<RepairTask> {
        let ranks = self.short.most_urgent(&self.set_view, absent, serving, through, limit);
        ranks.into_iter().filter_map(|rank| self.task_at(rank, absent)).collect()
    }

    /// The [most urgent](PrunePlanner::most_urgent) packs, and then the newest owed ones that `limit`
    /// has left out. Until those are repaired, the server at `place` is forgiven none of the others.
    pub fn round(
        &mut self,
        place: Place,
        absent: Level,
        serving: &[bool],
        through: Serial,
        limit: usize,
    ) -> Vec<RepairTask> {
        let mut tasks = self.most_urgent(absent, serving, through, limit);
        if tasks.len() == limit && self.is_recovering() {
            let taken = BTreeSet::from_iter(tasks.iter().map(|it| it.id));
            let owed = self.newest_owed(place, absent);
            tasks.extend(owed.filter(|it| !it.has_failed() && !taken.contains(&it.id)));
        }
        tasks
    }

    /// The oldest and the newest pack of the [`PrunePlanner::backlog`], but for those that are lost.
    pub fn ends_of_backlog(&self, absent: Level) -> Option<(Pack, Pack)> {
        self.short.ends(absent).map(|(oldest, newest)| (self.row(oldest).1, self.row(newest).1))
    }

    /// The task for one pack, if it is in the [`PrunePlanner::backlog`].
    pub fn task(&self, id: PackId, absent: Level) -> Option<RepairTask> {
        self.task_at(self.short.rank_of(self.packs.get(id)?.serial)?, absent)
    }

    fn task_at(&self, rank: RepairRank, absent: Level) -> Option<RepairTask> {
        let (id, pack) = self.row(rank.serial);
        let held = rank.group_key.held;
        let level = self.floor(&pack).min(absent);
        (held < Some(level)).then_some(RepairTask { id, pack, held, level, rank })
    }

    /// Notes that a pack could not be rebuilt, and why if that is known. Such packs are retried in
    /// turn, and get one repair in eight while others are waiting.
    pub fn postpone(&mut self, want: &RepairTask, loss: Option<Loss>) {
        self.short.postpone(want.rank, want.pack.len, loss);
    }

    /// How many packs were last postponed for this reason, and are still short.
    pub fn count_postponed(&self, loss: Loss) -> u64 {
        self.short.count(loss)
    }

    /// Whether a pack is not live and never will be, so that a share of it would be dropped.
    pub fn is_orphan(&self, id: PackId) -> bool {
        !self.is_live(id) && self.set_view.is_decided(id.batch)
    }

    /// Whether a pack is live, and held below its floor.
    pub fn is_short(&self, id: PackId) -> bool {
        self.packs.get(id).is_some_and(|pack| self.short.contains(pack.serial))
    }

    /// Whether this server still counts as one of the tolerated failures.
    pub fn is_recovering(&self) -> bool {
        self.is_recovering_but_for(|_| false)
    }

    /// Why a pack could not be rebuilt when that was last tried, if it could not.
    pub fn loss_of(&self, serial: Serial) -> Option<Loss> {
        self.short.rank_of(serial)?.group_key.loss
    }

    /// The packs that were last found to be gone.
    pub fn gone_serials(&self) -> Vec<Serial> {
        self.short.gone_from(Serial(0), usize::MAX)
    }

    /// Whether the server would be recovering, if some packs did not count.
    pub fn is_recovering_but_for(&self, is_excused: impl Fn(Serial) -> bool) -> bool {
        let mut owed = self.short.through(self.owed_through).filter(|it| !is_excused(it.0));
        self.is_retracting()
            || self.losses_under_way > 0
            || owed.any(|(serial, held)| !flaw_excuses(&self.set_view, serial, held))
    }

    /// Whether the server holds exactly the floor of every live pack, and nothing else.
    pub fn is_balanced(&self) -> bool {
        let has_looked_at_all = self.lowered.is_empty() && self.search_cursor.is_none();
        has_looked_at_all && self.short.is_empty() && self.unclaimed.is_empty()
    }

    /// Adds a pack's row to the table, or updates it.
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

    /// Removes a dead pack's row, which leaves its share unclaimed.
    fn forget(&mut self, id: PackId) {
        let row = self.packs.remove(id);
        if let Some(pack) = row {
            self.ids.remove(pack.serial);
            self.candidates.update(Some(&pack), None);
            self.short.remove(pack.serial, pack.len);
            self.lost.remove(pack.serial);
        }
        let is_in_no_doubt = self.set_view.applied > 0 && self.set_view.losses.undecided() == 0;
        self.review_unclaimed(id, row.is_some() && is_in_no_doubt);
    }

    fn row(&self, serial: Serial) -> (PackId, Pack) {
        let row = self.ids.get(serial).and_then(|id| Some((id, self.packs.get(id)?)));
        row.expect("only live packs are listed anywhere")
    }

    fn floor(&self, pack: &Pack) -> Level {
        self.floors.floor(pack.serial, pack.level)
    }
}

/// Whether a planted flaw lets a server finish recovering although it is short of this pack.
fn flaw_excuses(set_view: &SetView, serial: Serial, held: Option<Level>) -> bool {
    let seems_covered = || set_view.set.vouched_cover(set_view.span.shape, serial).is_some();
    Flaw::RejoinWithOneFragment.is_planted() && held.is_some()
        || Flaw::RejoinOnOthersWord.is_planted() && seems_covered()
}

#[cfg(test)]
mod tests;
