//! `backup restore`: bringing a cluster to a head.
//!
//! It opens an [`attempt`], takes a snapshot of the cluster, finds where its [`history`] parts from the
//! head's, and makes a [`plan`] from a [`survey`]. If the plan has conflicts, nothing is changed. Otherwise
//! it writes the [`values`], makes a [`check`] of the result, and only then opens the [`buckets`] and adds
//! the [`credentials`]. Whatever is
//! already as in the head needs nothing, so a restore that was interrupted is resumed by running it again.

mod appends;
mod archive;
mod attempt;
mod buckets;
mod check;
mod credentials;
mod history;
mod index;
mod locks;
mod mending;
mod notes;
mod plan;
mod publicity;
mod redundant;
mod survey;
mod values;
mod versions;

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use shardwright_api::{AttemptId, BackupChange, Fence, Key, Position, Secret};
use shardwright_client::{Client, LogLine};
use tokio::sync::Semaphore;

use self::buckets::Withheld;
use self::check::Told;
use self::credentials::{Credentials, Limits};
use self::history::Relation;
use self::index::Index;
use self::notes::{Notes, Subject};
use self::plan::Plan;
use self::survey::{Cluster, Survey};
use self::values::Writer;
use crate::catalog::Catalog;
use crate::format::{HeadName, Manifest, Slot};
use crate::progress::{Amount, Progress};
use crate::snapshot::{self, Held, Wanted, holding};
use crate::store::Store;
use crate::{access, lines};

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
    /// Where the cluster differs from the head in the end, although it should not. The restore is then unfinished.
    pub differences: Vec<String>,
    /// The ids of the head's keys and tokens that the cluster does not have.
    pub absent_credentials: Vec<String>,
    /// Whether some access waits to be confirmed.
    pub has_suspended: bool,
    /// The versions that have got the head's lock, although the cluster may have lifted it.
    pub relocked: Vec<Slot>,
    /// The head's redundant prefixes, which it has restored as ordinary ones.
    pub made_ordinary: Vec<String>,
}

struct Restore<'a> {
    writer: Arc<Writer>,
    options: &'a RestoreOptions,
    head: Arc<Manifest>,
    /// Whether all of the head's index could be read.
    is_whole: bool,
    credentials: &'a Credentials,
    attempt: AttemptId,
}

