//! What earlier restores have given a cluster: all of some head, or only some buckets.
//!
//! The cluster knows each restore only by its [mark](Scope::mark). One that has a head's serial number and
//! position, but not its digest, is that of a part. Any other counts as a whole restore, which only adds doubts.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use shardwright_api::{BucketOrigin, Digest, Point, RestoredRun, Snapshot};

use super::scope::Scope;
use crate::catalog::Catalog;
use crate::format::{HeadName, Manifest, PARTS};
use crate::store::{Store, json, sound};

/// The restores that have been finished.
#[derive(Clone, Default)]
pub struct Finished {
    /// The last that was of a whole head.
    pub whole: Option<Point>,
    /// If none was, the buckets that they were of.
    pub buckets: BTreeSet<String>,
    /// Whether they were all of the head that is restored now.
    pub are_of_head: bool,
    /// Whether one of them has left something out.
    pub has_left_out: bool,
    /// The buckets of other unfinished restores, if those are all of known parts.
    begun: Option<BTreeSet<String>>,
}

/// The mark under which a restore is finished that has left out what the cluster may never have had. No later
/// head continues the restored one's branch then, so no prune takes that one.
pub fn incomplete(mark: Point) -> Point {
    Point { digest: Digest::of(&json(&(mark, "incomplete"))), ..mark }
}

/// The same for a part, of whichever buckets. The cluster keeps only the last mark, so each later part gets it too.
pub fn incomplete_part(head: Point) -> Point {
    incomplete(incomplete(head))
}

impl Finished {
    /// `last` is the mark of the last one.
    pub async fn find(
        (store, catalog): (&Store, &mut Catalog),
        (head, scope): (&Manifest, &Scope),
        (snapshot, origins): (&Snapshot, &BTreeMap<String, BucketOrigin>),
        (last, runs): (Option<Point>, &[RestoredRun]),
    ) -> Result<Finished> {
        let is_finished = |at| snapshot.restoring.is_none() || at < snapshot.skipped.end;
        let (done, begun): (Vec<_>, Vec<_>) =
            runs.iter().partition(|it| is_finished(it.positions.start));
        let mut marks = Vec::from_iter(done.iter().map(|it| it.head).chain(last));
        marks.dedup();
        let mut parts = BTreeMap::<_, Vec<_>>::new();
        for mark in marks.into_iter().rev() {
            match head_of(catalog, mark).await?.map(|it| it.1).filter(|&it| it != mark) {
                Some(of) if mark != incomplete(of) => {
                    parts.entry(of.digest).or_insert_with(|| vec![of]).push(mark)
                }
                whole => return Ok(Finished { whole: whole.or(Some(mark)), ..<_>::default() }),
            }
        }
        let mut scopes = Vec::from_iter(head.buckets.keys().map(|it| Scope([it.clone()].into())));
        scopes.extend((!scope.is_all()).then(|| Scope(scope.0.clone())));
        for note in store.list(PARTS, None).await? {
            scopes.extend(sound(store.read_json(&note.key).await)?.map(Scope));
        }
        // A bucket's own mark goes with it when it is deleted.
        let is_marked = |bucket: &&String| {
            origins.get(*bucket).is_some_and(|it| it.is_restored && is_finished(it.created_at))
        };
        let mut buckets = BTreeSet::from_iter(head.buckets.keys().filter(is_marked).cloned());
        let was_named =
            |scope: &&Scope| parts.values().any(|marks| marks[1..].contains(&scope.mark(marks[0])));
        buckets.extend(scopes.iter().filter(was_named).flat_map(|it| it.0.clone()));
        let mut begun = Vec::from_iter(begun.iter().map(|it| it.head));
        begun.dedup();
        begun.retain(|&it| it != scope.mark(head.point));
        let named = |&mark| scopes.iter().find(|it| it.mark(head.point) == mark);
        let begun: Option<Vec<_>> = begun.iter().map(named).collect();
        let begun = begun.map(|all| all.iter().flat_map(|it| it.0.clone()).collect());
        let are_of_head = parts.values().all(|marks| marks[0] == head.point);
        let has_left_out = parts.values().any(|marks| last == Some(incomplete_part(marks[0])));
        Ok(Finished { whole: None, buckets, are_of_head, has_left_out, begun })
    }

    /// Whether an unfinished restore other than this one may have written to this bucket.
    pub fn may_another_have_begun(&self, bucket: &str) -> bool {
        self.begun.as_ref().is_none_or(|it| it.contains(bucket))
    }
}

/// The head of which a restore with this mark takes only some buckets.
pub async fn head_of_part(catalog: &mut Catalog, mark: Point) -> Result<Option<HeadName>> {
    let head = head_of(catalog, mark).await?;
    Ok(head.filter(|&(_, it)| mark != it && mark != incomplete(it)).map(|it| it.0))
}

/// The head from which a mark was made, and its point, if the backup still has that.
async fn head_of(catalog: &mut Catalog, mark: Point) -> Result<Option<(HeadName, Point)>> {
    let names =
        catalog.heads().filter(|it| (it.serial, it.position) == (mark.serial, mark.position));
    let mut found = None;
    for name in Vec::from_iter(names) {
        if let Ok(head) = sound(catalog.outline(name).await)?
            && found.is_none_or(|(_, it)| it != mark)
        {
            found = Some((name, head.point));
        }
    }
    Ok(found)
}
