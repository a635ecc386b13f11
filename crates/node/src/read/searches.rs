//! Running the searches among [choices](super::choices) of shares, until each has tried everything.
//!
//! A read makes a search's first steps itself. If those find nothing the read fails, and the search goes on in
//! the background, with at most half of one thread. Once it has found the right shares, reads succeed again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use quick_cache::UnitWeighter;
use shardwright_api::fair::Sharing;
use shardwright_core::model::ids::PackId;
use shardwright_core::model::rows::{Extent, Hash};
use shardwright_env::{Env, Lane};
use shardwright_runtime::budget::Budget;
use shardwright_runtime::context::Context;
use shardwright_runtime::threads::Threads;
use tokio::sync::Notify;

use super::Reader;
use super::cache::{Memo, memo};
use super::choices::{Gathered, Progress};

/// The memory for the shares that reads are choosing from. The background has those of one extent more.
const MEMORY_BYTES: u64 = 64 << 20;
/// Further searches wait until a read of their extents fails again.
const MAX_UNFINISHED: usize = 4096;
/// How long one search runs before the next has its turn.
const TURN: Duration = Duration::from_secs(10);
const MIN_REST: Duration = Duration::from_millis(20);
/// The pause between rounds, in which absent shares may return.
const PAUSE: Duration = Duration::from_secs(1);

/// The searches of one server. They have memory and a thread of their own, so that the readers of a
/// miscoded pack delay no others, and each is remembered, so that it is not made again.
pub(super) struct Searches {
    pub(super) memory: Budget,
    thread: Threads,
    /// By the digest of the shares.
    progress: Arc<Memo<u64, Progress>>,
    unfinished: Arc<Unfinished>,
}

#[derive(Default)]
struct Unfinished {
    by_address: Mutex<BTreeMap<(PackId, u32), Search>>,
    /// Signalled when one is added.
    has_grown: Notify,
}

/// An extent, and the candidates that have been rejected for it.
type Search = (Extent, Vec<Hash>);

/// Where a search stands after a step.
pub(super) enum Searched {
    Found(Bytes),
    Unfinished,
    Exhausted,
}

impl Searches {
    pub(super) fn new(env: &Env) -> Searches {
        Searches {
            memory: Budget::new(env.clone(), MEMORY_BYTES),
            thread: Threads::new(env, 1, Sharing::Turns),
            progress: Arc::new(memo(4 * MAX_UNFINISHED, 4 * MAX_UNFINISHED as u64, UnitWeighter)),
            unfinished: Arc::default(),
        }
    }

    /// Takes the next step, after a vote has failed. It counts even if nobody waits for it any more.
    pub(super) async fn step(&self, context: &Arc<Context>, shares: Arc<Gathered>) -> Searched {
        let (context, remembered) = (context.clone(), self.progress.clone());
        let unfinished = self.unfinished.clone();
        let step = move || {
            let (code, digest) = (&context.code, shares.digest());
            let progress = remembered.get(&digest).unwrap_or_else(|| shares.search(code));
            let progress = shares.go_on(code, progress);
            remembered.insert(digest, progress.clone());
            match progress {
                Progress::Found(rows) => {
                    shares.decode(code, &rows).map_or(Searched::Exhausted, Searched::Found)
                }
                Progress::Untried(untried) if untried.is_empty() => Searched::Exhausted,
                Progress::Untried(_) => {
                    let (extent, mut all) = (shares.extent, unfinished.by_address.lock());
                    if all.len() < MAX_UNFINISHED {
                        all.insert(extent.address(), (extent, shares.rejected.clone()));
                        unfinished.has_grown.notify_one();
                    }
                    Searched::Unfinished
                }
            }
        };
        self.thread.run(step).await
    }

    /// What a vote and a search's first step find. Nothing goes on in the background.
    pub(super) async fn glance(
        &self,
        context: &Arc<Context>,
        shares: Arc<Gathered>,
    ) -> Option<Bytes> {
        let context = context.clone();
        let glance = move || {
            let code = &context.code;
            shares.vote(code).or_else(|| match shares.go_on(code, shares.search(code)) {
                Progress::Found(rows) => shares.decode(code, &rows),
                Progress::Untried(_) => None,
            })
        };
        self.thread.run(glance).await
    }
}

impl Reader {
    /// The task that gives each unfinished search a turn, again and again.
    pub(crate) async fn finish_searches(&self, is_dead: impl Fn(PackId) -> bool) {
        let unfinished = &self.searches.unfinished;
        loop {
            while unfinished.by_address.lock().is_empty() {
                unfinished.has_grown.notified().await;
            }
            self.context.env.sleep(PAUSE).await;
            let round = unfinished.by_address.lock().clone();
            for (address, (extent, rejected)) in round {
                if is_dead(extent.pack) || self.take_turn(&extent, rejected).await {
                    unfinished.by_address.lock().remove(&address);
                }
            }
        }
    }

    /// Returns whether the search has ended. It has not while too few of the shares come.
    async fn take_turn(&self, extent: &Extent, rejected: Vec<Hash>) -> bool {
        let (env, shape) = (&self.context.env, self.context.identity.shape);
        let stripes = self.gather_all(extent, Lane::Background).await;
        let shares = Arc::new(Gathered::new(*extent, stripes, rejected, None));
        let turn_began = env.now();
        while shares.suffice(shape) && env.since(turn_began) < TURN {
            let began = env.now();
            match self.searches.step(&self.context, shares.clone()).await {
                Searched::Unfinished => env.sleep(env.since(began).max(MIN_REST)).await,
                Searched::Exhausted => return true,
                Searched::Found(_) => {
                    tracing::debug!("a search in the background has found the right shares");
                    // This has the wrong ones replaced.
                    self.search_shares(extent, Lane::Background).await;
                    return true;
                }
            }
        }
        false
    }
}
