//! One queue's way from the log to its receiver. It shares nothing with another's that could hold that up.

use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use shardwright_client::{
    Client, Listed, LogLine, LogScope, Notification, NotificationRule, ObjectEvent, Position, Trust,
};
use shardwright_follower::{Bookmark, Follower, LogPage, Pages, Warnings};
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;
use tokio::task::JoinSet;
use tokio::time::sleep;
use tracing::{error, info, warn};

use crate::backlog::Backlog;
use crate::event::Event;
use crate::metrics::{Metrics, Report};
use crate::webhook::{Answer, Poster, Webhook};

const RETRY_DELAYS: (Duration, Duration) = (Duration::from_millis(20), Duration::from_secs(2));
const TURN_SUFFIX: &str = ".turn";

/// What to post, and how.
pub struct Options {
    /// The queues.
    pub targets: Vec<Target>,
    /// The bucket of the state.
    pub bucket: String,
    /// Its key.
    pub key: String,
    /// The most events in one request.
    pub batch: usize,
    /// The most requests at once to each receiver.
    pub connections: usize,
    /// At a gap in the log, a queue announces every object that its rules select, and goes on.
    pub from_listing: bool,
    /// The CAs of the receivers.
    pub trust: Trust,
}

impl Options {
    pub(crate) fn turn_key(&self) -> String {
        format!("{}{TURN_SUFFIX}", self.key)
    }

    /// Announcing the command's own writes would never end.
    fn is_own(&self, bucket: &str, key: &str) -> bool {
        bucket == self.bucket && matches!(key.strip_prefix(&self.key), Some("" | TURN_SUFFIX))
    }
}

/// A queue and its receiver, from `NAME=URL`.
#[derive(Clone)]
pub struct Target {
    pub(crate) queue: String,
    webhook: Webhook,
}

impl FromStr for Target {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Target> {
        let (name, url) =
            text.split_once('=').context("it must be like jobs=https://worker.example/events")?;
        let queue = name.strip_prefix(NotificationRule::ARN_PREFIX).unwrap_or(name);
        ensure!(
            NotificationRule::is_queue(queue),
            "a queue's name has up to 80 letters, digits, dots, hyphens and underscores"
        );
        Ok(Target { queue: queue.into(), webhook: url.parse()? })
    }
}

/// What all queues share.
pub struct Context {
    pub options: Options,
    pub client: Client,
    pub region: String,
    pub metrics: Metrics,
}

pub struct Queue {
    context: Arc<Context>,
    target: Target,
    backlog: Backlog,
    progress: Mutex<Progress>,
    is_stopped: AtomicBool,
    warnings: Warnings,
}

#[derive(Clone)]
enum Progress {
    Resting(Option<Bookmark>),
    Following(Arc<Follower>),
}

impl Queue {
    pub fn new(context: Arc<Context>, target: Target, saved: Option<Bookmark>) -> Queue {
        Queue {
            backlog: Backlog::new(context.options.connections),
            progress: Mutex::new(Progress::Resting(saved)),
            is_stopped: false.into(),
            warnings: Warnings::default(),
            context,
            target,
        }
    }

    pub fn name(&self) -> &str {
        &self.target.queue
    }

    /// Every event up to there has been accepted.
    pub fn bookmark(&self) -> Option<Bookmark> {
        let progress = self.progress.lock().clone();
        match progress {
            Progress::Resting(bookmark) => bookmark,
            Progress::Following(follower) => {
                // An event is in the backlog before the follower has passed it, so that is asked first.
                let read = follower.bookmark();
                Some(self.backlog.oldest().filter(|it| it.position < read.position).unwrap_or(read))
            }
        }
    }

