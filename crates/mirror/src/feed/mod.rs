//! Finding the keys that have changed: from the log, and from a listing where the log has a gap.
//!
//! A listing begins by noting the source's position, and the log is followed from there while the
//! listing runs. So a listing may take longer than the source keeps its history. When it ends, each
//! key has been either listed or named by a line, and the copy is complete as far as the log is followed.

mod buckets;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use shardwright_client::{LogLine, LogOp, LogScope, Position};
use shardwright_follower::LogPage;
use tokio::time::sleep;
use tracing::info;

use crate::copier::Copier;
use crate::history::lacks_write;
use crate::listing::{self, Page, Pair};
use crate::schedule::{Approach, Key, MAX_FAILING_KEYS};
use crate::state::{Bucket, Cursor, Progress, now_ms};
use crate::stores::Stores;
use crate::{Mirror, RETRY_DELAY};

/// The log is polled and not followed as a stream, because a page that is short proves that it has
/// every write acknowledged before it was asked for. That is what makes the lag exact.
pub const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How often a bucket that the destination has refused is asked for again.
const REFUSED_BUCKET_DELAY: Duration = Duration::from_secs(10);
/// With this many keys pending, the rest wait in the source's log.
const MAX_PENDING_KEYS: usize = 2 * MAX_FAILING_KEYS;
/// A listing adds keys only while fewer than this are queued, so that new writes are not far behind.
const MAX_LISTED_KEYS: usize = 1000;

/// A page of a bucket's listing: the keys to look at, and where it goes on.
type Step = (Vec<(Key, Approach)>, Option<Cursor>);

pub struct Feed<'a> {
    mirror: &'a Mirror,
    stores: &'a Stores,
    copier: Copier,
    /// What will hold once every key that has been scheduled is done.
    progress: Progress,
    /// True until the end of the log is first reached. The previous run may have copied these lines
    /// already.
    is_replaying: bool,
    /// If the previous run crashed, the time after which its last writes can no longer take effect.
    crash_settles_at: Option<Instant>,
    /// If it crashed, it may have been writing the key of any line up to this position.
    crash_reach: Option<Position>,
    /// A bucket has been noted or changed, and that is not on disk yet.
    has_unsaved_buckets: bool,
    /// The buckets whose copies are ready for this run's writes.
    prepared: BTreeSet<String>,
    /// The buckets whose copies the destination has refused, and when it was last asked for them.
    refused: (BTreeSet<String>, Instant),
    /// Where the buckets were created that have had to wait for an earlier one's copy to go.
    held_names: BTreeMap<String, Position>,
}

