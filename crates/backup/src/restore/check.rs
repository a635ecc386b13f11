//! Comparing the restored cluster with the whole head.
//!
//! This knows nothing of the plan, so it also finds what the plan has forgotten. A difference is in
//! order only if the restore has named it.

use std::collections::BTreeSet;

use anyhow::Result;
use shardwright_api::{Position, Snapshot, TAGS_HEADER, Version};

use super::buckets::Withheld;
use super::notes::Subject;
use super::survey::{Cluster, Survey};
use crate::format::{Manifest, Slot};
use crate::sorter::{Cursor, Sorter};

const DIFFERS: &str = "is not as in the head";

/// Where the cluster is not as the operator has been told.
#[derive(Default)]
pub struct Check {
    /// What differs and how, under its whole key or its bucket.
    found: Sorter<Subject, (Subject, String)>,
    /// By ETag: the cluster's appends that are not in the head's places, and then the head's that it lacks.
    moved: Sorter<(String, Option<Position>), ()>,
}

impl Check {
    pub async fn compare_part(&mut self, now: &Survey) -> Result<()> {
        let (mut found, mut moved) = (Vec::new(), Vec::new());
        compare(now, &mut found, &mut moved);
        for (slot, what) in found {
            self.add(slot, what).await?;
        }
        for append in moved {
            self.moved.push(append, &()).await?;
        }
        Ok(())
    }

    /// Compares the buckets, but for those that are named as `kept`, and returns all differences.
    pub async fn finish(
        mut self,
        (head, snapshot): (&Manifest, &Snapshot),
        (withheld, kept): (&Withheld, &BTreeSet<String>),
    ) -> Result<Cursor<Subject, (Subject, String)>> {
        let mut moved = std::mem::take(&mut self.moved).read().await?;
        while let Some((etag, _)) = moved.peek().cloned() {
            let mut copies = 0_u64;
            while let Some(((_, lacked), ())) = moved.next_if(|it| it.0 == etag).await? {
                match lacked {
                    None => copies += 1,
                    Some(_) if copies > 0 => copies -= 1,
                    Some(position) => self.add(Slot::Append(position), DIFFERS).await?,
                }
            }
        }
        let extra = snapshot.buckets.keys().filter(|it| !head.buckets.contains_key(*it));
        for bucket in head.buckets.keys().chain(extra).filter(|it| !kept.contains(*it)) {
            let wanted = withheld.get(bucket).or(head.buckets.get(bucket).map(|it| &**it));
            if wanted != snapshot.buckets.get(bucket).map(|it| &**it) {
                let subject = Subject::Bucket(bucket.clone());
                self.found.push(subject.clone(), &(subject, DIFFERS.into())).await?;
            }
        }
        self.found.read().await
    }

    async fn add(&mut self, slot: Slot, what: &str) -> Result<()> {
        self.found.push(Subject::Slot(slot.whole_key()), &(Subject::Slot(slot), what.into())).await
    }
}

fn compare(
    now: &Survey,
    found: &mut Vec<(Slot, &'static str)>,
    moved: &mut Vec<(String, Option<Position>)>,
) {
    let Survey { cluster, entries, archive, earlier: told, .. } = now;
    let Cluster { values, same, lost, readings, .. } = cluster;
    let is_named = |slot: &Slot| told.kept.contains(slot) || told.missing.contains(slot);
    let mut expect = |slot: &Slot, holds: bool, otherwise: &'static str| {
        found.extend((!holds && !is_named(slot)).then(|| (slot.clone(), otherwise)))
    };
    // A key has no right current value while its latest version is missing.
    let lacks_latest = |version: &Version| {
        let latest = version.key.as_ref().and_then(|key| archive.get(key)?.head.last());
        latest.is_some_and(|it| told.missing.contains(&Slot::of(&it.version)))
    };
    let has = |slot: &Slot| same.contains(slot) && !lost.contains(&values[slot].position);
    let lacking = BTreeSet::from_iter(now.lacking.iter().map(Slot::of));
    for (slot, own) in values {
        match slot {
            Slot::Append(_) if has(slot) || lost.contains(&own.position) => {}
            Slot::Append(_) => moved.push((own.etag.clone(), None)),
            _ => expect(
                slot,
                entries.contains_key(slot) || lacking.contains(slot),
                "is not in the head",
            ),
        }
    }
    for (slot, entry) in entries.iter().filter(|(slot, _)| !has(slot) && !is_named(slot)) {
        match *slot {
            Slot::Append(position) => moved.push((entry.version.etag.clone(), Some(position))),
            _ => expect(slot, lacks_latest(&entry.version), DIFFERS),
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

    let is_kept = |slot: &&Slot| matches!(slot, Slot::Object(_)) && told.kept.contains(*slot);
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
                .then(|| (slot.clone(), "was to be kept, but has changed")),
        );
    }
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
