//! Getting a state that is current: ask the leader for a read index, and wait until it is applied.
//!
//! A [`ReadQueue`] decides which reads share a request. This file sends the requests.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_core::state::read::State;
use shardwright_core::voting::reads::ReadQueue;
use shardwright_env::Lane;
use shardwright_runtime::rpc::message::{Reply, Request};
use tokio::sync::{Notify, oneshot};

use super::shared::Shared;

/// After a refusal, wait this long before asking again, so as not to flood a server that has just
/// lost its leadership.
const REFUSAL_WAIT: Duration = Duration::from_millis(20);

pub(super) struct Reads {
    shared: Arc<Shared>,
    queue: Mutex<ReadQueue<oneshot::Sender<State>>>,
    arrived: Notify,
}

impl Reads {
    pub(super) fn new(shared: &Arc<Shared>) -> Arc<Reads> {
        Arc::new(Reads {
            shared: shared.clone(),
            queue: Mutex::new(ReadQueue::new(shared.context.settings.request_timeout() / 2)),
            arrived: Notify::new(),
        })
    }

    /// A state that includes every write acknowledged, by any server, before this call.
    pub(super) async fn current(&self) -> State {
        loop {
            let (sender, state) = oneshot::channel();
            self.queue.lock().push(sender);
            self.arrived.notify_one();
            if let Ok(state) = state.await {
                return state;
            }
        }
    }

    async fn read_index(&self) -> Option<u64> {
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
            let request = self.queue.lock().begin_request(|read| !read.is_closed());
            let Some(timeout) = request else {
                self.arrived.notified().await;
                continue;
            };
            let asked_at = env.now();
            let had_leader = self.shared.leader().is_some();
            match env.timeout(timeout, self.read_index()).await {
                Some(Some(index)) => {
                    let reads = self.queue.lock().answered(env.since(asked_at));
                    env.spawn(answer(self.shared.clone(), index, reads));
                }
                None if had_leader => self.queue.lock().timed_out(),
                None | Some(None) => self.queue.lock().found_no_leader(),
            }
        }
    }
}

/// Gives the reads a state once this server has applied up to their read index.
async fn answer(shared: Arc<Shared>, index: u64, reads: Vec<oneshot::Sender<State>>) {
    let applied = shared.state.wait(|state| (state.meta.applied >= index).then(|| state.clone()));
    // On a server that is far behind, these tasks must not pile up. Dropping the reads makes those
    // that are still wanted ask again.
    let limit = shared.context.settings.request_timeout();
    if let Some(state) = shared.context.env.timeout(limit, applied).await {
        reads.into_iter().for_each(|read| drop(read.send(state.clone())));
    }
}
