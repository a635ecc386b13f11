//! Getting a state that is current: poll the voters or ask the leader for a read index, and
//! wait until it is applied.
//!
//! A [`ReadQueue`] decides which reads share a request. This file sends the requests.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_core::state::read::State;
use shardwright_core::voting::poll::Demand;
use shardwright_core::voting::reads::{self, ReadQueue};
use shardwright_env::Lane;
use shardwright_runtime::rpc::message::{Reply, Request};
use tokio::sync::{Notify, oneshot};

use super::event::Event;
use super::shared::Shared;

/// After a refusal, wait this long before asking again, so as not to flood a server that has just
/// lost its leadership.
const REFUSAL_WAIT: Duration = Duration::from_millis(20);
/// The leader is asked too, if a poll takes this much longer than two round trips.
const POLL_GRACE: Duration = Duration::from_millis(3);

pub(super) struct Reads {
    shared: Arc<Shared>,
    queue: Mutex<ReadQueue<oneshot::Sender<State>>>,
    demand: Mutex<Demand>,
    /// A read needs a request, or a request has ended.
    changed: Notify,
}

impl Reads {
    pub(super) fn new(shared: &Arc<Shared>) -> Arc<Reads> {
        Arc::new(Reads {
            shared: shared.clone(),
            queue: Mutex::new(ReadQueue::new(shared.context.settings.request_timeout() / 2)),
            demand: Mutex::default(),
            changed: Notify::new(),
        })
    }

    /// A state that includes every write acknowledged, by any server, before this call.
    pub(super) async fn current(&self) -> State {
        loop {
            let (sender, state) = oneshot::channel();
            if self.queue.lock().push(sender) {
                self.changed.notify_one();
            }
            if let Ok(state) = state.await {
                return state;
            }
        }
    }

    async fn read_index(&self) -> Option<u64> {
        let context = &self.shared.context;
        let follows = self.shared.leader().is_some_and(|leader| leader != context.identity.me);
        if !follows || !self.demand.lock().allows_poll(context.identity.shape, context.env.now()) {
            return self.ask_leader().await;
        }
        let (sender, mut polled) = oneshot::channel();
        self.shared.offer(Event::BeginPoll(sender));
        let patience = context.peers.round_trip_to_majority() * 2 + POLL_GRACE;
        match context.env.timeout(patience, &mut polled).await {
            Some(Ok(index)) => Some(index),
            Some(Err(_)) => self.ask_leader().await,
            None => tokio::select! {
                biased;
                Ok(index) = polled => Some(index),
                index = self.ask_leader() => index,
            },
        }
    }

    async fn ask_leader(&self) -> Option<u64> {
        let _waiting = self.shared.count_as_waiting();
        let (leader, deposed) = self.shared.await_leader().await;
        let reply = self.shared.context.peers.call(leader, Lane::Order, Request::ReadIndex);
        tokio::select! {
            biased;
            reply = reply => if let Reply::ReadIndex(commit) = reply {
                if self.shared.state().meta.applied < commit.index {
                    self.shared.learn_commit(commit);
                }
                return Some(commit.index);
            },
            () = deposed => return None,
        }
        self.shared.context.env.sleep(REFUSAL_WAIT).await;
        None
    }

    pub(super) async fn run(self: Arc<Self>) {
        let env = &self.shared.context.env;
        loop {
            let next = self.queue.lock().next(env.now(), |read| !read.is_closed());
            match next {
                Some(request) => env.spawn_urgent(Box::pin(self.clone().request(request))),
                None => self.changed.notified().await,
            }
        }
    }

    async fn request(self: Arc<Self>, request: reads::Request) {
        let env = &self.shared.context.env;
        let had_leader = self.shared.leader().is_some();
        match env.timeout(request.timeout, self.read_index()).await {
            Some(Some(index)) => {
                let reads = self.queue.lock().answered(request, env.now());
                self.changed.notify_one();
                return answer(&self.shared, index, reads).await;
            }
            None if had_leader => self.queue.lock().timed_out(request),
            None | Some(None) => self.queue.lock().found_no_leader(request),
        }
        self.changed.notify_one();
    }
}

/// Gives the reads a state once this server has applied up to their read index.
async fn answer(shared: &Shared, index: u64, reads: Vec<oneshot::Sender<State>>) {
    let applied = shared.state.wait(|state| (state.meta.applied >= index).then(|| state.clone()));
    // On a server that is far behind, these tasks must not pile up. Dropping the reads makes those
    // that are still wanted ask again.
    let limit = shared.context.settings.request_timeout();
    if let Some(state) = shared.context.env.timeout(limit, applied).await {
        reads.into_iter().for_each(|read| drop(read.send(state.clone())));
    }
}
