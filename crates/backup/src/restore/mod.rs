//! `backup restore`: bringing a cluster to a head.
//!
//! It opens an [`attempt`], takes a snapshot of the cluster, finds where its [`history`] parts from the
//! head's, and makes a [`plan`] from a [`survey`]. If the plan has conflicts, nothing is changed. Otherwise
//! it writes the [`values`], makes a [`check`] of the result, and only then opens the [`buckets`] and adds
//! the [`credentials`]. Whatever is
//! already as in the head needs nothing, so a restore that was interrupted is resumed by running it again.
//!
//! It has only a few of the keys in memory at a time: see [`parts`].

mod alike;
mod appends;
mod archive;
mod attempt;
mod buckets;
mod check;
mod conclusion;
mod credentials;
mod earlier;
mod history;
mod level;
mod locks;
mod mending;
mod notes;
mod parts;
mod plan;
mod publicity;
mod redundant;
mod scope;
mod skipping;
mod source;
mod survey;
mod traces;
mod values;
mod versions;

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use shardwright_api::{AttemptId, BackupChange, Fence, Secret};
use shardwright_client::Client;
use tokio::sync::Semaphore;

pub(crate) use self::attempt::restored_runs;
use self::buckets::Withheld;
use self::credentials::Credentials;
pub(crate) use self::earlier::head_of_part;
use self::history::History;
use self::notes::{Notes, Report, Subject};
use self::parts::Facts;
use self::plan::{Plan, Work};
use self::scope::Scope;
use self::survey::Cluster;
use self::values::{WRITING_BYTES, Writer};
use crate::access;
use crate::catalog::Catalog;
use crate::format::{HeadName, KEPT, Manifest, PARTS, Unfinished};
use crate::index::Index;
use crate::progress::{Amount, Progress};
use crate::snapshot::{self, Held, Wanted, holding};
use crate::spool::Spool;
use crate::store::{Store, json};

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
    /// A head's number or name. By default it is the last that the store lists, if there is only one
    /// branch, and no trace of a later head.
    pub head: Option<String>,
    /// If any buckets are named, nothing else is restored: no other bucket, no append and no credential.
    pub only: BTreeSet<String>,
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
    pub conflicts: Spool<String>,
    /// The values that it has written.
    pub written: Amount,
    /// How many lost versions it has given their bytes again. It does that in spite of conflicts.
    pub mended: usize,
    /// How many objects it has deleted.
    pub deleted: usize,
    /// How many appends have got new positions.
    pub renumbered: usize,
    /// Where the cluster still differs from the head, by its own writes.
    pub kept: Spool<String>,
    /// How many of those things the cluster lacks, and may never have had. The next head then begins a branch.
    pub left_out: usize,
    /// What the backup could not give. Unless that is allowed, the restore is unfinished.
    pub missing: Spool<String>,
    /// Where the cluster differs from the head in the end, although it should not. The restore is then unfinished.
    pub differences: Spool<String>,
    /// The ids of the head's keys and tokens that the cluster does not have.
    pub absent_credentials: Vec<String>,
    /// The ids of the cluster's keys and tokens that it has revoked because the head lacks them.
    pub revoked: Vec<String>,
    /// Whether some access waits to be confirmed.
    pub has_suspended: bool,
    /// The versions that have got the head's lock, although the cluster may have lifted it.
    pub relocked: Spool<String>,
    /// The head's redundant prefixes, which it has restored as ordinary ones.
    pub made_ordinary: Vec<String>,
}

struct Restore<'a> {
    writer: Arc<Writer>,
    options: &'a RestoreOptions,
    head: Arc<Manifest>,
    index: &'a Index,
    scope: &'a Scope,
    credentials: &'a Credentials,
    attempt: AttemptId,
}

