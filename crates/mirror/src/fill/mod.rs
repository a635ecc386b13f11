//! Filling a new cluster from the copy.
//!
//! A copy does not say how new its objects are, so it is never merged with a cluster's own history. This
//! only adds objects, and refuses a cluster that has another value for any key of the copy.

mod added;
mod deleted;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use shardwright_client::{Error, Listed};
use tokio::time::timeout;
use tracing::warn;

use self::added::Added;
use self::deleted::Deleted;
use crate::copier::{Copied, Copier};
use crate::destination::{Destination, PATIENCE};
use crate::names::{self, Form};
use crate::schedule::Key;
use crate::stores::Stores;
use crate::{Mirror, STOP_TIMEOUT, history, is_other_cluster, listing, witness};

struct Fill<'a> {
    mirror: &'a Mirror,
    /// Their source is the copy, and their destination the cluster.
    copiers: Vec<Copier>,
    /// Each bucket of the cluster, and the name of its copy.
    buckets: BTreeMap<String, String>,
    deleted: Deleted,
}

/// An object of the copy.
struct Object<'a> {
    key: Key,
    /// As the copy lists it.
    etag: String,
    date: String,
    /// The cluster's bucket for it.
    bucket: &'a str,
    /// Whether that has its key.
    is_held: bool,
}

pub async fn run(mirror: &Mirror) -> Result<()> {
    let (options, stores) = (&mirror.options, Stores::identify(&mirror.options).await?);
    let (known, cluster) = (mirror.state.known.lock().clone(), stores.source_cluster());
    ensure!(
        cluster.generation == 0 && known.source_cluster.is_none_or(|it| it.id != cluster.id),
        "a copy can only fill a new cluster, and this one has a history of its own. \
         `shardwright backup restore` can bring such a cluster up to date"
    );
    mirror.shared.leases.offer(true);
    mirror.shared.leases.only_add();
    let copier = |_| Copier::new(&stores.destination, &stores.source, &mirror.shared);
    let copiers = (0..options.workers).map(copier).collect::<Result<Vec<_>>>()?;
    let copy = mirror.copier(&stores)?.destination;
    let confirm_copy = async |mark| match stores.destination.config.cluster {
        Some(_) => history::confirm_copy(&copy, mark).await,
        None => Ok(None),
    };
    let mark = confirm_copy(known.destination_mark).await?;
    let mut buckets = options.buckets.clone();
    if buckets.is_empty() {
        let names = copiers[0].source.buckets().await.context("listing the copy's buckets")?;
        buckets = names.into_iter().map(|name| (name.clone(), name)).collect();
    }
    let forward = mirror.copier(&stores)?;
    let (mut are_all_marked, mut foreign) = (true, Vec::new());
    for name in buckets.values() {
        let is_own = witness::is_copy_of(&forward, name, cluster).await?;
        ensure!(
            is_own != Some(true),
            "a copy can only fill a new cluster, and {name} is a copy of this one"
        );
        are_all_marked &= is_own.is_some();
        let is_mirrors = is_own.is_some() || known.copies().any(|it| it == name);
        if !is_mirrors && !copy.is_cluster && !witness::has_origin(&forward, name).await? {
            foreign.push(name.clone());
        }
    }
    let may_be_source = known.source_cluster.is_none() && !are_all_marked;
    let earlier = (Added::open(&options.state_dir, cluster)?, may_be_source);
    let deleted = Deleted::read(&forward.source.giving_up_after(PATIENCE), &buckets, earlier)
        .await
        .context("reading the cluster's log")?;
    let fill = Fill { mirror, copiers, buckets, deleted };
    let outcome = fill.all().await;
    let _ = timeout(STOP_TIMEOUT, fill.copiers[0].destination.tidy_up()).await;
    outcome?;
    confirm_copy(mark).await?;
    check_none_hidden(&copy, &foreign).await
}

/// A mirror sends no key that the store would hide, but any other writer of these buckets may have.
async fn check_none_hidden(copy: &Destination, names: &[String]) -> Result<()> {
    for name in names {
        let hides = names::hides_nested(copy, name).await.with_context(|| {
            format!(
                "the cluster has all that the store lists, but some stores hide keys. To try whether this \
                 one does, the fill needs a key that may put and delete in {name}; or, if a mirror has \
                 written that, its --state"
            )
        });
        ensure!(
            !hides?,
            "the cluster has all that the store lists, but this store hides a key such as a/b behind an \
             object a, and nothing shows that only a mirror has written {name}. Copy any such keys by \
             name; or, if a mirror has written it, give its --state"
        );
    }
    Ok(())
}

