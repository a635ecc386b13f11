//! Buckets, their configuration, and the count of what they hold.

use shardwright_api::{
    Acl, Author, BucketConfig, BucketSetting, Command, Op, Position, Refusal, Tags, Versioning,
};

use super::Machine;
use super::writes::Verdict;
use crate::model::catalog::{BucketEntry, Catalog};
use crate::model::index::Result;
use crate::model::migration::Old;
use crate::model::rows::{self, Usage};
use crate::model::stored::Format;

// Buckets are limited, because every server has the whole catalog in memory.
const MOST_BUCKETS: usize = 10_000;

/// What an entry adds to a bucket's [`Usage`].
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct UsageChange {
    pub(super) objects: i64,
    pub(super) bytes: i64,
    pub(super) versions: i64,
    pub(super) version_bytes: i64,
}

impl Machine {
    pub(super) fn create_bucket(
        &mut self,
        command: Command,
        time_ms: u64,
        by: Option<&str>,
    ) -> Verdict {
        let (bucket, is_public, has_locks, tags) = match command {
            Command::CreateBucket { bucket, is_public } => (bucket, is_public, false, Tags::new()),
            Command::CreateLockedBucket { bucket, is_public } => {
                (bucket, is_public, true, Tags::new())
            }
            Command::CreateTaggedBucket { bucket, is_public, has_locks, tags } => {
                (bucket, is_public, has_locks, tags)
            }
            _ => unreachable!("no other command creates a bucket"),
        };
        let Catalog { buckets, configs, .. } = &*self.meta.catalog;
        if buckets.contains_key(&bucket) {
            if has_locks && !self.meta.catalog.versioning(&bucket).has_locks() {
                return Verdict::Refused(Refusal::BucketHasNoLock);
            }
            let has_that_acl =
                configs.get(&bucket).is_some_and(|config| config.acl.is_public()) == is_public;
            let refusal =
                if has_that_acl { Refusal::BucketExists } else { Refusal::BucketHasOtherAcl };
            return Verdict::Refused(refusal);
        }
        if buckets.len() >= MOST_BUCKETS {
            return Verdict::Refused(Refusal::TooManyBuckets);
        }
        let has_identity = !self.meta.follows(Old::BucketsAreNames);
        let created_at = if has_identity { self.meta.position + 1 } else { Position(0) };
        self.catalog()
            .buckets
            .insert(bucket.clone(), BucketEntry { created_at, created_ms: time_ms });
        let locks = has_locks.then_some(BucketSetting::Versioning(Versioning::Locked(None)));
        let tags = (!tags.is_empty()).then_some(BucketSetting::Tags(tags));
        let acl =
            if self.meta.follows(Old::NewPublicBucketsAreOpen) { Acl::Open } else { Acl::Listable };
        for setting in [is_public.then_some(acl.setting()), locks, tags].into_iter().flatten() {
            if let Err(refusal) = self.configure(bucket.clone(), setting, None) {
                self.catalog().buckets.remove(&bucket);
                self.catalog().set_config(&bucket, BucketConfig::default());
                return Verdict::Refused(refusal);
            }
        }
        if has_identity && self.meta.catalog.keyring.has_key_for(&bucket) {
            self.keyring().begin_bucket(&bucket, by);
        }
        Verdict::New(Op::CreateBucket { bucket })
    }

