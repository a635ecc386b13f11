//! `backup run`: adding a head.
//!
//! 1. Find the newest tip of a branch that the cluster's history includes. If there is none, the cluster
//!    has gone back or is another, and the head begins a new branch.
//! 2. Take a snapshot, and list the writes since that parent. If the log does not reach back that far,
//!    list all values instead: the head is then a *base*.
//! 3. [Copy](copy) the values that the backup does not have, and write their pages meanwhile. The pages
//!    of an interrupted run tell the next what it need not copy.
//! 4. Write the manifest.

mod copy;

use std::collections::{BTreeSet, HashMap};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, stream};
use shardwright_api::{
    Access, Ancestry, BucketConfig, Digest, Point, Position, Secret, Version, Versioning,
};
use shardwright_client::{Client, Error};
use tokio::time::{MissedTickBehavior, interval};
use tracing::warn;

use self::copy::{Copied, Copier, salvage};
use crate::catalog::Catalog;
use crate::format::{
    DATA, Entry, FORMAT, HEADS, HeadName, Manifest, PAGES, Piece, RECEIPTS, Record, Slot, padded,
};
use crate::progress::{Amount, Progress};
use crate::snapshot::{self, Held, Versions, Wanted, holding};
use crate::store::{OBJECTS_IN_FLIGHT, Store, json, sound};
use crate::{access, lines};

/// An interrupted run loses what it has copied in this time.
const PAGE_INTERVAL: Duration = Duration::from_secs(1);
const POINTS_PER_OBJECT: usize = 1 << 16;

/// How to make heads.
pub struct RunOptions {
    /// It encrypts the secrets of keys and tokens. Without it they are left out.
    pub passphrase: Option<Secret>,
    /// Copy every value for the next head, if the cluster can read it.
    pub is_full: bool,
    /// How many values are read at once.
    pub parallel: usize,
}

/// The head that has the cluster as a run found it.
pub struct Made {
    /// Its name.
    pub name: HeadName,
    /// Its manifest.
    pub manifest: Arc<Manifest>,
    /// Whether this run has added it. If not, nothing has changed since it was made.
    pub is_new: bool,
}

/// Adds heads to a backup.
pub struct Runner {
    source: Client,
    store: Store,
    options: RunOptions,
    progress: Progress,
    catalog: Catalog,
    /// The last secrets that are known to be sealed with this process's passphrase.
    sealed: Option<Piece>,
    has_warned_of_secrets: bool,
}

/// A head that the cluster's history includes.
struct Parent {
    name: HeadName,
    manifest: Arc<Manifest>,
    /// Whether the history passed through it, rather than having it restored.
    is_own: bool,
}

/// What has been written of a head's values.
#[derive(Default)]
struct Written {
    pages: Vec<Piece>,
    copied: Amount,
    lacking: Vec<Version>,
}

#[derive(Debug, thiserror::Error)]
#[error("a bucket has gained or lost versioning, so its values are in other slots")]
struct OtherSlots;

/// Whether a head of the writes since its parent has failed in a way that a base would not. An older
/// value is not in its snapshot, and so can be `Gone` although a change to its lock has listed it.
fn needs_base(error: &anyhow::Error) -> bool {
    error.is::<OtherSlots>()
        || error
            .downcast_ref()
            .is_some_and(|it: &Error| it.has_code("Trimmed") || it.has_code("Gone"))
}

impl Runner {
    /// It makes no request yet.
    pub fn new(source: Client, store: Store, options: RunOptions, progress: Progress) -> Runner {
        let catalog = Catalog::new(&store);
        Runner {
            source,
            store,
            options,
            progress,
            catalog,
            sealed: None,
            has_warned_of_secrets: false,
        }
    }

