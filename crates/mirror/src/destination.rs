//! Requests to the store that is written to.
//!
//! A write that got no answer may still take effect, after a later one. With a Shardwright cluster,
//! each write is made under a [`Lease`], and if it gets no answer that is ended before its key is
//! touched again. Other stores have no such thing. So their writes get signatures that soon end, and the
//! caller is told to look again after that.
//!
//! Retries happen here and not in the client, because every unanswered attempt counts, even if a
//! later one succeeds.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream};
use md5::{Digest, Md5};
use parking_lot::Mutex;
use shardwright_client::{Client, Condition, Lease, Metadata, Result, Retries};
use tokio::time::sleep;
use tracing::warn;

use crate::Store;

/// How long a request is repeated, unless it is in a hurry. Giving up sooner would read the source
/// again and again during an outage of the destination.
pub const PATIENCE: Duration = Duration::from_secs(30);
/// How long a write without a lease may be on its way. The mirror waits longer for an unanswered one.
const WRITE_LIFETIME: Duration = Duration::from_secs(25);
const FIRST_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_secs(2);
const LEASES_ENDED_AT_ONCE: usize = 32;

/// The leases of all workers. Each serves one write at a time, so ending it harms no other.
#[derive(Default)]
pub struct Leases {
    are_offered: AtomicBool,
    /// Each write is on the condition that its key is absent, which leaves no room for a lease.
    only_adds: AtomicBool,
    /// By bucket, those whose writes have all been answered.
    idle: Mutex<HashMap<String, Vec<Lease>>>,
    /// Those that must be ended, each with the bucket and the key of its unanswered write.
    doubtful: Mutex<Vec<(String, String, Lease)>>,
    /// If none are offered: by bucket, whether the store takes a signature that is about to end.
    takes_short_lived: Mutex<HashMap<String, bool>>,
}

impl Leases {
    pub fn offer(&self, are_offered: bool) {
        self.are_offered.store(are_offered, Ordering::Relaxed);
    }

    pub fn only_add(&self) {
        self.only_adds.store(true, Ordering::Relaxed);
    }

    pub fn are_offered(&self) -> bool {
        self.are_offered.load(Ordering::Relaxed)
    }

    fn take(&self, bucket: &str) -> Option<Lease> {
        self.idle.lock().get_mut(bucket)?.pop()
    }

    fn put_back(&self, bucket: &str, lease: Lease) {
        self.idle.lock().entry(bucket.into()).or_default().push(lease);
    }
}

pub struct Destination {
    /// This client makes one attempt at each request, and turns to another server after a failure.
    pub client: Client,
    short_lived: Client,
    pub patience: Duration,
    pub is_cluster: bool,
    /// How long the client waits for a silent server, and how many of the servers may have failed.
    silences: (Duration, usize),
    leases: Arc<Leases>,
    has_unanswered_write: AtomicBool,
}

impl Destination {
    pub fn new(store: &Store, leases: &Arc<Leases>) -> Result<Destination> {
        let retries = Retries { give_up_after: Duration::ZERO, repeat_overwrites: true };
        let client = Client::with_retries(&store.endpoints, &store.config, retries)?;
        Ok(Destination {
            short_lived: client.short_lived(WRITE_LIFETIME),
            client,
            patience: PATIENCE,
            is_cluster: store.config.cluster.is_some(),
            silences: (store.config.timeout, store.endpoints.len() / 2),
            leases: leases.clone(),
            has_unanswered_write: AtomicBool::new(false),
        })
    }

