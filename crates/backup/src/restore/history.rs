//! Where a cluster's history parts from a head's, and what the cluster has done since.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use shardwright_api::{Ancestry, Key, Point, Position};
use shardwright_client::{Client, LogLine, LogOp};

use crate::catalog::Catalog;
use crate::format::{HeadName, Manifest};
use crate::lines::{self, LineDigest};
use crate::snapshot::{self, Held};
use crate::store::{Store, sound};

/// How a cluster stands to a head.
#[derive(Default)]
pub struct Relation {
    /// The last point that both histories are known to share.
    pub fork: Option<Point>,
    /// Whether the cluster's log shows every delete since the fork that is to be respected.
    pub knows_deletes: bool,
    /// The keys that it has deleted since the fork, and where it last did.
    pub deletes: BTreeMap<Key, Position>,
    /// The same for the keys of which it has removed a version. That may have changed their current values.
    pub removals: BTreeMap<Key, Position>,
    /// Such removals since a restore of this head began, which may have made them itself.
    pub late_removals: BTreeMap<Key, Position>,
    /// Where that restore began, if it was interrupted.
    pub resumed_at: Option<Position>,
    /// Where it last changed each version's tags or lock, by key and id.
    pub changes: BTreeMap<(Key, String), Position>,
    pub created_buckets: BTreeSet<String>,
    pub deleted_buckets: BTreeSet<String>,
    /// Whether it may have done more since the fork than create buckets.
    pub has_written: bool,
    /// The position of its last recovery, if that ended the head's generation.
    pub recovered_at: Option<Position>,
    /// The writes that a recovery has renumbered: the position that each had before.
    pub replays: BTreeMap<Position, Position>,
    /// The digests that those had, if the head's history has the same lines.
    shared_replays: BTreeMap<Position, LineDigest>,
    /// The positions of those lines in the head's history.
    replayed: BTreeSet<Position>,
    /// The last head whose restore was finished.
    pub restored: Option<Point>,
    /// Whether its writes may be those of a restore of another head.
    pub has_other_restore: bool,
}

