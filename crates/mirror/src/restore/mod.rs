//! Bringing objects back from the copy, without putting an older value over a newer one.
//!
//! Both stores are listed. For each key, `evidence` says which of them has the newer value. What it
//! cannot decide is left alone and reported. Deletes come last, and only if the mirror made them all.

mod evidence;

use std::collections::BTreeMap;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use shardwright_client::{Client, Mark, Position};
use tokio::sync::OnceCell;
use tokio::time::timeout;
use tracing::warn;

use self::evidence::{Evidence, Verdict};
use crate::copier::{Copied, Copier};
use crate::destination::Destination;
use crate::listing::{self, Page, Pair};
use crate::schedule::Key;
use crate::state::Known;
use crate::stores::{Doubt, Stores};
use crate::{Mirror, STOP_TIMEOUT, history, is_other_cluster};

struct Restore<'a> {
    mirror: &'a Mirror,
    /// Their source is the copy, and their destination the cluster.
    copiers: Vec<Copier>,
    evidence: Evidence,
    cluster: Client,
    /// It covers the writes to the cluster that have been confirmed.
    mark: Mark,
    /// The cluster's keys that it deleted in writes that it has lost.
    deleted: Vec<(Key, Held)>,
    unsure_keys: u64,
}

/// The position of the value that the cluster had for a key when that was judged.
type Held = Option<Position>;

pub async fn run(mirror: &Mirror) -> Result<()> {
    let (options, stores) = (&mirror.options, Stores::identify(&mirror.options).await?);
    let known = mirror.state.known.lock().clone();
    let progress = mirror.schedule.lock().done().clone();
    let other_copy =
        "this is not the copy that the state directory is of, so name another directory";
    stores.check_destination(&known).map_err(|Doubt(why)| anyhow!("{why}; {other_copy}"))?;
    if known.destination_mark.is_some() || stores.destination.config.cluster.is_some() {
        let copy = Destination::new(&stores.destination, &mirror.shared.leases)?;
        let mark = history::confirm_copy(&copy, known.destination_mark).await;
        let mark = mark.map_err(|error| advise(error, other_copy))?;
        mark.into_iter().for_each(|mark| mirror.shared.trail.begin_restore(mark));
    }
    let is_same = known.target.endpoints.is_empty()
        || known.target.names == options.buckets
        || !options.buckets.is_empty()
            && options
                .buckets
                .iter()
                .all(|(bucket, name)| known.target.copy_of(bucket) == Some(name));
    ensure!(is_same, "other buckets are named than before; {other_copy}");

    mirror.shared.leases.offer(true);
    let copier = |_| Copier::new(&stores.destination, &stores.source, &mirror.shared);
    let copiers = (0..options.workers).map(copier).collect::<Result<Vec<_>>>()?;
    let cluster = stores.source.client()?;
    let mut buckets = options.buckets.clone();
    if buckets.is_empty() {
        let names = match progress.complete {
            Some(_) => copied_buckets(&known, &cluster, &copiers[0].source).await?,
            None => copiers[0].source.buckets().await.context("listing the copy's buckets")?,
        };
        buckets = names.into_iter().map(|name| (name.clone(), name)).collect();
    }
    let mark = history::confirm(&cluster, None).await?;
    let evidence = Evidence::gather(&stores, &known, &progress, &mirror.shared.trail).await?;
    let mut restore =
        Restore { mirror, copiers, evidence, cluster, mark, deleted: Vec::new(), unsure_keys: 0 };
    let outcome = restore.all(&buckets).await;
    let _ = timeout(STOP_TIMEOUT, restore.copiers[0].destination.tidy_up()).await;
    let again = "it has gone back during the restore, so run that again";
    outcome.map_err(|error| advise(error, again))?;
    // The guide's next command deletes whatever the cluster lacks from the copy.
    let ending = history::confirm(&restore.cluster, Some(restore.mark)).await;
    ending.map(drop).map_err(|error| advise(error, again))
}

