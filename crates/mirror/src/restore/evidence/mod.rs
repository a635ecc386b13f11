//! Which is newer for a key: what the cluster holds, or what the copy does. A clock can only
//! raise a doubt.
//!
//! The copy has each key as it was at the position P up to which it is complete, or later. A
//! recovered cluster has each as it was before the position L from which writes were lost. So a key
//! that did not change between P and L is at least as new in the copy. For one that did, the
//! cluster's log has its values in between. Any other value is from after L, if the mirror wrote it.
//!
//! Two things make the log less than it seems. A recovery undoes those of its last lines whose bytes
//! are gone, and they may never have been committed, so that the mirror read others in their place.
//! And a cluster whose disks are old copies has lost writes with no line to say so.
//!
//! Nor is the state directory taken on trust. It may be an old copy, or be of a history that parted
//! from the cluster's before L. Where it cannot account for what the stores hold, nothing is decided.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result};
use futures::TryStreamExt;
use shardwright_client::{
    Client, Error, Info, LogLine, LogQuery, Loss, LostValue, Mark, Metadata, Position, Refusal,
    ValueName,
};
use tracing::warn;

use crate::copier::is_same;
use crate::history::{Proof, has_line};
use crate::ledger::Ledger;
use crate::schedule::Key;
use crate::state::{Bucket, Known, Progress, generation_of};
use crate::stores::{Doubt, Stores};
use crate::trail::{Recalled, Trail};

const PAGE_LINES: usize = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The cluster's state of the key is as new as the copy's.
    Keep,
    /// The copy's value is the newest that is left.
    Restore,
    /// The key was deleted by a write that the cluster has lost.
    Delete,
    Unsure,
}

#[derive(Default)]
pub struct Evidence {
    /// P, or 0 if it is not known of this cluster.
    complete: Position,
    /// The first generation whose writes came after the disaster.
    new_generation: u64,
    /// The state is lost, or has been begun again since. So the last recovery may be from long before
    /// a disaster of old disks.
    is_disaster_guessed: bool,
    /// The state is of another cluster. This one may be new, or be an earlier one that has come back.
    is_another: bool,
    /// The cluster has been recovered since P.
    is_recovered: bool,
    /// The copy has no write from after L.
    is_copy_older: bool,
    /// L, if the log has it.
    lost_from: Option<Position>,
    /// The first position at which the recovered history may differ from the lost one.
    doubtful_from: Option<Position>,
    /// The copy has been complete for the cluster as it is now, so it has no lost write.
    is_followed: bool,
    /// The log has every line since P.
    has_every_line: bool,
    trail: Recalled,
    ledger: Ledger,
    /// The keys that have changed since P.
    changed: HashMap<Key, Changes>,
    /// The cluster's objects whose bytes it cannot read.
    unreadable: HashMap<Key, (Position, Loss)>,
    buckets: BTreeMap<String, Bucket>,
}

#[derive(Default)]
struct Changes {
    /// The position of each write between P and L, and the key's ETag after it. A delete leaves none.
    writes: Vec<(Position, Option<String>)>,
    /// Its ETag at P, if the log has that and every line since.
    first: Option<Option<String>>,
    is_written_since_disaster: bool,
}

