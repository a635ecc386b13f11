//! Where a cluster's history parts from a head's, and what the cluster has done since.
//!
//! What concerns single keys becomes their [traces](super::traces).

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use shardwright_api::{
    Ancestry, BucketOrigin, Key, Point, Position, RestoredRun, Snapshot, Versioning,
};
use shardwright_client::{Client, LogLine, LogOp};

use super::attempt;
use super::earlier::{Finished, incomplete, incomplete_part};
use super::parts::{Fact, Facts};
use super::scope::Scope;
use super::traces::{Act, Trace};
use crate::catalog::Catalog;
use crate::format::{HeadName, Manifest, Slot};
use crate::index::Index;
use crate::lines::{self, LineDigest};
use crate::snapshot::{self, Held};
use crate::sorter::Cursor;
use crate::store::{Store, sound};

/// Whether the cluster has done something since the histories parted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
#[derive(Clone, Default)]
pub struct History {
    /// The point under which the cluster knows this restore.
    pub head: Point,
    /// The head's own, which is another if only a part is restored.
    whole_head: Point,
    /// The last point that both histories are known to share.
    pub fork: Option<Point>,
    /// The head lacks the points from there up to this position, so they may share more.
    untraced_until: Position,
    /// Whether the cluster has been through the head, so that every difference is its own doing.
    pub includes_head: bool,
    /// Whether it is the head's cluster, and may have parted from its history before the first backup.
    pub precedes_backups: bool,
    /// Whether it is another cluster, into which no whole head has been restored yet.
    pub is_stranger: bool,
    finished: Finished,
    /// Whether the last restore that was finished was this one, or the whole head's, and left nothing out.
    pub is_repeated: bool,
    /// Whether its log has all that it has done since the fork.
    is_log_whole: bool,
    /// Whether it has all since the unfinished restores began, if there are any.
    is_log_whole_since_begun: bool,
    /// Whether all that those have written is still there.
    has_all_unfinished: bool,
    /// The same of this restore's earlier attempts alone.
    has_all_attempted: bool,
    /// What it has done to buckets since then, apart from an unfinished restore of this head.
    pub created_buckets: BTreeMap<String, Changed>,
    pub deleted_buckets: BTreeMap<String, Changed>,
    /// The positions that restores have taken.
    pub runs: Vec<RestoredRun>,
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
    /// The last restore that was finished, of those that were of a whole head or were this one.
    pub restored: Option<Point>,
    /// Whether its writes may be those of a restore of another head.
    pub has_other_restore: bool,
}

