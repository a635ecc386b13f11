//! Adding, changing and removing the [versions](crate::model::versions) of a key.
//!
//! **Only [`Machine::remove_version`] frees a version.** Its callers check the lock, unless the bucket's
//! versioning is suspended, and so it has never had locks.

use shardwright_api::{
    Attributes, Condition, Info, Key, Op, Refusal, Successor, VersionChange, VersionId,
    VersionState, Versioning,
};

use super::Machine;
use super::buckets::UsageChange;
use super::writes::{Incoming, Verdict};
use crate::flaws::Flaw;
use crate::model::index::Result;
use crate::model::migration::Old;
use crate::model::rows::{self, Value};
use crate::model::stored;
use crate::model::versions::{self, Anchors};
use crate::state::read::Answer;

/// The place that has been made for a key's next value, or for its deletion.
pub(super) struct Opening {
    /// The latest date that a client may hold for the key.
    pub(super) replaced_ms: Option<u64>,
    /// The state of the new version, if the bucket has versions.
    pub(super) version: Option<Box<VersionState>>,
}

impl Machine {
    /// Frees or keeps what a key holds, if `condition` allows a write to it. `new` is what a put stores
    /// with its value, and is given the bucket's default retention. The caller must then make the write.
    pub(super) fn make_way(
        &mut self,
        (key, row): (&Key, &[u8]),
        condition: &Condition,
        new: Option<&mut Attributes>,
        incoming: &mut Incoming,
    ) -> Answer<Opening> {
        if incoming.seen.is_some() && !incoming.has_seen(self.buffer.get::<Info>(row)?.as_ref()) {
            return Ok(Err(Refusal::ConditionFailed));
        }
        let (versioning, is_delete) = (self.versioning(key, incoming), new.is_none());
        match (versioning, new) {
            (Versioning::Locked(Some(default)), Some(new)) => {
                let retention = &mut new.lock.get_or_insert_default().retention;
                let is_new = retention.is_none() && incoming.replayed_under.is_none();
                if is_new && self.is_date_in_doubt(incoming.time_ms) {
                    return Ok(Err(Refusal::TimeInDoubt));
                }
                retention.get_or_insert(default.starting_at(incoming.time_ms));
            }
            (_, Some(new)) if new.lock.is_some() && !versioning.has_locks() => {
                return Ok(Err(Refusal::NoObjectLock));
            }
            _ => {}
        }
        if incoming.may_only_add && !versioning.is_enabled() {
            if self.may_hold_undecided(key)? {
                return Ok(Err(Refusal::InDoubt));
            }
            let null = versions::find(&self.buffer, key, Some(VersionId::Null))?;
            let current = self.buffer.get::<Info>(row)?;
            let hides_value = !self.meta.follows(Old::NullVersionsMayHide)
                && current.as_ref().is_some_and(|it| !it.state().is_marker);
            if hides_value || null.is_some_and(|null| !null.info.state().is_marker) {
                return Ok(Err(condition.refusal(current.as_ref()).unwrap_or(Refusal::MayOnlyAdd)));
            }
        }
        let Some(id) = versioning.id_at(self.meta.position + 1, is_delete) else {
            let freed = self.free_object(&key.bucket, row, condition)?;
            return Ok(freed.map(|replaced_ms| Opening { replaced_ms, version: None }));
        };

        let mut latest = versions::find(&self.buffer, key, None)?;
        let current = latest.as_ref().map(|it| &it.info).filter(|it| !it.state().is_marker);
        match self.refusal(&key.bucket, condition, current)? {
            // As in S3, a delete's condition is judged against a marker, and a put's against nothing.
            Some(_) if is_delete && latest.is_some() => return Ok(Err(Refusal::ConditionFailed)),
            Some(refusal) => return Ok(Err(refusal)),
            None => {}
        }
        let replaced_ms = latest.as_ref().map(|it| self.held_ms(&it.info));
        let mut since_ms = incoming.time_ms;
        if id == VersionId::Null
            && let Some(null) = versions::find(&self.buffer, key, Some(id))?
        {
            // The version under it was never current again, so its time as a noncurrent one goes on.
            if let VersionState { older: Some(older), successor: None, .. } = null.info.state()
                && !self.meta.follows(Old::NullVersionsRenewAge)
                && let Some(it) = versions::linked(&self.buffer, key, older)?.info.state().successor
            {
                since_ms = it.since_ms.min(since_ms);
            }
            self.remove_version(key, &null)?;
            latest = versions::find(&self.buffer, key, None)?;
        }
        let older = latest.as_ref().map(|it| it.info.position);
        if let Some(latest) = latest {
            let successor = Successor { position: self.meta.position + 1, since_ms };
            self.relink(key, latest, |state| state.successor = Some(successor))?;
        }
        incoming.version = Some(id);
        let state = VersionState { id, is_marker: is_delete, older, successor: None };
        Ok(Ok(Opening { replaced_ms, version: Some(Box::new(state)) }))
    }

