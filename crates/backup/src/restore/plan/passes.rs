//! The passes over a cluster's parts that make a plan, and the work that they leave.

use std::collections::BTreeSet;
use std::mem::take;

use anyhow::Result;
use shardwright_api::{Key, Version};

use super::appends::{Appends, Renumbering};
use super::{Archive, Cluster, Guard, Holders, Plan, Planner, Retag, Steps};
use crate::format::{Entry, Slot};
use crate::progress::Amount;
use crate::restore::Restore;
use crate::restore::notes::Report;
use crate::restore::parts::{Fact, Parts};
use crate::restore::survey::Survey;
use crate::restore::values::Writes;
use crate::restore::versions::Moves;
use crate::spool::Spool;

/// What is to be done to the values.
#[derive(Default)]
pub struct Work {
    /// The objects to put, and the appends to place.
    pub writes: Writes,
    pub renumbering: Renumbering,
    pub deletes: Spool<(Key, Guard)>,
    pub retags: Spool<Retag>,
    pub moves: Moves,
    /// The buckets that get any of the head's values.
    pub buckets: BTreeSet<String>,
    /// The values that all this writes.
    pub total: Amount,
    /// Whether it deletes or hides an object that would be the backup's own, if the store were this cluster.
    pub strikes_store: bool,
    /// How many lost versions the survey has mended already.
    pub mended: usize,
}

/// The parts between the passes. Their versions are stored one by one, since a key may have very many.
#[derive(Default)]
struct Drafts {
    parts: Spool<(Cluster, Archive, Steps, Vec<[usize; 2]>)>,
    heads: Spool<Entry>,
    owns: Spool<Version>,
}

impl Drafts {
    fn push(&mut self, cluster: Cluster, mut archive: Archive, steps: Steps) -> Result<()> {
        let mut counts = Vec::new();
        for stack in archive.values_mut() {
            counts.push([stack.head.len(), stack.own.len()]);
            self.heads.extend(take(&mut stack.head))?;
            self.owns.extend(take(&mut stack.own))?;
        }
        self.parts.push(&(cluster, archive, steps, counts))
    }

    fn iter(&self) -> impl Iterator<Item = Result<(Cluster, Archive, Steps)>> {
        let (mut heads, mut owns) = (self.heads.iter(), self.owns.iter());
        self.parts.iter().map(move |part| {
            let (cluster, mut archive, steps, counts) = part?;
            for (stack, [head, own]) in archive.values_mut().zip(counts) {
                (stack.head, stack.own) = (Vec::with_capacity(head), Vec::with_capacity(own));
                heads.by_ref().take(head).try_for_each(|it| it.map(|it| stack.push_head(it)))?;
                owns.by_ref().take(own).try_for_each(|it| it.map(|it| stack.own.push(it)))?;
            }
            Ok((cluster, archive, steps))
        })
    }
}

