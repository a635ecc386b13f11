//! Matching replies to requests. A call has no timeout of its own: a caller that makes several at
//! once keeps one timer for them all, and drops the calls that it no longer needs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, Stream, StreamExt};
use parking_lot::Mutex;
use shardwright_core::model::ids::{Place, ServerId};
use shardwright_core::policy::health::Work;
use shardwright_env::{Lane, Moment, Rank};
use tokio::sync::oneshot;

use super::Peers;
use crate::rpc::message::{Body, Reply, Request};

/// A server that takes longer than this to answer from its memory counts as unreachable.
const ANSWER_WAIT: Duration = Duration::from_secs(1);

pub(super) struct Calls {
    /// Starts at random, so that a reply meant for an earlier run matches nothing.
    next_id: AtomicU64,
    waiting: Mutex<BTreeMap<u64, Waiting>>,
}

struct Waiting {
    to: ServerId,
    lane: Lane,
    reply: oneshot::Sender<Reply>,
    /// When the call was last said to be [under way](super::errands).
    under_way_at: Option<Moment>,
}

/// Names one of this server's calls.
#[derive(Clone, Copy)]
pub struct CallId(u64);

impl Calls {
    pub(super) fn new(first_id: u64) -> Calls {
        Calls { next_id: AtomicU64::new(first_id), waiting: Mutex::default() }
    }

    pub(super) fn complete(&self, from: ServerId, id: u64, reply: Reply) {
        let waiting = self.waiting.lock().remove(&id);
        if let Some(waiting) = waiting.filter(|waiting| waiting.to == from) {
            let _ = waiting.reply.send(reply);
        }
    }

    /// Returns whether anybody still waits for the call.
    pub(super) fn note_under_way(&self, id: u64, now: Moment) -> bool {
        self.waiting.lock().get_mut(&id).map(|waiting| waiting.under_way_at = Some(now)).is_some()
    }

    fn under_way_at(&self, CallId(id): CallId) -> Option<Moment> {
        self.waiting.lock().get(&id)?.under_way_at
    }

    pub(super) fn fail_all(&self, peer: ServerId, lane: Lane) {
        self.waiting.lock().retain(|_, waiting| (waiting.to, waiting.lane) != (peer, lane));
    }
}

/// Removes a call from the table when its future is dropped.
struct Forget(Arc<Peers>, u64);

impl Drop for Forget {
    fn drop(&mut self) {
        self.0.calls.waiting.lock().remove(&self.1);
    }
}

impl Peers {
    /// Sends a request, perhaps to this server itself. The reply may never come.
    pub fn call(
        self: &Arc<Self>,
        to: ServerId,
        lane: Lane,
        request: Request,
    ) -> impl Future<Output = Reply> + use<> {
        self.call_ranked(to, lane, None, request)
    }

    /// Like [`Peers::call`], for a request that belongs to work which already has a rank in the
    /// link queue.
    pub fn call_ranked(
        self: &Arc<Self>,
        to: ServerId,
        lane: Lane,
        rank: Option<Rank>,
        request: Request,
    ) -> impl Future<Output = Reply> + use<> {
        self.begin_call(to, lane, rank, request).1
    }

    /// Makes a call that is refused once it has been silent for `limit`. So the time for which a
    /// background call is [under way](Peers::is_under_way) does not count.
    pub fn call_patiently(
        self: &Arc<Self>,
        to: ServerId,
        lane: Lane,
        request: Request,
        limit: Duration,
    ) -> impl Future<Output = Reply> + use<> {
        let (peers, mut deadline) = (self.clone(), self.env.now() + limit);
        let (id, reply) = self.begin_call(to, lane, None, request);
        async move {
            let mut reply = std::pin::pin!(reply);
            loop {
                let left = deadline.saturating_sub(peers.env.now());
                if let Some(reply) = peers.env.timeout(left, &mut reply).await {
                    return reply;
                }
                match peers.calls.under_way_at(id) {
                    Some(at) if at + limit > deadline => deadline = at + limit,
                    _ => return Reply::Refused,
                }
            }
        }
    }