impl Fill<'_> {
    async fn all(&self) -> Result<()> {
        let Copier { source: copy, destination: cluster, .. } = &self.copiers[0];
        for name in self.buckets.values() {
            let exists = copy.has_bucket(name).await.context("reading the copy")?;
            ensure!(exists, "the copy has no bucket {name}");
        }
        let existing =
            cluster.ask(|| cluster.client.buckets()).await.context("reading the cluster")?;
        let compare =
            async |copier: &Copier, Object { key, date, bucket, is_held, .. }: &Object| {
                // A bucket that this run made would let the next take the cluster for a new one.
                if !existing.iter().any(|it| it == bucket) {
                    self.deleted.check(bucket, &key.key, date)?;
                }
                ensure!(
                    !is_held || copier.has_same_bytes(key, bucket).await?,
                    "it has another value"
                );
                Ok(())
            };
        self.each(compare).await.context("the cluster is not empty, so nothing is changed")?;

        for bucket in self.buckets.keys() {
            cluster.prepare(bucket).await.with_context(|| format!("preparing {bucket}"))?;
        }
        let add = async |copier: &Copier, Object { key, etag, date, bucket, is_held }: &Object| {
            if !is_held {
                self.deleted.check(bucket, &key.key, date)?;
                if Form::all_of(&key.key).next().is_some() {
                    let is_itself =
                        copier.head_original(key).await?.is_some_and(|it| it.0.etag == *etag);
                    ensure!(is_itself, "the store lists it, but takes its name for another");
                }
                match copier.copy(key, bucket).await {
                    // The value that is there may be from an attempt whose answer was lost.
                    Err(error) if error.downcast_ref().and_then(Error::status) == Some(412) => {
                        let is_same = copier.has_same_bytes(key, bucket).await?;
                        ensure!(
                            is_same,
                            "it has been given another value meanwhile, which is kept"
                        );
                    }
                    copied => {
                        let bytes = copied?.context("it has left the copy")?;
                        self.mirror.totals.lock().count(&Copied::Object { bytes });
                    }
                }
            }
            self.deleted.added.insert(bucket, &key.key)
        };
        self.each(add).await.context("the cluster is not filled yet")?;

        let check = async |_: &Copier, object: &Object| match object.is_held {
            true => Ok(()),
            false => bail!("the cluster has lost it again"),
        };
        ensure!(
            self.each(check).await.context("the cluster is not filled yet")?,
            "the cluster has all that the store lists, but this store may leave keys out if a bucket with versions has over {}",
            listing::LARGEST_PAGE
        );
        Ok(())
    }

    /// Does `work` for every object of the copy, and then fails if that has failed for any. Returns
    /// whether the listing was sure to be whole.
    async fn each(&self, work: impl AsyncFn(&Copier, &Object) -> Result<()>) -> Result<bool> {
        let (copy, mut is_whole) = (&self.copiers[0].source, true);
        for (bucket, name) in &self.buckets {
            let attempt = async |(listed, copier): (Listed, &Copier)| {
                let (key, cluster) =
                    (Key { bucket: name.clone(), key: listed.key }, &copier.destination);
                let held =
                    cluster.ask(|| cluster.client.head_with_metadata(bucket, &key.key)).await;
                let object = Object {
                    key,
                    etag: listed.etag,
                    date: listed.last_modified,
                    bucket,
                    is_held: held.context("reading the cluster")?.is_some(),
                };
                match work(copier, &object).await {
                    Err(error) if !is_other_cluster(&error) => {
                        warn!("cannot fill in {:?} of bucket {bucket}: {error:#}", object.key.key);
                        self.mirror.totals.lock().failures += 1;
                        Ok(())
                    }
                    outcome => outcome,
                }
            };
            let (mut next, mut tokens) = (Some(None), BTreeSet::new());
            while let Some(page) = next {
                let listing = listing::walk(copy, name, page).await.context("listing the copy")?;
                is_whole &= !listing::may_skip_keys(&listing);
                // Such a store may also go round in circles.
                next = listing.next.filter(|it| is_whole || tokens.insert(it.clone())).map(Some);
                let objects = listing.objects.into_iter().zip(self.copiers.iter().cycle());
                let attempts = stream::iter(objects).map(attempt);
                attempts.buffer_unordered(self.copiers.len()).try_collect::<()>().await?;
            }
        }
        let failures = self.mirror.totals.lock().failures;
        ensure!(failures == 0, "{failures} keys have failed, as the warnings above say");
        Ok(is_whole)
    }
}
