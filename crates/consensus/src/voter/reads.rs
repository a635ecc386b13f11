//! Getting a state that is current: one request to the leader, for all the reads that are waiting.
//!
//! The leader answers with its commit index, once a majority has confirmed that it still leads. A
//! read may use that index only if it began before the request was sent. No clock is involved.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_core::query::State;
use shardwright_env::Lane;
use shardwright_runtime::rpc::message::{Reply, Request};
use tokio::sync::{Notify, oneshot};

use super::Voter;

/// The least time to wait for an answer before supposing that a message was lost. The wait follows
/// the time that answers take, or over slow links every one would come too late.
const ANSWER_WAIT: Duration = Duration::from_millis(500);
const REFUSAL_WAIT: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Reads {
    waiting: Mutex<Vec<oneshot::Sender<State>>>,
    arrived: Notify,
}

impl Voter {
    /// A state that includes every write acknowledged, by any server, before this call.
    pub async fn current(&self) -> State {
        loop {
            let (sender, state) = oneshot::channel();
            self.reads.waiting.lock().push(sender);
            self.reads.arrived.notify_one();
            if let Ok(state) = state.await {
                return state;
            }
        }
    }

    async fn read_index(&self) -> Option<u64> {
        let (leader, deposed) = self.await_leader().await;
        let reply = self.context.peers.call(leader, Lane::Order, Request::ReadIndex);
        tokio::select! {
            biased;
            reply = reply => if let Reply::ReadIndex(commit) = reply {
                if self.state().head.applied < commit.index {
                    self.learn_commit(commit);
                }
                return Some(commit.index);
            },
            () = deposed => return None,
        }
        self.context.env.sleep(REFUSAL_WAIT).await;
        None
    }
}

pub(super) async fn run(voter: Arc<Voter>) {
    let (env, mut batch) = (&voter.context.env, Vec::<oneshot::Sender<State>>::new());
    let longest = ANSWER_WAIT.max(voter.context.settings.request_timeout() / 2);
    let mut wait = ANSWER_WAIT;
    loop {
        batch.append(&mut voter.reads.waiting.lock());
        batch.retain(|read| !read.is_closed());
        if batch.is_empty() {
            voter.reads.arrived.notified().await;
            continue;
        }
        let (asked_at, had_leader) = (env.now(), voter.leader().is_some());
        wait = match env.timeout(wait, voter.read_index()).await {
            Some(Some(index)) => {
                env.spawn(answer(voter.clone(), index, std::mem::take(&mut batch)));
                (env.since(asked_at) * 2).clamp(ANSWER_WAIT, longest)
            }
            None if had_leader => longest.min(wait * 2),
            _ => ANSWER_WAIT,
        };
    }
}

async fn answer(voter: Arc<Voter>, index: u64, reads: Vec<oneshot::Sender<State>>) {
    let applied = voter.state.wait(|state| (state.head.applied >= index).then(|| state.clone()));
    // A server that is far behind must not pile these up. Readers who are still there ask again.
    let limit = voter.context.settings.request_timeout();
    if let Some(state) = voter.context.env.timeout(limit, applied).await {
        reads.into_iter().for_each(|read| drop(read.send(state.clone())));
    }
}
