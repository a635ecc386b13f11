//! Multipart uploads, and garbage collection of their parts.
//!
//! No step of an upload reads or writes more than one part, so each is quick to apply. An upload
//! can have 10,000 parts, so unwanted ones are not freed at once. The upload joins a queue of
//! [`PartGc`] tasks, and each `Trim` record frees about a thousand extents from that queue. Large
//! values take the same path when one record deletes or replaces many of them.

use std::num::NonZeroU64;

use shardwright_api::{
    Attributes, Condition, Etag, Info, Key, Layout, Op, Pending, Position, Refusal, Step, UploadId,
    UploadName, VersionId, Versioning,
};

use super::quotas::Growth;
use super::versions::Opening;
use super::writes::{Incoming, Verdict};
use super::{Machine, end_of_contests, trim};
use crate::flaws;
use crate::model::index::{IndexError, Result};
use crate::model::migration::Old;
use crate::model::record::RECORD_EXTENTS;
use crate::model::repeats::COMPLETIONS;
use crate::model::rows::{self, PartGc, Value};
use crate::model::seal::checksum;
use crate::model::stored::Format;

/// Deleting a bucket aborts up to this many pending uploads. With more, it counts as not empty.
const MOST_ABORTED: usize = 1024;
/// A value with at most this many extents is always freed at once, since queueing it would cost as
/// much.
const FEW_EXTENTS: usize = 4;
const NO_SUCH_UPLOAD: Verdict = Verdict::Refused(Refusal::NoSuchUpload);
const OVER_QUOTA: Verdict = Verdict::Refused(Refusal::QuotaExceeded);

impl Machine {
    pub(super) fn step(&mut self, key: Key, step: Step, value: &mut Incoming) -> Result<Verdict> {
        if !self.meta.catalog.buckets.contains_key(&key.bucket) {
            return Ok(Verdict::Refused(Refusal::NoSuchBucket));
        }
        match step {
            Step::Begin { headers } => self.begin(&key, headers, value),
            Step::Part { upload, number, attributes } => {
                self.keep_part(&key, (upload, number), attributes, value)
            }
            Step::Complete { layout, replaced, attributes, condition } => {
                self.complete(key, (layout, replaced), attributes, &condition, value)
            }
            Step::Abort { upload } => {
                let row = rows::upload(&key, upload);
                let Some(pending) = self.buffer.get(&row)? else { return Ok(NO_SUCH_UPLOAD) };
                self.abort(&key.bucket, row, pending)?;
                Ok(Verdict::Done(self.meta.position))
            }
        }
    }

    fn begin(&mut self, key: &Key, headers: Vec<u8>, incoming: &Incoming) -> Result<Verdict> {
        if !self.may_grow(&key.bucket, Growth { objects: 1, bytes: 0 }, incoming)? {
            return Ok(OVER_QUOTA);
        }
        self.meta.last_upload += 1;
        let upload = self.meta.last_upload;
        let begun_ms = incoming.time_ms;
        let mut pending =
            Pending { upload, begun_ms, headers, parts: 0, replaced: 0, counted_bytes: None };
        self.count_upload(&key.bucket, &mut pending, Some(0))?;
        let row = rows::upload(key, upload);
        self.known_uploads.note_begun(&key.bucket, &row);
        self.buffer.put(row, &pending);
        Ok(Verdict::Created(upload))
    }

    fn keep_part(
        &mut self,
        key: &Key,
        (upload, number): (UploadId, u16),
        attributes: Attributes,
        incoming: &mut Incoming,
    ) -> Result<Verdict> {
        let upload_row = rows::upload(key, upload);
        let row = rows::part(upload, number);
        let Some(mut pending) = self.buffer.get::<Pending>(&upload_row)? else {
            return Ok(NO_SUCH_UPLOAD);
        };
        let old = self.buffer.get::<Value>(&row)?;
        let old_bytes = old.as_ref().map_or(0, |old| old.info.size);
        let growth = Growth { objects: 0, bytes: incoming.bytes().saturating_sub(old_bytes) };
        if !self.may_grow(&key.bucket, growth, incoming)? {
            return Ok(OVER_QUOTA);
        }
        let other_bytes = pending.counted_bytes.unwrap_or(0).saturating_sub(old_bytes);
        self.count_upload(
            &key.bucket,
            &mut pending,
            Some(other_bytes.saturating_add(incoming.bytes())),
        )?;
        match old {
            Some(old) => {
                self.free_value(&old)?;
                pending.replaced = pending.replaced.wrapping_add(1);
            }
            None => pending.parts = pending.parts.saturating_add(1),
        }
        self.store_value(row, attributes, None, incoming);
        self.buffer.put(upload_row, &pending);
        Ok(Verdict::Done(self.meta.position))
    }