    fn versioning(&self, key: &Key, incoming: &Incoming) -> Versioning {
        match incoming.replayed_under.unwrap_or_else(|| self.meta.catalog.versioning(&key.bucket)) {
            // A restore replaces no version, and gives none a lock that it did not have.
            Versioning::Suspended if incoming.is_restored => Versioning::Enabled,
            Versioning::Locked(_) if incoming.is_restored => Versioning::Locked(None),
            versioning => versioning,
        }
    }

    /// Stores the marker of the delete that is about to get the next position.
    pub(super) fn add_marker(
        &mut self,
        key: &Key,
        opening: Opening,
        incoming: &Incoming,
    ) -> Result<()> {
        let info = Info {
            position: self.meta.position + 1,
            size: 0,
            modified: self.date_after(incoming.date, opening.replaced_ms.unwrap_or(0))?,
            shares_second: false,
            attributes: Attributes::default(),
            version: opening.version,
        };
        let gateway = incoming.gateway;
        self.file(
            key,
            &Value {
                info,
                extents: Vec::new(),
                layout: None,
                gateway,
                contest: None,
                appender: None,
            },
        )
    }

    pub(super) fn change_version(
        &mut self,
        key: Key,
        id: Option<VersionId>,
        change: VersionChange,
        incoming: &mut Incoming,
    ) -> Result<Verdict> {
        let refused = |refusal| Ok(Verdict::Refused(refusal));
        let versioning = self.versioning(&key, incoming);
        match &change {
            _ if !self.meta.catalog.buckets.contains_key(&key.bucket) => {
                return refused(Refusal::NoSuchBucket);
            }
            _ if incoming.has_token
                && id.is_some()
                && versioning != Versioning::Off
                && !self.meta.follows(Old::TokensNameVersions) =>
            {
                return refused(Refusal::TokenNamesVersion);
            }
            VersionChange::Delete { condition, .. }
                if versioning == Versioning::Off && id == Some(VersionId::Null) =>
            {
                return self.replace(key, condition, None, incoming);
            }
            VersionChange::Delete { .. } if versioning == Versioning::Off => {
                return refused(Refusal::NoSuchVersion);
            }
            VersionChange::Retain { .. } | VersionChange::Hold(_) if !versioning.has_locks() => {
                return refused(Refusal::NoObjectLock);
            }
            _ => {}
        }
        let id = versions::renumbered(&self.buffer, &self.meta.catalog, id)?;
        let Some(mut version) = versions::find(&self.buffer, &key, id)? else {
            return refused(if id.is_some() { Refusal::NoSuchVersion } else { Refusal::NoSuchKey });
        };
        if !incoming.has_seen(Some(&version.info)) {
            return refused(Refusal::ConditionFailed);
        }
        let (state, written_at) = (version.info.state(), version.info.position);
        // A recovery sets the time back, to before the writes that it replays.
        let is_replay = incoming.replayed_under.is_some();
        let passed_ms = if is_replay { incoming.time_ms } else { self.meta.passed_ms };
        let before = (!self.meta.backups.holds.is_empty()).then(|| version.info.attributes.clone());
        match change {
            VersionChange::Delete { condition, may_bypass } => {
                if let Some(refusal) = self.refusal(&key.bucket, &condition, Some(&version.info))? {
                    return refused(refusal);
                }
                // A marker has no ETag, though its row has one of zeros.
                if state.is_marker
                    && names_etag(&condition)
                    && !self.meta.follows(Old::MarkersHaveEtags)
                {
                    return refused(Refusal::ConditionFailed);
                }
                if version.is_locked(passed_ms, may_bypass) {
                    return refused(Refusal::Locked);
                }
                incoming.version = state.is_marker.then_some(state.id);
                return self.remove_version(&key, &version).map(Verdict::New);
            }
            _ if state.is_marker => return refused(Refusal::DeleteMarker { id: state.id }),
            VersionChange::Retain { retention, may_bypass } => {
                let lock = version.info.attributes.lock.get_or_insert_default();
                if lock
                    .retention
                    .is_some_and(|old| !old.yields_to(retention, passed_ms, may_bypass))
                {
                    return refused(Refusal::Locked);
                }
                lock.retention = retention;
            }
            VersionChange::Tag(tags) => version.info.attributes.tags = tags,
            VersionChange::Hold(is_on) => {
                version.info.attributes.lock.get_or_insert_default().legal_hold = Some(is_on);
            }
        }
        incoming.version = (versioning != Versioning::Off).then_some(state.id);
        if let Some(before) = before {
            self.keep_former(&key, written_at, before)?;
        }
        self.absorb(&stored::unmarked(&version.info.attributes));
        self.buffer.put(versions::row_of(&key, &version), &version);
        Ok(Verdict::New(Op::ChangeVersion { key, id: state.id, written_at }))
    }

