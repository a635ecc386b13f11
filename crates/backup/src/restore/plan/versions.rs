//! Deciding what becomes of keys' versions, and of their tags.

use std::collections::{BTreeMap, BTreeSet};

use shardwright_api::{Key, TAGS_HEADER};

use super::buckets::CLOSED;
use super::{Act, Archive, Changed, Cluster, Planner, Stack, Standing, Steps};
use crate::format::Slot;
use crate::restore::archive::Decision;
use crate::restore::versions::Retag;

impl Planner<'_> {
    /// Turns what has been decided for the current values of an archive's keys into steps.
    pub(super) fn plan_versions(&mut self, archive: &mut Archive) {
        let Cluster { relation, same, lost, snapshot, readings, .. } = self.cluster;
        let Steps { writes, deletes, .. } = &mut self.steps;
        let writes = writes.extract_if(.., |(it, _)| {
            it.version.key.as_ref().is_some_and(|key| archive.contains_key(key))
        });
        let writes = BTreeSet::from_iter(writes.filter_map(|(entry, _)| entry.version.key));
        let deletes =
            BTreeMap::from_iter(deletes.extract_if(.., |(key, _)| archive.contains_key(key)));
        for (key, stack) in archive {
            let decision = match () {
                () if writes.contains(key) => Decision::Write,
                () if deletes.contains_key(key) => Decision::Delete,
                () if same.contains(&Slot::Object(key.clone())) => Decision::Same,
                () => Decision::Leave,
            };
            let [config, own_config] =
                [&self.head.buckets, &snapshot.buckets].map(|it| it.get(&key.bucket));
            let has_bucket = own_config.is_some() || self.plan.new_buckets.contains(&key.bucket);
            let has_heads_rules = config.zip(own_config).is_some_and(|(it, own)| {
                it.rules_for(&key.key).next().is_some()
                    && it.rules_for(&key.key).eq(own.rules_for(&key.key))
            });
            let removal = relation.changed(Act::Remove(key.clone()));
            let was_removed = match removal {
                Changed::Yes { is_expiry: true, .. } if !has_heads_rules => Standing::Unknown,
                _ => self.own_change(),
            };
            let is_untouched = relation.removed_unshared(key) == Changed::No
                && relation.changed(Act::DeleteBucket(key.bucket.clone())) == Changed::No;
            let has_losses = stack.own.iter().any(|it| lost.contains(&it.position));
            let current = stack.latest().filter(|it| !it.is_marker()).cloned();
            let is_stuck = matches!(decision, Decision::Leave)
                && current.as_ref().is_some_and(|it| lost.contains(&it.position));
            let is_behind = self.standing(self.changed_value(key, Some(stack))) == Standing::Behind;
            stack.plan_removals((decision, is_behind), relation, |own| {
                let (standing, what) = match relation.retagged(key, own) {
                    Changed::No => (Standing::Behind, ""),
                    Changed::Unknown => (Standing::Unknown, "may have new tags or a new lock"),
                    Changed::Yes { .. } => (self.own_change(), "has new tags or another lock"),
                };
                let what = format!("{what} in the cluster, and the head has removed it");
                let slot = Slot::Version(key.clone(), own.kept.unwrap_or_default().id);
                self.is_whole && self.replaces(standing, &slot, &what)
            });
            let outlasted = std::mem::take(&mut stack.outlasted);
            stack.plan((decision, current), readings, |version| {
                let had_it = relation.has_had(version.position);
                let (standing, what) = match () {
                    () if is_stuck => {
                        let what =
                            "is left out, since it would hide the cluster's value, which is lost";
                        self.steps.kept.add(&Slot::of(version), what);
                        self.leave_out(version);
                        return false;
                    }
                    () if outlasted.contains(&version.position) => {
                        let what = "is locked for longer in the cluster, but only in governance mode, so a copy gets the head's lock";
                        self.steps.kept.lines.push(format!("{} {what}", Slot::of(version)));
                        return true;
                    }
                    () if had_it && lost.contains(&version.position) => {
                        return version.kept.is_some();
                    }
                    () if had_it || relation.is_repeated && !has_losses => {
                        (was_removed, "was removed in the cluster")
                    }
                    () if self.plan.closed.contains(&key.bucket) => (Standing::Unknown, CLOSED),
                    () if is_untouched => (Standing::Behind, ""),
                    () => (Standing::Unknown, "may have been removed in the cluster"),
                };
                if version.kept.is_none() {
                    return false;
                }
                let is_added = self.replaces(standing, &Slot::of(version), what) && has_bucket;
                if !is_added {
                    self.leave_out(version);
                }
                is_added
            });
            self.plan_tags(key, stack);
            self.plan.seen.note_stack(key, stack);
        }
    }

    /// Decides on the tags and the locks of the versions that both sides have.
    fn plan_tags(&mut self, key: &Key, stack: &Stack) {
        let Cluster { relation, readings, .. } = self.cluster;
        for (entry, own) in stack.pairs() {
            let Some((own, read)) = own.and_then(|it| Some((it, readings.get(&it.position)?)))
            else {
                continue;
            };
            let standing = match relation.changed(Act::retag(key, own)) {
                Changed::No if relation.is_attempted(own.position) => Standing::Behind,
                changed => self.standing(changed),
            };
            let (tags, slot) = (entry.headers.get(TAGS_HEADER), Slot::of(&entry.version));
            if tags != read.headers.get(TAGS_HEADER)
                && self.replaces(standing, &slot, "has other tags in the cluster")
            {
                let (state, tags) = (relation.state(own), tags.unwrap_or_default().into());
                self.steps.retags.push(Retag { version: own.clone(), state, tags });
            }
        }
    }
}