/// The state may be too old to know a bucket, whose copy the guide's next command would overwrite.
async fn copied_buckets(known: &Known, cluster: &Client, copy: &Client) -> Result<Vec<String>> {
    let mut names = Vec::from_iter(known.buckets.keys().cloned());
    let held = cluster.buckets().await.context("listing the cluster's buckets")?;
    for name in held.into_iter().filter(|name| !known.buckets.contains_key(name)) {
        match copy.has_bucket(&name).await {
            // The name is not valid there, or is somebody else's.
            Err(error) if matches!(error.status(), Some(301 | 400 | 403)) => {}
            found => names.extend(found.context("reading the copy")?.then_some(name)),
        }
    }
    Ok(names)
}

/// Replaces the advice of a [`Doubt`], which is for a mirror.
fn advise(error: anyhow::Error, advice: &str) -> anyhow::Error {
    error.downcast().map_or_else(|error| error, |Doubt(why)| anyhow!("{why}; {advice}"))
}

impl Restore<'_> {
    async fn all(&mut self, buckets: &BTreeMap<String, String>) -> Result<()> {
        for name in buckets.values() {
            let exists =
                self.copiers[0].source.has_bucket(name).await.context("reading the copy")?;
            ensure!(exists, "the copy has no bucket {name}");
        }
        for (bucket, name) in buckets {
            self.bucket(bucket, name).await?;
        }
        self.mirror.shared.trail.confirm(&self.copiers[0].source).await?;
        self.delete().await?;
        let failures = self.mirror.totals.lock().failures;
        ensure!(failures == 0, "the restore is not complete: {failures} keys have failed");
        ensure!(
            self.unsure_keys == 0,
            "for {} keys, named above, it is not known which store has the newer value. They are \
             left as they are; --overwrite takes the copy's",
            self.unsure_keys
        );
        Ok(())
    }

    async fn bucket(&mut self, bucket: &str, name: &str) -> Result<()> {
        // An earlier restore's writes are called off in any case, but a bucket is made only if needed.
        let (prepared, cluster) = (OnceCell::new(), &self.copiers[0].destination);
        if cluster.ask(|| cluster.client.has_bucket(bucket)).await? {
            prepared.get_or_try_init(|| cluster.prepare(bucket)).await?;
        }
        let mut after = Some(String::new());
        while let Some(start) = after {
            let Copier { source, destination, .. } = &self.copiers[0];
            let held = destination.ask(|| Page::read(&destination.client, bucket, &start)).await;
            let copied = Page::read(source, name, &start).await.context("listing the copy")?;
            let comparison = listing::compare(&held.context("listing the cluster")?, &copied);
            after = comparison.end;

            let restore = async |(pair, copier): (Pair, _)| {
                let key = Key { bucket: bucket.into(), key: pair.key.clone() };
                let is_alike = pair.original == pair.copy;
                if is_alike && !self.evidence.may_replace(&key) {
                    return (Ok((Verdict::Keep, None)), key);
                }
                (self.key(copier, &key, name, &prepared).await, key)
            };
            let keys = stream::iter(comparison.keys.into_iter().zip(self.copiers.iter().cycle()));
            let outcomes: Vec<_> =
                keys.map(restore).buffer_unordered(self.copiers.len()).collect().await;
            let mut restored = Vec::new();
            for (outcome, key) in outcomes {
                match outcome {
                    Ok((Verdict::Keep, _)) => {}
                    Ok((Verdict::Restore, held)) => restored.push((key, held)),
                    Ok((Verdict::Delete, held)) => self.deleted.push((key, held)),
                    Ok((Verdict::Unsure, _)) => {
                        warn!("{:?} of bucket {bucket} differs, and either may be newer", key.key);
                        self.unsure_keys += 1;
                    }
                    Err(error) => self.fail(&key, error)?,
                }
            }
            self.confirm(restored).await?;
        }
        Ok(())
    }

    /// Pins a mark that covers the writes to these keys. The cluster may have gone back between a
    /// write and the pin, so each key is then looked at again.
    async fn confirm(&mut self, written: Vec<(Key, Held)>) -> Result<()> {
        if written.is_empty() {
            return Ok(());
        }
        self.mark = history::confirm(&self.cluster, Some(self.mark)).await?;
        let check = async |((key, earlier), copier): ((Key, Held), &Copier)| {
            let held = copier.head_copy(&key, &key.bucket).await?;
            let lost = || Doubt(format!("the cluster has lost the write to {:?}", key.key));
            ensure!(held.and_then(|(it, _)| it.position) != earlier, lost());
            Ok(())
        };
        let keys = stream::iter(written.into_iter().zip(self.copiers.iter().cycle()));
        keys.map(check).buffer_unordered(self.copiers.len()).try_collect().await
    }

    /// Judges one key, and copies it back from the bucket `name` if that is the verdict.
    async fn key(
        &self,
        copier: &Copier,
        key: &Key,
        name: &str,
        prepared: &OnceCell<()>,
    ) -> Result<(Verdict, Held)> {
        let in_copy = Key { bucket: name.into(), key: key.key.clone() };
        let copied = copier.head_original(&in_copy).await?;
        let held = copier.head_copy(key, &key.bucket).await?;
        let verdict = match self.evidence.judge(key, held.as_ref(), copied.as_ref()) {
            Verdict::Unsure if self.mirror.options.overwrite => Verdict::Restore,
            verdict => verdict,
        };
        if matches!(verdict, Verdict::Restore | Verdict::Delete) {
            prepared.get_or_try_init(|| copier.destination.prepare(&key.bucket)).await?;
        }
        if verdict == Verdict::Restore {
            let bytes =
                copier.copy(&in_copy, &key.bucket).await?.context("it has left the copy")?;
            self.mirror.totals.lock().count(&Copied::Object { bytes });
        }
        Ok((verdict, held.and_then(|(it, _)| it.position)))
    }

    async fn delete(&mut self) -> Result<()> {
        let keys = std::mem::take(&mut self.deleted);
        if !self.mirror.options.delete_extra {
            for (Key { bucket, key }, _) in &keys {
                warn!("{key:?} of bucket {bucket} is not in the copy, and may have been deleted");
            }
            return Ok(());
        }
        let unnoted = keys.iter().find(|(key, _)| !self.evidence.was_deleted(key));
        if let Some((Key { bucket, key }, _)) = unnoted {
            bail!(
                "the copy lacks {key:?} of bucket {bucket}, but the mirror has no note of deleting \
                 it. So the copy may be damaged, and nothing is deleted. Without --delete-extra, \
                 the restore names such keys and keeps them"
            );
        }
        let delete = async |((key, held), copier): ((Key, Held), &Copier)| {
            (copier.delete(&key, &key.bucket).await, key, held)
        };
        let keys = stream::iter(keys.into_iter().zip(self.copiers.iter().cycle()));
        let mut outcomes = keys.map(delete).buffer_unordered(self.copiers.len());
        let mut deleted = Vec::new();
        while let Some((outcome, key, held)) = outcomes.next().await {
            match outcome {
                Ok(copied) => {
                    self.mirror.totals.lock().count(&copied);
                    deleted.push((key, held));
                }
                Err(error) => self.fail(&key, error)?,
            }
        }
        drop(outcomes);
        self.confirm(deleted).await
    }

    /// Reports a key's failure. Only another store, or another history, ends the restore.
    fn fail(&self, Key { bucket, key }: &Key, error: anyhow::Error) -> Result<()> {
        if is_other_cluster(&error) || error.is::<Doubt>() {
            return Err(error);
        }
        warn!("cannot restore {key:?} of bucket {bucket}: {error:#}");
        self.mirror.totals.lock().failures += 1;
        Ok(())
    }
}
