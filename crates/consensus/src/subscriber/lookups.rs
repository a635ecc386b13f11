//! Looking keys up through the relay, with one message for all the lookups that are waiting.
//!
//! The relay gets a read index after the message arrives, and so after each of its reads began.
//! Under load an answer takes one or two rounds of Raft. So that the lookups which arrive meanwhile
//! need not wait for it too, a few messages overlap, evenly spaced.

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use shardwright_core::state::query::AnyQuery;
use shardwright_runtime::rpc::message::{RelayReply, RelayRequest};
use tokio::sync::{Notify, oneshot};

use super::Subscriber;

const MAX_LOOKUPS: usize = 1024;
const MAX_IN_FLIGHT: u32 = 3;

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
    /// Callers that have given up are dropped before the queue grows, so that clients which hang up
    /// cannot fill it while no relay answers.
    pub(super) fn push(&self, caller: T, has_gone: impl Fn(&T) -> bool) {
        let mut callers = self.callers.lock();
        if callers.len() == callers.capacity() {
            callers.retain(|caller| !has_gone(caller));
            let left = callers.len();
            callers.reserve(left);
        }
        callers.push(caller);
        drop(callers);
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
            self.lookups.push((query.clone(), sender), |(_, caller)| caller.is_closed());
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
                reply = self.uplink.try_once(request(), &mut timeout) => reply,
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
    // Its holder sends the next message, and keeps it until the one after that may follow.
    let baton = tokio::sync::Mutex::new(());
    let keep_asking = async |_: u32| loop {
        let held = baton.lock().await;
        subscriber.lookups.arrived.notified().await;
        let mut asking = pin!(subscriber.ask_together(subscriber.lookups.take()));
        let gap = subscriber.uplink.usual_wait() / MAX_IN_FLIGHT;
        if subscriber.context.env.timeout(gap, &mut asking).await.is_none() {
            drop(held);
            asking.await;
        }
    };
    join_all((0..MAX_IN_FLIGHT).map(keep_asking)).await;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lookups_whose_clients_have_gone_do_not_pile_up() {
        let (waiting, has_gone) = (Waiting::default(), |caller: &u32| !caller.is_multiple_of(1000));
        (0..100_000).for_each(|caller| waiting.push(caller, has_gone));
        let callers = waiting.take();
        assert!(callers.len() <= 400, "{} are queued", callers.len());
        assert_eq!(callers.iter().filter(|caller| !has_gone(caller)).count(), 100);
    }
}