impl Evidence {
    pub async fn gather(
        stores: &Stores,
        known: &Known,
        progress: &Progress,
        trail: &Trail,
    ) -> Result<Evidence> {
        let (client, cluster) = (stores.source.client()?, stores.source_cluster());
        let generation = u64::from(cluster.generation);
        let is_another = known.source_cluster.is_some_and(|earlier| earlier.id != cluster.id);
        let furthest = known.furthest_line.as_ref().or(progress.last_line.as_ref());
        let read = furthest.map_or(0, |line| line.position);
        let seen = known.reach.unwrap_or(0).max(read).max(progress.complete.unwrap_or(0));
        let (lacks_line, is_proven) =
            match Proof::seek(&client, trail.last_mark()?, known, progress).await {
                Ok(proof) => (false, proof.has_line || proof.mark.is_some()),
                Err(error) if error.is::<Doubt>() => (true, false),
                Err(error) => return Err(error),
            };
        let end = client.log_end().await.context("asking for the cluster's position")?;
        // Nothing tells the writes since then from earlier ones, so P is of no use.
        let has_gone_back = generation_of(seen) >= generation && (!is_proven || end < seen)
            || known.unaccounted.is_some();
        let mut complete = progress.complete.filter(|&complete| match known.source_cluster {
            Some(_) => !is_another && !has_gone_back,
            // Progress that names no cluster is trusted only after a recovery, which a new one lacks.
            None => generation_of(complete) < generation,
        });
        let recalled = trail.recall()?;
        let is_recovered = complete.is_some_and(|at| generation_of(at) < generation);
        if is_recovered && !is_proven && !is_followed_up_to_loss(&client, trail, &recalled).await? {
            warn!(
                "the cluster was recovered from a history that the mirror is not known to have \
                 followed, so its progress does not show which values are newer"
            );
            complete = None;
        }
        let mut evidence = Evidence::default();
        loop {
            evidence.complete = complete.unwrap_or(0);
            evidence.new_generation = match complete {
                Some(complete) => generation_of(complete) + 1,
                None if is_another => 0,
                None if has_gone_back => generation + 1,
                // A cluster that was never recovered may be a new one, or old copies of the disks.
                None => generation.max(1),
            };
            evidence.read_changes(&client).await?;
            if complete.is_none() || !evidence.has_parted_earlier(&client, trail, furthest).await? {
                break;
            }
            (evidence, complete) = (Evidence::default(), None);
        }
        evidence.buckets = known.buckets.clone();
        evidence.trail = recalled;
        // A mirror that lost its state names the cluster again before it has compared any key.
        let is_named = known.source_cluster == Some(cluster) && !has_gone_back;
        evidence.is_disaster_guessed =
            (known.source_cluster.is_none() || is_named) && complete.is_none();
        evidence.is_another = is_another;
        evidence.ledger = trail.read_ledger(known, progress)?;
        evidence.is_recovered = complete.is_some_and(|at| generation_of(at) < generation);
        evidence.is_followed = is_named && complete.is_some();
        let is_before_loss = !lacks_line
            && known.reach.is_some()
            && evidence.lost_from.is_some_and(|from| seen < from);
        evidence.is_copy_older = complete.is_some() && (is_before_loss || !evidence.is_recovered);
        if complete.is_some() && evidence.has_every_line && !evidence.changed.is_empty() {
            evidence.read_first_states(&client).await?;
        }
        let note = |LostValue { state, name, .. }| {
            if let ValueName::Object { bucket, key, position } = name {
                evidence.unreadable.insert(Key { bucket, key }, (position, state));
            }
            futures::future::ok(())
        };
        let listed = client.lost_values().try_for_each(note).await;
        listed.context("asking the cluster what it has lost, which needs an admin key")?;
        Ok(evidence)
    }

    /// Reads the log after P.
    async fn read_changes(&mut self, client: &Client) -> Result<()> {
        let has_every_line = read_log(client, self.complete + 1, Position::MAX, |line| {
            let is_new = generation_of(line.position) >= self.new_generation;
            self.lost_from = self.lost_from.or(line.lost_from);
            self.doubtful_from = self.doubtful_from.or(line.doubtful_from).or(line.lost_from);
            let Some(key) = key_of(&line) else { return };
            let changes = self.changed.entry(key).or_default();
            match is_new {
                true => changes.is_written_since_disaster = true,
                false => changes.writes.push((line.position, line.etag)),
            }
        });
        self.has_every_line = has_every_line.await?;
        Ok(())
    }

    /// Whether the history that was recovered is not the one that the mirror followed, even before L.
    /// It may be from a disk that missed an earlier recovery, or from the other side of a fork.
    async fn has_parted_earlier(
        &self,
        client: &Client,
        trail: &Trail,
        read: Option<&LogLine>,
    ) -> Result<bool> {
        let Some(from) = self.doubtful_from else { return Ok(false) };
        // The same history has every mark from before its last write, though perhaps not its pin.
        if let Some(mark) = trail.last_mark_before(from.saturating_sub(1))? {
            let history = client.history(Some(Mark { reader: None, ..mark })).await;
            if history.context("asking for the cluster's history")?.continues == Some(false) {
                return Ok(true);
            }
        }
        match read.filter(|line| line.position < from) {
            Some(line) => match has_line(client, line).await {
                Err(error) if error.is::<Doubt>() => Ok(true),
                found => found.map(|_| false),
            },
            None => Ok(generation_of(from) < generation_of(self.complete)),
        }
    }

