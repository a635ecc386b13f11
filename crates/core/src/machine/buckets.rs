//! Buckets and their configuration.

use std::sync::Arc;

use shardwright_api::{BucketConfig, BucketSetting, Op, Refusal};

use super::Machine;
use super::writes::Verdict;
use crate::catalog::Catalog;
use crate::index::Result;
use crate::rows;

// Every server keeps a copy of the catalog, and is sent all of it in one message when it changes.
const MOST_BUCKETS: usize = 10_000;

impl Machine {
    pub(super) fn create_bucket(
        &mut self,
        bucket: String,
        is_public: bool,
        time_ms: u64,
    ) -> Verdict {
        let Catalog { buckets, configs, .. } = &*self.head.catalog;
        if buckets.contains_key(&bucket) {
            let has_that_acl =
                configs.get(&bucket).is_some_and(|config| config.is_public) == is_public;
            let refusal =
                if has_that_acl { Refusal::BucketExists } else { Refusal::BucketHasOtherAcl };
            return Verdict::Refused(refusal);
        }
        if buckets.len() >= MOST_BUCKETS {
            return Verdict::Refused(Refusal::TooManyBuckets);
        }
        self.catalog().buckets.insert(bucket.clone(), time_ms);
        if is_public
            && let Err(refusal) = self.configure(bucket.clone(), BucketSetting::Public(true))
        {
            self.catalog().buckets.remove(&bucket);
            return Verdict::Refused(refusal);
        }
        Verdict::New(Op::CreateBucket { bucket })
    }

    pub(super) fn delete_bucket(&mut self, bucket: String) -> Result<Verdict> {
        if !self.head.catalog.buckets.contains_key(&bucket) {
            return Ok(Verdict::Refused(Refusal::NoSuchBucket));
        }
        self.save_counts()?;
        if self.draft.get::<u64>(&rows::count(&bucket))?.is_some() || !self.abort_all(&bucket)? {
            return Ok(Verdict::Refused(Refusal::BucketNotEmpty));
        }
        self.catalog().buckets.remove(&bucket);
        self.catalog().configs.remove(&bucket);
        Ok(Verdict::New(Op::DeleteBucket { bucket }))
    }

    /// Notes that a bucket has gained or lost objects. They are counted because a scan for the first
    /// would pass over the tombstones of all that have been deleted, while nothing else is applied.
    pub(super) fn count_objects(&mut self, bucket: &str, change: i64) {
        match self.count_changes.get_mut(bucket) {
            Some(sum) => *sum += change,
            None => _ = self.count_changes.insert(bucket.into(), change),
        }
    }

    pub(super) fn save_counts(&mut self) -> Result<()> {
        while let Some((bucket, change)) = self.count_changes.pop_first() {
            if change != 0 {
                let row = rows::count(&bucket);
                match self.draft.get::<u64>(&row)?.unwrap_or(0).wrapping_add_signed(change) {
                    0 => self.draft.remove(row),
                    count => self.draft.put(row, &count),
                }
            }
        }
        Ok(())
    }

    pub(super) fn configure(
        &mut self,
        bucket: String,
        setting: BucketSetting,
    ) -> std::result::Result<(), Refusal> {
        let config = self.head.catalog.configured(&bucket, setting)?;
        if config == BucketConfig::default() {
            self.catalog().configs.remove(&bucket);
        } else {
            self.catalog().configs.insert(bucket, Arc::new(config));
        }
        Ok(())
    }
}
