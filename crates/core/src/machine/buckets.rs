//! Buckets and their configuration.

use std::sync::Arc;

use shardwright_api::{BucketConfig, BucketSetting, Op, Refusal};

use super::Machine;
use super::writes::Verdict;
use crate::catalog::Catalog;
use crate::index::Result;
use crate::rows::{self, ByKey};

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
        let first = ByKey::Objects.start(&bucket, "");
        let object = self.view().scan(&first, &rows::after_all(&first)).next().transpose()?;
        if object.is_some() || !self.abort_all(&bucket)? {
            return Ok(Verdict::Refused(Refusal::BucketNotEmpty));
        }
        self.catalog().buckets.remove(&bucket);
        self.catalog().configs.remove(&bucket);
        Ok(Verdict::New(Op::DeleteBucket { bucket }))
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