/// What is left of a plan once the values are written.
struct Remainder {
    kept: Notes,
    missing: Notes,
    withheld: Withheld,
    adopted: BTreeSet<String>,
    foreign: BTreeSet<String>,
    doubtful: BTreeSet<String>,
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
        let read = async |catalog: &mut Catalog| {
            let name = catalog.choose(options.head.as_deref())?;
            if options.head.is_none() {
                catalog.ensure_none_follows(name).await?;
            }
            let index = index::read(store, catalog, name, options.allows_missing).await;
            let index = index.with_context(|| format!("cannot restore head {}", name.number))?;
            let head = catalog.manifest(name).await?;
            let credentials = Credentials::read(store, catalog, &head, options).await?;
            Ok((name, head, index, credentials))
        };
        Catalog::despite_prunes(store, read, |(.., index, credentials)| {
            index.damage.is_none() && credentials.damage.is_empty()
        })
        .await
    };
    let (mut catalog, (name, head, index, credentials)) = tokio::select! {
        read = read => read?,
        error = &mut stop => return Err(error),
    };
    let (head, made_ordinary) = redundant::made_ordinary(head);
    let restored = attempt::within(client, async |attempt| {
        let writer = Writer {
            client: client.within_restore(Fence { attempt, seen: None, is_old: false }),
            attempt,
            store: store.clone(),
            turns: Semaphore::new(options.parallel),
            progress: progress.clone(),
        };
        let restore = Restore {
            writer: Arc::new(writer),
            options,
            head: head.clone(),
            is_whole: index.damage.is_none(),
            credentials: &credentials,
            attempt,
        };
        let work = async |held: &Held| {
            let relation = Relation::find((client, held), (store, &mut catalog), name).await?;
            let Survey { cluster, entries, archive, mended } =
                restore.writer.survey((held, relation), (&head, index.clone()), None).await?;
            let holders = credentials.holders(&access::read(client, false).await?);
            let plan = plan::plan(
                (&head, restore.is_whole),
                (entries, archive),
                (&cluster, &holders),
                options,
            );
            let doomed = plan.deletes.iter().map(|(key, _)| key);
            let changed = plan.archive.iter().filter(|(_, it)| !it.steps.is_empty());
            if doomed.chain(changed.map(|(key, _)| key)).any(|key| store.covers(key)) {
                ensure!(
                    store.client.identity().await? != Some(held.cluster),
                    "nothing was changed, since this cluster holds the backup itself, which would be deleted"
                );
            }
            held.confirm().await?;
            if !plan.conflicts.is_empty() {
                let (conflicts, kept) = (plan.conflicts, plan.kept.lines);
                return Ok(Restored { conflicts, kept, mended, ..<_>::default() });
            }
            let (mut restored, remainder) = restore.carry_out(&cluster, plan).await?;
            restored.missing.extend(index.damage.iter().chain(&credentials.damage).cloned());
            restore
                .conclude(held, (cluster, index), remainder, Restored { mended, ..restored })
                .await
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
    /// Takes away the access that the head does not give, and then writes and deletes the values.
    async fn carry_out(&self, cluster: &Cluster, mut plan: Plan) -> Result<(Restored, Remainder)> {
        let relation = &cluster.relation;
        let (Writer { client, progress, .. }, head) = (&*self.writer, self.head.point);
        let begin = async |skip_from| {
            let begun = self.change(BackupChange::Begin { head, skip_from }).await;
            begun.context("cannot begin the restore: are the writers kept out?")
        };
        // No version expires until the restore is finished, even if this run dies. So the head's rules can
        // do no harm before its locks and tags are set.
        begin(None).await?;
        self.credentials
            .withdraw(client, (self.attempt, &self.options.own_key), |bucket| {
                let is_only_own = cluster.snapshot.buckets.contains_key(bucket)
                    && !self.head.buckets.contains_key(bucket);
                relation.includes_head || is_only_own || plan.foreign.contains(bucket)
            })
            .await?;
        // After a skip, a resumed restore may no longer know that these are only behind.
        let withheld = self.withheld(&plan, cluster);
        self.configure_all(&plan, &withheld).await?;
        if plan.skip_from.is_some() {
            begin(plan.skip_from).await?;
        }
        self.writer.retag(&plan.archive, relation).await?;
        self.create_all(&plan, &withheld).await?;

        let lost = plan.presumed.iter().filter(|(at, _)| cluster.lost.contains(at));
        let entries = plan.writes.iter().map(|(entry, _)| entry).chain(lost.map(|(_, it)| it));
        let versions = plan.archive.values().flat_map(|stack| stack.additions());
        let sizes = entries.chain(&plan.appends).chain(versions).map(|it| it.version.size);
        progress.begin("restoring", sizes.sum());
        let mut damaged = self.writer.write_all(plan.writes).await?;
        damaged
            .extend(self.renumber(cluster, (&plan.appends, plan.presumed), &mut plan.kept).await?);
        damaged.extend(self.writer.add_versions(&mut plan.archive).await?);
        plan.kept.lines.extend(self.writer.remove_versions(&mut plan.archive, relation).await?);
        damaged.extend(self.writer.add_versions(&mut plan.archive).await?);
        let restored = Restored {
            written: progress.report().done,
            deleted: plan.deletes.len(),
            renumbered: plan.appends.len(),
            ..Restored::default()
        };
        let mut missing = Notes::default();
        damaged.into_iter().for_each(|(slot, why)| missing.explain(slot, &why));
        for slot in plan.lacking {
            missing.explain(slot, "the cluster could not read it when the head was made");
        }
        for (key, _) in plan.archive.into_iter().filter(|(_, stack)| stack.may_lack_latest) {
            missing.explain(Slot::Object(key), "its latest version may be in the damaged part");
        }

        progress.begin("deleting", plan.deletes.iter().map(|_| 0).sum());
        self.writer.delete_all(&plan.deletes).await?;
        for bucket in plan.old_buckets {
            match client.delete_bucket(&bucket).await {
                Err(error) if error.has_code("BucketNotEmpty") => {
                    plan.kept.add(Subject::Bucket(bucket), "is only in the cluster, and not empty")
                }
                deleted => _ = deleted.with_context(|| format!("cannot delete {bucket}"))?,
            }
        }
        if let Some(before) = plan.trim_before {
            client.trim(before.0).await.context("cannot trim the log")?;
        }
        let Plan { kept, adopted, foreign, doubtful, .. } = plan;
        Ok((restored, Remainder { kept, missing, withheld, adopted, foreign, doubtful }))
    }

    /// Surveys the cluster again, locks its versions, lets the head's readers in, and finishes the restore if
    /// the result is right.
    async fn conclude(
        &self,
        planned: &Held<'_>,
        (before, index): (Cluster, Index),
        Remainder { mut kept, mut missing, withheld, adopted, foreign, mut doubtful }: Remainder,
        mut restored: Restored,
    ) -> Result<Restored> {
        let (client, Cluster { mut relation, values, readings, .. }) =
            (&self.writer.client, before);
        let survey = async |held: &Held| {
            // Positions would name other writes in a cluster that has gone back.
            planned.confirm().await?;
            relation.conclude(client).await?;
            let earlier = Some((planned.snapshot.point.position, readings));
            self.writer.survey((held, relation), (&self.head, index), earlier).await
        };
        let work = async |held: &Held| {
            let now = survey(held).await?;
            let (locked, refused) = self.writer.lock_all(&now).await?;
            restored.relocked = locks::lifted(&now).collect();
            kept.lines.extend(locked);
            refused.into_iter().for_each(|(slot, why)| missing.explain(slot, &why));
            let told =
                Told { kept: &kept, missing: &missing, before: &values, withheld: &withheld };
            let differences = check::differences(&self.head, &now, &told);
            let yielded = match differences.is_empty() {
                true => BTreeSet::new(),
                false => self.yielded(planned, &now.cluster).await?,
            };
            for (subject, what) in differences {
                match yielded.contains(&subject.whole_key()) {
                    true => kept.add(subject, "has changed in the cluster meanwhile"),
                    false => restored.differences.push(format!("{subject} {what}")),
                }
            }
            for key in check::buried(&now, planned.snapshot.point.position) {
                restored
                    .differences
                    .push(format!("{key} was written meanwhile, and that is no longer current"));
            }
            held.confirm().await.map(|()| now)
        };
        let now = holding(client, Wanted::BY_RESTORE, std::future::pending(), work).await?;
        restored.missing.extend(missing.lines);
        let is_finished = (restored.missing.is_empty() || self.options.allows_missing)
            && restored.differences.is_empty();

        doubtful.extend(now.buckets_with_others().filter(|it| adopted.contains(*it)).cloned());
        for bucket in self.writer.uploading(adopted.iter()).await? {
            let what = "has unfinished uploads, which may be another owner's";
            kept.add(Subject::Bucket(bucket.clone()), what);
            doubtful.insert(bucket);
        }
        let limits = Limits { is_stale: planned.cluster != self.head.cluster, foreign, doubtful };
        (restored.absent_credentials, restored.has_suspended) =
            self.credentials.add(client, self.attempt, &limits).await?;
        self.adopt_all(&adopted, &now.cluster).await?;
        let unfit = self.unfit_to_open(&withheld, (&planned.snapshot.buckets, &now), &kept);
        let was_suspended = |bucket: &str| planned.snapshot.suspended.contains(bucket);
        self.open_all((&withheld, unfit), was_suspended, is_finished, &mut kept).await?;
        restored.kept = kept.lines;
        if is_finished {
            self.change(BackupChange::Finish(self.head.point))
                .await
                .context("cannot finish the restore")?;
        }
        Ok(restored)
    }

    /// The keys that others have changed since the plan was made, if the options leave them so.
    async fn yielded(&self, planned: &Held<'_>, now: &Cluster) -> Result<BTreeSet<Subject>> {
        let mut keys = BTreeSet::new();
        let note = |line: LogLine| {
            let yields = match self.options.resolution {
                Some(resolution) => resolution == Resolution::Keep && !self.options.deletes_extra,
                None => line.cause.as_deref() == Some("expiry"),
            };
            let is_others = now.relation.restorer(Position(line.position)).is_none();
            let key = line.bucket.zip(line.key).filter(|_| yields && is_others);
            keys.extend(key.map(|(bucket, key)| Subject::Slot(Slot::Object(Key { bucket, key }))));
        };
        let positions = (planned.snapshot.point.position + 1, now.snapshot.point.position);
        lines::read(&self.writer.client, positions, note).await?;
        Ok(keys)
    }

    async fn change(&self, change: BackupChange) -> Result<()> {
        let change = BackupChange::Within(self.attempt, Box::new(change));
        Ok(self.writer.client.change_for_backup(&change).await?)
    }
}