    /// Makes sure that a head has every write which was acknowledged before this call, unless `stop`
    /// gives an error first.
    pub async fn run(&mut self, stop: impl Future<Output = anyhow::Error>) -> Result<Made> {
        let mut stop = pin!(stop);
        loop {
            let (ancestry, parent) = tokio::select! {
                found = self.find_parent() => found?,
                error = &mut stop => return Err(error),
            };
            let last = parent.as_ref().filter(|it| it.is_own && !self.options.is_full);
            let whole = last.filter(|last| last.manifest.lacking.is_empty());
            if let Some(Parent { name, manifest, .. }) = whole
                && Some(manifest.point) == ancestry.point
                && self.has_own_secrets(manifest).await?
            {
                return Ok(Made { name: *name, manifest: manifest.clone(), is_new: false });
            }
            let since = last.map(|last| last.manifest.point.position);
            let made = match self.add_head(parent.as_ref(), since, &mut stop).await {
                Err(error) if needs_base(&error) => {
                    self.add_head(parent.as_ref(), None, &mut stop).await
                }
                made => made,
            };
            self.progress.begin("", Amount::default());
            let made = made?;
            // A run that others have overtaken may have been pruned before it ended.
            self.catalog.refresh().await?;
            let floor = self.catalog.floor().filter(|&floor| floor != made.name);
            if floor.is_some_and(|floor| floor.number >= made.name.number) {
                continue;
            }
            // Or the branch that it has built on may have been dropped.
            self.options.is_full =
                floor.zip(parent).is_some_and(|(floor, it)| floor.number > it.name.number);
            if !self.options.is_full {
                return Ok(made);
            }
        }
    }

    /// Whether a head has the secrets under this run's passphrase, if that has one.
    async fn has_own_secrets(&mut self, head: &Manifest) -> Result<bool> {
        let Some(passphrase) = &self.options.passphrase else { return Ok(true) };
        let Some(secrets) = &head.secrets else { return Ok(false) };
        if self.sealed != head.secrets
            && let Ok(sealed) = sound(self.store.read(secrets).await)?
            && access::open(&sealed, passphrase).is_ok()
        {
            self.sealed.clone_from(&head.secrets);
        }
        Ok(self.sealed == head.secrets)
    }

    async fn find_parent(&mut self) -> Result<(Ancestry, Option<Parent>)> {
        if self.catalog.newest().is_none() {
            self.check_stores().await?;
        }
        self.catalog.refresh().await?;
        let ancestry = snapshot::ancestry(&self.source).await?;
        for name in self.catalog.tips().into_iter().rev() {
            let manifest = match sound(self.catalog.manifest(name).await)? {
                Ok(manifest) => manifest,
                Err(damage) => {
                    warn!("{damage}, so branch {} cannot be continued", name.branch);
                    continue;
                }
            };
            let point @ Point { serial, .. } = manifest.point;
            let is_own = ancestry.landmarks.contains(&point)
                || snapshot::points(&self.source, serial..serial + 1).await? == [point];
            if is_own || ancestry.restored == Some(point) {
                if !self.catalog.receipts.contains(&name) {
                    self.write_receipt(name).await?;
                }
                return Ok((ancestry, Some(Parent { name, manifest, is_own })));
            }
        }
        Ok((ancestry, None))
    }

    async fn check_stores(&self) -> Result<()> {
        snapshot::ancestry(&self.source).await?;
        let (source, store) = (self.source.identity().await?, self.store.client.identity().await?);
        let why = "the destination is the cluster itself, so the backup would be lost with it";
        ensure!(source != store, Error::Invalid(why.into()));
        self.store.create_bucket().await
    }