    async fn read_first_states(&mut self, client: &Client) -> Result<()> {
        let has_every_line = read_log(client, 1, self.complete, |line| {
            if let Some(changes) = key_of(&line).and_then(|key| self.changed.get_mut(&key)) {
                changes.first = Some(line.etag);
            }
        });
        if has_every_line.await? {
            self.changed.values_mut().for_each(|changes| _ = changes.first.get_or_insert(None));
        }
        Ok(())
    }

    /// Whether a key may have to be restored although it has the same ETag in both stores.
    pub fn may_replace(&self, key: &Key) -> bool {
        let may_have_lost_writes = self.is_recovered || !self.is_copy_older;
        self.unreadable.contains_key(key) || may_have_lost_writes && self.new_generation > 0
    }

    /// Whether the mirror is known to have deleted a key from the copy.
    pub fn was_deleted(&self, key: &Key) -> bool {
        self.trail.last_writes.get(key) == Some(&None)
    }

    /// Whether the mirror copied this value from a write after L, if that is known.
    fn is_from_lost_write(&self, key: &Key, etag: &str) -> Option<bool> {
        let lost_from = self.lost_from.unwrap_or(Position::MAX);
        match self.trail.last_writes.get(key) {
            Some(Some((position, noted))) if *position >= lost_from => {
                (noted == etag).then_some(true)
            }
            Some(_) => Some(false),
            None => (self.trail.begins_after < lost_from).then_some(false),
        }
    }

    /// Whether the mirror would have copied a write at this position, had it been in the history that
    /// it followed, and has not.
    fn has_missed(&self, key: &Key, at: Position) -> bool {
        let is_before = match self.trail.last_writes.get(key) {
            Some(noted) => noted.as_ref().is_some_and(|(position, _)| *position < at),
            None => self.trail.is_kept && self.trail.begins_after < at,
        };
        is_before && self.doubtful_from.is_some_and(|from| at < from)
    }

    /// Whether the copy's value of a key is neither what it had at P, nor from a write since then.
    fn is_unaccounted(&self, key: &Key, etag: &str) -> bool {
        let was_empty = self.buckets.get(&key.bucket).is_some_and(|bucket| bucket.was_empty);
        let noted = match self.trail.last_writes.get(key) {
            Some(noted) => Some(noted.as_ref().map(|(_, etag)| etag.as_str())),
            None => (was_empty && self.trail.is_whole).then_some(None),
        };
        let changes = self.changed.get(key);
        let first = changes.and_then(|changes| changes.first.as_ref()).map(Option::as_deref);
        let writes = changes.iter().flat_map(|it| &it.writes).map(|(_, etag)| etag.as_deref());
        noted.or(first).is_some() && !writes.chain(noted).chain(first).any(|it| it == Some(etag))
    }

