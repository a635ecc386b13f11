//! `backup restore`: bringing a cluster to a head.
//!
//! It takes a snapshot of the cluster, finds where its [`history`] parts from the head's, and makes a
//! [`plan`] from that. If the plan has conflicts, nothing is changed. Otherwise it writes the
//! [`values`] and the [`credentials`]. Whatever is already as in the head needs nothing, so a restore
//! that was interrupted is resumed by running it again.

mod archive;
mod credentials;
mod history;
mod mending;
mod plan;
mod values;
mod versions;

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use shardwright_api::{BackupChange, BucketConfig, Secret, Snapshot, Version};
use shardwright_client::Client;
use tokio::sync::Semaphore;

use self::archive::Archive;
use self::credentials::Credentials;
use self::history::Relation;
use self::plan::{Cluster, Plan};
use self::values::Writer;
use crate::catalog::Catalog;
use crate::format::{Entry, HeadName, Manifest, Slot};
use crate::progress::{Amount, Progress};
use crate::snapshot::{self, Held, Wanted, holding};
use crate::store::{OBJECTS_IN_FLIGHT, Store};
use crate::tasks::spawned;

const BUCKETS_AT_ONCE: usize = 32;
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Which side wins where the cluster's own writes differ from the head.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resolution {
    /// The cluster.
    Keep,
    /// The head.
    Overwrite,
}

/// What to restore, and how.
pub struct RestoreOptions {
    /// A head's number or name. By default it is the newest, if there is only one branch.
    pub head: Option<String>,
    /// Without this, a conflict stops the restore before it has changed anything.
    pub resolution: Option<Resolution>,
    /// Delete the objects and the buckets that the head does not have, whoever wrote them.
    pub deletes_extra: bool,
    /// Finish although the backup cannot give everything.
    pub allows_missing: bool,
    /// Whether to restore the secrets of keys and tokens.
    pub with_secrets: bool,
    /// It decrypts them.
    pub passphrase: Option<Secret>,
    /// The id of the access key that signs for the cluster.
    pub own_key: String,
    /// How many values are written at once.
    pub parallel: usize,
}

/// What a restore has done.
#[derive(Default)]
pub struct Restored {
    /// If there are any, it has changed nothing.
    pub conflicts: Vec<String>,
    /// The values that it has written.
    pub written: Amount,
    /// How many lost versions it has given their bytes again. It does that in spite of conflicts.
    pub mended: usize,
    /// How many objects it has deleted.
    pub deleted: usize,
    /// How many appends have got new positions.
    pub renumbered: usize,
    /// Where the cluster still differs from the head, by its own writes.
    pub kept: Vec<String>,
    /// What the backup could not give. Unless that is allowed, the restore is unfinished.
    pub missing: Vec<String>,
    /// The ids of the head's keys and tokens that the cluster does not have.
    pub absent_credentials: Vec<String>,
}

/// All of a cluster's values, oldest first, and its buckets.
type Listed = (Vec<Version>, Snapshot);

struct Restore<'a> {
    writer: Arc<Writer>,
    options: &'a RestoreOptions,
    head: Arc<Manifest>,
}

