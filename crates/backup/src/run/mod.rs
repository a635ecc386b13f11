//! `backup run`: adding a head.
//!
//! 1. [Find](parent) the newest tip of a branch that the cluster's history includes. If there is none, the cluster
//!    has gone back or is another, and the head begins a new branch.
//! 2. Take a snapshot, and list the writes since that parent. If the log does not reach back that far,
//!    list all values instead: the head is then a *base*.
//! 3. [Copy](copy) the values that the backup does not have, and write their pages meanwhile. The pages
//!    of an interrupted run tell the next what it need not copy.
//! 4. Write the manifest, and once the store lists that, its spare and its receipt.

mod copy;
mod gaps;
mod known;
mod parent;
mod unfinished;
mod values;

use std::pin::pin;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use anyhow::{Result, ensure};
use bytes::Bytes;
use shardwright_api::{Access, Digest, Point, Position, Secret};
use shardwright_client::{Client, Error, LogLine};
use tracing::warn;

use self::gaps::{Again, Demand};
use self::parent::{Parent, Start};
use self::values::Written;
use crate::catalog::Catalog;
use crate::format::{DATA, FORMAT, FULLS, HEADS, HeadName, Manifest, Piece, RECEIPTS, SPARES};
use crate::progress::{Amount, Progress};
use crate::snapshot::{self, Wanted, holding};
use crate::sorter::Sorter;
use crate::store::{Store, json, sound};
use crate::{access, lines};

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
            let start = tokio::select! {
                found = self.find_start() => found?,
                error = &mut stop => return Err(error),
            };
            let last = start.parent.as_ref().filter(|it| it.is_own && !self.options.is_full);
            let whole =
                last.filter(|it| it.manifest.lacking.is_empty() && Some(it.name) == start.tip);
            if let Some(Parent { name, manifest, .. }) = whole
                && Some(manifest.point) == start.ancestry.point
                && self.has_own_secrets(manifest).await?
            {
                return Ok(Made { name: *name, manifest: manifest.clone(), is_new: false });
            }
            let since = last.map(|last| last.manifest.point.position);
            let mut made = self.add_head(&start, since, &mut stop).await;
            let again = |made: &Result<Made>| Again::after(made.as_ref().err()?);
            if again(&made) == Some(Again::AsBase) {
                made = self.add_head(&start, None, &mut stop).await;
            }
            self.progress.begin("", Amount::default());
            if again(&made) == Some(Again::Afresh) {
                warn!("{}; beginning again", Again::Afresh);
                continue;
            }
            let made = made?;
            if self.stands(&made).await? {
                return Ok(made);
            }
        }
    }

    /// Whether the run may end with a head that it has just written.
    async fn stands(&mut self, Made { name, manifest, .. }: &Made) -> Result<bool> {
        self.catalog.refresh().await?;
        // A run that others have overtaken may have been pruned before it ended.
        if self.catalog.floor().is_some_and(|it| it != *name && it.number >= name.number) {
            return Ok(false);
        }
        ensure!(
            self.catalog.names.contains_key(name),
            "the store has taken head {}, but does not list it",
            name.number
        );
        let is_sound = self.confirm(*name, manifest).await?;
        if std::mem::replace(&mut self.options.is_full, !is_sound) && is_sound {
            self.store.put(&format!("{FULLS}{name}"), Bytes::new()).await?;
            self.catalog.refresh().await?;
            return Ok(self.catalog.tips().contains(name));
        }
        Ok(is_sound)
    }

    /// Writes a head's receipt, unless a prune may have deleted what the head builds on without seeing it.
    async fn confirm(&self, name: HeadName, head: &Manifest) -> Result<bool> {
        let floor = self.catalog.floor().filter(|&floor| floor != name);
        if floor.zip(head.parent).is_some_and(|(floor, parent)| floor.number > parent.number) {
            return Ok(false);
        }
        let bytes = json(head);
        if Digest::of(&bytes) == name.digest {
            self.store.put(&format!("{SPARES}{name}"), bytes).await?;
        }
        self.store.put(&format!("{RECEIPTS}{name}"), Bytes::new()).await.map(|()| true)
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
        Start { tip, parent, .. }: &Start,
        since: Option<Position>,
        stop: impl Future<Output = anyhow::Error>,
    ) -> Result<Made> {
        let parent = parent.as_ref();
        let own = parent.filter(|parent| parent.is_own).map(|parent| &parent.manifest);
        let lacking = own.filter(|_| since.is_some()).map_or(&[][..], |it| &it.lacking);
        let after = since.filter(|_| lacking.is_empty()).unwrap_or_default();
        let series = parent.map(|it| it.manifest.series).filter(|&it| it != 0);
        let series = series.unwrap_or_else(|| rand::random_range(1..u32::MAX));
        let wanted = Wanted { is_head: true, parent: own.map(|it| it.point), after, series };
        let number = self.catalog.newest().map_or(1, |newest| newest.number + 1);
        let last_branch = self.catalog.heads().map(|name| name.branch).max();
        let branch = tip.map_or(last_branch.unwrap_or(0) + 1, |tip| tip.branch);
        let mut stop = pin!(stop);
        let earlier = tokio::select! {
            buckets = self.source.dated_buckets() => buckets?.into_iter().collect(),
            error = &mut stop => return Err(error),
        };
        holding(&self.source.clone(), wanted, stop, async |held| {
            let snapshot = &held.snapshot;
            let mut unfinished = self.unfinished(snapshot, own.map(|it| &**it)).await?;
            if tip.is_none() && number > 1 {
                ensure!(
                    snapshot.point.position > Position(0),
                    "the cluster is empty, and the backup is not: did you mean `backup restore`?"
                );
                warn!(
                    "the cluster continues no head of this backup, so branch {branch} begins. \
                     If it has lost writes, the earlier branches still have them"
                );
            }
            let last = own.filter(|_| since.is_some());
            ensure!(!last.is_some_and(|it| gaps::has_other_slots(it, snapshot)), Again::AsBase);
            let issued = gaps::credentials(&self.source, snapshot, &earlier).await?;
            let origins = held.origins().await?;
            let listing = self.list(held, since).await?;
            if let Some(unfinished) = &mut unfinished {
                self.note_filled(unfinished, (snapshot, &origins), &listing).await?;
            }
            let mut demands = Sorter::default();
            let note = async |line| match since.and_then(|_| Demand::of(snapshot, line)) {
                Some((slot, demand)) => demands.push(slot, &demand).await,
                None => Ok(()),
            };
            let history = self.write_history(number, own.map(|it| it.point), snapshot.point, note);
            let (points, (lines, is_untrimmed)) = history.await?;
            if let Some(since) = since {
                let is_whole = gaps::accounts_for((&listing, since), demands.read().await?).await?;
                ensure!(is_whole && is_untrimmed, Again::AsBase);
            }
            let listing = self.tagged(held, lacking).await?.with(&listing);
            let basis = parent.map(|it| it.name).or(self.catalog.newest());
            let reused = basis.filter(|_| since.is_none() && !self.options.is_full);
            let known = self.known(number, reused).await?;
            let mut written = self.write_values(held, number, listing, known).await?;
            self.salvage(number, (basis, own.is_some()), &mut written).await?;
            let Written { pages, copied, lacking } = written;
            let lacking = lacking.into_iter().map(|(version, _)| version).collect();
            let (access, secrets) = self.write_access(number, last, &issued).await?;
            held.confirm().await?;
            ensure!(self.options.is_full || !self.catalog.has_new_full().await?, Again::Afresh);
            let manifest = Manifest {
                format: FORMAT,
                nonce: rand::random(),
                cluster: held.cluster,
                point: snapshot.point,
                parent: parent.map(|parent| parent.name),
                is_after_restore: parent.is_some() && own.is_none(),
                is_base: since.is_none(),
                series,
                last_full: parent.and_then(|it| self.catalog.full_under(it.name, &it.manifest)),
                pages,
                points,
                lines,
                trimmed_before: snapshot.trimmed_before,
                buckets: snapshot.buckets.clone(),
                identities: origins.into_iter().map(|(name, it)| (name, it.identity)).collect(),
                skipped_before: Some(snapshot.skipped_before),
                has_spare: true,
                suspended: snapshot.suspended.clone(),
                access,
                secrets,
                made_ms: Some(UNIX_EPOCH.elapsed()?.as_millis() as u64),
                unfinished,
                copied,
                lacking,
            };
            let (bytes, Point { position, serial, .. }) = (json(&manifest), manifest.point);
            let name = HeadName { number, branch, position, serial, digest: Digest::of(&bytes) };
            self.store.put(&format!("{HEADS}{name}"), bytes).await?;
            Ok(Made { name, manifest: Arc::new(manifest), is_new: true })
        })
        .await
    }

    /// Writes the points and the lines' digests between two heads. By those a restore recognises a cluster
    /// that has gone back to somewhere between them.
    async fn write_history(
        &self,
        number: u64,
        from: Option<Point>,
        to: Point,
        note: impl AsyncFnMut(LogLine) -> Result<()>,
    ) -> Result<(Vec<Piece>, (Vec<Piece>, bool))> {
        let mut serials = from.map_or(0, |it| it.serial + 1)..to.serial;
        let (mut first, mut pieces) = (from, Vec::new());
        while let points @ [.., last] =
            &snapshot::first_points(&self.source, serials.clone(), POINTS_PER_OBJECT).await?[..]
        {
            pieces.push(self.store.add(DATA, number, json(points)).await?);
            (first, serials.start) = (first.or(Some(points[0])), last.serial + 1);
        }
        let first = first.unwrap_or(to).position + 1;
        Ok((
            pieces,
            lines::write(&self.source, (first, to.position), (&self.store, number), note).await?,
        ))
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
