//! Looking keys up through the relay: one message for all that are waiting.
//!
//! The relay gets a read index after the message arrives, and so after each of its reads began.
//! Only one message is in flight. Under load an answer takes a beat or two, and the lookups that
//! arrive meanwhile share the next message.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use shardwright_core::state::query::AnyQuery;
use shardwright_env::Lane;
use shardwright_runtime::rpc::message::{RelayReply, RelayRequest};
use tokio::sync::{Notify, oneshot};

use super::Subscriber;

const MOST_LOOKUPS: usize = 1024;

/// Callers that one task serves together.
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

    /// A caller who is dropped here asks again, if it is still there.
    async fn ask_together(&self, mut lookups: Vec<(AnyQuery, oneshot::Sender<Bytes>)>) {
        let mut patience = self.uplink.patience();
        lookups.truncate(MOST_LOOKUPS);
        while !lookups.is_empty() {
            let request =
                || RelayRequest::Ask(lookups.iter().map(|(query, _)| query.clone()).collect());
            let relayed = tokio::select! {
                biased;
                relayed = self.uplink.try_once(Lane::Order, request(), &mut patience) => relayed,
                Some(relayed) = self.uplink.hedge(request) => Some(relayed),
            };
            if let Some(RelayReply::Ask(answers)) = relayed {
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
