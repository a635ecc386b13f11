//! Buckets' [quotas](Quota), and the count of their unfinished uploads.
//!
//! A write is refused only if it adds to a count that would then be over its limit. Deletes are never
//! checked, and nor are completions, whose upload has been counted already, or a recovery's replays,
//! which may have been acknowledged.
//!
//! A bucket's usage spans [lanes](super::round), each of which sees only its own changes to it. So a lane
//! notes its [`Demand`], and the run is applied serially unless no order of the writes could change a verdict.
//! The demand includes every rise of the usage, whichever rule made it and whether or not that asked the quota.

use std::collections::BTreeMap;

use shardwright_api::{Condition, Info, Key, Pending, Quota, Refusal, VersionId};

use super::Machine;
use super::buckets::UsageChange;
use super::lane_keys::Lane;
use super::writes::Incoming;
use crate::flaws::Flaw;
use crate::model::index::Result;
use crate::model::migration::Old;
use crate::model::rows::{self, UploadUsage, Usage};
use crate::model::versions;

/// What a write adds to its bucket, beyond what it frees.
#[derive(Clone, Copy, Default)]
pub(super) struct Growth {
    pub(super) objects: u64,
    pub(super) bytes: u64,
}

/// What the writes of one lane have asked of one bucket's quota.
#[derive(Default)]
pub(super) struct Demand {
    /// All that they have added to its usage, as if they had freed nothing.
    added: Growth,
    /// The most that has been added, or was about to be with the quota's consent.
    peak: Growth,
    has_refusal: bool,
}

impl Growth {
    fn add(&mut self, more: Growth) {
        self.objects = self.objects.saturating_add(more.objects);
        self.bytes = self.bytes.saturating_add(more.bytes);
    }
}

impl Demand {
    fn allow(&mut self, mut more: Growth) {
        more.add(self.added);
        self.peak.objects = self.peak.objects.max(more.objects);
        self.peak.bytes = self.peak.bytes.max(more.bytes);
    }
}

impl Machine {
    /// Has a lane's demand include a change of a bucket's usage.
    pub(super) fn note_demand(&mut self, bucket: &str, change: UsageChange) {
        if let Some(deferred) = &mut self.deferred
            && self.meta.catalog.quota(bucket).is_some()
        {
            let rise = |a: i64, b: i64| a.max(0).cast_unsigned() + b.max(0).cast_unsigned();
            let growth = Growth {
                objects: rise(change.objects, change.versions),
                bytes: rise(change.bytes, change.version_bytes),
            };
            let demand = deferred.demands.entry(bucket.into()).or_default();
            demand.allow(growth);
            demand.added.add(growth);
        }
    }

    /// Why a put is refused, if its bucket has no room for it. A failed condition comes first, so that a
    /// client which repeats a conditional put learns that its first attempt may have taken effect.
    pub(super) fn refusal_for_quota(
        &mut self,
        (key, row): (&Key, &[u8]),
        condition: &Condition,
        incoming: &Incoming,
    ) -> Result<Option<Refusal>> {
        if self.meta.catalog.quota(&key.bucket).is_none() {
            return Ok(None);
        }
        let freed = match self.meta.catalog.versioning(&key.bucket).is_enabled() {
            true => None,
            false => versions::find(&self.buffer, key, Some(VersionId::Null))?,
        };
        let objects = u64::from(freed.is_none());
        let bytes = incoming.bytes().saturating_sub(freed.map_or(0, |old| old.info.size));
        if self.may_grow(&key.bucket, Growth { objects, bytes }, incoming)? {
            return Ok(None);
        }
        let failed =
            self.refusal(&key.bucket, condition, self.buffer.get::<Info>(row)?.as_ref())?;
        Ok(failed.or(Some(Refusal::QuotaExceeded)))
    }

    pub(super) fn may_grow(&mut self, bucket: &str, growth: Growth, by: &Incoming) -> Result<bool> {
        // A bucket may have held more than its quota when it was backed up.
        let may_restore = self.meta.backups.restoring.is_some() && !by.is_limited;
        let quota =
            self.meta.catalog.quota(bucket).filter(|_| by.replayed_under.is_none() && !may_restore);
        let Some(quota) = quota else { return Ok(true) };
        let growth = self.with_undecided(bucket, growth)?;
        let fits = self.fits(bucket, quota, growth)?;
        if let Some(deferred) = &mut self.deferred {
            let demand = deferred.demands.entry(bucket.into()).or_default();
            match fits {
                true => demand.allow(growth),
                false => demand.has_refusal = true,
            }
        }
        Ok(fits)
    }

    fn fits(&self, bucket: &str, quota: Quota, growth: Growth) -> Result<bool> {
        let held: Usage = self.buffer.get(&rows::usage(bucket))?.unwrap_or_default();
        let begun: UploadUsage = self.buffer.get(&rows::upload_usage(bucket))?.unwrap_or_default();
        let unsaved = self.usage_changes.get(bucket).copied().unwrap_or_default();
        // The counts wrap, as in `save_usage`. Those of an old directory that lacked some may be negative.
        let is_within = |most: Option<u64>, more: u64, saved: [u64; 3], unsaved: [i64; 2]| {
            let now =
                saved.map(u64::cast_signed).into_iter().chain(unsaved).fold(0, i64::wrapping_add);
            more == 0 || most.is_none_or(|most| i128::from(now) + i128::from(more) <= most.into())
        };
        let objects = [held.objects, held.versions, begun.uploads];
        let bytes = [held.bytes, held.version_bytes, begun.upload_bytes];
        Ok(is_within(quota.objects, growth.objects, objects, [unsaved.objects, unsaved.versions])
            && is_within(quota.bytes, growth.bytes, bytes, [unsaved.bytes, unsaved.version_bytes]))
    }

    /// Whether one thread would have judged these lanes' writes alike: all that they added or were granted fits even
    /// if nothing is freed, and a bucket that refused any has not changed.
    pub(super) fn are_quotas_settled(&self, lanes: &[Lane]) -> Result<bool> {
        if Flaw::DecideQuotasInLanes.is_planted() {
            return Ok(true);
        }
        let mut granted = BTreeMap::<&str, Growth>::new();
        for (bucket, demand) in lanes.iter().flat_map(|lane| &lane.demands) {
            if demand.has_refusal && lanes.iter().any(|lane| lane.usage.contains_key(bucket)) {
                return Ok(false);
            }
            granted.entry(bucket).or_default().add(demand.peak);
        }
        for (bucket, growth) in granted {
            if !self.fits(bucket, self.meta.catalog.quota(bucket).unwrap_or_default(), growth)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Has a bucket's usage count an upload with this many bytes from now on, or else no longer.
    pub(super) fn count_upload(
        &mut self,
        bucket: &str,
        pending: &mut Pending,
        bytes: Option<u64>,
    ) -> Result<()> {
        if self.meta.follows(Old::UploadsAreNotCounted) {
            return Ok(());
        }
        let before = std::mem::replace(&mut pending.counted_bytes, bytes);
        let row = rows::upload_usage(bucket);
        let UploadUsage { uploads, upload_bytes } = self.buffer.get(&row)?.unwrap_or_default();
        let uploads =
            uploads.saturating_add(bytes.is_some().into()).saturating_sub(before.is_some().into());
        let upload_bytes =
            upload_bytes.saturating_add(bytes.unwrap_or(0)).saturating_sub(before.unwrap_or(0));
        match uploads {
            0 => self.buffer.remove(row),
            _ => self.buffer.put(row, &UploadUsage { uploads, upload_bytes }),
        }
        Ok(())
    }
}