    /// Adds a head with the writes `since` a position, or else a base.
    async fn add_head(
        &mut self,
        parent: Option<&Parent>,
        since: Option<Position>,
        stop: impl Future<Output = anyhow::Error>,
    ) -> Result<Made> {
        let own = parent.filter(|parent| parent.is_own).map(|parent| &parent.manifest);
        let lacking = own.filter(|_| since.is_some()).map_or(&[][..], |it| &it.lacking);
        let after = since.filter(|_| lacking.is_empty()).unwrap_or_default();
        let wanted = Wanted { is_head: true, parent: own.map(|it| it.point), after, series: 0 };
        let number = self.catalog.newest().map_or(1, |newest| newest.number + 1);
        let last_branch = self.catalog.heads().map(|name| name.branch).max();
        let branch = parent.map_or(last_branch.unwrap_or(0) + 1, |parent| parent.name.branch);
        holding(&self.source.clone(), wanted, stop, async |held| {
            let snapshot = &held.snapshot;
            ensure!(snapshot.restoring.is_none(), "a restore into the cluster is unfinished");
            if parent.is_none() && number > 1 {
                ensure!(
                    snapshot.point.position > Position(0),
                    "the cluster is empty, and the backup is not: did you mean `backup restore`?"
                );
                warn!(
                    "the cluster continues no head of this backup, so branch {branch} begins. \
                     If it has lost writes, the earlier branches still have them"
                );
            }
            let is_versioned = |config: &BucketConfig| config.versioning != Versioning::Off;
            for (name, before) in own.filter(|_| since.is_some()).iter().flat_map(|it| &it.buckets)
            {
                // A snapshot lists the removals from a deleted bucket as if it had had no versions.
                let is_now = snapshot.buckets.get(name).is_some_and(|now| is_versioned(now));
                ensure!(is_now == is_versioned(before), OtherSlots);
            }
            let issued = access::read(&self.source, false).await?;
            let mut versions = held.list(since, &self.progress).await?.versions;
            for version in lacking {
                versions.entry(Slot::of(version)).or_insert_with(|| Some(version.clone()));
            }
            let versions = versions.split_off(&Slot::Append(snapshot.trimmed_before));
            let (points, lines) =
                self.write_history(number, own.map(|it| it.point), snapshot.point).await?;
            let basis = parent.map(|it| it.name).or(self.catalog.newest());
            let is_full = self.options.is_full;
            let known = self.known(number, basis.filter(|_| since.is_none() && !is_full)).await?;
            let mut written = self.write_values(held, number, versions, known).await?;
            if is_full && !written.lacking.is_empty() {
                let known = self.known(number, basis).await?;
                let records = salvage(&self.store, known, &mut written.lacking).await?;
                written.pages.extend(self.store.add_pages(number, &records).await?);
            }
            let Written { pages, copied, lacking } = written;
            let (access, secrets) =
                self.write_access(number, own.filter(|_| since.is_some()), &issued).await?;
            held.confirm().await?;
            let manifest = Manifest {
                format: FORMAT,
                nonce: rand::random(),
                cluster: held.cluster,
                point: snapshot.point,
                parent: parent.map(|parent| parent.name),
                is_after_restore: parent.is_some() && own.is_none(),
                is_base: since.is_none(),
                pages,
                points,
                lines,
                trimmed_before: snapshot.trimmed_before,
                buckets: snapshot.buckets.clone(),
                suspended: snapshot.suspended.clone(),
                access,
                secrets,
                copied,
                lacking,
            };
            let (bytes, Point { position, serial, .. }) = (json(&manifest), manifest.point);
            let name = HeadName { number, branch, position, serial, digest: Digest::of(&bytes) };
            self.store.put(&format!("{HEADS}{name}"), bytes).await?;
            self.write_receipt(name).await?;
            Ok(Made { name, manifest: Arc::new(manifest), is_new: true })
        })
        .await
    }

    async fn write_receipt(&self, name: HeadName) -> Result<()> {
        self.store.put(&format!("{RECEIPTS}{name}"), Bytes::new()).await
    }

    /// Writes the points and the lines' digests between two heads. By those a restore recognises a cluster
    /// that has gone back to somewhere between them.
    async fn write_history(
        &self,
        number: u64,
        from: Option<Point>,
        to: Point,
    ) -> Result<(Vec<Piece>, Vec<Piece>)> {
        let points =
            snapshot::points(&self.source, from.map_or(0, |it| it.serial + 1)..to.serial).await?;
        let mut pieces = Vec::new();
        for points in points.chunks(POINTS_PER_OBJECT) {
            pieces.push(self.store.add(DATA, number, json(points)).await?);
        }
        let first = from.or(points.first().copied()).unwrap_or(to).position + 1;
        Ok((pieces, lines::write(&self.source, (first, to.position), &self.store, number).await?))
    }

    /// The values that need not be copied, by fingerprint: those of `basis`, and those that other runs
    /// have copied for a head of this number.
    async fn known(
        &mut self,
        number: u64,
        basis: Option<HeadName>,
    ) -> Result<HashMap<Digest, Entry>> {
        let mut entries = Vec::new();
        let mut folder = format!("{DATA}{}", padded(number));
        if let Some(basis) = basis {
            folder = DATA.into();
            match sound(self.catalog.values(basis).await)? {
                Ok(values) => entries.extend(values.into_values()),
                Err(damage) => warn!("{damage}, so every value is copied again"),
            }
        }
        let pages = self.store.list(&format!("{PAGES}{}", padded(number)), None).await?;
        let pages = stream::iter(&pages).map(|page| self.store.read_json::<Vec<Record>>(&page.key));
        let mut pages = pages.buffer_unordered(OBJECTS_IN_FLIGHT);
        while let Some(page) = pages.next().await {
            for record in sound(page)?.unwrap_or_default() {
                if let Record::Value(entry) = record {
                    entries.push(entry);
                }
            }
        }
        if !entries.is_empty() {
            let present = self.store.list(&folder, None).await?;
            let present = BTreeSet::from_iter(present.iter().map(|listed| &*listed.key));
            entries.retain(|entry| entry.pieces.iter().all(|it| present.contains(&*it.object)));
        }
        Ok(entries.into_iter().map(|entry| (entry.version.fingerprint, entry)).collect())
    }

