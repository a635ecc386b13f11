//! Looking keys up through the relay, with one message for all the lookups that are waiting.
//!
//! The relay gets a read index after the message arrives, and so after each of its reads began.
//! Only one message is in flight. Under load an answer takes one or two rounds of Raft, and the
//! lookups that arrive meanwhile share the next message.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use shardwright_core::state::query::AnyQuery;
use shardwright_env::Lane;
use shardwright_runtime::rpc::message::{RelayReply, RelayRequest};
use tokio::sync::{Notify, oneshot};

use super::Subscriber;

const MAX_LOOKUPS: usize = 1024;

/// A queue of callers that one task serves in batches.
pub(super) struct Waiting<T> {
    callers: Mutex<Vec<T>>,
    pub(super) arrived: Notify,
}

impl<T> Default for Waiting<T> {
    fn default() -> Waiting<T> {
        Waiting { callers: Mutex::default(), arrived: Notify::new() }
    }
}

impl<T> Waiting<T> {
    pub(super) fn push(&self, caller: T) {
        self.callers.lock().push(caller);
        self.arrived.notify_one();
    }

    pub(super) fn take(&self) -> Vec<T> {
        std::mem::take(&mut self.callers.lock())
    }
}

impl Subscriber {
    pub(super) async fn look_up(&self, query: AnyQuery) -> Bytes {
        loop {
            let (sender, answer) = oneshot::channel();
            self.lookups.push((query.clone(), sender));
            if let Ok(answer) = answer.await {
                return answer;
            }
        }
    }

    /// Sends a batch of lookups until a relay answers. A caller that gets no answer from it,
    /// because the batch or the reply was too large, queues again.
    async fn ask_together(&self, mut lookups: Vec<(AnyQuery, oneshot::Sender<Bytes>)>) {
        let mut timeout = self.uplink.timeout();
        lookups.retain(|(_, caller)| !caller.is_closed());
        lookups.truncate(MAX_LOOKUPS);
        while !lookups.is_empty() {
            let request = || {
                let queries = lookups.iter().map(|(query, _)| query.clone()).collect();
                RelayRequest::Ask(queries, self.uplink.followed())
            };
            let reply = tokio::select! {
                biased;
                reply = self.uplink.try_once(Lane::Order, request(), &mut timeout) => reply,
                Some(reply) = self.uplink.hedge(request) => Some(reply),
            };
            if let Some(RelayReply::Ask(answers)) = reply {
                let answered = lookups.into_iter().zip(answers);
                return answered.for_each(|((_, caller), answer)| drop(caller.send(answer)));
            }
            lookups.retain(|(_, caller)| !caller.is_closed());
        }
    }
}

pub(super) async fn run(subscriber: Arc<Subscriber>) {
    loop {
        subscriber.lookups.arrived.notified().await;
        subscriber.ask_together(subscriber.lookups.take()).await;
    }
}
