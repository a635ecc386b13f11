//! Waking the reads that wait for a key to be put.
//!
//! A wake-up is only a hint to read again, and every answer comes from an ordinary linearizable
//! read. So nothing here can make an answer wrong, only late.
//!
//! The keys that this server's clients wait for are registered with one voter (`voter/watches.rs`).
//! A reader is woken once when that voter has confirmed its key, and then for every put to it. No
//! put is missed: one that the voter applied before the confirmation is committed, so the read that
//! follows sees it, and any later one is announced. After any doubt, such as a lost message, a new
//! relay or a snapshot, all keys are registered afresh, which wakes all readers once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use shardwright_api::{Error, Key, KeyWatch, Result};
use shardwright_consensus::order::Order;
use shardwright_consensus::unavailable;
use shardwright_core::model::ids::ServerId;
use shardwright_env::Lane;
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{
    KeyHash, MAX_WATCHED_KEYS, POLL_HOLD, Reply, Request, WatchAction, WatchRequest,
};
use shardwright_runtime::watch::Watch;
use tokio::sync::Notify;

use crate::keyring::KeyringCache;

/// The least time between two updates, so that under load each carries many keys.
const UPDATE_INTERVAL: Duration = Duration::from_millis(5);
/// Keys that nobody waits for any more go with the next update, or else after this long.
const REMOVAL_DELAY: Duration = Duration::from_secs(1);
/// The voter answers from its memory, so an answer that is this late has probably been lost.
const ANSWER_WAIT: Duration = Duration::from_secs(2);
/// The time between the end of one registration and the start of the next.
const RETRY_DELAY: Duration = Duration::from_millis(50);

pub(crate) struct Waiting {
    context: Arc<Context>,
    order: Order,
    keyring_cache: Arc<KeyringCache>,
    table: Mutex<Table>,
    key_added: Notify,
}

#[derive(Default)]
struct Table {
    keys: BTreeMap<KeyHash, Watched>,
    /// What the voter has not been told yet. It removes keys before it adds any.
    added: BTreeSet<KeyHash>,
    removed: BTreeSet<KeyHash>,
}

impl Table {
    /// The keys to add and to remove at the voter.
    fn take_changes(&mut self) -> (Vec<KeyHash>, Vec<KeyHash>) {
        let take = |keys: &mut BTreeSet<_>| Vec::from_iter(std::mem::take(keys));
        (take(&mut self.added), take(&mut self.removed))
    }
}

struct Watched {
    readers: usize,
    /// How many times the key's readers have been woken.
    wake_ups: Arc<Watch<u64>>,
}

/// One reader's interest in a key.
struct Waiter {
    waiting: Arc<Waiting>,
    key: KeyHash,
    wake_ups: Arc<Watch<u64>>,
    seen_wake_ups: u64,
}

impl Waiting {
    pub(crate) fn start(
        context: &Arc<Context>,
        order: &Order,
        keyring_cache: &Arc<KeyringCache>,
    ) -> Arc<Self> {
        let waiting = Arc::new(Waiting {
            context: context.clone(),
            order: order.clone(),
            keyring_cache: keyring_cache.clone(),
            table: Mutex::default(),
            key_added: Notify::new(),
        });
        context.env.spawn(waiting.clone().run());
        waiting
    }

    pub(crate) fn watch(self: &Arc<Self>, key: &Key) -> Result<Box<dyn KeyWatch>> {
        let key = KeyHash::of(key);
        let Table { keys, added, .. } = &mut *self.table.lock();
        if !keys.contains_key(&key) {
            if keys.len() >= MAX_WATCHED_KEYS {
                return Err(Error::Overloaded);
            }
            added.insert(key);
            self.key_added.notify_one();
        }
        let unwatched = || Watched { readers: 0, wake_ups: Arc::new(Watch::new(0)) };
        let watched = keys.entry(key).or_insert_with(unwatched);
        watched.readers += 1;
        let wake_ups = watched.wake_ups.clone();
        Ok(Box::new(Waiter { waiting: self.clone(), key, wake_ups, seen_wake_ups: 0 }))
    }

    /// Keeps a registration with a voter for as long as anybody waits.
    async fn run(self: Arc<Self>) {
        loop {
            while self.table.lock().keys.is_empty() {
                self.key_added.notified().await;
            }
            let (voter, replaced) = self.order.nearest_voter(self.context.identity.me);
            let id = self.context.env.random();
            let registration = Registration { waiting: &self, voter, id };
            tokio::select! {
                biased;
                () = replaced => {}
                _ = registration.keep() => self.context.env.sleep(RETRY_DELAY).await,
            }
            if !self.table.lock().keys.is_empty() {
                tracing::debug!("registering the keys of waiting reads again");
            }
        }
    }