    pub fn judge(
        &self,
        key: &Key,
        held: Option<&(Info, Metadata)>,
        copied: Option<&(Info, Metadata)>,
    ) -> Verdict {
        let is_alike = match (held, copied) {
            (Some(held), Some(copied)) => is_same(held, copied),
            (held, copied) => held.is_none() && copied.is_none(),
        };
        let position = held.and_then(|(info, _)| info.position);
        let loss = self.unreadable.get(key).filter(|(at, _)| Some(*at) == position);
        if copied.is_some() && loss.is_some_and(|&(_, loss)| loss == Loss::Gone || is_alike) {
            return Verdict::Restore;
        }
        if position.is_some_and(|at| generation_of(at) >= self.new_generation) {
            let times =
                held.zip(copied).and_then(|(held, copy)| held.0.modified_s.zip(copy.0.modified_s));
            // Dates are whole seconds.
            let seems_older = times.is_some_and(|(held, copy)| held + 1 < copy);
            let is_unsure = !is_alike
                && (self.is_disaster_guessed && copied.is_some() || self.is_another && seems_older);
            return if is_unsure { Verdict::Unsure } else { Verdict::Keep };
        }
        if is_alike {
            // Two values can be made to have one MD5.
            let is_lost = copied.and_then(|(info, _)| self.is_from_lost_write(key, &info.etag));
            return if is_lost == Some(true) { Verdict::Restore } else { Verdict::Keep };
        }
        let is_unnoted = |(copy, _): &(Info, _)| self.ledger.excludes(key, copy, [true; 2]);
        let is_vouched_for = |(copy, _): &(Info, _)| self.vouches_for(key, held, &copy.etag);
        match self.judge_differing(key, held.map(|it| &it.0), copied.map(|it| &it.0)) {
            Verdict::Keep if copied.is_some_and(is_unnoted) => Verdict::Unsure,
            Verdict::Restore if !copied.is_some_and(is_vouched_for) => Verdict::Unsure,
            verdict => verdict,
        }
    }

    /// Whether the copy's value would undo no write of the cluster's, or is noted as a later one. That
    /// the log lacks an ETag shows nothing: it may be the store's own, or be of a stranger's object.
    fn vouches_for(&self, key: &Key, held: Option<&(Info, Metadata)>, etag: &str) -> bool {
        let writes = self.changed.get(key).into_iter().flat_map(|it| &it.writes);
        let last = match held {
            Some((info, _)) => info.position.map(|at| (at, Some(info.etag.as_str()))),
            None => writes.rev().find(|(_, etag)| etag.is_none()).map(|(at, _)| (*at, None)),
        };
        let Some(last) = last else { return !(self.is_recovered && self.was_deleted(key)) };
        let Some(Some((at, noted))) = self.trail.last_writes.get(key) else { return false };
        // The cluster's write may never have been committed, if the mirror has got past it.
        let has_passed = |from| *at >= from || (from..=self.complete).contains(&last.0);
        let is_doubtful = self.doubtful_from.is_some_and(has_passed);
        noted == etag && (*at > last.0 || is_doubtful && (*at, Some(etag)) != last)
    }

    /// For a key that the cluster has not put since the disaster, if the state is up to date.
    fn judge_differing(&self, key: &Key, held: Option<&Info>, copied: Option<&Info>) -> Verdict {
        let (position, changes) = (held.and_then(|info| info.position), self.changed.get(key));
        // Since it holds nothing new, the key was deleted. That may have been the expiry of an old
        // value that came back, or an operator's removal of a value whose bytes were gone.
        if changes.is_some_and(|changes| changes.is_written_since_disaster) {
            return Verdict::Unsure;
        }
        let writes = changes.map_or(&[][..], |changes| &changes.writes);
        // Any writes after the one that the cluster holds were undone.
        let is_held = |(at, etag): &(Position, Option<String>)| match position {
            Some(position) => *at <= position,
            None => etag.is_none(),
        };
        let (standing, undone) =
            writes.split_at(writes.iter().rposition(is_held).map_or(0, |i| i + 1));
        let is_unchanged = match position {
            Some(at) => at <= self.complete,
            None => standing.is_empty() && self.has_every_line,
        };
        if position.is_some_and(|at| is_unchanged && self.has_missed(key, at)) {
            return if copied.is_some() { Verdict::Unsure } else { Verdict::Keep };
        }
        let [held, copied] = [held, copied].map(|it| it.map(|info| info.etag.clone()));
        let first = changes.and_then(|changes| changes.first.as_ref());
        if self.is_copy_older && undone.is_empty() {
            let keeps_extra = self.buckets.get(&key.bucket).is_some_and(|it| it.keeps_extra);
            let is_extra = held.is_none() && changes.is_none() && keeps_extra;
            // A write up to P may have been undone too.
            let is_undone = self.is_recovered && is_unchanged && copied.is_some();
            return match copied {
                _ if is_extra || is_undone => Verdict::Restore,
                Some(etag) if is_unchanged || self.is_unaccounted(key, &etag) => Verdict::Unsure,
                _ => Verdict::Keep,
            };
        }
        let superseded = standing.iter().rev().skip(1).map(|(_, etag)| etag);
        let noted = self.trail.last_writes.get(key).cloned().flatten();
        let noted = noted.map(|(at, etag)| (at, Some(etag))).filter(|(_, etag)| *etag == copied);
        let is_doubtful = |at| at > self.complete && self.doubtful_from.is_some_and(|it| at >= it);
        let is_copy_newer = match &copied {
            _ if is_unchanged => Some(true),
            _ if !superseded.chain(first).any(|etag| *etag == copied) => first.map(|_| true),
            // With one ETag the two differ in their headers, which the log does not have.
            _ if copied == held => None,
            // A lost write may have given the key a value that it had had before.
            Some(etag) if self.is_recovered => match noted {
                // It may be from before L, if the recovery has undone its line or has another there.
                Some(write) if is_doubtful(write.0) && !standing.contains(&write) => {
                    self.has_every_line.then_some(true)
                }
                _ => self.is_from_lost_write(key, etag),
            },
            Some(_) if !self.is_followed => {
                noted.is_some_and(|write| standing.contains(&write)).then_some(false)
            }
            _ => Some(false),
        };
        match (is_copy_newer, copied) {
            (Some(true), Some(_)) => Verdict::Restore,
            (Some(true), None) => Verdict::Delete,
            (None, Some(_)) => Verdict::Unsure,
            (Some(false), _) | (None, None) => Verdict::Keep,
        }
    }
}

