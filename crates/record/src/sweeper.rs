//! Deleting the pages of one playlist's record whose segments are gone. Recording never waits for this.

use std::time::Duration;

use anyhow::{Context as _, Result};
use shardwright_client::{Condition, Error};
use shardwright_follower::is_conflict;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};

use crate::entry::{Entry, Source};
use crate::files::find_all;
use crate::pages::{Page, PageName};
use crate::track::Context;

/// All of a record is looked at this often, for segments that have expired.
const INTERVAL: Duration = Duration::from_secs(3600);
const RETRY_DELAY: Duration = Duration::from_secs(2);

pub struct Sweeper<'a> {
    context: &'a Context,
    source: &'a Source,
    /// Pages up to this one have lost some segments and kept others, and are swept only each interval.
    partly_kept: Option<PageName>,
}

impl<'a> Sweeper<'a> {
    pub fn new(context: &'a Context, source: &'a Source) -> Sweeper<'a> {
        Sweeper { context, source, partly_kept: None }
    }

    /// Sweeps whenever `wanted` rings, and each interval. It rings `emptied` when no page is left.
    pub async fn run(mut self, wanted: &Notify, emptied: &Notify) -> ! {
        let mut due_at = Instant::now() + INTERVAL;
        loop {
            if timeout_at(due_at, wanted.notified()).await.is_err() {
                (due_at, self.partly_kept) = (Instant::now() + INTERVAL, None);
            }
            match self.sweep().await {
                Ok(true) => emptied.notify_one(),
                Ok(false) => {}
                Err(error) => {
                    if !is_conflict(&error) {
                        self.context.failures.inc();
                        self.context.warnings.retrying(&error);
                    }
                    sleep(RETRY_DELAY).await;
                    wanted.notify_one();
                }
            }
        }
    }

    /// Deletes the pages that have lost all their segments, until one still has its last. Returns whether all are gone.
    async fn sweep(&mut self) -> Result<bool> {
        let (Context { client, sweepers, .. }, source) = (self.context, self.source);
        let _place = sweepers.acquire().await?;
        let mut names = PageName::list(client, source).await?;
        let mut left = names.len();
        let playlist = client.head_with_expiry(&source.bucket, &source.key).await;
        if playlist.with_context(|| format!("looking for {source}"))?.is_some() {
            // The last page says what the playlist has already added.
            names.pop();
            names.retain(|&it| Some(it) > self.partly_kept);
        }
        for name in names {
            let Some(page) = Page::read(client, source, name).await? else { continue };
            let entries = Vec::from_iter(page.entries.iter().filter(|it| !it.whole().is_gap));
            let (others, last) = entries.split_at(entries.len().saturating_sub(1));
            if self.is_any_stored(last).await? {
                break;
            }
            if self.is_any_stored(others).await? {
                self.partly_kept = Some(name);
                continue;
            }
            let unchanged = Condition::Matches(page.version.map(|it| it.etag).unwrap_or_default());
            match client.delete_if(&source.bucket, &name.key(source), unchanged).await {
                Err(Error::Refused(refusal)) if refusal.status == 404 => {}
                deleted => _ = deleted.with_context(|| format!("deleting a page of {source}"))?,
            }
            left -= 1;
        }
        Ok(left == 0)
    }

    async fn is_any_stored(&self, entries: &[&Entry]) -> Result<bool> {
        let files = entries.iter().map(|it| it.whole().file.clone()).collect();
        let found = find_all(&self.context.client, &self.source.bucket, files).await?;
        Ok(entries.iter().any(|entry| {
            let wanted = entry.fingerprints.first().and_then(Option::as_ref);
            found
                .get(&entry.whole().file)
                .is_some_and(|it| wanted.is_none_or(|wanted| *wanted == it.fingerprint))
        }))
    }
}