impl<'a> Feed<'a> {
    pub fn new(mirror: &'a Mirror, stores: &'a Stores) -> Result<Feed<'a>> {
        let mut progress = mirror.schedule.lock().done().clone();
        let mut known = mirror.state.known.lock();
        let has_crashed = mirror.state.late_writes_until().is_some();
        let mark = mirror.shared.guard.last_mark()?;
        let crash_reach = mark.filter(|_| has_crashed).map(|mark| mark.position);
        known.has_more_unanswered |= has_crashed && (progress.listing.is_some() || mark.is_none());
        let buckets = &mut known.buckets;
        if mirror.options.delete_extra && buckets.values().any(|bucket| bucket.keeps_extra) {
            buckets.values_mut().for_each(|bucket| bucket.keeps_extra = false);
            progress.listing = Some(Cursor::default());
            // The two changes must reach the disk together, or a crash would cancel the listing.
            mirror.schedule.lock().add(Vec::new(), progress.clone(), None);
        }
        Ok(Feed {
            mirror,
            stores,
            copier: mirror.copier(stores)?,
            progress,
            is_replaying: true,
            crash_settles_at: mirror.state.late_writes_until(),
            crash_reach,
            has_unsaved_buckets: false,
            prepared: BTreeSet::new(),
            refused: (BTreeSet::new(), Instant::now()),
            held_names: BTreeMap::new(),
        })
    }

    /// Returns when an operator has to act, or with `once` when every key is done or given up.
    pub async fn run(mut self) -> Result<()> {
        loop {
            match self.step().await {
                Ok(true) if self.mirror.options.once => break,
                Ok(_) => {}
                Err(error) => {
                    self.mirror.tolerate(error)?;
                    sleep(RETRY_DELAY).await;
                }
            }
        }
        self.mirror.await_keys().await;
        match self.refused.0.first() {
            Some(bucket) => Err(anyhow!("the bucket {bucket} has not been copied")),
            None => Ok(()),
        }
    }

    /// Schedules a page of the log and a page of the listing, as far as there is room. Returns whether
    /// both have reached their ends.
    async fn step(&mut self) -> Result<bool> {
        if !self.mirror.options.once {
            self.return_to_keys_left_out().await?;
        }
        if self.mirror.schedule.lock().pending() >= MAX_PENDING_KEYS {
            sleep(POLL_INTERVAL).await;
            return Ok(false);
        }
        let is_at_end = self.follow().await?;
        let has_room = self.mirror.schedule.lock().queued() < MAX_LISTED_KEYS;
        // A late write could add a key to the copy behind the listing, with no line left to name it.
        let is_settled = self.crash_settles_at.is_none_or(|at| at <= Instant::now());
        let cursor = self.progress.listing.clone();
        match &cursor {
            Some(cursor) if has_room && is_settled => self.list(cursor).await?,
            _ if is_at_end => sleep(POLL_INTERVAL).await,
            _ => {}
        }
        Ok(is_at_end && cursor.is_none())
    }

    /// Goes back to where keys began to be left out, once it is likely that they can be copied.
    async fn return_to_keys_left_out(&mut self) -> Result<()> {
        if self.refused.1.elapsed() >= REFUSED_BUCKET_DELAY {
            self.refused.1 = Instant::now();
            for bucket in self.refused.0.clone() {
                self.prepare(&bucket).await?;
            }
        }
        let mut schedule = self.mirror.schedule.lock();
        let has_room = schedule.failing() < MAX_FAILING_KEYS / 2;
        if schedule.is_held() && self.refused.0.is_empty() && has_room {
            self.progress = schedule.rewind();
        }
        Ok(())
    }

    /// Schedules the next page of the log, and returns whether that was its last.
    async fn follow(&mut self) -> Result<bool> {
        let Some(followed) = self.progress.followed else {
            self.check_buckets_exist().await?;
            info!("starting from a listing");
            return self.begin_listing().await.map(|()| false);
        };
        let asked_at_ms = now_ms();
        // The last line is read again, if it is still there, to see that this is the same history.
        let mut from = followed.max(1);
        let (mut lines, is_at_end) = loop {
            let page = LogPage::read(&self.copier.source, from, &LogScope::STORED).await;
            match page.context("reading the source's log")? {
                LogPage::Trimmed { oldest } if oldest > followed + 1 => {
                    info!("the log has no lines from {from} until {oldest}, so a listing follows");
                    return self.begin_listing().await.map(|()| false);
                }
                LogPage::Trimmed { oldest } => from = oldest,
                LogPage::Lines { lines, is_at_end } => break (lines, is_at_end),
            }
        };
        self.confirm().await?;
        if from == followed {
            let known = self.progress.last_line.as_ref();
            if !lines.first().is_some_and(|first| known.is_none_or(|known| known == first)) {
                return Err(lacks_write(followed).into());
            }
            self.progress.last_line = Some(lines.remove(0));
        }

        let keys = self.keys_in(&lines).await?;
        if let Some(last) = lines.pop() {
            (self.progress.followed, self.progress.last_line) = (Some(last.position), Some(last));
        }
        let mut known = self.mirror.state.known.lock();
        if known.furthest_line.as_ref().map(|line| line.position) < self.progress.followed {
            known.furthest_line.clone_from(&self.progress.last_line);
        }
        drop(known);
        // The first listing spares what has expired during it, so it lasts until those lines are read.
        if self.progress.listing.is_none() && (is_at_end || self.progress.complete.is_some()) {
            self.progress.complete = self.progress.followed;
            if is_at_end {
                self.progress.complete_as_of_ms = Some(asked_at_ms);
            }
        }
        let again_at = self.crash_settles_at.filter(|&at| self.is_replaying && Instant::now() < at);
        self.is_replaying &= !is_at_end;
        self.schedule(keys, again_at);
        Ok(is_at_end)
    }

    async fn keys_in(&mut self, lines: &[LogLine]) -> Result<Vec<(Key, Approach)>> {
        let mut keys = Vec::new();
        for line in lines {
            if let Some(bucket) = line.bucket.as_ref().filter(|_| line.op == LogOp::CreateBucket) {
                self.check_owner(bucket, Some(line.position)).await?;
            }
            if let Some(bucket) = &line.bucket
                && self.adopt(bucket).await?
                && let Some(key) = line.key.clone()
            {
                let key = Key { bucket: bucket.clone(), key };
                let is_expiry = line.cause.as_deref() == Some("expiry");
                let keeps_value = line.op == LogOp::ChangeVersion
                    || line.was_latest == Some(false)
                    || is_expiry && line.op == LogOp::DeleteVersion;
                let approach = match keeps_value {
                    true if self.mirror.spares(bucket) => Approach::Amend,
                    true => Approach::Refresh,
                    // What has expired may be a stale value, under a rule that had been removed.
                    false
                        if is_expiry
                            && self.mirror.spares(bucket)
                            && !self.mirror.options.delete_extra =>
                    {
                        Approach::Amend
                    }
                    false => Approach::Replace,
                };
                if Some(line.position) <= self.crash_reach {
                    self.mirror.state.known.lock().remember_unanswered(&key, approach);
                }
                keys.push((key, approach));
            }
        }
        self.save_buckets().await?;
        Ok(keys)
    }

    /// Starts a listing, which stands in for all of the log's lines so far.
    async fn begin_listing(&mut self) -> Result<()> {
        let end = self.copier.source.log_end().await.context("asking for the source's position")?;
        self.confirm().await?;
        self.mirror.state.known.lock().has_more_unanswered |=
            self.progress.followed < self.crash_reach;
        self.progress.followed = Some(end);
        self.progress.last_line = None;
        self.progress.listing = Some(Cursor::default());
        // A worker may have read its key before a line that is now skipped, and write it behind the
        // listing.
        let schedule = self.mirror.schedule.lock();
        let keys = schedule.running().map(|task| (task.key.clone(), task.approach)).collect();
        drop(schedule);
        self.schedule(keys, None);
        Ok(())
    }

    /// Schedules the next page of the listing.
    async fn list(&mut self, cursor: &Cursor) -> Result<()> {
        if cursor.bucket.is_empty() {
            for bucket in
                self.copier.source.buckets().await.context("listing the source's buckets")?
            {
                if self.prepared.contains(&bucket) {
                    self.check_owner(&bucket, None).await?;
                }
                self.adopt(&bucket).await?;
            }
            self.save_buckets().await?;
        }
        // Buckets that the source no longer has are still among these, so their copies are emptied.
        let (current, next) = {
            let buckets = &self.mirror.state.known.lock().buckets;
            let next = buckets.range(format!("{}\0", cursor.bucket)..).next();
            (buckets.get(&cursor.bucket).copied(), next.map(|(name, _)| name.clone()))
        };
        let mut keys = Vec::new();
        let mut rest = None;
        if let Some(known) = current
            && self.adopt(&cursor.bucket).await?
        {
            self.save_buckets().await?;
            let name = self.mirror.options.copy_of(&cursor.bucket).expect("only those are adopted");
            self.copier
                .destination
                .settle(name, None)
                .await
                .context("calling off unanswered writes")?;
            (keys, rest) = match &cursor.sweep {
                None => self.compare(cursor, name, known).await?,
                Some(page) => self.sweep(cursor, name, page).await?,
            };
        }
        self.confirm().await?;
        self.progress.listing = rest.or(next.map(|bucket| Cursor::new(bucket, String::new())));
        self.schedule(keys, None);
        Ok(())
    }

    async fn compare(&self, cursor: &Cursor, name: &str, known: Bucket) -> Result<Step> {
        let (Cursor { bucket, after, .. }, Copier { source, destination, .. }) =
            (cursor, &self.copier);
        let source = Page::read(source, bucket, after).await.context("listing the source")?;
        let copy = destination.ask(|| Page::read(&destination.client, name, after));
        let comparison = listing::compare(&source, &copy.await.context("listing the copy")?);
        let spares = self.mirror.spares(bucket);
        let task = |pair: Pair| {
            let approach = pair.approach(known.keeps_extra || !destination.is_cluster, spares)?;
            Some((Key { bucket: bucket.clone(), key: pair.key }, approach))
        };
        let rest = match comparison.end {
            Some(after) => Some(Cursor::new(bucket.clone(), after)),
            None if destination.is_cluster || known.keeps_extra => None,
            None => Some(Cursor { sweep: Some(None), ..cursor.clone() }),
        };
        Ok((comparison.keys.into_iter().filter_map(task).collect(), rest))
    }

    /// Another kind of store may list in an order of its own, so that no range of keys is sure to be
    /// whole. Only a walk from its first page to its last finds every key that the source lacks.
    async fn sweep(&self, cursor: &Cursor, name: &str, page: &Option<String>) -> Result<Step> {
        let Copier { source, destination, .. } = &self.copier;
        let walk = || listing::walk(&destination.client, name, page.clone());
        let listed = destination.ask(walk).await.context("listing the copy")?;
        let keys = listed.objects.into_iter().map(|it| it.key).collect();
        let extra =
            listing::absent(source, &cursor.bucket, keys).await.context("listing the source")?;
        let task = |key| (Key { bucket: cursor.bucket.clone(), key }, Approach::Replace);
        let rest = listed.next.map(|page| Cursor { sweep: Some(Some(page)), ..cursor.clone() });
        Ok((extra.into_iter().map(task).collect(), rest))
    }

    /// Comes between reading from the source, and making progress on the strength of that.
    async fn confirm(&self) -> Result<()> {
        self.mirror.shared.guard.confirm(&self.copier.source).await
    }

    fn schedule(&self, keys: Vec<(Key, Approach)>, again_at: Option<Instant>) {
        self.mirror.schedule.lock().add(keys, self.progress.clone(), again_at);
        self.mirror.scheduled.notify_one();
    }
}
