//! Getting a bucket's copy ready for its keys.

use anyhow::{Context, Result, anyhow};
use shardwright_client::{Error, Position};
use tracing::warn;

use super::Feed;
use crate::listing::Page;
use crate::state::Bucket;
use crate::{Mirror, names, owners, witness};

impl Feed<'_> {
    /// Whether a bucket's keys are to be copied now. Its copy is prepared on first use.
    pub(super) async fn adopt(&mut self, bucket: &str) -> Result<bool> {
        if !self.prepared.contains(bucket) && !self.refused.0.contains(bucket) {
            self.prepare(bucket).await?;
        }
        Ok(self.prepared.contains(bucket))
    }

    /// Retires a copy that is of an earlier bucket of this name, and returns whether the bucket may be copied.
    /// A line of the log may have shown that one was `created_at` a position.
    pub(super) async fn check_owner(
        &mut self,
        bucket: &str,
        created_at: Option<Position>,
    ) -> Result<bool> {
        let Mirror { options, state, schedule, .. } = self.mirror;
        let Some(name) = options.copy_of(bucket) else { return Ok(false) };
        let told = self.copier.source.bucket_created_at(bucket).await;
        let shown = self.held_names.get(bucket).copied();
        let created_at = told.context("reading the source's bucket")?.max(created_at).max(shown);
        let mut reach = owners::reach(&state.known.lock(), &schedule.lock(), bucket);
        if reach.is_none() && !state.known.lock().is_given(name) {
            // The state may have been lost.
            let marked = witness::reached(&self.copier, name, self.stores.source_cluster()).await?;
            reach = marked.filter(|&it| created_at > Some(it));
            state.known.lock().begun_at.extend(reach.map(|at| (bucket.into(), at)));
        }
        if let Some(at) = created_at.filter(|_| reach.is_some() && created_at > reach) {
            self.prepared.remove(bucket);
            if !owners::retire(self.mirror, &self.copier, bucket, name).await? {
                self.held_names.insert(bucket.into(), at);
                self.refused.0.insert(bucket.into());
                state.known.lock().held.insert(bucket.into());
                schedule.lock().hold();
                return Ok(false);
            }
            state.known.lock().held.remove(bucket);
            state.known.lock().buckets.remove(bucket);
        } else if reach.is_some() {
            return Ok(true);
        }
        let at = created_at.max(self.copier.confirmed().map(|mark| mark.position));
        state.known.lock().begun_at.insert(bucket.into(), at.unwrap_or(0));
        Ok(true)
    }

    /// Prepares a bucket's copy, and notes whether it is empty if it is new. If the destination
    /// refuses, the other buckets go on.
    pub(super) async fn prepare(&mut self, bucket: &str) -> Result<()> {
        let Mirror { options, state, schedule, .. } = self.mirror;
        let Some(name) = options.copy_of(bucket) else { return Ok(()) };
        if !self.check_owner(bucket, None).await? {
            return Ok(());
        }
        let destination = &self.copier.destination;
        let found = async {
            destination.prepare(name).await?;
            destination.ask(|| Page::read(&destination.client, name, "")).await
        };
        let preparing = format!("preparing the bucket {name} in the destination");
        let was_empty = match found.await {
            Err(error @ Error::Refused(_)) => {
                warn!("{preparing}: {error}");
                self.refused.0.insert(bucket.into());
                schedule.lock().hold();
                return Ok(());
            }
            found => found.context(preparing)?.is_empty(),
        };
        self.stores.check_apart(options, name).await?;
        state.known.lock().buckets.entry(bucket.into()).or_insert_with(|| {
            let keeps_extra = !was_empty && !options.delete_extra;
            if keeps_extra {
                warn!(
                    "{name} is not empty in the destination; without --delete-extra, listings will delete nothing from it"
                );
            }
            Bucket { keeps_extra, was_empty }
        });
        self.copier.confirm(name, None).await?;
        if !destination.is_cluster && witness::shows_in_source(&self.copier, name).await? {
            options.check_within_one_store()?;
        }
        if !destination.is_cluster {
            names::tidy_up(destination, name).await;
        }
        self.refused.0.remove(bucket);
        self.prepared.insert(bucket.into());
        self.has_unsaved_buckets = true;
        Ok(())
    }

    /// Saves any new buckets, which must happen before their keys are copied. Otherwise the run
    /// after a crash would find the mirror's own objects there, and take them for somebody else's.
    pub(super) async fn save_buckets(&mut self) -> Result<()> {
        if self.has_unsaved_buckets {
            self.mirror.save(false).await?;
            self.has_unsaved_buckets = false;
        }
        Ok(())
    }

    /// Fails if a named bucket does not exist. Otherwise a mistyped name would give a complete copy
    /// of nothing.
    pub(super) async fn check_buckets_exist(&self) -> Result<()> {
        let existing =
            self.copier.source.buckets().await.context("listing the source's buckets")?;
        match self.mirror.options.buckets.keys().find(|bucket| !existing.contains(bucket)) {
            Some(bucket) => {
                Err(anyhow!(Error::Invalid(format!("the source has no bucket {bucket}"))))
            }
            None => Ok(()),
        }
    }
}
