//! Deciding which appends the cluster lacks, and at which positions it gets them.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use shardwright_api::{Position, Version};

use super::{Cluster, Guard, Planner, Standing, Work};
use crate::format::{Entry, Slot};
use crate::progress::Amount;
use crate::restore::notes::Report;
use crate::sorter::Sorter;
use crate::spool::Spool;

/// The appends that get new positions.
#[derive(Default)]
pub struct Renumbering {
    /// By their old ones.
    pub missing: Sorter<Position, Entry>,
    pub count: usize,
    /// The appends that the cluster is taken to have at these other positions, going by their ETags. Some may be lost.
    pub presumed: Sorter<Position, Entry>,
    /// The cluster's appends that are lost, in order.
    pub lost: Spool<Version>,
}

/// What the parts have shown of the appends.
#[derive(Default)]
pub(super) struct Appends {
    /// The head's that the cluster does not have in their places, and whether it has another there.
    absent: Spool<(Entry, bool)>,
    /// The ETags of the cluster's replays, by the positions that those had before.
    replayed: BTreeMap<Position, String>,
    /// What a restore of this head has appended, by ETag, and whether it is lost.
    copies: Sorter<String, (Position, bool)>,
    has_copies: bool,
    /// The first that is the cluster's own.
    first_own: Option<Position>,
}

impl Appends {
    pub(super) async fn note_part(
        &mut self,
        Cluster { relation, values, same, lost, snapshot, .. }: &Cluster,
        entries: Vec<Entry>,
        work: &mut Work,
    ) -> Result<()> {
        // What a restore of this head has appended may lie where the head has an equal value.
        let is_renumbered = |position| relation.restorer(position) == Some(relation.head);
        for own in values.values().filter(|own| own.key.is_none()) {
            let (at, is_lost) = (own.position, lost.contains(&own.position));
            if is_lost {
                work.renumbering.lost.push(own)?;
            } else if let Some(&was) = relation.replays.get(&at) {
                self.replayed.insert(was, own.etag.clone());
            }
            if is_renumbered(at) {
                self.copies.push(own.etag.clone(), &(at, is_lost)).await?;
                self.has_copies = true;
            }
            if !relation.is_shared(at) && !snapshot.skipped.contains(&at) {
                self.first_own.get_or_insert(at);
            }
        }
        for entry in entries {
            let position = entry.version.position;
            if !same.contains(&Slot::Append(position)) || is_renumbered(position) {
                self.absent.push(&(entry, values.contains_key(&Slot::Append(position))))?;
            } else if lost.contains(&position) {
                work.add((entry, Guard::default())).await?;
            }
        }
        Ok(())
    }
}

impl Planner<'_> {
    /// Appends keep their positions if the cluster has not used those, since readers go by them.
    pub(super) async fn plan_appends(
        &mut self,
        Appends { absent, replayed, copies, has_copies, first_own }: Appends,
        work: &mut Work,
        report: &mut Report,
    ) -> Result<()> {
        let Cluster { relation, snapshot, .. } = self.cluster;
        let mut unmatched = Sorter::<String, (Entry, bool)>::default();
        for append in absent.iter() {
            let append = append?;
            let Version { position, etag, .. } = &append.0.version;
            if replayed.get(position) != Some(etag) {
                unmatched
                    .push(if has_copies { etag.clone() } else { String::new() }, &append)
                    .await?;
            }
        }
        let (mut unmatched, mut copies) = (unmatched.read().await?, copies.read().await?);
        let (mut missing, mut sizes) = (Sorter::default(), Amount::default());
        let (mut ends, mut is_any_taken, mut trimmed) = (None, has_copies, 0);
        while let Some((etag, (entry, is_taken))) = unmatched.next().await? {
            let Version { position, size, .. } = entry.version;
            let is_shared = relation.is_shared(position);
            if !is_shared && let Some((at, is_lost)) = copies.find(&etag).await? {
                work.renumbering.presumed.push(at, &entry).await?;
                if is_lost {
                    work.total += size;
                }
            } else if is_shared || self.was_trimmed(position) {
                trimmed += 1;
                self.leave_out(&entry.version);
                report.name_as_kept(Slot::Append(position)).await?;
            } else {
                missing.push(position, &entry).await?;
                sizes += size;
                let [first, last] = ends.unwrap_or([position; 2]);
                ends = Some([first.min(position), last.max(position)]);
                is_any_taken |= is_taken;
            }
        }
        if trimmed > 0 {
            let remedy = "only a restore into a new cluster brings them back";
            report
                .kept
                .push(&format!("{trimmed} appends were trimmed in the cluster: {remedy}"))?;
        }
        let fit = |range: &Range<_>| {
            let is_open = |it: &Position| range.contains(it) && *it >= snapshot.trimmed_before;
            ends.is_none_or(|ends| !is_any_taken && ends.iter().all(is_open))
        };
        let fit_skip = self.plan_skip(fit);
        self.plan_trim(first_own);
        if fit_skip || fit(&snapshot.skipped) {
            let mut missing = missing.read().await?;
            while let Some((_, entry)) = missing.next().await? {
                work.add((entry, Guard::default())).await?;
            }
            return Ok(());
        }
        let count = sizes.count as usize;
        if self.options.resolution.is_none() && self.own_change() == Standing::Unknown {
            self.steps
                .conflicts
                .push(format!("{count} appends would get other positions than they had"));
        }
        work.total =
            Amount { count: work.total.count + sizes.count, bytes: work.total.bytes + sizes.bytes };
        (work.renumbering.missing, work.renumbering.count) = (missing, count);
        Ok(())
    }

    /// A cluster with no writes of its own skips the head's positions, and returns whether the appends `fit` there.
    /// Another cluster skips in any case.
    pub(super) fn plan_skip(&mut self, fit: impl Fn(&Range<Position>) -> bool) -> bool {
        let Cluster { relation, snapshot, .. } = self.cluster;
        let unused = snapshot.point.position + 1..self.head.point.position + 1;
        let may_skip = !relation.has_written && snapshot.skipped.is_empty();
        let fits = may_skip && !unused.is_empty() && fit(&unused);
        self.plan.skip_from = (fits || may_skip && relation.is_stranger).then_some(unused.start);
        fits
    }

    /// Whether the cluster may have had the head's append at this position, and has trimmed it. Nobody can
    /// have read those of an unfinished restore, so no trim was meant for them.
    fn was_trimmed(&self, position: Position) -> bool {
        let Cluster { relation, snapshot, .. } = self.cluster;
        let has_trimmed_renumbered = relation.restored == Some(self.head.point)
            && snapshot.skipped_before <= self.head.point.position
            && relation.has_restored_before(snapshot.trimmed_before);
        let is_fork_unknown =
            relation.fork.is_none() && relation.restored.is_none() && !relation.is_stranger;
        has_trimmed_renumbered
            || position < snapshot.trimmed_before
                && (is_fork_unknown
                    || relation.restored.is_some_and(|head| position <= head.position))
    }

    /// Without a trim, a reader would pass over what the head's history has trimmed, and get no 410. But only
    /// the skipped positions are that history's, and no append of the cluster's own may go.
    fn plan_trim(&mut self, first_own: Option<Position>) {
        let snapshot = &self.cluster.snapshot;
        let skipping = self.plan.skip_from.map(|from| from..self.head.point.position + 1);
        let skipped = skipping.unwrap_or(snapshot.skipped.clone());
        let end = first_own.into_iter().chain([skipped.end, self.head.trimmed_before]).min();
        self.plan.trim_before =
            end.filter(|&it| !skipped.is_empty() && it > snapshot.trimmed_before);
    }
}
