//! Deciding what becomes of keys' current values.

use std::collections::BTreeMap;

use shardwright_api::{Key, Version, Versioning};
use shardwright_client::Condition;

use super::{Act, Archive, Changed, Cluster, Guard, Planner, Stack, Standing};
use crate::format::{Entry, Slot};

impl Planner<'_> {
    /// Whether the cluster has changed which value a key has: by a put, a delete or a removal.
    pub(super) fn changed_value(&self, key: &Key, stack: Option<&Stack>) -> Changed {
        let Cluster { relation, values, snapshot, .. } = self.cluster;
        let latest = stack.map_or(values.get(&Slot::Object(key.clone())), Stack::latest);
        let deleted = relation.changed(Act::Delete(key.clone()));
        let written = match latest.map(|it| it.position) {
            Some(at) if relation.is_known(at) || relation.is_attempted(at) => Changed::No,
            Some(at) if deleted.at() != Some(at) => Changed::Yes { at, is_expiry: false },
            _ => deleted,
        };
        let had_versions =
            snapshot.buckets.get(&key.bucket).is_none_or(|it| it.versioning != Versioning::Off);
        let removed = match stack.filter(|_| had_versions) {
            Some(it) if it.is_rolled_back(key, relation) => {
                match relation.changed(Act::Remove(key.clone())) {
                    Changed::No => Changed::Unknown,
                    changed => changed,
                }
            }
            Some(_) => match relation.changed(Act::Uncover(key.clone())) {
                Changed::No => relation.removed_unshared(key),
                changed => changed,
            },
            None => Changed::No,
        };
        let emptied =
            latest.is_none().then(|| relation.changed(Act::DeleteBucket(key.bucket.clone())));
        match (written, removed) {
            (Changed::No, Changed::No) if emptied.is_some_and(|it| it != Changed::No) => {
                Changed::Unknown
            }
            (Changed::No, _) => removed,
            _ if removed.at() > written.at() => removed,
            _ => written,
        }
    }

    pub(super) fn plan_object(&mut self, entry: Entry, archive: &Archive) {
        let Cluster { relation, values, same, lost, snapshot, readings, .. } = self.cluster;
        let (slot, position) = (Slot::of(&entry.version), entry.version.position);
        let key = entry.version.key.as_ref().expect("it is an object");
        let (held, stack) = (values.get(&slot), archive.get(key));
        let [end, own_end] = [&self.head.buckets, &snapshot.buckets]
            .map(|buckets| Some(buckets.get(&key.bucket)?.expiry(&key.key, 0)?.0));
        // The head's write has put off an expiry, and the cluster does not know it.
        let is_renewed = end.or(own_end).is_some() && !relation.has_had(position);
        let replaced = self.changed_value(key, stack);
        let (mut changed, mut has_other_tags) = (replaced, false);
        if let Some(held) = held {
            let is_stale = is_renewed && relation.is_known(held.position);
            if same.contains(&slot) && !is_stale && !lost.contains(&held.position) {
                return;
            }
            // Without versions, the tags go with the value.
            has_other_tags = relation.origin(held.position) == Some(position);
            let retagged = match has_other_tags {
                true => relation.changed(Act::retag(key, held)),
                false => relation.retagged(key, held),
            };
            if changed == Changed::No
                && stack.is_none()
                && retagged.at().is_none_or(|at| at > held.position)
            {
                changed = retagged;
            }
        }
        let may_have_expired = match changed {
            _ if held.is_some() => false,
            Changed::Yes { is_expiry, .. } => {
                is_expiry && (is_renewed || end.is_none() || own_end != end)
            }
            _ => is_renewed || own_end.unwrap_or(u64::MAX) < end.unwrap_or(u64::MAX),
        };
        let standing = match changed {
            _ if same.contains(&slot) => Standing::Behind,
            Changed::No if held.is_some_and(|it| relation.is_attempted(it.position)) => {
                Standing::Behind
            }
            Changed::No => self.standing(changed),
            _ if may_have_expired => Standing::Unknown,
            Changed::Unknown if has_other_tags => self.standing(changed),
            _ if relation.is_shared(position) => self.own_change(),
            Changed::Yes { at, is_expiry: false } if relation.is_newer(at) => Standing::Ahead,
            _ => Standing::Unknown,
        };
        let what = match (held, changed) {
            _ if has_other_tags => "has other tags in the cluster",
            (Some(_), _) => "has another value in the cluster",
            _ if may_have_expired => "was deleted in the cluster, or expired early",
            (None, Changed::Yes { .. }) => "was deleted in the cluster",
            (None, _) => "may have been deleted in the cluster",
        };
        if self.replaces(standing, &slot, what) {
            if !snapshot.buckets.contains_key(&key.bucket) {
                self.plan.new_buckets.insert(key.bucket.clone());
            }
            self.steps.writes.push((
                entry,
                held.map_or(Condition::Absent.into(), |it| Guard::unchanged(it, relation)),
            ));
            return;
        }
        // New tags on another value replace nothing.
        let is_it =
            held.and_then(|it| readings.get(&it.position)).is_some_and(|it| it.resembles(&entry));
        let restorer = replaced.at().and_then(|at| relation.restorer(at));
        if restorer.is_some_and(|it| it.position < self.head.point.position) {
            // Even if the cluster has had the value, only a restore of an earlier head has taken it.
            self.steps.left_out += 1;
        } else if !relation.is_clients(if is_it { changed } else { replaced }) {
            self.leave_out(&entry.version);
        }
    }

    pub(super) fn plan_extra_objects(
        &mut self,
        values: &BTreeMap<Slot, Entry>,
        archive: &Archive,
        lacking: &[Version],
    ) {
        let Cluster { relation, values: own, lost, .. } = self.cluster;
        let lacking = BTreeMap::from_iter(lacking.iter().map(|it| (Slot::of(it), it)));
        for (slot, held) in own {
            let Slot::Object(key) = slot else { continue };
            if values.contains_key(slot) || lacking.contains_key(slot) {
                continue;
            }
            let changed = match self.changed_value(key, archive.get(key)) {
                Changed::No if !archive.contains_key(key) => relation.retagged(key, held),
                changed => changed,
            };
            if self.deletes(self.standing(changed) == Standing::Behind, slot) {
                self.steps.deletes.push((key.clone(), Guard::unchanged(held, relation)));
            }
        }
        for (slot, version) in lacking {
            let stack = version.key.as_ref().and_then(|key| archive.get(key));
            let held = own.get(&slot).into_iter().chain(stack.into_iter().flat_map(|it| &it.own));
            let is_it = |it: &Version| {
                it.fingerprint == version.fingerprint
                    || relation.origin(it.position) == Some(version.position)
            };
            if !held.filter(|it| !lost.contains(&it.position)).any(is_it) {
                self.steps.lacking.push(slot);
            }
        }
    }
}