    fn wake(&self, keys: &[KeyHash]) {
        let table = self.table.lock();
        for watched in keys.iter().filter_map(|key| table.keys.get(key)) {
            watched.wake_ups.update(|count| *count += 1);
        }
    }
}

/// This server's registration with a voter. A method returns `None` if a message may have been
/// lost, and all keys must then be registered again.
struct Registration<'a> {
    waiting: &'a Waiting,
    voter: ServerId,
    id: u64,
}

impl Registration<'_> {
    /// Returns when the registration is in doubt, or no longer needed.
    async fn keep(&self) -> Option<()> {
        let Waiting { order, table, .. } = self.waiting;
        let all = {
            let mut table = table.lock();
            table.take_changes();
            Vec::from_iter(table.keys.keys().copied())
        };
        // While it had no registration, this server may have missed a revocation as well as a put.
        order.current().await;
        self.update(0, all, Vec::new()).await?;
        tokio::select! {
            biased;
            ended = self.keep_polling() => ended,
            ended = self.keep_updating() => ended,
        }
    }

    async fn keep_polling(&self) -> Option<()> {
        for sequence in 0.. {
            let written = self.ask(sequence, WatchAction::Poll, POLL_HOLD + ANSWER_WAIT).await?;
            if written.is_empty() && self.waiting.table.lock().keys.is_empty() {
                break;
            }
            self.waiting.wake(&written);
        }
        Some(())
    }

    async fn keep_updating(&self) -> Option<()> {
        let Waiting { context, table, key_added, .. } = self.waiting;
        let mut sequence = 0;
        loop {
            context.env.timeout(REMOVAL_DELAY, key_added.notified()).await;
            let (add, remove) = table.lock().take_changes();
            if !add.is_empty() || !remove.is_empty() {
                sequence += 1;
                self.update(sequence, add, remove).await?;
                context.env.sleep(UPDATE_INTERVAL).await;
            }
        }
    }

    async fn update(&self, sequence: u64, add: Vec<KeyHash>, remove: Vec<KeyHash>) -> Option<()> {
        self.ask(sequence, WatchAction::Update { add: add.clone(), remove }, ANSWER_WAIT).await?;
        self.waiting.wake(&add);
        Some(())
    }

    /// Returns the keys that the voter says have been put. By then this server knows of every
    /// revocation and every closing of a bucket that was ordered before those puts.
    async fn ask(
        &self,
        sequence: u64,
        action: WatchAction,
        limit: Duration,
    ) -> Option<Vec<KeyHash>> {
        let Waiting { context, order, keyring_cache, .. } = self.waiting;
        let request = Request::Watch(WatchRequest { registration: self.id, sequence, action });
        let reply = context.peers.call(self.voter, Lane::Order, request);
        let Reply::Watch(reply) = context.env.timeout(limit, reply).await? else { return None };
        let mut catalog = order.set_view().catalog;
        if catalog.changed_at < reply.catalog_changed_at {
            catalog = order.current().await.catalog;
        }
        keyring_cache.adopt(&catalog.keyring);
        Some(reply.written)
    }
}

#[async_trait]
impl KeyWatch for Waiter {
    async fn changed(&mut self, limit: Duration) -> Result<()> {
        let (Waiting { context, order, .. }, seen) = (&*self.waiting, self.seen_wake_ups);
        let woken = self.wake_ups.wait(|&count| (count > seen).then_some(count));
        match context.isolation.timeout(&context.env, limit, woken).await {
            Some(count) => self.seen_wake_ups = count,
            None if context.isolation.is_cut_off() => {
                return Err(unavailable::timed_out(context, Some(order)));
            }
            None => {}
        }
        Ok(())
    }
}

impl Drop for Waiter {
    fn drop(&mut self) {
        let Table { keys, added, removed } = &mut *self.waiting.table.lock();
        let watched = keys.get_mut(&self.key).expect("a key is kept while it has readers");
        watched.readers -= 1;
        if watched.readers == 0 {
            keys.remove(&self.key);
            // If the voter was never told of the key, nothing need be sent. That keeps both sets
            // bounded.
            if !added.remove(&self.key) {
                removed.insert(self.key);
            }
        }
    }
}
