//! Finding the keys that have changed: from the log, and from a listing where the log has a gap.
//!
//! A listing begins by noting the source's position, and the log is followed from there while the
//! listing runs. So a listing may take longer than the source keeps its history. When it ends, each
//! key has been either listed or named by a line, and the copy is complete as far as the log is followed.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use shardwright_client::{Client, Error, LogLine, LogOp, LogQuery, Position, Refusal};
use tokio::time::sleep;
use tracing::{info, warn};

use crate::Mirror;
use crate::copier::SMALL_BYTES;
use crate::destination::Destination;
use crate::listing::{self, Page};
use crate::schedule::Key;
use crate::state::{Bucket, Cursor, Progress, now_ms};

const PAGE_LINES: usize = 1000;
/// The log is polled and not followed as a stream, because a page that is short proves that it has
/// every write acknowledged before it was asked for. That is what makes the lag exact.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// With this many keys pending, the rest wait in the source's log.
const MAX_PENDING_KEYS: usize = 200_000;
/// A listing adds keys only while fewer than this are queued, so that new writes are not far behind.
const MAX_LISTED_KEYS: usize = 1000;
/// `cluster recover` makes positions skip to a higher multiple of this.
const RECOVERY_SKIP: Position = 1_000_000_000_000;

/// The source's log does not continue the one that the mirror has followed.
#[derive(Debug, thiserror::Error)]
#[error(
    "the source does not have the write that was copied from position {0}, so it is not the \
     cluster that this copy was made from. To copy it all the same, use a new state directory"
)]
struct OtherHistory(Position);

pub struct Feed<'a> {
    mirror: &'a Mirror,
    source: Client,
    destination: Destination,
    /// What will hold once every key that has been scheduled is done.
    progress: Progress,
    /// True until the end of the log is first reached. The previous run may have copied these lines
    /// already.
    is_replaying: bool,
    /// If the previous run crashed, the time after which its last writes can no longer take effect.
    crash_settles_at: Option<Instant>,
    /// A bucket has been noted or changed, and that is not on disk yet.
    has_unsaved_buckets: bool,
    /// Whether the source has shown, in this run, that it hides no bucket from the mirror's key.
    has_checked_key: bool,
}