impl Restore<'_> {
    pub(in crate::restore) async fn plan(
        &self,
        (whole, mut parts): (&Cluster, Parts),
        holders: &Holders,
        report: &mut Report,
    ) -> Result<(Plan, Work)> {
        let (mut plan, mut work, mut appends) = <(Plan, Work, Appends)>::default();
        let mut drafts = Drafts::default();
        while let Some(part) = parts.next().await? {
            let survey = self.survey(whole, part, None).await?;
            plan.seen.note_part(&survey);
            let Survey { cluster, entries, archive, lacking, mended, .. } = survey;
            work.mended += mended;
            let mut planner = self.planner(&cluster, holders, &mut plan);
            planner.plan_extra_objects(&entries, &archive, &lacking);
            let (appended, objects): (Vec<_>, _) =
                entries.into_values().partition(|it| it.version.key.is_none());
            objects.into_iter().for_each(|entry| planner.plan_object(entry, &archive));
            let steps = planner.steps;
            plan.seen.note_staying(&cluster, &steps.deletes);
            appends.note_part(&cluster, appended, &mut work).await?;
            drafts.push(cluster, archive, steps)?;
        }
        drop(parts);

        let extra = whole.snapshot.buckets.keys().filter(|it| !self.head.buckets.contains_key(*it));
        let uploading = self.writer.uploading(extra).await?;
        let mut planner = self.planner(whole, holders, &mut plan);
        if self.scope.is_all() {
            planner.plan_appends(appends, &mut work, report).await?;
        } else if whole.relation.is_stranger {
            planner.plan_skip(|_| true);
        }
        planner.plan_buckets(&uploading);
        report.conflicts.extend(planner.steps.conflicts)?;
        report.left_out += planner.steps.left_out;
        report.keep(planner.steps.kept).await?;

        for draft in drafts.iter() {
            let (cluster, mut archive, steps) = draft?;
            let cluster = cluster.within(whole);
            let mut planner = Planner { steps, ..self.planner(&cluster, holders, &mut plan) };
            planner.leave_out_closed();
            planner.plan_versions(&mut archive);
            let steps = planner.steps;
            self.hand_over((cluster, archive, steps), &mut work, report).await?;
        }
        self.planner(whole, holders, &mut plan).plan_versioning();
        Ok((plan, work))
    }

    fn planner<'a>(
        &'a self,
        cluster: &'a Cluster,
        holders: &'a Holders,
        plan: &'a mut Plan,
    ) -> Planner<'a> {
        let (head, options, is_whole) = (&*self.head, self.options, self.is_whole());
        Planner { head, cluster, holders, is_whole, options, plan, steps: Steps::default() }
    }

    /// Adds a planned part to the work and to the report.
    async fn hand_over(
        &self,
        (Cluster { values, readings, .. }, archive, steps): (Cluster, Archive, Steps),
        work: &mut Work,
        report: &mut Report,
    ) -> Result<()> {
        let Steps { writes, deletes, retags, kept, conflicts, lacking, left_out } = steps;
        report.left_out += left_out;
        let (store, mut readings) = (&self.writer.store, readings);
        for own in
            values.values().chain(archive.values().flat_map(|it| it.own.iter().chain(&it.removed)))
        {
            if let Some(reading) = readings.remove(&own.position) {
                let slot = Slot::of(own).whole_key();
                report.facts.push(slot, &Fact::Read(own.position, reading)).await?;
            }
        }
        for (slot, own) in values.into_iter().filter(|(slot, _)| kept.names(slot)) {
            report.facts.push(slot, &Fact::Before(own)).await?;
        }
        report.conflicts.extend(conflicts)?;
        report.keep(kept).await?;
        let why = "the cluster could not read it when the head was made";
        report.miss(lacking.into_iter().map(|slot| (slot, why))).await?;
        let growing = archive.iter().filter(|it| it.1.additions().next().is_some()).map(|it| it.0);
        let keys = writes.iter().filter_map(|it| it.0.version.key.as_ref()).chain(growing);
        work.buckets.extend(BTreeSet::from_iter(keys.map(|it| &it.bucket)).into_iter().cloned());
        for write in writes {
            work.add(write).await?;
        }
        work.strikes_store |= deletes.iter().any(|(key, _)| store.covers(key));
        work.deletes.extend(deletes)?;
        work.retags.extend(retags)?;
        for (key, stack) in archive {
            if stack.may_lack_latest {
                let why = "its latest version may be in the damaged part";
                report.miss([(Slot::Object(key.clone()), why)]).await?;
            }
            if !stack.steps.is_empty() || !stack.removed.is_empty() {
                work.strikes_store |= !stack.steps.is_empty() && store.covers(&key);
                stack.additions().for_each(|it| work.total += it.version.size);
                work.moves.add(&key, &stack).await?;
            }
        }
        tokio::task::yield_now().await;
        Ok(())
    }
}

impl Work {
    pub(super) async fn add(&mut self, write: (Entry, Guard)) -> Result<()> {
        self.total += write.0.version.size;
        self.writes.add(write).await
    }
}