    fn complete(
        &mut self,
        key: Key,
        (layout, replaced): (Layout, u64),
        mut attributes: Attributes,
        condition: &Condition,
        incoming: &mut Incoming,
    ) -> Result<Verdict> {
        let upload_row = rows::upload(&key, layout.upload);
        let etag = attributes.etag;
        // A completion is made idempotent with a key that starts with a zero byte, which no
        // client's key has.
        let receipt = format!("\0{:x}.{:x}", layout.upload, checksum(&upload_row));
        let Some(mut pending) = self.buffer.get::<Pending>(&upload_row)? else {
            // The front end has checked the secret of a completion whose parts it has listed.
            let is_checked = layout.measure().is_some() && self.meta.format >= Format::V14;
            let tag = self.veiled(etag, UploadName::split_secret(&attributes.headers).0);
            let is_same = |first: Etag| match is_checked {
                true => (&first.md5[..8], first.parts) == (&etag.md5[..8], etag.parts),
                false => first == tag,
            };
            return self.repeat_completion(&receipt, is_same, incoming);
        };
        let Some((parts, size)) = layout.measure().filter(|_| replaced == pending.replaced) else {
            return Ok(Verdict::Refused(Refusal::PartsChanged));
        };
        if let Some(refusal) = self.refusal_of_completion(incoming)? {
            return Ok(Verdict::Refused(refusal));
        }
        let row = rows::object(&key);
        let contest = match self.hold_contest((&key, &row), condition, Some(etag), incoming)? {
            Ok(contest) => contest,
            Err(refusal) => return Ok(Verdict::Refused(refusal)),
        };
        let Opening { replaced_ms, version } =
            match self.make_way((&key, &row), condition, Some(&mut attributes), incoming)? {
                Ok(opening) => opening,
                Err(refusal) => return Ok(Verdict::Refused(refusal)),
            };
        let (modified, shares_second) = self.date_object(&row, incoming.date, replaced_ms)?;
        self.count_added(&key.bucket, size);
        if parts != pending.parts {
            self.queue_part_gc(layout.clone());
        }
        self.absorb(&attributes.headers);
        let info = Info {
            position: self.meta.position + 1,
            size,
            modified,
            shares_second,
            attributes,
            version,
        };
        self.buffer.put(
            row,
            &Value {
                info,
                extents: Vec::new(),
                layout: Some(Box::new(layout)),
                gateway: incoming.gateway,
                contest,
                appender: None,
            },
        );
        self.buffer.remove(upload_row);
        self.count_upload(&key.bucket, &mut pending, None)?;
        let version = incoming.version.filter(|_| !self.meta.follows(Old::AnswersAreBrief));
        let tag = self.veiled(etag, pending.name().secret);
        self.remember_completion(receipt + suffix_for(version), tag)?;
        Ok(Verdict::New(Op::Put { key, size, etag }))
    }

    /// What is remembered of a completion's tag. Its second half depends on the upload's secret, so that nobody else
    /// can test guesses at the object by repeating the completion.
    fn veiled(&self, mut etag: Etag, secret: Option<NonZeroU64>) -> Etag {
        if let Some(secret) = secret.filter(|_| self.meta.format >= Format::V14) {
            etag.md5 = (u128::from_be_bytes(etag.md5) ^ u128::from(secret.get())).to_be_bytes();
        }
        etag
    }

    /// Gives a key to the completion that is about to get the next position. At level 12 it takes
    /// the place of the oldest completion's, and never of an append's.
    fn remember_completion(&mut self, key: String, etag: Etag) -> Result<()> {
        if self.meta.follows(Old::CompletionsDisplaceAppends) {
            self.record_idempotency_key(key, etag);
            return Ok(());
        }
        if self.meta.format >= Format::V13 {
            return self.add_completion(key, etag);
        }
        let slot = self.buffer.get::<u64>(rows::NEXT_COMPLETION)?.unwrap_or(0) % COMPLETIONS;
        if let Some(oldest) = self.buffer.get::<String>(&rows::completion(slot))? {
            self.buffer.remove(rows::idempotency(&oldest));
        }
        self.buffer.put(rows::idempotency(&key), &(self.meta.position + 1, etag));
        self.buffer.put(rows::completion(slot), &key);
        self.buffer.put(rows::NEXT_COMPLETION, &(slot + 1));
        Ok(())
    }

