//! The end of a restore: it surveys the cluster again, locks its versions, lets the head's readers in, and
//! finishes if the result is right.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use shardwright_api::{BackupChange, Key, Point, Position};
use shardwright_client::LogLine;

use super::buckets::Withheld;
use super::check::{self, Check};
use super::credentials::Limits;
use super::history::History;
use super::notes::{Report, Subject};
use super::parts::{Fact, Parts};
use super::plan::Plan;
use super::survey::Cluster;
use super::{Resolution, Restore, Restored, locks};
use crate::format::Slot;
use crate::lines;
use crate::snapshot::{Held, Wanted, holding};
use crate::sorter::{Cursor, Sorted, Sorter};

/// The buckets in which the second survey has found what is not the head's.
#[derive(Default)]
struct Others {
    anywhere: BTreeSet<String>,
    /// The withheld ones that must stay so, each with an object that opening it would show.
    unfit: BTreeMap<String, Slot>,
}

impl Restore<'_> {
    /// The plan was made of this snapshot, this cluster and these traces.
    pub(super) async fn conclude(
        &self,
        (planned, before, traces): (&Held<'_>, Cluster, Sorted<Slot, Fact>),
        (Plan { adopted, closed, foreign, mut doubtful, .. }, withheld): (Plan, Withheld),
        Report { kept, missing, buckets, facts, left_out, .. }: Report,
        restored: Restored,
    ) -> Result<Restored> {
        let (client, mut restored) =
            (&self.writer.client, Restored { kept, missing, left_out, ..restored });
        let facts = traces.with(&facts.finish().await?);
        let work = async |held: &Held| {
            // Positions would name other writes in a cluster that has gone back.
            planned.confirm().await?;
            let mut history = History::clone(&before.relation);
            history.conclude(client).await?;
            let (now, parts) = self.list((held, history), &facts).await?;
            let (check, others) =
                self.lock_and_check((planned, &now, parts), &withheld, &mut restored).await?;
            let differences = check.finish((&self.head, &now.snapshot), (&withheld, &buckets));
            self.tell(differences.await?, (planned, &now), &mut restored).await?;
            held.confirm().await.map(|()| (now, others))
        };
        let (now, others) =
            holding(client, Wanted::BY_RESTORE, std::future::pending(), work).await?;
        let is_finished = (restored.missing.is_empty() || self.options.allows_missing)
            && restored.differences.is_empty();

        if self.scope.is_all() {
            doubtful.extend(others.anywhere.intersection(&adopted).cloned());
            doubtful.extend(closed.intersection(&adopted).cloned());
            for bucket in self.writer.uploading(adopted.iter()).await? {
                let what = "has unfinished uploads, which may be another owner's";
                restored.kept.push(&format!("{} {what}", Subject::Bucket(bucket.clone())))?;
                doubtful.insert(bucket);
            }
            let limits =
                Limits { is_stale: planned.cluster != self.head.cluster, foreign, doubtful };
            (restored.absent_credentials, restored.has_suspended) =
                self.credentials.add(client, self.attempt, &limits).await?;
        }
        // A later restore would not doubt an adopted bucket's credentials, but a stranger suspends them all.
        if self.scope.is_all() || before.relation.is_stranger {
            // The next restore would put the head's values into a closed bucket, if that passed for the head's.
            self.adopt_all(adopted.difference(&closed), &now).await?;
        }
        let was_suspended = |bucket: &str| planned.snapshot.suspended.contains(bucket);
        self.open_all((&withheld, others.unfit), was_suspended, is_finished, &mut restored.kept)
            .await?;
        if is_finished {
            self.finish(before.relation.last_mark(left_out > 0))
                .await
                .context("cannot finish the restore")?;
        }
        Ok(restored)
    }

    async fn finish(&self, head: Point) -> Result<()> {
        if head != self.head.point {
            self.change(BackupChange::Begin { head, skip_from: None }).await?;
        }
        self.change(BackupChange::Finish(head)).await
    }

    async fn lock_and_check(
        &self,
        (planned, whole, mut parts): (&Held<'_>, &Cluster, Parts),
        withheld: &Withheld,
        restored: &mut Restored,
    ) -> Result<(Check, Others)> {
        let (mut check, mut others) = (Check::default(), Others::default());
        let planned_at = planned.snapshot.point.position;
        while let Some(part) = parts.next().await? {
            let mut now = self.survey(whole, part, Some(planned_at)).await?;
            let (locked, refused) = self.writer.lock_all(&now).await?;
            restored.relocked.extend(locks::lifted(&now).map(|slot| slot.to_string()))?;
            restored.kept.extend(locked)?;
            for (slot, why) in refused {
                restored.missing.push(&format!("{slot}: {why}"))?;
                now.earlier.missing.insert(slot);
            }
            check.compare_part(&now).await?;
            let buried =
                |key| format!("{key} was written meanwhile, and that is no longer current");
            restored.differences.extend(check::buried(&now, planned_at).map(buried))?;
            others
                .anywhere
                .extend(BTreeSet::from_iter(now.buckets_with_others()).into_iter().cloned());
            others.unfit.extend(self.unfit_to_open(withheld, (&planned.snapshot.buckets, &now)));
        }
        Ok((check, others))
    }

    /// Reports the differences. Those that others have made since the plan are kept, if the options say so.
    async fn tell(
        &self,
        mut differences: Cursor<Subject, (Subject, String)>,
        (planned, now): (&Held<'_>, &Cluster),
        restored: &mut Restored,
    ) -> Result<()> {
        let mut yielded = Sorter::default();
        let note = async |line: LogLine| {
            let yields = match self.options.resolution {
                Some(resolution) => resolution == Resolution::Keep && !self.options.deletes_extra,
                None => line.cause.as_deref() == Some("expiry"),
            };
            let is_others = now.relation.restorer(Position(line.position)).is_none();
            match line.bucket.zip(line.key).filter(|_| yields && is_others) {
                Some((bucket, key)) => {
                    yielded.push(Subject::Slot(Slot::Object(Key { bucket, key })), &()).await
                }
                None => Ok(()),
            }
        };
        if differences.peek().is_some() {
            let positions = (planned.snapshot.point.position + 1, now.snapshot.point.position);
            lines::read(&self.writer.client, positions, note).await?;
        }
        let mut yielded = yielded.read().await?;
        while let Some((whole, (subject, what))) = differences.next().await? {
            match yielded.has(&whole).await? {
                true => restored
                    .kept
                    .push(&format!("{subject} has changed in the cluster meanwhile"))?,
                false => restored.differences.push(&format!("{subject} {what}"))?,
            }
        }
        Ok(())
    }
}