/// Restores a head into the cluster, unless `stop` gives an error first.
pub async fn restore(
    client: &Client,
    store: &Store,
    options: &RestoreOptions,
    progress: &Progress,
    stop: impl Future<Output = anyhow::Error>,
) -> Result<(HeadName, Restored)> {
    let mut stop = pin!(stop);
    let read = async {
        while snapshot::ancestry(client).await?.is_undecided {
            progress.begin("waiting for the recovery to decide its last writes", Amount::default());
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        progress.begin("reading the index", Amount::default());
        let mut catalog = Catalog::read(store).await?;
        let name = catalog.choose(options.head.as_deref())?;
        catalog.warn_of_later_run().await?;
        let values = catalog.values(name).await;
        let values = values.with_context(|| format!("cannot restore head {}", name.number))?;
        let head = catalog.manifest(name).await?;
        let credentials = Credentials::read(store, &mut catalog, &head, options).await?;
        anyhow::Ok((catalog, name, head, values, credentials))
    };
    let (mut catalog, name, head, mut values, credentials) = tokio::select! {
        read = read => read?,
        error = &mut stop => return Err(error),
    };
    let writer = Writer {
        client: client.clone(),
        store: store.clone(),
        turns: Semaphore::new(options.parallel),
        progress: progress.clone(),
    };
    let restore = Restore { writer: Arc::new(writer), options, head };
    let restored = holding(client, Wanted::default(), stop, async |held| {
        let relation = Relation::find((client, held), (store, &mut catalog), name).await?;
        let (cluster, archive, mended) = restore.survey(held, relation, &mut values).await?;
        let plan = plan::plan(&restore.head, (values, archive), &cluster, options);
        if plan.deletes.iter().any(|(key, _)| store.covers(key)) {
            ensure!(
                store.client.identity().await? != Some(held.cluster),
                "nothing was changed, since this cluster holds the backup itself, which would be deleted"
            );
        }
        held.confirm().await?;
        if !plan.conflicts.is_empty() {
            return Ok(Restored {
                conflicts: plan.conflicts,
                kept: plan.kept,
                mended,
                ..<_>::default()
            });
        }
        Ok(Restored { mended, ..restore.carry_out(held, &cluster, plan, credentials).await? })
    });
    Ok((name, restored.await?))
}

impl Restore<'_> {
    /// Lists the cluster, and finds which of the head's values it has. An ETag alone proves nothing.
    /// It also says how many lost versions it has [mended](mending) first.
    async fn survey<'a>(
        &self,
        held: &'a Held<'_>,
        mut relation: Relation,
        entries: &mut BTreeMap<Slot, Entry>,
    ) -> Result<(Cluster<'a>, Archive, usize)> {
        let Writer { client, progress, .. } = &*self.writer;
        let mut values = values_of(held, progress).await?;
        let mut archive = archive::extract(&self.head, (entries, &mut values), &mut relation);
        let mut lost = snapshot::lost(client).await?;
        let mended = self.writer.mend_all(&archive, &mut lost).await?;
        self.writer.describe_twins(&mut archive, &lost).await?;
        let (mut same, mut alike) = (BTreeSet::new(), Vec::new());
        for (slot, own) in &values {
            let is_alike =
                |it: &&Entry| (it.version.size, &it.version.etag) == (own.size, &own.etag);
            let Some(entry) = entries.get(slot).filter(is_alike) else { continue };
            if own.fingerprint == entry.version.fingerprint || lost.contains(&own.position) {
                same.insert(slot.clone());
            } else {
                alike.push((own, entry));
            }
        }
        progress.begin("comparing", alike.iter().map(|(own, _)| own.size).sum());
        let compare = async |(own, entry): (&Version, &Entry)| {
            let is_same = spawned(self.writer.clone().is_same(own.clone(), entry.clone())).await;
            let slot = Slot::of(own);
            anyhow::Ok(is_same.with_context(|| format!("cannot read {slot}"))?.then_some(slot))
        };
        let mut compared = stream::iter(alike).map(compare).buffer_unordered(4 * OBJECTS_IN_FLIGHT);
        while let Some(slot) = compared.try_next().await? {
            same.extend(slot);
        }
        drop(compared);
        Ok((Cluster { snapshot: &held.snapshot, relation, values, same, lost }, archive, mended))
    }

    async fn carry_out(
        &self,
        held: &Held<'_>,
        cluster: &Cluster<'_>,
        mut plan: Plan,
        credentials: Credentials,
    ) -> Result<Restored> {
        let (Writer { client, progress, .. }, head) = (&*self.writer, self.head.point);
        // After a skip, a resumed restore may no longer know that these are only behind.
        for_each(&plan.configured, async |bucket| self.configure(bucket).await).await?;
        let begun = client
            .change_for_backup(&BackupChange::Begin { head, skip_from: plan.skip_from })
            .await;
        begun.context("cannot begin the restore: are the writers kept out?")?;
        // Tags come first, since the head's rules may expire a version for its old ones.
        self.writer.retag(&plan.archive).await?;
        progress.begin("creating buckets", plan.new_buckets.iter().map(|_| 0).sum());
        let create = async |bucket: &str| {
            client
                .create_bucket(bucket)
                .await
                .with_context(|| format!("cannot create {bucket}"))?;
            progress.advance(1, 0);
            self.configure(bucket).await
        };
        for_each(&plan.new_buckets, create).await?;

        let entries = plan.writes.iter().map(|(entry, _)| entry);
        let tags = entries.clone().map(|it| (Slot::of(&it.version), Some(it.version.etag.clone())));
        let deleted = plan.deletes.iter().map(|(key, _)| (Slot::Object(key.clone()), None));
        let tops = plan
            .archive
            .iter()
            .filter_map(|(key, stack)| Some((Slot::Object(key.clone()), stack.expected()?)));
        let mut expected = BTreeMap::from_iter(tags.chain(deleted).chain(tops));
        let versions = plan.archive.values().flat_map(|stack| stack.additions());
        let sizes = entries.chain(&plan.appends).chain(versions).map(|it| it.version.size);
        progress.begin("restoring", sizes.sum());
        let mut damaged = self.writer.write_all(plan.writes).await?;
        damaged.extend(self.writer.append_all(&plan.appends, self.options.allows_missing).await?);
        let loosen = async |bucket: &str| {
            self.configure_as(bucket, plan::interim(&self.head.buckets[bucket])).await
        };
        for_each(&plan.interim, loosen).await?;
        plan.kept.extend(self.writer.remove_versions(&mut plan.archive).await?);
        damaged.extend(self.writer.add_versions(&mut plan.archive).await?);
        for_each(&plan.interim, async |bucket| self.configure(bucket).await).await?;
        let mut restored = Restored {
            written: progress.report().done,
            deleted: plan.deletes.len(),
            renumbered: plan.appends.len(),
            kept: plan.kept,
            missing: credentials.damage.clone(),
            ..Restored::default()
        };
        for (slot, damage) in damaged {
            expected.remove(&slot);
            if let Slot::Version(key, _) = &slot {
                expected.remove(&Slot::Object(key.clone()));
            }
            restored.missing.push(format!("{slot}: {damage}"));
        }
        let unread = |slot| format!("{slot}: the cluster could not read it when the head was made");
        restored.missing.extend(plan.lacking.iter().map(unread));

        progress.begin("deleting", plan.deletes.iter().map(|_| 0).sum());
        self.writer.delete_all(&plan.deletes).await?;
        for bucket in &plan.old_buckets {
            client
                .delete_bucket(bucket)
                .await
                .with_context(|| format!("cannot delete {bucket}"))?;
        }
        // Otherwise a reader of appends would pass over the trimmed ones without a 410.
        let has_skipped = !held.snapshot.skipped.is_empty();
        let trimmed_before = self.head.trimmed_before;
        if (has_skipped || plan.skip_from.is_some())
            && trimmed_before > held.snapshot.trimmed_before
        {
            client.trim(trimmed_before.0).await.context("cannot trim the log")?;
        }
        restored.absent_credentials = credentials.add(client).await?;
        let values = self.check(expected, held).await?;
        restored.kept.extend(self.lock(plan.archive, values, cluster).await?);
        if restored.missing.is_empty() || self.options.allows_missing {
            client.change_for_backup(&BackupChange::Finish(head)).await?;
        }
        credentials.revoke(client, &self.options.own_key).await?;
        Ok(restored)
    }

    async fn configure(&self, bucket: &str) -> Result<()> {
        self.configure_as(bucket, BucketConfig::clone(&self.head.buckets[bucket])).await
    }

    async fn configure_as(&self, bucket: &str, config: BucketConfig) -> Result<()> {
        let is_suspended = self.head.suspended.contains(bucket);
        let change = BackupChange::Configure { bucket: bucket.into(), config, is_suspended };
        let configured = self.writer.client.change_for_backup(&change).await;
        configured.with_context(|| format!("cannot configure {bucket}"))
    }

    /// Gives the head's locks to the versions that the cluster has now.
    async fn lock(
        &self,
        mut archive: Archive,
        (values, now): Listed,
        cluster: &Cluster<'_>,
    ) -> Result<Vec<String>> {
        archive.retain(|key, _| {
            now.buckets.get(&key.bucket).is_some_and(|it| it.versioning.has_locks())
        });
        archive.values_mut().for_each(|stack| stack.own.clear());
        for version in values {
            if let Some(stack) = version.key.as_ref().and_then(|key| archive.get_mut(key)) {
                stack.own.push(version);
            }
        }
        self.writer.describe_twins(&mut archive, &cluster.lost).await?;
        let mut locks = Vec::new();
        for stack in archive.values() {
            let pairs =
                stack.counterparts(&cluster.relation, &cluster.lost).into_iter().zip(&stack.head);
            locks.extend(
                pairs.filter_map(|(at, entry)| Some((&stack.own[at?], entry.version.kept?.lock))),
            );
        }
        self.writer.lock_all(&locks).await
    }

    /// Makes sure that the cluster has not gone back, and lost some of the restore's writes.
    async fn check(
        &self,
        expected: BTreeMap<Slot, Option<String>>,
        planned: &Held<'_>,
    ) -> Result<Listed> {
        let Writer { client, progress, .. } = &*self.writer;
        let list =
            async |held: &Held| Ok((values_of(held, progress).await?, held.snapshot.clone()));
        let (values, now) =
            holding(client, Wanted::default(), std::future::pending(), list).await?;
        let mut values = Vec::from_iter(values.into_values());
        values.sort_by_key(|version| version.position);
        let slot_of = |it: &Version| it.key.clone().map_or(Slot::Append(it.position), Slot::Object);
        let mut latest = BTreeMap::new();
        latest.extend(values.iter().map(|version| (slot_of(version), version)));
        let may_expire = |slot: &Slot| matches!(slot, Slot::Object(key) if self.head.buckets[&key.bucket].rules_for(&key.key).any(|rule| rule.objects.is_some()));
        for (slot, etag) in &expected {
            let found = latest.get(slot).filter(|it| !it.is_marker()).map(|version| &version.etag);
            ensure!(
                found == etag.as_ref() || found.is_none() && may_expire(slot),
                "{slot} has changed since it was restored: keep the writers out, and restore again"
            );
        }
        planned.confirm().await?;
        Ok((values, now))
    }
}

async fn values_of(held: &Held<'_>, progress: &Progress) -> Result<BTreeMap<Slot, Version>> {
    let versions = held.versions(None, progress).await?;
    Ok(versions.into_iter().filter_map(|(slot, version)| Some((slot, version?))).collect())
}

async fn for_each(
    buckets: impl IntoIterator<Item = &String>,
    change: impl AsyncFn(&str) -> Result<()>,
) -> Result<()> {
    stream::iter(buckets).map(|it| change(it)).buffer_unordered(BUCKETS_AT_ONCE).try_collect().await
}