    /// Makes a request that does not change what a key holds, and so does no harm if it comes late.
    pub async fn ask<T, F: Future<Output = Result<T>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        let (mut began, (silence, mut silent_servers)) = (Instant::now(), self.silences);
        let mut backoff = FIRST_BACKOFF;
        loop {
            let attempted = Instant::now();
            let outcome = attempt().await;
            // One silent server would use up all the patience, although the next may answer.
            if attempted.elapsed() >= silence && silent_servers > 0 {
                (began, silent_servers) = (Instant::now(), silent_servers - 1);
            }
            match outcome {
                Err(error) if error.is_transient() && began.elapsed() < self.patience => {}
                outcome => return outcome,
            }
            sleep(backoff).await;
            backoff = MAX_BACKOFF.min(backoff * 2);
        }
    }

    /// Puts one of the mirror's own objects. A locked bucket demands an MD5 even of nothing.
    pub async fn put_empty(&self, bucket: &str, key: &str) -> Result<()> {
        self.put_empty_with(bucket, key, &Metadata::default()).await
    }

    pub async fn put_empty_with(&self, bucket: &str, key: &str, metadata: &Metadata) -> Result<()> {
        let put = || {
            let nothing = ("".into(), Md5::digest("").into());
            self.client.put_with_metadata(bucket, key, nothing, metadata, Condition::Always)
        };
        self.ask(put).await.map(drop)
    }

    /// Comes before a run's first write to a bucket. It creates that if need be, and calls off the
    /// writes that earlier runs may have left on their way.
    pub async fn prepare(&self, bucket: &str) -> Result<()> {
        let client = &self.client;
        let create = || async move {
            if !client.has_bucket(bucket).await? {
                client.create_bucket(bucket).await?;
            }
            Ok(())
        };
        self.ask(create).await?;
        while self.leases.are_offered() {
            let earlier = self.ask(|| client.leases(bucket)).await?;
            if !earlier.is_empty() {
                self.end(earlier.into_iter().map(|lease| (bucket.to_owned(), lease))).await?;
                continue;
            }
            match self.ask(|| client.begin_lease(bucket)).await {
                Err(error) if matches!(error.status(), Some(405 | 501)) => {
                    warn!("a proxy lets no upload through, so late writes cannot be called off");
                    self.leases.offer(false);
                }
                lease => return lease.map(|lease| self.leases.put_back(bucket, lease)),
            }
        }
        Ok(())
    }

    /// Makes a request that changes what a key holds, with the client and the condition that `attempt` is given.
    pub async fn write<'a, T, F: Future<Output = Result<T>>>(
        &'a self,
        (bucket, key): (&str, &str),
        attempt: impl Fn(&'a Client, Condition) -> F,
    ) -> Result<T> {
        let attempt = &attempt;
        self.ask(|| async move {
            if self.leases.only_adds.load(Ordering::Relaxed) {
                return attempt(&self.client, Condition::Absent).await;
            }
            if self.leases.are_offered() {
                return self.write_under_lease((bucket, key), |it| attempt(&self.client, it)).await;
            }
            let mut is_short_lived = self.takes_short_lived(bucket).await?;
            loop {
                let client = if is_short_lived { &self.short_lived } else { &self.client };
                match attempt(client, Condition::Always).await {
                    // A proxy that collects the whole body first may make every such write late.
                    Err(error) if is_short_lived && error.status() == Some(403) => {
                        is_short_lived = false
                    }
                    Err(error) if error.may_have_happened() => {
                        self.has_unanswered_write.store(true, Ordering::Relaxed);
                        return Err(error);
                    }
                    outcome => return outcome,
                }
            }
        })
        .await
    }

    /// It asks with no body, since a store may hang up on one that it refuses.
    async fn takes_short_lived(&self, bucket: &str) -> Result<bool> {
        if let Some(&is_taken) = self.leases.takes_short_lived.lock().get(bucket) {
            return Ok(is_taken);
        }
        // This tells the store's time.
        self.client.has_bucket(bucket).await?;
        let is_taken = match self.short_lived.has_bucket(bucket).await {
            Err(error) if error.is_transient() => return Err(error),
            answer => answer.is_ok(),
        };
        self.leases.takes_short_lived.lock().insert(bucket.into(), is_taken);
        Ok(is_taken)
    }

    async fn write_under_lease<T, F: Future<Output = Result<T>>>(
        &self,
        (bucket, key): (&str, &str),
        attempt: impl Fn(Condition) -> F,
    ) -> Result<T> {
        self.settle(bucket, Some(key)).await?;
        loop {
            let (lease, is_new) = match self.leases.take(bucket) {
                Some(lease) => (lease, false),
                None => (self.client.begin_lease(bucket).await?, true),
            };
            let outcome = attempt(Condition::Leased(lease.clone())).await;
            match &outcome {
                // A lifecycle rule, or somebody who tidies up, has aborted its upload.
                Err(error) if error.status() == Some(412) && !is_new => continue,
                Err(error) if error.may_have_happened() => {
                    self.leases.doubtful.lock().push((bucket.into(), key.into(), lease));
                }
                _ => self.leases.put_back(bucket, lease),
            }
            return outcome;
        }
    }

    /// Calls off the unanswered writes under leases to a key, or to any key of a bucket.
    pub async fn settle(&self, bucket: &str, key: Option<&str>) -> Result<()> {
        loop {
            let is_meant =
                |it: &&(String, String, _)| it.0 == bucket && key.is_none_or(|key| it.1 == key);
            let Some(write) = self.leases.doubtful.lock().iter().find(is_meant).cloned() else {
                return Ok(());
            };
            self.ask(|| self.client.end_lease(bucket, &write.2)).await?;
            self.leases.doubtful.lock().retain(|other| *other != write);
        }
    }

    /// Ends the leases that no write is using. Any that are left are ended by the next run.
    pub async fn tidy_up(&self) {
        let idle = std::mem::take(&mut *self.leases.idle.lock());
        let named = |(bucket, leases): (String, Vec<Lease>)| {
            leases.into_iter().map(move |lease| (bucket.clone(), lease))
        };
        let _ = self.end(idle.into_iter().flat_map(named)).await;
    }

    async fn end(&self, leases: impl Iterator<Item = (String, Lease)>) -> Result<()> {
        let end = async |(bucket, lease): (String, Lease)| {
            self.ask(|| self.client.end_lease(&bucket, &lease)).await
        };
        stream::iter(leases).map(end).buffer_unordered(LEASES_ENDED_AT_ONCE).try_collect().await
    }

    /// Whether a write without a lease, since the last call, may yet take effect.
    pub fn take_unanswered_write(&mut self) -> bool {
        std::mem::take(self.has_unanswered_write.get_mut())
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use shardwright_client::{Config, Error};

    use super::*;

    #[tokio::test]
    async fn a_request_outlasts_as_many_silent_servers_as_may_fail() {
        let timeout = Duration::from_secs(1);
        let endpoints = (1..=5).map(|port| format!("127.0.0.1:{port}")).collect();
        let store = Store { endpoints, config: Config::new("id", "secret").with_timeout(timeout) };
        let mut destination = Destination::new(&store, &Arc::default()).unwrap();
        destination.patience = timeout;
        let attempts = Cell::new(0);
        let meet_silence = async || {
            attempts.set(attempts.get() + 1);
            sleep(timeout).await;
            Err::<(), _>(Error::NotSent("it is silent".into()))
        };
        assert!(destination.ask(meet_silence).await.is_err());
        assert_eq!(attempts.get(), 3);
    }
}
