//! This server's cached copy of the keyring, with a lease that bounds how stale it may be.
//!
//! Replication delivers a revocation within moments, but a partitioned server cannot tell that it
//! has missed one. So the copy is confirmed every 2 s with a linearizable read, and counts as
//! recent for 4 s after that read began. Requests use the copy and pay no round trip. All callers
//! that need a fresh copy share one read at a time, so unauthenticated clients cannot flood the
//! leader.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::RwLock;
use shardwright_api::{HeldKeyring, Keyring};
use shardwright_consensus::order::Order;
use shardwright_env::{Env, Moment};
use shardwright_runtime::watch::Watch;
use tokio::sync::Notify;

/// How long the copy counts as recent after a confirming read began.
const LEASE: Duration = Duration::from_secs(4);
const RENEWAL: Duration = Duration::from_secs(2);
/// Renewal stops after this long without a client. The next request then waits for one read.
const IDLE: Duration = Duration::from_secs(120);
/// The least time between two reads.
const PAUSE: Duration = Duration::from_millis(50);

pub(crate) struct KeyringCache {
    env: Env,
    /// The copy, and until when it is recent.
    held: RwLock<(Arc<Keyring>, Moment)>,
    is_used: AtomicBool,
    wanted: Notify,
    reads_begun: AtomicU64,
    reads_ended: Watch<u64>,
}

impl KeyringCache {
    pub(crate) fn new(env: Env) -> Arc<KeyringCache> {
        Arc::new(KeyringCache {
            env,
            held: RwLock::default(),
            is_used: AtomicBool::new(false),
            wanted: Notify::new(),
            reads_begun: AtomicU64::new(0),
            reads_ended: Watch::new(0),
        })
    }

    pub(crate) fn start(self: &Arc<Self>, order: &Order) {
        self.adopt(&order.set_view().catalog.keyring);
        self.env.spawn(self.clone().follow(order.clone()));
    }

    /// No copy counts as recent before this.
    pub(crate) fn start_renewing(self: &Arc<Self>, order: &Order) {
        self.env.spawn(self.clone().renew(order.clone()));
    }

    pub(crate) fn held(&self) -> HeldKeyring {
        // Load before storing, so that the flag's cache line is not written on every request.
        if !self.is_used.load(Ordering::Relaxed) {
            self.is_used.store(true, Ordering::Relaxed);
        }
        let (keyring, until) = self.held.read().clone();
        HeldKeyring { keyring, is_recent: self.env.now() < until }
    }

    /// A copy with every change that was acknowledged before this call.
    pub(crate) async fn current(&self) -> Arc<Keyring> {
        let too_early = self.reads_begun.load(Ordering::SeqCst);
        self.wanted.notify_one();
        self.reads_ended.wait(|&ended| (ended > too_early).then_some(())).await;
        self.held.read().0.clone()
    }

    pub(crate) fn adopt(&self, keyring: &Arc<Keyring>) {
        let mut held = self.held.write();
        if keyring.revision > held.0.revision {
            held.0 = keyring.clone();
        }
    }

    async fn follow(self: Arc<Self>, order: Order) {
        loop {
            let known = self.held.read().0.revision;
            order.wait(|set_view| set_view.catalog.keyring.revision > known).await;
            self.adopt(&order.set_view().catalog.keyring);
        }
    }

    async fn renew(self: Arc<Self>, order: Order) {
        let env = &self.env;
        let mut idle_at = Moment::ZERO;
        loop {
            self.wanted.notified().await;
            loop {
                let read = self.reads_begun.fetch_add(1, Ordering::SeqCst);
                let began = env.now();
                self.adopt(&order.current().await.catalog.keyring);
                self.held.write().1 = began + LEASE;
                self.reads_ended.set(read + 1);
                tracing::debug!("confirmed the keyring");
                if self.is_used.swap(false, Ordering::Relaxed) {
                    idle_at = began + IDLE;
                }
                env.sleep(PAUSE).await;
                if began >= idle_at {
                    break;
                }
                let rest = RENEWAL.saturating_sub(env.since(began));
                env.timeout(rest, self.wanted.notified()).await;
            }
        }
    }
}