    /// Whether a background call is unanswered, but has lately been said to be waiting for a link
    /// or being worked on.
    pub fn is_under_way(&self, id: CallId) -> bool {
        self.calls.under_way_at(id).is_some_and(|at| self.env.since(at) < self.ping_timeout())
    }

    /// Like [`Peers::call_ranked`], and names the call.
    pub fn begin_call(
        self: &Arc<Self>,
        to: ServerId,
        lane: Lane,
        rank: Option<Rank>,
        request: Request,
    ) -> (CallId, impl Future<Output = Reply> + use<>) {
        let id = self.calls.next_id.fetch_add(1, Ordering::Relaxed);
        let (reply, replied) = oneshot::channel();
        self.calls.waiting.lock().insert(id, Waiting { to, lane, reply, under_way_at: None });
        if to == self.identity.me {
            self.request(to, lane, id, request);
        } else {
            let peers = self.clone();
            let refuse = move || peers.calls.complete(to, id, Reply::Refused);
            if !self.send_ranked(to, lane, rank, Body::Request(id, request), refuse) {
                self.calls.complete(to, id, Reply::Refused);
            }
        }
        let forget = Forget(self.clone(), id);
        let reply = async move {
            let _forget = forget;
            replied.await.unwrap_or(Reply::Refused)
        };
        (CallId(id), reply)
    }

    /// Sends a request to each server of this set that seems alive, including this one. Yields the
    /// replies that come within a second, with their senders' places. So the request must not need
    /// a disk.
    pub fn ask_own_set(
        self: &Arc<Self>,
        request: impl Fn() -> Request,
    ) -> impl Stream<Item = (Place, Reply)> + Unpin {
        let span = self.identity.span();
        let ask = |server: ServerId| {
            self.call(server, Lane::Read, request()).map(move |reply| (span.place(server), reply))
        };
        let alive = self.identity.servers().filter(|&server| self.can_do(server, Work::Necessary));
        let replies: FuturesUnordered<_> = alive.map(ask).collect();
        replies.take_until(Box::pin(self.env.sleep(ANSWER_WAIT)))
    }

    pub(super) fn request(self: &Arc<Self>, from: ServerId, lane: Lane, id: u64, request: Request) {
        // A request for bytes comes on the ordering connection, where it does not wait behind
        // values. Its large reply must not go back on that connection.
        let lane = if lane == Lane::Order && request.asks_for_bytes() { Lane::Read } else { lane };
        // A subscriber's clients wait for what it asks of its relay, so that must not queue behind upkeep.
        let ranked_as = if let Request::Relay(_) = request { Lane::Read } else { lane };
        let rank = self.rank_of_reply(ranked_as, request.priority());
        let responder = Responder { peers: self.clone(), asker: from, lane, id, rank };
        match self.handler() {
            Some(handler) => handler.request(request, responder),
            None => responder.reply(Reply::Refused),
        }
    }
}

/// The means to answer one request.
pub struct Responder {
    peers: Arc<Peers>,
    /// The server that sent the request.
    pub asker: ServerId,
    /// The lane on which the reply will be sent.
    pub lane: Lane,
    id: u64,
    rank: Rank,
}

impl Responder {
    /// The rank in the link queues of the work that the request belongs to.
    pub fn rank(&self) -> Rank {
        self.rank
    }

    /// Sends the reply that `work` makes. The asker is told meanwhile that its call is under way, so
    /// `work` must end by itself. It is dropped if the asker gives up.
    pub async fn reply_after(self, work: impl Future<Output = Reply>) {
        let errand = self.peers.errands.begin(self.asker, self.id);
        tokio::select! {
            biased;
            () = errand.given_up() => {}
            reply = work => self.reply(reply),
        }
    }

    /// Sends the reply.
    pub fn reply(self, reply: Reply) {
        let body = Body::Reply(self.id, reply);
        self.peers.send_ranked(self.asker, self.lane, Some(self.rank), body, || ());
    }
}