    /// Gives the answer of the completion that has ended an upload, if that had the same parts.
    fn repeat_completion(
        &mut self,
        receipt: &str,
        is_same: impl Fn(Etag) -> bool,
        incoming: &mut Incoming,
    ) -> Result<Verdict> {
        for versioning in [Versioning::Off, Versioning::Suspended, Versioning::Enabled] {
            let key = [receipt, suffix_for(versioning.id_at(Position(0), false))].concat();
            if let Some((first, _)) = self.find_idempotency_key(&key)?.filter(|it| is_same(it.1)) {
                let verdict = self.answer_repeat(first)?;
                if let Verdict::Done(position) = verdict {
                    incoming.version = versioning.id_at(position, false);
                }
                return Ok(verdict);
            }
        }
        Ok(NO_SUCH_UPLOAD)
    }

    pub(super) fn abort(&mut self, bucket: &str, row: Vec<u8>, mut pending: Pending) -> Result<()> {
        self.buffer.remove(row);
        if pending.parts > 0 {
            self.free_parts(pending.upload);
        }
        self.count_upload(bucket, &mut pending, None)
    }

    /// Aborts all of a bucket's uploads; or none, if they are too many for one record.
    pub(super) fn abort_all(&mut self, bucket: &str) -> Result<bool> {
        let view = self.view();
        let uploads = self.known_uploads.first(&*view, bucket, MOST_ABORTED + 1)?;
        if uploads.len() > MOST_ABORTED {
            return Ok(false);
        }
        for row in uploads {
            let missing = || IndexError::Invalid("an upload's row has vanished".into());
            let pending = self.buffer.get(&row)?.ok_or_else(missing)?;
            self.abort(bucket, row, pending)?;
        }
        Ok(true)
    }

    /// Frees the extents of a value that is being deleted or replaced. If this record has already
    /// freed `RECORD_EXTENTS`, the value is left to part GC instead. It becomes the only part of an
    /// aborted upload, where compaction can still find it.
    pub(super) fn discard(&mut self, value: &Value) -> Result<()> {
        let is_cheap = self.freed_extents < RECORD_EXTENTS || value.extents.len() <= FEW_EXTENTS;
        if is_cheap && !flaws::defers_frees() {
            return self.free(&value.extents);
        }
        // These ids count down from the top, so they never meet those of clients' uploads.
        let upload = UploadId::MAX - self.meta.retained.part_gc_to;
        self.buffer.put(rows::part(upload, 1), value);
        self.free_parts(upload);
        Ok(())
    }

    pub(super) fn free_parts(&mut self, upload: UploadId) {
        self.queue_part_gc(Layout::new(upload, []));
    }

    fn queue_part_gc(&mut self, kept: Layout) {
        self.buffer.put(rows::part_gc(self.meta.retained.part_gc_to), &PartGc { kept });
        self.meta.retained.part_gc_to += 1;
    }

    /// Works through the queue of part GC tasks, until one record's limit is reached.
    pub(super) fn collect_parts(&mut self) -> Result<()> {
        let mut seen = 0;
        while self.meta.retained.has_part_gc() && seen < trim::EXTENTS {
            let row = rows::part_gc(self.meta.retained.part_gc_from);
            let missing = || IndexError::Invalid("a task of part GC is missing".into());
            let PartGc { kept } = self.buffer.get(&row)?.ok_or_else(missing)?;
            if self.continue_part_gc(&kept, &mut seen)? {
                self.buffer.remove(row);
                self.meta.retained.part_gc_from += 1;
                self.meta.retained.part_gc_cursor = 0;
            }
            seen += 1;
        }
        Ok(())
    }

    /// Continues the oldest task, and returns whether it is finished. `seen` counts the extents
    /// visited.
    fn continue_part_gc(&mut self, kept: &Layout, seen: &mut usize) -> Result<bool> {
        if kept.upload == end_of_contests::NEXT_PAGE {
            *seen += trim::EXTENTS;
            return self.free_hidden_uploads().map(|()| true);
        }
        let Ok(first) = self.meta.retained.part_gc_cursor.try_into() else { return Ok(true) };
        let (from, to) = (rows::part(kept.upload, first), rows::after_parts(kept.upload));
        for row in self.view().scan(&from, &to) {
            let (key, row) = row?;
            if *seen >= trim::EXTENTS {
                return Ok(false);
            }
            let number = rows::number_in(&key)?;
            let part = rows::decode::<Value>(&row)?;
            *seen += part.extents.len().max(1);
            self.meta.retained.part_gc_cursor = u32::from(number) + 1;
            if !kept.contains(number) {
                self.free(&part.extents)?;
                self.buffer.remove(key);
            }
        }
        Ok(true)
    }
}

/// How a completion's idempotency key ends. That tells its repeats which kind of version it made.
fn suffix_for(version: Option<VersionId>) -> &'static str {
    version.map_or("", |id| if id == VersionId::Null { ".n" } else { ".v" })
}