    pub(super) fn delete_bucket(&mut self, bucket: String, by: Option<&str>) -> Result<Verdict> {
        let Some(&BucketEntry { created_at, .. }) = self.meta.catalog.buckets.get(&bucket) else {
            return Ok(Verdict::Refused(Refusal::NoSuchBucket));
        };
        // Scanning for a first object could pass millions of tombstones, and would block all other
        // records meanwhile. So the count of objects decides whether the bucket is empty.
        self.save_usage()?;
        if self.buffer.get::<Usage>(&rows::usage(&bucket))?.is_some() || !self.abort_all(&bucket)? {
            return Ok(Verdict::Refused(Refusal::BucketNotEmpty));
        }
        self.mark(&bucket, |it| *it = <_>::default())?;
        // A key that could make the bucket again would be rid of its quota.
        let by = by.filter(|_| self.meta.catalog.quota(&bucket).is_none());
        self.catalog().buckets.remove(&bucket);
        self.catalog().set_config(&bucket, BucketConfig::default());
        if !self.meta.follows(Old::BucketsAreNames) {
            self.revoke_tokens_for(&bucket)?;
            if self.meta.catalog.keyring.has_key_for(&bucket) {
                let lines = [created_at, self.meta.position + 1];
                self.keyring().end_bucket(&bucket, lines, by);
            }
        }
        if self.meta.catalog.keyring.suspended.buckets.contains_key(&bucket) {
            self.keyring().suspended.buckets.remove(&bucket);
        }
        Ok(Verdict::New(Op::DeleteBucket { bucket }))
    }

    /// Notes that a bucket has gained an object of this size.
    pub(super) fn count_added(&mut self, bucket: &str, bytes: u64) {
        self.change_usage(
            bucket,
            UsageChange { objects: 1, bytes: bytes.cast_signed(), ..Default::default() },
        );
    }

    /// Notes that a bucket has lost an object of this size.
    pub(super) fn count_removed(&mut self, bucket: &str, bytes: u64) {
        let bytes = bytes.cast_signed().wrapping_neg();
        self.change_usage(bucket, UsageChange { objects: -1, bytes, ..Default::default() });
    }

    pub(super) fn change_usage(&mut self, bucket: &str, change: UsageChange) {
        self.note_demand(bucket, change);
        match self.usage_changes.get_mut(bucket) {
            Some(sum) => {
                sum.objects += change.objects;
                sum.bytes = sum.bytes.wrapping_add(change.bytes);
                sum.versions += change.versions;
                sum.version_bytes = sum.version_bytes.wrapping_add(change.version_bytes);
            }
            None => _ = self.usage_changes.insert(bucket.into(), change),
        }
    }

    /// Writes each bucket's row once for a whole entry, however many of its keys that changed.
    pub(super) fn save_usage(&mut self) -> Result<()> {
        while let Some((bucket, change)) = self.usage_changes.pop_first() {
            if change == UsageChange::default() {
                continue;
            }
            let row = rows::usage(&bucket);
            let old: Usage = self.buffer.get(&row)?.unwrap_or_default();
            let objects = old.objects.wrapping_add_signed(change.objects);
            let bytes = old.bytes.wrapping_add_signed(change.bytes);
            let versions = old.versions.wrapping_add_signed(change.versions);
            let version_bytes = old.version_bytes.wrapping_add_signed(change.version_bytes);
            // An old directory may lack counts. Even then, changes must add up alike in any grouping.
            match (objects, versions) {
                (0, 0) if bytes == 0 || self.meta.follows(Old::UsageEndsWithObjects) => {
                    self.buffer.remove(row)
                }
                _ => self.buffer.put(row, &Usage { objects, bytes, versions, version_bytes }),
            }
        }
        Ok(())
    }

    /// Applies one setting to a bucket, and returns whether its configuration changed.
    pub(super) fn configure(
        &mut self,
        bucket: String,
        setting: BucketSetting,
        author: Option<&Author>,
    ) -> std::result::Result<bool, Refusal> {
        let setting = self.without_redundancy(setting);
        // A server that had not heard of the raise may have asked for it.
        let setting = match setting == Acl::Open.setting() && self.meta.format >= Format::V13 {
            true => BucketSetting::Listable,
            false => setting,
        };
        let Some(config) = self.meta.catalog.configured(&bucket, setting.clone(), author)? else {
            return Ok(false);
        };
        if self.meta.catalog.keyring.suspended.is_replaced_by(&bucket, &setting) {
            self.keyring().suspended.replace(&bucket, &setting);
        }
        self.catalog().set_config(&bucket, config);
        Ok(true)
    }
}
