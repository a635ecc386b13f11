//! Deciding which appends the cluster lacks, and at which positions it gets them.

use std::collections::{BTreeMap, VecDeque};

use shardwright_api::Version;

use super::{Cluster, Guard, Planner, Standing, Subject};
use crate::format::{Entry, Slot};

impl Planner<'_> {
    /// Appends keep their positions if the cluster has not used those, since readers go by them.
    pub(super) fn plan_appends(&mut self, appends: Vec<Entry>) {
        let Cluster { relation, values, same, lost, snapshot, .. } = self.cluster;
        let replayed = relation.replays.iter().filter_map(|(&at, &was)| {
            let replay = values.get(&Slot::Append(at)).filter(|_| !lost.contains(&at))?;
            Some((was, &replay.etag))
        });
        let replayed = BTreeMap::from_iter(replayed);
        let open = &snapshot.skipped;
        let has_trimmed_renumbered = relation.restored == Some(self.head.point)
            && snapshot.skipped_before <= self.head.point.position
            && relation.has_restored_before(snapshot.trimmed_before);
        let was_trimmed = |position| {
            let is_fork_unknown =
                relation.fork.is_none() && relation.restored.is_none() && !relation.is_stranger;
            has_trimmed_renumbered
                || position < snapshot.trimmed_before
                    && (open.contains(&position)
                        || is_fork_unknown
                        || relation.restored.is_some_and(|head| position <= head.position))
        };
        // What a restore of this head has appended may lie where the head has an equal value.
        let is_renumbered = |position| relation.restorer(position) == Some(self.head.point);
        let mut renumbered = BTreeMap::<_, VecDeque<_>>::new();
        for own in values.values().filter(|own| own.key.is_none() && is_renumbered(own.position)) {
            renumbered.entry(&*own.etag).or_default().push_back(own);
        }
        let has_renumbered = !renumbered.is_empty();
        let (mut missing, mut trimmed) = (Vec::new(), Vec::new());
        for entry in appends {
            let Version { position, ref etag, .. } = entry.version;
            if same.contains(&Slot::Append(position)) && !is_renumbered(position) {
                self.plan
                    .writes
                    .extend(lost.contains(&position).then_some((entry, Guard::default())));
            } else if replayed.get(&position) != Some(&etag) {
                let copies = renumbered.get_mut(&**etag).filter(|_| !relation.is_shared(position));
                match copies.and_then(VecDeque::pop_front) {
                    Some(own) => _ = self.plan.presumed.insert(own.position, entry),
                    _ if relation.is_shared(position) || was_trimmed(position) => {
                        trimmed.push(position)
                    }
                    _ => missing.push(entry),
                }
            }
        }
        if !trimmed.is_empty() {
            let remedy = "only a restore into a new cluster brings them back";
            let what = format!("were trimmed in the cluster: {remedy}");
            self.plan.kept.add(Subject::Appends(trimmed), &what);
        }
        let unused = snapshot.point.position + 1..self.head.point.position + 1;
        let fit = |range: &std::ops::Range<_>| {
            let is_free = |at| range.contains(&at) && !values.contains_key(&Slot::Append(at));
            missing.iter().all(|it| !has_renumbered && is_free(it.version.position))
        };
        if !relation.has_written && open.is_empty() && !unused.is_empty() && fit(&unused) {
            self.plan.skip_from = Some(unused.start);
        }
        self.plan_trim();
        if self.plan.skip_from.is_some() || fit(open) {
            return self.plan.writes.extend(missing.into_iter().map(|it| (it, Guard::default())));
        }
        if self.options.resolution.is_none() && self.own_change() == Standing::Unknown {
            let count = missing.len();
            self.plan
                .conflicts
                .push(format!("{count} appends would get other positions than they had"));
        }
        self.plan.appends = missing;
    }

    /// Without a trim, a reader would pass over what the head's history has trimmed, and get no 410. But only
    /// the skipped positions are that history's, and no append of the cluster's own may go.
    fn plan_trim(&mut self) {
        let Cluster { relation, values, snapshot, .. } = self.cluster;
        let skipping = self.plan.skip_from.map(|from| from..self.head.point.position + 1);
        let skipped = skipping.unwrap_or(snapshot.skipped.clone());
        let appends = values.values().filter(|it| it.key.is_none()).map(|it| it.position);
        let own = appends.filter(|&at| !relation.is_shared(at) && !skipped.contains(&at));
        let end = own.chain([skipped.end, self.head.trimmed_before]).min();
        self.plan.trim_before =
            end.filter(|&it| !skipped.is_empty() && it > snapshot.trimmed_before);
    }
}