    /// There is none until it knows where it begins.
    pub fn report(&self) -> Option<Report<'_>> {
        Some(Report {
            queue: self.name(),
            lag: self.bookmark()?.age(),
            waiting: self.backlog.count(),
            is_stopped: self.is_stopped.load(Relaxed),
        })
    }

    /// It ends if it stops at a gap, and fails if it may not read the log.
    pub async fn run(self: Arc<Queue>) -> Result<()> {
        let lanes = 0..self.context.options.connections;
        let mut lanes = JoinSet::from_iter(lanes.map(|lane| self.clone().post(lane)));
        tokio::select! {
            outcome = self.follow() => outcome,
            Some(Err(panic)) = lanes.join_next() => panic!("{panic}"),
        }
    }

    async fn follow(&self) -> Result<()> {
        let Context { options, client, metrics, .. } = &*self.context;
        let (name, gaps) = (self.name(), metrics.gaps.with_label_values(&[self.name()]));
        let mut from = match self.bookmark() {
            Some(saved) => saved,
            None => self.warnings.persist(|| self.oldest()).await?,
        };
        loop {
            info!(
                "posting the events of {name} to {}, from position {}",
                self.target.webhook,
                from.position + 1
            );
            let follower = Arc::new(Follower::resume(client, LogScope::default(), from));
            *self.progress.lock() = Progress::Following(follower.clone());
            let gap = follower
                .run_paced(|line| self.hear(line, &follower), || self.backlog.room())
                .await?;
            gaps.inc();
            if !options.from_listing {
                self.is_stopped.store(true, Relaxed);
                error!(
                    "{name} has stopped, since {gap}. With --from-listing it announces every object that its \
                     rules select, and goes on. With another --state it goes on from the oldest line"
                );
            }
            self.backlog.emptied().await;
            *self.progress.lock() = Progress::Resting(Some(follower.bookmark()));
            if !options.from_listing {
                return Ok(());
            }
            warn!(
                "announcing every object that the rules for {name} select; deletes in the gap are missed"
            );
            from = self.warnings.persist(|| self.list()).await?;
            self.backlog.emptied().await;
        }
    }

    /// The bookmark before the oldest line that is kept. Rules may be older than the first run.
    async fn oldest(&self) -> Result<Bookmark> {
        let (client, scope) = (&self.context.client, LogScope::STORED);
        let end = Follower::begin(client, scope.clone()).await?.bookmark();
        let mut from = 1;
        let first = loop {
            match LogPage::read(client, from, &scope).await.context("reading the log")? {
                LogPage::Trimmed { oldest } => from = oldest,
                LogPage::Lines { lines, .. } => break lines.into_iter().find_map(|it| it.time),
            }
        };
        if from > 1 {
            warn!(
                "{} is new, and the log was trimmed before position {from}: any events until then are missed",
                self.name()
            );
        }
        let first = first.and_then(|it| OffsetDateTime::parse(&it, &Rfc3339).ok());
        let complete_as_of_ms =
            first.map_or(end.complete_as_of_ms, |it| 1000 * it.unix_timestamp() as u64);
        Ok(Bookmark { position: from - 1, complete_as_of_ms, ..end })
    }

    fn hear(&self, line: &LogLine, follower: &Follower) {
        if let LogLine {
            notification: Some(notification),
            bucket: Some(bucket),
            key: Some(key),
            ..
        } = line
            && notification.queue == self.target.queue
        {
            let event = Event {
                notification,
                position: line.position,
                time: line.time.as_deref().unwrap_or_default(),
                author: line.author.as_deref(),
                bucket,
                key,
                size: line.size,
                etag: line.etag.as_deref(),
            };
            self.add(&event, Some(follower.bookmark_before(line)));
        }
    }

    fn add(&self, event: &Event, before: Option<Bookmark>) {
        let Context { options, region, .. } = &*self.context;
        if !options.is_own(event.bucket, event.key) {
            self.backlog.add((event.bucket, event.key), before, event.record(region));
        }
    }

    /// Announces what the buckets hold, and returns the bookmark from which the log has all later changes.
    async fn list(&self) -> Result<Bookmark> {
        let client = &self.context.client;
        let end = Follower::begin(client, LogScope::default()).await?.bookmark();
        for bucket in client.buckets().await.context("listing the buckets")? {
            let rules = client.notification_rules(&bucket).await;
            let rules = rules.with_context(|| format!("reading the rules of {bucket}"))?;
            for rule in rules.iter().filter(|it| it.queue == self.target.queue) {
                let mut pages = Pages::of(client, &bucket, rule.ends().0);
                while let Some(objects) = pages.next().await? {
                    objects.iter().for_each(|it| self.add_listed(&bucket, rule, it, end.position));
                    self.backlog.room().await;
                }
            }
        }
        Ok(end)
    }

    fn add_listed(
        &self,
        bucket: &str,
        rule: &NotificationRule,
        object: &Listed,
        position: Position,
    ) {
        let Listed { key, size, etag, last_modified: time } = object;
        let kind = if etag.contains('-') { ObjectEvent::Completion } else { ObjectEvent::Put };
        if rule.selects(kind, key) {
            let notification = &Notification {
                queue: rule.queue.clone(),
                rule: rule.id.clone(),
                event: kind.name().into(),
                version_id: None,
            };
            let (size, etag) = (Some(*size), Some(&**etag));
            self.add(
                &Event { notification, position, time, author: None, bucket, key, size, etag },
                None,
            );
        }
    }

    /// After a failure it posts one event, and then twice as many each time. So a receiver that cannot take a
    /// whole batch still gets all, and an event that it always refuses is named, and holds up only its own key.
    async fn post(self: Arc<Queue>, lane: usize) {
        let Context { options, metrics, .. } = &*self.context;
        let Target { queue, webhook } = &self.target;
        let [events, failures] =
            [&metrics.events, &metrics.failures].map(|it| it.with_label_values(&[queue]));
        let mut poster = Poster::new(webhook.clone(), options.trust.clone());
        let (mut most, mut delay) = (options.batch, RETRY_DELAYS.0);
        loop {
            let records = self.backlog.first(lane, most).await;
            match poster.post(body(&records)).await {
                Ok(()) => {
                    self.backlog.remove(lane, records.len());
                    events.inc_by(records.len() as u64);
                    (most, delay) = (options.batch.min(2 * most), RETRY_DELAYS.0);
                }
                Err(error) => {
                    failures.inc();
                    let first = subject(&records[0]);
                    let is_refusal = error.downcast_ref().is_some_and(Answer::is_refusal);
                    self.warnings.retrying(
                        &error.context(format!("posting {first} to {queue}, at {webhook}")),
                    );
                    if records.len() == 1 {
                        self.backlog.defer(lane);
                    }
                    tokio::select! {
                        () = sleep(delay) => {}
                        () = self.backlog.until_untried(lane), if is_refusal => {}
                    }
                    (most, delay) = (1, RETRY_DELAYS.1.min(2 * delay));
                }
            }
        }
    }
}

fn body(records: &[Bytes]) -> Bytes {
    let records = Vec::from_iter(records.iter().map(|it| &it[..])).join(&b',');
    [b"{\"Records\":[", &records[..], b"]}"].concat().into()
}

/// A record's bucket and key, for the operator.
fn subject(record: &[u8]) -> String {
    let record: serde_json::Value = serde_json::from_slice(record).unwrap_or_default();
    let text = |pointer| record.pointer(pointer).and_then(|it| it.as_str()).unwrap_or_default();
    format!("{}/{}", text("/s3/bucket/name"), text("/s3/object/key"))
}