impl Relation {
    pub async fn find(
        (client, held): (&Client, &Held<'_>),
        (store, catalog): (&Store, &mut Catalog),
        name: HeadName,
    ) -> Result<Relation> {
        let (head, snapshot) = (catalog.manifest(name).await?, &held.snapshot);
        let ancestry = snapshot::ancestry(client).await?;
        let restores = ancestry.restored.iter().chain(&snapshot.restoring);
        let mut relation = Relation {
            restored: ancestry.restored,
            has_other_restore: restores.copied().any(|point| point != head.point),
            resumed_at: (snapshot.restoring == Some(head.point)).then_some(snapshot.skipped.end),
            ..Relation::default()
        };
        let mut next = Some(name);
        let mut passed = Vec::new();
        while let Some(name) = next.filter(|_| relation.fork.is_none())
            && let Ok(manifest) = sound(catalog.manifest_going_back(name).await)?
            && manifest.cluster.id == held.cluster.id
        {
            relation.fork = last_shared(client, store, &ancestry, &manifest).await?;
            next = manifest.parent.filter(|_| !manifest.is_after_restore);
            passed.push(manifest);
        }
        let mut from = relation
            .fork
            .map_or(snapshot.skipped_before.max(Position::FIRST), |it| it.position + 1);
        let has_skipped = snapshot.restoring == Some(head.point)
            && !snapshot.skipped.is_empty()
            && snapshot.skipped.end == head.point.position + 1;
        if has_skipped {
            // An earlier attempt has found that no value before the skip is the cluster's own.
            let position = snapshot.skipped.start - 1;
            relation.fork = Some(Point { position, ..relation.fork.unwrap_or_default() });
            from = snapshot.skipped.end;
        }
        let positions = (from, snapshot.point.position);
        relation.knows_deletes = lines::read(client, positions, |line| relation.note(line)).await?;
        relation.has_written |= !relation.knows_deletes;
        let mut unknown = BTreeSet::from_iter(relation.shared_replays.values().copied());
        let last_replayed = relation.replays.values().max().copied();
        while let Some(manifest) = passed.pop().filter(|_| !unknown.is_empty()) {
            lines::strike(store, &manifest, &mut unknown).await?;
            if Some(manifest.point.position) >= last_replayed {
                break;
            }
        }
        relation.shared_replays.retain(|_, digest| !unknown.contains(digest));
        relation.replayed = relation.shared_replays.keys().map(|at| relation.replays[at]).collect();
        // Another cluster never had the head's keys, unless they were restored into it.
        let is_stranger = held.cluster.id != head.cluster.id && ancestry.restored.is_none();
        relation.knows_deletes |= has_skipped || is_stranger;
        if relation.fork.is_none() || held.cluster.generation <= head.cluster.generation {
            relation.recovered_at = None;
        }
        Ok(relation)
    }

    fn note(&mut self, line: LogLine) {
        let position = Position(line.position);
        self.shared_replays.extend(line.was.map(|was| (position, lines::digest(&line, was))));
        let (bucket, key) = (line.bucket.unwrap_or_default(), line.key.unwrap_or_default());
        self.has_written |= line.op != LogOp::CreateBucket;
        self.replays.extend(line.was.map(|was| (position, Position(was))));
        let is_late = self.resumed_at.is_some_and(|at| position >= at);
        let removals = if is_late { &mut self.late_removals } else { &mut self.removals };
        match line.op {
            LogOp::Delete => _ = self.deletes.insert(Key { bucket, key }, position),
            LogOp::DeleteVersion | LogOp::Unknown => {
                _ = removals.insert(Key { bucket, key }, position)
            }
            LogOp::ChangeVersion => {
                let (key, id) = (Key { bucket, key }, line.version_id.unwrap_or_default());
                // New tags on an object without versions must not pass for the head's own, older write.
                if id == "null" {
                    removals.insert(key.clone(), position);
                }
                self.changes.insert((key, id), position);
            }
            LogOp::CreateBucket => _ = self.created_buckets.insert(bucket),
            LogOp::DeleteBucket => _ = self.deleted_buckets.insert(bucket),
            LogOp::Recover => self.recovered_at = Some(position),
            LogOp::Put | LogOp::Append | LogOp::Trim => {}
        }
    }

    /// Whether the write at this position is in both histories.
    pub fn is_shared(&self, position: Position) -> bool {
        self.fork.is_some_and(|fork| position <= fork.position)
    }

    /// Whether the head's history has the cluster's write at this position, perhaps under another.
    pub fn is_known(&self, position: Position) -> bool {
        self.is_shared(position) || self.shared_replays.contains_key(&position)
    }

    /// Where the head's history has the cluster's write at this position.
    pub fn origin(&self, position: Position) -> Option<Position> {
        self.is_known(position).then(|| self.replays.get(&position).copied().unwrap_or(position))
    }

    /// Whether the cluster has had the head's write at this position, perhaps under another.
    pub fn has_had(&self, position: Position) -> bool {
        self.is_shared(position) || self.replayed.contains(&position)
    }

    /// Whether the cluster's write at this position was made after all of the head's.
    pub fn is_newer(&self, position: Position) -> bool {
        self.recovered_at.is_some_and(|at| at < position)
            && !self.replays.contains_key(&position)
            && !self.has_other_restore
    }
}

/// The last of a head's points through which the cluster has passed.
async fn last_shared(
    client: &Client,
    store: &Store,
    ancestry: &Ancestry,
    manifest: &Manifest,
) -> Result<Option<Point>> {
    let mut points = vec![manifest.point];
    let mut earlier = manifest.points.iter().rev();
    loop {
        if let (Some(first), Some(last)) = (points.first(), points.last()) {
            let own = snapshot::points(client, first.serial..last.serial + 1).await?;
            let own =
                BTreeSet::from_iter(own.iter().chain(&ancestry.landmarks).map(|it| it.digest));
            if let Some(shared) = points.iter().rfind(|point| own.contains(&point.digest)) {
                return Ok(Some(*shared));
            }
        }
        let Some(piece) = earlier.next() else { return Ok(None) };
        points = sound(store.read_json(&piece.object).await)?.unwrap_or_default();
    }
}