/// Whether the mirror's history has had every leader that the cluster's had, up to the last mark or
/// to the loss. Old disks, and the other side of a fork, have elected one of their own. Voters that
/// are resumed with their memory have not, and show only by their lines.
async fn is_followed_up_to_loss(client: &Client, trail: &Trail, notes: &Recalled) -> Result<bool> {
    let Some(mark) = trail.last_mark()? else { return Ok(false) };
    let history = client.history(Some(mark)).await.context("asking for the cluster's history")?;
    if !history.epochs.first().is_some_and(|epoch| notes.epochs.contains(epoch)) {
        return Ok(false);
    }
    let Some(&first) = notes.read.keys().next() else { return Ok(true) };
    let (mut differs_at, mut doubtful_from) = (None, None);
    let read = read_log(client, first, Position::MAX, |line| {
        doubtful_from = doubtful_from.or(line.doubtful_from).or(line.lost_from);
        differs_at = differs_at.or(notes.contradicts(&line).then_some(line.position));
    });
    read.await?;
    Ok(differs_at.is_none_or(|at| doubtful_from.is_some_and(|from| at >= from)))
}

fn key_of(line: &LogLine) -> Option<Key> {
    Some(Key { bucket: line.bucket.clone()?, key: line.key.clone()? })
}

/// Visits the lines from one position to another, and returns whether none of them was missing.
async fn read_log(
    client: &Client,
    mut from: Position,
    to: Position,
    mut visit: impl FnMut(LogLine),
) -> Result<bool> {
    let (mut has_every_line, mut refused) = (true, None);
    while from <= to {
        let query = LogQuery { from, limit: Some(PAGE_LINES), appends_only: false };
        let lines = match client.read_log(query).await {
            Err(Error::Refused(Refusal { oldest: Some(oldest), .. })) if oldest > from => {
                (from, refused) = (oldest, refused.or(Some(from)));
                continue;
            }
            lines => lines.context("reading the cluster's log")?,
        };
        if let Some(refused) = refused.take() {
            // The positions that a recovery has skipped are refused too, but have no lines.
            let lost_from = lines.first().and_then(|line| line.lost_from);
            has_every_line &= lost_from.is_some_and(|lost_from| lost_from <= refused);
        }
        let next = lines.get(PAGE_LINES - 1).map(|last| last.position + 1);
        lines.into_iter().filter(|line| line.position <= to).for_each(&mut visit);
        let Some(next) = next else { break };
        from = next;
    }
    Ok(has_every_line && refused.is_none())
}

#[cfg(test)]
mod tests;