/// Restores a head into the cluster, unless `stop` gives an error first.
pub async fn restore(
    client: &Client,
    store: &Store,
    options: &RestoreOptions,
    progress: &Progress,
    stop: impl Future<Output = anyhow::Error>,
) -> Result<(HeadName, Restored)> {
    let (mut stop, scope) = (pin!(stop), &Scope(options.only.clone()));
    let read = async {
        while snapshot::ancestry(client).await?.is_undecided {
            progress.begin("waiting for the recovery to decide its last writes", Amount::default());
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        progress.begin("reading the index", Amount::default());
        let restoring = snapshot::restoring(client).await?;
        let read = async |catalog: &mut Catalog| {
            let name = match (&options.head, scope.resumed(catalog, restoring).await?) {
                (None, Some(name)) => name,
                (None, None) => {
                    let name = catalog.choose(None)?;
                    catalog.ensure_none_follows(name).await.map(|()| name)?
                }
                (Some(head), _) => catalog.choose(Some(head))?,
            };
            let cannot = || format!("cannot restore head {}", name.number);
            let whole = catalog.manifest(name).await.with_context(cannot)?;
            let head = scope.of_head(whole.clone())?;
            let index = Index::read((store, catalog), name, |slot| scope.has(slot)).await;
            let index = index.with_context(cannot)?;
            if let Some(damage) = index.damage.clone().filter(|_| !options.allows_missing) {
                let hint =
                    "with --allow-missing, what the index lists after its damaged part is restored";
                return Err(damage).context(hint).with_context(cannot);
            }
            level::check(client, &head, &index).await?;
            let credentials = Credentials::read(store, catalog, (name, &head), options).await?;
            Ok((name, (whole, head), index, credentials))
        };
        Catalog::despite_prunes(store, read, |(.., index, credentials)| {
            index.damage.is_none() && credentials.damage.is_empty()
        })
        .await
    };
    let (mut catalog, (name, (whole, head), index, mut credentials)) = tokio::select! {
        read = read => read?,
        error = &mut stop => return Err(error),
    };
    let (head, made_ordinary) = redundant::made_ordinary(head);
    // Opening the attempt ends the restore that is running.
    scope.check_beside(snapshot::restoring(client).await?, head.point)?;
    let restored = attempt::within(client, async |attempt| {
        let writer = Writer {
            client: client.within_restore(Fence { attempt, seen: None, is_old: false }),
            attempt,
            store: store.clone(),
            parallel: options.parallel,
            turns: Semaphore::new(options.parallel),
            memory: Semaphore::new(WRITING_BYTES).into(),
            progress: progress.clone(),
        };
        let (writer, index) = (Arc::new(writer), &index);
        let work = async |held: &Held| {
            let mut traces = Facts::default();
            let history = History::find(
                (client, held),
                (store, &mut catalog),
                (name, &whole, scope),
                &mut traces,
            );
            let (history, traces) = (history.await?, traces.finish().await?);
            let mut report = Report::default();
            let revoked = match history.precedes_backups {
                true => {
                    let own = access::read(client, false).await?;
                    credentials.doubt_unlisted(&own, options.resolution, &mut report)?
                }
                false => Vec::new(),
            };
            let credentials = &credentials;
            let restore = Restore { writer, options, head, index, scope, credentials, attempt };
            let (cluster, parts) = restore.list((held, history), &traces).await?;
            let mut holders = credentials.holders(&access::read(client, false).await?);
            holders.heads.retain(|_| scope.is_all());
            let (plan, work) = restore.plan((&cluster, parts), &holders, &mut report).await?;
            ensure!(
                !work.strikes_store || store.client.identity().await? != Some(held.cluster),
                "nothing was changed, since this cluster holds the backup itself, which would be deleted"
            );
            held.confirm().await?;
            if !report.conflicts.is_empty() {
                let Report { conflicts, kept, .. } = report;
                return Ok(Restored { conflicts, kept, mended: work.mended, ..<_>::default() });
            }
            let hidden =
                |damage| format!("all that the index lists up to its damaged part: {damage}");
            report
                .missing
                .extend(index.damage.iter().map(hidden).chain(credentials.damage.clone()))?;
            if scope.0.len() > 1 && cluster.relation.is_stranger {
                let noted = store.add(PARTS, name.number, json(&scope.0)).await;
                noted
                    .context("cannot note these buckets in the backup, so restore one at a time")?;
            }
            // After a skip, a resumed restore may no longer know that these are only behind.
            let withheld = restore.withheld(&plan, &cluster);
            let known_missing = report.missing.len();
            let restored =
                restore.carry_out((&cluster, &withheld), (&plan, work), &mut report).await?;
            let restored = Restored { revoked, ..restored };
            // The backup may yet be mended, and earlier heads may have what a damaged index hides.
            let is_damaged = index.damage.is_some() || report.missing.len() > known_missing;
            report.left_out += usize::from(is_damaged && options.allows_missing);
            restore.tell_of_unfinished(&mut report)?;
            // Unless the cluster has been through the head, its next begins a branch, which keeps the last of this one.
            let is_partial = report.left_out > 0 || !scope.is_all() && cluster.relation.is_stranger;
            if is_partial && (cluster.relation.includes_head || !catalog.tips().contains(&name)) {
                let noted = store.put(&format!("{KEPT}{name}"), Bytes::new()).await;
                noted.context("cannot note in the backup that `prune` must keep this head")?;
            }
            let concluded =
                restore.conclude((held, cluster, traces), (plan, withheld), report, restored);
            Box::pin(concluded).await
        };
        holding(client, Wanted::BY_RESTORE, stop, work).await
    });
    let restored = Box::pin(restored).await?;
    if restored.conflicts.is_empty() {
        credentials.revoke(client, &options.own_key).await?;
    }
    Ok((name, Restored { made_ordinary, ..restored }))
}

impl Restore<'_> {
    /// Whether all of the head's index could be read.
    fn is_whole(&self) -> bool {
        self.index.damage.is_none()
    }

    /// A head that was made during the restore of some buckets has only half of those.
    fn tell_of_unfinished(&self, report: &mut Report) -> Result<()> {
        let Some(Unfinished { head, buckets, .. }) = &self.head.unfinished else { return Ok(()) };
        for bucket in buckets.iter().filter(|it| self.head.buckets.contains_key(*it)) {
            report.left_out += 1;
            report.kept.push(&format!(
                "the bucket {bucket} is as an unfinished restore had left it: head {} has the rest",
                head.number
            ))?;
        }
        Ok(())
    }

    /// Takes away the access that the head does not give, and then writes and deletes the values.
    async fn carry_out(
        &self,
        (cluster, withheld): (&Cluster, &Withheld),
        (plan, work): (&Plan, Work),
        report: &mut Report,
    ) -> Result<Restored> {
        let relation = &cluster.relation;
        let (Writer { client, progress, .. }, head) = (&*self.writer, self.head.point);
        // No version expires until the restore is finished, even if this run dies. So the head's rules can
        // do no harm before its locks and tags are set.
        let begun = self.change(BackupChange::Begin { head, skip_from: None }).await;
        begun.context("cannot begin the restore")?;
        if let Some(change) = self.credentials.reservation().filter(|_| !self.scope.is_all()) {
            self.change_from_level_14(change).await?;
        }
        self.credentials
            .withdraw(client, (self.attempt, &self.options.own_key), |bucket| {
                let is_only_own = cluster.snapshot.buckets.contains_key(bucket)
                    && !self.head.buckets.contains_key(bucket);
                relation.includes_head
                    || is_only_own
                    || plan.foreign.contains(bucket)
                    || !self.scope.has_bucket(bucket)
            })
            .await?;
        for bucket in plan.others.intersection(&work.buckets) {
            self.change_from_level_14(BackupChange::EndTemporaryKeys(bucket.clone())).await?;
        }
        self.configure_all(plan, withheld).await?;
        if let Some(from) = plan.skip_from {
            self.skip(from).await.context("cannot begin the restore: are the writers kept out?")?;
        }
        let Work { writes, renumbering, deletes, retags, moves, total, mended, .. } = work;
        self.writer.retag(&retags).await?;
        self.create_all(plan, withheld).await?;

        progress.begin("restoring", total);
        let (deleted, renumbered) = (deletes.len(), renumbering.count);
        self.writer.write_sorted(writes, report).await?;
        self.renumber(&cluster.snapshot, renumbering, report).await?;
        self.writer.make_moves(moves, report).await?;
        let written = progress.report().done;

        progress.begin("deleting", Amount { count: deleted as u64, bytes: 0 });
        self.writer.delete_all(deletes.iter()).await?;
        let mut kept = Notes::default();
        for bucket in &plan.old_buckets {
            match client.delete_bucket(bucket).await {
                Err(error) if error.has_code("BucketNotEmpty") => kept
                    .add(Subject::Bucket(bucket.clone()), "is only in the cluster, and not empty"),
                deleted => _ = deleted.with_context(|| format!("cannot delete {bucket}"))?,
            }
        }
        report.keep(kept).await?;
        if let Some(before) = plan.trim_before {
            client.trim(before.0).await.context("cannot trim the log")?;
        }
        Ok(Restored { written, mended, deleted, renumbered, ..Restored::default() })
    }

    async fn change(&self, change: BackupChange) -> Result<()> {
        let change = BackupChange::Within(self.attempt, Box::new(change));
        Ok(self.writer.client.change_for_backup(&change).await?)
    }

    /// Returns whether the cluster's level has this change.
    async fn change_from_level_14(&self, change: BackupChange) -> Result<bool> {
        let is_unknown = |it: &shardwright_client::Error| matches!(it.status(), Some(400 | 501));
        match self.change(change).await {
            Err(error) if error.downcast_ref().is_some_and(is_unknown) => Ok(false),
            changed => changed.map(|()| true),
        }
    }
}