    async fn write_values(
        &self,
        held: &Held<'_>,
        number: u64,
        versions: Versions,
        mut known: HashMap<Digest, Entry>,
    ) -> Result<Written> {
        // Each read of a lost value would take as long as the client's patience.
        let status = self.source.status().await?;
        let has_losses =
            status.lost_packs > 0 || status.sets.iter().any(|set| set.damaged_values > 0);
        let lost = if has_losses { snapshot::lost(&self.source).await? } else { BTreeSet::new() };
        let mut written = Written::default();
        let (mut records, mut wanted) = (Vec::new(), Vec::new());
        for (slot, version) in versions {
            match (slot, version) {
                (_, Some(version)) if version.is_marker() => records.push(Record::Value(Entry {
                    version,
                    headers: <_>::default(),
                    pieces: Vec::new(),
                })),
                (_, Some(version)) if let Some(entry) = known.remove(&version.fingerprint) => {
                    records.push(Record::Value(Entry { version, ..entry }))
                }
                (_, Some(version)) if lost.contains(&version.position) => {
                    written.lacking.push(version)
                }
                (_, Some(version)) => wanted.push(version),
                (slot, None) => records.extend(slot.emptied()),
            }
        }
        self.progress.begin("copying", wanted.iter().map(|version| version.size).sum());
        let Runner { source, store, options, progress, .. } = self;
        let mut copies =
            pin!(Copier::new(source, store, number, options.parallel, progress).copy(wanted));
        let mut fresh = Vec::new();
        let mut ticks = interval(PAGE_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let batch = tokio::select! {
                batch = copies.next() => batch,
                _ = ticks.tick() => {
                    written.pages.extend(store.add_pages(number, &std::mem::take(&mut fresh)).await?);
                    continue;
                }
            };
            let Some(batch) = batch else { break };
            if batch.is_err() {
                held.confirm().await?;
            }
            for copied in batch? {
                match copied {
                    Copied::Value(entry) => {
                        written.copied += entry.version.size;
                        fresh.push(Record::Value(entry));
                    }
                    Copied::Unreadable(version) => written.lacking.push(version),
                }
            }
        }
        // An earlier value of such a key must not pass for the one that is lacking.
        let lacking = written.lacking.iter().filter_map(|version| Slot::of(version).emptied());
        records.extend(fresh.into_iter().chain(lacking));
        written.pages.extend(store.add_pages(number, &records).await?);
        Ok(written)
    }

    /// Writes the credentials and their secrets, unless they are as in the `last` head.
    async fn write_access(
        &mut self,
        number: u64,
        last: Option<&Arc<Manifest>>,
        issued: &Access,
    ) -> Result<(Piece, Option<Piece>)> {
        let mut access = access::reread(&self.source, false, issued).await?;
        let passphrase = self.options.passphrase.as_ref();
        if passphrase.is_none()
            && (!access.keys.is_empty() || !access.token_keys.is_empty())
            && !std::mem::replace(&mut self.has_warned_of_secrets, true)
        {
            warn!("BACKUP_PASSPHRASE is not set, so the secrets of keys and tokens are left out");
        }
        if let Some(last) = last
            && last.access.digest == Digest::of(&json(&access))
            && (passphrase.is_none() || self.sealed.is_some() && last.secrets == self.sealed)
        {
            return Ok((last.access.clone(), last.secrets.clone()));
        }
        if let Some(passphrase) = passphrase {
            access = access::reread(&self.source, true, issued).await?;
            self.sealed =
                Some(self.store.add(DATA, number, access::seal(&access, passphrase)).await?);
        }
        let public = self.store.add(DATA, number, json(&access.without_secrets())).await?;
        Ok((public, self.sealed.clone()))
    }
}