impl History {
    /// It adds the traces of the keys in the `scope` to the `facts`.
    pub async fn find(
        (client, held): (&Client, &Held<'_>),
        (store, catalog): (&Store, &mut Catalog),
        (name, head, scope): (HeadName, &Manifest, &Scope),
        facts: &mut Facts,
    ) -> Result<History> {
        let (mark, snapshot) = (scope.mark(head.point), &held.snapshot);
        let ancestry = snapshot::ancestry(client).await?;
        let (runs, origins) = (attempt::restored_runs(client).await?, held.origins().await?);
        let marks = (ancestry.restored, &runs[..]);
        let finished =
            Finished::find((store, &mut *catalog), (head, scope), (snapshot, &origins), marks)
                .await?;
        let last = ancestry.restored.map(|it| if it == incomplete(mark) { mark } else { it });
        let restores = last.iter().chain(&snapshot.restoring);
        let mut history = History {
            head: mark,
            whole_head: head.point,
            is_stranger: held.cluster.id != head.cluster.id && finished.whole.is_none(),
            runs,
            restored: last.filter(|&it| it == mark).or(finished.whole),
            is_repeated: ancestry.restored.is_some_and(|it| it == mark || it == head.point),
            finished,
            has_other_restore: restores.copied().any(|point| point != mark),
            resumed_at: (snapshot.restoring == Some(mark)).then_some(snapshot.skipped.end),
            unfinished_at: snapshot.restoring.map(|_| snapshot.skipped.end),
            ..History::default()
        };
        let mut next = Some(name);
        let (mut passed, mut shared_head, mut first_unshared) = (Vec::new(), None, head.point);
        while let Some(name) = next.filter(|_| history.fork.is_none())
            && let Ok(manifest) = sound(catalog.outline(name).await)?
            && manifest.cluster.id == held.cluster.id
        {
            history.fork =
                last_shared(client, store, &ancestry, &manifest, &mut first_unshared).await?;
            next = manifest.parent.filter(|_| !manifest.is_after_restore);
            shared_head =
                history.fork.and_then(|it| if it == manifest.point { Some(name) } else { next });
            passed.push(manifest);
        }
        if history.fork == Some(head.point) || has_descendant(catalog, name, &ancestry).await? {
            (history.fork, history.includes_head) = (Some(head.point), true);
        }
        history.precedes_backups = history.fork.is_none() && held.cluster.id == head.cluster.id;
        if history.fork.is_some_and(|it| it.serial + 1 < first_unshared.serial) {
            history.untraced_until = first_unshared.position;
        }
        let mut from =
            history.fork.map_or(snapshot.skipped_before.max(Position::FIRST), |it| it.position + 1);
        let has_skipped = snapshot.restoring == Some(mark)
            && !snapshot.skipped.is_empty()
            && snapshot.skipped.end > head.point.position;
        if has_skipped {
            // An earlier attempt has found that the cluster had only made buckets since the fork.
            let made = BTreeSet::from_iter(origins.values().map(|it| it.created_at.0));
            let last_other = (0..snapshot.skipped.start.0).rfind(|it| !made.contains(it));
            let found = history.fork.map(|it| it.position);
            let position = found.max(last_other.map(Position)).unwrap_or_default();
            history.fork = Some(Point { position, ..history.fork.unwrap_or_default() });
            from = snapshot.skipped.end;
        }
        let end = snapshot.point.position + 1;
        // Where each stretch of the log begins that must be whole, and how many lines of others it has.
        let mut stretches = [from, history.unfinished_at.unwrap_or(end)].map(|it| (it, 0));
        let note = async |line: LogLine| {
            let position = Position(line.position);
            for (start, lines) in &mut stretches {
                *lines += u64::from(position >= *start && !history.is_unfinished(position));
            }
            match history.note(line, snapshot).filter(|(key, _)| scope.has_bucket(&key.bucket)) {
                Some((key, trace)) => facts.push(Slot::Object(key), &Fact::Trace(trace)).await,
                None => Ok(()),
            }
        };
        let is_untrimmed = lines::read(client, (from, snapshot.point.position), note).await?;
        [history.is_log_whole, history.is_log_whole_since_begun] =
            stretches.map(|(start, lines)| {
                is_untrimmed
                    || start + lines + history.taken(|it| it >= start && history.is_unfinished(it))
                        == end
            });
        history.has_written |= !is_untrimmed;
        if let Some(name) = shared_head.filter(|_| !history.is_log_whole)
            && let Ok(index) = sound(Index::whole((store, catalog), name).await)?
        {
            let mut entries = index.entries().await?;
            while let Some((slot, entry)) = entries.next().await? {
                if scope.has(&slot) {
                    let shared = Trace::Shared(entry.version.fingerprint);
                    facts.push(slot.whole_key(), &Fact::Trace(shared)).await?;
                }
            }
        }
        let mut unknown = BTreeSet::from_iter(history.shared_replays.values().copied());
        let last_replayed = history.replays.values().max().copied();
        while let Some(manifest) = passed.pop().filter(|_| !unknown.is_empty()) {
            lines::strike(store, &manifest, &mut unknown).await?;
            if Some(manifest.point.position) >= last_replayed {
                break;
            }
        }
        history.shared_replays.retain(|_, digest| !unknown.contains(digest));
        history.replayed = history.shared_replays.keys().map(|at| history.replays[at]).collect();
        if history.fork.is_none() || held.cluster.generation <= head.cluster.generation {
            history.recovered_at = None;
        }
        Ok(history)
    }

    /// How many positions restores have taken, in the runs that begin at some.
    fn taken(&self, counts: impl Fn(Position) -> bool) -> u64 {
        let runs = self.runs.iter().map(|run| &run.positions);
        runs.filter(|it| counts(it.start)).map(|it| it.end - it.start).sum()
    }

    /// Takes in the positions of the unfinished restores' values that the cluster still has.
    pub async fn count_survivors(
        &mut self,
        mut values: Cursor<Position, ()>,
        buckets: &BTreeMap<String, BucketOrigin>,
    ) -> Result<()> {
        let (mut all, mut own) = (0, 0);
        let mut count = |at| {
            all += u64::from(self.is_unfinished(at));
            own += u64::from(self.is_attempted(at));
        };
        buckets.values().for_each(|it| count(it.created_at));
        while let Some((at, ())) = values.next_distinct().await? {
            count(at);
        }
        self.has_all_unfinished = all == self.taken(|it| self.is_unfinished(it));
        self.has_all_attempted = own == self.taken(|it| self.is_attempted(it));
        Ok(())
    }

    /// Whether it is another cluster, and no finished restore has given it anything in this bucket.
    pub fn is_stranger_to(&self, bucket: &str) -> bool {
        self.is_stranger && !self.finished.buckets.contains(bucket)
    }

    /// Whether the log would show this act, if it had struck something of the head's.
    pub fn would_show(&self, act: &Act) -> bool {
        // Another cluster never had the head's keys, until they were restored into it.
        if !self.is_stranger_to(act.bucket()) {
            return self.is_log_whole;
        }
        let has_all = match self.finished.may_another_have_begun(act.bucket()) {
            true => self.has_all_unfinished,
            false if self.resumed_at.is_none() => return true,
            false => self.has_all_attempted,
        };
        self.is_log_whole_since_begun || has_all && !matches!(act, Act::Retag(..))
    }

    /// Whether a finished restore may have put something into this bucket.
    pub fn was_filled(&self, bucket: &str) -> bool {
        self.restored.is_some() || self.finished.buckets.contains(bucket)
    }

    /// Whether the cluster is known to have had the head's write at this position, or a copy of it.
    pub fn has_held(&self, bucket: Option<&str>, position: Position) -> bool {
        let Finished { are_of_head, buckets, has_left_out, .. } = &self.finished;
        self.has_had(position)
            || self.is_repeated
            || *are_of_head && !has_left_out && bucket.is_some_and(|it| buckets.contains(it))
    }

    /// The mark under which this restore is to be finished.
    pub fn last_mark(&self, has_left_out: bool) -> Point {
        let is_part = self.head != self.whole_head;
        match is_part {
            true if has_left_out || self.finished.has_left_out => incomplete_part(self.whole_head),
            false if has_left_out => incomplete(self.head),
            _ => self.head,
        }
    }

    /// Takes in a line, and returns what it says of a key.
    fn note(&mut self, line: LogLine, snapshot: &Snapshot) -> Option<(Key, Trace)> {
        let at = Position(line.position);
        self.shared_replays.extend(line.was.map(|was| (at, lines::digest(&line, was))));
        let (bucket, key) = (line.bucket.unwrap_or_default(), line.key.unwrap_or_default());
        self.has_written |= line.op != LogOp::CreateBucket;
        self.replays.extend(line.was.map(|was| (at, Position(was))));
        let is_expiry = line.cause.as_deref() == Some("expiry");
        // An id begins with its version's position, unless it is null.
        let written = line.version_id.as_ref().and_then(|id| id.split('.').next()?.parse().ok());
        let (change, is_attempted) = (Changed::Yes { at, is_expiry }, self.is_attempted(at));
        let has_versions =
            snapshot.buckets.get(&bucket).is_some_and(|it| it.versioning != Versioning::Off);
        let trace = match line.op {
            LogOp::CreateBucket if is_attempted => {
                self.restored_buckets.insert(bucket);
                return None;
            }
            // Whichever restore is unfinished, its markers only stand between the versions that it adds.
            LogOp::Delete if has_versions && self.is_unfinished(at) => return None,
            LogOp::DeleteVersion if is_attempted || self.is_of_unfinished_part(at) => {
                Trace::AttemptedRemoval(written.unwrap_or_default())
            }
            // Only a resumed restore has puts to tell apart.
            LogOp::Put => self.resumed_at.map(|_| Trace::Put { is_attempted })?,
            _ if is_attempted => return None,
            LogOp::Delete => Trace::Delete { at, is_expiry },
            LogOp::DeleteVersion | LogOp::Unknown => {
                let uncovers = line.was_latest == Some(true)
                    && !is_expiry
                    && written.is_none_or(|it| self.is_known(it));
                Trace::Remove { at, is_expiry, uncovers }
            }
            LogOp::ChangeVersion => {
                Trace::Retag { id: line.version_id.unwrap_or_default(), change }
            }
            LogOp::CreateBucket => {
                self.created_buckets.insert(bucket, change);
                return None;
            }
            LogOp::DeleteBucket => {
                self.restored_buckets.remove(&bucket);
                self.deleted_buckets.insert(bucket, change);
                return None;
            }
            LogOp::Recover => {
                self.recovered_at = Some(at);
                return None;
            }
            LogOp::Append | LogOp::Trim => return None,
        };
        Some((Key { bucket, key }, trace))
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

    /// Whether any restore has taken a position before this one.
    pub fn has_restored_before(&self, position: Position) -> bool {
        self.runs.first().is_some_and(|it| it.positions.start < position)
    }

    /// Whether a restore of any head made it, and none has been finished since.
    pub fn is_unfinished(&self, position: Position) -> bool {
        self.unfinished_at.is_some_and(|at| position >= at) && self.restorer(position).is_some()
    }

    /// Whether an unfinished restore of this head, or of any of its buckets, made it.
    fn is_of_unfinished_part(&self, position: Position) -> bool {
        let place = |point: Point| (point.serial, point.position);
        self.is_unfinished(position) && self.restorer(position).map(place) == Some(place(self.head))
    }

    /// Whether a client is known to have made this change since the histories parted.
    pub fn is_clients(&self, changed: Changed) -> bool {
        let Changed::Yes { at, is_expiry: false } = changed else { return false };
        let may_be_older = self.precedes_backups || self.is_untraced(at);
        self.restorer(at).is_none() && (self.is_newer(at) || !may_be_older)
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
        if let Ok(later) = sound(catalog.outline(name).await)?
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