    /// Frees a version, and joins its neighbours. Returns the line that would report that.
    pub(super) fn remove_version(&mut self, key: &Key, version: &Value) -> Result<Op> {
        let VersionState { id, older, successor, .. } = version.info.state();
        let row = rows::object(key);
        self.unfile(key, version)?;
        self.free_unless_held(&row, version)?;
        match successor {
            Some(newer) => {
                let newer = versions::linked(&self.buffer, key, newer.position)?;
                self.relink(key, newer, |state| state.older = older)?;
            }
            None => self.leave_tombstone(&row, self.held_ms(&version.info))?,
        }
        if let Some(older) = older {
            self.relink(key, versions::linked(&self.buffer, key, older)?, |state| {
                let both = state.successor.zip(successor);
                state.successor =
                    both.map(|(own, next)| Successor { position: next.position, ..own });
            })?;
        }
        let (written_at, was_latest) = (version.info.position, successor.is_none());
        Ok(Op::DeleteVersion { key: key.clone(), id, written_at, was_latest })
    }

    /// Changes a version's neighbours, and moves it to the table that it then belongs in.
    fn relink(
        &mut self,
        key: &Key,
        mut version: Value,
        change: impl FnOnce(&mut VersionState),
    ) -> Result<()> {
        self.unfile(key, &version)?;
        let was_current = version.info.state().is_current();
        change(version.info.version.get_or_insert_default());
        if was_current != version.info.state().is_current() {
            self.note_move_if_held(key, version.info.position);
            version.info.attributes.lock.take_if(|_| Flaw::UnlockWhenOverwritten.is_planted());
        }
        self.file(key, &version)
    }

    fn file(&mut self, key: &Key, version: &Value) -> Result<()> {
        self.buffer.put(versions::row_of(key, version), version);
        self.account_for(key, &version.info, true)
    }

    fn unfile(&mut self, key: &Key, version: &Value) -> Result<()> {
        self.buffer.remove(versions::row_of(key, version));
        self.account_for(key, &version.info, false)
    }

    /// Updates the bucket's usage and the key's anchors, for a row that has been added or removed.
    fn account_for(&mut self, key: &Key, info: &Info, is_added: bool) -> Result<()> {
        let (state, count) = (info.state(), if is_added { 1 } else { -1 });
        let (bytes, none) = (info.size.cast_signed().wrapping_mul(count), UsageChange::default());
        if state.is_current() {
            self.change_usage(&key.bucket, UsageChange { objects: count, bytes, ..none });
            return Ok(());
        }
        self.change_usage(
            &key.bucket,
            UsageChange { versions: count, version_bytes: bytes, ..none },
        );
        let (is_latest, is_null) = (state.successor.is_none(), state.id == VersionId::Null);
        if is_latest || is_null {
            let (row, position) = (versions::anchors_row(key), is_added.then_some(info.position));
            let old: Anchors = self.buffer.get(&row)?.unwrap_or_default();
            let marker = if is_latest { position } else { old.marker };
            let new = Anchors { marker, null: if is_null { position } else { old.null } };
            match new == Anchors::default() {
                true => self.buffer.remove(row),
                false => self.buffer.put(row, &new),
            }
        }
        Ok(())
    }
}

fn names_etag(condition: &Condition) -> bool {
    match condition {
        Condition::MatchesFields(expected) => expected.tags.is_some(),
        condition => matches!(condition, Condition::Matches(_)),
    }
}
