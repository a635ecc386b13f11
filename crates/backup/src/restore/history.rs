//! Where a cluster's history parts from a head's, and what the cluster has done since.
//!
//! What it has put shows in its listing. All else is known only from its log, which may have been
//! trimmed, and so only through [`Relation::changed`].

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use shardwright_api::{Ancestry, Digest, Key, Point, Position, RestoredRun, Tags, Version};
use shardwright_client::{Client, LogLine, LogOp};

use super::attempt;
use crate::catalog::Catalog;
use crate::format::{HeadName, Manifest};
use crate::lines::{self, LineDigest};
use crate::snapshot::{self, Held};
use crate::store::{Store, sound};

/// Something that a cluster can do without leaving a trace in its listing.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Act {
    Delete(Key),
    /// Removing any version of a key.
    Remove(Key),
    /// A client's removing the latest, if both histories may have had that.
    Uncover(Key),
    /// Changing the tags or the lock of the version with this id.
    Retag(Key, String),
    CreateBucket(String),
    DeleteBucket(String),
}

impl Act {
    pub fn retag(key: &Key, version: &Version) -> Act {
        Act::Retag(key.clone(), version.kept.unwrap_or_default().id.to_string())
    }
}

/// Whether the cluster has done something since the histories parted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Changed {
    No,
    /// It last did at this position.
    Yes {
        at: Position,
        is_expiry: bool,
    },
    Unknown,
}

impl Changed {
    pub fn at(self) -> Option<Position> {
        if let Changed::Yes { at, .. } = self { Some(at) } else { None }
    }
}

