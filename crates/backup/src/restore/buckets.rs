//! Creating and configuring buckets. A bucket is closed first and opened last, since meanwhile it holds what
//! the head never showed: objects that are yet to be deleted, and old versions that are current for a moment.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use shardwright_api::{BackupChange, BucketConfig, Key};

use super::notes::Subject;
use super::plan::Plan;
use super::publicity::{lists, no_more_public};
use super::survey::{Cluster, Survey};
use super::{Resolution, Restore};
use crate::format::Slot;
use crate::spool::Spool;

const BUCKETS_AT_ONCE: usize = 32;

/// The buckets that are yet to be opened, and their settings until then.
pub type Withheld = BTreeMap<String, BucketConfig>;

impl Restore<'_> {
    pub(super) fn withheld(&self, plan: &Plan, cluster: &Cluster) -> Withheld {
        let blank = BucketConfig::default();
        let withheld = self.head.buckets.iter().filter_map(|(bucket, wanted)| {
            let own = cluster.snapshot.buckets.get(bucket);
            let has_versions = wanted.versioning != <_>::default();
            let interim = no_more_public(bucket, wanted, own.map_or(&blank, |it| it));
            let is_due = match own {
                None => has_versions && plan.new_buckets.contains(bucket),
                Some(own) => own == wanted || plan.configured.contains(bucket),
            };
            let is_half = interim != **wanted || cluster.is_half_configured(bucket);
            (is_due && is_half).then(|| (bucket.clone(), interim))
        });
        withheld.collect()
    }

    /// Gives these buckets the head's settings, but for what is withheld.
    pub(super) async fn configure_all(&self, plan: &Plan, withheld: &Withheld) -> Result<()> {
        for_each(&plan.configured, async |bucket| {
            if withheld.contains_key(bucket) {
                self.mark(bucket, false, true).await?;
            }
            self.configure(bucket, withheld.get(bucket), false).await
        })
        .await?;
        for (bucket, versioning) in plan.versioned.iter().cloned() {
            let failure = format!("cannot give {bucket} its versioning");
            self.change(BackupChange::KeepVersions { bucket, versioning })
                .await
                .context(failure)?;
        }
        Ok(())
    }

    pub(super) async fn create_all(&self, plan: &Plan, withheld: &Withheld) -> Result<()> {
        let (client, progress) = (&self.writer.client, &self.writer.progress);
        progress.begin("creating buckets", plan.new_buckets.iter().map(|_| 0).sum());
        for_each(&plan.new_buckets, async |bucket| {
            client
                .create_bucket(bucket)
                .await
                .with_context(|| format!("cannot create {bucket}"))?;
            progress.advance(1, 0);
            self.mark(bucket, true, withheld.contains_key(bucket)).await?;
            self.configure(bucket, withheld.get(bucket), false).await
        })
        .await
    }

    /// The withheld buckets that must stay so, each with an object that opening it would show, although that
    /// is not the head's and was not public `before`. `--overwrite` opens what it has named as kept.
    pub(super) fn unfit_to_open(
        &self,
        withheld: &Withheld,
        (before, now): (&BTreeMap<String, std::sync::Arc<BucketConfig>>, &Survey),
    ) -> BTreeMap<String, Slot> {
        let overwrites = self.options.resolution == Some(Resolution::Overwrite) && self.is_whole();
        let shown = now.other_objects().filter(|it| withheld.contains_key(&it.bucket));
        let shown = shown.filter_map(|whole @ Key { bucket, key }| {
            let slot = Slot::Object(whole.clone());
            let gains = |has: fn(&BucketConfig, &str) -> bool| {
                has(&self.head.buckets[bucket], key)
                    && !before.get(bucket).is_some_and(|it| has(it, key))
            };
            let is_shown =
                gains(BucketConfig::is_open) || gains(lists) && !now.entries.contains_key(&slot);
            (is_shown && !(overwrites && now.earlier.kept.contains(&slot)))
                .then(|| (bucket.clone(), slot))
        });
        shown.collect()
    }

    /// Opens the withheld buckets, but for the `unfit`, which are named. If the restore `is_finished`, those
    /// keep their settings as the cluster's own.
    pub(super) async fn open_all(
        &self,
        (withheld, unfit): (&Withheld, BTreeMap<String, Slot>),
        was_suspended: impl Fn(&str) -> bool,
        is_finished: bool,
        kept: &mut Spool<String>,
    ) -> Result<()> {
        for_each(withheld.keys(), async |bucket| {
            let is_fit = !unfit.contains_key(bucket);
            if is_fit {
                self.configure(bucket, None, was_suspended(bucket)).await?;
            }
            self.mark(bucket, false, !is_fit && !is_finished).await
        })
        .await?;
        for (bucket, slot) in unfit {
            let what =
                format!("is not opened, since that would show {slot}, which is not the head's");
            kept.push(&format!("{} {what}", Subject::Bucket(bucket)))?;
        }
        Ok(())
    }

    /// Makes these buckets the head's, for all later restores.
    pub(super) async fn adopt_all(
        &self,
        buckets: impl IntoIterator<Item = &String>,
        now: &Cluster,
    ) -> Result<()> {
        let buckets = buckets.into_iter().filter(|it| now.origins.contains_key(*it));
        for_each(buckets, async |it| self.mark(it, true, now.is_half_configured(it)).await).await
    }

    async fn mark(&self, bucket: &str, is_heads: bool, is_half_configured: bool) -> Result<()> {
        let identity = self.head.identities.get(bucket).copied().filter(|_| is_heads);
        let change = BackupChange::Mark { bucket: bucket.into(), identity, is_half_configured };
        self.change(change).await.with_context(|| format!("cannot note the origin of {bucket}"))
    }

    async fn configure(
        &self,
        bucket: &str,
        interim: Option<&BucketConfig>,
        must_wait: bool,
    ) -> Result<()> {
        let config = interim.unwrap_or(&self.head.buckets[bucket]).clone();
        let is_suspended = must_wait || self.head.suspended.contains(bucket);
        let change = BackupChange::Configure { bucket: bucket.into(), config, is_suspended };
        self.change(change).await.with_context(|| format!("cannot configure {bucket}"))
    }
}

async fn for_each(
    buckets: impl IntoIterator<Item = &String>,
    change: impl AsyncFn(&str) -> Result<()>,
) -> Result<()> {
    stream::iter(buckets).map(|it| change(it)).buffer_unordered(BUCKETS_AT_ONCE).try_collect().await
}
