//! Getting a state that is current: one request to the leader, for all the reads that are waiting.
//!
//! The leader answers with its commit index, once a majority has confirmed that it still leads. A
//! read may use that index only if it began before the request was sent. No clock is involved.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_core::state::read::State;
use shardwright_env::Lane;
use shardwright_runtime::rpc::message::{Reply, Request};
use tokio::sync::{Notify, oneshot};

use super::shared::Shared;

/// The least time to wait for an answer before supposing that a message was lost. The wait follows
/// the time that answers take, or over slow links every one would come too late.
const ANSWER_WAIT: Duration = Duration::from_millis(500);
const REFUSAL_WAIT: Duration = Duration::from_millis(20);

pub(super) struct Reads {
    shared: Arc<Shared>,
    waiting: Mutex<Vec<oneshot::Sender<State>>>,
    arrived: Notify,
}

impl Reads {
    pub(super) fn new(shared: &Arc<Shared>) -> Arc<Reads> {
        Arc::new(Reads {
            shared: shared.clone(),
            waiting: Mutex::default(),
            arrived: Notify::new(),
        })
    }

    /// A state that includes every write acknowledged, by any server, before this call.
    pub(super) async fn current(&self) -> State {
        loop {
            let (sender, state) = oneshot::channel();
            self.waiting.lock().push(sender);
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
        let (env, mut batch) = (&self.shared.context.env, Vec::<oneshot::Sender<State>>::new());
        let longest = ANSWER_WAIT.max(self.shared.context.settings.request_timeout() / 2);
        let mut wait = ANSWER_WAIT;
        loop {
            batch.append(&mut self.waiting.lock());
            batch.retain(|read| !read.is_closed());
            if batch.is_empty() {
                self.arrived.notified().await;
                continue;
            }
            let (asked_at, had_leader) = (env.now(), self.shared.leader().is_some());
            wait = match env.timeout(wait, self.read_index()).await {
                Some(Some(index)) => {
                    env.spawn(answer(self.shared.clone(), index, std::mem::take(&mut batch)));
                    (env.since(asked_at) * 2).clamp(ANSWER_WAIT, longest)
                }
                None if had_leader => longest.min(wait * 2),
                _ => ANSWER_WAIT,
            };
        }
    }
}

async fn answer(shared: Arc<Shared>, index: u64, reads: Vec<oneshot::Sender<State>>) {
    let applied = shared.state.wait(|state| (state.meta.applied >= index).then(|| state.clone()));
    // A server that is far behind must not pile these up. Readers who are still there ask again.
    let limit = shared.context.settings.request_timeout();
    if let Some(state) = shared.context.env.timeout(limit, applied).await {
        reads.into_iter().for_each(|read| drop(read.send(state.clone())));
    }
}
