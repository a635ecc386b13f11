//! Updating the planner's copy of the pack table, from a list of changes or from pages of the
//! table.
//!
//! A wrong state could make the server drop its only copy of a share, so each is checked first.

use std::ops::RangeInclusive;

use shardwright_erasure::Level;

use super::{LocalShares, PrunePlanner};
use crate::flaws::Flaw;
use crate::model::ids::{PackId, Serial};
use crate::model::rows::{Pack, PackPage};
use crate::model::set::{Set, SetView};
use crate::model::watermarks::runs;

/// A state that cannot follow the previous one in any log. The planner has ignored it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the pack table contradicts itself: {0}")]
pub struct Contradiction(&'static str);

impl<S: LocalShares> PrunePlanner<S> {
    /// Moves on to a later state, given the rows of the pack table that changed on the way.
    pub fn follow(
        &mut self,
        set_view: SetView,
        changes: impl Iterator<Item = (PackId, Option<Pack>)> + Clone,
    ) -> Result<(), Contradiction> {
        self.absorb(&set_view, changes)?;
        let is_forgotten = |id| !set_view.set.interrupted.contains_key(id);
        if set_view.losses.recovered_at < self.set_view.losses.recovered_at
            || self.set_view.set.interrupted.keys().any(is_forgotten)
        {
            // The shares that were kept have been given up, and are listed nowhere.
            self.search_cursor = Some(PackId::FIRST);
        }
        if let Some(serial) = self.newest_uncovered(&set_view.set) {
            self.owed_through = self.owed_through.max(serial);
        }
        self.set_view = set_view;
        Ok(())
    }

    /// The newest pack that has been [forgiven](PrunePlanner::forgive), and for which the watermarks of
    /// a later state make a worse cover. Whoever has withdrawn a claim may have been forgiven too.
    fn newest_uncovered(&self, later: &Set) -> Option<Serial> {
        let SetView { span, set, .. } = &self.set_view;
        if self.forgiven_through < Serial::FIRST || set.members == later.members {
            return None;
        }
        let cover = |set: &Set, serial| set.vouched_cover(span.shape, serial).unwrap_or(Level::MAX);
        let members = set.members.iter().chain(later.members.iter());
        let edges = members.flat_map(|member| member.watermarks.edges());
        let uncovered = |run: RangeInclusive<Serial>| {
            let (serial, _) = self.short.last_up_to(*run.end())?;
            (run.contains(&serial) && cover(later, serial) > cover(set, serial)).then_some(serial)
        };
        runs(edges.map(|edge| edge.min(self.forgiven_through))).filter_map(uncovered).last()
    }

    /// Applies some of a later state's rows and all of its floors. The planner's own state stays
    /// where it is, so its watermarks do not yet include the new packs.
    pub fn absorb(
        &mut self,
        later: &SetView,
        changes: impl Iterator<Item = (PackId, Option<Pack>)> + Clone,
    ) -> Result<(), Contradiction> {
        self.check(later, changes.clone())?;
        let earlier = std::mem::replace(&mut self.floors, later.set.floors.clone());
        if earlier != self.floors {
            let runs = self.floors.changed_since(&earlier);
            // A forgiven pack's floor may have fallen on a late announcement from before the start.
            if let Some(run) = runs.iter().rfind(|run| *run.start() <= self.forgiven_through) {
                self.owed_through = self.owed_through.max(self.forgiven_through.min(*run.end()));
            }
            self.lowered.extend(runs);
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

    /// Applies one step's worth of a page of a later state's table, from the id `from` onwards.
    /// Packs in that range that the page lacks are dead. Returns the id at which to continue.
    pub fn load(
        &mut self,
        later: &SetView,
        page: &PackPage,
        from: PackId,
    ) -> Result<PackId, Contradiction> {
        let rows = &page.rows[page.rows.partition_point(|&(id, _)| id < from)..];
        let packs = self.packs.sorted();
        let known = |end| packs.range(from..end).map(|(id, _)| id);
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
            self.set_view = later.clone();
        }
        Ok(end)
    }

    /// Drops and prunes one step's worth of the shares in a page's range, as a later state allows.
    /// Starts at the id `from`, and returns the id at which to continue.
    ///
    /// This is for a voter that needs to free space before it can catch up to that state. The
    /// planner does not advance, since it must still follow the voter's own index. It may keep
    /// vouching for the layers that it drops here. That is harmless, because dead packs stay dead
    /// and floors only fall.
    pub fn prune_ahead(
        &self,
        later: &SetView,
        page: &PackPage,
        from: PackId,
    ) -> Result<PackId, Contradiction> {
        ensure(later.applied >= self.set_view.applied, "it is older than the last one")?;
        ensure(page.ids.contains(&from), "it is not the page that was asked for")?;
        let mut held = self.shares.packs_from(from, self.step_packs + 1);
        held.retain(|id| page.ids.contains(id));
        let next = if held.len() > self.step_packs { held.pop() } else { None };
        for id in held {
            match page.rows.binary_search_by_key(&id, |&(id, _)| id).map(|at| page.rows[at].1) {
                Ok(pack) => {
                    check_row(later, &pack)?;
                    self.shares.prune_to(id, Some(later.set.floors.floor(pack.serial, pack.level)));
                }
                Err(_) if later.is_decided(id.batch) && !later.keeps(id) => {
                    self.shares.prune_to(id, None)
                }
                Err(_) => {}
            }
        }
        Ok(next.unwrap_or(page.ids.end))
    }

    /// Checks that `later`, with these changed rows, could follow the planner's state.
    fn check(
        &self,
        later: &SetView,
        changes: impl Iterator<Item = (PackId, Option<Pack>)>,
    ) -> Result<(), Contradiction> {
        let (was, is) = (&self.set_view.set, &later.set);
        let is_later = later.applied >= self.set_view.applied && is.last_serial >= was.last_serial;
        ensure(is_later, "it is older than the last one")?;
        let has_fallen = is.floors == self.floors || is.floors.is_at_or_below(&self.floors);
        ensure(has_fallen, "a floor has risen")?;
        let mut new = Vec::new();
        for (id, pack) in changes.filter_map(|(id, pack)| Some((id, pack?))) {
            check_row(later, &pack)?;
            if let Some(known) = self.packs.get(id) {
                let expected = Pack { live_bytes: pack.live_bytes, ..known };
                ensure(pack == expected, "more of a pack has changed than its live bytes")?;
            } else {
                let is_new = pack.serial > was.last_serial || Flaw::FollowPartOfTable.is_planted();
                ensure(is_new, "a dead pack has come back")?;
                new.push((id, pack.serial));
            }
        }
        new.sort_unstable();
        new.dedup();
        let has_distinct_ids = new.is_sorted_by(|a, b| a.0 < b.0);
        new.sort_unstable_by_key(|&(_, serial)| serial);
        let has_distinct_serials = new.is_sorted_by(|a, b| a.1 < b.1)
            && new.iter().all(|&(_, serial)| self.ids.get(serial).is_none());
        ensure(has_distinct_ids && has_distinct_serials, "two rows have one id or one serial")
    }
}

fn check_row(set_view: &SetView, pack: &Pack) -> Result<(), Contradiction> {
    let is_given_out = (Serial::FIRST..=set_view.set.last_serial).contains(&pack.serial);
    ensure(is_given_out && pack.is_valid(set_view.span.shape), "a row is impossible")
}

fn ensure(holds: bool, otherwise: &'static str) -> Result<(), Contradiction> {
    holds.then_some(()).ok_or(Contradiction(otherwise))
}
