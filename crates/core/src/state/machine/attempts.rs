//! The fence around a restore, and the record of what it has written.
//!
//! Each run of `backup restore` is an *attempt*, and names itself in all its writes. Only the open
//! attempt's take effect. So once a run has ended, or another has begun, nothing that it sent can land,
//! however long that was on its way.

use shardwright_api::{
    AttemptId, Command, Digest, Fence, Info, Key, Op, Refusal, RestoredRun, Step,
};

use super::Machine;
use super::writes::{Incoming, Verdict};
use crate::model::backups::{Attempt, BucketMark, Table, interim};
use crate::model::index::Result;
use crate::model::migration::Old;
use crate::model::rows;
use crate::model::stored::Format;
use crate::state::read::Answer;

impl Incoming {
    /// Whether this is the version that its sender has seen, if it names one.
    pub(super) fn has_seen(&self, version: Option<&Info>) -> bool {
        let state = |Info { position, attributes, .. }: &Info| {
            let lock = attributes.lock.unwrap_or_default();
            Digest::of_state(*position, &attributes.tags, lock)
        };
        self.seen.is_none() || self.seen == version.map(state)
    }
}

impl Machine {
    /// A late copy of this record finds that the last attempt is no longer `after`, and opens nothing.
    pub(super) fn open_attempt(&mut self, id: AttemptId, after: Option<AttemptId>) -> Answer<()> {
        if self.attempt(id)?.is_some() {
            return Ok(Ok(()));
        }
        let last = self.buffer.get::<Attempt>(&Attempt::row())?.map(|it| it.id);
        if last != after || last == Some(id) || self.meta.follows(Old::RestoresHaveNoAttempts) {
            return Ok(Err(Refusal::ConditionFailed));
        }
        last.map_or(Ok(()), |last| self.close_attempt(last))?;
        self.buffer.put(Attempt::row(), &Attempt { id, is_open: true, run: <_>::default() });
        Ok(Ok(()))
    }

    pub(super) fn close_attempt(&mut self, id: AttemptId) -> Result<()> {
        let Some(attempt) = self.attempt(id)? else { return Ok(()) };
        self.buffer.put(Attempt::row(), &Attempt { is_open: false, ..attempt });
        // There are no more of these than the values that a restore writes at once.
        for noted in self.view().scan(&Table::RestoreUploads.key(0), &Table::RestoreUploads.end()) {
            let (note, upload) = noted?;
            let (key, upload): (Key, u64) = rows::decode(&upload)?;
            let row = rows::upload(&key, upload);
            if let Some(pending) = self.buffer.get(&row)? {
                self.abort(&key.bucket, row, pending)?;
            }
            self.buffer.remove(note);
        }
        Ok(())
    }

    /// The attempt with this id, if it is open.
    pub(super) fn attempt(&self, id: AttemptId) -> Result<Option<Attempt>> {
        Ok(self.buffer.get::<Attempt>(&Attempt::row())?.filter(|it| it.id == id && it.is_open))
    }

    /// Changes what restores have noted of a bucket.
    pub(super) fn mark(
        &mut self,
        bucket: &str,
        change: impl FnOnce(&mut BucketMark),
    ) -> Result<()> {
        let old = self.buffer.get::<BucketMark>(&BucketMark::row(bucket))?.unwrap_or_default();
        let mut new = old;
        change(&mut new);
        // It now stands for another bucket, to which its temporary keys have no right.
        if new.identity.is_some_and(|it| Some(it) != old.identity) {
            self.end_temporary_keys(bucket);
        }
        match new {
            _ if new == old => {}
            _ if new == BucketMark::default() => self.buffer.remove(BucketMark::row(bucket)),
            _ => self.buffer.put(BucketMark::row(bucket), &new),
        }
        Ok(())
    }

    /// Those with a policy name the time of their bucket's creation. Returns whether it has changed that.
    pub(super) fn end_temporary_keys(&mut self, bucket: &str) -> bool {
        self.meta.format >= Format::V14
            && (self.catalog().buckets.get_mut(bucket))
                .map(|entry| entry.created_ms = entry.created_ms.saturating_add(1))
                .is_some()
    }

    /// Applies a restore's write.
    pub(super) fn apply_within(
        &mut self,
        Fence { attempt: id, seen, is_old }: Fence,
        command: Command,
        incoming: &mut Incoming,
    ) -> Result<Verdict> {
        incoming.is_restored = true;
        // What a recovery replays has passed the fence once.
        if incoming.replayed_under.is_some() {
            return self.apply_restored(command, is_old, incoming);
        }
        let Some((mut attempt, head)) = self.attempt(id)?.zip(self.meta.backups.restoring) else {
            return Ok(Verdict::Refused(Refusal::ConditionFailed));
        };
        incoming.seen = seen;
        let (begun, ended) = match command.step() {
            Some(Step::Begin { .. }) => (command.key().cloned(), None),
            Some(Step::Part { .. }) | None => (None, None),
            Some(last) => (None, last.upload()),
        };
        let verdict = self.apply_restored(command, is_old, incoming)?;
        match (&verdict, begun, ended) {
            (&Verdict::Created(upload), Some(key), _) => {
                self.buffer.put(Table::RestoreUploads.key(upload), &(key, upload))
            }
            (Verdict::Refused(_), ..) | (.., None) => {}
            (.., Some(upload)) => self.buffer.remove(Table::RestoreUploads.key(upload)),
        }
        if let Verdict::New(_) = verdict {
            let position = self.meta.position + 1;
            let start = if attempt.run.end == position { attempt.run.start } else { position };
            attempt.run = start..position + 1;
            let run = RestoredRun { positions: attempt.run.clone(), head };
            self.buffer.put(Table::RestoredRuns.key(start.0), &run);
            self.buffer.put(Attempt::row(), &attempt);
        }
        Ok(verdict)
    }

    /// A version can only be added on top. So an old one is noted, and nobody is given it as its key's value.
    fn apply_restored(
        &mut self,
        command: Command,
        is_old: bool,
        incoming: &mut Incoming,
    ) -> Result<Verdict> {
        let verdict = self.apply_command(command, incoming)?;
        if let Verdict::New(Op::Put { key, .. } | Op::Delete { key }) = &verdict {
            let row = interim(key);
            if is_old {
                self.buffer.put(row, &(self.meta.position + 1).0);
            } else if self.buffer.get::<u64>(&row)?.is_some() {
                self.buffer.remove(row);
            }
        }
        Ok(verdict)
    }
}