/// How a cluster stands to a head.
#[derive(Default)]
pub struct Relation {
    head: Point,
    /// The last point that both histories are known to share.
    pub fork: Option<Point>,
    /// The head lacks the points from there up to this position, so they may share more.
    untraced_until: Position,
    /// Whether the cluster has been through the head, so that every difference is its own doing.
    pub includes_head: bool,
    /// Whether it is another cluster, into which nothing has been restored yet.
    pub is_stranger: bool,
    /// Whether `acts` has all of them.
    is_log_whole: bool,
    /// What it has done since the fork, apart from an unfinished restore of this head.
    acts: BTreeMap<Act, Changed>,
    /// If not, the fingerprints of the values in the last head that both histories include.
    shared_values: BTreeSet<Digest>,
    /// The tags of its values at these positions. The others have none.
    pub tags: BTreeMap<Position, Tags>,
    /// The newest version of each key that this restore has removed, unless a client has removed one since.
    attempted_removals: BTreeMap<Key, Position>,
    /// The keys that this restore has put last.
    attempted_puts: BTreeSet<Key>,
    /// The positions that restores have taken.
    runs: Vec<RestoredRun>,
    /// Where the restore of this head began, if it is unfinished.
    resumed_at: Option<Position>,
    /// Where the restores of any heads began that are unfinished.
    unfinished_at: Option<Position>,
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
    /// The buckets that the unfinished restore has made, and that nobody has deleted since.
    pub restored_buckets: BTreeSet<String>,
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
            head: head.point,
            is_stranger: held.cluster.id != head.cluster.id && ancestry.restored.is_none(),
            runs: attempt::restored_runs(client).await?,
            restored: ancestry.restored,
            has_other_restore: restores.copied().any(|point| point != head.point),
            resumed_at: (snapshot.restoring == Some(head.point)).then_some(snapshot.skipped.end),
            unfinished_at: snapshot.restoring.map(|_| snapshot.skipped.end),
            ..Relation::default()
        };
        let mut next = Some(name);
        let (mut passed, mut shared_head, mut first_unshared) = (Vec::new(), None, head.point);
        while let Some(name) = next.filter(|_| relation.fork.is_none())
            && let Ok(manifest) = sound(catalog.manifest_going_back(name).await)?
            && manifest.cluster.id == held.cluster.id
        {
            relation.fork =
                last_shared(client, store, &ancestry, &manifest, &mut first_unshared).await?;
            next = manifest.parent.filter(|_| !manifest.is_after_restore);
            shared_head =
                relation.fork.and_then(|it| if it == manifest.point { Some(name) } else { next });
            passed.push(manifest);
        }
        if relation.fork == Some(head.point) || has_descendant(catalog, name, &ancestry).await? {
            (relation.fork, relation.includes_head) = (Some(head.point), true);
        }
        if relation.fork.is_some_and(|it| it.serial + 1 < first_unshared.serial) {
            relation.untraced_until = first_unshared.position;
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
        let (end, mut lines_seen) = (snapshot.point.position + 1, 0);
        // Another cluster never had the head's keys, until they were restored into it.
        let needed = if relation.is_stranger { relation.resumed_at.unwrap_or(end) } else { from };
        let note = |line: LogLine| {
            let position = Position(line.position);
            lines_seen += u64::from(position >= needed && !relation.is_attempted(position));
            relation.note(line)
        };
        let is_untrimmed = lines::read(client, (from, snapshot.point.position), note).await?;
        let attempted = relation.runs.iter().map(|run| &run.positions);
        let attempted =
            attempted.filter(|it| it.start >= needed && relation.is_attempted(it.start));
        let accounted_for = lines_seen + attempted.map(|it| it.end - it.start).sum::<u64>();
        relation.is_log_whole = is_untrimmed || needed + accounted_for == end;
        relation.has_written |= !is_untrimmed;
        if let Some(name) = shared_head.filter(|_| !relation.is_log_whole) {
            let values = sound(catalog.values(name).await)?.unwrap_or_default();
            relation.shared_values = values.values().map(|it| it.version.fingerprint).collect();
        }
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
        if relation.fork.is_none() || held.cluster.generation <= head.cluster.generation {
            relation.recovered_at = None;
        }
        Ok(relation)
    }

    fn note(&mut self, line: LogLine) {
        let at = Position(line.position);
        self.shared_replays.extend(line.was.map(|was| (at, lines::digest(&line, was))));
        let (bucket, key) = (line.bucket.unwrap_or_default(), line.key.unwrap_or_default());
        self.has_written |= line.op != LogOp::CreateBucket;
        self.replays.extend(line.was.map(|was| (at, Position(was))));
        let is_expiry = line.cause.as_deref() == Some("expiry");
        // An id begins with its version's position, unless it is null.
        let written = line.version_id.as_ref().and_then(|id| id.split('.').next()?.parse().ok());
        let act = match line.op {
            LogOp::CreateBucket if self.is_attempted(at) => {
                self.restored_buckets.insert(bucket);
                return;
            }
            LogOp::DeleteVersion if self.is_attempted(at) => {
                let newest = self.attempted_removals.entry(Key { bucket, key }).or_default();
                return *newest = written.unwrap_or(Position(0)).max(*newest);
            }
            LogOp::Put => {
                match self.is_attempted(at) {
                    true => self.attempted_puts.insert(Key { bucket, key }),
                    false => self.attempted_puts.remove(&Key { bucket, key }),
                };
                return;
            }
            _ if self.is_attempted(at) => return,
            LogOp::Delete => match (Key { bucket, key }) {
                key if self.attempted_puts.remove(&key) && is_expiry => return,
                key => Act::Delete(key),
            },
            LogOp::DeleteVersion | LogOp::Unknown => {
                let key = Key { bucket, key };
                self.attempted_removals.remove(&key);
                if line.was_latest == Some(true)
                    && !is_expiry
                    && written.is_none_or(|it| self.is_known(it))
                {
                    self.acts.insert(Act::Uncover(key.clone()), Changed::Yes { at, is_expiry });
                }
                Act::Remove(key)
            }
            LogOp::ChangeVersion => {
                Act::Retag(Key { bucket, key }, line.version_id.unwrap_or_default())
            }
            LogOp::CreateBucket => Act::CreateBucket(bucket),
            LogOp::DeleteBucket => {
                self.restored_buckets.remove(&bucket);
                Act::DeleteBucket(bucket)
            }
            LogOp::Recover => return self.recovered_at = Some(at),
            LogOp::Append | LogOp::Trim => return,
        };
        self.acts.insert(act, Changed::Yes { at, is_expiry });
    }

    /// Whether the cluster has done this since the histories parted.
    pub fn changed(&self, act: Act) -> Changed {
        let own = self.acts.get(&act).filter(|it| it.at().is_none_or(|at| !self.is_known(at)));
        own.copied().unwrap_or(if self.is_log_whole { Changed::No } else { Changed::Unknown })
    }

    /// Whether it has given one of its versions tags or a lock that would be lost with it.
    pub fn retagged(&self, key: &Key, version: &Version) -> Changed {
        let is_bare = !self.tags.contains_key(&version.position)
            && version.kept.is_none_or(|it| it.lock == <_>::default());
        match self.changed(Act::retag(key, version)) {
            Changed::Unknown if is_bare || self.shared_values.contains(&version.fingerprint) => {
                Changed::No
            }
            changed => changed,
        }
    }

    /// Names one of its versions, with the tags and the lock that it has.
    pub fn state(&self, Version { position, kept, .. }: &Version) -> Digest {
        let lock = kept.unwrap_or_default().lock;
        Digest::of_state(*position, self.tags.get(position).unwrap_or(&Tags::new()), lock)
    }

    /// Whether it has removed a version of this key, at a time when it could have had one of the head's
    /// that is newer than the fork.
    pub fn removed_unshared(&self, key: &Key) -> Changed {
        let had_none = |at| {
            let was_restored = self.restored.is_some()
                || self.runs.first().is_some_and(|run| run.positions.start < at);
            self.is_log_whole && self.fork.is_some() && !was_restored
        };
        match self.changed(Act::Remove(key.clone())) {
            Changed::Yes { at, .. } if had_none(at) => Changed::No,
            changed => changed,
        }
    }

    /// The position of the newest version of a key that the unfinished restore has removed.
    pub fn attempted_removal(&self, key: &Key) -> Option<Position> {
        self.attempted_removals.get(key).copied()
    }

    /// Learns of the positions that this attempt has taken. They count as the cluster's from now on.
    pub async fn conclude(&mut self, client: &Client) -> Result<()> {
        self.runs = attempt::restored_runs(client).await?;
        (self.resumed_at, self.unfinished_at) = (None, None);
        Ok(())
    }

    /// The head whose restore made the write at this position.
    pub fn restorer(&self, position: Position) -> Option<Point> {
        let run = self.runs.get(self.runs.partition_point(|it| it.positions.end <= position))?;
        run.positions.contains(&position).then_some(run.head)
    }

    /// Whether the unfinished restore of this head made the write at this position.
    pub fn is_attempted(&self, position: Position) -> bool {
        self.resumed_at.is_some_and(|at| position >= at)
            && self.restorer(position) == Some(self.head)
    }

    /// Whether a restore of this head has taken a position before this one.
    pub fn has_restored_before(&self, position: Position) -> bool {
        self.runs.iter().any(|it| it.head == self.head && it.positions.start < position)
    }

    /// Whether a restore of any head made it, and none has been finished since.
    pub fn is_unfinished(&self, position: Position) -> bool {
        self.unfinished_at.is_some_and(|at| position >= at) && self.restorer(position).is_some()
    }

    /// Whether the write at this position is in both histories.
    pub fn is_shared(&self, position: Position) -> bool {
        self.fork.is_some_and(|fork| position <= fork.position)
    }

    /// Whether the head's history has the cluster's write at this position, perhaps under another.
    pub fn is_known(&self, position: Position) -> bool {
        self.is_shared(position) || self.shared_replays.contains_key(&position)
    }

    /// Whether a trim hides if the head's history had the cluster's write at this position.
    pub fn is_untraced(&self, position: Position) -> bool {
        !self.is_known(position) && position <= self.untraced_until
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

/// Whether the cluster has made a later head that continues this one. It may have forgotten this one's point.
async fn has_descendant(catalog: &mut Catalog, head: HeadName, own: &Ancestry) -> Result<bool> {
    let mut ancestors = BTreeSet::new();
    for name in Vec::from_iter(catalog.heads().rev().take_while(|&it| it > head)) {
        if let Ok(later) = sound(catalog.manifest_going_back(name).await)?
            && (ancestors.contains(&name) || own.landmarks.contains(&later.point))
        {
            ancestors.extend(later.parent.filter(|_| !later.is_after_restore));
        }
    }
    Ok(ancestors.contains(&head))
}

/// The last of a head's points through which the cluster has passed. It notes the first after that.
async fn last_shared(
    client: &Client,
    store: &Store,
    ancestry: &Ancestry,
    manifest: &Manifest,
    first_unshared: &mut Point,
) -> Result<Option<Point>> {
    let mut points = vec![manifest.point];
    let mut earlier = manifest.points.iter().rev();
    loop {
        if let (Some(first), Some(last)) = (points.first(), points.last()) {
            let own = snapshot::points(client, first.serial..last.serial + 1).await?;
            let own =
                BTreeSet::from_iter(own.iter().chain(&ancestry.landmarks).map(|it| it.digest));
            for point in points.iter().rev() {
                if own.contains(&point.digest) {
                    return Ok(Some(*point));
                }
                *first_unshared = *point;
            }
        }
        let Some(piece) = earlier.next() else { return Ok(None) };
        points = sound(store.read_json(&piece.object).await)?.unwrap_or_default();
    }
}