impl<'a> Feed<'a> {
    pub fn new(mirror: &'a Mirror) -> Result<Feed<'a>> {
        let options = &mirror.options;
        let mut progress = mirror.schedule.lock().done().clone();
        let mut buckets = mirror.state.buckets.lock();
        if options.delete_extra && buckets.values().any(|bucket| bucket.keeps_extra) {
            buckets.values_mut().for_each(|bucket| bucket.keeps_extra = false);
            progress.listing = Some(Cursor::default());
            // The two changes must reach the disk together, or a crash would cancel the listing.
            mirror.schedule.lock().add(Vec::new(), progress.clone(), None);
        }
        Ok(Feed {
            mirror,
            source: Client::new(&options.source.endpoints, &options.source.config)?,
            destination: Destination::new(&options.destination)?,
            progress,
            is_replaying: true,
            crash_settles_at: mirror.state.late_writes_until(),
            has_unsaved_buckets: false,
            has_checked_key: false,
        })
    }

    /// Returns when an operator has to act, or with `once` when the copy has caught up.
    pub async fn run(mut self) -> Result<()> {
        loop {
            match self.step().await {
                Ok(true) if self.mirror.options.once => break,
                Ok(_) => {}
                Err(error) if self.mirror.options.once || is_permanent(&error) => {
                    return Err(error);
                }
                Err(error) => {
                    self.mirror.warn(&error);
                    sleep(RETRY_DELAY).await;
                }
            }
        }
        while self.mirror.schedule.lock().pending() > 0 {
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Schedules a page of the log and a page of the listing, as far as there is room. Returns whether
    /// both have reached their ends.
    async fn step(&mut self) -> Result<bool> {
        if !self.has_checked_key {
            // A key for only some buckets is shown the log without the others' lines, and no error.
            let status = self.source.status().await;
            status.context("asking for the source's status, which needs a key for all buckets")?;
            self.has_checked_key = true;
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

    /// Schedules the next page of the log, and returns whether that was its last.
    async fn follow(&mut self) -> Result<bool> {
        let Some(followed) = self.progress.followed else {
            self.check_buckets_exist().await?;
            info!("starting from a listing");
            return self.begin_listing(0).await.map(|()| false);
        };
        let asked_at_ms = now_ms();
        // The last line is read again, if it is still there, to see that this is the same history.
        let mut from = followed.max(1);
        let mut lines = loop {
            let query = LogQuery { from, limit: Some(PAGE_LINES), appends_only: false };
            match self.source.read_log(query).await {
                Err(Error::Refused(Refusal { oldest: Some(oldest), .. })) if oldest > from => {
                    if oldest > followed + 1 {
                        info!(
                            "the log has no lines from {from} until {oldest}, so a listing follows"
                        );
                        return self.begin_listing(oldest - 1).await.map(|()| false);
                    }
                    from = oldest;
                }
                lines => break lines.context("reading the source's log")?,
            }
        };
        let is_at_end = lines.len() < PAGE_LINES;
        let is_new_recovery =
            |line: &&LogLine| line.op == LogOp::Recover && line.position > followed;
        if let Some(recovery) = lines.iter().rfind(is_new_recovery) {
            // List again even if no lost line was read. Workers copy a key's latest value, so they
            // may have copied lost writes.
            return self.begin_listing(recovery.position).await.map(|()| false);
        }
        if from == followed {
            let known = self.progress.last_line.as_ref();
            if !lines.first().is_some_and(|first| known.is_none_or(|known| known == first)) {
                return Err(OtherHistory(followed).into());
            }
            self.progress.last_line = Some(lines.remove(0));
        }

        let keys = self.keys_in(&lines).await?;
        if let Some(last) = lines.pop() {
            (self.progress.followed, self.progress.last_line) = (Some(last.position), Some(last));
        }
        if self.progress.listing.is_none() {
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

    async fn keys_in(&mut self, lines: &[LogLine]) -> Result<Vec<(Key, bool)>> {
        let mut keys = Vec::new();
        for line in lines {
            let is_copied = |bucket: &&String| self.mirror.options.copy_of(bucket).is_some();
            let Some(bucket) = line.bucket.as_ref().filter(is_copied) else { continue };
            self.adopt(bucket).await?;
            if let Some(key) = line.key.clone() {
                let was_copied = self.is_replaying && self.crash_settles_at.is_some();
                let may_match = was_copied || line.size > Some(SMALL_BYTES);
                keys.push((Key { bucket: bucket.clone(), key }, may_match));
            }
        }
        self.save_buckets().await?;
        Ok(keys)
    }

    /// Starts a listing, which stands in for the log's lines up to the source's position, or up to
    /// `least` if that is higher.
    async fn begin_listing(&mut self, least: Position) -> Result<()> {
        // A server that lags gives an earlier position, which only means more lines to read.
        let status = self.source.status().await.context("asking for the source's position")?;
        let position = status.position.max(least);
        let has_skipped =
            |followed| followed / RECOVERY_SKIP != position.saturating_add(1) / RECOVERY_SKIP;
        if self.progress.followed.is_some_and(has_skipped) && !self.mirror.options.delete_extra {
            warn!(
                "the source has been through `cluster recover`. The copy may hold objects that the \
                 source has lost, so the listing will delete nothing"
            );
            self.mirror.state.buckets.lock().values_mut().for_each(|it| it.keeps_extra = true);
            self.has_unsaved_buckets = true;
        }
        self.progress.followed = Some(position);
        self.progress.last_line = None;
        self.progress.listing = Some(Cursor::default());
        Ok(())
    }

    /// Schedules the next page of the listing.
    async fn list(&mut self, cursor: &Cursor) -> Result<()> {
        if cursor.bucket.is_empty() {
            for bucket in self.source.buckets().await.context("listing the source's buckets")? {
                self.adopt(&bucket).await?;
            }
            self.save_buckets().await?;
        }
        // Buckets that the source no longer has are still among these, so their copies are emptied.
        let (current, next) = {
            let buckets = self.mirror.state.buckets.lock();
            let next = buckets.range(format!("{}\0", cursor.bucket)..).next();
            (buckets.get(&cursor.bucket).copied(), next.map(|(name, _)| name.clone()))
        };
        let mut keys = Vec::new();
        let mut end = None;
        if let Some(Bucket { keeps_extra }) = current {
            let Cursor { bucket, after } = cursor;
            let name = self.mirror.options.copy_of(bucket).expect("only those are adopted");
            let source =
                Page::read(&self.source, bucket, after).await.context("listing the source")?;
            let copy = self.destination.ask(|| Page::read(&self.destination.client, name, after));
            let comparison =
                listing::compare(&source, &copy.await.context("listing the copy")?, keeps_extra);
            let named = |(key, may_match)| (Key { bucket: bucket.clone(), key }, may_match);
            keys.extend(comparison.keys.into_iter().map(named));
            end = comparison.end;
        }
        self.progress.listing = match end {
            Some(after) => Some(Cursor { bucket: cursor.bucket.clone(), after }),
            None => next.map(|bucket| Cursor { bucket, after: String::new() }),
        };
        self.schedule(keys, None);
        Ok(())
    }

    /// Before the first write to a bucket's copy, creates that if need be and notes whether it is empty.
    async fn adopt(&mut self, bucket: &str) -> Result<()> {
        let Mirror { options, state, .. } = self.mirror;
        let destination = &self.destination;
        let is_new = !state.buckets.lock().contains_key(bucket);
        let Some(name) = options.copy_of(bucket).filter(|_| is_new) else { return Ok(()) };
        let prepare = || async move {
            if !destination.client.has_bucket(name).await? {
                destination.client.create_bucket(name).await?;
            }
            Page::read(&destination.client, name, "").await
        };
        let found = destination.ask(prepare).await;
        let found =
            found.with_context(|| format!("preparing the bucket {name} in the destination"))?;
        let keeps_extra = !found.is_empty() && !options.delete_extra;
        if keeps_extra {
            warn!(
                "{name} is not empty in the destination; without --delete-extra, listings will delete nothing from it"
            );
        }
        state.buckets.lock().insert(bucket.into(), Bucket { keeps_extra });
        self.has_unsaved_buckets = true;
        Ok(())
    }

    /// Saves any new buckets, which must happen before their keys are copied. Otherwise the run
    /// after a crash would find the mirror's own objects there, and take them for somebody else's.
    async fn save_buckets(&mut self) -> Result<()> {
        if self.has_unsaved_buckets {
            self.mirror.save(false).await?;
            self.has_unsaved_buckets = false;
        }
        Ok(())
    }

    /// Fails if a named bucket does not exist. Otherwise a mistyped name would give a complete copy
    /// of nothing.
    async fn check_buckets_exist(&self) -> Result<()> {
        let existing = self.source.buckets().await.context("listing the source's buckets")?;
        match self.mirror.options.buckets.keys().find(|bucket| !existing.contains(bucket)) {
            Some(bucket) => {
                Err(anyhow!(Error::Invalid(format!("the source has no bucket {bucket}"))))
            }
            None => Ok(()),
        }
    }

    fn schedule(&self, keys: Vec<(Key, bool)>, again_at: Option<Instant>) {
        self.mirror.schedule.lock().add(keys, self.progress.clone(), again_at);
        self.mirror.scheduled.notify_one();
    }
}

/// Whether trying again cannot help: a request is wrong or not allowed, or the source is another one.
fn is_permanent(error: &anyhow::Error) -> bool {
    let is_denied =
        |error: &Error| matches!(error, Error::Invalid(_)) || error.status() == Some(403);
    error.is::<OtherHistory>() || error.downcast_ref().is_some_and(is_denied)
}
