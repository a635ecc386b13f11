//! Comparing the restored cluster with the whole head.
//!
//! This knows nothing of the plan, so it also finds what the plan has forgotten. A difference is in
//! order only if the restore has named it.

use std::collections::{BTreeMap, BTreeSet};

use shardwright_api::{Position, TAGS_HEADER, Version};

use super::buckets::Withheld;
use super::notes::{Notes, Subject};
use super::survey::{Cluster, Survey};
use crate::format::{Manifest, Slot};

/// What the restore has told the operator.
pub struct Told<'a> {
    pub kept: &'a Notes,
    pub missing: &'a Notes,
    /// The appends and the current values that the cluster had before.
    pub before: &'a BTreeMap<Slot, Version>,
    pub withheld: &'a Withheld,
}

/// Where the cluster is not as the operator has been told.
pub fn differences(head: &Manifest, now: &Survey, told: &Told) -> Vec<(Subject, &'static str)> {
    let Survey {
        cluster: Cluster { snapshot, values, same, lost, readings, .. },
        entries,
        archive,
        ..
    } = now;
    let mut found = Vec::new();
    let is_named = |slot: &Slot| told.kept.names(slot) || told.missing.names(slot);
    let mut expect = |slot: &Slot, holds: bool, otherwise: &'static str| {
        found.extend((!holds && !is_named(slot)).then(|| (slot.into(), otherwise)))
    };
    // A key has no right current value while its latest version is missing.
    let lacks_latest = |version: &Version| {
        let latest = version.key.as_ref().and_then(|key| archive.get(key)?.head.last());
        latest.is_some_and(|it| told.missing.names(&Slot::of(&it.version)))
    };
    let has = |slot: &Slot| same.contains(slot) && !lost.contains(&values[slot].position);
    let lacking = BTreeSet::from_iter(head.lacking.iter().map(Slot::of));
    let mut moved = BTreeMap::<_, usize>::new();
    for (slot, own) in values {
        match slot {
            Slot::Append(_) if has(slot) || lost.contains(&own.position) => {}
            Slot::Append(_) => *moved.entry(&own.etag).or_default() += 1,
            _ => expect(
                slot,
                entries.contains_key(slot) || lacking.contains(slot),
                "is not in the head",
            ),
        }
    }
    for (slot, entry) in entries.iter().filter(|(slot, _)| !has(slot) && !is_named(slot)) {
        match (slot, moved.get_mut(&entry.version.etag)) {
            (Slot::Append(_), Some(count @ 1..)) => *count -= 1,
            _ => expect(slot, lacks_latest(&entry.version), "is not as in the head"),
        }
    }
    for (entry, own) in archive.values().flat_map(|stack| stack.pairs()) {
        let slot = Slot::of(&entry.version);
        // A head's object without versions is only a current value, and has been compared as that.
        expect(&slot, own.is_some() || entry.version.kept.is_none(), "is not in the cluster");
        if let Some(read) = own.and_then(|it| readings.get(&it.position)) {
            let [tags, own_tags] = [&entry.headers, &read.headers].map(|it| it.get(TAGS_HEADER));
            expect(&slot, tags == own_tags, "has other tags than in the head");
        }
    }

    let is_kept = |slot: &&Slot| matches!(slot, Slot::Object(_)) && told.kept.names(*slot);
    let added = values.keys().filter(|slot| !told.before.contains_key(slot));
    for slot in told.before.keys().chain(added).filter(is_kept) {
        let Slot::Object(key) = slot else { continue };
        let latest = archive.get(key).map_or(values.get(slot), |stack| stack.latest());
        // What the cluster's clients do to their own values meanwhile is up to them.
        let is_restored =
            latest.is_some_and(|it| now.cluster.relation.restorer(it.position).is_some());
        let is_unchanged = match (told.before.get(slot), values.get(slot)) {
            // A copy of a value in parts may have another ETag.
            (Some(old), Some(new)) if old.parts != new.parts => old.size == new.size,
            (old, new) => old.map(|it| &it.etag) == new.map(|it| &it.etag),
        };
        found.extend(
            (is_restored && !is_unchanged)
                .then(|| (slot.into(), "was to be kept, but has changed")),
        );
    }

    let extra = snapshot.buckets.keys().filter(|it| !head.buckets.contains_key(*it));
    for bucket in head.buckets.keys().chain(extra) {
        let subject = Subject::Bucket(bucket.clone());
        let wanted = told.withheld.get(bucket).or(head.buckets.get(bucket).map(|it| &**it));
        if wanted != snapshot.buckets.get(bucket).map(|it| &**it)
            && !told.kept.names(subject.clone())
        {
            found.push((subject, "is not as in the head"));
        }
    }
    found
}

/// The keys on which the restore has put a version after a client did, since the plan was made. A marker on
/// top of another can have no condition.
pub fn buried(now: &Survey, planned_at: Position) -> impl Iterator<Item = Slot> {
    let is_restored = |it: &Version| now.cluster.relation.restorer(it.position).is_some();
    let stacks = now.archive.iter().filter(move |(_, stack)| {
        stack.own.last().is_some_and(is_restored)
            && stack.own.iter().any(|it| it.position > planned_at && !is_restored(it))
    });
    stacks.map(|(key, _)| Slot::Object(key.clone()))
}
