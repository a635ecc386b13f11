//! Buckets, their configuration, and the deletions that their lifecycle rules call for.

use std::sync::Arc;

use shardwright_api::{BucketConfig, BucketSetting, Condition, Key, Op, Pending, Refusal};

use super::Machine;
use super::writes::Verdict;
use crate::catalog::Catalog;
use crate::index::Result;
use crate::record::{Expiry, Mortal};
use crate::rows::{self, ByKey, Value};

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

    /// Takes the proposer's word for nothing but the time.
    pub(super) fn expire(&mut self, expiry: Expiry) -> Result<()> {
        let Expiry { nonce, time_ms, bucket, mortal, keys } = expiry;
        self.head.last_expiry = nonce;
        let Some(config) = self.head.catalog.configs.get(&bucket).cloned() else { return Ok(()) };
        let is_over = |key: &Key, start_ms| {
            let mut lifetimes = config.rules_for(&key.key).filter_map(|r| mortal.lifetime(r));
            lifetimes.any(|lifetime| lifetime.end_ms(start_ms) <= time_ms)
        };
        let mut ops = Vec::new();
        for (key, number) in keys {
            let key = Key { bucket: bucket.clone(), key };
            match mortal {
                Mortal::Object => {
                    let row = rows::object(&key);
                    let Some(Value { info, .. }) = self.draft.get(&row)? else { continue };
                    if info.position == number && is_over(&key, info.modified_ms) {
                        self.vacate(&row, &Condition::Always)?.expect("there is no condition");
                        self.draft.remove(row);
                        self.head.position += 1;
                        ops.push(Op::Delete { key });
                    }
                }
                Mortal::Upload => {
                    let row = rows::upload(&key, number);
                    let Some(pending) = self.draft.get::<Pending>(&row)? else { continue };
                    if is_over(&key, pending.begun_ms) {
                        self.abort(row, &pending);
                    }
                }
            }
        }
        self.add_history(&ops);
        Ok(())
    }
}
